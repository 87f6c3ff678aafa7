//! A node's budget of packets. A packet costs far more than the frames in it, so a busy link lets
//! frames wait for each other. A link within its share of the budget delays nothing.
//!
//! The busy links have equal shares, and none may use another's. That also bounds what a node
//! receives: otherwise twenty relays could each spend a whole budget on one coordinator.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// For each thread of the runtime.
const BATCHES_A_SECOND: u32 = 1500;
/// A link that has been quiet may send this much of its share at once.
const BURST: Duration = Duration::from_millis(20);
/// A node with too many links for its budget exceeds it rather than wait any longer.
const LONGEST_WAIT: Duration = Duration::from_millis(16);
/// A link is busy if it has sent in this period or the last.
const PERIOD: Duration = Duration::from_millis(250);

pub(crate) struct Budget {
    batch_cost: Duration,
    census: Mutex<Census>,
}

/// How many links have sent in the period that `began`, and in the one before.
struct Census {
    began: Instant,
    links: u32,
    links_before: u32,
}

/// One link's token bucket, kept as the time until which its share is spent.
pub(crate) struct Pace {
    budget: Arc<Budget>,
    counted_in: Option<Instant>,
    spent_until: Instant,
}

impl Budget {
    pub fn new(threads: usize, now: Instant) -> Arc<Self> {
        let batch_cost = Duration::from_secs(1) / (BATCHES_A_SECOND * threads as u32);
        Arc::new(Self { batch_cost, census: Mutex::new(Census { began: now, links: 0, links_before: 0 }) })
    }

    pub fn share(self: &Arc<Self>, now: Instant) -> Pace {
        Pace { budget: self.clone(), counted_in: None, spent_until: now }
    }
}

impl Pace {
    /// Pays for one batch, and says how long it is to wait.
    pub fn reserve(&mut self, now: Instant) -> Duration {
        let wait = self.spent_until.saturating_duration_since(now + BURST);
        let cost = (self.budget.batch_cost * self.busy_links(now)).min(LONGEST_WAIT);
        self.spent_until = self.spent_until.max(now) + cost;
        wait
    }

    fn busy_links(&mut self, now: Instant) -> u32 {
        let mut census = self.budget.census.lock();
        if now >= census.began + PERIOD {
            let links_before = if now < census.began + 2 * PERIOD { census.links } else { 0 };
            *census = Census { began: now, links: 0, links_before };
        }
        if self.counted_in.replace(census.began) != Some(census.began) {
            census.links += 1;
        }
        census.links.max(census.links_before)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many batches `links` links that always have frames send in their second second, and the
    /// longest wait.
    fn saturated(links: usize) -> (u32, Duration) {
        let began = Instant::now();
        let budget = Budget::new(2, began);
        let mut turns = Vec::from_iter((0..links).map(|_| (began, budget.share(began))));
        let (mut batches, mut longest) = (0, Duration::ZERO);
        loop {
            let (turn, pace) = turns.iter_mut().min_by_key(|(turn, _)| *turn).unwrap();
            match (*turn - began).as_secs() {
                0 => {}
                1 => batches += 1,
                _ => return (batches, longest),
            }
            let wait = pace.reserve(*turn);
            (*turn, longest) = (*turn + wait, longest.max(wait));
        }
    }

    #[test]
    fn busy_links_share_the_budget_and_none_waits_long() {
        for links in [1, 9, 38] {
            assert!((2950..3050).contains(&saturated(links).0), "{links} links");
        }
        assert_eq!(saturated(100).1, LONGEST_WAIT);
    }

    #[test]
    fn a_link_within_its_share_never_waits() {
        let mut now = Instant::now();
        let mut pace = Budget::new(2, now).share(now);
        for _ in 0..100 {
            assert!((0..40).all(|_| pace.reserve(now).is_zero()));
            now += Duration::from_millis(15);
        }
    }
}
