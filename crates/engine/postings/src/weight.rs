//! One term's part of BM25, in forms that vectorize.
//!
//! A term adds `weight / (1 + damping)` to a score, where the *damping* is the document's norm over the term's
//! frequency in it. The operations and their order are those of [`Bm25::units`], so the bits are the same:
//! scaling by a power of two is exact in f32 too. Each step is monotone, rounding included.

use tideline_model::score::{Bm25, UNITS_PER_POINT};

/// A share that is far more than the rounding of a few operations in f32, each of which errs by 2^-24 at most.
pub const ROUNDING_MARGIN: f32 = 1.0 / 65_536.0;

/// How a document's length damps all terms.
#[derive(Clone, Copy)]
pub struct Norm {
    pub base: f32,
    pub per_token: f32,
}

#[derive(Clone, Copy)]
pub struct TermWeight {
    pub weight: f32,
    pub norm: Norm,
}

impl Norm {
    pub fn of(bm25: &Bm25) -> Self {
        Self { base: bm25.norm_base, per_token: bm25.norm_per_token }
    }

    /// It is infinite if the frequency is 0, and the term then adds nothing.
    #[inline(always)]
    pub fn damping(self, frequency: u32, length: u32) -> f32 {
        (self.base + self.per_token * length as f32) / frequency as f32
    }
}

impl TermWeight {
    #[inline(always)]
    pub fn units(self, frequency: u32, length: u32) -> u64 {
        self.damped(self.norm.damping(frequency, length))
    }

    /// No document gets more units. Nothing is rounded but what every score rounds, since a damping is never below 0.
    #[inline(always)]
    pub fn ceiling(self) -> u64 {
        self.damped(0.0)
    }

    #[inline(always)]
    pub fn damped(self, damping: f32) -> u64 {
        truncate(self.unrounded(damping))
    }

    /// The units before their fraction is cut off.
    #[inline(always)]
    pub fn unrounded(self, damping: f32) -> f32 {
        self.weight / (1.0 + damping) * UNITS_PER_POINT as f32
    }

    /// With a lower frequency, no document of this length or more gets `units`.
    #[inline(always)]
    pub fn least_frequency(self, length: u32, units: u64) -> u32 {
        // This solves the formula in real numbers, for a little less than `units` to cover its rounding.
        let part = units as f64 / UNITS_PER_POINT * f64::from(1.0 - ROUNDING_MARGIN);
        (f64::from(self.norm.damping(1, length)) * part / (f64::from(self.weight) - part)).ceil() as u32
    }
}

/// Equals `value as u64` for values below 2^63, but uses only operations that vectorize, which that
/// cast does not.
#[inline(always)]
fn truncate(value: f32) -> u64 {
    let bits = u64::from(if value > 0.0 { value.to_bits() } else { 0 });
    let exponent = bits >> 23;
    let digits = bits & 0x7f_ffff | 0x80_0000;
    digits << 39 >> 189u64.saturating_sub(exponent).min(63)
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn truncating_equals_the_cast(bits: u32) {
        let value = f32::from_bits(bits);
        assert!(value >= 2f32.powi(63) || truncate(value) == value as u64);
    }
}
