//! The state that the log replicates: nodes, collections, where each shard lives, and the writes
//! that some replica may still lack. It changes only by [`Command`]s, deterministically.
//!
//! Voters apply every command through [`IdempotencyTable::apply`]. A command *took effect* if the cluster state's
//! position is the command's afterwards. Other nodes need only those commands, and apply them with
//! [`ClusterState::apply`]. Any command may reach the log twice, or long after its sender died.
//!
//! `docs/explanation/safety/writes.md` argues why these rules lose no write.

mod access;
mod cluster_state;
mod collection;
mod command;
mod commit;
mod credentials;
mod idempotency;
mod node;
mod placement;
mod repair;
mod replica_count;
mod retention;
mod rules;
mod shard;
mod version;

pub use cluster_state::ClusterState;
pub use collection::{Collection, CollectionSpec, Origin};
pub use command::{CheckpointProgress, Command, Outcome, Refusal, RestoreBatch};
pub use commit::{AttributeBits, Commit, IdBits, IdempotencyHash, PartCopies};
pub use credentials::{ApiKey, SignerRecord};
pub use idempotency::{IdempotencyTable, TICK_INTERVAL};
pub use node::{Incarnation, NodeSpec, NodeState};
pub use placement::Placer;
pub use repair::{Health, plan_moves, plan_voters};

pub use shard::{Backlog, ChainLink, Move, PendingWrite, ReplicaAssignment, ShardRef, ShardState};
