use std::collections::{BTreeSet, VecDeque};
use std::fmt;

use serde::{Deserialize, Serialize};
use tideline_model::{CollectionId, Digest, NodeId, ShardId, Snapshot};

use crate::{AttributeBits, Commit, IdBits, PartCopies};

/// A shard of a particular collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardRef {
    pub collection: CollectionId,
    pub shard: ShardId,
}

impl fmt::Display for ShardRef {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "shard {} of collection {}", self.shard, self.collection)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardState {
    /// The nodes that searches may ask. A move's newcomer is not among them until it ends.
    pub replicas: Vec<ReplicaAssignment>,
    pub moving: Option<Move>,
    /// The position that last changed `replicas` or `moving`.
    pub placed_at: Snapshot,
    /// The last write that has left `pending`. A replica that lacks it has to copy a peer.
    pub trimmed: ChainLink,
    /// The writes after `trimmed`, oldest first.
    pub pending: VecDeque<PendingWrite>,
    /// The newest write that purged here; 0 if none has. No search may overlook it, at any snapshot.
    pub last_purge: Snapshot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaAssignment {
    pub node: NodeId,
    /// The position that gave the shard to this node.
    pub since: Snapshot,
    /// How far its checkpoint goes, by the word of the node's current incarnation.
    pub durable: Option<Snapshot>,
}

/// While a replica moves, a write needs a majority both of the old set of replicas and of the new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Move {
    /// The replica that leaves. If there is none, the shard gains one.
    pub from: Option<NodeId>,
    pub to: ReplicaAssignment,
    /// The shard's last write before the move: up to here, only the old majority was asked.
    pub through: Snapshot,
}

/// A shard's history up to one write. The default is that of a shard never written to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChainLink {
    pub number: Snapshot,
    /// [`Digest::then`] over the number and the changes of each of the shard's parts.
    pub chain: Digest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PendingWrite {
    pub link: ChainLink,
    /// The collection's chain after this write. The shard keeps it, so that the cluster state need not.
    pub collection_chain: Digest,
    /// The hash of the part's bytes.
    pub part: Digest,
    pub bytes: u64,
    pub ids: IdBits,
    /// See [`Commit::patched`].
    pub patched: Option<AttributeBits>,
}

/// The size of a run of parts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Backlog {
    pub writes: u64,
    pub bytes: u64,
}

impl Backlog {
    pub fn exceeds(self, limit: Backlog) -> bool {
        self.writes > limit.writes || self.bytes > limit.bytes
    }
}

impl ShardState {
    /// Commits are refused while the queue is this long, which takes a majority that can't checkpoint.
    pub const MAX_PENDING: usize = 16_384;

    pub(crate) fn new(nodes: Vec<NodeId>, at: Snapshot) -> Self {
        let replicas =
            nodes.into_iter().map(|node| ReplicaAssignment { node, since: at, durable: None }).collect();
        Self {
            replicas,
            moving: None,
            placed_at: at,
            trimmed: Default::default(),
            pending: Default::default(),
            last_purge: Default::default(),
        }
    }

    pub fn head(&self) -> ChainLink {
        self.pending.back().map_or(self.trimmed, |pending| pending.link)
    }

    /// The number of the newest write that touched this shard; 0 if none has.
    pub fn last_write(&self) -> Snapshot {
        self.head().number
    }

    /// The write that a replica must have applied before it may be read at `snapshot`.
    pub fn needed_for(&self, snapshot: Snapshot) -> Snapshot {
        self.last_write().min(snapshot).max(self.last_purge)
    }

    /// The replicas, and a move's newcomer.
    pub fn holders(&self) -> impl Iterator<Item = &ReplicaAssignment> {
        self.replicas.iter().chain(self.moving.iter().map(|moving| &moving.to))
    }

    pub fn holder(&self, node: NodeId) -> Option<&ReplicaAssignment> {
        self.holders().find(|replica| replica.node == node)
    }

    pub fn pending_after(&self, number: Snapshot) -> impl Iterator<Item = &PendingWrite> {
        self.pending.range(self.pending.partition_point(|pending| pending.link.number <= number)..)
    }

