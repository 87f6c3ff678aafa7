//! One round of planning moves: what it knows of the nodes, and how it begins a move.

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};

use tideline_model::{CollectionId, NodeId, Snapshot};

use super::absences::Absence;
use super::loads::Loads;
use super::slots::{MoveLimit, Rank, Slots};
use crate::peers::Peers;
use crate::{ClusterState, Command, NodeSpec, ShardRef, ShardRole, ShardState, Size};

/// A round begins no more moves than this, so that its commands hold up no client's for long.
const MOVES_IN_A_ROUND: usize = 1024;

/// What the leader has heard, beyond the cluster state.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Conditions {
    pub absent: BTreeMap<NodeId, Absence>,
    /// The nodes that have said that they have no room for a shard, each with that shard.
    pub without_room: BTreeSet<(NodeId, ShardRef)>,
    /// How much more each node can take while writes keep their room. One that has not said is taken to have enough.
    pub spare_room: BTreeMap<NodeId, Size>,
    pub workloads: crate::Workloads,
}

/// It counts each planned move at once, so that the next is planned on top of it.
pub(super) struct Round<'a> {
    pub state: &'a ClusterState,
    pub conditions: &'a Conditions,
    /// The live nodes that may be given replicas.
    pub takers: Vec<&'a NodeSpec>,
    pub loads: Loads,
    /// Those of each collection that a move has been considered for.
    peers: RefCell<BTreeMap<CollectionId, Peers>>,
    pub receiving: Slots,
    sending: Slots,
    /// The spare room that will be left when all moves have ended.
    room: BTreeMap<NodeId, Size>,
    planned: BTreeSet<ShardRef>,
    pub commands: Vec<Command>,
}

impl<'a> Round<'a> {
    pub fn new(state: &'a ClusterState, conditions: &'a Conditions, limit: MoveLimit) -> Self {
        let takers = state.nodes().filter(|node| node.takes_replicas()).map(|node| &node.spec);
        let mut room = conditions.spare_room.clone();
        state.set_room_aside_for_splits(&mut room);
        room.extend(conditions.without_room.iter().map(|&(node, _)| (node, Size::default())));
        Self {
            state,
            conditions,
            takers: takers.filter(|node| !conditions.absent.contains_key(&node.id)).collect(),
            loads: Loads::new(state),
            peers: RefCell::default(),
            receiving: Slots::new(limit),
            sending: Slots::new(limit),
            room,
            planned: BTreeSet::new(),
            commands: Vec::new(),
        }
    }

