//! Carries out [`crate::recovery`] over the network and on the disk, both for the node that recovers and for
//! the nodes that answer it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use openraft::raft::VoteRequest;
use tideline_model::NodeId;
use tideline_state::ClusterId;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Voter;
use super::roll_call::{Attendance, RollCall};
use crate::context::Context;
use crate::liveness::{Announcement, CUT_OFF_AFTER};
use crate::message::{LogRequest, RaftRequest, RecoveryReply};
use crate::recovery::{
    Era, Founding, Integrity, Recovery, RecoveryRequest, RecoveryStep, Tip, VoterReport, VoterReports,
    is_conclusive,
};
use crate::store::{DISK_RETRY, JournalRecord};
use crate::types::{LogId, Membership, NOBODY, Vote, members};
use crate::witness::absence;

/// A survey writes nothing, so it can have a short timeout.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);
/// The rounds after the survey must allow for a few syncs of a slow disk.
const ROUND_TIMEOUT: Duration = Duration::from_secs(3);
/// Once a majority that has forgotten nothing has answered, the other nodes get only this long.
const GRACE: Duration = Duration::from_millis(50);
const ROUND_PAUSE: Duration = Duration::from_millis(100);
/// How many silent nodes the leader calls at a time.
const INTRODUCTIONS: usize = 16;

/// The outcome of one round.
struct Answers {
    /// The cluster of this node, or else that of the first answer which named one.
    cluster: Option<ClusterId>,
    /// What the nodes of that cluster, and those that belong to none yet, have said.
    reports: VoterReports,
}

impl Voter {
    /// Runs a recovery to its end and sets the target. Returns the voter that is best placed to campaign, or
    /// `None` if this node turns out not to be a member.
    pub(super) async fn recover(&self) -> Option<NodeId> {
        self.state.lock().recovering = Some("the other voters".into());
        let mut recovery = self.new_recovery();
        recovery.heard = std::mem::take(&mut self.state.lock().heard);
        let mut strangers = BTreeSet::new();
        let mut call = RollCall::default();
        let mut request = RecoveryRequest::Survey;
        let mut last_cluster = None;
        let best = loop {
            recovery.forced = self.state.lock().is_forced;
            // A force gives up a commit that the roll call found lost, and so must begin a new lineage.
            let given_up = call.lost.filter(|_| recovery.forced).map(|(_, place)| Tip::end_of(place.lineage));
            recovery.witnessed = recovery.witnessed.max(given_up);
            let Answers { cluster, reports } =
                self.round(&recovery, request, &mut strangers, &mut call).await;
            if self.is_misplaced() {
                break None;
            }
            // A node that has joined no cluster may have been listening to another one so far.
            if cluster
                .is_some_and(|cluster| last_cluster.replace(cluster).is_some_and(|last| last != cluster))
            {
                (recovery, call, request) =
                    (self.new_recovery(), RollCall::default(), RecoveryRequest::Survey);
                self.wait_for("the other voters".to_owned() + &foreign_disks(&strangers, None)).await;
                continue;
            }
            let (step, absent) = match self.is_outnumbered(&reports, &strangers) {
                true => (None, None),
                false => self.next_step(&mut recovery, request, &reports, &mut call).await,
            };
            recovery.remember(request, &reports);
            let disks = foreign_disks(&strangers, self.context.tail.cluster_id());
            *self.context.tail.witness.absent.lock() = absent.clone().unwrap_or_default();
            if let Some(absent) = absent.map(|absent| absence(&absent) + &disks) {
                match step {
                    None => self.wait_for_more(&recovery, &reports, &format!("; and for {absent}")).await,
                    Some(_) => self.wait_for(absent).await,
                }
                continue;
            }
            match step {
                None => self.wait_for_more(&recovery, &reports, &disks).await,
                Some(RecoveryStep::Draw(version)) => {
                    let cluster = ClusterId(self.context.env.random());
                    self.found_or_wait(Founding { cluster, version }).await
                }
                Some(RecoveryStep::Found(founding)) => self.found_or_wait(founding).await,
                Some(RecoveryStep::Ask(next)) if self.join_cluster(cluster, &reports) => request = next,
                Some(RecoveryStep::Ask(_)) => self.wait_for_more(&recovery, &reports, &disks).await,
                Some(RecoveryStep::Outside) => break None,
                Some(RecoveryStep::Start(target)) => {
                    self.record_cluster().await;
                    self.state.lock().target = Some(target);
                    self.state.lock().was_forced |= recovery.forced;
                    self.state.lock().heard = recovery.heard;
                    break self.best_candidate(&reports);
                }
            }
        };
        self.end_recovery();
        best
    }

