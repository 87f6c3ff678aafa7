//! Takes writes to the replicas of their shards, and keeps each replica equal to what the cluster state says.
//!
//! The documents of a write never pass through the log. The node that coordinates the write splits it into
//! one *part* for each shard, and stores each part on a majority of that shard's replicas (`write`, `parts`).
//! The log then orders one small record that names the parts. Replicas watch the cluster state, find the
//! parts that it names, and apply them in order (`replica`). Before the client is answered, a majority of the
//! replicas sync a note of the commit, so that the write outlasts even a log that loses it (`notes`, `salvage`).
//!
//! A replica never trusts its own disk. After every start it checks its files, replays the writes that it
//! lacks, and compares its content with the hash chain in the cluster state. Only then does it serve.
//!
//! Concurrent small writes share their calls and syncs (`group`), and replicas index them together
//! (`replica::apply_batch`). `docs/explanation/safety/writes.md` argues why no acknowledged write is lost.
//! This crate keeps two folders and two files:
//!
//! ```text
//! parts/0000000000000007   the node's log of parts and notes, which is also its write-ahead log
//! shards/12-3/             the index of shard 3 of collection 12
//! followed                 which log these come from, so that no other can have them deleted (`unexplained`)
//! memory-limit             the limit under which the node has held them (`lowered_limit`)
//! ```

mod backups;
mod calls;
mod chains;
mod conditions;
mod errands;
mod exports;
mod followed;
mod group;
mod history;
mod in_flight;
mod indexing;
mod inventory;
mod kept_purges;
mod lowered_limit;
mod messages;
mod notes;
mod parts;
mod peers;
mod prepared;
mod purges;
mod quorum;
mod removals;
mod replay_turns;
mod replica;
mod restore;
mod salvage;
mod scopes;
mod sealed;
mod serve;
mod settings;
mod space;
mod split;
mod status;
mod supervisor;
#[cfg(test)]
mod tests;
mod unconfirmed;
mod unexplained;
mod usage;
mod write;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tideline_consensus::Log;
use tideline_index::View;
use tideline_model::{CollectionId, DocId, Error, ErrorCode, NodeId, Result, Snapshot};
use tideline_runtime::Env;
use tideline_state::{ClusterState, Collection, Concern, IdHashes, Incarnation, ShardRef};
use tideline_transport::Network;
use tokio::sync::{Notify, Semaphore, mpsc, watch};
use tokio::time::timeout;

pub use backups::BackupPage;
pub use conditions::{Check, Checked};
use exports::Exports;
use followed::FollowedFile;
use in_flight::{InFlightLimit, PeerLimits, PeerTurns};
pub use inventory::Inventory;
use lowered_limit::LoweredLimit;
pub use messages::ScopeQuestion;
pub use parts::Lease;
use parts::PartStore;
use prepared::PreparedCache;
use removals::RemovalAccounts;
use replay_turns::ReplayTurns;
pub use replica::EMPTY_REPLICA_BYTES;
use replica::Replica;
pub use restore::StoredBatch;
pub use salvage::{Doubt, Salvage, Salvaged, SalvagedCollection, SalvagedHistory};
pub use settings::Settings;
use space::SpaceReservations;
pub use status::{ReplicaPhase, ReplicaStatus, ReplicationStatus};
pub use usage::NodeUsage;
pub use write::IdempotencyKey;

