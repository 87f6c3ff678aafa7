//! Who the members of the Raft group are, as far as this node knows, and how it tells nodes that may not know.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use tokio::time::sleep;

use super::{ROUND_TIMEOUT, SURVEY_TIMEOUT, Voter};
use crate::liveness::{Announcement, CUT_OFF_AFTER};
use crate::message::LogRequest;
use crate::recovery::{RecoveryRequest, Tip, VoterReport};
use crate::types::{Membership, members};

/// How many silent nodes the leader calls at a time.
const INTRODUCTIONS: usize = 16;

impl Voter {
    /// Tells nodes that may be lost who the members are, since a node without marks knows only the nodes of
    /// its configuration, and those may be gone.
    ///
    /// The leader tells the silent nodes. While there is no leader, every node tells the members.
    pub async fn keep_introducing(self: Arc<Self>) {
        for turn in 0.. {
            sleep(CUT_OFF_AFTER).await;
            let membership = self.latest_membership();
            let nodes = match self.context.liveness.recent_announcement(CUT_OFF_AFTER) {
                None => members(&membership),
                Some(announcement) if announcement.edition.0.node == self.context.me => {
                    let silent = announcement.missing.keys().copied();
                    let called = turn * INTRODUCTIONS % silent.len().max(1);
                    silent.cycle().skip(called).take(INTRODUCTIONS).collect()
                }
                Some(_) => BTreeSet::new(),
            };
            let tell =
                |node| self.context.ask::<()>(node, LogRequest::Meet(membership.clone()), SURVEY_TIMEOUT);
            join_all(nodes.into_iter().map(tell)).await;
            let stranger = *self.context.tail.stranger.lock();
            if let Some(voter) = stranger.filter(|node| members(&membership).contains(node))
                && self.context.liveness.recent_announcement(CUT_OFF_AFTER).is_none()
            {
                _ = self.context.ask::<()>(voter, LogRequest::Claim, SURVEY_TIMEOUT).await;
            }
        }
    }

    /// The latest members that this node knows of. A node that no longer votes has an outdated log.
    pub fn latest_membership(&self) -> Membership {
        let announced = self.context.liveness.announcement().map(|it| (*it.membership).clone());
        let marked = self.context.tail.disks.mark().map(|mark| mark.membership.clone());
        let logged = self.store.read(|image| image.membership());
        marked.into_iter().chain(announced).chain([logged]).max_by_key(|it| *it.log_id()).unwrap_or_default()
    }

    /// How many voters the cluster has as far as this node knows, or 0 if the node is new.
    pub fn known_voters(&self) -> usize {
        self.latest_membership().get_joint_config().iter().map(BTreeSet::len).max().unwrap_or(0)
    }

    /// Whether the announcement's leader has all that this node knows to be committed, and no later change of members.
    /// An announcement may be seconds older than the node's cluster state.
    pub async fn has_latest_members(&self, announcement: &Announcement) -> bool {
        let committed = self.context.tail.committed_since_start();
        let answer = self.ask(announcement.edition.0.node, RecoveryRequest::Survey, ROUND_TIMEOUT).await;
        answer.is_some_and(|(_, reply)| {
            let (VoterReport { tip, configs, learners, .. }, changed) =
                (reply.report, reply.membership.log_id());
            // The leader's marks may still name a change that a force has given up. Its report is of the log alone.
            let precedes_force = changed.map(|it| Tip::from(it).lineage()) < tip.map(Tip::lineage);
            let announced = members(&announcement.membership);
            tip >= committed
                && (changed <= announcement.membership.log_id() || precedes_force)
                && configs.iter().flatten().chain(&learners).all(|node| announced.contains(node))
        })
    }
}
