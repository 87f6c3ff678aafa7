//! What a voter does while it leads: it proposes commands, confirms reads, issues announcements and runs the
//! controller.

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use openraft::async_runtime::WatchReceiver;
use openraft::errors::ClientWriteError;
use openraft::raft::WriteOption;
use openraft::{LinearizerOption, LogIdOptionExt, RaftMetrics, ReadPolicy, ServerState};
use parking_lot::Mutex;
use tideline_model::{Error, ErrorCode, NodeId, Snapshot, Version};
use tideline_state::{Command, Health, LeaderEpoch, Outcome, Refusal, Ticket, TicketTable};
use tokio::time::{Instant, sleep};

use super::confirmations::Confirmations;
use super::proposals::Proposals;
use super::{HEARTBEAT_MS, Voter, metrics};
use crate::context::Context;
use crate::controller;
use crate::liveness::{ANNOUNCE_INTERVAL, Announcement, CUT_OFF_AFTER, Edition, Leader};
use crate::message::{Binding, LeaderError, LeaderRequest};
use crate::state_machine::Raft;
use crate::types::{Proposal, Types};
use crate::unused_positions::position_beyond;

/// Commits are refused while more than this many entries are waiting for a majority.
const MAX_UNCOMMITTED: u64 = 8192;
const LOOK_FOR_INTENTS_EVERY: Duration = Duration::from_secs(1);

/// What a process remembers of its leading, from one term to the next.
#[derive(Default)]
pub(super) struct Leadership {
    confirmations: Confirmations,
    proposals: Proposals,
    /// The last term in which this node led, and the name that it drew for that leader epoch. The term would not
    /// do as a name, since a node on an old disk may lead in it twice.
    leader_epoch: Mutex<Option<(u64, LeaderEpoch)>>,
    /// Which requests this process has let into the log, and which it has turned away.
    admissions: Mutex<TicketTable>,
}

impl Voter {
    pub async fn serve(
        &self,
        request: LeaderRequest,
        binding: Option<Binding>,
    ) -> Result<Vec<Outcome>, LeaderError> {
        if binding.is_some_and(|binding| binding.process != self.process) {
            return Err(LeaderError::NotLeading);
        }
        let raft = self.raft().filter(Raft::is_leader).ok_or(LeaderError::NotLeading)?;
        match request {
            LeaderRequest::Commit(commands) => {
                // The opening is made from the cluster state, which a leader lacks until it has applied its first entry.
                let lacks_state = self.context.tail.lineage() < self.store.lineage();
                if lacks_state && !self.leadership.confirmations.share(confirm(&raft)).boxed().await {
                    return Err(LeaderError::NotLeading);
                }
                self.admit(&raft, &commands, binding.map(|binding| binding.ticket)).await?;
                let Some(&Command::Once { ticket, .. }) = commands.first().map(Arc::as_ref) else {
                    return self.propose(&raft, commands).await;
                };
                self.propose_once(&raft, ticket, commands).await
            }
            LeaderRequest::Read => self
                .leadership
                .confirmations
                .share(confirm(&raft))
                .await
                .then(Vec::new)
                .ok_or(LeaderError::NotLeading),
        }
    }

    /// Fails if the log can't take these commands now.
    async fn require_room(&self, raft: &Raft, commands: &[Arc<Command>]) -> Result<(), Error> {
        if let Some(failure) = self.store.failure() {
            return Err(failure.within(format!("node {}", self.context.config.me.name)));
        }
        self.require_room_for_keys(raft, commands).await?;
        let committed = raft.metrics().borrow_watched().local_committed.next_index();
        let logged = self.store.read(|image| image.last()).next_index();
        // The limit applies only once this leader is established. One that has just started doesn't know yet
        // how much of its log is committed.
        let is_established = self
            .context
            .liveness
            .announcement()
            .is_some_and(|announcement| announcement.edition.0.node == self.context.me);
        if is_established && logged > committed + MAX_UNCOMMITTED {
            return Err(Error::new(ErrorCode::Overloaded, "the log's voters lag"));
        }
        Ok(())
    }

    /// Decides whether the commands go into the log. The network may repeat a request, so once a copy has been
    /// turned away none is let in, and once a copy has been let in no refusal is final.
    async fn admit(
        &self,
        raft: &Raft,
        commands: &[Arc<Command>],
        ticket: Option<Ticket>,
    ) -> Result<(), LeaderError> {
        let room =
            self.require_room(raft, commands).await.and_then(|()| self.require_no_second_node(commands));
        let ticket = match (commands.first().map(Arc::as_ref), &ticket) {
            (Some(Command::Once { ticket, .. }), _) | (_, Some(ticket)) => ticket,
            _ => return room.map_err(LeaderError::Refused),
        };
        let admissions = &mut self.leadership.admissions.lock();
        match admissions.recall(ticket) {
            Some(Ok(_)) => {
                room.map_err(|error| LeaderError::Refused(Error { code: ErrorCode::OutcomeUnknown, ..error }))
            }
            Some(Err(refusal)) => Err(LeaderError::Refused(refusal.into())),
            None => {
                admissions.remember(ticket, room.clone().map(|()| Snapshot(0)).map_err(Refusal::Other));
                room.map_err(LeaderError::Refused)
            }
        }
    }

