//! A node's part in backups and restores.
//!
//! The command talks to one node. That does the work itself, or hands it to another as an *errand*: a page or a run to a replica
//! of its shard, and a batch to whichever node has the least to do.

mod backup;
mod jobs;
mod mounts;
mod restore;
mod waiting_purges;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use futures::FutureExt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tideline_archive::AllowedArchives;
use tideline_archive::wire::{
    self, CopiedRun, CopyNote, PageRequest, Plan, PlanRequest, PurgesWait, RunRequest,
};
use tideline_model::{CollectionId, Digest, Error, ErrorCode, NodeId, Result, Version};
use tideline_node::Node;
use tideline_runtime::{Charge, Purpose};
use tideline_scheduler::{Account, RequestContext};
use tideline_state::{ArchivedCopy, ChainLink, ClusterState, Collection, Command, CopyStage};
use tideline_transport::{decode, encode};
use tokio::sync::Semaphore;

use self::jobs::Jobs;
use self::waiting_purges::WaitingPurges;

/// A run takes about this many times its size, as pages, as a file and encrypted.
const COPIES_OF_A_RUN: u64 = 2;
const RUN_BYTES: u64 = 32 << 20;
/// All runs together may take this fraction of the node's memory, before their copies are counted.
const SHARE_OF_MEMORY: u64 = 32;
const MOST_STREAMS: usize = 16;
/// A node has one stream for each such amount of memory.
const BYTES_PER_STREAM: u64 = 512 << 20;
/// It passes on one page at a time for each such amount.
const BYTES_PER_RELAY: u64 = 256 << 20;
/// A backup doesn't wait longer for a node to put off its purges.
const TELL_WITHIN: Duration = Duration::from_secs(1);

pub struct Archiving {
    pub waiting_purges: WaitingPurges,
    node: Arc<Node>,
    node_name: String,
    pub archives: AllowedArchives,
    stream_count: usize,
    run_bytes: u64,
    /// Limits the pages, runs and batches that this node works on at once.
    streams: Semaphore,
    runs: Jobs<Result<CopiedRun>>,
    relay_count: usize,
    /// Limits the pages that it passes from the replicas to commands.
    relays: Semaphore,
    /// For each node, a value of which each unfinished errand holds a clone.
    sent: std::sync::Mutex<BTreeMap<NodeId, Arc<()>>>,
}

#[derive(Serialize, Deserialize)]
enum Errand {
    /// The reply is a `Result<Bytes>`, with the page as the command takes it.
    ReadPage(PageRequest),
    /// The reply is a `Result<RunReply>`.
    WriteRun(RunRequest),
    /// These two have a batch as the command sent it. The reply is a `Result<StoredBatch>`.
    StoreBatch(Bytes),
    /// The reply is a `Result<BatchReply>`.
    Refill(Bytes),
    /// The reply is a `Result<()>`.
    MakePurgesWait(PurgesWait),
    /// The reply is a `Result<()>`. This needs version 8.
    SeeArchive { location: String, id: String },
}

impl Archiving {
    pub fn start(node: Arc<Node>, node_name: String, archives: AllowedArchives) -> Arc<Self> {
        let limit_bytes = node.env.memory.limit_bytes();
        // One more than the threads keeps those busy while a file is being written.
        let wanted = (node.replication.cores() + 1).min(MOST_STREAMS);
        let stream_count = (limit_bytes / BYTES_PER_STREAM).clamp(1, wanted as u64) as usize;
        let run_bytes = RUN_BYTES.min(limit_bytes / SHARE_OF_MEMORY / stream_count as u64);
        let relay_count = (limit_bytes / BYTES_PER_RELAY).clamp(1, MOST_STREAMS as u64) as usize;
        let relays = Semaphore::new(relay_count);
        let (streams, sent) = (Semaphore::new(stream_count), Default::default());
        let archiving = Arc::new(Self {
            waiting_purges: WaitingPurges::default(),
            node,
            node_name,
            archives,
            stream_count,
            run_bytes,
            streams,
            runs: Jobs::new(),
            relay_count,
            relays,
            sent,
        });
        let weak = Arc::downgrade(&archiving);
        archiving.node.replication.take_errands(Box::new(move |errand| {
            let archiving = weak.upgrade();
            async move { archiving?.run(errand).await }.boxed()
        }));
        archiving
    }

