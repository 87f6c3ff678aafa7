//! Old, empty and foreign disks, replaced machines, and forced recoveries.

use std::time::Duration;

use futures::future::join_all;
use tideline_model::{ErrorCode, Lineage, NodeId, Version};
use tideline_runtime::{Disk, DiskFault, MemoryDisk};
use tideline_state::{CollectionSpec, Command};
use tokio::time::sleep;

use crate::A_WHILE;
use crate::harness::Cluster;

/// Long enough for every node to write its mark.
pub const MARKING: Duration = Duration::from_secs(3);

/// A ready cluster with one collection, which every node's marks name.
pub async fn named(founders: u32, nodes: u32, seed: u64) -> Cluster {
    let cluster = Cluster::ready(founders, nodes, seed).await;
    mark(&cluster).await;
    cluster
}

/// Makes the first collection, and lets every node write a mark that includes it.
pub async fn mark(cluster: &Cluster) {
    cluster.create(1, "early").await.unwrap();
    sleep(MARKING).await;
}

/// A copy of a node's data folder and of its marks.
pub type Image = (MemoryDisk, MemoryDisk);

impl Cluster {
    pub fn image(&self, node: u32) -> Image {
        (self.disks[&node].copy(), self.bootstrap_disk[&node].copy())
    }

    /// Stops the node, and gives it these folders. Its configuration stays.
    pub fn put_back(&mut self, node: u32, (data, marks): Image) {
        self.crash(node);
        self.disks.insert(node, data);
        self.bootstrap_disk.insert(node, marks);
    }

    /// The same, but its configuration names no cluster, which would show at once that the folders are foreign.
    pub fn put_foreign(&mut self, node: u32, image: Image) {
        self.put_back(node, image);
        self.records.remove(&node);
    }

    /// Stops the node, and gives it a new machine with its configuration as it was before its first start.
    pub fn replace(&mut self, node: u32) {
        self.put_back(node, Image::default());
        self.records.remove(&node);
    }

    pub fn start_all(&mut self, nodes: impl IntoIterator<Item = u32>) {
        nodes.into_iter().for_each(|node| self.start(node));
    }

    pub fn crash_all(&mut self, nodes: impl IntoIterator<Item = u32>) {
        nodes.into_iter().for_each(|node| self.crash(node));
    }

    pub async fn create_many(&self, node: u32, prefix: &str, count: u32) {
        for number in 0..count {
            self.create(node, format!("{prefix}{number}")).await.unwrap();
        }
    }

    pub async fn move_vote_off(&self, node: u32, through: u32) {
        let node = NodeId(node);
        self.log(through).commit(Command::DrainNode { node, draining: true }).await.unwrap().unwrap();
        self.wait_for("a new voter", |log| !log.status().voters.contains(&node) && log.is_ready()).await;
    }

    /// No replica ever moves in these tests, so the one collection is first made anew, away from these nodes.
    async fn remove_drained(&self, nodes: impl IntoIterator<Item = u32>, through: u32) {
        let log = self.log(through);
        let early = log.cluster_state().collection("early").unwrap().id;
        log.commit(Command::DropCollection(early)).await.unwrap().unwrap();
        let spec = CollectionSpec { name: "early".into(), shards: Some(1), ..CollectionSpec::default() };
        let seen = log.cluster_state().position();
        log.commit(Command::CreateCollection { spec, seen }).await.unwrap().unwrap();
        for node in nodes {
            log.commit(Command::RemoveNode(NodeId(node))).await.unwrap().unwrap();
        }
    }

