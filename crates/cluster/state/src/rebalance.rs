//! Plans which votes and replicas to move when nodes die, leave or join.
//!
//! A bad plan can only cost time, because the rules check each move when its command is applied.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tideline_model::{NodeId, Snapshot};

use crate::placement::crowding;
use crate::{ClusterState, Command, Move, Placer, ReplicaAssignment, ShardRef, ShardState};

/// With fewer voters than this, the cluster stops while any one of them is down.
pub const SAFE_VOTERS: usize = 3;

/// What the leader has heard of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Health {
    Alive,
    /// Nothing has been heard of it for a few seconds. It may well come back, so nothing is moved to it or
    /// away from it.
    Silent,
    /// It has been silent for so long that its vote and its replicas are moved to other nodes.
    Dead,
}

/// Returns the set of voters to change to next. At most one voter that is dead or leaving is replaced, and
/// the set grows to `count`, or else to three or two, if there are enough live nodes. If nobody can replace a voter
/// that has left, the set shrinks.
pub fn plan_voters(
    state: &ClusterState,
    health: impl Fn(NodeId) -> Health,
    voters: &BTreeSet<NodeId>,
    count: usize,
) -> BTreeSet<NodeId> {
    if voters.len() == 1 && count == 1 {
        return voters.clone();
    }
    let is_unfit = |&&id: &&NodeId| health(id) == Health::Dead || is_leaving(state, id);
    let leaver = voters.iter().filter(is_unfit).max_by_key(|&&id| health(id));
    let staying: Vec<NodeId> = voters.iter().filter(|&id| Some(id) != leaver).copied().collect();
    let fill = |size: usize| {
        let mut chosen = staying.clone();
        while chosen.len() < size {
            let free = state.nodes().map(|node| node.spec.id).filter(|id| !chosen.contains(id));
            let fit = free.filter(|&id| health(id) == Health::Alive && !is_leaving(state, id));
            chosen.push(fit.min_by_key(|&id| crowding(state, id, &chosen))?);
        }
        Some(BTreeSet::from_iter(chosen))
    };
    let planned = [count, SAFE_VOTERS, 2, 0].into_iter().find_map(|size| fill(size.max(voters.len())));
    planned.or_else(|| without_a_leaver(state, &health, voters)).unwrap_or_else(|| voters.clone())
}

/// Takes the vote from one node that has been removed, or that has been drained and is not one of exactly three.
/// The change could never be committed unless a majority of the rest are alive.
fn without_a_leaver(
    state: &ClusterState,
    health: impl Fn(NodeId) -> Health,
    voters: &BTreeSet<NodeId>,
) -> Option<BTreeSet<NodeId>> {
    let is_drained = |id| is_leaving(state, id) && state.shards_on(id).next().is_none();
    let has_left =
        |&&id: &&NodeId| state.removed_nodes.contains(&id) || voters.len() != SAFE_VOTERS && is_drained(id);
    let leaver = voters.iter().filter(has_left).max_by_key(|&&id| health(id))?;
    let rest = voters - &BTreeSet::from([*leaver]);
    let alive = rest.iter().filter(|&&id| health(id) == Health::Alive).count();
    (2 * alive > rest.len()).then_some(rest)
}

