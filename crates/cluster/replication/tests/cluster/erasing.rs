//! Where purged content can linger, and whether the collection's `erasing` says so.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use tideline_model::{Change, Digest, DocId, Document, Error, NodeId, Snapshot, Write};
use tideline_replication::{Check, Conditions, Settings};
use tideline_runtime::MemoryDisk;
use tideline_state::Command;
use tideline_transport::Service;
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, VOTER, until};

fn checked_by<'a>(check: &'a Check<'a>) -> Conditions<'a> {
    Conditions { check: Some(check), ..Conditions::default() }
}

/// A document whose text doesn't compress.
fn upsert(id: u64) -> Write {
    let text = (0..100).map(|place| format!("{} ", Digest::of(&(id * 100 + place).to_le_bytes()))).collect();
    Write::new(vec![Change::Upsert(Document { id: format!("d{id}").into(), text, ..Document::default() })])
}

fn purge(id: u64) -> Write {
    Write::new(vec![Change::Purge(format!("d{id}").into())])
}

#[tokio::test(start_paused = true)]
async fn a_node_that_lost_its_replicas_while_it_was_down_is_erasing_until_it_has_deleted_them() {
    let mut cluster = Cluster::new().await;
    cluster.try_write(upsert(0), None).await.unwrap();
    cluster.await_collection_of_parts().await;
    let disk = cluster.kill(3);
    cluster.open_spare().await;
    for (shard, state) in cluster.collection("cases").shards_with_refs() {
        let placed_at = state.placed_at;
        cluster.commit(Command::MoveReplica { shard, placed_at, from: NodeId(3), to: NodeId(SPARE) }).await;
    }
    until("the moves end", || cluster.collection("cases").shards.iter().all(|it| it.moving.is_none())).await;
    cluster.try_write(purge(0), None).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    assert_eq!(cluster.collection("cases").erasing(), [NodeId(3)].into());

    cluster.start(3, disk);
    until("node 3 has erased", || cluster.collection("cases").erasing().is_empty()).await;
    assert!(cluster.node(3).disk.files().iter().all(|file| !file.0.starts_with("shards")));
}

#[tokio::test(start_paused = true)]
async fn writes_leave_the_room_that_an_erasure_needs() {
    purge_after_filling_the_disks("cases").await;
}

#[tokio::test(start_paused = true)]
async fn writes_to_a_collection_of_smaller_files_leave_the_room_that_an_erasure_needs() {
    purge_after_filling_the_disks("other").await;
}

#[tokio::test(start_paused = true)]
async fn a_disk_with_little_more_than_the_reserve_takes_and_erases_a_small_collection() {
    let mut cluster = Cluster::with(Settings { reserve_bytes: 10_000_000, ..Settings::small() }, 3).await;
    for disk in [1, 2, 3].map(|node| cluster.node(node).disk.clone()) {
        disk.set_capacity(Some(disk.used_bytes() + 11_000_000));
    }
    cluster.try_write(upsert(0), None).await.unwrap();
    cluster.await_collection_of_parts().await;
    cluster.try_write(purge(0), None).await.unwrap();
    until("all have erased", || cluster.collection("cases").erasing().is_empty()).await;
}