/// One node's replicas and stored parts, and the coordinator of the writes that reach the node.
pub struct Replication {
    env: Env,
    network: Arc<dyn Network>,
    log: Arc<Log>,
    settings: Settings,
    /// Set once the files of parts have been read at the start.
    parts: OnceLock<PartStore>,
    prepared: PreparedCache,
    removals: RemovalAccounts,
    lowered_limit: LoweredLimit,
    exports: Exports,
    errand_handler: OnceLock<errands::ErrandHandler>,
    divisions: split::Divisions,
    /// The small writes that wait for the next group.
    joining: mpsc::Sender<group::WaitingWrite>,
    replica_table: watch::Sender<ReplicaTable>,
    /// The collections of the replicas that have just deleted themselves. The supervisor checks whether they
    /// are wanted again.
    retired: Mutex<BTreeSet<CollectionId>>,
    has_retired: Notify,
    /// The replicas whose folders are marked as unexplained.
    unexplained: watch::Sender<BTreeSet<ShardRef>>,
    /// Signalled when a replica has a new checkpoint to report.
    progressed: Notify,
    followed: FollowedFile,
    /// If this is set, no replica reports a later purge yet. See `erase_unconfirmed_below_5`.
    unreported_purges_after: watch::Sender<Option<Snapshot>>,
    /// Held while a kept replica is opened, or has purged documents erased.
    kept_turn: tokio::sync::Mutex<()>,
    /// Limits the bytes of the writes that this node is coordinating.
    coordinating: InFlightLimit,
    /// Limits the bytes of the parts that this node is storing for coordinators.
    storing: InFlightLimit,
    /// Limits the bytes on their way to each peer, so that a paused peer can't fill this node's memory.
    sending: PeerLimits,
    /// Limits the long runs of notes that are on their way to replicas that lack earlier ones.
    closing_gaps: PeerTurns,
    work_limits: WorkLimits,
    space: SpaceReservations,
    merges: AtomicU64,
}

/// The replicas on this node.
#[derive(Default)]
struct ReplicaTable {
    /// `None` until this start of the node is registered. No replica is started before that.
    incarnation: Option<Incarnation>,
    /// The cluster state's `placed_at` when the table was last brought up to date.
    placed_at: Option<Snapshot>,
    replicas: BTreeMap<ShardRef, Arc<Replica>>,
}

/// Limits how many jobs of each heavy kind run at once, however many replicas want one.
struct WorkLimits {
    applying: Semaphore,
    checking: Semaphore,
    checkpoints: Semaphore,
    /// A checkpoint for which no memory could be reserved must run anyway. It holds this for writing and all
    /// others for reading, so that it runs alone.
    tight_checkpoints: tokio::sync::RwLock<()>,
    replays: ReplayTurns,
    large_parts: Semaphore,
    merges: Semaphore,
    copies: Semaphore,
    divisions: Semaphore,
    /// Those of the `copies` that a split may take, so that a repair always finds one free.
    copies_of_children: Semaphore,
    /// For the pages of history that this node puts together, and for those that it reads from its replicas.
    history_pages: Semaphore,
    history_reads: Semaphore,
}

impl Replication {
    /// Returns at once. The node registers, and its replicas rejoin, in the background.
    pub fn start(env: Env, network: Arc<dyn Network>, log: Arc<Log>, settings: Settings) -> Arc<Self> {
        let (joining, waiting_writes) = mpsc::channel(group::MAX_WRITES);
        let node = Arc::new(Self {
            space: SpaceReservations::new(&env, settings.reserve_bytes),
            env,
            network,
            log,
            parts: OnceLock::new(),
            prepared: PreparedCache::new(settings.memory_bytes),
            removals: RemovalAccounts::default(),
            lowered_limit: LoweredLimit::default(),
            exports: Exports::new(settings.copy_bytes_per_second),
            divisions: Default::default(),
            errand_handler: OnceLock::new(),
            joining,
            replica_table: watch::Sender::default(),
            retired: Mutex::default(),
            has_retired: Notify::new(),
            unexplained: watch::Sender::default(),
            progressed: Notify::new(),
            followed: FollowedFile::default(),
            unreported_purges_after: watch::Sender::default(),
            kept_turn: Default::default(),
            coordinating: InFlightLimit::new(settings.memory_bytes),
            storing: InFlightLimit::new(settings.memory_bytes),
            // All peers together may have four times what is being coordinated. Each write goes to about
            // three replicas, and the slowest may still be receiving it after the commit.
            closing_gaps: PeerTurns::new(settings.memory_bytes / 8),
            sending: PeerLimits::new(settings.memory_bytes / 2, 4 * settings.memory_bytes),
            work_limits: WorkLimits {
                applying: Semaphore::new(settings.cores.max(2)),
                checking: Semaphore::new(settings.cores),
                checkpoints: Semaphore::new(settings.cores.div_ceil(2).max(2)),
                tight_checkpoints: Default::default(),
                replays: ReplayTurns::default(),
                large_parts: Semaphore::new(history::shards_at_once(&settings).min(settings.cores)),
                merges: Semaphore::new(settings.cores.div_ceil(4)),
                copies: Semaphore::new(settings::COPIES_AT_ONCE),
                divisions: Semaphore::new(settings.cores.div_ceil(4)),
                copies_of_children: Semaphore::new(settings::COPIES_AT_ONCE - 1),
                history_pages: Semaphore::new(1),
                history_reads: Semaphore::new(history::shards_at_once(&settings)),
            },
            merges: AtomicU64::new(0),
            settings,
        });
        node.log.attach(Arc::<Self>::downgrade(&node));
        tokio::spawn(node.clone().supervise());
        tokio::spawn(node.clone().keep_grouping(waiting_writes));
        node
    }

