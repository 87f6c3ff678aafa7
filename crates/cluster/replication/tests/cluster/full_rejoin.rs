//! A node that has lost writes with its disk, and has no room to take them back.

use std::time::Duration;

use tideline_model::{Change, DocId, Document, NodeId, Write};
use tideline_replication::{ReplicaPhase, Settings};
use tideline_runtime::{Disk, DiskFault, MemoryDisk};
use tideline_state::Command;
use tideline_transport::Service;
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, sample, until};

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
    until("node 1 is ready", || cluster.node(1).replication.replicas.is_ready()).await;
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
    if !cluster.node(1).replication.replicas.is_ready() {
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

/// Node 1 applies the write only when it has dropped the part from its memory, and its disk has spoiled it.
#[tokio::test(start_paused = true)]
async fn a_serving_node_that_cannot_replace_a_damaged_part_is_not_ready_until_it_has_saved_it() {
    let (checkpoint_age, apply_delay) = (Duration::from_secs(3600), Duration::from_secs(60));
    let settings = Settings { checkpoint_age, apply_delay, reserve_bytes: 100_000, ..Settings::small() };
    let mut cluster = Cluster::with(settings, 3).await;
    cluster.check().await;
    let third = cluster.kill(3);
    cluster.write(1).await;
    sleep(Duration::from_secs(50)).await;
    let disk = cluster.node(1).disk.clone();
    let (path, length) = disk.files().into_iter().rfind(|(path, _)| path.starts_with("parts/")).unwrap();
    disk.flip_bit(&path, length * 8 - 1);
    disk.set_capacity(Some(disk.used_bytes()));
    sleep(Duration::from_secs(20)).await;
    for shard in 0..2 {
        cluster.view(1, shard).await.unwrap();
    }
    if !cluster.node(1).replication.replicas.is_ready() {
        disk.set_capacity(None);
    }
    lose_the_other_copy(&cluster, third).await;
}

/// An empty disk runs out of room at each step of the copy and the replay in turn.
#[tokio::test(start_paused = true)]
async fn a_node_is_never_ready_without_its_copy_however_much_room_it_has() {
    for free_bytes in (40_000..200_000).step_by(8_000) {
        let mut cluster = with_rare_checkpoints().await;
        cluster.write(7).await;
        sleep(Duration::from_secs(5)).await;
        let third = cluster.kill(3);
        cluster.write(2).await;
        let disk = MemoryDisk::default();
        disk.set_capacity(Some(free_bytes));
        cluster.kill(1);
        cluster.start(1, disk.clone());
        sleep(Duration::from_secs(10)).await;
        if !cluster.node(1).replication.replicas.is_ready() {
            disk.set_capacity(None);
        }
        lose_the_other_copy(&cluster, third).await;
    }
}

/// A node is ready while a replica is moving to it, so the move must not end before that has its copy.
#[tokio::test(start_paused = true)]
async fn a_move_does_not_end_while_the_new_replica_has_a_write_only_in_memory() {
    let mut cluster = with_rare_checkpoints().await;
    cluster.write(3).await;
    cluster.await_collection_of_parts().await;
    let third = cluster.kill(3);
    let id = DocId::from("large");
    let shard = cluster.shard(id.shard(2).0);
    let state = |cluster: &Cluster| cluster.collection("cases").shard(shard.shard).unwrap().clone();
    cluster.hold(SPARE, 1..=3, Service::Copy);
    cluster.open_spare().await;
    let (placed_at, from, to) = (state(&cluster).placed_at, NodeId(1), NodeId(SPARE));
    cluster.commit(Command::MoveReplica { shard, placed_at, from, to }).await;
    let text = (0..30_000).map(|word| format!("w{word} ")).collect::<String>();
    let changes = vec![Change::Upsert(Document { id, text, ..Document::default() })];
    cluster.try_write(Write::new(changes), None).await.unwrap();

    // The new disk has room for the checkpoint, but not for that write.
    let disk = MemoryDisk::default();
    disk.set_capacity(Some(200_000));
    cluster.replace_disk(SPARE, disk).await;
    cluster.kill(2);
    cluster.release(SPARE, 1..=3, Service::Copy);
    cluster.await_phase(SPARE, |phase| *phase == ReplicaPhase::Serving).await;
    sleep(Duration::from_secs(10)).await;
    let disk = cluster.kill(SPARE);
    disk.set_capacity(None);
    for (node, disk) in [(2, MemoryDisk::default()), (3, third), (SPARE, disk)] {
        cluster.start(node, disk);
    }
    until("the move ends", || state(&cluster).moving.is_none()).await;
    cluster.check().await;
}

/// Node 1 took its parts back, but the process ended before their sync, or after it had failed.
#[tokio::test(start_paused = true)]
async fn a_part_that_is_only_in_the_page_cache_does_not_pass_for_stored() {
    for has_failed in [false, true] {
        let mut cluster = with_rare_checkpoints().await;
        let third = cluster.kill(3);
        cluster.write(1).await;
        let disk = cluster.kill(1);
        for (path, _) in disk.files().into_iter().filter(|(path, _)| path.starts_with("parts/")) {
            let bytes = disk.read(&path).unwrap().unwrap();
            let mut file = disk.create(&path).unwrap();
            disk.sync_folder("parts").unwrap();
            file.append(&bytes).unwrap();
            if has_failed {
                disk.set_fault(DiskFault::FailingSync);
                file.sync().unwrap_err();
                disk.set_fault(DiskFault::None);
            }
        }
        cluster.start(1, disk);
        lose_the_other_copy(&cluster, third).await;
    }
}

/// The damage is found by the sweep after a drop, when node 1 has long applied the write.
#[tokio::test(start_paused = true)]
async fn a_write_is_saved_at_once_if_garbage_collection_finds_its_part_damaged() {
    let checkpoint_age = Duration::from_secs(3600);
    let settings = Settings { checkpoint_age, part_file_bytes: 1 << 20, ..Settings::small() };
    let mut cluster = Cluster::with(settings, 3).await;
    cluster.create("other", 1, 3).await;
    cluster.node(SPARE).replication.writer.write("other", sample(0), None).await.unwrap();
    cluster.check().await;
    let third = cluster.kill(3);
    cluster.write(1).await;
    cluster.check().await;
    let disk = cluster.node(1).disk.clone();
    let (path, length) = disk.files().into_iter().rfind(|(path, _)| path.starts_with("parts/")).unwrap();
    disk.flip_bit(&path, length * 8 - 1);
    cluster.commit(Command::DropCollection(cluster.collection("other").id)).await;
    until("the file is swept", || disk.length(&path).is_err()).await;
    sleep(Duration::from_secs(1)).await;
    lose_the_other_copy(&cluster, third).await;
}
