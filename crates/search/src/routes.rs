//! The way from a coordinator to each node. A large cluster is laid out as a square grid, and a node
//! talks only to its row and its column. So it has about 2 √N links, which all searches share.
//!
//! Any other node is reached through a relay, at one of the two corners of the rectangle between
//! them. The coordinator names the relay and replies retrace the path, so nodes need not agree on the
//! grid. After a failure it takes the other corner, and then goes direct.

use std::collections::BTreeMap;
use std::time::Duration;

use tideline_cutoff::RoundId;
use tideline_model::NodeId;
use tokio::time::Instant;

/// How often the usual way is probed while a node is reached by another.
const TRIAL_INTERVAL: Duration = Duration::from_secs(2);
/// A probe that takes longer than this does not bring the usual way back.
const TRIAL_LIMIT: Duration = Duration::from_millis(150);
/// How long a node may leave probes unanswered before they take the next way.
const PROBING_PATIENCE: Duration = Duration::from_secs(1);
/// Once this many nodes behind a relay have failed within this time, the fault is taken to be the relay's.
const FAILURES_TO_SHUN: usize = 3;
const FAILURES_WITHIN: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Way {
    Direct,
    Via(NodeId),
}

pub(crate) struct Routes {
    me: NodeId,
    /// Row by row, ascending. Empty if all frames go direct.
    grid: Vec<NodeId>,
    width: usize,
    my_place: usize,
    detours: BTreeMap<NodeId, Detour>,
}

struct Detour {
    left: Way,
    way: Way,
    since: Instant,
    /// When the usual way was last tried, and the name of that probe if it is unanswered.
    tried_at: Instant,
    trial: Option<RoundId>,
}

impl Routes {
    pub fn new(me: NodeId) -> Self {
        Self { me, grid: Vec::new(), width: 1, my_place: 0, detours: BTreeMap::new() }
    }

    /// `nodes` ascend. A cluster of no more than `direct_nodes` gets no grid.
    pub fn lay_out(&mut self, nodes: Vec<NodeId>, direct_nodes: usize) {
        let my_place = nodes.binary_search(&self.me).ok().filter(|_| nodes.len() > direct_nodes);
        let grid = if my_place.is_some() { nodes } else { Vec::new() };
        if grid != self.grid {
            let (width, my_place) = (grid.len().saturating_sub(1).isqrt() + 1, my_place.unwrap_or(0));
            *self = Self { grid, width, my_place, ..Self::new(self.me) };
        }
    }

    pub fn way_to(&self, node: NodeId) -> Way {
        self.detours.get(&node).map_or_else(|| self.usual_way_to(node), |detour| detour.way)
    }

    /// An attempt that took `way` failed. A node that was merely late is not worth a connection of
    /// its own, or a busy cluster would make them all.
    pub fn failed(&mut self, node: NodeId, way: Way, may_go_direct: bool, now: Instant) {
        if !self.turn_from(node, way, may_go_direct, now) {
            return;
        }
        let turned = self.detours.values().filter(|it| it.left == way && now <= it.since + FAILURES_WITHIN);
        if way != Way::Direct && turned.count() >= FAILURES_TO_SHUN {
            self.shun(way, false, now);
        }
    }

    pub fn relay_lost(&mut self, relay: NodeId, now: Instant) {
        self.shun(Way::Via(relay), true, now);
    }

    /// A node that has answered nothing is about to be probed again.
    pub fn still_mute(&mut self, node: NodeId, now: Instant) {
        match self.detours.get(&node) {
            Some(detour) if now < detour.since + PROBING_PATIENCE => {}
            _ => _ = self.turn_from(node, self.way_to(node), true, now),
        }
    }

    /// The probes to send, all named `round`, so that no search has to find out if a way is back.
    pub fn trials(&mut self, round: RoundId, now: Instant) -> Vec<(NodeId, Way)> {
        let mut due = Vec::new();
        for (&node, detour) in self.detours.iter_mut().filter(|(_, it)| now >= it.tried_at + TRIAL_INTERVAL) {
            (detour.tried_at, detour.trial) = (now, Some(round));
            due.push(node);
        }
        due.into_iter().map(|node| (node, self.usual_way_to(node))).collect()
    }

    pub fn probe_answered(&mut self, node: NodeId, round: RoundId, now: Instant) {
        if self
            .detours
            .get(&node)
            .is_some_and(|it| it.trial == Some(round) && now <= it.tried_at + TRIAL_LIMIT)
        {
            self.detours.remove(&node);
        }
    }

