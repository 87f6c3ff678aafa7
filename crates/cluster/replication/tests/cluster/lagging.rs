//! A replica that is behind in a bulk load must not need more work for a write than its peers, or it never catches up.
//! If it is slower than they are, the load must wait for it.

use std::time::Duration;

use tideline_model::{Change, Document, NodeId, Write};
use tideline_replication::Settings;
use tideline_runtime::{DiskFault, Purpose};
use tideline_state::Backlog;
use tideline_transport::Service;
use tokio::time::{Instant, sleep};

use crate::harness::{Cluster, SPARE, until};

const LAGGARD: u32 = 3;
const PEERS: [u32; 2] = [1, 2];

type Fault = fn(&Cluster);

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
async fn a_live_replica_that_is_slower_than_a_load_stays_close_behind_it() {
    const WRITES: usize = 400;
    let mut cluster = cluster().await;
    cluster.slow_down("Part", PEERS, Duration::from_secs(1));
    cluster.lose_stores_for([LAGGARD]);
    load(&mut cluster, WRITES, 0).await;
    let indexed = cluster.node(LAGGARD).replication.replicas.status().indexed_parts;
    assert!(indexed >= WRITES as u64 / 2, "{indexed} were indexed");
}

/// Has the laggard fetch every part, of which it gets eight in so long.
fn slow_laggard(cluster: &Cluster, fetch_time: Duration) {
    cluster.slow_down("Part", PEERS, fetch_time);
    cluster.lose_stores_for([LAGGARD]);
}

async fn write_to(cluster: &Cluster, collection: &str, text_bytes: usize) {
    let document = Document { id: "d".into(), text: " ".repeat(text_bytes), ..Document::default() };
    let write = Write::new(vec![Change::Upsert(document)]);
    cluster.node(SPARE).replication.writer.write(collection, write, None).await.unwrap();
}

fn lag(cluster: &Cluster) -> u64 {
    cluster.node(LAGGARD).replication.replicas.status().replicas.iter().map(|it| it.lag.writes).sum()
}

fn delayed_writes(cluster: &Cluster) -> u64 {
    cluster.node(SPARE).replication.writer.delayed_writes()
}

/// Makes up to twenty writes a second for so long. Returns their number, and the most that the laggard lacked.
async fn load_steadily(cluster: &Cluster, time: Duration, lag: impl Fn(&Cluster) -> u64) -> (u64, u64) {
    let (end, mut writes, mut most_lag) = (Instant::now() + time, 0, 0);
    while Instant::now() < end {
        tokio::join!(write_to(cluster, "cases", 0), sleep(Duration::from_millis(50)));
        (writes, most_lag) = (writes + 1, most_lag.max(lag(cluster)));
    }
    (writes, most_lag)
}

