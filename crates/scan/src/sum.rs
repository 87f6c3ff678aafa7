//! Scans a slice by the weighted sum of its text and vector scores.
//!
//! Every document's vector is bounded. A window's best bound then says how much text a document
//! needs there, and the postings skip those that cannot have it. The sum never falls as either
//! side rises, since the weights are positive and rounding is monotone, so bounds carry through it.
//!
//! A sweep by prefixes needs a least vector score, which depends on a text score that is not known yet. So it
//! assumes an *ordinary* text score, one that few documents exceed. All that it shows of the rows that it
//! drops is that they lie below that least. Those of them whose text turns out to be better are swept again.

use std::ops::Range;

use tideline_model::{Score, score};
use tideline_postings::{Scored, Scorer, least_units};
use tideline_vectors::{Request, Uppers};

use crate::shortlist::{Shortlist, nth_highest};
use crate::sweep::Rider;

/// A window with more would have a higher best bound, and so skip less.
const WINDOW_DOCUMENTS: u32 = 4096;
/// The ordinary text score is raised if more than one document in so many must be swept again.
const DOCUMENTS_PER_SECOND_SWEEP: u32 = 128;

/// What a sweep has shown of the vector scores of a slice.
pub struct VectorBounds {
    /// By ordinal from the slice's first. Minus infinity where there is no wanted vector, and past the end.
    uppers: Vec<f32>,
    /// The bound of every row that the sweep drops, if it drops any. Those that it shows have higher ones.
    dropped: Option<f32>,
}

impl VectorBounds {
    /// For a sweep that is about to begin, when a sum must reach `least`.
    pub fn new(rider: &Rider, least: f32) -> Self {
        let ordinals = rider.slice.passing.bounds();
        let needed = rider.block.is_pruned().then(|| vector_needed(rider, rider.job.ordinary_text(), least));
        let Some(needed) = needed.flatten() else {
            return Self { uppers: Vec::with_capacity(ordinals.len()), dropped: None };
        };
        let dropped = needed.next_down();
        let mut uppers = vec![dropped; ordinals.len()];
        let rows = ordinals.start - rider.base..ordinals.end - rider.base;
        for (first, &word) in (0..).step_by(64).zip(&rider.wanted).skip(rows.start as usize / 64) {
            let mut unwanted = !word;
            while unwanted != 0 {
                let row = first + unwanted.trailing_zeros();
                if rows.contains(&row) {
                    uppers[(row - rows.start) as usize] = f32::NEG_INFINITY;
                }
                unwanted &= unwanted - 1;
            }
        }
        Self { uppers, dropped: Some(dropped) }
    }

    /// The sweep may leave out a vector that scores below this.
    pub fn least(&self) -> f32 {
        self.dropped.map_or(f32::NEG_INFINITY, f32::next_up)
    }

    pub fn take(&mut self, uppers: &Uppers, rider: &Rider) {
        uppers.copy_to(&mut self.uppers, rider.slice.passing.bounds().start - rider.base);
    }
}

pub fn scan(mut scorer: Scorer, bounds: VectorBounds, rider: &Rider, shortlist: &mut Shortlist) {
    let VectorBounds { mut uppers, dropped } = bounds;
    let Range { start: first, end } = rider.slice.passing.bounds();
    uppers.resize((end - first) as usize, f32::NEG_INFINITY);
    let mut undecided = Vec::new();
    let length = (end - first).div_ceil(rider.slice.documents.div_ceil(WINDOW_DOCUMENTS));
    for window in (first..end).step_by(length as usize).map(|start| start..end.min(start + length)) {
        let least = Score::new(shortlist.least());
        let in_window = &uppers[(window.start - first) as usize..][..window.len()];
        scan_window(&mut scorer, window, in_window, least, rider, |ordinal, text| {
            match uppers[(ordinal - first) as usize] {
                f32::NEG_INFINITY => rider.consider(ordinal, text, 0.0, shortlist),
                upper if Some(upper) != dropped => rider.consider(ordinal, text, upper, shortlist),
                upper if rider.job.blend(text, upper) >= least => undecided.push((ordinal, text)),
                _ => {}
            }
        });
    }
    sweep_again(undecided, rider, shortlist);
}

