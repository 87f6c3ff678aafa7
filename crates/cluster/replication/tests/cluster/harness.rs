//! A cluster in one paused runtime. The log has one voter, which holds no replica and never fails,
//! so that these tests are about replication alone. The simulation has everything fail together.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tideline_consensus::{Config, Log, Settings as LogSettings};
use tideline_index::View;
use tideline_model::{Change, Digest, Document, NodeId, Result, ShardId, Snapshot, VersionRange, Write};
use tideline_replication::{ReplicaPhase, Replication, Settings};
use tideline_runtime::{Env, MemoryDisk};
use tideline_scheduler::Scheduler;
use tideline_state::{Collection, CollectionSpec, Command, NodeSpec, Origin, ShardRef};
use tideline_transport::{Network, NoReply, Service};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// Replicas go to nodes 1, 2 and 3. This node holds none at first, and coordinates the writes.
pub const SPARE: u32 = 4;
pub const VOTER: u32 = 5;

pub struct Process {
    pub log: Arc<Log>,
    pub replication: Arc<Replication>,
    pub disk: MemoryDisk,
    pub marks: MemoryDisk,
    pub env: Env,
    is_dead: Arc<AtomicBool>,
}

#[derive(Default)]
struct NetworkState {
    processes: Mutex<BTreeMap<u32, Arc<Process>>>,
    /// Calls with one of these senders, receivers and services are held back, and arrive once they are released.
    held: watch::Sender<BTreeSet<(u32, u32, Service)>>,
    /// The kinds of request that are never held back.
    never_held: Mutex<BTreeSet<&'static str>>,
    copied_bytes: AtomicU64,
    /// Whether large pieces of files arrive with a flipped bit, as from a peer whose damage nobody has noticed.
    spoils_chunks: AtomicBool,
    /// For a kind of request, the nodes that never get it.
    deaf: Mutex<BTreeMap<&'static str, BTreeSet<u32>>>,
    /// For a kind of request and its receiver, how long it takes to arrive.
    slowed: Mutex<BTreeMap<(&'static str, u32), Duration>>,
    slowed_calls: AtomicU64,
    /// How many calls each node has made to each service.
    calls: Mutex<BTreeMap<(u32, Service), u64>>,
    /// For a sender and a receiver, how many more calls to `Service::Replication` arrive but lose their reply.
    replies_to_lose: Mutex<BTreeMap<(u32, u32), u64>>,
    /// How long the caller takes to notice that a reply is lost.
    loss_delay: Mutex<Duration>,
}

struct TestNetwork {
    me: u32,
    network_state: Arc<NetworkState>,
    is_dead: Arc<AtomicBool>,
}

impl TestNetwork {
    /// Uses up one of the losses, and returns how long it takes to notice.
    fn loses_reply_of(&self, to: NodeId) -> Option<Duration> {
        let mut replies_to_lose = self.network_state.replies_to_lose.lock();
        let left = replies_to_lose.get_mut(&(self.me, to.0))?;
        *left = left.checked_sub(1)?;
        Some(*self.network_state.loss_delay.lock())
    }
}

#[async_trait]
impl Network for TestNetwork {
    fn me(&self) -> NodeId {
        NodeId(self.me)
    }

    fn introduce(&self, _: NodeId, _: &str) {}

    async fn call(
        &self,
        to: NodeId,
        service: Service,
        request: Bytes,
        limit: Duration,
    ) -> Result<Bytes, NoReply> {
        let peer = self.network_state.processes.lock().get(&to.0).cloned();
        let peer = peer.filter(|_| !self.is_dead.load(Relaxed)).ok_or(NoReply::NotSent)?;
        *self.network_state.calls.lock().entry((self.me, service)).or_default() += 1;
        // The name of a request's variant comes after the two bytes that begin a map and a string.
        let is_of = |kind: &str| {
            service == Service::Replication
                && request.get(2..).is_some_and(|it| it.starts_with(kind.as_bytes()))
        };
        if self.network_state.deaf.lock().iter().any(|(kind, nodes)| is_of(kind) && nodes.contains(&to.0)) {
            return Err(NoReply::Lost);
        }
        let passes = self.network_state.never_held.lock().iter().any(|kind| is_of(kind));
        let is_slowed = |(kind, node): (&str, u32)| node == to.0 && is_of(kind);
        let delay = self.network_state.slowed.lock().iter().find(|it| is_slowed(*it.0)).map(|it| *it.1);
        self.network_state.slowed_calls.fetch_add(delay.is_some().into(), Relaxed);
        let from = self.me();
        let network_state = self.network_state.clone();
        let delivery = tokio::spawn(async move {
            _ = network_state
                .held
                .subscribe()
                .wait_for(|held| passes || !held.contains(&(from.0, to.0, service)))
                .await;
            sleep(delay.unwrap_or(Duration::from_millis(1))).await;
            let reply = match service {
                Service::Log => peer.log.handle(from, request).await?,
                _ => peer.replication.handle(from, request).await?,
            };
            let mut reply = reply.to_vec();
            if service == Service::Copy && reply.len() > 4096 && network_state.spoils_chunks.load(Relaxed) {
                reply[2048] ^= 1;
            }
            network_state
                .copied_bytes
                .fetch_add(if service == Service::Copy { reply.len() as u64 } else { 0 }, Relaxed);
            (!peer.is_dead.load(Relaxed)).then_some(reply.into())
        });
        if service == Service::Replication
            && let Some(delay) = self.loses_reply_of(to)
        {
            sleep(delay.min(limit)).await;
            return Err(NoReply::Lost);
        }
        timeout(limit, delivery).await.ok().and_then(|reply| reply.unwrap()).ok_or(NoReply::Lost)
    }