    pub fn peers(&self, id: CollectionId) -> RefMut<'_, Peers> {
        let count = || Peers::of(&self.state.collections[&id]);
        RefMut::map(self.peers.borrow_mut(), |peers| peers.entry(id).or_insert_with(count))
    }

    /// How well the node would suit a replica whose others are `beside`, if all else is equal. Less is better.
    pub fn preference(&self, collection: CollectionId, to: NodeId, beside: &[NodeId]) -> (usize, u32, u64) {
        let (replicas, bytes) = self.loads.of(collection, to);
        (replicas, self.peers(collection).misfit(to, beside), bytes)
    }

    pub fn is_alive(&self, node: NodeId) -> bool {
        !self.conditions.absent.contains_key(&node)
    }

    /// Whether this shard has waited long enough for the node.
    pub fn is_dead(&self, shard: &ShardState, node: NodeId) -> bool {
        let absence = |node| self.conditions.absent.get(&node).copied();
        match absence(node) {
            None | Some(Absence::Brief) => false,
            Some(Absence::Final) if self.state.repair_pause().is_none() => true,
            Some(_) => !shard.has_quorum(|replica| absence(replica.node) < Some(Absence::Lasting)),
        }
    }

    /// Whether the node is dead, or is silent and has been drained, as an operator does with one that won't return.
    pub fn is_gone(&self, shard: &ShardState, node: NodeId) -> bool {
        self.is_dead(shard, node) || !self.is_alive(node) && self.state.is_leaving(node)
    }

    pub fn is_healthy(&self, shard: &ShardState) -> bool {
        shard.replicas.iter().all(|replica| self.is_alive(replica.node))
    }

    pub fn has_room(&self, node: NodeId, shard: &ShardState) -> bool {
        self.room.get(&node).is_none_or(|&room| shard.size.unwrap_or_default().is_below(room))
    }

    pub fn rank(&self, shard: &ShardState) -> Rank {
        let live = shard.replicas.iter().filter(|replica| self.is_alive(replica.node));
        let reports = live.filter_map(|replica| replica.durable);
        // Any half of the replicas has each queued write. Fewer must show it, as they do with their next checkpoint.
        let has_half = 2 * reports.clone().count() >= shard.replicas.len();
        let needed = if has_half { shard.trimmed.number } else { shard.last_write() };
        match shard.replicas.iter().filter(|replica| self.is_gone(shard, replica.node)).count() {
            _ if shard.last_write() > Snapshot(0) && reports.max() < Some(needed) => Rank::Doubtful,
            0 => Rank::Ordinary,
            gone if 2 * gone < shard.replicas.len() => Rank::Repair,
            _ => Rank::Urgent,
        }
    }

    /// The least busy of the live replicas, which a new one could copy.
    pub fn source(&self, shard: &ShardState) -> Option<NodeId> {
        let (rank, nodes) = (self.rank(shard), shard.replicas.iter().map(|replica| replica.node));
        nodes.filter(|&node| self.is_alive(node)).min_by_key(|&node| self.sending.taken(node, rank))
    }

    /// Whether a move of the shard could begin now, if a node were found to take it.
    pub fn can_move(&self, shard_ref: ShardRef, shard: &ShardState) -> bool {
        shard.moving.is_none()
            && shard.role != ShardRole::Outgoing
            && self.commands.len() < MOVES_IN_A_ROUND
            && !self.planned.contains(&shard_ref)
            && self.source(shard).is_some_and(|source| self.sending.is_free(source, self.rank(shard)))
    }

    pub fn has_planned_for(&self, collection: CollectionId) -> bool {
        self.planned.iter().any(|shard_ref| shard_ref.collection == collection)
    }

    /// Keeps lesser moves from taking a shard whose target is busy.
    pub fn put_off(&mut self, shard_ref: ShardRef) {
        self.planned.insert(shard_ref);
    }

    /// Plans a move, or an additional replica if none leaves.
    pub fn begin(&mut self, shard_ref: ShardRef, shard: &ShardState, from: Option<NodeId>, to: NodeId) {
        assert!(self.planned.insert(shard_ref), "a shard has one move at a time");
        assert!(shard.holder(to).is_none(), "a node has one replica of a shard");
        self.loads.shift(shard_ref.collection, from, to);
        let beside = replicas_besides(shard, from);
        from.into_iter().for_each(|from| self.peers(shard_ref.collection).leave(from, &beside));
        self.peers(shard_ref.collection).join(to, &beside);
        self.count_copy(shard, to);
        let placed_at = shard.placed_at;
        self.commands.push(match from {
            Some(from) => Command::MoveReplica { shard: shard_ref, placed_at, from, to },
            None => Command::AddReplica { shard: shard_ref, placed_at, to },
        });
    }

    /// Takes the slots and the room for a copy of the shard, unless there is nothing to copy from.
    pub fn count_copy(&mut self, shard: &ShardState, to: NodeId) {
        let Some(source) = self.source(shard) else { return };
        let (rank, size) = (self.rank(shard), shard.size.unwrap_or_default());
        self.sending.take(source, rank, size.disk_bytes);
        self.receiving.take(to, rank, size.disk_bytes);
        self.room.entry(to).and_modify(|room| *room = room.saturating_sub(size));
    }
}

pub(super) fn replicas_besides(shard: &ShardState, node: Option<NodeId>) -> Vec<NodeId> {
    shard.replicas.iter().map(|replica| replica.node).filter(|&id| Some(id) != node).collect()
}