#[tokio::test(start_paused = true)]
async fn the_lag_of_a_slow_replica_does_not_grow_with_the_load() {
    for fetch_ms in [600, 2000] {
        let cluster = cluster().await;
        slow_laggard(&cluster, Duration::from_millis(fetch_ms));
        let (writes, most_lag) = load_steadily(&cluster, Duration::from_secs(60), lag).await;
        assert!(most_lag <= 100, "it lacked {most_lag} of {writes} writes, at {fetch_ms} ms");
        // The load keeps the laggard busy.
        assert!(writes >= 60 * 8 * 1000 / fetch_ms * 3 / 4, "{writes} writes, at {fetch_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_begins_far_behind_catches_up_during_the_load() {
    let cluster = cluster().await;
    slow_laggard(&cluster, Duration::from_millis(500));
    cluster.hold(LAGGARD, PEERS, Service::Replication);
    assert!(load_steadily(&cluster, Duration::from_secs(15), lag).await.1 > 200);
    cluster.release(LAGGARD, PEERS, Service::Replication);
    load_steadily(&cluster, Duration::from_secs(60), lag).await;
    assert!(lag(&cluster) <= 100, "it lacks {} writes", lag(&cluster));
}

#[tokio::test(start_paused = true)]
async fn a_load_waits_for_no_healthy_dead_or_silent_replica_and_only_once_for_a_stuck_one() {
    let faults: [(Fault, u64); 4] = [
        (|_| {}, 0),
        (|cluster| _ = cluster.kill(LAGGARD), 0),
        (|cluster| cluster.hold(SPARE, [LAGGARD], Service::Replication), 0),
        (|cluster| cluster.node(LAGGARD).env.take_threads(true), 1),
    ];
    for (number, (fault, most_delayed)) in faults.into_iter().enumerate() {
        let cluster = cluster().await;
        load_steadily(&cluster, Duration::from_secs(4), |_| 0).await;
        fault(&cluster);
        let (writes, _) = load_steadily(&cluster, Duration::from_secs(30), |_| 0).await;
        assert!(delayed_writes(&cluster) <= most_delayed && writes > 500, "fault {number}: {writes} writes");
    }
}

#[tokio::test(start_paused = true)]
async fn a_load_soon_stops_waiting_for_a_hopeless_replica() {
    let cluster = cluster().await;
    slow_laggard(&cluster, Duration::from_secs(3));
    // A write now takes a few milliseconds, so the laggard is over twenty times as slow.
    let end = Instant::now() + Duration::from_secs(35);
    while Instant::now() < end {
        write_to(&cluster, "cases", 0).await;
    }
    let before = delayed_writes(&cluster);
    load_steadily(&cluster, Duration::from_secs(20), lag).await;
    assert!(before > 0 && delayed_writes(&cluster) == before);
}

#[tokio::test(start_paused = true)]
async fn only_writes_that_add_to_the_load_wait_for_a_slow_replica() {
    let settings = Settings { small_write_bytes: 1000, ..Settings::default() };
    let cluster = Cluster::with(settings, 3).await;
    cluster.create("notes", 1, 3).await;
    slow_laggard(&cluster, Duration::from_secs(1));
    let loading = async {
        loop {
            write_to(&cluster, "cases", 2000).await;
        }
    };
    let others = async {
        until("the load waits", || delayed_writes(&cluster) == 1).await;
        write_to(&cluster, "cases", 0).await;
        write_to(&cluster, "notes", 2000).await;
        let purge = Write::new((0..200).map(|it| Change::Purge(format!("absent {it}").into())).collect());
        cluster.node(SPARE).replication.writer.write("cases", purge, None).await.unwrap();
        assert_eq!(delayed_writes(&cluster), 1);
        write_to(&cluster, "notes", 1 << 20).await;
        assert!(delayed_writes(&cluster) > 1);
    };
    tokio::select! {
        () = loading => {}
        () = others => {}
    }
}

#[tokio::test(start_paused = true)]
async fn occasional_large_writes_do_not_wait_for_a_replica_that_is_behind() {
    let cluster = Cluster::with(Settings::default(), 3).await;
    slow_laggard(&cluster, Duration::from_secs(2));
    for _ in 0..120 {
        write_to(&cluster, "cases", 0).await;
    }
    for _ in 0..15 {
        tokio::join!(write_to(&cluster, "cases", 100 << 10), sleep(Duration::from_secs(1)));
    }
    assert!(lag(&cluster) > 0 && delayed_writes(&cluster) == 0);
}

#[tokio::test(start_paused = true)]
async fn a_load_waits_for_a_replica_that_applies_its_writes_but_is_behind_with_saving_them() {
    let checkpoint_after = Backlog { writes: 2048, bytes: 1 << 20 };
    let settings = Settings { small_write_bytes: 0, checkpoint_after, ..Settings::default() };
    let cluster = Cluster::with(settings, 3).await;
    write_to(&cluster, "cases", 0).await;
    sleep(Duration::from_secs(30)).await;
    cluster.node(LAGGARD).disk.set_fault(DiskFault::FailingSync);
    let spare = cluster.node(SPARE);
    for _ in 0..9 {
        // It has no words, and compresses only to half.
        let text = (0..1 << 20).map(|_| char::from(b' ' + spare.env.random() as u8 % 16)).collect();
        let document = Document { id: "d".into(), text, ..Document::default() };
        spare
            .replication
            .writer
            .write("cases", Write::new(vec![Change::Upsert(document)]), None)
            .await
            .unwrap();
    }
    load_steadily(&cluster, Duration::from_secs(3), lag).await;
    until("it has applied all", || lag(&cluster) == 0).await;
    assert_eq!(delayed_writes(&cluster), 1);
}
