//! What a coordinator remembers of other nodes between searches, to choose replicas by.
//!
//! Each node has a circuit breaker: after a fault it is asked last, until it has passed a health check
//! that no search waits for. A node that is often late has a lower [`Weight`], and a load score decides
//! among the rest.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tideline_model::NodeId;
use tideline_protocol::AttemptFault;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::choice::{Health, NodeStatus};
use crate::weight::Weight;

/// For a node that is less late than this, waiting is cheaper than asking another.
pub(crate) const GRACE: Duration = Duration::from_millis(40);
/// An answer counts against a node's weight if it took this many times as long as the round's median,
/// plus [`GRACE`]. That is sooner than a hedge, so the weight settles where the node is seldom hedged.
const LATE_FACTOR: u32 = 2;
/// How long a check waits for a node to answer its probe, and the pause after a check that failed.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// If more than one node in this many has an open circuit, the cause is load, which checks would add to.
const NODES_PER_OPEN_CIRCUIT: usize = 3;
/// The weight of the latest round in the running means of lateness and of the usual time.
const LATEST_SHARE: f32 = 0.25;
/// A node's lateness fades at this pace, or it would never be tried again.
const LATENESS_HALVES_IN: Duration = Duration::from_secs(2);
/// Lateness in a longer round is scaled down to one of this length. A heavy user's rounds take seconds, and
/// differ by far more than anybody else would wait, so they would drive all other searches to one node.
const LONGEST_ROUND: Duration = Duration::from_millis(100);
/// Load scores are in milliseconds of delay, plus one for each shard in flight. This is what the
/// frames to and from one more node are worth.
const FRAMES_SCORE: f32 = 10.0;

/// Why a node's circuit is open. The worse cause is the greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    /// It was much later than the others, as any node may be in a burst.
    Slow,
    /// It was unreachable, stayed silent or refused, so it may be rejoining or have writes to catch up with.
    Unready,
}

#[derive(Default)]
struct Peer {
    open_circuit: Option<Cause>,
    /// It has said nothing since it was given up.
    is_silent: bool,
    is_being_checked: bool,
    /// Set by a check that failed.
    next_check: Option<Instant>,
    weight: Weight,
    /// How many shards this coordinator has asked it about, and has no answer for yet.
    in_flight: u32,
    /// How many of its open attempts have been overtaken by the median node of their rounds.
    overdue: u32,
    /// Since when it has been overdue and said nothing. Other searches then avoid it before any round ends.
    quiet_since: Option<Instant>,
    /// How many milliseconds after a round's median node it tends to answer, and when that was computed.
    lateness: Option<(f32, Instant)>,
}

#[derive(Default)]
pub(crate) struct Peers {
    known: Mutex<HashMap<NodeId, Peer>>,
    /// How long the median node of a round tends to take.
    usual: Mutex<Duration>,
    /// Notified when a silent node speaks.
    spoke: Notify,
}

impl Peer {
    fn lateness(&self, now: Instant) -> f32 {
        let faded = |(ms, at): (f32, Instant)| ms / (now - at).div_duration_f32(LATENESS_HALVES_IN).exp2();
        self.lateness.map_or(0.0, faded)
    }

    fn load_score(&self, now: Instant) -> f32 {
        // Half of the nodes are overdue in every round. Moving shards for that alone would make scans less shared.
        let quiet = self.quiet_since.map(|since| now - since).filter(|&quiet| quiet >= GRACE);
        let quiet_ms = quiet.unwrap_or_default().as_secs_f32() * 1e3;
        FRAMES_SCORE + self.in_flight as f32 + self.lateness(now).max(quiet_ms)
    }

    /// `draw` is random, from 0 up to 1.
    fn health(&self, draw: f32, now: Instant) -> Health {
        if self.is_silent {
            Health::Down
        } else if self.open_circuit.is_some() || draw >= self.weight.share(now) {
            Health::Suspect
        } else {
            Health::Healthy
        }
    }

    /// Returns whether a check was due, and then takes it to have begun.
    fn begin_check(&mut self, now: Instant) -> bool {
        let is_due = (self.is_silent || self.open_circuit.is_some())
            && !self.is_being_checked
            && self.next_check.is_none_or(|due| due <= now);
        self.is_being_checked |= is_due;
        is_due
    }
}

