//! Another cluster's disk in a cluster that has no name yet, as during an upgrade from before version 4.

use tideline_model::{NodeId, Version};
use tideline_runtime::{Disk, MemoryDisk};
use tideline_state::Command;
use tokio::runtime::Builder;
use tokio::time::sleep;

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
                self.hide_field_of(3, "outlined_by");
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

/// The force stands for a node of an earlier program, which compares nothing.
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
                cluster.hide_field("outlined_by");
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