/// Returns the commands that cancel or redirect hopeless moves and start new ones, each only while fewer than `limit`
/// of its own or a higher rank are under way. `without_room` has the nodes that have said that they have no room for a shard,
/// each with that shard.
///
/// Moves off dead nodes come first, then moves off draining nodes, then those of replicas that have no room to erase a
/// purge, then new replicas for shards that have too few, and last moves from full nodes to emptier ones.
pub fn plan_moves(
    state: &ClusterState,
    health: impl Fn(NodeId) -> Health,
    without_room: &BTreeSet<(NodeId, ShardRef)>,
    limit: usize,
) -> Vec<Command> {
    let mut planner = Planner::new(state, health, without_room);
    let mut commands = Vec::new();
    let mut under_way = Slots::default();
    for (shard_ref, shard) in state.shards() {
        let Some(moving) = shard.moving else { continue };
        let is_refused = without_room.contains(&(moving.to.node, shard_ref));
        if planner.should_cancel(shard, moving, is_refused) {
            commands.push(Command::CancelMove { shard: shard_ref, placed_at: shard.placed_at });
        } else {
            commands.extend(planner.redirect(shard_ref, shard, moving, is_refused));
            let has_target = planner.health(moving.to.node) != Health::Dead;
            if planner.has_source(shard) && has_target {
                under_way.take(planner.rank(shard));
            }
        }
    }
    let mut planned = BTreeSet::new();
    for reason in [Reason::Dead, Reason::Draining, Reason::Unerased, Reason::TooFew, Reason::Full] {
        for (shard_ref, shard) in state.shards() {
            let is_free = shard.moving.is_none() && !planned.contains(&shard_ref);
            if is_free
                && under_way.has_room(limit, || planner.rank(shard))
                && let Some(command) = planner.plan(shard_ref, shard, reason)
            {
                planned.insert(shard_ref);
                under_way.take(planner.rank(shard));
                commands.push(command);
            }
        }
    }
    commands
}

impl ReplicaAssignment {
    /// Whether this replica of the shard has yet to report that it has erased the shard's last purge.
    pub fn owes_erasure(&self, shard: &ShardState) -> bool {
        self.durable.unwrap_or_default() < shard.last_purge
    }
}

/// A move never waits for the slot of one with a lower rank, since that may never end.
#[derive(Clone, Copy)]
enum Rank {
    /// No live replica has reported what a copy needs. The shard may be lost, or its nodes have just started.
    Doubtful,
    Ordinary,
    /// One of the shard's replicas is gone.
    Repair,
}

/// For each rank, how many moves of that or a higher one are under way.
#[derive(Default)]
struct Slots([usize; 3]);

impl Slots {
    fn take(&mut self, rank: Rank) {
        self.0[..=rank as usize].iter_mut().for_each(|taken| *taken += 1);
    }

    fn has_room(&self, limit: usize, rank: impl FnOnce() -> Rank) -> bool {
        self.0[Rank::Doubtful as usize] < limit || self.0[rank() as usize] < limit
    }
}

/// Why a replica should move.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reason {
    Dead,
    Draining,
    /// Its node has no room to rewrite its files without purged documents. Deleting them needs none.
    Unerased,
    TooFew,
    Full,
}

/// Plans one round of moves. It counts each planned move in the loads, so that the next is planned on top of it.
struct Planner<'a> {
    state: &'a ClusterState,
    placer: Placer<'a>,
    health: BTreeMap<NodeId, Health>,
    without_room: &'a BTreeSet<(NodeId, ShardRef)>,
    /// The nodes that have no room for some shard. They are given none, except in place of a replica that is gone.
    cramped: BTreeSet<NodeId>,
    /// How many replicas each node will hold when all moves have ended.
    load: BTreeMap<NodeId, usize>,
    /// The lowest load, when planning began, among the nodes that could be given more.
    lightest: usize,
}

impl<'a> Planner<'a> {
    fn new(
        state: &'a ClusterState,
        health: impl Fn(NodeId) -> Health,
        without_room: &'a BTreeSet<(NodeId, ShardRef)>,
    ) -> Self {
        let ids = || state.nodes().map(|node| node.spec.id);
        let health: BTreeMap<_, _> = ids().map(|id| (id, health(id))).collect();
        let mut load: BTreeMap<_, _> = ids().map(|id| (id, 0)).collect();
        for (_, shard) in state.shards() {
            let is_staying = |node: &NodeId| shard.moving.is_none_or(|moving| moving.from != Some(*node));
            shard
                .holders()
                .map(|replica| replica.node)
                .filter(is_staying)
                .for_each(|node| *load.entry(node).or_default() += 1);
        }
        let takers = state.nodes().filter(|node| node.takes_replicas()).map(|node| node.spec.id);
        let takers = takers.filter(|&id| health[&id] == Health::Alive && !is_leaving(state, id));
        let lightest = takers.map(|id| load[&id]).min().unwrap_or(usize::MAX);
        let cramped = without_room.iter().map(|&(node, _)| node).collect();
        Self { state, placer: Placer::new(state), health, without_room, cramped, load, lightest }
    }

