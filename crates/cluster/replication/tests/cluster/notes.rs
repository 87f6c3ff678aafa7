//! Commit notes: no write is acknowledged without them, and they stay on a majority of its shard's replicas.

use std::time::Duration;

use tideline_consensus::LocalReplicas;
use tideline_model::{DocId, ErrorCode, NodeId, Snapshot, Write};
use tideline_replication::{IdempotencyKey, Settings};
use tideline_runtime::{Disk, DiskFault, MemoryDisk};
use tideline_state::{Backlog, Command};
use tideline_transport::Service;
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, VOTER, until};
use crate::salvage::{acknowledged, disks, salvage, upsert, write};
use crate::unexplained::{force, go_on_with_log, restart_with_log};

/// No write reaches a checkpoint, unless a move needs that.
async fn cluster() -> Cluster {
    let (checkpoint_age, checkpoint_after) =
        (Duration::from_secs(3600), Backlog { writes: 1000, bytes: 1 << 30 });
    Cluster::with(Settings { checkpoint_age, checkpoint_after, ..Settings::small() }, 3).await
}

fn one(id: &str) -> Write {
    Write::new(vec![upsert(id, "text")])
}

/// How many of the replicas' disks give all the acknowledged documents by themselves, after a loss of power.
fn complete_disks(cluster: &Cluster) -> usize {
    let disks = [1, 2, 3, SPARE].map(|node| cluster.node(node).disk.after_power_loss(0));
    let expected = acknowledged(cluster);
    let has_all = |disk: &MemoryDisk| {
        let found = salvage(std::slice::from_ref(disk)).0;
        expected.iter().all(|(id, document)| found.get(id) == Some(document))
    };
    disks.into_iter().filter(has_all).count()
}

#[tokio::test(start_paused = true)]
async fn a_write_is_acknowledged_only_once_a_majority_has_noted_it_however_often_it_is_sent() {
    let mut cluster = cluster().await;
    cluster.lose_notes_for([1, 2]);
    for _ in 0..2 {
        let error = cluster.try_write(one("a"), Some("key")).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::OutcomeUnknown, "{error}");
    }
    let committed = cluster.collection("cases").last_write;
    cluster.lose_notes_for([1]);
    assert_eq!(cluster.try_write(one("a"), Some("key")).await, Ok(committed));
    assert_eq!(complete_disks(&cluster), 2);
}

