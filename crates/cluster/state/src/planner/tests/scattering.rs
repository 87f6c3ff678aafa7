//! From version 7 on, a node shares each large collection with many others, however it came by its replicas.

use tideline_model::Version;

use super::properties::{come_to_rest, create, grow, zoned};
use super::*;
use crate::peers::Peers;
use crate::{Collection, SplitStep};

fn three_zones(nodes: usize) -> Vec<u8> {
    (0..3).cycle().take(nodes).collect()
}

fn scattered(nodes: usize, shards: u32) -> ClusterState {
    let mut state = ClusterState { version: Version::V7, ..zoned(&three_zones(nodes), &[]) };
    create(&mut state, shards, 100);
    state
}

fn only(state: &ClusterState) -> &Collection {
    state.collections().next().unwrap()
}

/// The least and the mean number of peers of the nodes that have replicas. It also checks the zones and the shares.
fn peers(state: &ClusterState) -> (usize, usize) {
    let zone = |node| &state.node(node).unwrap().spec.zone;
    for (_, shard) in state.shards() {
        assert_eq!(BTreeSet::from_iter(shard.nodes_after_move().map(zone)).len(), 3);
    }
    let (held, peers) = (state.replicas_by_node(), Peers::of(only(state)));
    assert!(held.iter().all(|(&a, own)| held.iter().all(|(&b, its)| zone(a) != zone(b) || *own <= its + 1)));
    let counts = held.keys().map(|&node| peers.count(node));
    (counts.clone().min().unwrap(), counts.sum::<usize>() / held.len())
}

#[test]
fn a_node_gets_two_peers_for_each_replica_up_to_about_24() {
    for (nodes, shards, least, most) in [
        (9, 9, 4, 6),
        (9, 36, 6, 6),
        (400, 400, 4, 6),
        (400, 1600, 20, 24),
        (99, 4096, 20, 24),
        (100, 4096, 20, 45),
    ] {
        let state = scattered(nodes, shards);
        let (fewest, mean) = peers(&state);
        assert!(least <= fewest && mean <= most, "{shards} shards on {nodes} nodes: {fewest}, {mean}");
        assert_eq!(plan_moves(&state, &Conditions::default(), at_most(8)), []);
    }
}

#[test]
fn from_version_8_a_third_of_the_nodes_of_one_zone_hold_every_shard() {
    for (nodes, shards, least_peers) in [(6, 24, 4), (9, 32, 6), (30, 120, 12), (99, 396, 20)] {
        let placed = |version| {
            let mut state = ClusterState { version, ..zoned(&vec![0; nodes], &[]) };
            create(&mut state, shards, 100);
            state
        };
        let is_banded = |state: &ClusterState| {
            state
                .shards()
                .all(|(_, it)| BTreeSet::from_iter(it.nodes_after_move().map(|it| it.0 % 3)).len() == 3)
        };
        let state = placed(Version::V8);
        assert!(is_banded(&state) && !is_banded(&placed(Version::V7)), "{nodes} nodes");
        assert!(state.nodes().all(|node| Peers::of(only(&state)).count(node.spec.id) >= least_peers));
        assert_eq!(plan_moves(&state, &Conditions::default(), at_most(8)), []);
    }
}

#[test]
fn a_cluster_that_grows_or_repairs_itself_stays_scattered() {
    let mut state = scattered(3, 240);
    grow(&mut state, &three_zones(57));
    come_to_rest(&mut state, |_| Conditions::default());
    assert!(peers(&state).0 >= 16, "{:?}", peers(&state));
    let dead = [1, 2, 4, 5, 7, 8, 10, 11];
    come_to_rest(&mut state, |state| conditions(state, with(Health::Dead, &dead)));
    assert!(peers(&state).0 >= 16, "{:?}", peers(&state));
}

#[test]
fn a_collection_leaves_the_ring_only_on_request_and_each_shard_moves_once_at_most() {
    let mut state = ClusterState { version: Version::V7, ..zoned(&three_zones(90), &[(360, 100)]) };
    assert_eq!(come_to_rest(&mut state, |_| Conditions::default()), 0);
    let on_the_ring = peers(&state).1;
    let (collection, seen) = (only(&state).id, state.position());
    apply(
        &mut state,
        Command::Split(SplitStep::Arrange { collection, seen, is_automatic: false, scatters: true }),
    );
    assert!(come_to_rest(&mut state, |_| Conditions::default()) <= 360);
    assert!(
        on_the_ring == 4 && peers(&state).0 >= 12 && peers(&state).1 >= 17,
        "{on_the_ring}, {:?}",
        peers(&state)
    );
}

#[test]
fn a_split_scatters_the_new_shards() {
    let mut state = ClusterState { version: Version::V5, ..zoned(&three_zones(90), &[(90, 100)]) };
    state.version = Version::V7;
    state.give_missing_uids();
    let step = state.plan_split(only(&state), 360, Default::default()).unwrap();
    apply(&mut state, Command::Split(step));
    assert!(state.nodes().all(|node| Peers::of(only(&state)).count(node.spec.id) >= 20));
}

