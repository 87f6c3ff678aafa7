//! The order in which one shard's codes are swept for all the searches that want them.
//!
//! Like a lift, it goes round and round, and stops only where someone waits. A search boards at once
//! by waiting at the stop of each of its slices, whatever its filter or snapshot, and is done within
//! one round. Nobody waits for company: the busier the node, the longer a round takes, the more
//! searches meet at each stop, and the less each of them costs.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use crate::plan::Stop;

pub struct Circuit<T> {
    waiting: BTreeMap<Stop, Vec<T>>,
    last: Stop,
}

impl<T> Default for Circuit<T> {
    fn default() -> Self {
        Self { waiting: BTreeMap::new(), last: Stop::default() }
    }
}

impl<T> Circuit<T> {
    pub fn wait_at(&mut self, stop: Stop, rider: T) {
        self.waiting.entry(stop).or_default().push(rider);
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Moves on, and takes all who wait there.
    pub fn next_stop(&mut self) -> Vec<T> {
        let onward = self.waiting.range((Excluded(self.last), Unbounded)).next();
        let Some((&stop, _)) = onward.or(self.waiting.first_key_value()) else { return Vec::new() };
        self.last = stop;
        self.waiting.remove(&stop).unwrap_or_default()
    }
}
