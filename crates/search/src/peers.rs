//! What a coordinator remembers of other nodes between searches, to choose replicas by.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_cutoff::Fault;
use tideline_model::NodeId;
use tokio::time::Instant;

/// How often a mute node is probed while searches would have a use for it.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// How long a node that refused is asked only if no other will do.
const REFUSAL_MEMORY: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Peer {
    /// Shards that it has been asked about from here, and has yet to answer.
    owed: u32,
    /// Set from a silence until its next reply: when to probe it. No search has to wait for it to
    /// learn that it is back.
    mute: Option<Instant>,
    refused_at: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Peers(Mutex<BTreeMap<NodeId, Peer>>);

/// What one round has added to the peers' debts. Dropping it takes that off again.
pub(crate) struct Debts<'a> {
    peers: &'a Peers,
    owed: BTreeMap<NodeId, u32>,
}

impl Peers {
    /// Sorts each shard's replicas, the best choice first, and returns the mute nodes to probe.
    /// Among equals the order stays as given.
    pub fn rank<'a>(
        &self,
        shards: impl Iterator<Item = &'a mut Vec<NodeId>>,
        seems_alive: impl Fn(NodeId) -> bool,
    ) -> Vec<NodeId> {
        let now = Instant::now();
        let mut standings = BTreeMap::new();
        let mut to_probe = Vec::new();
        for replicas in shards {
            for &node in replicas.iter() {
                standings.entry(node).or_insert_with(|| {
                    let is_alive = seems_alive(node);
                    let mut peers = self.0.lock();
                    let peer = peers.entry(node).or_default();
                    if peer.mute.is_some_and(|due| due <= now) {
                        peer.mute = Some(now + PROBE_INTERVAL);
                        to_probe.push(node);
                    }
                    let refused = peer.refused_at.is_some_and(|at| now < at + REFUSAL_MEMORY);
                    (peer.mute.is_some(), !is_alive, refused, peer.owed)
                });
            }
            replicas.sort_by_key(|node| standings[node]);
            if let Some((.., owed)) = replicas.first().and_then(|first| standings.get_mut(first)) {
                *owed += 1;
            }
        }
        to_probe
    }

    pub fn blame(&self, node: NodeId, fault: &Fault) {
        let mut peers = self.0.lock();
        let peer = peers.entry(node).or_default();
        match fault {
            Fault::Silent | Fault::Unreachable => drop(peer.mute.get_or_insert_with(Instant::now)),
            Fault::Refused(_) => peer.refused_at = Some(Instant::now()),
            Fault::Lost => {}
        }
    }

    pub fn heard_from(&self, node: NodeId) {
        if let Some(peer) = self.0.lock().get_mut(&node) {
            peer.mute = None;
        }
    }

    pub fn debts(&self) -> Debts<'_> {
        Debts { peers: self, owed: BTreeMap::new() }
    }
}

impl Debts<'_> {
    pub fn asked(&mut self, node: NodeId, shards: u32) {
        *self.owed.entry(node).or_default() += shards;
        self.peers.0.lock().entry(node).or_default().owed += shards;
    }

    pub fn answered(&mut self, node: NodeId) {
        if let Some(owed @ 1..) = self.owed.get_mut(&node) {
            *owed -= 1;
            self.peers.0.lock().entry(node).or_default().owed -= 1;
        }
    }
}

impl Drop for Debts<'_> {
    fn drop(&mut self) {
        let mut peers = self.peers.0.lock();
        for (&node, owed) in self.owed.iter().filter(|(_, owed)| **owed > 0) {
            peers.entry(node).or_default().owed -= owed;
        }
    }
}
