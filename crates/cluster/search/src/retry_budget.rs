//! Bounds how many shards a coordinator moves to other replicas for being slow or silent.
//!
//! A failing machine needs a few moves, once. When shards are late everywhere the cause is load, and
//! moving them throws away work just when there is none to spare. An empty budget only makes a round
//! wait longer, so it never fails one.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// One move is earned by asking about this many shards.
const SHARDS_A_MOVE: u32 = 20;
/// The most moves that can be saved up. That is enough for every search that is under way when a machine fails.
const MOST_MOVES: u32 = 512;
/// This many are kept for silent nodes, which may never answer. Hedges for slow nodes can't use them.
const RESERVED_MOVES: u32 = MOST_MOVES / 2;

/// The balance, in shards that have been asked about.
pub(crate) struct RetryBudget(AtomicU32);

impl Default for RetryBudget {
    fn default() -> Self {
        Self(AtomicU32::new(MOST_MOVES * SHARDS_A_MOVE))
    }
}

impl RetryBudget {
    pub fn earn(&self, shards: u32) {
        self.change(|saved| (saved + shards).min(MOST_MOVES * SHARDS_A_MOVE));
    }

    pub fn spend(&self, moves: u32) {
        self.change(|saved| saved.saturating_sub(moves * SHARDS_A_MOVE));
    }

    pub fn allows_a_hedge(&self) -> bool {
        self.moves() > RESERVED_MOVES
    }

    /// Whether it is nearly empty. It is seldom quite empty, since every round earns a little.
    pub fn is_spent(&self) -> bool {
        self.moves() < RESERVED_MOVES / 4
    }

    fn moves(&self) -> u32 {
        self.0.load(Relaxed) / SHARDS_A_MOVE
    }

    fn change(&self, change: impl Fn(u32) -> u32) {
        _ = self.0.fetch_update(Relaxed, Relaxed, |saved| Some(change(saved)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn when_every_round_has_stragglers_a_twentieth_of_the_shards_move() {
        let budget = RetryBudget::default();
        let mut moved = 0;
        for _ in 0..1000 {
            budget.earn(400);
            if budget.allows_a_hedge() {
                budget.spend(100);
                moved += 100;
            }
            assert!(!budget.is_spent(), "hedges leave enough for silent nodes");
        }
        assert!((20_000..20_500).contains(&moved), "{moved}");
    }
}
