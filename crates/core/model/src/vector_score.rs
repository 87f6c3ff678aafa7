//! A document's vector score, which is the largest of its vectors' scores.

use std::cmp::Reverse;

use crate::{BestPassage, Document, Score, score};

impl Document {
    /// The largest score of its vectors, or `None` if it has none.
    pub fn vector_score(&self, query: &[f32]) -> Option<Score> {
        self.vectors().map(|vector| score::vector(query, vector)).max()
    }

    /// The first of its passages that has the largest score.
    pub fn best_passage(&self, query: &[f32]) -> Option<BestPassage> {
        let numbered = (0..).zip(&self.passages);
        let (index, best) =
            numbered.min_by_key(|(_, passage)| Reverse(score::vector(query, &passage.vector)))?;
        Some(BestPassage { index, start: best.start, end: best.end, text: self.text[best.span()].to_owned() })
    }
}
