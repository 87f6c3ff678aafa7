//! Documents that are read from the disks of stopped nodes, without the log.

mod stories;

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use bytes::Bytes;
use futures::future::join_all;
use tideline_model::{
    Change, CollectionId, DocId, Document, Error, NodeId, Snapshot, Version, VersionRange, Write,
};
use tideline_replication::{Doubt, Salvage, Salvaged, Settings};
use tideline_runtime::{Disk, File, MemoryDisk, RealDisk};
use tideline_state::{Backlog, Command};
use tideline_transport::Service;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, VOTER, until};
use crate::unexplained::{force, go_on_with_log, restart_with_log};

const CHECKPOINT_AGE: Duration = Duration::from_secs(20);

/// Its files of parts are large, so parts stay in them after they have been saved.
fn settings() -> Settings {
    let checkpoint_after = Backlog { writes: 1000, bytes: 1 << 30 };
    let (checkpoint_age, part_file_bytes) = (CHECKPOINT_AGE, 1 << 20);
    Settings { checkpoint_after, checkpoint_age, part_file_bytes, ..Settings::small() }
}

async fn cluster() -> Cluster {
    Cluster::with(settings(), 3).await
}

pub fn upsert(id: &str, text: &str) -> Change {
    Change::Upsert(Document { id: id.into(), text: text.into(), ..Document::default() })
}

pub async fn write(cluster: &mut Cluster, changes: impl IntoIterator<Item = Change>) {
    for change in changes {
        cluster.try_write(Write::new(vec![change]), None).await.unwrap();
    }
}

pub fn disks(cluster: &Cluster) -> Vec<MemoryDisk> {
    [1, 2, 3].map(|node| cluster.node(node).disk.copy()).into()
}

/// What a salvage gives of one collection.
#[derive(Default)]
struct Output {
    documents: BTreeMap<DocId, Document>,
    doubts: Vec<(DocId, Doubt)>,
}

/// The output for each collection, and what is damaged.
fn salvage_each(disks: &[MemoryDisk]) -> (Vec<Output>, Vec<String>) {
    let mut salvage = Salvage::default();
    disks.iter().for_each(|disk| salvage.add("disk", Arc::new(disk.clone())).unwrap());
    let mut outputs = Vec::new();
    for (collection, shards) in salvage.collections() {
        let mut output = Output::default();
        let mut take = |found| {
            match found {
                Salvaged::Document(it) => assert_eq!(output.documents.insert(it.id.clone(), it), None),
                Salvaged::Doubt(id, doubt) => output.doubts.push((id, doubt)),
            }
            Ok::<_, Error>(())
        };
        shards.into_iter().for_each(|shard| _ = salvage.read(collection, shard, &mut take).unwrap());
        outputs.push(output);
    }
    (outputs, salvage.damage)
}

/// The documents of all collections, and what is damaged.
pub fn salvage(disks: &[MemoryDisk]) -> (BTreeMap<DocId, Document>, Vec<String>) {
    let (outputs, damage) = salvage_each(disks);
    (outputs.into_iter().flat_map(|output| output.documents).collect(), damage)
}

pub fn doubts(disks: &[MemoryDisk]) -> Vec<(DocId, Doubt)> {
    salvage_each(disks).0.into_iter().flat_map(|output| output.doubts).collect()
}

/// Fails unless exactly these documents come out, without any doubt.
fn assert_exact(disks: &[MemoryDisk], expected: BTreeMap<DocId, Document>) {
    assert_eq!(salvage(disks), (expected, vec![]));
    assert_eq!(Vec::from_iter(doubts(disks).into_iter().map(|(id, _)| id)), []);
}

/// Fails unless the lost collection and the new one with its number come out apart, with these numbers of documents.
fn assert_apart(disks: &[MemoryDisk], new_documents: usize) {
    let (outputs, damage) = salvage_each(disks);
    let counts = |output: &Output| {
        let new = output.documents.keys().filter(|id| id.as_str().starts_with("new")).count();
        (new, output.documents.len(), output.doubts.len())
    };
    let mut found = Vec::from_iter(outputs.iter().map(counts));
    found.sort();
    assert_eq!((found, damage), (vec![(0, 20, 0), (20, new_documents, 0)], vec![]));
}

pub fn acknowledged(cluster: &Cluster) -> BTreeMap<DocId, Document> {
    let changes = cluster.history.values().flat_map(|write| &write.changes);
    let latest: BTreeMap<_, _> = changes.map(|change| (change.id().clone(), change.document())).collect();
    latest.into_iter().filter_map(|(id, document)| Some((id, document?.clone()))).collect()
}

