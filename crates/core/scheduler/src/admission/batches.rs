//! Bounds how many searches all batches of a node run beside their first ones. No IO.
//!
//! Any node coordinates the batches that it is sent, and knows nothing of the others'. So it begins with its share of a
//! bound for the whole cluster, and goes beyond that only by as many searches as it gets answered in a goal.

use std::time::Duration;

use tokio::time::Instant;

use super::fading::FadingSum;

/// The bound for the whole cluster. It is an eighth of what a node takes from all coordinators together.
const UNPROVEN_SEARCHES: f64 = 1024.0;

pub(super) struct Batches {
    pub running: u32,
    served: FadingSum,
}

impl Batches {
    pub fn new(goal: Duration, now: Instant) -> Self {
        Self { running: 0, served: FadingSum::new(goal, now) }
    }

    pub fn note_served(&mut self, now: Instant) {
        self.served = self.served.skip_long_pause(now);
        self.served.add(1.0, now);
    }

    pub fn has_room(&self, nodes: usize, now: Instant) -> bool {
        f64::from(self.running) < UNPROVEN_SEARCHES / nodes as f64 + self.served.value(now)
    }
}