/// Calls `visit` with each document whose sum may reach `least`, and its text score.
#[inline]
fn scan_window(
    scorer: &mut Scorer,
    window: Range<u32>,
    uppers: &[f32],
    least: Score,
    rider: &Rider,
    mut visit: impl FnMut(u32, Score),
) {
    let ceiling = rider.isa.vectorize(
        #[inline(always)]
        || highest_or_zero(uppers),
    );
    let needed = least_enough(|text| rider.job.blend(text, ceiling) >= least);
    let texts = scorer.reaching(&rider.slice.passing, window.clone(), least_units(needed));
    texts.iter().for_each(|&Scored { ordinal, units }| visit(ordinal, score::text(units)));
    // A document that the scorer leaves out falls short, unless no text is needed: then it has none.
    if needed == Score::ZERO {
        let enough = vector_needed(rider, Score::ZERO, least.value()).unwrap_or(f32::MIN);
        let mut texts = texts.iter().peekable();
        rider.isa.reaching(uppers, enough, |place| {
            let ordinal = window.start + place as u32;
            while texts.next_if(|text| text.ordinal < ordinal).is_some() {}
            if texts.peek().is_none_or(|text| text.ordinal != ordinal) {
                visit(ordinal, Score::ZERO);
            }
        });
    }
}

/// For the documents, each with its text score, that the first sweep dropped too early.
fn sweep_again(mut undecided: Vec<(u32, Score)>, rider: &Rider, shortlist: &mut Shortlist) {
    let Some(best_text) = undecided.iter().map(|&(_, text)| text).max() else { return };
    let allowed = (rider.slice.documents / DOCUMENTS_PER_SECOND_SWEEP) as usize;
    if undecided.len() > allowed.max(1) {
        let mut texts: Vec<f32> = undecided.iter().map(|(_, text)| text.value()).collect();
        rider.job.raise_ordinary_text(Score::new(nth_highest(&mut texts, allowed.max(1))));
    }
    undecided.sort_unstable();
    let mut wanted = vec![0; rider.wanted.len()];
    for row in undecided.iter().map(|(ordinal, _)| ordinal - rider.base) {
        wanted[row as usize / 64] |= 1 << (row % 64);
    }
    let least = vector_needed(rider, best_text, shortlist.least()).unwrap_or(f32::NEG_INFINITY);
    rider.block.sweep(rider.isa, &[Request { probe: &rider.probe, wanted: &wanted, least }], |_, uppers| {
        uppers.reaching(least, |row, upper| {
            let (ordinal, text) = undecided[undecided.partition_point(|it| it.0 < rider.base + row)];
            rider.consider(ordinal, text, upper, shortlist);
        });
        least
    });
}

/// The lowest vector score whose sum with `text` reaches `least`. `None` if 0 would do.
fn vector_needed(rider: &Rider, text: Score, least: f32) -> Option<f32> {
    let is_enough = |vector: Score| rider.job.blend(text, vector.value()).value() >= least;
    (!is_enough(Score::ZERO)).then(|| least_enough(is_enough).value())
}

/// 0 is the vector score of a document that has none. Values from 0 up order as their bits do.
#[inline(always)]
fn highest_or_zero(values: &[f32]) -> f32 {
    f32::from_bits(values.iter().fold(0, |highest, value| highest.max(value.to_bits() as i32)) as u32)
}

/// The lowest score from 0 up that is enough.
fn least_enough(is_enough: impl Fn(Score) -> bool) -> Score {
    let score = |bits| Score::new(f32::from_bits(bits));
    let (mut low, mut high) = (0, f32::MAX.to_bits());
    while low < high {
        let middle = low.midpoint(high);
        if is_enough(score(middle)) { high = middle } else { low = middle + 1 }
    }
    score(low)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_that_is_enough_is_found_to_the_bit() {
        for least in [0.0, 0f32.next_up(), 0.3, 7.0, f32::MAX].map(Score::new) {
            assert_eq!(least_enough(|score| score >= least), least);
        }
    }
}
