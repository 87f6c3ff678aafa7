//! What a coordinator remembers of other nodes between searches, to choose replicas by.
//!
//! Each node has one [`Health`], which works as a circuit breaker, and a load score for the choice
//! among the healthy. A node that has failed is used again only after a check that no search waits for.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tideline_model::NodeId;
use tideline_protocol::AttemptFault;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::choice::{Health, NodeStatus};
use crate::stragglers::GRACE;

/// How long a check waits for a node to answer its probe, and the pause after one that failed.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A node that is short of cores passes any check once it is idle. So if it fails again within this
/// time, it rests before its next check, for twice as long each time and at most for this long.
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);
/// The weight of the latest round in the running means below.
const LATEST_SHARE: f32 = 0.25;
/// A node that was late is forgiven at this pace, or it would never be tried again.
const LATENESS_HALVES_IN: Duration = Duration::from_secs(2);
/// Load scores are in milliseconds of delay, with one for each shard in flight. This is what the
/// frames to and from one more node are worth.
const FRAMES_SCORE: f32 = 10.0;

#[derive(Default)]
struct Peer {
    health: Health,
    /// `None` while it is healthy, and during a check.
    next_check: Option<Instant>,
    /// It has refused a search, so it is not enough that it answers a probe.
    has_refused: bool,
    /// When it last became healthy, and how long it had rested before.
    recovered: Option<Instant>,
    backoff: Duration,
    /// Shards that it has been asked about from here, and has yet to answer.
    in_flight: u32,
    /// How many milliseconds after a round's median node it tends to answer, as of when.
    lateness: Option<(f32, Instant)>,
}

#[derive(Default)]
pub(crate) struct Peers {
    known: Mutex<HashMap<NodeId, Peer>>,
    /// How long the median node of a round tends to take.
    usual: Mutex<Duration>,
    /// Rung when a node that was down speaks.
    spoke: Notify,
}

impl Peer {
    fn lateness(&self, now: Instant) -> f32 {
        let faded = |(ms, at): (f32, Instant)| ms / (now - at).div_duration_f32(LATENESS_HALVES_IN).exp2();
        self.lateness.map_or(0.0, faded)
    }
}

impl Peers {
    /// How each of `nodes` stands, and those that are due for a check. [`Self::checked`] must follow for each.
    pub fn statuses(
        &self,
        nodes: &[NodeId],
        seems_alive: impl Fn(NodeId) -> bool,
    ) -> (Vec<NodeStatus>, Vec<NodeId>) {
        let mut peers = self.known.lock();
        let now = Instant::now();
        let mut to_check = Vec::new();
        let status_of = |&node: &NodeId| {
            let peer = peers.entry(node).or_default();
            let seems_alive = seems_alive(node);
            to_check.extend(peer.next_check.take_if(|due| seems_alive && *due <= now).map(|_| node));
            let health = if seems_alive { peer.health } else { Health::Down };
            NodeStatus { health, load: FRAMES_SCORE + peer.in_flight as f32 + peer.lateness(now) }
        };
        (nodes.iter().map(status_of).collect(), to_check)
    }

    /// In an overload any node may be late, and the others have no room for its work, so none rests.
    pub fn record_fault(&self, node: NodeId, fault: &AttemptFault, is_in_overload: bool) {
        let health = match fault {
            AttemptFault::Slow | AttemptFault::Silent | AttemptFault::Unreachable => Health::Down,
            AttemptFault::Refused(_) => Health::Suspect,
            AttemptFault::Lost => return,
        };
        let mut peers = self.known.lock();
        let peer = peers.entry(node).or_default();
        if peer.health == Health::Healthy {
            let has_relapsed =
                !is_in_overload && peer.recovered.is_some_and(|at| at.elapsed() < LONGEST_BACKOFF);
            peer.backoff =
                if has_relapsed { (2 * peer.backoff).clamp(GRACE, LONGEST_BACKOFF) } else { Duration::ZERO };
            peer.next_check = Some(Instant::now() + peer.backoff);
        }
        peer.health = peer.health.max(health);
        peer.has_refused |= health == Health::Suspect;
    }

    pub fn heard_from(&self, node: NodeId) {
        if let Some(peer) = self.known.lock().get_mut(&node).filter(|peer| peer.health == Health::Down) {
            peer.health = Health::Suspect;
            self.spoke.notify_waiters();
        }
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.known.lock().get(&node).is_some_and(|peer| peer.health == Health::Down)
    }

    pub fn has_refused(&self, node: NodeId) -> bool {
        self.known.lock().get(&node).is_some_and(|peer| peer.has_refused)
    }

    /// Waits a moment for a node that is down to answer its probe, and says whether it has.
    pub async fn await_probe_reply(&self, node: NodeId) -> bool {
        let heard = async {
            let mut spoke = self.spoke.notified();
            while self.is_down(node) {
                spoke.await;
                spoke = self.spoke.notified();
            }
        };
        timeout(CHECK_INTERVAL, heard).await.is_ok()
    }

    /// `took` is `None` if the check failed. One that took clearly longer than a usual round fails too.
    pub fn checked(&self, node: NodeId, took: Option<Duration>) {
        let has_passed = took.is_some_and(|took| took <= *self.usual.lock() + GRACE);
        let mut peers = self.known.lock();
        let peer = peers.entry(node).or_default();
        if has_passed {
            peer.health = Health::Healthy;
            peer.has_refused = false;
            peer.recovered = Some(Instant::now());
        } else {
            // A probe that went unanswered has taken that long already.
            let pause = if peer.health == Health::Down { Duration::ZERO } else { CHECK_INTERVAL };
            peer.next_check = Some(Instant::now() + pause);
        }
    }

