//! Another cluster's disk on a voter, whatever its log and marks look like and whatever the other voters do.

use std::collections::BTreeSet;
use std::time::Duration;

use tideline_consensus::disks::ClusterRecord;
use tideline_model::NodeId;
use tideline_runtime::{Disk, MemoryDisk};
use tideline_state::Command;
use tokio::runtime::Builder;
use tokio::time::{sleep, timeout};

use crate::A_WHILE;
use crate::harness::Cluster;
use crate::rollbacks::{Image, MARKING, mark, named, without_identity};

async fn own(voters: u32) -> Cluster {
    let cluster = Cluster::ready(voters, voters, 0).await;
    cluster.create_many(1, "own", 6).await;
    sleep(MARKING).await;
    cluster
}

/// Folders whose logs are shorter and longer than one of six collections, in the same terms or in later ones.
fn foreign_images() -> impl Iterator<Item = Image> {
    let images = |(voters, collections, restarts)| {
        simulate(async move {
            let cluster = Cluster::ready(voters, voters, 1).await;
            let (data, marks) = foreign_image(cluster, restarts, collections).await;
            [(without_identity(data.copy()), marks.copy()), (data, marks)]
        })
    };
    [(3, 2, 0), (3, 9, 0), (3, 60, 0), (3, 2, 3), (3, 60, 3), (1, 60, 3)].into_iter().flat_map(images)
}

/// What the other voters do while node 1 gets the foreign disk.
#[derive(Clone, Copy)]
enum Others {
    Run,
    Restart,
    StartLate,
}

impl Others {
    fn restart(self) -> bool {
        !matches!(self, Self::Run)
    }
}

impl Cluster {
    async fn start_beside(&mut self, others: Others) {
        let voters = 2..=self.voters as u32;
        if others.restart() {
            self.crash_all(voters.clone());
        }
        self.start(1);
        if let Others::StartLate = others {
            sleep(A_WHILE / 3).await;
        }
        if others.restart() {
            self.start_all(voters);
        }
    }

    fn refuses_own_disk(&self, node: u32) -> bool {
        self.log(node).waiting_for().is_some_and(|it| it.contains("the data folder is of another cluster"))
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
                // A node that has found its two folders to disagree says so itself, and answers nobody.
                Err(error) if error.message.contains("more voters") && self.refuses_own_disk(1) => {}
                Err(error) => assert!(error.message.contains("another cluster"), "{case}: {error}"),
            }
        }
    }
}

/// Each case has a runtime of its own, since the tasks of a crashed node would slow down all later ones.
pub fn simulate<T>(case: impl Future<Output = T>) -> T {
    Builder::new_current_thread().enable_all().start_paused(true).build().unwrap().block_on(case)
}

