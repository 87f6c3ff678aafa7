//! Moves that can't end as they were planned, because a node has died or a disk is full.

use std::time::Duration;

use tideline_model::NodeId;
use tideline_replication::{ReplicaStatus, Settings};
use tideline_runtime::{DiskFault, MemoryDisk};
use tideline_state::Command;
use tideline_transport::Service;
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, VOTER, sample, until};

const RESERVE_BYTES: u64 = 100_000;

fn settings() -> Settings {
    Settings { reserve_bytes: RESERVE_BYTES, ..Settings::small() }
}

fn leave_free(cluster: &Cluster, node: u32, bytes: u64) {
    let disk = &cluster.node(node).disk;
    disk.set_capacity(Some(disk.used_bytes() + bytes));
}

fn holders(cluster: &Cluster) -> Vec<u32> {
    cluster.collection("cases").shards[0].holders().map(|it| it.node.0).collect()
}

async fn drain(cluster: &Cluster, node: u32, draining: bool) {
    cluster.commit(Command::DrainNode { node: NodeId(node), draining }).await;
}

async fn move_to_spare(cluster: &Cluster, from: u32) {
    cluster.open_spare().await;
    let (shard, placed_at) = (cluster.shard(0), cluster.collection("cases").shards[0].placed_at);
    cluster.commit(Command::MoveReplica { shard, placed_at, from: NodeId(from), to: NodeId(SPARE) }).await;
}

async fn await_no_move(cluster: &Cluster) {
    until("no move is left", || cluster.collection("cases").shards[0].moving.is_none()).await;
}

