//! Voters that have all restarted may all have gone back, marks included, and then only another node knows of the
//! later writes. So unless enough voters kept running, a recovery waits for the other nodes to answer its survey, and
//! compares their commit notes with the best log. [`Roll`] says when it may go on without some of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tideline_model::NodeId;
use tideline_state::{LogPlace, Roll, RollAnswers};
use tokio::time::Instant;

use super::Voter;
use crate::liveness::CUT_OFF_AFTER;
use crate::message::RecoveryReply;
use crate::recovery::{Era, Integrity, Tip, VoterReports, best_log, best_tip, is_conclusive};
use crate::store::marks::Objection;
use crate::types::members;

/// How many of the absent nodes one survey asks, so that a large cluster needs no burst of connections.
const ASKED_AT_ONCE: usize = 128;

/// Who has answered the surveys of one recovery. One answer is enough, since the recovery remembers what it said.
#[derive(Default)]
pub struct RollCall {
    roll: Arc<Roll>,
    answers: RollAnswers,
    /// Each member's last roll, where its log ended then, and whether the roll was of that whole log.
    rolls: BTreeMap<NodeId, (Arc<Roll>, Option<Tip>, bool)>,
    /// The last node that was asked. The next survey goes on from there, so that dead nodes crowd no others out.
    asked_last: NodeId,
    /// Since when the surveys have needed a roll call.
    open: Option<Instant>,
    /// The best log when the roll call last let the recovery go on.
    accepted: Option<Tip>,
    /// A commit that some node has noted, and that the best log lacked in the last survey.
    pub lost: Option<(NodeId, LogPlace)>,
}

/// What a roll call says about a survey.
#[derive(PartialEq)]
pub enum Attendance {
    /// Every node that is needed has answered.
    Full,
    /// The survey may end without the absent nodes.
    Sufficient,
    /// It must wait for these nodes or, if there are none, for the comparison of a note with the best log.
    Lacking(Vec<NodeId>),
}

impl RollCall {
    pub fn hear(&mut self, node: NodeId, reply: &RecoveryReply) {
        if let Some(roll) = &reply.roll {
            self.rolls.insert(node, (roll.clone(), reply.report.tip, reply.is_roll_whole));
            self.roll = std::cmp::max_by_key(roll, &self.roll, |roll| roll.at).clone();
        }
        if !reply.is_reading_notes {
            self.answers.insert(node, reply.newest_note);
        }
    }

    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    fn absent(&self) -> Vec<NodeId> {
        self.roll.nodes.keys().filter(|node| !self.answers.contains_key(node)).copied().collect()
    }
}

impl Voter {
    /// The latest roll that this node has, if it is a member of the Raft group, and whether that is of its whole log.
    pub(super) fn roll(&self) -> (Option<Arc<Roll>>, bool) {
        if !self.store.read(|image| members(&image.membership()).contains(&self.context.me)) {
            return (None, false);
        }
        let (tail, has_leader) =
            (&self.context.tail, self.context.liveness.recent_announcement(CUT_OFF_AFTER).is_some());
        // A working log needs no roll call, so its voters are spared reading every shard.
        let roll_of = if has_leader { Roll::of_nodes } else { Roll::of };
        let applied = roll_of(tail.committed_since_start().map_or(0, |tip| tip.term), &tail.cluster_state());
        match self.state.lock().replayed_roll.clone().filter(|(_, roll)| roll.at >= applied.at) {
            Some((tip, roll)) => (Some(roll), Some(tip) == self.last_entry().map(Tip::from)),
            None => (Some(Arc::new(applied)), false),
        }
    }

    /// Whether voters that gave these reports can't tell alone whether they have lost entries.
    pub(super) fn needs_roll_call(&self, reports: &VoterReports) -> bool {
        // An earlier recovery counts only once the log has reached its target, since those who had more may have
        // gone back meanwhile. A forced one also counts for as long as some voter has the log that it accepted.
        let is_settled = {
            let state = self.state.lock();
            let is_in_reach = state.target.is_some_and(|target| target.is_in_reach(reports));
            state.is_verified || state.is_forced || state.was_forced && is_in_reach
        };
        let stays_alone = self.context.config.voters == 1 && self.context.bystanders().is_empty();
        !is_settled && !stays_alone && !is_conclusive(reports)
    }

    /// Whether a voter that spared the survey its roll call, or that had the best log then, may have gone back since.
    pub(super) fn has_come_to_need(&self, call: &RollCall, reports: &VoterReports) -> bool {
        (!call.is_open() || best_tip(reports) < call.accepted) && self.needs_roll_call(reports)
    }

