//! Who talks to whom. A large cluster is laid out as a square grid, and a node talks only to its row
//! and its column. So it has about 2 √N links, which all of its searches and small calls share.
//!
//! Any other node is reached through a relay, at one of the two corners of the rectangle between
//! them. The sender names the relay and replies retrace the path, so nodes need not agree on the grid.

use tideline_model::NodeId;

/// As one node sees it. By default there is none, and everything goes direct.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Grid {
    /// Row by row, ascending.
    nodes: Vec<NodeId>,
    width: usize,
    my_index: usize,
}

impl Grid {
    /// `nodes` ascend. A cluster of no more than `direct_nodes` gets no grid.
    pub fn new(me: NodeId, nodes: Vec<NodeId>, direct_nodes: usize) -> Self {
        match nodes.binary_search(&me) {
            Ok(my_index) if nodes.len() > direct_nodes => {
                Self { width: (nodes.len() - 1).isqrt() + 1, nodes, my_index }
            }
            _ => Self::default(),
        }
    }

    /// Empty if there is no grid.
    pub fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    /// The others in this node's row and column.
    pub fn neighbours(&self) -> impl Iterator<Item = NodeId> {
        let (before, after) = self.nodes.split_at(self.my_index);
        let others = after.iter().skip(1).chain(before).copied();
        others.filter(|&node| self.relays_to(node).next().is_none())
    }

    /// Along this node's row and then down a column, and the other way round. A neighbour needs none.
    pub fn relays_to(&self, node: NodeId) -> impl Iterator<Item = NodeId> + Clone {
        let cell = |index: usize| (index / self.width, index % self.width);
        let ends = self.nodes.binary_search(&node).ok().map(|index| (cell(self.my_index), cell(index)));
        let far = ends.filter(|(mine, its)| mine.0 != its.0 && mine.1 != its.1);
        let corners = far.into_iter().flat_map(|(mine, its)| [(mine.0, its.1), (its.0, mine.1)]);
        // The last row may be short of a corner.
        corners.filter_map(|(row, column)| self.nodes.get(row * self.width + column).copied())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn links_grow_with_the_root_of_the_cluster_whatever_its_size() {
        for (nodes, most) in [(32, 31), (33, 10), (100, 18), (101, 19), (400, 38), (1000, 62)] {
            let mut links = vec![BTreeSet::new(); nodes as usize];
            let grid_of = |me| Grid::new(NodeId(me), (0..nodes).map(NodeId).collect(), 32);
            for me in 0..nodes {
                let grid = grid_of(me);
                for node in (0..nodes).filter(|&node| node != me) {
                    let relay = grid.relays_to(NodeId(node)).next().map_or(node, |relay| relay.0);
                    for (from, to) in [(me, relay), (relay, node)].into_iter().filter(|it| it.0 != it.1) {
                        links[from as usize].insert(to);
                        links[to as usize].insert(from);
                    }
                }
            }
            assert_eq!(links.iter().map(BTreeSet::len).max(), Some(most), "{nodes} nodes");
            for (me, used) in (0..).zip(links).filter(|_| nodes > 32) {
                assert_eq!(BTreeSet::from_iter(grid_of(me).neighbours().map(|node| node.0)), used);
            }
        }
    }
}
