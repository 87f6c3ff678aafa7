//! A rolling upgrade of a local cluster, whose steps are taken between the faults.
//!
//! 1. The nodes get the new program one at a time. Halfway, one goes back to the old program for a while.
//! 2. Before each of those steps, the cluster must still be at a version that the old program supports. That may be
//!    the newest, since not every release has a version of its own.
//! 3. Once every node is upgraded, the cluster must take the new version by itself.
//! 4. The collections then get more replicas, and in the end every shard must have them.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tideline_client::Client;
use tideline_launcher::LocalCluster;
use tideline_model::VersionRange;
use tokio::time::{Instant, sleep};

const NEW_VERSION: u32 = VersionRange::SUPPORTED.newest.0;
/// The load's collections are created with three.
const RAISED_REPLICAS: u32 = 4;
/// The share of a run that the upgrade takes. The rest is left for faults that hit the adding of replicas.
const SHARE_OF_RUN: f64 = 0.7;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the steps that are left may take, once the faults have ended.
const FINISH_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The progress of a rolling upgrade that is carried out during a run.
pub struct Upgrade {
    old_program: PathBuf,
    new_program: PathBuf,
    /// The newest version that the old program supports, by its own word.
    old_version: u32,
    /// The collections that have yet to be given more replicas.
    to_raise: Vec<String>,
    collections: Vec<String>,
    step_interval: Duration,
    next_step_at: Instant,
    has_rolled_back: bool,
    version_checks: u32,
}

impl Upgrade {
    /// One more than the raised number of replicas, since a node may be draining.
    pub const MIN_NODES: u16 = RAISED_REPLICAS as u16 + 1;

    /// For a cluster that runs one program on all nodes, and a run that begins now and lasts for `duration`.
    pub async fn new(
        cluster: &LocalCluster,
        new_program: PathBuf,
        collections: Vec<String>,
        duration: Duration,
    ) -> Result<Self> {
        let status = cluster.client(0).cluster().await.context("asking the old program for its version")?;
        let old_version =
            status.nodes.iter().map(|node| node.supports_version).max().unwrap_or(status.version);
        // A step for each node, two for the rollback, and one for the replicas.
        let step_interval = duration.mul_f64(SHARE_OF_RUN) / (cluster.nodes().len() as u32 + 3);
        Ok(Self {
            old_program: cluster.nodes()[0].program().to_owned(),
            new_program,
            old_version,
            to_raise: collections.clone(),
            collections,
            step_interval,
            next_step_at: Instant::now() + step_interval,
            has_rolled_back: false,
            version_checks: 0,
        })
    }

    /// How often the cluster was seen to keep its old version while the programs were mixed.
    pub fn version_checks(&self) -> u32 {
        self.version_checks
    }

    /// Takes the next step if it is due. Returns the node that got another program, which the caller must restart.
    pub(crate) async fn step_if_due(&mut self, cluster: &mut LocalCluster) -> Result<Option<usize>> {
        if Instant::now() < self.next_step_at {
            return Ok(None);
        }
        self.step(cluster).await
    }

    /// Takes the steps that are left, on a cluster whose faults have ended, and waits for the new replicas.
    pub(crate) async fn finish(&mut self, cluster: &mut LocalCluster) -> Result<()> {
        let deadline = Instant::now() + FINISH_TIMEOUT;
        while !self.is_finished(cluster).await {
            ensure!(Instant::now() < deadline, "the version has not risen, or the replicas were not added");
            cluster.wait_ready().await?;
            if let Some(node) = self.step(cluster).await? {
                cluster.restart(node)?;
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn step(&mut self, cluster: &mut LocalCluster) -> Result<Option<usize>> {
        let (upgraded, waiting): (Vec<_>, Vec<_>) =
            (0..cluster.nodes().len()).partition(|&node| cluster.nodes()[node].program() == self.new_program);
        let Some(&next) = waiting.first() else {
            self.raise_replicas(cluster).await?;
            return Ok(None);
        };
        for &node in &upgraded {
            let client = cluster.client(node).with_timeout(REQUEST_TIMEOUT);
            if keeps_old_version(&client, self.old_version).await? {
                self.version_checks += 1;
                break;
            }
        }
        if waiting.len() == 1 && self.version_checks == 0 {
            // Faults have hidden the version so far, and this is the last chance to see it.
            return Ok(None);
        }
        self.next_step_at += self.step_interval;
        if !self.has_rolled_back && upgraded.len() >= waiting.len() {
            self.has_rolled_back = true;
            cluster.set_program(upgraded[0], &self.old_program);
            return Ok(Some(upgraded[0]));
        }
        cluster.set_program(next, &self.new_program);
        Ok(Some(next))
    }

    async fn raise_replicas(&mut self, cluster: &LocalCluster) -> Result<()> {
        for client in cluster.clients() {
            let client = client.with_timeout(REQUEST_TIMEOUT);
            while let Some(collection) = self.to_raise.last() {
                match client.raise_replicas(collection, RAISED_REPLICAS).await {
                    Ok(_) => _ = self.to_raise.pop(),
                    Err(failure) if failure.is_retryable() => break,
                    Err(failure) => bail!("a request for more replicas, after the upgrade, got {failure}"),
                }
            }
        }
        Ok(())
    }

    async fn is_finished(&self, cluster: &LocalCluster) -> bool {
        let Ok(status) = cluster.client(0).with_timeout(REQUEST_TIMEOUT).cluster().await else {
            return false;
        };
        status.version == NEW_VERSION
            && self.collections.iter().all(|name| {
                let mut shards = status.shards.iter().filter(|shard| shard.collection == *name).peekable();
                shards.peek().is_some()
                    && shards.all(|shard| shard.replicas.len() == RAISED_REPLICAS as usize)
            })
    }
}

/// Asks an upgraded node for the cluster's version. It is `false` if a fault kept the node from answering.
async fn keeps_old_version(client: &Client, old_version: u32) -> Result<bool> {
    match client.cluster().await {
        Ok(status) if status.version <= old_version => Ok(status.waiting_for.is_none()),
        Err(failure) if failure.is_retryable() => Ok(false),
        other => bail!("a request for the version, in the middle of the upgrade, got {other:?}"),
    }
}
