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

/// How long the slow ones among the searches at work may take. Less under overload, to leave some slack.
const SLOW_TIME: f64 = 0.8;
const SLOW_TIME_WHILE_SHEDDING: f64 = 0.65;
/// However slow those are, the mean search may take this long.
const LEAST_MEAN_TIME: f64 = 0.25;
/// Shedding begins when the mean search would take this long, with its wait.
const ALARMING_TIME: f64 = 1.2;
/// For a while after it has ended, it begins again sooner.
const WARY_TIME: f64 = 0.9;
const WARY_FOR: f64 = 6.0;
/// Shedding ends after this long without a refusal.
const CALM_AFTER: f64 = 1.0;
/// Meanwhile the line is kept this long, so that room which comes free is taken at once.
const SHORT_WAIT: f64 = 0.05;
/// How soon the line is to reach that length. Any sooner, and the lag of pooled counts makes it swing.
const SETTLING: f64 = 1.0;
/// A greater share than this counts as all. Otherwise chance alone would keep the shedding from ending.
const NEARLY_ALL: f64 = 0.8;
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
}

pub(super) struct Throttle {
    goal: Duration,
    began: Instant,
    history: History,
    since_refusing: f64,
    /// So many may be waiting because nothing moved, not because too many came.
    excused: f64,
}

impl Present {
    pub fn all(self) -> u32 {
        self.waiting.saturating_add(self.working)
    }
}

impl Throttle {
    pub fn new(goal: Duration, began: Instant) -> Self {
        Self { goal, began, history: History::default(), since_refusing: f64::MAX, excused: 0.0 }
    }

    pub fn usual_rate(&self) -> f64 {
        self.history.usual
    }

    /// The rule from now on. `floor` searches may always be at work, however slow they are.
    pub fn observe(&mut self, now: Instant, tally: Tally, present: Present, floor: u32) -> Rule {
        self.count(now, tally, present, floor);
        let Self { history, goal, .. } = &*self;
        let (rate, time) = self.rate_and_time();
        let room = ((rate * time) as u32).max(floor);
        let mut wait = history.age_of(present.all().saturating_sub(room));
        if !self.is_shedding() {
            // After a step up in load, it takes a search's time until the endings show what there is room for.
            wait = wait.min((history.age_of(present.all()) - history.unavoidable_time()).max(0.0));
        }
        let is_overloaded = wait > SHORT_WAIT && self.is_line_too_long(present.waiting);
        let wait = goal.mul_f64(wait);
        if !self.is_shedding() && !is_overloaded {
            return Rule { wait, share: None };
        }
        let spare = f64::from(room) + SHORT_WAIT * rate - f64::from(present.all());
        let allowed = (rate + spare / SETTLING).max(0.0);
        if allowed >= NEARLY_ALL * history.offered {
            return Rule { wait, share: Some(1.0) };
        }
        let share = Some((allowed / history.offered) as f32);
        self.since_refusing = 0.0;
        Rule { wait, share }
    }

    fn count(&mut self, now: Instant, tally: Tally, present: Present, floor: u32) {
        let passed = self.history.add((now - self.began).div_duration_f64(self.goal), tally);
        // What comes after an idle time is a new load.
        self.since_refusing += if passed < CALM_AFTER { passed } else { WARY_FOR };
        self.history.learn_quickest(!self.is_shedding() || present.working <= floor);
        let all = f64::from(present.all());
        let excused = self.excused * (-passed / EXCUSE_MEMORY).exp();
        // Twice, since the line goes on growing while the cluster gathers speed again.
        self.excused =
            if self.history.is_stalled() { 2.0 * f64::from(present.waiting) } else { excused }.min(all);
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
        (rate, (slow_time * self.history.mean_over_slow()).max(least))
    }

    fn is_line_too_long(&self, waiting: u32) -> bool {
        let (rate, time) = self.rate_and_time();
        let alarming = if self.since_refusing < WARY_FOR { WARY_TIME } else { ALARMING_TIME };
        let longest_wait = alarming - self.history.mean_time().min(time);
        self.history.offered > rate && f64::from(waiting) - self.excused > longest_wait * rate
    }
}