#[tokio::test(start_paused = true)]
async fn a_purge_does_not_take_the_room_of_its_own_small_erasure() {
    let mut cluster = Cluster::with(Settings { reserve_bytes: 10_000_000, ..Settings::small() }, 3).await;
    for disk in [1, 2, 3].map(|node| cluster.node(node).disk.clone()) {
        disk.set_capacity(Some(disk.used_bytes() + 10_100_000));
    }
    cluster.try_write(upsert(0), None).await.unwrap();
    cluster.await_collection_of_parts().await;
    cluster.try_write(Write::new((0..2000).flat_map(|id| purge(id).changes).collect()), None).await.unwrap();
    until("all have erased", || cluster.collection("cases").erasing().is_empty()).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_with_less_disk_than_its_peers_keeps_the_room_that_an_erasure_needs() {
    let index = tideline_index::Settings::default();
    let mut cluster = Cluster::with(Settings { index, reserve_bytes: 100_000, ..Settings::small() }, 3).await;
    cluster.create("other", 16, 3).await;
    let changes = (0..100).flat_map(|id| upsert(id).changes).collect();
    cluster.try_write(Write::new(changes), None).await.unwrap();
    cluster.await_collection_of_parts().await;
    let disk = cluster.node(3).disk.clone();
    disk.set_capacity(Some(2 * disk.used_bytes() + 200_000));
    for id in 100..180 {
        cluster.node(SPARE).replication.writer.write("other", upsert(id), None).await.unwrap();
        sleep(Duration::from_secs(5)).await;
    }
    cluster.try_write(purge(0), None).await.unwrap();
    until("all have erased", || cluster.collection("cases").erasing().is_empty()).await;
}

/// Node 3 has no room to erase a purge, and no node can take its replica. Returns the purged shard too.
async fn purge_beside_a_full_disk(replicas: u32) -> (Cluster, u32) {
    let settings = Settings { index: Default::default(), reserve_bytes: 100_000, ..Settings::small() };
    let mut cluster = Cluster::with(settings, replicas).await;
    cluster.try_write(Write::new((0..40).flat_map(|id| upsert(id).changes).collect()), None).await.unwrap();
    cluster.await_collection_of_parts().await;
    let shard_of = |id| purge(id).changes[0].id().shard(2);
    let cases = cluster.collection("cases");
    let id = (0..40).find(|&id| cases.shard(shard_of(id)).unwrap().holder(NodeId(3)).is_some()).unwrap();
    let disk = cluster.node(3).disk.clone();
    disk.set_capacity(Some(disk.used_bytes() + 110_000));
    cluster.try_write(purge(id), None).await.unwrap();
    (cluster, shard_of(id).0)
}

fn has_files(cluster: &Cluster, node: u32, shard: u32) -> bool {
    let folder = format!("shards/{}-{shard}/", cluster.collection("cases").id);
    cluster.node(node).disk.files().iter().any(|(path, length)| path.starts_with(&folder) && *length > 1000)
}

/// A purge from the shard, of a document that [`purge_beside_a_full_disk`] has left.
fn another_purge(shard: u32) -> Write {
    (0..40).rev().map(purge).find(|it| it.changes[0].id().shard(2).0 == shard).unwrap()
}

fn delete_from(shard: u32) -> Write {
    Write::new(vec![Change::Delete(another_purge(shard).changes[0].id().clone())])
}

async fn await_erasure(cluster: &Cluster) {
    until("all have erased", || cluster.collection("cases").erasing().is_empty()).await;
}

async fn assert_has_every_write(cluster: &Cluster, node: u32, shard: u32) {
    let chain = cluster.collection("cases").shards[shard as usize].head().chain;
    assert_eq!(cluster.view(node, shard).await.unwrap().digest().unwrap(), chain);
}

#[tokio::test(start_paused = true)]
async fn later_purges_put_off_no_emptying() {
    for pause in [1, 4, 40].map(Duration::from_secs) {
        let (mut cluster, shard) = purge_beside_a_full_disk(3).await;
        let mut later = (100..).map(purge).filter(|it| it.changes[0].id().shard(2).0 == shard);
        let (began, disk) = (tokio::time::Instant::now(), cluster.node(3).disk.clone());
        let folder = format!("shards/{}-{shard}/", cluster.collection("cases").id);
        let first =
            disk.files().into_iter().filter(|it| it.0.starts_with(&folder)).max_by_key(|it| it.1).unwrap();
        while disk.files().contains(&first) {
            assert!(began.elapsed() < Duration::from_secs(110), "with a purge every {pause:?}");
            cluster.try_write(later.next().unwrap(), None).await.unwrap();
            sleep(pause).await;
        }
        assert!(began.elapsed() > Duration::from_secs(60), "it had room after all");
        await_erasure(&cluster).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_emptied_replica_follows_later_purges_and_restarts_and_comes_back_when_it_has_room() {
    let (mut cluster, shard) = purge_beside_a_full_disk(3).await;
    await_erasure(&cluster).await;
    assert!(!has_files(&cluster, 3, shard) && has_files(&cluster, 3, 1 - shard));
    assert!(!cluster.node(3).replication.replicas.is_ready());
    // Something else takes the room, or the next purge would make the shard small enough to fit.
    cluster.node(3).disk.set_capacity(Some(cluster.node(3).disk.used_bytes() + 110_000));
    cluster.try_write(another_purge(shard), None).await.unwrap();
    await_erasure(&cluster).await;

    let disk = cluster.kill(3);
    disk.set_capacity(Some(disk.used_bytes() + 110_000));
    cluster.start(3, disk.clone());
    assert!(!has_files(&cluster, 3, shard), "the power cut has brought the files back");
    until("node 3 may have an old disk", || !cluster.collection("cases").erasing().is_empty()).await;
    await_erasure(&cluster).await;
    assert!(!has_files(&cluster, 3, shard));

    cluster.replace_disk(1, MemoryDisk::default()).await;
    disk.set_capacity(None);
    cluster.await_ready().await;
    for node in 1..=3 {
        assert_has_every_write(&cluster, node, shard).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_is_emptied_although_writes_keep_coming() {
    let (mut cluster, shard) = purge_beside_a_full_disk(3).await;
    for _ in 0..300 {
        cluster.try_write(delete_from(shard), None).await.unwrap();
        sleep(Duration::from_millis(300)).await;
    }
    assert!(cluster.collection("cases").erasing().is_empty() && !has_files(&cluster, 3, shard));
}

/// The first writes in that time, for which node 3 still has room, are stored by it and only one other.
#[test]
fn a_power_cut_or_a_lost_disk_during_or_after_an_emptying_loses_no_write() {
    for (victim, loses_disk) in [(1, false), (1, true), (3, false)] {
        for writes_before_fault in [0, 8, 24, 32, 48, 96] {
            let runtime =
                tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build();
            runtime.unwrap().block_on(fail_during_emptying(victim, loses_disk, writes_before_fault));
        }
    }
}

async fn fail_during_emptying(victim: u32, loses_disk: bool, writes_before_fault: u32) {
    let (mut cluster, shard) = purge_beside_a_full_disk(3).await;
    cluster.await_phase(3, |phase| !phase.takes_searches()).await;
    for write in 0..writes_before_fault {
        cluster.lose_stores_for((write < 16).then_some(2));
        cluster.try_write(delete_from(shard), None).await.unwrap();
    }
    assert!(writes_before_fault < 96 || !has_files(&cluster, 3, shard), "no fault comes after the deletion");
    let disk = cluster.kill(victim);
    cluster.start(victim, if loses_disk { MemoryDisk::default() } else { disk });
    sleep(Duration::from_secs(5)).await;
    await_erasure(&cluster).await;
    cluster.node(3).disk.set_capacity(None);
    cluster.await_ready().await;
    for node in 1..=3 {
        assert_has_every_write(&cluster, node, shard).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_replica_is_emptied_while_the_others_are_damaged_or_one_is_down() {
    let (cluster, shard) = purge_beside_a_full_disk(3).await;
    cluster.spoil_chunks(true);
    sleep(Duration::from_secs(110)).await;
    assert!(cluster.copied_bytes() > 0, "no copy was read");
    assert_has_every_write(&cluster, 3, shard).await;

    cluster.spoil_chunks(false);
    let disk = cluster.kill(2);
    sleep(Duration::from_secs(150)).await;
    assert_eq!(cluster.collection("cases").erasing(), [NodeId(3)].into());
    assert_has_every_write(&cluster, 3, shard).await;
    cluster.start(2, disk);
    await_erasure(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn no_replica_is_emptied_if_a_majority_needs_it() {
    let (cluster, shard) = purge_beside_a_full_disk(2).await;
    sleep(Duration::from_secs(150)).await;
    assert!(cluster.collection("cases").erasing().contains(&NodeId(3)));
    assert_has_every_write(&cluster, 3, shard).await;
}

/// A known issue: see README.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the erasure waited for room")]
async fn a_purge_ends_although_most_of_a_shards_disks_are_full() {
    let (cluster, _) = purge_beside_a_full_disk(3).await;
    let disk = cluster.node(2).disk.clone();
    disk.set_capacity(Some(disk.used_bytes() + 110_000));
    sleep(Duration::from_secs(150)).await;
    let was_erased = cluster.collection("cases").erasing().is_empty();
    (2..=3).for_each(|node| cluster.node(node).disk.set_capacity(None));
    await_erasure(&cluster).await;
    assert!(was_erased, "the erasure waited for room");
}

/// The first pause lets the leader even out the load, so that it has no other reason for a move.
#[tokio::test(start_paused = true)]
async fn a_replica_that_has_no_room_to_erase_a_purge_is_moved_to_a_node_that_has() {
    for replicas in 1..=3 {
        let index = tideline_index::Settings::default();
        let settings = Settings { index, reserve_bytes: 100_000, ..Settings::small() };
        let mut cluster = Cluster::rebalancing(settings, replicas).await;
        cluster.open_spare().await;
        cluster
            .try_write(Write::new((0..100).flat_map(|id| upsert(id).changes).collect()), None)
            .await
            .unwrap();
        sleep(Duration::from_secs(60)).await;
        let shard = purge(0).changes[0].id().shard(2);
        let holders = |cluster: &Cluster| {
            Vec::from_iter(cluster.collection("cases").shard(shard).unwrap().holders().map(|it| it.node))
        };
        let full = holders(&cluster)[0];
        let disk = cluster.node(full.0).disk.clone();
        disk.set_capacity(Some(disk.used_bytes() + 110_000));
        cluster.try_write(purge(0), None).await.unwrap();
        sleep(Duration::from_secs(25)).await;
        assert!(cluster.collection("cases").erasing().contains(&full) && holders(&cluster).contains(&full));

        until("all have erased", || cluster.collection("cases").erasing().is_empty()).await;
        assert!(!holders(&cluster).contains(&full) && holders(&cluster).len() == replicas as usize);
        let folder = format!("shards/{}-{shard}", cluster.collection("cases").id);
        assert!(disk.files().iter().all(|file| !file.0.starts_with(&folder)), "{:?}", disk.files());
        cluster.try_write(upsert(0), None).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn peers_do_not_keep_purged_parts_for_a_replica_that_is_too_full_to_save_them() {
    let mut cluster = patient_with_copies(3).await;
    cluster.node(3).disk.set_capacity(Some(0));
    purge_from_all_but(&mut cluster, 3).await;
}

#[tokio::test(start_paused = true)]
async fn peers_do_not_keep_purged_parts_for_a_replica_that_is_too_full_to_copy() {
    let mut cluster = patient_with_copies(3).await;
    cluster.kill(3);
    let disk = MemoryDisk::default();
    disk.set_capacity(Some(50_000));
    cluster.start(3, disk);
    purge_from_all_but(&mut cluster, 3).await;
}

#[tokio::test(start_paused = true)]
async fn one_of_two_replicas_erases_a_purge_although_the_other_is_full() {
    let (cluster, full, _) = purge_beside_a_full_fellow().await;
    cluster.node(full).disk.set_capacity(None);
    until("all have erased", || cluster.collection("cases").erasing().is_empty()).await;
}

#[tokio::test(start_paused = true)]
async fn either_of_two_replicas_may_lose_its_disk_after_one_has_erased_a_purge_alone() {
    for loses_full in [true, false] {
        let (cluster, full, other) = purge_beside_a_full_fellow().await;
        let disk = cluster.kill(full);
        let kept = cluster.kill(other);
        disk.set_capacity(None);
        cluster.start(full, if loses_full { MemoryDisk::default() } else { disk });
        cluster.start(other, if loses_full { kept } else { MemoryDisk::default() });
        cluster.await_ready().await;
        until("all have erased", || cluster.collection("cases").erasing().is_empty()).await;
        let shard = DocId::from("d0".to_string()).shard(2).0;
        let chain = cluster.collection("cases").shards[shard as usize].head().chain;
        for node in [full, other] {
            assert_eq!(cluster.view(node, shard).await.unwrap().digest().unwrap(), chain);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_has_erased_a_purge_alone_is_mended_by_its_full_fellow() {
    let (cluster, _, other) = purge_beside_a_full_fellow().await;
    let disk = cluster.kill(other);
    let files = disk.files().into_iter().filter(|(path, length)| path.starts_with("shards") && *length > 0);
    files.for_each(|(path, length)| disk.flip_bit(&path, length * 4));
    cluster.start(other, disk);
    sleep(Duration::from_secs(60)).await;
    let shard = DocId::from("d0".to_string()).shard(2).0;
    let chain = cluster.collection("cases").shards[shard as usize].head().chain;
    assert_eq!(cluster.view(other, shard).await.unwrap().digest().unwrap(), chain);
    assert_eq!(cluster.node(other).replication.replicas.status().part_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn files_that_alone_have_the_writes_before_a_purge_outlast_a_passing_fault() {
    let mut cluster = patient_with_copies(2).await;
    let shard = DocId::from("d0".to_string()).shard(2).0;
    let replicas = cluster.collection("cases").shards[shard as usize].replicas.clone();
    let (lagging, other) = (replicas[0].node.0, replicas[1].node.0);
    let old_disk = cluster.node(lagging).disk.copy();
    cluster.hold(lagging, 1..=VOTER, Service::Log);
    sleep(Duration::from_secs(1)).await;
    let changes = (0..10).flat_map(|id| upsert(id).changes).collect();
    cluster.try_write(Write::new(changes), None).await.unwrap();
    cluster.try_write(purge(0), None).await.unwrap();
    cluster.kill(lagging);
    cluster.release(lagging, 1..=VOTER, Service::Log);
    sleep(Duration::from_secs(30)).await;

    // A power loss could bring back the file that the erasure has replaced, which is the largest.
    let disk = cluster.node(other).disk.copy();
    cluster.kill(other);
    let folder = format!("shards/{}-{shard}/", cluster.collection("cases").id);
    let files = disk.files().into_iter().filter(|(path, _)| path.starts_with(&folder));
    let (path, length) = files.max_by_key(|&(_, length)| length).unwrap();
    disk.flip_bit(&path, length * 4);
    cluster.start(other, disk.clone());
    cluster.start(lagging, old_disk);
    sleep(Duration::from_secs(30)).await;
    assert!(disk.files().contains(&(path.clone(), length)), "the only copy of a write is deleted");
    disk.flip_bit(&path, length * 4);
    sleep(Duration::from_secs(30)).await;
    let chain = cluster.collection("cases").shards[shard as usize].head().chain;
    for node in [lagging, other] {
        assert_eq!(cluster.view(node, shard).await.unwrap().digest().unwrap(), chain);
    }
}

/// Returns the replica that is full, and the other, once that has deleted its parts.
async fn purge_beside_a_full_fellow() -> (Cluster, u32, u32) {
    let mut cluster = patient_with_copies(2).await;
    let shard = DocId::from("d0".to_string()).shard(2);
    let replicas = cluster.collection("cases").shards[shard.0 as usize].replicas.clone();
    let (full, other) = (replicas[0].node.0, replicas[1].node.0);
    let disk = cluster.node(full).disk.clone();
    cluster.hold(full, 1..=VOTER, Service::Log);
    sleep(Duration::from_secs(1)).await;
    cluster.try_write(upsert(0), None).await.unwrap();
    cluster.try_write(purge(0), None).await.unwrap();
    disk.set_capacity(Some(0));
    cluster.release(full, 1..=VOTER, Service::Log);
    let has_parts = || cluster.node(other).replication.replicas.status().part_bytes > 0;
    let is_named = || cluster.collection("cases").erasing().contains(&NodeId(other));
    until("the parts are gone", || {
        assert!(is_named() || !has_parts(), "`erasing` leaves out a node that has the content");
        !has_parts()
    })
    .await;
    (cluster, full, other)
}

async fn patient_with_copies(replicas: u32) -> Cluster {
    let keep_purged_for_copies = Settings::default().keep_purged_for_copies;
    let settings = Settings { keep_purged_for_copies, reserve_bytes: 100_000, ..Settings::small() };
    let mut cluster = Cluster::with(settings, replicas).await;
    cluster.try_write(upsert(0), None).await.unwrap();
    cluster.await_collection_of_parts().await;
    cluster
}

/// The full node must also catch up once it has room.
async fn purge_from_all_but(cluster: &mut Cluster, full: u32) {
    cluster.try_write(upsert(0), None).await.unwrap();
    cluster.try_write(purge(0), None).await.unwrap();
    until("the others have erased", || cluster.collection("cases").erasing() == [NodeId(full)].into()).await;
    until("the parts are gone", || cluster.node(1).replication.replicas.status().part_bytes == 0).await;
    cluster.node(full).disk.set_capacity(None);
    until("all have erased", || cluster.collection("cases").erasing().is_empty()).await;
}

async fn purge_after_filling_the_disks(filled: &str) {
    let index = tideline_index::Settings::default();
    let mut cluster = Cluster::with(Settings { index, reserve_bytes: 100_000, ..Settings::small() }, 3).await;
    cluster.create("other", 16, 3).await;
    let changes = (0..100).flat_map(|id| upsert(id).changes).collect();
    cluster.try_write(Write::new(changes), None).await.unwrap();
    cluster.await_collection_of_parts().await;
    for disk in [1, 2, 3].map(|node| cluster.node(node).disk.clone()) {
        disk.set_capacity(Some(2 * disk.used_bytes() + 200_000));
    }
    for id in 100.. {
        if cluster.node(SPARE).replication.writer.write(filled, upsert(id), None).await.is_err() {
            break;
        }
        cluster.await_collection_of_parts().await;
    }
    sleep(Duration::from_secs(30)).await;
    cluster.try_write(purge(0), None).await.unwrap();
    until("all have erased", || cluster.collection("cases").erasing().is_empty()).await;
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_sent_again_after_its_purge_leaves_the_disks_at_once() {
    let Settings { part_lifetime, abandoned_part_grace, .. } = Settings::default();
    let mut cluster =
        Cluster::with(Settings { part_lifetime, abandoned_part_grace, ..Settings::small() }, 3).await;
    cluster.try_write(upsert(0), Some("a")).await.unwrap();
    cluster.try_write(purge(0), None).await.unwrap();
    cluster.await_collection_of_parts().await;
    cluster.try_write(upsert(0), Some("a")).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    assert!(
        cluster.node(1).replication.replicas.status().part_bytes == 0,
        "the purged document is still in a part"
    );
}

#[tokio::test(start_paused = true)]
async fn a_slow_write_gets_through_although_repeated_writes_keep_being_expired() {
    let Settings { part_lifetime, abandoned_part_grace, .. } = Settings::default();
    let cluster =
        Cluster::with(Settings { part_lifetime, abandoned_part_grace, ..Settings::small() }, 3).await;
    cluster.node(1).replication.writer.write("cases", purge(0), None).await.unwrap();
    let repeater = cluster.node(1).replication.clone();
    tokio::spawn(async move {
        while repeater.writer.write("cases", upsert(0), Some("a")).await.is_ok() {
            sleep(Duration::from_millis(300)).await;
        }
    });
    sleep(Duration::from_secs(1)).await;
    let slow_check = |_| sleep(Duration::from_secs(10)).map(|()| Ok(None)).boxed();
    cluster
        .node(2)
        .replication
        .writer
        .write_if("cases", upsert(1), None, &checked_by(&slow_check))
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_slow_write_to_a_shard_that_has_had_a_purge_is_not_expired_by_its_own_parts() {
    let Settings { part_lifetime, abandoned_part_grace, .. } = Settings::default();
    let cluster =
        Cluster::with(Settings { part_lifetime, abandoned_part_grace, ..Settings::small() }, 3).await;
    cluster.node(1).replication.writer.write("cases", purge(0), None).await.unwrap();
    let slow_check = |_| sleep(Duration::from_secs(10)).map(|()| Ok(None)).boxed();
    cluster
        .node(2)
        .replication
        .writer
        .write_if("cases", upsert(0), None, &checked_by(&slow_check))
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_part_that_is_abandoned_after_two_expiries_leaves_the_disks_with_the_purge() {
    let Settings { part_lifetime, abandoned_part_grace, .. } = Settings::default();
    let mut cluster =
        Cluster::with(Settings { part_lifetime, abandoned_part_grace, ..Settings::small() }, 3).await;
    let (log, rounds) = (cluster.node(VOTER).log.clone(), AtomicU64::new(0));
    let check = |_| {
        let (log, round) = (log.clone(), rounds.fetch_add(1, Relaxed) + 1);
        let expire_or_refuse = async move {
            if round > 2 {
                return Err(Error::invalid("refused"));
            }
            let position = log.cluster_state().position().0;
            log.commit(Command::Expire(Snapshot(position + round * part_lifetime + 5))).await??;
            Ok(None)
        };
        expire_or_refuse.boxed()
    };
    cluster
        .node(2)
        .replication
        .writer
        .write_if("cases", upsert(0), None, &checked_by(&check))
        .await
        .unwrap_err();
    cluster.try_write(upsert(0), None).await.unwrap();
    cluster.try_write(purge(0), None).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    assert!(
        cluster.node(1).replication.replicas.status().part_bytes == 0,
        "the purged document is still in a part"
    );
}

#[tokio::test(start_paused = true)]
async fn a_slow_write_gets_through_beside_frequent_purges() {
    let Settings { part_lifetime, abandoned_part_grace, .. } = Settings::default();
    let mut cluster =
        Cluster::with(Settings { part_lifetime, abandoned_part_grace, ..Settings::small() }, 3).await;
    let node = cluster.node(2);
    let slow_check = |_| sleep(Duration::from_secs(10)).map(|()| Ok(None)).boxed();
    let shard_of = |id| upsert(id).changes[0].id().shard(2);
    let neighbour = (1..).find(|&id| shard_of(id) == shard_of(0)).unwrap();
    let purging = async {
        loop {
            cluster.try_write(upsert(neighbour), None).await.unwrap();
            cluster.try_write(purge(neighbour), None).await.unwrap();
            sleep(Duration::from_secs(3)).await;
        }
    };
    let conditions = checked_by(&slow_check);
    tokio::select! {
        written = node.replication.writer.write_if("cases", upsert(0), None, &conditions) => assert!(written.is_ok(), "{written:?}"),
        () = purging => {}
    }
}
