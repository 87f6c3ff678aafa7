//! Decides which nodes talk to each other directly.
//!
//! A large cluster is laid out as a square grid, and a node talks only to the nodes in its row and its
//! column. So it has about 2 √N connections, which all its searches and small calls share. It reaches any
//! other node through a relay, which is at one of the two remaining corners of the rectangle that the two nodes span.
//!
//! The sender names the relay, and replies retrace the path, so nodes need not agree on the grid.

use tideline_model::NodeId;

/// The grid as one node sees it. The default is empty, and means that everything goes direct.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Grid {
    /// The nodes in ascending order, which fill the grid row by row.
    nodes: Vec<NodeId>,
    width: usize,
    my_index: usize,
}

impl Grid {
    /// Lays out `nodes`, which must be in ascending order. A cluster of no more than `direct_nodes` gets an empty grid.
    pub fn new(me: NodeId, nodes: Vec<NodeId>, direct_nodes: usize) -> Self {
        match nodes.binary_search(&me) {
            Ok(my_index) if nodes.len() > direct_nodes => {
                Self { width: (nodes.len() - 1).isqrt() + 1, nodes, my_index }
            }
            _ => Self::default(),
        }
    }

    /// The nodes on the grid. There are none if everything goes direct.
    pub fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    /// The other nodes in this node's row and column.
    pub fn neighbours(&self) -> impl Iterator<Item = NodeId> {
        let (before, after) = self.nodes.split_at(self.my_index);
        let others = after.iter().skip(1).chain(before).copied();
        others.filter(|&node| self.relays_to(node).next().is_none())
    }

    /// The *hubs*: one relay for each column, which all nodes agree on. A hub's links to its column can carry the
    /// searches of the whole cluster, where another relay's carry only those of its row. They are the last
    /// whole row, since the voters are usually in the first.
    pub fn hubs(&self) -> &[NodeId] {
        self.nodes.chunks_exact(self.width.max(1)).next_back().unwrap_or_default()
    }

    pub fn hub_of(&self, node: NodeId) -> Option<NodeId> {
        self.nodes.binary_search(&node).ok().map(|index| self.hubs()[index % self.width])
    }

    /// The relays through which `node` can be reached: first the one in this node's row, and then the one in
    /// its column. A neighbour needs none.
    pub fn relays_to(&self, node: NodeId) -> impl Iterator<Item = NodeId> + Clone {
        let cell = |index: usize| (index / self.width, index % self.width);
        let ends = self.nodes.binary_search(&node).ok().map(|index| (cell(self.my_index), cell(index)));
        let far = ends.filter(|(mine, its)| mine.0 != its.0 && mine.1 != its.1);
        let corners = far.into_iter().flat_map(|(mine, its)| [(mine.0, its.1), (its.0, mine.1)]);
        // The last row may be incomplete, so one of the corners may not exist.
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
