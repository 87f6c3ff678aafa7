//! The test cluster: real nodes in one process, a network that the test controls, and a reference copy of the
//! corpus to check answers against.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tideline_corpus::{Adversary, Limits};
use tideline_model::{Answer, Held, NodeId, Profile, Ranking, Result, Search, Snapshot};
use tideline_node::{Config, Node, Settings};
use tideline_protocol::{Frame, Order, Task};
use tideline_reference::History;
use tideline_runtime::{Env, MemoryDisk};
use tideline_scan::Engine;
use tideline_search::Options;
use tideline_state::{CollectionSpec, NodeSpec};
use tideline_transport::{Handler, LocalHub, LocalNetwork, Network, Service, decode, encode};

pub const CASES: &str = "cases";
pub const SHARDS: u32 = 7;

pub type ZoneOf = fn(NodeId) -> &'static str;

/// A search frame on its way.
pub struct Packet {
    pub from: NodeId,
    pub to: NodeId,
    pub frame: Frame,
    /// Whether it follows another frame in a bundle, and so has no packet of its own.
    pub is_passenger: bool,
}

/// Decides what arrives in place of a frame, and after how long.
type Tamper = Box<dyn FnMut(Packet) -> Vec<(Duration, Bytes)> + Send>;

impl Packet {
    pub fn after(&self, delay: Duration) -> Vec<(Duration, Bytes)> {
        vec![(delay, encode(&self.frame))]
    }

    pub fn content(&self) -> Frame {
        self.frame.clone()
    }

    /// Whether it hands a search to a coordinator.
    pub fn is_delegation(&self) -> bool {
        matches!(&self.frame, Frame::Order(_, Order::Ask(ask)) if matches!(decode(&ask.task), Some(Task::Coordinate(_))))
    }

    pub fn pass(self) -> Vec<(Duration, Bytes)> {
        self.after(Duration::ZERO)
    }
}

/// Each frame of a bundle is tampered with by itself. Neighbours with the same delay stay in a bundle.
fn send_tampered(tamper: &Mutex<Tamper>, network: &Arc<LocalNetwork>, to: NodeId, sent: &Bytes) {
    let tampered = |(place, encoded): (usize, &Bytes)| {
        let frame = decode(encoded).unwrap();
        tamper.lock()(Packet { from: network.me(), to, frame, is_passenger: place > 0 })
    };
    let arrivals = match decode(sent) {
        Some(Frame::Bundle(frames)) => {
            let frames = Vec::from_iter(frames.iter().enumerate().flat_map(tampered));
            let bundle = |alike: &[(Duration, Bytes)]| {
                (alike[0].0, encode(&Frame::Bundle(alike.iter().map(|it| it.1.clone()).collect())))
            };
            frames.chunk_by(|one, next| one.0 == next.0).map(bundle).collect()
        }
        _ => tampered((0, sent)),
    };
    for (delay, frame) in arrivals {
        let network = network.clone();
        tokio::spawn(async move {
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            network.send(to, frame);
        });
    }
}

/// A call, as it reaches another node.
pub struct Call {
    pub from: NodeId,
    pub to: NodeId,
    pub service: Service,
    pub request: Bytes,
}

#[derive(Clone, Copy, Debug)]
pub enum Delivery {
    Arrives,
    IsLost,
    /// It arrives again a second later.
    IsRepeated,
    RequestIsChangedAt(usize),
    ReplyIsChangedAt(usize),
}

type DeliveryRule = Arc<Mutex<Box<dyn FnMut(&Call) -> Delivery + Send>>>;

/// Wraps a node's handler, and applies the test's rule to each call that arrives.
struct Inbound {
    id: NodeId,
    node: Arc<Node>,
    delivery_rule: DeliveryRule,
    largest_frame: Arc<AtomicUsize>,
}

fn changed_at(bytes: &[u8], place: usize) -> Bytes {
    bytes.iter().enumerate().map(|(at, byte)| byte ^ u8::from(at == place)).collect()
}

