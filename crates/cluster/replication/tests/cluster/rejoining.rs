//! Replicas that come back with an empty, old or damaged disk.

use std::collections::BTreeMap;
use std::time::Duration;

use tideline_model::{Change, DocId, ErrorCode, NodeId, Result, Snapshot, Write};
use tideline_replication::{ReplicaPhase, Settings};
use tideline_runtime::{Disk, DiskFault, MemoryDisk, SimulatedCache};
use tideline_state::ShardRef;
use tideline_transport::Service::{Copy, Log, Replication};
use tideline_transport::{decode, encode};
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, VOTER, sample, until};

async fn with_checkpoints(settings: Settings, replicas: u32) -> Cluster {
    let mut cluster = Cluster::with(settings, replicas).await;
    cluster.write(20).await;
    cluster.await_collection_of_parts().await;
    sleep(Duration::from_secs(2)).await;
    cluster
}

async fn refusal(cluster: &Cluster, node: u32) -> ErrorCode {
    cluster.view(node, 0).await.err().expect("a refusal").code
}

fn folder(cluster: &Cluster, shard: u32) -> String {
    format!("shards/{}-{shard}", cluster.shard(shard).collection)
}

/// Flips a bit of shard 0's largest file, and returns the file's path.
fn damage(cluster: &Cluster, disk: &MemoryDisk) -> String {
    let files = disk.files().into_iter().filter(|(path, _)| path.starts_with(&folder(cluster, 0)));
    let (path, length) = files.max_by_key(|&(_, length)| length).unwrap();
    disk.flip_bit(&path, length * 4);
    path
}