    /// Whether a write after `since` may have replaced or deleted one of `ids`, or patched one of `attributes`
    /// (any, if `None`) in it. Writes that have left the queue are forgotten, so they may have touched anything.
    pub fn may_have_changed(
        &self,
        ids: IdBits,
        attributes: Option<&BTreeSet<String>>,
        since: Snapshot,
    ) -> bool {
        let matters = |pending: &PendingWrite| match pending.patched.zip(attributes) {
            Some((patched, attributes)) => attributes.iter().any(|name| patched.may_hold(name)),
            None => true,
        };
        self.trimmed.number > since
            || self.pending_after(since).any(|pending| pending.ids.overlaps(ids) && matters(pending))
    }

    pub fn backlog_after(&self, number: Snapshot) -> Backlog {
        let add = |sum: Backlog, bytes| Backlog { writes: sum.writes + 1, bytes: sum.bytes + bytes };
        self.pending_after(number).map(|pending| pending.bytes).fold(Backlog::default(), add)
    }

    /// Whether those that `count` are a majority of the replicas, before a move and after it.
    pub fn has_quorum(&self, counts: impl Fn(&ReplicaAssignment) -> bool) -> bool {
        let after_move = self.moving.is_none_or(|moving| self.has_majority_after(&moving, &counts));
        after_move && is_majority(self.replicas.iter(), counts)
    }

    fn has_majority_after(&self, moving: &Move, counts: impl Fn(&ReplicaAssignment) -> bool) -> bool {
        is_majority(self.holders().filter(|replica| Some(replica.node) != moving.from), counts)
    }

    pub(crate) fn holder_mut(&mut self, node: NodeId) -> Option<&mut ReplicaAssignment> {
        let newcomer = self.moving.iter_mut().map(|moving| &mut moving.to);
        self.replicas.iter_mut().chain(newcomer).find(|replica| replica.node == node)
    }

    pub(crate) fn append(
        &mut self,
        link: ChainLink,
        collection_chain: Digest,
        part: &PartCopies,
        commit: &Commit,
    ) {
        self.pending.push_back(PendingWrite {
            link,
            collection_chain,
            part: part.name,
            bytes: part.bytes,
            ids: part.ids,
            patched: commit.patched,
        });
        if commit.purges {
            self.last_purge = link.number;
        }
    }

    /// Ends the move, if the newcomer and a majority of the new set hold all that came before it.
    pub(crate) fn try_to_end_move(&mut self, at: Snapshot) {
        let Some(moving) = self.moving else { return };
        let caught_up = |replica: &ReplicaAssignment| replica.durable >= Some(moving.through);
        if caught_up(&moving.to) && self.has_majority_after(&moving, caught_up) {
            self.replicas.retain(|replica| Some(replica.node) != moving.from);
            self.replicas.push(moving.to);
            self.moving = None;
            self.placed_at = at;
        }
    }

    /// Forgets the writes that are in every checkpoint, and beyond `keep` those in a majority's.
    /// Nothing from before a purge is kept for stragglers, since its parts may hold what was purged.
    pub(crate) fn trim(&mut self, keep: Backlog) {
        let mut backlog = self.backlog_after(Snapshot(0));
        let has_purged = self.has_quorum(|replica| replica.durable >= Some(self.last_purge));
        while let Some(&PendingWrite { link, bytes, .. }) = self.pending.front() {
            let holds = |replica: &ReplicaAssignment| replica.durable >= Some(link.number);
            let is_pressing = backlog.exceeds(keep) || has_purged && link.number <= self.last_purge;
            if !(self.holders().all(holds) || is_pressing && self.has_quorum(holds)) {
                break;
            }
            self.pending.pop_front();
            self.trimmed = link;
            backlog = Backlog { writes: backlog.writes - 1, bytes: backlog.bytes - bytes };
        }
    }
}

/// Whether more than half of `replicas` count.
fn is_majority<'a>(
    replicas: impl Iterator<Item = &'a ReplicaAssignment>,
    counts: impl Fn(&ReplicaAssignment) -> bool,
) -> bool {
    replicas.map(|replica| if counts(replica) { 1 } else { -1 }).sum::<i32>() > 0
}
