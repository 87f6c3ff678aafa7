//! A test cluster of logs on one runtime with simulated time. The tasks of a crashed node keep running, but
//! can reach neither its disk nor its peers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tideline_consensus::disks::ClusterRecord;
use tideline_consensus::{Config, Log, Settings};
use tideline_model::{NodeId, Result, Snapshot, Version, VersionRange};
use tideline_runtime::{Env, MemoryDisk};
use tideline_state::{ClusterId, CollectionSpec, Command, NodeSpec};
use tideline_transport::{Network, NoReply, Service};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

const LATENCY: Duration = Duration::from_millis(1);

#[derive(Default)]
struct NetworkState {
    /// Each running node, and which start of it that is.
    running: BTreeMap<NodeId, (u64, Arc<Log>)>,
    cut_off: BTreeSet<NodeId>,
    /// A node that answers calls, but whose own calls are lost.
    muted: Option<NodeId>,
    /// Pairs that can't reach each other, the lower first.
    broken: BTreeSet<(NodeId, NodeId)>,
    /// The extra delay on everything that a node sends.
    delays: BTreeMap<NodeId, Duration>,
    /// The time that each byte takes to reach a node, in a request or in a reply.
    slow_links: BTreeMap<NodeId, Duration>,
    /// Each call's sender and receiver.
    calls: Vec<(NodeId, NodeId)>,
    /// The requests of the calls since this was set, each with its sender and receiver.
    recorded: Option<Vec<(NodeId, NodeId, Bytes)>>,
    /// A field that is left out of all replies.
    hidden_field: Option<&'static str>,
    /// The calls of these nodes that have these fields wait in `held`.
    to_hold: Vec<(u32, &'static str)>,
    held: Vec<oneshot::Sender<()>>,
    /// Where each node would call each other one. Calls arrive whatever this says.
    addresses: BTreeMap<(NodeId, NodeId), String>,
}

struct TestNetwork {
    me: NodeId,
    start: u64,
    network_state: Arc<Mutex<NetworkState>>,
}

impl TestNetwork {
    fn reach(&self, to: NodeId) -> Option<(u64, Arc<Log>)> {
        let network_state = self.network_state.lock();
        let is_running = network_state.running.get(&self.me).is_some_and(|(start, _)| *start == self.start);
        let is_connected = network_state.cut_off.contains(&self.me) == network_state.cut_off.contains(&to);
        let is_heard = network_state.muted != Some(self.me)
            && !network_state.broken.contains(&(self.me.min(to), self.me.max(to)));
        network_state.running.get(&to).filter(|_| is_running && is_connected && is_heard).cloned()
    }

    async fn carry(&self, to: NodeId, bytes: usize) {
        let per_byte = self.network_state.lock().slow_links.get(&to).copied();
        if let Some(per_byte) = per_byte {
            sleep(per_byte * bytes as u32).await;
        }
    }

    async fn wait_if_held(&self, request: &[u8]) {
        let has_field = |field: &str| request.windows(field.len()).any(|it| it == field.as_bytes());
        if self
            .network_state
            .lock()
            .to_hold
            .iter()
            .any(|&(from, field)| from == self.me.0 && has_field(field))
        {
            let (release, released) = oneshot::channel();
            self.network_state.lock().held.push(release);
            _ = released.await;
        }
    }

    /// Renames the hidden field, so that the receiver skips it.
    fn hide_field(&self, reply: Bytes) -> Bytes {
        let Some(field) = self.network_state.lock().hidden_field else { return reply };
        let mut reply = reply.to_vec();
        if let Some(place) = reply.windows(field.len()).position(|bytes| bytes == field.as_bytes()) {
            reply[place] = b'_';
        }
        reply.into()
    }

    fn latency(&self, from: NodeId) -> Duration {
        LATENCY + self.network_state.lock().delays.get(&from).copied().unwrap_or_default()
    }
}

#[async_trait]
impl Network for TestNetwork {
    fn me(&self) -> NodeId {
        self.me
    }

