//! Tells a lasting overload of small writes from a burst or a stall. No IO.
//!
//! Large writes come from loaders, which send the next only when they have an answer, so a wait slows them down.
//! Small ones mostly come from many people, who send no fewer for that. If more come than are let in, their queue
//! grows until each of them has waited longer than its client does. So they are then refused instead.

use std::time::Duration;

use tokio::time::Instant;

/// A queue is an overload if it still lets writes in late after it has done so for this many goals.
const GRACE_GOALS: u32 = 4;
/// The overload is over after this many goals without a refusal.
const HOLD_GOALS: u32 = 2;

pub(super) struct SmallWrites {
    goal: Duration,
    waiting: usize,
    /// When the first write was let in late, since the queue was last empty. A stall lets none in, so the time that
    /// it lasts doesn't count.
    late_since: Option<Instant>,
    shedding_until: Instant,
}

impl SmallWrites {
    pub fn new(goal: Duration, now: Instant) -> Self {
        Self { goal, waiting: 0, late_since: None, shedding_until: now }
    }

    pub fn note_enqueued(&mut self) {
        if self.waiting == 0 {
            self.late_since = None;
        }
        self.waiting += 1;
    }

    pub fn note_dequeued(&mut self) {
        self.waiting -= 1;
    }

    pub fn note_admitted(&mut self, waited: Duration, now: Instant) {
        if waited > self.goal && now > *self.late_since.get_or_insert(now) + self.goal * GRACE_GOALS {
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
