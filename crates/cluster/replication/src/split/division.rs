//! Gets a child its first checkpoint from a replica of its parent, at both ends.
//!
//! All replicas of a child ask the same node first, so the work is usually done once. They ask again and again until
//! it has ended, and it is dropped when nobody asks any more. The result is then copied like any other checkpoint.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tideline_index::{CheckpointExport, FileListing, RewriteCost};
use tideline_model::{CollectionId, Error, ErrorCode, NodeId, Result, Snapshot};
use tideline_state::ShardRef;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::Replicas;
use crate::messages::{Request, Supply};
use crate::space::require_bytes;

const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A step that lacks room is tried this often before the split is given up, or if it was asked for,
/// left to another node. By then the files of the
/// children that have just been copied are gone.
const MOST_REFUSALS: u32 = 45;

/// The divisions that this node is making or has just made.
#[derive(Default)]
pub(crate) struct Divisions {
    by_child: Mutex<BTreeMap<ShardRef, Job>>,
    /// The parents that are being read, each with how far it had erased when that began.
    reading: Mutex<Vec<Weak<(ShardRef, Snapshot)>>>,
}

struct Job {
    /// The sender is dropped without a value if the division fails.
    result: watch::Receiver<Option<Arc<CheckpointExport>>>,
    asked_at: Instant,
    _task: AbortOnDropHandle<()>,
}

impl Divisions {
    pub fn are_under_way_for(&self, collection: CollectionId) -> bool {
        self.by_child.lock().keys().any(|child| child.collection == collection)
    }

    pub fn drop_unasked_for(&self, time: Duration) {
        self.by_child.lock().retain(|_, job| job.asked_at.elapsed() < time);
        self.reading.lock().retain(|it| it.strong_count() > 0);
    }

    /// A division may still be writing what the shard's purges after this write have erased, so they must not be
    /// reported as erased yet.
    pub fn may_write_purges_after(&self, shard: ShardRef) -> Option<Snapshot> {
        self.reading.lock().iter().filter_map(Weak::upgrade).filter(|it| it.0 == shard).map(|it| it.1).min()
    }
}

impl Replicas {
    /// Has a replica of the parent make and pin a checkpoint of the child that includes the write `through`.
    pub(crate) async fn ask_parent(
        &self,
        child: ShardRef,
        through: Snapshot,
    ) -> Supply<(NodeId, FileListing)> {
        let mut nodes = self.parent_of(child).map(|(_, nodes)| nodes).unwrap_or_default();
        let mut verdict = if nodes.is_empty() { Supply::Unknown } else { Supply::Absent };
        nodes.sort_by_key(|&node| !self.log.seems_alive(node));
        for node in nodes {
            loop {
                match self
                    .peers
                    .ask(node, Request::Divide { child, through }, 0)
                    .await
                    .unwrap_or(Supply::Unknown)
                {
                    Supply::Here(Some(listing)) => return Supply::Here((node, listing)),
                    Supply::Here(None) if self.is_given(child) => continue,
                    Supply::Here(None) | Supply::Unknown => verdict = Supply::Unknown,
                    Supply::Absent => {}
                }
                break;
            }
        }
        verdict
    }

    fn is_given(&self, shard: ShardRef) -> bool {
        self.log.cluster_state().shard(shard).is_some_and(|shard| shard.holder(self.peers.me()).is_some())
    }

    /// A child's parent and the nodes that hold it. Each child begins with another, so that they share the work.
    fn parent_of(&self, child: ShardRef) -> Option<(ShardRef, Vec<NodeId>)> {
        let cluster_state = self.log.cluster_state();
        let collection = cluster_state.collection_by_id(child.collection).ok()?;
        let parent =
            collection.shard(child.shard)?.role.is_child().then(|| collection.parent_of(child.shard))?;
        let mut nodes = Vec::from_iter(collection.shard(parent.shard)?.holders().map(|holder| holder.node));
        let first = (child.shard.index() / collection.shard_count()) as usize % nodes.len();
        nodes.rotate_left(first);
        Some((parent, nodes))
    }