    fn send(&self, _: NodeId, _: Bytes) {}
}

pub struct Cluster {
    network_state: Arc<NetworkState>,
    settings: Settings,
    log_settings: LogSettings,
    starts: AtomicU64,
    /// For the nodes that start from now on.
    pub versions: VersionRange,
    /// Likewise.
    pub memory_limit_bytes: u64,
    /// Likewise. Without one, no work is charged.
    pub scheduler: Option<Scheduler>,
    /// Every acknowledged write.
    pub history: BTreeMap<Snapshot, Write>,
}

impl Cluster {
    /// With a collection `cases` of two shards.
    pub async fn new() -> Self {
        Self::with(Settings::small(), 3).await
    }

    pub async fn with(settings: Settings, replicas: u32) -> Self {
        Self::of_versions(VersionRange::SUPPORTED, settings, replicas).await
    }

    /// With an older version as their newest, the nodes serve at that one, and so leave the data of an earlier release.
    pub async fn of_versions(versions: VersionRange, settings: Settings, replicas: u32) -> Self {
        let versions = VersionRange { oldest: versions.oldest.min(versions.newest), ..versions };
        Self::found(LogSettings { versions, concurrent_moves: 0, ..Default::default() }, settings, replicas)
            .await
    }

    /// Its leader doesn't redirect a move early because the shard has lost its majority.
    pub async fn without_early_repairs(settings: Settings, replicas: u32) -> Self {
        let log = LogSettings { concurrent_moves: 0, majority_wait: Duration::MAX, ..Default::default() };
        Self::found(log, settings, replicas).await
    }

    /// Unlike the others, this cluster's leader begins moves by itself.
    pub async fn rebalancing(settings: Settings, replicas: u32) -> Self {
        Self::found(LogSettings { concurrent_moves: 2, ..Default::default() }, settings, replicas).await
    }

    async fn found(log_settings: LogSettings, settings: Settings, replicas: u32) -> Self {
        let cluster = Self {
            network_state: Arc::default(),
            settings,
            versions: log_settings.versions,
            log_settings,
            starts: 0.into(),
            memory_limit_bytes: u64::MAX,
            scheduler: None,
            history: BTreeMap::new(),
        };
        (1..=VOTER).for_each(|node| cluster.start(node, MemoryDisk::default()));
        cluster.await_ready().await;
        for node in [SPARE, VOTER] {
            cluster.commit(Command::DrainNode { node: NodeId(node), draining: true }).await;
        }
        cluster.create("cases", 2, replicas).await;
        cluster
    }

    pub fn start(&self, node: u32, disk: MemoryDisk) {
        self.start_with_marks(node, disk, MemoryDisk::default());
    }

    pub fn start_with_marks(&self, node: u32, disk: MemoryDisk, marks: MemoryDisk) {
        let env = Env::simulated(Arc::new(disk.clone()), self.starts.fetch_add(1, Relaxed));
        let env = self.scheduler.clone().into_iter().fold(env, Env::with_scheduler);
        env.memory.set_limit(self.memory_limit_bytes);
        let is_dead = Arc::<AtomicBool>::default();
        let network = Arc::new(TestNetwork {
            me: node,
            network_state: self.network_state.clone(),
            is_dead: is_dead.clone(),
        });
        let settings = LogSettings { versions: self.versions, ..self.log_settings };
        let me = NodeSpec { id: NodeId(node), name: node.to_string(), ..NodeSpec::default() };
        let seeds = [(NodeId(VOTER), String::new())].into();
        let bootstrap_disk = Arc::new(marks.clone());
        let log = Log::start(
            env.clone(),
            network.clone(),
            Config {
                me,
                seeds,
                peers: Default::default(),
                is_asked_to_found: true,
                cluster_record: None,
                voters: 1,
                bootstrap_disk,
                settings,
            },
        );
        let replication = Replication::start(env.clone(), network, log.clone(), self.settings.clone());
        self.network_state
            .processes
            .lock()
            .insert(node, Arc::new(Process { log, replication, disk, marks, env, is_dead }));
    }

