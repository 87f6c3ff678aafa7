mod properties;
mod scattering;
mod waits;

use std::collections::BTreeSet;

use tideline_model::{NodeId, Snapshot};

use super::*;
use crate::{CheckpointProgress, CollectionSpec, NodeSpec, ReplicaAssignment, ShardRef, ShardState};

fn apply(state: &mut ClusterState, command: Command) {
    state.apply(Snapshot(state.position().0 + 1), &command).unwrap();
}

/// Node `n` is on machine `n % 3`.
fn add_nodes(state: &mut ClusterState, ids: impl Iterator<Item = u32>) {
    for id in ids {
        let spec = NodeSpec { id: NodeId(id), machine: (id % 3).to_string(), ..NodeSpec::default() };
        add_node(state, spec);
    }
}

fn add_node(state: &mut ClusterState, spec: NodeSpec) {
    let register =
        Command::Register { node: spec.id, replaces: None, nonce: 0, supports: Default::default() };
    apply(state, Command::AddNodes(vec![spec]));
    apply(state, register);
}

fn cluster(nodes: u32) -> ClusterState {
    let mut state = ClusterState::default();
    add_nodes(&mut state, 1..=nodes);
    let spec = CollectionSpec { name: "cases".into(), shards: Some(12), ..CollectionSpec::default() };
    apply(&mut state, Command::CreateCollection { spec, seen: Snapshot(0) });
    state
}

fn with(health: Health, nodes: &[u32]) -> impl Fn(NodeId) -> Health {
    move |id| if nodes.contains(&id.0) { health } else { Health::Alive }
}

fn conditions(state: &ClusterState, health: impl Fn(NodeId) -> Health) -> Conditions {
    let absence = |id| match health(id) {
        Health::Alive => None,
        Health::Silent => Some((id, Absence::Brief)),
        Health::Dead => Some((id, Absence::Final)),
    };
    Conditions {
        absent: state.nodes().filter_map(|node| absence(node.spec.id)).collect(),
        ..Conditions::default()
    }
}

fn at_most(moves: usize) -> MoveLimit {
    MoveLimit { bytes: 1 << 30, moves }
}

fn plan(state: &ClusterState, health: impl Fn(NodeId) -> Health, limit: usize) -> Vec<Command> {
    plan_with_refusals(state, health, &BTreeSet::new(), limit)
}

fn plan_with_refusals(
    state: &ClusterState,
    health: impl Fn(NodeId) -> Health,
    refusals: &BTreeSet<(NodeId, ShardRef)>,
    limit: usize,
) -> Vec<Command> {
    plan_moves(
        state,
        &Conditions { without_room: refusals.clone(), ..conditions(state, health) },
        at_most(limit),
    )
}

/// Begins the moves, and has all live nodes report that they have caught up.
fn carry_out(state: &mut ClusterState, conditions: &Conditions, commands: Vec<Command>) {
    commands.into_iter().for_each(|command| apply(state, command));
    let ids = Vec::from_iter(state.nodes().map(|node| node.spec.id));
    for node in ids.into_iter().filter(|id| !conditions.absent.contains_key(id)) {
        let report = |(shard_ref, shard): (_, &std::sync::Arc<ShardState>)| CheckpointProgress {
            shard: shard_ref,
            since: shard.holder(node).unwrap().since,
            durable: state.position(),
            size: None,
        };
        let progress = state.shards_on(node).map(report).collect();
        let incarnation = state.incarnation(node).unwrap();
        apply(state, Command::Report { node, incarnation, progress, keep: Default::default() });
    }
}

fn moves_to(commands: &[Command], node: NodeId) -> usize {
    let is_to = |it: &&Command| matches!(it, Command::MoveReplica { to, .. } | Command::AddReplica { to, .. } if *to == node);
    commands.iter().filter(is_to).count()
}

/// Plans and ends moves until none is wanted, and returns each node's count of replicas.
fn settle(state: &mut ClusterState, health: impl Fn(NodeId) -> Health) -> Vec<usize> {
    let ids: Vec<_> = state.nodes().map(|node| node.spec.id).collect();
    for _ in 0..100 {
        let commands = plan(state, &health, 2);
        if commands.is_empty() {
            return ids.iter().map(|&id| state.shards_on(id).count()).collect();
        }
        assert!(ids.iter().all(|&id| moves_to(&commands, id) <= 2));
        carry_out(state, &conditions(state, &health), commands);
    }
    panic!("the moves never end");
}