    /// Answers [`Request::Divide`], within half of the time that the call may take.
    pub(crate) async fn export_child(
        self: &Arc<Self>,
        to: NodeId,
        child: ShardRef,
        through: Snapshot,
    ) -> Supply<Option<FileListing>> {
        let Some((parent, _)) = self.parent_of(child) else { return Supply::Unknown };
        if self.replica(parent).is_some_and(|replica| replica.require_not_lost().is_err()) {
            return Supply::Absent;
        }
        let mut result = self.job_for(parent, child, through);
        let ended = async { result.wait_for(Option::is_some).await.ok()?.clone() };
        match timeout(self.settings.call_timeout / 2, ended).await {
            Err(_) => Supply::Here(None),
            Ok(Some(export)) if export.listing().durable >= through => {
                self.exports.pin(to, child, export.clone());
                Supply::Here(Some(export.listing().clone()))
            }
            Ok(_) => {
                self.divisions.by_child.lock().retain(|_, job| !job.result.same_channel(&result));
                Supply::Unknown
            }
        }
    }

    fn job_for(
        self: &Arc<Self>,
        parent: ShardRef,
        child: ShardRef,
        through: Snapshot,
    ) -> watch::Receiver<Option<Arc<CheckpointExport>>> {
        let mut jobs = self.divisions.by_child.lock();
        let job = jobs.entry(child).or_insert_with(|| {
            let (node, (sender, result)) = (self.clone(), watch::channel(None));
            let task = tokio::spawn(async move {
                match node.divide(parent, child, through).await {
                    Ok(export) => _ = sender.send(Some(Arc::new(export))),
                    Err(error) if error.code == ErrorCode::CorruptData => node.report_damage(parent),
                    Err(error) => {
                        node.env.failures.report("split", &error.within(parent));
                        sleep(RETRY_AFTER).await;
                    }
                }
            });
            Job { result, asked_at: Instant::now(), _task: AbortOnDropHandle::new(task) }
        });
        // A result that keeps being asked for may be damaged, so asking doesn't keep it.
        if job.result.borrow().is_none() {
            job.asked_at = Instant::now();
        }
        job.result.clone()
    }

    async fn divide(&self, parent: ShardRef, child: ShardRef, through: Snapshot) -> Result<CheckpointExport> {
        // The checkpoint is taken only when its turn has come, so that it is recent, and keeps no replaced file for long.
        let _turn = self.turn_to_divide().await;
        self.view(parent, through, through, self.peers.me()).await?;
        let stopped = || Error::new(ErrorCode::ShardRejoining, "the replica is rejoining");
        let index = self.replica(parent).and_then(|replica| replica.serving_index()).ok_or_else(stopped)?;
        if index.durable() < through {
            self.checkpoint(&index).await?;
        }
        let (reading, bytes) = (Arc::new((parent, index.erased_through())), index.stored_bytes());
        let durable = index.durable();
        self.divisions.reading.lock().push(Arc::downgrade(&reading));
        let mut division = self.for_child(child, durable, bytes, move || index.divide(child.shard)).await?;
        let mut refusals = 0;
        while !division.is_done() {
            let (space, reading, spare) = (self.space.clone(), reading.clone(), self.spare_room().await);
            let reserve = move |needs: RewriteCost| {
                require_bytes(spare.disk_bytes, needs.disk_bytes).and_then(|()| space.reserve(needs))
            };
            // The step holds `reading`, since it runs to its end even if this task is dropped.
            let outcome;
            (outcome, division, _) = self
                .for_child(child, durable, bytes, move || (division.step(reserve), division, reading))
                .await;
            match outcome {
                Err(error) if is_shortage(&error) && refusals < MOST_REFUSALS => {
                    refusals += 1;
                    self.env.failures.report("split", &error.within(parent));
                    sleep(RETRY_AFTER).await;
                }
                Err(error) if is_shortage(&error) => {
                    self.give_up_growth(&self.log.cluster_state(), parent.collection, &error.message).await;
                    return Err(error);
                }
                outcome => outcome.map(|()| refusals = 0)?,
            }
        }
        Ok(division.finish())
    }
}

fn is_shortage(error: &Error) -> bool {
    matches!(error.code, ErrorCode::DiskFull | ErrorCode::MemoryFull)
}