#[async_trait]
impl Handler for Inbound {
    async fn call(self: Arc<Self>, from: NodeId, service: Service, request: Bytes) -> Option<Bytes> {
        let call = Call { from, to: self.id, service, request: request.clone() };
        let delivery = if from == self.id { Delivery::Arrives } else { self.delivery_rule.lock()(&call) };
        let handle = |request| self.node.clone().call(from, service, request);
        match delivery {
            Delivery::Arrives => handle(request).await,
            Delivery::IsLost => std::future::pending().await,
            Delivery::IsRepeated => {
                let again = handle(request.clone());
                tokio::spawn(tokio::time::sleep(Duration::from_secs(1)).then(|()| again));
                handle(request).await
            }
            Delivery::RequestIsChangedAt(place) => handle(changed_at(&request, place)).await,
            Delivery::ReplyIsChangedAt(place) => Some(changed_at(&handle(request).await?, place)),
        }
    }

    fn room_for_frame(&self, from: NodeId, start: &[u8], bytes: usize) -> Option<Held> {
        self.node.room_for_frame(from, start, bytes)
    }

    fn frame(&self, from: NodeId, frame: Bytes) {
        self.largest_frame.fetch_max(frame.len(), Relaxed);
        self.node.frame(from, frame);
    }

    fn link_lost(&self, peer: NodeId) {
        self.node.link_lost(peer);
    }
}

/// Nodes that hold an adversarial corpus, and the same corpus in the reference implementation.
pub struct Cluster {
    pub nodes: Vec<Arc<Node>>,
    pub adversary: Adversary,
    pub history: History,
    pub snapshots: Vec<Snapshot>,
    /// For each node, the length of the largest frame that it has taken in.
    pub largest_frames: Vec<Arc<AtomicUsize>>,
    tamper: Arc<Mutex<Tamper>>,
    delivery_rule: DeliveryRule,
}

impl Cluster {
    pub async fn start(seed: u64, replicas: u32) -> Self {
        Self::of(3, seed, replicas).await
    }

    pub async fn of(nodes: u32, seed: u64, replicas: u32) -> Self {
        Self::with_shards(SHARDS, nodes, seed, replicas).await
    }

    pub async fn with_shards(shards: u32, nodes: u32, seed: u64, replicas: u32) -> Self {
        Self::in_zones(|_| "", shards, nodes, seed, replicas).await
    }

    pub async fn in_zones(zone_of: ZoneOf, shards: u32, nodes: u32, seed: u64, replicas: u32) -> Self {
        Self::with_settings(tideline_search::Settings::small(), zone_of, shards, nodes, seed, replicas).await
    }

    pub async fn with_settings(
        search: tideline_search::Settings,
        zone_of: ZoneOf,
        shards: u32,
        nodes: u32,
        seed: u64,
        replicas: u32,
    ) -> Self {
        let tamper = Arc::new(Mutex::new(Box::new(Packet::pass) as Tamper));
        let delivery_rule: DeliveryRule = Arc::new(Mutex::new(Box::new(|_| Delivery::Arrives)));
        let hub = LocalHub::default();
        let (nodes, largest_frames): (Vec<_>, _) = (1..=nodes)
            .map(|id| {
                start_node(NodeId(id), search.clone(), zone_of, &hub, tamper.clone(), delivery_rule.clone())
            })
            .collect();
        while !nodes.iter().all(|node| node.is_ready()) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let adversary = Adversary::with_limits(seed, Limits { enormous_words: 200, ..Limits::LARGE });
        let schema = adversary.schema().clone();
        let shards = Some(shards);
        let replicas = Some(replicas);
        nodes[0]
            .create_collection(CollectionSpec { name: CASES.into(), schema, shards, replicas })
            .await
            .unwrap();
        let mut cluster = Self {
            nodes,
            adversary,
            history: History::default(),
            snapshots: Vec::new(),
            largest_frames,
            tamper,
            delivery_rule,
        };
        while cluster.snapshots.last().is_none_or(|&last| cluster.history.live(last).count() < 800) {
            cluster.write().await;
        }
        tokio::time::sleep(Duration::from_secs(2)).await;
        cluster
    }

