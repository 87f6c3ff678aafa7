//! Drives a recovery's [`Procedure`] with the network, the clock and the disk, and then waits for the log to catch up.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use tideline_model::NodeId;
use tideline_state::ClusterId;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::waiting::OTHER_VOTERS;
use super::{LONGEST_STALL, ROUND_TIMEOUT, SURVEY_TIMEOUT, Voter};
use crate::context::Context;
use crate::liveness::{ANNOUNCE_INTERVAL, CUT_OFF_AFTER};
use crate::marking::record_identity;
use crate::message::{LogRequest, RaftRequest, RecoveryReply};
use crate::recovery::{
    Circumstances, Founding, Integrity, Obstacle, Procedure, Recovery, RecoveryRequest, RecoveryStep,
    RecoveryTarget, Tip, VoterReport,
};
use crate::state_machine::Raft;
use crate::store::{DISK_RETRY, JournalRecord};

/// Once the answers that are still to come can add nothing, they get only this long.
const GRACE: Duration = Duration::from_millis(50);
const ROUND_PAUSE: Duration = Duration::from_millis(100);
/// If there is no leader for this long, the only log that reached the recovery target may be gone, so the
/// node recovers again. The wait doubles each time.
const STALL: Duration = Duration::from_secs(4);

/// The outcome of a recovery.
pub(super) struct Recovered {
    pub target: RecoveryTarget,
    /// The voter that is best placed to campaign.
    pub candidate: NodeId,
}

impl Voter {
    /// Runs a recovery to its end and sets the target. Returns `None` if this node turns out not to be a member, or
    /// its disks are refused.
    pub(super) async fn recover(&self) -> Option<Recovered> {
        self.progress.lock().waiting_for = Some(OTHER_VOTERS.into());
        let (mut procedure, mut request) = (self.new_procedure(), RecoveryRequest::Survey);
        let recovered = loop {
            self.run_round(&mut procedure, request).await;
            if self.is_refused() {
                break None;
            }
            match self.end_round(&mut procedure).await {
                Ok(RecoveryStep::Draw(version)) => {
                    let cluster = ClusterId(self.context.env.random());
                    self.found(Founding { cluster, version }).await
                }
                Ok(RecoveryStep::Found(founding)) => self.found(founding).await,
                Ok(RecoveryStep::Ask(next)) => request = next,
                Ok(RecoveryStep::Outside) => break None,
                Ok(RecoveryStep::Start(target)) => break Some(self.adopt(target, procedure).await),
                Err(obstacle) => {
                    self.wait_for(self.describe(&obstacle, &procedure)).await;
                    if obstacle == Obstacle::OtherCluster {
                        (procedure, request) = (self.new_procedure(), RecoveryRequest::Survey);
                    }
                }
            }
        };
        self.end_recovery();
        recovered
    }

    fn new_procedure(&self) -> Procedure {
        let Context { me, config, tail, .. } = &*self.context;
        let [seeds, peers] = [&config.seeds, &config.peers].map(|nodes| nodes.keys().copied().collect());
        let (witnessed, heard) = (tail.witnessed(), self.progress.lock().standing.take_heard());
        Procedure::new(Recovery { me: *me, seeds, peers, witnessed, heard, ..Recovery::default() })
    }

    async fn circumstances(&self) -> Circumstances {
        let has_unproven_folders = self.has_unproven_folders().await;
        let Context { config, tail, absences, .. } = &*self.context;
        let votes_alone = self.votes_alone();
        let progress = self.progress.lock().clone();
        let excused = absences.lock().excused();
        // The only voter needs no quorum, so nothing else would make it wait for one that it has heard of.
        let other_voters = self.context.contacts().into_iter().filter(|_| votes_alone);
        Circumstances {
            cluster: tail.cluster_id(),
            standing: progress.standing,
            is_forced: progress.is_forced,
            excused,
            known_nodes: config.peers.keys().copied().chain(other_voters).collect(),
            stays_alone: config.voters == 1 && self.context.bystanders().is_empty(),
            votes_alone,
            may_be_foreign_and_alone: self.was_founded_alone() || votes_alone && self.is_new(),
            has_unproven_folders,
            is_asked_to_found: self.is_asked_to_found(),
        }
    }

    async fn run_round(&self, procedure: &mut Procedure, request: RecoveryRequest) {
        procedure.begin_round(request, &self.circumstances().await);
        let is_survey = request == RecoveryRequest::Survey;
        let limit = if is_survey && !procedure.recovery.forced { SURVEY_TIMEOUT } else { ROUND_TIMEOUT };
        let asked = self.nodes_to_ask(procedure, is_survey);
        let mut replies =
            FuturesUnordered::from_iter(asked.into_iter().map(|node| self.ask(node, request, limit)));
        let mut deadline = Instant::now() + limit;
        while let Ok(Some(reply)) = timeout_at(deadline, replies.next()).await {
            let Some((node, reply)) = reply else { continue };
            let membership = reply.membership.clone();
            if procedure.hear(node, reply.into()) {
                self.context.learn_members(&membership);
            }
            if procedure.has_heard_enough() {
                deadline = deadline.min(Instant::now() + GRACE);
            }
        }
    }

    /// Every known voter and this node itself. A survey also goes to some other nodes, which may have seen more
    /// than the voters remember.
    fn nodes_to_ask(&self, procedure: &mut Procedure, is_survey: bool) -> BTreeSet<NodeId> {
        let mut asked = self.context.contacts();
        if is_survey {
            asked.extend(self.context.bystanders());
            for (node, address) in procedure.roll_call.next_to_call() {
                if asked.insert(node) && !self.context.callers.has_claim_of(node) {
                    self.context.router.network().introduce(node, address);
                }
            }
        }
        asked.insert(self.context.me);
        // A force waits for these, and an old log may name voters that are no contacts.
        asked.extend(procedure.recovery.heard.iter().filter(|_| procedure.recovery.forced));
        &asked - &procedure.strangers
    }

