//! Scans a slice by its text.

use std::ops::Range;

use tideline_model::{Result, score};
use tideline_postings::{Scorer, WINDOW, least_units};

use crate::collector::Collector;
use crate::plan::Slice;

pub fn scan(mut scorer: Scorer, slice: &Slice, collector: &mut Collector) -> Result<()> {
    for window in windows(slice) {
        for found in scorer.reaching(&slice.passing, window, least_units(collector.least_score())) {
            collector.offer(found.ordinal, score::text(found.units));
        }
        collector.refresh()?;
    }
    Ok(())
}

pub fn windows(slice: &Slice) -> impl Iterator<Item = Range<u32>> + use<> {
    let bounds = slice.passing.bounds();
    bounds
        .clone()
        .step_by(WINDOW as usize)
        .map(move |start| start..start.saturating_add(WINDOW).min(bounds.end))
}
