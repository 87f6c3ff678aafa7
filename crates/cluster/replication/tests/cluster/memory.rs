//! Writes that take far more memory than their size suggests, or that a full node must still take.

use std::sync::Arc;
use std::time::Duration;

use tideline_model::{
    AttributeKind, Change, Digest, Document, Edit, ErrorCode, NodeId, Operation, Patch, Schema, Snapshot,
    Value, Write,
};
use tideline_replication::{IdempotencyKey, ReplicaPhase, Settings};
use tideline_runtime::{Charge, Disk, MemoryDisk};
use tideline_state::{Backlog, CollectionSpec, Command, Origin};
use tideline_transport::Service;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, SPARE, VOTER, until};

const LIMIT_BYTES: u64 = 8 << 20;

async fn cluster() -> Cluster {
    let mut settings = Settings { index: Default::default(), chunk_bytes: 1 << 20, ..Settings::small() };
    settings.fit_memory(LIMIT_BYTES);
    Cluster::with(settings, 3).await
}

async fn with_little_memory() -> Cluster {
    let cluster = cluster().await;
    (1..=3).for_each(|node| cluster.node(node).env.memory.set_limit(LIMIT_BYTES));
    cluster
}

fn used_bytes(cluster: &Cluster) -> u64 {
    (1..=3).map(|node| cluster.node(node).env.memory.used_bytes()).max().unwrap()
}

/// A write with one change for each of 500 long ids.
fn batch(number: usize, change: fn(String) -> Change) -> Write {
    Write::new((0..500).map(|place| change(format!("{number:0100}{place:0100}"))).collect())
}

fn upsert(id: String) -> Change {
    Change::Upsert(Document { id: id.into(), ..Document::default() })
}

/// Sends batches, from the second on, until one is refused for lack of memory. Returns that one's number.
async fn fill(cluster: &mut Cluster, change: fn(String) -> Change) -> usize {
    for number in 1.. {
        assert!(used_bytes(cluster) < LIMIT_BYTES, "a node has passed its limit");
        if let Err(error) = cluster.try_write(batch(number, change), None).await {
            assert_eq!(error.code, ErrorCode::MemoryFull, "{error}");
            return number;
        }
        sleep(Duration::from_millis(100)).await;
    }
    unreachable!("the numbers don't end")
}

