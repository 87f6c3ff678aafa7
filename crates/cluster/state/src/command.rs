//! The commands that the log orders, and the outcomes that they can have.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::scope_chain::{Chain, ChainId, Link, MaskKey, ScopeChains, ScopeId};
use tideline_model::{
    AttributeKind, CollectionId, Digest, Error, ErrorCode, Grant, NodeId, ShardId, Snapshot, Value, Version,
};
use tideline_signature::PublicKey;

use crate::{
    ApiKey, Backlog, ChainLink, CollectionSpec, Commit, Incarnation, KeyEnds, LeaderEpoch, NodeSpec, Origin,
    ShardRef, Size,
};

/// One record of the log.
///
/// A command may be delivered twice, or very late. So many of them quote the state that their sender saw, in
/// fields such as `seen` and `placed_at`, and are refused or ignored once that has changed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Command {
    /// Adds nodes, or updates the description of known ones. The id of a removed node is ignored, so it never
    /// comes back.
    AddNodes(Vec<NodeSpec>),
    /// Starts or stops moving a node's replicas and its vote to other nodes.
    DrainNode {
        node: NodeId,
        draining: bool,
    },
    /// Removes a node for good. It is refused while the node holds a replica.
    RemoveNode(NodeId),
    /// Gives a node that has just started a new [`Incarnation`], provided that `replaces` is still its latest one.
    Register {
        node: NodeId,
        replaces: Option<Incarnation>,
        /// A random number that the node draws once for each start. It tells a duplicate of this command from
        /// that of another start.
        nonce: u64,
        /// The newest version that the node's program supports.
        #[serde(default)]
        supports: Version,
    },
    /// Says whether a node keeps data that the log doesn't explain.
    NoteUnexplained {
        node: NodeId,
        incarnation: Incarnation,
        keeps: bool,
        /// See [`crate::NodeState::kept_erased_through`]. This needs version 5.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        erased_through: Option<Snapshot>,
    },
    /// Raises the cluster's version. It is refused unless every node supports the new one, and succeeds if
    /// the cluster has it already.
    RaiseVersion(Version),
    /// An earlier form of `CreateCollection`, which placed replicas in another order. It occurs only in old
    /// logs, which must replay exactly as they first ran.
    CreateInGroups {
        spec: CollectionSpec,
        seen: Snapshot,
    },
    /// Drops a collection. It succeeds if the collection is gone already, and is refused under a legal hold.
    DropCollection(CollectionId),
    /// Like `DropCollection`, but refused if the collection has been kept since the position `seen`, or from version 8
    /// has had a purge. This needs version 6.
    DropUnlessKept {
        collection: CollectionId,
        seen: Snapshot,
    },
    /// Voids the drops of this collection that are on their way. Placing a hold does so too. This needs version 6.
    KeepCollection(CollectionId),
    /// Adds attributes to a schema. One that exists with the same type is ignored. If one exists with another
    /// type, the whole command is refused.
    AddAttributes {
        collection: CollectionId,
        attributes: BTreeMap<String, AttributeKind>,
    },
    /// Says which model the collection's vectors come from. This needs version 8.
    NoteModel {
        collection: CollectionId,
        sketch: crate::ModelSketch,
        replaces: Option<crate::ModelSketch>,
    },
    /// Sets how many replicas each shard should have, which can't be lowered. The leader then adds the
    /// missing ones with `AddReplica`.
    RaiseReplicas {
        collection: CollectionId,
        replicas: u32,
    },
    /// Takes one step in giving a collection more shards.
    Split(crate::SplitStep),
    /// Commits a write whose parts are stored on their replicas. The command's position becomes the write's number.
    Commit(Commit),
    /// Makes some writes late, if they are dated before this. This needs version 8.
    TakeBack(CollectionId, crate::TakeBack),
    /// Asks all coordinators to hold back their writes to these ids for a moment. This needs version 8.
    ReserveIds(CollectionId, crate::IdHashes),
    /// Ends the reservation that has this number. This needs version 8.
    ReleaseIds(Snapshot),
    /// Tells how far the checkpoints of a node's replicas go, so that older writes can be trimmed from the
    /// shards' queues.
    Report {
        node: NodeId,
        incarnation: Incarnation,
        progress: Vec<CheckpointProgress>,
        /// How much of each shard's queue to keep for replicas that have fallen behind.
        keep: Backlog,
    },
    /// Tells that no file of a node has anything of these shards, which it had lost by the position `seen`.
    ReportDeleted {
        node: NodeId,
        seen: Snapshot,
        shards: Vec<ShardRef>,
    },
    /// Tells that a node's log of parts has nothing that was purged from these shards, each up to the given write.
    ReportSwept {
        node: NodeId,
        incarnation: Incarnation,
        shards: Vec<(ShardRef, Snapshot)>,
    },
    /// Gives up waiting for these shards' stragglers, and trims the writes up to each one's last purge if a
    /// majority have it.
    TrimPurged(Vec<ShardRef>),
    /// Gives up waiting for these shards' stragglers, and trims each queue through the given write, as far as a
    /// majority have saved it. This needs version 8.
    Trim(Vec<(ShardRef, Snapshot)>),
    /// Tells a node's memory limit. This needs version 8.
    NoteMemoryLimit {
        node: NodeId,
        incarnation: Incarnation,
        bytes: u64,
    },
    /// Starts moving a replica to another node, in place of any move that is under way. The move ends by
    /// itself, once reports show that `from` is no longer needed.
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
    /// Abandons the move that is under way, if the shard's `placed_at` is still this one.
    CancelMove {
        shard: ShardRef,
        placed_at: Snapshot,
    },
    /// Advances the clock by which idempotency keys expire. The leader proposes `ticks() + 1` once `ticks()`
    /// has stayed the same for [`crate::TICK_INTERVAL`].
    Tick(u64),
    /// An earlier form of `BeginRestore`. Like `CreateInGroups`, it occurs only in old logs.
    BeginRestoreInGroups {
        spec: CollectionSpec,
        seen: Snapshot,
        origin: Origin,
    },
    /// Appends a batch of an archive's writes to the collection that is being restored.
    Restore(RestoreBatch),
    /// Gives the collection that is being restored some of its archive's idempotency keys.
    RestoreKeys {
        collection: CollectionId,
        /// See [`crate::ClusterState::key_salts`].
        salts: Vec<CollectionId>,
        keys: Vec<crate::KeptKey>,
    },
    /// Places a legal hold, which forbids purging from the collection and dropping it.
    PlaceHold {
        collection: CollectionId,
        label: String,
    },
    /// Places a legal hold on one scope. This needs version 5.
    PlaceHoldOnScope {
        collection: CollectionId,
        label: String,
        scope: Value,
    },
    /// Either of those, for a request with this date. It is refused if a later placing has been released. This needs version 8.
    PlaceDatedHold {
        collection: CollectionId,
        label: String,
        scope: Option<Value>,
        date: Snapshot,
    },
    /// Releases a hold, if it is still the one that was placed at `placed_at`.
    ReleaseHold {
        collection: CollectionId,
        label: String,
        placed_at: Snapshot,
    },
    /// Registers the public key with which a node signs receipts.
    AddSigner {
        key: PublicKey,
        node: NodeId,
    },
    /// Retires every signing key, unless that has already been done since the position `seen`.
    RotateSigners {
        seen: Snapshot,
    },
    CreateKey(Arc<ApiKey>),
    /// Revokes the API key with this name. It succeeds if the key is revoked already.
    RevokeKey(String),
    /// Records a hash of the root or the monitor key. This needs version 7.
    Succession(crate::ConfiguredKey, crate::SuccessionStep),
    /// Sets or removes what one of the identity provider's groups may do. This needs version 5.
    SetGrant {
        group: String,
        grant: Option<Arc<Grant>>,
        /// The command is refused if the group's grant has changed since this position. From version 8, one that gives
        /// a grant is refused if any group's has, since the pairs of grants were checked then.
        seen: Snapshot,
    },
    /// Creates a collection. The outcome is the collection's id, also if it existed already with these settings.
    CreateCollection {
        spec: CollectionSpec,
        /// The position that the sender had just read. The command is refused if a collection of this name
        /// has been dropped since, so that a late duplicate can't bring it back.
        seen: Snapshot,
    },
    /// Like `CreateCollection`, but the collection stays closed until `Restore` commands have brought in the
    /// archive's writes.
    BeginRestore {
        spec: CollectionSpec,
        seen: Snapshot,
        origin: Origin,
        /// The key that signed the archive's seal, which tells whether the archive is of this cluster.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        sealed_by: Option<PublicKey>,
        /// See [`crate::Collection::key_ends`].
        #[serde(default, skip_serializing_if = "KeyEnds::is_empty")]
        key_ends: Arc<KeyEnds>,
    },
    /// Makes every later position greater than this one.
    SkipPast(Snapshot),
    /// Commits a write that purges documents. See [`Command::commit`].
    Purge(Commit),
    /// From now on, every commit whose `expires` is at most this position is refused. The parts of those
    /// writes can then be deleted.
    Expire(Snapshot),
    /// Wraps another command, so that its later copies change nothing and get the outcome of the first.
    Once {
        ticket: Ticket,
        command: Box<Command>,
        /// It is refused once one of these is revoked, however long its node has paused. This needs version 8.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        by: Vec<crate::Credential>,
    },
    /// Comes before the first command that a leader appends in its term.
    #[serde(rename = "BeginReign")]
    BeginLeaderEpoch(LeaderEpoch),
    /// Pauses repairs for so long from now on, or with 0 resumes them. This needs version 5.
    PauseRepairs {
        seconds: u64,
        /// If the leader is only counting down, the position of the pause that it has timed.
        replaces: Option<Snapshot>,
    },
    ScopeChains(CollectionId, ScopeCommand),
    /// Records that a location has this archive. This needs version 8.
    NoteArchive(crate::KnownArchive),
    /// Records that an archive has some of this collection, and any location that it was moved from. This needs version 8.
    NoteCopy(CollectionId, crate::ArchivedCopy, crate::CopyStage, Option<String>),
    /// Records that a node has sealed the collection at this write.
    NoteSeal(CollectionId, ChainLink),
    /// Lets a node delete its replica's files, which have no write after `through`, to be rid of purged documents.
    /// It is refused unless [`crate::ClusterState::may_empty`]. This needs version 5.
    EmptyReplica {
        replica: Emptying,
        through: Snapshot,
    },
    /// Tells that the node has done so. See [`crate::ReplicaAssignment::emptied_through`].
    ReportEmptied {
        replica: Emptying,
        through: Snapshot,
    },
    /// Takes the place of the first `BeginLeaderEpoch` after a forced recovery. This needs version 6.
    BeginLineage(LeaderEpoch, NewLineage),
    /// Says that what the forced recoveries up to this lineage have lost was made again. This needs version 6.
    Confirm(crate::Safeguard, tideline_model::Lineage),
    /// Names nodes that the sender remembers, and that a forced log doesn't know. This needs version 6.
    NoteForgotten(std::collections::BTreeSet<NodeId>),
    /// Like `AddSigner`, for a key from before the node's start, which a lost log may have retired. This needs version 6.
    AddSavedSigner {
        key: PublicKey,
        node: NodeId,
        /// The command is refused if a rotation or a restore has begun since this position.
        seen: Snapshot,
        /// Whether the key counts as retired by the last rotation.
        is_retired: bool,
    },
    /// Binds every later leader to propose this [`Self::Once`] before any other command. This needs version 6.
    ///
    /// It is committed before a command that [destroys](Self::destroys) enters any log. A force may commit whatever
    /// one voter's log has, and the lost stretch has then carried that command out as well.
    Intend(Arc<Command>),
    /// Closes, opens or promotes a collection. It is refused if that has changed its stage since the position `seen`.
    Life {
        collection: CollectionId,
        seen: Snapshot,
        step: crate::LifeStep,
    },
    /// Like `BeginRestore`, for a collection that follows the archive, and may have an earlier backup of it already.
    Follow {
        spec: CollectionSpec,
        seen: Snapshot,
        archive: Arc<str>,
        backup: crate::Backup,
    },
    /// Says for each follower, with its hash chain, up to which snapshot its first site has had no other write.
    FollowFurther(Vec<(CollectionId, Digest, Snapshot)>),
    /// Like `FollowFurther`, with the [`Origin::names_changed_at`] of the newest of those seals. This needs version 8.
    FollowFurtherAfter(Vec<(CollectionId, Digest, Snapshot)>, Snapshot),
    /// Gives these holds to the restored collection of this name, even if its restore is yet to come.
    InheritHolds(String, crate::DatedHolds),
    /// A step in taking a copy of that site's keys and grants, as of this snapshot. It is refused once a later one is begun.
    CopyAccess(String, Snapshot, crate::AccessStep),
}

