//! Documents that are read from the disks of stopped nodes, without the log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tideline_model::{Change, DocId, Document, Error, NodeId, Write};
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
async fn a_write_that_repeats_a_saved_one_exactly_counts() {
    let mut cluster = cluster().await;
    write(&mut cluster, [upsert("a", "one"), upsert("a", "two")]).await;
    cluster.await_collection_of_parts().await;
    write(&mut cluster, [upsert("a", "one")]).await;
    assert_eq!(salvage(&disks(&cluster)).0, acknowledged(&cluster));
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
    let mut cluster = cluster().await;
    cluster.commit(Command::DropCollection(cluster.collection("cases").id)).await;
    sleep(CHECKPOINT_AGE).await;
    let old_log = cluster.node(VOTER).disk.copy();
    for draining in [false, true].repeat(20) {
        cluster.commit(Command::DrainNode { node: NodeId(SPARE), draining }).await;
    }
    cluster.create("cases", 2, 3).await;
    let lost = cluster.collection("cases").id;
    write(&mut cluster, (0..20).map(|number| upsert(&format!("lost{number}"), ""))).await;
    if is_saved {
        cluster.await_collection_of_parts().await;
    } else {
        sleep(Duration::from_secs(2)).await;
    }
    let disks = [1, 2, 3, SPARE].map(|node| cluster.kill(node));
    cluster.kill(VOTER);
    (1..).zip(disks.into_iter().chain([old_log])).for_each(|(node, disk)| cluster.start(node, disk));
    sleep(CHECKPOINT_AGE).await;
    let idle = Command::DrainNode { node: NodeId(SPARE), draining: true };
    let position = cluster.commit(Command::DrainNode { node: NodeId(SPARE), draining: false }).await.0;
    for _ in position + 1..lost.0 {
        cluster.commit(idle.clone()).await;
    }
    cluster.create("cases", 4, 3).await;
    assert_eq!(cluster.collection("cases").id, lost);
    sleep(CHECKPOINT_AGE).await;
    write(&mut cluster, (0..20).map(|number| upsert(&format!("new{number}"), ""))).await;
    sleep(3 * CHECKPOINT_AGE).await;
    cluster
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
#[should_panic(expected = "new documents pass as certain")]
async fn a_new_collection_does_not_pass_for_a_lost_one_of_which_only_parts_are_left() {
    let disks = disks(&with_a_number_used_twice(false).await);
    assert_eq!(salvage(&disks).0.keys().filter(|id| id.to_string().starts_with("lost")).count(), 20);
    assert!(certain(&disks).is_empty(), "new documents pass as certain");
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
