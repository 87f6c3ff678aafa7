//! The set of voters follows the cluster as it grows and shrinks.

use std::time::Duration;

use tideline_model::NodeId;
use tideline_runtime::{Disk, MemoryDisk};
use tideline_state::Command;
use tokio::runtime::Builder;
use tokio::time::{advance, sleep};

use crate::harness::Cluster;
use crate::rollbacks::{MARKING, mark};

async fn await_voters(cluster: &Cluster, voters: &[u32]) {
    let are_voters = |log: &std::sync::Arc<tideline_consensus::Log>| {
        log.status().voters.iter().map(|node| node.0).eq(voters.iter().copied())
    };
    cluster.wait_for("the voters", are_voters).await;
}

#[tokio::test(start_paused = true)]
async fn removed_nodes_lose_their_votes_although_nobody_takes_them() {
    let mut cluster = Cluster::ready(5, 5, 0).await;
    cluster.create(1, "kept").await.unwrap();
    for node in [4, 5] {
        cluster.log(1).commit(Command::RemoveNode(NodeId(node))).await.unwrap().unwrap();
    }
    cluster.crash(5);
    await_voters(&cluster, &[1, 2, 3]).await;
    [3, 4].into_iter().for_each(|node| cluster.crash(node));
    cluster.start(3);
    cluster.expect_collections(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_removed_voter_that_was_stopped_too_soon_ends_the_wait_when_it_is_started_again() {
    let mut cluster = Cluster::ready(3, 3, 0).await;
    cluster.log(1).commit(Command::RemoveNode(NodeId(3))).await.unwrap().unwrap();
    assert!(!cluster.log(1).is_rid_of(|node| node == NodeId(3)).await);
    cluster.crash_all(1..=3);
    cluster.start_all(1..=2);
    cluster.expect_refusal(1..=2, "more voters").await;
    cluster.start(3);
    await_voters(&cluster, &[1, 2]).await;
    assert!(cluster.log(1).is_rid_of(|node| node == NodeId(3)).await);
    cluster.crash_all(1..=3);
    cluster.start_all(1..=2);
    cluster.expect_collections(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_grows_from_one_node_to_three_outlasts_the_first_one() {
    let mut cluster = Cluster::growing_from(1, 0);
    (1..=3).for_each(|node| cluster.start(node));
    cluster.found().await;
    await_voters(&cluster, &[1, 2, 3]).await;
    cluster.create(2, "kept").await.unwrap();
    cluster.crash(1);
    cluster.expect_collections(1).await;
}

#[tokio::test(start_paused = true)]
async fn the_only_voter_hands_its_vote_on_when_it_is_drained() {
    let mut cluster = Cluster::growing_from(1, 0);
    (1..=2).for_each(|node| cluster.start(node));
    cluster.found().await;
    cluster.log(2).commit(Command::DrainNode { node: NodeId(1), draining: true }).await.unwrap().unwrap();
    await_voters(&cluster, &[2]).await;
    cluster.crash(1);
    cluster.create(2, "kept").await.unwrap();
    cluster.log(2).commit(Command::RemoveNode(NodeId(1))).await.unwrap().unwrap();
    cluster.crash(2);
    cluster.start(2);
    cluster.expect_collections(1).await;
}

/// A cluster of two that was founded on this many nodes.
async fn pair(founders: u32, seed: u64) -> Cluster {
    let mut cluster = Cluster::growing_from(founders, seed);
    (1..=founders.max(2)).for_each(|node| cluster.start(node));
    cluster.found().await;
    if founders == 3 {
        cluster.log(1).commit(Command::RemoveNode(NodeId(3))).await.unwrap().unwrap();
    }
    await_voters(&cluster, &[1, 2]).await;
    if founders == 3 {
        cluster.crash(3);
    }
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_cluster_of_two_outlasts_the_loss_of_either_disk_or_machine() {
    for (founders, seed) in (1..=3).flat_map(|founders| (0..crate::SEEDS).map(move |seed| (founders, seed))) {
        let mut cluster = pair(founders, seed).await;
        for round in 0..6 {
            let node = round as u32 % 2 + 1;
            let old = cluster.disks[&node].copy();
            cluster.create(node, round).await.unwrap();
            cluster.crash(node);
            cluster.disks.insert(node, if round < 2 { old } else { MemoryDisk::default() });
            if round >= 4 {
                cluster.bootstrap_disk.remove(&node);
                cluster.records.remove(&node);
            }
            cluster.start(node);
            cluster.expect_collections(round + 1).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_and_an_empty_one_stop_a_cluster_of_two() {
    let mut cluster = pair(2, 0).await;
    let old = cluster.disks[&1].copy();
    cluster.create(1, "late").await.unwrap();
    cluster.restart_on(1, old);
    cluster.restart_on(2, MemoryDisk::default());
    tokio::time::sleep(crate::A_WHILE).await;
    assert!(cluster.log(1).read_index().await.unwrap_err().message.contains("none has all the changes"));
}

#[tokio::test(start_paused = true)]
async fn one_of_two_voters_gives_up_its_vote_when_it_is_drained() {
    let cluster = pair(2, 0).await;
    cluster.log(2).commit(Command::DrainNode { node: NodeId(1), draining: true }).await.unwrap().unwrap();
    await_voters(&cluster, &[2]).await;
}

/// Drains the leader of two nodes, whose messages are slow. `after` that it restarts the leader, the other
/// node or both.
async fn restart_while_the_vote_moves(founders: u32, after: Duration, restarts: [bool; 2]) {
    let mut cluster = Cluster::growing_from(founders, 0);
    (1..=2).for_each(|node| cluster.start(node));
    cluster.found().await;
    let (leader, other) = (cluster.leader(), 3 - cluster.leader());
    let drain = Command::DrainNode { node: NodeId(leader), draining: true };
    cluster.log(other).commit(drain).await.unwrap().unwrap();
    cluster.delay(leader, Duration::from_millis(150));
    sleep(after).await;
    for (node, _) in [leader, other].into_iter().zip(restarts).filter(|(_, restarts)| *restarts) {
        cluster.crash(node);
        cluster.start(node);
    }
    await_voters(&cluster, &[other]).await;
    cluster.wait_ready().await;
    cluster.create(other, "new").await.unwrap();
    cluster.expect_collections(1).await;
}

/// Tries every tenth of a second, each on its own runtime, since the tasks of a crashed node keep running.
fn restart_at_any_moment(founders: u32, restarts: [bool; 2]) {
    for after in (0..6000).step_by(100).map(Duration::from_millis) {
        println!("restarting {restarts:?} after {after:?}");
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        runtime.block_on(restart_while_the_vote_moves(founders, after, restarts));
    }
}

/// At some moments only the leader has the entry that removes it.
#[test]
fn the_only_voter_may_restart_at_any_moment_while_it_hands_its_vote_on() {
    restart_at_any_moment(1, [true, false]);
}

#[test]
fn the_leader_of_two_voters_may_restart_at_any_moment_while_it_gives_up_its_vote() {
    restart_at_any_moment(2, [true, false]);
    restart_at_any_moment(2, [true, true]);
}

/// At some moments the new voter's log doesn't name it yet.
#[test]
fn a_node_may_restart_at_any_moment_while_it_gets_a_vote() {
    restart_at_any_moment(1, [false, true]);
    restart_at_any_moment(1, [true, true]);
}

#[tokio::test(start_paused = true)]
async fn nodes_whose_votes_a_forced_recovery_has_undone_get_them_again() {
    let mut cluster = Cluster::growing_from(1, 0);
    cluster.settings.raft_snapshot_entries = 10_000;
    cluster.start(1);
    cluster.found().await;
    mark(&cluster).await;
    let (data, _) = cluster.image(1);
    cluster.create_many(1, "lost", 20).await;
    sleep(MARKING).await;
    let (_, marks) = cluster.image(1);
    cluster.start_all(2..=3);
    await_voters(&cluster, &[1, 2, 3]).await;
    cluster.crash_all(2..=3);
    cluster.put_back(1, (data, marks));
    cluster.start(1);
    cluster.expect_refusal([1], "has lost its end").await;
    cluster.log(1).force_recovery();
    cluster.expect_collections(1).await;
    cluster.start_all(2..=3);
    await_voters(&cluster, &[1, 2, 3]).await;
    cluster.expect_collections(1).await;
    cluster.crash(1);
    cluster.create(2, "later").await.unwrap();
    assert!((2..=3).all(|node| cluster.disks[&node].length("log/journal.abandoned").is_ok()));
}

/// To a paused process, the clock seems to jump. A voter that took this for its removal would recover, at the least.
#[tokio::test(start_paused = true)]
async fn a_long_pause_makes_no_voter_stop_raft() {
    for pause_ms in [2_900, 3_100, 10_000, 600_000] {
        let mut cluster = Cluster::ready(3, 4, pause_ms).await;
        sleep(MARKING).await;
        cluster.record_calls();
        advance(Duration::from_millis(pause_ms)).await;
        sleep(Duration::from_secs(10)).await;
        cluster.create(4, "later").await.unwrap();
        assert!(cluster.find_recorded_call("Reserve").is_none(), "after {pause_ms} ms");

        // Each recovery makes such a call.
        cluster.record_calls();
        cluster.crash(1);
        cluster.start(1);
        cluster.expect_collections(1).await;
        sleep(MARKING).await;
        assert!(cluster.find_recorded_call("Reserve").is_some());
    }
}