#[tokio::test(start_paused = true)]
async fn a_move_whose_new_set_has_lost_its_majority_replaces_the_lost_replica() {
    let mut cluster = Cluster::with(settings(), 2).await;
    let [live, lost] = holders(&cluster)[..] else { panic!("there are two replicas") };
    cluster.write(1).await;
    cluster.kill(lost);
    move_to_spare(&cluster, live).await;
    drain(&cluster, lost, true).await;
    await_no_move(&cluster).await;
    assert_eq!(holders(&cluster), [live, SPARE]);
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_write_that_only_the_target_has_outlasts_the_change_of_plan() {
    let mut cluster = Cluster::with(settings(), 3).await;
    cluster.write(5).await;
    cluster.await_collection_of_parts().await;
    cluster.hold(SPARE, 1..=3, Service::Copy);
    let disk = cluster.kill(1);
    move_to_spare(&cluster, 1).await;
    cluster.write(1).await;
    sleep(Duration::from_millis(100)).await;
    [2, 3].into_iter().for_each(|node| drop(cluster.kill(node)));
    cluster.hold(1, [SPARE], Service::Replication);
    cluster.start(1, disk);
    for node in [2, 3] {
        drain(&cluster, node, true).await;
    }
    sleep(Duration::from_secs(60)).await;
    cluster.release(SPARE, 1..=3, Service::Copy);
    cluster.release(1, [SPARE], Service::Replication);
    await_no_move(&cluster).await;
    assert!(holders(&cluster).contains(&1));
    let digest = cluster.view(1, 0).await.unwrap().digest().unwrap();
    assert_eq!(digest, cluster.collection("cases").shards[0].head().chain);
}

#[tokio::test(start_paused = true)]
async fn a_full_node_is_given_no_replica_until_it_has_room() {
    let mut cluster = Cluster::rebalancing(settings(), 2).await;
    cluster.create("other", 6, 2).await;
    cluster.write(1).await;
    leave_free(&cluster, SPARE, RESERVE_BYTES / 2);
    let placed_at = || cluster.node(VOTER).log.cluster_state().placed_at();
    let before = placed_at();
    cluster.open_spare().await;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(placed_at(), before);
    cluster.node(SPARE).disk.set_capacity(None);
    until("a move begins", || placed_at() > before).await;
}

#[tokio::test(start_paused = true)]
async fn a_target_that_fills_up_stops_the_writes_only_for_a_moment() {
    let mut cluster = Cluster::with(settings(), 2).await;
    cluster.write(1).await;
    let before = holders(&cluster);
    leave_free(&cluster, SPARE, RESERVE_BYTES / 4);
    move_to_spare(&cluster, before[0]).await;
    await_no_move(&cluster).await;
    assert_eq!(holders(&cluster), before);
    cluster.write(1).await;
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_replica_is_rebuilt_elsewhere_if_its_copy_does_not_fit_the_target() {
    let mut cluster = Cluster::with(Settings { reserve_bytes: 10_000, ..Settings::small() }, 3).await;
    cluster.write(200).await;
    cluster.await_collection_of_parts().await;
    cluster.kill(3);
    drain(&cluster, 3, true).await;
    sleep(Duration::from_secs(10)).await;
    // That is enough to take writes.
    leave_free(&cluster, SPARE, 16_000);
    move_to_spare(&cluster, 3).await;
    sleep(Duration::from_secs(30)).await;
    assert!(holders(&cluster).contains(&SPARE), "no other node can take it yet");
    drain(&cluster, VOTER, false).await;
    await_no_move(&cluster).await;
    assert_eq!(holders(&cluster), [1, 2, VOTER]);
    cluster.check().await;
}

/// Of two replicas, one is down and the other is moving to the spare node, which has its copy. Returns the one
/// that moves. The move can't end, since the other has not reported all that came before it.
async fn with_a_copy_on_the_target(repairs_early: bool) -> (Cluster, u32) {
    let mut cluster = if repairs_early {
        Cluster::with(settings(), 2).await
    } else {
        Cluster::without_early_repairs(settings(), 2).await
    };
    let [moved, down] = holders(&cluster)[..] else { panic!("there are two replicas") };
    cluster.write(5).await;
    cluster.await_collection_of_parts().await;
    cluster.write(1).await;
    cluster.kill(down);
    move_to_spare(&cluster, moved).await;
    let has_copy =
        || cluster.collection("cases").shards[0].moving.is_some_and(|it| it.to.durable == Some(it.through));
    // An early repair would soon put the target in the place of the replica that is down.
    if repairs_early {
        until("the target has its copy", has_copy).await
    } else {
        sleep(Duration::from_secs(20)).await
    }
    assert!(has_copy());
    (cluster, moved)
}

async fn await_every_write_on(cluster: &Cluster, node: u32) {
    let shard = cluster.collection("cases").shards[0].clone();
    let has_saved =
        |status: &ReplicaStatus| status.shard == cluster.shard(0) && status.durable == shard.last_write();
    until("it has every write", || {
        cluster.node(node).replication.replicas.status().replicas.iter().any(has_saved)
    })
    .await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(cluster.view(node, 0).await.unwrap().digest().unwrap(), shard.head().chain);
}

#[tokio::test(start_paused = true)]
async fn a_drained_target_keeps_the_last_copy_until_a_replica_has_it_again() {
    for repairs_early in [false, true] {
        let (cluster, moved) = with_a_copy_on_the_target(repairs_early).await;
        cluster.kill(moved);
        sleep(Duration::from_secs(20)).await;
        drain(&cluster, SPARE, true).await;
        sleep(Duration::from_secs(20)).await;
        cluster.start(moved, MemoryDisk::default());
        await_every_write_on(&cluster, moved).await;
        await_no_move(&cluster).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_target_keeps_the_last_copy_for_when_it_returns() {
    for repairs_early in [false, true] {
        let (cluster, moved) = with_a_copy_on_the_target(repairs_early).await;
        let disk = cluster.kill(SPARE);
        cluster.kill(moved);
        cluster.start(moved, MemoryDisk::default());
        sleep(tideline_consensus::Settings::default().dead_after + Duration::from_secs(20)).await;
        cluster.start(SPARE, disk);
        await_every_write_on(&cluster, moved).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_target_keeps_the_last_copy_while_a_replica_with_an_empty_disk_has_yet_to_register() {
    for repairs_early in [false, true] {
        let (cluster, moved) = with_a_copy_on_the_target(repairs_early).await;
        cluster.kill(moved);
        // The node follows the log, but a disk that it can't read holds up its registration.
        let disk = MemoryDisk::default();
        disk.set_fault(DiskFault::NoDescriptors);
        cluster.start(moved, disk);
        sleep(Duration::from_secs(20)).await;
        assert!(cluster.node(VOTER).log.seems_alive(NodeId(moved)));
        assert!(cluster.collection("cases").shards[0].holder(NodeId(moved)).unwrap().durable.is_some());
        drain(&cluster, SPARE, true).await;
        sleep(Duration::from_secs(20)).await;
        cluster.kill(moved);
        cluster.start(moved, MemoryDisk::default());
        await_every_write_on(&cluster, moved).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_target_that_lacks_the_memory_to_copy_is_not_waited_for() {
    let mut cluster = Cluster::with(settings(), 2).await;
    cluster.write(5).await;
    cluster.await_collection_of_parts().await;
    let before = holders(&cluster);
    cluster.node(SPARE).env.memory.set_limit(1);
    move_to_spare(&cluster, before[0]).await;
    await_no_move(&cluster).await;
    assert_eq!(holders(&cluster), before);
    cluster.node(SPARE).env.memory.set_limit(u64::MAX);
    cluster.write(1).await;
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_removed_node_that_starts_again_does_not_fill_the_log() {
    let cluster = Cluster::new().await;
    let disk = cluster.kill(SPARE);
    cluster.commit(Command::RemoveNode(NodeId(SPARE))).await;
    cluster.start(SPARE, disk);
    sleep(Duration::from_secs(10)).await;
    let write =
        async |number| cluster.node(1).replication.writer.write("cases", sample(number), None).await.unwrap();
    let before = write(0).await;
    sleep(Duration::from_secs(10)).await;
    let entries = write(1).await.0 - before.0;
    assert!(entries < 30, "{entries}");
}
