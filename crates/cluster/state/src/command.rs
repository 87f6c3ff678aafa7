use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::{
    AttributeKind, CollectionId, Digest, DocId, Error, ErrorCode, NodeId, ShardId, Snapshot, Version,
};
use tideline_signature::PublicKey;

use crate::{ApiKey, Backlog, CollectionSpec, Incarnation, NodeSpec, Origin, RestoreBatch, ShardRef};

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

/// A write whose parts are stored. The default has none, and has expired.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Commit {
    pub collection: CollectionId,
    pub key: IdempotencyHash,
    /// The whole write's digest.
    pub digest: Digest,
    /// Once [`crate::ClusterState::has_expired`] holds for this, holders may have collected the parts.
    pub expires: Snapshot,
    /// One for each shard that the write touches, in the shards' order.
    pub parts: Vec<PartCopies>,
    pub purges: bool,
    /// The snapshot at which its ids were found fit to change. Refused if one may have changed since.
    pub checked_at: Option<Snapshot>,
    /// The only attributes that that finding rests on, if they are known. Patches of others don't refuse it.
    pub checked_attributes: Option<BTreeSet<String>>,
    /// For a write that has nothing but patches: the attributes that they name.
    pub patched: Option<AttributeBits>,
    /// What its key remembers in place of `digest`. A write with patches needs one, since each try has new salts.
    pub fingerprint: Option<Digest>,
    /// The length at which a shard's queue refuses it, if not [`crate::ShardState::MAX_PENDING`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_pending: Option<usize>,
}

/// One shard's share of a write, and who has it on disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PartCopies {
    pub shard: ShardId,
    /// The hash of the part's bytes.
    pub name: Digest,
    pub bytes: u64,
    /// [`Digest::of_set`] of its changes, which extends the shard's chain.
    pub changes: Digest,
    pub ids: IdBits,
    pub holders: Vec<(NodeId, Incarnation)>,
}

/// A set of ids, as one hashed bit for each. Sets that share no bit share no id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IdBits(#[serde(with = "serde_bytes")] [u8; 16]);

impl IdBits {
    pub fn of<'a>(ids: impl IntoIterator<Item = &'a DocId>) -> Self {
        let bit = |id: &DocId| 1 << (Digest::of(id.as_str().as_bytes()).0[31] % 128);
        Self(ids.into_iter().fold(0u128, |bits, id| bits | bit(id)).to_le_bytes())
    }

    pub(crate) fn overlaps(self, other: Self) -> bool {
        u128::from_le_bytes(self.0) & u128::from_le_bytes(other.0) != 0
    }
}

/// A set of attributes' names, as a Bloom filter: it may seem to hold a name that it doesn't.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AttributeBits([u64; 2]);

impl AttributeBits {
    const BITS_PER_NAME: usize = 4;

    pub fn of<'a>(names: impl IntoIterator<Item = &'a str>) -> Self {
        let mut words = [0; 2];
        for name in names {
            for byte in &Digest::of(name.as_bytes()).0[..Self::BITS_PER_NAME] {
                words[usize::from(byte / 64 % 2)] |= 1 << (byte % 64);
            }
        }
        Self(words)
    }

    pub(crate) fn may_hold(self, name: &str) -> bool {
        Self::of([name]).0.into_iter().zip(self.0).all(|(wanted, held)| wanted & held == wanted)
    }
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

/// An idempotency key, hashed with its collection to a fixed size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IdempotencyHash(#[serde(with = "serde_bytes")] [u8; 16]);

impl IdempotencyHash {
    pub fn chosen(collection: CollectionId, key: &str) -> Self {
        Self(shorten(Digest::of_fields([&collection.0.to_le_bytes(), key.as_bytes()])))
    }

    /// For a write that came without a key, so that retries within the cluster are safe too.
    pub fn drawn(random: u128) -> Self {
        Self(random.to_le_bytes())
    }
}

pub(crate) fn shorten(digest: Digest) -> [u8; 16] {
    *digest.0.first_chunk().expect("a digest has 32 bytes")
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
