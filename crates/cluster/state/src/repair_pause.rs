//! An operator's pause of repairs, for work on machines that are known to come back.
//!
//! The rules have no clock, so the leader counts the pause down: every few seconds it commits what is left.

use std::time::Duration;

use tideline_model::Snapshot;

use crate::{ClusterState, Command, Outcome, Refusal, RepairPause};

/// A change of leader lengthens a pause by at most this much.
const STEP_SECONDS: u64 = 10;

impl RepairPause {
    /// The command that is due, if any, once the leader has known this pause for so long.
    pub fn count_down(self, elapsed: Duration) -> Option<Command> {
        let seconds = self.seconds.saturating_sub(elapsed.as_secs());
        let is_due = seconds == 0 || elapsed.as_secs() >= STEP_SECONDS;
        is_due.then_some(Command::PauseRepairs { seconds, replaces: Some(self.at) })
    }
}

impl ClusterState {
    /// While there is one, no replica moves because its node is silent, or to spread or balance the cluster.
    /// A shard that has lost its majority is still repaired.
    pub fn repair_pause(&self) -> Option<RepairPause> {
        self.repair_pause
    }

    pub(crate) fn pause_repairs(
        &mut self,
        at: Snapshot,
        seconds: u64,
        replaces: Option<Snapshot>,
    ) -> Outcome {
        if replaces.is_some() && replaces != self.repair_pause.map(|pause| pause.at) {
            return Err(Refusal::Outdated);
        }
        self.repair_pause = (seconds > 0).then_some(RepairPause { at, seconds });
        Ok(at)
    }
}