#[test]
fn new_nodes_are_filled_without_crowding_a_machine() {
    let mut state = cluster(3);
    add_nodes(&mut state, 4..=5);
    assert_eq!(settle(&mut state, |_| Health::Alive), [6, 6, 12, 6, 6]);
}

#[test]
fn the_zone_without_replicas_is_given_none() {
    let mut state = ClusterState::default();
    let apart = NodeSpec { id: NodeId(9), zone: "no-replicas".into(), ..NodeSpec::default() };
    apply(&mut state, Command::AddNodes(vec![apart]));
    add_nodes(&mut state, 1..=2);
    let spec = CollectionSpec { name: "cases".into(), shards: Some(12), ..CollectionSpec::default() };
    apply(&mut state, Command::CreateCollection { spec, seen: Snapshot(0) });
    assert_eq!(state.replicas_by_node().get(&NodeId(9)).unwrap_or(&0), &0);
    assert!(plan(&state, with(Health::Dead, &[1]), 12).is_empty());
}

#[test]
fn replicas_leave_dead_and_draining_nodes_but_not_silent_ones() {
    let mut state = cluster(6);
    assert_eq!(settle(&mut state, with(Health::Silent, &[1])), [6; 6]);
    apply(&mut state, Command::DrainNode { node: NodeId(2), draining: true });
    assert_eq!(settle(&mut state, with(Health::Dead, &[1])), [0, 0, 6, 12, 12, 6]);
}

#[test]
fn nothing_moves_without_a_live_source() {
    let mut state = cluster(3);
    add_nodes(&mut state, 4..=6);
    assert_eq!(plan(&state, with(Health::Dead, &[1, 2, 3]), 2), []);
}

#[test]
fn a_move_to_a_dead_node_is_cancelled() {
    let mut state = cluster(3);
    add_nodes(&mut state, 4..=4);
    let command = plan(&state, |_| Health::Alive, 1).remove(0);
    apply(&mut state, command);
    assert!(matches!(plan(&state, with(Health::Dead, &[4]), 1)[..], [Command::CancelMove { .. }]));
}

/// One shard of two replicas, on nodes 1 and 2, of which the first is moving to node 4 on the same machine.
fn with_a_move(has_saved: bool) -> (ClusterState, ShardRef) {
    let mut state = ClusterState::default();
    add_nodes(&mut state, 1..=2);
    let spec = CollectionSpec { name: "cases".into(), shards: Some(1), ..CollectionSpec::default() };
    apply(&mut state, Command::CreateCollection { spec, seen: Snapshot(0) });
    add_nodes(&mut state, 3..=4);
    let (shard, since) = state.shards().map(|(shard_ref, it)| (shard_ref, it.placed_at)).next().unwrap();
    if has_saved {
        let progress = vec![CheckpointProgress { shard, since, durable: Snapshot(0), size: None }];
        let (node, incarnation) = (NodeId(1), state.incarnation(NodeId(1)).unwrap());
        apply(&mut state, Command::Report { node, incarnation, progress, keep: Default::default() });
    }
    apply(&mut state, Command::MoveReplica { shard, placed_at: since, from: NodeId(1), to: NodeId(4) });
    (state, shard)
}

#[test]
fn a_redirected_move_leaves_a_crowded_target_only_if_its_copy_can_be_spared() {
    for (has_saved, target) in [(true, 3), (false, 4)] {
        let (mut state, shard) = with_a_move(has_saved);
        assert_eq!(plan(&state, with(Health::Silent, &[2]), 1), []);
        let placed_at = state.placed_at();
        let expected = Command::MoveReplica { shard, placed_at, from: NodeId(2), to: NodeId(target) };
        assert_eq!(plan(&state, with(Health::Dead, &[2]), 1), std::slice::from_ref(&expected));
        apply(&mut state, expected);
        assert_eq!(plan(&state, with(Health::Dead, &[2]), 1), []);
    }
}

#[test]
fn a_full_target_is_kept_while_it_may_have_the_last_copy_of_a_write() {
    for has_saved in [true, false] {
        let (state, shard) = with_a_move(has_saved);
        let commands =
            plan_with_refusals(&state, with(Health::Silent, &[2]), &[(NodeId(4), shard)].into(), 1);
        assert_eq!(matches!(commands[..], [Command::CancelMove { .. }]), has_saved);
    }
}

