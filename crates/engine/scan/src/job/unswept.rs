//! Scores a slice of a vector search from its full vectors, if the codes could spare too few of those reads.
//!
//! That is so for a deep search of a small matter, which needs nearly every score, and for the few documents that a
//! small segment has of a matter, which cost less to read than the query costs to code. No bound is involved.

use tideline_model::{Ranking, Result, Score};
use tideline_vectors::Contenders;

use super::Job;
use crate::plan::Slice;
use crate::shortlist::{Shortlist, Survivor};
use crate::top::reaches;

/// A sweep, and the reads that follow it, cost as much as reading so many rows for each hit and so many more.
const ROWS_PER_HIT: f64 = 1.75;
const ROWS_PER_SWEEP: f64 = 8.0;
/// So does rotating the query, once for all slices with a basis.
const ROWS_PER_ROTATION: f64 = 96.0;

impl Job {
    /// Whether the slice is better scored without a sweep, in a plan of so many `documents`.
    pub(super) fn skips_sweep(&self, slice: &Slice, documents: u64) -> bool {
        let codes = self.segments()[slice.segment as usize].codes();
        let Some(codes) = codes.filter(|_| matches!(self.query.ranking, Ranking::Vector(_))) else {
            return false;
        };
        let rows = codes.entries_of(slice.passing.bounds()).len() as f64 * slice.share_passing();
        let share = f64::from(slice.documents) / documents as f64;
        let hits = share * u64::from(self.query.limit).min(documents) as f64;
        let fixed = ROWS_PER_SWEEP + codes.basis().map_or(0.0, |_| share * ROWS_PER_ROTATION);
        // Reading more rows than that would make too long a turn.
        rows <= (ROWS_PER_HIT * hits + fixed).min(self.settings.most_unswept_rows.into())
    }

    /// Returns false, and has scanned nothing, if some of the vectors are not cached.
    pub(super) fn score_unswept(&self, slice: &Slice) -> Result<bool> {
        let segment = &self.segments()[slice.segment as usize];
        let codes = segment.codes().expect("the plan checked the dimensions");
        let block = codes.block_around(slice.passing.bounds());
        let has_vector = |&it: &u32| block.has_vector(it - block.base());
        let ordinals = Vec::from_iter(slice.passing.iter().filter(has_vector));
        let dots = segment.begin_dots(self.settings.isa, self.vector(), &ordinals, &Contenders::default())?;
        if !dots.are_complete() {
            return Ok(false);
        }
        let mut list = Shortlist::new(self.query.limit, f32::NEG_INFINITY);
        for (&ordinal, dot) in ordinals.iter().zip(dots.values()) {
            let score = Score::new(dot as f32);
            let id = || self.segments().id(slice.segment, ordinal);
            let is_paged_past = self.query.after.as_ref().is_some_and(|it| reaches(it, score, id));
            if !is_paged_past && score.value() >= list.threshold() {
                let (lower, upper) = (score.value(), score.value());
                list.push(Survivor { lower, upper, text: Score::ZERO, segment: slice.segment, ordinal });
            }
        }
        self.shortlist(slice, if self.query.count { ordinals.len() as u64 } else { 0 }, list).map(|_| true)
    }
}
