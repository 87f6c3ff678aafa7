//! A coordinator that sees four searches a second can't tell overload from bad luck. So those that
//! see few tell their counts to one of their number, which throttles them as one. No IO.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tideline_model::NodeId;
use tokio::time::Instant;

use super::history::Tally;
use super::throttle::{ALWAYS_ROOM_FOR, Present, Rule, Throttle};

/// A report, and the rule that answers it, count for this long.
pub(super) const REPORT_LIFE: Duration = Duration::from_secs(2);
/// The most nodes in a pool. Fewer would be noisier; more would burden its keeper.
const POOL_NODES: usize = 50;
/// Any sooner, and the lag of the reports makes the line swing.
const SETTLING: f64 = 1.0;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(super) tally: Tally,
    pub(super) present: Present,
}

/// The keeper's end.
pub(super) struct Pool {
    throttle: Throttle,
    /// What each member has, as of when.
    members: BTreeMap<NodeId, (Present, Instant)>,
}

impl Pool {
    pub fn new(goal: Duration, now: Instant) -> Self {
        Self { throttle: Throttle::new(goal, now, SETTLING), members: BTreeMap::new() }
    }

    /// The rule for that member.
    pub fn take_report(&mut self, now: Instant, from: NodeId, Report { mut tally, present }: Report) -> Rule {
        let known = self.members.insert(from, (present, now)).map_or(0, |(before, _)| before.all());
        // Those that no report told of, as when a member is new here, count as having just come.
        tally.taken = tally.taken.max(present.all().saturating_sub(known));
        self.members.retain(|_, &mut (_, at)| now < at + REPORT_LIFE);
        let sum = |count: fn(&Present) -> u32| {
            self.members.values().fold(0, |sum, (present, _)| count(present).saturating_add(sum))
        };
        let present = Present { waiting: sum(|it| it.waiting), working: sum(|it| it.working) };
        let floor = ALWAYS_ROOM_FOR * self.members.len().min(2) as u32;
        let rule = self.throttle.observe(now, tally, present, floor);
        if rule.allows_trial {
            // So that no other member is given it too.
            self.throttle.observe(now, Tally { begun: 1, ..Tally::default() }, present, floor);
        }
        rule
    }
}

/// The nodes of the pool that `me` is in, the keeper first. The last nodes are the least likely to vote.
pub(super) fn fellows(me: NodeId, nodes: &[NodeId]) -> impl Iterator<Item = NodeId> {
    let pools = nodes.len().div_ceil(POOL_NODES).max(1);
    let mine = nodes.iter().position(|&node| node == me).unwrap_or(0) % pools;
    nodes.iter().copied().skip(mine).step_by(pools).rev()
}