#[tokio::test(start_paused = true)]
async fn an_empty_disk_serves_only_after_a_copy_and_a_replay() {
    let mut cluster = with_checkpoints(Settings::small(), 3).await;
    cluster.hold(1, [2, 3], Copy);
    cluster.kill(1);
    cluster.start(1, MemoryDisk::default());
    for _ in 0..10 {
        assert_eq!(refusal(&cluster, 1).await, ErrorCode::ShardRejoining);
        assert!(!cluster.node(1).replication.replicas.is_ready());
        cluster.write(1).await;
        sleep(Duration::from_secs(3)).await;
    }
    cluster.release(1, [2, 3], Copy);
    cluster.write(2).await;
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_neither_serves_nor_deletes_without_the_log() {
    let mut cluster = with_checkpoints(Settings::small(), 3).await;
    let old = cluster.node(1).disk.copy();
    let files = old.files();
    cluster.write(10).await;
    cluster.kill(1);
    cluster.hold(1, 2..=VOTER, Log);
    cluster.start(1, old.clone());
    sleep(Duration::from_secs(10)).await;
    assert_eq!(refusal(&cluster, 1).await, ErrorCode::ShardRejoining);
    assert!(files.iter().all(|file| !file.0.starts_with("shards") || old.files().contains(file)));
    cluster.release(1, 2..=VOTER, Log);
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn every_disk_can_be_lost_in_turn() {
    let mut cluster = Cluster::new().await;
    for node in [1, 2, 3, 1, 2, 3] {
        cluster.write(node as usize * 2).await;
        cluster.replace_disk(node, MemoryDisk::default()).await;
    }
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn replicas_that_all_died_complete_each_other() {
    let mut cluster = Cluster::new().await;
    for left_out in 1..=3 {
        cluster.hold(SPARE, [left_out], Replication);
        cluster.hold(left_out, 1..=3, Replication);
        cluster.write(1).await;
        cluster.release(SPARE, [left_out], Replication);
    }
    let disks = [1, 2, 3].map(|node| (node, cluster.kill(node)));
    for (node, disk) in disks {
        cluster.release(node, 1..=3, Replication);
        cluster.start(node, disk);
    }
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_goes_on_where_a_restart_stopped_it() {
    let settings = Settings { copy_bytes_per_second: 2000, chunk_bytes: 500, ..Settings::small() };
    let cluster = with_checkpoints(settings, 3).await;
    cluster.replace_disk(1, MemoryDisk::default()).await;
    let whole = cluster.copied_bytes();
    cluster.kill(1);
    cluster.start(1, MemoryDisk::default());
    until("most is copied", || cluster.copied_bytes() > whole + whole * 2 / 3).await;
    let before = cluster.copied_bytes();
    let disk = cluster.node(1).disk.copy();
    cluster.replace_disk(1, disk).await;
    assert!(cluster.copied_bytes() - before < whole * 2 / 3);
    cluster.check().await;
}

/// Here the files grow faster than they can be copied, so a replica that only ever copied again would never catch up.
#[tokio::test(start_paused = true)]
async fn a_replica_catches_up_while_the_writes_go_on() {
    for loses_disk in [true, false] {
        let settings = Settings { copy_bytes_per_second: 8_000, chunk_bytes: 1024, ..Settings::small() };
        let mut cluster = with_checkpoints(settings, 3).await;
        let disk = cluster.kill(1);
        cluster.write_steadily(300, |_| false).await;
        cluster.start(1, if loses_disk { MemoryDisk::default() } else { disk });
        let is_ready = |cluster: &Cluster| cluster.node(1).replication.replicas.is_ready();
        assert!(cluster.write_steadily(1000, is_ready).await, "it never caught up");
        assert!(!cluster.write_steadily(100, |cluster| !is_ready(cluster)).await, "it fell behind again");
        cluster.check().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_catches_up_although_each_copy_outlasts_the_writes_that_are_kept() {
    let mut settings = Settings { copy_bytes_per_second: 8_000, chunk_bytes: 1024, ..Settings::small() };
    settings.keep_for_copies.writes = 40;
    let mut cluster = with_checkpoints(settings, 3).await;
    cluster.kill(1);
    cluster.write_steadily(40, |_| false).await;
    cluster.start(1, MemoryDisk::default());
    let (began, mut ready_for) = (tokio::time::Instant::now(), 0);
    while ready_for < 100 {
        assert!(began.elapsed() < Duration::from_secs(300), "it never caught up");
        if let Err(error) = cluster.try_write(sample(cluster.history.len()), None).await {
            assert_eq!(error.code, ErrorCode::Overloaded);
        }
        sleep(Duration::from_millis(50)).await;
        ready_for = if cluster.node(1).replication.replicas.is_ready() { ready_for + 1 } else { 0 };
    }
    cluster.write_steadily(100, |_| false).await;
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn the_scrub_finds_damage_and_a_peer_repairs_it() {
    let cluster = with_checkpoints(Settings::small(), 3).await;
    cluster.hold(1, [2, 3], Copy);
    damage(&cluster, &cluster.node(1).disk);
    cluster.await_phase(1, |phase| *phase == ReplicaPhase::Rejoining).await;
    cluster.release(1, [2, 3], Copy);
    cluster.check().await;
    cluster.kill(2);
    cluster.kill(3);
    cluster.start(1, cluster.kill(1));
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_peers_damaged_file_is_not_copied() {
    let never = Duration::from_secs(1 << 20);
    let cluster = with_checkpoints(Settings { scrub_interval: never, ..Settings::small() }, 3).await;
    let disk = cluster.kill(2);
    damage(&cluster, &disk);
    cluster.hold(2, [3], Copy);
    cluster.start(2, disk);
    cluster.hold(1, [3], Copy);
    cluster.kill(1);
    cluster.start(1, MemoryDisk::default());
    sleep(Duration::from_secs(20)).await;
    assert_eq!([refusal(&cluster, 1).await, refusal(&cluster, 2).await], [ErrorCode::ShardRejoining; 2]);
    cluster.release(1, [3], Copy);
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn sound_files_with_the_wrong_content_are_replaced() {
    let cluster = with_checkpoints(Settings::small(), 3).await;
    let disk = cluster.kill(1);
    let wrong = folder(&cluster, 1);
    let right = folder(&cluster, 0);
    disk.remove(&right).unwrap();
    for name in disk.list(&wrong).unwrap() {
        let content = disk.read(&format!("{wrong}/{name}")).unwrap().unwrap();
        disk.replace(&format!("{right}/{name}"), &content).unwrap();
    }
    cluster.start(1, disk);
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn the_only_copy_is_kept_when_it_is_damaged() {
    let cluster = with_checkpoints(Settings::small(), 1).await;
    let disk = cluster.node(1).disk.clone();
    let path = damage(&cluster, &disk);
    let files = disk.files();
    cluster.node(1).replication.replicas.report_damage(cluster.shard(0));
    cluster.await_phase(1, |phase| matches!(phase, ReplicaPhase::Lost(_))).await;
    assert_eq!((refusal(&cluster, 1).await, disk.files()), (ErrorCode::CorruptData, files));
    assert_eq!(damage(&cluster, &disk), path, "the bit is flipped back");
    cluster.start(1, cluster.kill(1));
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_false_report_of_damage_costs_only_a_check() {
    let mut cluster = with_checkpoints(Settings::small(), 1).await;
    cluster.write(1).await;
    cluster.node(1).replication.replicas.report_damage(cluster.shard(0));
    cluster.check().await;
}

/// Any majority of the old disks has the write. So has each single one, once it has had time to store it.
#[tokio::test(start_paused = true)]
async fn a_write_that_every_replica_has_lost_is_named() {
    for found in [&[1, 2][..], &[1, 3], &[2, 3], &[1], &[2], &[3]] {
        let mut cluster = Cluster::new().await;
        cluster.write(1).await;
        if found.len() == 1 {
            sleep(Duration::from_millis(500)).await;
        }
        let disks = [1, 2, 3].map(|node| (node, cluster.kill(node)));
        (1..=3).for_each(|node| cluster.start(node, MemoryDisk::default()));
        sleep(Duration::from_secs(10)).await;
        for (node, shard) in [1, 2, 3].into_iter().flat_map(|node| [(node, 0), (node, 1)]) {
            let error = cluster.view(node, shard).await.err().unwrap();
            assert_eq!(error.code, ErrorCode::CorruptData);
            assert!(error.message.ends_with(&cluster.collection("cases").last_write.to_string()), "{error}");
        }
        for (node, disk) in disks.into_iter().filter(|(node, _)| found.contains(node)) {
            cluster.kill(node);
            cluster.start(node, disk);
        }
        cluster.check().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_shortage_of_descriptors_is_not_taken_for_damage() {
    let mut cluster = with_checkpoints(Settings::small(), 3).await;
    (1..=3).for_each(|node| cluster.node(node).disk.set_fault(DiskFault::NoDescriptors));
    sleep(3 * Settings::small().scrub_interval).await;
    (1..=3).for_each(|node| cluster.node(node).disk.set_fault(DiskFault::None));
    cluster.write(2).await;
    cluster.check().await;
    assert_eq!(cluster.copied_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_file_with_an_unreadable_block_is_never_mapped_but_replaced() {
    let cluster = with_checkpoints(Settings::small(), 3).await;
    let disk = cluster.kill(1);
    let path = damage(&cluster, &disk);
    disk.set_unreadable(&path, Some(0));
    cluster.start(1, disk);
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_shard_takes_no_writes_and_comes_back_when_its_file_can_be_read_again() {
    let mut cluster = with_checkpoints(Settings::small(), 1).await;
    let disk = cluster.node(1).disk.clone();
    let [path, _] = [(); 2].map(|()| damage(&cluster, &disk));
    disk.set_unreadable(&path, Some(0));
    cluster.await_phase(1, |phase| matches!(phase, ReplicaPhase::Lost(_))).await;
    for _ in 0..100 {
        assert_eq!(cluster.try_write(sample(0), None).await.unwrap_err().code, ErrorCode::CorruptData);
        sleep(Duration::from_millis(300)).await;
    }
    disk.set_unreadable(&path, None);
    cluster.await_ready().await;
    cluster.write(1).await;
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_all_replicas_have_lost_takes_no_writes_and_acknowledges_no_repeat_of_the_lost_one() {
    let mut cluster = Cluster::new().await;
    cluster.try_write(sample(0), Some("a")).await.unwrap();
    (1..=3).for_each(|node| _ = cluster.kill(node));
    (1..=3).for_each(|node| cluster.start(node, MemoryDisk::default()));
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.try_write(sample(1), None).await.unwrap_err().code, ErrorCode::CorruptData);
    assert_eq!(cluster.try_write(sample(0), Some("a")).await.unwrap_err().code, ErrorCode::OutcomeUnknown);
    cluster.kill(3);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.try_write(sample(1), None).await.unwrap_err().code, ErrorCode::CorruptData);
}

/// A start doesn't read the first byte of a file, and here no search or scrub does either.
#[tokio::test(start_paused = true)]
async fn a_large_replica_is_hashed_behind_its_start_and_reports_nothing_if_it_is_damaged() {
    let never = Duration::from_secs(1 << 20);
    let cluster =
        with_checkpoints(Settings { scrub_interval: never, chunk_bytes: 128, ..Settings::small() }, 3).await;
    let disk = cluster.kill(1);
    let files = disk.files().into_iter().filter(|(path, _)| path.starts_with(&folder(&cluster, 0)));
    let (path, length) = files.max_by_key(|&(_, length)| length).unwrap();
    assert!(length > 8 * 128, "a smaller replica is hashed before it opens");
    disk.flip_bit(&path, 0);
    cluster.hold(1, [2, 3], Copy);
    cluster.start(1, disk);
    sleep(Duration::from_secs(10)).await;
    let reported =
        || cluster.collection("cases").shards[0].holder(tideline_model::NodeId(1)).unwrap().durable;
    assert_eq!((refusal(&cluster, 1).await, reported()), (ErrorCode::ShardRejoining, None));
    cluster.release(1, [2, 3], Copy);
    cluster.check().await;
    cluster.start(1, cluster.kill(1));
    cluster.check().await;
    until("the sound copy has been hashed", || reported().is_some()).await;
}

/// An operator may lose another disk as soon as this node is ready. Tiny steps make the hashing take a while.
#[tokio::test(start_paused = true)]
async fn a_node_is_never_ready_on_files_that_were_damaged_before_its_start() {
    let never = Duration::from_secs(1 << 20);
    let cluster =
        with_checkpoints(Settings { scrub_interval: never, chunk_bytes: 1, ..Settings::small() }, 3).await;
    let disk = cluster.kill(1);
    let files = disk.files().into_iter().filter(|(path, _)| path.starts_with(&folder(&cluster, 0)));
    disk.flip_bit(&files.max_by_key(|&(_, length)| length).unwrap().0, 0);
    cluster.hold(1, [2, 3], Copy);
    cluster.start(1, disk);
    let (node, mut has_served) = (cluster.node(1), false);
    for _ in 0..10_000 {
        let replicas = node.replication.replicas.status().replicas;
        has_served |= !replicas.is_empty() && replicas.iter().all(|it| it.phase == ReplicaPhase::Serving);
        assert!(!node.replication.replicas.is_ready());
        sleep(Duration::from_millis(1)).await;
    }
    assert!(has_served, "searches don't wait for the hashing");
}

/// The periodic scrub takes steps of the same pass as the hashing after a start, and sometimes the last.
#[tokio::test(start_paused = true)]
async fn checkpoints_are_reported_whichever_task_ends_the_hashing() {
    let settings =
        Settings { scrub_interval: Duration::from_millis(50), chunk_bytes: 1, ..Settings::small() };
    let cluster = with_checkpoints(Settings { scrub_bytes_per_second: u64::MAX, ..settings }, 3).await;
    for _ in 0..30 {
        cluster.replace_disk(1, cluster.node(1).disk.copy()).await;
        let has_reported = |shard: usize| {
            cluster.collection("cases").shards[shard].replicas.iter().all(|holder| holder.durable.is_some())
        };
        until("the node has reported its checkpoints", || has_reported(0) && has_reported(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn damage_that_a_question_about_purges_meets_is_repaired() {
    let never = Duration::from_secs(1 << 20);
    let mut cluster = with_checkpoints(Settings { scrub_interval: never, ..Settings::small() }, 3).await;
    let changes = (0..10).map(|id| Change::Purge(format!("d{id}").into())).collect();
    let needs = cluster.try_write(Write::new(changes), None).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    let node = cluster.node(1);
    for (path, length) in node.disk.files().into_iter().filter(|(path, _)| path.ends_with(".segment")) {
        (0..length).step_by(16).for_each(|byte| node.disk.flip_bit(&path, 8 * byte));
    }
    node.disk.set_cache(SimulatedCache { hit_rate: 0.0, ..SimulatedCache::default() });
    #[derive(serde::Serialize)]
    enum Request {
        AllPurges { shard: ShardRef, needs: Snapshot, after: Snapshot },
    }
    let request = Request::AllPurges { shard: cluster.shard(0), needs, after: Snapshot(0) };
    let reply = node.replication.handle(NodeId(2), encode(&request)).await.unwrap();
    let purges: Result<BTreeMap<DocId, Snapshot>> = decode(&reply).unwrap();
    assert_eq!(purges.unwrap_err().code, ErrorCode::CorruptData);
    cluster.hold(1, [2, 3], Copy);
    cluster.await_phase(1, |phase| *phase != ReplicaPhase::Serving).await;
    cluster.release(1, [2, 3], Copy);
    cluster.await_ready().await;
}
