//! A coordinator that sees four searches a second can't tell overload from bad luck. So those that
//! see few tell their counts to one of their number, which throttles them as one. No IO.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tideline_model::NodeId;
use tokio::time::Instant;

use super::throttle::{Tally, Throttle};

/// This many may always be at work on a coordinator, and twice as many in a pool of several.
const ALWAYS_ADMITTED: u32 = 16;
/// A coordinator at which this many end within a goal has evidence enough of its own.
const SELF_RELIANT_FROM: f64 = 100.0;
/// A report, and the share that answers it, count for this long.
const REPORT_LIFE: Duration = Duration::from_secs(2);
/// The most nodes in a pool. Fewer would be noisier; more would burden its keeper.
const POOL_NODES: usize = 50;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    tally: Tally,
    working: u32,
}

/// One coordinator's end.
pub(super) struct Gate {
    own: Throttle,
    working: u32,
    unreported: Tally,
    pooled_share: Option<(f32, Instant)>,
}

/// The keeper's end.
pub(super) struct Pool {
    throttle: Throttle,
    /// How many searches each member has at work, as of when.
    members: BTreeMap<NodeId, (u32, Instant)>,
}

impl Gate {
    pub fn new(goal: Duration, now: Instant) -> Self {
        Self { own: Throttle::new(goal, now), working: 0, unreported: Tally::default(), pooled_share: None }
    }

    /// `luck` is drawn evenly from 0 up to 1.
    pub fn admit(&mut self, now: Instant, luck: f32) -> bool {
        let own_share = self.count(now, Tally { offered: 1, ..Tally::default() });
        let pooled = self.pooled_share.filter(|&(_, at)| now < at + REPORT_LIFE && !self.is_self_reliant());
        let is_admitted = luck < pooled.map_or(own_share, |(share, _)| share);
        self.working += u32::from(is_admitted);
        is_admitted
    }

    pub fn end(&mut self, now: Instant, is_late: bool) {
        self.working -= 1;
        self.count(now, Tally { offered: 0, ended: 1, late: is_late.into() });
    }

    /// `None` if there is no news, or if this coordinator needs no pool. Its troubles may be its own.
    pub fn take_report(&mut self) -> Option<Report> {
        let report = Report { tally: std::mem::take(&mut self.unreported), working: self.working };
        (report.tally != Tally::default() && !self.is_self_reliant()).then_some(report)
    }

    pub fn take_share(&mut self, now: Instant, share: f32) {
        self.pooled_share = Some((share, now));
    }

    fn is_self_reliant(&self) -> bool {
        self.own.capacity() >= SELF_RELIANT_FROM
    }

    fn count(&mut self, now: Instant, tally: Tally) -> f32 {
        self.unreported.offered += tally.offered;
        self.unreported.ended += tally.ended;
        self.unreported.late += tally.late;
        self.own.observe(now, tally, self.working, ALWAYS_ADMITTED)
    }
}

impl Pool {
    pub fn new(goal: Duration, now: Instant) -> Self {
        Self { throttle: Throttle::new(goal, now), members: BTreeMap::new() }
    }

    /// The share that every member should admit.
    pub fn take_report(&mut self, now: Instant, from: NodeId, report: Report) -> f32 {
        self.members.insert(from, (report.working, now));
        self.members.retain(|_, &mut (_, at)| now < at + REPORT_LIFE);
        let working = self.members.values().fold(0, |sum, &(working, _)| working.saturating_add(sum));
        let floor = ALWAYS_ADMITTED * self.members.len().min(2) as u32;
        self.throttle.observe(now, report.tally, working, floor)
    }
}

/// The nodes of the pool that `me` is in, the keeper first. The last nodes are the least likely to vote.
pub(super) fn fellows(me: NodeId, nodes: &[NodeId]) -> impl Iterator<Item = NodeId> {
    let pools = nodes.len().div_ceil(POOL_NODES).max(1);
    let mine = nodes.iter().position(|&node| node == me).unwrap_or(0) % pools;
    nodes.iter().copied().skip(mine).step_by(pools).rev()
}
