//! Carries out [`crate::recovery`] over the network and on the disk, both for the node that recovers and for
//! the nodes that answer it.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use openraft::raft::VoteRequest;
use openraft::{BasicNode, EntryPayload};
use tideline_model::NodeId;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Voter;
use crate::context::Context;
use crate::liveness::{ANNOUNCE_INTERVAL, CUT_OFF_AFTER};
use crate::message::{LogRequest, RaftRequest, RecoveryReply};
use crate::recovery::{
    Era, Integrity, Recovery, RecoveryRequest, RecoveryStep, Tip, VoterReport, VoterReports,
};
use crate::store::{DISK_RETRY, JournalRecord};
use crate::types::{Entry, LogId, NOBODY, Vote, members};

/// A survey writes nothing, so it can have a short timeout. The other rounds must allow for a few syncs of a slow disk.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);
const ROUND_TIMEOUT: Duration = Duration::from_secs(3);
/// Once a quorum has answered, the other nodes get this long. Their answers protect against more old disks
/// than are promised.
const GRACE: Duration = Duration::from_millis(50);
const ROUND_PAUSE: Duration = Duration::from_millis(100);

impl Voter {
    /// Runs a recovery to its end and sets the target. Returns the voter that is best placed to campaign, or
    /// `None` if this node turns out not to be a member.
    pub(super) async fn recover(&self) -> Option<NodeId> {
        self.state.lock().recovering = Some("the other voters".into());
        let mut request = RecoveryRequest::Survey;
        let best = loop {
            let (step, reports) = self.round(request).await;
            match step {
                None => self.wait_for_more(&reports).await,
                Some(RecoveryStep::Found) => self.found().await,
                Some(RecoveryStep::Ask(next)) => request = next,
                Some(RecoveryStep::Outside) => break None,
                Some(RecoveryStep::Start(target)) => {
                    self.record_founding().await;
                    self.state.lock().target = Some(target);
                    break self.best_candidate(&reports);
                }
            }
        };
        let mut state = self.state.lock();
        state.recovering = None;
        state.is_forced = false;
        best
    }

    /// While there is no leader, tells the members that this node's log names about each other.
    ///
    /// A voter that has lost its log knows only the seeds, and the votes may have moved away from them.
    pub async fn keep_introducing(self: Arc<Self>) {
        loop {
            sleep(CUT_OFF_AFTER).await;
            if self.context.liveness.recent_announcement(CUT_OFF_AFTER).is_none() {
                let membership = self.store.read(|image| image.membership());
                let tell =
                    |node| self.context.ask::<()>(node, LogRequest::Meet(membership.clone()), SURVEY_TIMEOUT);
                join_all(members(&membership).into_iter().map(tell)).await;
            }
        }
    }

