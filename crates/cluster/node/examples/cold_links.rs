//! Measures how searches and writes suffer on a network where an idle link is slow to wake up. It runs real
//! nodes in simulated time.
//!
//!     cargo run --release -p tideline-node --example cold_links -- NODES PERCENT
//!
//! Between two nodes that have been silent for 30 s, PERCENT of first packets take 1 to 3 s, and all
//! that follows waits for them. Work takes no time, so all latency is the network's and the protocols'.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tideline_corpus::SeededRng;
use tideline_model::{Change, Document, NodeId, Ranking, Search, TextQuery, Write};
use tideline_node::{Config, Node, Settings};
use tideline_runtime::{Env, MemoryDisk};
use tideline_scan::Engine;
use tideline_search::Options;
use tideline_state::{CollectionSpec, NodeSpec};
use tideline_transport::{Handler, LocalHub, Service};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

const COLD_AFTER: Duration = Duration::from_secs(30);
const HOP: Duration = Duration::from_millis(1);
/// Roughly how long a frame waits for its packet on a busy link.
const FRAME_HOP: Duration = Duration::from_millis(10);
const WRITES_A_SECOND: u32 = 200;
const WRITES_A_SEARCH: u32 = 4;
/// How long the measurement lasts. It follows a lead-in that is long enough for unused links to go cold.
const MEASURED: Duration = Duration::from_secs(30);
const VOTERS: u32 = 5;

struct Links {
    percent: u64,
    rng: SeededRng,
    /// For each pair, when its last packet left, or will once the link is awake.
    busy_at: BTreeMap<(NodeId, NodeId), Instant>,
    wakings: u32,
}

impl Links {
    fn departure(&mut self, one: NodeId, other: NodeId) -> Instant {
        let now = Instant::now();
        let pair = (one.min(other), one.max(other));
        let last = self.busy_at.get(&pair).copied();
        let mut departure = last.unwrap_or(now).max(now);
        if last.is_none_or(|last| now > last + COLD_AFTER) {
            self.wakings += 1;
            if self.rng.percent(self.percent) {
                departure += Duration::from_millis(1000 + self.rng.below(2000));
            }
        }
        self.busy_at.insert(pair, departure);
        departure
    }
}

struct Inbound {
    id: NodeId,
    node: Arc<Node>,
    links: Arc<Mutex<Links>>,
}

impl Inbound {
    async fn cross(&self, from: NodeId, hop: Duration) {
        if from != self.id {
            let departure = self.links.lock().departure(from, self.id);
            sleep_until(departure + hop).await;
        }
    }
}

#[async_trait]
impl Handler for Inbound {
    async fn call(self: Arc<Self>, from: NodeId, service: Service, request: Bytes) -> Option<Bytes> {
        self.cross(from, HOP).await;
        let reply = self.node.clone().call(from, service, request).await;
        self.cross(from, HOP).await;
        reply
    }

    fn frame(&self, from: NodeId, frame: Bytes) {
        let inbound = Inbound { id: self.id, node: self.node.clone(), links: self.links.clone() };
        tokio::spawn(async move {
            inbound.cross(from, FRAME_HOP).await;
            inbound.node.frame(from, frame);
        });
    }

    fn link_lost(&self, _: NodeId) {}
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [size, percent] = arguments.try_into().ok().context("expected NODES PERCENT")?;
    let links = Links { percent: 0, rng: SeededRng::new(&[0]), busy_at: BTreeMap::new(), wakings: 0 };
    let size = size.parse()?;
    let hub = LocalHub::default();
    let links = Arc::new(Mutex::new(links));
    let nodes = Vec::from_iter((1..=size).map(|id| start_node(NodeId(id), &hub, links.clone())));
    while !nodes.iter().all(|node| node.is_ready()) {
        sleep(Duration::from_millis(100)).await;
    }
    let spec = CollectionSpec { name: "cases".into(), shards: Some(size), ..CollectionSpec::default() };
    nodes[0].create_collection(spec).await?;
    run(&nodes, COLD_AFTER).await;
    links.lock().percent = percent.parse()?;
    links.lock().wakings = 0;
    for (name, mut times) in ["searches", "writes"].into_iter().zip(run(&nodes, MEASURED).await) {
        times.sort();
        let [p50, p99, most] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
        println!("{} {name}: p50 {p50:?}, p99 {p99:?}, most {most:?}", times.len());
    }
    println!("{} links had to wake", links.lock().wakings);
    Ok(())
}

/// Returns the latencies of the searches, and those of the writes. A failure counts as infinitely slow.
async fn run(nodes: &[Arc<Node>], time: Duration) -> [Vec<Duration>; 2] {
    let mut rng = SeededRng::new(&[nodes[0].log.cluster_state().position().0]);
    let mut searches = JoinSet::new();
    let mut writes = JoinSet::new();
    for number in 0..WRITES_A_SECOND * time.as_secs() as u32 {
        let document =
            |id: u64| Document { id: id.to_string().into(), text: "bid".into(), ..Document::default() };
        let changes = (0..=rng.below(4)).map(|_| Change::Upsert(document(rng.next_u64()))).collect();
        let node = rng.pick(nodes).clone();
        writes.spawn(timed(async move {
            node.replication.writer.write("cases", Write::new(changes), None).await.is_ok()
        }));
        if number % WRITES_A_SEARCH == 0 {
            let node = rng.pick(nodes).clone();
            let search = Search::top(10, Ranking::Text(TextQuery::new("bid")));
            searches.spawn(timed(async move {
                node.searcher.search("cases", search, Options::default()).await.is_ok()
            }));
        }
        sleep(Duration::from_secs(1) / WRITES_A_SECOND).await;
    }
    [searches.join_all().await, writes.join_all().await]
}

async fn timed(succeeds: impl Future<Output = bool>) -> Duration {
    let began = Instant::now();
    if succeeds.await { began.elapsed() } else { Duration::MAX }
}

fn start_node(id: NodeId, hub: &LocalHub, links: Arc<Mutex<Links>>) -> Arc<Node> {
    let name = format!("n{id}");
    let config = Config {
        me: NodeSpec { id, name: name.clone(), machine: name, ..NodeSpec::default() },
        seeds: (1..=VOTERS).map(|id| (NodeId(id), String::new())).collect(),
        voters: VOTERS as usize,
        peers: Default::default(),
        is_asked_to_found: true,
        cluster_record: None,
        bootstrap_disk: Arc::new(MemoryDisk::default()),
        engine: Engine::inline(),
        settings: Settings::default(),
    };
    let network = hub.join(id);
    let env = Env::simulated(Arc::new(MemoryDisk::default()), id.0.into());
    let node = Node::start(env, network.clone(), config);
    network.serve(Arc::new(Inbound { id, node: node.clone(), links }));
    node
}
