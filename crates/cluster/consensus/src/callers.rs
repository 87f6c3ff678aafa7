//! Finds nodes that have moved while there is no leader to record it.
//!
//! Such a node sends its address with its polls. So does a duplicate of a node that has not moved, such as an old
//! machine that is switched on again. So an address that is not in the log is used only while it is repeated,
//! and while nothing polls from the one that is. If all have moved, no poll arrives at all, so a node that doesn't
//! answer is also looked for where this one's configuration has it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::NodeId;
use tideline_routing::Router;
use tokio::time::Instant;

use crate::message::Follow;
use crate::tail::LogTail;

/// A node without a leader polls the voters in turn, and comes round again within this time.
const POLLS_AGAIN_WITHIN: Duration = Duration::from_secs(10);

/// What the polls of other nodes have said of their addresses.
pub struct Callers {
    router: Arc<Router>,
    tail: Arc<LogTail>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The nodes that are called where they claim to be, and when they last said so.
    claimed: BTreeMap<NodeId, Instant>,
    /// When each node last polled from its address in the log.
    at_home: BTreeMap<NodeId, Instant>,
    /// The nodes that are called at their configured addresses for a while, and since when.
    sought: BTreeMap<NodeId, Instant>,
}

impl State {
    fn polls_from_home(&self, node: NodeId) -> bool {
        self.at_home.get(&node).is_some_and(|at| at.elapsed() < POLLS_AGAIN_WITHIN)
    }
}

impl Callers {
    pub fn new(router: Arc<Router>, tail: Arc<LogTail>) -> Self {
        Self { router, tail, state: Mutex::default() }
    }

    pub fn has_claim_of(&self, node: NodeId) -> bool {
        self.state.lock().claimed.contains_key(&node)
    }

    /// A node that can reach a leader gets its new address into the log, so only one that is cut off takes a claim.
    pub fn hear(&self, from: NodeId, follow: &Follow, is_cut_off: bool) {
        // The log of a node that is ahead may have an address that this one has yet to learn.
        let is_at_home = follow.address.is_none() && follow.position <= self.tail.position();
        let (mut state, now) = (self.state.lock(), Instant::now());
        // Only a process whose address is in the log polls without one, even if this node's log is behind.
        if follow.address.is_none() {
            state.at_home.insert(from, now);
        }
        if is_at_home {
            let is_elsewhere = state.claimed.contains_key(&from) || state.sought.contains_key(&from);
            if is_elsewhere && self.go_by_the_log(from) {
                state.claimed.remove(&from);
                state.sought.remove(&from);
            }
            return;
        }
        // A node that was found at its configured address may have helped to elect a leader before its first poll.
        let is_taken = (is_cut_off || state.sought.contains_key(&from)) && !state.polls_from_home(from);
        if let Some(address) = follow.address.as_ref().filter(|_| is_taken) {
            self.router.network().introduce(from, address);
            state.sought.remove(&from);
            state.claimed.insert(from, now);
        }
        state.claimed.entry(from).and_modify(|at| *at = now);
    }

    /// Turns to the `configured` address of a node that has not answered. Returns whether that is worth a try.
    pub fn seek(&self, node: NodeId, configured: &str) -> bool {
        let mut state = self.state.lock();
        let is_other = self.tail.cluster_state().node(node).is_some_and(|it| it.spec.address != configured);
        let is_due = is_other && !state.claimed.contains_key(&node) && !state.polls_from_home(node);
        if is_due {
            self.router.network().introduce(node, configured);
            state.sought.insert(node, Instant::now());
        }
        is_due
    }

    /// The configuration may be the one that is out of date.
    pub fn stop_seeking(&self, node: NodeId) {
        self.state.lock().sought.retain(|&it, _| it != node || !self.go_by_the_log(node));
    }

    pub fn drop_lapsed_claims(&self) {
        let State { claimed, sought, .. } = &mut *self.state.lock();
        for nodes in [claimed, sought] {
            nodes.retain(|&node, at| at.elapsed() < POLLS_AGAIN_WITHIN || !self.go_by_the_log(node));
        }
    }

    /// Goes back to the node's address in the log. Returns whether this node has it.
    fn go_by_the_log(&self, node: NodeId) -> bool {
        let cluster_state = self.tail.cluster_state();
        let Some(known) = cluster_state.node(node) else { return false };
        self.router.network().introduce(node, &known.spec.address);
        true
    }
}
