//! The `similar` filter, which selects the documents whose vector score reaches a bound.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Error, ErrorCode, Filter, Result, Score};

/// A document passes if it has a vector score for `vector`, and that is at least `least`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Similar {
    #[serde(with = "tideline_codec::floats")]
    pub vector: Vec<f32>,
    pub least: Score,
    /// Whether the vector has been validated. Under `cosine` that scales it, and scaling it a second time
    /// could change a bit.
    pub(crate) is_validated: bool,
}

impl Similar {
    /// The limit on `similar` clauses in one filter. Each takes a pass over the vectors.
    pub const MAX_CLAUSES: usize = 16;

    /// Fails if one filter may not have so many.
    pub fn check_count(clauses: usize) -> Result<()> {
        if clauses > Self::MAX_CLAUSES {
            let why = format!("filter: it may hold `similar` {} times at most", Self::MAX_CLAUSES);
            return Err(Error::new(ErrorCode::TooLarge, why));
        }
        Ok(())
    }

    fn bits(&self) -> impl Iterator<Item = u32> {
        self.vector.iter().map(|x| x.to_bits()).chain([self.least.bits()])
    }
}

impl PartialEq for Similar {
    fn eq(&self, other: &Self) -> bool {
        self.bits().eq(other.bits())
    }
}

impl Eq for Similar {}

impl Hash for Similar {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.bits().for_each(|bits| state.write_u32(bits));
    }
}

impl Filter {
    pub fn similar(vector: Vec<f32>, least: Score) -> Self {
        Filter::Similar(Arc::new(Similar { vector, least, is_validated: false }))
    }
}
