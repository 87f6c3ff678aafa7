//! The cluster that is measured: real nodes with real disks in one process, each with one shard.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::RwLock;
use rustix::time::ClockId;
use tempfile::TempDir;
use tideline_corpus::Corpus;
use tideline_model::NodeId;
use tideline_node::{Config, Node, Settings};
use tideline_runtime::{Env, MemoryDisk};
use tideline_scan::Engine;
use tideline_state::{CollectionSpec, NodeSpec};
use tideline_transport::LocalHub;

use crate::channel::{Channel, FinalCutoffs};
use crate::cpu;

pub const COLLECTION: &str = "cutoffs";
const SCAN_THREADS: usize = 8;
const DOCUMENTS_A_WRITE: u64 = 10_000;
const WRITES_AT_ONCE: usize = 16;
const RETRY: Duration = Duration::from_millis(200);
/// The wait after loading, by the end of which the last checkpoint has been written.
const SETTLING: Duration = Duration::from_secs(21);
/// Merges have ended once a second takes less CPU than this, for each node.
const IDLE_CPU: Duration = Duration::from_millis(10);

/// The nodes share their scan threads, so their scans go in step, as on equal machines.
pub struct Cluster {
    pub nodes: Vec<Arc<Node>>,
    pub channel: Arc<RwLock<(Channel, FinalCutoffs)>>,
    pub engine: Engine,
    _folder: TempDir,
}

impl Cluster {
    pub async fn start(size: u32, corpus: &Corpus) -> Result<Self> {
        let hub = LocalHub::default();
        let engine = Engine::new(SCAN_THREADS);
        let folder = tempfile::tempdir()?;
        let mut nodes = Vec::new();
        let channel = Arc::new(RwLock::new((Channel::PLAIN, Vec::new())));
        for id in (1..=size).map(NodeId) {
            let env = Env::real(folder.path().join(id.to_string()))?;
            let channel = channel.clone();
            let network = hub.join(id).intercepted(move |plain, to, frame| {
                let (channel, finals) = &*channel.read_recursive();
                channel.carry(plain, to, frame, finals)
            });
            let node = Node::start(env, network.clone(), config(id, engine.clone()));
            network.serve(node.clone());
            nodes.push(node);
        }
        while !nodes.iter().all(|node| node.is_ready()) {
            tokio::time::sleep(RETRY).await;
        }
        let name = COLLECTION.into();
        let schema = corpus.schema();
        nodes[0]
            .create_collection(CollectionSpec { name, schema, shards: Some(size), replicas: Some(1) })
            .await?;
        let documents = corpus.settings().documents;
        let write = |first: u64| load(&nodes[0], corpus, first..documents.min(first + DOCUMENTS_A_WRITE));
        let writes = stream::iter((0..documents).step_by(DOCUMENTS_A_WRITE as usize)).map(write);
        writes.buffered(WRITES_AT_ONCE).try_collect::<()>().await?;
        tokio::time::sleep(SETTLING).await;
        wait_for_merges(size).await;
        Ok(Self { nodes, channel, engine, _folder: folder })
    }
}

async fn wait_for_merges(nodes: u32) {
    loop {
        let before = cpu(ClockId::ProcessCPUTime);
        tokio::time::sleep(Duration::from_secs(1)).await;
        if cpu(ClockId::ProcessCPUTime) - before < IDLE_CPU * nodes {
            return;
        }
    }
}

async fn load(node: &Node, corpus: &Corpus, numbers: std::ops::Range<u64>) -> Result<()> {
    let key = numbers.start.to_string();
    let corpus = corpus.clone();
    let write = tokio::task::spawn_blocking(move || corpus.write(numbers)).await?;
    loop {
        match node.replication.writer.write(COLLECTION, write.clone(), Some(&key)).await {
            Err(error) if error.code.is_retryable() => tokio::time::sleep(RETRY).await,
            outcome => return Ok(outcome.map(drop)?),
        }
    }
}

fn config(id: NodeId, engine: Engine) -> Config {
    let name = format!("n{id}");
    let mut settings = Settings::default();
    settings.search.hands_over_own_frames = false;
    // Relays are turned off, because the channel recognises only orders that are sent directly. They would
    // not change what the orders say.
    settings.log.direct_nodes = usize::MAX;
    // Even these small shards get cutoffs, so that their cost is seen.
    settings.search.reporting_rows = 0;
    settings.search.reporting_work = std::time::Duration::ZERO;
    Config {
        me: NodeSpec { id, name: name.clone(), address: name.clone(), machine: name, ..NodeSpec::default() },
        seeds: [(NodeId(1), "n1".into())].into(),
        voters: 1,
        peers: Default::default(),
        is_asked_to_found: true,
        cluster_record: None,
        bootstrap_disk: Arc::new(MemoryDisk::default()),
        engine,
        settings,
    }
}
