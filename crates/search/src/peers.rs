//! What a coordinator remembers of other nodes between searches, to choose replicas by.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tideline_cutoff::Fault;
use tideline_model::NodeId;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::choice::{Doubt, Standing};
use crate::trust::Trust;

/// How often a mute node is probed while searches would have a use for it, and the log hears it.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// After a rehearsal that failed.
const REHEARSAL_PAUSE: Duration = Duration::from_millis(250);
/// In a burst any node may be hedged, and the others have no room for its work. So it has this long
/// to pass a rehearsal before it is doubted.
const BENEFIT_OF_DOUBT: Duration = Duration::from_millis(250);
/// If more than one node in this many is on probation, the cause is load, which rehearsals would add to.
/// But many slow nodes are no excuse for one that is unready.
const NODES_A_PROBATION: usize = 3;
/// The weight of the latest round in the usual time of a round.
const LATEST_ROUND_SHARE: f32 = 0.05;
/// A node that was late is forgiven at this pace, or it would never be tried again.
const LATENESS_HALVES_IN: Duration = Duration::from_secs(2);
/// The weight of the latest round in a node's lateness.
const LATEST_SHARE: f32 = 0.25;
/// Prices are in milliseconds of delay. This is what the frames to and from one more node are worth.
const FRAMES_PRICE: f32 = 10.0;
const OWED_SHARD_PRICE: f32 = 1.0;
/// A node is a straggler once it has taken this many times as long as the round's median node.
const STRAGGLER_FACTOR: u32 = 3;
/// It loses trust sooner, so that its share settles where it is seldom hedged.
const LATE_FACTOR: u32 = 2;
/// Until then, waiting is cheaper than asking again.
const STRAGGLER_GRACE: Duration = Duration::from_millis(40);

#[derive(Default)]
struct Peer {
    trust: Trust,
    /// Shards that it has been asked about from here, and has yet to answer.
    owed: u32,
    /// Those of them that half of their round's nodes have answered.
    overdue: u32,
    /// Since when it has been overdue and said nothing. Counted from the question, every round trip
    /// would look like lateness, and drive shards from their homes.
    quiet_since: Option<Instant>,
    /// How many milliseconds after a round's median node it tends to answer, as of when.
    lateness: Option<(f32, Instant)>,
    /// Set from a silence until its next reply: when to probe it. No search has to wait for it to
    /// learn that it is back.
    mute: Option<Instant>,
    probation: Option<Probation>,
}

/// Lasts from a fault until the node has got through a rehearsal in good time.
#[derive(Clone, Copy)]
struct Probation {
    doubt: Doubt,
    doubted_from: Instant,
    /// `None` during one.
    next_rehearsal: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Peers {
    known: Mutex<HashMap<NodeId, Peer>>,
    /// How long the median node of a round tends to take.
    usual: Mutex<Duration>,
    /// Rung when a mute node speaks.
    spoke: Notify,
}

#[derive(Default)]
pub(crate) struct Verdict {
    pub standings: Vec<Standing>,
    pub to_probe: Vec<NodeId>,
    /// Each must be followed by [`Peers::rehearsed`].
    pub to_rehearse: Vec<NodeId>,
}

/// What one round has added to the peers' debts. Dropping it takes that off again.
pub(crate) struct Debts<'a> {
    peers: &'a Peers,
    began: Instant,
    /// By attempt.
    debts: Vec<Debt>,
    /// How many attempts the round began with, how many of those have ended, and how long half took.
    first: usize,
    settled: usize,
    median: Option<Duration>,
}

struct Debt {
    node: NodeId,
    owed: u32,
    is_due: bool,
    took: Option<Duration>,
}

impl Peer {
    fn lateness(&self, now: Instant) -> f32 {
        let faded = |(ms, at): (f32, Instant)| ms / (now - at).div_duration_f32(LATENESS_HALVES_IN).exp2();
        self.lateness.map_or(0.0, faded)
    }

