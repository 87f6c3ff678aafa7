//! Decides what share of a stream of searches to admit. No IO.
//!
//! By Little's law, the searches at work over those that end each second is how long a new one will
//! take, wherever in the cluster the queue is. Nothing is refused until that nears the goal and
//! either searches really are late or far more arrive than a burst would bring. From then on as many
//! are admitted as end, give or take what brings the queue to its level.
//!
//! All times here count in goals, and all rates in searches for each goal.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// How far back the rates look.
const RATE_MEMORY: f64 = 0.4;
/// The most that ever ended is remembered long enough to outlast a stall and the gap between bursts.
const PEAK_MEMORY: f64 = 20.0;
/// More late searches than this share are not just the dearest ones.
const ALARMING_SHARE: f64 = 0.1;
/// A surge is this many times the capacity, for this long. After a step up from a light load, it takes
/// a search's time until the endings show what the cluster can do.
const SURGE: f64 = 1.8;
const SURGE_LASTS: f64 = 1.2;
/// The queue is held between these. The dearest searches take several times the mean.
const LOWEST_LEVEL: f64 = 0.4;
const HIGHEST_LEVEL: f64 = 0.7;
/// The level rises by this much in a goal, and falls as fast when that share of the searches is late.
const LEVEL_RISE: f64 = 0.1;
const LATE_SHARE: f64 = 0.03;
/// How soon the queue is to reach its level. Any sooner, and the lag of pooled counts makes it swing.
const SETTLING: f64 = 0.7;
/// Shedding ends after this long without a refusal.
const CALM_AFTER: f64 = 1.0;
/// For this long afterwards, it begins again without waiting for searches to be late.
const WARY_FOR: f64 = 6.0;
/// If nothing arrives or ends for this long, what comes next is a new load.
const IDLE_AFTER: f64 = 1.0;

/// What has happened since the last tally.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub offered: u32,
    pub ended: u32,
    /// Of those that ended.
    pub late: u32,
}

pub(super) struct Throttle {
    goal: Duration,
    at: Instant,
    offered: f64,
    ended: f64,
    late: f64,
    /// The peak of `ended` while nothing is refused, and its mean while the cluster is kept full.
    capacity: f64,
    surging_for: f64,
    since_refusing: f64,
    /// While it sheds: how long a queue to keep.
    level: Option<f64>,
}

impl Throttle {
    pub fn new(goal: Duration, at: Instant) -> Self {
        let (offered, ended, late, capacity, surging_for) = Default::default();
        Self { goal, at, offered, ended, late, capacity, surging_for, since_refusing: f64::MAX, level: None }
    }

    pub fn capacity(&self) -> f64 {
        self.capacity
    }

    /// The share to admit from now on. `floor` searches may always be at work, however slow they are.
    pub fn observe(&mut self, now: Instant, tally: Tally, working: u32, floor: u32) -> f32 {
        let passed = self.advance_to(now);
        self.count(passed, tally);
        if self.level.is_none() && working >= floor && self.is_overloaded(working.into()) {
            self.level = Some(LOWEST_LEVEL);
        }
        let Some(level) = &mut self.level else { return 1.0 };
        let late = f64::from(tally.late) / (LATE_SHARE * self.capacity).max(1.0);
        *level = (*level + LEVEL_RISE * (passed - late)).clamp(LOWEST_LEVEL, HIGHEST_LEVEL);
        let room = (*level * self.capacity).max(floor.into()) - f64::from(working);
        // When no more arrive than end, as after a burst, the queue is left to drain by itself.
        let excess = self.offered - self.capacity;
        let allowed = (self.capacity + (room / SETTLING).max(-excess)).max(0.0);
        if working >= floor && allowed < self.offered {
            self.since_refusing = 0.0;
            return (allowed / self.offered) as f32;
        }
        self.level = self.level.filter(|_| self.since_refusing < CALM_AFTER);
        1.0
    }

    /// Returns the time that has passed. An idle time is none, and ends all suspicion.
    fn advance_to(&mut self, now: Instant) -> f64 {
        let passed = (now - std::mem::replace(&mut self.at, now)).div_duration_f64(self.goal);
        if passed < IDLE_AFTER {
            return passed;
        }
        *self = Self { capacity: self.capacity * (-passed / PEAK_MEMORY).exp(), ..Self::new(self.goal, now) };
        0.0
    }

    fn count(&mut self, passed: f64, tally: Tally) {
        let kept = |memory: f64| (-passed / memory).exp();
        self.offered = self.offered * kept(RATE_MEMORY) + f64::from(tally.offered) / RATE_MEMORY;
        self.ended = self.ended * kept(RATE_MEMORY) + f64::from(tally.ended) / RATE_MEMORY;
        self.late = self.late * kept(RATE_MEMORY) + f64::from(tally.late) / RATE_MEMORY;
        self.since_refusing += passed;
        self.capacity = match self.level {
            None => self.ended.max(self.capacity * kept(PEAK_MEMORY)),
            Some(_) => self.capacity * kept(1.0) + f64::from(tally.ended),
        };
        let is_surging = self.offered > SURGE * self.capacity;
        self.surging_for = if is_surging { self.surging_for + passed.min(RATE_MEMORY) } else { 0.0 };
    }

    fn is_overloaded(&self, working: f64) -> bool {
        let is_full = working > self.capacity;
        let is_warned = self.late > ALARMING_SHARE * self.ended || is_full && self.since_refusing < WARY_FOR;
        let falls_behind = is_warned && working > self.ended && self.offered > self.ended;
        falls_behind || is_full && self.surging_for >= SURGE_LASTS
    }
}
