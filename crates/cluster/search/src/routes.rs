//! The route from a coordinator to each node, on the log's [`Grid`]. After a failure it takes the other
//! corner, and then goes direct. Requests that may wait for an epoch go through the node's hub instead.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tideline_model::NodeId;
use tideline_protocol::RoundId;
use tideline_routing::Grid;
use tokio::time::Instant;

/// How often the usual route is probed while a node is reached by another.
const TRIAL_INTERVAL: Duration = Duration::from_secs(2);
/// A probe that takes longer than this does not bring the usual route back.
const TRIAL_LIMIT: Duration = Duration::from_millis(150);
/// How long a node may leave probes unanswered before they take the next route.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// Once this many nodes behind a relay have failed within this time, the fault is taken to be the relay's.
const FAILURES_TO_AVOID_RELAY: usize = 3;
const FAILURES_WITHIN: Duration = Duration::from_millis(250);
/// A hub is probed again if it has been unused for this long, since its stream may have closed.
const HUB_STAYS_READY: Duration = Duration::from_secs(10);
/// A probe may have to open a connection. All coordinators begin to use the hubs at once, and so take turns.
const HUBS_PROBED_A_ROUND: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Route {
    Direct,
    Via(NodeId),
}

#[derive(Default)]
pub(crate) struct Routes {
    grid: Arc<Grid>,
    detours: BTreeMap<NodeId, Detour>,
    relays_down: Vec<NodeId>,
    hubs: BTreeMap<NodeId, Hub>,
}

/// A hub is used only after it has answered a probe. So no search waits for a connection to it, or has to find out
/// whether it works again. Only one that has failed must answer promptly: in an overload none does, and hubs are
/// then needed most.
#[derive(Clone, Copy)]
enum Hub {
    Probed { round: RoundId, at: Instant, limit: Duration },
    Failed(Instant),
    Used(Instant),
}

struct Detour {
    left: Route,
    route: Route,
    since: Instant,
    /// When the usual route was last tried, and the name of that probe if it is unanswered.
    tried_at: Instant,
    trial: Option<RoundId>,
}

impl Routes {
    /// Another grid has other routes, so what was known of the last is forgotten.
    pub fn lay_out(&mut self, grid: Arc<Grid>) {
        if !Arc::ptr_eq(&grid, &self.grid) {
            *self = Self { grid, ..Self::default() };
        }
    }

    pub fn route_to(&self, node: NodeId) -> Route {
        let detour = self.detours.get(&node).map(|detour| detour.route);
        let is_open = |route: &Route| self.routes_to(node).any(|open| open == *route);
        detour.filter(is_open).unwrap_or_else(|| self.usual_route_to(node))
    }

    /// The route for a request that may wait for an epoch. A node that has failed lately keeps to its detour.
    pub fn shared_route_to(&mut self, node: NodeId, now: Instant) -> Route {
        let hub = self.grid.hub_of(node).filter(|hub| !self.relays_down.contains(hub));
        match hub.and_then(|hub| Some((hub, self.hubs.get_mut(&hub)?))) {
            Some((hub, Hub::Used(at)))
                if now < *at + HUB_STAYS_READY && !self.detours.contains_key(&node) =>
            {
                *at = now;
                Route::Via(hub)
            }
            _ => self.route_to(node),
        }
    }

    /// A few of the hubs that are not in use, which are to get probes named `round`.
    pub fn hubs_to_probe(&mut self, round: RoundId, now: Instant) -> Vec<NodeId> {
        let is_due = |hub: &NodeId| match self.hubs.get(hub) {
            _ if self.relays_down.contains(hub) => false,
            Some(&(Hub::Probed { at, .. } | Hub::Failed(at))) => now >= at + TRIAL_INTERVAL,
            Some(&Hub::Used(at)) => now >= at + HUB_STAYS_READY,
            None => true,
        };
        let hubs = self.grid.hubs();
        let (before, after) = hubs.split_at(round.boot_id as usize % hubs.len().max(1));
        let due =
            Vec::from_iter(after.iter().chain(before).copied().filter(is_due).take(HUBS_PROBED_A_ROUND));
        for &hub in &due {
            let limit = match self.hubs.get(&hub) {
                Some(Hub::Failed(_)) => TRIAL_LIMIT,
                Some(&Hub::Probed { limit, .. }) => limit,
                Some(Hub::Used(_)) | None => TRIAL_INTERVAL,
            };
            self.hubs.insert(hub, Hub::Probed { round, at: now, limit });
        }
        due
    }

