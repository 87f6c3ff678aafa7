//! Picks the few nodes that coordinate the searches of a large cluster. If every node did, a link would carry too few
//! frames for two to share a packet.
//!
//! Any node can coordinate any search, so nodes need not agree on this.

use std::collections::BTreeMap;

use tideline_model::NodeId;
use tideline_state::NodeSpec;

const NODES_PER_COORDINATOR: usize = 50;
const FEWEST_COORDINATORS: usize = 3;

/// All of the `live` nodes that hold no replicas, and others if those are too few for a cluster of so many `nodes`.
/// The others come from each zone in turn, and are its last, since the voters are usually the first.
pub(crate) fn pick<'a>(live: impl Iterator<Item = &'a NodeSpec>, nodes: usize) -> Vec<NodeId> {
    let wanted = nodes.div_ceil(NODES_PER_COORDINATOR).max(FEWEST_COORDINATORS);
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
        pick(Vec::from_iter((0..nodes).map(spec)).iter(), nodes as usize).iter().map(|it| it.0).collect()
    }

    #[test]
    fn nodes_without_replicas_come_first_and_then_each_zone_in_turn() {
        assert_eq!(picked(90, 0), [29, 59, 89]);
        assert_eq!(picked(90, 5), [0, 1, 2, 3, 4]);
        assert_eq!(picked(399, 3), [0, 1, 2, 132, 265, 398, 131, 264]);
    }
}
