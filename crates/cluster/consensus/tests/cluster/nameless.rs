//! Another cluster's disk in a cluster that has no name yet, as during an upgrade from before version 4.

use std::collections::BTreeSet;
use std::time::Duration;

use tideline_model::{NodeId, Version};
use tideline_runtime::{Disk, MemoryDisk};
use tideline_state::Command;
use tokio::runtime::Builder;
use tokio::time::{sleep, timeout};

use crate::A_WHILE;
use crate::harness::Cluster;
use crate::rollbacks::{Image, MARKING, name, named};

/// A cluster whose nodes have registered as real ones do. Only `nonce` and the collections set it apart.
async fn nameless(voters: u32, nonce: u64, prefix: &str, collections: u32) -> Cluster {
    let cluster = Cluster::ready(voters, voters, 0).await;
    cluster.register(1..=voters, nonce).await;
    cluster.create_many(1, prefix, collections).await;
    sleep(MARKING).await;
    cluster
}

/// Folders whose logs are shorter and longer than one of six collections, in the same terms or in later ones.
fn foreign_images() -> impl Iterator<Item = Image> {
    let images = |(voters, collections, restarts)| {
        simulate(async move {
            let mut cluster = nameless(voters, 2, "foreign", collections).await;
            for _ in 0..restarts {
                cluster.restart_on(1, cluster.disks[&1].copy());
                cluster.wait_ready().await;
            }
            let before_name = cluster.image(1);
            cluster.log(1).require_version(Version::V4, "the test").await.unwrap();
            cluster.create(1, "named").await.unwrap();
            sleep(MARKING).await;
            [before_name, cluster.image(1)]
        })
    };
    [(3, 2, 0), (3, 9, 0), (3, 60, 0), (3, 2, 3), (3, 60, 3), (1, 60, 3)].into_iter().flat_map(images)
}

/// What the other voters do while node 1 gets the foreign disk.
#[derive(Clone, Copy)]
enum Others {
    Run,
    RunEarlierProgram,
    Restart,
    RestartEarlierProgram,
    RestartBothPrograms,
    StartLate,
}

impl Others {
    fn restart(self) -> bool {
        !matches!(self, Self::Run | Self::RunEarlierProgram)
    }
}

impl Cluster {
    async fn register(&self, nodes: impl IntoIterator<Item = u32>, nonce: u64) {
        for node in nodes.into_iter().map(NodeId) {
            let register = Command::Register { node, replaces: None, nonce, supports: Version::V4 };
            self.log(1).commit(register).await.unwrap().unwrap();
        }
    }

    async fn start_beside(&mut self, others: Others) {
        let voters = 2..=self.voters as u32;
        match others {
            Others::Run => {}
            Others::RunEarlierProgram => self.hide_field("outlined_by"),
            Others::Restart | Others::StartLate => self.crash_all(voters.clone()),
            Others::RestartEarlierProgram => {
                self.hide_field("outlined_by");
                self.crash_all(voters.clone());
            }
            Others::RestartBothPrograms => {
                self.hide_field_of(&[3], "outlined_by");
                self.crash_all(voters.clone());
            }
        }
        self.start(1);
        if let Others::StartLate = others {
            sleep(A_WHILE / 3).await;
        }
        if others.restart() {
            self.start_all(voters);
        }
    }

    /// Asserts that after a while each node has the six collections of its own cluster, or refuses by name.
    async fn expect_own_or_refusal(&self, case: &str) {
        sleep(A_WHILE).await;
        for log in self.logs() {
            match log.read_index().await {
                Ok(it) => {
                    let own = it.collections().filter(|it| it.name.starts_with("own")).count();
                    assert!(
                        own == 6 && it.collections().count() == 6,
                        "foreign collections are served: {case}"
                    );
                }
                // A voter that kept running only sees that the other is missing.
                Err(error) if self.voters == 2 && error.message.ends_with("a leader of the log") => {}
                Err(error) => assert!(error.message.contains("another cluster"), "{case}: {error}"),
            }
        }
    }
}

