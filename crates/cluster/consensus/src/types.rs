//! openraft's generic types, instantiated for Tideline.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use openraft::type_config::alias;
use openraft::{BasicNode, TokioRuntime};
use openraft_rt::deterministic_rng::DeterministicRng;
use serde::{Deserialize, Serialize};
use tideline_model::NodeId;
use tideline_state::{Command, Outcome};

use crate::recovery::Tip;

/// Election timeouts are drawn from a seeded generator, so that a simulation can be replayed.
pub type Runtime = DeterministicRng<TokioRuntime>;

openraft::declare_raft_types!(
    pub Types: D = Proposal, R = Option<Outcome>, NodeId = NodeId, Node = BasicNode, AsyncRuntime = Runtime
);

pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Membership = alias::StoredMembershipOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub type RaftSnapshot = alias::SnapshotOf<Types, bytes::Bytes>;

/// Stands in for the leader in the log's first entry, and for the candidate in a fence. Real nodes are numbered from 1.
pub const NOBODY: NodeId = NodeId(0);

/// A command as the payload of a Raft entry. Both variants are stored and sent as just the command.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Arc<Command>", into = "Arc<Command>")]
pub enum Proposal {
    Decoded(Arc<Command>),
    Mapped(Arc<dyn MappedCommand>),
}

/// A command that stays in a file until it is wanted.
pub trait MappedCommand: fmt::Debug + Send + Sync {
    fn decode(&self) -> Arc<Command>;

    /// About how much memory it takes once it is decoded.
    fn rough_bytes(&self) -> usize;
}

impl Proposal {
    pub fn command(&self) -> Arc<Command> {
        match self {
            Self::Decoded(command) => command.clone(),
            Self::Mapped(mapped) => mapped.decode(),
        }
    }

    pub fn rough_bytes(&self) -> usize {
        match self {
            Self::Decoded(command) => command.rough_bytes(),
            Self::Mapped(mapped) => mapped.rough_bytes(),
        }
    }
}

impl From<Arc<Command>> for Proposal {
    fn from(command: Arc<Command>) -> Self {
        Self::Decoded(command)
    }
}

impl From<Proposal> for Arc<Command> {
    fn from(proposal: Proposal) -> Self {
        proposal.command()
    }
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", self.command())
    }
}

impl From<LogId> for Tip {
    fn from(id: LogId) -> Self {
        Tip { term: id.leader_id.term, leader: id.leader_id.node_id, index: id.index }
    }
}

/// The voters, and the learners that are catching up to become voters.
pub fn members(membership: &Membership) -> BTreeSet<NodeId> {
    membership.nodes().map(|(&id, _)| id).collect()
}