impl Command {
    /// Returns the right command for a write. A purge has its own, because a `Commit` that purges is the form
    /// in old logs, and also expires every write in flight.
    pub fn commit(commit: Commit) -> Self {
        if commit.purges { Self::Purge(commit) } else { Self::Commit(commit) }
    }

    /// The command itself, whether or not it is wrapped in [`Self::Once`].
    pub fn without_ticket(&self) -> &Self {
        if let Self::Once { command, .. } = self { command } else { self }
    }

    pub fn destroys(&self) -> bool {
        matches!(
            self.without_ticket(),
            Self::DropCollection(_)
                | Self::DropUnlessKept { .. }
                | Self::Purge(_)
                | Self::Life { step: crate::LifeStep::Close { .. } | crate::LifeStep::DropFollower, .. }
        )
    }

    /// Estimates the command's encoded size, for callers that fill a message of limited size with commands.
    pub fn rough_bytes(&self) -> usize {
        const BYTES_PER_ITEM: usize = 200;
        let items = match self {
            Self::Once { command, .. } => return command.rough_bytes(),
            Self::Intend(command) => return command.rough_bytes(),
            Self::Commit(commit) | Self::Purge(commit) => {
                let links = commit.scopes.as_ref().map_or(0, |scopes| scopes.links.len() / 2);
                let ids = commit.ids.as_ref().map_or(0, |ids| ids.bytes());
                commit.parts.len()
                    + links
                    + (ids + crate::KeptAnswer::bytes_of(&commit.answer)) / BYTES_PER_ITEM
            }
            Self::Split(
                crate::SplitStep::Begin { placements, .. } | crate::SplitStep::Grow { placements, .. },
            ) => placements.len() / 8,
            Self::Split(crate::SplitStep::Chain { children, .. }) => children.len() / 2,
            Self::ScopeChains(_, ScopeCommand::SetBases { bases, .. }) => bases.len() / 2,
            Self::ScopeChains(_, ScopeCommand::Restore { chains, .. }) => chains.count() / 2,
            Self::ScopeChains(_, ScopeCommand::Mend { chains, .. }) => chains.len() / 2,
            Self::Restore(restore) => 2 * restore.commit.parts.len(),
            Self::Report { progress, .. } => progress.len() / 3,
            Self::ReportDeleted { shards, .. } => shards.len() / 3,
            Self::ReportSwept { shards, .. } => shards.len() / 3,
            Self::TrimPurged(shards) => shards.len() / 3,
            Self::Trim(shards) => shards.len() / 3,
            Self::RestoreKeys { keys, .. } => {
                let answers: usize = keys.iter().map(|key| crate::KeptAnswer::bytes_of(&key.answer)).sum();
                keys.len() / 2 + answers / BYTES_PER_ITEM
            }
            Self::AddNodes(nodes) => nodes.iter().map(|node| 1 + node.text_bytes() / BYTES_PER_ITEM).sum(),
            Self::CreateCollection { spec, .. } => spec.schema.attributes.len(),
            Self::BeginRestore { spec, key_ends, .. } => spec.schema.attributes.len() + key_ends.len(),
            Self::Follow { spec, backup, .. } => {
                let chains = backup.scope_chains.as_ref().map_or(0, |chains| chains.count() / 2);
                spec.schema.attributes.len() + backup.key_ends.len() + chains
            }
            Self::InheritHolds(_, dated) => dated.holds.len(),
            Self::FollowFurther(news) | Self::FollowFurtherAfter(news, _) => news.len() / 3,
            Self::TakeBack(_, crate::TakeBack::Affirm(ids)) | Self::ReserveIds(_, ids) => {
                1 + ids.bytes() / BYTES_PER_ITEM
            }
            _ => 1,
        };
        (1 + items) * BYTES_PER_ITEM
    }
}

