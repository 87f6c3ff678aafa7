//! Purges reach what a node keeps of a history that the log has lost, and the parts from before commit notes.

use std::collections::BTreeSet;
use std::time::Duration;

use tideline_model::{
    AttributeKind, Change, DocId, Edit, NodeId, Operation, Patch, Value, Version, VersionRange, Write,
};
use tideline_replication::{Doubt, IdempotencyKey, Settings};
use tideline_runtime::{Disk, DiskFault, MemoryDisk};
use tideline_state::{Backlog, Command};
use tideline_transport::Service;
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, VOTER, until};
use crate::salvage::{acknowledged, disks, doubts, salvage, upsert, write};
use crate::unexplained::{contents, force, go_on_with_log, restart_with_log};

pub const SECRET: &str = "unmentionable";

pub fn settings() -> Settings {
    let (checkpoint_age, checkpoint_after) =
        (Duration::from_secs(20), Backlog { writes: 1000, bytes: 1 << 30 });
    Settings { checkpoint_age, checkpoint_after, part_file_bytes: 1 << 20, ..Settings::small() }
}

pub fn has(disk: &MemoryDisk, text: &str) -> bool {
    contents(disk, "").iter().any(|file| file.windows(text.len()).any(|it| it == text.as_bytes()))
}

pub fn holders(cluster: &Cluster) -> usize {
    disks(cluster).iter().filter(|disk| has(disk, SECRET)).count()
}

pub fn erasing(cluster: &Cluster) -> BTreeSet<NodeId> {
    cluster.node(VOTER).log.cluster_state().erasing(&cluster.collection("cases"))
}

pub async fn purge(cluster: &mut Cluster, ids: impl IntoIterator<Item = DocId>) {
    cluster.try_write(Write::new(ids.into_iter().map(Change::Purge).collect()), None).await.unwrap();
}

pub async fn await_erasure(cluster: &Cluster) {
    until("the purge is erased", || erasing(cluster).is_empty()).await;
}

/// Ids of the same shard as the document `a`.
pub fn neighbours() -> impl Iterator<Item = DocId> {
    (0..)
        .map(|number| DocId::from(format!("n{number}")))
        .filter(|id| id.shard(2) == DocId::from("a").shard(2))
}

/// The log loses a write of `a` and of a secret neighbour, whose id this returns. It is in the replicas' checkpoints
/// if it `is_saved`, and otherwise in their parts.
pub async fn lose_two(cluster: &mut Cluster, is_saved: bool) -> DocId {
    let (old_log, other) = (cluster.node(VOTER).disk.copy(), neighbours().next().unwrap());
    let changes = vec![upsert("a", "harmless"), upsert(other.as_str(), SECRET)];
    let number = cluster.try_write(Write::new(changes.clone()), None).await.unwrap();
    // The next history uses the number again.
    cluster.history.remove(&number);
    cluster.history.insert(Default::default(), Write::new(changes));
    until("all have the write", || holders(cluster) == 3).await;
    if is_saved {
        cluster.await_collection_of_parts().await;
    }
    go_on_with_log(cluster, old_log).await;
    other
}

