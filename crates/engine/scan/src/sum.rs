//! Scans a slice by the weighted sum of its text and vector scores.
//!
//! Every document's vector is bounded. A window's best bound then says how much text a document
//! needs there, and the postings skip those that cannot have it. The sum never falls as either
//! side rises, since the weights are positive and rounding is monotone, so bounds carry through it.
//!
//! A sweep by prefixes needs a threshold for the vector score, which depends on a text score that is not known yet. So it
//! assumes an *ordinary* text score, one that few documents exceed. All that it shows of the rows that it
//! drops is that they lie below that threshold. Those of them whose text turns out to be better are swept again.

use std::ops::Range;

use tideline_model::{Score, score};
use tideline_postings::{Scored, Scorer, least_units};
use tideline_vectors::{Request, UpperBounds};

use crate::shortlist::{Shortlist, nth_highest};
use crate::sweep::SweepQuery;

/// A window with more would have a higher best bound, and so skip less.
const WINDOW_DOCUMENTS: u32 = 4096;
/// The ordinary text score is raised if more than one document in so many must be swept again.
const DOCUMENTS_PER_SECOND_SWEEP: u32 = 128;

/// What a sweep has shown of the vector scores of a slice.
pub enum VectorBounds {
    /// By ordinal from the slice's first. Minus infinity where there is no wanted vector, and past the end.
    All(Vec<f32>),
    /// Some ordinals with their bounds. Any other vector scores `dropped` at most, which is not negative.
    Some { shown: Vec<(u32, f32)>, dropped: f32 },
}

impl VectorBounds {
    /// For a sweep that is about to begin, when a sum must reach `threshold`.
    pub fn new(query: &SweepQuery, threshold: f32) -> Self {
        let needed =
            query.block.is_pruned().then(|| vector_needed(query, query.job.ordinary_text(), threshold));
        match needed.flatten() {
            Some(needed) => Self::Some { shown: Vec::new(), dropped: needed.next_down() },
            None => Self::All(Vec::with_capacity(query.slice.passing.bounds().len())),
        }
    }

    /// The sweep may leave out a vector that scores below this.
    pub fn threshold(&self) -> f32 {
        match self {
            Self::All(_) => f32::NEG_INFINITY,
            Self::Some { dropped, .. } => dropped.next_up(),
        }
    }

    pub fn take(&mut self, uppers: &UpperBounds, query: &SweepQuery) {
        let threshold = self.threshold();
        match self {
            Self::All(all) => uppers.copy_to(all, query.slice.passing.bounds().start - query.base),
            Self::Some { shown, .. } => {
                uppers.reaching(threshold, |row, upper| shown.push((query.base + row, upper)))
            }
        }
    }
}

pub fn scan(mut scorer: Scorer, bounds: VectorBounds, query: &SweepQuery, shortlist: &mut Shortlist) {
    let Range { start: first, end } = query.slice.passing.bounds();
    let length = (end - first).div_ceil(query.slice.documents.div_ceil(WINDOW_DOCUMENTS));
    let windows = (first..end).step_by(length as usize).map(|start| start..end.min(start + length));
    match bounds {
        VectorBounds::All(mut uppers) => {
            uppers.resize((end - first) as usize, f32::NEG_INFINITY);
            for (window, uppers) in windows.zip(uppers.chunks(length as usize)) {
                scan_all(&mut scorer, window, uppers, query, shortlist);
            }
        }
        VectorBounds::Some { mut shown, dropped } => {
            shown.sort_unstable_by_key(|&(ordinal, _)| ordinal);
            let mut undecided = Vec::new();
            for window in windows {
                let [start, end] =
                    [window.start, window.end].map(|edge| shown.partition_point(|it| it.0 < edge));
                undecided.extend(scan_some(
                    &mut scorer,
                    window,
                    &shown[start..end],
                    dropped,
                    query,
                    shortlist,
                ));
            }
            sweep_again(undecided, query, shortlist);
        }
    }
}