#[test]
fn small_collections_get_one_shard_on_the_emptiest_nodes_and_grow_to_four_for_each_node() {
    let mut state = ClusterState { version: Version::V7, ..zoned(&three_zones(9), &[]) };
    for name in 10..44 {
        let spec = CollectionSpec { name: name.to_string(), ..CollectionSpec::default() };
        apply(&mut state, Command::CreateCollection { spec, seen: Snapshot(0) });
    }
    let counts = Vec::from_iter(state.collections().map(|it| it.shard_count()));
    assert_eq!(counts, [&[9; 4][..], &[1; 30]].concat());
    assert!(state.replicas_by_node().values().all(|&held| held == 22));
    let grown = |shards: usize, disk_bytes, is_automatic| {
        let size = Some(crate::Size { disk_bytes, memory_bytes: 0 });
        let shard = ShardState { size, ..ShardState::clone(&only(&state).shards[0]) };
        let collection =
            Collection { shards: vec![shard.into(); shards], is_automatic, ..only(&state).clone() };
        state.shards_to_grow_to(&collection, 1000)
    };
    assert_eq!(
        [1, 4, 9, 16, 32, 36].map(|it| grown(it, 1001, true)),
        [Some(4), Some(16), Some(36), Some(32), None, None]
    );
    assert_eq!([grown(1, 1000, true), grown(1, 1001, false)], [None; 2]);
}

#[test]
fn whoever_cancels_a_split_or_gives_a_number_ends_the_growth_and_voids_what_is_on_its_way() {
    let mut state = ClusterState { version: Version::V7, ..zoned(&three_zones(3), &[]) };
    let spec = CollectionSpec { name: "cases".into(), ..CollectionSpec::default() };
    apply(&mut state, Command::CreateCollection { spec, seen: Snapshot(0) });
    let collection = only(&state).id;
    let begin =
        |state: &ClusterState| Command::Split(state.plan_split(only(state), 8, Default::default()).unwrap());
    let cancel =
        |state: &ClusterState| Command::Split(SplitStep::Cancel { collection, seen: state.position() });
    let is_automatic_after = |steps: &[&dyn Fn(&ClusterState) -> Command]| {
        let mut state = state.clone();
        for step in steps {
            let command = step(&state);
            apply(&mut state, command);
        }
        only(&state).is_automatic
    };
    assert!(is_automatic_after(&[&cancel, &begin]) && !is_automatic_after(&[&begin, &cancel]));
    let (late, seen) = (begin(&state), state.position());
    apply(
        &mut state,
        Command::Split(SplitStep::Arrange { collection, seen, is_automatic: false, scatters: false }),
    );
    assert_eq!(state.apply(Snapshot(1000), &late), Err(crate::Refusal::Outdated));
    assert!(!only(&state).is_automatic);
}

/// Two matters of one shard share the nodes 1 to 3, which take `shares` of their cores for them. Nodes 4 to 6 have `idle`.
fn relief(shares: [u32; 2], idle: u32) -> (ClusterState, Conditions) {
    let mut state = zoned(&three_zones(3), &[(1, 100), (1, 100)]);
    grow(&mut state, &three_zones(3));
    // The new nodes are as full as the others.
    (0..2).for_each(|_| create(&mut state, 1, 100));
    let busy = state.collections.keys().copied().zip(shares).filter(|it| it.1 > 0).collect();
    let overloaded = Workload { percent: shares.iter().sum(), busy };
    let workload =
        |id| if id <= 3 { overloaded.clone() } else { Workload { percent: idle, ..Workload::default() } };
    let workloads = Workloads {
        since: state.position(),
        by_node: (1..=6).map(|id| (NodeId(id), workload(id))).collect(),
    };
    (state, Conditions { workloads, ..Conditions::default() })
}

#[test]
fn busy_matters_that_share_their_nodes_are_parted_once_for_each_measurement() {
    let (mut state, conditions) = relief([40, 30], 0);
    let moves = plan_moves(&state, &conditions, at_most(8));
    let [Command::MoveReplica { from, to, .. }] = moves[..] else { panic!("{moves:?}") };
    assert_eq!(to.0, from.0 + 3, "it stays in its zone");
    apply(&mut state, moves[0].clone());
    let busy = conditions.workloads.busy_collections();
    for _ in 0..3 {
        let moves = plan_moves(&state, &conditions, at_most(8));
        assert!(
            !moves.iter().any(
                |it| matches!(it, Command::MoveReplica { shard, .. } if busy.contains(&shard.collection))
            )
        );
        carry_out(&mut state, &conditions, moves);
    }
}

#[test]
fn nothing_moves_unless_a_node_is_overloaded_and_another_would_be_less_so() {
    for (shares, idle) in [([20, 15], 0), ([90, 0], 0), ([40, 30], 35)] {
        let (state, conditions) = relief(shares, idle);
        assert_eq!(plan_moves(&state, &conditions, at_most(8)), [], "{shares:?} beside {idle}");
    }
}