    /// Returns a view of this node's replica at snapshot `at`. It waits briefly if the replica is merely behind.
    ///
    /// `needs` is the write that the replica must have applied first. The coordinator takes it from
    /// [`tideline_state::ShardState::needed_for`].
    pub async fn view(
        &self,
        shard_ref: ShardRef,
        needs: Snapshot,
        at: Snapshot,
        coordinator: NodeId,
    ) -> Result<View> {
        let view = async {
            self.catch_up_to(needs.max(Snapshot(shard_ref.collection.0)), coordinator).await;
            self.await_replica(shard_ref).await?.view(needs, at).await
        };
        let behind = || Error::new(ErrorCode::ShardUnavailable, format!("has yet to apply write {needs}"));
        let view = timeout(self.settings.readiness_timeout, view).await.unwrap_or_else(|_| Err(behind()));
        view.map_err(|error| {
            error.within(format_args!("{shard_ref} on node {}", self.me())).at([shard_ref.shard])
        })
    }

    /// A much cheaper form of [`Self::view`] for many shards, each with the write that it needs. A shard's
    /// result is `None` if `view` would have to wait or would fail, which is rare.
    pub fn views_at_once(
        &self,
        wanted: impl Iterator<Item = (ShardRef, Snapshot)>,
        at: Snapshot,
    ) -> Vec<Option<View>> {
        let position = self.log.cluster_state().position();
        let replica_table = self.replica_table.borrow();
        let view = |(shard_ref, needs): (ShardRef, Snapshot)| {
            let created = Snapshot(shard_ref.collection.0);
            let is_known = position >= needs.max(created) && replica_table.placed_at >= Some(created);
            replica_table
                .replicas
                .get(&shard_ref)
                .filter(|_| is_known && replica_table.incarnation.is_some())?
                .view_at_once(needs, at)
        };
        wanted.map(view).collect()
    }

    /// Whether this node can tell, without a message or a wait, that the document exists in the newest
    /// snapshot of `collection`. That is so if its own replica has the document, and none of the writes that
    /// the replica has yet to apply could delete it.
    pub fn surely_has(&self, cluster_state: &ClusterState, collection: &Collection, id: &DocId) -> bool {
        let shard_ref = ShardRef { collection: collection.id, shard: collection.shard_of(id) };
        let Some((shard, index)) =
            collection.shard(shard_ref.shard).zip(self.replica(shard_ref).and_then(|it| it.serving_index()))
        else {
            return false;
        };
        let applied = index.applied();
        let no_attributes = BTreeSet::new();
        let is_spared =
            |ids| cluster_state.has_spared(collection, &ids, Concern::Attributes(&no_attributes), applied);
        index.view(applied).has(id)
            && (!shard.may_have_changed(None, Some(&no_attributes), applied)
                || IdHashes::of([id].into_iter()).is_some_and(is_spared))
    }

    /// Says that a read found the replica damaged. It stops serving until it has checked its files, and has
    /// replaced them if need be.
    pub fn report_damage(&self, shard_ref: ShardRef) {
        if let Some(replica) = self.replica(shard_ref) {
            replica.suspect();
        }
    }