#[tokio::test(start_paused = true)]
async fn a_purge_erases_its_documents_from_kept_replicas_and_parts_and_no_others() {
    for (is_saved, bystanders) in [(false, 0), (false, 200), (true, 0), (true, 200)] {
        let mut cluster = Cluster::with(settings(), 3).await;
        lose_two(&mut cluster, is_saved).await;
        assert_eq!(holders(&cluster), 3);
        purge(&mut cluster, neighbours().take(1 + bystanders)).await;
        await_erasure(&cluster).await;
        assert_eq!(holders(&cluster), 0);
        restart_with_log(&cluster, cluster.node(VOTER).disk.copy()).await;
        await_erasure(&cluster).await;
        assert_eq!(salvage(&disks(&cluster)), (acknowledged(&cluster), vec![]));
        purge(&mut cluster, ["a".into()]).await;
        await_erasure(&cluster).await;
        assert!(!disks(&cluster).iter().any(|disk| has(disk, "harmless")));
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_reaches_a_node_that_meets_the_new_log_only_afterwards() {
    for is_saved in [false, true] {
        let mut cluster = Cluster::with(settings(), 3).await;
        let old_log = cluster.node(VOTER).disk.copy();
        // The lost write gets a higher number than the purge will.
        write(&mut cluster, (0..60).map(|_| upsert("b", "")).chain([upsert("a", SECRET)])).await;
        sleep(Duration::from_secs(if is_saved { 60 } else { 1 })).await;
        let away = cluster.node(1).disk.copy();
        cluster.replace_disk(1, MemoryDisk::default()).await;
        go_on_with_log(&cluster, old_log).await;
        purge(&mut cluster, ["a".into()]).await;
        await_erasure(&cluster).await;
        assert!(has(&away, SECRET));
        cluster.replace_disk(1, away).await;
        sleep(Duration::from_secs(2)).await;
        await_erasure(&cluster).await;
        assert_eq!(holders(&cluster), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_from_before_the_loss_spares_what_was_written_after_it() {
    for is_saved in [false, true] {
        let mut cluster = Cluster::with(settings(), 3).await;
        write(&mut cluster, [upsert("a", SECRET), Change::Purge("a".into())]).await;
        await_erasure(&cluster).await;
        let old_log = cluster.node(VOTER).disk.copy();
        // The log loses an election too.
        restart_with_log(&cluster, old_log.copy()).await;
        write(&mut cluster, [upsert("a", "redacted")]).await;
        sleep(Duration::from_secs(if is_saved { 60 } else { 1 })).await;
        go_on_with_log(&cluster, old_log).await;
        await_erasure(&cluster).await;
        assert_eq!(salvage(&disks(&cluster)).0[&"a".into()].text, "redacted");
    }
}

/// The document `a` has been purged, and written again as `redacted`.
async fn with_a_redacted_document() -> Cluster {
    let mut cluster = Cluster::with(settings(), 3).await;
    write(&mut cluster, [upsert("a", SECRET), Change::Purge("a".into()), upsert("a", "redacted")]).await;
    await_erasure(&cluster).await;
    cluster.await_collection_of_parts().await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_lost_write_that_is_erased_for_lack_of_its_note_hides_no_acknowledged_version() {
    lose_an_unanswered_write(true).await;
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_lost_at_once_hides_no_acknowledged_version() {
    lose_an_unanswered_write(false).await;
}

async fn lose_an_unanswered_write(awaits_record: bool) {
    let mut cluster = with_a_redacted_document().await;
    let old_log = cluster.node(VOTER).disk.copy();
    // Nodes 1 and 2 get only the part, and node 3 only the note.
    cluster.lose_stores_for([3]);
    cluster.lose_notes_for([1, 2]);
    cluster.hold(3, [1, 2], Service::Replication);
    let (coordinator, unanswered) = (cluster.node(SPARE).replication.clone(), upsert("a", "unanswered"));
    let key = IdempotencyKey::for_request("key", Default::default());
    coordinator
        .writer
        .write_if("cases", Write::new(vec![unanswered]), Some(key), &Default::default())
        .await
        .unwrap_err();
    cluster.lose_stores_for([]);
    coordinator.writer.first_answer("cases", key).await.unwrap().unwrap_err();
    let number = cluster.collection("cases").last_write;
    // Nodes 1 and 2 keep the part only if they have recorded that they followed the log this far.
    if awaits_record {
        sleep(Duration::from_secs(2)).await;
    }
    restart_with_log(&cluster, old_log).await;
    cluster.lose_notes_for([]);
    cluster.release(3, [1, 2], Service::Replication);
    force(&cluster).await;
    assert!(!disks(&cluster).iter().any(|disk| has(disk, "unanswered")));
    // The lost write is at first the end of the only history, and then a branch.
    for neighbour in neighbours().take(2) {
        let (documents, damage) = salvage(&disks(&cluster));
        assert_eq!(documents, acknowledged(&cluster));
        let [only] = &damage[..] else { panic!("{damage:?}") };
        let is_erased = only.ends_with(&format!("what write {number} made of a"));
        let is_collected = only.ends_with(&format!("the part of write {number} is on none of these disks"));
        // Without the pause, the record may or may not have been made.
        assert!(is_erased || is_collected && !awaits_record, "{only}");
        write(&mut cluster, [upsert(neighbour.as_str(), "")]).await;
    }
}

/// Erasing a patch moves it to the front of its part, so the copy of node 1 has the two in another order.
#[tokio::test(start_paused = true)]
async fn a_patch_that_one_node_has_erased_for_lack_of_its_note_is_salvaged_from_the_others() {
    let mut cluster = with_a_redacted_document().await;
    let (collection, attributes) =
        (cluster.collection("cases").id, [("tag".into(), AttributeKind::Keyword)].into());
    cluster.commit(Command::AddAttributes { collection, attributes }).await;
    let (old_log, other) = (cluster.node(VOTER).disk.copy(), neighbours().next().unwrap());
    let hot = Value::Keyword("privileged".into());
    let edit = Edit::new([("tag".into(), Operation::Set(hot.clone()))].into());
    let changes = vec![Change::Patch(Patch::new("a".into(), edit)), Change::Delete(other)];
    cluster.lose_notes_for([1]);
    cluster.try_write(Write::new(changes), None).await.unwrap();
    go_on_with_log(&cluster, old_log).await;
    let mut disks = disks(&cluster);
    assert_eq!(Vec::from_iter(disks.iter().map(|disk| has(disk, "privileged"))), [false, true, true]);
    for _first in 0..disks.len() {
        let (documents, damage) = salvage(&disks);
        let document = &documents[&"a".into()];
        assert_eq!((&*document.text, &document.attributes["tag"], damage), ("redacted", &hot, vec![]));
        disks.rotate_left(1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_drop_deletes_the_kept_data_of_its_collection_and_of_no_other() {
    for is_saved in [false, true] {
        let mut cluster = Cluster::with(settings(), 3).await;
        cluster.create("other", 1, 3).await;
        lose_two(&mut cluster, is_saved).await;
        let away = cluster.kill(3);
        cluster.commit(Command::DropCollection(cluster.collection("other").id)).await;
        sleep(Duration::from_secs(10)).await;
        assert!([1, 2].iter().all(|&node| has(&cluster.node(node).disk, SECRET)));
        cluster.commit(Command::DropCollection(cluster.collection("cases").id)).await;
        cluster.start(3, away);
        let keeps = |disk: &MemoryDisk| disk.files().iter().any(|it| it.0.contains(".kept"));
        until("nothing is kept", || !disks(&cluster).iter().any(keeps)).await;
        assert_eq!(holders(&cluster), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_write_that_is_erased_beside_its_note_shows_a_purge_that_the_disks_lack() {
    let cluster = with_a_redacted_document().await;
    let (old_log, stale) = (cluster.node(VOTER).disk.copy(), cluster.node(1).disk.copy());
    let coordinator = || cluster.node(SPARE).replication.clone();
    coordinator().writer.write("cases", Write::new(vec![upsert("a", "lost")]), None).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    go_on_with_log(&cluster, old_log).await;
    coordinator().writer.write("cases", Write::new(vec![Change::Purge("a".into())]), None).await.unwrap();
    await_erasure(&cluster).await;
    let kept = cluster.node(2).disk.copy();
    for (path, _) in kept.files().into_iter().filter(|(path, _)| !path.ends_with(".kept")) {
        kept.remove(&path).unwrap();
    }
    assert_eq!(salvage(&[stale, kept]), ([].into(), vec![]));
}

#[tokio::test(start_paused = true)]
async fn a_crash_at_any_step_of_the_erasure_loses_no_other_document() {
    for is_saved in [false, true] {
        let mut cluster = Cluster::with(settings(), 3).await;
        let other = lose_two(&mut cluster, is_saved).await;
        let mut disk = cluster.kill(1);
        purge(&mut cluster, [other]).await;
        for steps in 0..80 {
            disk.set_fault(DiskFault::StopAfter(steps));
            cluster.start(1, disk);
            sleep(Duration::from_secs(3)).await;
            disk = cluster.kill(1);
            assert_eq!(salvage(&[disk.copy()]).0[&"a".into()].text, "harmless", "{steps} steps");
        }
        cluster.start(1, disk);
        await_erasure(&cluster).await;
        assert_eq!(holders(&cluster), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_disk_refuses_the_erasure_is_named_until_it_succeeds() {
    let mut cluster = Cluster::with(settings(), 3).await;
    let other = lose_two(&mut cluster, false).await;
    let disk = cluster.node(1).disk.clone();
    let (path, _) = disk.files().into_iter().find(|(path, _)| path.ends_with("1.kept")).unwrap();
    disk.set_unreadable(&path, Some(0));
    purge(&mut cluster, [other]).await;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(erasing(&cluster), [NodeId(1)].into());
    disk.set_unreadable(&path, None);
    await_erasure(&cluster).await;
    assert_eq!(holders(&cluster), 0);
}

#[tokio::test(start_paused = true)]
async fn a_purge_reaches_kept_data_whose_shard_moves_away_before_or_meanwhile() {
    for (is_saved, delay_ms) in
        [false, true].into_iter().flat_map(|it| [0, 100, 300, 10_000].map(|ms| (it, ms)))
    {
        let mut cluster = Cluster::with(settings(), 3).await;
        let other = lose_two(&mut cluster, is_saved).await;
        let shard = cluster.shard(other.shard(2).0);
        let placed_at = cluster.collection("cases").shard(shard.shard).unwrap().placed_at;
        cluster.open_spare().await;
        cluster.commit(Command::MoveReplica { shard, placed_at, from: NodeId(1), to: NodeId(SPARE) }).await;
        sleep(Duration::from_millis(delay_ms)).await;
        purge(&mut cluster, [other]).await;
        await_erasure(&cluster).await;
        assert_eq!((holders(&cluster), has(&cluster.node(SPARE).disk, SECRET)), (0, false));
        assert_eq!(salvage(&[cluster.node(1).disk.copy()]).0[&"a".into()].text, "harmless");
    }
}

/// A replica leaves the ids of such purges in its files, and the node learns of this one only from a copy of those.
#[tokio::test(start_paused = true)]
async fn a_purge_among_many_that_find_nothing_reaches_kept_data_on_a_node_that_was_down() {
    for is_saved in [false, true] {
        let mut cluster = Cluster::with(settings(), 3).await;
        lose_two(&mut cluster, is_saved).await;
        let disk = cluster.kill(1);
        purge(&mut cluster, neighbours().take(200)).await;
        sleep(Duration::from_secs(60)).await;
        assert!(has(&disk, SECRET));
        let found = salvage(&[disk.copy(), cluster.node(2).disk.copy()]).0;
        assert_eq!(found, acknowledged(&cluster), "a salvage brings the purged document back");
        cluster.start(1, disk);
        await_erasure(&cluster).await;
        assert_eq!(holders(&cluster), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn the_rest_of_a_kept_part_keeps_its_place_among_the_others() {
    async fn lose(cluster: &Cluster, text: &str) {
        let (old_log, write) = (cluster.node(VOTER).disk.copy(), Write::new(vec![upsert("a", text)]));
        cluster.node(SPARE).replication.writer.write("cases", write, None).await.unwrap();
        go_on_with_log(cluster, old_log).await;
    }
    for later in [None, Some("later")] {
        let mut cluster = Cluster::with(settings(), 3).await;
        lose(&cluster, "earlier").await;
        let other = lose_two(&mut cluster, false).await;
        if let Some(text) = later {
            lose(&cluster, text).await;
        }
        purge(&mut cluster, [other]).await;
        await_erasure(&cluster).await;
        assert_eq!(salvage(&disks(&cluster)).0[&"a".into()].text, later.unwrap_or("harmless"));
    }
}

/// A cluster at version 4 has acknowledged a write, and its log has lost that at once.
async fn with_a_lost_write_at_version_4() -> (Cluster, DocId) {
    let versions = VersionRange { newest: Version::V4, ..VersionRange::SUPPORTED };
    let mut cluster = Cluster::of_versions(versions, settings(), 3).await;
    sleep(Duration::from_millis(2500)).await;
    let other = lose_two(&mut cluster, false).await;
    (cluster, other)
}

async fn upgrade(cluster: &mut Cluster) {
    cluster.versions = VersionRange::SUPPORTED;
    restart_with_log(cluster, cluster.node(VOTER).disk.copy()).await;
    assert_eq!(cluster.node(SPARE).log.cluster_state().version(), VersionRange::SUPPORTED.newest);
}

#[tokio::test(start_paused = true)]
async fn a_replica_from_before_version_5_gets_its_collections_uid() {
    let (mut cluster, _) = with_a_lost_write_at_version_4().await;
    cluster.write(3).await;
    cluster.await_collection_of_parts().await;
    assert!(!disks(&cluster).iter().any(|disk| has(disk, "uid")));
    upgrade(&mut cluster).await;
    let manifests = contents(&cluster.node(1).disk, "manifest");
    assert!(manifests.len() == 2 && manifests.iter().all(|file| file.windows(3).any(|it| it == b"uid")));
}

#[tokio::test(start_paused = true)]
async fn parts_from_before_version_5_are_kept_and_listed_until_they_are_purged_or_dropped() {
    let (mut cluster, other) = with_a_lost_write_at_version_4().await;
    upgrade(&mut cluster).await;
    cluster.await_collection_of_parts().await;
    assert_eq!(salvage(&disks(&cluster)), (acknowledged(&cluster), vec![]));
    let listed = doubts(&disks(&cluster));
    let is_applied =
        |(_, doubt): &(DocId, Doubt)| matches!(doubt, Doubt::Unconfirmed { is_applied: true, .. });
    assert!(listed.len() == 2 && listed.iter().all(is_applied));

    purge(&mut cluster, [other]).await;
    await_erasure(&cluster).await;
    assert_eq!((holders(&cluster), salvage(&disks(&cluster)).0), (0, acknowledged(&cluster)));
    write(&mut cluster, [upsert("a", "later")]).await;
    assert_eq!(salvage(&disks(&cluster)).0, acknowledged(&cluster));

    cluster.commit(Command::DropCollection(cluster.collection("cases").id)).await;
    until("all have let go", || disks(&cluster).iter().all(|disk| disk.list("parts").unwrap().is_empty()))
        .await;
}

/// Purges a secret that a force has lost at version 4, and returns how many nodes keep it.
async fn purge_after_a_force_at_version_4(is_saved: bool, shares_a_write: bool) -> usize {
    let versions = VersionRange { newest: Version::V4, ..VersionRange::SUPPORTED };
    let mut cluster = Cluster::of_versions(versions, settings(), 3).await;
    write(&mut cluster, shares_a_write.then(|| upsert("a", "shared"))).await;
    let (old_log, other) = (cluster.node(VOTER).disk.copy(), neighbours().next().unwrap());
    let lost = Write::new(vec![upsert("a", "harmless"), upsert(other.as_str(), SECRET)]);
    cluster.node(SPARE).replication.writer.write("cases", lost, None).await.unwrap();
    sleep(Duration::from_secs(3)).await;
    if is_saved {
        cluster.await_collection_of_parts().await;
        // A power loss would otherwise bring the deleted parts back.
        (1..=3).for_each(|node| cluster.node(node).disk.sync_folder("parts").unwrap());
    }
    go_on_with_log(&cluster, old_log).await;
    write(&mut cluster, [upsert("a", "later")]).await;
    upgrade(&mut cluster).await;
    assert_eq!(holders(&cluster), 3);
    purge(&mut cluster, [other]).await;
    sleep(Duration::from_secs(60)).await;
    assert!(disks(&cluster).iter().all(|disk| has(disk, "harmless")));
    assert_eq!(erasing(&cluster).len(), holders(&cluster));
    holders(&cluster)
}

/// A known issue: see README.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the replicas keep the secret")]
async fn a_purge_reaches_a_kept_replica_from_before_version_5_that_shares_a_write_with_its_collection() {
    assert_eq!(purge_after_a_force_at_version_4(true, false).await, 3);
    assert_eq!(purge_after_a_force_at_version_4(true, true).await, 0, "the replicas keep the secret");
}

/// A known issue: see README.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the parts keep the secret")]
async fn a_purge_reaches_kept_parts_from_before_version_5() {
    assert_eq!(purge_after_a_force_at_version_4(false, true).await, 0, "the parts keep the secret");
}