    /// Sends one request to every known voter and to this node itself, and returns the next step with the
    /// reports that led to it.
    async fn round(&self, request: RecoveryRequest) -> (Option<RecoveryStep>, VoterReports) {
        let Context { me, config, .. } = &*self.context;
        let seeds = config.seeds.keys().copied().collect();
        let forced = self.state.lock().is_forced;
        let recovery = Recovery { me: *me, seeds, forced };
        let limit = if request == RecoveryRequest::Survey { SURVEY_TIMEOUT } else { ROUND_TIMEOUT };
        let mut asked = self.context.contacts();
        asked.insert(*me);
        let mut answers: FuturesUnordered<_> =
            asked.into_iter().map(|node| self.ask(node, request, limit)).collect();
        let mut reports = VoterReports::new();
        let mut deadline = Instant::now() + limit;
        while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
            let Some((node, RecoveryReply { report, membership })) = answer else { continue };
            self.context.learn_members(&membership);
            reports.insert(node, report);
            if recovery.next(request, &reports).is_some() {
                deadline = deadline.min(Instant::now() + GRACE);
            }
        }
        (recovery.next(request, &reports), reports)
    }

    async fn ask(
        &self,
        node: NodeId,
        request: RecoveryRequest,
        limit: Duration,
    ) -> Option<(NodeId, RecoveryReply)> {
        let reply = match node == self.context.me {
            true => self.answer(request).await?,
            false => self.ask_by_any_route(node, request, limit).await?,
        };
        Some((node, reply))
    }

    /// Asks `node` directly, and through every other voter if that is slow or fails. Some steps need the
    /// answer of every voter, so one broken link would otherwise stop them for good.
    async fn ask_by_any_route(
        &self,
        node: NodeId,
        request: RecoveryRequest,
        limit: Duration,
    ) -> Option<RecoveryReply> {
        let via = |via| Box::pin(self.context.ask_via(via, node, LogRequest::Recover(request), limit));
        let mut direct = via(node);
        let direct = match timeout(limit / 3, &mut direct).await {
            Ok(Ok(reply)) => return Some(reply),
            Ok(Err(_)) => None,
            Err(_) => Some(direct),
        };
        let routes: FuturesUnordered<_> =
            self.context.possible_relays(node).into_iter().map(via).chain(direct).collect();
        routes.filter_map(|reply| ready(reply.ok())).next().await
    }

    async fn wait_for_more(&self, reports: &VoterReports) {
        let empty = reports.values().filter(|report| report.integrity == Integrity::Lost).count();
        let answered: Vec<u32> = reports.keys().map(|node| node.0).collect();
        let reason =
            format!("more voters: nodes {answered:?} answer, {empty} of them with an empty or damaged log");
        if self.state.lock().recovering.replace(reason.clone()).as_ref() != Some(&reason) {
            tracing::info!("waiting for {reason}");
        }
        sleep(ROUND_PAUSE).await;
    }

    /// Writes the log's first entry, which names the seeds as its voters.
    async fn found(&self) {
        let seeds = &self.context.config.seeds;
        let nodes = seeds.iter().map(|(&id, address)| (id, BasicNode::new(address)));
        let membership = nodes.collect::<std::collections::BTreeMap<_, _>>().into();
        let log_id = LogId::new(Vote::new(0, NOBODY).leader_id, 0);
        self.store.write([
            JournalRecord::Entry(Entry { log_id, payload: EntryPayload::Membership(membership) }),
            JournalRecord::Whole,
        ]);
        self.store.flush().await;
    }

    async fn record_founding(&self) {
        while let Err(error) = self.store.bootstrap_state().raise(Tip::FIRST).await {
            self.state.lock().recovering = Some(format!("its disk: writing the bootstrap state: {error}"));
            sleep(DISK_RETRY).await;
        }
    }

    /// Records the latest committed change of members in the bootstrap state. The store records a change only
    /// when the next one arrives, so this takes care of the last.
    pub(super) async fn keep_recording_membership(&self) {
        let mut announcements = self.context.liveness.announcement.subscribe();
        loop {
            let changed_at = self
                .context
                .liveness
                .announcement()
                .and_then(|announcement| *announcement.membership.log_id());
            if let Some(changed_at) = changed_at
                && let Err(error) = self.store.bootstrap_state().raise(changed_at.into()).await
            {
                tracing::debug!(%error, "can't write the bootstrap state");
            }
            // Waking with each announcement, and not on a separate timer, saves an idle voter a wake-up.
            _ = timeout(2 * ANNOUNCE_INTERVAL, announcements.changed()).await;
        }
    }

    /// The voter with the best log. Among equals it prefers one that is surely running Raft, and then this node.
    fn best_candidate(&self, reports: &VoterReports) -> Option<NodeId> {
        let rank = |&(&node, report): &(&NodeId, &VoterReport)| {
            let is_voter = report.configs.iter().any(|voters| voters.contains(&node));
            (is_voter, report.tip, report.integrity == Integrity::Verified, node == self.context.me)
        };
        reports.iter().max_by_key(rank).map(|(&node, _)| node)
    }

    /// Sends a request without waiting for the reply. `node` may be this node itself.
    pub(super) fn tell(self: &Arc<Self>, node: NodeId, request: RaftRequest) {
        let voter = self.clone();
        tokio::spawn(async move {
            if node == voter.context.me {
                voter.handle(request).await;
            } else {
                _ = voter.context.ask::<()>(node, LogRequest::Raft(request), SURVEY_TIMEOUT).await;
            }
        });
    }

    /// Does what a recovering node asks, and reports once that is durable.
    pub async fn answer(&self, request: RecoveryRequest) -> Option<RecoveryReply> {
        match request {
            RecoveryRequest::Survey if self.store.bootstrap_state().get().is_some() => {
                return Some(self.report());
            }
            // The founders go on as soon as all report the first entry, so it must be durable before this
            // node reports it.
            RecoveryRequest::Survey => {}
            _ if self.store.failure().is_some() => return None,
            RecoveryRequest::Reserve(era) if self.store.read(|image| image.reserved < era) => {
                self.store.write([JournalRecord::Reserve(era)])
            }
            RecoveryRequest::Reserve(_) => {}
            RecoveryRequest::Fence(era) => timeout(ROUND_TIMEOUT, self.fence(era)).await.ok()??,
        }
        let reply = self.report();
        self.store.flush().await;
        Some(reply)
    }

    /// Raises this node's vote to the first term of `era`. The report that follows shows whether that worked.
    async fn fence(&self, era: Era) -> Option<()> {
        let _changing = self.changing.lock().await;
        let vote = Vote::new(era.first_term(), NOBODY);
        if self.store.read(|image| image.vote >= Some(vote)) {
            return Some(());
        }
        let Some(raft) = self.raft() else {
            self.store.write([JournalRecord::Vote(vote)]);
            return Some(());
        };
        // openraft has no call that raises the vote. But it grants its vote, even during a leader's lease, to
        // a candidate that has an unbeatable log and that the leader has chosen as its successor. So this
        // poses as such a candidate.
        let leadership_transfer_from = Some(raft.with_raft_state(|state| *state.vote_ref()).await.ok()?);
        let last_log_id = Some(LogId::new(vote.leader_id, 0));
        raft.vote(VoteRequest { vote, last_log_id, leadership_transfer_from }).await.ok().map(drop)
    }

    fn report(&self) -> RecoveryReply {
        let state = self.state.lock();
        self.store.read(|image| {
            let membership = image.membership();
            let report = VoterReport {
                committed_membership: self.store.bootstrap_state().get(),
                integrity: match (state.is_verified, image.whole) {
                    (true, _) => Integrity::Verified,
                    (false, true) => Integrity::Unverified,
                    (false, false) => Integrity::Lost,
                },
                reserved: image.reserved,
                fenced: Era::of(image.vote.map_or(0, |vote| vote.leader_id.term)),
                tip: image.last().map(Tip::from),
                configs: membership.get_joint_config().clone(),
                learners: membership.membership().non_write_voter_ids().collect(),
            };
            RecoveryReply { report, membership }
        })
    }
}