    /// Judges a survey that enough voters have answered. If every node has, and the log has lost a commit, it objects.
    pub(super) async fn call_roll(&self, call: &mut RollCall, reports: &VoterReports) -> Attendance {
        call.open = self.needs_roll_call(reports).then(|| call.open.unwrap_or_else(Instant::now));
        let (Some(since), tip) = (call.open, best_tip(reports)) else { return Attendance::Full };
        self.replay_roll().await;
        call.hear(self.context.me, &self.report_with_roll());
        let voters: BTreeSet<_> =
            best_log(reports).iter().flat_map(|it| &it.configs).flatten().copied().collect();
        let silent = voters.iter().filter(|voter| !reports.contains_key(voter)).copied();
        let absent: BTreeSet<_> = silent.chain(call.absent()).collect();
        let logs = || {
            voters.iter().filter_map(|voter| {
                call.rolls.get(voter).filter(|it| reports.get(voter).is_some_and(|now| now.tip == it.1))
            })
        };
        let roll = logs().map(|(roll, ..)| roll.clone()).max_by_key(|roll| roll.at).unwrap_or_default();
        let is_whole = logs().any(|&(_, end, is_whole)| is_whole && end == tip);
        // A voter that kept running sends only what it has applied. Its log may have more.
        let is_running = reports
            .iter()
            .any(|(node, it)| voters.contains(node) && it.tip == tip && it.integrity == Integrity::Verified);
        let lacked = roll.lost_commit(Era::of(roll.at.0).lineage(), &call.answers);
        let lost_before = std::mem::replace(&mut call.lost, lacked.filter(|_| is_whole));
        // A log may begin to work between two answers, so only the next survey can tell a loss.
        if let Some((node, place)) = call.lost.filter(|_| call.lost == lost_before && absent.is_empty()) {
            self.context.tail.witness.hear_of(Objection { lineage: place.lineage, node });
        }
        let is_overdue = since.elapsed() >= self.context.config.settings.roll_call_grace;
        if absent.is_empty() && (lacked.is_none() || is_running && !is_whole) {
            call.accepted = tip;
            Attendance::Full
        } else if lacked.is_none()
            && (self.is_excused(&absent) || is_overdue && roll.is_quorate(&voters, &call.answers))
        {
            tracing::warn!(?absent, "going on without the nodes that have missed the roll call");
            call.accepted = tip;
            Attendance::Sufficient
        } else {
            Attendance::Lacking(Vec::from_iter(absent))
        }
    }

    fn is_excused(&self, absent: &BTreeSet<NodeId>) -> bool {
        let excused = self.context.tail.witness.excused.lock();
        excused.as_ref().is_some_and(|(nodes, until)| Instant::now() < *until && absent.is_subset(nodes))
    }

    /// Finds the roll at the end of this node's log. Raft applies nothing until the recovery is over, and the
    /// marks name only a few nodes, and may be gone.
    async fn replay_roll(&self) {
        let replayed = self.state.lock().replayed_roll.as_ref().map(|(tip, _)| *tip);
        if let Some(tip) =
            self.last_entry().map(Tip::from).filter(|&tip| tip > Tip::FOUNDED && Some(tip) != replayed)
        {
            // A snapshot that can't be decoded also keeps Raft from starting, which reports it.
            let cluster_state = self.store.replay().await.unwrap_or_default();
            self.state.lock().replayed_roll = Some((tip, Arc::new(Roll::of(tip.term, &cluster_state))));
        }
    }

    /// Chooses the absent nodes that the next survey asks, and tells the network where they are.
    pub(super) fn next_to_call(&self, call: &mut RollCall) -> Vec<NodeId> {
        let mut nodes = if call.is_open() { call.absent() } else { Vec::new() };
        let asked = nodes.partition_point(|node| *node <= call.asked_last);
        nodes.rotate_left(asked);
        nodes.truncate(ASKED_AT_ONCE);
        call.asked_last = nodes.last().copied().unwrap_or_default();
        let known = &self.context.contacts() | &self.context.bystanders();
        for node in
            nodes.iter().filter(|node| !known.contains(node) && !self.context.callers.has_claim_of(**node))
        {
            if let Some(address) = call.roll.nodes.get(node) {
                self.context.router.network().introduce(*node, address);
            }
        }
        nodes
    }
}
