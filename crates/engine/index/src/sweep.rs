//! Goes through a shard's changes in the order of their numbers, with few of its shelved patches in memory at
//! a time.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use tideline_model::{Result, Snapshot};

use crate::purge::ChangeRef;
use crate::segment::{Piece, Segment};

/// The changes numbered above `after` and up to `through`, in batches. Their places are those of
/// [`Self::segment`].
pub(crate) struct Sweep<'a> {
    segments: &'a [Arc<Segment>],
    after: Snapshot,
    through: Snapshot,
    /// The pieces of shelves that are yet to be read, each with the place of its segment. The next one is last.
    pieces: Vec<(Piece, usize)>,
    /// The pieces that have been read, at most one for each file. Their places follow those of `segments`.
    unshelved: BTreeMap<u32, (Segment, Piece)>,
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
        let pieces = segments.iter().enumerate().flat_map(|(place, segment)| {
            segment.shelf.iter().flat_map(|shelf| &shelf.pieces).map(move |&piece| (piece, place))
        });
        let mut pieces = Vec::from_iter(pieces.filter(|(it, _)| after < it.last && it.first <= through));
        pieces.sort_unstable_by_key(|&(piece, place)| Reverse((piece.first, place)));
        Self {
            segments,
            after,
            through,
            pieces,
            unshelved: BTreeMap::new(),
            pending: Vec::new(),
            has_begun: false,
        }
    }

    /// About how much memory the pieces take that [`Self::next_batch`] will have read.
    pub fn memory_for_next_batch(&self) -> u64 {
        let Some((next, _)) = self.pieces.last() else { return 0 };
        let staying = self.unshelved.values().map(|(_, piece)| piece).filter(|it| it.last >= next.first);
        staying.chain([next]).map(Piece::memory_to_read).sum()
    }

    /// About the most memory that those pieces take at any time, in a sweep between these numbers.
    pub fn most_memory(segments: &[Arc<Segment>], after: Snapshot, through: Snapshot) -> u64 {
        let mut held: Vec<Piece> = Vec::new();
        let pieces = Sweep::of_shelves(segments, after, through).pieces;
        let sums = pieces.into_iter().rev().map(|(next, _)| {
            held.retain(|piece| piece.last >= next.first);
            held.push(next);
            held.iter().map(Piece::memory_to_read).sum()
        });
        sums.max().unwrap_or(0)
    }

    /// The next writes, whole and in no order. They may be none, although more follow.
    pub fn next_batch(&mut self) -> Result<Option<Vec<ChangeRef>>> {
        if std::mem::replace(&mut self.has_begun, true) {
            let Some((next, place)) = self.pieces.pop() else { return Ok(None) };
            self.unshelved.retain(|_, (_, piece)| piece.last >= next.first);
            self.unshelve(next, place)?;
        }
        Ok(Some(match self.pieces.last() {
            Some((next, _)) => self.pending.extract_if(.., |change| change.0 < next.first).collect(),
            None => std::mem::take(&mut self.pending),
        }))
    }

    /// The segment at a place that the last batch names.
    pub fn segment(&self, place: u32) -> &Segment {
        self.segments.get(place as usize).map_or_else(|| &self.unshelved[&place].0, Arc::as_ref)
    }

    fn unshelve(&mut self, piece: Piece, place: usize) -> Result<()> {
        let patches = self.segments[place].unshelved(piece)?;
        let place = (self.segments.len() + place) as u32;
        self.add_patches(place, &patches);
        self.unshelved.insert(place, (patches, piece));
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
