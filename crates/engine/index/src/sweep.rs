//! Goes through a shard's changes in the order of their numbers, with few of its shelved patches in memory at
//! a time.

use std::collections::BTreeMap;
use std::sync::Arc;

use tideline_model::{Result, Snapshot};

use crate::purge::ChangeRef;
use crate::segment::Segment;

/// The changes numbered above `after` and up to `through`, in batches. Their places are those of
/// [`Self::segment`].
pub(crate) struct Sweep<'a> {
    segments: &'a [Arc<Segment>],
    after: Snapshot,
    through: Snapshot,
    /// The shelves that are yet to be read, each as its first number and its place. The next one is last.
    shelves: Vec<(Snapshot, usize)>,
    /// The files that have been read for their shelves, each with the number of its last patch. Their places
    /// follow those of `segments`.
    unshelved: BTreeMap<u32, (Segment, Snapshot)>,
    pending: Vec<ChangeRef>,
    has_begun: bool,
}

impl<'a> Sweep<'a> {
    pub fn of_changes(segments: &'a [Arc<Segment>], after: Snapshot, through: Snapshot) -> Self {
        let mut sweep = Self::of_shelves(segments, after, through);
        for (place, segment) in (0..).zip(segments).filter(|(_, it)| it.rows.last_number > after) {
            sweep.add(place, segment.numbers().zip(0..));
        }
        sweep
    }

    pub fn of_patches(segments: &'a [Arc<Segment>], after: Snapshot, through: Snapshot) -> Self {
        let mut sweep = Self::of_shelves(segments, after, through);
        (0..).zip(segments).for_each(|(place, segment)| sweep.add_patches(place, segment));
        sweep
    }

    fn of_shelves(segments: &'a [Arc<Segment>], after: Snapshot, through: Snapshot) -> Self {
        let shelves = segments.iter().enumerate().filter_map(|(place, segment)| {
            let shelf = segment.shelf.as_ref().filter(|it| after < it.last && it.first <= through)?;
            Some((shelf.first, place))
        });
        let mut shelves = Vec::from_iter(shelves);
        shelves.sort_unstable_by(|a, b| b.cmp(a));
        Self {
            segments,
            after,
            through,
            shelves,
            unshelved: BTreeMap::new(),
            pending: Vec::new(),
            has_begun: false,
        }
    }

    /// About how much memory the files take that [`Self::next_batch`] will have read.
    pub fn memory_for_next_batch(&self) -> u64 {
        let Some(&(first, place)) = self.shelves.last() else { return 0 };
        let staying = self.unshelved.values().filter(|(_, last)| *last >= first).map(|(whole, _)| whole);
        staying.chain([&*self.segments[place]]).map(Segment::memory_to_unshelve).sum()
    }

    /// About the most memory that those files take at any time, in a sweep between these numbers.
    pub fn most_memory(segments: &[Arc<Segment>], after: Snapshot, through: Snapshot) -> u64 {
        let mut held: Vec<&Segment> = Vec::new();
        let shelves = Sweep::of_shelves(segments, after, through).shelves;
        let sums = shelves.into_iter().rev().map(|(first, place)| {
            held.retain(|segment| segment.shelf.as_ref().is_some_and(|shelf| shelf.last >= first));
            held.push(&segments[place]);
            held.iter().map(|segment| segment.memory_to_unshelve()).sum()
        });
        sums.max().unwrap_or(0)
    }

    /// The next writes, whole and in no order. They may be none, although more follow.
    pub fn next_batch(&mut self) -> Result<Option<Vec<ChangeRef>>> {
        if std::mem::replace(&mut self.has_begun, true) {
            let Some((first, place)) = self.shelves.pop() else { return Ok(None) };
            self.unshelved.retain(|_, (_, last)| *last >= first);
            self.unshelve(place)?;
        }
        Ok(Some(match self.shelves.last() {
            Some(&(first, _)) => self.pending.extract_if(.., |change| change.0 < first).collect(),
            None => std::mem::take(&mut self.pending),
        }))
    }

    /// The segment at a place that the last batch names.
    pub fn segment(&self, place: u32) -> &Segment {
        self.segments.get(place as usize).map_or_else(|| &self.unshelved[&place].0, Arc::as_ref)
    }

    fn unshelve(&mut self, place: usize) -> Result<()> {
        let shelved = &self.segments[place];
        let last = shelved.shelf.as_ref().expect("it was listed for its shelf").last;
        let whole = shelved.unshelved()?;
        let place = (self.segments.len() + place) as u32;
        self.add_patches(place, &whole);
        self.unshelved.insert(place, (whole, last));
        Ok(())
    }

    fn add_patches(&mut self, place: u32, segment: &Segment) {
        let ordinals = segment.rows.patch_ordinals();
        self.add(place, ordinals.map(|ordinal| (segment.rows.number(ordinal), ordinal)));
    }

    fn add(&mut self, place: u32, changes: impl Iterator<Item = (Snapshot, u32)>) {
        let wanted = changes.filter(|change| self.after < change.0 && change.0 <= self.through);
        self.pending.extend(wanted.map(|(number, ordinal)| (number, place, ordinal)));
    }
}