/// `uppers` are by ordinal from the window's first.
fn scan_all(
    scorer: &mut Scorer,
    window: Range<u32>,
    uppers: &[f32],
    query: &SweepQuery,
    shortlist: &mut Shortlist,
) {
    let threshold = shortlist.threshold();
    let ceiling = query.isa.vectorize(
        #[inline(always)]
        || highest_or_zero(uppers),
    );
    let needed = text_needed(query, ceiling, threshold);
    let texts = scorer.reaching(&query.slice.passing, window.clone(), least_units(needed));
    let mut consider = |ordinal: u32, text| {
        let upper = uppers[(ordinal - window.start) as usize];
        query.consider(ordinal, text, if upper > f32::NEG_INFINITY { upper } else { 0.0 }, shortlist);
    };
    texts.iter().for_each(|&Scored { ordinal, units }| consider(ordinal, score::text(units)));
    // A document that the scorer leaves out falls short, unless no text is needed: then it has none.
    if needed == Score::ZERO {
        let mut texts = texts.iter().peekable();
        query.isa.reaching(
            uppers,
            vector_needed(query, Score::ZERO, threshold).unwrap_or(f32::MIN),
            |place| {
                let ordinal = window.start + place as u32;
                while texts.next_if(|text| text.ordinal < ordinal).is_some() {}
                if texts.peek().is_none_or(|text| text.ordinal != ordinal) {
                    consider(ordinal, Score::ZERO);
                }
            },
        );
    }
}

/// Returns the documents that the sweep dropped and whose text may still save them, each with its text score.
fn scan_some(
    scorer: &mut Scorer,
    window: Range<u32>,
    shown: &[(u32, f32)],
    dropped: f32,
    query: &SweepQuery,
    shortlist: &mut Shortlist,
) -> Vec<(u32, Score)> {
    let ceiling = shown.iter().map(|&(_, upper)| upper).fold(dropped, f32::max);
    let needed = text_needed(query, ceiling, shortlist.threshold());
    let texts = scorer.reaching(&query.slice.passing, window, least_units(needed));
    for &(ordinal, upper) in shown {
        // As above, one that the scorer leaves out falls short or has no text.
        match texts.binary_search_by_key(&ordinal, |text| text.ordinal) {
            Ok(place) => query.consider(ordinal, score::text(texts[place].units), upper, shortlist),
            Err(_) if needed == Score::ZERO => query.consider(ordinal, Score::ZERO, upper, shortlist),
            Err(_) => {}
        }
    }
    let saving = least_units(text_needed(query, dropped, shortlist.threshold()));
    let mut undecided = Vec::new();
    for &Scored { ordinal, units } in texts.iter().filter(|text| text.units >= saving) {
        if !query.block.has_vector(ordinal - query.base) {
            query.consider(ordinal, score::text(units), 0.0, shortlist);
        } else if shown.binary_search_by_key(&ordinal, |it| it.0).is_err() {
            undecided.push((ordinal, score::text(units)));
        }
    }
    undecided
}

/// For the documents, each with its text score, that the first sweep dropped too early. They ascend.
fn sweep_again(undecided: Vec<(u32, Score)>, query: &SweepQuery, shortlist: &mut Shortlist) {
    let Some(best_text) = undecided.iter().map(|&(_, text)| text).max() else { return };
    let allowed = (query.slice.documents / DOCUMENTS_PER_SECOND_SWEEP) as usize;
    if undecided.len() > allowed.max(1) {
        let mut texts: Vec<f32> = undecided.iter().map(|(_, text)| text.value()).collect();
        query.job.raise_ordinary_text(Score::new(nth_highest(&mut texts, allowed.max(1))));
    }
    let mut wanted = vec![0; query.wanted.len()];
    for row in undecided.iter().map(|(ordinal, _)| ordinal - query.base) {
        wanted[row as usize / 64] |= 1 << (row % 64);
    }
    let threshold = vector_needed(query, best_text, shortlist.threshold()).unwrap_or(f32::NEG_INFINITY);
    query.block.sweep(
        query.isa,
        &[Request { coded: &query.coded, wanted: &wanted, threshold }],
        |_, uppers| {
            uppers.reaching(threshold, |row, upper| {
                let (ordinal, text) = undecided[undecided.partition_point(|it| it.0 < query.base + row)];
                query.consider(ordinal, text, upper, shortlist);
            });
            threshold
        },
    );
}

/// The lowest text score whose sum with `vector` reaches `threshold`.
fn text_needed(query: &SweepQuery, vector: f32, threshold: f32) -> Score {
    least_enough(|text| query.job.blend(text, vector).value() >= threshold)
}

/// The lowest vector score whose sum with `text` reaches `threshold`. `None` if 0 would do.
fn vector_needed(query: &SweepQuery, text: Score, threshold: f32) -> Option<f32> {
    let is_enough = |vector: Score| query.job.blend(text, vector.value()).value() >= threshold;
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
        for threshold in [0.0, 0f32.next_up(), 0.3, 7.0, f32::MAX].map(Score::new) {
            assert_eq!(least_enough(|score| score >= threshold), threshold);
        }
    }
}
