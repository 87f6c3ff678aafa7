//! Replicas that have saved writes which a forced log lacks, when no peer has a copy without them.

use std::sync::Arc;
use std::time::Duration;

use tideline_model::{
    AttributeKind, Change, DocId, Document, Edit, ErrorCode, Operation, Patch, Value, Version, VersionRange,
    Write,
};
use tideline_replication::{ReplicaPhase, Settings};
use tideline_runtime::{Disk, MemoryDisk};
use tideline_state::{Backlog, Command};
use tideline_transport::Service;
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, VOTER, until};
use crate::unexplained::{assert_kept, contents};

/// A rebuild takes many pages and several checkpoints.
async fn cluster() -> Cluster {
    cluster_of(VersionRange::SUPPORTED).await
}

async fn cluster_of(versions: VersionRange) -> Cluster {
    let checkpoint_after = Backlog { writes: 3, bytes: 16 << 10 };
    let mut cluster =
        Cluster::of_versions(versions, Settings { checkpoint_after, ..Settings::small() }, 3).await;
    cluster.write(28).await;
    cluster.await_collection_of_parts().await;
    cluster.write(2).await;
    cluster
}

/// Makes a write that every replica saves, and stops all nodes. Returns the disks of the replicas, and starts the
/// voter on a log without that write.
async fn lose(cluster: &mut Cluster, write: Write) -> [MemoryDisk; 3] {
    let old_log = cluster.node(VOTER).disk.copy();
    let number = cluster.try_write(write, None).await.unwrap();
    cluster.history.remove(&number);
    cluster.await_collection_of_parts().await;
    sleep(Duration::from_secs(5)).await;
    let marks = cluster.node(VOTER).marks.copy();
    // A loss of power could bring back files that merges have replaced, and that a start rightly deletes.
    let disks = [1, 2, 3].map(|node| cluster.node(node).disk.copy());
    (1..=VOTER).for_each(|node| _ = cluster.kill(node));
    cluster.start_with_marks(VOTER, old_log, marks);
    disks
}

async fn force(cluster: &Cluster) {
    sleep(Duration::from_secs(5)).await;
    cluster.node(VOTER).log.force_recovery();
    until("the voter goes on", || cluster.node(VOTER).log.is_ready()).await;
    cluster.start(SPARE, MemoryDisk::default());
}

fn given_up() -> Write {
    let document =
        |id: u32| Document { id: format!("d{id}").into(), text: "lost".into(), ..Document::default() };
    Write::new((0..10).map(document).map(Change::Upsert).collect())
}

fn start_with_empty_peers(cluster: &Cluster, disk: &MemoryDisk) {
    cluster.start(1, disk.clone());
    [2, 3].into_iter().for_each(|node| cluster.start(node, MemoryDisk::default()));
}