    /// Otherwise a node that was merely late would be sent round by the other corner, even if the
    /// relay there is known to be down.
    pub fn set_relays_down(&mut self, relays: Vec<NodeId>) {
        self.relays_down = relays;
    }

    /// An attempt that took `route` failed. A node that was merely late is not worth a connection of
    /// its own, or a busy cluster would connect every pair of nodes.
    pub fn failed(&mut self, node: NodeId, route: Route, may_go_direct: bool, now: Instant) {
        if !self.reroute(node, route, may_go_direct, now) {
            return;
        }
        let turned = self.detours.values().filter(|it| it.left == route && now <= it.since + FAILURES_WITHIN);
        if route != Route::Direct && turned.count() >= FAILURES_TO_AVOID_RELAY {
            self.avoid(route, false, now);
        }
    }

    pub fn relay_lost(&mut self, relay: NodeId, now: Instant) {
        self.avoid(Route::Via(relay), true, now);
    }

    /// Takes the route of each attempt of a round, and whether it was late. If all behind a relay were,
    /// the fault is the relay's.
    pub fn leave_late_relays(&mut self, attempts: impl Iterator<Item = (Route, bool)> + Clone, now: Instant) {
        let mut late = BTreeMap::<Route, usize>::new();
        for (route, _) in attempts.clone().filter(|&(route, was_late)| was_late && route != Route::Direct) {
            *late.entry(route).or_default() += 1;
        }
        for (route, _) in late.into_iter().filter(|&(_, count)| count >= FAILURES_TO_AVOID_RELAY) {
            if !attempts.clone().any(|attempt| attempt == (route, false)) {
                self.avoid(route, false, now);
            }
        }
    }

    /// Call before probing a node that is still silent. After [`PROBE_TIMEOUT`] the probes take the next route.
    pub fn still_silent(&mut self, node: NodeId, now: Instant) {
        match self.detours.get(&node) {
            Some(detour) if now < detour.since + PROBE_TIMEOUT => {}
            _ => _ = self.reroute(node, self.route_to(node), true, now),
        }
    }

    /// The probes that are due along the usual routes, all named `round`. With them no search has to find out
    /// whether a route works again.
    pub fn trials(&mut self, round: RoundId, now: Instant) -> Vec<(NodeId, Route)> {
        let mut due = Vec::new();
        for (&node, detour) in self.detours.iter_mut().filter(|(_, it)| now >= it.tried_at + TRIAL_INTERVAL) {
            detour.tried_at = now;
            detour.trial = Some(round);
            due.push(node);
        }
        due.into_iter().map(|node| (node, self.usual_route_to(node))).collect()
    }

    pub fn probe_answered(&mut self, node: NodeId, round: RoundId, now: Instant) {
        if matches!(self.hubs.get(&node), Some(&Hub::Probed { round: named, at, limit }) if named == round && now <= at + limit)
        {
            self.hubs.insert(node, Hub::Used(now));
        }
        if self
            .detours
            .get(&node)
            .is_some_and(|it| it.trial == Some(round) && now <= it.tried_at + TRIAL_LIMIT)
        {
            self.detours.remove(&node);
        }
    }

    /// Leaves out a relay that is down, unless both are. A busy cluster, in which many seem to be, would
    /// otherwise connect every node to every other.
    fn routes_to(&self, node: NodeId) -> impl Iterator<Item = Route> + Clone {
        let relays = self.grid.relays_to(node);
        let is_up = |relay: &NodeId| !self.relays_down.contains(relay);
        let has_choice = relays.clone().any(|relay| is_up(&relay));
        relays.filter(move |relay| !has_choice || is_up(relay)).map(Route::Via).chain([Route::Direct])
    }

    fn usual_route_to(&self, node: NodeId) -> Route {
        self.routes_to(node).next().unwrap_or(Route::Direct)
    }

