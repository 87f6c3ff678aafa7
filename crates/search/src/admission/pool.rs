//! A coordinator that sees four searches a second can't tell overload from bad luck. So those that
//! see few tell their counts to one of their number, which throttles them as one. No IO.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tideline_model::NodeId;
use tokio::time::Instant;

use super::history::Tally;
use super::throttle::{Present, Rule, Throttle};

/// This many may always be at work on a coordinator, and twice as many in a pool of several.
const ALWAYS_ADMITTED: u32 = 8;
/// A coordinator at which this many end within a goal has evidence enough of its own.
const SELF_RELIANT_FROM: f64 = 100.0;
/// Long enough to outlast a stall.
const SELF_RELIANT_FOR: Duration = Duration::from_secs(10);
/// A report, and the rule that answers it, count for this long.
const REPORT_LIFE: Duration = Duration::from_secs(2);
/// During an overload, a search that has waited this many goals is refused.
const PATIENCE: f64 = 0.25;
/// A waiting search looks at the rule again after this long at most.
const NAP: Duration = Duration::from_millis(64);
const SHORTEST_NAP: Duration = Duration::from_millis(4);
/// The most nodes in a pool. Fewer would be noisier; more would burden its keeper.
const POOL_NODES: usize = 50;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    tally: Tally,
    present: Present,
}

/// What a search at the door is told.
#[derive(Debug, PartialEq)]
pub(super) enum Turn {
    Begin,
    /// And ask again.
    Wait(Duration),
    Refused,
}

/// One coordinator's end.
pub(super) struct Gate {
    goal: Duration,
    own: Throttle,
    present: Present,
    unreported: Tally,
    reported: Present,
    self_reliant_until: Instant,
    pooled: Option<(Rule, Instant)>,
}

/// The keeper's end.
pub(super) struct Pool {
    throttle: Throttle,
    /// What each member has, as of when.
    members: BTreeMap<NodeId, (Present, Instant)>,
}

impl Gate {
    pub fn new(goal: Duration, now: Instant) -> Self {
        let (present, unreported, reported, pooled) = Default::default();
        Self {
            goal,
            own: Throttle::new(goal, now),
            present,
            unreported,
            reported,
            self_reliant_until: now,
            pooled,
        }
    }

    /// Whether a new search may come to the door. `luck` is drawn evenly from 0 up to 1.
    pub fn take_in(&mut self, now: Instant, luck: f32) -> bool {
        let is_taken =
            self.count(now, Tally { offered: 1, ..Tally::default() }).share.is_none_or(|it| luck < it);
        self.present.waiting += u32::from(is_taken);
        self.count(now, Tally { taken: is_taken.into(), ..Tally::default() });
        is_taken
    }

    /// For a search that has `waited` at the door. Unless it begins, it must `give_up` in the end.
    pub fn turn(&mut self, now: Instant, waited: Duration) -> Turn {
        let Rule { wait, share } = self.count(now, Tally::default());
        let patience = if share.is_some() { self.goal.mul_f64(PATIENCE) } else { Duration::MAX };
        let is_out_of_patience = waited < wait && waited >= patience;
        // Those that waited long before the shedding began would only be late.
        if is_out_of_patience || waited > patience.saturating_add(NAP) {
            return Turn::Refused;
        }
        if waited < wait {
            return Turn::Wait((wait.min(patience) - waited).clamp(SHORTEST_NAP, NAP));
        }
        self.present = Present { waiting: self.present.waiting - 1, working: self.present.working + 1 };
        Turn::Begin
    }

    pub fn waiting(&self) -> u32 {
        self.present.waiting
    }

    pub fn is_shedding(&mut self, now: Instant) -> bool {
        self.count(now, Tally::default()).share.is_some()
    }

    pub fn give_up(&mut self) {
        self.present.waiting -= 1;
    }

    pub fn end(&mut self, now: Instant, worked: Duration) {
        self.present.working -= 1;
        self.count(now, Tally::of_ending(worked.div_duration_f64(self.goal)));
    }

    /// `None` if there is no news. A coordinator that needs no pool looks empty: its troubles may be its own.
    pub fn take_report(&mut self, now: Instant) -> Option<Report> {
        let all = (std::mem::take(&mut self.unreported), self.present);
        let (tally, present) = if now < self.self_reliant_until { Default::default() } else { all };
        let has_changed = std::mem::replace(&mut self.reported, present) != present;
        let is_news = has_changed || present.waiting > 0 || tally != Tally::default();
        is_news.then_some(Report { tally, present })
    }

    pub fn take_rule(&mut self, now: Instant, rule: Rule) {
        self.pooled = Some((rule, now));
    }

    fn count(&mut self, now: Instant, tally: Tally) -> Rule {
        self.unreported.add(tally);
        let own = self.own.observe(now, tally, self.present, ALWAYS_ADMITTED);
        if self.own.usual_rate() >= SELF_RELIANT_FROM {
            self.self_reliant_until = now + SELF_RELIANT_FOR;
        }
        let pooled = self.pooled.filter(|&(_, at)| now < at + REPORT_LIFE && now >= self.self_reliant_until);
        pooled.map_or(own, |(rule, _)| rule)
    }
}

impl Pool {
    pub fn new(goal: Duration, now: Instant) -> Self {
        Self { throttle: Throttle::new(goal, now), members: BTreeMap::new() }
    }

    /// The rule for every member.
    pub fn take_report(&mut self, now: Instant, from: NodeId, Report { mut tally, present }: Report) -> Rule {
        let known = self.members.insert(from, (present, now)).map_or(0, |(before, _)| before.all());
        // Those that no report told of, as when a member is new here, count as having just come.
        tally.taken = tally.taken.max(present.all().saturating_sub(known));
        self.members.retain(|_, &mut (_, at)| now < at + REPORT_LIFE);
        let sum = |count: fn(&Present) -> u32| {
            self.members.values().fold(0, |sum, (present, _)| count(present).saturating_add(sum))
        };
        let present = Present { waiting: sum(|it| it.waiting), working: sum(|it| it.working) };
        let floor = ALWAYS_ADMITTED * self.members.len().min(2) as u32;
        self.throttle.observe(now, tally, present, floor)
    }
}

/// The nodes of the pool that `me` is in, the keeper first. The last nodes are the least likely to vote.
pub(super) fn fellows(me: NodeId, nodes: &[NodeId]) -> impl Iterator<Item = NodeId> {
    let pools = nodes.len().div_ceil(POOL_NODES).max(1);
    let mine = nodes.iter().position(|&node| node == me).unwrap_or(0) % pools;
    nodes.iter().copied().skip(mine).step_by(pools).rev()
}