    /// Whether this start of the node is registered, and every replica that the cluster counts on is serving,
    /// has hashed its files, and has on its disk all that it caught up with. Only then may another disk be lost.
    pub fn is_ready(&self) -> bool {
        let cluster_state = self.log.cluster_state();
        let replica_table = self.replica_table.borrow();
        // A node stays ready while a move or a split gives it a replica, and in the first moments of a new collection.
        let is_owed = |shard_ref| {
            cluster_state
                .shard(shard_ref)
                .filter(|shard| shard.role.is_serving())
                .is_some_and(|shard| shard.replicas.iter().any(|each| each.node == self.me()))
        };
        let is_back = |replica: &Replica| {
            replica.phase().takes_searches()
                && !replica.owes_a_checkpoint()
                && replica.index().is_none_or(|index| index.is_verified())
        };
        let is_fine = |replica: &Arc<Replica>| is_back(replica) || !is_owed(replica.shard_ref);
        replica_table.placed_at.is_some() && replica_table.replicas.values().all(is_fine)
    }

    pub fn status(&self) -> ReplicationStatus {
        let incarnation = self.replica_table.borrow().incarnation;
        ReplicationStatus {
            incarnation,
            replicas: self.replicas().iter().map(|replica| replica.status()).collect(),
            part_bytes: self.parts.get().map_or(0, PartStore::bytes),
            merges: self.merges.load(Relaxed),
        }
    }

    /// Fetches the log up to `position` if this node is behind. Commands normally arrive at a limited pace,
    /// and through a parent that may be paused, which is too slow for a waiting search.
    async fn catch_up_to(&self, position: Snapshot, coordinator: NodeId) {
        if self.log.cluster_state().position() >= position
            || self.replica_table.borrow().incarnation.is_none()
        {
            return;
        }
        let mut changes = self.log.changes();
        let pull = async {
            self.log.pull_from(coordinator).await;
            if self.log.cluster_state().position() < position {
                _ = self.log.read_index().await;
            }
        };
        tokio::select! {
            biased;
            _ = changes.wait_for(|state| state.position() >= position) => {}
            _ = pull => {}
        }
    }

    /// Looks a replica up. If its collection is so new that the table doesn't know it yet, this waits for the table.
    async fn await_replica(&self, shard_ref: ShardRef) -> Result<Arc<Replica>> {
        let mut replica_table = self.replica_table.subscribe();
        let knows =
            |replica_table: &ReplicaTable| replica_table.placed_at >= Some(Snapshot(shard_ref.collection.0));
        let replica_table = replica_table
            .wait_for(|replica_table| replica_table.incarnation.is_none() || knows(replica_table))
            .await;
        let replica_table = replica_table.expect("the node holds the sender");
        match (replica_table.incarnation, replica_table.replicas.get(&shard_ref)) {
            (None, _) => Err(Error::new(ErrorCode::ShardRejoining, "the node is starting")),
            (_, None) => Err(Error::new(ErrorCode::ShardUnavailable, "the node has no such replica")),
            (_, Some(replica)) => Ok(replica.clone()),
        }
    }

    fn me(&self) -> NodeId {
        self.network.me()
    }

    fn replica(&self, shard_ref: ShardRef) -> Option<Arc<Replica>> {
        self.replica_table.borrow().replicas.get(&shard_ref).cloned()
    }

    fn replicas(&self) -> Vec<Arc<Replica>> {
        self.replica_table.borrow().replicas.values().cloned().collect()
    }

    fn parts(&self) -> &PartStore {
        self.parts.get().expect("parts are opened before the node registers")
    }

    /// Runs blocking `work` on about `bytes` bytes, once the semaphore has a permit for it.
    async fn run_limited<T: Send + 'static>(
        &self,
        work_limits: &Semaphore,
        bytes: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let _permit = work_limits.acquire().await.expect("the semaphore is never closed");
        self.env.blocking_on(bytes, work).await
    }
}
