//! The real node, which gets its requests as the frames that a coordinator would send.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use tideline_model::{NodeId, RankKey, ShardId};
use tideline_node::{Config, Node, Settings};
use tideline_protocol::{
    AttemptId, Frame, NodeRequest, Order, Reply, RoundId, RoundPlan, ScanProgress, ShardRequest, ShardTarget,
    Task,
};
use tideline_runtime::Env;
use tideline_scan::Engine;
use tideline_state::NodeSpec;
use tideline_transport::{LocalHub, Network, decode, encode};
use tokio::sync::mpsc;
use tokio::time::{Instant, interval_at};

pub const COLLECTION: &str = "bench";
const NODE: NodeId = NodeId(1);
const COORDINATOR: NodeId = NodeId(2);
/// A node drops a request whose coordinator stays silent.
const RENEW_EVERY: Duration = Duration::from_millis(500);

type Inboxes = Mutex<BTreeMap<AttemptId, mpsc::UnboundedSender<Reply>>>;

pub struct Shard {
    pub node: Arc<Node>,
    pub engine: Engine,
    inboxes: Arc<Inboxes>,
    asked: AtomicU64,
}

/// All that the node sent for one request.
#[derive(Default)]
pub struct Scanned {
    pub reports: Vec<ScanProgress>,
    pub hits: Vec<RankKey>,
    /// The highest of its shards' floors.
    pub floor: Option<RankKey>,
}

impl Shard {
    /// Opens the data folder of a `tideline serve` that has stopped.
    pub async fn open(
        folder: &Path,
        engine: Engine,
        threads: usize,
        memory_bytes: Option<u64>,
    ) -> Result<Self> {
        let env = Env::real(folder.to_owned())?;
        let mut settings = Settings::default();
        settings.replication.cores = threads;
        if let Some(limit) = memory_bytes {
            env.memory.set_limit(limit);
            settings.replication.fit_memory(limit);
        }
        let config = Config {
            me: NodeSpec { id: NODE, name: "n1".into(), ..NodeSpec::default() },
            seeds: [(NODE, String::new())].into(),
            peers: Default::default(),
            is_asked_to_found: true,
            cluster_record: None,
            voters: 1,
            bootstrap_disk: env.disk.clone(),
            engine: engine.clone(),
            settings,
        };
        let inboxes = Arc::<Inboxes>::default();
        let coordinator = inboxes.clone();
        let network = LocalHub::default().join(NODE).intercepted(move |plain, to, frame| match to {
            COORDINATOR => deliver(&coordinator, &frame),
            _ => plain.send(to, frame),
        });
        let node = Node::start(env, network.clone(), config);
        network.serve(node.clone());
        while !node.is_ready() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Ok(Self { node, engine, inboxes, asked: AtomicU64::new(0) })
    }

    /// How many shards it has.
    pub fn shards(&self) -> Result<u32> {
        Ok(self.node.log.cluster_state().collection(COLLECTION)?.shards.len() as u32)
    }

    /// A round of so many `nodes`. The first is the real one.
    pub fn plan(&self, task: &Task, nodes: u32) -> Result<RoundPlan> {
        let state = self.node.log.cluster_state();
        let collection = state.collection(COLLECTION)?;
        let (snapshot, each) = (collection.last_write, self.shards()?);
        let target = |shard| {
            let needs = collection.shards[(shard % each) as usize].needed_for(snapshot);
            let request = ShardRequest { shard: ShardId(shard), needs, ..ShardRequest::default() };
            ShardTarget { request, replicas: vec![NodeId(shard / each)] }
        };
        Ok(RoundPlan {
            round: RoundId::default(),
            lineage: self.node.log.lineage(),
            is_watched: false,
            collection: collection.id,
            snapshot,
            scope: None,
            task: encode(task),
            targets: (0..nodes * each).map(target).collect(),
        })
    }

    /// Moves the request to the newest snapshot.
    fn renew(&self, request: &mut NodeRequest) -> Result<()> {
        let state = self.node.log.cluster_state();
        let collection = state.collection(COLLECTION)?;
        request.snapshot = collection.last_write;
        for it in &mut request.shard_requests {
            it.needs = collection.shards[it.shard.0 as usize].needed_for(collection.last_write);
        }
        Ok(())
    }

    /// Sends the request at the newest snapshot, and answers each report after the `delay` with what `advise` returns.
    pub async fn ask(
        &self,
        mut request: NodeRequest,
        delay: Duration,
        advise: impl Fn(&ScanProgress) -> Option<Order>,
    ) -> Result<Scanned> {
        self.renew(&mut request)?;
        let attempt =
            AttemptId { round: RoundId { boot_id: 1, number: self.asked.fetch_add(1, Relaxed) }, number: 0 };
        let (sender, mut inbox) = mpsc::unbounded_channel();
        self.inboxes.lock().insert(attempt, sender);
        let mut open = request.shard_requests.len();
        self.node.searcher.frame(COORDINATOR, encode(&Frame::Order(attempt, Order::Ask(request))));
        let mut scanned = Scanned::default();
        let mut renewals = interval_at(Instant::now() + RENEW_EVERY, RENEW_EVERY);
        while open > 0 {
            let reply = tokio::select! {
                reply = inbox.recv() => reply.context("the inbox is open")?,
                _ = renewals.tick() => {
                    self.node.searcher.frame(COORDINATOR, encode(&Frame::Order(attempt, Order::Probe)));
                    continue;
                }
            };
            match reply {
                Reply::Running(shards) if shards.is_empty() => bail!("the node has dropped a request"),
                Reply::Progress(_, report) => {
                    advise(&report)
                        .into_iter()
                        .for_each(|order| self.send_after(delay, Frame::Order(attempt, order)));
                    scanned.reports.push(report);
                }
                Reply::Hits(_, hits, _) => scanned.hits.extend(hits),
                Reply::Ended(_, hits, ending) => {
                    scanned.hits.extend(hits);
                    scanned.floor = scanned.floor.into_iter().chain(ending.floor).min();
                    open -= 1;
                }
                Reply::Answer(..) => open -= 1,
                Reply::Refused(_, error) => bail!("the node refused a request: {error}"),
                _ => {}
            }
        }
        self.inboxes.lock().remove(&attempt);
        scanned.hits.sort_unstable();
        Ok(scanned)
    }

    fn send_after(&self, delay: Duration, frame: Frame) {
        let node = self.node.clone();
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            node.searcher.frame(COORDINATOR, encode(&frame));
        });
    }
}

fn deliver(inboxes: &Inboxes, frame: &[u8]) {
    let pass = |attempt, reply| inboxes.lock().get(&attempt).map(|inbox| inbox.send(reply).is_ok());
    match decode(frame) {
        Some(Frame::Reply(attempt, reply)) => _ = pass(attempt, reply),
        Some(Frame::Batch(attempt, batch)) => batch.unpack(attempt, |reply| _ = pass(attempt, reply)),
        _ => {}
    }
}
