//! The cluster under test: how requests are spread over its nodes, and how its CPU time is read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use tideline_client::{Client, CollectionSettings, Failure, retry};
use tideline_model::{ErrorCode, Schema};
use tokio::time::Instant;

use crate::entry_node::EntryNode;

const RETRY_FOR: Duration = Duration::from_secs(300);
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);
const SCRAPES_AT_ONCE: usize = 128;

/// One collection, and the nodes that requests for it are spread over.
#[derive(Clone, Debug)]
pub struct Target {
    pub collection: String,
    /// How long a node may be silent before its health is checked. With `None`, it never is.
    pub health_check: Option<Duration>,
    entry_nodes: Vec<Arc<EntryNode>>,
    /// Every node of the cluster with the name of its machine, for reading metrics.
    nodes: Vec<(Client, String)>,
}

/// The CPU seconds that each node has used so far, or `None` for a node that didn't answer.
pub(crate) struct CpuReading(Vec<Option<f64>>);

impl Target {
    pub async fn new(entry_nodes: Vec<Client>, collection: &str) -> Result<Self> {
        ensure!(!entry_nodes.is_empty(), "there is no node to send requests to");
        let entry_nodes = entry_nodes.into_iter().map(EntryNode::new).collect();
        let mut target =
            Self { collection: collection.to_owned(), health_check: None, entry_nodes, nodes: Vec::new() };
        let cluster = target.fail_over(0, |node| node.cluster()).await.context("can't reach the cluster")?;
        for node in cluster.nodes {
            let client = target.entry_nodes[0].client.for_node(&node.url)?;
            target.nodes.push((client.with_timeout(SCRAPE_TIMEOUT), node.machine));
        }
        Ok(target)
    }

    /// Creates a collection. It succeeds if another load generator has already created it with
    /// the same schema.
    pub async fn create(
        &self,
        name: &str,
        schema: Schema,
        shards: Option<u32>,
        replicas: Option<u32>,
    ) -> Result<()> {
        let settings = CollectionSettings::new(schema.clone(), shards, replicas);
        match self.with_retries(0, |node| node.create_collection(name, &settings)).await {
            Err(failure) if failure.code() == Some(ErrorCode::Conflict) => {
                let found = self.with_retries(0, |node| node.collection(name)).await?;
                let is_same = (found.dimensions, found.metric, found.attributes)
                    == (schema.dimensions, schema.metric, schema.attributes);
                ensure!(is_same, "{name} exists already, with another schema");
                Ok(())
            }
            outcome => Ok(outcome.map(drop)?),
        }
    }

    pub(crate) fn node_count(&self) -> usize {
        self.nodes.len()
    }

    /// Sends a request to the node whose `turn` it is. Like a load balancer, it tries the next node
    /// if the connection or a health check fails, but not if the node refuses.
    pub(crate) async fn fail_over<'a, T, F>(
        &'a self,
        turn: u64,
        request: impl Fn(&'a Client) -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let mut nodes = Vec::from_iter(self.entry_nodes.iter().filter(|node| node.is_up()));
        if nodes.is_empty() {
            nodes.push(&self.entry_nodes[turn as usize % self.entry_nodes.len()]);
        }
        let mut nodes = nodes.iter().cycle().skip(turn as usize % nodes.len()).take(nodes.len());
        let node = nodes.next().expect("there is a node");
        let mut outcome = self.watch(node, request(&node.client)).await;
        while let (Err(Failure::NotSent(_) | Failure::NoAnswer(_)), Some(node)) = (&outcome, nodes.next()) {
            if node.is_up() {
                outcome = self.watch(node, request(&node.client)).await;
            }
        }
        outcome
    }

    async fn watch<T>(
        &self,
        node: &Arc<EntryNode>,
        request: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        match self.health_check {
            Some(patience) => node.watch(patience, request).await,
            None => request.await,
        }
    }

    /// Retries a request on each node in turn until it succeeds or its failure is not retryable.
    /// This is only for requests that are not measured.
    pub(crate) async fn with_retries<'a, T, F>(
        &'a self,
        turn: u64,
        request: impl Fn(&'a Client) -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let began = Instant::now();
        let send = |failures| self.fail_over(turn + failures as u64, &request);
        retry(send, |_, _| began.elapsed() < RETRY_FOR).await
    }

    /// The cluster's total cores. Nodes on one machine share its cores, so each machine counts
    /// once.
    pub(crate) async fn cores(&self) -> Result<f64> {
        let mut by_machine = BTreeMap::new();
        for metric in ["tideline_machine_cores", "tideline_cores"] {
            for ((_, machine), cores) in self.nodes.iter().zip(self.scrape(metric).await) {
                let most = by_machine.entry(machine).or_insert(0.0f64);
                *most = most.max(cores.unwrap_or(0.0));
            }
        }
        ensure!(
            by_machine.values().all(|&cores| cores > 0.0),
            "not every machine told its cores: give --cores"
        );
        Ok(by_machine.values().sum())
    }

    pub(crate) async fn cpu(&self) -> CpuReading {
        CpuReading(self.scrape("process_cpu_seconds_total").await)
    }

    async fn scrape(&self, name: &str) -> Vec<Option<f64>> {
        let read = async |(node, _): &(Client, String)| {
            let metrics = node.metrics().await.ok()?;
            metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
        };
        stream::iter(&self.nodes).map(read).buffered(SCRAPES_AT_ONCE).collect().await
    }
}

impl CpuReading {
    /// The CPU seconds that all nodes used since an earlier reading. It is `None` unless every node
    /// answered both times and did not restart, because a partial sum would make the result look
    /// better than it is.
    pub fn seconds_since(&self, earlier: &CpuReading) -> Option<f64> {
        let spent = |(now, then): (&Option<f64>, &Option<f64>)| {
            Some((*now)? - (*then)?).filter(|&spent| spent >= 0.0)
        };
        self.0.iter().zip(&earlier.0).map(spent).sum()
    }
}
