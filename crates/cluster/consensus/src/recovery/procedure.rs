//! One whole recovery as a state machine. Answers go in, and at the end of each round a decision comes out.
//!
//! A round must pass three tests, in this order:
//!
//! 1. The answers are of this node's cluster.
//! 2. If the voters may all have gone back, the [`RollCall`] is satisfied.
//! 3. The voters that answered are a recovery quorum ([`Recovery::next`]).

use std::collections::BTreeSet;

use tideline_model::NodeId;
use tideline_state::ClusterId;

use super::RecoveryRequest::Survey;
use super::roll_call::{Attendance, RollCall};
use super::{
    Answer, Circumstances, Recovery, RecoveryRequest, RecoveryStep, Tip, VoterReports, is_conclusive,
};

pub struct Procedure {
    pub(crate) recovery: Recovery,
    pub(crate) roll_call: RollCall,
    /// The nodes that have answered for another cluster since the last survey began.
    pub(crate) strangers: BTreeSet<NodeId>,
    /// What the other nodes have said in this round.
    pub(crate) reports: VoterReports,
    request: RecoveryRequest,
    /// The cluster of this node, or else that of the round's first answer which named one.
    cluster: Option<ClusterId>,
    /// The same for the last earlier round that had one.
    earlier_cluster: Option<ClusterId>,
    /// Whether another node has answered that has some of this cluster's history. Only those with a certificate of the
    /// configured authority can answer at all.
    is_recognised: bool,
    /// The voters for lack of which a later round went back to the survey. If their disks are failing, they answer
    /// every survey, so an operator would never learn whom else to excuse.
    missed_later: BTreeSet<NodeId>,
}

/// Why a recovery can't go on after a round.
#[derive(Debug, PartialEq)]
pub enum Obstacle {
    /// The round must be repeated, because the voters that answered are no quorum.
    Quorum,
    /// The round must be repeated, because the roll call is waiting for the `absent` nodes.
    RollCall { absent: Vec<NodeId>, has_quorum: bool },
    /// The earlier rounds were answered by another cluster, so the recovery must begin again. This happens only to a
    /// node that has joined none.
    OtherCluster,
    /// The round must be repeated, because this node votes alone, and nothing shows that its folders are its own.
    UnprovenFolders,
}

/// What the roll call has to do with a round.
#[derive(Clone, Copy, PartialEq)]
enum RollCallRole {
    None,
    /// The round has enough voters, at least if an operator vouches for them.
    Decides,
    /// A voter that spared the survey its roll call, or that had the best log then, may have gone back since.
    IsOutdated,
}

impl Procedure {
    pub fn new(recovery: Recovery) -> Self {
        let (roll_call, strangers, reports) = Default::default();
        Self {
            recovery,
            roll_call,
            strangers,
            reports,
            request: Survey,
            cluster: None,
            earlier_cluster: None,
            is_recognised: false,
            missed_later: BTreeSet::new(),
        }
    }

    pub fn begin_round(&mut self, request: RecoveryRequest, circumstances: &Circumstances) {
        (self.request, self.cluster) = (request, circumstances.cluster);
        self.reports.clear();
        if request == Survey {
            self.strangers.clear();
        }
        self.recovery.forced = circumstances.is_forced;
        self.recovery
            .heard
            .retain(|voter| !(circumstances.is_forced && circumstances.excused.contains(voter)));
        // A force gives up a commit that the roll call has found lost, and so must begin a new lineage.
        if let Some((_, place)) = self.roll_call.lost.filter(|_| circumstances.is_forced) {
            self.recovery.witnessed = self.recovery.witnessed.max(Some(Tip::end_of(place.lineage)));
        }
    }

    /// Returns whether the answer counts. That of another cluster doesn't.
    pub fn hear(&mut self, node: NodeId, answer: Answer) -> bool {
        self.cluster = self.cluster.or(answer.cluster);
        if !answer.may_be_of(self.cluster) {
            self.strangers.insert(node);
            return false;
        }
        self.is_recognised |= node != self.recovery.me && answer.report.has_history();
        self.roll_call.hear(node, &answer);
        assert!(
            self.reports.insert(node, answer.report).is_none(),
            "node {node} was asked twice in one round"
        );
        true
    }

    /// Whether the answers that are still to come can add nothing.
    ///
    /// In a survey, any node may be the only one that remembers the last entries. Later that is true only of
    /// voters, and only a forced round goes on without some of those.
    pub fn has_heard_enough(&self) -> bool {
        let is_complete = is_conclusive(&self.reports) || self.request != Survey && !self.recovery.forced;
        is_complete && self.step().is_some()
    }

    /// Whether [`Self::end_round`] will call the roll, and so needs the roll of this node's own log.
    pub fn will_call_roll(&self, circumstances: &Circumstances) -> bool {
        let is_consulted = match self.role_of_roll_call(circumstances) {
            RollCallRole::None => false,
            RollCallRole::Decides => true,
            RollCallRole::IsOutdated => self.roll_call.is_open(),
        };
        is_consulted
            && circumstances.need_roll_call(&self.reports)
            && !self.has_changed_cluster()
            && !self.doubts_cluster(circumstances)
    }

