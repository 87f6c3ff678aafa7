//! What a voter does before it starts Raft, because it can't tell whether its disk is old. No IO.
//!
//! 1. **Survey** the voters for the highest era. An era is a block of 2^32 terms.
//! 2. **Reserve** the next era, so that every later survey sees it.
//! 3. **Fence**: each voter raises its vote to that era, and only then reports its log. This voids
//!    the votes and acknowledgements that this node may have given and forgotten.
//! 4. The best of the voters' logs is the **floor**. Until its own log reaches it, the node helps no
//!    candidate below it, itself included.
//!
//! `docs/explanation/safety/voters.md` has the argument, and `tests/model` checks it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tideline_model::{Lineage, NodeId};

/// How many voters may be on an old disk at once.
const OLD_DISKS: usize = 1;
/// Far more than a cluster's voters will ever restart. A forced recovery skips the rest of them.
const ERAS_IN_LINEAGE: u32 = 1 << 24;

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

/// A log's last entry, ordered as Raft orders logs.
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

/// A log that reaches the floor holds every entry committed before the fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RecoveryTarget(Option<Tip>);

impl RecoveryTarget {
    pub fn is_reached_by(self, log: Option<Tip>) -> bool {
        log >= self.0
    }
}

/// A node makes what is asked durable before it reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecoveryRequest {
    Survey,
    Reserve(Era),
    Fence(Era),
}

/// How far a node's store can be trusted to hold all that the node ever promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Integrity {
    /// It was found empty or damaged, and has reached no floor since.
    Lost,
    /// It looks whole, but so would an old copy.
    #[serde(rename = "Doubtful")]
    Unverified,
    /// It has reached a floor since this process started.
    #[serde(rename = "Sound")]
    Verified,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VoterReport {
    /// Kept outside the store from before the node first runs Raft: the last change of members
    /// that it knows to be committed.
    #[serde(rename = "mark")]
    pub committed_membership: Option<Tip>,
    #[serde(rename = "memory")]
    pub integrity: Integrity,
    pub reserved: Era,
    /// The era of its vote.
    pub fenced: Era,
    pub tip: Option<Tip>,
    /// The voters by its log: one set, or two while they change.
    pub configs: Vec<BTreeSet<NodeId>>,
    pub learners: BTreeSet<NodeId>,
}

pub type VoterReports = BTreeMap<NodeId, VoterReport>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RecoveryStep {
    /// Write the log's first entry, which is the same on every seed, and survey again.
    Found,
    Ask(RecoveryRequest),
    /// The best log gives this node no part in Raft.
    Outside,
    Start(RecoveryTarget),
}

#[derive(Clone, Debug)]
pub struct Recovery {
    pub me: NodeId,
    pub seeds: BTreeSet<NodeId>,
    /// An operator has accepted that the best log of a bare majority may lack committed entries.
    pub forced: bool,
}

impl Recovery {
    /// What follows from the answers to one round of `ask`; `None` while they are too few.
    pub fn next(&self, ask: RecoveryRequest, reports: &VoterReports) -> Option<RecoveryStep> {
        let mine = reports.get(&self.me).filter(|report| report.has_done(ask))?;
        if ask == RecoveryRequest::Survey && self.is_founding(reports) {
            let all_answered = self.seeds.iter().all(|seed| reports.contains_key(seed));
            let is_seed = self.seeds.contains(&self.me);
            return (all_answered && is_seed && mine.integrity == Integrity::Lost)
                .then_some(RecoveryStep::Found);
        }
        let best = reports.values().max_by_key(|report| report.tip).filter(|best| best.tip.is_some())?;
        if !best.configs.iter().chain([&best.learners]).any(|nodes| nodes.contains(&self.me)) {
            return Some(RecoveryStep::Outside);
        }
        // A former voter never catches up, so any number of them may have forgotten being replaced.
        let is_outdated =
            !self.forced && reports.values().any(|report| report.committed_membership > best.tip);
        if is_outdated || !best.configs.iter().all(|voters| self.is_quorum(voters, ask, reports)) {
            return None;
        }
        Some(match ask {
            RecoveryRequest::Survey => {
                let Era(highest) = reports.values().map(|report| report.reserved.max(report.fenced)).max()?;
                let next_lineage = (Era::of(best.tip?.term).lineage().0 + 1) * ERAS_IN_LINEAGE;
                let is_by_force =
                    self.forced && Self { forced: false, ..self.clone() }.next(ask, reports).is_none();
                RecoveryStep::Ask(RecoveryRequest::Reserve(Era((highest + 1).max(if is_by_force {
                    next_lineage
                } else {
                    0
                }))))
            }
            RecoveryRequest::Reserve(era) => RecoveryStep::Ask(RecoveryRequest::Fence(era)),
            RecoveryRequest::Fence(_) => {
                // A learner may hold more than any voter, but can't be elected to hand it on.
                let voters = best.configs.iter().flatten().filter_map(|voter| reports.get(voter));
                RecoveryStep::Start(RecoveryTarget(voters.map(|report| report.tip).max()?))
            }
        })
    }

    /// Whether nobody who answered has ever run Raft, and some seed still lacks the first entry.
    fn is_founding(&self, reports: &VoterReports) -> bool {
        let is_new =
            |report: &VoterReport| report.committed_membership.is_none() && report.tip <= Some(Tip::FIRST);
        let is_empty = |seed| reports.get(seed).is_some_and(|report| report.integrity == Integrity::Lost);
        reports.values().all(is_new) && self.seeds.iter().any(is_empty)
    }

    /// Whether those who answered meet every majority of `voters` in a node that forgot nothing.
    fn is_quorum(&self, voters: &BTreeSet<NodeId>, ask: RecoveryRequest, reports: &VoterReports) -> bool {
        let answers =
            voters.iter().filter_map(|voter| reports.get(voter)).filter(|report| report.has_done(ask));
        let with = |integrity| answers.clone().filter(|report| report.integrity == integrity).count();
        let majority = voters.len() / 2 + 1;
        let old = with(Integrity::Unverified).min(OLD_DISKS).min(voters.len() - majority);
        let forgetful = if self.forced { 0 } else { old.max(with(Integrity::Lost)) };
        answers.count() >= majority + forgetful
    }
}

impl VoterReport {
    fn has_done(&self, ask: RecoveryRequest) -> bool {
        match ask {
            RecoveryRequest::Survey => true,
            RecoveryRequest::Reserve(era) => self.reserved >= era,
            RecoveryRequest::Fence(era) => self.fenced >= era,
        }
    }
}

#[cfg(test)]
mod tests;
