//! Scans a slice by its text.

use tideline_model::{Result, score};
use tideline_postings::{Scorer, least_units};

use super::collector::Collector;
use crate::plan::Slice;

pub fn scan(mut scorer: Scorer, slice: &Slice, collector: &mut Collector) -> Result<()> {
    let mut rest = slice.passing.bounds();
    while !rest.is_empty() {
        let threshold = least_units(collector.least_score());
        let length = scorer.good_window(threshold, slice.share_passing());
        let window = rest.start..rest.end.min(rest.start.saturating_add(length));
        rest.start = window.end;
        let scored = scorer.reaching_in_any_order(&slice.passing, window, threshold);
        collector.offer_all(scored.iter().map(|found| (found.ordinal, score::text(found.units))));
        collector.refresh()?;
    }
    Ok(())
}
