//! Running sums and means that forget.

use std::time::Duration;

use tokio::time::Instant;

/// A sum in which each term decays exponentially, to 1/e of its value within `memory`.
#[derive(Clone, Copy)]
pub(super) struct FadingSum {
    sum: f64,
    memory: Duration,
    /// When the last term was added.
    pub updated_at: Instant,
}

impl FadingSum {
    pub fn new(memory: Duration, now: Instant) -> Self {
        Self { sum: 0.0, memory, updated_at: now }
    }

    pub fn value(self, now: Instant) -> f64 {
        self.sum * (-now.saturating_duration_since(self.updated_at).div_duration_f64(self.memory)).exp()
    }

    pub fn add(&mut self, term: f64, now: Instant) {
        self.sum = self.value(now) + term;
        self.updated_at = now.max(self.updated_at);
    }

    /// Lets the time since the last term count as no more than `memory`.
    pub fn skip_long_pause(mut self, now: Instant) -> Self {
        if now > self.updated_at + self.memory {
            self.updated_at = now - self.memory;
        }
        self
    }
}

/// A mean in which the weight of each term decays in the same way.
#[derive(Clone, Copy)]
pub struct FadingMean {
    count: FadingSum,
    sum: FadingSum,
}

impl FadingMean {
    pub fn new(memory: Duration, now: Instant) -> Self {
        Self { count: FadingSum::new(memory, now), sum: FadingSum::new(memory, now) }
    }

    pub fn add(&mut self, term: f64, now: Instant) {
        self.count.add(1.0, now);
        self.sum.add(term, now);
    }

    /// The mean as if there were also `zeros` fresh terms of 0. With those it returns to 0 when no terms come.
    pub fn value(self, zeros: f64, now: Instant) -> f64 {
        self.sum.value(now) / (self.count.value(now) + zeros)
    }
}
