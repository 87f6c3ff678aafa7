//! Which nodes share the shards of a collection.
//!
//! A node can hand a scan only to a *peer*, a node that has the same shard. With more peers, each takes less of a slow
//! node's work. But two peers that fail together stop a shard's writes, so a node should have no more than it needs.

use std::collections::BTreeMap;

use tideline_model::NodeId;

use crate::Collection;

/// So many shards for each node, with three replicas, give it [`ENOUGH_PEERS`]. More of either gain nothing:
/// see journal/scattered-shards.md.
pub(crate) const SHARDS_PER_NODE: u32 = 4;
pub(crate) const ENOUGH_PEERS: usize = 24;

/// For each node, how many shards it shares with each of its peers.
#[derive(Default)]
pub(crate) struct Peers(BTreeMap<NodeId, BTreeMap<NodeId, u32>>);

impl Peers {
    /// The peers as they will be once the collection's moves, and its split, have ended.
    pub fn of(collection: &Collection) -> Self {
        let mut peers = Self::default();
        let shards = match collection.splitting_into() {
            Some(_) => Vec::from_iter(collection.children()),
            None => Vec::from_iter(collection.shards_with_refs()),
        };
        for (_, shard) in shards {
            let nodes = Vec::from_iter(shard.nodes_after_move());
            (0..nodes.len()).for_each(|place| peers.join(nodes[place], &nodes[..place]));
        }
        peers
    }

    /// Gives `node` a replica of a shard whose others are on the nodes `beside`.
    pub fn join(&mut self, node: NodeId, beside: &[NodeId]) {
        for (one, other) in pairs(node, beside) {
            *self.0.entry(one).or_default().entry(other).or_default() += 1;
        }
    }

    pub fn leave(&mut self, node: NodeId, beside: &[NodeId]) {
        for (one, other) in pairs(node, beside) {
            let peers = self.0.entry(one).or_default();
            if let Some(shared @ 2..) = peers.remove(&other) {
                peers.insert(other, shared - 1);
            }
        }
    }

    pub fn count(&self, node: NodeId) -> usize {
        self.0.get(&node).map_or(0, BTreeMap::len)
    }

    pub fn shared(&self, node: NodeId, other: NodeId) -> u32 {
        self.0.get(&node).and_then(|peers| peers.get(&other)).copied().unwrap_or(0)
    }

    /// How badly `node` would suit the nodes `beside`. One that lacks peers wants a stranger, or else the peer with which
    /// it shares least. One that has enough wants any of those.
    pub fn misfit(&self, node: NodeId, beside: &[NodeId]) -> u32 {
        let misfit = |&other: &NodeId| match self.shared(other, node) {
            shared if self.count(other) < ENOUGH_PEERS => shared,
            shared => u32::from(shared == 0),
        };
        beside.iter().map(misfit).sum()
    }
}

/// The node with each of the others, both ways round.
fn pairs(node: NodeId, others: &[NodeId]) -> impl Iterator<Item = (NodeId, NodeId)> {
    others.iter().flat_map(move |&other| [(node, other), (other, node)])
}