#[tokio::test(start_paused = true)]
async fn a_resend_that_stores_nothing_waits_for_the_notes_too() {
    let mut cluster = cluster().await;
    let coordinator = cluster.node(SPARE).replication.clone();
    let key = IdempotencyKey::for_request("key", Default::default());
    cluster.lose_notes_for([1, 2, 3]);
    coordinator.writer.write_if("cases", one("a"), Some(key), &Default::default()).await.unwrap_err();
    let answer = coordinator.writer.first_answer("cases", key).await.unwrap();
    assert_eq!(answer.map_err(|error| error.code), Err(ErrorCode::OutcomeUnknown));
    cluster.lose_notes_for([]);
    cluster.history.insert(coordinator.writer.first_answer("cases", key).await.unwrap().unwrap(), one("a"));
    assert!(complete_disks(&cluster) >= 2);
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_has_missed_notes_gets_them_all_before_it_counts() {
    let mut cluster = cluster().await;
    cluster.lose_notes_for([1]);
    write(&mut cluster, (0..100).map(|round| upsert(&format!("d{round}"), ""))).await;
    cluster.lose_notes_for([2]);
    cluster.write(1).await;
    assert_eq!(salvage(&[cluster.node(1).disk.after_power_loss(0)]), (acknowledged(&cluster), vec![]));
}

#[tokio::test(start_paused = true)]
async fn a_note_counts_only_beside_its_part() {
    let mut cluster = cluster().await;
    cluster.lose_stores_for([3]);
    cluster.lose_notes_for([1]);
    cluster.hold(3, [1, 2], Service::Replication);
    let error = cluster.try_write(one("a"), None).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::OutcomeUnknown, "{error}");
    // The replica fetches the part that it has missed.
    cluster.release(3, [1, 2], Service::Replication);
    sleep(Duration::from_secs(2)).await;
    cluster.try_write(one("b"), None).await.unwrap();
    assert_eq!(
        salvage(&[cluster.node(3).disk.after_power_loss(0)]).0.get(&"b".into()).map(|it| &*it.text),
        Some("text")
    );
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_lost_its_disk_is_ready_only_with_the_notes() {
    let mut cluster = cluster().await;
    cluster.write(2).await;
    for node in [1, 2, 3] {
        cluster.replace_disk(node, MemoryDisk::default()).await;
        assert_eq!(complete_disks(&cluster), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn a_note_may_use_the_reserve_of_a_disk_that_refuses_parts() {
    let mut cluster = cluster().await;
    cluster.lose_notes_for([1, 2, 3]);
    cluster.try_write(one("a"), Some("key")).await.unwrap_err();
    cluster.lose_notes_for([]);
    let disks = [1, 2, 3].map(|node| cluster.node(node).disk.clone());
    disks.iter().for_each(|disk| disk.set_capacity(Some(disk.used_bytes() + 10_000)));
    assert_eq!(cluster.try_write(one("b"), None).await.unwrap_err().code, ErrorCode::DiskFull);
    cluster.try_write(one("a"), Some("key")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_log_that_has_lost_a_noted_commit_serves_nothing_until_it_is_forced() {
    let mut cluster = cluster().await;
    sleep(Duration::from_secs(2)).await;
    let old_log = cluster.node(VOTER).disk.copy();
    let number = cluster.try_write(one("a"), None).await.unwrap();
    let newest = |node| cluster.node(node).replication.newest_note().unwrap().moment.position;
    assert!([1, 2, 3].into_iter().filter(|&node| newest(node) == number).count() >= 2);
    restart_with_log(&cluster, old_log).await;
    for node in 1..=VOTER {
        let error = cluster.node(node).log.read_index().await.unwrap_err();
        assert!(error.message.contains("has seen changes that the log has lost"), "{error}");
    }
    assert_eq!(salvage(&disks(&cluster)).0, acknowledged(&cluster));
    force(&cluster).await;
    cluster.write(1).await;
    assert!(salvage(&disks(&cluster)).0.contains_key(&"a".into()));
}

/// The replicas hear nothing from the log between the write and its loss.
#[tokio::test(start_paused = true)]
async fn a_running_node_notices_that_the_log_has_lost_a_noted_commit() {
    let mut cluster = cluster().await;
    sleep(Duration::from_secs(2)).await;
    let old_log = cluster.node(VOTER).disk.copy();
    (1..=3).for_each(|node| cluster.hold(node, 1..=VOTER, Service::Log));
    sleep(Duration::from_secs(1)).await;
    cluster.try_write(one("a"), None).await.unwrap();
    [SPARE, VOTER].into_iter().for_each(|node| _ = cluster.kill(node));
    cluster.start(VOTER, old_log);
    cluster.start(SPARE, MemoryDisk::default());
    sleep(Duration::from_secs(5)).await;
    (1..=3).for_each(|node| cluster.release(node, 1..=VOTER, Service::Log));
    sleep(Duration::from_secs(30)).await;
    assert!(cluster.node(SPARE).log.read_index().await.is_err());
    assert_eq!(salvage(&disks(&cluster)).0, acknowledged(&cluster));
}

async fn move_replica(cluster: &Cluster, id: &str, from: u32, to: u32) {
    let (shard, [from, to]) = (cluster.shard(DocId::from(id).shard(2).0), [from, to].map(NodeId));
    let state = || cluster.collection("cases").shard(shard.shard).unwrap().clone();
    cluster.commit(Command::MoveReplica { shard, placed_at: state().placed_at, from, to }).await;
    until("the replica has moved", || state().holder(from).is_none()).await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_write_can_be_salvaged_after_all_replicas_of_its_shard_have_moved_and_a_month_has_passed() {
    let mut cluster = cluster().await;
    let old_log = cluster.node(VOTER).disk.copy();
    cluster.try_write(one("a"), None).await.unwrap();
    go_on_with_log(&cluster, old_log).await;
    cluster.open_spare().await;
    for (from, to) in [(1, SPARE), (2, 1), (3, 2)] {
        move_replica(&cluster, "a", from, to).await;
        sleep(Duration::from_secs(5)).await;
    }
    for _ in 0..31 * 24 * 6 {
        cluster.commit(Command::Tick(cluster.node(VOTER).log.cluster_state().ticks() + 1)).await;
    }
    let disk = cluster.node(1).disk.clone();
    disk.set_capacity(Some(disk.used_bytes()));
    sleep(Duration::from_secs(30)).await;
    assert_eq!(salvage(&[disk]).0, acknowledged(&cluster));
}

/// The write is then only in the new replica's checkpoint, of which the log knows nothing.
#[tokio::test(start_paused = true)]
async fn the_only_replica_outlasts_a_log_that_loses_its_move_at_once() {
    let mut cluster =
        Cluster::with(Settings { maintenance_interval: Duration::from_millis(10), ..Settings::small() }, 1)
            .await;
    cluster.try_write(one("a"), None).await.unwrap();
    cluster.open_spare().await;
    sleep(Duration::from_secs(5)).await;
    let old_log = cluster.node(VOTER).disk.copy();
    let from = cluster.collection("cases").shards[DocId::from("a").shard(2).0 as usize].replicas[0].node.0;
    move_replica(&cluster, "a", from, SPARE).await;
    restart_with_log(&cluster, old_log).await;
    assert_eq!(salvage(&[cluster.node(SPARE).disk.copy()]).0, acknowledged(&cluster));
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_fails_to_sync_confirms_no_note() {
    let mut cluster = cluster().await;
    cluster.lose_notes_for([1, 2, 3]);
    cluster.try_write(one("a"), Some("key")).await.unwrap_err();
    cluster.lose_notes_for([3]);
    cluster.node(1).disk.set_fault(DiskFault::FailingSync);
    let error = cluster.try_write(one("a"), Some("key")).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::OutcomeUnknown, "{error}");
    cluster.node(1).disk.set_fault(DiskFault::None);
    cluster.try_write(one("a"), Some("key")).await.unwrap();
    assert_eq!(complete_disks(&cluster), 2);
}

/// The restored writes keep the numbers of their archive, which are far beyond the log's position when it begins.
#[tokio::test(start_paused = true)]
async fn a_restored_batch_is_noted_with_the_moment_of_its_commit() {
    let cluster = cluster().await;
    let writes = vec![(Snapshot(1000), one("a")), (Snapshot(1001), one("b"))];
    let chain = cluster.begin_restore("restored", &writes).await;
    sleep(Duration::from_secs(2)).await;
    let old_log = cluster.node(VOTER).disk.copy();
    let coordinator = cluster.node(SPARE).replication.clone();
    cluster.lose_notes_for([1, 2]);
    for _ in 0..2 {
        let error = coordinator.writer.restore("restored", writes.clone(), chain).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::OutcomeUnknown, "{error}");
    }
    coordinator.writer.note_restored(cluster.collection("restored").id).await.unwrap_err();
    cluster.lose_notes_for([]);
    coordinator.writer.restore("restored", writes, chain).await.unwrap();
    go_on_with_log(&cluster, old_log).await;
    let (documents, damage) = salvage(&disks(&cluster));
    assert_eq!((Vec::from_iter(documents.into_keys()), damage), (vec!["a".into(), "b".into()], vec![]));
}

#[tokio::test(start_paused = true)]
async fn notes_go_with_their_parts_and_restarts_keep_neither() {
    let mut cluster = Cluster::new().await;
    for _ in 0..5 {
        cluster.write(10).await;
        restart_with_log(&cluster, cluster.node(VOTER).disk.copy()).await;
    }
    cluster.await_collection_of_parts().await;
    assert!(disks(&cluster).iter().all(|disk| disk.list("parts").unwrap().is_empty()));
    assert!(cluster.node(VOTER).log.cluster_state().nodes().all(|node| !node.keeps_unexplained));
}

/// Each call that is being answered has a task, and holds its notes in memory.
#[tokio::test(start_paused = true)]
async fn notes_do_not_pile_up_behind_a_disk_that_hangs() {
    let mut cluster = Cluster::with(Settings { memory_bytes: 1 << 20, ..Settings::small() }, 3).await;
    let tasks = || tokio::runtime::Handle::current().metrics().num_alive_tasks();
    cluster.write(1).await;
    cluster.node(1).env.take_threads(true);
    // Every write then waits for the notes of node 1, and sends it all that it lacks.
    cluster.lose_notes_for([2]);
    let mut counts = Vec::new();
    for _ in 0..100 {
        assert_eq!(cluster.try_write(one("a"), None).await.unwrap_err().code, ErrorCode::OutcomeUnknown);
        cluster.history.insert(cluster.collection("cases").last_write, one("a"));
        counts.push(tasks());
    }
    assert!(counts[99] < counts[20] + 20, "{} tasks have become {}", counts[20], counts[99]);
    cluster.lose_notes_for([]);
    cluster.node(1).env.take_threads(false);
    sleep(Duration::from_secs(30)).await;
    cluster.check().await;
}
