//! A search that is stopped says so, returns no hits, and leaves no shard at work.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use tideline_model::{Answer, ErrorCode, NodeId, Result, ShardId};
use tideline_protocol::{Frame, Order, Reply};
use tideline_search::{Options, Settings};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::cluster::{CASES, Cluster, Delivery, SHARDS};

const MS: Duration = Duration::from_millis(1);
/// In simulated time a scan lasts three milliseconds. Requests are held back so that all scans begin
/// together, this long after the search.
const HELD: Duration = Duration::from_millis(200);

struct MidScan {
    cluster: Cluster,
    search: JoinHandle<Result<Answer>>,
    endings: Arc<AtomicU32>,
}

impl MidScan {
    async fn reach(options: Options) -> Self {
        Self::reach_among(3, options).await
    }

    async fn reach_among(nodes: u32, options: Options) -> Self {
        let mut cluster = Cluster::of(nodes, 1, 3).await;
        let begin = Instant::now() + HELD;
        let endings = Arc::new(AtomicU32::new(0));
        let counter = endings.clone();
        cluster.tamper(move |packet| {
            counter.fetch_add(
                matches!(packet.content(), Frame::Reply(_, Reply::Ended(..))).into(),
                Ordering::Relaxed,
            );
            match packet.content() {
                Frame::Order(_, Order::Ask(_)) if !packet.is_delegation() => {
                    packet.after(begin - Instant::now())
                }
                Frame::Order(_, Order::Probe) => Vec::new(),
                _ => packet.pass(),
            }
        });
        let node = cluster.nodes[0].clone();
        let search = cluster.vector_search();
        let search = tokio::spawn(async move { node.searcher.search(CASES, search, options).await });
        sleep_until(begin + MS).await;
        assert_eq!(cluster.running_scans(), SHARDS as usize);
        Self { cluster, search, endings }
    }

    async fn assert_no_scan_ends(&self) {
        sleep(10 * MS).await;
        assert_eq!(self.cluster.running_scans(), 0);
        assert_eq!(self.cluster.nodes[0].searcher.counters().running_searches, 0);
        assert_eq!(self.endings.load(Ordering::Relaxed), 0);
    }

    async fn assert_incomplete(self, cause: &str) {
        self.assert_no_scan_ends().await;
        let error = self.search.await.unwrap().unwrap_err();
        assert_eq!(error.code, ErrorCode::Incomplete);
        assert!(error.message.contains(cause), "{error}");
        assert_eq!(error.shards, (0..SHARDS).map(ShardId).collect::<Vec<_>>());
    }
}