/// Each case has a runtime of its own, since the tasks of a crashed node would slow down all later ones.
fn simulate<T>(case: impl Future<Output = T>) -> T {
    Builder::new_current_thread().enable_all().start_paused(true).build().unwrap().block_on(case)
}

fn takes_no_foreign_log(voters: &[u32], others: Others) {
    for (number, (data, foreign_marks)) in foreign_images().enumerate() {
        for (&voters, marks) in
            voters.iter().flat_map(|it| ["own", "foreign", "none"].map(|marks| (it, marks)))
        {
            let case = format!("{voters} voters, image {number} with {marks} marks");
            simulate(async {
                let mut cluster = nameless(voters, 1, "own", 6).await;
                let own = cluster.image(1);
                let marks = match marks {
                    "own" => own.1.copy(),
                    "foreign" => foreign_marks.copy(),
                    _ => MemoryDisk::default(),
                };
                cluster.put_back(1, (data.copy(), marks));
                cluster.start_beside(others).await;
                cluster.expect_own_or_refusal(&case).await;
                assert!(others.restart() || voters == 2 || cluster.log(2).is_ready(), "{case}");
                assert!(
                    (2..=voters).all(|node| cluster.disks[&node].length("log/journal.abandoned").is_err())
                );
                cluster.put_back(1, own);
                cluster.start(1);
                cluster.expect_collections(6).await;
            });
        }
    }
}

#[test]
fn running_voters_take_no_foreign_log() {
    takes_no_foreign_log(&[2, 3, 5], Others::Run);
}

#[test]
fn restarted_voters_take_no_foreign_log() {
    takes_no_foreign_log(&[2, 3, 5], Others::Restart);
}

#[test]
fn voters_that_start_after_a_foreign_disk_take_no_foreign_log() {
    takes_no_foreign_log(&[3], Others::StartLate);
}

#[test]
fn a_foreign_log_is_kept_from_running_voters_of_an_earlier_program() {
    takes_no_foreign_log(&[3], Others::RunEarlierProgram);
}

#[test]
fn one_restarted_voter_of_this_program_keeps_a_foreign_log_out() {
    takes_no_foreign_log(&[3], Others::RestartBothPrograms);
}

/// A known issue: see the README. Until they have a leader, such voters say only where their logs end.
#[test]
#[should_panic(expected = "foreign collections are served")]
fn restarted_voters_of_an_earlier_program_take_no_foreign_log() {
    takes_no_foreign_log(&[3], Others::RestartEarlierProgram);
}

#[tokio::test(start_paused = true)]
async fn a_foreign_follower_makes_no_voter_doubt_its_own_disk() {
    let foreign = named(3, 4, 1).await.image(4);
    let mut cluster = Cluster::ready(3, 4, 0).await;
    cluster.create_many(1, "own", 20).await;
    sleep(MARKING).await;
    cluster.put_back(4, foreign);
    cluster.crash_all(1..=3);
    cluster.start_all(1..=4);
    cluster.expect_refusal(1..=3, "the disks of nodes [4] don't fit").await;
    cluster.replace(4);
    cluster.start(4);
    cluster.expect_collections(20).await;
}

/// To the nodes, the third has a foreign disk. Only an operator knows better.
#[tokio::test(start_paused = true)]
async fn voters_that_went_back_whole_beyond_the_third_s_log_take_it_once_it_is_forced() {
    let mut cluster = Cluster::ready(3, 3, 0).await;
    sleep(MARKING).await;
    let old = [1, 2].map(|node| (node, cluster.image(node)));
    name(&cluster, 3).await;
    cluster.create_many(3, "late", 60).await;
    cluster.crash(3);
    old.into_iter().for_each(|(node, image)| cluster.put_back(node, image));
    cluster.start_all(1..=3);
    cluster.expect_refusal(1..=3, "the disks of nodes [3] don't fit").await;
    cluster.log(3).force_recovery();
    cluster.expect_collections(61).await;
}

