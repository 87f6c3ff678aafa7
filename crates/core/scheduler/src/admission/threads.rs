//! How long new searches wait for an async thread, before admission sees them. No IO.
//!
//! While those threads are behind, requests and answers also wait in sockets, and an HTTP/2 client
//! that has used up its streams holds the rest back. No clock of the node runs there, so this wait
//! is the only sign of such an overload.

use std::time::Duration;

use tokio::time::Instant;

use super::fading::FadingMean;

/// The threads are behind while the mean wait is over this share of the latency goal. A search needs
/// them about ten times.
const BEHIND_GOALS: f64 = 0.05;
/// For which share of the goal waits are remembered.
const MEMORY_GOALS: f64 = 0.3;
/// The mean includes this many imagined searches that did not wait, so that it counts only where
/// many searches come.
const PRIOR_SEARCHES: f64 = 20.0;

pub(super) struct Threads {
    goal: Duration,
    wait_seconds: FadingMean,
    behind_since: Option<Instant>,
}

impl Threads {
    pub fn new(goal: Duration, now: Instant) -> Self {
        Self { goal, wait_seconds: FadingMean::new(goal.mul_f64(MEMORY_GOALS), now), behind_since: None }
    }

    pub fn note_wait(&mut self, wait: Duration, now: Instant) {
        self.behind_since = self.behind_for(now).map_or(Some(now), |_| self.behind_since);
        self.wait_seconds.add(wait.min(self.goal).as_secs_f64(), now);
    }

    /// For how long the threads have been behind, or `None` if they are not.
    pub fn behind_for(&self, now: Instant) -> Option<Duration> {
        let is_behind = self.wait_seconds.value(PRIOR_SEARCHES, now) > BEHIND_GOALS * self.goal.as_secs_f64();
        self.behind_since.filter(|_| is_behind).map(|since| now - since)
    }
}
