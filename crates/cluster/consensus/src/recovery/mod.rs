//! What a voter does before it starts Raft.
//!
//! Raft assumes that a voter never forgets a vote or an acknowledgement. A voter can't tell whether its disk
//! was replaced by an older copy, so at every start it assumes that it may have forgotten some, and goes
//! through these steps:
//!
//! 1. **Survey** the voters for the highest era. An *era* is a block of 2^32 terms.
//! 2. **Reserve** the next era, so that every later survey sees it.
//! 3. **Fence**: each voter raises its vote to that era, and only then reports its log. This voids any vote
//!    or acknowledgement that this node gave and has forgotten.
//! 4. The best of the voters' logs becomes the **recovery target**. Until its own log reaches the target, the
//!    node helps no candidate whose log is behind it, not even itself.
//!
//! This module only decides, and does no IO. `voter::recover` sends the requests.
//! `docs/explanation/safety/voters.md` has the argument, and `tests/model` checks it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tideline_model::{Lineage, NodeId};

/// How many voters may be running on an old disk at the same time.
const OLD_DISKS: usize = 1;
/// Each recovery uses one era, and this is far more than a cluster will ever need. A forced recovery skips to
/// the first era of the next lineage.
const ERAS_IN_LINEAGE: u32 = 1 << 24;

/// A block of 2^32 Raft terms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Era(pub u32);

impl Era {
    pub fn of(term: u64) -> Self {
        Era((term >> 32) as u32)
    }

    pub fn lineage(self) -> Lineage {
        Lineage(self.0 / ERAS_IN_LINEAGE)
    }

    pub fn first_term(self) -> u64 {
        u64::from(self.0) << 32
    }
}

/// Identifies the last entry of a log. Tips are ordered as Raft orders logs, so a greater one is a better log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tip {
    pub term: u64,
    pub leader: NodeId,
    pub index: u64,
}

impl Tip {
    /// The entry that names the founding voters.
    pub const FIRST: Tip = Tip { term: 0, leader: NodeId(0), index: 0 };
}

/// A log that reaches this tip holds every entry that was committed before the fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RecoveryTarget(Option<Tip>);

impl RecoveryTarget {
    pub fn is_reached_by(self, log: Option<Tip>) -> bool {
        log >= self.0
    }
}

/// The three rounds of a recovery. A node makes what was asked durable before it reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecoveryRequest {
    Survey,
    Reserve(Era),
    Fence(Era),
}

/// How far a node's store can be trusted to hold everything that the node ever promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Integrity {
    /// The store was found empty or damaged, and has not reached a recovery target since.
    Lost,
    /// The store looks complete, but so would an old copy of it.
    #[serde(rename = "Doubtful")]
    Unverified,
    /// The store has reached a recovery target since this process started.
    #[serde(rename = "Sound")]
    Verified,
}

/// What a node says about itself in each round of another node's recovery, or of its own.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VoterReport {
    /// From the node's bootstrap state: the last change of members that it knows to be committed. It is
    /// `None` if the node has never run Raft.
    #[serde(rename = "mark")]
    pub committed_membership: Option<Tip>,
    #[serde(rename = "memory")]
    pub integrity: Integrity,
    /// The highest era that the node has been asked to reserve.
    pub reserved: Era,
    /// The era of the node's current vote.
    pub fenced: Era,
    pub tip: Option<Tip>,
    /// The voters according to the node's log: one set, or two while they are being changed.
    pub configs: Vec<BTreeSet<NodeId>>,
    pub learners: BTreeSet<NodeId>,
}

/// The reports of the nodes that have answered one round.
pub type VoterReports = BTreeMap<NodeId, VoterReport>;

/// What a recovering node does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RecoveryStep {
    /// Found the cluster: write the log's first entry, which is the same on every seed, and then survey again.
    Found,
    /// Go on to this round.
    Ask(RecoveryRequest),
    /// Don't run Raft, because the best log doesn't name this node as a member.
    Outside,
    /// The recovery is over. Start Raft with this target.
    Start(RecoveryTarget),
}

/// The facts that a recovering node has before it asks anyone.
#[derive(Clone, Debug)]
pub struct Recovery {
    pub me: NodeId,
    pub seeds: BTreeSet<NodeId>,
    /// Whether an operator has accepted that the best log of a bare majority may lack committed entries.
    pub forced: bool,
}