#[tokio::test(start_paused = true)]
async fn the_disks_give_the_acknowledged_documents_after_every_write() {
    let mut cluster = cluster().await;
    let stale = cluster.node(1).disk.copy();
    let mut dice = 1u64;
    for step in 0..300 {
        dice = dice.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        let id = format!("d{}", (dice >> 33) % 5);
        let change = match (dice >> 43) % 20 {
            0 => Change::Purge(id.into()),
            1..6 => Change::Delete(id.into()),
            _ => upsert(&id, &step.to_string()),
        };
        write(&mut cluster, [change]).await;
        sleep(Duration::from_secs(1)).await;
        let disks = [vec![stale.clone()], disks(&cluster)].concat();
        assert_eq!(salvage(&disks), (acknowledged(&cluster), Vec::new()), "step {step}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_copy_of_a_disk_changes_nothing_wherever_it_is_given() {
    let mut cluster = cluster().await;
    let mut copies = Vec::new();
    let mut dice = 2u64;
    for step in 0..150 {
        dice = dice.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        let id = format!("d{}", (dice >> 33) % 5);
        let change = match (dice >> 43) % 20 {
            0 => Change::Purge(id.into()),
            1..6 => Change::Delete(id.into()),
            _ => upsert(&id, &step.to_string()),
        };
        write(&mut cluster, [change]).await;
        copies.push(cluster.node(1).disk.copy());
        sleep(Duration::from_secs(1)).await;
        for age in [3, 12, 30, 70].into_iter().filter(|&age| age <= step) {
            for place in [0, 3] {
                let mut disks = disks(&cluster);
                disks.insert(place, copies[step - age].clone());
                assert_eq!(
                    salvage(&disks).0,
                    acknowledged(&cluster),
                    "step {step}, age {age}, place {place}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_parts_of_a_node_that_died_earlier_undo_no_later_write() {
    let mut cluster = cluster().await;
    write(&mut cluster, ["x", "y", "z"].map(|id| upsert(id, "old"))).await;
    cluster.hold(3, [VOTER, SPARE, 1, 2], Service::Log);
    cluster.hold(VOTER, [3], Service::Log);
    write(&mut cluster, [Change::Purge("x".into())]).await;
    sleep(Duration::from_millis(100)).await;
    let dead = cluster.node(3).disk.copy();
    cluster.release(3, [VOTER, SPARE, 1, 2], Service::Log);
    cluster.release(VOTER, [3], Service::Log);
    sleep(5 * CHECKPOINT_AGE).await;
    write(&mut cluster, [upsert("x", "new"), upsert("y", "new"), Change::Delete("z".into())]).await;
    for place in 0..3 {
        let mut disks = disks(&cluster)[..2].to_vec();
        disks.insert(place, dead.clone());
        assert_eq!(salvage(&disks).0, acknowledged(&cluster), "place {place}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_part_that_is_dropped_for_a_saved_purge_leaves_its_id_in_doubt() {
    let mut cluster = cluster().await;
    let secret = Write::new(vec![upsert("a", "secret")]);
    cluster.hold(SPARE, [1, 2], Service::Replication);
    cluster.try_write(secret, None).await.unwrap_err();
    cluster.release(SPARE, [1, 2], Service::Replication);
    cluster.hold(3, [VOTER, SPARE, 1, 2], Service::Log);
    cluster.hold(VOTER, [3], Service::Log);
    write(&mut cluster, [Change::Purge("a".into())]).await;
    sleep(Duration::from_secs(2)).await;
    assert_eq!(salvage(&disks(&cluster)).0, [].into());
    let found = doubts(&disks(&cluster));
    assert!(
        matches!(&found[..], [(_, Doubt::Unconfirmed { changes, confirmed: None, .. })] if changes.is_empty())
    );
}

#[tokio::test(start_paused = true)]
async fn a_refused_write_or_purge_is_listed_and_changes_nothing() {
    let mut cluster = cluster().await;
    write(&mut cluster, [upsert("a", "acknowledged")]).await;
    cluster
        .commit(Command::PlaceHold { collection: cluster.collection("cases").id, label: "x".into() })
        .await;
    cluster.try_write(Write::new(vec![Change::Purge("a".into())]), None).await.unwrap_err();
    cluster.lose_stores_for([1, 2]);
    cluster.try_write(Write::new(vec![upsert("a", "refused")]), None).await.unwrap_err();
    assert_eq!(salvage(&disks(&cluster)), (acknowledged(&cluster), vec![]));
    let found = doubts(&disks(&cluster));
    let [(_, Doubt::Unconfirmed { changes, is_applied: false, .. })] = &found[..] else {
        panic!("not listed")
    };
    assert_eq!(changes, &[Change::Purge("a".into()), upsert("a", "refused")]);
}

#[tokio::test(start_paused = true)]
async fn a_write_that_repeats_a_saved_one_exactly_counts() {
    let mut cluster = cluster().await;
    write(&mut cluster, [upsert("a", "one"), upsert("a", "two")]).await;
    cluster.await_collection_of_parts().await;
    write(&mut cluster, [upsert("a", "one")]).await;
    assert_eq!(salvage(&disks(&cluster)).0, acknowledged(&cluster));
}

/// Writes two versions of a document, which only node 1 saves, and then the first again, which only the others get.
async fn repeat_on_lagging_nodes(cluster: &mut Cluster) -> [MemoryDisk; 3] {
    write(cluster, [upsert("a", "privileged"), upsert("a", "")]).await;
    sleep(Duration::from_secs(1)).await;
    let before = [2, 3].map(|node| cluster.kill(node));
    sleep(2 * CHECKPOINT_AGE).await;
    let furthest = cluster.kill(1);
    (2..).zip(before).for_each(|(node, disk)| cluster.start(node, disk));
    sleep(Duration::from_secs(3)).await;
    write(cluster, [upsert("a", "privileged")]).await;
    [furthest, cluster.node(2).disk.copy(), cluster.node(3).disk.copy()]
}

#[tokio::test(start_paused = true)]
async fn a_repeated_write_counts_although_only_a_node_that_lacks_it_has_saved_the_original() {
    let mut cluster = cluster().await;
    let disks = repeat_on_lagging_nodes(&mut cluster).await;
    assert_eq!(salvage(&disks).0, acknowledged(&cluster));
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_repeated_twice_counts() {
    let mut cluster = cluster().await;
    write(&mut cluster, [upsert("a", "privileged"), upsert("a", "")]).await;
    sleep(5 * CHECKPOINT_AGE).await;
    let disks = repeat_on_lagging_nodes(&mut cluster).await;
    assert_exact(&disks, acknowledged(&cluster));
}

#[tokio::test(start_paused = true)]
async fn parts_keep_their_order_when_a_drop_has_them_moved() {
    let mut cluster = cluster().await;
    cluster.create("other", 1, 3).await;
    let write_other = Write::new(vec![upsert("x", "")]);
    cluster.node(SPARE).replication.writer.write("other", write_other, None).await.unwrap();
    write(&mut cluster, (0..20).map(|number| upsert("a", &number.to_string()))).await;
    cluster.commit(Command::DropCollection(cluster.collection("other").id)).await;
    sleep(Duration::from_secs(2)).await;
    assert_eq!(salvage(&disks(&cluster)).0, acknowledged(&cluster));
}

#[tokio::test(start_paused = true)]
async fn parts_that_some_nodes_missed_are_put_in_order() {
    // From version 6 on, a shard takes no writes while none of the replicas in reach serves.
    let versions = VersionRange { newest: Version::V5, ..VersionRange::SUPPORTED };
    miss_parts_in_turn(Cluster::of_versions(versions, settings(), 3).await).await;
}

#[tokio::test(start_paused = true)]
async fn parts_that_some_nodes_missed_are_put_in_order_while_a_peer_is_known_to_serve() {
    let cluster = cluster().await;
    assert!(cluster.node(VOTER).log.cluster_state().version() >= Version::V6);
    cluster.let_serving_through();
    miss_parts_in_turn(cluster).await;
}

async fn miss_parts_in_turn(mut cluster: Cluster) {
    for (node, text) in [(1, "one"), (3, "two"), (1, "three"), (2, "four")] {
        cluster.hold(SPARE, [node], Service::Replication);
        write(&mut cluster, [upsert("a", text)]).await;
        assert_eq!(salvage(&disks(&cluster)).0, acknowledged(&cluster), "{text}");
        let disk = cluster.kill(node);
        cluster.release(SPARE, [node], Service::Replication);
        // It can't fetch what it has missed.
        cluster.hold(node, [1, 2, 3], Service::Replication);
        cluster.start(node, disk.copy());
        sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn purged_content_comes_neither_from_an_old_disk_nor_from_a_write_that_was_sent_again() {
    let mut cluster = cluster().await;
    write(&mut cluster, [upsert("a", "saved")]).await;
    cluster.await_collection_of_parts().await;
    let secret = Write::new(vec![upsert("a", "secret")]);
    cluster.try_write(secret.clone(), Some("key")).await.unwrap();
    let old = disks(&cluster);
    write(&mut cluster, [Change::Purge("a".into())]).await;
    assert_eq!(salvage(&disks(&cluster)).0, [].into());
    cluster.await_collection_of_parts().await;
    cluster.try_write(secret, Some("key")).await.unwrap();
    assert_eq!(salvage(&[old, disks(&cluster)].concat()).0, [].into());
}

#[tokio::test(start_paused = true)]
async fn the_lost_history_comes_out_without_what_the_new_one_has_purged() {
    let mut cluster = cluster().await;
    let (old_log, old) = (cluster.node(VOTER).disk.copy(), disks(&cluster));
    write(&mut cluster, [upsert("a", "secret"), upsert("b", "lost")]).await;
    cluster.await_collection_of_parts().await;
    let own = cluster.node(1).disk.copy();
    (1..=VOTER).for_each(|node| _ = cluster.kill(node));
    let given = [own, old[1].clone(), old[2].clone(), MemoryDisk::default(), old_log];
    (1..).zip(given).for_each(|(node, disk)| cluster.start(node, disk));
    sleep(CHECKPOINT_AGE).await;
    force(&cluster).await;
    write(&mut cluster, (0..30).map(|_| Change::Delete("c".into())).chain([Change::Purge("a".into())])).await;
    sleep(2 * CHECKPOINT_AGE).await;
    assert_eq!(Vec::from_iter(salvage(&disks(&cluster)).0.into_keys()), ["b".into()]);
}

#[tokio::test(start_paused = true)]
async fn what_is_written_after_a_lost_purge_comes_out_once_that_purge_has_been_repeated() {
    for is_repeated in [false, true] {
        let mut cluster = cluster().await;
        write(&mut cluster, [upsert("a", "secret")]).await;
        let old_log = cluster.node(VOTER).disk.copy();
        write(&mut cluster, [Change::Purge("a".into())]).await;
        sleep(Duration::from_secs(2)).await;
        go_on_with_log(&cluster, old_log).await;
        write(&mut cluster, is_repeated.then(|| Change::Purge("a".into()))).await;
        write(&mut cluster, [upsert("a", "redacted")]).await;
        let texts = Vec::from_iter(salvage(&disks(&cluster)).0.into_values().map(|it| it.text));
        assert_eq!(texts, Vec::from_iter(is_repeated.then_some("redacted")));
    }
}

#[tokio::test(start_paused = true)]
async fn a_resend_from_before_version_5_undoes_no_later_write() {
    let versions = VersionRange { newest: Version::V4, ..VersionRange::SUPPORTED };
    let mut cluster = Cluster::of_versions(versions, settings(), 3).await;
    sleep(Duration::from_millis(2500)).await;
    let first = Write::new(vec![upsert("a", "first"), upsert("b", "first")]);
    cluster.try_write(first.clone(), Some("key")).await.unwrap();
    write(&mut cluster, [upsert("a", "second"), Change::Delete("b".into())]).await;
    cluster.try_write(first, Some("key")).await.unwrap();
    cluster.versions = VersionRange::SUPPORTED;
    restart_with_log(&cluster, cluster.node(VOTER).disk.copy()).await;
    for wait in [Duration::ZERO, 5 * CHECKPOINT_AGE] {
        sleep(wait).await;
        assert_eq!(salvage(&disks(&cluster)), (acknowledged(&cluster), vec![]));
        assert_eq!(doubts(&disks(&cluster)).len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn damage_is_named_and_another_copy_is_read() {
    let mut cluster = cluster().await;
    cluster.write(3).await;
    cluster.await_collection_of_parts().await;
    cluster.write(1).await;
    sleep(Duration::from_secs(1)).await;
    let disks = disks(&cluster);
    for pattern in [".segment", "parts/"] {
        let (path, bytes) = disks[0].files().into_iter().find(|(path, _)| path.contains(pattern)).unwrap();
        disks[0].flip_bit(&path, 8 * bytes - 1);
    }
    let (documents, damage) = salvage(&disks);
    assert_eq!((documents, damage.len()), (acknowledged(&cluster), 2));
}

#[tokio::test(start_paused = true)]
async fn a_repeated_purge_or_write_counts_although_one_node_has_lost_its_checkpoint() {
    let mut cluster = cluster().await;
    let repeated = [Change::Purge("a".into()), upsert("b", "privileged")];
    write(&mut cluster, repeated.clone().into_iter().chain([upsert("a", "secret"), upsert("b", "")])).await;
    cluster.await_collection_of_parts().await;
    // The disks are taken before any replica learns of the commits, and so saves the purge.
    [1, 2, 3].into_iter().for_each(|node| cluster.hold(node, [VOTER, SPARE], Service::Log));
    cluster.hold(VOTER, [1, 2, 3], Service::Log);
    write(&mut cluster, repeated.into_iter().rev()).await;
    let disks = disks(&cluster);
    for (path, bytes) in disks[0].files().into_iter().filter(|(path, _)| path.ends_with("manifest")) {
        disks[0].flip_bit(&path, 8 * bytes - 1);
    }
    assert_eq!(salvage(&disks).0, acknowledged(&cluster));
}

#[tokio::test(start_paused = true)]
async fn a_document_that_two_histories_have_changed_is_listed_with_both_versions() {
    let mut cluster = cluster().await;
    let old = [1, 2, 3, SPARE, VOTER].map(|node| cluster.node(node).disk.copy());
    write(&mut cluster, [upsert("a", "lost")]).await;
    cluster.await_collection_of_parts().await;
    let witness = cluster.node(1).disk.copy();
    (1..=VOTER).for_each(|node| _ = cluster.kill(node));
    (1..).zip(old).for_each(|(node, disk)| cluster.start(node, disk));
    sleep(CHECKPOINT_AGE).await;
    write(&mut cluster, [upsert("a", "new")]).await;
    cluster.await_collection_of_parts().await;
    let disks = [vec![witness], disks(&cluster)].concat();
    let found = doubts(&disks);
    let [(id, Doubt::Forked(others))] = &found[..] else { panic!("not listed") };
    let texts = others.iter().flatten().chain([&salvage(&disks).0[id]]).map(|it| it.text.clone()).collect();
    assert_eq!(BTreeSet::from(["lost", "new"].map(String::from)), texts);
}

#[tokio::test(start_paused = true)]
async fn the_writes_of_both_histories_come_out_and_the_later_history_wins() {
    for wait in [Duration::ZERO, 2 * CHECKPOINT_AGE] {
        let mut cluster = cluster().await;
        write(&mut cluster, ["kept", "deleted", "both"].map(|id| upsert(id, "early"))).await;
        let old_log = cluster.node(VOTER).disk.copy();
        let changes = (0..40).map(|round| upsert("both", &round.to_string()));
        write(&mut cluster, changes.chain([upsert("lost", ""), Change::Delete("deleted".into())])).await;
        sleep(wait).await;
        go_on_with_log(&cluster, old_log).await;
        write(&mut cluster, [upsert("both", "later"), upsert("new", "")]).await;
        let (documents, damage) = salvage(&disks(&cluster));
        let texts = Vec::from_iter(documents.iter().map(|(id, it)| (id.as_str(), it.text.as_str())));
        assert_eq!(
            (texts, damage),
            (vec![("both", "later"), ("kept", "early"), ("lost", ""), ("new", "")], vec![])
        );
        assert!(matches!(&doubts(&disks(&cluster))[..], [(_, Doubt::Forked(others))] if others.len() == 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_write_counts_although_the_last_saved_one_is_repeated_after_it() {
    let mut cluster = cluster().await;
    let ids = (0..20).map(|number| DocId::from(format!("z{number}")));
    let neighbour = ids.into_iter().find(|id| id.shard(2) == DocId::from("a").shard(2)).unwrap();
    let [first, last] = [upsert("a", "privileged"), Change::Delete(neighbour)];
    write(&mut cluster, [first.clone(), upsert("a", ""), last.clone()]).await;
    cluster.await_collection_of_parts().await;
    write(&mut cluster, [first, last]).await;
    assert_eq!(salvage(&disks(&cluster)).0, acknowledged(&cluster));
}

/// Loses a collection of two shards from the log, and makes one of four that gets the same number. Unless
/// `is_saved`, the lost one has had no checkpoint.
async fn with_a_number_used_twice(is_saved: bool) -> Cluster {
    let (mut cluster, old_log, lost) = with_a_young_collection(Version::V5, is_saved).await;
    go_on_with_log(&cluster, old_log).await;
    use_number_again(&mut cluster, lost, 4).await;
    cluster
}

/// Also returns the voter's disk from before the collection was made, and the collection's number.
/// A force lets that number be used again only below version 6.
async fn with_a_young_collection(newest: Version, is_saved: bool) -> (Cluster, MemoryDisk, CollectionId) {
    let versions = VersionRange { newest, ..VersionRange::SUPPORTED };
    let mut cluster = Cluster::of_versions(versions, settings(), 3).await;
    cluster.commit(Command::DropCollection(cluster.collection("cases").id)).await;
    sleep(CHECKPOINT_AGE).await;
    let old_log = cluster.node(VOTER).disk.copy();
    for draining in [false, true].repeat(20) {
        cluster.commit(Command::DrainNode { node: NodeId(SPARE), draining }).await;
    }
    cluster.create("cases", 2, 3).await;
    let lost = cluster.collection("cases").id;
    write(&mut cluster, twenty("lost")).await;
    if is_saved {
        cluster.await_collection_of_parts().await;
    } else {
        sleep(Duration::from_secs(2)).await;
    }
    (cluster, old_log, lost)
}

fn twenty(prefix: &str) -> impl Iterator<Item = Change> {
    (0..20).map(move |number| upsert(&format!("{prefix}{number}"), ""))
}

async fn use_number_again(cluster: &mut Cluster, lost: CollectionId, shards: u32) {
    let idle = Command::DrainNode { node: NodeId(SPARE), draining: true };
    let position = cluster.commit(Command::DrainNode { node: NodeId(SPARE), draining: false }).await.0;
    for _ in position + 1..lost.0 {
        cluster.commit(idle.clone()).await;
    }
    cluster.create("cases", shards, 3).await;
    assert_eq!(cluster.collection("cases").id, lost);
    sleep(CHECKPOINT_AGE).await;
    write(cluster, twenty("new")).await;
    sleep(3 * CHECKPOINT_AGE).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_collection_with_the_number_of_a_lost_one_does_not_pass_for_it() {
    assert_apart(&disks(&with_a_number_used_twice(true).await), 20);
}

#[tokio::test(start_paused = true)]
async fn a_purge_spares_a_lost_collection_with_the_same_number_whose_nodes_are_named_until_it_is_deleted() {
    for is_saved in [false, true] {
        let mut cluster = with_a_number_used_twice(is_saved).await;
        write(&mut cluster, [Change::Purge("lost3".into())]).await;
        sleep(3 * CHECKPOINT_AGE).await;
        assert_apart(&disks(&cluster), 20);
        let erasing = || cluster.node(VOTER).log.cluster_state().erasing(&cluster.collection("cases"));
        assert_eq!(erasing(), [1, 2, 3].map(NodeId).into());
        for disk in [1, 2, 3].map(|node| cluster.node(node).disk.clone()) {
            disk.files()
                .iter()
                .filter(|it| it.0.contains(".kept"))
                .for_each(|it| disk.remove(&it.0).unwrap());
        }
        until("nothing is left", || erasing().is_empty()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_collection_does_not_pass_for_a_lost_one_of_which_only_parts_are_left() {
    assert_apart(&disks(&with_a_number_used_twice(false).await), 20);
}

#[tokio::test(start_paused = true)]
async fn a_new_collection_does_not_pass_for_a_lost_one_whose_writes_it_has_been_sent() {
    let (mut cluster, old_log, lost) = with_a_young_collection(Version::V5, false).await;
    go_on_with_log(&cluster, old_log).await;
    use_number_again(&mut cluster, lost, 2).await;
    write(&mut cluster, twenty("lost")).await;
    sleep(3 * CHECKPOINT_AGE).await;
    assert_apart(&disks(&cluster), 40);
}

#[tokio::test(start_paused = true)]
async fn a_new_collection_does_not_pass_for_a_lost_one_after_it_has_lost_a_write_too() {
    let mut cluster = with_a_number_used_twice(false).await;
    lose_a_write(&mut cluster).await;
    assert_apart(&disks(&cluster), 21);
}

#[tokio::test(start_paused = true)]
async fn a_new_collection_does_not_pass_for_a_lost_one_on_a_node_that_returns_after_it_was_made() {
    let (mut cluster, old_log, lost) = with_a_young_collection(Version::V6, false).await;
    let found = cluster.node(1).disk.copy();
    (1..=VOTER).for_each(|node| _ = cluster.kill(node));
    (1..VOTER).for_each(|node| cluster.start(node, MemoryDisk::default()));
    cluster.start(VOTER, old_log);
    sleep(CHECKPOINT_AGE).await;
    use_number_again(&mut cluster, lost, 2).await;
    cluster.kill(1);
    cluster.start(1, found);
    sleep(CHECKPOINT_AGE).await;
    force(&cluster).await;
    sleep(3 * CHECKPOINT_AGE).await;
    assert_apart(&disks(&cluster), 20);
}

#[tokio::test(start_paused = true)]
async fn a_new_collection_does_not_pass_for_a_lost_one_on_disks_from_before_the_force() {
    for is_saved in [false, true] {
        let (mut cluster, old_log, lost) = with_a_young_collection(Version::V5, is_saved).await;
        let found = disks(&cluster);
        cluster.kill(VOTER);
        cluster.start(VOTER, old_log);
        sleep(CHECKPOINT_AGE).await;
        cluster.node(VOTER).log.force_recovery();
        sleep(CHECKPOINT_AGE).await;
        // Every node that ran through a force must start again.
        for node in 1..=VOTER {
            let disk = cluster.kill(node);
            cluster.start(node, if node == VOTER { disk } else { MemoryDisk::default() });
        }
        cluster.await_ready().await;
        assert_eq!(cluster.node(1).log.lineage().0, 1);
        use_number_again(&mut cluster, lost, 4).await;
        assert_apart(&[found, disks(&cluster)].concat(), 20);
    }
}

/// Has the log lose a write that no checkpoint holds.
async fn lose_a_write(cluster: &mut Cluster) {
    let old_log = cluster.node(VOTER).disk.copy();
    write(cluster, [upsert("last", "")]).await;
    sleep(Duration::from_secs(2)).await;
    go_on_with_log(cluster, old_log).await;
}

#[tokio::test(start_paused = true)]
async fn a_collection_that_goes_on_is_certain_beside_its_kept_parts() {
    let mut cluster = cluster().await;
    write(&mut cluster, twenty("early")).await;
    sleep(3 * CHECKPOINT_AGE).await;
    lose_a_write(&mut cluster).await;
    let disks = disks(&cluster);
    assert!(disks[0].files().iter().any(|(path, _)| path.starts_with("parts/") && path.ends_with(".kept")));
    assert_exact(&disks, acknowledged(&cluster));
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_lost_nothing_is_certain_beside_one_that_did() {
    let mut cluster = cluster().await;
    write(&mut cluster, (0..20).map(|number| upsert(&format!("early{number}"), ""))).await;
    sleep(Duration::from_secs(2)).await;
    let (old_log, old) = (cluster.node(VOTER).disk.copy(), disks(&cluster));
    write(&mut cluster, [upsert("lost", "")]).await;
    cluster.await_collection_of_parts().await;
    let own = cluster.node(1).disk.copy();
    (1..=VOTER).for_each(|node| _ = cluster.kill(node));
    let given = [own, old[1].clone(), old[2].clone(), MemoryDisk::default(), old_log];
    (1..).zip(given).for_each(|(node, disk)| cluster.start(node, disk));
    sleep(3 * CHECKPOINT_AGE).await;
    assert_exact(&disks(&cluster), acknowledged(&cluster));
}

fn neighbour_of(id: &str) -> DocId {
    let mut ids = (0..20).map(|number| DocId::from(format!("z{number}")));
    ids.find(|other| other.shard(2) == DocId::from(id).shard(2)).unwrap()
}

#[tokio::test(start_paused = true)]
async fn an_old_copy_of_a_disk_hides_no_repeated_write() {
    let mut cluster = cluster().await;
    let [first, last] = [upsert("a", "privileged"), Change::Delete(neighbour_of("a"))];
    write(&mut cluster, [first.clone(), Change::Delete("a".into()), last.clone()]).await;
    let old = cluster.node(1).disk.copy();
    cluster.await_collection_of_parts().await;
    write(&mut cluster, [first, last]).await;
    assert_exact(&[vec![old], disks(&cluster)].concat(), acknowledged(&cluster));
}

#[tokio::test(start_paused = true)]
async fn a_lost_write_that_repeats_a_saved_one_is_not_hidden_by_later_writes() {
    for wait in [0, 2].map(Duration::from_secs) {
        let mut cluster = cluster().await;
        write(&mut cluster, [upsert("a", "privileged"), upsert("a", "")]).await;
        sleep(Duration::from_secs(2)).await;
        let old_log = cluster.node(VOTER).disk.copy();
        write(&mut cluster, [upsert("a", "privileged")]).await;
        let mut expected = acknowledged(&cluster);
        sleep(wait).await;
        go_on_with_log(&cluster, old_log).await;
        let later = upsert(&neighbour_of("a").to_string(), "");
        expected.insert(later.id().clone(), later.document().unwrap().clone());
        write(&mut cluster, [later]).await;
        for _ in 0..60 {
            sleep(Duration::from_secs(1)).await;
            assert_exact(&disks(&cluster), expected.clone());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_document_comes_out_although_a_new_collection_has_been_sent_it_and_deleted_it() {
    let (mut cluster, old_log, lost) = with_a_young_collection(Version::V5, false).await;
    go_on_with_log(&cluster, old_log).await;
    use_number_again(&mut cluster, lost, 2).await;
    write(&mut cluster, twenty("lost").chain([Change::Delete("lost3".into())])).await;
    for _ in 0..60 {
        sleep(Duration::from_secs(1)).await;
        assert_apart(&disks(&cluster), 39);
    }
}

#[tokio::test(start_paused = true)]
async fn a_document_that_is_written_again_as_before_its_purge_counts() {
    let mut cluster = cluster().await;
    let [first, last] = [upsert("a", "again"), Change::Delete(neighbour_of("a"))];
    write(&mut cluster, [first.clone(), Change::Purge("a".into()), last.clone()]).await;
    cluster.await_collection_of_parts().await;
    write(&mut cluster, [first, last]).await;
    assert_exact(&disks(&cluster), acknowledged(&cluster));
}

#[tokio::test(start_paused = true)]
async fn a_repeat_that_is_stored_before_the_last_saved_write_and_committed_after_it_counts() {
    let mut cluster = cluster().await;
    write(&mut cluster, [upsert("a", "privileged")]).await;
    sleep(CHECKPOINT_AGE - Duration::from_millis(500)).await;
    // The repeat has its part stored, and then can't reach the log.
    let [repeat, other] = ["privileged", ""].map(|text| Write::new(vec![upsert("a", text)]));
    let (coordinator, sent) = (cluster.node(SPARE).replication.clone(), repeat.clone());
    cluster.hold(SPARE, [1, 2, 3], Service::Replication);
    let repeating = tokio::spawn(async move { coordinator.writer.write("cases", sent, None).await });
    sleep(Duration::from_millis(50)).await;
    cluster.hold(SPARE, [VOTER], Service::Log);
    cluster.release(SPARE, [1, 2, 3], Service::Replication);
    sleep(Duration::from_millis(50)).await;
    let earlier = cluster.node(1).replication.writer.write("cases", other, None).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    cluster.release(SPARE, [VOTER], Service::Log);
    let later = repeating.await.unwrap().unwrap();
    assert!(later > earlier);
    cluster.history.insert(later, repeat);
    assert_exact(&disks(&cluster), acknowledged(&cluster));
}

/// Node 1 saves `first` and `then`, which node 3 misses. `first` is repeated without node 1, and node 2's disk is lost.
async fn repeat_on_a_node_that_missed_all(
    first: Vec<Change>,
    then: Vec<Change>,
) -> ([MemoryDisk; 2], Cluster) {
    let mut cluster = cluster().await;
    write(&mut cluster, twenty("early")).await;
    cluster.await_collection_of_parts().await;
    let behind = cluster.node(3).disk.copy();
    write(&mut cluster, [first.clone(), then].concat()).await;
    cluster.await_collection_of_parts().await;
    let furthest = cluster.node(1).disk.copy();
    write(&mut cluster, first).await;
    sleep(Duration::from_millis(100)).await;
    // A node that returns stores new parts before it has fetched those that it missed.
    let disk = cluster.node(3).disk.copy();
    for (path, _) in disk.files().into_iter().filter(|(path, _)| path.starts_with("parts/")) {
        behind.replace(&path, &disk.read(&path).unwrap().unwrap()).unwrap();
    }
    ([furthest, behind], cluster)
}

#[tokio::test(start_paused = true)]
async fn a_repeat_counts_although_its_node_knows_nothing_of_the_last_saved_write() {
    for then in [vec![], vec![Change::Purge("a".into())]] {
        let then = [then, vec![upsert("a", "")]].concat();
        let (disks, cluster) = repeat_on_a_node_that_missed_all(vec![upsert("a", "privileged")], then).await;
        assert_exact(&disks, acknowledged(&cluster));
    }
}

#[tokio::test(start_paused = true)]
async fn a_purged_document_that_is_written_again_counts_although_its_node_missed_the_purge() {
    let (first, then) = (vec![upsert("a", "again")], vec![Change::Purge("a".into())]);
    let (disks, cluster) = repeat_on_a_node_that_missed_all(first, then).await;
    assert_exact(&disks, acknowledged(&cluster));
}

#[tokio::test(start_paused = true)]
async fn a_deleted_document_that_comes_back_beside_a_purged_one_counts() {
    let mut cluster = cluster().await;
    let neighbour = neighbour_of("a");
    let both = Write::new(vec![upsert("a", "again"), upsert(neighbour.as_str(), "again")]);
    cluster.try_write(both.clone(), None).await.unwrap();
    write(&mut cluster, [Change::Delete(neighbour), Change::Purge("a".into())]).await;
    cluster.await_collection_of_parts().await;
    let furthest = cluster.node(1).disk.copy();
    cluster.try_write(both, None).await.unwrap();
    sleep(Duration::from_millis(100)).await;
    assert_exact(&[furthest, parts_of(&cluster.node(3).disk)], acknowledged(&cluster));
}

fn parts_of(disk: &MemoryDisk) -> MemoryDisk {
    let parts = disk.copy();
    let others = disk.files().into_iter().filter(|(path, _)| path.starts_with("shards/"));
    others.for_each(|(path, _)| parts.remove(&path).unwrap());
    parts
}

/// Has the parts of a write stored, and keeps its commit back until the link to the log is released.
async fn stall(cluster: &Cluster, write: Write) -> JoinHandle<Result<Snapshot, Error>> {
    let coordinator = cluster.node(SPARE).replication.clone();
    cluster.hold(SPARE, [1, 2, 3], Service::Replication);
    let writing = tokio::spawn(async move { coordinator.writer.write("cases", write, None).await });
    sleep(Duration::from_millis(50)).await;
    cluster.hold(SPARE, [VOTER], Service::Log);
    cluster.release(SPARE, [1, 2, 3], Service::Replication);
    sleep(Duration::from_millis(50)).await;
    writing
}

/// Commits `meanwhile` while a write of the document is stalled. One disk has saved all but that write, one
/// has only its part, and one has its note too.
async fn repeat_that_overlaps(cluster: &mut Cluster, meanwhile: Vec<Change>) -> Vec<MemoryDisk> {
    let repeat = Write::new(vec![upsert("a", "again")]);
    let repeating = stall(cluster, repeat.clone()).await;
    let early = cluster.node(3).disk.copy();
    for change in meanwhile {
        cluster.node(1).replication.writer.write("cases", Write::new(vec![change]), None).await.unwrap();
    }
    sleep(Duration::from_millis(100)).await;
    let furthest = cluster.node(1).disk.copy();
    let parts = furthest.files().into_iter().filter(|(path, _)| path.starts_with("parts/"));
    parts.for_each(|(path, _)| furthest.remove(&path).unwrap());
    cluster.release(SPARE, [VOTER], Service::Log);
    cluster.history.insert(repeating.await.unwrap().unwrap(), repeat);
    vec![furthest, early, parts_of(&cluster.node(2).disk)]
}

#[tokio::test(start_paused = true)]
async fn a_repeat_that_is_stored_before_the_purge_and_committed_after_it_counts() {
    let mut cluster = cluster().await;
    write(&mut cluster, [upsert("a", "again")]).await;
    let disks = repeat_that_overlaps(&mut cluster, vec![Change::Purge("a".into())]).await;
    assert_exact(&disks, acknowledged(&cluster));
}

#[tokio::test(start_paused = true)]
async fn a_repeat_that_overlaps_both_the_purged_write_and_the_purge_counts() {
    let mut cluster = cluster().await;
    let meanwhile = vec![upsert("a", "again"), Change::Purge("a".into())];
    let disks = repeat_that_overlaps(&mut cluster, meanwhile).await;
    assert_exact(&disks, acknowledged(&cluster));
    // The disks without the note can't tell that it was committed, but they name its document.
    assert!(matches!(&doubts(&disks[..2])[..], [(id, Doubt::Unconfirmed { .. })] if id.as_str() == "a"));
}

/// A disk that calls a function whenever a file of parts is read.
struct Watched<F>(RealDisk, F);

impl<F: Fn() + Send + Sync> Disk for Watched<F> {
    fn read_at(&self, path: &str, offset: u64, length: usize) -> io::Result<Bytes> {
        path.starts_with("parts/").then(&self.1);
        self.0.read_at(path, offset, length)
    }
    fn map(&self, path: &str) -> io::Result<Bytes> {
        self.0.map(path)
    }
    fn length(&self, path: &str) -> io::Result<u64> {
        self.0.length(path)
    }
    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.0.list(folder)
    }
    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
    fn create(&self, _: &str) -> io::Result<Box<dyn File>> {
        unreachable!()
    }
    fn reopen(&self, _: &str, _: u64) -> io::Result<Box<dyn File>> {
        unreachable!()
    }
    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        unreachable!()
    }
    fn remove(&self, _: &str) -> io::Result<()> {
        unreachable!()
    }
    fn sync_folder(&self, _: &str) -> io::Result<()> {
        unreachable!()
    }
}

#[tokio::test(start_paused = true)]
async fn a_document_that_is_misread_for_a_moment_hides_no_repeated_delete() {
    // Only a large file is mapped, and so can change after it has been checked.
    let text = String::from_iter((0..20_000u32).map(|it| format!(" {:x}", it.wrapping_mul(2654435761))));
    let (first, then) = (vec![Change::Delete("z".into())], vec![upsert("z", &text)]);
    let ([furthest, behind], _cluster) = repeat_on_a_node_that_missed_all(first, then).await;
    let folders = [&furthest, &behind].map(|disk| {
        let folder = tempfile::tempdir().unwrap();
        for (path, _) in disk.files() {
            fs::create_dir_all(folder.path().join(&path).parent().unwrap()).unwrap();
            fs::write(folder.path().join(&path), disk.read(&path).unwrap().unwrap()).unwrap();
        }
        folder
    });
    let (path, _) = furthest.files().into_iter().max_by_key(|&(_, bytes)| bytes).unwrap();
    let bytes = furthest.read(&path).unwrap().unwrap();
    let file = fs::File::options().write(true).open(folders[0].path().join(path)).unwrap();
    let flip =
        move |mask: u8| file.write_all_at(&Vec::from_iter(bytes.iter().map(|it| it ^ mask)), 0).unwrap();
    let flip = Arc::new(flip);
    let [furthest, behind] = folders.each_ref().map(|it| RealDisk::open(it.path().into()).unwrap());
    let mut salvage = Salvage::default();
    salvage.add("furthest", Arc::new(furthest)).unwrap();
    let spoil = flip.clone();
    salvage.add("behind", Arc::new(Watched(behind, move || spoil(1)))).unwrap();
    flip(0);
    // The file reads wrong from when the parts are read until the first document comes out.
    let mut ids = Vec::new();
    let take = |found| {
        flip(0);
        ids.extend(if let Salvaged::Document(it) = found { Some(it.id) } else { None });
        Ok::<_, Error>(())
    };
    let collection = salvage.collections().into_keys().next().unwrap();
    salvage.read(collection, DocId::from("z").shard(2), take).unwrap();
    assert_eq!((ids.is_empty(), ids.contains(&"z".into()), salvage.damage), (false, false, vec![]));
}

#[tokio::test(start_paused = true)]
async fn an_old_copy_of_a_disk_lists_no_purged_id() {
    let mut cluster = cluster().await;
    write(&mut cluster, [upsert("a", "secret"), Change::Delete("a".into())]).await;
    let old = disks(&cluster);
    write(&mut cluster, [Change::Purge("a".into())]).await;
    cluster.await_collection_of_parts().await;
    assert_exact(&[old, disks(&cluster)].concat(), [].into());
}

/// Starts the nodes on empty disks, and gives the number of a lost collection to a new one.
async fn go_on_without_the_disks(
    cluster: &mut Cluster,
    old_log: MemoryDisk,
    lost: CollectionId,
    shards: u32,
) {
    (1..=VOTER).for_each(|node| _ = cluster.kill(node));
    (1..VOTER).for_each(|node| cluster.start(node, MemoryDisk::default()));
    cluster.start(VOTER, old_log);
    sleep(CHECKPOINT_AGE).await;
    use_number_again(cluster, lost, shards).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_collection_does_not_pass_for_a_lost_one_on_disks_that_show_no_force() {
    for (is_saved, lacks_followed) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut cluster, old_log, lost) = with_a_young_collection(Version::V6, is_saved).await;
        let found = disks(&cluster);
        found.iter().filter(|_| lacks_followed).for_each(|disk| disk.remove("followed").unwrap());
        go_on_without_the_disks(&mut cluster, old_log, lost, 4).await;
        assert_apart(&[found, disks(&cluster)].concat(), 20);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_collection_does_not_pass_for_a_lost_one_that_only_its_notes_show() {
    let mut cluster = cluster().await;
    cluster.commit(Command::DropCollection(cluster.collection("cases").id)).await;
    sleep(CHECKPOINT_AGE).await;
    let (old_log, followed) =
        (cluster.node(VOTER).disk.copy(), cluster.node(1).disk.read("followed").unwrap());
    for draining in [false, true].repeat(20) {
        cluster.commit(Command::DrainNode { node: NodeId(SPARE), draining }).await;
    }
    cluster.create("cases", 2, 3).await;
    let lost = cluster.collection("cases").id;
    write(&mut cluster, twenty("lost")).await;
    // All this happens within the second that `followed` may be behind.
    let found = cluster.kill(1);
    found.replace("followed", &followed.unwrap()).unwrap();
    [2, 3, SPARE, VOTER].into_iter().for_each(|node| _ = cluster.kill(node));
    (2..VOTER).for_each(|node| cluster.start(node, MemoryDisk::default()));
    cluster.start(VOTER, old_log);
    sleep(Duration::from_secs(3)).await;
    use_number_again(&mut cluster, lost, 2).await;
    cluster.start(1, found);
    sleep(3 * CHECKPOINT_AGE).await;
    force(&cluster).await;
    assert_apart(&disks(&cluster), 20);
}

#[tokio::test(start_paused = true)]
async fn documents_are_certain_beside_a_write_that_was_lost_at_once() {
    let mut cluster = cluster().await;
    write(&mut cluster, twenty("early")).await;
    sleep(3 * CHECKPOINT_AGE).await;
    let old_log = cluster.node(VOTER).disk.copy();
    write(&mut cluster, [upsert("last", "")]).await;
    go_on_with_log(&cluster, old_log).await;
    assert_exact(&disks(&cluster), acknowledged(&cluster));
}

#[test]
fn exactly_the_acknowledged_documents_come_out_amid_repeats() {
    for seed in 0..8 {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(salvage_amid_repeats(seed));
    }
}

/// Few ids and texts, so that writes repeat. Some are sent at once, and the nodes go down in turn.
async fn salvage_amid_repeats(seed: u64) {
    let mut cluster = cluster().await;
    let mut dice: u64 = seed;
    let mut roll = |sides: u64| {
        dice = dice.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (dice >> 33) % sides
    };
    let (mut down, mut copies) = (None, Vec::new());
    for step in 0..80 {
        let mut change = |id: u64| match (format!("d{id}"), roll(20)) {
            (id, 0) => Change::Purge(id.into()),
            (id, 1..8) => Change::Delete(id.into()),
            (id, side) => upsert(&id, &(side % 2).to_string()),
        };
        let all: Vec<_> = (0..5).map(&mut change).collect();
        let some: Vec<_> = all.into_iter().filter(|_| roll(3) == 0).collect();
        let is_purge = |change: &Change| matches!(change, Change::Purge(_));
        let per_write = if some.iter().any(is_purge) { 1 } else { 1 + roll(2) as usize };
        let writes = Vec::from_iter(some.chunks(per_write).map(|it| Write::new(it.to_vec())));
        let coordinator = cluster.node(SPARE).replication.clone();
        let numbers =
            join_all(writes.iter().map(|it| coordinator.writer.write("cases", it.clone(), None))).await;
        cluster.history.extend(numbers.into_iter().map(Result::unwrap).zip(writes));
        sleep(Duration::from_millis([0, 0, 300, 3_000, 15_000][roll(5) as usize])).await;
        let mut disks = Vec::from_iter((1..=3).map(|node| match &down {
            Some((dead, disk)) if *dead == node => MemoryDisk::copy(disk),
            _ => cluster.node(node).disk.copy(),
        }));
        copies.push(disks[roll(3) as usize].clone());
        println!("seed {seed}, step {step}");
        assert_exact(&disks, acknowledged(&cluster));
        disks.push(copies[roll(copies.len() as u64) as usize].clone());
        disks.rotate_left(roll(4) as usize);
        assert_exact(&disks, acknowledged(&cluster));
        match down.take_if(|_| roll(4) == 0) {
            Some((node, disk)) => {
                cluster.start(node, disk);
                cluster.await_ready().await;
            }
            None if down.is_none() && roll(4) == 0 => {
                let node = 1 + roll(3) as u32;
                down = Some((node, cluster.kill(node)));
            }
            None => {}
        }
    }
}
