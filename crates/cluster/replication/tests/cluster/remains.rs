//! A node counts as erasing until no file of its own has the content, wherever in its data folder that is.

use std::time::Duration;

use tideline_model::{Change, DocId, NodeId, Write};
use tideline_replication::Settings;
use tideline_runtime::{DiskFault, MemoryDisk};
use tideline_state::{Command, ShardRef, SplitStep};
use tideline_transport::Service;
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, VOTER, until};
use crate::kept::{SECRET, await_erasure, erasing, has, neighbours, purge, settings};
use crate::salvage::{upsert, write};

/// The document `a` is secret. The first file of parts on nodes 1, 2 and 3 also has a part that stays needed, because
/// it is of a collection that is written to now and then. Returns the shard of `a` too.
async fn with_a_secret() -> (Cluster, ShardRef) {
    let mut cluster = Cluster::with(settings(), 3).await;
    cluster.create("other", 1, 3).await;
    write(&mut cluster, [upsert("a", SECRET)]).await;
    let coordinator = cluster.node(SPARE).replication.clone();
    tokio::spawn(async move {
        loop {
            _ = coordinator.writer.write("other", Write::new(vec![upsert("b", "minutes")]), None).await;
            sleep(Duration::from_millis(100)).await;
        }
    });
    let shard = cluster.shard(DocId::from("a").shard(2).0);
    (cluster, shard)
}

async fn begin_move(cluster: &Cluster, shard: ShardRef, from: u32, to: u32) {
    cluster.open_spare().await;
    let placed_at = cluster.collection("cases").shard(shard.shard).unwrap().placed_at;
    cluster.commit(Command::MoveReplica { shard, placed_at, from: NodeId(from), to: NodeId(to) }).await;
}

/// Waits until the log no longer takes the node for a former holder of anything.
async fn await_deletions(cluster: &Cluster, node: u32) {
    let state = || cluster.node(VOTER).log.cluster_state();
    let is_moving = || state().shards().any(|(_, shard)| shard.moving.is_some());
    until("all is deleted", || {
        !is_moving() && state().shards_lost_by(NodeId(node), state().position()).is_empty()
    })
    .await;
}

