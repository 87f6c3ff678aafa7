//! Scores, and the one order of results that segments, shards, the coordinator and the reference
//! all use.

pub(crate) mod sorting;

use std::cmp::Ordering;

use serde::{Deserialize, Serialize, Serializer};

use crate::DocId;

/// A score: an f32 that is never NaN and never -0, so that equal scores have equal bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct Score(u32);

impl Score {
    pub const ZERO: Score = Score(0);

    /// Panics on NaN, which no formula produces from validated input.
    #[inline]
    pub fn new(value: f32) -> Self {
        assert!(!value.is_nan(), "a score is never NaN");
        Self((value + 0.0).to_bits())
    }

    #[inline]
    pub fn value(self) -> f32 {
        f32::from_bits(self.0)
    }

    #[inline]
    pub fn bits(self) -> u32 {
        self.0
    }

    /// An integer that is smaller the higher the score is, so that sorting by it puts the best
    /// score first.
    #[inline]
    pub fn descending(self) -> u32 {
        if self.0 > i32::MAX as u32 { self.0 } else { i32::MAX as u32 - self.0 }
    }
}

impl TryFrom<u32> for Score {
    type Error = crate::Error;

    #[inline]
    fn try_from(bits: u32) -> crate::Result<Self> {
        let value = f32::from_bits(bits);
        if value.is_nan() { Err(crate::Error::invalid("a score is never NaN")) } else { Ok(Self::new(value)) }
    }
}

impl From<Score> for u32 {
    #[inline]
    fn from(score: Score) -> u32 {
        score.0
    }
}

/// Scores compare by their value, so the higher score is the greater.
impl Ord for Score {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.value().total_cmp(&other.value())
    }
}

impl PartialOrd for Score {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// A hit's place in a ranking: by descending score, and then by ascending id. `a < b` means that
/// `a` ranks first, so an ordinary sort puts the best hit in front.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
pub struct RankKey {
    pub score: Score,
    pub id: DocId,
}

/// Serialized as a plain pair. A search sends many keys, and the names of the fields would double
/// their size. The price is that this type can never gain a field.
impl Serialize for RankKey {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        (self.score, &self.id).serialize(output)
    }
}

impl RankKey {
    /// A key that separates the documents which score at least `score` from all others: the former
    /// rank before it and the latter after it. No document has the empty id, so none is equal to
    /// it.
    pub fn just_below(score: Score) -> Self {
        Self { score: Score::new(score.value().next_down()), id: DocId::default() }
    }

    /// The order of rank keys, for callers that have a score and an id but don't want to build a
    /// key.
    #[inline]
    pub fn compare(a: (Score, &str), b: (Score, &str)) -> Ordering {
        b.0.cmp(&a.0).then_with(|| a.1.cmp(b.1))
    }

    /// Sorts the keys, best first.
    pub fn sorted(mut keys: Vec<Self>) -> Vec<Self> {
        let order = Self::order(&keys, |key| key);
        let take = |key: &mut Self| Self { score: key.score, id: std::mem::take(&mut key.id) };
        order.into_iter().map(|index| take(&mut keys[index])).collect()
    }

    /// Returns the indexes of the items in the order of their keys. For many items, this is several
    /// times as fast as a sort by comparison.
    pub fn order<T>(items: &[T], key_of: impl Fn(&T) -> &Self) -> Vec<usize> {
        let mut order = Vec::from_iter(0..items.len());
        if !items.is_sorted_by_key(&key_of) {
            sorting::sort(&mut order, items.len(), &|index| key_of(&items[index]));
        }
        order
    }
}

impl Ord for RankKey {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        Self::compare((self.score, self.id.as_str()), (other.score, other.id.as_str()))
    }
}

impl PartialOrd for RankKey {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scores_keep_their_bits_and_compare_by_value() {
        let [low, high] = [-2.5f32, 1.5].map(|value| Score::try_from(value.to_bits()).unwrap());
        assert_eq!([low, high].map(u32::from), [-2.5, 1.5].map(f32::to_bits));
        assert_eq!(high.bits(), 0x3fc0_0000);
        assert!(low < Score::ZERO && Score::ZERO < high);
        assert_eq!(Score::try_from((-0.0f32).to_bits()), Ok(Score::ZERO));
        assert!(Score::try_from(f32::NAN.to_bits()).is_err());
    }
}
