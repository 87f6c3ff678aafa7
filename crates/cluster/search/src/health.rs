//! Which nodes a coordinator has found to be failing.
//!
//! Each node has a circuit breaker: after a fault it is asked last, until it has passed a health check
//! that no search waits for.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tideline_model::NodeId;
use tideline_protocol::AttemptFault;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// For a node that is less late than this, waiting is cheaper than asking another.
pub(crate) const GRACE: Duration = Duration::from_millis(40);
/// How long a check waits for a node to answer its probe, and the pause after a check that failed.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// If more than one node in this many has an open circuit, the cause is load, which checks would add to.
const NODES_PER_OPEN_CIRCUIT: usize = 3;
/// The weight of the latest round in the running mean of the usual time.
const LATEST_SHARE: f32 = 0.25;

/// The healthiest variant is first. A node is asked only if no healthier one will do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    #[default]
    Healthy,
    /// It has failed and has yet to pass a health check.
    Suspect,
    /// It was late or silent and has said nothing since, or the log has not heard of it lately.
    Down,
    /// It is silent, and the log has not heard of it either. One that is only down may have been late once in a burst.
    Absent,
}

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
    heard_at: Option<Instant>,
    is_being_checked: bool,
    /// Set by a check that failed.
    next_check: Option<Instant>,
    /// Its last check has failed.
    is_unfit: bool,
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
    /// An overload closes the circuit of a node that was hedged, but doesn't explain its silence.
    fn is_failing(&self) -> bool {
        self.is_silent || self.open_circuit.is_some()
    }

    /// Returns whether a check was due, and then takes it to have begun.
    fn begin_check(&mut self, now: Instant) -> bool {
        let is_due =
            self.is_failing() && !self.is_being_checked && self.next_check.is_none_or(|due| due <= now);
        self.is_being_checked |= is_due;
        is_due
    }
}

impl Peers {
    /// The health of each of `nodes`, and those that are due for a check. [`Self::checked`] must follow for each of those.
    pub fn healths(
        &self,
        nodes: &[NodeId],
        seems_alive: impl Fn(NodeId) -> bool,
        is_overloaded: bool,
    ) -> (Vec<Health>, Vec<NodeId>) {
        let mut peers = self.known.lock();
        let now = Instant::now();
        let excused = excused_cause(&peers, nodes, is_overloaded);
        let mut to_check = Vec::new();
        let health_of = |&node: &NodeId| {
            let peer = peers.entry(node).or_default();
            peer.open_circuit.take_if(|cause| Some(*cause) <= excused);
            let seems_alive = seems_alive(node);
            to_check.extend((seems_alive && peer.begin_check(now)).then_some(node));
            match (seems_alive, peer.is_silent) {
                (true, false) if peer.open_circuit.is_none() => Health::Healthy,
                (true, false) => Health::Suspect,
                (true, true) | (false, false) => Health::Down,
                (false, true) => Health::Absent,
            }
        };
        (nodes.iter().map(health_of).collect(), to_check)
    }

    pub fn record_fault(&self, node: NodeId, fault: &AttemptFault) {
        let cause = match fault {
            AttemptFault::Lost => return,
            AttemptFault::Slow => Cause::Slow,
            AttemptFault::Silent | AttemptFault::Unreachable | AttemptFault::Refused(_) => Cause::Unready,
        };
        let mut peers = self.known.lock();
        let peer = peers.entry(node).or_default();
        peer.is_unfit &= peer.is_failing();
        peer.open_circuit = peer.open_circuit.max(Some(cause));
        peer.is_silent |= !matches!(fault, AttemptFault::Refused(_));
    }

    pub fn heard_from(&self, node: NodeId) {
        let mut peers = self.known.lock();
        let Some(peer) = peers.get_mut(&node) else { return };
        peer.heard_at = Some(Instant::now());
        if std::mem::take(&mut peer.is_silent) {
            self.spoke.notify_waiters();
        }
    }

