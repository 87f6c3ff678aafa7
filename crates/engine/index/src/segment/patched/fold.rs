//! Makes a fold in little more memory than the fold itself takes.
//!
//! Replaying takes several times the memory of its result, so it is done for a *piece* of the documents at a time. A
//! column is sorted by value, so no piece has its place before all are counted. The first few are kept until then, and
//! the others are replayed a second time.

use std::sync::Arc;

use tideline_model::Result;
use tideline_postings::DocSet;

use super::draft::{Draft, STEP_EFFORT, Source};
use crate::segment::Column;
use crate::segment::column::{Filling, HolderCounts};

/// A piece ends once its operations have named so many values.
const PIECE_VALUES: usize = 1 << 17;
const MOST_KEPT_BYTES: usize = 4 << 20;
/// About what a key takes while its holders are counted, besides its bytes.
const COUNTED_KEY_BYTES: usize = 64;

/// A fold after `seen` operations that is being made.
pub(super) struct Folding {
    pub seen: usize,
    /// The segment's own column.
    upserted: Arc<Column>,
    /// The column that has the values of all documents but the `changed`.
    below: Arc<Column>,
    changed: DocSet,
    piece: Draft,
    stage: Stage,
}

enum Stage {
    Counting(Counted),
    /// The column is allocated next, with room for so many holders.
    Counted(Counted, usize),
    Filling(Filling),
}

#[derive(Default)]
struct Counted {
    kept: Vec<Column>,
    /// The first document after those that the kept pieces cover.
    kept_until: u32,
    /// The counts of the other pieces.
    counts: HolderCounts,
    holders: usize,
    /// The size of all pieces.
    bytes: usize,
    /// About how much their distinct keys take.
    key_bytes: usize,
}

impl Folding {
    /// `changed` are the documents whose values may differ from those in `fold`.
    pub fn new(source: &Source, seen: usize, fold: Option<Arc<Column>>, changed: DocSet) -> Result<Self> {
        let upserted = source.segment.column_in_passing(source.name)?.unwrap_or_default();
        let (below, piece) =
            (fold.unwrap_or_else(|| upserted.clone()), Draft::new(seen, None, changed.clone()));
        Ok(Self { seen, upserted, below, changed, piece, stage: Stage::Counting(Counted::default()) })
    }

    /// About how much the next step allocates, beyond the memory of a piece.
    pub fn bytes_of_next_step(&self) -> usize {
        let Stage::Counted(counted, holders) = &self.stage else { return 0 };
        size_of::<u32>() * holders + 2 * (self.below.key_bytes() + counted.key_bytes)
    }

    pub fn heap_bytes(&self) -> usize {
        self.piece.heap_bytes()
            + match &self.stage {
                Stage::Counting(it) | Stage::Counted(it, _) => {
                    it.bytes.min(MOST_KEPT_BYTES) + COUNTED_KEY_BYTES * it.counts.len()
                }
                Stage::Filling(filling) => filling.heap_bytes(),
            }
    }

    /// Returns the fold after the last step, and must not be called again after that or after an error.
    pub fn step(&mut self, source: &Source) -> Result<Option<Column>> {
        let piece = if let Stage::Counted(..) = self.stage { None } else { self.replay(source)? };
        self.stage = match std::mem::replace(&mut self.stage, Stage::Counting(Counted::default())) {
            Stage::Counting(mut counted) => {
                piece.into_iter().for_each(|piece| counted.add(piece, self.piece.next_document()));
                if self.piece.is_complete() { self.end_counting(counted) } else { Stage::Counting(counted) }
            }
            Stage::Counted(counted, _) if counted.is_one_piece() => {
                return Ok(Some(self.below.overlaid(&self.changed, &counted.kept[0])));
            }
            Stage::Counted(counted, holders) => Stage::Filling(self.begin_filling(counted, holders)),
            Stage::Filling(mut filling) => {
                piece.iter().for_each(|piece| filling.add(piece));
                if self.piece.is_complete() {
                    return Ok(Some(filling.finish()));
                }
                Stage::Filling(filling)
            }
        };
        Ok(None)
    }

    /// Replays some documents, and returns their piece if that is full or the last.
    fn replay(&mut self, source: &Source) -> Result<Option<Column>> {
        self.piece.advance(source, STEP_EFFORT, |_, _| Ok(None))?;
        // Each piece goes through the keys of the upserted column, and reads the keys of its operations again.
        let is_full =
            self.piece.named > PIECE_VALUES + self.upserted.places().len() + self.piece.key_bytes() / 16;
        Ok((is_full || self.piece.is_complete()).then(|| self.piece.take_overlay(&self.upserted)))
    }

    fn end_counting(&self, counted: Counted) -> Stage {
        let holders = counted.holders
            + match counted.is_one_piece() {
                true => self.below.holders(self.below.places()).len(),
                false => self.below.holders_outside(&self.changed),
            };
        Stage::Counted(counted, holders)
    }

    fn begin_filling(&mut self, counted: Counted, holders: usize) -> Filling {
        let Counted { kept, kept_until, mut counts, .. } = counted;
        kept.iter().for_each(|piece| piece.count_holders_in(&mut counts));
        let mut filling = Filling::new(&self.below, &self.changed, counts, holders);
        kept.into_iter().for_each(|piece| filling.add(&piece));
        self.piece = Draft::new(self.seen, None, self.changed.within(kept_until..u32::MAX));
        filling
    }
}

impl Counted {
    /// The piece ends before the document `next`.
    fn add(&mut self, piece: Column, next: u32) {
        self.holders += piece.holders(piece.places()).len();
        self.bytes += piece.heap_bytes();
        if self.bytes <= MOST_KEPT_BYTES {
            self.key_bytes += piece.key_bytes();
            self.kept.push(piece);
            self.kept_until = next;
        } else {
            let known = self.counts.len();
            piece.count_holders_in(&mut self.counts);
            self.key_bytes += (self.counts.len() - known) * (COUNTED_KEY_BYTES + piece.mean_key_bytes());
        }
    }

    fn is_one_piece(&self) -> bool {
        self.kept.len() == 1 && self.counts.is_empty()
    }
}