impl Peers {
    /// The status of each of `nodes`, and those that are due for a check. [`Self::checked`] must follow
    /// for each of those. `random` decides whether this search may use a node whose weight is low.
    pub fn statuses(
        &self,
        nodes: &[NodeId],
        seems_alive: impl Fn(NodeId) -> bool,
        is_overloaded: bool,
        random: u64,
    ) -> (Vec<NodeStatus>, Vec<NodeId>) {
        let mut peers = self.known.lock();
        let now = Instant::now();
        let excused = excused_cause(&peers, nodes, is_overloaded);
        let mut to_check = Vec::new();
        let status_of = |&node: &NodeId| {
            let peer = peers.entry(node).or_default();
            peer.open_circuit.take_if(|cause| Some(*cause) <= excused);
            let seems_alive = seems_alive(node);
            to_check.extend((seems_alive && peer.begin_check(now)).then_some(node));
            let health = match (seems_alive, peer.is_silent) {
                (true, _) => peer.health(draw_for(node, random), now),
                (false, false) => Health::Down,
                (false, true) => Health::Absent,
            };
            NodeStatus { health, load: peer.load_score(now) }
        };
        (nodes.iter().map(status_of).collect(), to_check)
    }

    pub fn record_fault(&self, node: NodeId, fault: &AttemptFault) {
        let cause = match fault {
            AttemptFault::Lost => return,
            AttemptFault::Slow => Cause::Slow,
            AttemptFault::Silent | AttemptFault::Unreachable | AttemptFault::Refused(_) => Cause::Unready,
        };
        let mut peers = self.known.lock();
        let peer = peers.entry(node).or_default();
        peer.open_circuit = peer.open_circuit.max(Some(cause));
        peer.is_silent |= !matches!(fault, AttemptFault::Refused(_));
    }

    pub fn heard_from(&self, node: NodeId) {
        let mut peers = self.known.lock();
        let Some(peer) = peers.get_mut(&node) else { return };
        peer.quiet_since = peer.quiet_since.map(|_| Instant::now());
        if std::mem::take(&mut peer.is_silent) {
            self.spoke.notify_waiters();
        }
    }

    pub fn is_silent(&self, node: NodeId) -> bool {
        self.known.lock().get(&node).is_some_and(|peer| peer.is_silent)
    }

    pub fn has_open_circuit(&self, node: NodeId) -> bool {
        self.known.lock().get(&node).is_some_and(|peer| peer.open_circuit.is_some())
    }

    /// Waits a moment for a silent node to answer its probe, and says whether it has.
    pub async fn await_probe_reply(&self, node: NodeId) -> bool {
        let heard = async {
            let mut spoke = self.spoke.notified();
            while self.is_silent(node) {
                spoke.await;
                spoke = self.spoke.notified();
            }
        };
        timeout(CHECK_INTERVAL, heard).await.is_ok()
    }

    /// Ends a check. `took` is `None` if it got no answer. One that took clearly longer than a usual
    /// round fails too.
    pub fn checked(&self, node: NodeId, took: Option<Duration>) {
        let limit = *self.usual.lock() + GRACE;
        let cause = took.map_or(Some(Cause::Unready), |took| (took > limit).then_some(Cause::Slow));
        let mut peers = self.known.lock();
        let peer = peers.entry(node).or_default();
        peer.is_being_checked = false;
        peer.open_circuit = peer.open_circuit.and(cause);
        // A probe that went unanswered has already taken as long as the pause.
        peer.next_check = (cause.is_some() && !peer.is_silent).then(|| Instant::now() + CHECK_INTERVAL);
    }

    /// Takes nodes, each with a change in its number of shards in flight.
    pub fn count_in_flight(&self, changes: impl IntoIterator<Item = (NodeId, i32)>) {
        let mut peers = self.known.lock();
        for (node, change) in changes {
            let peer = peers.entry(node).or_default();
            peer.in_flight = peer.in_flight.saturating_add_signed(change);
        }
    }

    /// Changes the number of overdue attempts of each of `nodes`.
    pub fn count_overdue(&self, nodes: impl IntoIterator<Item = NodeId>, change: i32) {
        let mut peers = self.known.lock();
        let now = Instant::now();
        for node in nodes {
            let peer = peers.entry(node).or_default();
            peer.overdue = peer.overdue.saturating_add_signed(change);
            peer.quiet_since = (peer.overdue > 0).then(|| peer.quiet_since.unwrap_or(now));
        }
    }

    /// Takes the time of a round's median node, and that of each node in it.
    pub fn note_round(&self, median: Duration, times: impl Iterator<Item = (NodeId, Duration)>) {
        let mut usual = self.usual.lock();
        *usual = usual.mul_f32(1.0 - LATEST_SHARE) + median.mul_f32(LATEST_SHARE);
        drop(usual);
        let mut peers = self.known.lock();
        let now = Instant::now();
        let scale = LONGEST_ROUND.div_duration_f32(median).min(1.0);
        for (node, took) in times {
            let peer = peers.entry(node).or_default();
            peer.weight.note_answer(took > median * LATE_FACTOR + GRACE, now);
            let late_ms = took.saturating_sub(median).as_secs_f32() * 1e3 * scale;
            peer.lateness = Some((peer.lateness(now) * (1.0 - LATEST_SHARE) + late_ms * LATEST_SHARE, now));
        }
    }
}

