//! Takes writes to the replicas of their shards, and keeps each replica equal to what the cluster state says.
//!
//! A write goes around the log. Its coordinator splits it into one *part* for each shard and stores
//! each on a majority of that shard's replicas (`write`, `parts`); the log then orders one small
//! record. Replicas watch the cluster state, find the parts that it names and apply them in order
//! (`replica`). Every start is a rejoin: no replica serves before it has checked its files, replayed
//! the log and found its content equal to the cluster state's chain. Concurrent small writes share their
//! calls and syncs (`group`), and replicas index them together (`replica/gather`).
//!
//! ```text
//! parts/0000000000000007   the node's log of parts, which is also its write-ahead log
//! shards/12-3/             the index of shard 3 of collection 12
//! ```

mod exports;
mod group;
mod history;
mod in_flight;
mod indexing;
mod messages;
mod parts;
mod peers;
mod prepared;
mod quorum;
mod replica;
mod restore;
mod serve;
mod settings;
mod space;
mod status;
mod supervisor;
#[cfg(test)]
mod tests;
mod write;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use tideline_consensus::Log;
use tideline_index::{Bases, View};
use tideline_model::{CollectionId, DocId, Error, ErrorCode, NodeId, Result, Snapshot};
use tideline_runtime::Env;
use tideline_state::{Collection, IdBits, Incarnation, ShardRef};
use tideline_transport::Network;
use tokio::sync::{Notify, Semaphore, mpsc, watch};
use tokio::time::timeout;

use exports::Exports;
use in_flight::{InFlightLimit, PeerLimits};
pub use parts::Lease;
use parts::PartStore;
use prepared::PreparedCache;
pub use replica::EMPTY_REPLICA_BYTES;
use replica::Replica;
pub use settings::Settings;
use space::SpaceReservations;
pub use status::{ReplicaPhase, ReplicaStatus, ReplicationStatus};
pub use write::{Check, Checked, IdempotencyKey};

/// One node's share of replication.
pub struct Replication {
    env: Env,
    network: Arc<dyn Network>,
    log: Arc<Log>,
    settings: Settings,
    /// Set once the parts on disk have been found.
    parts: OnceLock<PartStore>,
    prepared: PreparedCache,
    exports: Exports,
    /// The small writes that wait for the next group.
    joining: mpsc::Sender<group::WaitingWrite>,
    replica_table: watch::Sender<ReplicaTable>,
    /// The collections of the replicas that have lately left the roster.
    retired: Mutex<BTreeSet<CollectionId>>,
    has_retired: Notify,
    /// Rung when a replica has progress to report.
    progressed: Notify,
    /// The bytes of the writes that this node coordinates, and of the parts that it is storing.
    coordinating: InFlightLimit,
    storing: InFlightLimit,
    /// The bytes on their way to each peer, so that a paused one can't fill this node's memory.
    sending: PeerLimits,
    work_limits: WorkLimits,
    space: SpaceReservations,
    /// What the open replicas of each collection share.
    bases: Mutex<BTreeMap<CollectionId, Weak<Bases>>>,
    merges: AtomicU64,
}

/// The replicas on this node.
#[derive(Default)]
struct ReplicaTable {
    /// `None` until this start is registered. There are no replicas before.
    incarnation: Option<Incarnation>,
    /// The cluster state's `placed_at` when it was last searched for this node's shards.
    placed_at: Option<Snapshot>,
    replicas: BTreeMap<ShardRef, Arc<Replica>>,
}

/// Bounds each kind of heavy work, however many replicas want it.
struct WorkLimits {
    applying: Semaphore,
    checking: Semaphore,
    checkpoints: Semaphore,
    /// For those that the memory has no room for. They must run, but not all at once.
    tight_checkpoints: Semaphore,
    merges: Semaphore,
    copies: Semaphore,
}

