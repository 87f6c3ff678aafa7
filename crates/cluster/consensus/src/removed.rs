//! What the log still does for a node that has been removed, whose certificate stays valid.
//!
//! A removed node may be needed to hand over its vote. So it is turned away only once it is no member of the Raft group:
//! by the leader's word, or without a leader by the latest list that this node has. It is never needed for an election then.

use tideline_model::NodeId;
use tideline_transport::{Service, decode};

use crate::Log;
use crate::liveness::CUT_OFF_AFTER;
use crate::message::{LeaderRequest, LogRequest};
use crate::recovery::RecoveryRequest;
use crate::types::members;

impl Log {
    /// Whether `peer` is another node than this one, and has been removed.
    pub fn is_removed_peer(&self, peer: NodeId) -> bool {
        let cluster_state = self.cluster_state();
        // A force may have undone a removal that the mark has.
        let is_marked = || self.context.tail.disks.mark().is_some_and(|mark| mark.removed.contains(&peer));
        peer != self.context.me
            && (cluster_state.has_removed(peer) || is_marked() && cluster_state.node(peer).is_none())
    }

    pub(crate) fn admits(&self, from: NodeId, request: &LogRequest) -> bool {
        let relayed_for = if let LogRequest::Forward(call) = request { call.caller() } else { None };
        let is_welcome = |node| !self.is_removed_peer(node) || self.may_need(node);
        [from].into_iter().chain(relayed_for).all(is_welcome) || is_harmless(request)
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
    let LogRequest::Forward(call) = request else { return only_follows(request) };
    let (service, request) = call.content();
    service == Service::Log && decode(request).is_some_and(|request| only_follows(&request))
}

/// By following the log, a node learns that it has been removed, and that it has lost its vote.
/// Its marks may also be the only proof that the log has gone back.
fn only_follows(request: &LogRequest) -> bool {
    matches!(
        request,
        LogRequest::Follow(_)
            | LogRequest::Pull(_)
            | LogRequest::PullThrough { .. }
            | LogRequest::CatchUp(_)
            | LogRequest::Lead { request: LeaderRequest::Read, .. }
            | LogRequest::Relay { request: LeaderRequest::Read, .. }
            | LogRequest::Recover(RecoveryRequest::Survey)
            | LogRequest::HadApiKeys
            | LogRequest::Alarm(..)
    )
}