#[tokio::test(start_paused = true)]
async fn the_last_replica_serves_the_writes_of_a_forced_log_and_keeps_the_later_ones() {
    let mut cluster = cluster().await;
    let chains = cluster.view(1, 0).await.unwrap().chains(Default::default(), 100).unwrap();
    let [disk, ..] = lose(&mut cluster, given_up()).await;
    let segments = contents(&disk, ".segment");
    force(&cluster).await;
    start_with_empty_peers(&cluster, &disk);
    cluster.check().await;
    assert_eq!(cluster.view(1, 0).await.unwrap().chains(Default::default(), 100).unwrap(), chains);
    assert_kept(&disk, &segments);
    cluster.write(5).await;
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn replicas_that_are_all_ahead_of_a_forced_log_serve_again() {
    let mut cluster = cluster().await;
    let disks = lose(&mut cluster, given_up()).await;
    force(&cluster).await;
    (1..).zip(disks).for_each(|(node, disk)| cluster.start(node, disk));
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_rebuilt_replica_needs_neither_its_peers_nor_the_kept_files() {
    let mut cluster = cluster().await;
    let [disk, ..] = lose(&mut cluster, given_up()).await;
    force(&cluster).await;
    cluster.start(1, disk.clone());
    cluster.await_ready().await;
    let disk = cluster.kill(1);
    disk.files().iter().filter(|it| it.0.contains(".kept")).for_each(|it| disk.remove(&it.0).unwrap());
    start_with_empty_peers(&cluster, &disk);
    cluster.check().await;
}

/// A force has lost a write that nodes 1 to 3 have, and one of its documents has been purged since.
#[tokio::test(start_paused = true)]
async fn a_purge_reaches_the_files_that_are_kept_after_a_force() {
    let mut cluster = cluster().await;
    let old_log = cluster.node(VOTER).disk.copy();
    cluster.try_write(given_up(), None).await.unwrap();
    sleep(Duration::from_millis(50)).await;
    let marks = cluster.node(VOTER).marks.copy();
    let disks = [1, 2, 3].map(|node| cluster.node(node).disk.copy());
    (1..=VOTER).for_each(|node| _ = cluster.kill(node));
    cluster.start_with_marks(VOTER, old_log, marks);
    force(&cluster).await;
    (1..).zip(disks.clone()).for_each(|(node, disk)| cluster.start(node, disk));
    cluster.await_ready().await;
    cluster.try_write(Write::new(vec![Change::Purge("d1".into())]), None).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    let erasing = cluster.node(VOTER).log.cluster_state().erasing(&cluster.collection("cases"));
    assert!(erasing.is_empty(), "the kept files are still to be erased");
    assert!(disks.iter().all(|disk| !contents(disk, ".kept").is_empty()));
}

/// The peers confirm the new writes while they are waiting for node 1.
#[tokio::test(start_paused = true)]
async fn a_replica_is_rebuilt_although_the_forced_log_has_gone_on() {
    // From version 6 on, a shard takes no writes while none of its replicas serves.
    let mut cluster = cluster_of(VersionRange { newest: Version::V5, ..VersionRange::SUPPORTED }).await;
    let [disk, ..] = lose(&mut cluster, given_up()).await;
    force(&cluster).await;
    [2, 3].into_iter().for_each(|node| cluster.start(node, MemoryDisk::default()));
    sleep(Duration::from_secs(5)).await;
    cluster.write(20).await;
    cluster.start(1, disk);
    cluster.check().await;
}

/// Nothing moves the log between the two, so both would get the same name.
#[tokio::test(start_paused = true)]
async fn a_replica_is_set_aside_although_another_was_at_the_same_position() {
    let mut cluster = cluster().await;
    let [disk, ..] = lose(&mut cluster, given_up()).await;
    force(&cluster).await;
    let (id, position) =
        (cluster.collection("cases").id, cluster.node(VOTER).log.cluster_state().position().0);
    let earlier =
        Vec::from_iter((position..position + 100).map(|tag| format!("shards/{id}-0.{tag}.kept/manifest")));
    earlier.iter().for_each(|path| disk.replace(path, b"earlier").unwrap());
    start_with_empty_peers(&cluster, &disk);
    cluster.check().await;
    assert!(earlier.iter().all(|path| disk.read(path).unwrap().unwrap() == b"earlier"[..]));
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_goes_on_after_full_disks_and_losses_of_power() {
    let mut cluster = cluster().await;
    let [mut disk, ..] = lose(&mut cluster, given_up()).await;
    let segments = contents(&disk, ".segment");
    force(&cluster).await;
    disk.set_capacity(Some(disk.used_bytes() + 10_000));
    start_with_empty_peers(&cluster, &disk);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.view(2, 0).await.err().map(|it| it.code), Some(ErrorCode::ShardRejoining));
    for milliseconds in (0..300).step_by(10) {
        disk = cluster.kill(1);
        disk.set_capacity(None);
        cluster.start(1, disk.clone());
        sleep(Duration::from_millis(milliseconds)).await;
    }
    cluster.check().await;
    assert_kept(&disk, &segments);
}

#[tokio::test(start_paused = true)]
async fn what_a_lost_purge_has_erased_is_refused_until_the_purge_is_repeated() {
    let mut cluster = cluster().await;
    let id = DocId::from("d30");
    let purge = Write::new(vec![Change::Purge(id.clone())]);
    let [disk, ..] = lose(&mut cluster, purge.clone()).await;
    force(&cluster).await;
    start_with_empty_peers(&cluster, &disk);
    cluster.await_ready().await;
    let view = cluster.view(1, id.shard(2).0).await.unwrap();
    assert_eq!(view.segments().err().map(|it| it.code), Some(ErrorCode::SnapshotPurged));
    cluster.try_write(purge, None).await.unwrap();
    cluster.view(1, id.shard(2).0).await.unwrap().segments().unwrap();
}

#[tokio::test(start_paused = true)]
async fn no_write_is_given_up_without_a_force_even_if_there_was_an_earlier_one() {
    let mut cluster = Cluster::new().await;
    cluster.write(2).await;
    let [disk, ..] = lose(&mut cluster, given_up()).await;
    force(&cluster).await;
    start_with_empty_peers(&cluster, &disk);
    cluster.check().await;
    let disk = go_back_without_a_force(&mut cluster).await;
    assert_refuses(&cluster, &disk).await;
}

/// Returns the disk of node 1, which has saved an acknowledged write that the log no longer has.
async fn go_back_without_a_force(cluster: &mut Cluster) -> MemoryDisk {
    let old_log = cluster.node(VOTER).disk.copy();
    let [disk, ..] = lose(cluster, given_up()).await;
    cluster.kill(VOTER);
    cluster.start(VOTER, old_log);
    cluster.start(SPARE, MemoryDisk::default());
    disk
}

async fn assert_refuses(cluster: &Cluster, disk: &MemoryDisk) {
    start_with_empty_peers(cluster, disk);
    let is_lost = || {
        cluster
            .node(1)
            .replication
            .replicas
            .status()
            .replicas
            .iter()
            .any(|it| matches!(it.phase, ReplicaPhase::Lost(_)))
    };
    let objects = || cluster.node(VOTER).log.waiting_for().is_some_and(|it| it.contains("the log has lost"));
    until("the node objects, or finds its replica lost", || objects() || is_lost()).await;
    sleep(Duration::from_secs(30)).await;
    assert!(cluster.view(1, 0).await.is_err() && cluster.view(1, 1).await.is_err());
}

async fn rebuilt_after_a_force() -> Cluster {
    let mut cluster = cluster().await;
    let [disk, ..] = lose(&mut cluster, given_up()).await;
    force(&cluster).await;
    start_with_empty_peers(&cluster, &disk);
    cluster.check().await;
    cluster
}

fn folders(cluster: &Cluster) -> [String; 2] {
    [0, 1].map(|shard| format!("shards/{}-{shard}", cluster.shard(shard).collection))
}

/// Release 0.4.0 takes only the first mark off a replica that matches the log. A crash can leave the same.
#[tokio::test(start_paused = true)]
async fn a_mark_that_an_earlier_force_left_on_a_serving_replica_gives_up_no_write() {
    for is_noticed_at_start in [true, false] {
        let mut cluster = rebuilt_after_a_force().await;
        for folder in folders(&cluster) {
            cluster.node(1).disk.create(&format!("{folder}/forced")).unwrap();
        }
        let disk = go_back_without_a_force(&mut cluster).await;
        if !is_noticed_at_start {
            disk.remove("followed").unwrap();
        }
        assert_refuses(&cluster, &disk).await;
    }
}

/// The replicas are gone, as they are after a move that the log has lost too.
#[tokio::test(start_paused = true)]
async fn files_that_were_kept_at_an_earlier_force_do_not_stand_in_for_later_ones() {
    let mut cluster = rebuilt_after_a_force().await;
    let folders = folders(&cluster);
    let disk = go_back_without_a_force(&mut cluster).await;
    folders.iter().for_each(|folder| disk.remove(folder).unwrap());
    assert_refuses(&cluster, &disk).await;
}

/// A real disk refuses to make a mark in a file, and the node would then never register.
#[tokio::test(start_paused = true)]
async fn a_file_that_an_operator_has_named_after_a_replica_is_not_taken_for_its_folder() {
    let mut cluster = cluster().await;
    let packed = format!("{}.tar", folders(&cluster)[0]);
    let [disk, ..] = lose(&mut cluster, given_up()).await;
    disk.create(&packed).unwrap();
    force(&cluster).await;
    start_with_empty_peers(&cluster, &disk);
    cluster.check().await;
    assert_eq!(disk.list(&packed).unwrap(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_keeps_patches_and_purges_as_they_were() {
    let mut cluster = cluster().await;
    let attributes = [("note".to_owned(), AttributeKind::Keyword)].into();
    cluster.commit(Command::AddAttributes { collection: cluster.collection("cases").id, attributes }).await;
    let ids = |range: std::ops::Range<u32>| range.map(|id| DocId::from(format!("d{id}")));
    let patches = |round: u32| {
        let set = Operation::Set(Value::Keyword(format!("note {round}")));
        let edit = Arc::new(Edit::new([("note".to_owned(), set)].into()));
        Write::new(ids(0..70).map(|id| Change::Patch(Patch::new(id, edit.clone()))).collect())
    };
    for round in 0..60 {
        cluster.try_write(patches(round), None).await.unwrap();
        if round % 20 == 10 {
            let changes = ids(round..round + 25).step_by(4).map(Change::Purge).collect();
            cluster.try_write(Write::new(changes), None).await.unwrap();
            cluster.write(2).await;
        }
    }
    let read = async |cluster: &Cluster, shard| {
        let view = cluster.view(1, shard).await.unwrap();
        let page = view.history(Default::default(), usize::MAX).unwrap();
        view.segments().unwrap();
        (page.writes, page.purged, view.chains(Default::default(), 1000).unwrap())
    };
    cluster.await_collection_of_parts().await;
    cluster.await_ready().await;
    let before = [read(&cluster, 0).await, read(&cluster, 1).await];
    let [disk, ..] = lose(&mut cluster, patches(99)).await;
    force(&cluster).await;
    start_with_empty_peers(&cluster, &disk);
    cluster.await_ready().await;
    assert_eq!([read(&cluster, 0).await, read(&cluster, 1).await], before);
}

/// The log has trimmed nothing, so node 1 first takes the empty checkpoint of a peer in place of its own files.
#[tokio::test(start_paused = true)]
async fn a_replica_is_rebuilt_from_files_that_have_made_way_for_a_copy() {
    let mut cluster = Cluster::new().await;
    cluster.write(2).await;
    let [disk, ..] = lose(&mut cluster, given_up()).await;
    force(&cluster).await;
    start_with_empty_peers(&cluster, &disk);
    cluster.check().await;
}

/// Nodes 1 and 2 first wait for node 3. Its answer reaches both at once, so both set their files aside together.
#[tokio::test(start_paused = true)]
async fn replicas_that_begin_to_rebuild_together_after_a_lost_purge_do_not_wait_for_each_other() {
    let mut cluster = cluster().await;
    let id = DocId::from("d30");
    let purge = Write::new(vec![Change::Purge(id.clone())]);
    let [first, second, _] = lose(&mut cluster, purge.clone()).await;
    let disks = [first, second];
    let segments = disks.each_ref().map(|disk| contents(disk, ".segment"));
    force(&cluster).await;
    (1..).zip(&disks).for_each(|(node, disk)| cluster.start(node, disk.clone()));
    sleep(Duration::from_secs(10)).await;
    [1, 2].into_iter().for_each(|node| cluster.hold(node, [3], Service::Copy));
    cluster.start(3, MemoryDisk::default());
    sleep(Duration::from_millis(1500)).await;
    [1, 2].into_iter().for_each(|node| cluster.release(node, [3], Service::Copy));
    cluster.await_ready().await;
    disks.iter().zip(&segments).for_each(|(disk, segments)| assert_kept(disk, segments));
    cluster.try_write(purge, None).await.unwrap();
    for node in 1..=3 {
        cluster.view(node, id.shard(2).0).await.unwrap().segments().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_is_rebuilt_from_files_that_could_not_be_read_at_first() {
    let mut cluster = cluster().await;
    let [disk, ..] = lose(&mut cluster, given_up()).await;
    force(&cluster).await;
    let set_unreadable = |offset| {
        let files = disk.files().into_iter().filter(|(path, _)| path.ends_with(".segment"));
        files.for_each(|(path, _)| disk.set_unreadable(&path, offset));
    };
    set_unreadable(Some(0));
    start_with_empty_peers(&cluster, &disk);
    cluster.await_phase(1, |phase| matches!(phase, ReplicaPhase::Lost(_))).await;
    sleep(Duration::from_secs(5)).await;
    set_unreadable(None);
    cluster.check().await;
}
