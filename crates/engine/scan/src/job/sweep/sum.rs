//! Scans a slice by the weighted sum of its text and vector scores.
//!
//! The sum never falls as either side rises, since the weights are positive and rounding is monotone. So
//! bounds on the two sides give bounds on the sum.
//!
//! With whole codes, the sweep bounds every document's vector. The best bound in a window of documents then
//! says how much text a document needs there, and the postings skip those that cannot have it.
//!
//! A sweep by prefixes needs a threshold for the vector score, which depends on a text score that is not known
//! yet. So it assumes an *ordinary* text score, one that few documents exceed. The few documents that it
//! keeps have their text looked up. Of the others we know only that they lie below that threshold, so any
//! whose text turns out to be better than ordinary are swept again.

use std::ops::Range;

use tideline_model::{Score, score};
use tideline_postings::{DocSet, Scored, Scorer, least_units};
use tideline_vectors::{Request, UpperBounds};

use super::SweepQuery;
use crate::shortlist::{Shortlist, nth_highest};

/// A window with more documents would have a higher best bound, and so skip less.
const WINDOW_DOCUMENTS: u32 = 4096;
/// The ordinary text score is raised if more than one document in so many must be swept again.
const DOCUMENTS_PER_SECOND_SWEEP: u32 = 512;

/// What a sweep has shown of the vector scores of a slice.
pub enum VectorBounds {
    /// By ordinal from the slice's first. Minus infinity where there is no wanted vector, and past the end.
    All(Vec<f32>),
    /// Some ordinals with their bounds. Any other vector scores `dropped` at most, which is not negative.
    Some { kept: Vec<(u32, f32)>, dropped: f32 },
}

impl VectorBounds {
    /// Empty bounds for a sweep that is about to begin, in which a sum must reach `threshold`.
    pub fn new(query: &SweepQuery, threshold: f32) -> Self {
        let needed =
            query.block.is_pruned().then(|| vector_needed(query, query.job.ordinary_text(), threshold));
        match needed.flatten() {
            Some(needed) => Self::Some { kept: Vec::new(), dropped: needed.next_down() },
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
            Self::Some { kept, .. } => {
                uppers.reaching(threshold, |row, upper| kept.push((query.base + row, upper)))
            }
        }
    }
}

/// Scores the text of a slice whose vectors have been swept, and shortlists the documents that may win.
pub fn scan(mut scorer: Scorer, bounds: VectorBounds, query: &SweepQuery, shortlist: &mut Shortlist) {
    match bounds {
        VectorBounds::All(mut uppers) => {
            let Range { start: first, end } = query.slice.passing.bounds();
            let length = (end - first).div_ceil(query.slice.documents.div_ceil(WINDOW_DOCUMENTS));
            let windows = (first..end).step_by(length as usize).map(|start| start..end.min(start + length));
            uppers.resize((end - first) as usize, f32::NEG_INFINITY);
            for (window, uppers) in windows.zip(uppers.chunks(length as usize)) {
                scan_window(&mut scorer, window, uppers, query, shortlist);
            }
        }
        VectorBounds::Some { mut kept, dropped } => {
            kept.sort_unstable_by_key(|&(ordinal, _)| ordinal);
            scan_kept(&mut scorer, &kept, query, shortlist);
            let undecided = scan_dropped(&mut scorer, &kept, dropped, query, shortlist);
            sweep_again(undecided, query, shortlist);
        }
    }
}

/// `uppers` are by ordinal from the window's first.
fn scan_window(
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

/// Looks up the text of the few documents that the sweep kept. They ascend.
///
/// They need less text than the others, or none. Scoring the whole slice down to their need would read
/// most of its postings, also those of stop words.
fn scan_kept(scorer: &mut Scorer, kept: &[(u32, f32)], query: &SweepQuery, shortlist: &mut Shortlist) {
    let Some(ceiling) = kept.iter().map(|&(_, upper)| upper).reduce(f32::max) else { return };
    let needed = text_needed(query, ceiling, shortlist.threshold());
    let documents: DocSet = kept.iter().map(|&(ordinal, _)| ordinal).collect();
    let texts = scorer.reaching(&documents, documents.bounds(), least_units(needed));
    for &(ordinal, upper) in kept {
        // A document that the scorer leaves out falls short, unless no text is needed: then it has none.
        match texts.binary_search_by_key(&ordinal, |text| text.ordinal) {
            Ok(place) => query.consider(ordinal, score::text(texts[place].units), upper, shortlist),
            Err(_) if needed == Score::ZERO => query.consider(ordinal, Score::ZERO, upper, shortlist),
            Err(_) => {}
        }
    }
}

/// Returns the documents that the sweep dropped and whose text may still save them, each with its text score.
fn scan_dropped(
    scorer: &mut Scorer,
    kept: &[(u32, f32)],
    dropped: f32,
    query: &SweepQuery,
    shortlist: &mut Shortlist,
) -> Vec<(u32, Score)> {
    let needed = least_units(text_needed(query, dropped, shortlist.threshold()));
    let passing = &query.slice.passing;
    let mut undecided = Vec::new();
    for &Scored { ordinal, units } in scorer.reaching(passing, passing.bounds(), needed) {
        if !query.block.has_vector(ordinal - query.base) {
            query.consider(ordinal, score::text(units), 0.0, shortlist);
        } else if kept.binary_search_by_key(&ordinal, |it| it.0).is_err() {
            undecided.push((ordinal, score::text(units)));
        }
    }
    undecided
}

/// Sweeps the documents that the first sweep dropped too early. They ascend, and each has its text score.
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
    let mut low = 0;
    let mut high = f32::MAX.to_bits();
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
