//! This node's replicas, and what they share. Each of their jobs has a module, and `lib.rs` lists those.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tideline_consensus::Log;
use tideline_runtime::Env;
use tokio::sync::watch;

use crate::exports::Exports;
use crate::indexing::prepared::PreparedCache;
use crate::indexing::removals::RemovalAccounts;
use crate::lowered_limit::LoweredLimit;
use crate::parts::PartStore;
use crate::quarantine::Quarantine;
use crate::replica::Replica;
use crate::reporter::Reporter;
use crate::space::SpaceReservations;
use crate::split::Divisions;
use crate::table::ReplicaTable;
use crate::warmth::Warmth;
use crate::work_limits::WorkLimits;
use crate::{PartLog, Peers, ReplicationStatus, Settings};

/// Keeps each replica of this node equal to what the cluster state says, and gives views of them.
pub struct Replicas {
    pub(crate) env: Env,
    pub(crate) log: Arc<Log>,
    pub(crate) settings: Settings,
    pub(crate) peers: Arc<Peers>,
    pub(crate) part_log: Arc<PartLog>,
    pub(crate) replica_table: watch::Sender<ReplicaTable>,
    pub(crate) prepared: PreparedCache,
    pub(crate) removals: RemovalAccounts,
    pub(crate) lowered_limit: LoweredLimit,
    pub(crate) exports: Exports,
    pub(crate) divisions: Divisions,
    pub(crate) reporter: Reporter,
    pub(crate) quarantine: Quarantine,
    pub(crate) work_limits: WorkLimits,
    pub(crate) space: SpaceReservations,
    pub(crate) merges: AtomicU64,
    pub(crate) indexed_parts: AtomicU64,
    pub(crate) warmth: Warmth,
}

impl Replicas {
    pub(crate) fn new(env: Env, log: Arc<Log>, settings: Settings, peers: Arc<Peers>) -> Self {
        Self {
            part_log: Arc::new(PartLog::new(env.clone(), log.clone(), settings.clone(), peers.me())),
            replica_table: watch::Sender::default(),
            prepared: PreparedCache::new(settings.memory_bytes),
            removals: RemovalAccounts::default(),
            lowered_limit: LoweredLimit::default(),
            exports: Exports::new(settings.copy_bytes_per_second),
            divisions: Divisions::default(),
            reporter: Reporter::default(),
            quarantine: Quarantine::new(env.clone(), log.clone()),
            work_limits: WorkLimits::new(&settings),
            space: SpaceReservations::new(&env, settings.reserve_bytes),
            merges: AtomicU64::new(0),
            indexed_parts: AtomicU64::new(0),
            warmth: Warmth::default(),
            env,
            log,
            settings,
            peers,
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
                .is_some_and(|shard| shard.replicas.iter().any(|each| each.node == self.peers.me()))
        };
        let is_back = |replica: &Replica| {
            replica.phase().takes_searches()
                && !replica.owes_a_checkpoint()
                && replica.index().is_none_or(|index| index.is_verified())
        };
        let is_fine = |replica: &Arc<Replica>| is_back(replica) || !is_owed(replica.shard_ref);
        replica_table.placed_at.is_some() && replica_table.replicas.values().all(is_fine)
    }

    /// The part of its usual share of scans that this node should be given. It is below 1 only soon after a start.
    pub fn warmth(&self) -> f32 {
        self.warmth.level()
    }

    pub fn status(&self) -> ReplicationStatus {
        let incarnation = self.replica_table.borrow().incarnation;
        ReplicationStatus {
            incarnation,
            replicas: self.replicas().iter().map(|replica| replica.status()).collect(),
            part_bytes: self.part_log.parts_if_open().map_or(0, PartStore::bytes),
            merges: self.merges.load(Relaxed),
            indexed_parts: self.indexed_parts.load(Relaxed),
        }
    }
}