impl Recovery {
    /// Decides the next step from the reports of one round. Returns `None` while they are not enough to go on.
    pub fn next(&self, request: RecoveryRequest, reports: &VoterReports) -> Option<RecoveryStep> {
        let mine = reports.get(&self.me).filter(|report| report.has_done(request))?;
        if request == RecoveryRequest::Survey && self.is_founding(reports) {
            let all_answered = self.seeds.iter().all(|seed| reports.contains_key(seed));
            let is_seed = self.seeds.contains(&self.me);
            return (all_answered && is_seed && mine.integrity == Integrity::Lost)
                .then_some(RecoveryStep::Found);
        }
        let best = reports.values().max_by_key(|report| report.tip).filter(|best| best.tip.is_some())?;
        if !best.configs.iter().chain([&best.learners]).any(|nodes| nodes.contains(&self.me)) {
            return Some(RecoveryStep::Outside);
        }
        // If some node has recorded a later change of members than the best log has, these may all be former
        // voters. Those never catch up, so any number of them may have forgotten that they were replaced.
        let is_outdated =
            !self.forced && reports.values().any(|report| report.committed_membership > best.tip);
        if is_outdated || !best.configs.iter().all(|voters| self.is_quorum(voters, request, reports)) {
            return None;
        }
        Some(match request {
            RecoveryRequest::Survey => {
                RecoveryStep::Ask(RecoveryRequest::Reserve(self.era_to_reserve(reports, best.tip?)?))
            }
            RecoveryRequest::Reserve(era) => RecoveryStep::Ask(RecoveryRequest::Fence(era)),
            RecoveryRequest::Fence(_) => {
                // Only voters count here. A learner may hold more than any voter, but it can't be elected, so
                // a target taken from it might never be reached.
                let voters = best.configs.iter().flatten().filter_map(|voter| reports.get(voter));
                RecoveryStep::Start(RecoveryTarget(voters.map(|report| report.tip).max()?))
            }
        })
    }

    /// Returns the era after the highest that a survey has found. If the survey succeeded only because it was
    /// forced, the era also begins a new lineage, which tells every node that entries may have been lost.
    fn era_to_reserve(&self, reports: &VoterReports, best: Tip) -> Option<Era> {
        let Era(highest) = reports.values().map(|report| report.reserved.max(report.fenced)).max()?;
        let next = Era(highest + 1);
        let unforced = Self { forced: false, ..self.clone() };
        if self.forced && unforced.next(RecoveryRequest::Survey, reports).is_none() {
            let next_lineage = Era::of(best.term).lineage().0 + 1;
            return Some(next.max(Era(next_lineage * ERAS_IN_LINEAGE)));
        }
        Some(next)
    }

    /// Whether no node that answered has ever run Raft, and some seed still lacks the first entry.
    fn is_founding(&self, reports: &VoterReports) -> bool {
        let is_new =
            |report: &VoterReport| report.committed_membership.is_none() && report.tip <= Some(Tip::FIRST);
        let is_empty = |seed| reports.get(seed).is_some_and(|report| report.integrity == Integrity::Lost);
        reports.values().all(is_new) && self.seeds.iter().any(is_empty)
    }

    /// Whether the nodes that answered include, from every majority of `voters`, at least one that has
    /// forgotten nothing. That takes a majority, plus one for each node that may have forgotten.
    fn is_quorum(&self, voters: &BTreeSet<NodeId>, request: RecoveryRequest, reports: &VoterReports) -> bool {
        let answers =
            voters.iter().filter_map(|voter| reports.get(voter)).filter(|report| report.has_done(request));
        let with = |integrity| answers.clone().filter(|report| report.integrity == integrity).count();
        let majority = voters.len() / 2 + 1;
        let old = with(Integrity::Unverified).min(OLD_DISKS).min(voters.len() - majority);
        let forgetful = if self.forced { 0 } else { old.max(with(Integrity::Lost)) };
        answers.count() >= majority + forgetful
    }
}

impl VoterReport {
    fn has_done(&self, request: RecoveryRequest) -> bool {
        match request {
            RecoveryRequest::Survey => true,
            RecoveryRequest::Reserve(era) => self.reserved >= era,
            RecoveryRequest::Fence(era) => self.fenced >= era,
        }
    }
}

#[cfg(test)]
mod tests;
