//! How long new searches wait for an async thread, before admission sees them. No IO.
//!
//! While those threads are behind, requests and answers also wait in sockets, and an HTTP/2 client
//! that has used up its streams holds the rest back. No clock of the node runs there, so this wait
//! is the only sign of such an overload, and that backlog is gone only once the wait is.

use std::time::Duration;

use tokio::time::Instant;

use super::fading::FadingMean;

/// The threads are behind while the mean wait is over this share of the latency goal. A search needs
/// them about ten times.
const BEHIND_GOALS: f64 = 0.02;
/// For which share of the goal waits are remembered.
const MEMORY_GOALS: f64 = 0.1;
/// The mean includes this many imagined searches that did not wait, so that it counts only where
/// many searches come.
const PRIOR_SEARCHES: f64 = 20.0;
/// A burst keeps the threads behind for at most a goal, and for at most so many searches.
const BURST_SEARCHES: u32 = 4096;
/// A new connection counts as so many searches of a burst. Over HTTP/1.1 each search that waits needs one, which costs as
/// much as a cheap search. So a backlog takes the time that would have served it, and must be stopped while it is small.
const SEARCHES_A_CONNECTION: u32 = 7;

pub(super) struct Threads {
    goal: Duration,
    wait_seconds: FadingMean,
    last_wait: Duration,
    /// When they fell behind, and how many searches have come since.
    behind: Option<(Instant, u32)>,
}

impl Threads {
    pub fn new(goal: Duration, now: Instant) -> Self {
        let wait_seconds = FadingMean::new(goal.mul_f64(MEMORY_GOALS), now);
        Self { goal, wait_seconds, last_wait: Duration::ZERO, behind: None }
    }

    pub fn note_wait(&mut self, wait: Duration, now: Instant) {
        let (since, searches) = self.behind.filter(|_| self.are_behind(now)).unwrap_or((now, 0));
        self.behind = Some((since, searches.saturating_add(1)));
        self.last_wait = wait;
        self.wait_seconds.add(wait.min(self.goal).as_secs_f64(), now);
    }

    pub fn note_connection(&mut self) {
        if let Some((_, searches)) = &mut self.behind {
            *searches = searches.saturating_add(SEARCHES_A_CONNECTION);
        }
    }

    /// Whether the threads have yet to catch up with something that is no burst.
    pub fn are_overloaded(&self, is_shedding: bool, now: Instant) -> bool {
        let is_no_burst =
            |(since, searches)| is_shedding || now - since > self.goal || searches > BURST_SEARCHES;
        self.last_wait > self.goal.mul_f64(BEHIND_GOALS)
            && self.are_behind(now)
            && self.behind.is_some_and(is_no_burst)
    }

    pub fn are_behind(&self, now: Instant) -> bool {
        self.wait_seconds.value(PRIOR_SEARCHES, now) > BEHIND_GOALS * self.goal.as_secs_f64()
    }
}
