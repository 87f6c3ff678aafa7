//! Tells a lasting overload of small writes from a burst or a stall. No IO.
//!
//! Large writes come from loaders, which send the next only when they have an answer, so a wait slows them down.
//! Small ones mostly come from many people, who send no fewer for that. If more come than are let in, their queue
//! grows until each of them has waited longer than its client does. So they give way to searches only for as long as
//! a burst lasts. Then they get a share of their own, and what keeps exceeding that is refused.
//!
//! A split makes each write take longer, so that the same people exceed that share. It is no overload of their making,
//! so during a split a late write is let in, and none is shed.

use std::time::Duration;

use tokio::time::Instant;

/// A write gives way to searches for one goal. It is late once it has waited this many.
const LATE_GOALS: u32 = 2;
/// It is an overload if writes are still let in late this many goals after the first was.
const GRACE_GOALS: u32 = 4;
/// The overload is over after this many goals without a refusal.
const HOLD_GOALS: u32 = 2;

pub(super) struct SmallWrites {
    goal: Duration,
    /// When the first and the last of a run of late writes were let in. A goal without any ends the run, so the time
    /// that a stall lasts doesn't count.
    late: Option<(Instant, Instant)>,
    shedding_until: Instant,
    splitting_until: Instant,
}

impl SmallWrites {
    pub fn new(goal: Duration, now: Instant) -> Self {
        Self { goal, late: None, shedding_until: now, splitting_until: now }
    }

    /// It counts until the writes that the split has held up have had their grace.
    pub fn note_split(&mut self, now: Instant) {
        self.splitting_until = now + self.goal * GRACE_GOALS;
        (self.late, self.shedding_until) = (None, now);
    }

    pub fn is_late_by_split(&self, waited: Duration, now: Instant) -> bool {
        now < self.splitting_until && waited > self.goal * LATE_GOALS
    }

    /// Whether a write that has waited so long no longer gives way to searches.
    pub fn gets_share(&self, waited: Duration, now: Instant) -> bool {
        waited >= self.goal || self.are_shed(now)
    }

    pub fn note_admitted(&mut self, waited: Duration, now: Instant) {
        if waited <= self.goal * LATE_GOALS || self.is_late_by_split(waited, now) {
            return;
        }
        let first = self.late.filter(|&(_, last)| now <= last + self.goal).map_or(now, |(first, _)| first);
        self.late = Some((first, now));
        if now > first + self.goal * GRACE_GOALS {
            self.shedding_until = now + self.goal * HOLD_GOALS;
        }
    }

    pub fn note_refused(&mut self, now: Instant) {
        if self.are_shed(now) {
            self.shedding_until = now + self.goal * HOLD_GOALS;
        }
    }

    pub fn are_shed(&self, now: Instant) -> bool {
        now < self.shedding_until
    }
}
