//! Writes while replicas are slow, restart, move or lose their disks.

use std::time::Duration;

use futures::future::join_all;
use tideline_model::{Change, Digest, Document, ErrorCode, NodeId, Result, Snapshot, Write};
use tideline_replication::Settings;
use tideline_runtime::{DiskFault, MemoryDisk};
use tideline_state::{Backlog, Command};
use tideline_transport::Service::{Copy, Log, Replication};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, VOTER, sample, until};

#[tokio::test(start_paused = true)]
async fn a_new_collection_can_be_read_and_written_at_once() {
    let mut cluster = Cluster::new().await;
    for node in 1..=3 {
        assert_eq!(cluster.view(node, 0).await.unwrap().digest().unwrap(), Digest::default());
    }
    cluster.write(1).await;
    let empty = cluster.try_write(Write::default(), None).await.unwrap();
    assert_eq!(cluster.collection("cases").last_write, empty);
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_collections_chain_does_not_depend_on_its_shards() {
    let cluster = Cluster::new().await;
    for shards in [1, 7] {
        let name = shards.to_string();
        cluster.create(&name, shards, 3).await;
        let number = cluster.node(1).replication.writer.write(&name, sample(0), None).await.unwrap();
        assert_eq!(cluster.collection(&name).chain, Digest::default().then(number, sample(0).digest()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_replica_holds_up_nothing_and_fetches_what_it_missed() {
    let for_ever = Duration::from_secs(1 << 20);
    let mut cluster = Cluster::with(Settings { call_timeout: for_ever, ..Settings::small() }, 3).await;
    cluster.hold(SPARE, [3], Replication);
    tokio::time::timeout(for_ever / 2, cluster.write(5)).await.unwrap();
    cluster.check().await;
    cluster.await_collection_of_parts().await;
}

/// The coordinator's link carries 10 Mbit/s, and all calls share it. So none arrives before all the bytes have left.
#[tokio::test(start_paused = true)]
async fn large_writes_have_the_time_that_all_their_calls_take_on_one_slow_link() {
    const BYTES: usize = 4_000_000;
    for count in [1, 2] {
        let cluster = Cluster::with(Settings::default(), 3).await;
        cluster.hold(SPARE, 1..=3, Replication);
        let coordinator = cluster.node(SPARE);
        let write = |id: &&str| {
            let document = Document { id: (*id).into(), text: " ".repeat(BYTES), ..Document::default() };
            let write = Write { changes: vec![Change::Upsert(document)], ..Write::default() };
            coordinator.replication.writer.write("cases", write, None)
        };
        let link = async {
            sleep(Duration::from_nanos(800) * (3 * count * BYTES) as u32).await;
            cluster.release(SPARE, 1..=3, Replication);
        };
        let (outcomes, ()) = futures::join!(join_all(["a", "b"][..count].iter().map(write)), link);
        assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_middling_write_has_the_time_to_wait_behind_a_large_one_on_a_slow_link() {
    let cluster = Cluster::with(Settings::default(), 3).await;
    cluster.hold(SPARE, 1..=3, Replication);
    let write = async |id: &str, bytes, after_seconds| {
        sleep(Duration::from_secs(after_seconds)).await;
        let document = Document { id: id.into(), text: " ".repeat(bytes), ..Document::default() };
        cluster
            .node(SPARE)
            .replication
            .writer
            .write("cases", Write::new(vec![Change::Upsert(document)]), None)
            .await
    };
    let link = async {
        sleep(Duration::from_secs(10)).await;
        cluster.release(SPARE, 1..=3, Replication);
    };
    let (large, middling, ()) = futures::join!(write("a", 4_000_000, 0), write("b", 300_000, 1), link);
    large.and(middling).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_key_is_answered_even_when_its_shards_are_down() {
    let mut cluster = Cluster::new().await;
    let number = cluster.try_write(sample(0), Some("a")).await.unwrap();
    assert_eq!(cluster.node(1).replication.writer.write("cases", sample(0), Some("a")).await, Ok(number));
    cluster.kill(1);
    cluster.kill(2);
    // Nothing says whether the first try was noted, so the resend names the write but doesn't acknowledge it.
    let doubt = cluster.try_write(sample(0), Some("a")).await.unwrap_err();
    assert!(
        doubt.code == ErrorCode::OutcomeUnknown && doubt.message.starts_with(&format!("write {number} "))
    );
    assert_eq!(cluster.try_write(sample(1), Some("a")).await.unwrap_err().code, ErrorCode::Conflict);
    let refusal = cluster.try_write(sample(1), Some("b")).await.unwrap_err();
    assert_eq!((refusal.code, refusal.shards.len()), (ErrorCode::ShardUnavailable, 2));
}

#[tokio::test(start_paused = true)]
async fn a_key_of_a_trimmed_write_is_acknowledged_even_when_its_shards_are_down() {
    let mut cluster = Cluster::new().await;
    let number = cluster.try_write(sample(0), Some("a")).await.unwrap();
    cluster.await_collection_of_parts().await;
    (1..=3).for_each(|node| _ = cluster.kill(node));
    assert_eq!(cluster.try_write(sample(0), Some("a")).await, Ok(number));
}

/// Starts a write that gets its parts onto nodes 1 and 2 only, and whose commit is held up.
async fn write_up_to_its_commit(cluster: &Cluster) -> JoinHandle<Result<Snapshot>> {
    cluster.hold(SPARE, 1..=3, Replication);
    let coordinator = cluster.node(SPARE).replication.clone();
    let write = tokio::spawn(async move { coordinator.writer.write("cases", sample(9), None).await });
    sleep(Duration::from_millis(200)).await;
    cluster.hold(SPARE, [VOTER], Log);
    cluster.release(SPARE, [1, 2], Replication);
    sleep(Duration::from_millis(200)).await;
    assert!(cluster.node(2).replication.replicas.status().part_bytes > 0 && !write.is_finished());
    write
}

/// Lets the commit arrive. It must be refused; the coordinator may then store the write afresh.
async fn release_commit(cluster: &mut Cluster, write: JoinHandle<Result<Snapshot>>) {
    let before = cluster.collection("cases").last_write;
    cluster.hold(SPARE, 1..=3, Replication);
    cluster.release(SPARE, [VOTER], Log);
    sleep(Duration::from_millis(300)).await;
    assert_eq!(cluster.collection("cases").last_write, before);
    cluster.release(SPARE, 1..=3, Replication);
    match write.await.unwrap() {
        Ok(number) => _ = cluster.history.insert(number, sample(9)),
        Err(error) => assert_eq!(error.code, ErrorCode::OutcomeUnknown),
    }
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_went_with_its_disk_does_not_count() {
    let mut cluster = Cluster::new().await;
    let write = write_up_to_its_commit(&cluster).await;
    cluster.replace_disk(2, MemoryDisk::default()).await;
    release_commit(&mut cluster, write).await;
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_comes_after_its_parts_were_collected_is_refused() {
    let mut cluster = Cluster::new().await;
    let write = write_up_to_its_commit(&cluster).await;
    for tick in 1..=Settings::small().part_lifetime {
        cluster.commit(Command::Tick(tick)).await;
    }
    cluster.await_collection_of_parts().await;
    release_commit(&mut cluster, write).await;
}

#[tokio::test(start_paused = true)]
async fn lagging_replicas_refuse_writes_as_overloaded() {
    let max_lag = Backlog { writes: 2, bytes: u64::MAX };
    let mut cluster = Cluster::with(Settings { max_lag, ..Settings::small() }, 3).await;
    cluster.check().await;
    cluster.hold(3, [1, 2], Replication);
    cluster.hold(3, [1, 2], Copy);
    cluster.hold(SPARE, [3], Replication);
    cluster.write(4).await;
    until("node 3 lags", || cluster.node(3).replication.replicas.status().replicas[0].lag.writes == 4).await;
    cluster.release(SPARE, [3], Replication);
    cluster.kill(2);
    assert_eq!(cluster.try_write(sample(9), None).await.unwrap_err().code, ErrorCode::Overloaded);
    assert_eq!(cluster.view(3, 0).await.err().unwrap().code, ErrorCode::ShardUnavailable);
}

#[tokio::test(start_paused = true)]
async fn a_write_waits_for_a_replica_that_lags_only_for_a_moment() {
    let max_lag = Backlog { writes: 2, bytes: u64::MAX };
    let mut cluster = Cluster::with(Settings { max_lag, ..Settings::small() }, 3).await;
    cluster.check().await;
    cluster.hold(3, [1, 2], Replication);
    cluster.hold(3, [1, 2], Copy);
    cluster.hold(SPARE, [3], Replication);
    cluster.write(4).await;
    let lag = || cluster.node(3).replication.replicas.status().replicas[0].lag.writes;
    until("node 3 lags", || lag() == 4).await;
    // The held parts must not arrive, so this write goes through another node.
    cluster.hold(1, [2], Replication);
    let coordinator = cluster.node(1).replication.clone();
    let write = tokio::spawn(async move { coordinator.writer.write("cases", sample(9), None).await });
    sleep(Duration::from_millis(100)).await;
    assert!(lag() == 4 && !write.is_finished());
    cluster.release(3, [1, 2], Replication);
    cluster.release(3, [1, 2], Copy);
    write.await.unwrap().expect("the write was refused although the lag passed");
}

#[tokio::test(start_paused = true)]
async fn a_failing_disk_refuses_writes_by_name_and_loses_nothing() {
    for fault in [DiskFault::Full, DiskFault::FailingSync] {
        let mut cluster = Cluster::new().await;
        cluster.write(2).await;
        cluster.node(1).disk.set_fault(fault);
        cluster.write(2).await;
        cluster.node(2).disk.set_fault(fault);
        assert_eq!(cluster.try_write(sample(9), None).await.unwrap_err().code, ErrorCode::DiskFull);
        sleep(Duration::from_secs(5)).await;
        cluster.check().await;
        (1..=2).for_each(|node| cluster.node(node).disk.set_fault(DiskFault::None));
        cluster.write(2).await;
        (1..=3).for_each(|node| cluster.start(node, cluster.kill(node)));
        cluster.check().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_moves_under_writes_and_leaves_nothing_behind() {
    let mut cluster = Cluster::new().await;
    cluster.write(10).await;
    cluster.open_spare().await;
    for (shard, state) in cluster.collection("cases").shards_with_refs() {
        let placed_at = state.placed_at;
        cluster.commit(Command::MoveReplica { shard, placed_at, from: NodeId(1), to: NodeId(SPARE) }).await;
        cluster.write(5).await;
    }
    until("node 1 is empty", || {
        cluster.node(1).disk.files().iter().all(|file| !file.0.starts_with("shards"))
    })
    .await;
    cluster.replace_disk(2, MemoryDisk::default()).await;
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_dropped_collection_leaves_nothing_even_on_a_node_that_was_down() {
    let mut cluster = Cluster::new().await;
    cluster.write(10).await;
    sleep(Duration::from_secs(1)).await;
    let disk = cluster.kill(3);
    cluster.commit(Command::DropCollection(cluster.collection("cases").id)).await;
    cluster.start(3, disk);
    let is_data = |(path, _): &(String, u64)| path.starts_with("shards") || path.starts_with("parts");
    until("all is deleted", || (1..=3).all(|node| !cluster.node(node).disk.files().iter().any(is_data)))
        .await;
    assert_eq!(cluster.try_write(sample(0), None).await.unwrap_err().code, ErrorCode::NotFound);
}

#[tokio::test(start_paused = true)]
async fn a_shortage_of_descriptors_is_not_blamed_on_the_disk() {
    let mut cluster = Cluster::new().await;
    (1..=2).for_each(|node| cluster.node(node).disk.set_fault(DiskFault::NoDescriptors));
    assert_eq!(cluster.try_write(sample(9), None).await.unwrap_err().code, ErrorCode::Overloaded);
    (1..=2).for_each(|node| cluster.node(node).disk.set_fault(DiskFault::None));
    cluster.write(2).await;
    cluster.check().await;
}
