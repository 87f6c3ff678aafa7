//! Nodes that meet a log which has lost, or never had, what is on their disks.

use std::time::Duration;

use tideline_model::{Change, NodeId, Write};
use tideline_replication::{ReplicaPhase, Settings};
use tideline_runtime::{Disk, MemoryDisk};
use tideline_state::Command;
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, VOTER, until};

async fn with_checkpoints() -> Cluster {
    let mut cluster = Cluster::new().await;
    cluster.write(20).await;
    cluster.await_collection_of_parts().await;
    sleep(Duration::from_secs(10)).await;
    cluster
}

/// The content of every file whose path contains `pattern`.
pub fn contents(disk: &MemoryDisk, pattern: &str) -> Vec<bytes::Bytes> {
    let files = disk.files().into_iter().filter(|(path, _)| path.contains(pattern));
    files.map(|(path, _)| disk.read(&path).unwrap().unwrap()).collect()
}

pub fn assert_kept(disk: &MemoryDisk, earlier: &[bytes::Bytes]) {
    let now = contents(disk, "");
    assert!(!earlier.is_empty() && earlier.iter().all(|file| now.contains(file)), "files were deleted");
}

/// Stops all nodes, and starts them again with the voter on another disk.
pub async fn restart_with_log(cluster: &Cluster, log: MemoryDisk) {
    let disks = [1, 2, 3, SPARE].map(|node| (node, cluster.kill(node)));
    cluster.kill(VOTER);
    cluster.start(VOTER, log);
    disks.into_iter().for_each(|(node, disk)| cluster.start(node, disk));
    sleep(Duration::from_secs(20)).await;
}

/// Like [`restart_with_log`], and then forces a recovery if a node has noted a commit that this log lacks.
pub async fn go_on_with_log(cluster: &Cluster, log: MemoryDisk) {
    restart_with_log(cluster, log).await;
    if cluster.node(VOTER).log.read_index().await.is_err() {
        force(cluster).await;
    }
}

pub async fn force(cluster: &Cluster) {
    cluster.node(VOTER).log.force_recovery();
    sleep(Duration::from_secs(20)).await;
    // Every node that ran through a force must start again.
    restart_with_log(cluster, cluster.node(VOTER).disk.copy()).await;
}

