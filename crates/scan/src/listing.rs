//! Scans a slice for a search with neither text nor vector: every score is 0, so ids decide.

use tideline_index::SegmentView;
use tideline_model::Score;

use crate::collector::Collector;
use crate::plan::Slice;

/// Below one passing document in this many, offering them all beats walking the ids.
const SPARSE: u32 = 16;

/// Returns the number of matches.
pub fn scan(segment: &SegmentView, slice: &Slice, collector: &mut Collector) -> u64 {
    if slice.documents < segment.rows() / SPARSE {
        slice.passing.iter().for_each(|ordinal| collector.offer(ordinal, Score::ZERO));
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
