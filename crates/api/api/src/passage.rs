//! The JSON of passages: as a document has them, and as a hit names its best one.

use serde::{Deserialize, Serialize};
use tideline_model::{BestPassage, Passage};
use utoipa::ToSchema;

use crate::Vector;
use crate::json::object;

/// A span of a document's text, with a vector of its own.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct PassageBody {
    /// The offset at which it starts, in bytes of the text's UTF-8. It must lie between characters.
    pub start: u32,
    /// The offset just after its last byte.
    pub end: u32,
    pub vector: Vector,
}
object!(PassageBody);

/// The first of a document's passages that has the largest score for the search's vector.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BestPassageBody {
    /// Its place among the document's passages, from 0.
    pub index: u32,
    /// The offset at which it starts, in bytes of the text's UTF-8.
    pub start: u32,
    /// The offset just after its last byte.
    pub end: u32,
    pub text: String,
}

impl PassageBody {
    /// The bodies of a document's passages, or `None` if it has none.
    pub fn list(passages: Vec<Passage>, form: fn(Vec<f32>) -> Vector) -> Option<Vec<Self>> {
        let body = |Passage { start, end, vector }| Self { start, end, vector: form(vector) };
        (!passages.is_empty()).then(|| passages.into_iter().map(body).collect())
    }
}

impl From<PassageBody> for Passage {
    fn from(PassageBody { start, end, vector }: PassageBody) -> Self {
        Self { start, end, vector: vector.into() }
    }
}

impl From<BestPassage> for BestPassageBody {
    fn from(BestPassage { index, start, end, text }: BestPassage) -> Self {
        Self { index, start, end, text }
    }
}

impl From<BestPassageBody> for BestPassage {
    fn from(BestPassageBody { index, start, end, text }: BestPassageBody) -> Self {
        Self { index, start, end, text }
    }
}