fn takes_no_foreign_log(voters: &[u32], others: Others) {
    for (number, (data, foreign_marks)) in foreign_images().enumerate() {
        for (&voters, marks) in
            voters.iter().flat_map(|it| ["own", "foreign", "none"].map(|marks| (it, marks)))
        {
            let case = format!("{voters} voters, image {number} with {marks} marks");
            simulate(async {
                let mut cluster = own(voters).await;
                let own = cluster.image(1);
                let marks = match marks {
                    "own" => own.1.copy(),
                    "foreign" => foreign_marks.copy(),
                    _ => MemoryDisk::default(),
                };
                cluster.put_foreign(1, (data.copy(), marks));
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

#[tokio::test(start_paused = true)]
async fn a_foreign_follower_makes_no_voter_doubt_its_own_disk() {
    let foreign = named(3, 4, 1).await.image(4);
    let mut cluster = Cluster::ready(3, 4, 0).await;
    cluster.create_many(1, "own", 20).await;
    sleep(MARKING).await;
    cluster.put_foreign(4, foreign);
    cluster.crash_all(1..=3);
    cluster.start_all(1..=4);
    cluster.expect_refusal(1..=3, "nodes [4] have the disks of another cluster").await;
    cluster.replace(4);
    cluster.start(4);
    cluster.expect_collections(20).await;
}

/// The third log shares no entry with theirs.
#[tokio::test(start_paused = true)]
async fn voters_that_went_back_whole_beyond_the_third_s_log_take_it() {
    let mut cluster = Cluster::ready(3, 3, 0).await;
    sleep(MARKING).await;
    let old = [1, 2].map(|node| (node, cluster.image(node)));
    mark(&cluster).await;
    cluster.create_many(3, "late", 60).await;
    cluster.crash(3);
    old.into_iter().for_each(|(node, image)| cluster.put_back(node, image));
    cluster.start_all(1..=3);
    cluster.expect_collections(61).await;
}

/// Raft would overwrite it, and it may be the other cluster's only copy.
#[tokio::test(start_paused = true)]
async fn a_short_foreign_log_is_refused_whoever_led_first() {
    for (seed, has_marks) in (1..=crate::SEEDS).flat_map(|seed| [(seed, true), (seed, false)]) {
        let foreign = without_identity(Cluster::ready(3, 3, seed).await.image(1).0);
        let mut cluster = own(3).await;
        cluster.restart_on(2, cluster.disks[&2].copy());
        cluster.wait_ready().await;
        let marks = if has_marks { cluster.image(1).1 } else { MemoryDisk::default() };
        cluster.put_foreign(1, (foreign.copy(), marks));
        cluster.start(1);
        cluster.expect_refusal([1], "another cluster").await;
        assert_eq!(cluster.disks[&1].read("log/journal").unwrap(), foreign.read("log/journal").unwrap());
    }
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
    let (others, record) = (2..=cluster.voters as u32, cluster.records[&1].read());
    cluster.crash_all(others.clone());
    cluster.put_foreign(1, (data, marks.unwrap_or(own.1.copy())));
    cluster.start(1);
    sleep(A_WHILE).await;
    assert!(cluster.log(1).read_index().await.is_err(), "the foreign log is served");
    cluster.start_all(others.clone());
    *cluster.records[&1].cluster.lock() = record;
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
async fn a_lone_voter_refuses_a_log_that_its_marks_do_not_name() {
    let (data, _) = foreign_image(Cluster::ready(1, 1, 1).await, 3, 9).await;
    goes_not_on_alone(Cluster::ready(1, 1, 0).await, data, None).await;
}

/// The seeds are the same in both clusters, so only the configuration can tell this from a start in the other one.
#[tokio::test(start_paused = true)]
async fn both_folders_of_a_lone_voter_go_not_on_alone_in_another_cluster() {
    let (data, marks) = foreign_image(shrunk(1).await, 3, 9).await;
    goes_not_on_alone(Cluster::ready(3, 3, 0).await, data, Some(marks)).await;
}

#[tokio::test(start_paused = true)]
async fn empty_seeds_vouch_for_no_foreign_lone_voter() {
    let foreign = foreign_image(shrunk(1).await, 3, 9).await;
    let mut cluster = Cluster::new(3, 0);
    cluster.disks.insert(1, foreign.0);
    cluster.bootstrap_disk.insert(1, foreign.1);
    cluster.start_all(1..=3);
    cluster.expect_refusal([1], "doesn't name its cluster").await;
    cluster.expect_refusal([2, 3], "").await;
}

#[tokio::test(start_paused = true)]
async fn a_lone_voter_with_a_new_configuration_goes_on_when_it_is_forced_and_loses_nothing() {
    let mut cluster = own(1).await;
    cluster.crash(1);
    cluster.records.remove(&1);
    cluster.start(1);
    cluster.expect_refusal([1], "doesn't name its cluster").await;
    cluster.log(1).force_recovery();
    cluster.expect_collections(6).await;
    assert_eq!(cluster.log(1).lineage(), Default::default());
}

#[tokio::test(start_paused = true)]
async fn a_lone_voter_with_a_new_configuration_goes_on_beside_another_node_of_its_cluster() {
    let mut cluster = lone_beside_drained(0).await;
    cluster.records.remove(&1);
    cluster.start(1);
    cluster.expect_collections(60).await;
}

/// Its marks may still name the others, or lack `seen`.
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

/// Node 1 votes alone, and is stopped. Node 2 has been drained, and has no marks but `founded`.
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
    cluster.start(2);
    cluster
}

/// The drained node's log may end before the change that took its vote.
#[test]
fn a_lone_voter_restarts_beside_a_drained_voter() {
    for seed in 0..crate::SEEDS {
        simulate(async {
            let mut cluster = lone_beside_drained(seed).await;
            cluster.start(1);
            cluster.expect_collections(60).await;
        });
    }
}

/// The foreign log too has shrunk to one voter.
#[test]
fn a_drained_voter_vouches_for_no_foreign_lone_voter() {
    for has_foreign_marks in [false, true] {
        simulate(async {
            let (data, marks) = foreign_image(shrunk(1).await, 3, 120).await;
            let mut cluster = lone_beside_drained(0).await;
            cluster.records.remove(&1);
            cluster.disks.insert(1, data);
            if has_foreign_marks {
                cluster.bootstrap_disk.insert(1, marks);
            }
            cluster.start(1);
            cluster.expect_refusal([1], "another cluster").await;
        });
    }
}

/// Raft's own requests name no cluster, so a foreign voter must not get as far as sending any.
#[test]
fn a_force_on_a_foreign_disk_harms_no_other_voter() {
    for (voters, collections) in [2, 3, 5].into_iter().flat_map(|it| [(it, 9), (it, 120)]) {
        for others in [Others::Run, Others::Restart] {
            simulate(async {
                let foreign = foreign_image(Cluster::ready(voters, voters, 1).await, 3, collections).await;
                let mut cluster = own(voters).await;
                let own = cluster.image(1);
                cluster.put_foreign(1, foreign);
                cluster.start_beside(others).await;
                sleep(MARKING).await;
                cluster.log(1).force_recovery();
                cluster.expect_no_harm(2..=voters, own).await;
            });
        }
    }
}

/// The old leader comes back with entries that no other voter has.
#[test]
fn a_former_leader_whose_log_is_ahead_is_not_taken_for_foreign() {
    for (voters, seed) in [2, 3, 5].into_iter().flat_map(|it| (0..crate::SEEDS).map(move |seed| (it, seed))) {
        for is_power_cut in [false, true] {
            simulate(async {
                let mut cluster = Cluster::ready(voters, voters, seed).await;
                cluster.create_many(1, "own", 6).await;
                let leader = cluster.leader();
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

/// What the foreign node has seen would otherwise pass for changes that this cluster has lost.
#[tokio::test(start_paused = true)]
async fn a_new_machine_forgets_what_a_foreign_disk_has_told_it() {
    let foreign = foreign_image(Cluster::ready(3, 3, 1).await, 9, 9).await;
    let mut cluster = own(3).await;
    let first = cluster.image(1);
    cluster.crash(3);
    cluster.put_foreign(1, foreign);
    cluster.replace(2);
    cluster.start_all(1..=2);
    sleep(A_WHILE).await;
    cluster.put_back(1, first);
    cluster.start_all([1, 3]);
    cluster.expect_collections(6).await;
}