    /// Decides what follows a round. If the roll call holds that up, it also returns the nodes that are absent.
    async fn next_step(
        &self,
        recovery: &mut Recovery,
        request: RecoveryRequest,
        reports: &VoterReports,
        call: &mut RollCall,
    ) -> (Option<RecoveryStep>, Option<Vec<NodeId>>) {
        let if_vouched_for = Recovery { is_vouched_for: true, ..recovery.clone() }.next(request, reports);
        let (is_survey, step) = (request == RecoveryRequest::Survey, recovery.next(request, reports));
        let is_outdated = !is_survey && step.is_some() && self.has_come_to_need(call, reports);
        let survey_again = |call: &mut RollCall| {
            *call = RollCall::default();
            (Some(RecoveryStep::Ask(RecoveryRequest::Survey)), None)
        };
        if is_outdated && !call.is_open() {
            return survey_again(call);
        }
        // A voter that has answered the survey may be missing from a later round, if only because its disk is failing.
        let is_up_to_the_roll = match is_survey {
            true => matches!(if_vouched_for, Some(RecoveryStep::Ask(_))),
            false => is_outdated || call.is_open() && step.is_none() && if_vouched_for.is_some(),
        };
        if is_up_to_the_roll {
            match self.call_roll(call, reports).await {
                Attendance::Lacking(_) if is_outdated => return survey_again(call),
                Attendance::Lacking(absent) => return (step, Some(absent)),
                attendance => recovery.is_vouched_for = attendance == Attendance::Sufficient,
            }
        }
        (recovery.next(request, reports), None)
    }

    fn new_recovery(&self) -> Recovery {
        let Context { me, config, .. } = &*self.context;
        let [seeds, peers] = [&config.seeds, &config.peers].map(|nodes| nodes.keys().copied().collect());
        Recovery { me: *me, seeds, peers, witnessed: self.witnessed(), ..Recovery::default() }
    }

