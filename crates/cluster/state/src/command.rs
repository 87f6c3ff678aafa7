use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::{
    AttributeKind, CollectionId, Digest, Error, ErrorCode, NodeId, ShardId, Snapshot, Version,
};
use tideline_signature::PublicKey;

use crate::{ApiKey, Backlog, ChainLink, CollectionSpec, Commit, Incarnation, NodeSpec, Origin, ShardRef};

/// A record of the log. Fields that quote the cluster state make a late duplicate harmless.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Command {
    /// Adds nodes, or changes what is said of known ones. A removed id never comes back.
    AddNodes(Vec<NodeSpec>),
    DrainNode {
        node: NodeId,
        draining: bool,
    },
    /// Refused while the node holds a replica.
    RemoveNode(NodeId),
    /// Gives a node that has just started its incarnation, if `replaces` is still the latest.
    Register {
        node: NodeId,
        replaces: Option<Incarnation>,
        /// Drawn once for each start.
        nonce: u64,
        /// The newest that the node's program supports.
        #[serde(default)]
        supports: Version,
    },
    /// Refused unless every node supports it. Fine if the cluster is there already.
    RaiseVersion(Version),
    /// Only in old logs, which must replay as they ran: a `CreateCollection` that may place in groups.
    CreateInGroups {
        spec: CollectionSpec,
        seen: Snapshot,
    },
    /// Fine if it is gone already. Refused under a legal hold.
    DropCollection(CollectionId),
    /// Fine for those that it has with the same type, and refused whole if one has another.
    AddAttributes {
        collection: CollectionId,
        attributes: BTreeMap<String, AttributeKind>,
    },
    /// Sets how many replicas each shard should have, which can't be lowered. The leader then adds the
    /// missing ones with `AddReplica`.
    RaiseReplicas {
        collection: CollectionId,
        replicas: u32,
    },
    Commit(Commit),
    Report {
        node: NodeId,
        incarnation: Incarnation,
        progress: Vec<CheckpointProgress>,
        /// How much of each shard's queue to keep for replicas that have fallen behind.
        keep: Backlog,
    },
    /// Starts a move, in place of any that is under way. It ends by itself, once reports show that
    /// `from` is no longer needed.
    MoveReplica {
        shard: ShardRef,
        /// The shard's `placed_at` when the move was planned.
        placed_at: Snapshot,
        from: NodeId,
        to: NodeId,
    },
    /// Starts a move in which no replica leaves. Refused if the shard has as many as its collection should have.
    AddReplica {
        shard: ShardRef,
        /// The shard's `placed_at` when the move was planned.
        placed_at: Snapshot,
        to: NodeId,
    },
    CancelMove {
        shard: ShardRef,
        placed_at: Snapshot,
    },
    /// The leader proposes `ticks() + 1` once it has seen `ticks()` for [`crate::TICK_INTERVAL`].
    Tick(u64),
    /// Only in old logs: likewise a `BeginRestore`.
    BeginRestoreInGroups {
        spec: CollectionSpec,
        seen: Snapshot,
        origin: Origin,
    },
    Restore(RestoreBatch),
    PlaceHold {
        collection: CollectionId,
        label: String,
    },
    ReleaseHold {
        collection: CollectionId,
        label: String,
        placed_at: Snapshot,
    },
    AddSigner {
        key: PublicKey,
        node: NodeId,
    },
    /// Retires every signing key, unless that has been done since the fresh position `seen`.
    RotateSigners {
        seen: Snapshot,
    },
    CreateKey(Arc<ApiKey>),
    /// By its name. Fine if it is revoked already.
    RevokeKey(String),
    /// Its outcome is the collection's id, also if it was there already.
    CreateCollection {
        spec: CollectionSpec,
        /// The position of a fresh cluster state. Refused if the name has been dropped since.
        seen: Snapshot,
    },
    /// Like `CreateCollection`, but for an archive's history, which `RestoreBatch`s then bring in.
    BeginRestore {
        spec: CollectionSpec,
        seen: Snapshot,
        origin: Origin,
    },
    /// A write that purges. See [`Command::commit`].
    Purge(Commit),
    /// Refuses from now on every commit whose `expires` is this or less, so that its parts can be collected.
    Expire(Snapshot),
}

impl Command {
    /// The command for a write. Old logs have purges as `Commit`, which also expires every write in flight.
    pub fn commit(commit: Commit) -> Self {
        if commit.purges { Self::Purge(commit) } else { Self::Commit(commit) }
    }

    /// About its size when encoded, for those who fill a message with commands.
    pub fn rough_bytes(&self) -> usize {
        const BYTES_PER_ITEM: usize = 200;
        let items = match self {
            Self::Commit(commit) | Self::Purge(commit) => commit.parts.len(),
            Self::Restore(restore) => 2 * restore.commit.parts.len(),
            Self::Report { progress, .. } => progress.len() / 3,
            Self::AddNodes(nodes) => nodes.len(),
            Self::CreateCollection { spec, .. } | Self::BeginRestore { spec, .. } => {
                spec.schema.attributes.len()
            }
            _ => 1,
        };
        (1 + items) * BYTES_PER_ITEM
    }
}

/// A run of an archive's writes, under their old numbers. Each part holds its share of all of them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RestoreBatch {
    pub commit: Commit,
    /// The collection's chain before the run, so that it takes effect once and in its turn.
    pub after: Digest,
    /// The collection's chain after the run.
    pub head: ChainLink,
    /// The same for the shard of each part.
    pub shard_heads: Vec<ChainLink>,
}

/// A replica's checkpoint holds every write to its shard numbered up to `durable`, and its files
/// hold nothing that those writes purged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CheckpointProgress {
    pub shard: ShardRef,
    /// The replica's `since`: a node may lose a shard, delete it, and be given it again.
    pub since: Snapshot,
    pub durable: Snapshot,
}

/// A position by which the command's effect is in the cluster state. For a commit it is the write's
/// number, for a creation the collection's id, and for a registration the incarnation.
pub type Outcome = Result<Snapshot, Refusal>;

/// Why this delivery of a command changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("shard {0} has the write on too few of its current replicas")]
    TooFewCopies(ShardId),
    #[error("the write waited so long that its parts may have been collected")]
    Expired,
    #[error("the cluster changed while the request was under way")]
    Outdated,
    #[error("other writes to shard {0} kept overtaking this one")]
    Overtaken(ShardId),
    /// Planning the command again from a newer cluster state would not help.
    #[error(transparent)]
    Other(#[from] Error),
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        let message = refusal.to_string();
        match refusal {
            Refusal::TooFewCopies(shard) => Error::new(ErrorCode::ShardUnavailable, message).at([shard]),
            Refusal::Expired | Refusal::Outdated | Refusal::Overtaken(_) => {
                Error::new(ErrorCode::Overloaded, message)
            }
            Refusal::Other(error) => error,
        }
    }
}
