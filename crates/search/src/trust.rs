//! What share of its work a node is given, by how often it is late with that. No IO.
//!
//! A node that is short of cores looks well whenever it is idle, so only real work tells how much it
//! can take. Its share shrinks while more than a tenth of its answers are late, and else grows. That
//! holds at any rate of searches, because answers count by the time between them.

use std::time::Duration;

use tokio::time::Instant;

const HALVES_IN: Duration = Duration::from_millis(100);
const DOUBLES_IN: Duration = Duration::from_secs(1);
/// So that one late answer or one short stall moves no shard from its home.
const FREE_HALVINGS: f32 = 1.0;
/// Bounds how long a node that has recovered goes underused.
const MOST_HALVINGS: f32 = 6.0;

/// How often the share has been halved, as of the last answer.
#[derive(Default)]
pub(crate) struct Trust(Option<(f32, Instant)>);

impl Trust {
    pub fn note(&mut self, was_late: bool, now: Instant) {
        let weight = self.0.map_or(1.0, |(_, at)| (now - at).div_duration_f32(HALVES_IN).min(1.0));
        let halvings = self.halvings(now) + if was_late { weight } else { 0.0 };
        self.0 = Some((halvings.min(MOST_HALVINGS), now));
    }

    /// From 1 on, it gets all.
    pub fn share(&self, now: Instant) -> f32 {
        (FREE_HALVINGS - self.halvings(now)).exp2()
    }

    fn halvings(&self, now: Instant) -> f32 {
        self.0.map_or(0.0, |(halvings, at)| (halvings - (now - at).div_duration_f32(DOUBLES_IN)).max(0.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After ten seconds of answers `gap_ms` apart, of which one in `period` was late.
    fn share_after(gap_ms: u64, period: u64) -> f32 {
        let (mut trust, mut now) = (Trust::default(), Instant::now());
        for answer in 1..=10_000 / gap_ms {
            now += Duration::from_millis(gap_ms);
            trust.note(answer % period == 0, now);
        }
        assert!(trust.share(now + DOUBLES_IN * 5) >= 1.0, "it is tried again");
        trust.share(now)
    }

    #[test]
    fn only_a_node_that_is_often_late_loses_work_at_any_rate_of_searches() {
        for gap_ms in [1, 10, 100, 250] {
            assert!(share_after(gap_ms, 20) >= 1.0);
            assert!(share_after(gap_ms, 2) < 0.1);
        }
    }
}
