//! Cuts a search into slices that can be scanned in any order, on any thread.

use std::cell::LazyCell;

use tideline_index::{SegmentView, View};
use tideline_model::{Error, Ranking, Result, ShardQuery, Sort};
use tideline_postings::DocSet;
use tideline_vectors::{BLOCK_ROWS, Codes, WIDE_ROWS};

use crate::filtering::Passing;
use crate::settings::Settings;
use crate::shards::Shards;

/// Text is mostly skipped, so a slice of it can be longer for the same time.
pub const TEXT_SLICE_FACTOR: u32 = 8;
/// A search pays for each of its slices. So if many share a pass over large shards, its slices are this much wider.
const WIDE_SLICE_FACTOR: u32 = WIDE_ROWS / BLOCK_ROWS;
/// 2^32 over the golden ratio. Its multiples fill a circle as evenly as any can.
const GOLDEN_STEP: u32 = 0x9e37_79b9;

pub struct Plan {
    /// In the order of their positions.
    pub slices: Vec<Slice>,
    /// The number of documents in all slices.
    pub documents: u64,
}

/// Neighbouring documents of one segment. If vectors are scanned, they are in one block of codes, which may be wide.
#[derive(Clone, Default)]
pub struct Slice {
    pub segment: u32,
    /// The documents that the snapshot holds and the filter passes. Never empty.
    pub passing: DocSet,
    pub documents: u32,
    pub position: ScanPosition,
    /// In a weighted sum, the places of the best texts that lie within its bounds.
    pub best_texts: [u32; 2],
}

impl Slice {
    /// About so many of its first documents.
    pub fn beginning(&self, documents: u32) -> Self {
        let start = self.passing.bounds().start;
        let span = (f64::from(documents) / self.share_passing()).ceil() as u32;
        let passing = self.passing.within(start..start.saturating_add(span));
        Self { documents: passing.len(), passing, ..*self }
    }

    /// The share of the ordinals within its bounds that pass.
    pub fn share_passing(&self) -> f64 {
        f64::from(self.documents) / self.passing.bounds().len() as f64
    }
}

/// A slice's place on a circle, the same for every search of these rows. Any arc of the circle is
/// spread over all the shard, so the part of a scan that is done is a fair sample wherever it began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ScanPosition {
    angle: u32,
    segment_identity: usize,
    first_document: u32,
}

impl ScanPosition {
    /// The step is odd, so no two numbers of a segment have one angle. Short slices of passages may share a number.
    fn new(segment: &SegmentView, number: u32, first_document: u32) -> Self {
        let angle =
            segment.rows().wrapping_mul(segment.rows()).wrapping_add(number).wrapping_mul(GOLDEN_STEP);
        Self { angle, segment_identity: segment.identity(), first_document }
    }
}

impl Plan {
    /// `passing` has an entry for each segment. `is_wide` says whether a sweep of so many documents takes wide slices.
    pub fn new(
        shards: &Shards,
        query: &ShardQuery,
        settings: &Settings,
        passing: Vec<Passing>,
        is_wide: impl FnOnce(u64) -> bool,
    ) -> Result<Self> {
        check_shape(&shards.views, query)?;
        let Settings { slice_rows, wide_rows_per_thread, threads, .. } = *settings;
        let segments = shards.segments()?;
        let is_wide = LazyCell::new(|| {
            let rows =
                segments.iter().filter_map(SegmentView::codes).map(|it| it.entries_of(0..u32::MAX).len());
            rows.sum::<usize>() >= wide_rows_per_thread * threads
                && is_wide(count_up_to(slice_rows, &passing))
        });
        let is_confirmed = passing.iter().all(|it| it.unconfirmed.is_none());
        let span = match query.ranking {
            Ranking::Vector(_) | Ranking::Sum { .. } | Ranking::Sorted(Sort::Sample(_)) => slice_rows,
            Ranking::Sorted(Sort::By { .. }) => u32::MAX,
            Ranking::Listing if is_confirmed => u32::MAX,
            Ranking::Listing | Ranking::Text(_) => slice_rows * TEXT_SLICE_FACTOR,
        };
        let mut slices = Vec::new();
        for ((segment, reader), passing) in (0..).zip(segments.iter()).zip(&passing) {
            let codes =
                reader.codes().filter(|_| matches!(query.ranking, Ranking::Vector(_) | Ranking::Sum { .. }));
            let span = if codes.is_some_and(Codes::has_wide_blocks) && *is_wide {
                WIDE_SLICE_FACTOR * span
            } else {
                span
            };
            Slicer { segment, reader, codes, rows: span }.cut(&passing.documents, span, &mut slices);
        }
        // Ties are not broken by the segment's identity, since that is an address and the simulation must replay.
        slices.sort_by_key(|slice| slice.position.angle);
        let documents = slices.iter().map(|slice| u64::from(slice.documents)).sum();
        Ok(Self { slices, documents })
    }
}

