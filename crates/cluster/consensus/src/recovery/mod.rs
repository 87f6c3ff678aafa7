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
//! [`Recovery`] has the rules of these steps. [`Procedure`] adds the check that the answers are of the right cluster,
//! and the [`RollCall`]. [`Standing`] is what a recovery leaves behind. The seeds of a new cluster first agree on
//! its id, as `founding` describes.
//!
//! This module only decides, and does no IO. `voter::recover` sends the requests.
//! `docs/explanation/safety/voters.md` has the argument, and `tests/model` checks it.

mod founding;
mod procedure;
mod roll_call;
mod standing;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::{Lineage, NodeId, Version};
use tideline_state::{ClusterId, LogPlace, Roll};

pub use founding::Founding;
pub use procedure::{Obstacle, Procedure};
pub use roll_call::{Attendance, RollCall};
pub use standing::Standing;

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

    fn first_of(lineage: Lineage) -> Self {
        Era(lineage.0 * ERAS_IN_LINEAGE)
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
    /// The last of the entries that the seeds write themselves. It and the one before hold the [`Founding`].
    pub const FOUNDED: Tip = Tip { index: 2, ..Tip::FIRST };

    /// A tip that only the logs of a later lineage reach.
    pub fn end_of(lineage: Lineage) -> Self {
        Tip { term: Era::first_of(Lineage(lineage.0 + 1)).first_term() - 1, ..Tip::FIRST }
    }

    pub fn lineage(self) -> Lineage {
        Era::of(self.term).lineage()
    }
}

/// A log that reaches this tip holds every entry that was committed before the fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RecoveryTarget(pub(crate) Option<Tip>);

impl RecoveryTarget {
    pub fn is_reached_by(self, log: Option<Tip>) -> bool {
        log >= self.0
    }

    pub fn lineage(self) -> Lineage {
        self.0.map(Tip::lineage).unwrap_or_default()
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
    /// `None` if the node has never been part of a cluster.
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
    /// The last entry that the node knows to be committed, whether or not it votes or has that entry.
    pub witnessed: Option<Tip>,
    /// Where the node's log ended before its disk lost some of it, if its marks show that.
    pub forgotten: Option<Tip>,
    /// What the first entries of the node's log say, if it still has them.
    #[serde(default)]
    pub founding: Option<Founding>,
    /// The newest version with which the node's program can found a cluster.
    #[serde(default)]
    pub supports: Version,
    /// Whether the node has done what was asked although its journal can't be written.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cannot_vote: bool,
}

/// The reports of the nodes that have answered one round.
pub type VoterReports = BTreeMap<NodeId, VoterReport>;

/// All that one node says in a round.
pub struct Answer {
    pub report: VoterReport,
    /// It is `None` while the node belongs to no cluster.
    pub cluster: Option<ClusterId>,
    /// Only a member of the Raft group sends one, and only for a survey.
    pub roll: Option<Arc<Roll>>,
    /// Whether the roll is of the node's whole log, and not just of what it has applied.
    pub is_roll_whole: bool,
    /// The newest commit that the node's replicas have evidence of. It is `None` until the node has read its disk,
    /// and the answer then doesn't count in a roll call.
    pub newest_note: Option<LogPlace>,
}

impl Answer {
    /// Whether it may count in a recovery of `cluster`. A node that names no cluster must have nothing of one.
    pub fn may_be_of(&self, cluster: Option<ClusterId>) -> bool {
        match self.cluster {
            Some(_) => self.cluster == cluster,
            None => !self.report.has_history(),
        }
    }
}

/// What a recovering node knows at one moment, besides the answers.
#[derive(Default)]
pub struct Circumstances {
    /// The cluster to which the node belongs, if it knows.
    pub cluster: Option<ClusterId>,
    pub standing: Standing,
    /// Whether an operator has forced the recovery.
    pub is_forced: bool,
    /// The nodes that an operator has told the roll call to go on without.
    pub excused: BTreeSet<NodeId>,
    /// The nodes that this one knows of apart from its log. Unless they have been removed, a roll call waits for them
    /// too, since the log may have gone back to before they joined.
    pub known_nodes: BTreeSet<NodeId>,
    /// Whether the cluster is this one node and can't grow, so that there is nobody to call.
    pub stays_alone: bool,
    /// Whether the node's log names it as the only voter.
    pub votes_alone: bool,
    /// Whether the log has one voter, and was either founded so or comes without marks. If it is another
    /// cluster's, no quorum would show that.
    pub may_be_foreign_and_alone: bool,
    /// Whether the node's folders are of a cluster that its configuration doesn't name.
    pub has_unproven_folders: bool,
    /// See [`Recovery::is_asked`].
    pub is_asked_to_found: bool,
}

impl Circumstances {
    /// Whether voters that gave these reports can't tell alone whether they have lost entries.
    fn need_roll_call(&self, reports: &VoterReports) -> bool {
        !(self.is_forced
            || self.stays_alone
            || self.standing.spares_roll_call(reports)
            || is_conclusive(reports))
    }
}

/// A divergence alarm: `node` has seen a committed command that the log of this lineage lacks. Nothing is served
/// until an operator begins a later lineage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alarm {
    pub lineage: Lineage,
    pub node: NodeId,
}