    /// Cuts the node's power, and returns what is left on its disk. Its tasks keep running, but no other node
    /// hears from them.
    pub fn kill(&self, node: u32) -> MemoryDisk {
        let process = self.network_state.processes.lock().remove(&node).unwrap();
        process.is_dead.store(true, Relaxed);
        process.disk.after_power_loss(self.starts.load(Relaxed))
    }

    pub async fn replace_disk(&self, node: u32, disk: MemoryDisk) {
        self.kill(node);
        self.start(node, disk);
        until("the node is ready", || self.node(node).replication.replicas.is_ready()).await;
    }

    pub fn node(&self, node: u32) -> Arc<Process> {
        self.network_state.processes.lock()[&node].clone()
    }

    pub fn hold(&self, from: u32, to: impl IntoIterator<Item = u32>, service: Service) {
        self.network_state.held.send_modify(|held| held.extend(to.into_iter().map(|to| (from, to, service))));
    }

    pub fn release(&self, from: u32, to: impl IntoIterator<Item = u32>, service: Service) {
        self.network_state
            .held
            .send_modify(|held| to.into_iter().for_each(|to| _ = held.remove(&(from, to, service))));
    }

    /// From now on, no hold keeps a node from asking its peers whether they serve.
    pub fn let_serving_through(&self) {
        self.network_state.never_held.lock().insert("Serving");
    }

    pub fn spoil_chunks(&self, spoils: bool) {
        self.network_state.spoils_chunks.store(spoils, Relaxed);
    }

    /// From now on, the commit notes for just these nodes are lost.
    pub fn lose_notes_for(&self, nodes: impl IntoIterator<Item = u32>) {
        self.network_state.deaf.lock().insert("Note", nodes.into_iter().collect());
    }

    pub fn lose_stores_for(&self, nodes: impl IntoIterator<Item = u32>) {
        self.network_state.deaf.lock().insert("Store", nodes.into_iter().collect());
    }

    /// From now on, requests of this kind take so long to reach these nodes.
    pub fn slow_down(&self, kind: &'static str, nodes: impl IntoIterator<Item = u32>, delay: Duration) {
        self.network_state.slowed.lock().extend(nodes.into_iter().map(|node| ((kind, node), delay)));
    }

    pub fn slowed_calls(&self) -> u64 {
        self.network_state.slowed_calls.load(Relaxed)
    }

    pub fn copied_bytes(&self) -> u64 {
        self.network_state.copied_bytes.load(Relaxed)
    }

    pub fn lose_replies(&self, from: u32, to: u32, count: u64) {
        self.network_state.replies_to_lose.lock().insert((from, to), count);
    }

    pub fn notice_losses_after(&self, delay: Duration) {
        *self.network_state.loss_delay.lock() = delay;
    }

    pub fn calls(&self, from: u32, service: Service) -> u64 {
        self.network_state.calls.lock().get(&(from, service)).copied().unwrap_or_default()
    }

    pub async fn await_ready(&self) {
        let is_ready =
            |process: &Arc<Process>| process.log.is_ready() && process.replication.replicas.is_ready();
        until("all are ready", || self.network_state.processes.lock().values().all(is_ready)).await;
    }

    pub async fn await_phase(&self, node: u32, is_awaited: impl Fn(&ReplicaPhase) -> bool) {
        let replicas = || self.node(node).replication.replicas.status().replicas;
        until("a replica is in the phase", || replicas().iter().any(|replica| is_awaited(&replica.phase)))
            .await;
    }

    /// Waits until all parts have been deleted, so that every write exists only in checkpoints.
    pub async fn await_collection_of_parts(&self) {
        let is_empty = |process: &Arc<Process>| process.replication.replicas.status().part_bytes == 0;
        until("all parts are collected", || self.network_state.processes.lock().values().all(is_empty)).await;
    }

    pub async fn commit(&self, command: Command) -> Snapshot {
        self.node(VOTER).log.commit(command).await.unwrap().unwrap()
    }

    /// Lets the spare node take replicas. While it is draining, the leader cancels any move to it within a second.
    pub async fn open_spare(&self) {
        self.commit(Command::DrainNode { node: NodeId(SPARE), draining: false }).await;
    }