    fn health(&self, node: NodeId) -> Health {
        self.health.get(&node).copied().unwrap_or(Health::Dead)
    }

    /// Whether the node is dead, or is silent and has been drained, as an operator does with one that won't return.
    fn is_gone(&self, node: NodeId) -> bool {
        match self.health(node) {
            Health::Alive => false,
            Health::Silent => is_leaving(self.state, node),
            Health::Dead => true,
        }
    }

    /// Whether a live replica exists that a new one could copy.
    fn has_source(&self, shard: &ShardState) -> bool {
        shard.replicas.iter().any(|replica| self.health(replica.node) == Health::Alive)
    }

    fn rank(&self, shard: &ShardState) -> Rank {
        let live = shard.replicas.iter().filter(|replica| self.health(replica.node) == Health::Alive);
        let reports = live.filter_map(|replica| replica.durable);
        // Any half of the replicas has each queued write. Fewer must show it, as they do with their next checkpoint.
        let has_half = 2 * reports.clone().count() >= shard.replicas.len();
        let needed = if has_half { shard.trimmed.number } else { shard.last_write() };
        if shard.last_write() > Snapshot(0) && reports.max() < Some(needed) {
            Rank::Doubtful
        } else if shard.replicas.iter().any(|replica| self.is_gone(replica.node)) {
            Rank::Repair
        } else {
            Rank::Ordinary
        }
    }

    fn is_healthy(&self, shard: &ShardState) -> bool {
        shard.replicas.iter().all(|replica| self.health(replica.node) == Health::Alive)
    }

    /// Adding a replica is put off while a dead one needs replacing, since a majority of the larger set might
    /// be out of reach. A target without room counts against the majority of every write, so it is let go,
    /// unless the replica that it replaces is gone and so counts against them too. No target is let go while
    /// it may have the last copy of a write, because it would delete that.
    fn should_cancel(&self, shard: &ShardState, moving: Move, is_refused: bool) -> bool {
        let is_dead = |replica: &ReplicaAssignment| self.health(replica.node) == Health::Dead;
        let is_pointless = is_dead(&moving.to)
            || is_leaving(self.state, moving.to.node)
            || moving.from.is_none() && shard.replicas.iter().any(is_dead);
        let is_in_the_way = is_refused && !self.replaces_a_gone_replica(moving);
        is_pointless && shard.last_write() == Snapshot(0)
            || (is_pointless || is_in_the_way) && self.can_spare_target(shard)
    }

    fn replaces_a_gone_replica(&self, moving: Move) -> bool {
        moving.from.is_some_and(|from| self.is_gone(from))
    }

    fn can_spare_target(&self, shard: &ShardState) -> bool {
        shard.has_every_write_on(|node| self.health(node) == Health::Alive)
    }

