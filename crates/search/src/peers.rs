//! What a coordinator remembers of other nodes between searches, to choose replicas by.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tideline_cutoff::Fault;
use tideline_model::NodeId;
use tokio::time::Instant;

use crate::choice::Standing;

/// How often a mute node is probed while searches would have a use for it, and the log hears it.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// How long a node that refused is asked only if no other will do.
const REFUSAL_MEMORY: Duration = Duration::from_secs(1);
/// A node that was late is forgiven at this pace, or it would never be tried again.
const LATENESS_HALVES_IN: Duration = Duration::from_secs(2);
/// The weight of the latest round in a node's lateness.
const LATEST_SHARE: f32 = 0.25;
/// Prices are in milliseconds of delay. This is what the frames to and from one more node are worth.
const FRAMES_PRICE: f32 = 10.0;
const OWED_SHARD_PRICE: f32 = 1.0;
/// A node is a straggler once it has taken this many times as long as the round's median node.
const STRAGGLER_FACTOR: u32 = 3;
/// Until then, waiting is cheaper than asking again.
const STRAGGLER_GRACE: Duration = Duration::from_millis(40);

#[derive(Default)]
struct Peer {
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
    refused_at: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Peers(Mutex<HashMap<NodeId, Peer>>);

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
    /// Judges `nodes`, and returns the mute ones among them that are due for a probe.
    pub fn judge(
        &self,
        nodes: &[NodeId],
        seems_alive: impl Fn(NodeId) -> bool,
    ) -> (Vec<Standing>, Vec<NodeId>) {
        let (mut peers, now, mut to_probe) = (self.0.lock(), Instant::now(), Vec::new());
        let judge = |&node: &NodeId| {
            let peer = peers.entry(node).or_default();
            let seems_alive = seems_alive(node);
            if seems_alive && peer.mute.is_some_and(|due| due <= now) {
                peer.mute = Some(now + PROBE_INTERVAL);
                to_probe.push(node);
            }
            let refused = peer.refused_at.is_some_and(|at| now < at + REFUSAL_MEMORY);
            let doubts = [peer.mute.is_some(), !seems_alive, refused];
            Standing { doubts, price: peer.price(now) }
        };
        (nodes.iter().map(judge).collect(), to_probe)
    }

    pub fn is_mute(&self, node: NodeId) -> bool {
        self.0.lock().get(&node).is_some_and(|peer| peer.mute.is_some())
    }

    pub fn blame(&self, node: NodeId, fault: &Fault) {
        let mut peers = self.0.lock();
        let peer = peers.entry(node).or_default();
        match fault {
            // One that is slow but alive answers its probe, and is then judged by its lateness.
            Fault::Slow | Fault::Silent | Fault::Unreachable => {
                peer.mute.get_or_insert_with(Instant::now);
            }
            Fault::Refused(_) => peer.refused_at = Some(Instant::now()),
            Fault::Lost => {}
        }
    }

    pub fn heard_from(&self, node: NodeId) {
        if let Some(peer) = self.0.lock().get_mut(&node) {
            (peer.mute, peer.quiet_since) = (None, peer.quiet_since.map(|_| Instant::now()));
        }
    }

    pub fn debts(&self) -> Debts<'_> {
        Debts { peers: self, began: Instant::now(), debts: Vec::new(), first: 0, settled: 0, median: None }
    }
}

impl Debts<'_> {
    /// Takes each new attempt's node and number of shards, in the order of the attempts.
    pub fn asked(&mut self, attempts: impl Iterator<Item = (NodeId, u32)>) {
        let (mut peers, known) = (self.peers.0.lock(), self.debts.len());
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
        let (mut peers, now) = (self.peers.0.lock(), Instant::now());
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
        self.peers.0.lock().entry(node).or_default().release(1, debt.is_due);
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
}

impl Drop for Debts<'_> {
    fn drop(&mut self) {
        let (mut peers, now) = (self.peers.0.lock(), Instant::now());
        for (attempt, debt) in self.debts.iter().enumerate() {
            let peer = peers.entry(debt.node).or_default();
            peer.release(debt.owed, debt.is_due);
            if let Some(median) = self.median.filter(|_| self.first > 1 && attempt < self.first) {
                let late = milliseconds(debt.took.unwrap_or(now - self.began).saturating_sub(median));
                peer.lateness = Some((peer.lateness(now) * (1.0 - LATEST_SHARE) + late * LATEST_SHARE, now));
            }
        }
    }
}

fn milliseconds(time: Duration) -> f32 {
    time.as_secs_f32() * 1e3
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_is_dear_for_lagging_behind_the_others_and_not_for_the_round_trip() {
        let (peers, nodes) = (Peers::default(), [0, 1, 2, 3].map(NodeId));
        let prices = || Vec::from_iter(peers.judge(&nodes, |_| true).0.iter().map(|it| it.price.round()));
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
