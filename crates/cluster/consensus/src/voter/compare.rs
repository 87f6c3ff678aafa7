//! Keeps another cluster's disk out of a recovery while the cluster has no name. [`crate::kinship`] has the rules.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::join_all;
use tideline_model::NodeId;
use tokio::time::timeout;

use super::Voter;
use crate::kinship::{
    Candidate, Outline, has_history, indexes_for, is_accepted, is_needlessly_ahead, misfits, names_as_voter,
};
use crate::liveness::ProcessId;
use crate::message::{LogRequest, RecoveryReply};
use crate::recovery::RecoveryRequest;

/// A survey writes nothing, so it can have a short timeout.
pub const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);
const OUTLINE_TIMEOUT: Duration = Duration::from_secs(3);
/// A majority that runs Raft soon has a leader, unless its links or disks fail.
const LEADER_TIMEOUT: Duration = Duration::from_secs(10);
const NO_SHARED_START: &str = "its own disk: the log has none of the nodes' last starts, so it is probably of another \
                               cluster. Empty no disk yet: see \"Disks that don't fit together\" in the runbook";

/// The replies of one round, in the order in which they came.
pub type Replies = Vec<(NodeId, RecoveryReply)>;

impl Voter {
    pub fn outline(&self, process: ProcessId, indexes: &BTreeSet<u64>) -> Option<Outline> {
        let tail = &self.context.tail;
        let witnessed = [tail.witness.before.get()?.committed, tail.committed_since_start()];
        (process == self.process).then(|| self.store.read(|image| Outline::of(image, witnessed, indexes)))
    }

    /// Answers the recovery of another node. An earlier program compares no logs, and would take the best one for
    /// its target whosever it is. So it gets no further than its survey while this node doubts that log.
    pub async fn answer_other(&self, from: NodeId, request: RecoveryRequest) -> Option<RecoveryReply> {
        if request != RecoveryRequest::Survey && self.must_hold_back(from).await {
            tracing::warn!(
                "a voter of an earlier program must wait, since a log may be of another cluster. If this lasts, \
                 see \"Disks that don't fit together\" in the runbook"
            );
            return None;
        }
        self.answer(request).await
    }

    async fn must_hold_back(&self, asker: NodeId) -> bool {
        let (me, own) = (self.context.me, self.report());
        // A cluster that this process has founded is not being upgraded, and is about to get its name.
        let is_upgrading =
            own.cluster.is_none() && has_history(&own.report) && !self.state.lock().has_founded;
        if !is_upgrading || self.state.lock().is_forced {
            return false;
        }
        let survey = |node| self.ask(node, RecoveryRequest::Survey, SURVEY_TIMEOUT);
        // A call through a relay seems to come from this node itself.
        if asker != me
            && let Some((_, theirs)) = survey(asker).await
            && (theirs.outlined_by.is_some()
                || is_accepted(&own.report) && theirs.report.tip <= own.report.tip)
        {
            return false;
        }
        let mut nodes = self.context.contacts();
        nodes.insert(me);
        let mut replies: Replies =
            join_all(nodes.into_iter().map(survey)).await.into_iter().flatten().collect();
        // If the running voters find no leader after all, they may need the other one.
        let is_led = self.context.liveness.recent_announcement(LEADER_TIMEOUT).is_some();
        if is_led && is_needlessly_ahead(&replies) {
            return true;
        }
        // Another node of this program holds its own log back.
        let earlier = replies.iter().filter(|(_, it)| it.outlined_by.is_none()).map(|(node, _)| *node);
        let unguarded = earlier.chain([me]).collect();
        self.find_misfits(&mut replies, false).await.is_some_and(|misfits| !misfits.is_disjoint(&unguarded))
    }

    /// Takes out the replies that may be of another cluster, although no name shows that. Returns their nodes.
    pub(super) async fn drop_misfits(&self, replies: &mut Replies, is_forced: bool) -> BTreeSet<NodeId> {
        let Some(mut dropped) = self.find_misfits(replies, is_forced).await else { return BTreeSet::new() };
        replies.retain(|(node, _)| !dropped.contains(node));
        if !is_forced && self.is_name_unfounded(replies).await {
            let named = replies.extract_if(.., |(_, it)| it.cluster.is_some());
            dropped.extend(named.map(|(node, _)| node));
        }
        self.compare_starts(replies).await;
        dropped
    }

