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
const BATCHES_A_SECOND: u32 = 750;
/// A link that has been quiet may send this much of its share at once.
const BURST: Duration = Duration::from_millis(20);
/// A node with too many links for its budget exceeds it rather than leave longer gaps on each.
const LONGEST_GAP: Duration = Duration::from_millis(20);
/// A gap as short as this is not worth a timer. So few links have full batches anyway.
const NEEDLESS_GAP: Duration = Duration::from_millis(2);
/// A link is busy if it has sent in this period or the last.
const PERIOD: Duration = Duration::from_millis(250);

pub(crate) struct Budget {
    batch_cost: Duration,
    began: Instant,
    census: Mutex<Census>,
}

/// How many links have sent in the period that `began`, and in the one before.
struct Census {
    began: Instant,
    links: u32,
    links_before: u32,
}

/// One link's token bucket, kept as the time until which its share is spent.
pub(crate) struct Bucket {
    budget: Arc<Budget>,
    counted_in: Option<Instant>,
    spent_until: Instant,
}

impl Budget {
    pub fn new(threads: usize, now: Instant) -> Arc<Self> {
        let batch_cost = Duration::from_secs(1) / (BATCHES_A_SECOND * threads as u32);
        Arc::new(Self {
            batch_cost,
            began: now,
            census: Mutex::new(Census { began: now, links: 0, links_before: 0 }),
        })
    }

    pub fn share(self: &Arc<Self>, now: Instant) -> Bucket {
        Bucket { budget: self.clone(), counted_in: None, spent_until: now }
    }
}

impl Bucket {
    /// Pays for one batch, and says when it may go if that is later. All links that wait go on the
    /// same beat, so the node wakes once for them.
    pub fn reserve(&mut self, now: Instant) -> Option<Instant> {
        let gap = (self.budget.batch_cost * self.busy_links(now)).min(LONGEST_GAP);
        if gap <= NEEDLESS_GAP {
            return None;
        }
        if self.spent_until <= now + BURST {
            self.spent_until = self.spent_until.max(now) + gap;
            return None;
        }
        let since_beat = (now - self.budget.began).as_nanos() % gap.as_nanos();
        let beat = now + gap - Duration::from_nanos(since_beat as u64);
        self.spent_until = beat + BURST + gap;
        Some(beat)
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

    /// When `links` links that always have frames send their batches, in their second second.
    fn saturated(links: usize) -> Vec<Instant> {
        let began = Instant::now();
        let budget = Budget::new(2, began);
        let mut turns = Vec::from_iter((0..links).map(|_| (began, budget.share(began))));
        let mut sent = Vec::new();
        loop {
            let (turn, bucket) = turns.iter_mut().min_by_key(|(turn, _)| *turn).unwrap();
            *turn += Duration::from_micros(100);
            *turn = bucket.reserve(*turn).unwrap_or(*turn);
            match (*turn - began).as_secs() {
                0 => {}
                1 => sent.push(*turn),
                _ => return sent,
            }
        }
    }

    #[test]
    fn busy_links_share_the_budget_and_a_beat() {
        for (links, beats) in [(9, 166), (18, 83), (100, 50)] {
            let mut sent = saturated(links);
            assert!((sent.len() / links).abs_diff(beats) <= 1, "{links} links sent {}", sent.len());
            sent.dedup();
            assert!(sent.len().abs_diff(beats) <= 1);
        }
        assert!(saturated(3).len() > 29_000);
    }

    #[test]
    fn a_link_within_its_share_never_waits() {
        let mut now = Instant::now();
        let budget = Budget::new(2, now);
        let mut buckets = Vec::from_iter((0..9).map(|_| budget.share(now)));
        for _ in 0..100 {
            assert!(buckets.iter_mut().all(|bucket| (0..3).all(|_| bucket.reserve(now).is_none())));
            now += BURST;
        }
    }
}