    /// Tells whether a node has said anything in the last `time`. It holds a lock until it is dropped.
    pub fn heard_within(&self, time: Duration) -> impl Fn(NodeId) -> bool {
        let (peers, now) = (self.known.lock(), Instant::now());
        move |node| peers.get(&node).and_then(|peer| peer.heard_at).is_some_and(|at| now < at + time)
    }

    pub fn is_silent(&self, node: NodeId) -> bool {
        self.known.lock().get(&node).is_some_and(|peer| peer.is_silent)
    }

    /// The nodes whose circuits are open, or that are silent.
    pub fn failing(&self) -> Vec<NodeId> {
        self.known.lock().iter().filter(|(_, peer)| peer.is_failing()).map(|(&node, _)| node).collect()
    }

    /// Whether its fault has outlasted a check, and so is worth a change of the rota.
    pub fn is_unfit(&self, node: NodeId) -> bool {
        self.known.lock().get(&node).is_some_and(|peer| peer.is_unfit && peer.is_failing())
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
    /// round fails too. Returns whether that has changed [`Self::is_unfit`].
    pub fn checked(&self, node: NodeId, took: Option<Duration>) -> bool {
        let limit = *self.usual.lock() + GRACE;
        let cause = took.map_or(Some(Cause::Unready), |took| (took > limit).then_some(Cause::Slow));
        let mut peers = self.known.lock();
        let peer = peers.entry(node).or_default();
        peer.is_being_checked = false;
        peer.open_circuit = peer.open_circuit.and(cause);
        // A probe that went unanswered has already taken as long as the pause.
        peer.next_check = (cause.is_some() && !peer.is_silent).then(|| Instant::now() + CHECK_INTERVAL);
        std::mem::replace(&mut peer.is_unfit, cause.is_some()) != cause.is_some()
    }

    /// Takes the time of a round's median node.
    pub fn note_round(&self, median: Duration) {
        let mut usual = self.usual.lock();
        *usual = usual.mul_f32(1.0 - LATEST_SHARE) + median.mul_f32(LATEST_SHARE);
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

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const NODE: NodeId = NodeId(1);
    const MS: Duration = Duration::from_millis(1);

    /// The health of [`NODE`], and whether it is due for a check.
    fn status(peers: &Peers) -> (Health, bool) {
        let (statuses, to_check) = peers.healths(&[NODE], |_| true, false);
        (statuses[0], !to_check.is_empty())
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

    #[tokio::test(start_paused = true)]
    async fn a_node_that_stays_silent_loses_its_shards_even_in_an_overload() {
        let peers = Peers::default();
        peers.record_fault(NODE, &AttemptFault::Slow);
        assert_eq!(peers.healths(&[NODE], |_| true, true), (vec![Health::Down], vec![NODE]));
        assert!(peers.checked(NODE, None) && peers.is_unfit(NODE));
        peers.heard_from(NODE);
        assert!(!peers.is_unfit(NODE));
    }

    /// A hedge goes to a shard's second replica. While a zone is away, that must be the other live one.
    #[tokio::test(start_paused = true)]
    async fn a_node_that_was_late_is_asked_before_one_that_is_absent() {
        let (peers, absent) = (Peers::default(), NodeId(2));
        peers.record_fault(absent, &AttemptFault::Silent);
        peers.record_fault(NODE, &AttemptFault::Slow);
        let (statuses, _) = peers.healths(&[NODE, absent], |node| node != absent, false);
        assert!(statuses[0] < statuses[1], "{statuses:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn slow_nodes_are_no_excuse_for_an_unready_one() {
        let peers = Peers::default();
        let nodes = Vec::from_iter((0..9).map(NodeId));
        let unhealthy = || {
            let (statuses, _) = peers.healths(&nodes, |_| true, false);
            Vec::from_iter((0..9).filter(|&place| statuses[place] != Health::Healthy))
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