#[test]
fn of_two_drained_replicas_the_silent_one_moves_first_and_even_to_a_full_node() {
    let (mut state, shard) = with_a_move(true);
    let placed_at = state.placed_at();
    apply(&mut state, Command::CancelMove { shard, placed_at });
    for node in [1, 2, 4] {
        apply(&mut state, Command::DrainNode { node: NodeId(node), draining: true });
    }
    let full = [(NodeId(3), shard)].into();
    assert_eq!(plan_with_refusals(&state, |_| Health::Alive, &full, 1), []);
    let commands = plan_with_refusals(&state, with(Health::Silent, &[2]), &full, 1);
    assert!(matches!(commands[..], [Command::MoveReplica { from: NodeId(2), to: NodeId(3), .. }]));
}

/// Node 1 alone has the written shards of `attic`, and is drained. As many of them are moving as the limit of
/// two allows. It has reported them only if `has_reported`.
fn with_moves_that_never_end(has_reported: bool) -> ClusterState {
    let mut state = cluster(6);
    let spec = CollectionSpec {
        name: "attic".into(),
        shards: Some(30),
        replicas: Some(1),
        ..CollectionSpec::default()
    };
    apply(&mut state, Command::CreateCollection { spec, seen: Snapshot(0) });
    let (attic, node) = (state.collection("attic").unwrap().id, NodeId(1));
    for shard in &mut state.collection_mut(attic).shards {
        let shard = std::sync::Arc::make_mut(shard);
        shard.trimmed.number = Snapshot(1);
        shard.replicas[0] =
            ReplicaAssignment { node, durable: has_reported.then_some(Snapshot(1)), ..shard.replicas[0] };
    }
    let lost = state.shards().filter(|(shard, _)| shard.collection == attic).take(2);
    for (shard, placed_at) in Vec::from_iter(lost.map(|(shard, it)| (shard, it.placed_at))) {
        apply(&mut state, Command::MoveReplica { shard, placed_at, from: node, to: NodeId(4) });
    }
    apply(&mut state, Command::DrainNode { node, draining: true });
    state
}

/// Begins all moves that are planned, and returns the nodes that they leave. They must all be of `cases`.
fn begin_moves(state: &mut ClusterState, health: impl Fn(NodeId) -> Health) -> Vec<u32> {
    let cases = state.collection("cases").unwrap().id;
    let mut leavers = Vec::new();
    for command in plan(state, &health, 2) {
        match command {
            Command::MoveReplica { shard, from, .. } if shard.collection == cases => leavers.push(from.0),
            _ => panic!("{command:?} was planned"),
        }
        apply(state, command);
    }
    assert_eq!(plan(state, &health, 2), []);
    leavers
}

#[test]
fn moves_of_lost_shards_hold_up_no_others() {
    assert_eq!(begin_moves(&mut with_moves_that_never_end(false), |_| Health::Alive), [1, 1]);
    assert_eq!(begin_moves(&mut with_moves_that_never_end(false), with(Health::Dead, &[2])), [2, 2, 1, 1]);
}

#[test]
fn repairs_wait_only_for_other_repairs() {
    let mut state = with_moves_that_never_end(true);
    assert_eq!(plan(&state, |_| Health::Alive, 2), []);
    assert_eq!(begin_moves(&mut state, with(Health::Dead, &[2])), [2, 2]);
}

/// Nodes 1, 2 and 3 have the shards of `attic`, with one write in each queue. Node 1 has yet to report it.
fn with_a_queued_write() -> ClusterState {
    let mut state = ClusterState::default();
    add_nodes(&mut state, 1..=3);
    let spec = CollectionSpec { name: "attic".into(), shards: Some(4), ..CollectionSpec::default() };
    apply(&mut state, Command::CreateCollection { spec, seen: Snapshot(0) });
    add_nodes(&mut state, 4..=6);
    let attic = state.collection("attic").unwrap().id;
    for shard in &mut state.collection_mut(attic).shards {
        let shard = std::sync::Arc::make_mut(shard);
        shard.holder_mut(NodeId(1)).unwrap().durable = Some(Snapshot(0));
        shard.pending.push_back(crate::PendingWrite {
            restored_at: None,
            link: crate::ChainLink { number: Snapshot(1), ..Default::default() },
            collection_chain: Default::default(),
            part: Default::default(),
            bytes: 1,
            ids: Default::default(),
            patched: None,
        });
    }
    state
}

