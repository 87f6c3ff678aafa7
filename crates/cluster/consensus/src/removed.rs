//! What the log still does for a node that has been removed, whose certificate stays valid.
//!
//! A removed node may be needed to hand over its vote. So it is turned away only once it is no member of the Raft group:
//! by the leader's word, or without a leader by the latest list that this node has. It is never needed for an election then.
//!
//! The log has secrets, so such a node gets no more of it. Its polls are answered with a bare dismissal, and it may ask
//! whether the log has all that its disk has seen.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tideline_model::{Error, ErrorCode, NodeId, Result};
use tideline_state::LogPlace;
use tideline_transport::{Service, decode};

use crate::Log;
use crate::liveness::CUT_OFF_AFTER;
use crate::message::{Followed, LogRequest};
use crate::recovery::RecoveryRequest;
use crate::types::members;

const ASK_TIMEOUT: Duration = Duration::from_secs(3);

impl Log {
    /// Whether `peer` is another node than this one, and has been removed.
    pub fn is_removed_peer(&self, peer: NodeId) -> bool {
        let cluster_state = self.cluster_state();
        // A force may have undone a removal that the mark has.
        let is_marked = || self.context.tail.disks.mark().is_some_and(|mark| mark.removed.contains(&peer));
        peer != self.context.me
            && (cluster_state.has_removed(peer) || is_marked() && cluster_state.node(peer).is_none())
    }

    /// Whether this node has been told that it is removed, in place of the log.
    pub fn is_dismissed(&self) -> bool {
        self.context.is_dismissed.load(SeqCst)
    }

    /// Fails once this node has been removed, since the others then turn it away.
    pub fn require_member(&self) -> Result<()> {
        let message = "this node has been removed from its cluster: ask another";
        let is_removed = self.is_dismissed() || self.cluster_state().has_removed(self.context.me);
        if is_removed { Err(Error::new(ErrorCode::NoQuorum, message)) } else { Ok(()) }
    }

    /// Whether a voter confirms that this node is removed, that no removed node votes, and that the log has these commits.
    pub async fn is_surely_removed(&self, commits: Vec<LogPlace>) -> bool {
        for voter in self.context.contacts().into_iter().filter(|&it| it != self.context.me) {
            let request = LogRequest::ConfirmRemoval(commits.clone());
            if self.context.ask(voter, request, ASK_TIMEOUT).await.is_ok_and(|it: bool| it) {
                return true;
            }
        }
        false
    }

    pub(crate) async fn confirms_removal(&self, of: NodeId, commits: &[LogPlace]) -> bool {
        let Ok(state) = self.read_index().await else { return false };
        let is_of_this_log = |it: &LogPlace| (it.cluster, it.lineage) == (state.cluster_id(), self.lineage());
        state.has_removed(of)
            && commits.iter().all(|it| is_of_this_log(it) && state.includes(it.moment))
            && self.is_rid_of(|id| state.has_removed(id)).await
    }

    pub(crate) fn admits(&self, from: NodeId, request: &LogRequest) -> bool {
        let relayed_for = if let LogRequest::Forward(call) = request { call.caller() } else { None };
        [from].into_iter().chain(relayed_for).all(|node| self.is_welcome(node)) || is_harmless(request)
    }

    pub(crate) fn is_welcome(&self, node: NodeId) -> bool {
        !self.is_removed_peer(node) || self.may_need(node)
    }

    /// The reply to a poll that is not admitted. A node that is cut off gives none, since a force may have undone the removal.
    pub(crate) fn dismissal(&self, from: NodeId) -> Option<Followed> {
        self.context.liveness.recent_announcement(CUT_OFF_AFTER)?;
        let dismissal = Followed { update: None, announcement: None, absent: Vec::new() };
        self.cluster_state().has_removed(from).then_some(dismissal)
    }

    fn may_need(&self, node: NodeId) -> bool {
        match self.context.liveness.recent_announcement(CUT_OFF_AFTER) {
            Some(it) => it.edition.0.node == node || members(&it.membership).contains(&node),
            None => self.voter.get().is_some_and(|it| members(&it.latest_membership()).contains(&node)),
        }
    }
}

/// Both the relay and the destination judge what a forwarded call asks.
fn is_harmless(request: &LogRequest) -> bool {
    let LogRequest::Forward(call) = request else { return tells_no_secret(request) };
    let (service, request) = call.content();
    service == Service::Log && decode(request).is_some_and(|request| tells_no_secret(&request))
}

/// None of these changes anything but the alarm, for which a removed node's marks may be the only proof.
fn tells_no_secret(request: &LogRequest) -> bool {
    matches!(
        request,
        LogRequest::ConfirmRemoval(_)
            | LogRequest::Recover(RecoveryRequest::Survey)
            | LogRequest::HadApiKeys
            | LogRequest::HasReplacedKey(_)
            | LogRequest::Alarm(..)
    )
}