/// What a recovering node does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RecoveryStep {
    /// Draw the id of a new cluster at this version, and then do the same as for `Found`.
    Draw(Version),
    /// Write the log's first entries, and then survey again.
    Found(Founding),
    /// Go on to this round.
    Ask(RecoveryRequest),
    /// Don't run Raft, because the best log doesn't name this node as a member, and the voters don't need it.
    Outside,
    /// The recovery is over. Start Raft with this target.
    Start(RecoveryTarget),
}

/// The facts that a recovering node has before a round.
#[derive(Clone, Debug, Default)]
pub struct Recovery {
    pub me: NodeId,
    pub seeds: BTreeSet<NodeId>,
    /// The other nodes that the configuration names. A cluster is founded only once they have answered.
    pub peers: BTreeSet<NodeId>,
    /// Whether an operator is asking this node to found a cluster. No id is drawn otherwise.
    pub is_asked: bool,
    /// Whether an operator has accepted that the best log of a bare majority may lack committed entries.
    pub forced: bool,
    /// Whether an operator has ended a roll call, so that a quorum need allow for only one unnoticed old disk.
    pub is_vouched_for: bool,
    /// The last entry that any node had seen committed, in the rounds so far. The round under way is left
    /// out, because a working log may commit more between two of its answers.
    pub witnessed: Option<Tip>,
    /// The last change of members that any node had recorded, in the forced rounds so far.
    pub changed: Option<Tip>,
    /// The latest lineage that the survey found.
    pub surveyed: Lineage,
    /// The latest lineage that the very first round found.
    pub first_surveyed: Option<Lineage>,
    /// The voters that have answered a round. A forced recovery still waits for them. The operator may have
    /// forced it because of another node, and a voter that has only paused may hold the last copy of an entry.
    pub heard: BTreeSet<NodeId>,
}

impl Recovery {
    /// Decides the next step from the reports of one round. Returns `None` while they are not enough to go on.
    pub fn next(&self, request: RecoveryRequest, reports: &VoterReports) -> Option<RecoveryStep> {
        let mine = reports.get(&self.me).filter(|report| report.has_done(request))?;
        if request == RecoveryRequest::Survey && self.is_founding(reports) {
            return self.founding_step(reports);
        }
        let best = best_log(reports)?;
        let is_member = best.configs.iter().chain([&best.learners]).any(|nodes| nodes.contains(&self.me));
        if !is_member && !is_still_needed(mine, best_of_voters(best, reports), request) {
            return Some(RecoveryStep::Outside);
        }
        let has_quorum = |forced| {
            best.configs.iter().all(|voters| is_quorum(voters, request, reports, forced, self.is_vouched_for))
        };
        let has_gone_back = self.has_gone_back(reports);
        let needs_force = has_gone_back || !has_quorum(false);
        // A voter refuses a fence if a leader reaches it at that very moment, and grants the next. So it is no
        // more given up than one that has paused.
        let mut answers = best.configs.iter().flatten().filter_map(|voter| reports.get(voter));
        let is_complete = self.fallen_silent(reports).is_empty() && answers.all(|it| it.has_done(request));
        if needs_force && !(self.forced && has_quorum(true) && is_complete) {
            return None;
        }
        // Only a voter can be elected, so even a force needs one that has a log.
        let tip = Some(best_of_voters(best, reports)?);
        // A working log may change its members between two answers, so only the next round can tell a loss.
        if latest_change(reports) > tip && self.witnessed.max(self.changed) <= tip {
            return Some(RecoveryStep::Ask(request));
        }
        // The voters are forced one after another. If this one has waited through the force of the others, it
        // joins their lineage, since yet another would end their processes.
        let is_late = self.first_surveyed.zip(best.tip).is_some_and(|(first, best)| first < best.lineage());
        let needs_lineage = has_gone_back || needs_force && !is_late;
        let reserve = || Some(RecoveryRequest::Reserve(self.era_to_reserve(reports, needs_lineage)?));
        Some(match request {
            RecoveryRequest::Survey => RecoveryStep::Ask(reserve()?),
            // Entries may be lost in whichever round needs force, so any of them may begin a new lineage.
            RecoveryRequest::Reserve(era) | RecoveryRequest::Fence(era)
                if needs_lineage && era.lineage() <= self.surveyed =>
            {
                RecoveryStep::Ask(reserve()?)
            }
            RecoveryRequest::Reserve(era) => RecoveryStep::Ask(RecoveryRequest::Fence(era)),
            RecoveryRequest::Fence(_) => RecoveryStep::Start(RecoveryTarget(tip)),
        })
    }

