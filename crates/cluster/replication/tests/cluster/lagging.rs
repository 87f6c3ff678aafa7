//! A replica that is behind in a bulk load must not need more work for a write than its peers, or it never catches up.

use std::time::Duration;

use tideline_model::{Change, Document, NodeId, Write};
use tideline_replication::Settings;
use tideline_runtime::Purpose;
use tideline_transport::Service;
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, until};

const LAGGARD: u32 = 3;
const PEERS: [u32; 2] = [1, 2];

/// Every write counts as large, and no call times out.
async fn cluster() -> Cluster {
    let settings =
        Settings { small_write_bytes: 0, call_timeout: Duration::from_secs(60), ..Settings::default() };
    Cluster::with(settings, 3).await
}

/// Makes writes of one part each, all to the same document.
async fn load(cluster: &mut Cluster, writes: usize, text_bytes: usize) {
    for _ in 0..writes {
        let text = format!("{}{}", cluster.history.len(), " ".repeat(text_bytes));
        let document = Document { id: "d".into(), text, ..Document::default() };
        cluster.try_write(Write::new(vec![Change::Upsert(document)]), None).await.unwrap();
    }
}

/// Waits until the laggard has caught up and no call is on its way, and returns how often it has indexed a part.
async fn catch_up(cluster: &Cluster) -> u64 {
    let (last, status) =
        (cluster.collection("cases").last_write, || cluster.node(LAGGARD).replication.replicas.status());
    until("it has caught up", || status().replicas.iter().any(|replica| replica.applied == last)).await;
    sleep(Duration::from_secs(20)).await;
    cluster.check().await;
    status().indexed_parts
}

#[tokio::test(start_paused = true)]
async fn a_part_that_arrives_after_it_was_fetched_is_not_indexed_again() {
    let mut cluster = cluster().await;
    cluster.slow_down("Store", [LAGGARD], Duration::from_secs(10));
    load(&mut cluster, 10, 0).await;
    assert_eq!(catch_up(&cluster).await, 10);
}

#[tokio::test(start_paused = true)]
async fn a_part_that_waits_long_behind_others_is_not_indexed_again() {
    let mut cluster = cluster().await;
    cluster.slow_down("Part", PEERS, Duration::from_secs(10));
    cluster.lose_stores_for([LAGGARD]);
    load(&mut cluster, 56, 0).await;
    cluster.lose_stores_for([]);
    load(&mut cluster, 10, 0).await;
    assert_eq!(catch_up(&cluster).await, 66);
}

#[tokio::test(start_paused = true)]
async fn a_large_part_that_is_slow_to_come_is_fetched_from_one_peer() {
    let mut cluster = cluster().await;
    cluster.slow_down("Part", PEERS, Duration::from_millis(400));
    cluster.lose_stores_for([LAGGARD]);
    load(&mut cluster, 4, 1 << 20).await;
    assert_eq!((catch_up(&cluster).await, cluster.slowed_calls()), (4, 4));
}

#[tokio::test(start_paused = true)]
async fn parts_that_are_refused_their_memory_are_not_fetched_again_and_again() {
    const WRITES: u64 = 32;
    let mut cluster = cluster().await;
    cluster.lose_stores_for([LAGGARD]);
    cluster.slow_down("Part", PEERS, Duration::from_millis(1));
    cluster.hold(LAGGARD, PEERS, Service::Replication);
    load(&mut cluster, WRITES as usize, 100 << 10).await;
    // There is room to index one at a time.
    let memory = cluster.node(LAGGARD).env.memory.clone();
    memory.set_limit(memory.used_bytes() + (600 << 10));
    cluster.release(LAGGARD, PEERS, Service::Replication);
    let indexed = catch_up(&cluster).await;
    let fetched = cluster.slowed_calls();
    assert!(fetched > WRITES, "no part was refused");
    assert!(indexed.max(fetched) <= WRITES + WRITES / 2, "{indexed} were indexed, and {fetched} fetched");
}

#[tokio::test(start_paused = true)]
async fn a_slow_replica_decodes_a_bounded_share_of_its_parts_and_takes_other_writes() {
    const MEMORY_BYTES: u64 = 8 << 20;
    let settings = Settings {
        memory_bytes: MEMORY_BYTES,
        call_timeout: Duration::from_secs(600),
        ..Settings::default()
    };
    let mut cluster = Cluster::with(settings, 3).await;
    cluster.create("notes", 3, 1).await;
    let (laggard, notes) = (cluster.node(LAGGARD), cluster.collection("notes"));
    sleep(Duration::from_secs(2)).await;
    laggard.env.take_threads(true);
    load(&mut cluster, 30, 300 << 10).await;
    load(&mut cluster, 10, 64 << 10).await;
    let decoded_bytes = laggard.env.memory.reserved_bytes(Purpose::Growth);
    assert!((1..=MEMORY_BYTES).contains(&decoded_bytes), "{decoded_bytes} bytes wait to be indexed");

    let is_there = |id: &_| notes.shard(notes.shard_of(id)).unwrap().holder(NodeId(LAGGARD)).is_some();
    let id = (0..).map(|number: u32| number.to_string().into()).find(is_there).unwrap();
    let note = Write::new(vec![Change::Upsert(Document {
        id,
        text: "note ".repeat(12_000),
        ..Document::default()
    })]);
    let release = async {
        sleep(Duration::from_secs(1)).await;
        laggard.env.take_threads(false);
    };
    let writer = cluster.node(SPARE).replication.writer.clone();
    tokio::join!(writer.write("notes", note, None), release).0.unwrap();
    catch_up(&cluster).await;
}

#[tokio::test(start_paused = true)]
#[should_panic = "a known issue"]
async fn a_live_replica_that_is_slower_than_a_load_stays_close_behind_it() {
    const WRITES: usize = 400;
    let mut cluster = cluster().await;
    cluster.slow_down("Part", PEERS, Duration::from_secs(1));
    cluster.lose_stores_for([LAGGARD]);
    load(&mut cluster, WRITES, 0).await;
    let indexed = cluster.node(LAGGARD).replication.replicas.status().indexed_parts;
    assert!(indexed >= WRITES as u64 / 2, "a known issue: see README.md");
}
