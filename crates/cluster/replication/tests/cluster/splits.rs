//! What the disks hold during and after a split: the evidence of every write, and nothing that is purged.

use std::time::Duration;

use tideline_model::{Change, Write};
use tideline_replication::Settings;
use tideline_state::{Backlog, Command};
use tideline_transport::Service;
use tokio::time::sleep;

use crate::harness::{Cluster, VOTER, until};
use crate::salvage::{acknowledged, disks, salvage, upsert, write};
use crate::unexplained::{contents, go_on_with_log};

const SECRET: &str = "unmentionable";

/// No write reaches a checkpoint unless something needs that, and all parts share one file.
async fn cluster() -> Cluster {
    let (checkpoint_age, checkpoint_after) =
        (Duration::from_secs(3600), Backlog { writes: 1000, bytes: 1 << 30 });
    Cluster::with(
        Settings { checkpoint_age, checkpoint_after, part_file_bytes: 1 << 20, ..Settings::small() },
        3,
    )
    .await
}

async fn begin_split(cluster: &Cluster) {
    let state = cluster.node(VOTER).log.cluster_state();
    let step = state.plan_split(&cluster.collection("cases"), 4, Default::default()).unwrap();
    cluster.commit(Command::Split(step)).await;
}

async fn await_end(cluster: &Cluster) {
    until("the parents are retired", || cluster.collection("cases").all_shards().count() == 4).await;
    sleep(Duration::from_secs(2)).await;
}

async fn assert_purge_erases_the_secret(cluster: &mut Cluster) {
    let has_secret = |cluster: &Cluster| {
        let mut files = disks(cluster).into_iter().flat_map(|disk| contents(&disk, ""));
        files.any(|file| file.windows(SECRET.len()).any(|it| it == SECRET.as_bytes()))
    };
    assert!(has_secret(cluster));
    write(cluster, [Change::Purge("a".into())]).await;
    let is_erased =
        || cluster.node(VOTER).log.cluster_state().erasing(&cluster.collection("cases")).is_empty();
    until("the purge is erased", is_erased).await;
    // The sweep of the parts comes with the next garbage collection.
    sleep(Settings::small().maintenance_interval * 2).await;
    assert!(!has_secret(cluster));
}

#[tokio::test(start_paused = true)]
async fn the_children_alone_have_the_evidence_of_the_writes_during_a_split() {
    let mut cluster = cluster().await;
    write(&mut cluster, (0..20).map(|it| upsert(&format!("before {it}"), "text"))).await;
    cluster.hold(3, [1, 2, 3], Service::Copy);
    begin_split(&cluster).await;
    sleep(Duration::from_secs(5)).await;
    write(&mut cluster, (0..20).map(|it| upsert(&format!("during {it}"), "text"))).await;
    // The second of these follows the same write in the parent as in the child, and so has the same content there.
    write(&mut cluster, ["first", "second"].map(|text| upsert("twice", text))).await;
    assert_eq!(cluster.collection("cases").splitting_into(), Some(4));
    cluster.release(3, [1, 2, 3], Service::Copy);
    await_end(&cluster).await;
    let disks = [1, 2].map(|node| cluster.node(node).disk.after_power_loss(0));
    assert_eq!(salvage(&disks), (acknowledged(&cluster), Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn a_purge_just_after_the_switch_is_erased_only_with_the_parents_and_their_parts() {
    let mut cluster = cluster().await;
    write(&mut cluster, [upsert("a", SECRET)]).await;
    begin_split(&cluster).await;
    until("the children serve", || cluster.collection("cases").shard_count() == 4).await;
    assert_purge_erases_the_secret(&mut cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_purge_after_a_split_reaches_what_is_kept_of_a_parent_s_lost_history() {
    let mut cluster = cluster().await;
    let old_log = cluster.node(VOTER).disk.copy();
    let lost = cluster.try_write(Write::new(vec![upsert("a", SECRET)]), None).await.unwrap();
    cluster.history.remove(&lost);
    go_on_with_log(&cluster, old_log).await;
    begin_split(&cluster).await;
    await_end(&cluster).await;
    assert_purge_erases_the_secret(&mut cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_child_knows_of_the_purges_from_before_the_split() {
    let mut cluster = cluster().await;
    write(&mut cluster, [upsert("a", SECRET), Change::Purge("a".into())]).await;
    let purge = cluster.collection("cases").last_write;
    begin_split(&cluster).await;
    await_end(&cluster).await;
    let collection = cluster.collection("cases");
    assert_eq!(collection.shard(collection.shard_of(&"a".into())).unwrap().last_purge, purge);
}

fn hurried_nodes(cluster: &Cluster) -> usize {
    (1..=3).filter(|&node| cluster.node(node).env.spare_time.is_hurried()).count()
}

#[tokio::test(start_paused = true)]
async fn merges_and_splits_are_hurried_for_just_as_long_as_an_erasure_may_wait_for_them() {
    let mut cluster = cluster().await;
    write(&mut cluster, [upsert("a", SECRET), upsert("b", SECRET)]).await;
    cluster.node(3).env.take_threads(true);
    write(&mut cluster, [Change::Purge("a".into())]).await;
    sleep(Duration::from_secs(5)).await;
    assert!(cluster.node(3).env.spare_time.is_hurried() && hurried_nodes(&cluster) == 1);
    cluster.node(3).env.take_threads(false);
    until("it has erased", || hurried_nodes(&cluster) == 0).await;

    cluster.hold(3, [1, 2, 3], Service::Copy);
    begin_split(&cluster).await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(hurried_nodes(&cluster), 0);
    write(&mut cluster, [Change::Purge("b".into())]).await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(hurried_nodes(&cluster), 3);
    cluster.release(3, [1, 2, 3], Service::Copy);
    await_end(&cluster).await;
    assert_eq!(hurried_nodes(&cluster), 0);
}

#[tokio::test(start_paused = true)]
async fn a_split_is_hurried_before_the_writes_outrun_it() {
    let keep_for_copies = Backlog { writes: 60, bytes: 1 << 30 };
    let mut cluster = Cluster::with(Settings { keep_for_copies, ..Settings::small() }, 3).await;
    cluster.write(5).await;
    sleep(Duration::from_secs(5)).await;
    cluster.node(3).env.take_threads(true);
    begin_split(&cluster).await;
    for (writes, is_hurried) in [(15, false), (15, true)] {
        cluster.write(writes).await;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(cluster.node(3).env.spare_time.is_hurried(), is_hurried);
    }
    cluster.node(3).env.take_threads(false);
    await_end(&cluster).await;
    assert_eq!(hurried_nodes(&cluster), 0);
}