    pub async fn plan(&self, name: &str, request: &PlanRequest) -> Result<Plan> {
        let PlanRequest { release, location, dropped, purges_wait, copy } = request;
        if let Some(wait) = *purges_wait {
            self.make_purges_wait(name, wait).await;
        }
        let cluster_state = self.node.log.read_index().await?;
        if let Some(dropped) = dropped
            && let Some(purge) =
                cluster_state.purge_missing_from(name, dropped.created, dropped.erased_through, &dropped.lost)
        {
            let message =
                format!("it was dropped before its purge at write {purge} had reached this archive");
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        let collection = cluster_state.any_collection(name)?;
        if release.is_none() {
            return Err(Error::invalid(
                "this command is of an earlier release than the node: use the node's own",
            ));
        }
        if let Some(copy) =
            copy.as_ref().filter(|it| it.history == self.history_of(&cluster_state, collection))
        {
            self.note_copy(collection.id, location, copy).await?;
        }
        let (here, elsewhere): (Vec<_>, Vec<_>) =
            collection.life.archived.iter().partition(|it| it.location == shortened(location));
        let copies =
            here.iter().map(|it| (it.id.clone(), it.erased_through < collection.last_purge())).collect();
        let is_served = collection.life.follows.is_some() && collection.has_whole_history();
        let served = ChainLink { number: collection.last_write, chain: collection.chain };
        let intake = [if is_served { served } else { ChainLink::default() }, collection.reached()];
        Ok(Plan {
            site: site_of(&cluster_state),
            intake: intake.map(|link| (link.number, link.chain.to_string())),
            history: self.history_of(&cluster_state, collection),
            shards: collection.shard_count(),
            last_write: collection.last_write,
            copies: (cluster_state.version() >= Version::V8).then_some(copies),
            copies_elsewhere: elsewhere
                .iter()
                .filter_map(|it| Some((it.id.clone()?, it.location.clone())))
                .collect(),
            last_purge: collection.last_purge(),
            undone_purge: cluster_state.undone_purge(collection),
            given_up: cluster_state.given_up_for(collection).collect(),
            nodes: if self.archives.allows(location) { cluster_state.nodes().count() } else { 0 },
            streams: self.stream_count,
            run_bytes: self.run_bytes,
            pages: self.relay_count.min(self.stream_count * cluster_state.nodes().count()),
        })
    }

    async fn note_copy(&self, collection: CollectionId, location: &str, note: &CopyNote) -> Result<()> {
        let (id, location) = (note.id.as_deref().map(shortened), shortened(location));
        let stage = match note.stage {
            wire::CopyStage::New => CopyStage::New,
            wire::CopyStage::Continued => CopyStage::Continued,
            wire::CopyStage::Whole => CopyStage::Whole,
        };
        let copy = ArchivedCopy { id, location, erased_through: note.erased_through };
        let command = Command::NoteCopy(collection, copy, stage, note.moved_from.as_deref().map(shortened));
        self.node.log.commit(command).await?.map(drop).map_err(Error::from)
    }

    /// The memory for the files that this node holds while it does a command's work.
    pub fn reserve_for_a_command(&self) -> Result<Charge> {
        let files = AllowedArchives::FILES_AT_ONCE as u64;
        self.node.env.memory.reserve(files * COPIES_OF_A_RUN * self.run_bytes, Purpose::Retention)
    }

    async fn make_purges_wait(&self, name: &str, wait: PurgesWait) {
        let cluster_state = self.node.log.cluster_state();
        let tell = |node| self.send::<()>(vec![node], name, Errand::MakePurgesWait(wait));
        let alive = cluster_state.nodes().map(|it| it.spec.id).filter(|&it| self.node.log.seems_alive(it));
        _ = tokio::time::timeout(TELL_WITHIN, futures::future::join_all(alive.map(tell))).await;
    }

    /// Only a drop or a forced recovery takes writes away, and each changes this.
    fn history_of(&self, cluster_state: &ClusterState, collection: &Collection) -> String {
        Digest::of(&encode(&(cluster_state.cluster_id(), self.node.log.lineage(), collection.id))).to_string()
    }

    /// Has the least busy of the `candidates` that seem alive run the errand.
    async fn send<T: DeserializeOwned>(
        &self,
        candidates: Vec<NodeId>,
        name: &str,
        errand: Errand,
    ) -> Result<T> {
        let (to, _unfinished) = {
            let mut sent = self.sent.lock().expect("a panic ends the process");
            let load = |node: &NodeId| sent.get(node).map_or(1, Arc::strong_count);
            let rank =
                |node: &NodeId| (!self.node.log.seems_alive(*node), load(node), self.node.env.random());
            let to = candidates.into_iter().min_by_key(rank).expect("a shard has a replica");
            (to, sent.entry(to).or_default().clone())
        };
        let errand = encode(&(RequestContext::current().account, name, errand));
        let reply = self.node.replication.send_errand(to, errand).await.and_then(|reply| decode(&reply));
        reply.unwrap_or_else(|| {
            Err(Error::new(ErrorCode::ShardUnavailable, format!("node {to} doesn't answer")))
        })
    }

    /// Names this node in an error that its operator must cure.
    fn on_node(&self, error: Error) -> Error {
        error.within(format_args!("node {}", self.node_name))
    }

    async fn run(self: Arc<Self>, errand: Bytes) -> Option<Bytes> {
        let (account, name, errand): (Account, String, Errand) = decode(&errand)?;
        let work = async {
            match errand {
                Errand::ReadPage(request) => encode(&self.page_here(&name, request).await),
                Errand::WriteRun(request) => encode(&self.write_run_here(&name, request).await),
                Errand::StoreBatch(batch) => encode(&self.admit_and_store(&name, batch).await),
                Errand::Refill(batch) => encode(&self.refill_here(&name, batch).await),
                Errand::SeeArchive { location, id } => encode(&self.see_archive_here(&location, &id).await),
                Errand::MakePurgesWait(wait) => {
                    self.waiting_purges.set(&name, wait);
                    encode(&Ok::<(), Error>(()))
                }
            }
        };
        Some(RequestContext::new(account).scope(work).await)
    }
}

/// What stands for the cluster in an archive.
pub fn site_of(cluster_state: &ClusterState) -> String {
    format!("{:.32}", Digest::of(&encode(&("site", cluster_state.cluster_id()))).to_string())
}

/// An error of the cluster keeps its code. Any other is about the archive, and trying again wouldn't help.
fn refusal(error: tideline_archive::Error) -> Error {
    error.downcast().unwrap_or_else(|error| Error::invalid(format!("{error:#}")))
}

/// As much of an archive's location or id as every node keeps for each collection.
pub fn shortened(name: &str) -> String {
    name.chars().take(256).collect()
}