    /// Takes the outcomes of another copy of this commit if one is under way, and otherwise proposes it.
    async fn propose_once(
        &self,
        raft: &Raft,
        ticket: Ticket,
        commands: Vec<Arc<Command>>,
    ) -> Result<Vec<Outcome>, LeaderError> {
        let term = raft.metrics().borrow_watched().current_term;
        let mut has_own_entries = false;
        let propose = async {
            has_own_entries = true;
            self.propose(raft, commands).await
        };
        let outcomes = self.leadership.proposals.share((term, ticket), propose).await?;
        // The sender raises an alarm if the reply is behind what it had seen when it asked. Another copy's entries
        // may be older than that, and a follower may apply the log sooner than its leader.
        let is_up_to_date = has_own_entries || self.leadership.confirmations.share(confirm(raft)).await;
        is_up_to_date.then_some(outcomes).ok_or(LeaderError::Unsure)
    }

    /// Commits the intents that the commands need, and then the commands. The only voter has no entry that another lacks.
    async fn propose(&self, raft: &Raft, commands: Vec<Arc<Command>>) -> Result<Vec<Outcome>, LeaderError> {
        let destroying = commands.iter().filter(|it| it.destroys());
        let intents = Vec::from_iter(destroying.map(|it| Arc::new(Command::Intend(it.clone()))));
        let needs_intents = !intents.is_empty() && metrics(raft).membership_config.voter_ids().count() > 1;
        if needs_intents {
            self.append(raft, intents).boxed().await?;
        }
        self.append(raft, commands)
            .await
            .map_err(|error| if needs_intents { LeaderError::Unsure } else { error })
    }

    /// Appends the commands to the log, and waits for their outcomes.
    async fn append(&self, raft: &Raft, commands: Vec<Arc<Command>>) -> Result<Vec<Outcome>, LeaderError> {
        let opening = self.first_commands(raft).await.ok_or(LeaderError::NotLeading)?;
        let skipped = opening.len();
        let proposals = opening.into_iter().chain(commands).map(Proposal::Decoded);
        let results = raft.client_write_many(proposals, WriteOption::default()).await;
        let results: Vec<_> = results.map_err(|_| LeaderError::Unsure)?.collect().await;
        let is_turned_away = |result: &_| matches!(result, Ok(Err(ClientWriteError::ForwardToLeader(_))));
        if results.iter().all(is_turned_away) {
            return Err(LeaderError::NotLeading);
        }
        let outcomes = results.into_iter().skip(skipped).map(|result| result.ok()?.ok()?.response);
        outcomes.collect::<Option<_>>().ok_or(LeaderError::Unsure)
    }

    /// The commands that must come before any other of this leader's, or `None` if it can't tell.
    async fn first_commands(&self, raft: &Raft) -> Option<Vec<Arc<Command>>> {
        let Some(opening) = self.opening(raft).map(Arc::new) else { return Some(Vec::new()) };
        Some([vec![opening], self.intended(raft).boxed().await?].concat())
    }

    /// The command with which this leader begins, unless it has taken effect already.
    fn opening(&self, raft: &Raft) -> Option<Command> {
        let leader_epoch = self.leader_epoch_in(raft.metrics().borrow_watched().current_term);
        let (lineage, cluster_state) = self.context.tail.whole();
        let beyond = |lost| position_beyond(cluster_state.position(), lost, self.context.env.random());
        let is_first = || {
            self.context.config.settings.versions.newest >= Version::V6
                && self.store.read(|image| image.lineage_of_commands()) < lineage
        };
        (cluster_state.moment().leader_epoch != Some(leader_epoch))
            .then(|| cluster_state.opening(leader_epoch, (lineage, is_first()), beyond))
    }

    /// The commands that committed intents oblige this leader to propose, or `None` if it can't tell. A force voids them.
    async fn intended(&self, raft: &Raft) -> Option<Vec<Arc<Command>>> {
        let before = metrics(raft);
        let has_applied_all = before.last_applied.is_some_and(|it| it.leader_id == before.vote.leader_id);
        if !has_applied_all && !self.leadership.confirmations.share(confirm(raft)).await {
            return None;
        }
        let intended = match self.opening(raft) {
            Some(Command::BeginLineage(..)) => Vec::new(),
            _ => raft.with_state_machine(|it| Box::pin(async { it.intended() })).await.ok()?,
        };
        (metrics(raft).vote == before.vote).then_some(intended)
    }

    /// Proposes the intended commands whose own proposers have been deposed or cancelled.
    async fn keep_carrying_out_intents(&self, raft: &Raft) {
        loop {
            sleep(LOOK_FOR_INTENTS_EVERY).await;
            let may_write = self.store.failure().is_none() && self.context.refusal().is_none();
            if may_write && let Some(intended) = self.intended(raft).await.filter(|it| !it.is_empty()) {
                _ = self.append(raft, intended).await;
            }
        }
    }

