//! Cuts a search into slices that can be scanned in any order, on any thread.

use tideline_index::{SegmentView, View};
use tideline_model::{Error, Ranking, Result, ShardQuery, Sort};
use tideline_postings::DocSet;

use crate::filtering::Passing;
use crate::shards::Shards;

/// Text is mostly skipped, so a slice of it can be longer for the same time.
pub const TEXT_SLICE_FACTOR: u32 = 8;
/// 2^32 over the golden ratio. Its multiples fill a circle as evenly as any can.
const GOLDEN_STEP: u32 = 0x9e37_79b9;

pub struct Plan {
    /// In the order of their positions.
    pub slices: Vec<Slice>,
    /// The number of documents in all slices.
    pub documents: u64,
}

/// Neighbouring documents of one segment. If vectors are scanned, they are in one block of codes.
#[derive(Clone)]
pub struct Slice {
    pub segment: u32,
    /// The documents that the snapshot holds and the filter passes. Never empty.
    pub passing: DocSet,
    pub documents: u32,
    pub position: ScanPosition,
}

impl Slice {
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
}

impl ScanPosition {
    /// The step is odd, so no two slices of a segment have one angle.
    fn new(segment: &SegmentView, number: u32) -> Self {
        let angle =
            segment.rows().wrapping_mul(segment.rows()).wrapping_add(number).wrapping_mul(GOLDEN_STEP);
        Self { angle, segment_identity: segment.identity() }
    }
}

impl Plan {
    /// `passing` has an entry for each segment.
    pub fn new(shards: &Shards, query: &ShardQuery, slice_rows: u32, passing: Vec<Passing>) -> Result<Self> {
        shards.views.iter().try_for_each(|view| check_shape(view, query))?;
        let is_confirmed = passing.iter().all(|it| it.unconfirmed.is_none());
        let span = match query.ranking {
            Ranking::Vector(_) | Ranking::Sum { .. } | Ranking::Sorted(Sort::Sample(_)) => slice_rows,
            Ranking::Sorted(Sort::By { .. }) => u32::MAX,
            Ranking::Listing if is_confirmed => u32::MAX,
            Ranking::Listing | Ranking::Text(_) => slice_rows * TEXT_SLICE_FACTOR,
        };
        let mut slices = Vec::new();
        for ((segment, reader), passing) in (0..).zip(shards.segments()?.iter()).zip(passing) {
            // A slice has about as many vectors whether or not they are passages.
            let codes =
                reader.codes().filter(|_| matches!(query.ranking, Ranking::Vector(_) | Ranking::Sum { .. }));
            let span = codes.map_or(span, |codes| (span >> codes.entries_per_document().ilog2()).max(1));
            slices.extend(passing.documents.cut(span).map(|passing| {
                let position = ScanPosition::new(reader, passing.bounds().start / span);
                Slice { segment, documents: passing.len(), passing, position }
            }));
        }
        // Ties are not broken by the segment's identity, since that is an address and the simulation must replay.
        slices.sort_by_key(|slice| slice.position.angle);
        let documents = slices.iter().map(|slice| u64::from(slice.documents)).sum();
        Ok(Self { slices, documents })
    }
}

/// The query came over the network, so a mismatch is an error and not a panic.
fn check_shape(view: &View, query: &ShardQuery) -> Result<()> {
    if query.ranking.text().is_some_and(|text| text.terms.len() != query.statistics.holding.len()) {
        return Err(Error::invalid("the statistics are not of this query's terms"));
    }
    view.schema().check_ranking(&query.ranking)
}
