//! Picks the few nodes that coordinate the searches of a large cluster. If every node did, a link would carry too few
//! frames for two to share a packet.
//!
//! Any node can coordinate any search, so nodes need not agree on this.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tideline_model::NodeId;
use tideline_state::NodeSpec;

const NODES_PER_COORDINATOR: usize = 50;
const FEWEST_COORDINATORS: usize = 3;
/// With so many searches waiting on it a coordinator's ticks are full. More would only queue for its cores.
const SEARCHES_PER_COORDINATOR: usize = 16;
/// At most one node in this many coordinates, or an overload would end the sharing of packets just when it is needed.
const FEWEST_NODES_PER_COORDINATOR: usize = 4;

/// Counts the searches that this node coordinates, and estimates how many wait on all coordinators together.
#[derive(Default)]
pub(crate) struct Traffic {
    /// Each search here holds a clone.
    here: Arc<()>,
    everywhere: Mutex<usize>,
}

impl Traffic {
    /// Counts a search until the first result is dropped. The second is how many are under way here.
    pub fn begin_search(&self) -> (Arc<()>, usize) {
        (self.here.clone(), Arc::strong_count(&self.here) - 1)
    }

    /// Takes the number of searches that waited on one of so many coordinators, and not on shards.
    pub fn note(&self, searches: usize, coordinators: usize) {
        let mut everywhere = self.everywhere.lock();
        *everywhere = everywhere.midpoint(searches.saturating_mul(coordinators));
    }

    /// How many of a cluster's `nodes` should coordinate.
    pub fn coordinators_wanted(&self, nodes: usize) -> usize {
        let for_traffic = self.everywhere.lock().div_ceil(SEARCHES_PER_COORDINATOR);
        for_traffic.max(nodes.div_ceil(NODES_PER_COORDINATOR)).clamp(FEWEST_COORDINATORS, most(nodes))
    }
}

/// The most that any traffic makes [`Traffic::coordinators_wanted`].
pub(crate) fn most(nodes: usize) -> usize {
    (nodes / FEWEST_NODES_PER_COORDINATOR).max(FEWEST_COORDINATORS)
}

/// All of the `live` nodes that hold no replicas, and others if those are fewer than are `wanted`.
/// The others come from each zone in turn, and are its last, since the voters are usually the first.
pub(crate) fn pick<'a>(live: impl Iterator<Item = &'a NodeSpec>, wanted: usize) -> Vec<NodeId> {
    let (mut picked, mut zones) = (Vec::new(), BTreeMap::<&str, Vec<NodeId>>::new());
    for node in live {
        if node.may_hold_replicas() { zones.entry(&node.zone).or_default() } else { &mut picked }
            .push(node.id);
    }
    while picked.len() < wanted && zones.values().any(|zone| !zone.is_empty()) {
        picked.extend(zones.values_mut().filter_map(Vec::pop).take(wanted - picked.len()));
    }
    picked
}

#[cfg(test)]
mod tests {
    use super::*;

    fn picked(nodes: u32, without_replicas: u32) -> Vec<u32> {
        let zone = |id| {
            if id < without_replicas {
                "no-replicas"
            } else {
                ["a", "b", "c"][id as usize * 3 / nodes as usize]
            }
        };
        let spec = |id| NodeSpec { id: NodeId(id), zone: zone(id).into(), ..NodeSpec::default() };
        let wanted = Traffic::default().coordinators_wanted(nodes as usize);
        pick(Vec::from_iter((0..nodes).map(spec)).iter(), wanted).iter().map(|it| it.0).collect()
    }

    #[test]
    fn more_nodes_coordinate_while_many_searches_wait_on_them() {
        let traffic = Traffic::default();
        let settled = |searches: usize| {
            for _ in 0..20 {
                let coordinators = traffic.coordinators_wanted(100);
                traffic.note(searches.div_ceil(coordinators), coordinators);
            }
            traffic.coordinators_wanted(100)
        };
        assert_eq!([30, 150, 9000, 10].map(settled), [3, 10, 25, 3]);
    }

    #[test]
    fn nodes_without_replicas_come_first_and_then_each_zone_in_turn() {
        assert_eq!(picked(90, 0), [29, 59, 89]);
        assert_eq!(picked(90, 5), [0, 1, 2, 3, 4]);
        assert_eq!(picked(399, 3), [0, 1, 2, 132, 265, 398, 131, 264]);
    }
}