#[test]
fn shards_whose_last_replica_lacks_a_write_hold_up_no_repairs() {
    let health = with(Health::Dead, &[2, 3]);
    let mut state = with_a_queued_write();
    plan(&state, &health, 2).into_iter().for_each(|command| apply(&mut state, command));
    assert_eq!(plan(&state, &health, 2), []);
    // The last shard's replica only had yet to report the write.
    let (honest, shard) = state.shards().last().unwrap();
    let (node, incarnation) = (NodeId(1), state.incarnation(NodeId(1)).unwrap());
    let since = shard.holder(node).unwrap().since;
    let progress = vec![CheckpointProgress { shard: honest, since, durable: Snapshot(1), size: None }];
    apply(&mut state, Command::Report { node, incarnation, progress, keep: Default::default() });
    let commands = plan(&state, &health, 2);
    assert!(matches!(commands[..], [Command::MoveReplica { shard, .. }] if shard == honest), "{commands:?}");
}

fn raise_replicas(state: &mut ClusterState, replicas: u32) {
    let collection = state.collection("cases").unwrap().id;
    apply(state, Command::RaiseReplicas { collection, replicas });
}

#[test]
fn shards_gain_replicas_one_at_a_time_as_live_nodes_are_found() {
    let mut state = cluster(1);
    add_nodes(&mut state, 2..=3);
    raise_replicas(&mut state, 3);
    assert_eq!(plan(&state, with(Health::Silent, &[1]), 2), []);
    assert_eq!(settle(&mut state, with(Health::Silent, &[3])), [12, 12, 0]);
    assert_eq!(settle(&mut state, |_| Health::Alive), [12; 3]);
    add_nodes(&mut state, 4..=6);
    raise_replicas(&mut state, 5);
    assert_eq!(settle(&mut state, |_| Health::Alive).iter().sum::<usize>(), 5 * 12);
}

#[test]
fn adding_a_replica_gives_way_to_replacing_a_dead_one() {
    let mut state = cluster(3);
    add_nodes(&mut state, 4..=6);
    raise_replicas(&mut state, 4);
    let addition = plan(&state, |_| Health::Alive, 1).remove(0);
    assert!(matches!(addition, Command::AddReplica { .. }));
    apply(&mut state, addition);
    assert_eq!(plan(&state, with(Health::Silent, &[1]), 1), []);
    let cancellation = plan(&state, with(Health::Dead, &[1, 2]), 0).remove(0);
    assert!(matches!(cancellation, Command::CancelMove { .. }));
    apply(&mut state, cancellation);
    assert_eq!(settle(&mut state, with(Health::Dead, &[1, 2])), [0, 0, 12, 12, 12, 12]);
}

#[test]
fn only_a_removal_leaves_fewer_than_three_voters() {
    let mut state = ClusterState::default();
    add_nodes(&mut state, 1..=4);
    let ids = |ids: &[u32]| ids.iter().copied().map(NodeId).collect();
    [3, 4]
        .into_iter()
        .for_each(|id| apply(&mut state, Command::DrainNode { node: NodeId(id), draining: true }));
    assert_eq!(plan_voters(&state, |_| Health::Alive, &ids(&[1, 2, 3, 4]), 5), ids(&[1, 2, 3]));
    assert_eq!(plan_voters(&state, |_| Health::Alive, &ids(&[1, 2, 3]), 5), ids(&[1, 2, 3]));
    apply(&mut state, Command::RemoveNode(NodeId(3)));
    assert_eq!(plan_voters(&state, with(Health::Silent, &[2]), &ids(&[1, 2, 3]), 5), ids(&[1, 2, 3]));
    assert_eq!(plan_voters(&state, |_| Health::Alive, &ids(&[1, 2, 3]), 5), ids(&[1, 2]));
}

#[test]
fn a_vote_moves_to_a_machine_that_has_none() {
    let state = cluster(6);
    let ids = |ids: &[u32]| ids.iter().copied().map(NodeId).collect();
    assert_eq!(plan_voters(&state, with(Health::Dead, &[3]), &ids(&[1, 2, 3]), 3), ids(&[1, 2, 6]));
    assert_eq!(plan_voters(&state, with(Health::Dead, &[3, 4, 5, 6]), &ids(&[1, 2, 3]), 5), ids(&[1, 2, 3]));
    assert_eq!([1, 3].map(|count| plan_voters(&state, |_| Health::Alive, &ids(&[1]), count).len()), [1, 3]);
}
