//! Notices a load that is only a little too high. No IO.
//!
//! Its queue drains between bursts, so none is ever long or old enough to be shed. It shows only afterwards, in the
//! answers that were late. Later bursts are then not queued, and fewer searches run at once.

use std::time::Duration;

use tokio::time::Instant;

use super::fading::FadingMean;

/// For how many goals late answers are remembered, and the share of them that is too many. At the highest rate it is a hundredth.
const MEMORY_GOALS: u32 = 10;
const MOST_LATE: f64 = 0.015;
/// One burst at the highest rate can leave several times that share overdue, so those count less.
const OVERDUE_WEIGHT: f64 = 0.25;
/// The share includes this many imagined answers in time, since a few say little.
const PRIOR_SEARCHES: f64 = 1000.0;
/// The overload is over after this many goals without a refusal.
const HOLD_GOALS: u32 = 8;
/// So it is after this many without an answer.
const QUIET_GOALS: u32 = 2;

pub(super) struct Lateness {
    goal: Duration,
    late_share: FadingMean,
    overloaded_until: Instant,
    last_answer: Instant,
}

impl Lateness {
    pub fn new(goal: Duration, now: Instant) -> Self {
        Self {
            goal,
            late_share: FadingMean::new(goal * MEMORY_GOALS, now),
            overloaded_until: now,
            last_answer: now,
        }
    }

    pub fn note_answer(&mut self, is_late: bool, was_overdue: bool, now: Instant) {
        if now > self.last_answer + self.goal * QUIET_GOALS {
            *self = Self::new(self.goal, now);
        }
        self.last_answer = now;
        let weight = if was_overdue { OVERDUE_WEIGHT } else { 1.0 };
        self.late_share.add(f64::from(is_late) * weight, now);
        if is_late && self.late_share.value(PRIOR_SEARCHES, now) > MOST_LATE {
            self.overloaded_until = now + self.goal * HOLD_GOALS;
        }
    }

    pub fn note_refused(&mut self, now: Instant) {
        if self.is_overloaded(now) {
            self.overloaded_until = now + self.goal * HOLD_GOALS;
        }
    }

    pub fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overloaded_until.min(self.last_answer + self.goal * QUIET_GOALS)
    }
}