/// The worst cause that is put down to load, and so leaves a circuit closed. That is one which many of
/// `nodes` share. Slowness is also excused in an overload.
fn excused_cause(peers: &HashMap<NodeId, Peer>, nodes: &[NodeId], is_overloaded: bool) -> Option<Cause> {
    let causes = Vec::from_iter(nodes.iter().filter_map(|node| peers.get(node)?.open_circuit));
    let most = (peers.len() / NODES_PER_OPEN_CIRCUIT).max(1);
    let is_common = |cause: &Cause| causes.iter().filter(|&other| other >= cause).count() > most;
    [Cause::Unready, Cause::Slow].into_iter().find(is_common).max(is_overloaded.then_some(Cause::Slow))
}

/// A number from 0 up to 1 that differs from node to node. It comes from bits of `random` that matter
/// little to the choice of replicas.
fn draw_for(node: NodeId, random: u64) -> f32 {
    /// 2^16 divided by the golden ratio, which spreads neighbouring nodes evenly.
    const STEP: u16 = 40_503;
    f32::from(((random >> 16) as u16).wrapping_add(STEP.wrapping_mul(node.0 as u16))) / 65_536.0
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const NODE: NodeId = NodeId(1);
    const MS: Duration = Duration::from_millis(1);

    /// The health of [`NODE`], and whether it is due for a check.
    fn status(peers: &Peers) -> (Health, bool) {
        let (statuses, to_check) = peers.statuses(&[NODE], |_| true, false, 0);
        (statuses[0].health, !to_check.is_empty())
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_is_used_again_only_after_a_prompt_check() {
        let peers = Peers::default();
        peers.record_fault(NODE, &AttemptFault::Silent);
        assert_eq!(status(&peers), (Health::Down, true));
        peers.heard_from(NODE);
        assert_eq!(status(&peers), (Health::Suspect, false));
        peers.checked(NODE, Some(GRACE + MS));
        advance(CHECK_INTERVAL).await;
        assert_eq!(status(&peers), (Health::Suspect, true));
        peers.checked(NODE, Some(MS));
        assert_eq!(status(&peers), (Health::Healthy, false));
    }

    /// A hedge goes to a shard's second replica. While a zone is away, that must be the other live one.
    #[tokio::test(start_paused = true)]
    async fn a_busy_node_that_was_late_is_asked_before_one_that_is_absent() {
        let (peers, absent) = (Peers::default(), NodeId(2));
        peers.record_fault(absent, &AttemptFault::Silent);
        peers.record_fault(NODE, &AttemptFault::Slow);
        peers.count_in_flight([(NODE, 5)]);
        let (statuses, _) = peers.statuses(&[NODE, absent], |node| node != absent, false, 0);
        assert!(statuses[0] < statuses[1], "{statuses:?}");
    }

    /// It passes every check, and is hedged in each round that uses it, of which there are ten a second.
    #[tokio::test(start_paused = true)]
    async fn a_node_that_keeps_failing_after_its_checks_is_left_out_for_most_of_the_time() {
        let peers = Peers::default();
        let mut healthy_ms = 0;
        for ms in 0..10_000_u64 {
            let (statuses, to_check) = peers.statuses(&[NODE], |_| true, false, (ms * 40_503) << 16);
            match statuses[0].health {
                Health::Healthy if ms % 100 == 0 => {
                    peers.record_fault(NODE, &AttemptFault::Slow);
                    peers.note_round(MS, [(NODE, 100 * MS)].into_iter());
                }
                Health::Healthy => healthy_ms += 1,
                _ if to_check.is_empty() => {}
                _ => {
                    peers.heard_from(NODE);
                    peers.checked(NODE, Some(MS));
                }
            }
            advance(MS).await;
        }
        assert!((1..10_000 / 8).contains(&healthy_ms), "{healthy_ms}");
    }

    #[tokio::test(start_paused = true)]
    async fn slow_nodes_are_no_excuse_for_an_unready_one() {
        let peers = Peers::default();
        let nodes = Vec::from_iter((0..9).map(NodeId));
        let unhealthy = || {
            let (statuses, _) = peers.statuses(&nodes, |_| true, false, 0);
            Vec::from_iter((0..9).filter(|&place| statuses[place].health != Health::Healthy))
        };
        assert!(unhealthy().is_empty());
        nodes[..4].iter().for_each(|&node| peers.record_fault(node, &AttemptFault::Slow));
        peers.record_fault(nodes[8], &AttemptFault::Silent);
        nodes.iter().for_each(|&node| peers.heard_from(node));
        advance(250 * MS).await;
        assert_eq!(unhealthy(), [8]);
        nodes[..4].iter().for_each(|&node| peers.record_fault(node, &AttemptFault::Silent));
        nodes.iter().for_each(|&node| peers.heard_from(node));
        assert!(unhealthy().is_empty());
    }
}
