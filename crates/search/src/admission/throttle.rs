//! Decides how long searches wait at the door, and what share of them is refused. No IO.
//!
//! Searches at work share the cluster, so too many make each other late, wherever the queue is. By
//! Little's law there is *room* for as many as end in the time that one may take. The rest wait at the
//! door, which costs nothing and spoils no other search. So there is no hurry to tell a burst or a
//! stall from an overload: refusals begin only once the line at the door has grown too long.
//!
//! All times here count in goals, and all rates in searches for each goal.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::history::{History, Tally};

/// This many may always be at work on a coordinator, and twice as many in a pool of several.
pub(super) const ALWAYS_ROOM_FOR: u32 = 8;
/// How long the slow ones among the searches at work may take. Less under overload, to leave some slack.
const SLOW_TIME: f64 = 0.8;
const SLOW_TIME_WHILE_SHEDDING: f64 = 0.65;
/// However slow those are, the mean search may take this long.
const LEAST_MEAN_TIME: f64 = 0.25;
/// Shedding begins when the mean search would take this long, with its wait.
const ALARMING_TIME: f64 = 1.2;
/// Or when the line has made the slow ones late for longer than a burst does.
const BURST_LASTS: f64 = 1.5;
/// For a while after it has ended, it begins again sooner.
const WARY_TIME: f64 = 0.9;
const WARY_FOR: f64 = 6.0;
/// Neither of those applies unless the demand is at least this share of what ends.
const LASTING_SHARE: f64 = 0.9;
/// Shedding ends after this long without a refusal.
const CALM_AFTER: f64 = 1.0;
/// Meanwhile the line is kept this long, so that room which comes free is taken at once.
const SHORT_WAIT: f64 = 0.05;
/// A greater share than this counts as all. Otherwise chance alone would keep the shedding from ending.
const NEARLY_ALL: f64 = 0.8;
/// If none has begun for this long, one may, to find out whether those at work are in its way.
const TRIAL_AFTER: f64 = 0.3;
/// For how long a stall excuses the line that it left.
const EXCUSE_MEMORY: f64 = 5.0;

/// The searches that have been taken in and have not left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Present {
    pub waiting: u32,
    pub working: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Rule {
    /// A search may begin once it has waited this long. Unlike a count, that holds for any number of doors.
    pub(super) wait: Duration,
    /// Set while shedding: the share of new searches to take in.
    pub(super) share: Option<f32>,
    /// One search may begin in spite of both.
    pub(super) allows_trial: bool,
    /// Searches that have been at work this long take no room. They wait for something that others don't, such as a lost shard.
    pub(super) overtaken: Option<Duration>,
}

pub(super) struct Throttle {
    goal: Duration,
    began: Instant,
    /// While shedding, how soon the line is to reach its length.
    settling: f64,
    history: History,
    since_refusing: f64,
    /// So many may be waiting because nothing moved, not because too many came.
    excused: f64,
    /// For how long the line has been making searches late, less the time for which it has not.
    late_for: f64,
}

impl Present {
    pub fn all(self) -> u32 {
        self.waiting.saturating_add(self.working)
    }
}

impl Throttle {
    pub fn new(goal: Duration, began: Instant, settling: f64) -> Self {
        Self {
            goal,
            began,
            settling,
            history: History::default(),
            since_refusing: f64::MAX,
            excused: 0.0,
            late_for: 0.0,
        }
    }

    pub fn usual_rate(&self) -> f64 {
        self.history.usual
    }

