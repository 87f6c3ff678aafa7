//! Scans a slice for a search with neither text nor vector: every score is 0, so ids decide.

use std::ops::Range;

use tideline_index::SegmentView;
use tideline_model::Score;

use super::collector::Collector;
use crate::plan::Slice;

/// Below one passing document in this many, going by ordinal beats walking the ids.
const SPARSE: u32 = 16;

/// Returns the number of matches.
pub fn scan(segment: &SegmentView, slice: &Slice, collector: &mut Collector) -> u64 {
    if slice.documents < segment.rows() / SPARSE {
        let mut from = 0;
        while let Some(ordinal) = next_wanted(segment, slice, from, collector) {
            collector.offer(ordinal, Score::ZERO);
            from = ordinal + 1;
        }
    } else {
        let last_id = collector.last_listed_id();
        for ordinal in segment.by_id(last_id).filter(|&ordinal| slice.passing.contains(ordinal)) {
            if !collector.admits(ordinal, Score::ZERO) {
                break;
            }
            collector.offer(ordinal, Score::ZERO);
        }
    }
    slice.documents.into()
}

/// The slice's first document from an ordinal on that is neither below the cutoff nor on an earlier page.
///
/// Ids ascend within each value of `cluster_by`, so one that is unwanted says the same of many others.
pub fn next_wanted(
    segment: &SegmentView,
    slice: &Slice,
    mut from: u32,
    collector: &Collector,
) -> Option<u32> {
    loop {
        let ordinal = slice.passing.next_from(from)?;
        if collector.wants(ordinal, Score::ZERO) {
            return Some(ordinal);
        }
        let end = segment.end_of_ascending_ids(ordinal);
        from = match collector.admits(ordinal, Score::ZERO) {
            true => first_above(segment, ordinal + 1..end, collector.last_listed_id()),
            false => end,
        };
    }
}

/// The first of the ordinals, whose ids ascend, with an id above `id`, or else their end.
fn first_above(segment: &SegmentView, mut ordinals: Range<u32>, id: &str) -> u32 {
    while !ordinals.is_empty() {
        let middle = ordinals.start.midpoint(ordinals.end);
        if segment.id(middle) <= id { ordinals.start = middle + 1 } else { ordinals.end = middle }
    }
    ordinals.end
}