    pub async fn create(&self, name: &str, shards: u32, replicas: u32) {
        let shards = Some(shards);
        let replicas = Some(replicas);
        let spec = CollectionSpec { name: name.into(), shards, replicas, ..CollectionSpec::default() };
        self.commit(Command::CreateCollection {
            spec,
            seen: self.node(VOTER).log.cluster_state().position(),
        })
        .await;
    }

    /// Begins to restore an archive of these writes, and returns its hash chain.
    pub async fn begin_restore(&self, name: &str, writes: &[(Snapshot, Write)]) -> Digest {
        let chain =
            writes.iter().fold(Digest::default(), |chain, (number, it)| chain.then(*number, it.digest()));
        let (last_write, seen) =
            (writes[writes.len() - 1].0, self.node(VOTER).log.cluster_state().position());
        let (created, signers, holds, lost) = Default::default();
        let origin = Origin {
            created,
            last_write,
            through: last_write,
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
        let spec = CollectionSpec { name: name.into(), shards: Some(1), ..CollectionSpec::default() };
        let (sealed_by, key_ends) = Default::default();
        self.commit(Command::BeginRestore { spec, seen, origin, sealed_by, key_ends }).await;
        chain
    }

    pub fn collection(&self, name: &str) -> Arc<Collection> {
        self.node(VOTER).log.cluster_state().collection(name).unwrap().clone()
    }

    pub fn shard(&self, shard: u32) -> ShardRef {
        ShardRef { collection: self.collection("cases").id, shard: ShardId(shard) }
    }

    pub async fn try_write(&mut self, write: Write, key: Option<&str>) -> Result<Snapshot> {
        let number = self.node(SPARE).replication.writer.write("cases", write.clone(), key).await?;
        self.history.insert(number, write);
        Ok(number)
    }

    pub async fn write(&mut self, count: usize) {
        for _ in 0..count {
            self.try_write(sample(self.history.len()), None).await.unwrap();
        }
    }

    /// Makes about 20 writes a second, up to `count` of them. Returns whether `stops` ended them early.
    pub async fn write_steadily(&mut self, count: usize, stops: impl Fn(&Self) -> bool) -> bool {
        for _ in 0..count {
            self.write(1).await;
            sleep(Duration::from_millis(50)).await;
            if stops(self) {
                return true;
            }
        }
        false
    }

    /// Asks for a view as a search of the newest snapshot would.
    pub async fn view(&self, node: u32, shard: u32) -> Result<View> {
        let cases = self.collection("cases");
        let needs = cases.shards[shard as usize].last_write();
        self.node(node)
            .replication
            .replicas
            .view(self.shard(shard), needs, cases.last_write, NodeId(node))
            .await
    }

    /// Asserts that each live replica holds exactly the acknowledged writes.
    pub async fn check(&self) {
        self.await_ready().await;
        for (key, shard) in self.collection("cases").shards_with_refs() {
            let share = |(&number, write): (&Snapshot, &Write)| {
                let mut changes = write.changes.clone();
                changes.retain(|change| change.id().shard(2) == key.shard);
                changes.sort_by(|a, b| a.id().cmp(b.id()));
                (!changes.is_empty()).then_some((number, changes))
            };
            let expected: Vec<_> = self.history.iter().filter_map(share).collect();
            for node in shard.replicas.iter().map(|replica| replica.node.0) {
                if self.network_state.processes.lock().contains_key(&node) {
                    let view = self.view(node, key.shard.0).await.unwrap();
                    let writes = view.history(Snapshot(0), usize::MAX).unwrap().writes.into_iter();
                    assert_eq!(
                        writes.map(|(number, write)| (number, write.changes)).collect::<Vec<_>>(),
                        expected
                    );
                }
            }
        }
    }
}

/// A write that touches both shards, and rewrites or deletes what earlier ones wrote.
pub fn sample(seed: usize) -> Write {
    let id = |offset| format!("d{}", (seed * 5 + offset) % 60).into();
    let upsert =
        |offset| Document { id: id(offset), text: format!("bid {seed} {offset}"), ..Document::default() };
    Write::new((0..12).map(upsert).map(Change::Upsert).chain([Change::Delete(id(40))]).collect())
}

/// Waits until `is_so` holds. The time limit is in simulated time, so the speed of the machine doesn't matter.
pub async fn until(what: &str, is_so: impl Fn() -> bool) {
    let waiting = async {
        while !is_so() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(120), waiting)
        .await
        .unwrap_or_else(|_| panic!("waited in vain until {what}"));
}