    fn leader_epoch_in(&self, term: u64) -> LeaderEpoch {
        let leader_epoch = &mut *self.leadership.leader_epoch.lock();
        leader_epoch.take_if(|(known, _)| *known != term);
        leader_epoch.get_or_insert_with(|| (term, LeaderEpoch(self.context.env.random()))).1
    }

    pub(super) async fn lead_when_elected(&self, raft: &Raft) {
        loop {
            let Ok(elected) = raft.wait(None).metrics(|now| now.state.is_leader(), "elected").await else {
                return;
            };
            let leader = Leader { term: elected.current_term, node: self.context.me };
            tracing::info!(leader.term, "leading the log");
            tokio::select! {
                biased;
                () = deposed(raft, &elected) => {}
                _ = self.lead(raft, leader) => {}
            }
        }
    }

    async fn lead(&self, raft: &Raft, leader: Leader) {
        let controller =
            controller::run(&self.context, raft, &self.store, || self.first_commands(raft).boxed());
        tokio::join!(self.keep_announcing(raft, leader), controller, self.keep_carrying_out_intents(raft));
    }

    /// Issues the announcements, and hands over the lead if this node's disk fails.
    async fn keep_announcing(&self, raft: &Raft, leader: Leader) {
        let mut listening_since = Instant::now();
        let mut confirmed_at = Instant::now();
        for number in 0.. {
            if was_lately_confirmed(raft).await {
                // If this node was itself paused or cut off, the silence of the others proves nothing, so it
                // starts listening anew.
                if confirmed_at.elapsed() > CUT_OFF_AFTER {
                    listening_since = Instant::now();
                }
                confirmed_at = Instant::now();
                self.announce(raft, (leader, number), listening_since.elapsed());
            }
            if self.store.failure().is_some() {
                self.hand_over(raft).await;
            }
            sleep(ANNOUNCE_INTERVAL).await;
        }
    }

    fn announce(&self, raft: &Raft, edition: Edition, listened: Duration) {
        let Context { me, liveness, tail, config, .. } = &*self.context;
        liveness.hear_of_nodes([(*me, Duration::ZERO)]);
        let cluster_state = tail.cluster_state();
        let membership = metrics(raft).committed_membership_config;
        let nodes = cluster_state.nodes().map(|node| node.spec.id).chain(membership.voter_ids());
        let judged = nodes.map(|node| (node, liveness.judge(node, listened, config.settings.dead_after)));
        let missing = judged.filter(|(_, health)| *health != Health::Alive).collect();
        let alarm = tail.alarm();
        let [full, failing] = [&liveness.full, &liveness.failing]
            .map(|it| it.recent().into_iter().map(|(node, _)| node).collect());
        let (absences, process) = (liveness.absences(), Some(self.process));
        let out_with_zone = liveness.out_with_zone.lock().clone();
        let announcement = Announcement {
            edition,
            membership,
            missing,
            absences,
            out_with_zone,
            full,
            failing,
            alarm,
            process,
        };
        liveness.accept_announcement(Arc::new(announcement));
    }

    /// Hands the lead to another voter, because this one's disk is failing.
    ///
    /// The successor must have saved and committed all the entries that this node could not save. If no voter
    /// has, their disks are probably failing too, and this node keeps the lead so that reads go on.
    async fn hand_over(&self, raft: &Raft) {
        let now = metrics(raft);
        let last = self.store.read(|image| image.last());
        let has_all =
            |node: &NodeId| now.replication.as_ref().is_some_and(|matched| matched.get(node) == Some(&last));
        let mut others = now.membership_config.voter_ids().filter(|&node| node != self.context.me);
        if let Some(successor) = others.find(has_all).filter(|_| now.local_committed == last)
            && let Err(error) = raft.trigger().transfer_leader(successor).await
        {
            tracing::warn!(%error, "can't hand the lead over");
        }
    }
}

/// Resolves once this node no longer leads as it did when it was `elected`, or Raft has stopped.
async fn deposed(raft: &Raft, elected: &RaftMetrics<Types>) {
    let is_over = |vote: &_, state: ServerState| *vote != elected.vote || !state.is_leader();
    // Raft publishes its full metrics anew after every read, so the long wait is for the part that seldom changes.
    _ = raft.server_metrics().wait_until(|now| is_over(&now.vote, now.state)).await;
    // The full metrics follow a moment later, and must not be taken for a new election until then.
    _ = raft.wait(None).metrics(|now| is_over(&now.vote, now.state), "deposed").await;
}

/// Whether a majority still follow this node. It asks them in a new round of heartbeats, and never relies on
/// a lease. If they do, this node's cluster state holds everything that was committed before the call.
async fn confirm(raft: &Raft) -> bool {
    raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_ok()
}

/// Whether a majority answered the last regular heartbeat. That costs no extra round, and is good enough for
/// an announcement, but not for a read.
async fn was_lately_confirmed(raft: &Raft) -> bool {
    let age = Duration::from_millis(HEARTBEAT_MS * 5 / 4);
    raft.ensure_linearizable(LinearizerOption::new(Some(age), true)).await.is_ok()
}
