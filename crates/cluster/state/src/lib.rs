//! The state that the log replicates: nodes, collections, where each shard lives, and the writes
//! that some replica may still lack. It changes only by [`Command`]s, deterministically.
//!
//! Voters apply every command through [`Keys::apply`]. A command *took effect* if the ledger's
//! position is the command's afterwards. Other nodes need only those commands, and apply them with
//! [`Ledger::apply`]. Any command may reach the log twice, or long after its sender died.
//!
//! `docs/explanation/safety/writes.md` argues why these rules lose no write.

mod access;
mod collection;
mod command;
mod custody;
mod idempotency;
mod ledger;
mod node;
mod placement;
mod repair;
mod rules;
mod shard;
mod version;

pub use access::ApiKey;
pub use collection::{Collection, CollectionSpec};
pub use command::{AttributeBits, Command, Commit, IdBits, Key, Outcome, PartCopies, Progress, Refusal};
pub use custody::{Origin, Restore, Signer};
pub use idempotency::{Keys, TICK_INTERVAL};
pub use ledger::Ledger;
pub use node::{Incarnation, Node, NodeSpec};
pub use placement::Placer;
pub use repair::{Health, plan_moves, plan_voters};
pub use shard::{Backlog, Link, Move, Pending, Replica, Shard, ShardKey};