    /// A move can't end while replicas that are gone leave the new set without a majority. It is then made to
    /// replace one of those instead. It keeps its target, and so the target's copy, unless there is a better node.
    fn redirect(
        &mut self,
        shard_ref: ShardRef,
        shard: &ShardState,
        moving: Move,
        is_refused: bool,
    ) -> Option<Command> {
        let from = match moving.from {
            Some(from) if self.is_gone(from) => is_refused.then_some(from)?,
            _ if shard.has_majority_after(&moving, |replica| !self.is_gone(replica.node)) => return None,
            _ => shard.replicas.iter().map(|replica| replica.node).find(|&node| self.is_gone(node))?,
        };
        let others = replicas_besides(shard, from);
        let can_spare_target = self.can_spare_target(shard);
        let Self { state, placer, health, cramped, .. } = self;
        let is_better =
            |to| is_refused || crowding(state, to, &others) < crowding(state, moving.to.node, &others);
        let is_usable =
            |to| can_spare_target && health[&to] == Health::Alive && !cramped.contains(&to) && is_better(to);
        let to = placer.place(&others, is_usable).unwrap_or(moving.to.node);
        let is_change = moving.from != Some(from) || moving.to.node != to;
        is_change.then_some(Command::MoveReplica { shard: shard_ref, placed_at: shard.placed_at, from, to })
    }

    fn plan(&mut self, shard_ref: ShardRef, shard: &ShardState, reason: Reason) -> Option<Command> {
        if reason == Reason::TooFew {
            return self.plan_addition(shard_ref, shard);
        }
        let nodes = shard.replicas.iter().map(|replica| replica.node);
        let mut leavers: Vec<_> =
            nodes.filter(|&id| self.should_leave(id, shard_ref, shard, reason)).collect();
        leavers.sort_by_key(|id| Reverse((self.is_gone(*id), self.load[id])));
        let (from, to) =
            leavers.into_iter().find_map(|from| Some((from, self.place(shard, from, reason)?)))?;
        Some(Command::MoveReplica { shard: shard_ref, placed_at: shard.placed_at, from, to })
    }

    fn plan_addition(&mut self, shard_ref: ShardRef, shard: &ShardState) -> Option<Command> {
        if !self.state.lacks_replicas(shard_ref) || !self.is_healthy(shard) {
            return None;
        }
        let nodes: Vec<_> = shard.replicas.iter().map(|replica| replica.node).collect();
        let is_usable = |node| self.health[&node] == Health::Alive && !self.cramped.contains(&node);
        let to = self.placer.place(&nodes, is_usable)?;
        *self.load.entry(to).or_default() += 1;
        Some(Command::AddReplica { shard: shard_ref, placed_at: shard.placed_at, to })
    }

    fn place(&mut self, shard: &ShardState, from: NodeId, reason: Reason) -> Option<NodeId> {
        let others = replicas_besides(shard, from);
        let is_urgent = self.is_gone(from);
        let Self { state, placer, health, cramped, load, .. } = self;
        // A move that only evens out the load must narrow the gap between the two nodes, and must not put
        // more replicas on one machine or in one zone. Otherwise replicas could move back and forth for ever.
        // A late erasure is not worth that loss of safety either.
        let keeps_apart = |to| crowding(state, to, &others) <= crowding(state, from, &others);
        let is_worthwhile = |to| match reason {
            Reason::Full => load[&to] + 1 < load[&from] && keeps_apart(to),
            Reason::Unerased => keeps_apart(to),
            Reason::Dead | Reason::Draining | Reason::TooFew => true,
        };
        let is_usable = |to| to != from && health[&to] == Health::Alive && is_worthwhile(to);
        let roomy = placer.place(&others, |to| is_usable(to) && !cramped.contains(&to));
        let to = roomy.or_else(|| placer.place(&others, |to| is_urgent && is_usable(to)))?;
        *load.entry(from).or_default() -= 1;
        *load.entry(to).or_default() += 1;
        Some(to)
    }

    fn should_leave(&self, node: NodeId, shard_ref: ShardRef, shard: &ShardState, reason: Reason) -> bool {
        match reason {
            Reason::Dead => self.health(node) == Health::Dead && self.has_source(shard),
            Reason::Draining => is_leaving(self.state, node) && self.has_source(shard),
            Reason::Unerased => {
                self.without_room.contains(&(node, shard_ref))
                    && shard.holder(node).is_some_and(|replica| replica.owes_erasure(shard))
                    && self.is_healthy(shard)
            }
            Reason::TooFew => false,
            Reason::Full => self.is_healthy(shard) && self.load[&node].saturating_sub(self.lightest) > 1,
        }
    }
}

