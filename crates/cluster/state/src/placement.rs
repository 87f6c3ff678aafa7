use tideline_model::NodeId;

use crate::{ClusterState, NodeState};

/// Chooses nodes for replicas: apart first, by machine and then by zone, and evenly after that.
pub struct Placer<'a> {
    state: &'a ClusterState,
    candidates: Vec<Candidate<'a>>,
}

/// How a new collection's replicas are dealt round the nodes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PlacementOrder {
    /// Each lap begins one node later, so the nodes are linked by shards, and can pass work along.
    Ring,
    /// Each lap begins at the first node. Nine nodes become three groups that can't help each other.
    Groups,
}

struct Candidate<'a> {
    node: &'a NodeState,
    /// Replicas that this placer gave it. They count first, so a collection is even by itself.
    given: usize,
    held: usize,
}

impl<'a> Placer<'a> {
    pub fn new(state: &'a ClusterState) -> Self {
        let held = state.replicas_by_node();
        let candidate = |node: &'a NodeState| Candidate {
            node,
            given: 0,
            held: held.get(&node.spec.id).copied().unwrap_or(0),
        };
        Self {
            state,
            candidates: state.nodes().filter(|node| node.takes_replicas()).map(candidate).collect(),
        }
    }

    /// The best `usable` node that takes replicas, for one more replica of a shard that is on `beside`.
    pub fn place(&mut self, beside: &[NodeId], usable: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let is_free = |id| !beside.contains(&id) && usable(id);
        let free = self.candidates.iter_mut().filter(|candidate| is_free(candidate.node.spec.id));
        let rank =
            |each: &&mut Candidate| (crowding(self.state, each.node.spec.id, beside), each.given, each.held);
        let best = free.min_by_key(rank)?;
        best.given += 1;
        Some(best.node.spec.id)
    }

    pub(crate) fn place_shard(&mut self, replicas: u32, order: PlacementOrder) -> Vec<NodeId> {
        let mut chosen = Vec::new();
        for _ in 0..replicas {
            chosen.push(self.place(&chosen, |_| true).expect("there are at least as many nodes as replicas"));
        }
        let ends_lap = self.candidates.windows(2).all(|pair| pair[0].given == pair[1].given);
        if order == PlacementOrder::Ring && ends_lap && (2..self.candidates.len()).contains(&chosen.len()) {
            self.candidates.rotate_left(1);
        }
        chosen
    }
}

/// How many of `others` share a machine with `node`, and how many a zone.
pub(crate) fn crowding(state: &ClusterState, node: NodeId, others: &[NodeId]) -> (usize, usize) {
    let Some(NodeState { spec, .. }) = state.node(node) else { return (0, 0) };
    others.iter().filter_map(|&id| state.node(id)).fold((0, 0), |(machine, zone), other| {
        (
            machine + usize::from(other.spec.machine == spec.machine),
            zone + usize::from(other.spec.zone == spec.zone),
        )
    })
}
