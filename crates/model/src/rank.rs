//! The one order of results, used by segments, shards, the coordinator and the reference.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::DocId;

/// Fewer keys are sorted sooner by comparing them.
const MIN_RADIX_SORTED: usize = 32;

/// An f32 that is never NaN and never -0, so equal scores have equal bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct Score(u32);

impl Score {
    pub const ZERO: Score = Score(0);

    /// Panics on NaN, which no formula gives on admitted input.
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

    /// A number that is the less, the higher the score is.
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

/// By value: the higher score is the greater.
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
    #[inline]
    pub fn compare(a: (Score, &str), b: (Score, &str)) -> Ordering {
        b.0.cmp(&a.0).then_with(|| a.1.cmp(b.1))
    }

    /// The indexes of the items, in the order of their keys, and several times as fast as comparing
    /// those when many tie. It sorts integers: the score, and the first bits in which the ids differ.
    pub fn order<T>(items: &[T], key_of: impl Fn(&T) -> &Self) -> Vec<usize> {
        if items.is_sorted_by_key(&key_of) {
            return Vec::from_iter(0..items.len());
        }
        if items.len() < MIN_RADIX_SORTED {
            let mut order = Vec::from_iter(0..items.len());
            order.sort_unstable_by_key(|&index| key_of(&items[index]));
            return order;
        }
        let sketches = sketches(items.iter().map(|item| key_of(item).id.as_str().as_bytes()));
        let key =
            |(index, (item, sketch)): (u32, (&T, u32))| (key_of(item).score.descending(), sketch, index);
        let mut keys: Vec<(u32, u32, u32)> = (0..).zip(items.iter().zip(sketches)).map(key).collect();
        let number = |key: &(u32, u32, u32)| u64::from(key.0) << 32 | u64::from(key.1);
        radsort::sort_by_key(&mut keys, number);
        for alike in keys.chunk_by_mut(|a, b| number(a) == number(b)).filter(|alike| alike.len() > 1) {
            alike.sort_unstable_by_key(|key| key_of(&items[key.2 as usize]));
        }
        keys.into_iter().map(|key| key.2 as usize).collect()
    }
}

/// For each id, the first 32 of the bits that are not the same in all, such as four of each digit.
/// If two sketches differ, they order as the ids do.
fn sketches<'a>(ids: impl ExactSizeIterator<Item = &'a [u8]> + Clone) -> Vec<u32> {
    let (mut sketches, mut room) = (vec![0u32; ids.len()], u32::BITS);
    for start in (0..ids.clone().map(<[u8]>::len).max().unwrap_or(0)).step_by(8) {
        let heads = Vec::from_iter(ids.clone().map(|id| head(id.get(start..).unwrap_or_default())));
        let differing = heads.iter().fold(0, |bits, head| bits | head ^ heads[0]);
        for (byte, bits) in (1..).zip(differing.to_be_bytes()).filter(|&(_, bits)| bits != 0) {
            let width = u8::BITS - bits.leading_zeros();
            let taken = width.min(room);
            let (shift, mask) = (u64::BITS - 8 * byte + width - taken, (1 << taken) - 1);
            for (sketch, head) in sketches.iter_mut().zip(&heads) {
                *sketch = *sketch << taken | (head >> shift) as u32 & mask;
            }
            room -= taken;
            if room == 0 {
                return sketches;
            }
        }
    }
    sketches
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
    fn a_sketch_is_the_first_bits_that_differ() {
        let sketch = |ids: [&str; 2]| sketches(ids.iter().map(|id| id.as_bytes()));
        assert_eq!(sketch(["DOC-000010-x9", "DOC-000030-x2"]), [0x19, 0x32]);
        assert_eq!(sketch(["\0z", "az"]), [0, 0x61]);
        assert_eq!(sketch(["", "\x7f\x7f\x7f\x7fa\x7f"]), [0, 0xffff_fffc]);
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
            hits in vec((prop_oneof![Just(0.0), Just(-1.0), any::<f32>()], "(a{8})?[\0aé]{0,5}"), 0..99),
        ) {
            let key = |(score, end)| RankKey { score: Score::new(score), id: format!("{stem}{end}").into() };
            let keys: Vec<RankKey> = hits.into_iter().map(key).collect();
            let mut sorted = Vec::from_iter(&keys);
            sorted.sort();
            assert_eq!(Vec::from_iter(RankKey::order(&keys, |key| key).iter().map(|&index| &keys[index])), sorted);
        }
    }
}