    /// Asserts that after a while these nodes are not ready, and refuse to read with an error that has `words`.
    pub async fn expect_refusal(&self, nodes: impl IntoIterator<Item = u32>, words: &str) {
        sleep(A_WHILE).await;
        for node in nodes {
            let error = self.log(node).read_index().await.err();
            let error = error.unwrap_or_else(|| panic!("node {node} serves"));
            assert!(error.message.contains(words) && !self.log(node).is_ready(), "node {node}: {error}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn seeds_that_were_replaced_as_followers_found_no_second_cluster() {
    let mut cluster = named(3, 6, 0).await;
    for seed in 1..=3 {
        cluster.move_vote_off(seed, 4).await;
    }
    for seed in 1..=3 {
        cluster.replace(seed);
        cluster.start(seed);
        cluster.wait_ready().await;
    }
    cluster.crash_all(1..=6);
    cluster.start_all(1..=3);
    cluster.expect_refusal(1..=3, "more voters").await;
    cluster.start_all(4..=6);
    cluster.expect_collections(1).await;
}

#[tokio::test(start_paused = true)]
async fn former_voters_remember_who_votes_now() {
    let mut cluster = named(3, 5, 0).await;
    let old = cluster.image(1);
    cluster.crash(3);
    cluster.move_vote_off(3, 4).await;
    cluster.start(3);
    cluster.move_vote_off(2, 4).await;
    cluster.put_back(2, Image::default());
    cluster.start(2);
    cluster.wait_ready().await;
    cluster.create(4, "late").await.unwrap();
    cluster.crash_all(2..=5);
    cluster.put_back(1, old);
    cluster.start_all(1..=3);
    cluster.expect_refusal(1..=3, "waiting for").await;
    cluster.start_all(4..=5);
    cluster.expect_collections(2).await;
}

#[tokio::test(start_paused = true)]
async fn nodes_find_their_cluster_when_the_seeds_are_gone() {
    for is_removed in [true, false] {
        let mut cluster = named(3, 7, 0).await;
        for seed in 1..=3 {
            cluster.move_vote_off(seed, 4).await;
            cluster.crash(seed);
        }
        if is_removed {
            cluster.remove_drained(1..=3, 4).await;
        }
        sleep(MARKING).await;
        cluster.crash_all(4..=7);
        cluster.start_all(4..=7);
        if !is_removed {
            cluster.expect_refusal(4..=7, "nodes [1, 2, 3] to answer").await;
            (4..=7).for_each(|node| cluster.log(node).force_recovery());
        }
        cluster.expect_collections(1).await;
        assert_eq!(cluster.log(4).lineage(), Lineage(0));
        for node in 4..=7 {
            cluster.put_back(node, Image::default());
            cluster.start(node);
            cluster.expect_collections(1).await;
        }
        cluster.peers = vec![7];
        cluster.start(8);
        cluster.expect_collections(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_the_others_have_forgotten_tells_them_who_votes() {
    let mut cluster = named(3, 3, 0).await;
    let old = cluster.image(2);
    cluster.start(4);
    cluster.wait_ready().await;
    cluster.move_vote_off(3, 4).await;
    cluster.remove_drained([3], 4).await;
    cluster.crash(3);
    cluster.put_back(1, Image::default());
    cluster.put_back(2, old);
    cluster.start_all(1..=2);
    cluster.expect_collections(1).await;
}

/// A node's folders from a cluster whose log is longer and has higher terms than that of a new one.
async fn foreign_image() -> Image {
    let mut earlier = Cluster::ready(3, 3, 1).await;
    mark(&earlier).await;
    for _ in 0..10 {
        earlier.restart_on(1, earlier.disks[&1].copy());
        earlier.wait_ready().await;
    }
    earlier.create_many(1, "foreign", 40).await;
    earlier.image(1)
}

#[tokio::test(start_paused = true)]
async fn a_disk_of_another_cluster_is_refused_by_name_and_harms_no_other_node() {
    let (data, marks) = foreign_image().await;
    let unnamed = foreign_image().await.0;
    unnamed.remove("identity").unwrap();
    let no_marks = MemoryDisk::default();
    for (data, marks) in [(&data, None), (&unnamed, None), (&data, Some(&marks)), (&data, Some(&no_marks))] {
        let mut cluster = named(3, 3, 0).await;
        let own = cluster.image(1);
        cluster.put_back(1, (data.copy(), marks.unwrap_or(&own.1).copy()));
        cluster.start(1);
        cluster.expect_refusal([1], "another cluster").await;
        cluster.create(2, "late").await.unwrap();
        assert_eq!(cluster.disks[&1].read("log/journal").unwrap(), data.read("log/journal").unwrap());
        cluster.put_back(1, own);
        cluster.start(1);
        cluster.expect_collections(2).await;
    }
}

/// A node without `seen` reports what one does that has only its first mark: the cluster's name, but no commit.
#[tokio::test(start_paused = true)]
async fn a_foreign_log_without_an_identity_is_not_elected_although_no_mark_names_a_commit() {
    let foreign = foreign_image().await.0;
    foreign.remove("identity").unwrap();
    let mut cluster = named(3, 3, 0).await;
    cluster.crash_all(1..=3);
    cluster.bootstrap_disk.values().for_each(|marks| marks.remove("seen").unwrap());
    cluster.disks.insert(1, foreign);
    cluster.start_all(1..=3);
    sleep(A_WHILE).await;
    let refusal = cluster.log(1).read_index().await.err();
    cluster.replace(1);
    cluster.start(1);
    cluster.expect_collections(1).await;
    assert!(refusal.is_some_and(|error| error.message.contains("another cluster")));
}

/// A voter sets its own log aside if its target is of a later lineage, so the foreign log must not become one.
#[tokio::test(start_paused = true)]
async fn a_foreign_log_of_a_later_lineage_makes_no_voter_set_its_own_aside() {
    let mut earlier = Cluster::ready(3, 3, 1).await;
    earlier.crash_all(1..=3);
    (2..=3).for_each(|node| _ = earlier.disks.insert(node, MemoryDisk::default()));
    earlier.start_all(1..=3);
    sleep(A_WHILE).await;
    (1..=3).for_each(|node| earlier.log(node).force_recovery());
    earlier.wait_ready().await;
    assert_eq!(earlier.log(1).lineage(), Lineage(1));

    // A peer that is down makes the first survey so slow that the others ask for a fence before it ends.
    for peers in [vec![], vec![9]] {
        let mut cluster = named(3, 3, 0).await;
        cluster.create_many(1, "late", 60).await;
        cluster.crash_all(1..=3);
        cluster.bootstrap_disk.values().for_each(|marks| marks.remove("seen").unwrap());
        cluster.disks.insert(1, earlier.disks[&1].copy());
        cluster.start_all(2..=3);
        cluster.peers = peers;
        cluster.start(1);
        sleep(A_WHILE).await;
        cluster.replace(1);
        cluster.start(1);
        cluster.expect_collections(61).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_removed_voter_on_an_old_or_foreign_disk_leaves_the_leader_alone() {
    let unnamed = without_identity(foreign_image().await.0);
    for foreign in [None, Some(foreign_image().await), Some((unnamed, MemoryDisk::default()))] {
        let mut cluster = named(3, 4, 0).await;
        let old = cluster.image(1);
        cluster.move_vote_off(1, 4).await;
        cluster.put_foreign(1, foreign.unwrap_or(old));
        cluster.start(1);
        sleep(A_WHILE).await;
        let leader = cluster.log(2).leader();
        for number in 0..10 {
            cluster.create(2, format!("late{number}")).await.unwrap();
            sleep(MARKING).await;
            assert_eq!(cluster.log(2).leader(), leader);
        }
        cluster.crash(1);
        cluster.expect_collections(11).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_roll_call_names_the_follower_that_has_another_cluster_s_disk() {
    let foreign = named(3, 4, 1).await.image(4);
    let mut cluster = named(3, 4, 0).await;
    cluster.crash_all(1..=3);
    cluster.put_foreign(4, foreign);
    cluster.start_all(1..=4);
    cluster.expect_refusal(1..=3, "nodes [4] have the disks of another cluster").await;
    cluster.replace(4);
    cluster.start(4);
    cluster.expect_collections(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_foreign_disk_does_not_make_a_restarting_seed_take_its_cluster_for_a_second_one() {
    let (earlier, mut cluster) = (named(1, 3, 1).await, named(1, 3, 0).await);
    sleep(A_WHILE).await;
    let own = cluster.image(2);
    cluster.crash(3);
    cluster.put_foreign(2, earlier.image(2));
    cluster.start(2);
    sleep(A_WHILE).await;
    cluster.restart_on(1, cluster.disks[&1].copy());
    sleep(A_WHILE).await;
    cluster.put_back(2, own);
    cluster.start_all(2..=3);
    cluster.expect_collections(1).await;
}

#[tokio::test(start_paused = true)]
async fn the_disk_of_another_node_is_refused_by_name() {
    let mut cluster = named(3, 3, 0).await;
    cluster.restart_on(1, cluster.disks[&2].copy());
    cluster.expect_refusal([1], "that of node 2").await;
}

#[tokio::test(start_paused = true)]
async fn damaged_marks_and_identities_heal() {
    for (voters, file) in
        [1, 3].into_iter().flat_map(|it| ["identity", "seen", "held"].map(|file| (it, file)))
    {
        let mut cluster = named(voters, voters, 0).await;
        for node in 1..=voters {
            cluster.crash(node);
            let disks = if file == "identity" { &cluster.disks } else { &cluster.bootstrap_disk };
            disks[&node].flip_bit(file, 8 * 40);
        }
        cluster.start_all(1..=voters);
        cluster.expect_collections(1).await;
        cluster.restart_on(1, foreign_image().await.0);
        cluster.expect_refusal([1], "another cluster").await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_old_disks_recover_from_a_third_that_has_everything() {
    let mut cluster = named(3, 4, 0).await;
    let old = [1, 2].map(|node| (node, cluster.disks[&node].copy()));
    cluster.create_many(3, "late", 30).await;
    sleep(MARKING).await;
    old.into_iter().for_each(|(node, disk)| cluster.restart_on(node, disk));
    cluster.expect_collections(31).await;
}

#[tokio::test(start_paused = true)]
async fn voters_know_that_their_disks_have_lost_even_the_very_last_commit() {
    for is_second_empty in [false, true] {
        let mut cluster = named(3, 3, 0).await;
        let first = cluster.disks[&1].copy();
        let second = if is_second_empty { MemoryDisk::default() } else { cluster.disks[&2].copy() };
        cluster.crash(3);
        sleep(A_WHILE / 6).await;
        let marks = [1, 2].map(|node| cluster.bootstrap_disk[&node].read("seen").unwrap().unwrap());
        cluster.create(1, "late").await.unwrap();
        let kept = cluster.disks[&1].copy();
        for ((node, data), mark) in [(1, first), (2, second)].into_iter().zip(marks) {
            let image = (data, cluster.image(node).1);
            image.1.replace("seen", &mark).unwrap();
            cluster.put_back(node, image);
        }
        cluster.start_all(1..=3);
        cluster.expect_refusal(1..=3, "none has all the changes").await;
        cluster.restart_on(1, kept);
        cluster.expect_collections(2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn five_voters_wait_for_the_fifth_if_two_may_have_forgotten() {
    for is_second_empty in [false, true] {
        let mut cluster = named(5, 5, 0).await;
        let old = [cluster.image(1), if is_second_empty { Image::default() } else { cluster.image(2) }];
        cluster.cut_off(&[3, 4]);
        sleep(A_WHILE / 6).await;
        cluster.create(5, "late").await.unwrap();
        cluster.cut_off(&[5]);
        (1..).zip(old).for_each(|(node, image)| cluster.put_back(node, image));
        cluster.start_all(1..=2);
        cluster.expect_refusal(1..=4, "waiting for").await;
        cluster.cut_off(&[]);
        cluster.expect_collections(2).await;
    }
}

/// Only node 4, which doesn't vote, is left with any trace of ten commits. The voters are stopped.
async fn rolled_back_but_for_node_4() -> Cluster {
    let mut cluster = named(3, 4, 0).await;
    let old = [1, 2, 3].map(|node| cluster.image(node));
    cluster.create_many(4, "late", 10).await;
    sleep(MARKING).await;
    (1..).zip(old).for_each(|(node, image)| cluster.put_back(node, image));
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_has_seen_more_keeps_the_voters_from_going_on() {
    let mut cluster = rolled_back_but_for_node_4().await;
    cluster.start_all(1..=3);
    cluster.expect_refusal(1..=3, "none has all the changes").await;
    cluster.crash(4);
    cluster.logs().iter().for_each(|log| log.force_recovery());
    cluster.wait_ready().await;
    cluster.start(4);
    cluster.expect_collections(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_comes_back_having_seen_more_stops_the_cluster_until_it_is_forced() {
    for (is_restarted, others) in [(false, 0), (false, 1), (false, 40), (true, 0), (true, 40)] {
        let mut cluster = rolled_back_but_for_node_4().await;
        cluster.cut_off(&[4]);
        cluster.start_all(1..=3);
        sleep(A_WHILE / 3).await;
        (1..=3).for_each(|node| cluster.log(node).force_recovery());
        sleep(A_WHILE / 3).await;
        cluster.create_many(1, "other", others).await;
        if is_restarted {
            cluster.crash(4);
            cluster.start(4);
        }
        cluster.cut_off(&[]);
        if others == 0 {
            assert_eq!(cluster.log(4).read_index().await.unwrap_err().code, ErrorCode::NoQuorum);
        }
        cluster.expect_refusal(1..=4, "node 4 has seen changes that the log has lost").await;

        cluster.crash_all(1..=4);
        cluster.start_all(1..=3);
        cluster.expect_refusal(1..=3, "node 4 has seen changes that the log has lost").await;
        cluster.logs().iter().for_each(|log| log.force_recovery());
        cluster.wait_ready().await;
        cluster.start(4);
        cluster.expect_collections(1 + others as usize).await;
    }
}

/// The second force stops its Raft, and there is no other voter whose requests could start that again.
#[tokio::test(start_paused = true)]
async fn a_lone_voter_whose_raft_has_stopped_recovers_by_itself() {
    let mut cluster = named(1, 2, 0).await;
    let old = cluster.image(1);
    cluster.create(2, "late").await.unwrap();
    sleep(MARKING).await;
    cluster.put_back(1, old);
    cluster.cut_off(&[2]);
    cluster.start(1);
    sleep(A_WHILE / 3).await;
    cluster.log(1).force_recovery();
    sleep(A_WHILE / 3).await;
    cluster.cut_off(&[]);
    cluster.expect_refusal([1], "node 2 has seen changes that the log has lost").await;
    cluster.crash(2);
    let before = cluster.log(1).last_entry();
    cluster.log(1).force_recovery();
    sleep(A_WHILE).await;
    assert!(cluster.log(1).last_entry() > before, "it has not led again");
}

#[tokio::test(start_paused = true)]
async fn a_replaced_lone_seed_founds_no_second_cluster() {
    for (peers, words) in [(vec![2], "none has all the changes"), (vec![], "node 2 has seen changes")] {
        let mut cluster = named(1, 2, 0).await;
        cluster.peers = peers;
        cluster.replace(1);
        cluster.is_asked_to_found = true;
        cluster.start(1);
        cluster.expect_refusal([1], words).await;
        cluster.crash(2);
        cluster.start(2);
        cluster.expect_refusal(1..=2, "waiting for").await;
    }
}

/// The seed's folder has no `peers.toml` unless it was copied again after the cluster grew.
#[tokio::test(start_paused = true)]
async fn a_replaced_lone_seed_that_knows_no_peers_serves_nothing_before_it_meets_them() {
    let mut cluster = named(1, 2, 0).await;
    cluster.cut_off(&[1]);
    cluster.replace(1);
    cluster.start(1);
    sleep(MARKING).await;
    assert!(cluster.log(1).read_index().await.is_err(), "it serves an empty cluster");
}

#[tokio::test(start_paused = true)]
async fn a_lone_seed_waits_for_its_peers_before_it_founds() {
    let mut cluster = Cluster::new(1, 0);
    cluster.peers = vec![2];
    cluster.start(1);
    cluster.expect_refusal([1], "until nodes [2] have said").await;
    cluster.start(2);
    cluster.expect_collections(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_lone_voter_whose_log_has_lost_its_end_says_so_until_it_is_forced() {
    for is_zeroed in [false, true] {
        let mut cluster = named(1, 1, 0).await;
        let kept = cluster.disks[&1].length("log/journal").unwrap() as usize;
        cluster.create(1, "late").await.unwrap();
        let (data, marks) = cluster.image(1);
        let mut journal = data.read("log/journal").unwrap().unwrap().to_vec();
        if is_zeroed {
            journal[kept..].fill(0)
        } else {
            journal.truncate(kept)
        }
        data.replace("log/journal", &journal).unwrap();
        cluster.put_back(1, (data, marks));
        for _ in 0..2 {
            cluster.restart_on(1, cluster.disks[&1].copy());
            cluster.expect_refusal([1], "has lost its end").await;
        }
        cluster.log(1).force_recovery();
        cluster.expect_collections(1).await;
        assert_eq!(cluster.log(1).lineage(), Lineage(1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_is_found_after_a_forced_recovery_gives_up_its_history() {
    for later in [1, 60] {
        let mut cluster = named(3, 3, 0).await;
        cluster.crash(1);
        cluster.create_many(2, "lost", 40).await;
        let found = cluster.disks[&2].copy();
        [2, 3].into_iter().for_each(|node| cluster.restart_on(node, MemoryDisk::default()));
        cluster.start(1);
        cluster.expect_refusal(1..=3, "more voters").await;
        cluster.logs().iter().for_each(|log| log.force_recovery());
        cluster.wait_ready().await;
        cluster.create_many(1, "later", later).await;
        cluster.restart_on(2, found);
        cluster.expect_collections(1 + later as usize).await;
        assert!(cluster.disks[&2].read("log/snapshot.abandoned").unwrap().is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_forced_recovery_waits_for_a_distant_voter() {
    let mut cluster = named(5, 5, 0).await;
    cluster.crash(1);
    cluster.create_many(5, "late", 8).await;
    sleep(MARKING).await;
    cluster.crash_all(2..=5);
    (2..=4).for_each(|node| _ = cluster.disks.insert(node, MemoryDisk::default()));
    cluster.delay(5, Duration::from_millis(100));
    cluster.start_all(1..=5);
    cluster.expect_refusal(1..=5, "more voters").await;
    for node in 1..=5 {
        cluster.log(node).force_recovery();
        sleep(Duration::from_secs(3)).await;
    }
    cluster.expect_collections(9).await;
}

/// Node 4 is missing, and voter 1 has the only copy of a commit that is left. It falls silent during the forces.
#[tokio::test(start_paused = true)]
async fn a_force_gives_up_no_voter_that_has_answered_and_then_pauses() {
    for (is_second_empty, pause_after_ms) in [(true, 0), (false, 0), (true, 1_000), (true, 3_000)] {
        let mut cluster = named(3, 4, 0).await;
        cluster.crash_all(3..=4);
        sleep(MARKING).await;
        cluster.create(1, "late").await.unwrap();
        cluster.crash_all(1..=2);
        if is_second_empty {
            cluster.replace(2);
        }
        cluster.start_all(1..=3);
        cluster.expect_refusal(1..=3, "nodes [4] to answer").await;
        cluster.log(3).force_recovery();
        sleep(Duration::from_millis(pause_after_ms)).await;
        cluster.cut_off(&[1]);
        // The operator sees no leader, and tries again.
        for _ in 0..2 {
            cluster.logs().iter().for_each(|log| log.force_recovery());
            sleep(A_WHILE).await;
        }
        cluster.cut_off(&[]);
        cluster.expect_collections(2).await;
        assert!(cluster.logs().iter().all(|log| log.lineage() == Lineage(0)));
    }
}

/// The fence of the voter that is forced last reaches a follower together with the new leader's first request.
#[tokio::test(start_paused = true)]
async fn a_force_that_meets_an_election_begins_no_lineage() {
    let mut cluster = named(3, 4, 0).await;
    cluster.crash_all(1..=4);
    cluster.start_all(1..=3);
    cluster.expect_refusal(1..=3, "nodes [4] to answer").await;
    (1..=2).for_each(|node| cluster.log(node).force_recovery());
    cluster.hold_calls(&[1, 2], "Append").await;
    cluster.log(3).force_recovery();
    cluster.hold_calls(&[3], "Fence").await;
    cluster.release_calls();
    sleep(MARKING).await;
    cluster.expect_collections(1).await;
    assert!(cluster.logs().iter().all(|log| log.lineage() == Lineage(0)), "a lineage has begun");
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_has_answered_and_is_gone_is_named_and_a_restart_gives_it_up() {
    let mut cluster = named(3, 4, 0).await;
    cluster.crash_all(1..=4);
    cluster.start_all(1..=3);
    cluster.expect_refusal(1..=3, "nodes [4] to answer").await;
    cluster.crash(3);
    (1..=2).for_each(|node| cluster.log(node).force_recovery());
    cluster.expect_refusal(1..=2, "voters [3] have answered before").await;
    cluster.crash_all(1..=2);
    cluster.start_all(1..=2);
    cluster.expect_refusal(1..=2, "more voters").await;
    (1..=2).for_each(|node| cluster.log(node).force_recovery());
    cluster.expect_collections(1).await;
}

/// Nodes 4 to 6 vote in place of the seeds. They have just restarted, 4 and 5 without their logs.
async fn with_emptied_voters_that_are_no_seeds(has_marks: bool) -> Cluster {
    let mut cluster = named(3, 6, 0).await;
    for seed in 1..=3 {
        cluster.move_vote_off(seed, 4).await;
        cluster.crash(seed);
    }
    cluster.remove_drained(1..=3, 4).await;
    sleep(MARKING).await;
    cluster.crash_all(4..=6);
    for node in 4..=5 {
        let marks = if has_marks { cluster.image(node).1 } else { MemoryDisk::default() };
        cluster.put_back(node, (MemoryDisk::default(), marks));
    }
    cluster.start_all(4..=6);
    cluster.expect_refusal([6], "2 of them with an empty").await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn emptied_voters_that_are_no_seeds_can_be_forced_before_the_survivor() {
    let cluster = with_emptied_voters_that_are_no_seeds(true).await;
    (4..=6).for_each(|node| cluster.log(node).force_recovery());
    cluster.expect_collections(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_does_not_know_yet_that_it_votes_refuses_a_force_by_name() {
    let cluster = with_emptied_voters_that_are_no_seeds(false).await;
    let refusal = cluster.log(4).require_forcible().await.unwrap_err();
    assert!(refusal.code == ErrorCode::Conflict && refusal.message.contains("force the others"), "{refusal}");
    for node in [6, 4, 5] {
        cluster.log(node).require_forcible().await.unwrap();
        cluster.log(node).force_recovery();
        // Each of a forced recovery's three rounds waits three seconds for the dead seeds. Only then does it call the others.
        sleep(A_WHILE).await;
    }
    cluster.expect_collections(1).await;
}

/// The only log that is left is old, and names node 4 as a voter. The marks of voter 2 don't, so only its survey asks that node.
#[tokio::test(start_paused = true)]
async fn a_force_waits_for_no_former_voter_that_it_does_not_ask() {
    let mut cluster = named(3, 5, 0).await;
    cluster.move_vote_off(3, 1).await;
    let former = *cluster.log(1).status().voters.last().unwrap();
    sleep(MARKING).await;
    let old = cluster.image(1).0;
    cluster.move_vote_off(former.0, 1).await;
    sleep(MARKING).await;
    cluster.crash_all(1..=5);
    for (node, data) in [(1, old), (2, MemoryDisk::default()), (former.0, MemoryDisk::default())] {
        cluster.restart_on(node, data);
    }
    cluster.expect_refusal(1..=2, "none has all the changes").await;
    (1..=2).for_each(|node| cluster.log(node).force_recovery());
    sleep(A_WHILE).await;
    let waiting_for = cluster.log(2).waiting_for();
    assert!(cluster.log(2).status().leader.is_some(), "{waiting_for:?}");
    cluster.expect_collections(1).await;
}

/// While there is no leader, the voters that were forced first begin to recover again.
#[tokio::test(start_paused = true)]
async fn voters_that_are_forced_long_before_the_others_need_no_second_force() {
    let mut cluster = named(3, 3, 0).await;
    cluster.crash_all(1..=3);
    (1..=2).for_each(|node| _ = cluster.disks.insert(node, MemoryDisk::default()));
    cluster.start_all(1..=3);
    cluster.expect_refusal(1..=3, "more voters").await;
    for node in 1..=3 {
        cluster.log(node).force_recovery();
        sleep(Duration::from_secs(20)).await;
    }
    cluster.expect_collections(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_power_loss_does_not_hide_that_a_log_has_lost_its_last_commit() {
    for seed in 0..crate::SEEDS {
        let mut cluster = named(1, 1, seed).await;
        let old = cluster.disks[&1].copy();
        let mark = cluster.bootstrap_disk[&1].read("seen").unwrap().unwrap();
        cluster.create(1, "late").await.unwrap();
        cluster.crash(1);
        cluster.bootstrap_disk[&1].replace("seen", &mark).unwrap();
        cluster.restart_on(1, old);
        cluster.expect_refusal([1], "has lost its end").await;
    }
}

/// Only the log then says whose the folder is.
pub fn without_identity(data: MemoryDisk) -> MemoryDisk {
    data.remove("identity").unwrap();
    data.copy()
}

#[tokio::test(start_paused = true)]
async fn a_foreign_log_without_an_identity_is_refused_on_a_node_without_marks() {
    let foreign = without_identity(foreign_image().await.0);
    let mut cluster = named(3, 3, 0).await;
    cluster.put_foreign(1, (foreign, MemoryDisk::default()));
    for _ in 0..2 {
        cluster.restart_on(1, cluster.disks[&1].copy());
        cluster.expect_refusal([1], "another cluster").await;
    }
    cluster.create(2, "late").await.unwrap();
    cluster.restart_on(1, MemoryDisk::default());
    cluster.expect_collections(2).await;
}

#[tokio::test(start_paused = true)]
async fn two_logs_from_the_first_moment_recover_from_a_third_that_starts_slowly() {
    let mut cluster = Cluster::ready(3, 3, 0).await;
    let old = [1, 2].map(|node| (node, cluster.disks[&node].copy()));
    mark(&cluster).await;
    old.into_iter().for_each(|(node, disk)| cluster.restart_on(node, disk));
    cluster.restart_on(3, cluster.disks[&3].copy());
    cluster.mute(Some(3));
    sleep(A_WHILE / 6).await;
    cluster.mute(None);
    cluster.expect_collections(1).await;
}

/// A cluster that began with node 1 alone and has three voters now, and that node's folders from before it grew.
pub async fn grown(seed: u64) -> (Cluster, Image) {
    let mut cluster = Cluster::growing_from(1, seed);
    cluster.start(1);
    cluster.found().await;
    mark(&cluster).await;
    let alone = cluster.image(1);
    cluster.start_all(2..=3);
    cluster.wait_for("three voters", |log| log.status().voters.len() == 3 && log.is_ready()).await;
    cluster.create(2, "late").await.unwrap();
    sleep(MARKING).await;
    (cluster, alone)
}

impl Cluster {
    /// Asserts that for a while `node` either refuses to read, or has this many collections.
    pub async fn expect_all_or_nothing(&self, node: u32, count: usize) {
        for _ in 0..200 {
            if let Ok(cluster_state) = self.log(node).read_index().await {
                assert_eq!(cluster_state.collections().count(), count, "node {node} serves without a write");
            }
            sleep(Duration::from_millis(50)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_seed_that_has_forgotten_that_its_cluster_grew_rejoins_it() {
    for is_replaced in [false, true] {
        let (mut cluster, alone) = grown(0).await;
        if is_replaced {
            cluster.replace(1)
        } else {
            cluster.put_back(1, alone)
        }
        cluster.start(1);
        cluster.expect_all_or_nothing(1, 2).await;
        cluster.expect_collections(2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_voter_whose_old_log_has_no_other_voter_does_not_elect_itself() {
    // Some of these moments are after its recovery, but before it has caught up.
    for cut_after_ms in (50..500).step_by(25) {
        let (mut cluster, (alone, _)) = grown(0).await;
        (1..=3).for_each(|node| cluster.delay(node, Duration::from_millis(20)));
        cluster.restart_on(1, alone);
        sleep(Duration::from_millis(cut_after_ms)).await;
        cluster.cut_off(&[1]);
        sleep(A_WHILE / 3).await;
        assert_eq!(cluster.log(1).status().leader, None);
        cluster.cut_off(&[]);
        cluster.expect_collections(2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_seed_that_went_on_alone_refuses_once_the_other_voters_reach_it() {
    for is_replaced in [false, true] {
        let (mut cluster, alone) = grown(0).await;
        cluster.cut_off(&[1]);
        if is_replaced {
            cluster.replace(1)
        } else {
            cluster.put_back(1, alone)
        }
        cluster.start(1);
        if is_replaced {
            cluster.log(1).found().await.unwrap();
        }
        sleep(A_WHILE / 3).await;
        cluster.cut_off(&[]);
        cluster.expect_refusal([1], "it has gone on alone").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replaced_lone_seed_that_knows_of_no_peer_founds_nothing_while_one_calls() {
    let mut cluster = named(1, 2, 0).await;
    cluster.voters = 3;
    cluster.replace(1);
    cluster.start(1);
    assert!(cluster.log(1).found().await.is_err(), "an operator's mistake founds a second cluster");
    cluster.expect_all_or_nothing(1, 1).await;
    cluster.expect_refusal([1], "node 2 takes it for a voter").await;
}

#[tokio::test(start_paused = true)]
async fn a_second_cluster_is_stopped_even_if_its_lone_seed_has_restarted() {
    let mut cluster = named(1, 2, 0).await;
    cluster.cut_off(&[2]);
    cluster.replace(1);
    cluster.is_asked_to_found = true;
    for _ in 0..2 {
        cluster.restart_on(1, cluster.disks[&1].copy());
        sleep(MARKING).await;
    }
    cluster.cut_off(&[]);
    cluster.expect_refusal([1], "node 2 has seen changes").await;
}

#[tokio::test(start_paused = true)]
async fn voters_that_go_back_whole_serve_nothing_while_the_only_witness_is_away() {
    let mut cluster = rolled_back_but_for_node_4().await;
    cluster.cut_off(&[4]);
    cluster.start_all(1..=3);
    cluster.expect_all_or_nothing(1, 11).await;
    cluster.expect_refusal(1..=3, "nodes [4] to answer").await;
    cluster.cut_off(&[]);
    cluster.expect_refusal(1..=3, "none has all the changes").await;
}

/// A known issue: see README.md. To the voters this is the case above, where they must not serve.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a majority of the voters is up, and serves nothing")]
async fn voters_that_restart_together_serve_although_another_node_is_dead() {
    let mut cluster = named(3, 4, 0).await;
    cluster.crash_all(1..=4);
    cluster.start_all(1..=3);
    sleep(Duration::from_secs(60)).await;
    assert!(cluster.log(1).read_index().await.is_ok(), "a majority of the voters is up, and serves nothing");
}

#[tokio::test(start_paused = true)]
async fn voters_without_marks_wait_for_a_witness_that_only_their_logs_name() {
    let mut cluster = rolled_back_but_for_node_4().await;
    (1..=3).for_each(|node| _ = cluster.bootstrap_disk.insert(node, MemoryDisk::default()));
    cluster.cut_off(&[4]);
    cluster.start_all(1..=3);
    cluster.expect_refusal(1..=3, "nodes [4] to answer").await;
}

#[tokio::test(start_paused = true)]
async fn two_voters_that_go_back_whole_wait_for_a_witness_although_the_third_kept_running() {
    let mut cluster = named(3, 4, 0).await;
    let old = [1, 2].map(|node| cluster.image(node));
    cluster.cut_off(&[3]);
    sleep(MARKING).await;
    cluster.create(4, "late").await.unwrap();
    sleep(MARKING).await;
    (1..).zip(old).for_each(|(node, image)| cluster.put_back(node, image));
    cluster.cut_off(&[4]);
    cluster.start_all(1..=2);
    cluster.expect_all_or_nothing(3, 2).await;
    cluster.expect_refusal(1..=3, "nodes [4] to answer").await;
}

#[tokio::test(start_paused = true)]
async fn restarted_voters_hear_every_one_of_hundreds_of_nodes() {
    const NODES: u32 = 200;
    let mut cluster = Cluster::new(3, 0);
    cluster.settings = Default::default();
    cluster.start_all(1..=NODES);
    cluster.wait_ready().await;
    cluster.crash_all(1..=3);
    // The dead nodes are more than one survey asks, and come before the others.
    cluster.crash_all(21..=170);
    cluster.start_all(1..=3);
    sleep(A_WHILE / 3).await;
    let error = cluster.log(NODES).read_index().await.unwrap_err();
    assert!(error.message.contains("35, 36] and 134 more to answer"), "{error}");
    cluster.start_all(21..=170);
    cluster.wait_ready().await;
}

#[tokio::test(start_paused = true)]
async fn nodes_that_start_before_the_voters_find_them_soon() {
    let mut cluster = named(3, 24, 0).await;
    cluster.crash_all(1..=24);
    cluster.start_all(4..=24);
    sleep(A_WHILE / 3).await;
    cluster.start_all(1..=3);
    sleep(A_WHILE / 3).await;
    assert!(cluster.logs().iter().all(|log| log.is_ready()));
}

#[tokio::test(start_paused = true)]
async fn restarted_voters_wait_for_no_node_that_was_removed() {
    let mut cluster = named(3, 5, 0).await;
    cluster.peers = vec![4, 5];
    // Voter 3 never learns of either change.
    cluster.crash(3);
    sleep(MARKING).await;
    cluster
        .log(1)
        .commit(Command::DropCollection(cluster.log(1).cluster_state().collection("early").unwrap().id))
        .await
        .unwrap()
        .unwrap();
    for node in [4, 5].map(NodeId) {
        cluster.log(1).commit(Command::RemoveNode(node)).await.unwrap().unwrap();
    }
    cluster.crash_all([1, 2, 4, 5]);
    cluster.start_all(1..=3);
    cluster.expect_collections(0).await;
}

#[tokio::test(start_paused = true)]
async fn the_long_log_of_a_deposed_leader_puts_no_removed_node_back_on_the_roll() {
    let mut cluster = named(3, 3, 0).await;
    cluster.start_all(4..=5);
    cluster.wait_ready().await;
    let deposed = cluster.leader();
    let other = deposed % 3 + 1;
    cluster.cut_off(&[deposed]);
    join_all((0..30).map(|number| cluster.create(deposed, number))).await;
    cluster.crash(deposed);
    cluster.log(other).commit(Command::RemoveNode(NodeId(4))).await.unwrap().unwrap();
    cluster.crash_all(1..=5);
    cluster.cut_off(&[]);
    cluster.start_all(1..=3);
    sleep(MARKING).await;
    cluster.start(5);
    cluster.expect_collections(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_with_a_full_or_empty_disk_answers_the_roll_call() {
    for is_empty in [false, true] {
        let mut cluster = named(3, 4, 0).await;
        cluster.crash_all(1..=4);
        if is_empty {
            cluster.replace(4);
        }
        cluster.disks[&4].set_fault(DiskFault::Full);
        cluster.bootstrap_disk[&4].set_fault(DiskFault::Full);
        cluster.start_all(1..=4);
        sleep(A_WHILE).await;
        assert!((1..=3).all(|node| cluster.log(node).is_ready()), "{:?}", cluster.log(1).status());
    }
}

/// The voter's configuration names a second node, as a seed or as a peer, but that one has gone for good.
#[tokio::test(start_paused = true)]
async fn a_voter_that_goes_back_whole_to_when_it_was_alone_listens_although_it_knows_of_a_former_node() {
    for (founders, seed) in (1..=2).flat_map(|founders| (0..crate::SEEDS).map(move |seed| (founders, seed))) {
        let mut cluster = Cluster::growing_from(founders, seed);
        cluster.versions = tideline_model::VersionRange { oldest: Version::V6, newest: Version::V6 };
        cluster.peers = Vec::from_iter((founders == 1).then_some(2));
        cluster.start_all(1..=2);
        cluster.found().await;
        cluster.wait_for("two voters", |log| log.status().voters.len() == 2).await;
        cluster.log(1).commit(Command::RemoveNode(NodeId(2))).await.unwrap().unwrap();
        cluster.wait_for("one voter", |log| log.status().voters.len() == 1).await;
        cluster.crash(2);
        sleep(MARKING).await;
        let alone = cluster.image(1);
        cluster.start_all(3..=4);
        cluster.wait_for("three voters", |log| log.status().voters.len() == 3 && log.is_ready()).await;
        cluster.create(3, "late").await.unwrap();
        cluster.put_back(1, alone);
        cluster.start(1);
        cluster.expect_all_or_nothing(1, 1).await;
        cluster.expect_collections(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn voters_that_restart_one_at_a_time_wait_for_no_other_node() {
    let mut cluster = named(3, 4, 0).await;
    cluster.crash(4);
    for node in 1..=3 {
        cluster.restart_on(node, cluster.disks[&node].copy());
        cluster.expect_collections(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn going_on_without_an_absent_node_loses_nothing_and_stops_no_other() {
    let mut cluster = named(3, 5, 0).await;
    cluster.crash_all(1..=4);
    cluster.start_all(1..=3);
    cluster.expect_refusal([1, 2, 3, 5], "nodes [4] to answer").await;
    (1..=3).for_each(|node| cluster.log(node).force_recovery());
    cluster.expect_collections(1).await;
    cluster.start(4);
    cluster.expect_collections(1).await;
    assert!(cluster.logs().iter().all(|log| log.lineage() == Lineage(0)));
}

/// To the voters, this is a power cut after which every node is back. Only a client can tell them otherwise.
#[tokio::test(start_paused = true)]
async fn machines_that_all_go_back_to_before_a_node_joined_lack_the_place_of_its_client() {
    let mut cluster = named(3, 3, 0).await;
    let old = [1, 2, 3].map(|node| cluster.image(node));
    cluster.start(4);
    cluster.wait_ready().await;
    cluster.create(4, "late").await.unwrap();
    let seen = cluster.log(4).cluster_state().place(cluster.log(4).lineage());
    (1..).zip(old).for_each(|(node, image)| cluster.put_back(node, image));
    cluster.cut_off(&[4]);
    cluster.start_all(1..=3);
    sleep(Duration::from_secs(10)).await;
    for number in 0..=seen.position.0 {
        cluster.create(1, &format!("other-{number}")).await.unwrap();
        assert_eq!(cluster.log(1).cluster_state().locate(cluster.log(1).lineage(), seen), None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_replaced_lone_seed_that_knows_of_no_peer_founds_nothing_while_all_are_away() {
    let (mut cluster, _) = grown(0).await;
    cluster.cut_off(&[1]);
    cluster.replace(1);
    cluster.start(1);
    cluster.expect_all_or_nothing(1, 2).await;
    cluster.log(1).force_recovery();
    cluster.expect_refusal([1], "tideline cluster found").await;
    cluster.cut_off(&[]);
    cluster.expect_collections(2).await;
}

/// To the seed, this is its first start.
#[tokio::test(start_paused = true)]
async fn a_lone_seed_on_a_copy_from_before_its_first_start_founds_nothing_while_all_are_away() {
    let (mut cluster, _) = grown(0).await;
    cluster.cut_off(&[1]);
    cluster.replace(1);
    cluster.start(1);
    cluster.expect_all_or_nothing(1, 2).await;
    cluster.expect_refusal([1], "tideline cluster found").await;
    cluster.cut_off(&[]);
    cluster.expect_collections(2).await;
}

#[tokio::test(start_paused = true)]
async fn seeds_that_are_all_replaced_found_nothing_while_the_other_nodes_are_away() {
    for (is_asked, words) in [(false, "tideline cluster found"), (true, "until nodes [4] have said")] {
        let mut cluster = named(3, 4, 0).await;
        cluster.cut_off(&[4]);
        (1..=3).for_each(|seed| cluster.replace(seed));
        if is_asked {
            (cluster.peers, cluster.is_asked_to_found) = (vec![4], true);
        }
        cluster.start_all(1..=3);
        cluster.expect_refusal(1..=3, words).await;
    }
}

#[tokio::test(start_paused = true)]
async fn machines_that_all_go_back_serve_nothing_while_a_draining_witness_is_away() {
    let mut cluster = named(3, 4, 0).await;
    cluster.move_vote_off(4, 1).await;
    let old = [1, 2, 3].map(|node| cluster.image(node));
    cluster.create(4, "late").await.unwrap();
    (1..).zip(old).for_each(|(node, image)| cluster.put_back(node, image));
    cluster.cut_off(&[4]);
    cluster.start_all(1..=3);
    cluster.expect_all_or_nothing(1, 2).await;
}

/// A new leader's first entries are no commands, so its leader epoch begins only after the position of the lost one.
#[tokio::test(start_paused = true)]
async fn a_witness_of_a_single_lost_command_objects() {
    for (is_restarted, others) in [(false, 1), (false, 40), (true, 1), (true, 40)] {
        let mut cluster = Cluster::new(3, 0);
        // A tick would be a second lost command.
        cluster.settings.tick_interval = Duration::from_secs(3600);
        cluster.start_all(1..=4);
        cluster.wait_ready().await;
        mark(&cluster).await;
        let old = [1, 2, 3].map(|node| cluster.image(node));
        cluster.create(4, "late").await.unwrap();
        sleep(MARKING).await;
        (1..).zip(old).for_each(|(node, image)| cluster.put_back(node, image));
        cluster.cut_off(&[4]);
        cluster.start_all(1..=3);
        sleep(A_WHILE / 3).await;
        (1..=3).for_each(|node| cluster.log(node).force_recovery());
        sleep(A_WHILE / 3).await;
        cluster.create_many(1, "other", others).await;
        if is_restarted {
            cluster.restart_on(4, cluster.disks[&4].copy());
        }
        cluster.cut_off(&[]);
        cluster.expect_refusal(1..=4, "node 4 has seen changes that the log has lost").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_seen_the_last_command_of_a_leader_epoch_does_not_object() {
    for (is_restarted, others) in [(false, 1), (false, 40), (true, 1), (true, 40)] {
        let mut cluster = named(3, 4, 0).await;
        cluster.cut_off(&[4]);
        for node in 1..=3 {
            cluster.restart_on(node, cluster.disks[&node].copy());
            sleep(A_WHILE / 3).await;
        }
        cluster.create_many(1, "other", others).await;
        if is_restarted {
            cluster.restart_on(4, cluster.disks[&4].copy());
        }
        cluster.cut_off(&[]);
        cluster.expect_collections(1 + others as usize).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_recovers_again_before_it_has_caught_up_calls_the_roll() {
    for voters in 2..=4 {
        let witness = voters + 1;
        let mut cluster = named(voters, witness, 0).await;
        let mut old = Vec::from_iter((1..=voters).map(|node| (node, cluster.image(node))));
        let last = old.split_off(voters.div_ceil(2) as usize);
        cluster.create_many(witness, &"long".repeat(15), 60).await;
        sleep(MARKING).await;
        for (node, image) in old {
            cluster.put_back(node, image);
            cluster.slow_down(node, 10_000);
            cluster.start(node);
        }
        // This is long enough to recover, but not for the slow links to bring the log.
        sleep(Duration::from_millis(200)).await;
        cluster.cut_off(&[witness]);
        for (node, image) in last {
            cluster.put_back(node, image);
            cluster.start(node);
        }
        (1..=voters).for_each(|node| cluster.slow_down(node, 1_000_000_000));
        sleep(A_WHILE).await;
        if let Ok(cluster_state) = cluster.log(1).read_index().await {
            assert_eq!(cluster_state.collections().count(), 61, "{voters} voters serve without a write");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn disks_from_before_the_first_write_catch_up_after_a_power_cut() {
    for (old, marks) in (1..=2).flat_map(|old| ["kept", "first", "old", "none"].map(|marks| (old, marks))) {
        for seed in 0..3 {
            let mut cluster = Cluster::ready(3, 3, seed).await;
            sleep(MARKING).await;
            let images: Vec<_> = (1..=old).map(|node| (node, cluster.image(node))).collect();
            mark(&cluster).await;
            cluster.crash_all(1..=3);
            if marks == "first" {
                cluster.bootstrap_disk.values().for_each(|marks| marks.remove("seen").unwrap());
            }
            for (node, (data, old_marks)) in images {
                let marks = match marks {
                    "old" => old_marks,
                    "none" => MemoryDisk::default(),
                    _ => cluster.image(node).1,
                };
                cluster.put_back(node, (data, marks));
            }
            cluster.start_all(1..=3);
            cluster.expect_collections(1).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_force_excuses_no_roll_call_once_the_log_that_it_accepted_has_gone_back() {
    let mut cluster = named(2, 3, 0).await;
    let [first, second] = [1, 2].map(|node| cluster.image(node));
    cluster.create_many(3, &"long".repeat(15), 60).await;
    sleep(MARKING).await;
    cluster.cut_off(&[3]);
    cluster.crash(2);
    cluster.put_back(1, first);
    cluster.slow_down(1, 10_000);
    cluster.start_all(1..=2);
    cluster.expect_refusal(1..=2, "nodes [3] to answer").await;
    (1..=2).for_each(|node| cluster.log(node).force_recovery());
    while cluster.log(1).waiting_for().is_some_and(|reason| reason.contains("[3]")) {
        sleep(Duration::from_millis(10)).await;
    }
    // This is long enough to recover, but not for the slow link to bring the log.
    sleep(Duration::from_millis(800)).await;
    cluster.put_back(2, second);
    cluster.start(2);
    cluster.slow_down(1, 1_000_000_000);
    cluster.expect_refusal(1..=2, "nodes [3] to answer").await;
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_goes_back_whole_after_another_s_survey_makes_it_call_the_roll() {
    for after_ms in (50..700).step_by(50) {
        let mut cluster = named(2, 3, 0).await;
        let (first, second) = (cluster.leader(), 3 - cluster.leader());
        let old = [first, second].map(|node| cluster.image(node));
        // The second voter gets the entry, but not the news that it is committed.
        cluster.slow_down(second, 10_000);
        cluster.create(3, "late").await.unwrap();
        cluster.cut_off(&[3]);
        cluster.put_back(first, old[0].clone());
        cluster.slow_down(second, 1_000_000_000);
        cluster.delay(first, Duration::from_millis(100));
        cluster.start(first);
        sleep(Duration::from_millis(after_ms)).await;
        cluster.put_back(second, old[1].clone());
        cluster.start(second);
        sleep(A_WHILE).await;
        if let Ok(cluster_state) = cluster.log(first).read_index().await {
            assert!(cluster_state.collection("late").is_ok(), "it serves without a write ({after_ms} ms)");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_removal_can_end_after_a_force_that_lost_a_change_of_members() {
    let mut cluster = named(3, 4, 0).await;
    let old = cluster.disks[&1].copy();
    cluster.move_vote_off(3, 1).await;
    sleep(MARKING).await;
    cluster.crash_all(1..=4);
    cluster.restart_on(1, old);
    (2..=4).for_each(|node| cluster.restart_on(node, MemoryDisk::default()));
    for _ in 0..3 {
        sleep(A_WHILE).await;
        cluster.logs().iter().filter(|log| !log.is_ready()).for_each(|log| log.force_recovery());
    }
    cluster.wait_for("the voters", |log| log.is_ready() || !log.status().voters.contains(&NodeId(4))).await;
    sleep(MARKING).await;
    assert!(cluster.log(1).is_rid_of(|node| node == NodeId(9)).await);
}

#[tokio::test(start_paused = true)]
async fn a_force_goes_on_without_a_voter_that_has_answered_once_an_operator_names_it() {
    for is_second_empty in [false, true] {
        let mut cluster = named(3, 4, 0).await;
        cluster.crash_all(1..=4);
        if is_second_empty {
            cluster.replace(2);
        }
        cluster.start_all(1..=3);
        cluster.expect_refusal(1..=3, "nodes [4] to answer").await;
        cluster.crash(3);
        (1..=2).for_each(|node| cluster.log(node).force_recovery());
        cluster.expect_refusal(1..=2, "voters [3] have answered before").await;
        assert!(cluster.log(1).go_on_without([NodeId(4)].into()).await.is_err());
        cluster.log(1).go_on_without([NodeId(3)].into()).await.unwrap();
        cluster.expect_collections(1).await;
    }
}

/// The found log has no snapshot, so Raft itself replaces its end: by entries, or by the leader's snapshot.
#[tokio::test(start_paused = true)]
async fn a_short_log_that_a_force_has_given_up_is_kept_before_it_is_overwritten() {
    for later in [1, 200] {
        let mut cluster = Cluster::new(3, 0);
        cluster.settings.raft_snapshot_entries = 64;
        cluster.start_all(1..=3);
        cluster.wait_ready().await;
        cluster.crash(1);
        cluster.create(2, "only-in-this-log").await.unwrap();
        let found = cluster.disks[&2].copy();
        assert!(found.read("log/snapshot").unwrap().is_none());
        [2, 3].into_iter().for_each(|node| cluster.restart_on(node, MemoryDisk::default()));
        cluster.start(1);
        cluster.expect_refusal(1..=3, "more voters").await;
        cluster.logs().iter().for_each(|log| log.force_recovery());
        cluster.wait_ready().await;
        cluster.create_many(1, "later", later).await;
        cluster.restart_on(2, found);
        cluster.expect_collections(later as usize).await;
        let kept = cluster.disks[&2].read("log/journal.abandoned").unwrap().expect("the log is gone");
        assert!(kept.windows(16).any(|it| it == b"only-in-this-log"));
        assert!(
            cluster.disks[&1].read("log/journal.abandoned").unwrap().is_none(),
            "nothing of it was given up"
        );
    }
}
