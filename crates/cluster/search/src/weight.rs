//! What share of its usual work a node is given, by how often it is late with that work. No IO.
//!
//! A node that is short of cores passes any health check once it is idle, so only real work shows how
//! much it can take. Its weight falls while more than a tenth of its answers are late, and rises
//! otherwise. That holds at any rate of searches, because an answer counts by the time since the last.

use std::time::Duration;

use tokio::time::Instant;

/// The weight halves in this time if every answer is late, and doubles in the next if none is.
const HALVES_IN: Duration = Duration::from_millis(100);
const DOUBLES_IN: Duration = Duration::from_secs(1);
/// The weight begins at 2, so that one late answer or one short stall moves no shard.
const FULL_WEIGHT: f32 = 2.0;
/// This bounds how long a node that has recovered goes underused.
const MOST_HALVINGS: f32 = 6.0;

#[derive(Default)]
pub(crate) struct Weight {
    /// How often it had been halved by the last answer.
    halvings: f32,
    last_answer: Option<Instant>,
}

impl Weight {
    pub fn note_answer(&mut self, was_late: bool, now: Instant) {
        let importance = self.last_answer.map_or(1.0, |at| (now - at).div_duration_f32(HALVES_IN).min(1.0));
        self.halvings = (self.halvings(now) + if was_late { importance } else { 0.0 }).min(MOST_HALVINGS);
        self.last_answer = Some(now);
    }

    /// The share of searches that may use the node. From 1 on, all may.
    pub fn share(&self, now: Instant) -> f32 {
        if self.halvings == 0.0 { FULL_WEIGHT } else { FULL_WEIGHT / self.halvings(now).exp2() }
    }

    fn halvings(&self, now: Instant) -> f32 {
        let doublings = self.last_answer.map_or(0.0, |at| (now - at).div_duration_f32(DOUBLES_IN));
        (self.halvings - doublings).max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share after ten seconds of answers `gap_ms` apart, of which one in `period` was late.
    fn share_after(gap_ms: u64, period: u64) -> f32 {
        let mut weight = Weight::default();
        let mut now = Instant::now();
        for answer in 1..=10_000 / gap_ms {
            now += Duration::from_millis(gap_ms);
            weight.note_answer(answer % period == 0, now);
        }
        assert!(weight.share(now + DOUBLES_IN * 5) >= 1.0, "it is tried again");
        weight.share(now)
    }

    #[test]
    fn only_a_node_that_is_often_late_loses_work_at_any_rate_of_searches() {
        for gap_ms in [1, 10, 100, 250] {
            assert!(share_after(gap_ms, 20) >= 1.0);
            assert!(share_after(gap_ms, 2) < 0.1);
        }
    }
}