/// Raft would overwrite it, and it may be the other cluster's only copy.
#[tokio::test(start_paused = true)]
async fn a_short_foreign_log_is_refused_whoever_led_first() {
    for seed in 0..crate::SEEDS {
        let foreign = Cluster::ready(3, 3, seed).await;
        let register = Command::Register { node: NodeId(1), replaces: None, nonce: 2, supports: Version::V4 };
        foreign.log(1).commit(register).await.unwrap().unwrap();
        sleep(MARKING).await;
        let mut cluster = nameless(3, 1, "own", 0).await;
        cluster.restart_on(2, cluster.disks[&2].copy());
        cluster.wait_ready().await;
        cluster.restart_on(1, foreign.image(1).0);
        cluster.expect_refusal([1], "don't fit").await;
    }
}

/// An operator forces the foreign disk on.
#[test]
fn running_voters_keep_a_copy_of_a_log_that_a_foreign_one_replaces() {
    for collections in [9, 120] {
        simulate(async {
            let mut foreign = Cluster::ready(3, 3, 1).await;
            for _ in 0..3 {
                foreign.restart_on(1, foreign.disks[&1].copy());
                foreign.wait_ready().await;
            }
            foreign.create_many(1, "foreign", collections).await;
            sleep(MARKING).await;
            let mut cluster = Cluster::ready(3, 3, 0).await;
            cluster.create_many(1, "own", 6).await;
            if collections > 9 {
                cluster.register(1..=3, 1).await;
            } else {
                cluster.hide_field_of(&[2, 3], "outlined_by");
            }
            sleep(MARKING).await;
            let journals =
                [2, 3].map(|node| (node, cluster.disks[&node].read("log/journal").unwrap().unwrap()));
            cluster.put_back(1, foreign.image(1));
            cluster.start(1);
            sleep(MARKING).await;
            cluster.log(1).force_recovery();
            sleep(A_WHILE).await;
            for (node, journal) in journals {
                let copy = cluster.disks[&node].read("log/journal.abandoned").unwrap();
                assert!(copy.is_some_and(|copy| copy.starts_with(&journal)), "node {node} has kept no copy");
            }
        });
    }
}

/// A cluster whose nodes have all restarted since they founded it, as in an upgrade.
async fn upgraded(voters: u32, seed: u64) -> Cluster {
    let mut cluster = Cluster::ready(voters, voters, seed).await;
    cluster.crash_all(1..=voters);
    cluster.start_all(1..=voters);
    cluster.wait_ready().await;
    cluster
}

/// Its state remembers no starts, so the node that plays an earlier program can't compare those.
async fn unregistered(voters: u32) -> Cluster {
    let cluster = upgraded(voters, 0).await;
    cluster.create_many(1, "own", 6).await;
    sleep(MARKING).await;
    cluster
}

/// The folders of node 1 in a cluster that has restarted it so often, and then made these collections.
async fn foreign_image(mut cluster: Cluster, restarts: u32, collections: u32) -> Image {
    for _ in 0..restarts {
        cluster.restart_on(1, cluster.disks[&1].copy());
        cluster.wait_ready().await;
    }
    cluster.create_many(1, "foreign", collections).await;
    sleep(MARKING).await;
    cluster.image(1)
}

impl Cluster {
    /// Starts node 1 as an earlier program: it has only `founded` for marks, shows no entries, is shown none, and is
    /// forced past its own doubts.
    async fn start_earlier_program(&mut self) {
        self.hide_field("outlined_by");
        ["seen", "held"].into_iter().for_each(|file| self.bootstrap_disk[&1].remove(file).unwrap());
        self.start(1);
        self.log(1).require_forcible().await.ok();
        self.log(1).force_recovery();
    }

    /// Asserts that these nodes have nothing of the other cluster, and that all is well once node 1 has its `own` folders.
    async fn expect_no_harm(&mut self, nodes: impl IntoIterator<Item = u32>, own: Image) {
        sleep(A_WHILE).await;
        for node in nodes {
            let journal = self.disks[&node].read("log/journal").unwrap().unwrap_or_default();
            let state = self.log(node).cluster_state();
            let is_taken = journal.windows(7).any(|it| it == b"foreign")
                || state.collections().any(|it| it.name.starts_with("foreign"))
                || self.disks[&node].length("log/journal.abandoned").is_ok();
            assert!(!is_taken, "node {node} has taken the foreign log");
        }
        self.put_back(1, own);
        self.start(1);
        self.expect_collections(6).await;
    }
}