#[tokio::test(start_paused = true)]
async fn removals_of_absent_ids_never_reach_the_limit_and_others_go_on() {
    let delete: fn(String) -> Change = |id| Change::Delete(id.into());
    let purge: fn(String) -> Change = |id| Change::Purge(id.into());
    for removal in [delete, purge] {
        let mut cluster = with_little_memory().await;
        cluster.try_write(batch(0, upsert), None).await.unwrap();
        let mut id_bytes = 0;
        for write in (1..).map(|number| batch(number, removal)) {
            id_bytes += write.changes.iter().map(|change| change.id().as_str().len() as u64).sum::<u64>();
            cluster.try_write(write, None).await.unwrap();
            assert!(used_bytes(&cluster) < LIMIT_BYTES, "{} bytes are in use", used_bytes(&cluster));
            sleep(Duration::from_millis(100)).await;
            if id_bytes > LIMIT_BYTES {
                break;
            }
        }
        for removal in [delete, purge] {
            cluster.try_write(batch(0, removal), None).await.unwrap();
            sleep(Duration::from_secs(1)).await;
        }
        cluster.commit(Command::DropCollection(cluster.collection("cases").id)).await;
        until("the memory is free", || used_bytes(&cluster) == 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn unsaved_deletes_of_absent_ids_stop_before_the_limit_and_others_go_on() {
    let mut settings = Settings { index: Default::default(), ..Settings::small() };
    settings.fit_memory(LIMIT_BYTES);
    settings.checkpoint_after = Backlog { writes: 1 << 20, bytes: 1 << 40 };
    settings.checkpoint_age = Duration::from_secs(1 << 20);
    let mut cluster = Cluster::with(settings, 3).await;
    (1..=3).for_each(|node| cluster.node(node).env.memory.set_limit(LIMIT_BYTES));
    cluster.try_write(batch(0, upsert), None).await.unwrap();
    let delete = |id: String| Change::Delete(id.into());
    timeout(Duration::from_secs(30), fill(&mut cluster, delete)).await.expect("none is refused");
    cluster.try_write(batch(0, delete), None).await.unwrap();
    cluster.try_write(batch(0, |id| Change::Purge(id.into())), None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_full_node_has_room_to_delete_all_its_documents() {
    let mut cluster = with_little_memory().await;
    for number in 1..fill(&mut cluster, upsert).await {
        cluster.try_write(batch(number, |id| Change::Delete(id.into())), None).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    sleep(Duration::from_secs(10)).await;
    assert!(used_bytes(&cluster) < LIMIT_BYTES, "{} bytes are in use", used_bytes(&cluster));
}

#[tokio::test(start_paused = true)]
async fn repeats_of_a_small_write_fill_only_the_cache_of_prepared_parts() {
    let mut cluster = with_little_memory().await;
    let write = Write::new((0..1000).map(|id| Change::Delete(id.to_string().into())).collect());
    for _ in 0..60 {
        cluster.try_write(write.clone(), Some("same")).await.unwrap();
    }
    assert!(used_bytes(&cluster) < LIMIT_BYTES / 4, "{} bytes are in use", used_bytes(&cluster));
}

fn wide_collection() -> CollectionSpec {
    let schema = Schema { attributes: [("note".into(), AttributeKind::Keyword)].into(), ..Schema::default() };
    CollectionSpec { name: "wide".into(), shards: Some(40), schema, ..CollectionSpec::default() }
}

/// Patches of `count` documents, which share one long edit.
fn long_patches(count: u32) -> Write {
    let set = Operation::Set(Value::Keyword("x".repeat(256 << 10)));
    let edit = Arc::new(Edit::new([("note".to_owned(), set)].into()));
    let patch = |id: u32| Change::Patch(Patch::new(id.to_string().into(), edit.clone()));
    Write::new((0..count).map(patch).collect())
}

#[tokio::test(start_paused = true)]
async fn a_patch_is_refused_if_its_copies_for_the_shards_do_not_fit() {
    let cluster = cluster().await;
    cluster.commit(Command::CreateCollection { spec: wide_collection(), seen: Snapshot(0) }).await;
    let coordinator = cluster.node(SPARE);
    coordinator.env.memory.set_limit(LIMIT_BYTES);
    let refusal = coordinator.replication.writer.write("wide", long_patches(400), None).await.unwrap_err();
    assert_eq!(refusal.code, ErrorCode::MemoryFull);
    coordinator.replication.writer.write("wide", long_patches(2), None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_patch_that_no_longer_fits_gets_its_first_answer_if_it_is_sent_again() {
    let cluster = cluster().await;
    cluster.commit(Command::CreateCollection { spec: wide_collection(), seen: Snapshot(0) }).await;
    let coordinator = cluster.node(SPARE);
    let conditions = Default::default();
    let send = |name| {
        let key = IdempotencyKey::for_request(name, Digest::default());
        coordinator.replication.writer.write_if("wide", long_patches(8), Some(key), &conditions)
    };
    let first = send("first").await.unwrap();
    coordinator.env.memory.set_limit(LIMIT_BYTES);
    assert_eq!(send("first").await, Ok(first));
    assert_eq!(send("second").await.unwrap_err().code, ErrorCode::MemoryFull);
}

#[tokio::test(start_paused = true)]
async fn a_restored_patch_waits_for_the_memory_to_copy_it_for_the_shards() {
    let cluster = cluster().await;
    let (number, write) = (Snapshot(2), long_patches(8));
    let chain = Digest::default().then(number, write.digest());
    let (signers, holds, lost) = Default::default();
    let origin = Origin {
        created: Snapshot(1),
        last_write: number,
        through: number,
        chain,
        signers,
        hold_scopes: Default::default(),
        holds,
        lost,
        vague_through: None,
        added_at: Default::default(),
        names_changed_at: None,
        neighbours: Vec::new(),
        model_sketch: None,
        is_automatic: false,
    };
    let spec = wide_collection();
    cluster
        .commit(Command::BeginRestore {
            spec,
            seen: Snapshot(0),
            origin,
            sealed_by: None,
            key_ends: Default::default(),
        })
        .await;
    let coordinator = cluster.node(SPARE);
    for (limit_bytes, outcome) in
        [(LIMIT_BYTES, Err(ErrorCode::MemoryFull)), (u64::MAX, Ok(())), (LIMIT_BYTES, Ok(()))]
    {
        coordinator.env.memory.set_limit(limit_bytes);
        let restored =
            coordinator.replication.writer.restore("wide", vec![(number, write.clone())], chain).await;
        assert_eq!(restored.map_err(|error| error.code), outcome);
    }
    assert_eq!(cluster.collection("wide").chain, chain);
}

/// A cluster whose writes are all in checkpoints, and whose nodes will start with half the memory that they use.
async fn with_a_lowered_limit() -> Cluster {
    let mut cluster = cluster().await;
    for number in 0..10 {
        cluster.try_write(batch(number, upsert), None).await.unwrap();
    }
    cluster.await_collection_of_parts().await;
    cluster.memory_limit_bytes = used_bytes(&cluster) / 2;
    cluster
}

fn phases(cluster: &Cluster, node: u32) -> Vec<ReplicaPhase> {
    cluster
        .node(node)
        .replication
        .replicas
        .status()
        .replicas
        .into_iter()
        .map(|replica| replica.phase)
        .collect()
}

#[tokio::test(start_paused = true)]
async fn a_node_that_restarts_keeps_to_a_lowered_limit() {
    let mut cluster = with_a_lowered_limit().await;
    // The limit is still lowered at the second start, and with no peer to copy from, nothing is taken for lost.
    for nodes in [1..=1, 1..=3] {
        nodes.clone().for_each(|node| cluster.start(node, cluster.kill(node)));
        sleep(Duration::from_secs(20)).await;
        for node in nodes {
            let loaded_bytes = cluster.node(node).env.memory.used_bytes();
            assert!(loaded_bytes <= cluster.memory_limit_bytes, "the node has loaded more than its limit");
            assert_eq!(phases(&cluster, node), [ReplicaPhase::Rejoining, ReplicaPhase::Rejoining]);
            let refusal = cluster.view(node, 0).await.err().unwrap();
            assert!(refusal.message.contains("lowered memory limit"), "{refusal}");
        }
    }
    cluster.memory_limit_bytes = u64::MAX;
    (1..=3).for_each(|node| cluster.start(node, cluster.kill(node)));
    cluster.check().await;
    assert_eq!(cluster.copied_bytes(), 0, "every node has kept its files");
}

#[tokio::test(start_paused = true)]
async fn a_node_opens_no_copy_that_only_its_larger_peers_have_room_for() {
    let mut cluster = with_a_lowered_limit().await;
    cluster.kill(1);
    let mut disk = MemoryDisk::default();
    // The second start finds the copies on its disk.
    for _ in 0..2 {
        cluster.start(1, disk);
        sleep(Duration::from_secs(20)).await;
        let loaded_bytes = cluster.node(1).env.memory.used_bytes();
        assert!(cluster.copied_bytes() > 0 && loaded_bytes <= cluster.memory_limit_bytes, "{loaded_bytes}");
        disk = cluster.kill(1);
    }
    cluster.memory_limit_bytes *= 4;
    cluster.start(1, disk);
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_does_not_fit_keeps_no_other_replica_closed_after_a_restart() {
    let mut cluster = cluster().await;
    cluster.memory_limit_bytes = LIMIT_BYTES;
    cluster.replace_disk(1, MemoryDisk::default()).await;
    cluster.create("other", 1, 3).await;
    for number in 0..5 {
        cluster.node(SPARE).replication.writer.write("other", batch(number, upsert), None).await.unwrap();
    }
    cluster.await_collection_of_parts().await;
    sleep(Duration::from_secs(5)).await;
    let mut disk = cluster.kill(1);
    for number in 0..30 {
        cluster.try_write(batch(number, upsert), None).await.unwrap();
    }
    sleep(Duration::from_secs(30)).await;
    // At the second start its own replica takes it past 90%, where a lowered limit would keep that closed.
    for percent_full in [80, 89] {
        cluster.start(1, disk);
        let _full = cluster.node(1).env.memory.charge(LIMIT_BYTES / 100 * percent_full);
        sleep(Duration::from_secs(20)).await;
        assert!(cluster.copied_bytes() > 0 && cluster.node(1).env.memory.used_bytes() <= LIMIT_BYTES);
        assert_eq!(phases(&cluster, 1).last(), Some(&ReplicaPhase::Serving));
        disk = cluster.kill(1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_node_gets_its_replicas_back_from_peers_with_the_same_limit() {
    let mut cluster = with_little_memory().await;
    fill(&mut cluster, upsert).await;
    cluster.await_collection_of_parts().await;
    cluster.memory_limit_bytes = LIMIT_BYTES;
    cluster.replace_disk(1, MemoryDisk::default()).await;
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_drop_makes_room_for_the_replicas_that_a_lowered_limit_left_closed() {
    let mut cluster = with_a_lowered_limit().await;
    cluster.create("other", 12, 3).await;
    for number in 0..20 {
        cluster.node(SPARE).replication.writer.write("other", batch(number, upsert), None).await.unwrap();
    }
    cluster.await_collection_of_parts().await;
    let limit_bytes = used_bytes(&cluster) * 19 / 20;
    cluster.memory_limit_bytes = limit_bytes;
    cluster.start(1, cluster.kill(1));
    sleep(Duration::from_secs(20)).await;
    let started = phases(&cluster, 1);
    assert!(started.contains(&ReplicaPhase::Serving) && started.contains(&ReplicaPhase::Rejoining));
    assert!(cluster.node(1).env.memory.used_bytes() <= limit_bytes);

    cluster.commit(Command::DropCollection(cluster.collection("cases").id)).await;
    until("the others serve", || phases(&cluster, 1) == vec![ReplicaPhase::Serving; 12]).await;
    assert!(cluster.node(1).env.memory.used_bytes() <= limit_bytes);
}

/// The limit is one that the node adopted while it was empty.
async fn full_of_deleted_documents() -> Cluster {
    let mut cluster = cluster().await;
    cluster.memory_limit_bytes = LIMIT_BYTES;
    (1..=3).for_each(|node| cluster.start(node, cluster.kill(node)));
    cluster.check().await;
    sleep(Duration::from_secs(2)).await;
    for number in 1..fill(&mut cluster, upsert).await {
        cluster.try_write(batch(number, |id| Change::Delete(id.into())), None).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    cluster.await_collection_of_parts().await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_full_node_that_restarts_with_the_same_limit_opens_everything() {
    let cluster = full_of_deleted_documents().await;
    (1..=3).for_each(|node| cluster.start(node, cluster.kill(node)));
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn an_unsaved_write_that_is_too_large_for_a_lowered_limit_waits_for_a_higher_one() {
    let settings = Settings { checkpoint_age: Duration::from_secs(3600), ..Settings::default() };
    let mut cluster = Cluster::with(settings, 3).await;
    let document = Document { id: "a".into(), text: "word ".repeat(1 << 19), ..Document::default() };
    cluster.try_write(Write::new(vec![Change::Upsert(document)]), None).await.unwrap();
    cluster.check().await;
    cluster.memory_limit_bytes = LIMIT_BYTES;
    cluster.start(1, cluster.kill(1));
    sleep(Duration::from_secs(20)).await;
    assert!(phases(&cluster, 1).contains(&ReplicaPhase::Rejoining), "the write has been indexed");
    cluster.node(1).env.memory.set_limit(u64::MAX);
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn many_small_unsaved_writes_are_replayed_within_a_lowered_limit() {
    let settings = Settings { checkpoint_age: Duration::from_secs(3600), ..Settings::default() };
    let mut cluster = Cluster::with(settings, 3).await;
    for number in 0..40 {
        cluster.try_write(batch(number, upsert), None).await.unwrap();
    }
    cluster.check().await;
    cluster.memory_limit_bytes = used_bytes(&cluster) / 2;
    cluster.start(1, cluster.kill(1));
    sleep(Duration::from_secs(20)).await;
    let loaded_bytes = cluster.node(1).env.memory.used_bytes();
    assert!(loaded_bytes <= cluster.memory_limit_bytes, "the node has loaded more than its limit");
    cluster.node(1).env.memory.set_limit(u64::MAX);
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_start_replays_the_unsaved_writes_of_many_shards_within_its_limit() {
    let mut settings = Settings { checkpoint_age: Duration::from_secs(3600), ..Settings::default() };
    settings.fit_memory(LIMIT_BYTES);
    let mut cluster = Cluster::with(settings, 3).await;
    cluster.memory_limit_bytes = LIMIT_BYTES;
    cluster.start(1, cluster.kill(1));
    sleep(Duration::from_secs(5)).await;
    cluster.create("other", 32, 3).await;
    for number in 0..20 {
        cluster.node(SPARE).replication.writer.write("other", batch(number, upsert), None).await.unwrap();
        sleep(Duration::from_secs(2)).await;
    }
    cluster.start(1, cluster.kill(1));
    let memory = cluster.node(1).env.memory.clone();
    // This stands for the saved documents of other collections, with which the node is about 70% full.
    let _others = memory.charge(LIMIT_BYTES / 3);
    for step in 0..200_000 {
        assert!(memory.used_bytes() <= LIMIT_BYTES, "the start has passed the limit");
        match step % 10 {
            0 => sleep(Duration::from_millis(1)).await,
            _ => tokio::task::yield_now().await,
        }
    }
    assert_eq!(phases(&cluster, 1), vec![ReplicaPhase::Serving; 34]);
}

#[tokio::test(start_paused = true)]
async fn a_full_node_that_is_upgraded_with_the_same_limit_opens_everything() {
    let cluster = full_of_deleted_documents().await;
    let disk = cluster.kill(1);
    disk.remove("memory-limit").unwrap();
    cluster.start(1, disk.clone());
    cluster.check().await;
    let recorded = || disk.read("memory-limit").unwrap().unwrap().to_vec();
    until("the limit is recorded", || recorded() == format!("{LIMIT_BYTES}\n").as_bytes()).await;
}

/// Today's estimate for this text is far above the limit, although indexing it takes little.
#[tokio::test(start_paused = true)]
async fn an_upgraded_node_replays_a_write_that_only_an_earlier_program_would_have_taken() {
    let settings = Settings { checkpoint_age: Duration::from_secs(3600), ..Settings::default() };
    let mut cluster = Cluster::with(settings, 3).await;
    let document = Document { id: "a".into(), text: "a ".repeat(600_000), ..Document::default() };
    cluster.try_write(Write::new(vec![Change::Upsert(document)]), None).await.unwrap();
    cluster.check().await;
    cluster.memory_limit_bytes = LIMIT_BYTES;
    let disk = cluster.kill(1);
    disk.remove("memory-limit").unwrap();
    cluster.start(1, disk);
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn backups_and_lists_of_chains_reserve_the_memory_for_saved_patches() {
    let cluster = cluster().await;
    let spec = CollectionSpec { shards: Some(1), ..wide_collection() };
    cluster.commit(Command::CreateCollection { spec, seen: Snapshot(0) }).await;
    let coordinator = &cluster.node(SPARE).replication;
    coordinator.writer.write("wide", Write::new(vec![upsert("0".into())]), None).await.unwrap();
    for _ in 0..2 {
        coordinator.writer.write("wide", long_patches(1), None).await.unwrap();
    }
    cluster.await_collection_of_parts().await;
    let collection = cluster.collection("wide");
    let through = collection.shards_with_refs().map(|(_, shard)| shard.last_write()).max().unwrap();
    for (free_bytes, refusal) in [(100 << 10, Some(ErrorCode::MemoryFull)), (4 << 20, None)] {
        // Either way the nodes are too full for a merge.
        let memories = [1, 2, 3].map(|node| cluster.node(node).env.memory.clone());
        memories.iter().for_each(|memory| memory.set_limit(100 << 20));
        let _full = memories.map(|memory| memory.charge((100 << 20) - free_bytes - memory.used_bytes()));
        let page = coordinator.history.page("wide", Snapshot(0), through).await;
        assert_eq!(page.err().map(|error| error.code), refusal);
        let chains = coordinator.history.chains(&collection, [Snapshot(0), through]).await;
        assert_eq!(chains.err().map(|error| error.code), refusal);
        assert_eq!(phases(&cluster, 1), vec![ReplicaPhase::Serving; 3], "a refusal is no sign of damage");
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_node_whose_first_starts_after_an_upgrade_are_interrupted_opens_everything() {
    let cluster = full_of_deleted_documents().await;
    let mut disk = cluster.kill(1);
    disk.remove("memory-limit").unwrap();
    for _ in 0..3 {
        cluster.start(1, disk);
        sleep(Duration::from_millis(500)).await;
        disk = cluster.kill(1);
    }
    cluster.start(1, disk.clone());
    cluster.check().await;
    let recorded = || disk.read("memory-limit").unwrap().unwrap().to_vec();
    until("the limit is recorded", || recorded() == format!("{LIMIT_BYTES}\n").as_bytes()).await;
}

#[tokio::test(start_paused = true)]
async fn replicas_that_wait_for_silent_peers_keep_no_others_of_a_full_node_from_serving() {
    let settings = Settings { checkpoint_age: Duration::from_secs(3600), ..Settings::default() };
    let mut cluster = Cluster::with(settings, 3).await;
    cluster.create("other", 8, 3).await;
    for number in 0..10 {
        cluster.try_write(batch(number, upsert), None).await.unwrap();
    }
    // A write is acknowledged before the last of its replicas has stored it.
    sleep(Duration::from_secs(1)).await;
    let disk = cluster.kill(1);
    cluster.node(SPARE).replication.writer.write("other", batch(0, upsert), None).await.unwrap();
    cluster.hold(1, 2..=VOTER, Service::Replication);
    cluster.start(1, disk);
    let memory = cluster.node(1).env.memory.clone();
    memory.set_limit(64 << 20);
    let _others = memory.charge(48 << 20);
    sleep(Duration::from_secs(4)).await;
    let serving = phases(&cluster, 1).into_iter().filter(|phase| *phase == ReplicaPhase::Serving);
    assert_eq!(serving.count(), 2, "the replicas that have all their writes must serve");
    cluster.release(1, 2..=VOTER, Service::Replication);
    cluster.check().await;
}

/// The nodes are 85% full, and reading the saved patches of "wide" counts for more than the rest.
async fn full_with_a_large_file_of_patches() -> (Cluster, [Charge; 3]) {
    full_with(long_patches(1)).await
}

async fn full_with(patches: Write) -> (Cluster, [Charge; 3]) {
    filled(patched_with(patches).await)
}

async fn patched_with(patches: Write) -> Cluster {
    let cluster = cluster().await;
    let spec = CollectionSpec { shards: Some(1), ..wide_collection() };
    cluster.commit(Command::CreateCollection { spec, seen: Snapshot(0) }).await;
    let documents = patches.changes.iter().map(|patch| upsert(patch.id().to_string())).collect();
    for write in [Write::new(documents), patches] {
        cluster.node(SPARE).replication.writer.write("wide", write, None).await.unwrap();
    }
    cluster.await_collection_of_parts().await;
    cluster
}

fn filled(cluster: Cluster) -> (Cluster, [Charge; 3]) {
    let memories = [1, 2, 3].map(|node| cluster.node(node).env.memory.clone());
    memories.iter().for_each(|memory| memory.set_limit(4 << 20));
    let charges = memories.map(|memory| memory.charge((4 << 20) / 20 * 17 - memory.used_bytes()));
    (cluster, charges)
}

#[tokio::test(start_paused = true)]
async fn a_full_node_is_backed_up_although_its_saved_patches_do_not_fit() {
    let (cluster, _full) = full_with_a_large_file_of_patches().await;
    let through = cluster.collection("wide").last_write;
    cluster.node(SPARE).replication.history.page("wide", Snapshot(0), through).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_full_node_reads_its_saved_patches_within_its_limit() {
    let (cluster, _full) = full_with_a_large_file_of_patches().await;
    require_room_to_read_patches(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_full_node_reads_one_large_write_of_patches_within_its_limit() {
    let (cluster, _full) = full_with_one_large_write_of_patches().await;
    require_room_to_read_patches(&cluster).await;
}

async fn require_room_to_read_patches(cluster: &Cluster) {
    let (node, wide) = (cluster.node(1), cluster.collection("wide"));
    let (shard, _) = wide.shards_with_refs().next().unwrap();
    let view =
        node.replication.replicas.view(shard, wide.last_write, wide.last_write, NodeId(1)).await.unwrap();
    let peak_bytes = node.env.memory.used_bytes() + view.memory_to_read_history(Snapshot(0));
    assert!(peak_bytes <= node.env.memory.limit_bytes(), "reading the patches passes the limit");
}

async fn full_with_one_large_write_of_patches() -> (Cluster, [Charge; 3]) {
    full_with(one_large_write_of_patches()).await
}

fn one_large_write_of_patches() -> Write {
    let patch = |id: u32| {
        let set = Operation::Set(Value::Keyword(id.to_string().repeat(256 << 10)));
        Change::Patch(Patch::new(id.to_string().into(), Edit::new([("note".to_owned(), set)].into())))
    };
    Write::new((0..4).map(patch).collect())
}

/// The second node is filled before it has applied the patches. It then needs a copy, which doesn't fit.
#[tokio::test(start_paused = true)]
async fn a_copy_that_does_not_fit_holds_up_no_purge_and_serves_once_it_does() {
    let (cluster, _full) = full_with_one_large_write_of_patches().await;
    for id in ["0", "never written"] {
        let purge = Write::new(vec![Change::Purge(id.into())]);
        cluster.node(SPARE).replication.writer.write("wide", purge, None).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        assert_eq!(cluster.node(SPARE).log.cluster_state().erasing(&cluster.collection("wide")), [].into());
    }
    let serves_all = || phases(&cluster, 2).iter().all(|phase| *phase == ReplicaPhase::Serving);
    let memory = cluster.node(2).env.memory.clone();
    let limit_bytes = memory.limit_bytes();
    assert!(!serves_all() && memory.used_bytes() <= limit_bytes);
    memory.set_limit(u64::MAX);
    until("the replica serves", serves_all).await;
    assert!(memory.used_bytes() > limit_bytes, "the replica would have fitted");
}

/// With more memory the erasure ends, so nothing else holds it up.
#[tokio::test(start_paused = true)]
async fn a_full_node_erases_a_purged_document_from_a_large_file_of_patches() {
    require_erasure_without_more_memory(full_with_one_large_write_of_patches().await).await;
}

#[tokio::test(start_paused = true)]
async fn full_nodes_that_have_all_saved_the_patches_erase_a_purged_document() {
    let cluster = patched_with(one_large_write_of_patches()).await;
    let is_saved_everywhere = || {
        let wide = cluster.collection("wide");
        wide.shards[0].replicas.iter().all(|it| it.durable >= Some(wide.last_write))
    };
    until("every replica has saved the patches", is_saved_everywhere).await;
    require_erasure_without_more_memory(filled(cluster)).await;
}

async fn require_erasure_without_more_memory((cluster, _full): (Cluster, [Charge; 3])) {
    let purge = Write::new(vec![Change::Purge("0".into())]);
    cluster.node(SPARE).replication.writer.write("wide", purge, None).await.unwrap();
    let is_erased_in_time = async || {
        tokio::time::sleep(std::time::Duration::from_secs(60)).await;
        cluster.node(SPARE).log.cluster_state().erasing(&cluster.collection("wide")).is_empty()
    };
    let was_erased = is_erased_in_time().await;
    (1..=3).for_each(|node| cluster.node(node).env.memory.set_limit(u64::MAX));
    assert!(is_erased_in_time().await);
    assert!(was_erased, "the erasure waited for memory");
}