    fn introduce(&self, node: NodeId, address: &str) {
        self.network_state.lock().addresses.insert((self.me, node), address.to_owned());
    }

    async fn call(&self, to: NodeId, _: Service, request: Bytes, limit: Duration) -> Result<Bytes, NoReply> {
        self.network_state.lock().calls.push((self.me, to));
        self.network_state.lock().recorded.iter_mut().for_each(|it| it.push((self.me, to, request.clone())));
        let exchange = async {
            sleep(self.latency(self.me)).await;
            self.carry(to, request.len()).await;
            self.wait_if_held(&request).await;
            let Some((start, log)) = self.reach(to) else { return std::future::pending().await };
            let from = self.me;
            let reply = tokio::spawn(async move { log.handle(from, request).await }).await.unwrap();
            sleep(self.latency(to)).await;
            self.carry(self.me, reply.as_ref().map_or(0, Bytes::len)).await;
            let reply = reply.map(|reply| self.hide_field(reply));
            reply.filter(|_| self.reach(to).is_some_and(|(now, _)| now == start))
        };
        timeout(limit, exchange).await.ok().flatten().ok_or(NoReply::Lost)
    }

    fn send(&self, _: NodeId, _: Bytes) {}
}

/// A node's file `cluster-id`.
#[derive(Default)]
pub struct Record {
    pub cluster: Mutex<Option<ClusterId>>,
    pub is_read_only: bool,
}

impl ClusterRecord for Record {
    fn read(&self) -> Option<ClusterId> {
        *self.cluster.lock()
    }

    fn write(&self, cluster: ClusterId) -> std::io::Result<()> {
        if self.is_read_only {
            return Err(std::io::ErrorKind::ReadOnlyFilesystem.into());
        }
        *self.cluster.lock() = Some(cluster);
        Ok(())
    }
}

impl std::fmt::Display for Record {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("cluster-id")
    }
}

pub struct Cluster {
    network_state: Arc<Mutex<NetworkState>>,
    founders: u32,
    /// The other nodes that the configuration names.
    pub peers: Vec<u32>,
    /// Whether the next start of node 1 comes with a request to found the cluster.
    pub is_asked_to_found: bool,
    pub records: BTreeMap<u32, Arc<Record>>,
    pub voters: usize,
    pub settings: Settings,
    /// What the nodes that start from now on support.
    pub versions: VersionRange,
    pub address: &'static str,
    /// For the nodes that start from now on. The others have none.
    pub memory_limits: BTreeMap<u32, u64>,
    pub disks: BTreeMap<u32, MemoryDisk>,
    pub bootstrap_disk: BTreeMap<u32, MemoryDisk>,
    /// Counts the starts of nodes, and gives each its seed.
    draw: u64,
}

impl Cluster {
    pub fn new(founders: u32, seed: u64) -> Self {
        Self {
            network_state: Default::default(),
            founders,
            peers: Vec::new(),
            is_asked_to_found: true,
            records: BTreeMap::new(),
            voters: founders as usize,
            settings: Settings::small(),
            versions: VersionRange::SUPPORTED,
            address: "",
            memory_limits: BTreeMap::new(),
            disks: Default::default(),
            bootstrap_disk: Default::default(),
            draw: seed << 16,
        }
    }

    pub async fn ready(founders: u32, nodes: u32, seed: u64) -> Self {
        let mut cluster = Self::new(founders, seed);
        (1..=nodes).for_each(|node| cluster.start(node));
        cluster.wait_ready().await;
        cluster
    }

    /// A cluster that grows to three voters. If it has one seed, its nodes run a program of version 6, which let it.
    pub fn growing_from(founders: u32, seed: u64) -> Self {
        let mut cluster = Self::new(founders, seed);
        cluster.voters = 3;
        if founders == 1 {
            cluster.versions = VersionRange { oldest: Version::V6, newest: Version::V6 };
        }
        cluster
    }