    /// The nodes whose logs don't fit the others', or `None` if the logs were not compared.
    async fn find_misfits(&self, replies: &mut Replies, is_forced: bool) -> Option<BTreeSet<NodeId>> {
        let nameless = replies.iter().filter(|(_, it)| it.cluster.is_none() && has_history(&it.report));
        let is_voter = |node| nameless.clone().all(|(_, it)| names_as_voter(&it.report, node));
        let voters = replies.iter().filter(|(node, _)| is_voter(*node));
        let named = voters.clone().filter(|(_, it)| it.cluster.is_some()).count();
        let blank = voters.filter(|(_, it)| it.cluster.is_none() && !has_history(&it.report)).count();
        let name_prevails = named > 0 && named + blank > nameless.clone().count()
            || replies.iter().any(|(_, it)| it.cluster.is_some() && is_accepted(&it.report));
        if name_prevails || nameless.count() == 0 {
            return None;
        }
        let (logs, silent) = self.candidates(replies).await;
        // A round that lacks a log which it was offered can't tell which of the others fit.
        if silent {
            replies.clear();
            return None;
        }
        Some(misfits(&logs, blank, is_forced))
    }

    /// Fetches the outlines of the logs. Also returns whether some node that offered one has not sent it.
    async fn candidates<'a>(&self, replies: &'a Replies) -> (Vec<Candidate<'a>>, bool) {
        let logs = replies.iter().filter(|(_, reply)| has_history(&reply.report));
        let indexes = &indexes_for(logs.clone().filter_map(|(_, reply)| reply.report.tip));
        let fetch = |&(node, ref reply): &'a (NodeId, RecoveryReply)| async move {
            let outline = match reply.outlined_by {
                Some(process) if node == self.context.me => self.outline(process, indexes),
                Some(process) => {
                    let request = || LogRequest::Outline(process, indexes.clone());
                    self.ask_by_any_route(node, request, OUTLINE_TIMEOUT).await
                }
                None => None,
            };
            Candidate { node, reply, outline }
        };
        let logs = join_all(logs.map(fetch)).await;
        let is_silent = logs.iter().any(|log| log.reply.outlined_by.is_some() && log.outline.is_none());
        (logs, is_silent)
    }

    /// Whether only nodes without a log know of a name, and this node's log, which has other voters, lacks it.
    async fn is_name_unfounded(&self, replies: &Replies) -> bool {
        let mut named = replies.iter().filter(|(_, it)| it.cluster.is_some());
        let Some(cluster) = named.clone().find_map(|(_, it)| it.cluster) else { return false };
        let is_own_log = |(node, it): &(NodeId, RecoveryReply)| {
            *node == self.context.me && it.cluster.is_none() && has_history(&it.report)
        };
        replies.iter().any(is_own_log)
            && !named.any(|(_, it)| has_history(&it.report))
            && !self.store.is_of(cluster).await.unwrap_or(false)
    }

    /// Voters of an earlier program give no outlines, but their leader gives its cluster state. A log that has
    /// none of the starts which that state remembers is another cluster's, or older than all of them.
    async fn compare_starts(&self, replies: &Replies) {
        let reports: BTreeMap<_, _> = replies.iter().map(|(node, it)| (*node, &it.report)).collect();
        let is_running = |node: &&NodeId| reports.get(node).is_some_and(|it| is_accepted(it));
        let has_leader =
            |voters: &BTreeSet<NodeId>| 2 * voters.iter().filter(is_running).count() > voters.len();
        let is_earlier = |(_, it): &(_, RecoveryReply)| {
            it.outlined_by.is_none() && is_accepted(&it.report) && it.report.configs.iter().all(has_leader)
        };
        let is_due = self.context.tail.witness.is_log_in_doubt.load(SeqCst) && !self.state.lock().is_unnamed;
        if !is_due || !replies.iter().any(is_earlier) {
            return;
        }
        let mut announcements = self.context.liveness.announcement.subscribe();
        _ = timeout(LEADER_TIMEOUT, announcements.wait_for(Option::is_some)).await;
        let cluster_state = self.context.tail.cluster_state();
        let Some(first) = cluster_state.nodes().filter_map(|node| node.incarnation).min() else { return };
        if self.store.shares_start_with(cluster_state).await.unwrap_or(false) {
            return;
        }
        // An old log of this cluster would end before those starts, but for entries that were never committed.
        if self.store.read(|image| image.last()).is_some_and(|last| last.index >= first.0.0) {
            _ = self.context.tail.witness.misplaced.set(NO_SHARED_START.into());
        }
        self.state.lock().is_unnamed = true;
    }
}
