//! Goes through a shard's changes in the order of their numbers, a bounded batch at a time.
//!
//! A segment's rows are in the order of their ids. So each batch takes a pass over the numbers of the segments
//! that may have some of its writes, and keeps the lowest.

use std::sync::Arc;

use itertools::Itertools;
use tideline_model::{Result, Snapshot};

use crate::purge::ChangeRef;
use crate::segment::{Kind, Segment};

/// What a change counts in a batch, besides the edit of a patch: its entry, which is held twice over while the
/// lowest are sought, and what the caller derives from it.
pub(crate) const CHANGE_BYTES: u64 = 64;
/// Batches grow where a segment would otherwise take more passes than this.
const MOST_PASSES: u64 = 32;

/// The changes of some kinds that are numbered above `after` and up to `through`.
pub(crate) struct Sweep<'a> {
    segments: &'a [Arc<Segment>],
    kinds: &'a [Kind],
    after: Snapshot,
    through: Snapshot,
}

/// All changes that follow the previous batch, up to a write.
pub(crate) struct Batch {
    /// They are in the order of their segments and ordinals, in which they are quickest to read.
    pub changes: Vec<ChangeRef>,
    pub through: Snapshot,
}

impl<'a> Sweep<'a> {
    pub fn new(segments: &'a [Arc<Segment>], kinds: &'a [Kind], after: Snapshot, through: Snapshot) -> Self {
        Self { segments, kinds, after, through }
    }

    /// The size of batch with which to go through the whole sweep, if `wanted_bytes` is too little for that.
    pub fn batch_bytes(&self, wanted_bytes: usize) -> u64 {
        let sizes = self.overlapping().map(|(_, segment)| self.bytes_in(segment) / MOST_PASSES);
        sizes.fold(wanted_bytes as u64, u64::max)
    }

    /// What all changes that are left may count.
    pub fn bytes_left(&self) -> u64 {
        self.overlapping().map(|(_, segment)| self.bytes_in(segment)).sum()
    }

    /// The fewest whole writes that count at least `bytes`, or all that are left.
    pub fn next_batch(&mut self, bytes: u64) -> Result<Option<Batch>> {
        if self.after >= self.through {
            return Ok(None);
        }
        let mut batch = Batch { changes: Vec::new(), through: self.through };
        let mut trim_at = 2 * (bytes / CHANGE_BYTES + 1) as usize;
        for (place, segment) in self.overlapping().sorted_by_key(|(_, segment)| segment.rows.first_number) {
            if segment.rows.first_number > batch.through {
                break;
            }
            let mut reader = segment.row_reader();
            for ordinal in self.kinds.iter().flat_map(|&kind| segment.rows.ordinals(kind)) {
                let number = reader.number(ordinal)?;
                if self.after < number && number <= batch.through {
                    batch.changes.push((number, place, ordinal));
                }
                if batch.changes.len() >= trim_at {
                    self.trim(&mut batch, bytes);
                    trim_at = trim_at.max(2 * batch.changes.len());
                }
            }
        }
        self.trim(&mut batch, bytes);
        self.after = batch.through;
        Ok(Some(batch))
    }

    /// What the changes of a batch count.
    pub fn bytes_of(&self, batch: &Batch) -> u64 {
        batch.changes.iter().map(|change| self.weight(change)).sum()
    }

    /// Drops the writes that aren't needed to reach `bytes`.
    fn trim(&self, batch: &mut Batch, bytes: u64) {
        if self.bytes_of(batch) <= bytes {
            return;
        }
        let mut writes = foldhash::HashMap::<Snapshot, u64>::default();
        batch.changes.iter().for_each(|change| *writes.entry(change.0).or_default() += self.weight(change));
        let mut sum = 0;
        let is_spare = |&(_, weight): &(Snapshot, u64)| {
            sum += weight;
            sum - weight >= bytes.max(1)
        };
        if let Some((first_spare, _)) = writes.into_iter().sorted_unstable().find(is_spare) {
            batch.through = Snapshot(first_spare.0 - 1);
            batch.changes.retain(|change| change.0 < first_spare);
        }
    }

    fn overlapping(&self) -> impl Iterator<Item = (u32, &'a Arc<Segment>)> + use<'a> {
        let Self { after, through, .. } = *self;
        (0..)
            .zip(self.segments)
            .filter(move |(_, it)| after < it.rows.last_number && it.rows.first_number <= through)
    }

    fn weight(&self, &(_, place, ordinal): &ChangeRef) -> u64 {
        let segment = &self.segments[place as usize];
        bytes_of_each(segment, segment.rows.kind(ordinal))
    }

    fn bytes_in(&self, segment: &Segment) -> u64 {
        self.kinds
            .iter()
            .map(|&kind| u64::from(segment.rows.count(kind)) * bytes_of_each(segment, kind))
            .sum()
    }
}

/// Each of a segment's patches counts an equal share of its edits.
fn bytes_of_each(segment: &Segment, kind: Kind) -> u64 {
    let share = || segment.rows.patch_bytes.checked_div(segment.rows.count(kind).into());
    CHANGE_BYTES + if kind == Kind::Patch { share().unwrap_or(0) } else { 0 }
}