    pub fn start(&mut self, node: u32) {
        self.draw += 1;
        let id = NodeId(node);
        let name = format!("n{node}");
        let config = Config {
            me: NodeSpec {
                id,
                machine: name.clone(),
                name,
                address: self.address.into(),
                ..NodeSpec::default()
            },
            seeds: (1..=self.founders).map(|seed| (NodeId(seed), String::new())).collect(),
            peers: self.peers.iter().map(|&peer| (NodeId(peer), String::new())).collect(),
            is_asked_to_found: node == 1 && std::mem::take(&mut self.is_asked_to_found),
            cluster_record: Some(self.records.entry(node).or_default().clone()),
            voters: self.voters,
            bootstrap_disk: Arc::new(self.bootstrap_disk.entry(node).or_default().clone()),
            settings: Settings { versions: self.versions, ..self.settings.clone() },
        };
        let env = Env::simulated(Arc::new(self.disks.entry(node).or_default().clone()), self.draw);
        env.memory.set_limit(self.memory_limits.get(&node).copied().unwrap_or(u64::MAX));
        let network = TestNetwork { me: id, start: self.draw, network_state: self.network_state.clone() };
        let log = Log::start(env, Arc::new(network), config);
        self.network_state.lock().running.insert(id, (self.draw, log));
    }

    /// Stops the node as a power loss would, so its unsynced writes may be lost.
    pub fn crash(&mut self, node: u32) {
        self.network_state.lock().running.remove(&NodeId(node));
        for disks in [&mut self.disks, &mut self.bootstrap_disk] {
            disks.insert(node, disks[&node].after_power_loss(self.draw));
        }
        if let Some(record) = self.records.get_mut(&node) {
            *record = Arc::new(Record { cluster: Mutex::new(record.read()), ..**record });
        }
    }

    pub fn restart_on(&mut self, node: u32, disk: MemoryDisk) {
        self.crash(node);
        self.disks.insert(node, disk);
        self.start(node);
    }

    /// Cuts these nodes off from the rest, but not from each other.
    pub fn cut_off(&self, nodes: &[u32]) {
        self.network_state.lock().cut_off = nodes.iter().copied().map(NodeId).collect();
    }

    pub fn mute(&self, node: Option<u32>) {
        self.network_state.lock().muted = node.map(NodeId);
    }

    pub fn break_link(&self, one: u32, other: u32) {
        self.network_state.lock().broken.insert((NodeId(one.min(other)), NodeId(one.max(other))));
    }

    pub fn delay(&self, node: u32, by: Duration) {
        self.network_state.lock().delays.insert(NodeId(node), by);
    }

    pub fn slow_down(&self, node: u32, bytes_per_second: u32) {
        self.network_state.lock().slow_links.insert(NodeId(node), Duration::from_secs(1) / bytes_per_second);
    }

    pub fn hide_field(&self, field: &'static str) {
        self.network_state.lock().hidden_field = Some(field);
    }

    /// Holds back the calls of `nodes` that have this field, and returns once there is one.
    pub async fn hold_calls(&self, nodes: &[u32], field: &'static str) {
        self.network_state.lock().to_hold.extend(nodes.iter().map(|&node| (node, field)));
        let count = || self.network_state.lock().held.len();
        let (before, began) = (count(), Instant::now());
        while count() == before {
            assert!(began.elapsed() < Duration::from_secs(60), "no call has the field {field}");
            sleep(LATENCY).await;
        }
    }

    /// Delivers all the held calls at one moment, the last first.
    pub fn release_calls(&self) {
        let mut network_state = self.network_state.lock();
        network_state.to_hold.clear();
        network_state.held.drain(..).rev().for_each(|release| _ = release.send(()));
    }

    pub fn record_calls(&self) {
        self.network_state.lock().recorded = Some(Vec::new());
    }

