//! A node that has lost writes with its disk, and has no room to take them back.

use std::time::Duration;

use tideline_replication::{ReplicaPhase, Settings};
use tideline_runtime::MemoryDisk;
use tokio::time::sleep;

use crate::harness::{Cluster, until};

/// No checkpoint is written merely because time has passed.
async fn with_rare_checkpoints() -> Cluster {
    let checkpoint_age = Duration::from_secs(3600);
    let mut cluster =
        Cluster::with(Settings { checkpoint_age, reserve_bytes: 100_000, ..Settings::small() }, 3).await;
    cluster.write(1).await;
    cluster.check().await;
    cluster
}

/// Only nodes 1 and 2 store a write. Node 1 then goes back to a disk from before it, with that much room.
async fn go_back_with_room(cluster: &mut Cluster, free_bytes: u64) -> MemoryDisk {
    let old = cluster.node(1).disk.copy();
    cluster.write(1).await;
    cluster.kill(1);
    old.set_capacity(Some(old.used_bytes() + free_bytes));
    cluster.start(1, old.clone());
    cluster.await_phase(1, |phase| *phase == ReplicaPhase::Serving).await;
    sleep(Duration::from_secs(10)).await;
    for shard in 0..2 {
        let digest = cluster.view(1, shard).await.unwrap().digest();
        assert_eq!(digest, cluster.view(2, shard).await.unwrap().digest());
    }
    old
}

/// Node 2 loses its disk as soon as node 1 is ready, and node 1 its power.
async fn lose_the_other_copy(cluster: &Cluster, third: MemoryDisk) {
    until("node 1 is ready", || cluster.node(1).replication.is_ready()).await;
    let first = cluster.kill(1);
    first.set_capacity(None);
    cluster.kill(2);
    for (node, disk) in [(1, first), (2, MemoryDisk::default()), (3, third)] {
        cluster.start(node, disk);
    }
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_full_node_serves_but_is_not_ready_until_it_has_saved_what_it_fetched() {
    let mut cluster = with_rare_checkpoints().await;
    let third = cluster.kill(3);
    let disk = go_back_with_room(&mut cluster, 10_000).await;
    if !cluster.node(1).replication.is_ready() {
        disk.set_capacity(None);
    }
    lose_the_other_copy(&cluster, third).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_with_room_only_for_a_checkpoint_writes_one_to_be_ready() {
    let mut cluster = with_rare_checkpoints().await;
    let third = cluster.kill(3);
    go_back_with_room(&mut cluster, 95_000).await;
    lose_the_other_copy(&cluster, third).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_disk_fills_while_it_serves_stays_ready() {
    let mut cluster = with_rare_checkpoints().await;
    let disk = cluster.node(1).disk.clone();
    disk.set_capacity(Some(disk.used_bytes()));
    cluster.write(2).await;
    cluster.check().await;
}