/// Node 1 runs an earlier program on a foreign disk whose node has restarted so often.
fn an_earlier_program_brings_no_foreign_log(voters: u32, restarts: u32, others: Others) {
    for collections in [9, 120] {
        simulate(async {
            let foreign = foreign_image(upgraded(voters, 0).await, restarts, collections).await;
            let mut cluster = unregistered(voters).await;
            let own = cluster.image(1);
            cluster.put_back(1, foreign);
            if others.restart() {
                cluster.crash_all(2..=voters);
                cluster.start_all(2..=voters);
            }
            cluster.start_earlier_program().await;
            cluster.expect_no_harm(2..=voters, own).await;
        });
    }
}

#[test]
fn voters_take_no_foreign_log_of_a_later_era_from_an_earlier_program() {
    for voters in [3, 5, 2] {
        an_earlier_program_brings_no_foreign_log(voters, 3, Others::Run);
        an_earlier_program_brings_no_foreign_log(voters, 3, Others::Restart);
    }
}

/// The foreign log has seen more elections in the same era.
#[test]
fn a_running_majority_takes_no_foreign_log_from_an_earlier_program() {
    simulate(async {
        let foreign = upgraded(3, 0).await;
        for _ in 0..8 {
            foreign.cut_off(&[foreign.leader()]);
            sleep(MARKING).await;
            foreign.cut_off(&[]);
            sleep(MARKING).await;
        }
        let foreign = foreign_image(foreign, 0, 9).await;
        let mut cluster = unregistered(3).await;
        let own = cluster.image(1);
        cluster.put_back(1, foreign);
        cluster.start_earlier_program().await;
        cluster.expect_no_harm(2..=3, own).await;
    });
}

/// A known issue: see the README. Its report is that of a voter which led until the power failed.
#[test]
#[should_panic(expected = "has taken the foreign log")]
fn restarted_voters_take_no_foreign_log_of_their_own_era_from_an_earlier_program() {
    an_earlier_program_brings_no_foreign_log(3, 0, Others::Restart);
}

/// A known issue: see the README. Its report is that of a voter which was away, and both logs begin in the same term.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the logs are mixed")]
async fn an_earlier_program_mixes_no_worse_foreign_log_with_the_cluster_s() {
    let foreign = foreign_image(upgraded(3, 0).await, 0, 2).await;
    let mut cluster = unregistered(3).await;
    cluster.put_back(1, foreign);
    cluster.start_earlier_program().await;
    sleep(A_WHILE).await;
    let journal = cluster.disks[&1].read("log/journal").unwrap().unwrap();
    let has = |word: &str| journal.windows(word.len()).any(|it| it == word.as_bytes());
    assert!(!(has("foreign") && has("own5")), "the logs are mixed");
}

/// The old leader comes back with entries that no other voter has, whatever those have done meanwhile.
#[test]
fn a_voter_of_an_earlier_program_whose_log_is_ahead_rejoins() {
    for (voters, seed) in [2, 3, 5].into_iter().flat_map(|it| (0..crate::SEEDS).map(move |seed| (it, seed))) {
        for is_power_cut in [false, true] {
            simulate(async {
                let mut cluster = upgraded(voters, seed).await;
                cluster.create_many(1, "own", 6).await;
                let leader = cluster.leader();
                cluster.hide_field_of(&[leader], "outlined_by");
                cluster.mute(Some(leader));
                _ = timeout(Duration::from_millis(200), cluster.log(leader).commit(Command::Tick(1))).await;
                let stopped = if is_power_cut { 1..=voters } else { leader..=leader };
                cluster.crash_all(stopped.clone());
                cluster.mute(None);
                cluster.start_all(stopped);
                cluster.expect_collections(6).await;
            });
        }
    }
}

