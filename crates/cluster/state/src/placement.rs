//! Decides which nodes get the replicas of a shard.

use tideline_model::NodeId;

use crate::{ClusterState, NodeSpec, NodeState};

/// Chooses nodes for replicas. It first keeps a shard's replicas on different machines, then in different
/// zones, and after that spreads the load evenly.
pub(crate) struct Placer<'a> {
    state: &'a ClusterState,
    candidates: Vec<Candidate<'a>>,
}

/// The order in which a new collection's replicas are handed to the nodes. A *lap* gives every node one replica.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PlacementOrder {
    /// Each lap begins one node later than the last. All nodes are then linked by the shards that they share,
    /// so the work of a failed node can be spread over the whole cluster (chained declustering).
    Ring,
    /// Each lap begins at the first node. With three replicas, nine nodes then form three groups that can't
    /// take over each other's work. Only old logs use this order.
    Groups,
}

struct Candidate<'a> {
    node: &'a NodeState,
    /// How many replicas this placer has given the node. They count before `held`, so that each collection is
    /// spread evenly by itself.
    given: usize,
    /// How many replicas the node held before.
    held: usize,
    /// How many replicas it has room for, or `None` if it is silent.
    room: Option<usize>,
}

impl<'a> Placer<'a> {
    pub fn new(state: &'a ClusterState) -> Self {
        let held = state.replicas_by_node();
        let candidate = |node: &'a NodeState| Candidate {
            node,
            given: 0,
            held: held.get(&node.spec.id).copied().unwrap_or(0),
            room: Some(usize::MAX),
        };
        Self {
            state,
            candidates: state.nodes().filter(|node| node.takes_replicas()).map(candidate).collect(),
        }
    }

    /// Makes the placer avoid nodes that are silent, and even more those that have room for no more replicas.
    pub fn within(mut self, room: impl Fn(NodeId) -> Option<usize>) -> Self {
        self.candidates.iter_mut().for_each(|each| each.room = room(each.node.spec.id));
        self
    }

    /// Chooses the best node for one more replica of a shard whose other replicas are on the nodes `beside`.
    fn place(&mut self, beside: &[NodeId]) -> Option<NodeId> {
        let free = self.candidates.iter_mut().filter(|candidate| !beside.contains(&candidate.node.spec.id));
        let rank = |each: &&mut Candidate| {
            let (is_full, is_silent) =
                (each.room.is_some_and(|room| each.given >= room), each.room.is_none());
            (crowding(self.state, each.node.spec.id, beside), is_full, is_silent, each.given, each.held)
        };
        let best = free.min_by_key(rank)?;
        best.given += 1;
        Some(best.node.spec.id)
    }

    /// Chooses the nodes for all replicas of a new shard.
    pub(crate) fn place_shard(&mut self, replicas: u32, order: PlacementOrder) -> Vec<NodeId> {
        let mut chosen = Vec::new();
        for _ in 0..replicas {
            chosen.push(self.place(&chosen).expect("there are at least as many nodes as replicas"));
        }
        let ends_lap = self.candidates.windows(2).all(|pair| pair[0].given == pair[1].given);
        if order == PlacementOrder::Ring && ends_lap && (2..self.candidates.len()).contains(&chosen.len()) {
            self.candidates.rotate_left(1);
        }
        chosen
    }
}

/// How many nodes, or pairs of them, share a machine, and how many share a zone. Less is better.
pub(crate) type Crowding = (usize, usize);

/// Counts how many of `others` are on the same machine as `node`, and how many are in the same zone.
pub(crate) fn crowding(state: &ClusterState, node: NodeId, others: &[NodeId]) -> Crowding {
    let spec = |id: &NodeId| Some(&state.node(*id)?.spec);
    spec(&node).map_or((0, 0), |node| crowding_of(node, others.iter().filter_map(spec)))
}

pub(crate) fn crowding_of<'a>(node: &NodeSpec, others: impl Iterator<Item = &'a NodeSpec>) -> Crowding {
    others.fold((0, 0), |(machine, zone), other| {
        (machine + usize::from(other.machine == node.machine), zone + usize::from(other.zone == node.zone))
    })
}