#[tokio::test(start_paused = true)]
async fn replicas_and_parts_outlast_an_empty_log_and_serve_again_under_their_own() {
    let checkpoint_age = Duration::from_secs(3600);
    let mut cluster = Cluster::with(Settings { checkpoint_age, ..Settings::small() }, 3).await;
    cluster.write(4).await;
    cluster.await_collection_of_parts().await;
    cluster.write(1).await;
    sleep(Duration::from_secs(2)).await;
    let own_log = cluster.node(VOTER).disk.copy();
    let [segments, parts] = [".segment", "parts/"].map(|it| contents(&cluster.node(1).disk, it));
    for _ in 0..2 {
        restart_with_log(&cluster, MemoryDisk::default()).await;
        assert_kept(&cluster.node(1).disk, &segments);
        assert_kept(&cluster.node(1).disk, &parts);
    }
    restart_with_log(&cluster, own_log).await;
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_moved_in_a_lost_stretch_of_the_log_is_kept() {
    let cluster = with_checkpoints().await;
    let old_log = cluster.node(VOTER).disk.copy();
    let placed_at = cluster.collection("cases").shards[0].placed_at;
    let shard = cluster.shard(0);
    cluster.open_spare().await;
    cluster.commit(Command::MoveReplica { shard, placed_at, from: NodeId(1), to: NodeId(SPARE) }).await;
    until("the move ends", || cluster.collection("cases").shards[0].moving.is_none()).await;
    sleep(Duration::from_secs(5)).await;
    let segments = contents(&cluster.node(SPARE).disk, ".segment");
    go_on_with_log(&cluster, old_log).await;
    cluster.start(SPARE, cluster.kill(SPARE));
    sleep(Duration::from_secs(5)).await;
    assert_kept(&cluster.node(SPARE).disk, &segments);
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_of_another_history_is_set_aside_and_reached_by_a_purge() {
    let mut other = Cluster::new().await;
    other.write(30).await;
    sleep(Duration::from_secs(20)).await;
    let disk = other.node(1).disk.copy();
    let segments = contents(&disk, ".segment");
    let mut cluster = with_checkpoints().await;
    assert_eq!(cluster.shard(0), other.shard(0), "the same numbers stand for other things");
    // Without this file, only the hash chain shows that the replicas are of another history.
    disk.remove("followed").unwrap();
    cluster.replace_disk(1, disk.clone()).await;
    cluster.check().await;
    assert_kept(&disk, &segments);

    cluster.try_write(Write::new(vec![Change::Purge("d1".into())]), None).await.unwrap();
    let erasing = || cluster.node(VOTER).log.cluster_state().erasing(&cluster.collection("cases"));
    sleep(Duration::from_secs(20)).await;
    assert_eq!(erasing(), [].into());
    assert!(
        !contents(&disk, ".kept").is_empty() && segments.iter().any(|it| !contents(&disk, "").contains(it))
    );
    assert!(
        cluster
            .node(1)
            .replication
            .replicas
            .status()
            .replicas
            .iter()
            .all(|it| it.phase == ReplicaPhase::Serving)
    );
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_still_gives_up_a_collection_that_was_dropped() {
    let cluster = with_checkpoints().await;
    let old = cluster.node(1).disk.copy();
    for _ in 0..3 {
        cluster.replace_disk(1, cluster.node(1).disk.copy()).await;
    }
    cluster.commit(Command::DropCollection(cluster.collection("cases").id)).await;
    cluster.replace_disk(1, old.clone()).await;
    until("all is deleted", || contents(&old, "/").is_empty()).await;
}

#[tokio::test(start_paused = true)]
async fn deleting_kept_parts_loses_no_write_that_the_log_has() {
    let checkpoint_age = Duration::from_secs(3600);
    let mut cluster = Cluster::with(Settings { checkpoint_age, ..Settings::small() }, 3).await;
    cluster.write(1).await;
    sleep(Duration::from_secs(2)).await;
    let old_log = cluster.node(VOTER).disk.copy();
    restart_with_log(&cluster, old_log.copy()).await;
    // This log has the write, but has lost the nodes' last start, so they set their parts aside.
    go_on_with_log(&cluster, old_log).await;
    for node in [1, 2, 3] {
        let disk = cluster.node(node).disk.clone();
        let kept: Vec<_> = disk.files().into_iter().filter(|(path, _)| path.contains(".kept")).collect();
        assert!(!kept.is_empty());
        kept.iter().for_each(|(path, _)| disk.remove(path).unwrap());
        disk.sync_folder("parts").unwrap();
    }
    restart_with_log(&cluster, cluster.node(VOTER).disk.copy()).await;
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_disk_from_very_many_starts_ago_still_gives_up_what_was_purged() {
    let mut cluster = with_checkpoints().await;
    let old = cluster.node(1).disk.copy();
    let segments = contents(&old, ".segment");
    for _ in 0..70 {
        cluster.replace_disk(1, cluster.node(1).disk.copy()).await;
    }
    let purges = (0..60).map(|number| Change::Purge(format!("d{number}").into())).collect();
    cluster.try_write(Write::new(purges), None).await.unwrap();
    cluster.await_collection_of_parts().await;
    cluster.replace_disk(1, old.clone()).await;
    sleep(Duration::from_secs(20)).await;
    assert!(contents(&old, "").iter().all(|file| !segments.contains(file)), "purged content is kept");
    assert_eq!(cluster.node(VOTER).log.cluster_state().erasing(&cluster.collection("cases")), [].into());
}

/// The next leader's first entry is no command, so its leader epoch begins only after the position of the
/// registration.
#[tokio::test(start_paused = true)]
async fn a_log_that_ends_just_before_a_registration_explains_nothing_of_that_start() {
    let checkpoint_age = Duration::from_secs(3600);
    let mut cluster = Cluster::with(Settings { checkpoint_age, ..Settings::small() }, 3).await;
    sleep(Duration::from_secs(10)).await;
    let old_log = cluster.node(VOTER).disk.copy();
    cluster.replace_disk(1, cluster.node(1).disk.copy()).await;
    cluster.write(1).await;
    sleep(Duration::from_secs(2)).await;
    let parts = contents(&cluster.node(1).disk, "parts/");
    restart_with_log(&cluster, old_log).await;
    assert_kept(&cluster.node(1).disk, &parts);
}

/// Node 1 takes a write, which the log then loses. The node runs on an empty disk, and then on its own again.
async fn lose_a_write_and_return_later(is_start_lost: bool) {
    let checkpoint_age = Duration::from_secs(3600);
    let mut cluster = Cluster::with(Settings { checkpoint_age, ..Settings::small() }, 3).await;
    sleep(Duration::from_secs(10)).await;
    let old_log = cluster.node(VOTER).disk.copy();
    if is_start_lost {
        cluster.replace_disk(1, cluster.node(1).disk.copy()).await;
    }
    cluster.write(1).await;
    sleep(Duration::from_secs(2)).await;
    let own = cluster.node(1).disk.copy();
    let parts = contents(&own, "parts/");
    cluster.replace_disk(1, MemoryDisk::default()).await;
    restart_with_log(&cluster, old_log).await;
    cluster.kill(1);
    cluster.start(1, own.clone());
    sleep(Duration::from_secs(20)).await;
    assert_kept(&own, &parts);
    force(&cluster).await;
    cluster.await_ready().await;
    assert_kept(&cluster.node(1).disk, &parts);
}

#[tokio::test(start_paused = true)]
async fn a_later_start_on_another_disk_explains_nothing_of_a_start_that_the_log_has_lost() {
    lose_a_write_and_return_later(true).await;
}

#[tokio::test(start_paused = true)]
async fn a_log_that_knows_the_start_but_went_on_in_another_leader_epoch_explains_nothing() {
    lose_a_write_and_return_later(false).await;
}

/// The log and the marks lose nothing but a write, which was acknowledged `age` before all nodes stopped.
async fn lose_the_last_write(age: Duration) {
    let checkpoint_age = Duration::from_secs(3600);
    let mut cluster = Cluster::with(Settings { checkpoint_age, ..Settings::small() }, 3).await;
    sleep(Duration::from_millis(2500)).await;
    let old_log = cluster.node(VOTER).disk.copy();
    cluster.write(1).await;
    sleep(age).await;
    let parts = contents(&cluster.node(1).disk, "parts/");
    assert!(!parts.is_empty(), "the node has stored nothing");
    restart_with_log(&cluster, old_log).await;
    assert_kept(&cluster.node(1).disk, &parts);
}

#[tokio::test(start_paused = true)]
async fn a_write_that_the_log_has_lost_is_kept_if_it_was_a_second_old() {
    lose_the_last_write(Duration::from_millis(1100)).await;
}

#[tokio::test(start_paused = true)]
async fn a_write_that_the_log_has_lost_is_kept_however_new_it_was() {
    lose_the_last_write(Duration::from_millis(100)).await;
}