    pub(super) fn end_recovery(&self) {
        self.context.tail.witness.absent.lock().clear();
        let mut state = self.state.lock();
        state.recovering = None;
        state.is_forced = false;
    }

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
            let stranger = *self.context.tail.witness.stranger.lock();
            if let Some(voter) = stranger.filter(|node| members(&membership).contains(node))
                && self.context.liveness.recent_announcement(CUT_OFF_AFTER).is_none()
            {
                _ = self.context.ask::<()>(voter, LogRequest::Claim, SURVEY_TIMEOUT).await;
            }
        }
    }

    /// The latest members that this node knows of. A node that no longer votes has an outdated log.
    pub(super) fn latest_membership(&self) -> Membership {
        let announced = self.context.liveness.announcement().map(|it| (*it.membership).clone());
        let marked = self.context.tail.witness.before.get().map(|mark| mark.membership.clone());
        let logged = self.store.read(|image| image.membership());
        marked.into_iter().chain(announced).chain([logged]).max_by_key(|it| *it.log_id()).unwrap_or_default()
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

    /// Sends one request to every known voter and to this node itself, and returns their reports. A survey
    /// also goes to some other nodes, which may have seen more than the voters remember.
    ///
    /// The nodes that answer for another cluster are put in `strangers`, and their reports are dropped.
    async fn round(
        &self,
        recovery: &Recovery,
        request: RecoveryRequest,
        strangers: &mut BTreeSet<NodeId>,
        call: &mut RollCall,
    ) -> Answers {
        let is_survey = request == RecoveryRequest::Survey;
        let limit = if is_survey && !recovery.forced { SURVEY_TIMEOUT } else { ROUND_TIMEOUT };
        let mut asked = self.context.contacts();
        asked.insert(self.context.me);
        // A force waits for these, and an old log may name voters that are no contacts.
        asked.extend(recovery.heard.iter().filter(|_| recovery.forced));
        if is_survey {
            asked.extend(self.context.bystanders().into_iter().chain(self.next_to_call(call)));
            strangers.clear();
        }
        let mut answers: FuturesUnordered<_> =
            asked.difference(strangers).map(|&node| self.ask(node, request, limit)).collect();
        let mut reports = VoterReports::new();
        let mut cluster = self.context.tail.cluster_id();
        let mut deadline = Instant::now() + limit;
        while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
            let Some((node, reply)) = answer else { continue };
            cluster = cluster.or(reply.cluster);
            if !reply.may_be_of(cluster) {
                strangers.insert(node);
                continue;
            }
            self.context.learn_members(&reply.membership);
            call.hear(node, &reply);
            reports.insert(node, reply.report);
            // Any node that is still to answer may be the only one that remembers the last entries. After the
            // survey that is true only of voters, and only a forced round goes on without some of those.
            let is_enough = is_conclusive(&reports) || !is_survey && !recovery.forced;
            if is_enough && recovery.next(request, &reports).is_some() {
                deadline = deadline.min(Instant::now() + GRACE);
            }
        }
        Answers { cluster, reports }
    }

    /// Makes the cluster of a round that has found its quorum this node's own, and returns whether it now is. If no
    /// node named one, the seeds have only just agreed on the id in their logs.
    fn join_cluster(&self, cluster: Option<ClusterId>, reports: &VoterReports) -> bool {
        let founded = || Some(reports.values().max_by_key(|report| report.tip)?.founding?.cluster);
        cluster.or_else(founded).is_some_and(|cluster| self.context.tail.join(cluster))
    }

    /// Whether it is doubtful that the reports are of the cluster which this node was configured for.
    fn is_outnumbered(&self, reports: &VoterReports, strangers: &BTreeSet<NodeId>) -> bool {
        let seeds = self.context.config.seeds.keys();
        let foreign = seeds.clone().filter(|seed| strangers.contains(seed)).count();
        let answered = seeds.clone().filter(|seed| reports.contains_key(seed)).count();
        let me = self.context.me;
        let votes_alone = self.store.read(|image| image.membership().voter_ids().eq([me]));
        // The only voter needs no quorum, so its own word must not outweigh that of a seed which contradicts it.
        let vouching = seeds
            .clone()
            .filter(|&&seed| reports.contains_key(&seed) && !(votes_alone && seed == me))
            .count();
        // A cluster that has several seeds was not founded by one. Such a log needs no other voter's answer.
        // Nor does that of a cluster which shrank to one voter, and only the marks can vouch for it.
        let is_unvouched = self.is_new() && votes_alone;
        let is_of_lone_seed =
            seeds.len() > 1 && (self.was_founded_alone() || is_unvouched) && !self.state.lock().is_forced;
        foreign > vouching
            || is_of_lone_seed && 2 * answered <= seeds.len()
            || !strangers.is_empty() && self.context.tail.cluster_id().is_none()
    }

    async fn ask(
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

    async fn wait_for_more(&self, recovery: &Recovery, reports: &VoterReports, disks: &str) {
        let contacts = self.context.contacts();
        let voters = reports.iter().filter(|(node, _)| contacts.contains(node) || **node == self.context.me);
        let empty = voters.clone().filter(|(_, report)| report.integrity == Integrity::Lost).count();
        let answered: Vec<u32> = voters.map(|(node, _)| node.0).collect();
        let mut reason =
            format!("more voters: nodes {answered:?} answer, {empty} of them with an empty or damaged log");
        let silent: Vec<u32> = recovery.fallen_silent(reports).iter().map(|node| node.0).collect();
        if recovery.forced && !silent.is_empty() {
            reason += &format!(
                "; voters {silent:?} have answered before, so the force waits for them. If they are gone for good, \
                 see \"A lost majority\" in the runbook"
            );
        } else if recovery.has_gone_back(reports) {
            reason += "; none has all the changes that were seen before. Start the voter or put back the disk \
                       that has them, or see \"A log that has gone back\" in the runbook";
        } else if recovery.is_founding(reports) {
            reason += &self.obstacles_to_founding(recovery, reports);
        }
        self.wait_for(reason + disks).await;
    }

    /// Says what the recovery is waiting for, and pauses before its next round.
    async fn wait_for(&self, reason: String) {
        if self.state.lock().recovering.replace(reason.clone()).as_ref() != Some(&reason) {
            tracing::info!("waiting for {reason}");
        }
        sleep(ROUND_PAUSE).await;
    }

    async fn found_or_wait(&self, founding: Founding) {
        if let Err(reason) = self.found(founding).await {
            self.wait_for(reason).await;
        }
    }

    /// Records in both folders that the node belongs to a cluster. Raft writes nothing to a folder without an identity.
    async fn record_cluster(&self) {
        let record = async || {
            self.record_identity().await?;
            self.store.bootstrap_state().raise(Tip::FIRST).await
        };
        while let Err(error) = record().await {
            self.state.lock().recovering = Some(format!("its disk: recording its cluster: {error}"));
            sleep(DISK_RETRY).await;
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
            _ if self.is_misplaced() => return None,
            RecoveryRequest::Survey if self.store.bootstrap_state().get().is_some() => {
                return Some(self.report_with_roll());
            }
            // The founders go on as soon as all report the first entries, so those must be durable before this
            // node reports them.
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

    pub(super) fn report_with_roll(&self) -> RecoveryReply {
        let (report, (roll, is_roll_whole)) = (self.report(), self.roll());
        RecoveryReply { roll, is_roll_whole, ..report }
    }

    pub(super) fn report(&self) -> RecoveryReply {
        let newest_note = self.context.replicas().map_or(Some(Default::default()), |it| it.newest_note());
        let (witnessed, forgotten) = (self.witnessed(), self.store.forgotten());
        let state = self.state.lock();
        let report = self.store.read(|image| {
            let membership = image.membership();
            VoterReport {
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
                witnessed,
                forgotten,
                founding: image.founding(),
                supports: self.context.config.settings.versions.newest,
            }
        });
        RecoveryReply {
            report,
            membership: self.latest_membership(),
            cluster: self.context.tail.cluster_id(),
            roll: None,
            is_roll_whole: false,
            newest_note: newest_note.unwrap_or_default(),
            is_reading_notes: newest_note.is_none(),
        }
    }
}

/// What to add to the reason for a wait, if some nodes have answered for another cluster.
fn foreign_disks(strangers: &BTreeSet<NodeId>, own: Option<ClusterId>) -> String {
    if strangers.is_empty() {
        return String::new();
    }
    let strangers: Vec<u32> = strangers.iter().map(|node| node.0).collect();
    let doubt =
        if own.is_none() { " than the other nodes, and this one can't tell which is its own" } else { "" };
    format!("; nodes {strangers:?} have the disks of another cluster{doubt}")
}