/// Names the replica in both commands of an emptying.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Emptying {
    pub shard: ShardRef,
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// The replica's [`ReplicaAssignment::since`].
    pub since: Snapshot,
}

/// A change to the hash chains of a collection's scopes, other than by a write.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ScopeCommand {
    /// From here on every write extends them.
    Begin { secret: Digest },
    /// Records what some scopes held after the write `since`, when the chains began.
    SetBases { since: Snapshot, bases: Vec<Link>, is_last: bool },
    /// Gives a collection the chains of the archive that it is being restored from, whose own hash chain is `chain`.
    Restore { chain: Digest, chains: Arc<ScopeChains> },
    /// Gives a scope that had no room the chains of its history as of a snapshot. It is `Outdated` if the scope has had
    /// a write since. This needs version 7.
    Mend { scope: ScopeId, as_of: Snapshot, chains: Vec<(ChainId, Chain)> },
    /// Says that all such scopes have been mended. It is `Outdated` if a new one has appeared. This needs version 7.
    FinishMending,
    /// Like `Begin`, for a collection without scopes. This needs version 6.
    BeginMask { key: Digest },
    /// Like `Restore`, for a collection without scopes. This needs version 6.
    RestoreMask { chain: Digest, key: MaskKey },
}

/// Names one sending of a command. A client that sends its request again gets a new ticket, and so a new verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "StoredTicket", into = "StoredTicket")]
pub struct Ticket {
    pub sender: NodeId,
    /// A random number that the sender draws at each start.
    pub session: u64,
    pub number: u64,
    /// The sender no longer waits for the outcome of any ticket before this one.
    pub oldest: u64,
    /// A digest of the command, from version 7 on. The sender works it out, since later programs may encode it otherwise.
    pub digest: Option<CommandDigest>,
}

