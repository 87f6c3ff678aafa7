//! Voters that have all restarted may all have gone back, marks included, and then only another node knows of the
//! later writes. So unless enough voters kept running, a recovery waits for every other node to answer its survey, and
//! compares their commit notes with the best log. Any absent node may be the only one that knows better, so only an
//! operator can end that wait.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tideline_model::NodeId;
use tideline_state::{LogPlace, Roll, RollAnswers};

use super::{Alarm, Answer, Circumstances, Era, Integrity, Tip, VoterReports, best_log, best_tip};

/// How many of the absent nodes one survey asks, so that a large cluster needs no burst of connections.
const ASKED_AT_ONCE: usize = 128;

/// Who has answered the surveys of one recovery. One answer is enough, since the recovery remembers what it said.
#[derive(Default)]
pub struct RollCall {
    /// The latest roll that any member has sent.
    roll: Arc<Roll>,
    answers: RollAnswers,
    members: BTreeMap<NodeId, MemberRoll>,
    /// The last node that was asked. The next survey goes on from there, so that dead nodes crowd no others out.
    asked_last: NodeId,
    is_open: bool,
    /// The best log when the roll call last let the recovery go on.
    accepted: Option<Tip>,
    /// A commit that some node has noted, and that the best log lacked in the last survey.
    pub(super) lost: Option<(NodeId, LogPlace)>,
    /// Set once that loss is certain.
    pub(crate) alarm: Option<Alarm>,
}

/// The last roll that one member of the Raft group has sent.
struct MemberRoll {
    roll: Arc<Roll>,
    /// Where the member's log ended then.
    tip: Option<Tip>,
    /// Whether the roll is of that whole log, and not just of what the member had applied.
    is_whole: bool,
}

/// What a roll call says about a round.
#[derive(PartialEq)]
pub enum Attendance {
    /// Every node that is needed has answered.
    Full,
    /// An operator has let the recovery go on without the absent nodes.
    Excused,
    /// It must wait for these nodes or, if there are none, for the comparison of a note with the best log.
    Lacking(Vec<NodeId>),
}

impl RollCall {
    pub fn hear(&mut self, node: NodeId, answer: &Answer) {
        if let Some(roll) = answer.roll.clone() {
            self.roll = std::cmp::max_by_key(&roll, &self.roll, |roll| roll.at).clone();
            self.members
                .insert(node, MemberRoll { roll, tip: answer.report.tip, is_whole: answer.is_roll_whole });
        }
        self.answers.extend(answer.newest_note.map(|place| (node, place)));
    }

    /// Judges a round that enough voters have answered.
    pub fn call(&mut self, reports: &VoterReports, circumstances: &Circumstances) -> Attendance {
        self.is_open = circumstances.need_roll_call(reports);
        if !self.is_open {
            return Attendance::Full;
        }
        let voters =
            BTreeSet::from_iter(best_log(reports).iter().flat_map(|it| &it.configs).flatten().copied());
        let silent = voters.iter().filter(|voter| !reports.contains_key(voter)).copied();
        let unlisted = circumstances.known_nodes.iter().copied();
        let unlisted =
            unlisted.filter(|&node| self.roll.has_never_had(node) && !self.answers.contains_key(&node));
        let absent = BTreeSet::from_iter(silent.chain(self.absent()).chain(unlisted));
        let (roll, is_whole) = self.roll_of_best_log(&voters, reports);
        let lacked = roll.lost_commit(Era::of(roll.at.0).lineage(), &self.answers);
        self.note_loss(lacked.filter(|_| is_whole), &absent);

        let may_have_all = lacked.is_none() || !is_whole && has_kept_running(&voters, reports);
        let attendance = match absent.is_empty() {
            true if may_have_all => Attendance::Full,
            false if lacked.is_none() && absent.is_subset(&circumstances.excused) => Attendance::Excused,
            _ => return Attendance::Lacking(Vec::from_iter(absent)),
        };
        if attendance == Attendance::Excused {
            tracing::warn!(?absent, "going on without the nodes that have missed the roll call");
        }
        self.accepted = best_tip(reports);
        attendance
    }

    /// The latest roll of the voters whose logs have not changed since they sent it, and whether one of them has
    /// sent the roll of the whole best log.
    fn roll_of_best_log(&self, voters: &BTreeSet<NodeId>, reports: &VoterReports) -> (Arc<Roll>, bool) {
        let current = voters.iter().filter_map(|voter| {
            let tip = reports.get(voter)?.tip;
            self.members.get(voter).filter(|sent| sent.tip == tip)
        });
        let is_whole = current.clone().any(|sent| sent.is_whole && sent.tip == best_tip(reports));
        (current.map(|sent| sent.roll.clone()).max_by_key(|roll| roll.at).unwrap_or_default(), is_whole)
    }

    /// A log may begin to work between two answers, so a loss is certain only if the next survey finds it too.
    fn note_loss(&mut self, lost: Option<(NodeId, LogPlace)>, absent: &BTreeSet<NodeId>) {
        let is_certain = std::mem::replace(&mut self.lost, lost) == lost && absent.is_empty();
        self.alarm = lost.filter(|_| is_certain).map(|(node, place)| Alarm { lineage: place.lineage, node });
    }

    /// Whether the last round that was judged needed a roll call.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Whether the roll call has been held, and some voter still has the log that it accepted.
    pub(super) fn covers(&self, reports: &VoterReports) -> bool {
        self.is_open && best_tip(reports) >= self.accepted
    }

    /// Chooses the absent nodes that the next survey asks, and returns them with their addresses.
    pub fn next_to_call(&mut self) -> Vec<(NodeId, &str)> {
        let mut nodes = if self.is_open { self.absent() } else { Vec::new() };
        let asked = nodes.partition_point(|node| *node <= self.asked_last);
        nodes.rotate_left(asked);
        nodes.truncate(ASKED_AT_ONCE);
        self.asked_last = nodes.last().copied().unwrap_or_default();
        nodes.into_iter().map(|node| (node, &*self.roll.nodes[&node])).collect()
    }

    fn absent(&self) -> Vec<NodeId> {
        self.roll.nodes.keys().filter(|node| !self.answers.contains_key(node)).copied().collect()
    }
}

/// Whether a voter with the best log is verified. Such a voter sends only the roll of what it has applied, so its
/// log may have commits that its roll lacks.
fn has_kept_running(voters: &BTreeSet<NodeId>, reports: &VoterReports) -> bool {
    let mut answers = voters.iter().filter_map(|voter| reports.get(voter));
    answers.any(|it| it.tip == best_tip(reports) && it.integrity == Integrity::Verified)
}