#[tokio::test(start_paused = true)]
async fn left_alone_every_scan_ends() {
    let mid_scan = MidScan::reach(Options::default()).await;
    mid_scan.search.await.unwrap().unwrap();
    assert_eq!(mid_scan.endings.load(Ordering::Relaxed), SHARDS);
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_sent_to_any_node_stops_every_scan() {
    let mid_scan = MidScan::reach(Options { request_id: Some("r1".into()), ..Options::default() }).await;
    let other = &mid_scan.cluster.nodes[2].searcher;
    assert!(!other.cancel("r2").await);
    assert!(other.cancel("r1").await);
    mid_scan.assert_incomplete("was cancelled").await;
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_stops_the_scans_of_a_delegated_search() {
    let options = Options { request_id: Some("r1".into()), ..Options::default() };
    let mid_scan = MidScan::reach_among(16, options).await;
    assert!(mid_scan.cluster.nodes[10].searcher.cancel("r1").await);
    mid_scan.assert_incomplete("was cancelled").await;
}

#[tokio::test(start_paused = true)]
async fn a_deadline_stops_every_scan() {
    let mid_scan = MidScan::reach(Options { timeout: HELD + 2 * MS, ..Options::default() }).await;
    mid_scan.assert_incomplete("past its deadline").await;
}

#[tokio::test(start_paused = true)]
async fn shards_keep_a_deadline_although_they_hear_no_more_from_the_coordinator() {
    let mut cluster = Cluster::start(1, 3).await;
    let endings = Arc::new(AtomicU32::new(0));
    let counter = endings.clone();
    cluster.tamper(move |packet| match packet.content() {
        Frame::Order(_, Order::Ask(_)) => packet.pass(),
        Frame::Order(..) => Vec::new(),
        frame => {
            counter.fetch_add(matches!(frame, Frame::Reply(_, Reply::Ended(..))).into(), Ordering::Relaxed);
            packet.pass()
        }
    });
    let search = cluster.vector_search();
    let options = Options { timeout: MS, ..Options::default() };
    let error = cluster.nodes[0].searcher.search(CASES, search, options).await.unwrap_err();
    assert_eq!((error.code, error.shards.len()), (ErrorCode::Incomplete, SHARDS as usize));
    sleep(100 * MS).await;
    assert_eq!((cluster.running_scans(), endings.load(Ordering::Relaxed)), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_hangs_up_stops_every_scan() {
    let mid_scan = MidScan::reach(Options::default()).await;
    mid_scan.search.abort();
    mid_scan.assert_no_scan_ends().await;
}

/// A search that waits for the only replicas of some shards. All frames to and from their node are dropped.
struct Stuck {
    cluster: Cluster,
    search: JoinHandle<Result<Answer>>,
}

impl Stuck {
    const SILENT: NodeId = NodeId(3);

    async fn reach(timeout: Duration) -> Self {
        let mut cluster = Cluster::start(1, 1).await;
        cluster.tamper(|it| if [it.from, it.to].contains(&Self::SILENT) { Vec::new() } else { it.pass() });
        let (node, search) = (cluster.nodes[0].clone(), cluster.vector_search());
        let options = Options { timeout, request_id: Some("r1".into()), ..Options::default() };
        let search = tokio::spawn(async move { node.searcher.search(CASES, search, options).await });
        sleep(100 * MS).await;
        assert_eq!((cluster.nodes[0].searcher.counters().running_searches, cluster.running_scans()), (1, 0));
        Self { cluster, search }
    }

    async fn assert_names_the_silent_shards(&mut self, cause: &str) {
        let error = timeout(10 * MS, &mut self.search).await.unwrap().unwrap().unwrap_err();
        assert!(error.message.contains(cause), "{error}");
        let state = self.cluster.nodes[0].log.cluster_state();
        let silent = Vec::from_iter(state.shards_on(Self::SILENT).map(|(key, _)| key.shard));
        assert!(!silent.is_empty());
        assert_eq!((error.code, error.shards), (ErrorCode::Incomplete, silent));
    }

    async fn assert_is_over(mut self) {
        sleep(10 * MS).await;
        assert_eq!(self.cluster.nodes[0].searcher.counters().running_searches, 0);
        self.cluster.tamper(|packet| packet.pass());
        let search = self.cluster.vector_search();
        self.cluster.check(0, &search).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_deadline_ends_the_wait_for_a_silent_node_and_names_its_shards() {
    let mut stuck = Stuck::reach(500 * MS).await;
    sleep(400 * MS).await;
    stuck.assert_names_the_silent_shards("past its deadline").await;
    stuck.assert_is_over().await;
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_ends_the_wait_for_a_silent_node_and_names_its_shards() {
    let mut stuck = Stuck::reach(Duration::from_secs(600)).await;
    assert!(timeout(10 * MS, stuck.cluster.nodes[0].searcher.cancel("r1")).await.unwrap());
    stuck.assert_names_the_silent_shards("was cancelled").await;
    stuck.assert_is_over().await;
}

#[tokio::test(start_paused = true)]
async fn a_client_that_hangs_up_ends_the_wait_for_a_silent_node() {
    let stuck = Stuck::reach(Duration::from_secs(600)).await;
    stuck.search.abort();
    stuck.assert_is_over().await;
}

#[tokio::test(start_paused = true)]
async fn one_search_too_many_is_refused_at_once() {
    let mut cluster = Cluster::start(1, 3).await;
    let search = cluster.vector_search();
    let room = Settings::small().max_searches;
    let answers = futures::future::join_all((0..room + 2).map(|_| cluster.search(0, &search))).await;
    let refusals: Vec<_> = answers.into_iter().filter_map(Result::err).map(|error| error.code).collect();
    assert_eq!(refusals, [ErrorCode::Overloaded; 2]);
    cluster.check(0, &search).await;
}

#[tokio::test(start_paused = true)]
async fn a_search_whose_time_runs_out_before_the_log_gives_up_names_the_cause() {
    let mut cluster = Cluster::start(1, 3).await;
    cluster.decide_calls(|_| Delivery::IsLost);
    sleep(Duration::from_secs(10)).await;
    let options = Options { timeout: 100 * MS, ..Options::default() };
    let search = cluster.vector_search();
    let error = cluster.nodes[0].searcher.search(CASES, search, options).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Incomplete);
    assert!(error.message.contains("waiting for a leader of the log"), "{error}");
}
