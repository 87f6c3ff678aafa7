//! Documents that are read from the disks of stopped nodes, without the log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tideline_model::{Change, CollectionId, DocId, Document, Error, NodeId, Write};
use tideline_replication::{Salvage, Salvaged, Settings};
use tideline_runtime::MemoryDisk;
use tideline_state::{Backlog, Command};
use tideline_transport::Service;
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, VOTER};

const CHECKPOINT_AGE: Duration = Duration::from_secs(20);

/// Its files of parts are large, so parts stay in them after they have been saved.
async fn cluster() -> Cluster {
    let checkpoint_after = Backlog { writes: 1000, bytes: 1 << 30 };
    let (checkpoint_age, part_file_bytes) = (CHECKPOINT_AGE, 1 << 20);
    Cluster::with(Settings { checkpoint_after, checkpoint_age, part_file_bytes, ..Settings::small() }, 3)
        .await
}

pub fn upsert(id: &str, text: &str) -> Change {
    Change::Upsert(Document { id: id.into(), text: text.into(), ..Document::default() })
}

pub async fn write(cluster: &mut Cluster, changes: impl IntoIterator<Item = Change>) {
    for change in changes {
        cluster.try_write(Write { changes: vec![change] }, None).await.unwrap();
    }
}

pub fn disks(cluster: &Cluster) -> Vec<MemoryDisk> {
    [1, 2, 3].map(|node| cluster.node(node).disk.copy()).into()
}