    pub fn end_round(&mut self, circumstances: &Circumstances) -> Result<RecoveryStep, Obstacle> {
        if self.has_changed_cluster() {
            return Err(Obstacle::OtherCluster);
        }
        self.recovery.is_asked = circumstances.is_asked_to_found;
        // A target from a log that can't lead would never be reached, so its voter counts as absent.
        let electable = self.reports.values().filter(|it| !it.cannot_vote).filter_map(|it| it.tip).max();
        self.reports.retain(|_, report| report.tip <= electable);
        self.earlier_cluster = self.cluster.or(self.earlier_cluster);
        let decision = if self.doubts_cluster(circumstances) {
            Err(Obstacle::Quorum)
        } else if self.doubts_folders(circumstances) {
            Err(Obstacle::UnprovenFolders)
        } else {
            self.decide(circumstances)
        };
        self.recovery.remember(self.request, &self.reports);
        decision
    }

    /// The cluster of a round that has found its quorum. If no node named one, the seeds have only just agreed on
    /// the id in their logs.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster
            .or_else(|| Some(self.reports.values().max_by_key(|report| report.tip)?.founding?.cluster))
    }

    fn decide(&mut self, circumstances: &Circumstances) -> Result<RecoveryStep, Obstacle> {
        let role = self.role_of_roll_call(circumstances);
        if role == RollCallRole::IsOutdated && !self.roll_call.is_open() {
            return Ok(self.survey_again());
        }
        if role != RollCallRole::None {
            match self.roll_call.call(&self.reports, circumstances) {
                Attendance::Lacking(absent) if role == RollCallRole::IsOutdated => {
                    self.missed_later = &self.recovery.heard & &BTreeSet::from_iter(absent);
                    return Ok(self.survey_again());
                }
                Attendance::Lacking(mut absent) => {
                    if !absent.is_empty() {
                        absent = Vec::from_iter(&self.missed_later | &BTreeSet::from_iter(absent));
                    }
                    return Err(Obstacle::RollCall { absent, has_quorum: self.step().is_some() });
                }
                attendance => self.recovery.is_vouched_for = attendance == Attendance::Excused,
            }
        }
        self.step().ok_or(Obstacle::Quorum)
    }

    fn role_of_roll_call(&self, circumstances: &Circumstances) -> RollCallRole {
        let vouched_for = Recovery { is_vouched_for: true, ..self.recovery.clone() };
        let is_outdated =
            !self.roll_call.covers(&self.reports) && circumstances.need_roll_call(&self.reports);
        match (self.request, self.step(), vouched_for.next(self.request, &self.reports)) {
            (Survey, _, Some(RecoveryStep::Ask(_))) => RollCallRole::Decides,
            (Survey, ..) => RollCallRole::None,
            (_, Some(_), _) if is_outdated => RollCallRole::IsOutdated,
            // A voter that has answered the survey is missing now, if only because its disk is failing.
            (_, None, Some(_)) if self.roll_call.is_open() => RollCallRole::Decides,
            _ => RollCallRole::None,
        }
    }

    fn step(&self) -> Option<RecoveryStep> {
        self.recovery.next(self.request, &self.reports)
    }

    fn survey_again(&mut self) -> RecoveryStep {
        self.roll_call = RollCall::default();
        RecoveryStep::Ask(Survey)
    }

    fn has_changed_cluster(&self) -> bool {
        self.cluster.zip(self.earlier_cluster).is_some_and(|(now, earlier)| now != earlier)
    }

    /// Whether this node would go on alone with folders that nobody has vouched for: not its configuration, another
    /// node, an operator or an earlier recovery.
    fn doubts_folders(&self, circumstances: &Circumstances) -> bool {
        let is_vouched_for =
            self.is_recognised || circumstances.is_forced || circumstances.standing.has_recovered();
        circumstances.votes_alone && circumstances.has_unproven_folders && !is_vouched_for
    }

    /// Whether the reports may be of another cluster than the one that this node was configured for. The
    /// configuration names only the seeds, so those decide.
    fn doubts_cluster(&self, circumstances: &Circumstances) -> bool {
        let Recovery { me, seeds, .. } = &self.recovery;
        if circumstances.cluster.is_none() && !self.strangers.is_empty() {
            return true;
        }
        let agreeing = seeds.iter().filter(|seed| self.reports.contains_key(seed));
        let needs_most_seeds =
            circumstances.may_be_foreign_and_alone && seeds.len() > 1 && !circumstances.is_forced;
        if needs_most_seeds && 2 * agreeing.clone().count() <= seeds.len() {
            return true;
        }
        // The only voter needs no quorum, so its own word must not outweigh that of a seed which contradicts it.
        let vouching = agreeing.filter(|&seed| !(circumstances.votes_alone && seed == me));
        seeds.intersection(&self.strangers).count() > vouching.count()
    }
}
