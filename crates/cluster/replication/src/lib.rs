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
//! [`Replication`] joins six types. Each may use only those above it in this table.
//!
//! | type | job | modules |
//! |---|---|---|
//! | [`Peers`] | Calls to other nodes | `peers`, `messages` |
//! | `PartLog` | The log of parts, and what it shows of commits | `part_log`, `parts`, `noting`, `followed`, `ended` |
//! | [`Replicas`] | Starting the node | `start`, `readiness`, `lowered_limit` |
//! | | Keeping the replicas | `table`, `replica`, `indexing`, `views`, `readable`, `room`, `exports`, `split` |
//! | | Telling the log how far they are, and freeing their parts | `reporter`, `erasure_reports`, `backlogs`, `part_collector` |
//! | | Data that the log doesn't explain | `quarantine`, and for stopped nodes `salvage` and `inventory` |
//! | `Intake` | Storing the parts and notes that coordinators send | `intake` |
//! | [`History`] | Reading history back | `history` |
//! | [`Writer`] | Coordinating writes | `write` |
//! | [`Replication`] | Answering other nodes | `serve`, `errands`, `workload` |
//!
//! This crate keeps two folders and five files:
//!
//! ```text
//! parts/0000000000000007   the node's log of parts and notes, which is also its write-ahead log
//! shards/12-3/             the index of shard 3 of collection 12
//! followed                 which log these come from, so that no other can have them deleted (`quarantine`)
//! ended                    how far the closed and dropped collections had got, for a salvage (`ended`)
//! erased                   the purges that have reached the quarantine, likewise (`quarantine`)
//! memory-limit             the limit under which the node has held them (`lowered_limit`)
//! large-copies             those that were copied and may not fit in it (`lowered_limit`)
//! ```

mod backlogs;
mod ended;
mod erasure_reports;
mod errands;
mod exports;
mod followed;
mod history;
mod in_flight;
mod indexing;
mod intake;
mod inventory;
mod lowered_limit;
mod messages;
mod noting;
mod part_collector;
mod part_log;
mod parts;
mod peers;
mod quarantine;
mod readable;
mod readiness;
mod removal;
mod replay_turns;
mod replica;
mod reporter;
mod reservations;
mod room;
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

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use exports::Exports;
use followed::FollowedFile;
pub use history::History;
pub use history::backups::BackupPage;
use indexing::prepared::PreparedCache;
use indexing::removals::RemovalAccounts;
use intake::Intake;
pub use inventory::Inventory;
use lowered_limit::LoweredLimit;
pub use messages::ScopeQuestion;
pub use parts::Lease;
use parts::PartStore;
pub use peers::Peers;
use quarantine::Quarantine;
pub use replica::EMPTY_REPLICA_BYTES;
use reporter::Reporter;
pub use reservations::{Reservations, ReservedIds};
pub use salvage::{Doubt, Salvage, Salvaged, SalvagedCollection, SalvagedHistory};
pub use settings::Settings;
use space::SpaceReservations;
use split::Divisions;
pub use status::{ReplicaPhase, ReplicaStatus, ReplicationStatus};
use table::ReplicaTable;
use tideline_consensus::Log;
use tideline_model::NodeId;
use tideline_runtime::Env;
use tideline_transport::Network;
use tokio::sync::watch;
pub use usage::NodeUsage;
use warmth::Warmth;
use work_limits::WorkLimits;
pub use write::conditions::{Check, Checked, Conditions, Guard, SenderCheck};
pub use write::restore::StoredBatch;
pub use write::{IdempotencyKey, Writer};

/// The log of parts and notes, and what it shows of the cluster's commits.
struct PartLog {
    env: Env,
    log: Arc<Log>,
    settings: Settings,
    me: NodeId,
    /// Set once the files of parts have been read at the start.
    store: OnceLock<PartStore>,
    followed: FollowedFile,
    ended: ended::EndedFile,
}

/// Keeps each replica of this node equal to what the cluster state says, and gives views of them.
pub struct Replicas {
    env: Env,
    log: Arc<Log>,
    settings: Settings,
    peers: Arc<Peers>,
    part_log: Arc<PartLog>,
    replica_table: watch::Sender<ReplicaTable>,
    prepared: PreparedCache,
    removals: RemovalAccounts,
    lowered_limit: LoweredLimit,
    exports: Exports,
    divisions: Divisions,
    reporter: Reporter,
    /// The length beyond which a queue is cut, when that was last worked out.
    backlog_share: parking_lot::Mutex<Option<tideline_state::Backlog>>,
    quarantine: Quarantine,
    work_limits: WorkLimits,
    space: SpaceReservations,
    merges: AtomicU64,
    indexed_parts: AtomicU64,
    warmth: Warmth,
}

impl Replicas {
    fn new(env: Env, log: Arc<Log>, settings: Settings, peers: Arc<Peers>) -> Self {
        Self {
            part_log: Arc::new(PartLog::new(env.clone(), log.clone(), settings.clone(), peers.me())),
            replica_table: watch::Sender::default(),
            prepared: PreparedCache::new(settings.memory_bytes),
            removals: RemovalAccounts::default(),
            lowered_limit: LoweredLimit::default(),
            exports: Exports::new(settings.copy_bytes_per_second),
            divisions: Divisions::default(),
            reporter: Reporter::default(),
            backlog_share: Default::default(),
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
}

/// Joins the parts of a node that keep and write its data, and answers other nodes for them.
pub struct Replication {
    env: Env,
    log: Arc<Log>,
    settings: Settings,
    pub peers: Arc<Peers>,
    part_log: Arc<PartLog>,
    pub replicas: Arc<Replicas>,
    intake: Arc<Intake>,
    pub history: Arc<History>,
    pub writer: Arc<Writer>,
    pub reservations: Reservations,
    errand_handler: OnceLock<errands::ErrandHandler>,
    work: workload::WorkMeter,
}

impl Replication {
    /// Returns at once. The node registers, and its replicas rejoin, in the background.
    pub fn start(env: Env, network: Arc<dyn Network>, log: Arc<Log>, settings: Settings) -> Arc<Self> {
        let peers = Arc::new(Peers::new(env.clone(), network, log.clone(), settings.clone()));
        let replicas = Arc::new(Replicas::new(env.clone(), log.clone(), settings.clone(), peers.clone()));
        let intake = Arc::new(Intake::new(replicas.clone()));
        let history = Arc::new(History::new(replicas.clone()));
        let (writer, waiting_writes) = Writer::new(&replicas, history.clone(), intake.clone());
        let node = Arc::new(Self {
            reservations: Reservations::new(env.clone(), log.clone()),
            env,
            log,
            settings,
            peers,
            part_log: replicas.part_log.clone(),
            replicas,
            intake,
            history,
            writer: Arc::new(writer),
            errand_handler: OnceLock::new(),
            work: Default::default(),
        });
        node.log.attach(Arc::<Self>::downgrade(&node));
        tokio::spawn(node.replicas.clone().supervise(node.clone().keep_collecting_workloads()));
        tokio::spawn(node.writer.clone().keep_grouping(waiting_writes));
        node
    }
}
