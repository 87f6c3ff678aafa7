//! The state that the log replicates: the nodes, the collections, where each shard lives, and the recent
//! writes that some replica may still lack.
//!
//! [`ClusterState`] changes only by [`Command`]s, and does so deterministically, so every node that applies
//! the same commands has the same state. A *position* is a command's place in the log. The position at which
//! a write was committed is that write's number, and searches name their snapshot by it.
//!
//! Voters apply every command through [`IdempotencyTable::apply`]. A command *took effect* if afterwards the
//! state's position is that of the command. Other nodes need only the commands that took effect, and apply
//! them with [`ClusterState::apply`]. Any command may reach the log twice, or long after its sender has died,
//! and every rule has to allow for that.
//!
//! This crate does no IO. `docs/explanation/safety/writes.md` argues why its rules lose no write.

mod access;
mod access_copies;
mod ancestors;
mod archives;
mod closing;
mod cluster_state;
mod collection;
mod command;
mod commit;
mod credentials;
mod emptying;
mod following;
mod growth;
mod holds;
mod id_hashes;
mod idempotency;
mod intake;
mod key_ends;
mod leader_epochs;
mod life_records;
mod list_room;
mod missed_links;
mod model_sketch;
mod moment;
mod node;
mod origin;
mod patterns;
mod peers;
mod placement;
mod planner;
mod recent_ids;
mod remains;
mod repair_pause;
mod replica_count;
mod reservations;
mod retention;
mod rivals;
mod roll;
mod root_keys;
mod rules;
mod safeguards;
mod scope_chains;
mod seals;
mod shard;
mod split;
mod split_records;
mod take_backs;
mod tickets;
mod trail;
mod uid;
mod version;
mod written_bounds;

pub use archives::{ArchivedCopy, CopyStage, KnownArchive};
pub use cluster_state::{ClusterState, DroppedSeals, RepairPause};
pub use collection::{Ancestor, Collection, CollectionSpec};
pub use command::{
    CheckpointProgress, Command, Emptying, Outcome, Refusal, RestoreBatch, ScopeCommand, Ticket,
};
pub use commit::{
    AttributeBits, Commit, Credential, IdBits, IdempotencyHash, KeptAnswer, KeptKey, ListRoom, PartCopies,
    ScopeLinks, TakeBack,
};
pub use credentials::{
    AccessCopy, AccessStep, ApiKey, COPIED_KEYS_MARK, KeysAndGrants, Safeguard, SignerRecord,
};
pub use id_hashes::IdHashes;
pub use idempotency::{IdempotencyTable, TICK_INTERVAL};
pub use life_records::{Backup, DatedHolds, Holds, Life, LifeStep, Promotion, Stage};
pub use model_sketch::ModelSketch;
pub use moment::{ClusterId, LeaderEpoch, LogPlace, Moment};
pub use node::{HAS_BEEN_REMOVED, Incarnation, NodeSpec, NodeState};
pub use origin::{DroppedRestore, KeyEnd, KeyEnds, Origin, SnapshotRange, is_among};
pub use patterns::Gone;
pub use planner::{
    Absence, AbsenceJudge, Conditions, Health, MoveLimit, SAFE_VOTERS, Silence, Workload, Workloads,
    ZoneLoss, can_move_to_erase, plan_moves, plan_voters, spread_votes, zone_losses,
};
pub use recent_ids::{Concern, Reservation};
pub use roll::{Roll, RollAnswers};
pub use root_keys::{ConfiguredKey, Succession, SuccessionStep};
pub use shard::{
    Backlog, ChainLink, Move, PendingWrite, ReplicaAssignment, ShardRef, ShardRole, ShardState, Size,
};
pub use split_records::{ChildHistory, SplitStep, Splits};
pub use tickets::TicketTable;
