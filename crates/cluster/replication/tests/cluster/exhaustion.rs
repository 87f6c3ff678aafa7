//! Nodes that run short of something, and recover with no operator.

use std::time::Duration;

use tideline_model::{Change, Document, ErrorCode, NodeId, Snapshot, Write};
use tideline_replication::{ReplicaPhase, Settings};
use tideline_runtime::{DiskFault, MemoryDisk};
use tideline_state::Command;
use tideline_transport::Service::{Copy, Replication};
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, sample, until};

/// No test commits that many commands, so parts never expire merely because the log has grown.
fn with_lasting_parts() -> Settings {
    Settings { part_lifetime: 50_000, ..Settings::small() }
}

fn upsert(id: &str, text: String) -> Write {
    Write::new(vec![Change::Upsert(Document { id: id.into(), text, ..Document::default() })])
}

fn purge(id: &str) -> Write {
    Write::new(vec![Change::Purge(id.into())])
}

#[tokio::test(start_paused = true)]
async fn parts_of_repeated_and_refused_writes_go_although_nothing_else_is_written() {
    let mut cluster = Cluster::with(with_lasting_parts(), 3).await;
    for _ in 0..10 {
        cluster.try_write(sample(0), Some("a")).await.unwrap();
    }
    cluster.await_collection_of_parts().await;

    let disks = [2, 3].map(|node| (node, cluster.kill(node)));
    for _ in 0..10 {
        let refusal = cluster.try_write(sample(1), Some("b")).await.unwrap_err();
        assert_eq!(refusal.code, ErrorCode::ShardUnavailable);
    }
    sleep(Duration::from_millis(200)).await;
    assert!(cluster.node(1).replication.replicas.status().part_bytes > 0);
    cluster.await_collection_of_parts().await;

    disks.into_iter().for_each(|(node, disk)| cluster.start(node, disk));
    cluster.await_ready().await;
    cluster.try_write(sample(1), Some("b")).await.unwrap();
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_large_write_that_is_sent_again_is_not_stored_again() {
    let mut cluster = Cluster::with(with_lasting_parts(), 3).await;
    let write = upsert("large", "x ".repeat(600_000));
    let number = cluster.try_write(write.clone(), Some("a")).await;
    cluster.await_collection_of_parts().await;
    assert_eq!(cluster.try_write(write, Some("a")).await, number);
    assert!((1..=3).all(|node| cluster.node(node).replication.replicas.status().part_bytes == 0));
}

#[tokio::test(start_paused = true)]
async fn purges_get_no_other_write_refused() {
    let mut cluster = Cluster::with(with_lasting_parts(), 3).await;
    cluster.create("other", 1, 3).await;
    let purgers = [1, 2, 3, SPARE].map(|node| {
        let replication = cluster.node(node).replication.clone();
        tokio::spawn(async move {
            for number in 0..100 {
                replication.writer.write("other", purge(&format!("{node}-{number}")), None).await.unwrap();
            }
        })
    });
    while !purgers.iter().all(|purger| purger.is_finished()) {
        cluster.write(1).await;
    }
    for purger in purgers {
        purger.await.unwrap();
    }
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_part_does_not_keep_what_is_purged() {
    let abandoned_part_grace = Duration::from_secs(3600);
    let mut cluster = Cluster::with(Settings { abandoned_part_grace, ..with_lasting_parts() }, 3).await;
    for _ in 0..2 {
        cluster.try_write(upsert("memo", "privileged".into()), Some("a")).await.unwrap();
    }
    cluster.try_write(purge("memo"), None).await.unwrap();
    until("the memo is erased", || cluster.collection("cases").erasing().is_empty()).await;
    cluster.await_collection_of_parts().await;
}

const RESERVE_BYTES: u64 = 100_000;

/// Settings with a small reserve, under which each shard ends up in a single file.
fn with_small_disks() -> Settings {
    let index = tideline_index::Settings::default();
    Settings { index, reserve_bytes: RESERVE_BYTES, ..with_lasting_parts() }
}

/// Text that doesn't compress, for the documents `d0` and up.
fn bulky(documents: u64) -> Write {
    let word = |number: u64| format!("{} ", tideline_model::Digest::of(&number.to_le_bytes()));
    let text = |document| (0..10).map(|place| word(document * 10 + place)).collect();
    Write::new((0..documents).flat_map(|it| upsert(&format!("d{it}"), text(it)).changes).collect())
}

async fn with_bulky_shards() -> Cluster {
    let mut cluster = Cluster::with(with_small_disks(), 3).await;
    cluster.try_write(bulky(600), None).await.unwrap();
    cluster.await_collection_of_parts().await;
    cluster
}

/// A write that purges one document from each shard.
fn purge_in_both_shards() -> Write {
    let ids = || (0..).map(|number| tideline_model::DocId::from(format!("d{number}")));
    let first_in = |shard| Change::Purge(ids().find(|id| id.shard(2).0 == shard).unwrap());
    Write::new(vec![first_in(0), first_in(1)])
}

fn has_failed(cluster: &Cluster, node: u32, task: &'static str, code: ErrorCode) -> bool {
    cluster.node(node).env.failures.counts().contains_key(&(task, code))
}

/// Node 3 misses a purge, and so has to copy both shards when it returns. Its free space beyond the reserve
/// is `percent` of the size of its data.
async fn rejoin_with_free_percent(percent: u64) -> Cluster {
    let mut cluster = with_bulky_shards().await;
    // The disk is copied instead of losing power, since a power loss could bring deleted parts back.
    let disk = cluster.node(3).disk.copy();
    cluster.kill(3);
    disk.set_capacity(Some(disk.used_bytes() * (100 + percent) / 100 + RESERVE_BYTES));
    cluster.try_write(purge_in_both_shards(), None).await.unwrap();
    until("the others have erased", || cluster.collection("cases").erasing() == [NodeId(3)].into()).await;
    // Both copies begin at the same moment.
    cluster.hold(3, [1, 2], Copy);
    cluster.start(3, disk);
    sleep(Duration::from_secs(1)).await;
    cluster.release(3, [1, 2], Copy);
    cluster.await_ready().await;
    until("node 3 has erased", || cluster.collection("cases").erasing().is_empty()).await;
    assert!(has_failed(&cluster, 3, "catch_up", ErrorCode::DiskFull), "the wait was not reported");
    for shard in 0..2 {
        let digest = cluster.view(3, shard).await.unwrap().digest();
        assert_eq!(digest, cluster.view(1, shard).await.unwrap().digest());
    }
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_node_with_room_for_one_more_shard_copies_them_in_turn() {
    rejoin_with_free_percent(70).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_with_room_for_no_more_shards_gives_up_its_outdated_files() {
    rejoin_with_free_percent(20).await;
}

/// Flips a bit in each of the disk's segments.
fn damage(disk: &MemoryDisk) {
    let segments = disk.files().into_iter().filter(|(path, _)| path.ends_with(".segment"));
    segments.for_each(|(path, length)| disk.flip_bit(&path, length * 4));
}

/// Restarts node 3 on a disk that has no room for a copy of a shard.
fn start_without_room(cluster: &Cluster, disk: &MemoryDisk) {
    disk.set_capacity(Some(disk.used_bytes() * 120 / 100 + RESERVE_BYTES));
    cluster.start(3, disk.clone());
}

#[tokio::test(start_paused = true)]
async fn a_damaged_replica_rejoins_although_the_copy_does_not_fit_beside_it() {
    let cluster = with_bulky_shards().await;
    let disk = cluster.node(3).disk.copy();
    cluster.kill(3);
    damage(&disk);
    start_without_room(&cluster, &disk);
    cluster.await_ready().await;
    assert_eq!(cluster.view(3, 0).await.unwrap().digest(), cluster.view(1, 0).await.unwrap().digest());
}

#[tokio::test(start_paused = true)]
async fn old_files_stay_while_the_copy_that_would_replace_them_can_not_be_read() {
    let mut cluster = with_bulky_shards().await;
    let disk = cluster.node(3).disk.copy();
    cluster.kill(3);
    cluster.try_write(purge_in_both_shards(), None).await.unwrap();
    until("the others have erased", || cluster.collection("cases").erasing() == [NodeId(3)].into()).await;
    let segments = || disk.files().into_iter().filter(|(path, _)| path.ends_with(".segment")).count();
    let before = segments();
    cluster.spoil_chunks(true);
    start_without_room(&cluster, &disk);
    sleep(Duration::from_secs(30)).await;
    assert_eq!(segments(), before);
    cluster.spoil_chunks(false);
    cluster.await_ready().await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_catches_up_while_purges_come_faster_than_it_can_copy() {
    let settings = Settings { copy_bytes_per_second: 50_000, ..with_small_disks() };
    let mut cluster = Cluster::with(settings, 3).await;
    cluster.try_write(bulky(600), None).await.unwrap();
    cluster.await_collection_of_parts().await;
    let disk = cluster.kill(3);
    for number in 0..100 {
        cluster.try_write(purge(&format!("d{number}")), None).await.unwrap();
        sleep(Duration::from_millis(500)).await;
        if number == 10 {
            cluster.start(3, disk.clone());
        }
    }
    assert!(cluster.node(3).replication.replicas.is_ready(), "it never caught up");
    until("all have erased", || cluster.collection("cases").erasing().is_empty()).await;
    cluster.await_collection_of_parts().await;
    for shard in 0..2 {
        let [own, peers] = [cluster.view(3, shard).await.unwrap(), cluster.view(1, shard).await.unwrap()];
        assert_eq!(own.chain(), peers.chain());
        assert_eq!(own.history(Snapshot(0), usize::MAX), peers.history(Snapshot(0), usize::MAX));
    }
}

#[tokio::test(start_paused = true)]
async fn an_erasure_waits_for_room_and_leaves_the_reserve_alone() {
    let mut cluster = with_bulky_shards().await;
    cluster.create("other", 1, 3).await;
    let disks = [1, 2, 3].map(|node| cluster.node(node).disk.clone());
    let used_bytes = disks[0].used_bytes();
    disks.iter().for_each(|disk| disk.set_capacity(Some(used_bytes + 2 * RESERVE_BYTES)));
    cluster.try_write(purge_in_both_shards(), None).await.unwrap();
    for number in 0..10 {
        cluster
            .node(SPARE)
            .replication
            .writer
            .write("other", upsert("tiny", number.to_string()), None)
            .await
            .unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    assert!(disks.iter().all(|disk| disk.peak_bytes() < used_bytes + RESERVE_BYTES));
    assert!(has_failed(&cluster, 1, "erase", ErrorCode::DiskFull));
    assert_eq!(cluster.collection("cases").erasing().len(), 3);
    disks.iter().for_each(|disk| disk.set_capacity(None));
    until("all have erased", || cluster.collection("cases").erasing().is_empty()).await;
}

#[tokio::test(start_paused = true)]
async fn past_its_memory_a_node_refuses_only_new_documents() {
    let mut cluster = Cluster::new().await;
    cluster.write(10).await;
    cluster.check().await;
    cluster.memory_limit_bytes = 1;
    (1..=3).for_each(|node| cluster.start(node, cluster.kill(node)));
    cluster.check().await;
    assert_eq!(cluster.try_write(sample(99), None).await.unwrap_err().code, ErrorCode::MemoryFull);
    cluster.try_write(Write::new(vec![Change::Delete("d1".into())]), None).await.unwrap();
    cluster.check().await;
    cluster.await_collection_of_parts().await;
    cluster.commit(Command::DropCollection(cluster.collection("cases").id)).await;
    until("the memory is free", || (1..=3).all(|node| cluster.node(node).env.memory.used_bytes() == 0)).await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_with_less_memory_than_its_peers_falls_behind_until_it_has_more() {
    let mut cluster = Cluster::new().await;
    cluster.check().await;
    let memory = cluster.node(3).env.memory.clone();
    let used_bytes = memory.used_bytes();
    memory.set_limit(used_bytes);
    cluster.write(20).await;
    sleep(Duration::from_secs(10)).await;
    assert!(memory.used_bytes() <= used_bytes && has_failed(&cluster, 3, "catch_up", ErrorCode::MemoryFull));
    assert!(cluster.view(3, 0).await.is_err());
    memory.set_limit(u64::MAX);
    sleep(Duration::from_secs(10)).await;
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_part_that_peers_have_no_descriptor_to_read_is_not_taken_for_lost() {
    let mut cluster = Cluster::new().await;
    cluster.check().await;
    cluster.hold(SPARE, [3], Replication);
    cluster.hold(3, [1, 2], Replication);
    cluster.write(1).await;
    (1..=2).for_each(|node| cluster.node(node).disk.set_fault(DiskFault::NoDescriptors));
    cluster.release(3, [1, 2], Replication);
    for _ in 0..200 {
        sleep(Duration::from_millis(50)).await;
        let replicas = cluster.node(3).replication.replicas.status().replicas;
        assert!(!replicas.iter().any(|replica| matches!(replica.phase, ReplicaPhase::Lost(_))));
    }
    assert!(has_failed(&cluster, 1, "read_part", ErrorCode::Overloaded));
    (1..=2).for_each(|node| cluster.node(node).disk.set_fault(DiskFault::None));
    sleep(Duration::from_secs(2)).await;
    cluster.check().await;
}
