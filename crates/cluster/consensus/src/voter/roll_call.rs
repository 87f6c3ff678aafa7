//! Voters that have all restarted may all have gone back, marks included, and then only another node knows of the
//! later writes. So unless enough voters kept running, a recovery waits until every node has answered its survey.

use std::collections::BTreeSet;
use std::sync::Arc;

use tideline_model::NodeId;

use super::Voter;
use crate::recovery::{Tip, VoterReports, is_conclusive};
use crate::types::members;
use crate::witness::Roll;

/// How many of the absent nodes one survey asks, so that a large cluster needs no burst of connections.
const ASKED_AT_ONCE: usize = 128;

/// Who has answered the surveys of one recovery. One answer is enough, since the recovery remembers what it said.
#[derive(Default)]
pub struct RollCall {
    roll: Arc<Roll>,
    answered: BTreeSet<NodeId>,
    /// The last node that was asked. The next survey goes on from there, so that dead nodes crowd no others out.
    asked_last: NodeId,
    /// Whether the last survey had to wait for absent nodes.
    is_open: bool,
}

impl RollCall {
    pub fn hear_of(&mut self, roll: Option<Arc<Roll>>) {
        if let Some(roll) = roll.filter(|roll| roll.at > self.roll.at) {
            self.roll = roll;
        }
    }

    pub fn note_answer(&mut self, node: NodeId) {
        self.answered.insert(node);
    }

    fn absent(&self) -> Vec<NodeId> {
        self.roll.nodes.keys().filter(|node| !self.answered.contains(node)).copied().collect()
    }
}

impl Voter {
    /// The latest roll that this node has, if it is a member of the Raft group.
    pub(super) fn roll(&self) -> Option<Arc<Roll>> {
        let is_member = self.store.read(|image| members(&image.membership()).contains(&self.context.me));
        let tail = &self.context.tail;
        let applied = is_member.then(|| Roll::of(tail.committed_since_start(), &tail.cluster_state()))?;
        let replayed = self.state.lock().replayed_roll.clone();
        Some(replayed.filter(|roll| roll.at > applied.at).unwrap_or_else(|| Arc::new(applied)))
    }

    /// Whether voters that gave these reports can't tell alone whether they have lost entries.
    fn needs_roll_call(&self, reports: &VoterReports) -> bool {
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

    /// Whether a voter that spared the survey its roll call has restarted since, and so may have gone back.
    pub(super) fn has_come_to_need(&self, call: &RollCall, reports: &VoterReports) -> bool {
        !call.is_open && self.needs_roll_call(reports)
    }

    /// The nodes that must still answer before a survey with these reports may end.
    pub(super) async fn absent_nodes(&self, call: &mut RollCall, reports: &VoterReports) -> Vec<NodeId> {
        call.is_open = self.needs_roll_call(reports);
        if !call.is_open {
            return Vec::new();
        }
        self.replay_roll().await;
        call.hear_of(self.roll());
        call.absent()
    }

    /// Finds the roll at the end of this node's log. Raft applies nothing until the recovery is over, and the
    /// marks name only a few nodes, and may be gone.
    async fn replay_roll(&self) {
        let tip = self.store.read(|image| image.last()).map(Tip::from);
        if tip > Some(Tip::FOUNDED) && self.state.lock().replayed_roll.is_none() {
            // A snapshot that can't be decoded also keeps Raft from starting, which reports it.
            let cluster_state = self.store.replay().await.unwrap_or_default();
            let roll = Roll::of(tip, &cluster_state);
            self.state.lock().replayed_roll = Some(Arc::new(roll));
        }
    }

    /// Chooses the absent nodes that the next survey asks, and tells the network where they are.
    pub(super) fn next_to_call(&self, call: &mut RollCall) -> Vec<NodeId> {
        let mut nodes = if call.is_open { call.absent() } else { Vec::new() };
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