/// The documents, and what is damaged.
pub fn salvage(disks: &[MemoryDisk]) -> (BTreeMap<DocId, Document>, Vec<String>) {
    let mut salvage = Salvage::default();
    disks.iter().for_each(|disk| salvage.add("disk", Arc::new(disk.clone())).unwrap());
    let mut documents = BTreeMap::new();
    for shard in salvage.shards() {
        let take = |found| {
            if let Salvaged::Saved(it)
            | Salvaged::Unrelated(it)
            | Salvaged::Unconfirmed { latest: Some(it), .. } = found
            {
                documents.insert(it.id.clone(), it);
            }
            Ok::<_, Error>(())
        };
        salvage.read(shard, take).unwrap();
    }
    (documents, salvage.damage)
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
    let secret = Write { changes: vec![upsert("a", "secret")] };
    cluster.hold(SPARE, [1, 2], Service::Replication);
    cluster.try_write(secret, None).await.unwrap_err();
    cluster.release(SPARE, [1, 2], Service::Replication);
    cluster.hold(3, [VOTER, SPARE, 1, 2], Service::Log);
    cluster.hold(VOTER, [3], Service::Log);
    write(&mut cluster, [Change::Purge("a".into())]).await;
    sleep(Duration::from_secs(2)).await;
    let mut salvage = Salvage::default();
    disks(&cluster).into_iter().for_each(|disk| salvage.add("disk", Arc::new(disk)).unwrap());
    let mut found = Vec::new();
    for shard in salvage.shards() {
        let take = |it| {
            found.push(it);
            Ok::<_, Error>(())
        };
        salvage.read(shard, take).unwrap();
    }
    assert!(
        matches!(&found[..], [Salvaged::Unconfirmed { changes, latest: None, .. }] if changes.is_empty())
    );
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
async fn a_write_that_may_be_a_repeat_leaves_its_id_in_doubt() {
    let mut cluster = cluster().await;
    write(&mut cluster, [upsert("a", "privileged"), upsert("a", "")]).await;
    sleep(5 * CHECKPOINT_AGE).await;
    assert_eq!(certain(&repeat_on_lagging_nodes(&mut cluster).await), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn parts_keep_their_order_when_a_drop_has_them_moved() {
    let mut cluster = cluster().await;
    cluster.create("other", 1, 3).await;
    let write_other = Write { changes: vec![upsert("x", "")] };
    cluster.node(SPARE).replication.write("other", write_other, None).await.unwrap();
    write(&mut cluster, (0..20).map(|number| upsert("a", &number.to_string()))).await;
    cluster.commit(Command::DropCollection(cluster.collection("other").id)).await;
    sleep(Duration::from_secs(2)).await;
    assert_eq!(salvage(&disks(&cluster)).0, acknowledged(&cluster));
}

#[tokio::test(start_paused = true)]
async fn parts_that_some_nodes_missed_are_put_in_order() {
    let mut cluster = cluster().await;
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
    let secret = Write { changes: vec![upsert("a", "secret")] };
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
    write(&mut cluster, (0..30).map(|_| Change::Delete("c".into())).chain([Change::Purge("a".into())])).await;
    sleep(2 * CHECKPOINT_AGE).await;
    assert_eq!(Vec::from_iter(salvage(&disks(&cluster)).0.into_keys()), ["b".into()]);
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
async fn a_checkpoint_of_another_history_is_named() {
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
    let (_, damage) = salvage(&[vec![witness], disks(&cluster)].concat());
    assert!(matches!(&damage[..], [it] if it.contains("another history")), "{damage:?}");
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
    let (mut cluster, old_log, lost) = with_a_young_collection(is_saved).await;
    restart_on(&cluster, old_log).await;
    use_number_again(&mut cluster, lost, 4).await;
    cluster
}

/// Also returns the voter's disk from before the collection was made, and the collection's number.
async fn with_a_young_collection(is_saved: bool) -> (Cluster, MemoryDisk, CollectionId) {
    let mut cluster = cluster().await;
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

async fn restart_on(cluster: &Cluster, old_log: MemoryDisk) {
    let disks = [1, 2, 3, SPARE].map(|node| cluster.kill(node));
    cluster.kill(VOTER);
    (1..).zip(disks.into_iter().chain([old_log])).for_each(|(node, disk)| cluster.start(node, disk));
    sleep(CHECKPOINT_AGE).await;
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

/// The ids that come out without any doubt.
fn certain(disks: &[MemoryDisk]) -> Vec<String> {
    let mut salvage = Salvage::default();
    disks.iter().for_each(|disk| salvage.add("disk", Arc::new(disk.clone())).unwrap());
    let mut ids = Vec::new();
    for shard in salvage.shards() {
        let take = |found| {
            if let Salvaged::Saved(document) = found {
                ids.push(document.id.to_string());
            }
            Ok::<_, Error>(())
        };
        salvage.read(shard, take).unwrap();
    }
    ids
}

#[tokio::test(start_paused = true)]
async fn a_new_collection_with_the_number_of_a_lost_one_does_not_pass_for_it() {
    let ids = certain(&disks(&with_a_number_used_twice(true).await));
    assert!(ids.len() == 20 && ids.iter().all(|id| id.starts_with("lost")), "{ids:?}");
}

#[tokio::test(start_paused = true)]
async fn a_new_collection_does_not_pass_for_a_lost_one_of_which_only_parts_are_left() {
    let disks = disks(&with_a_number_used_twice(false).await);
    assert_eq!(salvage(&disks).0.keys().filter(|id| id.to_string().starts_with("lost")).count(), 20);
    assert!(certain(&disks).is_empty(), "new documents pass as certain");
}

#[tokio::test(start_paused = true)]
async fn a_new_collection_does_not_pass_for_a_lost_one_whose_writes_it_has_been_sent() {
    let (mut cluster, old_log, lost) = with_a_young_collection(false).await;
    restart_on(&cluster, old_log).await;
    use_number_again(&mut cluster, lost, 2).await;
    write(&mut cluster, twenty("lost")).await;
    sleep(3 * CHECKPOINT_AGE).await;
    assert_eq!(certain(&disks(&cluster)), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_new_collection_does_not_pass_for_a_lost_one_after_it_has_lost_a_write_too() {
    let mut cluster = with_a_number_used_twice(false).await;
    lose_a_write(&mut cluster).await;
    assert_eq!(certain(&disks(&cluster)), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_new_collection_does_not_pass_for_a_lost_one_on_a_node_that_returns_after_it_was_made() {
    let (mut cluster, old_log, lost) = with_a_young_collection(false).await;
    let found = cluster.node(1).disk.copy();
    (1..=VOTER).for_each(|node| _ = cluster.kill(node));
    (1..VOTER).for_each(|node| cluster.start(node, MemoryDisk::default()));
    cluster.start(VOTER, old_log);
    sleep(CHECKPOINT_AGE).await;
    use_number_again(&mut cluster, lost, 2).await;
    cluster.replace_disk(1, found).await;
    sleep(3 * CHECKPOINT_AGE).await;
    assert_eq!(certain(&disks(&cluster)), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_new_collection_does_not_pass_for_a_lost_one_on_disks_from_before_the_force() {
    for is_saved in [false, true] {
        let (mut cluster, old_log, lost) = with_a_young_collection(is_saved).await;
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
        let ids = certain(&[found, disks(&cluster)].concat());
        assert!(ids.iter().all(|id| id.starts_with("lost")), "{ids:?}");
        assert_eq!(ids.len(), if is_saved { 20 } else { 0 });
    }
}

/// Has the log lose a write that no checkpoint holds.
async fn lose_a_write(cluster: &mut Cluster) {
    let old_log = cluster.node(VOTER).disk.copy();
    write(cluster, [upsert("last", "")]).await;
    sleep(Duration::from_secs(2)).await;
    restart_on(cluster, old_log).await;
}

#[tokio::test(start_paused = true)]
async fn a_collection_that_goes_on_is_certain_beside_its_kept_parts() {
    let mut cluster = cluster().await;
    write(&mut cluster, twenty("early")).await;
    sleep(3 * CHECKPOINT_AGE).await;
    lose_a_write(&mut cluster).await;
    let disks = disks(&cluster);
    assert!(disks[0].files().iter().any(|(path, _)| path.starts_with("parts/") && path.ends_with(".kept")));
    assert_eq!((certain(&disks).len(), salvage(&disks).0.len()), (20, 21));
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
    assert_eq!(certain(&disks(&cluster)).len(), 21);
}