    /// The rule from now on. `floor` searches may always be at work, however slow they are.
    pub fn observe(&mut self, now: Instant, tally: Tally, present: Present, floor: u32) -> Rule {
        let passed = self.count(now, tally, present, floor);
        let (rate, time) = self.rate_and_time();
        let room = ((rate * time + self.history.soon_overtaken()) as u32).max(floor);
        let wait = self.wait(present, room);
        let is_overloaded = self.is_overloaded(passed, present.waiting, wait);
        let share = (is_overloaded || self.is_shedding()).then(|| self.share(present, room, rate));
        if share.is_some_and(|share| share < 1.0) {
            self.since_refusing = 0.0;
        }
        Rule {
            wait: self.goal.mul_f64(wait),
            share,
            allows_trial: self.history.since_beginning > TRIAL_AFTER,
            overtaken: self.history.overtaken_age().map(|age| self.goal.mul_f64(age)),
        }
    }

    /// The age of the oldest search for which there is no room.
    fn wait(&self, present: Present, room: u32) -> f64 {
        let wait = self.history.age_of(present.all().saturating_sub(room));
        // After a step up in load, it takes a search's time until the endings show what there is room for.
        let queued = (self.history.age_of(present.all()) - self.history.unavoidable_time()).max(0.0);
        if self.is_shedding() { wait } else { wait.min(queued) }
    }

    /// As many as end, give or take what brings the line to its length.
    fn share(&self, present: Present, room: u32, rate: f64) -> f32 {
        let spare = f64::from(room) + SHORT_WAIT * rate - f64::from(present.all());
        let (allowed, offered) = ((rate + spare / self.settling).max(0.0), self.history.offered);
        if allowed >= NEARLY_ALL * offered { 1.0 } else { (allowed / offered) as f32 }
    }

    /// Returns the time that has passed.
    fn count(&mut self, now: Instant, tally: Tally, present: Present, floor: u32) -> f64 {
        let passed = self.history.add((now - self.began).div_duration_f64(self.goal), tally);
        // What comes after an idle time is a new load.
        self.since_refusing += if passed < CALM_AFTER { passed } else { WARY_FOR };
        if tally.moments[0] > 0 {
            self.history.learn_quickest(!self.is_shedding() || present.working <= floor);
        }
        let all = f64::from(present.all());
        let excused = self.excused * (-passed / EXCUSE_MEMORY).exp() + f64::from(tally.set_aside);
        // Twice, since the line goes on growing while the cluster gathers speed again.
        self.excused =
            if self.history.is_stalled() { 2.0 * f64::from(present.waiting) } else { excused }.min(all);
        passed
    }

    fn is_shedding(&self) -> bool {
        self.since_refusing < CALM_AFTER
    }

    /// How many searches end, and how long the mean one may be at work.
    fn rate_and_time(&self) -> (f64, f64) {
        let History { ended, usual, .. } = self.history;
        // Searches that cost the same end in clumps, which are no sign of more room.
        let (rate, slow_time) = match self.is_shedding() {
            true => (ended.midpoint(usual), SLOW_TIME_WHILE_SHEDDING),
            false => (ended.max(usual), SLOW_TIME),
        };
        let least = self.history.unavoidable_time().max(LEAST_MEAN_TIME);
        (rate, (slow_time * self.history.mean_time() / self.history.slow_time()).max(least))
    }

    fn is_overloaded(&mut self, passed: f64, waiting: u32, wait: f64) -> bool {
        let (line, (rate, time)) = (f64::from(waiting) - self.excused, self.rate_and_time());
        let has_line = wait > SHORT_WAIT && line > 0.0;
        let makes_late = has_line && wait + self.history.slow_time() > 1.0;
        self.late_for = (self.late_for + if makes_late { passed } else { -passed }).clamp(0.0, BURST_LASTS);
        // Otherwise the line will be gone before the next burst, and a late answer is better than none.
        let is_lasting = self.history.demand > LASTING_SHARE * rate;
        let alarming = if is_lasting && self.since_refusing < WARY_FOR { WARY_TIME } else { ALARMING_TIME };
        let is_too_long = has_line && line > (alarming - self.history.mean_time().min(time)) * rate;
        is_too_long && self.history.offered > rate || is_lasting && self.late_for >= BURST_LASTS
    }
}