impl Replication {
    /// Returns at once; the node registers and its replicas rejoin in the background.
    pub fn start(env: Env, network: Arc<dyn Network>, log: Arc<Log>, settings: Settings) -> Arc<Self> {
        let (joining, waiting_writes) = mpsc::channel(group::MAX_WRITES);
        let node = Arc::new(Self {
            space: SpaceReservations::new(&env, settings.reserve_bytes),
            env,
            network,
            log,
            parts: OnceLock::new(),
            prepared: PreparedCache::new(settings.memory_bytes),
            exports: Exports::new(settings.copy_bytes_per_second),
            joining,
            replica_table: watch::Sender::default(),
            bases: Mutex::default(),
            retired: Mutex::default(),
            has_retired: Notify::new(),
            progressed: Notify::new(),
            coordinating: InFlightLimit::new(settings.memory_bytes),
            storing: InFlightLimit::new(settings.memory_bytes),
            // A write goes to three replicas or so, and the slowest may get it after its commit.
            sending: PeerLimits::new(settings.memory_bytes / 2, 4 * settings.memory_bytes),
            work_limits: WorkLimits {
                applying: Semaphore::new(settings.cores.max(2)),
                checking: Semaphore::new(settings.cores),
                checkpoints: Semaphore::new(settings.cores.div_ceil(2).max(2)),
                tight_checkpoints: Semaphore::new(1),
                merges: Semaphore::new(settings.cores.div_ceil(4)),
                copies: Semaphore::new(settings::COPIES_AT_ONCE),
            },
            merges: AtomicU64::new(0),
            settings,
        });
        tokio::spawn(node.clone().supervise());
        tokio::spawn(node.clone().keep_grouping(waiting_writes));
        node
    }

    /// This node's replica at snapshot `at`. `needs` is the shard's last write in the coordinator's
    /// cluster state, or `at` if that is less. Waits briefly for a replica that is merely behind.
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

    /// For each shard and the write that it needs, what [`Self::view`] gives if it need not wait and does
    /// not fail. That is the usual case, and this way it costs far less.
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

    /// Whether this node can tell, with no message and no wait, that the newest snapshot of `collection` has the
    /// document: its own replica has it, and none of the writes that that has yet to apply may delete it.
    pub fn surely_has(&self, collection: &Collection, id: &DocId) -> bool {
        let shard_ref = ShardRef { collection: collection.id, shard: id.shard(collection.shard_count()) };
        let Some((shard, index)) =
            collection.shard(shard_ref.shard).zip(self.replica(shard_ref).and_then(|it| it.serving_index()))
        else {
            return false;
        };
        let applied = index.applied();
        !shard.may_have_changed(IdBits::of([id]), Some(&BTreeSet::new()), applied)
            && index.view(applied).has(id)
    }

    /// A read found the replica damaged. It stops serving until it has rejoined.
    pub fn report_damage(&self, shard_ref: ShardRef) {
        if let Some(replica) = self.replica(shard_ref) {
            replica.suspect();
        }
    }

    /// Whether this start is registered and every replica on the node serves.
    pub fn is_ready(&self) -> bool {
        let cluster_state = self.log.cluster_state();
        let replica_table = self.replica_table.borrow();
        // Neither a move's newcomer nor a new collection's first moments take a node out of service.
        let is_owed = |shard_ref| {
            cluster_state
                .shard(shard_ref)
                .is_some_and(|shard| shard.replicas.iter().any(|each| each.node == self.me()))
        };
        let is_fine =
            |replica: &Arc<Replica>| replica.phase().takes_searches() || !is_owed(replica.shard_ref);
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

    /// The log's usual feed is paced, and may come through a node that is paused.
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
            _ = changes.wait_for(|cluster_state| cluster_state.position() >= position) => {}
            _ = pull => {}
        }
    }

    /// Waits if the collection is too new for the roster.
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

    fn bases_of(&self, collection: CollectionId) -> Arc<Bases> {
        let mut all = self.bases.lock();
        all.retain(|_, bases| bases.strong_count() > 0);
        let bases = all.get(&collection).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(collection, Arc::downgrade(&bases));
        bases
    }

    fn parts(&self) -> &PartStore {
        self.parts.get().expect("parts are opened before the node registers")
    }

    /// Runs blocking `work` on about so many `bytes`, once there is a free turn.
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