    fn doubt(&self, now: Instant, luck: f32) -> Option<Doubt> {
        match self.probation.filter(|it| it.doubted_from <= now).map(|it| it.doubt) {
            doubt if self.mute.is_none() => doubt.or((luck >= self.trust.share(now)).then_some(Doubt::Slow)),
            Some(Doubt::Unready) => Some(Doubt::Mute),
            _ => Some(Doubt::Slow),
        }
    }

    fn price(&self, now: Instant) -> f32 {
        let quiet = self.quiet_since.map_or(0.0, |since| milliseconds(now - since));
        FRAMES_PRICE + self.owed as f32 * OWED_SHARD_PRICE + self.lateness(now).max(quiet)
    }

    fn release(&mut self, shards: u32, is_due: bool) {
        self.owed -= shards;
        self.overdue -= if is_due { shards } else { 0 };
        self.quiet_since = self.quiet_since.filter(|_| self.overdue > 0);
    }
}

impl Peers {
    /// In an overload any node may be slow, so that is no cause for probation. `chance` is a random
    /// number, which decides whether a node that is not fully trusted is used.
    pub fn judge(
        &self,
        nodes: &[NodeId],
        seems_alive: impl Fn(NodeId) -> bool,
        is_in_overload: bool,
        chance: u64,
    ) -> Verdict {
        let (mut peers, now, mut verdict) = (self.known.lock(), Instant::now(), Verdict::default());
        let doubts = Vec::from_iter(nodes.iter().filter_map(|node| Some(peers.get(node)?.probation?.doubt)));
        let most = (peers.len() / NODES_A_PROBATION).max(1);
        let is_common = |doubt: &Doubt| doubts.iter().filter(|&other| other >= doubt).count() > most;
        let pardoned = [Doubt::Unready, Doubt::Slow].into_iter().find(is_common);
        let pardoned = pardoned.max(is_in_overload.then_some(Doubt::Slow));
        for &node in nodes {
            let (peer, seems_alive) = (peers.entry(node).or_default(), seems_alive(node));
            peer.probation.take_if(|it| Some(it.doubt) <= pardoned);
            if seems_alive && peer.mute.is_some_and(|due| due <= now) {
                peer.mute = Some(now + PROBE_INTERVAL);
                verdict.to_probe.push(node);
            }
            if let Some(probation) = peer.probation.as_mut().filter(|_| seems_alive) {
                verdict.to_rehearse.extend(probation.next_rehearsal.take_if(|due| *due <= now).map(|_| node));
            }
            let doubt = peer.doubt(now, luck(chance, node)).max((!seems_alive).then_some(Doubt::Missing));
            verdict.standings.push(Standing { doubt, price: peer.price(now) });
        }
        verdict
    }

    /// Waits a moment for a mute node to answer its probe, and says whether it has.
    pub async fn await_word(&self, node: NodeId) -> bool {
        let heard = async {
            let mut spoke = self.spoke.notified();
            while self.is_mute(node) {
                spoke.await;
                spoke = self.spoke.notified();
            }
        };
        timeout(PROBE_INTERVAL, heard).await.is_ok()
    }

    /// `took` is `None` if it failed.
    pub fn rehearsed(&self, node: NodeId, took: Option<Duration>) {
        let limit = *self.usual.lock() + STRAGGLER_GRACE;
        let doubt = took.map_or(Some(Doubt::Unready), |took| (took > limit).then_some(Doubt::Slow));
        let (mut peers, now) = (self.known.lock(), Instant::now());
        let again =
            |doubt| Probation { doubt, doubted_from: now, next_rehearsal: Some(now + REHEARSAL_PAUSE) };
        let probation = &mut peers.entry(node).or_default().probation;
        *probation = probation.and(doubt.map(again));
    }

    pub fn is_mute(&self, node: NodeId) -> bool {
        self.known.lock().get(&node).is_some_and(|peer| peer.mute.is_some())
    }

