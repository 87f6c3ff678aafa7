//! Scans a slice by the weighted sum of its text and vector scores.
//!
//! Every document's vector is bounded. A window's best bound then says how much text a document
//! needs there, and the postings skip those that cannot have it. The sum never falls as either
//! side rises, since the weights are positive and rounding is monotone, so bounds carry through it.

use std::cmp::Reverse;

use tideline_model::{Result, Score, Weights, score};
use tideline_postings::{Scorer, least_units};
use tideline_vectors::Bound;

use crate::collector::Collector;
use crate::plan::Slice;
use crate::text::windows;
use crate::vector::{Survivor, Vectors};

pub fn scan(
    mut scorer: Scorer,
    vectors: &Vectors,
    weights: Weights,
    slice: &Slice,
    collector: &mut Collector,
) -> Result<()> {
    let blend = |text, vector| score::sum(weights, text, vector);
    let (least, with_vector) = (collector.least_score(), vectors.matching(slice));
    let mut survivors = Vec::new();
    for window in windows(slice) {
        let ordinals: Vec<u32> = with_vector.within(window.clone()).iter().collect();
        let uppers = vectors.bounds(Bound::Upper, ordinals.iter().copied());
        // From 0, which is the vector score of a document that has none.
        let ceiling = Score::new(uppers.iter().copied().fold(0.0, f32::max));
        let needed = least_text(|text| blend(text, ceiling) >= least);
        let mut consider = |ordinal, text, vector| {
            let upper = blend(text, Score::new(vector));
            if upper >= least {
                survivors.push(Survivor { upper, ordinal: Reverse(ordinal), text });
            }
        };
        // A document that the scorer leaves out falls short, unless no text is needed: then it has none.
        let mut texts = scorer.reaching(&slice.passing, window, least_units(needed)).iter().peekable();
        for (&ordinal, &upper) in ordinals.iter().zip(&uppers) {
            while let Some(text) = texts.next_if(|text| text.ordinal < ordinal) {
                consider(text.ordinal, score::text(text.units), 0.0);
            }
            match texts.next_if(|text| text.ordinal == ordinal) {
                Some(text) => consider(ordinal, score::text(text.units), upper),
                None if needed == Score::ZERO => consider(ordinal, Score::ZERO, upper),
                None => {}
            }
        }
        texts.for_each(|text| consider(text.ordinal, score::text(text.units), 0.0));
    }
    vectors.rescore(survivors, blend, collector)
}

/// The lowest text score that is enough. Scores from 0 up order as their bits do.
fn least_text(is_enough: impl Fn(Score) -> bool) -> Score {
    let score = |bits| Score::new(f32::from_bits(bits));
    let (mut low, mut high) = (0, f32::MAX.to_bits());
    while low < high {
        let middle = low.midpoint(high);
        if is_enough(score(middle)) { high = middle } else { low = middle + 1 }
    }
    score(low)
}
