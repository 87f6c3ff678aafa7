//! Finds nodes that have moved while there is no leader to record it.
//!
//! Such a node sends its address with its polls. So does a duplicate of a node that has not moved, such as an old
//! machine that is switched on again. So an address that is not in the log is used only while it is repeated,
//! and while nothing polls from the one that is.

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
        if is_at_home {
            state.at_home.insert(from, now);
            if state.claimed.contains_key(&from) && self.go_by_the_log(from) {
                state.claimed.remove(&from);
            }
            return;
        }
        let is_duplicate = state.at_home.get(&from).is_some_and(|&at| now - at < POLLS_AGAIN_WITHIN);
        if let Some(address) = follow.address.as_ref().filter(|_| is_cut_off && !is_duplicate) {
            self.router.network().introduce(from, address);
            state.claimed.insert(from, now);
        }
        state.claimed.entry(from).and_modify(|at| *at = now);
    }

    pub fn drop_lapsed_claims(&self) {
        let claimed = &mut self.state.lock().claimed;
        claimed.retain(|&node, at| at.elapsed() < POLLS_AGAIN_WITHIN || !self.go_by_the_log(node));
    }

    /// Goes back to the node's address in the log. Returns whether this node has it.
    fn go_by_the_log(&self, node: NodeId) -> bool {
        let cluster_state = self.tail.cluster_state();
        let Some(known) = cluster_state.node(node) else { return false };
        self.router.network().introduce(node, &known.spec.address);
        true
    }
}