/// An earlier program rewrites any journal that it can decode, without the fields that it doesn't know. So each version
/// gives its tickets a shape that the one before can't decode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(untagged)]
pub enum CommandDigest {
    OfVersion7(u32),
    OfVersion8([u32; 1]),
}

impl Ticket {
    /// The ticket of a command with this digest, in a cluster of this version.
    pub fn with_digest(self, digest: u32, version: Version) -> Self {
        let digest = match version {
            Version::V7 => Some(CommandDigest::OfVersion7(digest)),
            _ => (version > Version::V7).then_some(CommandDigest::OfVersion8([digest])),
        };
        Self { digest, ..self }
    }

    pub(crate) fn command_digest(&self) -> Option<u32> {
        self.digest.map(|(CommandDigest::OfVersion7(digest) | CommandDigest::OfVersion8([digest]))| digest)
    }
}

/// A ticket with a digest has `awaited` in place of `oldest`, which release 0.8.0 can't decode.
#[derive(Serialize, Deserialize)]
struct StoredTicket {
    sender: NodeId,
    session: u64,
    number: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    oldest: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    awaited: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    digest: Option<CommandDigest>,
}

impl From<Ticket> for StoredTicket {
    fn from(Ticket { sender, session, number, oldest, digest }: Ticket) -> Self {
        let (oldest, awaited) = if digest.is_some() { (None, Some(oldest)) } else { (Some(oldest), None) };
        Self { sender, session, number, oldest, awaited, digest }
    }
}

