//! Parts that a start finds without a commit. The log may have lost it, so they stay, but never at any price.

use std::time::Duration;

use tideline_model::{Change, DocId, NodeId, Write};
use tideline_replication::Settings;
use tideline_runtime::{Disk, MemoryDisk};
use tideline_state::Command;
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, VOTER, until};
use crate::salvage::{acknowledged, disks, salvage, upsert, write};
use crate::unexplained::{contents, restart_with_log};

const SECRET: &str = "the second bid was agreed";

/// Its files of parts are large, so parts stay in them after they have been saved.
async fn cluster() -> Cluster {
    let settings = Settings { part_file_bytes: 1 << 20, reserve_bytes: 80_000, ..Settings::small() };
    let mut cluster = Cluster::with(settings, 3).await;
    cluster.write(3).await;
    sleep(Duration::from_millis(2500)).await;
    cluster
}

/// The write is acknowledged, and the log goes back to before it at once.
async fn lose(cluster: &mut Cluster, change: Change) {
    let (old_log, text) = (cluster.node(VOTER).disk.copy(), change.document().unwrap().text.to_string());
    cluster.node(SPARE).replication.write("cases", Write { changes: vec![change] }, None).await.unwrap();
    until("all have the part", || disks(cluster).iter().all(|disk| has(disk, &text))).await;
    restart_with_log(cluster, old_log).await;
}

async fn restart(cluster: &Cluster) {
    restart_with_log(cluster, cluster.node(VOTER).disk.copy()).await;
}

fn has(disk: &MemoryDisk, text: &str) -> bool {
    contents(disk, "").iter().any(|file| file.windows(text.len()).any(|it| it == text.as_bytes()))
}

fn holders(cluster: &Cluster) -> usize {
    disks(cluster).iter().filter(|disk| has(disk, SECRET)).count()
}

async fn await_collection_of_other_parts(cluster: &Cluster) {
    let statuses = || (1..=3).map(|node| cluster.node(node).replication.status());
    until("only unclaimed parts are left", || statuses().all(|it| it.part_bytes == it.unclaimed_bytes)).await;
}

#[tokio::test(start_paused = true)]
async fn the_last_write_can_be_salvaged_after_more_writes_and_restarts_and_raises_no_alarm() {
    let mut cluster = cluster().await;
    lose(&mut cluster, upsert("last", SECRET)).await;
    for _ in 0..3 {
        cluster.write(10).await;
        restart(&cluster).await;
    }
    cluster.check().await;
    await_collection_of_other_parts(&cluster).await;
    let (mut documents, damage) = salvage(&disks(&cluster));
    assert_eq!(documents.remove(&"last".into()).map(|document| document.text).as_deref(), Some(SECRET));
    assert_eq!((documents, damage), (acknowledged(&cluster), vec![]));
    assert!(cluster.node(VOTER).log.cluster_state().nodes().all(|node| !node.keeps_unexplained));
}

#[tokio::test(start_paused = true)]
async fn the_first_write_after_a_start_without_parts_is_kept() {
    let mut cluster = cluster().await;
    cluster.await_collection_of_parts().await;
    sleep(Duration::from_secs(2)).await;
    restart(&cluster).await;
    lose(&mut cluster, upsert("last", SECRET)).await;
    assert_eq!(holders(&cluster), 3);
}

#[tokio::test(start_paused = true)]
async fn an_unclaimed_part_does_not_undo_a_later_write_in_a_salvage() {
    let mut cluster = cluster().await;
    lose(&mut cluster, upsert("last", SECRET)).await;
    write(&mut cluster, [upsert("last", "later")]).await;
    await_collection_of_other_parts(&cluster).await;
    assert_eq!(holders(&cluster), 3);
    assert_eq!(salvage(&disks(&cluster)).0, acknowledged(&cluster));
}

#[tokio::test(start_paused = true)]
async fn parts_whose_commits_were_seen_are_not_kept() {
    let mut cluster = cluster().await;
    for _ in 0..5 {
        cluster.write(10).await;
        restart(&cluster).await;
    }
    cluster.await_collection_of_parts().await;
}

#[tokio::test(start_paused = true)]
async fn a_purge_erases_an_unclaimed_part() {
    let mut cluster = cluster().await;
    lose(&mut cluster, upsert("last", SECRET)).await;
    assert_eq!(holders(&cluster), 3);
    write(&mut cluster, [Change::Purge("last".into())]).await;
    let erasing = || cluster.node(VOTER).log.cluster_state().erasing(&cluster.collection("cases"));
    until("the purge is erased", || erasing().is_empty()).await;
    assert_eq!(holders(&cluster), 0);
}

