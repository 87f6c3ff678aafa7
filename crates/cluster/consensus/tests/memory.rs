//! A voter's log and its idempotency keys must fit in the node's memory.

use std::alloc::System;
use std::sync::Arc;
use std::time::Duration;

use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};
use tideline_consensus::{Config, Log, Settings};
use tideline_model::{CollectionId, Digest, ErrorCode, NodeId, ShardId, Snapshot};
use tideline_runtime::{Disk, Env, MemoryDisk, RealDisk};
use tideline_state::{CollectionSpec, Command, Commit, IdBits, IdempotencyHash, NodeSpec, PartCopies};
use tideline_transport::LocalHub;
use tokio::sync::Mutex;
use tokio::task::yield_now;
use tokio::time::sleep;

const ME: NodeId = NodeId(1);

#[global_allocator]
static HEAP: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;
/// One test counts the allocations of the whole process, so they take turns.
static TURN: Mutex<()> = Mutex::const_new(());

fn start(env: &Env, limit_bytes: u64) -> Arc<Log> {
    let disk = env.disk.clone();
    env.memory.set_limit(limit_bytes);
    let mut settings = Settings::default();
    settings.fit_memory(limit_bytes);
    let me = NodeSpec { id: ME, name: "lone".into(), ..NodeSpec::default() };
    let config = Config {
        me,
        seeds: [(ME, String::new())].into(),
        peers: [].into(),
        is_asked_to_found: true,
        cluster_record: None,
        voters: 1,
        bootstrap_disk: disk,
        settings,
    };
    Log::start(env.clone(), LocalHub::default().join(ME), config)
}

async fn lone_voter(disk: MemoryDisk, limit_bytes: u64) -> (Arc<Log>, Env) {
    let env = Env::simulated(Arc::new(disk), 0);
    let log = start(&env, limit_bytes);
    while !log.is_ready() {
        sleep(Duration::from_millis(20)).await;
    }
    (log, env)
}

/// A commit that names 400 shards, and is refused.
fn large_command() -> Command {
    let part = |shard| PartCopies {
        shard: ShardId(shard),
        name: Digest::default(),
        bytes: 1,
        changes: Digest::default(),
        ids: Some(IdBits::default()),
        holders: Vec::new(),
    };
    Command::commit(Commit { parts: (0..400).map(part).collect(), ..Commit::default() })
}

