//! Scans a slice by the weighted sum of its text and vector scores.
//!
//! Every document's vector is bounded. A window's best bound then says how much text a document
//! needs there, and the postings skip those that cannot have it. The sum never falls as either
//! side rises, since the weights are positive and rounding is monotone, so bounds carry through it.

use std::ops::Range;

use tideline_model::{Score, Weights, score};
use tideline_postings::{Scored, Scorer, least_units};

use crate::shortlist::Shortlist;
use crate::sweep::Rider;

/// A window with more would have a higher best bound, and so skip less.
const WINDOW_DOCUMENTS: u32 = 4096;

/// `uppers` are by ordinal from the slice's first, and minus infinity where no vector was bounded.
pub fn scan(mut scorer: Scorer, weights: Weights, uppers: &[f32], rider: &Rider, shortlist: &mut Shortlist) {
    let (slice, isa) = (rider.slice, rider.isa);
    let Range { start: first, end } = slice.passing.bounds();
    let blend = |text, vector| score::sum(weights, text, vector);
    let length = (end - first).div_ceil(slice.documents.div_ceil(WINDOW_DOCUMENTS));
    for window in (first..end).step_by(length as usize).map(|start| start..end.min(start + length)) {
        let least = Score::new(shortlist.least());
        let uppers = &uppers[(window.start - first) as usize..][..window.len()];
        let ceiling = Score::new(isa.vectorize(
            #[inline(always)]
            || highest_or_zero(uppers),
        ));
        let needed = least_enough(|text| blend(text, ceiling) >= least);
        let texts = scorer.reaching(&slice.passing, window.clone(), least_units(needed));
        let mut consider = |ordinal: u32, text| {
            let upper = uppers[(ordinal - window.start) as usize];
            rider.consider(ordinal, text, if upper > f32::NEG_INFINITY { upper } else { 0.0 }, shortlist);
        };
        texts.iter().for_each(|&Scored { ordinal, units }| consider(ordinal, score::text(units)));
        // A document that the scorer leaves out falls short, unless no text is needed: then it has none.
        if needed == Score::ZERO {
            let is_enough = |vector| blend(Score::ZERO, vector) >= least;
            let enough = if is_enough(Score::ZERO) { f32::MIN } else { least_enough(is_enough).value() };
            let mut texts = texts.iter().peekable();
            isa.reaching(uppers, enough, |place| {
                let ordinal = window.start + place as u32;
                while texts.next_if(|text| text.ordinal < ordinal).is_some() {}
                if texts.peek().is_none_or(|text| text.ordinal != ordinal) {
                    consider(ordinal, Score::ZERO);
                }
            });
        }
    }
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