async fn await_erasure(cluster: &Cluster) {
    let erasing = || cluster.node(VOTER).log.cluster_state().erasing(&cluster.collection("cases"));
    until("the purge is erased", || erasing().is_empty()).await;
}

/// Ids of the same shard as the document `last`.
fn neighbours() -> impl Iterator<Item = DocId> {
    let ids = (0..).map(|number| DocId::from(format!("n{number}")));
    ids.filter(|id| id.shard(2) == DocId::from("last").shard(2))
}

#[tokio::test(start_paused = true)]
async fn an_unclaimed_part_outlasts_the_purges_of_other_documents_but_not_its_own() {
    let mut cluster = cluster().await;
    lose(&mut cluster, upsert("last", SECRET)).await;
    for id in neighbours().take(2) {
        write(&mut cluster, [upsert(id.as_str(), "other"), Change::Purge(id)]).await;
        await_erasure(&cluster).await;
        restart(&cluster).await;
        assert_eq!(holders(&cluster), 3);
    }
    assert_eq!(salvage(&disks(&cluster)).0[&"last".into()].text, SECRET);
    write(&mut cluster, [Change::Purge("last".into())]).await;
    await_erasure(&cluster).await;
    assert_eq!(holders(&cluster), 0);
}

#[tokio::test(start_paused = true)]
async fn a_purged_document_is_not_salvaged_from_a_node_that_has_copied_the_purge_and_has_yet_to_serve() {
    let mut cluster = cluster().await;
    lose(&mut cluster, upsert("last", SECRET)).await;
    let disk = cluster.kill(1);
    write(&mut cluster, [Change::Purge("last".into())]).await;
    sleep(Duration::from_secs(10)).await;
    let peer = cluster.node(2).disk.copy();
    for (path, _) in peer.files().into_iter().filter(|(path, _)| path.starts_with("shards/")) {
        disk.replace(&path, &peer.read(&path).unwrap().unwrap()).unwrap();
    }
    assert!(has(&disk, SECRET));
    assert_eq!(salvage(&[disk, peer]).0, acknowledged(&cluster));
}

/// A replica leaves the ids of such purges in its files, and the node learns of this one only from a copy of those.
#[tokio::test(start_paused = true)]
async fn a_purge_among_many_that_find_nothing_erases_an_unclaimed_part_on_a_node_that_was_down() {
    let mut cluster = cluster().await;
    lose(&mut cluster, upsert("last", SECRET)).await;
    let disk = cluster.kill(1);
    let changes = neighbours().take(200).chain(["last".into()]).map(Change::Purge).collect();
    cluster.try_write(Write { changes }, None).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    cluster.start(1, disk);
    await_erasure(&cluster).await;
    assert_eq!(holders(&cluster), 0);
}

#[tokio::test(start_paused = true)]
async fn a_lost_write_can_be_salvaged_after_all_replicas_of_its_shard_have_moved() {
    salvage_after_all_replicas_have_moved(cluster().await).await;
}

/// A known issue: see the README.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the write can't be salvaged")]
async fn a_lost_write_can_be_salvaged_after_moves_whose_handovers_fail() {
    let cluster = cluster().await;
    cluster.lose_handovers();
    salvage_after_all_replicas_have_moved(cluster).await;
}

async fn salvage_after_all_replicas_have_moved(mut cluster: Cluster) {
    let shard = cluster.shard(DocId::from("last").shard(2).0);
    lose(&mut cluster, upsert("last", SECRET)).await;
    cluster.open_spare().await;
    for (from, to) in [(1, SPARE), (2, 1), (3, 2)].map(|(from, to)| (NodeId(from), NodeId(to))) {
        let state = || cluster.collection("cases").shard(shard.shard).unwrap().clone();
        cluster.commit(Command::MoveReplica { shard, placed_at: state().placed_at, from, to }).await;
        until("the replica has moved", || state().holder(from).is_none()).await;
        sleep(Duration::from_secs(5)).await;
    }
    assert!(salvage(&disks(&cluster)).0.contains_key(&"last".into()), "the write can't be salvaged");
}