/// Their marks know of the era, although their logs don't.
#[tokio::test(start_paused = true)]
async fn two_old_disks_recover_from_a_voter_of_an_earlier_program() {
    let mut cluster = nameless(3, 1, "own", 6).await;
    let old = [2, 3].map(|node| (node, cluster.disks[&node].copy()));
    cluster.restart_on(1, cluster.disks[&1].copy());
    cluster.wait_ready().await;
    cluster.create(1, "late").await.unwrap();
    sleep(MARKING).await;
    cluster.hide_field_of(&[1], "outlined_by");
    cluster.crash_all(1..=3);
    cluster.disks.extend(old);
    cluster.start_all(1..=3);
    cluster.expect_collections(7).await;
}

/// The force stands for an earlier program, which compares nothing.
#[test]
fn a_foreign_log_of_a_later_era_is_kept_from_restarted_voters_of_an_earlier_program() {
    for is_first in [false, true] {
        simulate(async {
            let foreign = foreign_image(nameless(3, 2, "", 0).await, 3, 9).await;
            let mut cluster = nameless(3, 1, "own", 6).await;
            let own = cluster.image(1);
            cluster.put_back(1, (foreign.0, MemoryDisk::default()));
            cluster.crash_all(2..=3);
            cluster.hide_field("outlined_by");
            if is_first {
                cluster.start(1);
                sleep(MARKING).await;
            }
            cluster.start_all(2..=3);
            for node in 2..=3 {
                cluster.log(node).require_forcible().await.ok();
                cluster.log(node).force_recovery();
            }
            if !is_first {
                cluster.start(1);
            }
            cluster.expect_no_harm(2..=3, own).await;
        });
    }
}

/// The foreign log is of the same era, and has had another election.
#[tokio::test(start_paused = true)]
async fn its_node_s_own_marks_keep_a_foreign_log_from_restarted_voters_of_an_earlier_program() {
    let foreign = upgraded(3, 0).await;
    foreign.cut_off(&[foreign.leader()]);
    sleep(MARKING).await;
    foreign.cut_off(&[]);
    foreign.wait_ready().await;
    let (data, _) = foreign_image(foreign, 0, 12).await;
    let mut cluster = unregistered(3).await;
    let own = cluster.image(1);
    cluster.put_back(1, (data, own.1.copy()));
    cluster.start_beside(Others::RestartEarlierProgram).await;
    cluster.expect_refusal([1], "doesn't fit the node's marks").await;
    cluster.expect_no_harm(2..=3, own).await;
}

/// A cluster that was founded by three nodes, of which only the first is left.
async fn shrunk(seed: u64) -> Cluster {
    shrink(Cluster::ready(3, 3, seed).await).await
}

async fn shrink(mut cluster: Cluster) -> Cluster {
    for node in [3, 2] {
        cluster.log(1).commit(Command::RemoveNode(NodeId(node))).await.unwrap().unwrap();
        let has_left =
            |voters: BTreeSet<NodeId>| voters.len() < node as usize && !voters.contains(&NodeId(node));
        while !has_left(cluster.log(1).status().voters) {
            sleep(Duration::from_millis(20)).await;
        }
        if node == 3 {
            sleep(MARKING).await;
        }
        cluster.crash(node);
    }
    cluster
}

/// Node 1 starts on the foreign folders while the other voters are down. It keeps its own marks if there are none.
async fn goes_not_on_alone(mut cluster: Cluster, data: MemoryDisk, marks: Option<MemoryDisk>) {
    cluster.create_many(1, "own", 6).await;
    sleep(MARKING).await;
    let own = cluster.image(1);
    let others = 2..=cluster.voters as u32;
    cluster.crash_all(others.clone());
    cluster.put_back(1, (data, marks.unwrap_or(own.1.copy())));
    cluster.start(1);
    sleep(A_WHILE).await;
    assert!(cluster.log(1).read_index().await.is_err(), "the foreign log is served");
    cluster.start_all(others.clone());
    cluster.expect_no_harm(others, own).await;
}

