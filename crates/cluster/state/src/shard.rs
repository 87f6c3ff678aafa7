//! A shard as the cluster state records it: where its replicas are, and the queue of its recent writes.
//!
//! A committed write stays in the queue until enough replicas have it in their checkpoints. It is then
//! *trimmed*. Replicas find the writes that they have to apply in this queue.

mod queue;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use tideline_model::{CollectionId, Digest, NodeId, ShardId, Snapshot};

use self::queue::WriteQueue;
use crate::{AttributeBits, Commit, IdBits, PartCopies};

/// Names a shard of a particular collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardRef {
    pub collection: CollectionId,
    pub shard: ShardId,
}

impl fmt::Display for ShardRef {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let count = self.shard.split_into().map(|count| format!("/{count}")).unwrap_or_default();
        write!(f, "shard {}{count} of collection {}", self.shard, self.collection)
    }
}

/// One shard's replicas and its queue of writes. The documents themselves are in `tideline-index`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardState {
    /// The replicas that searches may ask. The new replica of a move joins them only when the move ends.
    pub replicas: Vec<ReplicaAssignment>,
    pub moving: Option<Move>,
    /// The position that last changed `replicas` or `moving`.
    pub placed_at: Snapshot,
    /// The last write that was trimmed from `pending`. A replica that lacks it can't catch up from the queue,
    /// and has to copy a peer.
    pub trimmed: ChainLink,
    /// The writes after `trimmed`, oldest first.
    pub pending: WriteQueue,
    /// The number of the newest write that purged documents here, or 0 if none has. A replica must have
    /// applied it before it serves any snapshot, even an older one.
    pub last_purge: Snapshot,
    /// The nodes that have lost the shard and have yet to report that they deleted it, each with the position
    /// that took it away. A node that is down can keep purged documents for long.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub former_holders: BTreeMap<NodeId, Snapshot>,
    /// What one replica takes, by the latest report. No answer depends on it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub size: Option<Size>,
    #[serde(default, skip_serializing_if = "ShardRole::is_serving")]
    pub role: ShardRole,
}

/// What a shard is there for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ShardRole {
    #[default]
    Serving,
    /// A child whose hash chain is not known yet. Its replicas only store parts. In its queue, each link has the
    /// digest of that write's changes in place of a chain. `cut` is the parent's last write before them.
    Unchained { cut: ChainLink },
    /// A child whose replicas are catching up. Its writes up to `through` have no commit notes of their own, so the
    /// replicas must have them in their checkpoints.
    Incoming { through: Snapshot },
    /// A parent after the switch. Only requests that began before it still read this shard.
    Outgoing,
}

impl ShardRole {
    pub fn is_serving(&self) -> bool {
        *self == Self::Serving
    }

    pub fn is_child(self) -> bool {
        matches!(self, Self::Unchained { .. } | Self::Incoming { .. })
    }

    pub fn is_unchained(self) -> bool {
        matches!(self, Self::Unchained { .. })
    }

    /// Whether a write to the shard needs commit notes on its replicas.
    pub fn takes_notes(self) -> bool {
        matches!(self, Self::Serving | Self::Incoming { .. })
    }
}

/// What a replica takes of a node, or what a node has to spare.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Size {
    pub disk_bytes: u64,
    pub memory_bytes: u64,
}

impl Size {
    pub(crate) fn is_below(self, room: Size) -> bool {
        self.disk_bytes < room.disk_bytes && self.memory_bytes < room.memory_bytes
    }

    pub(crate) fn saturating_sub(self, taken: Size) -> Size {
        Size {
            disk_bytes: self.disk_bytes.saturating_sub(taken.disk_bytes),
            memory_bytes: self.memory_bytes.saturating_sub(taken.memory_bytes),
        }
    }
}

