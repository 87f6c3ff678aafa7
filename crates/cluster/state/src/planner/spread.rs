//! The rule that votes, and the replicas of each shard, lie on as many machines and in as many zones as they can.
//!
//! A set is *spread* if no exchange of one member lowers the number of pairs that share a machine or, with that
//! unchanged, of pairs that share a zone. Each such exchange lowers those counts, so they always come to an end.

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::NodeId;

use crate::placement::{Crowding, crowding_of};
use crate::{ClusterState, NodeSpec};

/// What would stop if a zone failed now, on top of the nodes that are down already.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ZoneLoss {
    pub zone: String,
    /// Whether the voters would lose their majority, so that every request would be refused.
    pub stops_the_log: bool,
    /// How many of the zone's shards would be left without a majority, and so refuse writes.
    pub stopped_shards: usize,
}

impl ZoneLoss {
    pub fn is_tolerated(&self) -> bool {
        !self.stops_the_log && self.stopped_shards == 0
    }
}

/// Says for each zone what its loss would stop. It is empty unless the cluster has several zones. The nodes that are
/// `full` still vote, but store no writes. `voters` is empty if no leader is known, since the log has then stopped already.
pub fn zone_losses(
    state: &ClusterState,
    voters: &BTreeSet<NodeId>,
    silent: &BTreeSet<NodeId>,
    full: &BTreeSet<NodeId>,
) -> Vec<ZoneLoss> {
    let zones = nodes_by_zone(state);
    if zones.len() < 2 {
        return Vec::new();
    }
    let zone_of = |node| state.node(node).map(|node| node.spec.zone.as_str());
    let outlasts = |node, zone| !silent.contains(&node) && zone_of(node) != Some(zone);
    let mut stopped = BTreeMap::<&str, usize>::new();
    for (_, shard) in state.shards() {
        for zone in BTreeSet::from_iter(shard.holders().filter_map(|replica| zone_of(replica.node))) {
            *stopped.entry(zone).or_default() +=
                usize::from(!shard.has_quorum(|it| outlasts(it.node, zone) && !full.contains(&it.node)));
        }
    }
    let loss = |zone| ZoneLoss {
        stops_the_log: 2 * voters.iter().filter(|&&voter| outlasts(voter, zone)).count() <= voters.len(),
        stopped_shards: stopped.get(zone).copied().unwrap_or(0),
        zone: zone.to_owned(),
    };
    zones.into_keys().map(loss).collect()
}

/// The zone `no-replicas` is left out, since it says what its nodes do and not where they are.
pub(super) fn nodes_by_zone(state: &ClusterState) -> BTreeMap<&str, Vec<NodeId>> {
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    for node in state.nodes().filter(|node| node.may_hold_replicas()) {
        zones.entry(node.spec.zone.as_str()).or_default().push(node.spec.id);
    }
    zones
}

/// Chooses `count` voters among `nodes`. They are the first ones, except where a later one spreads the votes better.
pub fn spread_votes(nodes: &[NodeSpec], count: usize) -> BTreeSet<NodeId> {
    let nodes = Vec::from_iter(nodes);
    let first = nodes.iter().take(count).map(|node| node.id).collect();
    std::iter::successors(Some(first), |voters| better_votes(&nodes, voters))
        .last()
        .expect("there is a first")
}

/// Makes the one exchange of a voter for another of `nodes` that spreads the votes most, unless they are spread.
///
/// Nodes without replicas neither give nor get a vote. An operator has set them apart, and their zones are unknown.
pub(super) fn better_votes(nodes: &[&NodeSpec], voters: &BTreeSet<NodeId>) -> Option<BTreeSet<NodeId>> {
    let zoned = nodes.iter().copied().filter(|node| node.may_hold_replicas());
    let (voting, free): (Vec<_>, Vec<_>) = zoned.partition(|node| voters.contains(&node.id));
    let exchanges = voting.iter().rev().filter_map(|from| {
        let mut after = Vec::from_iter(voting.iter().copied().filter(|node| node.id != from.id));
        let to = *free.iter().min_by_key(|to| crowding_of(to, after.iter().copied()))?;
        after.push(to);
        Some((crowded_pairs(&after), from.id, to.id))
    });
    let (_, from, to) = exchanges.min_by_key(|it| it.0).filter(|it| it.0 < crowded_pairs(&voting))?;
    Some(voters.iter().map(|&voter| if voter == from { to } else { voter }).collect())
}

/// The zone that would have three of any five votes, although the others have a node each for two of three.
pub(super) fn zone_with_most_of_five(state: &ClusterState) -> Option<Vec<NodeId>> {
    let mut zones = Vec::from_iter(nodes_by_zone(state).into_values());
    zones.sort_by_key(Vec::len);
    let is_lopsided = zones.len() == 3 && zones[1].len() == 1 && zones[2].len() >= 3;
    zones.pop().filter(|_| is_lopsided && state.nodes().all(|node| node.may_hold_replicas()))
}

/// Of four voters, three that lie on three machines or in three zones, if the four don't lie on four. Two of four
/// votes are indispensable, whereas one of three is not.
pub(super) fn three_of_four(nodes: &[&NodeSpec], voters: &BTreeSet<NodeId>) -> Option<BTreeSet<NodeId>> {
    let voting = nodes.iter().copied().filter(|node| node.may_hold_replicas() && voters.contains(&node.id));
    let four = Some(Vec::from_iter(voting)).filter(|it| it.len() == 4 && voters.len() == 4)?;
    let without = |left: &&NodeSpec| Vec::from_iter(four.iter().copied().filter(|node| node.id != left.id));
    let three = four.iter().rev().map(without).min_by_key(|three| crowded_pairs(three))?;
    let (before, after) = (crowded_pairs(&four), crowded_pairs(&three));
    let gains = before.0 > 0 && after.0 == 0 || before.1 > 0 && after.1 == 0;
    gains.then(|| three.iter().map(|node| node.id).collect())
}

/// How many pairs of these nodes share a machine, and how many a zone.
pub(super) fn crowded_pairs(nodes: &[&NodeSpec]) -> Crowding {
    let each =
        nodes.iter().enumerate().map(|(place, node)| crowding_of(node, nodes[..place].iter().copied()));
    each.fold((0, 0), |(machines, zones), (machine, zone)| (machines + machine, zones + zone))
}

/// The crowded pairs of a spread set of `count` of these nodes.
pub(super) fn fewest_crowded_pairs(mut free: Vec<&NodeSpec>, count: usize) -> Crowding {
    let mut chosen = Vec::new();
    while chosen.len() < count
        && let Some(best) = (0..free.len()).min_by_key(|&it| crowding_of(free[it], chosen.iter().copied()))
    {
        chosen.push(free.swap_remove(best));
    }
    crowded_pairs(&chosen)
}