#[tokio::test(start_paused = true)]
async fn a_lost_write_can_be_salvaged_after_another_of_its_documents_is_purged() {
    let mut cluster = cluster().await;
    let (old_log, other) = (cluster.node(VOTER).disk.copy(), neighbours().next().unwrap());
    let changes = vec![upsert("last", SECRET), upsert(other.as_str(), "")];
    cluster.node(SPARE).replication.write("cases", Write { changes }, None).await.unwrap();
    restart_with_log(&cluster, old_log).await;
    assert!(salvage(&disks(&cluster)).0.contains_key(&"last".into()));
    write(&mut cluster, [Change::Purge(other)]).await;
    await_erasure(&cluster).await;
    assert!(salvage(&disks(&cluster)).0.contains_key(&"last".into()), "the write can't be salvaged");
}

/// One lost write has the document `last`, and another of its shard with the secret. Returns the other's id.
async fn lose_two(cluster: &mut Cluster) -> DocId {
    let (old_log, other) = (cluster.node(VOTER).disk.copy(), neighbours().next().unwrap());
    let changes = vec![upsert("last", "harmless"), upsert(other.as_str(), SECRET)];
    cluster.node(SPARE).replication.write("cases", Write { changes }, None).await.unwrap();
    until("all have the part", || holders(cluster) == 3).await;
    restart_with_log(cluster, old_log).await;
    other
}

#[tokio::test(start_paused = true)]
async fn the_rest_of_a_part_outlasts_restarts_and_undoes_no_later_write() {
    for bystanders in [0, 200] {
        let mut cluster = cluster().await;
        let other = lose_two(&mut cluster).await;
        let changes = neighbours().take(1 + bystanders).map(Change::Purge).collect();
        cluster.try_write(Write { changes }, None).await.unwrap();
        await_erasure(&cluster).await;
        assert_eq!(holders(&cluster), 0);
        write(&mut cluster, [upsert(other.as_str(), "anew")]).await;
        restart(&cluster).await;
        let documents = salvage(&disks(&cluster)).0;
        assert_eq!([&documents[&"last".into()].text, &documents[&other].text], ["harmless", "anew"]);
        write(&mut cluster, [Change::Purge("last".into())]).await;
        await_erasure(&cluster).await;
        // As with all parts, the sweep comes with the next garbage collection.
        sleep(Settings::small().maintenance_interval * 2).await;
        assert!(!disks(&cluster).iter().any(|disk| has(disk, "harmless")));
    }
}

