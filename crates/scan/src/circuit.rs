//! The order in which one shard's codes are swept for all the searches that want them.
//!
//! Like a lift, it goes round and round, and stops only where someone waits. A search boards at once
//! by waiting at the stop of each of its slices, whatever its filter or snapshot, and is done within
//! one round. The longer a round takes, the more searches meet at each stop, and the less each of
//! them costs. So a circuit that is neither full nor late moves only at the pool's `Allowance`.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::{Duration, Instant};

use crate::plan::{Slice, Stop};

/// With this many riders, fetching the rows is a small part of a sweep.
const FULL_RIDERS: u64 = 48;
/// More gain nothing from sharing, since their queries no longer fit the first-level cache.
const MAX_RIDERS: u64 = 72;
/// The most that a search waits for company.
const PATIENCE: Duration = Duration::from_millis(150);

pub struct Circuit<T> {
    waiting: BTreeMap<Stop, Crowd<T>>,
    last: Stop,
}

struct Crowd<T> {
    riders: Vec<T>,
    since: Instant,
    /// The rows that they want: all together, and the one who wants most.
    all_rows: u64,
    most_rows: u64,
}

impl<T> Default for Circuit<T> {
    fn default() -> Self {
        Self { waiting: BTreeMap::new(), last: Stop::default() }
    }
}

impl<T> Circuit<T> {
    pub fn wait_for(&mut self, slice: &Slice, rider: T, now: Instant) {
        let nobody = || Crowd { riders: Vec::new(), since: now, all_rows: 0, most_rows: 1 };
        let crowd = self.waiting.entry(slice.stop).or_insert_with(nobody);
        crowd.riders.push(rider);
        crowd.all_rows += u64::from(slice.documents);
        crowd.most_rows = crowd.most_rows.max(slice.documents.into());
    }

    pub fn stops(&self) -> usize {
        self.waiting.len()
    }

    /// Whether waiting would gain too little, or has lasted long enough.
    pub fn is_due(&self, now: Instant) -> bool {
        self.waiting.values().any(|crowd| crowd.weight() >= FULL_RIDERS || crowd.since + PATIENCE <= now)
    }

    /// Moves on, and takes all who wait there, in groups that are worth a sweep each.
    pub fn next_stop(&mut self) -> Vec<Vec<T>> {
        let onward = self.waiting.range((Excluded(self.last), Unbounded)).next();
        let Some((&stop, _)) = onward.or(self.waiting.first_key_value()) else { return Vec::new() };
        self.last = stop;
        self.waiting.remove(&stop).map(Crowd::into_groups).unwrap_or_default()
    }
}

impl<T> Crowd<T> {
    /// Its riders, of whom one that wants few rows counts for little.
    fn weight(&self) -> u64 {
        self.all_rows.div_ceil(self.most_rows)
    }

    fn into_groups(self) -> Vec<Vec<T>> {
        let size = self.riders.len().div_ceil(self.weight().div_ceil(MAX_RIDERS) as usize);
        let (mut riders, mut groups) = (self.riders, Vec::new());
        while riders.len() > size {
            groups.push(riders.split_off(riders.len() - size));
        }
        groups.push(riders);
        groups
    }
}