    pub fn blame(&self, node: NodeId, fault: &Fault) {
        let (mut peers, now) = (self.known.lock(), Instant::now());
        let peer = peers.entry(node).or_default();
        match fault {
            Fault::Slow | Fault::Silent | Fault::Unreachable => _ = peer.mute.get_or_insert(now),
            Fault::Refused(_) => {}
            Fault::Lost => return,
        }
        let first =
            Probation { doubt: Doubt::Slow, doubted_from: now + BENEFIT_OF_DOUBT, next_rehearsal: Some(now) };
        let probation = peer.probation.get_or_insert(first);
        if *fault != Fault::Slow {
            (probation.doubt, probation.doubted_from) = (Doubt::Unready, now);
        }
    }

    pub fn heard_from(&self, node: NodeId) {
        if let Some(peer) = self.known.lock().get_mut(&node) {
            peer.quiet_since = peer.quiet_since.map(|_| Instant::now());
            if peer.mute.take().is_some() {
                self.spoke.notify_waiters();
            }
        }
    }

    pub fn debts(&self) -> Debts<'_> {
        Debts { peers: self, began: Instant::now(), debts: Vec::new(), first: 0, settled: 0, median: None }
    }
}

impl Debts<'_> {
    /// Takes each new attempt's node and number of shards, in the order of the attempts.
    pub fn asked(&mut self, attempts: impl Iterator<Item = (NodeId, u32)>) {
        let (mut peers, known) = (self.peers.known.lock(), self.debts.len());
        for (node, owed) in attempts {
            self.debts.push(Debt { node, owed, is_due: false, took: None });
            peers.entry(node).or_default().owed += owed;
        }
        drop(peers);
        if known == 0 {
            self.first = self.debts.len();
        }
        // These have no others to be compared with.
        if known > 0 || self.first == 1 {
            self.fall_due(known);
        }
    }

    /// The attempts from this one on are late from now, if they are open.
    fn fall_due(&mut self, attempt: usize) {
        let (mut peers, now) = (self.peers.known.lock(), Instant::now());
        for debt in self.debts[attempt..].iter_mut().filter(|debt| debt.owed > 0 && !debt.is_due) {
            let peer = peers.entry(debt.node).or_default();
            (debt.is_due, peer.overdue) = (true, peer.overdue + debt.owed);
            peer.quiet_since.get_or_insert(now);
        }
    }

    pub fn answered(&mut self, node: NodeId, attempt: u32) {
        let debt = self.debts.get_mut(attempt as usize);
        let Some(debt) = debt.filter(|debt| debt.node == node && debt.owed > 0) else { return };
        debt.owed -= 1;
        self.peers.known.lock().entry(node).or_default().release(1, debt.is_due);
        if debt.owed == 0 && (attempt as usize) < self.first {
            debt.took = Some(self.began.elapsed());
            self.settled += 1;
            if self.median.is_none() && 2 * self.settled >= self.first {
                self.median = debt.took;
                self.fall_due(0);
            }
        }
    }

    /// Shards are alike, so the time that the median node took tells what the others should need.
    pub fn has_stragglers(&self) -> bool {
        self.median.is_some_and(|median| self.began.elapsed() > median * STRAGGLER_FACTOR + STRAGGLER_GRACE)
    }

    /// For each attempt that the round began with, whether it took clearly longer than the median.
    pub fn were_late(&self) -> impl Iterator<Item = bool> + Clone {
        let (limit, elapsed) = (self.median.map(|median| median + STRAGGLER_GRACE), self.began.elapsed());
        let was_late = move |debt: &Debt| limit.is_some_and(|limit| debt.took.unwrap_or(elapsed) > limit);
        self.debts[..self.first].iter().map(was_late)
    }
}