impl From<StoredTicket> for Ticket {
    fn from(StoredTicket { sender, session, number, oldest, awaited, digest }: StoredTicket) -> Self {
        Self { sender, session, number, oldest: oldest.or(awaited).unwrap_or_default(), digest }
    }
}

/// Consecutive writes of an archive, under their old numbers. Each part of the commit holds one shard's
/// changes from all of them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RestoreBatch {
    pub commit: Commit,
    /// The collection's hash chain before these writes. It makes the batch take effect only once, and only in its turn.
    pub after: Digest,
    /// The collection's hash chain after these writes.
    pub head: ChainLink,
    /// For each part of the commit, its shard's hash chain after these writes.
    pub shard_heads: Vec<ChainLink>,
    /// The last of these writes that purges. It is left out below version 6.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_purge: Option<Snapshot>,
}

/// Says that a replica's checkpoint holds every write to its shard up to `durable`, and that its files hold
/// nothing that those writes purged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CheckpointProgress {
    pub shard: ShardRef,
    /// The position that gave the shard to the node. A node may lose a shard, delete it and be given it
    /// again, and a late report about the deleted data must not count.
    pub since: Snapshot,
    pub durable: Snapshot,
    /// This needs version 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub size: Option<Size>,
}

/// If a command succeeds, its outcome is a position by which its effect is in the state. For a commit that is
/// the write's number, for a creation the collection's id, and for a registration the incarnation.
pub type Outcome = Result<Snapshot, Refusal>;

/// Why a command changed nothing. Unless it had a [`Ticket`], another delivery of it may have an effect.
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
    /// Its links for the scopes' hash chains may be out of date. This needs version 5.
    #[error("other writes to shard {0} kept moving this one's documents between scopes")]
    Rehomed(ShardId),
    /// A refusal that would be repeated if the command were planned again from a newer state.
    #[error(transparent)]
    Other(#[from] Error),
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        let message = refusal.to_string();
        match refusal {
            Refusal::TooFewCopies(shard) => Error::new(ErrorCode::ShardUnavailable, message).at([shard]),
            Refusal::Expired | Refusal::Outdated | Refusal::Overtaken(_) | Refusal::Rehomed(_) => {
                Error::new(ErrorCode::Overloaded, message)
            }
            Refusal::Other(error) => error,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NewLineage {
    pub lineage: tideline_model::Lineage,
    /// No earlier lineage has got beyond this position.
    pub after: Snapshot,
}
