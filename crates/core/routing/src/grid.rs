//! Decides which nodes talk to each other directly.
//!
//! A large cluster is laid out as a square grid, and a node talks only to the nodes in its row and its
//! column. So it has about 2 √N connections, which all its small calls share. It reaches any
//! other node through a relay, which is at one of the two remaining corners of the rectangle that the two nodes span.
//!
//! Each column lies within one zone. A relay is therefore in the zone of one of the two nodes, and the loss of a
//! zone cuts no route between the others.
//!
//! The sender names the relay, and replies retrace the path, so nodes need not agree on the grid.

use std::collections::BTreeMap;

use tideline_model::NodeId;

/// The grid as one node sees it. The default is empty, and means that everything goes direct.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Grid {
    /// The nodes in ascending order, and the cell of each.
    nodes: Vec<NodeId>,
    cells: Vec<Cell>,
    columns: Vec<Vec<NodeId>>,
    my_index: usize,
    /// The nodes of each zone, in ascending order. They are known even if everything goes direct.
    zones: Vec<Vec<NodeId>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Cell {
    row: usize,
    column: usize,
}

impl Grid {
    /// Lays out `nodes`, which must be in ascending order and come with their zones. A cluster of no more than
    /// `direct_nodes` gets an empty grid.
    pub fn new(me: NodeId, nodes: &[(NodeId, &str)], direct_nodes: usize) -> Self {
        let mut zones = BTreeMap::<&str, Vec<NodeId>>::new();
        nodes.iter().for_each(|&(node, zone)| zones.entry(zone).or_default().push(node));
        let zones = Vec::from_iter(zones.into_values());
        match nodes.binary_search_by_key(&me, |&(node, _)| node) {
            Ok(my_index) if nodes.len() > direct_nodes => Self { my_index, ..Self::of_zones(zones) },
            _ => Self { zones, ..Self::default() },
        }
    }

    /// Gives each zone its share of the columns, which its nodes fill row by row.
    fn of_zones(zones: Vec<Vec<NodeId>>) -> Self {
        let nodes: usize = zones.iter().map(Vec::len).sum();
        let side = (nodes - 1).isqrt() + 1;
        let (mut grid, mut cells) = (Self::default(), BTreeMap::new());
        // If there are more zones than columns, several share theirs.
        for block in zones.chunks(zones.len().div_ceil(side)).map(<[_]>::concat) {
            let (first, width) = (grid.columns.len(), (side * block.len()).div_ceil(nodes));
            grid.columns.resize(first + width, Vec::new());
            for (index, &node) in block.iter().enumerate() {
                let cell = Cell { row: index / width, column: first + index % width };
                grid.columns[cell.column].push(node);
                cells.insert(node, cell);
            }
        }
        (grid.nodes, grid.cells) = cells.into_iter().unzip();
        Self { zones, ..grid }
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

    /// The relays through which `node` can be reached: first the one in this node's row, and then the one in
    /// its column. A neighbour needs none.
    pub fn relays_to(&self, node: NodeId) -> impl Iterator<Item = NodeId> + Clone {
        let ends = self.cell_of(node).map(|its| (self.cells[self.my_index], its));
        let far = ends.filter(|(mine, its)| mine.row != its.row && mine.column != its.column);
        let corners =
            far.into_iter().flat_map(|(mine, its)| [(mine.row, its.column), (its.row, mine.column)]);
        // Columns differ in height, so one of the corners may not exist.
        corners.filter_map(|(row, column)| self.columns[column].get(row).copied())
    }

    /// Whether the cluster has several zones, and one of them holds all these nodes.
    pub fn are_in_one_zone(&self, nodes: impl Iterator<Item = NodeId> + Clone) -> bool {
        let holds_all = |zone: &Vec<NodeId>| nodes.clone().all(|node| zone.binary_search(&node).is_ok());
        self.zones.len() > 1 && self.zones.iter().any(holds_all)
    }

    fn cell_of(&self, node: NodeId) -> Option<Cell> {
        self.nodes.binary_search(&node).ok().map(|index| self.cells[index])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn no_route_needs_a_third_zone_however_the_nodes_are_listed() {
        let listings: [fn(u32) -> u32; 4] =
            [|node| node % 3, |node| node / 134, |node| node.min(2), |node| (node * node % 7) % 3];
        for zone_of in listings {
            let nodes =
                Vec::from_iter((0..400).map(|it| (NodeId(it), ["a", "b", "c"][zone_of(it) as usize])));
            for me in 0..400 {
                let grid = Grid::new(NodeId(me), &nodes, 32);
                assert!(grid.neighbours().count() <= 40);
                for node in 0..400 {
                    let ends = [me, node].map(zone_of);
                    assert!(grid.relays_to(NodeId(node)).all(|relay| ends.contains(&zone_of(relay.0))));
                }
            }
        }
    }

    #[test]
    fn many_small_zones_need_few_more_links_than_one() {
        for zones in [20, 21, 41, 400] {
            let names = Vec::from_iter((0..400).map(|node| (node % zones).to_string()));
            let nodes = Vec::from_iter((0..).map(NodeId).zip(names.iter().map(String::as_str)));
            assert!(Grid::new(NodeId(0), &nodes, 32).neighbours().count() <= 45, "{zones} zones");
        }
    }

    #[test]
    fn links_grow_with_the_root_of_the_cluster_whatever_its_size() {
        for (nodes, most) in [(32, 31), (33, 10), (100, 18), (101, 19), (400, 38), (1000, 62)] {
            let mut links = vec![BTreeSet::new(); nodes as usize];
            let all = Vec::from_iter((0..nodes).map(|node| (NodeId(node), "")));
            let grid_of = |me| Grid::new(NodeId(me), &all, 32);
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