    /// Keeps what the later rounds need to know of a round that has ended.
    pub fn remember(&mut self, request: RecoveryRequest, reports: &VoterReports) {
        self.witnessed = reports.values().map(|report| report.witnessed).fold(self.witnessed, Option::max);
        self.changed = self.changed.max(latest_change(reports).filter(|_| self.forced));
        let voters = best_log(reports).into_iter().flat_map(|best| best.configs.iter().flatten());
        self.heard.extend(voters.filter(|voter| reports.contains_key(voter)));
        if request == RecoveryRequest::Survey {
            self.surveyed = self.latest_lineage(reports);
            // Without this node's own report, the lineage of its own log would later pass for a new one.
            if reports.contains_key(&self.me) {
                self.first_surveyed.get_or_insert(self.surveyed);
            }
        }
    }

    /// The voters that have answered an earlier round, but not this one.
    pub fn fallen_silent(&self, reports: &VoterReports) -> Vec<NodeId> {
        self.heard.iter().filter(|voter| !reports.contains_key(voter)).copied().collect()
    }

    /// The node with the best log, if every voter that it names has answered that it has none.
    pub fn outsider_with_only_log(reports: &VoterReports) -> Option<NodeId> {
        let (&node, best) = reports.iter().max_by_key(|(_, it)| it.tip).filter(|(_, it)| it.tip.is_some())?;
        let has_none = |voter| reports.get(voter).is_some_and(|it| it.tip.is_none());
        best.configs.iter().flatten().all(has_none).then_some(node)
    }

    /// Whether there is evidence that even the best log of a voter lacks an entry that may have been committed.
    pub fn has_gone_back(&self, reports: &VoterReports) -> bool {
        let Some(best) = best_log(reports) else {
            return self.witnessed.is_some() || reports.values().any(|it| it.forgotten > Some(Tip::FOUNDED));
        };
        let tip = best_of_voters(best, reports);
        // If some node has recorded a later change of members than the best log has, these may all be former
        // voters. Those never catch up, so any number of them may have forgotten that they were replaced.
        let is_outdated = latest_change(reports).max(self.changed) > tip;
        let is_forgotten = best.configs.last().is_some_and(|voters| had_more(voters, tip, reports));
        self.witnessed > tip || is_outdated || is_forgotten
    }

    /// Returns the era after the highest that a round has found. If the round succeeded only because it was
    /// forced, the era also begins a new lineage, which tells every node that entries may have been lost.
    fn era_to_reserve(&self, reports: &VoterReports, needs_lineage: bool) -> Option<Era> {
        let Era(highest) = reports.values().map(|report| report.reserved.max(report.fenced)).max()?;
        let next = Era(highest + 1);
        let next_lineage = Lineage(self.latest_lineage(reports).max(self.surveyed).0 + 1);
        Some(if needs_lineage { next.max(Era::first_of(next_lineage)) } else { next })
    }

