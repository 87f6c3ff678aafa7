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

    /// The indexes of the items, in the order of their keys, and several times as fast as comparing
    /// those when many tie. It sorts integers: the score, and eight bytes of the id from where
    /// the ids begin to differ.
    pub fn order<T>(items: &[T], key_of: impl Fn(&T) -> &Self) -> Vec<usize> {
        let ids = || items.iter().map(|item| key_of(item).id.as_str().as_bytes());
        let (mut shared, mut heads) = (0, Vec::from_iter(ids().map(head)));
        let shortest = ids().map(<[u8]>::len).min().unwrap_or(0);
        loop {
            let differing = heads.iter().fold(0, |bits, head| bits | head ^ heads[0]);
            let more = (differing.leading_zeros() as usize / 8).min(shortest - shared);
            if more == 0 {
                break;
            }
            shared += more;
            heads.iter_mut().zip(ids()).for_each(|(it, id)| *it = head(&id[shared..]));
        }
        let key = |(index, (item, head)): (u32, (&T, u64))| {
            let score = key_of(item).score;
            let descending = if score.value() < 0.0 { score.bits() } else { i32::MAX as u32 - score.bits() };
            u128::from(descending) << 96 | u128::from(head) << 32 | u128::from(index)
        };
        let mut keys: Vec<u128> = (0..).zip(items.iter().zip(heads)).map(key).collect();
        keys.sort_unstable();
        for alike in keys.chunk_by_mut(|a, b| a >> 32 == b >> 32).filter(|alike| alike.len() > 1) {
            alike.sort_unstable_by_key(|&key| key_of(&items[key as u32 as usize]));
        }
        keys.into_iter().map(|key| key as u32 as usize).collect()
    }
}

/// The first eight bytes, filled up with zeros. If two heads differ, they order as the wholes do.
#[inline]
fn head(bytes: &[u8]) -> u64 {
    match (bytes.first_chunk(), bytes.first_chunk(), bytes.last_chunk()) {
        (Some(&eight), ..) => u64::from_be_bytes(eight),
        (_, Some(&first), Some(&last)) => {
            u64::from(u32::from_be_bytes(first)) << 32
                | u64::from(u32::from_be_bytes(last)) << (64 - 8 * bytes.len())
        }
        _ => bytes.iter().rev().fold(0, |head, &byte| head >> 8 | u64::from(byte) << 56),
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

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn scores_keep_their_bits_and_compare_by_value() {
        let [low, high] = [-2.5f32, 1.5].map(|value| Score::try_from(value.to_bits()).unwrap());
        assert_eq!([low, high].map(u32::from), [-2.5, 1.5].map(f32::to_bits));
        assert!(low < Score::ZERO && Score::ZERO < high);
        assert_eq!(Score::try_from((-0.0f32).to_bits()), Ok(Score::ZERO));
        assert!(Score::try_from(f32::NAN.to_bits()).is_err());
    }

    #[test]
    fn zeros_that_begin_only_the_first_id_are_no_shared_prefix() {
        let keys = ["\0z", "ab"].map(|id| RankKey { score: Score::ZERO, id: id.into() });
        assert_eq!(RankKey::order(&keys, |key| key), [0, 1]);
    }

    #[test]
    fn a_head_is_eight_bytes_filled_up_with_zeros() {
        for length in 0..10 {
            let bytes = &b"tidelines"[..length];
            assert_eq!(head(bytes).to_be_bytes(), [bytes, &[0; 8]].concat()[..8]);
        }
    }

    proptest! {
        #[test]
        fn ordering_by_integers_equals_comparing(
            stem in "[ab]{0,10}",
            hits in vec((prop_oneof![Just(0.0), Just(-1.0), any::<f32>()], "(a{8})?[\0aé]{0,5}"), 0..40),
        ) {
            let key = |(score, end)| RankKey { score: Score::new(score), id: format!("{stem}{end}").into() };
            let keys: Vec<RankKey> = hits.into_iter().map(key).collect();
            let mut sorted = Vec::from_iter(&keys);
            sorted.sort();
            assert_eq!(Vec::from_iter(RankKey::order(&keys, |key| key).iter().map(|&index| &keys[index])), sorted);
        }
    }
}
