//! Passages: the parts of a long text, each with a vector of its own. A document scores as its best one.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A span of a document's text, and its vector. Passages may overlap, and come in any order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Passage {
    /// Offsets in the text's UTF-8. Once validated they lie between characters, and `start <= end`.
    pub start: u32,
    pub end: u32,
    /// Under `cosine` it was scaled to unit length when the write was validated.
    #[serde(with = "tideline_codec::floats")]
    pub vector: Vec<f32>,
}

/// The passage that gave a hit its vector score.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BestPassage {
    /// Its place among the document's passages, from 0.
    pub index: u32,
    pub start: u32,
    pub end: u32,
    pub text: String,
}

impl Passage {
    pub const MAX_PER_DOCUMENT: usize = 4096;

    pub fn span(&self) -> Range<usize> {
        self.start as usize..self.end as usize
    }
}
