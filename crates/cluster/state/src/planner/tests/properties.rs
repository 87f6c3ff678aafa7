//! From any layout, and after any outage, the planner comes to rest with votes and replicas spread and even.

use std::collections::BTreeMap;
use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;

use super::*;
use crate::Size;

/// Adds a node on a machine of its own to each of these zones.
pub fn grow(state: &mut ClusterState, zones: &[u8]) {
    for zone in zones {
        let id = NodeId(state.nodes().len() as u32 + 1);
        add_node(
            state,
            NodeSpec { id, machine: id.to_string(), zone: zone.to_string(), ..NodeSpec::default() },
        );
    }
}

pub fn create(state: &mut ClusterState, shards: u32, mebibytes: u64) {
    let name = format!("c{}", state.position());
    let spec = CollectionSpec { name: name.clone(), shards: Some(shards), ..CollectionSpec::default() };
    apply(state, Command::CreateCollection { spec, seen: Snapshot(0) });
    for shard in &mut state.collection_mut(state.collection(&name).unwrap().id).shards {
        Arc::make_mut(shard).size = Some(Size { disk_bytes: mebibytes << 20, memory_bytes: mebibytes << 16 });
    }
}

pub fn zoned(zones: &[u8], collections: &[(u32, u64)]) -> ClusterState {
    let mut state = ClusterState::default();
    grow(&mut state, zones);
    collections.iter().for_each(|&(shards, mebibytes)| create(&mut state, shards, mebibytes));
    state
}

/// Returns how many moves it took.
pub fn come_to_rest(state: &mut ClusterState, conditions: impl Fn(&ClusterState) -> Conditions) -> usize {
    let mut moves = 0;
    loop {
        let conditions = conditions(state);
        let commands = plan_moves(state, &conditions, at_most(8));
        if commands.is_empty() {
            return moves;
        }
        moves += commands.len();
        assert!(moves < 10 * state.shards().count(), "the moves never end");
        carry_out(state, &conditions, commands);
    }
}

fn outage(state: &ClusterState, zone: &str) -> Conditions {
    conditions(
        state,
        |id| if state.node(id).unwrap().spec.zone == zone { Health::Dead } else { Health::Alive },
    )
}

fn held(state: &ClusterState, node: NodeId) -> u64 {
    state.shards_on(node).map(|(_, shard)| shard.size.unwrap().disk_bytes).sum()
}

/// Whether no zone has two more of the `members` than another zone that has a node to spare.
fn is_spread(state: &ClusterState, members: &[NodeId]) -> bool {
    let zones = spread::nodes_by_zone(state);
    let count = |zone: &Vec<NodeId>| zone.iter().filter(|node| members.contains(node)).count();
    let most = zones.values().map(count).max().unwrap();
    zones.values().all(|zone| count(zone) == zone.len() || count(zone) + 1 >= most)
}

fn collections() -> impl Strategy<Value = Vec<(u32, u64)>> {
    vec((1..20u32, prop_oneof![Just(0), 1..3000u64]), 1..6)
}