    /// Takes the route after `failed`, and says whether that is a change.
    fn reroute(&mut self, node: NodeId, failed: Route, may_go_direct: bool, now: Instant) -> bool {
        let candidates = self.routes_to(node);
        let later = candidates.clone().skip_while(|&route| route != failed).chain(candidates);
        let mut others = later.filter(|&route| route != failed && (may_go_direct || route != Route::Direct));
        let Some(route) = others.next() else { return false };
        drop(others);
        let before =
            self.detours.insert(node, Detour { left: failed, route, since: now, tried_at: now, trial: None });
        before.is_none_or(|before| before.route != route)
    }

    fn avoid(&mut self, route: Route, may_go_direct: bool, now: Instant) {
        if let Route::Via(relay) = route {
            self.hubs.entry(relay).and_modify(|hub| *hub = Hub::Failed(now));
        }
        let behind = self.grid.nodes().iter().copied().filter(|&node| self.route_to(node) == route);
        for node in behind.collect::<Vec<_>>() {
            self.reroute(node, route, may_go_direct, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn routes(me: u32, nodes: u32) -> Routes {
        let grid = Grid::new(NodeId(me), &Vec::from_iter((0..nodes).map(|node| (NodeId(node), ""))), 32);
        Routes { grid: Arc::new(grid), ..Routes::default() }
    }

    fn route(routes: &Routes, node: u32) -> Route {
        routes.route_to(NodeId(node))
    }

    fn via(relay: u32) -> Route {
        Route::Via(NodeId(relay))
    }

    #[test]
    fn a_late_node_changes_corners_and_only_a_silent_one_goes_direct() {
        let mut routes = routes(0, 100);
        let now = Instant::now();
        for (may_go_direct, next) in
            [(false, via(50)), (false, via(7)), (true, via(50)), (true, Route::Direct)]
        {
            routes.failed(NodeId(57), route(&routes, 57), may_go_direct, now);
            assert_eq!((route(&routes, 57), route(&routes, 67)), (next, via(7)));
        }
    }

    #[test]
    fn a_relay_is_avoided_for_failures_that_come_together() {
        for (gap, last) in [(Duration::ZERO, via(90)), (FAILURES_WITHIN, via(7))] {
            let mut routes = routes(0, 100);
            let now = Instant::now();
            (1..=3).for_each(|row| routes.failed(NodeId(row * 10 + 7), via(7), false, now + gap * row));
            assert_eq!(route(&routes, 97), last);
        }
    }

    #[test]
    fn a_relay_is_left_only_if_all_behind_it_were_late() {
        for (late, next) in [([true, true, true, false], via(7)), ([true; 4], via(90))] {
            let mut routes = routes(0, 100);
            routes.leave_late_relays(late.into_iter().map(|was_late| (via(7), was_late)), Instant::now());
            assert_eq!((route(&routes, 97), route(&routes, 98)), (next, via(8)));
        }
    }

    #[test]
    fn only_a_prompt_answer_to_its_trial_brings_a_route_back() {
        let mut routes = routes(0, 100);
        let mut now = Instant::now();
        routes.failed(NodeId(57), via(7), false, now);
        let [trial, other] = [1, 2].map(|number| RoundId { boot_id: 0, number });
        for (answered, took, after) in [(other, 1, via(50)), (trial, 2, via(50)), (trial, 1, via(7))] {
            now += TRIAL_INTERVAL;
            assert_eq!(routes.trials(trial, now), [(NodeId(57), via(7))]);
            routes.probe_answered(NodeId(57), answered, now + TRIAL_LIMIT * took);
            assert_eq!(route(&routes, 57), after);
        }
    }

    #[test]
    fn a_late_node_is_not_sent_round_by_a_relay_that_is_down() {
        let mut routes = routes(0, 100);
        let node = NodeId(55);
        let [usual, other] = [5, 50].map(|relay| Route::Via(NodeId(relay)));
        routes.failed(node, usual, false, Instant::now());
        assert_eq!(routes.route_to(node), other);

        routes.set_relays_down(vec![NodeId(50)]);
        assert_eq!(routes.route_to(node), usual);
        routes.failed(node, usual, false, Instant::now());
        assert_eq!(routes.route_to(node), usual);
        routes.failed(node, usual, true, Instant::now());
        assert_eq!(routes.route_to(node), Route::Direct);
    }
}
