//! Small clusters of logs, on simulated time.

mod absent_nodes;
mod delays;
mod duplicates;
mod foreign_disks;
mod founding;
mod harness;
mod intents;
mod laggards;
mod late_copies;
mod rollbacks;
mod slow_links;
mod small_voters;
mod tight_disks;
mod upgrades;
mod votes;

use std::time::Duration;

use tideline_model::{ErrorCode, NodeId};
use tideline_runtime::{Disk, DiskFault, MemoryDisk};
use tideline_state::Command;
use tokio::time::{Instant, sleep};

use harness::Cluster;

const SEEDS: u64 = 10;
const A_WHILE: Duration = Duration::from_secs(30);

fn others(nodes: u32, but: u32) -> Vec<u32> {
    (1..=nodes).filter(|&node| node != but).collect()
}

#[tokio::test(start_paused = true)]
async fn every_node_commits_and_reads_through_compaction_and_total_power_loss() {
    for (voters, nodes) in [(1, 1), (1, 3), (3, 3), (3, 9), (5, 6)] {
        let mut cluster = Cluster::ready(voters, nodes, 0).await;
        for round in 0..60 {
            let number = cluster.create(round % nodes + 1, round).await.unwrap();
            assert!(cluster.log((round + 1) % nodes + 1).read_index().await.unwrap().position() >= number);
        }
        assert!(cluster.disks[&1].read("log/snapshot").unwrap().is_some(), "nothing was compacted");
        (1..=nodes).for_each(|node| cluster.crash(node));
        (1..=nodes).for_each(|node| cluster.start(node));
        cluster.expect_collections(60).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_leader_is_replaced_within_two_simulated_seconds() {
    for seed in 0..SEEDS {
        let cluster = Cluster::ready(3, 6, seed).await;
        sleep(Duration::from_millis(1000 + 70 * seed)).await;
        let leader = cluster.leader();
        let began = Instant::now();
        cluster.cut_off(&[leader]);
        for node in others(6, leader) {
            cluster.log(node).read_index().await.unwrap();
        }
        assert!(began.elapsed() < Duration::from_secs(2), "seed {seed}: {:?}", began.elapsed());
        assert_eq!(cluster.log(leader).read_index().await.unwrap_err().code, ErrorCode::NoQuorum);
        assert_eq!(cluster.create(leader, "refused").await.unwrap_err().code, ErrorCode::NoQuorum);
    }
}

#[tokio::test(start_paused = true)]
async fn a_forgetful_voter_does_not_decide_an_election() {
    for seed in 0..SEEDS {
        let mut cluster = Cluster::ready(3, 3, seed).await;
        let leader = cluster.leader();
        let [forgetful, behind] = others(3, leader)[..] else { unreachable!() };
        let old = if seed % 2 == 0 { cluster.disks[&forgetful].copy() } else { MemoryDisk::default() };
        cluster.cut_off(&[behind]);
        for name in 0..40 {
            cluster.create(leader, name).await.unwrap();
        }
        cluster.cut_off(&[leader]);
        cluster.restart_on(forgetful, old);
        sleep(A_WHILE).await;
        assert_eq!(cluster.log(behind).read_index().await.unwrap_err().code, ErrorCode::NoQuorum);
        cluster.cut_off(&[]);
        cluster.expect_collections(40).await;
    }
}

#[tokio::test(start_paused = true)]
async fn five_voters_take_back_an_empty_one_while_another_is_down() {
    for seed in 0..SEEDS {
        let mut cluster = Cluster::ready(5, 5, seed).await;
        cluster.create(1, "kept").await.unwrap();
        cluster.crash(5);
        cluster.restart_on(seed as u32 % 4 + 1, MemoryDisk::default());
        cluster.expect_collections(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn wiped_voters_found_no_second_cluster_and_wait_for_the_operator() {
    let mut cluster = Cluster::ready(3, 3, 0).await;
    cluster.create(1, "kept").await.unwrap();
    sleep(A_WHILE).await;
    let kept = cluster.disks[&1].copy();
    (1..=3).for_each(|node| cluster.restart_on(node, MemoryDisk::default()));
    sleep(A_WHILE).await;
    assert!(!cluster.logs().iter().any(|log| log.is_ready()));
    cluster.restart_on(1, kept);
    sleep(A_WHILE).await;
    assert!(!cluster.logs().iter().any(|log| log.is_ready()));
    cluster.logs().iter().for_each(|log| log.force_recovery());
    cluster.expect_collections(1).await;
}

#[tokio::test(start_paused = true)]
async fn founding_survives_a_power_loss_after_any_disk_operation() {
    for (voters, steps) in [1, 3].into_iter().flat_map(|voters| (0..32).map(move |steps| (voters, steps))) {
        let mut cluster = Cluster::new(voters, steps);
        (1..=voters).for_each(|node| cluster.start(node));
        cluster
            .disks
            .iter()
            .for_each(|(&node, disk)| disk.set_fault(DiskFault::StopAfter(steps / u64::from(node))));
        sleep(Duration::from_secs(2)).await;
        (1..=voters).for_each(|node| cluster.crash(node));
        cluster.is_asked_to_found = true;
        (1..=voters).for_each(|node| cluster.start(node));
        cluster.expect_collections(0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn failing_disks_refuse_writes_by_name_but_not_reads() {
    for (voters, fault) in [(1, DiskFault::Full), (1, DiskFault::FailingSync), (3, DiskFault::Full)] {
        let mut cluster = Cluster::ready(voters, voters, 0).await;
        cluster.disks.values().for_each(|disk| disk.set_fault(fault));
        assert_eq!(cluster.create(1, "doubtful").await.unwrap_err().code, ErrorCode::OutcomeUnknown);
        assert_eq!(cluster.create(1, "refused").await.unwrap_err().code, ErrorCode::DiskFull);
        sleep(A_WHILE).await;
        assert_eq!(cluster.log(1).read_index().await.unwrap().collections().count(), 0);
        cluster.disks.values().for_each(|disk| disk.set_fault(DiskFault::None));
        cluster.wait_ready().await;
        cluster.create(1, "doubtful").await.unwrap();
        (1..=voters).for_each(|node| cluster.crash(node));
        (1..=voters).for_each(|node| cluster.start(node));
        cluster.expect_collections(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_starts_on_a_full_disk_says_so() {
    let mut cluster = Cluster::ready(1, 1, 0).await;
    cluster.crash(1);
    cluster.disks[&1].set_fault(DiskFault::Full);
    cluster.start(1);
    sleep(A_WHILE).await;
    assert!(cluster.log(1).status().waiting_for.unwrap().starts_with("its disk"));
    cluster.disks[&1].set_fault(DiskFault::None);
    cluster.wait_ready().await;
}

#[tokio::test(start_paused = true)]
async fn a_voter_starts_on_a_disk_that_something_else_has_filled() {
    let mut cluster = Cluster::ready(1, 1, 0).await;
    cluster.create(1, "kept").await.unwrap();
    let disk = cluster.disks[&1].copy();
    disk.set_capacity(Some(disk.used_bytes()));
    cluster.restart_on(1, disk);
    cluster.expect_collections(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_with_a_full_disk_hands_over() {
    let cluster = Cluster::ready(3, 3, 0).await;
    let leader = cluster.leader();
    cluster.disks[&leader].set_fault(DiskFault::Full);
    _ = cluster.create(leader, "first").await;
    cluster.wait_for("another leader", |log| log.status().leader.is_some_and(|now| now.0 != leader)).await;
    cluster.create(leader, "second").await.unwrap();
    assert!(!cluster.log(leader).is_ready());
    cluster.disks[&leader].set_fault(DiskFault::None);
    cluster.expect_collections(2).await;
}

#[tokio::test(start_paused = true)]
async fn votes_leave_dead_and_draining_nodes() {
    for seed in 0..SEEDS {
        let mut cluster = Cluster::ready(3, 6, seed).await;
        cluster.create(1, "kept").await.unwrap();
        let dead = seed as u32 % 3 + 1;
        cluster.crash(dead);
        cluster.wait_for("word of the death", |log| !log.seems_alive(NodeId(dead))).await;
        cluster.wait_for("a new voter", |log| !log.status().voters.contains(&NodeId(dead))).await;
        cluster.wait_ready().await;
        let node = NodeId(cluster.leader());
        cluster.log(6).commit(Command::DrainNode { node, draining: true }).await.unwrap().unwrap();
        cluster.wait_for("a new voter", |log| !log.status().voters.contains(&node)).await;
        cluster.start(dead);
        sleep(A_WHILE).await;
        let status = cluster.log(dead).status();
        assert_eq!((status.voters.len(), status.silent.len()), (3, 0));
        (1..=6).for_each(|node| cluster.crash(node));
        (1..=6).for_each(|node| cluster.start(node));
        cluster.expect_collections(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn three_voters_grow_to_five_and_the_leader_ticks() {
    let mut cluster = Cluster::new(3, 0);
    cluster.voters = 5;
    (1..=5).for_each(|node| cluster.start(node));
    cluster.wait_for("five voters", |log| log.status().voters.len() == 5 && log.is_ready()).await;
    cluster.wait_for("ticks", |log| log.cluster_state().ticks() >= 3).await;
}

#[tokio::test(start_paused = true)]
async fn former_voters_do_not_revive_their_old_group() {
    let mut cluster = Cluster::ready(3, 5, 0).await;
    let old = cluster.disks[&3].copy();
    cluster.crash(1);
    cluster.wait_for("a new voter", |log| !log.status().voters.contains(&NodeId(1))).await;
    cluster.log(4).commit(Command::DrainNode { node: NodeId(2), draining: true }).await.unwrap().unwrap();
    cluster.wait_for("a new voter", |log| !log.status().voters.contains(&NodeId(2))).await;
    cluster.restart_on(2, MemoryDisk::default());
    cluster.create(4, "kept").await.unwrap();
    cluster.wait_ready().await;
    cluster.cut_off(&[1, 2, 3]);
    sleep(A_WHILE).await;
    cluster.restart_on(3, old);
    cluster.start(1);
    sleep(A_WHILE).await;
    for node in 1..=3 {
        assert_eq!(cluster.log(node).read_index().await.unwrap_err().code, ErrorCode::NoQuorum);
        assert!(cluster.create(node, "forked").await.is_err());
    }
    cluster.cut_off(&[]);
    cluster.expect_collections(1).await;
    assert!(cluster.log(1).cluster_state().collection("kept").is_ok());
}

/// 1. Node 3 lags while node 2 is replaced, and the others are slow to write their bootstrap state.
/// 2. Node 1 gets an old disk and node 2 an empty one, so none of the founders' logs knows of node 4.
#[tokio::test(start_paused = true)]
async fn a_change_of_voters_is_not_forgotten_before_it_is_recorded() {
    let mut cluster = Cluster::ready(3, 4, 0).await;
    let old = cluster.disks[&1].copy();
    cluster.log(1).commit(Command::DrainNode { node: NodeId(2), draining: true }).await.unwrap().unwrap();
    cluster.crash(3);
    [1, 2].iter().for_each(|node| cluster.bootstrap_disk[node].set_fault(DiskFault::Full));
    sleep(A_WHILE).await;
    if cluster.log(1).status().voters.contains(&NodeId(2)) {
        [1, 2].iter().for_each(|node| cluster.bootstrap_disk[node].set_fault(DiskFault::None));
        cluster.wait_for("a new voter", |log| !log.status().voters.contains(&NodeId(2))).await;
    }
    cluster.create(4, "kept").await.unwrap();
    cluster.cut_off(&[4]);
    [1, 2].into_iter().for_each(|node| cluster.crash(node));
    cluster.disks.extend([(1, old), (2, MemoryDisk::default())]);
    (1..=3).for_each(|node| cluster.start(node));
    sleep(A_WHILE).await;
    assert!(cluster.create(3, "forked").await.is_err());
    cluster.cut_off(&[]);
    cluster.expect_collections(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_is_no_seed_is_found_by_those_that_forgot_it() {
    let mut cluster = Cluster::ready(3, 4, 0).await;
    cluster.create(1, "kept").await.unwrap();
    // Node 3 misses the change of voters, so node 4 is left as the only one who knows of it.
    cluster.log(1).commit(Command::DrainNode { node: NodeId(2), draining: true }).await.unwrap().unwrap();
    cluster.crash(3);
    cluster.wait_for("a new voter", |log| !log.status().voters.contains(&NodeId(2))).await;
    cluster.restart_on(2, MemoryDisk::default());
    cluster.wait_ready().await;
    [1, 2, 4].into_iter().for_each(|node| cluster.crash(node));
    cluster.disks.insert(1, MemoryDisk::default());
    (1..=4).for_each(|node| cluster.start(node));
    cluster.expect_collections(1).await;
}

#[tokio::test(start_paused = true)]
async fn founding_waits_until_every_seed_has_saved_the_first_entry() {
    let mut cluster = Cluster::new(3, 0);
    (1..=3).for_each(|node| cluster.start(node));
    cluster.disks[&3].set_fault(DiskFault::FailingSync);
    sleep(A_WHILE).await;
    cluster.mute(Some(3));
    cluster.restart_on(3, MemoryDisk::default());
    sleep(A_WHILE).await;
    cluster.restart_on(2, MemoryDisk::default());
    cluster.mute(None);
    cluster.expect_collections(0).await;
}

/// Node 4 receives a commit that two voters then lose. The operator forces a recovery from the third voter,
/// which never had it.
async fn forced_past_node_4() -> Cluster {
    let mut cluster = Cluster::ready(3, 4, 0).await;
    cluster.crash(3);
    sleep(Duration::from_secs(3)).await;
    cluster.create(4, "lost").await.unwrap();
    cluster.cut_off(&[4]);
    [1, 2].into_iter().for_each(|node| cluster.restart_on(node, MemoryDisk::default()));
    cluster.start(3);
    sleep(A_WHILE).await;
    (1..=3).for_each(|node| cluster.log(node).force_recovery());
    sleep(A_WHILE).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_node_that_ran_through_a_forced_recovery_reads_nothing_until_it_starts_again() {
    let mut cluster = forced_past_node_4().await;
    assert_ne!(cluster.log(4).lineage(), cluster.log(1).lineage());
    cluster.cut_off(&[]);
    sleep(A_WHILE).await;
    assert!(cluster.log(4).read_index().await.is_err());
    cluster.crash(4);
    cluster.start(4);
    cluster.expect_collections(0).await;
    assert_eq!(cluster.log(4).lineage(), cluster.log(1).lineage());
}

#[tokio::test(start_paused = true)]
async fn a_dead_voter_is_replaced_although_no_leader_lasts_for_the_whole_wait() {
    let mut cluster = Cluster::new(5, 0);
    cluster.settings.dead_after = A_WHILE;
    (1..=6).for_each(|node| cluster.start(node));
    cluster.wait_ready().await;
    sleep(A_WHILE).await;
    cluster.crash(5);
    let crashed = Instant::now();
    while cluster.log(6).status().voters.contains(&NodeId(5)) {
        assert!(crashed.elapsed() < 3 * A_WHILE, "the dead voter stays");
        sleep(Duration::from_secs(6)).await;
        cluster.cut_off(&[cluster.leader()]);
        sleep(Duration::from_secs(3)).await;
        cluster.cut_off(&[]);
    }
    assert!(crashed.elapsed() > A_WHILE);
}

#[tokio::test(start_paused = true)]
async fn a_dead_node_is_given_up_although_no_voter_runs_for_the_whole_wait() {
    let mut cluster = Cluster::new(5, 0);
    cluster.settings.dead_after = 2 * A_WHILE;
    (1..=6).for_each(|node| cluster.start(node));
    cluster.wait_ready().await;
    cluster.crash(5);
    let crashed = Instant::now();
    for voter in (1..=4).cycle() {
        if !cluster.log(6).status().voters.contains(&NodeId(5)) {
            break;
        }
        assert!(crashed.elapsed() < 6 * A_WHILE, "the dead voter stays");
        sleep(Duration::from_secs(8)).await;
        cluster.restart_on(voter, cluster.disks[&voter].copy());
        cluster.wait_ready().await;
    }
    assert!(crashed.elapsed() > 2 * A_WHILE);
}
