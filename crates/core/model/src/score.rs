//! Scores, version 1. Frozen: every operation and its order decides bits that courts rely on.

use crate::{Score, Statistics, TextQuery, Weights};

pub const VERSION: u32 = 1;

const K1: f64 = 1.2;
const B: f64 = 0.75;
/// Text scores are summed as integers of this many units to 1, so the order of terms is free.
pub const UNITS_PER_POINT: f64 = 4_294_967_296.0;

/// BM25 for one query under one set of corpus statistics.
#[derive(Clone, Debug)]
pub struct Bm25 {
    /// For each term of the query.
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
            // Without tokens nothing matches, so the value is unused; it only has to be finite.
            norm_per_token: (K1 * B * documents / corpus.tokens.max(1) as f64) as f32,
        }
    }

    /// What the query's `term`-th term adds to a document that holds it `tf` times in `length`
    /// tokens. Never falls as `tf` rises or `length` falls.
    #[inline]
    pub fn units(&self, term: usize, tf: u32, length: u32) -> u64 {
        let norm = self.norm_base + self.norm_per_token * length as f32;
        let part = self.weights[term] / (1.0 + norm / tf as f32);
        (f64::from(part) * UNITS_PER_POINT) as u64
    }
}

#[inline]
pub fn text(units: u64) -> Score {
    Score::new((units as f64 / UNITS_PER_POINT) as f32)
}

pub fn vector(query: &[f32], document: &[f32]) -> Score {
    Score::new(dot(query, document) as f32)
}

/// A side that the document does not match is `Score::ZERO`.
pub fn sum(weights: Weights, text: Score, vector: Score) -> Score {
    let text = f64::from(weights.text) * f64::from(text.value());
    let vector = f64::from(weights.vector) * f64::from(vector.value());
    Score::new((text + vector) as f32)
}

/// Ranks count from 1; `None` is a document outside that side's window.
pub fn rrf(constant: u32, text_rank: Option<u32>, vector_rank: Option<u32>) -> Score {
    let side = |rank: Option<u32>| rank.map_or(0.0, |rank| 1.0 / f64::from(constant + rank));
    Score::new((side(text_rank) + side(vector_rank)) as f32)
}

/// Scales a vector for `cosine`. `None` for the zero vector.
pub fn to_unit_length(vector: &[f32]) -> Option<Vec<f32>> {
    let length = dot(vector, vector).sqrt();
    (length > 0.0).then(|| vector.iter().map(|&x| (f64::from(x) / length) as f32).collect())
}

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
