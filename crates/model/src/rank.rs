//! The one order of results, used by segments, shards, the coordinator and the reference.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::DocId;

/// An f32 that is never NaN and never -0, so equal scores have equal bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct Score(u32);

impl Score {
    pub const ZERO: Score = Score(0);

    /// Panics on NaN, which no formula gives on admitted input.
    pub fn new(value: f32) -> Self {
        assert!(!value.is_nan(), "a score is never NaN");
        Self((value + 0.0).to_bits())
    }

    pub fn value(self) -> f32 {
        f32::from_bits(self.0)
    }

    pub fn bits(self) -> u32 {
        self.0
    }
}

impl TryFrom<u32> for Score {
    type Error = crate::Error;

    fn try_from(bits: u32) -> crate::Result<Self> {
        let value = f32::from_bits(bits);
        if value.is_nan() { Err(crate::Error::invalid("a score is never NaN")) } else { Ok(Self::new(value)) }
    }
}

impl From<Score> for u32 {
    fn from(score: Score) -> u32 {
        score.0
    }
}

/// By value: the higher score is the greater.
impl Ord for Score {
    fn cmp(&self, other: &Self) -> Ordering {
        self.value().total_cmp(&other.value())
    }
}

impl PartialOrd for Score {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// A place in a ranking. `a < b` means that `a` ranks first, so sorting puts the best in front.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RankKey {
    pub score: Score,
    pub id: DocId,
}

impl RankKey {
    /// A key that every document scoring at least `score` ranks before, and every other after.
    /// No document has the empty id, so none is equal to it.
    pub fn just_below(score: Score) -> Self {
        Self { score: Score::new(score.value().next_down()), id: DocId::default() }
    }

    /// The rank order, for callers that hold a score and an id but no key.
    pub fn compare(a: (Score, &str), b: (Score, &str)) -> Ordering {
        b.0.cmp(&a.0).then_with(|| a.1.cmp(b.1))
    }
}

impl Ord for RankKey {
    fn cmp(&self, other: &Self) -> Ordering {
        Self::compare((self.score, self.id.as_str()), (other.score, other.id.as_str()))
    }
}

impl PartialOrd for RankKey {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
