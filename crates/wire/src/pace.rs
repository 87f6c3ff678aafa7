//! A node's budget of packets. A packet costs far more than the frames in it, so a busy node lets
//! frames wait for each other. A node within its budget delays nothing.

use std::time::Duration;

use tokio::time::Instant;

/// For each thread of the runtime.
const BATCHES_A_SECOND: u32 = 1500;
/// A node that has been quiet may send this much of its budget at once.
const BURST: Duration = Duration::from_millis(20);
/// A node with too many links for its budget exceeds it rather than wait any longer.
const LONGEST_WAIT: Duration = Duration::from_millis(16);

/// A token bucket, kept as the time until which the budget is spent.
pub(crate) struct Pace {
    batch_cost: Duration,
    spent_until: Instant,
}

impl Pace {
    pub fn new(threads: usize, now: Instant) -> Self {
        Self { batch_cost: Duration::from_secs(1) / (BATCHES_A_SECOND * threads as u32), spent_until: now }
    }

    /// Pays for one batch, and says how long it is to wait. Links get their turns in order.
    pub fn reserve(&mut self, now: Instant) -> Duration {
        self.spent_until = (self.spent_until.max(now) + self.batch_cost).min(now + BURST + LONGEST_WAIT);
        self.spent_until.saturating_duration_since(now + BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many batches `links` links that always have frames send in a second, and the longest wait.
    fn saturated(links: usize) -> (u32, Duration) {
        let began = Instant::now();
        let (mut pace, mut turns) = (Pace::new(2, began), vec![began; links]);
        let (mut batches, mut longest) = (0, Duration::ZERO);
        while let Some(turn) = turns.iter_mut().min().filter(|turn| **turn - began < Duration::from_secs(1)) {
            let wait = pace.reserve(*turn);
            *turn += wait;
            (batches, longest) = (batches + 1, longest.max(wait));
        }
        (batches, longest)
    }

    #[test]
    fn busy_links_share_the_budget_and_none_waits_long() {
        for links in [1, 9, 38] {
            assert!((3000..3200).contains(&saturated(links).0), "{links} links");
        }
        assert_eq!(saturated(400).1, LONGEST_WAIT);
    }

    #[test]
    fn a_node_within_its_budget_never_waits() {
        let mut now = Instant::now();
        let mut pace = Pace::new(2, now);
        for _ in 0..100 {
            assert!((0..40).all(|_| pace.reserve(now).is_zero()));
            now += Duration::from_millis(15);
        }
    }
}