    /// Delivers a late copy of each call that `node` has made since [`Self::record_calls`].
    pub fn repeat_calls_by(&self, node: u32) {
        let recorded = self.network_state.lock().recorded.take().unwrap_or_default();
        for (from, to, request) in recorded.into_iter().filter(|(from, ..)| from.0 == node) {
            let log = self.log(to.0);
            tokio::spawn(async move { log.handle(from, request).await });
        }
    }

    /// The first recorded request that has this field.
    pub fn recorded_call_with(&self, field: &str) -> Bytes {
        self.find_recorded_call(field).expect("no call has the field")
    }

    pub fn find_recorded_call(&self, field: &str) -> Option<Bytes> {
        let recorded = self.network_state.lock().recorded.take().unwrap_or_default();
        let has_field = |request: &Bytes| request.windows(field.len()).any(|it| it == field.as_bytes());
        recorded.into_iter().map(|(.., request)| request).find(has_field)
    }

    pub fn address_at(&self, caller: u32, node: u32) -> String {
        self.known_address_at(caller, node).expect("the caller has an address of the node")
    }

    pub fn known_address_at(&self, caller: u32, node: u32) -> Option<String> {
        self.network_state.lock().addresses.get(&(NodeId(caller), NodeId(node))).cloned()
    }

    pub fn calls_by(&self, node: u32) -> Vec<u32> {
        self.network_state
            .lock()
            .calls
            .iter()
            .filter(|(from, _)| from.0 == node)
            .map(|(_, to)| to.0)
            .collect()
    }

    pub fn log(&self, node: u32) -> Arc<Log> {
        self.network_state.lock().running[&NodeId(node)].1.clone()
    }

    pub fn logs(&self) -> Vec<Arc<Log>> {
        self.network_state.lock().running.values().map(|(_, log)| log.clone()).collect()
    }

    pub fn leader(&self) -> u32 {
        self.logs()[0].status().leader.expect("there is a leader").0
    }

    /// A node that has rightly been told of its removal learns nothing more, and is not waited for.
    pub async fn wait_for(&self, what: &str, is_so: impl Fn(&Arc<Log>) -> bool) {
        let began = Instant::now();
        let is_out = |log: &Arc<Log>| {
            let node = log.router().network().me();
            log.is_dismissed() && self.logs().iter().any(|other| other.cluster_state().has_removed(node))
        };
        while !self.logs().iter().all(|log| is_out(log) || is_so(log)) {
            let statuses: Vec<_> = self.logs().iter().map(|log| log.status()).collect();
            assert!(began.elapsed() < Duration::from_secs(60), "waited for {what}: {statuses:?}");
            sleep(Duration::from_millis(20)).await;
        }
    }

    pub async fn wait_ready(&self) {
        self.wait_for("readiness", |log| log.is_ready()).await;
    }

    /// Has the first seed found the cluster, as an operator would, and waits for all nodes.
    pub async fn found(&self) {
        self.log(1).found().await.unwrap();
        self.wait_ready().await;
    }

    /// Commits a new collection through `node`.
    pub async fn create(&self, node: u32, name: impl ToString) -> Result<Snapshot> {
        let spec = CollectionSpec { name: name.to_string(), shards: Some(1), ..CollectionSpec::default() };
        Ok(self.log(node).commit(Command::CreateCollection { spec, seen: Snapshot(0) }).await??)
    }

    /// Asserts that every node reads the same collections, and that there are `count` of them.
    pub async fn expect_collections(&self, count: usize) {
        self.wait_ready().await;
        let mut seen = Vec::new();
        for log in self.logs() {
            let cluster_state = log.read_index().await.unwrap();
            seen.push(
                cluster_state.collections().map(|each| (each.id, each.name.clone())).collect::<Vec<_>>(),
            );
        }
        assert!(seen.iter().all(|each| *each == seen[0] && each.len() == count), "{seen:?}");
    }
}
