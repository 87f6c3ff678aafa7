//! Replaces a leader that keeps reads waiting, long before Raft's own timers would.
//!
//! 1. A voter finds that one of its reads is late, and asks the other voters to call the leader.
//! 2. Each voter that gets no prompt answer says so. A leader that `timing` has found sluggish counts as not
//!    answering.
//! 3. If a majority say so, and say it promptly, the one with the best log campaigns at once.
//!
//! This replaces a leader that is dead, paused, cut off or slow, but leaves alone one that is only as slow as
//! everyone else. The result is an ordinary election, which Raft allows at any time, so no timeout here bears
//! on safety.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use openraft::raft::TransferLeaderRequest;
use tideline_model::NodeId;
use tideline_transport::NoReply;
use tokio::time::{Instant, sleep, sleep_until};

use super::Voter;
use crate::liveness::Leader;
use crate::message::{LogRequest, RaftRequest, Suspicion};
use crate::types::Vote;

/// A read that has taken this long is late.
const LATE: Duration = Duration::from_millis(40);
/// How long the leader has to answer a call that needs neither its disk nor any other node.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_millis(100);
/// How long the other voters have to call the leader and report back.
const POLL_TIMEOUT: Duration = Duration::from_millis(150);
/// A voter objects to a challenge for this long after it has voted, so that an election can finish.
const ELECTION_GRACE: Duration = Duration::from_millis(150);
/// A new leader that is merely slow to answer is left alone for this long. On machines so busy that any
/// leader is late, this bounds how often the leader changes.
const LEADER_GRACE: Duration = Duration::from_secs(2);
/// How long a voter holds back the entries of a leader that it suspects. That is long enough for the poll and
/// the election.
const APPEND_PAUSE: Duration = Duration::from_millis(150);
/// If all nodes are far apart, every read is late and polls go on without causing an election. So entries are
/// held back only during this first part of each [`PAUSE_PERIOD`].
const MAX_PAUSED_PER_PERIOD: Duration = Duration::from_millis(500);
const PAUSE_PERIOD: Duration = Duration::from_secs(10);
/// How often a voter names a successor to the same leader. After that it leaves the matter to Raft's timers.
const NOMINATIONS: u32 = 2;

/// What a voter remembers of its last challenges.
#[derive(Default)]
pub(super) struct Challenges {
    /// The last leader to which this node named a successor, and how often it did so.
    nominated: Option<(Leader, u32)>,
    append_pause: Option<AppendPause>,
}

/// Says until when the entries of a suspected leader are held back.
#[derive(Clone, Copy)]
struct AppendPause {
    leader: Vote,
    period_began: Instant,
    until: Instant,
}

impl Voter {
    /// Polls the voters at growing intervals. It is meant to run alongside a read, and to be dropped when the
    /// read ends.
    pub async fn challenge_late_leader(self: &Arc<Self>) {
        let mut pause = LATE;
        while self.raft().is_some() {
            sleep(pause).await;
            pause += LATE;
            let Some(leader) = self.context.liveness.leader() else { continue };
            if let Some((successor, suspicion)) = self.poll_voters(leader.node).await
                && self.may_nominate(leader)
            {
                tracing::info!(leader = %leader.node, %successor, "the log's leader is late");
                // The request claims that the leader chose this successor. That makes the other voters
                // disregard the leader's lease, and vote at once.
                self.tell(
                    successor,
                    RaftRequest::Transfer(TransferLeaderRequest::new(suspicion.vote, successor, None)),
                );
            }
        }
    }

    /// Calls the leader, and returns a suspicion if it doesn't answer in time. Returns `None` if it does, or
    /// if this voter could not take its place.
    pub(super) async fn check_leader(&self) -> Option<Suspicion> {
        let leader = self.context.liveness.leader()?;
        let raft = self.raft()?;
        self.timing.read_is_late.notify_one();
        let leads = match self.timing.has_found_sluggish(leader) {
            true => Err(NoReply::Lost),
            false => self.context.ask(leader.node, LogRequest::Raft(RaftRequest::Leads), CALL_TIMEOUT).await,
        };
        let (vote, last) = self.store.read(|image| Some((image.vote?, image.last())))?;
        let may_only_be_busy = vote.committed && leads == Err(NoReply::Lost);
        let grace = if may_only_be_busy { LEADER_GRACE } else { ELECTION_GRACE };
        let objects = self.store.has_voted_within(grace) || self.store.is_voting() || raft.is_leader();
        let suspects = leads != Ok(true) && self.may_support(last);
        if suspects && !objects {
            self.pause_appends_from(vote);
        }
        suspects.then_some(Suspicion { vote, last, objects })
    }

    fn pause_appends_from(&self, leader: Vote) {
        let append_pause = &mut self.challenges.lock().append_pause;
        let now = Instant::now();
        let going_on = append_pause.filter(|it| it.leader == leader && now < it.period_began + PAUSE_PERIOD);
        let period_began = going_on.map_or(now, |it| it.period_began);
        let until = (now + APPEND_PAUSE).min(period_began + MAX_PAUSED_PER_PERIOD);
        *append_pause = Some(AppendPause { leader, period_began, until });
    }

    /// Delays entries from a suspected leader.
    ///
    /// A leader that is only slow goes on sending entries. If one reached another voter between the poll and
    /// the election, the chosen successor's log would no longer be the best, and it would lose.
    pub(super) async fn wait_out_append_pause(&self, leader: Vote) {
        let append_pause = self.challenges.lock().append_pause;
        if let Some(append_pause) = append_pause.filter(|it| it.leader == leader && Instant::now() < it.until)
        {
            sleep_until(append_pause.until).await;
        }
    }

    /// Asks every voter but the leader to check it. If a majority suspect it and none objects, returns the
    /// voter with the best log.
    async fn poll_voters(&self, leader: NodeId) -> Option<(NodeId, Suspicion)> {
        let voters: Vec<NodeId> = self.context.liveness.announcement()?.membership.voter_ids().collect();
        let ask = async |&voter: &NodeId| {
            let request = LogRequest::Raft(RaftRequest::Suspect);
            let suspicion = match voter == self.context.me {
                true => self.check_leader().await,
                false => self.context.ask(voter, request, POLL_TIMEOUT).await.ok()?,
            };
            Some((voter, suspicion?))
        };
        let answers = join_all(voters.iter().filter(|&&voter| voter != leader).map(ask)).await;
        let suspicions: Vec<_> = answers.into_iter().flatten().collect();
        let is_agreed =
            suspicions.len() > voters.len() / 2 && !suspicions.iter().any(|(_, suspicion)| suspicion.objects);
        suspicions.into_iter().max_by_key(|(voter, suspicion)| (suspicion.last, *voter)).filter(|_| is_agreed)
    }

    fn may_nominate(&self, leader: Leader) -> bool {
        let nominated = &mut self.challenges.lock().nominated;
        let before = nominated.filter(|&(known, _)| known == leader).map_or(0, |(_, times)| times);
        *nominated = Some((leader, before + 1));
        before < NOMINATIONS
    }
}