/// Says that a node holds a replica of the shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaAssignment {
    pub node: NodeId,
    /// The position that gave the shard to this node.
    pub since: Snapshot,
    /// The last write in the replica's checkpoint, or `None` if the node has not reported since it last started.
    pub durable: Option<Snapshot>,
    /// If the replica has been emptied since its node started, it has nothing that was purged up to this write, and
    /// copies no peer that may have. Otherwise this is 0.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub emptied_through: Snapshot,
    /// The last purge that the node has cleared from its log of parts since it started. It is 0 before version 6.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub swept_through: Snapshot,
}

fn is_zero(write: &Snapshot) -> bool {
    *write == Snapshot(0)
}

impl ReplicaAssignment {
    pub(crate) fn new(node: NodeId, since: Snapshot) -> Self {
        Self { node, since, durable: None, emptied_through: Snapshot(0), swept_through: Snapshot(0) }
    }

    /// Whether the replica's files may still hold what the shard's last purge has erased.
    pub fn may_keep_purged(&self, shard: &ShardState) -> bool {
        self.owes_erasure(shard) && self.emptied_through < shard.last_purge
    }

    /// Whether this replica of the shard has yet to report that it has erased the shard's last purge.
    pub fn owes_erasure(&self, shard: &ShardState) -> bool {
        self.durable.unwrap_or_default() < shard.last_purge
    }
}

/// While a replica moves, a write needs a majority both of the old set of replicas and of the new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Move {
    /// The replica that leaves. If there is none, the shard gains one.
    pub from: Option<NodeId>,
    pub to: ReplicaAssignment,
    /// The shard's last write before the move began. Writes up to this one were confirmed only by a majority
    /// of the old set, so the new set must catch up to it.
    pub through: Snapshot,
}

/// A write's number, and the hash chain up to and including that write. The default stands for no writes at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChainLink {
    pub number: Snapshot,
    /// Built with [`Digest::then`] over the number and the changes of each write.
    pub chain: Digest,
}

/// A committed write in a shard's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PendingWrite {
    pub link: ChainLink,
    /// The collection's hash chain after this write. Replicas store it with the write, so that the cluster
    /// state need not keep a chain for every old snapshot.
    pub collection_chain: Digest,
    /// The hash of the part's bytes, by which a replica looks it up on its own disk or asks a peer for it.
    pub part: Digest,
    pub bytes: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ids: Option<IdBits>,
    /// See [`Commit::patched`].
    pub patched: Option<AttributeBits>,
    /// The position that committed it, if it is a batch of a restore under version 5. Its number is the archive's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored_at: Option<Snapshot>,
}

/// The number and total size of some writes, or a limit on both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Backlog {
    pub writes: u64,
    pub bytes: u64,
}

impl Backlog {
    pub fn exceeds(self, limit: Backlog) -> bool {
        self.writes > limit.writes || self.bytes > limit.bytes
    }

    /// The limit that keeps within both.
    pub fn least(self, other: Backlog) -> Backlog {
        Backlog { writes: self.writes.min(other.writes), bytes: self.bytes.min(other.bytes) }
    }
}

impl ShardState {
    /// Commits are refused while the queue is this long. That happens only if a majority of the replicas
    /// can't write checkpoints.
    pub const MAX_PENDING: usize = 16_384;

    pub(crate) fn new(nodes: Vec<NodeId>, at: Snapshot) -> Self {
        let replicas = nodes.into_iter().map(|node| ReplicaAssignment::new(node, at)).collect();
        Self {
            replicas,
            moving: None,
            placed_at: at,
            trimmed: Default::default(),
            pending: Default::default(),
            last_purge: Default::default(),
            former_holders: Default::default(),
            size: None,
            role: ShardRole::Serving,
        }
    }

    /// The shard's newest write, and its hash chain after that write.
    pub fn head(&self) -> ChainLink {
        self.pending.back().map_or(self.trimmed, |pending| pending.link)
    }

    /// The number of the newest write that touched this shard, or 0 if none has.
    pub fn last_write(&self) -> Snapshot {
        self.head().number
    }

