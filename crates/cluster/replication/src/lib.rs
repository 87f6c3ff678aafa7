//! Takes writes to the replicas of their shards, and keeps each replica equal to what the cluster state says.
//!
//! The documents of a write never pass through the log. The node that coordinates the write splits it into
//! one *part* for each shard, and stores each part on a majority of that shard's replicas (`write`, `parts`).
//! The log then orders one small record that names the parts. Replicas watch the cluster state, find the
//! parts that it names, and apply them in order (`replica`). Before the client is answered, a majority of the
//! replicas sync a note of the commit, so that the write outlasts even a log that loses it (`write::notes`).
//!
//! A replica never trusts its own disk. After every start it checks its files, replays the writes that it
//! lacks, and compares its content with the hash chain in the cluster state. Only then does it serve.
//!
//! Concurrent small writes share their calls and syncs (`write::group`), and replicas index them together
//! (`replica::apply_batch`). `docs/explanation/safety/writes.md` argues why no acknowledged write is lost.
//!
//! | job | modules |
//! |---|---|
//! | Starting the node | `start`, `followed`, `lowered_limit` |
//! | Coordinating and taking writes | `write`, `readable` |
//! | The log of parts | `parts`, `part_collector`, `indexing` |
//! | The replicas | `table`, `replica`, `views`, `reporter`, `erasure_reports`, `exports`, `split` |
//! | Reading history back | `history` |
//! | Calls between nodes | `messages`, `peers`, `serve`, `errands` |
//! | Data that the log doesn't explain | `quarantine`, and for stopped nodes `salvage` and `inventory` |
//!
//! This crate keeps two folders and two files:
//!
//! ```text
//! parts/0000000000000007   the node's log of parts and notes, which is also its write-ahead log
//! shards/12-3/             the index of shard 3 of collection 12
//! followed                 which log these come from, so that no other can have them deleted (`quarantine`)
//! memory-limit             the limit under which the node has held them (`lowered_limit`)
//! large-copies             those that were copied and may not fit in it (`lowered_limit`)
//! ```

mod erasure_reports;
mod errands;
mod exports;
mod followed;
mod history;
mod in_flight;
mod indexing;
mod inventory;
mod lowered_limit;
mod messages;
mod part_collector;
mod parts;
mod peers;
mod quarantine;
mod readable;
mod replay_turns;
mod replica;
mod reporter;
mod salvage;
mod sealed;
mod serve;
mod settings;
mod space;
mod split;
mod start;
mod status;
mod table;
#[cfg(test)]
mod tests;
mod usage;
mod views;
mod warmth;
mod work_limits;
mod workload;
mod write;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use tideline_consensus::Log;
use tideline_model::NodeId;
use tideline_runtime::Env;
use tideline_transport::Network;
use tokio::sync::watch;

use exports::Exports;
use followed::FollowedFile;
pub use history::backups::BackupPage;
use in_flight::{InFlightLimit, Turns};
use indexing::prepared::PreparedCache;
use indexing::removals::RemovalAccounts;
pub use inventory::Inventory;
use lowered_limit::LoweredLimit;
pub use messages::ScopeQuestion;
pub use parts::Lease;
use parts::PartStore;
use quarantine::Quarantine;
pub use replica::EMPTY_REPLICA_BYTES;
use replica::Replica;
use reporter::Reporter;
pub use salvage::{Doubt, Salvage, Salvaged, SalvagedCollection, SalvagedHistory};
pub use settings::Settings;
use space::SpaceReservations;
pub use status::{ReplicaPhase, ReplicaStatus, ReplicationStatus};
use table::ReplicaTable;
pub use usage::NodeUsage;
use work_limits::WorkLimits;
pub use write::IdempotencyKey;
use write::Writer;
pub use write::conditions::{Check, Checked, Conditions, Guard};
pub use write::restore::StoredBatch;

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
    replica_table: watch::Sender<ReplicaTable>,
    reporter: Reporter,
    followed: FollowedFile,
    quarantine: Quarantine,
    writer: Writer,
    /// Limits the bytes of the parts that this node is storing for coordinators.
    storing: InFlightLimit,
    /// Limits the bytes of the commit notes likewise.
    noting: Turns,
    work_limits: WorkLimits,
    space: SpaceReservations,
    merges: AtomicU64,
    warmth: warmth::Warmth,
    work: workload::WorkMeter,
}

impl Replication {
    /// Returns at once. The node registers, and its replicas rejoin, in the background.
    pub fn start(env: Env, network: Arc<dyn Network>, log: Arc<Log>, settings: Settings) -> Arc<Self> {
        let (writer, waiting_writes) = Writer::new(settings.memory_bytes);
        let node = Arc::new(Self {
            space: SpaceReservations::new(&env, settings.reserve_bytes),
            quarantine: Quarantine::new(env.clone(), log.clone()),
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
            replica_table: watch::Sender::default(),
            reporter: Reporter::default(),
            followed: FollowedFile::default(),
            writer,
            storing: InFlightLimit::new(settings.memory_bytes),
            noting: Turns::new(settings.memory_bytes / 4),
            work_limits: WorkLimits::new(&settings),
            merges: AtomicU64::new(0),
            warmth: Default::default(),
            work: Default::default(),
            settings,
        });
        node.log.attach(Arc::<Self>::downgrade(&node));
        tokio::spawn(node.clone().supervise());
        tokio::spawn(node.clone().keep_grouping(waiting_writes));
        node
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

    /// The part of its usual share of scans that this node should be given. It is below 1 only soon after a start.
    pub fn warmth(&self) -> f32 {
        self.warmth.level()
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

    fn me(&self) -> NodeId {
        self.network.me()
    }

    fn parts(&self) -> &PartStore {
        self.parts.get().expect("parts are opened before the node registers")
    }
}
