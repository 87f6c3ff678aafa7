//! Plans which votes and replicas to move when nodes die, leave or join. Every plan is a pure function of the
//! cluster state and of what the leader has heard.
//!
//! A bad plan can only cost time, because the rules check each move when its command is applied.

mod absences;
mod balance;
mod loads;
mod needs;
mod relief;
mod round;
mod scatter;
mod slots;
mod spread;
#[cfg(test)]
mod tests;
mod under_way;
mod voters;
mod workloads;

pub use absences::{Absence, AbsenceJudge, Health, Silence};
pub use needs::can_move_to_erase;
pub use round::Conditions;
pub use slots::MoveLimit;
pub use spread::{ZoneLoss, spread_votes, zone_losses};
pub use voters::{SAFE_VOTERS, plan_voters};
pub use workloads::{Workload, Workloads};

use crate::{ClusterState, Command};

/// Returns the commands that cancel or redirect hopeless moves, and that start as many new ones as `limit` allows.
///
/// Moves that a shard needs come first. Then each collection is spread evenly and scattered, then busy nodes
/// are relieved, and last the bytes are evened out.
pub fn plan_moves(state: &ClusterState, conditions: &Conditions, limit: MoveLimit) -> Vec<Command> {
    let mut round = round::Round::new(state, conditions, limit);
    round.review_moves();
    round.meet_needs();
    round.balance();
    round.commands
}