    fn latest_lineage(&self, reports: &VoterReports) -> Lineage {
        let tips = reports.values().flat_map(|report| [report.tip, report.witnessed, report.forgotten]);
        tips.fold(self.witnessed, Option::max).map(Tip::lineage).unwrap_or_default()
    }
}

fn best_log(reports: &VoterReports) -> Option<&VoterReport> {
    reports.values().max_by_key(|report| report.tip).filter(|best| best.tip.is_some())
}

/// Where the best log of the voters that have answered ends.
fn best_tip(reports: &VoterReports) -> Option<Tip> {
    best_of_voters(best_log(reports)?, reports)
}

/// The last change of members that one of these nodes knows to be committed.
fn latest_change(reports: &VoterReports) -> Option<Tip> {
    reports.values().filter_map(|report| report.committed_membership).max()
}

/// Where the best log of the voters that `best` names ends. A learner may hold more, but it can't be elected. So
/// a target taken from it might never be reached, and the next leader would overwrite what only it has.
fn best_of_voters(best: &VoterReport, reports: &VoterReports) -> Option<Tip> {
    best.configs.iter().flatten().filter_map(|voter| reports.get(voter)?.tip).max()
}

/// Whether a node that is no member must run Raft all the same, because its log is ahead of the `voters`. It may
/// have led, and be the only one with the entry that removes it. They then can't elect anyone without it.
///
/// Once the survey has let the node go on, it waits for a voter's answer, since its own log may not name it yet.
fn is_still_needed(mine: &VoterReport, voters: Option<Tip>, request: RecoveryRequest) -> bool {
    mine.tip > voters && (voters.is_some() || request != RecoveryRequest::Survey)
}

/// Whether every majority of the voters has one that is known to have forgotten nothing, so that no other node
/// can add to what they say.
fn is_conclusive(reports: &VoterReports) -> bool {
    let is_verified =
        |voter: &&NodeId| reports.get(voter).is_some_and(|it| it.integrity == Integrity::Verified);
    let has_half = |voters: &BTreeSet<NodeId>| 2 * voters.iter().filter(is_verified).count() >= voters.len();
    best_log(reports).is_some_and(|best| best.configs.iter().all(has_half))
}

/// Whether the nodes that answered include, from every majority of `voters`, at least one that has forgotten
/// nothing, if there is one at all. That takes a majority, plus one for each node that may have forgotten.
fn is_quorum(
    voters: &BTreeSet<NodeId>,
    request: RecoveryRequest,
    reports: &VoterReports,
    forced: bool,
    is_vouched_for: bool,
) -> bool {
    let answers =
        voters.iter().filter_map(|voter| reports.get(voter)).filter(|report| report.has_done(request));
    let with = |integrity| answers.clone().filter(|report| report.integrity == integrity).count();
    let majority = voters.len() / 2 + 1;
    let lost = with(Integrity::Lost);
    let known_bad = answers.clone().filter(|it| it.integrity == Integrity::Lost || it.forgotten.is_some());
    let most_doubtful = if is_vouched_for { known_bad.count().max(1) } else { voters.len() };
    let doubtful = (with(Integrity::Unverified) + lost).min(most_doubtful).min(voters.len() - majority);
    // A fence deposes the leader, which would end even the reads if no other could be elected.
    let can_elect = answers.clone().filter(|report| !report.cannot_vote).count() >= majority;
    can_elect && (forced || lost < majority && answers.count() >= majority + doubtful)
}

/// Whether a majority of `voters` may once have held an entry beyond `best`, and one of them surely did.
fn had_more(voters: &BTreeSet<NodeId>, best: Option<Tip>, reports: &VoterReports) -> bool {
    let answers = voters.iter().filter_map(|voter| reports.get(voter));
    let surely = answers.clone().filter(|report| report.forgotten > best).count();
    let is_blank = |report: &&VoterReport| {
        report.integrity == Integrity::Lost
            && report.committed_membership.is_none()
            && report.forgotten.is_none()
    };
    surely > 0 && surely + answers.filter(is_blank).count() > voters.len() / 2
}

impl VoterReport {
    /// Whether the node holds, or has seen committed, any entry after a founding.
    fn has_history(&self) -> bool {
        self.tip.max(self.witnessed) > Some(Tip::FOUNDED)
    }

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
