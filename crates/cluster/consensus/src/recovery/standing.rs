//! How far a voter can be trusted, from the start of its process until its log has caught up.
//!
//! ```text
//! unverified --a recovery ends--> catching up --the log reaches the target--> verified
//! ```
//!
//! A verified voter recovers again whenever it restarts Raft. It has forgotten nothing, so it stays verified,
//! unless its log is quarantined.

use std::collections::BTreeSet;

use tideline_model::NodeId;

use super::{Integrity, RecoveryTarget, Tip, VoterReports, best_tip};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Standing {
    is_verified: bool,
    catch_up: Option<CatchUp>,
}

/// What the recoveries leave behind, until the log has reached the target of the last.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct CatchUp {
    target: RecoveryTarget,
    was_forced: bool,
    /// The voters that have answered. See [`super::Recovery::heard`].
    heard: BTreeSet<NodeId>,
}

impl Standing {
    pub fn end_recovery(&mut self, target: RecoveryTarget, forced: bool, heard: BTreeSet<NodeId>) {
        let was_forced = forced || self.catch_up.as_ref().is_some_and(|it| it.was_forced);
        self.catch_up = Some(CatchUp { target, was_forced, heard });
    }

    /// The store must have recorded durably that it is whole.
    pub fn reach_target(&mut self) {
        *self = Self { is_verified: true, catch_up: None };
    }

    pub fn give_up_log(&mut self) {
        assert!(
            self.catch_up.is_some(),
            "a voter without a log must have a target, or it would vote for any log"
        );
        self.is_verified = false;
    }

    /// Hands the voters that have answered so far on to the next recovery.
    pub fn take_heard(&mut self) -> BTreeSet<NodeId> {
        self.catch_up.as_mut().map(|it| std::mem::take(&mut it.heard)).unwrap_or_default()
    }

    /// Whether any recovery of this process has ended.
    pub(super) fn has_recovered(&self) -> bool {
        self.is_verified || self.catch_up.is_some()
    }

    pub fn is_verified(&self) -> bool {
        self.is_verified
    }

    /// Whether the voter may help a candidate whose log ends at `tip`. The candidate may be the voter itself.
    pub fn may_support(&self, tip: Option<Tip>) -> bool {
        self.catch_up.as_ref().is_none_or(|it| it.target.is_reached_by(tip))
    }

    /// `is_whole` says whether the store has reached a target since it was last empty or damaged.
    pub fn integrity(&self, is_whole: bool) -> Integrity {
        match (self.is_verified, is_whole) {
            (true, _) => Integrity::Verified,
            (false, true) => Integrity::Unverified,
            (false, false) => Integrity::Lost,
        }
    }

    /// Whether an earlier recovery spares this one the roll call.
    ///
    /// An ordinary one does so only once the log has caught up, since the voters that had more may have gone back
    /// meanwhile. A forced one also does while some voter has the log that the operator accepted.
    pub(super) fn spares_roll_call(&self, reports: &VoterReports) -> bool {
        let is_accepted = |it: &CatchUp| it.was_forced && it.target.is_reached_by(best_tip(reports));
        self.is_verified || self.catch_up.as_ref().is_some_and(is_accepted)
    }
}