fn replicas_besides(shard: &ShardState, node: NodeId) -> Vec<NodeId> {
    shard.replicas.iter().map(|replica| replica.node).filter(|&id| id != node).collect()
}

fn is_leaving(state: &ClusterState, id: NodeId) -> bool {
    state.removed_nodes.contains(&id) || state.node(id).is_some_and(|node| node.draining)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CheckpointProgress, CollectionSpec, NodeSpec};

    fn apply(state: &mut ClusterState, command: Command) {
        state.apply(Snapshot(state.position().0 + 1), &command).unwrap();
    }

    /// Node `n` is on machine `n % 3`.
    fn add_nodes(state: &mut ClusterState, ids: impl Iterator<Item = u32>) {
        for id in ids {
            let spec = NodeSpec { id: NodeId(id), machine: (id % 3).to_string(), ..NodeSpec::default() };
            apply(state, Command::AddNodes(vec![spec]));
            apply(
                state,
                Command::Register {
                    node: NodeId(id),
                    replaces: None,
                    nonce: 0,
                    supports: Default::default(),
                },
            );
        }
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

    fn plan(state: &ClusterState, health: impl Fn(NodeId) -> Health, limit: usize) -> Vec<Command> {
        plan_moves(state, health, &BTreeSet::new(), limit)
    }

    /// Plans and ends moves until none is wanted, and returns each node's count of replicas.
    fn settle(state: &mut ClusterState, health: impl Fn(NodeId) -> Health) -> Vec<usize> {
        let ids: Vec<_> = state.nodes().map(|node| node.spec.id).collect();
        for _ in 0..100 {
            let commands = plan(state, &health, 2);
            if commands.is_empty() {
                return ids.iter().map(|&id| state.shards_on(id).count()).collect();
            }
            assert!(commands.len() <= 2);
            commands.into_iter().for_each(|command| apply(state, command));
            for &node in ids.iter().filter(|&&id| health(id) == Health::Alive) {
                let report = |(shard_ref, shard): (_, &std::sync::Arc<ShardState>)| CheckpointProgress {
                    shard: shard_ref,
                    since: shard.holder(node).unwrap().since,
                    durable: state.position(),
                };
                let progress = state.shards_on(node).map(report).collect();
                let incarnation = state.incarnation(node).unwrap();
                apply(state, Command::Report { node, incarnation, progress, keep: Default::default() });
            }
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
            let progress = vec![CheckpointProgress { shard, since, durable: Snapshot(0) }];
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
            let commands = plan_moves(&state, with(Health::Silent, &[2]), &[(NodeId(4), shard)].into(), 1);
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
        assert_eq!(plan_moves(&state, |_| Health::Alive, &full, 1), []);
        let commands = plan_moves(&state, with(Health::Silent, &[2]), &full, 1);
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
        assert_eq!(begin_moves(&mut with_moves_that_never_end(false), with(Health::Dead, &[2])), [2, 2]);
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
        let progress = vec![CheckpointProgress { shard: honest, since, durable: Snapshot(1) }];
        apply(&mut state, Command::Report { node, incarnation, progress, keep: Default::default() });
        let commands = plan(&state, &health, 2);
        assert!(
            matches!(commands[..], [Command::MoveReplica { shard, .. }] if shard == honest),
            "{commands:?}"
        );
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
        assert_eq!(
            plan_voters(&state, with(Health::Dead, &[3, 4, 5, 6]), &ids(&[1, 2, 3]), 5),
            ids(&[1, 2, 3])
        );
        assert_eq!(
            [1, 3].map(|count| plan_voters(&state, |_| Health::Alive, &ids(&[1]), count).len()),
            [1, 3]
        );
    }
}