proptest! {
    #[test]
    fn replicas_end_up_spread_and_each_collection_even(
        first in vec(0..4u8, 3..10), added in vec(0..4u8, 0..6), collections in collections(),
    ) {
        let mut state = zoned(&first, &collections);
        come_to_rest(&mut state, |state| outage(state, "0"));
        grow(&mut state, &added);
        carry_out(&mut state, &Conditions::default(), Vec::new());
        come_to_rest(&mut state, |_| Conditions::default());
        for (_, shard) in state.shards() {
            prop_assert!(is_spread(&state, &Vec::from_iter(shard.nodes_after_move())));
        }
        for (collection, zone) in state.collections().flat_map(|it| spread::nodes_by_zone(&state).into_values().map(move |zone| (it, zone))) {
            let shares = zone.iter().map(|&node| collection.shards.iter().filter(|it| it.holder(node).is_some()).count());
            prop_assert!(shares.clone().max().unwrap() <= shares.min().unwrap() + 1);
        }
        let losses = zone_losses(&state, &BTreeSet::new(), &BTreeSet::new(), &BTreeSet::new());
        prop_assert_eq!(losses.iter().any(|loss| loss.stopped_shards > 0), losses.len() == 2);
    }

    #[test]
    fn votes_end_up_spread_and_five_from_ten_nodes(zones in vec(0..4u8, 3..16), count in prop_oneof![Just(3), Just(5)]) {
        let state = zoned(&zones, &[]);
        let mut voters = BTreeSet::from_iter((1..=3).map(NodeId));
        for _ in 0..6 {
            let next = plan_voters(&state, |_| Health::Alive, &voters, count);
            prop_assert!(voters.difference(&next).count() <= 1);
            voters = next;
        }
        prop_assert_eq!(&plan_voters(&state, |_| Health::Alive, &voters, count), &voters);
        let sizes = Vec::from_iter(spread::nodes_by_zone(&state).into_values().map(|zone| zone.len()));
        let is_lopsided = sizes.len() == 3 && sizes.iter().filter(|&&size| size == 1).count() == 2;
        prop_assert_eq!(voters.len(), if (zones.len() >= 10 || zones.len() >= 5 && count == 5) && !is_lopsided { 5 } else { 3 });
        let losses = zone_losses(&state, &voters, &BTreeSet::new(), &BTreeSet::new());
        prop_assert!(sizes.len() < 3 || losses.iter().all(|loss| !loss.stops_the_log));
        let seeds = spread_votes(&Vec::from_iter(state.nodes().map(|node| node.spec.clone())), voters.len());
        prop_assert!(is_spread(&state, &Vec::from_iter(seeds)) && is_spread(&state, &Vec::from_iter(voters)));
    }

    #[test]
    fn the_repair_of_a_zone_uses_the_spare_room_and_no_more(collections in collections(), percent in 0..120u64) {
        let mut state = zoned(&[0, 1, 2, 0, 1, 2, 0, 1, 2], &collections);
        let limit = |node: &crate::NodeState| (node.spec.id, held(&state, node.spec.id) * (100 + percent) / 100);
        let limits = BTreeMap::from_iter(state.nodes().map(limit));
        let spare = |state: &ClusterState, node| limits[&node].checked_sub(held(state, node)).expect("it is overfilled");
        come_to_rest(&mut state, |state| {
            let room = |&node| (node, Size { disk_bytes: spare(state, node), memory_bytes: u64::MAX });
            Conditions { spare_room: limits.keys().map(room).collect(), ..outage(state, "0") }
        });
        let dead = outage(&state, "0").absent;
        for (_, shard) in state.shards().filter(|it| it.1.holders().any(|it| dead.contains_key(&it.node))) {
            let mut free = limits.keys().filter(|&node| !dead.contains_key(node) && shard.holder(*node).is_none());
            prop_assert!(free.all(|&node| spare(&state, node) <= shard.size.unwrap().disk_bytes));
        }
    }

    #[test]
    fn collections_of_one_shard_are_balanced_by_their_bytes(sizes in vec(1..1000u64, 60..100)) {
        let mut state = zoned(&[0; 5], &Vec::from_iter(sizes.iter().map(|&size| (1, size))));
        grow(&mut state, &[0; 2]);
        come_to_rest(&mut state, |_| Conditions::default());
        let mean = (3 * sizes.iter().sum::<u64>() / 7) << 20;
        prop_assert!((1..=7).all(|node| held(&state, NodeId(node)).abs_diff(mean) < mean / 5));
    }
}

#[test]
fn a_new_node_gets_its_share_of_the_large_collection_first_and_nothing_moves_twice() {
    let mut state = zoned(&[0; 9], &[&[(9, 0); 50][..], &[(36, 600)], &[(9, 0); 50]].concat());
    grow(&mut state, &[0]);
    let first = plan_moves(&state, &Conditions::default(), at_most(512));
    carry_out(&mut state, &Conditions::default(), first);
    assert_eq!((state.shards_on(NodeId(10)).count(), held(&state, NodeId(10))), (2, 1200 << 20));
    let moves = 2 + come_to_rest(&mut state, |_| Conditions::default());
    assert_eq!(held(&state, NodeId(10)), 6000 << 20);
    assert_eq!(moves, state.shards_on(NodeId(10)).count());
}