/// The number of documents that pass, or one of at least `enough`.
fn count_up_to(enough: u32, passing: &[Passing]) -> u64 {
    let pieces = passing.iter().flat_map(|it| it.documents.cut(enough));
    let totals = pieces.scan(0, |total, piece| {
        (*total < enough).then(|| *total += piece.len())?;
        Some(*total)
    });
    totals.last().unwrap_or(0).into()
}

/// Cuts one segment. Where it cuts doesn't depend on the filter, so searches can share their sweeps.
struct Slicer<'a> {
    segment: u32,
    reader: &'a SegmentView,
    /// If vectors are scanned, each passage counts as a row.
    codes: Option<&'a Codes>,
    /// A slice has less than twice this many rows, unless it is a single document.
    rows: u32,
}

impl Slicer<'_> {
    /// Long documents often lie side by side, so each span is halved by its own rows, and not by the segment's mean.
    /// A sweep can't be interrupted, and holds the planes that it has streamed until its end.
    fn cut(&self, documents: &DocSet, span: u32, slices: &mut Vec<Slice>) {
        for passing in documents.cut(span) {
            let first = passing.bounds().start / span * span;
            let all = first..first.saturating_add(span);
            let rows = self.codes.map_or(all.clone(), |codes| codes.entries_of(all));
            if span > 1 && (rows.end - rows.start) / 2 >= self.rows {
                self.cut(&passing, span / 2, slices);
            } else {
                let position = ScanPosition::new(self.reader, rows.start / self.rows, first);
                slices.push(Slice {
                    segment: self.segment,
                    documents: passing.len(),
                    passing,
                    position,
                    best_texts: [0; 2],
                });
            }
        }
    }
}

/// The query came over the network, so a mismatch is an error and not a panic.
pub fn check_shape(views: &[View], query: &ShardQuery) -> Result<()> {
    if query.ranking.text().is_some_and(|text| text.terms.len() != query.statistics.holding.len()) {
        return Err(Error::invalid("the statistics are not of this query's terms"));
    }
    // A ranking's check depends on nothing else in the schema.
    let mut alike = views.chunk_by(|a, b| a.schema().dimensions == b.schema().dimensions);
    alike.try_for_each(|views| views[0].schema().check_ranking(&query.ranking))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tideline_index::{Settings, ShardStore, prepare};
    use tideline_model::{Change, Document, Passage, Schema, Snapshot};
    use tideline_runtime::MemoryDisk;

    use super::*;

    #[test]
    fn long_documents_that_lie_side_by_side_make_no_long_slice() {
        const SLICE_ROWS: u32 = 64;
        let schema = Schema { dimensions: Some(1), ..Schema::default() };
        let disk = Arc::new(MemoryDisk::default());
        let shard = ShardStore::open(disk, "shard", schema.clone(), Settings::small()).unwrap();
        let passages_of = |id: &str| if id < "020" { 50 } else { 1 };
        let upsert = |id: String| {
            let passages = vec![Passage { start: 0, end: 0, vector: vec![1.0] }; passages_of(&id)];
            Change::Upsert(Document { id: id.into(), passages, ..Document::default() })
        };
        let changes = Vec::from_iter((0..1000).map(|number| upsert(format!("{number:03}"))));
        shard.apply(Snapshot(1), prepare(&schema, &changes)).unwrap();
        let shards = Shards::new(vec![shard.view(Snapshot(1))]);
        let segments = shards.segments().unwrap();
        let all = segments.iter().map(|it| Passing { documents: it.visible().clone(), unconfirmed: None });
        let (ranking, (statistics, filter, after, count)) = (Ranking::Vector(vec![1.0]), Default::default());
        let query = ShardQuery { ranking, statistics, filter, after, limit: 1, count };
        let settings = super::Settings { slice_rows: SLICE_ROWS, ..super::Settings::small() };
        let plan = Plan::new(&shards, &query, &settings, all.collect(), |_| false).unwrap();
        assert_eq!(plan.documents, 1000);
        for Slice { segment, passing, .. } in &plan.slices {
            let rows: usize = passing.iter().map(|it| passages_of(segments[*segment as usize].id(it))).sum();
            assert!(rows < 2 * SLICE_ROWS as usize, "a slice has {rows} passages");
        }
    }
}