#[tokio::test(start_paused = true)]
async fn the_rest_of_a_part_keeps_its_place_among_the_others() {
    for later in [None, Some("later")] {
        let mut cluster = cluster().await;
        lose(&mut cluster, upsert("last", "earlier")).await;
        let other = lose_two(&mut cluster).await;
        if let Some(text) = later {
            lose(&mut cluster, upsert("last", text)).await;
        }
        write(&mut cluster, [Change::Purge(other)]).await;
        await_erasure(&cluster).await;
        assert_eq!(salvage(&disks(&cluster)).0[&"last".into()].text, later.unwrap_or("harmless"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_reaches_a_part_that_moves_before_or_meanwhile() {
    for delay in (0..1000).step_by(100) {
        let mut cluster = cluster().await;
        let other = lose_two(&mut cluster).await;
        let shard = cluster.shard(other.shard(2).0);
        let placed_at = cluster.collection("cases").shard(shard.shard).unwrap().placed_at;
        cluster.open_spare().await;
        cluster.commit(Command::MoveReplica { shard, placed_at, from: NodeId(1), to: NodeId(SPARE) }).await;
        sleep(Duration::from_millis(delay)).await;
        write(&mut cluster, [Change::Purge(other)]).await;
        await_erasure(&cluster).await;
        sleep(Duration::from_secs(2)).await;
        let target = cluster.node(SPARE).disk.copy();
        assert_eq!((holders(&cluster), has(&target, SECRET), has(&target, "harmless")), (0, false, true));
    }
}

/// Its nodes have less memory for parts than one with a [`long_text`] takes.
async fn cluster_with_little_memory() -> Cluster {
    let mut cluster = Cluster::with(Settings { memory_bytes: 256 << 10, ..Settings::small() }, 3).await;
    cluster.write(3).await;
    sleep(Duration::from_millis(2500)).await;
    cluster
}

fn long_text() -> String {
    format!("{SECRET}{}", " x".repeat(140_000))
}

#[tokio::test(start_paused = true)]
async fn a_move_leaves_behind_only_the_part_that_is_too_large_for_its_target() {
    let mut cluster = cluster_with_little_memory().await;
    lose(&mut cluster, upsert("last", &long_text())).await;
    lose(&mut cluster, upsert("last", "harmless")).await;
    let shard = cluster.shard(DocId::from("last").shard(2).0);
    let placed_at = cluster.collection("cases").shard(shard.shard).unwrap().placed_at;
    cluster.open_spare().await;
    cluster.commit(Command::MoveReplica { shard, placed_at, from: NodeId(1), to: NodeId(SPARE) }).await;
    until("the move ends", || cluster.collection("cases").shard(shard.shard).unwrap().moving.is_none()).await;
    let target = cluster.node(SPARE).disk.copy();
    assert_eq!((has(&target, SECRET), has(&target, "harmless")), (false, true));
}

#[tokio::test(start_paused = true)]
async fn a_part_that_is_too_large_to_rewrite_gives_way_to_a_later_purge_but_not_to_an_earlier_one() {
    let mut cluster = cluster_with_little_memory().await;
    let purge = || neighbours().take(1).map(Change::Purge);
    cluster.try_write(Write { changes: purge().collect() }, None).await.unwrap();
    await_erasure(&cluster).await;
    cluster.write(3).await;
    sleep(Duration::from_secs(5)).await;
    lose(&mut cluster, upsert("last", &long_text())).await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(holders(&cluster), 3);
    cluster.try_write(Write { changes: purge().collect() }, None).await.unwrap();
    await_erasure(&cluster).await;
    sleep(Settings::small().maintenance_interval * 2).await;
    assert_eq!(holders(&cluster), 0);
}

#[tokio::test(start_paused = true)]
async fn an_earlier_purge_erases_only_the_unclaimed_parts_that_repeat_its_document() {
    for (id, expected) in [("last", 0), ("other", 3)] {
        let mut cluster = cluster().await;
        let purged = ["last", "a", "b", "c", "d", "e"];
        write(&mut cluster, purged.map(|id| upsert(id, SECRET))).await;
        write(&mut cluster, purged.map(|id| Change::Purge(id.into()))).await;
        assert!(cluster.collection("cases").shards.iter().all(|shard| shard.last_purge.0 > 0));
        sleep(Duration::from_secs(10)).await;
        lose(&mut cluster, upsert(id, SECRET)).await;
        assert_eq!(holders(&cluster), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn unclaimed_parts_go_with_their_replica_or_their_collection() {
    let mut cluster = cluster().await;
    let change = upsert("last", SECRET);
    let shard = cluster.shard(change.id().shard(2).0);
    lose(&mut cluster, change).await;
    let placed_at = cluster.collection("cases").shard(shard.shard).unwrap().placed_at;
    cluster.open_spare().await;
    cluster.commit(Command::MoveReplica { shard, placed_at, from: NodeId(1), to: NodeId(SPARE) }).await;
    until("node 1 has let go", || holders(&cluster) == 2).await;
    cluster.commit(Command::DropCollection(shard.collection)).await;
    until("all have let go", || holders(&cluster) == 0).await;
}

#[tokio::test(start_paused = true)]
async fn unclaimed_parts_go_after_a_month() {
    let mut cluster = cluster().await;
    lose(&mut cluster, upsert("last", SECRET)).await;
    for (days, expected) in [(29, 3), (1, 0)] {
        for _ in 0..days * 24 * 6 {
            cluster.commit(Command::Tick(cluster.node(VOTER).log.cluster_state().ticks() + 1)).await;
        }
        sleep(Duration::from_secs(5)).await;
        assert_eq!(holders(&cluster), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn the_oldest_unclaimed_parts_make_way_when_the_disk_is_short() {
    let mut cluster = cluster().await;
    let text = |round| format!("round {round} {}", "x ".repeat(2000));
    for round in 0..5 {
        lose(&mut cluster, upsert("last", &text(round))).await;
    }
    let disk = cluster.node(1).disk.clone();
    assert!((0..5).all(|round| has(&disk, &text(round))));
    disk.set_capacity(Some(disk.used_bytes() + 80_000));
    sleep(Duration::from_secs(30)).await;
    assert_eq!(Vec::from_iter((0..5).filter(|&round| has(&disk, &text(round)))), [3, 4]);
}