    /// The write that a replica must have applied before it may be read at `snapshot`.
    pub fn needed_for(&self, snapshot: Snapshot) -> Snapshot {
        self.last_write().min(snapshot).max(self.last_purge)
    }

    /// Every node that must store the shard's writes: the replicas, and the new replica of a move.
    pub fn holders(&self) -> impl Iterator<Item = &ReplicaAssignment> {
        self.replicas.iter().chain(self.moving.iter().map(|moving| &moving.to))
    }

    /// The nodes that will have the replicas once the move, if there is one, has ended.
    pub(crate) fn nodes_after_move(&self) -> impl Iterator<Item = NodeId> {
        let leaver = self.moving.and_then(|moving| moving.from);
        self.holders().map(|replica| replica.node).filter(move |&node| Some(node) != leaver)
    }

    pub fn holder(&self, node: NodeId) -> Option<&ReplicaAssignment> {
        self.holders().find(|replica| replica.node == node)
    }

    /// Whether the node had lost the shard by the position `seen`, and has yet to report that it deleted it.
    pub(crate) fn was_lost_by(&self, node: NodeId, seen: Snapshot) -> bool {
        self.former_holders.get(&node).is_some_and(|&lost_at| lost_at <= seen)
    }

    /// The writes in the queue that are newer than write `number`, oldest first.
    pub fn pending_after(&self, number: Snapshot) -> impl Iterator<Item = &PendingWrite> {
        self.pending
            .range(self.pending.partition_point(|pending| pending.link.number <= number)..self.pending.len())
    }

    /// Whether a write after `since` may have changed one of the documents `ids`, or without them any
    /// document. If `attributes` is given, patches that touch none of them are ignored.
    ///
    /// Nothing is known about writes that have been trimmed, so they count as having changed everything. So does
    /// a write without [`IdBits`]. [`crate::ClusterState::has_spared`] knows more from version 5 on.
    pub fn may_have_changed(
        &self,
        ids: Option<IdBits>,
        attributes: Option<&BTreeSet<String>>,
        since: Snapshot,
    ) -> bool {
        let matters = |pending: &PendingWrite| match pending.patched.zip(attributes) {
            Some((patched, attributes)) => attributes.iter().any(|name| patched.may_hold(name)),
            None => true,
        };
        let overlaps =
            |pending: &PendingWrite| pending.ids.zip(ids).is_none_or(|(its, ids)| its.may_cover(ids));
        self.trimmed.number > since
            || self.pending_after(since).any(|pending| overlaps(pending) && matters(pending))
    }

    /// Whether a write after `since` may have purged one of the documents `ids`.
    pub fn may_have_purged(&self, ids: Option<IdBits>, since: Snapshot) -> bool {
        self.last_purge > since && self.may_have_changed(ids, Some(&BTreeSet::new()), since)
    }

    pub fn backlog_after(&self, number: Snapshot) -> Backlog {
        let add = |sum: Backlog, bytes| Backlog { writes: sum.writes + 1, bytes: sum.bytes + bytes };
        self.pending_after(number).map(|pending| pending.bytes).fold(Backlog::default(), add)
    }

    /// The write through which the queue must be trimmed to be within `keep`.
    pub fn last_write_beyond(&self, keep: Backlog) -> Snapshot {
        let mut kept = Backlog::default();
        let beyond = self.pending.iter().rev().find(|write| {
            kept = Backlog { writes: kept.writes + 1, bytes: kept.bytes + write.bytes };
            kept.exceeds(keep)
        });
        beyond.map_or(self.trimmed.number, |write| write.link.number)
    }

    /// The last write that a majority have in their checkpoints.
    pub(crate) fn saved_by_majority(&self) -> Snapshot {
        let reported = self.holders().filter_map(|replica| replica.durable);
        reported.filter(|&write| self.has_quorum(|it| it.durable >= Some(write))).max().unwrap_or_default()
    }