/// The entries are all in memory, and the journal holds the same ones.
#[tokio::test(start_paused = true)]
async fn a_log_of_few_but_large_entries_is_compacted() {
    const LIMIT_BYTES: u64 = 16 << 20;
    let _turn = TURN.lock().await;
    let (log, env) = lone_voter(MemoryDisk::default(), LIMIT_BYTES).await;
    for _ in 0..200 {
        log.commit(large_command()).await.unwrap().unwrap_err();
        sleep(Duration::from_millis(20)).await;
        let bytes = env.disk.length("log/journal").unwrap();
        assert!(bytes < LIMIT_BYTES / 8, "the journal has {bytes} bytes");
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_log_is_compacted_once_it_is_quiet() {
    let _turn = TURN.lock().await;
    let (log, env) = lone_voter(MemoryDisk::default(), 64 << 30).await;
    let bytes = || env.disk.length("log/journal").unwrap();
    while bytes() < 12 << 20 {
        let before = bytes();
        log.commit(large_command()).await.unwrap().unwrap_err();
        sleep(Duration::from_millis(100)).await;
        assert!(bytes() > before, "a busy log is left alone");
    }
    sleep(Duration::from_secs(10)).await;
    assert!(bytes() < 2 << 20, "the journal has {} bytes", bytes());
    log.commit(large_command()).await.unwrap().unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_its_keys_have_filled_takes_no_more_and_forgets_none() {
    const LIMIT_BYTES: u64 = 40_000;
    let _turn = TURN.lock().await;
    let (log, env) = lone_voter(MemoryDisk::default(), LIMIT_BYTES).await;
    let spec = CollectionSpec { name: "cases".into(), shards: Some(1), ..CollectionSpec::default() };
    let created = log.commit(Command::CreateCollection { spec, seen: Snapshot(0) }).await.unwrap().unwrap();
    let commit = |key, expires| {
        let key = IdempotencyHash::drawn(key);
        let collection = CollectionId(created.0);
        log.commit(Command::commit(Commit {
            collection,
            key,
            expires: Snapshot(expires),
            ..Commit::default()
        }))
    };
    let full = env.memory.charge(LIMIT_BYTES);
    let first = commit(0, 10_000).await.unwrap().unwrap();
    for key in 1..=100 {
        commit(key, 10_000).await.unwrap().unwrap();
    }
    assert_eq!(commit(101, 10_000).await.unwrap_err().code, ErrorCode::MemoryFull);
    assert_eq!(commit(0, 0).await.unwrap().unwrap(), first);
    drop(full);
    commit(101, 10_000).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_its_keys_have_filled_takes_none_from_an_archive() {
    const LIMIT_BYTES: u64 = 40_000;
    let _turn = TURN.lock().await;
    let (log, env) = lone_voter(MemoryDisk::default(), LIMIT_BYTES).await;
    let spec = CollectionSpec { name: "cases".into(), shards: Some(1), ..CollectionSpec::default() };
    let created = log.commit(Command::CreateCollection { spec, seen: Snapshot(0) }).await.unwrap().unwrap();
    let collection = CollectionId(created.0);
    for key in (0..=100).map(IdempotencyHash::drawn) {
        let commit = Commit { collection, key, expires: Snapshot(10_000), ..Commit::default() };
        log.commit(Command::commit(commit)).await.unwrap().unwrap();
    }
    let restore = || log.commit(Command::RestoreKeys { collection, salts: Vec::new(), keys: Vec::new() });
    let full = env.memory.charge(LIMIT_BYTES);
    assert_eq!(restore().await.map_err(|error| error.code), Err(ErrorCode::MemoryFull));
    drop(full);
    // The keys must stop while there is still room for the archive's documents.
    let nearly_full = env.memory.charge(LIMIT_BYTES / 10 * 7 - env.memory.used_bytes());
    assert_eq!(restore().await.map_err(|error| error.code), Err(ErrorCode::MemoryFull));
    drop(nearly_full);
    restore().await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn only_the_keys_that_a_collection_lacks_are_left_to_restore() {
    let _turn = TURN.lock().await;
    let (log, _) = lone_voter(MemoryDisk::default(), u64::MAX).await;
    let spec = CollectionSpec { name: "cases".into(), shards: Some(1), ..CollectionSpec::default() };
    let created = log.commit(Command::CreateCollection { spec, seen: Snapshot(0) }).await.unwrap().unwrap();
    let collection = CollectionId(created.0);
    for key in (0..10).map(IdempotencyHash::drawn) {
        let commit = Commit { collection, key, expires: Snapshot(10_000), ..Commit::default() };
        log.commit(Command::commit(commit)).await.unwrap().unwrap();
    }
    let mut keys = log.keys(collection, None).await.unwrap();
    keys[3].digest[0] ^= 1;
    keys[9].hash = IdempotencyHash::drawn(99);
    assert_eq!(
        log.new_keys_among(collection, keys.clone()).await.unwrap(),
        [3, 9].map(|it| keys[it].clone())
    );
}

/// The first voter has no limit, as earlier programs had none for their log. The second has a real disk, since
/// a simulated one is itself on the heap.
#[tokio::test(start_paused = true)]
async fn a_log_that_is_already_too_large_is_read_within_the_limit() {
    const LIMIT_BYTES: u64 = 4 << 20;
    let _turn = TURN.lock().await;
    let disk = MemoryDisk::default();
    let (log, _) = lone_voter(disk.clone(), u64::MAX).await;
    for _ in 0..100 {
        log.commit(large_command()).await.unwrap().unwrap_err();
    }
    let spec = CollectionSpec { name: "last".into(), shards: Some(1), ..CollectionSpec::default() };
    log.commit(Command::CreateCollection { spec, seen: Snapshot(0) }).await.unwrap().unwrap();
    let folder = tempfile::tempdir().unwrap();
    let copy = RealDisk::open(folder.path().into()).unwrap();
    for (path, _) in disk.files() {
        copy.replace(&path, &disk.read(&path).unwrap().unwrap()).unwrap();
    }
    let region = Region::new(HEAP);
    let env = Env::simulated(Arc::new(copy), 0);
    let log = start(&env, LIMIT_BYTES);
    let mut peak_bytes = 0;
    for round in 0..100_000 {
        // Yielding also shows what tasks hand to each other while no time passes.
        if round % 20 == 0 {
            sleep(Duration::from_millis(1)).await
        } else {
            yield_now().await
        }
        let heap = region.change();
        peak_bytes = peak_bytes.max(heap.bytes_allocated.saturating_sub(heap.bytes_deallocated));
    }
    assert!(peak_bytes < LIMIT_BYTES as usize, "the whole log was read at once");
    assert!(log.is_ready() && log.cluster_state().collection("last").is_ok());
    assert!(env.disk.length("log/journal").unwrap() < LIMIT_BYTES / 8);
}