#[test]
fn the_disk_of_a_cluster_that_shrank_to_one_voter_goes_not_on_alone() {
    for (collections, marks) in
        [9, 120].into_iter().flat_map(|it| [(it, None), (it, Some(MemoryDisk::default()))])
    {
        simulate(async {
            let (data, _) = foreign_image(shrunk(1).await, 3, collections).await;
            goes_not_on_alone(Cluster::ready(3, 3, 0).await, data, marks).await;
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_voter_refuses_a_log_that_lacks_the_commit_in_its_marks() {
    let (data, _) = foreign_image(Cluster::ready(1, 1, 1).await, 3, 9).await;
    goes_not_on_alone(Cluster::ready(1, 1, 0).await, data, None).await;
}

/// A known issue: see the README. To that node this is bit for bit a start in the other cluster.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the foreign log is served")]
async fn both_folders_of_a_lone_voter_go_not_on_alone_in_another_cluster() {
    let (data, marks) = foreign_image(shrunk(1).await, 3, 9).await;
    goes_not_on_alone(Cluster::ready(3, 3, 0).await, data, Some(marks)).await;
}

/// Its marks may still name the others, or be those of an earlier program, which keeps no `seen`.
#[test]
fn the_last_voter_goes_on_alone_right_after_the_others_have_left() {
    for (seed, has_seen) in (0..crate::SEEDS).flat_map(|seed| [(seed, true), (seed, false)]) {
        simulate(async {
            let mut cluster = shrunk(seed).await;
            cluster.crash(1);
            if !has_seen {
                cluster.bootstrap_disk[&1].remove("seen").unwrap();
            }
            cluster.start(1);
            cluster.expect_collections(0).await;
        });
    }
}

/// The log then shows only the last change of members, and no mark has been written since.
#[test]
fn the_last_voter_goes_on_alone_if_it_compacts_its_log_right_after_the_others_have_left() {
    for (seed, ticks) in (0..crate::SEEDS).flat_map(|seed| [8, 16, 24, 48].map(|ticks| (seed, ticks))) {
        simulate(async {
            let mut cluster = shrunk(seed).await;
            for tick in 0..ticks {
                cluster.log(1).commit(Command::Tick(tick)).await.unwrap().ok();
            }
            cluster.crash(1);
            cluster.start(1);
            cluster.expect_collections(0).await;
        });
    }
}

/// Node 1 votes alone, and is stopped. Node 2 has been drained, and runs an earlier program, which keeps no `seen`.
async fn lone_beside_drained(seed: u64) -> Cluster {
    let mut cluster = Cluster::ready(3, 3, seed).await;
    for (node, voters) in [(NodeId(3), 2), (NodeId(2), 1)] {
        let leave = match voters {
            2 => Command::RemoveNode(node),
            _ => Command::DrainNode { node, draining: true },
        };
        cluster.log(1).commit(leave).await.unwrap().unwrap();
        cluster.wait_for("fewer voters", |log| log.status().voters.len() == voters).await;
        sleep(MARKING).await;
    }
    cluster.create_many(1, "own", 60).await;
    sleep(MARKING).await;
    cluster.crash_all(1..=3);
    ["seen", "held"].into_iter().for_each(|file| cluster.bootstrap_disk[&2].remove(file).unwrap());
    cluster.hide_field_of(&[2], "outlined_by");
    cluster.start(2);
    cluster
}

/// The drained node's log may end before the change that took its vote. A known issue: see the README.
#[test]
#[should_panic(expected = "don't fit")]
fn a_lone_voter_restarts_beside_a_drained_voter_of_an_earlier_program() {
    for seed in 0..crate::SEEDS {
        simulate(async {
            let mut cluster = lone_beside_drained(seed).await;
            cluster.start(1);
            cluster.expect_collections(60).await;
        });
    }
}

/// The foreign log too has shrunk to one voter, but in another term.
#[test]
fn a_drained_voter_of_an_earlier_program_vouches_for_no_foreign_lone_voter() {
    for has_own_marks in [false, true] {
        simulate(async {
            let (data, marks) = foreign_image(shrink(upgraded(3, 1).await).await, 3, 120).await;
            let mut cluster = lone_beside_drained(0).await;
            cluster.disks.insert(1, data);
            if !has_own_marks {
                cluster.bootstrap_disk.insert(1, marks);
            }
            cluster.start(1);
            cluster.expect_refusal([1], "don't fit").await;
        });
    }
}