    /// Whether the replicas for which `counts` holds are a majority. During a move they must be a majority
    /// both of the old set and of the new.
    pub fn has_quorum(&self, counts: impl Fn(&ReplicaAssignment) -> bool) -> bool {
        let after_move = self.moving.is_none_or(|moving| self.has_majority_after(&moving, &counts));
        after_move && is_majority(self.replicas.iter(), counts)
    }

    pub(crate) fn has_majority_after(
        &self,
        moving: &Move,
        counts: impl Fn(&ReplicaAssignment) -> bool,
    ) -> bool {
        is_majority(self.holders().filter(|replica| Some(replica.node) != moving.from), counts)
    }

    /// Whether the replicas that count have every write between them, by what they have reported. Otherwise the
    /// target of a move may have the last copy of one.
    pub fn has_every_write_on(&self, counts: impl Fn(NodeId) -> bool) -> bool {
        let counted = self.replicas.iter().filter(|replica| counts(replica.node));
        let saved: Vec<_> = counted.filter_map(|replica| replica.durable).collect();
        2 * saved.len() > self.replicas.len() || saved.iter().any(|&durable| durable >= self.last_write())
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
        restored_at: Option<Snapshot>,
    ) {
        self.pending.push_back(PendingWrite {
            link,
            collection_chain,
            part: part.name,
            bytes: part.bytes,
            ids: part.ids,
            patched: commit.patched,
            restored_at,
        });
        if commit.purges {
            self.last_purge = link.number;
        }
    }

    /// Ends the move if the new replica, and a majority of the new set, have checkpoints with every write
    /// from before the move.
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

    /// Brings `former_holders` up to date, after the move `ended` has ended or been replaced at `at`.
    pub(crate) fn note_former_holders(&mut self, at: Snapshot, ended: Option<Move>) {
        let concerned = ended.into_iter().flat_map(|ended| ended.from.into_iter().chain([ended.to.node]));
        self.former_holders.extend(concerned.map(|node| (node, at)));
        for node in Vec::from_iter(self.holders().map(|replica| replica.node)) {
            self.former_holders.remove(&node);
        }
    }

    /// The holders that may be copying a peer, or would have to if the last purge were trimmed now: those that
    /// have not reported since they started, and those that have not saved that purge or a trimmed write.
    pub fn stragglers(&self) -> impl Iterator<Item = NodeId> {
        let needed = self.trimmed.number.max(self.last_purge);
        self.holders().filter(move |it| it.durable < Some(needed)).map(|it| it.node)
    }

    /// Whether the queue has writes whose parts may hold purged documents.
    pub fn has_purged_parts(&self) -> bool {
        self.trimmed.number < self.last_purge
    }

    /// Whether parts that may hold purged documents are kept only so that a straggler can catch up.
    pub fn keeps_purged_parts(&self) -> bool {
        self.has_purged_parts() && self.has_saved_last_purge()
    }

    fn has_saved_last_purge(&self) -> bool {
        self.has_quorum(|replica| replica.durable >= Some(self.last_purge))
    }

    /// Removes the writes that every replica has in its checkpoint.
    ///
    /// A write that only a majority have is kept for the stragglers, as long as the queue is within `keep`.
    /// Writes up to a purge are the exception, and go as soon as a majority have the purge, because their
    /// parts may hold the purged documents. That exception applies only if `hurries_purges`.
    pub(crate) fn trim(&mut self, keep: Backlog, hurries_purges: bool) {
        let has_purged = hurries_purges && self.has_saved_last_purge();
        while let Some(&PendingWrite { link, .. }) = self.pending.front() {
            let holds = |replica: &ReplicaAssignment| replica.durable >= Some(link.number);
            let is_pressing =
                self.pending.backlog().exceeds(keep) || has_purged && link.number <= self.last_purge;
            if !(self.holders().all(holds) || is_pressing && self.has_quorum(holds)) {
                break;
            }
            self.pending.pop_front();
            self.trimmed = link;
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