fn assert_clean_after_any_power_loss(disk: &MemoryDisk) {
    assert!((0..20).all(|seed| !has(&disk.after_power_loss(seed), SECRET)));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_given_a_shard_away_is_a_former_holder_until_its_parts_are_gone() {
    let (cluster, shard) = with_a_secret().await;
    begin_move(&cluster, shard, 3, SPARE).await;
    await_deletions(&cluster, 3).await;
    assert_clean_after_any_power_loss(&cluster.node(3).disk);
}

#[tokio::test(start_paused = true)]
async fn so_is_the_target_of_a_cancelled_move() {
    let (mut cluster, shard) = with_a_secret().await;
    cluster.hold(SPARE, [1, 2, 3], Service::Copy);
    begin_move(&cluster, shard, 3, SPARE).await;
    write(&mut cluster, [upsert("a", SECRET)]).await;
    let placed_at = cluster.collection("cases").shard(shard.shard).unwrap().placed_at;
    cluster.commit(Command::CancelMove { shard, placed_at }).await;
    cluster.release(SPARE, [1, 2, 3], Service::Copy);
    assert!(has(&cluster.node(SPARE).disk, SECRET));
    await_deletions(&cluster, SPARE).await;
    assert_clean_after_any_power_loss(&cluster.node(SPARE).disk);
}

#[tokio::test(start_paused = true)]
async fn so_is_the_holder_of_a_child_whose_split_is_cancelled() {
    let (mut cluster, _) = with_a_secret().await;
    cluster.open_spare().await;
    cluster.hold(SPARE, [1, 2, 3], Service::Copy);
    let (cases, placements) = (cluster.collection("cases"), vec![[1, 2, SPARE].map(NodeId).to_vec(); 4]);
    let position = |cluster: &Cluster| cluster.node(VOTER).log.cluster_state().position();
    cluster
        .commit(Command::Split(SplitStep::Begin {
            collection: cases.id,
            seen: position(&cluster),
            placements,
        }))
        .await;
    write(&mut cluster, [upsert("a", SECRET)]).await;
    let disk = cluster.node(SPARE).disk.clone();
    assert!(has(&disk, SECRET));
    cluster
        .commit(Command::Split(SplitStep::Cancel { collection: cases.id, seen: position(&cluster) }))
        .await;
    cluster.release(SPARE, [1, 2, 3], Service::Copy);
    await_deletions(&cluster, SPARE).await;
    assert_clean_after_any_power_loss(&disk);
}

#[tokio::test(start_paused = true)]
async fn a_part_that_comes_after_the_deletion_is_refused_until_the_node_has_the_shard_again() {
    let (mut cluster, shard) = with_a_secret().await;
    cluster.hold(1, [3], Service::Replication);
    cluster
        .node(1)
        .replication
        .writer
        .write("cases", Write::new(vec![upsert("a", SECRET)]), None)
        .await
        .unwrap();
    begin_move(&cluster, shard, 3, SPARE).await;
    await_deletions(&cluster, 3).await;
    cluster.release(1, [3], Service::Replication);
    sleep(Duration::from_millis(50)).await;
    assert_clean_after_any_power_loss(&cluster.node(3).disk);

    begin_move(&cluster, shard, SPARE, 3).await;
    cluster.lose_stores_for([1]);
    write(&mut cluster, [upsert("a", "needs node 3")]).await;
}

#[tokio::test(start_paused = true)]
async fn no_disk_has_the_content_at_the_moment_when_erasing_is_empty() {
    let (mut cluster, _) = with_a_secret().await;
    purge(&mut cluster, ["a".into()]).await;
    await_erasure(&cluster).await;
    (1..=3).for_each(|node| assert_clean_after_any_power_loss(&cluster.node(node).disk));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_dies_between_its_erasure_and_its_sweep_is_erasing_until_it_returns() {
    let (mut cluster, shard) = with_a_secret().await;
    // Until node 2 has saved the purge, the others keep its parts.
    cluster.node(2).disk.set_fault(DiskFault::FailingSync);
    purge(&mut cluster, ["a".into()]).await;
    let has_erased = || {
        let shard = cluster.collection("cases").shard(shard.shard).unwrap().clone();
        !shard.holder(NodeId(3)).unwrap().owes_erasure(&shard)
    };
    until("node 3 has erased", has_erased).await;
    let disk = cluster.kill(3);
    cluster.node(2).disk.set_fault(DiskFault::None);
    sleep(Duration::from_secs(30)).await;
    assert!(has(&disk, SECRET));
    assert_eq!(erasing(&cluster), [NodeId(3)].into());
    cluster.start(3, disk);
    await_erasure(&cluster).await;
    assert_clean_after_any_power_loss(&cluster.node(3).disk);
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_part_from_before_the_purge_keeps_its_node_erasing() {
    let mut cluster =
        Cluster::with(Settings { call_timeout: Duration::from_secs(20), ..settings() }, 3).await;
    cluster.lose_stores_for([1, 2]);
    cluster.try_write(Write::new(vec![upsert("a", SECRET)]), None).await.unwrap_err();
    cluster.lose_stores_for([]);
    purge(&mut cluster, ["a".into()]).await;
    assert!(has(&cluster.node(3).disk, SECRET));
    await_erasure(&cluster).await;
    assert_clean_after_any_power_loss(&cluster.node(3).disk);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_misses_a_drop_is_erasing_for_the_next_collection_of_that_name() {
    let (mut cluster, _) = with_a_secret().await;
    cluster.open_spare().await;
    cluster.commit(Command::DrainNode { node: NodeId(3), draining: true }).await;
    let disk = cluster.kill(3);
    cluster.commit(Command::DropCollection(cluster.collection("cases").id)).await;
    cluster.create("cases", 2, 3).await;
    write(&mut cluster, [upsert("a", SECRET), Change::Purge("a".into())]).await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!(erasing(&cluster), [NodeId(3)].into());
    cluster.start(3, disk);
    await_erasure(&cluster).await;
    assert_clean_after_any_power_loss(&cluster.node(3).disk);
}

/// The file with the secret also has parts that are still in the queue of the other shard, since node 3 can't save them.
#[tokio::test(start_paused = true)]
async fn a_purge_ends_on_a_disk_that_has_no_room_to_copy_the_parts_that_stay() {
    for free_bytes in [0, 20_000, 200_000] {
        let mut cluster = Cluster::with(Settings { reserve_bytes: 1 << 20, ..settings() }, 3).await;
        let (own, long) = (DocId::from("a").shard(2), "bid ".repeat(20_000));
        let stranger =
            (0..).map(|it| format!("s{it}")).find(|it| DocId::from(it.as_str()).shard(2) != own).unwrap();
        write(&mut cluster, [upsert("a", SECRET), upsert(&stranger, &long)]).await;
        write(&mut cluster, neighbours().take(1).map(|id| upsert(id.as_str(), "harmless"))).await;
        let disk = cluster.node(3).disk.clone();
        disk.set_capacity(Some(disk.used_bytes() + free_bytes));
        purge(&mut cluster, ["a".into()]).await;
        sleep(Duration::from_secs(60)).await;
        await_erasure(&cluster).await;
        assert_clean_after_any_power_loss(&disk);
        disk.set_capacity(None);
        cluster.await_ready().await;
        let view = cluster.view(3, 1 - own.0).await.unwrap();
        assert_eq!(view.document(&stranger.as_str().into()).unwrap().unwrap().text, long);
    }
}

#[tokio::test(start_paused = true)]
async fn a_part_that_comes_after_the_erasure_brings_no_content_back() {
    let (mut cluster, _) = with_a_secret().await;
    cluster.hold(SPARE, [3], Service::Replication);
    let again = Write::new(vec![upsert("a", SECRET)]);
    cluster.node(SPARE).replication.writer.write("cases", again, None).await.unwrap();
    purge(&mut cluster, ["a".into()]).await;
    await_erasure(&cluster).await;
    cluster.release(SPARE, [3], Service::Replication);
    sleep(Duration::from_millis(50)).await;
    assert!(
        !has(&cluster.node(3).disk, SECRET) || !erasing(&cluster).is_empty(),
        "the late part has the secret"
    );
}
