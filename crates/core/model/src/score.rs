//! The score formulas. A rerun years later must give the same bits, and every operation
//! here affects them, as does their order. So nothing in this file may change.

use crate::{Score, Statistics, TextQuery, Weights};

const K1: f64 = 1.2;
const B: f64 = 0.75;
/// Text scores are summed as integers, with this many units to one point of score. Integer addition
/// is exact, so the order in which terms are added doesn't matter.
pub const UNITS_PER_POINT: f64 = 4_294_967_296.0;

/// BM25 for one query under one set of corpus statistics.
#[derive(Clone, Debug)]
pub struct Bm25 {
    /// The weight of each term of the query: its idf times the number of times that the query
    /// repeats it.
    pub weights: Vec<f32>,
    pub norm_base: f32,
    pub norm_per_token: f32,
}

impl Bm25 {
    pub fn new(query: &TextQuery, corpus: &Statistics) -> Self {
        let documents = corpus.documents as f64;
        let weights = query.terms.iter().zip(&corpus.holding).map(|(term, &holding)| {
            let holding = holding as f64;
            let idf = libm::log(1.0 + (documents - holding + 0.5) / (holding + 0.5)) as f32;
            idf * term.repeats as f32
        });
        Self {
            weights: weights.collect(),
            norm_base: (K1 * (1.0 - B)) as f32,
            // If the corpus has no tokens then nothing matches and this value is never used. It
            // only has to be finite.
            norm_per_token: (K1 * B * documents / corpus.tokens.max(1) as f64) as f32,
        }
    }

    /// The units that the query's `term`-th term adds to a document of `length` tokens that holds
    /// it `tf` times. The result never falls as `tf` rises or `length` falls, which the bounds in
    /// `tideline-postings` rely on.
    #[inline]
    pub fn units(&self, term: usize, tf: u32, length: u32) -> u64 {
        let norm = self.norm_base + self.norm_per_token * length as f32;
        let part = self.weights[term] / (1.0 + norm / tf as f32);
        (f64::from(part) * UNITS_PER_POINT) as u64
    }
}

/// The score for a sum of [`Bm25::units`].
#[inline]
pub fn text(units: u64) -> Score {
    Score::new((units as f64 / UNITS_PER_POINT) as f32)
}

/// The score of a document's vector: its dot product with the query's, rounded once to `f32`.
pub fn vector(query: &[f32], document: &[f32]) -> Score {
    Score::new(dot(query, document) as f32)
}

/// The weighted sum of a text score and a vector score. Pass `Score::ZERO` for a side that the
/// document does not match.
pub fn sum(weights: Weights, text: Score, vector: Score) -> Score {
    let text = f64::from(weights.text) * f64::from(text.value());
    let vector = f64::from(weights.vector) * f64::from(vector.value());
    Score::new((text + vector) as f32)
}

/// The score under reciprocal rank fusion. Ranks count from 1, and `None` means that the document
/// is outside that side's window.
pub fn rrf(constant: u32, text_rank: Option<u32>, vector_rank: Option<u32>) -> Score {
    let side = |rank: Option<u32>| rank.map_or(0.0, |rank| 1.0 / f64::from(constant + rank));
    Score::new((side(text_rank) + side(vector_rank)) as f32)
}

/// Scales a vector to length 1, for `cosine`. Returns `None` for the zero vector.
pub fn to_unit_length(vector: &[f32]) -> Option<Vec<f32>> {
    let length = dot(vector, vector).sqrt();
    (length > 0.0).then(|| vector.iter().map(|&x| (f64::from(x) / length) as f32).collect())
}

/// The dot product in f64. The 16 lanes and the order in which they are added are part of the
/// definition, so SIMD code can reproduce every bit.
fn dot(a: &[f32], b: &[f32]) -> f64 {
    assert_eq!(a.len(), b.len(), "vectors of one collection have one length");
    let mut lanes = [0.0f64; 16];
    for (a, b) in a.chunks(16).zip(b.chunks(16)) {
        for (lane, (&a, &b)) in lanes.iter_mut().zip(a.iter().zip(b)) {
            *lane += f64::from(a) * f64::from(b);
        }
    }
    for width in [8, 4, 2, 1] {
        for i in 0..width {
            lanes[i] += lanes[i + width];
        }
    }
    lanes[0]
}