    /// Takes nodes, each with a change in its number of shards in flight.
    pub fn count_in_flight(&self, changes: impl IntoIterator<Item = (NodeId, i32)>) {
        let mut peers = self.known.lock();
        for (node, change) in changes {
            let peer = peers.entry(node).or_default();
            peer.in_flight = peer.in_flight.saturating_add_signed(change);
        }
    }

    /// Takes the time of a round's median node, and that of each node in it.
    pub fn note_round(&self, median: Duration, times: impl Iterator<Item = (NodeId, Duration)>) {
        let mut usual = self.usual.lock();
        *usual = usual.mul_f32(1.0 - LATEST_SHARE) + median.mul_f32(LATEST_SHARE);
        drop(usual);
        let mut peers = self.known.lock();
        let now = Instant::now();
        for (node, took) in times {
            let peer = peers.entry(node).or_default();
            let late_ms = took.saturating_sub(median).as_secs_f32() * 1e3;
            peer.lateness = Some((peer.lateness(now) * (1.0 - LATEST_SHARE) + late_ms * LATEST_SHARE, now));
        }
    }
}

#[cfg(test)]
mod tests {
    use tideline_protocol::ShardTarget;
    use tokio::time::advance;

    use super::*;
    use crate::choice::{Holders, Strategy};

    const NODE: NodeId = NodeId(1);
    const MS: Duration = Duration::from_millis(1);

    fn status(peers: &Peers) -> (Health, bool) {
        let (statuses, to_check) = peers.statuses(&[NODE], |_| true);
        (statuses[0].health, !to_check.is_empty())
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_is_used_again_only_after_a_prompt_check() {
        let peers = Peers::default();
        peers.record_fault(NODE, &AttemptFault::Silent, false);
        assert_eq!(status(&peers), (Health::Down, true));
        peers.heard_from(NODE);
        assert_eq!(status(&peers), (Health::Suspect, false));
        peers.checked(NODE, Some(GRACE + MS));
        advance(CHECK_INTERVAL).await;
        assert_eq!(status(&peers), (Health::Suspect, true));
        peers.checked(NODE, Some(MS));
        assert_eq!(status(&peers), (Health::Healthy, false));
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_keeps_failing_after_its_checks_is_left_out_for_most_of_the_time() {
        let (peers, mut healthy_ms) = (Peers::default(), 0);
        for ms in 0..10_000 {
            match status(&peers) {
                (Health::Healthy, _) if ms % 100 == 0 => peers.record_fault(NODE, &AttemptFault::Slow, false),
                (Health::Healthy, _) => healthy_ms += 1,
                (_, true) => peers.checked(NODE, Some(MS)),
                (_, false) => {}
            }
            advance(MS).await;
        }
        assert!((1..10_000 / 8).contains(&healthy_ms), "{healthy_ms}");
    }

    const TRIO: [NodeId; 3] = [NodeId(0), NODE, NodeId(2)];

    /// Notes a round of [`TRIO`] that took `gap`, in which [`NODE`] may have come last by that much.
    async fn round(peers: &Peers, gap: Duration, is_late: bool) {
        let took = |node| if node == NODE && is_late { MS + gap } else { MS };
        peers.note_round(MS, TRIO.into_iter().map(|node| (node, took(node))));
        advance(gap).await;
    }

    /// How many of 256 searches, of three shards that all of [`TRIO`] hold, would ask `node` first for any.
    fn uses(peers: &Peers, node: NodeId, strategy: Strategy) -> usize {
        let asks = |&random: &u64| {
            let mut targets =
                [0; 3].map(|_| ShardTarget { request: Default::default(), replicas: TRIO.to_vec() });
            let holders = Holders::of(&targets);
            let (statuses, _) = peers.statuses(&holders.nodes, |_| true);
            holders.choose(&mut targets, &statuses, strategy, NodeId(9), random << 32 | random);
            targets.iter().any(|target| target.replicas[0] == node)
        };
        (0..256).filter(asks).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_keeps_being_late_is_left_out_of_most_searches_even_in_an_overload() {
        let peers = Peers::default();
        for _ in 0..5 {
            round(&peers, 100 * MS, true).await;
            peers.record_fault(NODE, &AttemptFault::Slow, true);
            peers.checked(NODE, Some(MS));
        }
        for strategy in [Strategy::FewNodes, Strategy::PreferredReplicas] {
            assert!(uses(&peers, NODE, strategy) < 32, "{strategy:?}");
        }
        assert_eq!(
            [TRIO[0], TRIO[2]].map(|node| uses(&peers, node, Strategy::PreferredReplicas)),
            [256, 256]
        );
        advance(5 * LATENESS_HALVES_IN).await;
        assert_eq!(uses(&peers, NODE, Strategy::PreferredReplicas), 256, "it is tried again");
    }

    #[tokio::test(start_paused = true)]
    async fn slow_nodes_are_no_excuse_for_an_unready_one() {
        let (peers, nodes) = (Peers::default(), Vec::from_iter((0..9).map(NodeId)));
        nodes[..4].iter().for_each(|&node| peers.record_fault(node, &AttemptFault::Slow, true));
        peers.record_fault(nodes[8], &AttemptFault::Silent, true);
        nodes.iter().for_each(|&node| peers.heard_from(node));
        nodes[..4].iter().for_each(|&node| peers.checked(node, Some(MS)));
        peers.checked(nodes[8], None);
        let (statuses, _) = peers.statuses(&nodes, |_| true);
        let unhealthy = (0..9).filter(|&place| statuses[place].health != Health::Healthy);
        assert_eq!(Vec::from_iter(unhealthy), [8]);
    }
}
