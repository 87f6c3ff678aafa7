//! Decides whether a search's frames should wait for others to share their packets, and for how long. No IO.
//!
//! Waiting pays only while rounds overlap. A client that waits for each answer can ask at any rate, and would
//! only ever wait for itself. So this goes by how many requests reach a node during one round.

use std::time::Duration;

use tokio::time::Instant;

/// The rate of requests is a running mean over about this long.
const MEMORY: Duration = Duration::from_millis(500);
/// Frames begin to wait once a node gets this many requests in the time of a round, and stop below the next.
const CROWDED_FROM: f32 = 2.0;
const CROWDED_UNTIL: f32 = 1.5;
/// An epoch is long enough for this many requests to a node. More would save little, since the packet is then
/// a small part of their cost.
const REQUESTS_AN_EPOCH: f32 = 5.0;
/// The weight of the latest round in the running mean of their times.
const LATEST_SHARE: f32 = 0.25;

/// What one node sees of the cluster's traffic. Every wide round asks a third of the nodes or more, so all see about the same.
pub(crate) struct Crowding {
    longest_epoch: Duration,
    requests_a_second: f32,
    counted_at: Instant,
    round_seconds: f32,
    is_crowded: bool,
}

impl Crowding {
    pub fn new(longest_epoch: Duration, now: Instant) -> Self {
        Self { longest_epoch, requests_a_second: 0.0, counted_at: now, round_seconds: 0.0, is_crowded: false }
    }

    pub fn note_request(&mut self, now: Instant) {
        self.requests_a_second = self.rate(now) + 1.0 / MEMORY.as_secs_f32();
        self.counted_at = now;
    }

    /// A round counts for no longer than epochs alone could make it. Slow scans overlap at rates at which no two
    /// requests would meet in one epoch.
    pub fn note_round(&mut self, took: Duration) {
        self.round_seconds +=
            LATEST_SHARE * (took.min(2 * self.longest_epoch).as_secs_f32() - self.round_seconds);
    }

    /// How long the requests of a new round may wait, in milliseconds. With 0 they go at once.
    pub fn epoch_ms(&mut self, now: Instant) -> u8 {
        let rate = self.rate(now);
        self.is_crowded =
            rate * self.round_seconds >= if self.is_crowded { CROWDED_UNTIL } else { CROWDED_FROM };
        let seconds = (REQUESTS_AN_EPOCH / rate).min(self.longest_epoch.as_secs_f32());
        if self.is_crowded { ((seconds * 1e3).round() as u8).max(1) } else { 0 }
    }

    fn rate(&self, now: Instant) -> f32 {
        self.requests_a_second * (-(now - self.counted_at).div_duration_f32(MEMORY)).exp()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The epoch after five seconds of requests `gap_ms` apart, and again after five of silence.
    fn epochs(gap_ms: u64, round_ms: u64) -> [u8; 2] {
        let mut now = Instant::now();
        let mut crowding = Crowding::new(Duration::from_millis(20), now);
        for _ in 0..5000 / gap_ms {
            now += Duration::from_millis(gap_ms);
            crowding.note_request(now);
            crowding.note_round(Duration::from_millis(round_ms));
        }
        [now, now + Duration::from_secs(5)].map(|now| crowding.epoch_ms(now))
    }

    #[test]
    fn a_client_that_waits_for_each_answer_never_waits_for_an_epoch() {
        assert_eq!([1, 5, 30, 500].map(|ms| epochs(ms, ms)), [[0, 0]; 4]);
    }

    #[test]
    fn epochs_need_requests_that_would_meet_and_shorten_as_their_rate_rises() {
        assert_eq!([100, 10, 2, 1].map(|gap_ms| epochs(gap_ms, 800)), [[0, 0], [20, 0], [10, 0], [5, 0]]);
    }
}
