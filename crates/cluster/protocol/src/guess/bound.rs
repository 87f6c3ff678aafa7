//! Bounds a document's exact score by its score under guessed statistics.
//!
//! Leave rounding aside at first. A document's guessed score is `Σ w[t]·x[t]`, where `w[t]` is a term's weight
//! and `x[t] = 1 / (1 + norm / frequency)` its *saturation*, from 0 to 1. Its exact score is `Σ W[t]·X[t]`.
//!
//! 1. **Weights.** If `Σ w·x ≤ floor`, then for any `λ ≥ 0`,
//!    `Σ W·x = λ·Σ w·x + Σ (W − λ·w)·x ≤ λ·floor + Σ max(0, W − λ·w)`. Call that `K`.
//! 2. **Lengths.** The exact norm is at least `r` times the guessed one, where `r` is the ratio of their
//!    `norm_per_token`, or 1 if that is less. So `X ≤ g(x) = x / (r + (1 − r)·x)`.
//! 3. `g` rises and is concave. So by Jensen's inequality, with `S = Σ W`, `Σ W·g(x) ≤ S·g(Σ W·x / S) ≤ S·g(K / S)`.
//!
//! **Rounding.** Take the `f32` fields of each [`Bm25`] as exact. A term's part is then rounded seven times to
//! `f32`, with no subtraction, and the score once more. Each part also loses less than a unit when it is cut to
//! an integer. So a score is within a factor of `1 ± 9·2⁻²⁴` of the real number, less at most a unit for each term.

use tideline_model::Score;
use tideline_model::score::{Bm25, UNITS_PER_POINT};

/// `1 + 16·2⁻²⁴`. Nine of those cover a score's roundings, and the rest those of the bound itself.
const ROUNDING: f64 = 1.0 + 8.0 * f32::EPSILON as f64;

/// Returns a score that no document exceeds under `exact`, if it scores at most `floor` under `guessed`, and
/// holds only terms for which `may_hold` is true. An overestimate costs time, and an underestimate loses a hit.
pub fn highest_exact_score(
    floor: Score,
    guessed: &Bm25,
    exact: &Bm25,
    may_hold: impl Fn(usize) -> bool,
) -> Score {
    // A part below zero is cut to no units at all.
    let weight = |bm25: &Bm25, term: usize| f64::from(bm25.weights[term]).max(0.0);
    let terms = (0..exact.weights.len()).filter(|&term| may_hold(term));
    let weights = Vec::from_iter(terms.map(|term| (weight(guessed, term), weight(exact, term))));
    let total: f64 = weights.iter().map(|(_, exact)| exact).sum();
    if total == 0.0 {
        return Score::ZERO;
    }
    let floor = (f64::from(floor.value()).max(0.0) + weights.len() as f64 / UNITS_PER_POINT) * ROUNDING;
    let bound_at = |factor: f64| {
        let excess = weights.iter().map(|(guessed, exact)| (-factor).mul_add(*guessed, *exact).max(0.0));
        factor * floor + excess.sum::<f64>()
    };
    // Any factor gives a bound. The least is at the ratio of some term's weights, or else at 0, which gives `total`.
    let factors = weights.iter().map(|(guessed, exact)| exact / guessed).filter(|it| it.is_normal());
    let reweighted = factors.map(bound_at).fold(total, f64::min);
    let norms = [exact, guessed].map(|bm25| f64::from(bm25.norm_per_token));
    let shrinkage = if norms[0] < norms[1] { norms[0] / norms[1] } else { 1.0 };
    let bound = reweighted / (shrinkage + (1.0 - shrinkage) * reweighted / total);
    Score::new((bound * ROUNDING) as f32)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tideline_model::Statistics;

    use super::*;
    use crate::{TermRepeats, score_of};

    /// A number whose length in bits is random too, up to `bits`.
    fn any_size(rng: &mut ChaCha8Rng, bits: u32) -> u64 {
        let bits = rng.random_range(0..=bits);
        rng.random_range(0..1 << bits)
    }

    fn statistics(rng: &mut ChaCha8Rng, terms: usize) -> Statistics {
        let documents = any_size(rng, 40);
        let holding = (0..terms).map(|_| any_size(rng, 40).min(documents)).collect();
        Statistics { documents, tokens: documents * any_size(rng, 12), holding, related: 0 }
    }

    /// Half of the guesses are nearly right, so that only the margin for rounding keeps the bound true.
    fn guess_at(rng: &mut ChaCha8Rng, sums: &Statistics) -> Statistics {
        match rng.random_range(0..4) {
            0 => Statistics { tokens: sums.tokens + any_size(rng, 4), ..sums.clone() },
            1 => Statistics { documents: 2 * sums.documents, tokens: 2 * sums.tokens, ..sums.clone() },
            _ => statistics(rng, sums.holding.len()),
        }
    }

    #[test]
    fn no_document_exceeds_the_bound_of_its_own_guessed_score() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        for _ in 0..300_000 {
            let terms = rng.random_range(1..=4);
            let text = TermRepeats((0..terms).map(|_| 1 + any_size(rng, 12) as u32).collect()).query();
            let sums = statistics(rng, terms);
            let (guessed, exact) = (Bm25::new(&text, &guess_at(rng, &sums)), Bm25::new(&text, &sums));
            let counts = Vec::from_iter((0..=terms).map(|_| any_size(rng, 32) as u32));
            let knows_its_terms = rng.random();
            let may_hold = |term: usize| if knows_its_terms { counts[1 + term] > 0 } else { true };
            let bound = highest_exact_score(score_of(&guessed, &counts), &guessed, &exact, may_hold);
            assert!(score_of(&exact, &counts) <= bound, "{counts:?} under {guessed:?} and {exact:?}");
        }
    }

    #[test]
    fn a_wrong_weight_alone_costs_a_single_term_nothing() {
        let [guessed, exact] = [9, 700].map(|holding| {
            let sums = Statistics { documents: 9000, tokens: 900_000, holding: vec![holding], related: 0 };
            Bm25::new(&TermRepeats(vec![1]).query(), &sums)
        });
        let bound = |floor| highest_exact_score(floor, &guessed, &exact, |_| true).value();
        let counts = [80, 3];
        assert!(bound(score_of(&guessed, &counts)) < score_of(&exact, &counts).value() * 1.00001);
        assert!(bound(Score::new(f32::INFINITY)) < exact.weights[0] * 1.00001);
    }
}
