//! Plans the next set of voters.

use std::collections::BTreeSet;

use tideline_model::NodeId;

use super::absences::Health;
use super::spread::{better_votes, three_of_four, zone_with_most_of_five};
use crate::ClusterState;
use crate::placement::crowding;

/// With fewer voters than this, the cluster stops while any one of them is down.
pub const SAFE_VOTERS: usize = 3;
/// A cluster of this size has five voters, so that it can restart while one of them is down, unless one of
/// three zones would then be indispensable.
const NODES_FOR_FIVE_VOTERS: usize = 10;

/// Returns the set of voters to change to next. At most one voter that is dead or leaving is replaced, and
/// the set grows to `count`, or else to three or two, if there are enough live nodes. If nobody can replace a voter
/// that has left, the set shrinks. If nothing else is to be done, one vote moves to spread them better,
/// or a fifth or fourth that is in the way is given up.
pub fn plan_voters(
    state: &ClusterState,
    health: impl Fn(NodeId) -> Health,
    voters: &BTreeSet<NodeId>,
    count: usize,
) -> BTreeSet<NodeId> {
    if voters.len() == 1 && count == 1 {
        return voters.clone();
    }
    let is_large = state.nodes().filter(|node| !node.draining).count() >= NODES_FOR_FIVE_VOTERS;
    let count = if is_large { count.max(5) } else { count };
    let large_zone = zone_with_most_of_five(state).filter(|zone| {
        voters.iter().filter(|it| !zone.contains(it) && state.node(**it).is_some()).count() == 2
    });
    let count = if large_zone.is_some() { count.min(SAFE_VOTERS) } else { count };
    let is_fit = |id| health(id) == Health::Alive && !state.is_leaving(id);
    let fit = Vec::from_iter(state.nodes().map(|node| &node.spec).filter(|node| is_fit(node.id)));
    let is_unfit = |&&id: &&NodeId| health(id) == Health::Dead || state.is_leaving(id);
    let leaver = voters.iter().filter(is_unfit).max_by_key(|&&id| health(id));
    let staying: Vec<NodeId> = voters.iter().filter(|&id| Some(id) != leaver).copied().collect();
    let fill = |size: usize| {
        let mut chosen = staying.clone();
        while chosen.len() < size {
            let free = fit.iter().map(|node| node.id).filter(|id| !chosen.contains(id));
            chosen.push(free.min_by_key(|&id| crowding(state, id, &chosen))?);
        }
        Some(BTreeSet::from_iter(chosen))
    };
    let planned = [count, SAFE_VOTERS, 2, 0].into_iter().find_map(|size| fill(size.max(voters.len())));
    let planned = planned.or_else(|| without_a_leaver(state, &health, voters)).filter(|it| it != voters);
    let are_all_fit = fit.iter().filter(|node| voters.contains(&node.id)).count() == voters.len();
    let four_of_five = || {
        let last = *large_zone.as_ref()?.iter().rfind(|node| voters.contains(node))?;
        (voters.len() >= 5).then(|| voters - &BTreeSet::from([last]))
    };
    let spread = || better_votes(&fit, voters).or_else(four_of_five).or_else(|| three_of_four(&fit, voters));
    planned.or_else(|| spread().filter(|_| are_all_fit)).unwrap_or_else(|| voters.clone())
}

/// Takes the vote from one node that has been removed, or that has been drained and is not one of exactly three.
/// The change could never be committed unless a majority of the rest are alive.
fn without_a_leaver(
    state: &ClusterState,
    health: impl Fn(NodeId) -> Health,
    voters: &BTreeSet<NodeId>,
) -> Option<BTreeSet<NodeId>> {
    let is_drained = |id| state.is_leaving(id) && state.shards_on(id).next().is_none();
    let has_left =
        |&&id: &&NodeId| state.removed_nodes.contains(&id) || voters.len() != SAFE_VOTERS && is_drained(id);
    let leaver = voters.iter().filter(has_left).max_by_key(|&&id| health(id))?;
    let rest = voters - &BTreeSet::from([*leaver]);
    let alive = rest.iter().filter(|&&id| health(id) == Health::Alive).count();
    (2 * alive > rest.len()).then_some(rest)
}