impl Drop for Debts<'_> {
    fn drop(&mut self) {
        if let Some(median) = self.median {
            let mut usual = self.peers.usual.lock();
            *usual = usual.mul_f32(1.0 - LATEST_ROUND_SHARE) + median.mul_f32(LATEST_ROUND_SHARE);
        }
        let (mut peers, now) = (self.peers.known.lock(), Instant::now());
        for (attempt, debt) in self.debts.iter().enumerate() {
            let peer = peers.entry(debt.node).or_default();
            peer.release(debt.owed, debt.is_due);
            if let Some(median) = self.median.filter(|_| self.first > 1 && attempt < self.first) {
                let took = debt.took.unwrap_or(now - self.began);
                peer.trust.note(took > median * LATE_FACTOR + STRAGGLER_GRACE, now);
                let late = milliseconds(took.saturating_sub(median));
                peer.lateness = Some((peer.lateness(now) * (1.0 - LATEST_SHARE) + late * LATEST_SHARE, now));
            }
        }
    }
}

/// Evenly from 0 up to 1, and another for each node.
fn luck(chance: u64, node: NodeId) -> f32 {
    const GOLDEN_STEP: u16 = 40_503;
    f32::from(((chance >> 16) as u16).wrapping_add(GOLDEN_STEP.wrapping_mul(node.0 as u16))) / 65_536.0
}

fn milliseconds(time: Duration) -> f32 {
    time.as_secs_f32() * 1e3
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_nodes_are_no_excuse_for_an_unready_one() {
        let (peers, nodes) = (Peers::default(), Vec::from_iter((0..9).map(NodeId)));
        let doubted = || {
            let standings = peers.judge(&nodes, |_| true, false, 0).standings;
            standings.iter().filter(|it| it.doubt.is_some()).count()
        };
        assert_eq!(doubted(), 0);
        nodes[..4].iter().for_each(|&node| peers.blame(node, &Fault::Slow));
        peers.blame(nodes[8], &Fault::Silent);
        nodes.iter().for_each(|&node| peers.heard_from(node));
        tokio::time::advance(BENEFIT_OF_DOUBT).await;
        assert_eq!(doubted(), 1);
        nodes[..4].iter().for_each(|&node| peers.blame(node, &Fault::Silent));
        nodes.iter().for_each(|&node| peers.heard_from(node));
        assert_eq!(doubted(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_keeps_being_late_is_left_out_of_most_searches_even_in_an_overload() {
        let (peers, nodes) = (Peers::default(), [0, 1, 2].map(NodeId));
        for _ in 0..5 {
            let mut debts = peers.debts();
            debts.asked(nodes.iter().map(|&node| (node, 1)));
            (0..2).for_each(|attempt| debts.answered(NodeId(attempt), attempt));
            tokio::time::advance(Duration::from_millis(100)).await;
        }
        let uses = |place: usize| {
            let verdicts = (0..256).map(|chance| peers.judge(&nodes, |_| true, true, chance << 24));
            verdicts.filter(|verdict| verdict.standings[place].doubt.is_none()).count()
        };
        assert_eq!([0, 1].map(uses), [256, 256]);
        assert!((1..32).contains(&uses(2)), "{}", uses(2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_is_dear_for_lagging_behind_the_others_and_not_for_the_round_trip() {
        let (peers, nodes) = (Peers::default(), [0, 1, 2, 3].map(NodeId));
        let prices = || {
            Vec::from_iter(
                peers.judge(&nodes, |_| true, false, 0).standings.iter().map(|it| it.price.round()),
            )
        };
        let mut debts = peers.debts();
        debts.asked(nodes[..3].iter().map(|&node| (node, 1)));
        tokio::time::advance(Duration::from_millis(80)).await;
        assert_eq!(prices(), [11.0, 11.0, 11.0, 10.0]);
        (0..2).for_each(|attempt| debts.answered(NodeId(attempt), attempt));
        tokio::time::advance(Duration::from_millis(40)).await;
        assert_eq!(prices(), [10.0, 10.0, 51.0, 10.0]);
        drop(debts);
        assert_eq!(prices(), [10.0, 10.0, 20.0, 10.0]);
    }
}