    pub(super) async fn ask(
        &self,
        node: NodeId,
        request: RecoveryRequest,
        limit: Duration,
    ) -> Option<(NodeId, RecoveryReply)> {
        let reply = match node == self.context.me {
            true => self.answer(request).await?,
            false => self.context.ask_by_any_route(node, || LogRequest::Recover(request), limit).await?,
        };
        Some((node, reply))
    }

    /// Has the procedure decide, and tells the rest of the node what it has found.
    async fn end_round(&self, procedure: &mut Procedure) -> Result<RecoveryStep, Obstacle> {
        let Context { me, tail, absences, .. } = &*self.context;
        let circumstances = self.circumstances().await;
        if procedure.will_call_roll(&circumstances) {
            self.replay_roll().await;
            procedure.roll_call.hear(*me, &self.report_with_roll().into());
        }
        let decision = procedure.end_round(&circumstances);
        self.progress.lock().has_no_candidate =
            Recovery::outsider_with_only_log(&procedure.reports).is_some();
        procedure.roll_call.alarm.inspect(|&alarm| tail.disks.raise(alarm));
        absences.lock().here = match &decision {
            Err(Obstacle::RollCall { absent, .. }) => absent.clone(),
            Err(Obstacle::Quorum) if circumstances.is_forced => {
                procedure.recovery.fallen_silent(&procedure.reports)
            }
            _ => Vec::new(),
        };
        // A node joins the cluster of the first quorum that it finds, unless it has joined another meanwhile.
        let has_joined = || procedure.cluster().is_some_and(|cluster| tail.join(cluster));
        match decision {
            Ok(RecoveryStep::Ask(_)) if !has_joined() => Err(Obstacle::Quorum),
            decision => decision,
        }
    }

    async fn adopt(
        &self,
        target: RecoveryTarget,
        Procedure { recovery, reports, .. }: Procedure,
    ) -> Recovered {
        self.record_cluster().await;
        self.progress.lock().standing.end_recovery(target, recovery.forced, recovery.heard);
        // Among the voters with the best log, it prefers one that is surely running Raft, and then this node.
        let rank = |&(&node, report): &(&NodeId, &VoterReport)| {
            let is_voter = report.configs.iter().any(|voters| voters.contains(&node));
            (is_voter, report.tip, report.integrity == Integrity::Verified, node == self.context.me)
        };
        let (&candidate, _) = reports.iter().max_by_key(rank).expect("a quorum has reported");
        Recovered { target, candidate }
    }

    /// Records on both disks that the node belongs to a cluster. Raft writes nothing to a folder without an identity.
    async fn record_cluster(&self) {
        let record = async || {
            record_identity(&self.context).await?;
            self.marks().raise_founded(Tip::FIRST).await
        };
        while let Err(error) = record().await {
            self.progress.lock().waiting_for = Some(format!("its disk: recording its cluster: {error}"));
            sleep(DISK_RETRY).await;
        }
    }

    fn end_recovery(&self) {
        self.context.absences.lock().here.clear();
        let mut progress = self.progress.lock();
        (progress.waiting_for, progress.is_forced) = (None, false);
    }

    /// Says what the recovery is waiting for, and pauses before its next round.
    async fn wait_for(&self, reason: String) {
        if self.progress.lock().waiting_for.replace(reason.clone()).as_ref() != Some(&reason) {
            tracing::info!("waiting for {reason}");
        }
        sleep(ROUND_PAUSE).await;
    }

    /// Waits until the log has reached the recovery target, and then records that the store can be trusted.
    pub(super) async fn reach_target(self: &Arc<Self>, raft: &Raft) {
        let mut changes = raft.data_metrics();
        let mut stall_timeout = STALL;
        let mut led_at = Instant::now();
        while !self.may_support(self.last_entry()) {
            // A recovery deposes the leader, so the node recovers again only when there has been no leader for a while.
            if self.context.liveness.recent_announcement(CUT_OFF_AFTER).is_some()
                || self.store.failure().is_some()
            {
                led_at = Instant::now();
            } else if led_at.elapsed() > stall_timeout {
                self.recover_again(raft).await;
                stall_timeout = LONGEST_STALL.min(stall_timeout * 2);
                led_at = Instant::now();
            }
            _ = timeout(ANNOUNCE_INTERVAL, changes.changed()).await;
        }
        raft.runtime_config().elect(true);
        self.store.write([JournalRecord::Whole]);
        self.store.flush().await;
        self.progress.lock().standing.reach_target();
    }

    /// Recovers while Raft runs. It gives up if the log reaches the present target after all, since after a
    /// forced recovery the voters may never again be enough for an ordinary one until they have caught up.
    async fn recover_again(self: &Arc<Self>, raft: &Raft) {
        let mut changes = raft.data_metrics();
        let reached = async {
            while !self.may_support(self.last_entry()) {
                _ = timeout(ANNOUNCE_INTERVAL, changes.changed()).await;
            }
        };
        tokio::select! {
            biased;
            recovered = self.recover() => if let Some(Recovered { candidate, .. }) = recovered {
                self.tell(candidate, RaftRequest::Campaign);
            },
            () = reached => self.end_recovery(),
        }
    }
}
