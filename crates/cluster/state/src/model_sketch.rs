//! Remembers which embedding model a collection's vectors came from, by what it makes of one fixed sentence.

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Metric, Snapshot};

/// Distances between sketches are those between their vectors, to about a tenth.
const SUMS: usize = 64;
/// How far a model's vector may stray, as a part of its length. That is a cosine of 0.989. Another processor, batch or
/// precision strays far less, and an unrelated model by about 1.4.
const TOLERANCE: f64 = 0.15;

/// A vector's components, added up with fixed random signs into a few sums. It holds the bits of their f32s.
/// Two more words follow if its model has replaced another, so that every copy of the sketch says when that was.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ModelSketch(Vec<u32>);

impl ModelSketch {
    /// Stored sketches are of this sentence and these signs, so neither may change.
    pub const SENTENCE: &str =
        "Counsel sent the signed contract to the bank on Friday, and asked about the late payment.";

    pub fn of(vector: &[f32]) -> Self {
        let mut sums = [0.0; SUMS];
        for (row, components) in (0_u64..).zip(vector.chunks(SUMS)) {
            let signs = Digest::of(&row.to_le_bytes()).0;
            for (place, (sum, component)) in sums.iter_mut().zip(components).enumerate() {
                *sum += if signs[place / 8] >> (place % 8) & 1 == 0 { *component } else { -component };
            }
        }
        Self(sums.map(f32::to_bits).into())
    }

    pub fn bits(&self) -> &[u32] {
        &self.0
    }

    /// It is `None` unless these are the [`Self::bits`] of a sketch.
    pub fn from_bits(bits: &[u32]) -> Option<Self> {
        [SUMS, SUMS + 2].contains(&bits.len()).then(|| Self(bits.to_vec()))
    }

    pub(crate) fn taken_at(&self, at: Snapshot) -> Self {
        Self([&self.0[..SUMS], &[at.0 as u32, (at.0 >> 32) as u32]].concat())
    }

    /// The position at which its model replaced another. The vectors of earlier writes are of that other.
    pub fn change(&self) -> Option<Snapshot> {
        let &[low, high] = self.0.get(SUMS..)? else { return None };
        Some(Snapshot(u64::from(high) << 32 | u64::from(low)))
    }

    /// Whether both are of one model. Under `cosine` a vector's length doesn't count.
    pub fn matches(&self, other: &Self, metric: Metric) -> bool {
        let length = |sums: &[f64]| sums.iter().map(|it| it * it).sum::<f64>().sqrt();
        let [own, other] = [self, other].map(|sketch| {
            let sums =
                Vec::from_iter(sketch.0.iter().take(SUMS).map(|&bits| f64::from(f32::from_bits(bits))));
            let scale = if metric == Metric::Cosine { length(&sums).max(f64::MIN_POSITIVE) } else { 1.0 };
            Vec::from_iter(sums.iter().map(|it| it / scale))
        });
        length(&Vec::from_iter(own.iter().zip(&other).map(|(a, b)| a - b))) <= TOLERANCE * length(&own)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn noise(seed: u8, dimensions: usize) -> impl Iterator<Item = f32> {
        (0..dimensions)
            .map(move |at| f32::from(Digest::of_fields([&[seed][..], &at.to_le_bytes()]).0[0]) - 127.5)
    }

    #[test]
    fn a_sketch_allows_for_rounding_and_for_nothing_more() {
        for (seed, dimensions) in (0..50).flat_map(|seed| [8, 100, 384, 3072].map(|it| (seed, it))) {
            let sketch = |scale: f32, stray: f32| {
                let pairs = noise(seed, dimensions).zip(noise(seed + 100, dimensions));
                ModelSketch::of(&Vec::from_iter(pairs.map(|(own, other)| scale * own + stray * other)))
            };
            let verdicts =
                |other| [Metric::Cosine, Metric::Dot].map(|it| sketch(1.0, 0.0).matches(&other, it));
            assert_eq!(verdicts(sketch(1.0, 0.04)), [true, true]);
            assert_eq!(verdicts(sketch(2.0, 0.0)), [true, false]);
            assert_eq!([sketch(1.0, 0.6), sketch(0.0, 1.0), sketch(0.0, 0.0)].map(verdicts), [[false; 2]; 3]);
        }
    }
}
