//! Plans which votes and replicas to move. A bad plan costs time only: the rules judge each move.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tideline_model::NodeId;

use crate::placement::crowding;
use crate::{Command, Ledger, Placer, Shard, ShardKey};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Health {
    Alive,
    /// It may well come back, so nothing moves to it or away.
    Silent,
    Dead,
}

/// The voters that there should be next: `voters` with one that is dead or leaving replaced, and
/// grown to `count`, as far as there are live nodes for it. A lone voter stays alone, because its
/// old disk would never ask the others.
pub fn plan_voters(
    ledger: &Ledger,
    health: impl Fn(NodeId) -> Health,
    voters: &BTreeSet<NodeId>,
    count: usize,
) -> BTreeSet<NodeId> {
    let is_unfit = |&&id: &&NodeId| health(id) == Health::Dead || is_leaving(ledger, id);
    let leaver = voters.iter().filter(is_unfit).max_by_key(|&&id| health(id));
    let staying: Vec<NodeId> = voters.iter().filter(|&id| Some(id) != leaver).copied().collect();
    let fill = |size: usize| {
        let mut chosen = staying.clone();
        while chosen.len() < size {
            let free = ledger.nodes().map(|node| node.spec.id).filter(|id| !chosen.contains(id));
            let fit = free.filter(|&id| health(id) == Health::Alive && !is_leaving(ledger, id));
            chosen.push(fit.min_by_key(|&id| crowding(ledger, id, &chosen))?);
        }
        Some(BTreeSet::from_iter(chosen))
    };
    let planned = fill(count.max(voters.len())).or_else(|| fill(voters.len()));
    planned.filter(|_| voters.len() > 1).unwrap_or_else(|| voters.clone())
}

/// Commands that leave at most `limit` moves under way: off dead nodes first, then off draining
/// ones, and then from full nodes to empty ones.
pub fn plan_moves(ledger: &Ledger, health: impl Fn(NodeId) -> Health, limit: usize) -> Vec<Command> {
    let mut planner = Planner::new(ledger, health);
    let (mut commands, mut under_way) = (Vec::new(), 0);
    for (key, shard) in ledger.shards() {
        let Some(moving) = shard.moving else { continue };
        if planner.health(moving.to.node) == Health::Dead || is_leaving(ledger, moving.to.node) {
            commands.push(Command::CancelMove { shard: key, placed_at: shard.placed_at });
        } else if planner.has_source(shard) {
            under_way += 1;
        }
    }
    let mut planned = BTreeSet::new();
    for reason in [Reason::Dead, Reason::Draining, Reason::Full] {
        for (key, shard) in ledger.shards() {
            let is_free = shard.moving.is_none() && !planned.contains(&key);
            if is_free
                && under_way + planned.len() < limit
                && let Some(command) = planner.plan(key, shard, reason)
            {
                planned.insert(key);
                commands.push(command);
            }
        }
    }
    commands
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Reason {
    Dead,
    Draining,
    Full,
}

struct Planner<'a> {
    ledger: &'a Ledger,
    placer: Placer<'a>,
    health: BTreeMap<NodeId, Health>,
    /// How many replicas each node will hold when all moves have ended.
    load: BTreeMap<NodeId, usize>,
    /// The least load, as planning began, of a node that could be given more.
    lightest: usize,
}

impl<'a> Planner<'a> {
    fn new(ledger: &'a Ledger, health: impl Fn(NodeId) -> Health) -> Self {
        let ids = || ledger.nodes().map(|node| node.spec.id);
        let health: BTreeMap<_, _> = ids().map(|id| (id, health(id))).collect();
        let mut load: BTreeMap<_, _> = ids().map(|id| (id, 0)).collect();
        for (_, shard) in ledger.shards() {
            let is_staying = |node: &NodeId| shard.moving.is_none_or(|moving| moving.from != *node);
            shard
                .holders()
                .map(|replica| replica.node)
                .filter(is_staying)
                .for_each(|node| *load.entry(node).or_default() += 1);
        }
        let takers = ids().filter(|&id| health[&id] == Health::Alive && !is_leaving(ledger, id));
        let lightest = takers.map(|id| load[&id]).min().unwrap_or(usize::MAX);
        Self { ledger, placer: Placer::new(ledger), health, load, lightest }
    }

    fn health(&self, node: NodeId) -> Health {
        self.health.get(&node).copied().unwrap_or(Health::Dead)
    }

    fn has_source(&self, shard: &Shard) -> bool {
        shard.replicas.iter().any(|replica| self.health(replica.node) == Health::Alive)
    }

    fn plan(&mut self, key: ShardKey, shard: &Shard, reason: Reason) -> Option<Command> {
        let from = self.leaver(shard, reason).filter(|_| self.has_source(shard))?;
        let others: Vec<_> =
            shard.replicas.iter().map(|replica| replica.node).filter(|&id| id != from).collect();
        let Self { ledger, placer, health, load, .. } = self;
        // Evening out must lower the difference and crowd no machine or zone, or it would never end.
        let evens_out = |to| {
            load[&to] + 1 < load[&from] && crowding(ledger, to, &others) <= crowding(ledger, from, &others)
        };
        let is_usable =
            |to| to != from && health[&to] == Health::Alive && (reason != Reason::Full || evens_out(to));
        let to = placer.place(&others, is_usable)?;
        *load.entry(from).or_default() -= 1;
        *load.entry(to).or_default() += 1;
        Some(Command::MoveReplica { shard: key, placed_at: shard.placed_at, from, to })
    }

    fn leaver(&self, shard: &Shard, reason: Reason) -> Option<NodeId> {
        let mut nodes = shard.replicas.iter().map(|replica| replica.node);
        match reason {
            Reason::Dead => nodes.find(|&id| self.health(id) == Health::Dead),
            Reason::Draining => nodes.find(|&id| is_leaving(self.ledger, id)),
            Reason::Full => {
                let is_healthy = nodes.clone().all(|id| self.health(id) == Health::Alive);
                let fullest = nodes.filter(|_| is_healthy).max_by_key(|id| self.load[id]);
                fullest.filter(|id| self.load[id].saturating_sub(self.lightest) > 1)
            }
        }
    }
}

fn is_leaving(ledger: &Ledger, id: NodeId) -> bool {
    ledger.removed_nodes.contains(&id) || ledger.node(id).is_some_and(|node| node.draining)
}