    pub async fn write(&mut self) {
        let write = self.adversary.write();
        let number = self.nodes[0].replication.writer.write(CASES, write.clone(), None).await.unwrap();
        self.history.apply(number, &self.adversary.schema().validate_write(write).unwrap());
        self.snapshots.push(number);
    }

    pub fn tamper(&self, tamper: impl FnMut(Packet) -> Vec<(Duration, Bytes)> + Send + 'static) {
        *self.tamper.lock() = Box::new(tamper);
    }

    pub fn decide_calls(&self, delivery: impl FnMut(&Call) -> Delivery + Send + 'static) {
        *self.delivery_rule.lock() = Box::new(delivery);
    }

    /// A search that needs no statistics and scans every document.
    pub fn vector_search(&mut self) -> Search {
        Search::top(10, Ranking::Vector(self.adversary.vector()))
    }

    pub async fn search(&self, node: usize, search: &Search) -> Result<Answer> {
        self.nodes[node].searcher.search(CASES, search.clone(), Options::default()).await
    }

    /// Runs the search, and asserts that its answer equals that of the reference.
    pub async fn check(&self, node: usize, search: &Search) -> Answer {
        let answer = self.search(node, search).await.unwrap();
        let snapshot = search.snapshot.unwrap_or(*self.snapshots.last().unwrap());
        let admitted = self.adversary.schema().validate_search(search.clone()).unwrap();
        let expected = self.history.search(&admitted, snapshot);
        let keys: Vec<_> = answer.hits.iter().map(|hit| hit.key.clone()).collect();
        assert_eq!((answer.snapshot, keys), (snapshot, expected.hits), "{search:?}");
        assert_eq!(answer.count, search.count.then_some(expected.count), "{search:?}");
        assert_eq!(answer.details, expected.details, "{search:?}");
        answer
    }

    /// Checks searches of every kind, at old and new snapshots, and a second page of each.
    pub async fn check_many(&mut self, searches: usize) -> Vec<Profile> {
        let mut profiles = Vec::new();
        for n in 0..searches {
            let snapshot = (n % 3 == 0).then(|| self.snapshots[n % self.snapshots.len()]);
            let search = Search { snapshot, ..self.adversary.search() };
            let first = self.check(n % 3, &search).await;
            let after = first.hits.last().map(|hit| hit.key.clone());
            profiles.extend([first.profile, self.check(n % 3, &Search { after, ..search }).await.profile]);
        }
        profiles
    }

    pub fn running_scans(&self) -> usize {
        self.nodes.iter().map(|node| node.searcher.counters().running_scans).sum()
    }
}

fn start_node(
    id: NodeId,
    search: tideline_search::Settings,
    zone_of: ZoneOf,
    hub: &LocalHub,
    tamper: Arc<Mutex<Tamper>>,
    delivery_rule: DeliveryRule,
) -> (Arc<Node>, Arc<AtomicUsize>) {
    let name = format!("n{id}");
    let log = tideline_consensus::Settings { direct_nodes: 3, ..Default::default() };
    let config = Config {
        me: NodeSpec {
            id,
            name: name.clone(),
            address: name.clone(),
            machine: name,
            zone: zone_of(id).into(),
            ..NodeSpec::default()
        },
        seeds: (1..=3).map(|id| (NodeId(id), format!("n{id}"))).collect::<BTreeMap<_, _>>(),
        voters: 3,
        peers: Default::default(),
        is_asked_to_found: true,
        cluster_record: None,
        bootstrap_disk: Arc::new(MemoryDisk::default()),
        engine: Engine::inline(),
        settings: Settings { log, search, ..Settings::default() },
    };
    let network = hub.join(id).intercepted(move |plain, to, frame| send_tampered(&tamper, plain, to, &frame));
    let env = Env::simulated(Arc::new(MemoryDisk::default()), id.0.into());
    let node = Node::start(env, network.clone(), config);
    let largest_frame = Arc::<AtomicUsize>::default();
    network.serve(Arc::new(Inbound {
        id,
        node: node.clone(),
        delivery_rule,
        largest_frame: largest_frame.clone(),
    }));
    (node, largest_frame)
}