    /// Along this node's row and then down a column, the other way round, and direct.
    fn ways_to(&self, node: NodeId) -> impl Iterator<Item = Way> + Clone {
        let cell = |place: usize| (place / self.width, place % self.width);
        let (my_row, my_column) = cell(self.my_place);
        let far =
            self.grid.binary_search(&node).map(cell).ok().filter(|it| it.0 != my_row && it.1 != my_column);
        let corners = far.into_iter().flat_map(move |(row, column)| [(my_row, column), (row, my_column)]);
        // The last row may be short of a corner.
        let relays = corners.filter_map(|(row, column)| self.grid.get(row * self.width + column));
        relays.map(|&relay| Way::Via(relay)).chain([Way::Direct])
    }

    fn usual_way_to(&self, node: NodeId) -> Way {
        self.ways_to(node).next().unwrap_or(Way::Direct)
    }

    /// Takes the way after `failed`, and says whether that is a change.
    fn turn_from(&mut self, node: NodeId, failed: Way, may_go_direct: bool, now: Instant) -> bool {
        let ways = self.ways_to(node);
        let later = ways.clone().skip_while(|&way| way != failed).chain(ways);
        let mut others = later.filter(|&way| way != failed && (may_go_direct || way != Way::Direct));
        let Some(way) = others.next() else { return false };
        drop(others);
        let before =
            self.detours.insert(node, Detour { left: failed, way, since: now, tried_at: now, trial: None });
        before.is_none_or(|before| before.way != way)
    }

    fn shun(&mut self, way: Way, may_go_direct: bool, now: Instant) {
        let behind = self.grid.iter().copied().filter(|&node| self.way_to(node) == way);
        for node in behind.collect::<Vec<_>>() {
            self.turn_from(node, way, may_go_direct, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn routes(me: u32, nodes: u32) -> Routes {
        let mut routes = Routes::new(NodeId(me));
        routes.lay_out((0..nodes).map(NodeId).collect(), 32);
        routes
    }

    fn way(routes: &Routes, node: u32) -> Way {
        routes.way_to(NodeId(node))
    }

    fn via(relay: u32) -> Way {
        Way::Via(NodeId(relay))
    }

    #[test]
    fn links_grow_with_the_root_of_the_cluster_whatever_its_size() {
        for (nodes, most) in [(32, 31), (33, 10), (100, 18), (101, 19), (400, 38), (1000, 62)] {
            let mut links = vec![BTreeSet::new(); nodes as usize];
            for me in 0..nodes {
                let routes = routes(me, nodes);
                for node in (0..nodes).filter(|&node| node != me) {
                    let relay = if let Way::Via(relay) = way(&routes, node) { relay.0 } else { node };
                    for (from, to) in [(me, relay), (relay, node)].into_iter().filter(|it| it.0 != it.1) {
                        links[from as usize].insert(to);
                        links[to as usize].insert(from);
                    }
                }
            }
            assert_eq!(links.iter().map(BTreeSet::len).max(), Some(most), "{nodes} nodes");
        }
    }

    #[test]
    fn a_late_node_changes_corners_and_only_a_mute_one_goes_direct() {
        let (mut routes, now) = (routes(0, 100), Instant::now());
        for (may_go_direct, next) in [(false, via(50)), (false, via(7)), (true, via(50)), (true, Way::Direct)]
        {
            routes.failed(NodeId(57), way(&routes, 57), may_go_direct, now);
            assert_eq!((way(&routes, 57), way(&routes, 67)), (next, via(7)));
        }
    }

    #[test]
    fn a_relay_is_shunned_for_failures_that_come_together() {
        for (gap, last) in [(Duration::ZERO, via(90)), (FAILURES_WITHIN, via(7))] {
            let (mut routes, now) = (routes(0, 100), Instant::now());
            (1..=3).for_each(|row| routes.failed(NodeId(row * 10 + 7), via(7), false, now + gap * row));
            assert_eq!(way(&routes, 97), last);
        }
    }

    #[test]
    fn only_a_prompt_answer_to_its_trial_brings_a_way_back() {
        let (mut routes, mut now) = (routes(0, 100), Instant::now());
        routes.failed(NodeId(57), via(7), false, now);
        let [trial, other] = [1, 2].map(|number| RoundId { life: 0, number });
        for (answered, took, after) in [(other, 1, via(50)), (trial, 2, via(50)), (trial, 1, via(7))] {
            now += TRIAL_INTERVAL;
            assert_eq!(routes.trials(trial, now), [(NodeId(57), via(7))]);
            routes.probe_answered(NodeId(57), answered, now + TRIAL_LIMIT * took);
            assert_eq!(way(&routes, 57), after);
        }
    }
}
