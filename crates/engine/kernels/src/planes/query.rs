//! A query as the integers that a scan by planes multiplies, and the limits that keep every sum within 31 bits.

use bytemuck::{Pod, Zeroable, cast, cast_slice};

use super::{CUT_DIMENSIONS, Forecast, Measures, PLANE_DIMENSIONS};
use crate::{CODE_BIAS, Isa, prefetch, prefetch_whole};

/// No bound is this large in size, so a threshold can be clamped to it.
const BEYOND_BOUNDS: i32 = 1 << 30;
/// The dense part seldom goes deeper.
const USUAL_CUTS: usize = 8;

/// A weight has so many bits after the point.
pub(super) const WEIGHT_BITS: u32 = 12;

/// What a row's measures at one cut are multiplied by. Neither is negative.
#[derive(Clone, Copy, Debug, Default)]
pub struct Factors {
    pub tail: i32,
    pub loss: i32,
}

/// A query in one unit.
#[derive(Clone)]
pub struct Integers {
    /// One for each dimension. A close one has 16 bits, but for the first, which may have more.
    pub values: Vec<i32>,
    /// For each cut.
    pub factors: Vec<Factors>,
    /// For each cut, the share of the unit that its values are in, out of [`Self::WHOLE_WEIGHT`]. Rough ones for narrow
    /// sums have less than the whole, and all others have the whole.
    pub weights: Vec<i32>,
}

/// What the dense kernel of an instruction set can multiply.
#[derive(Clone, Copy)]
pub struct RoughLimits {
    /// The largest size of an integer.
    pub value: i32,
    /// If sums are narrow, a row may pass the dense test needlessly if its product is this far below the ceiling, or
    /// farther. That is so for each cut before it is weighted, and for all of them afterwards.
    pub span: Option<u32>,
}

pub struct PlaneQuery {
    pub(super) isa: Isa,
    /// The rough integers, in the words that the kernel broadcasts.
    pub(super) words: Vec<i32>,
    pub(super) rough: Vec<RoughCut>,
    /// The rough unit is the close one times two to this power.
    shift: u32,
    pub(super) close: Vec<ClosePlane>,
    pub(super) forecast: Forecast,
}

#[derive(Clone, Copy, Default)]
#[cfg_attr(not(target_arch = "x86_64"), expect(dead_code))]
pub(super) struct RoughCut {
    /// What the bias in the rows' bytes adds to a wide sum.
    pub bias: i32,
    /// The tail's factor in the low 16 bits, and the loss's in the high ones.
    pub factors: i32,
    /// For narrow sums, the weighted ceilings up to here, rounded up.
    pub ceiling: i32,
    /// The same with the bias, times the whole weight, and so exact modulo 2^32.
    pub biased_ceiling: i32,
}

/// The words of one cut, for narrow sums. Each has the same 16 bits twice.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct NarrowCut {
    /// The integers of two dimensions each.
    pub pairs: [i32; CUT_DIMENSIONS / 2],
    /// That of this cut alone, with the bias, modulo 2^16.
    pub ceiling: i32,
    /// Out of 2^16.
    pub weight: i32,
}

#[repr(C, align(64))]
pub(super) struct ClosePlane {
    pub values: [i16; PLANE_DIMENSIONS],
    /// What the first integer has beyond its 16 bits in `values`.
    pub excess: i32,
    bias: i32,
    factors: Factors,
}

impl Isa {
    pub fn rough_limits(self) -> RoughLimits {
        match self.has_narrow_sums() {
            true => RoughLimits { value: 64, span: Some(1 << 16) },
            false => RoughLimits { value: 127, span: None },
        }
    }

    fn has_narrow_sums(self) -> bool {
        #[cfg(target_arch = "x86_64")]
        return self.0 == crate::Kind::Avx2;
        #[cfg(not(target_arch = "x86_64"))]
        false
    }
}

impl PlaneQuery {
    pub const MAX_ROUGH_FACTOR: i32 = i16::MAX as i32;
    /// The most that two signed bytes can be the digits of.
    pub const MAX_CLOSE_VALUE: i32 = 127 * 256 + 127;
    pub const MAX_CLOSE_FACTOR: i32 = 1 << 20;
    /// The most that the sizes of a query's integers may add up to.
    pub const MAX_TOTAL: i32 = 1 << 22;

    /// A unit of `rough` is `2^shift` units of `close`. If sums are narrow, no row's product with the values of
    /// `rough` in one cut, before they are weighted, may exceed that cut's entry in `ceilings`.
    #[inline(always)]
    pub fn new(
        isa: Isa,
        [rough, close]: [&Integers; 2],
        shift: u32,
        ceilings: &[i32],
        forecast: Forecast,
    ) -> Self {
        assert!(rough.fit(0, isa.rough_limits().value, Self::MAX_ROUGH_FACTOR), "rough sums are exact");
        assert!(
            close.fit(1, Self::MAX_CLOSE_VALUE, Self::MAX_CLOSE_FACTOR) && shift < 30,
            "close sums are exact"
        );
        let is_whole = |&weight: &i32| weight == Integers::WHOLE_WEIGHT;
        assert!(close.weights.iter().all(is_whole), "only rough integers are weighted");
        let (words, rough) = match isa.has_narrow_sums() {
            true => rough.for_narrow_sums(ceilings),
            false => {
                assert!(rough.weights.iter().all(is_whole), "only narrow sums are weighted");
                rough.for_wide_sums()
            }
        };
        let ends = close.biases().into_iter().zip(&close.factors).skip(1).step_by(2);
        let close = close.values.as_chunks().0.iter().zip(ends);
        let close = close.map(|(values, (bias, &factors))| ClosePlane::new(values, bias, factors)).collect();
        Self { isa, words, rough, shift, close, forecast }
    }

    /// Starts to fetch what the dense part needs first.
    #[inline]
    pub(super) fn prefetch(&self) {
        prefetch_whole(&self.rough[..self.rough.len().min(USUAL_CUTS)]);
        prefetch(&self.words[0]);
    }

    /// The least rough bound that reaches a close `threshold`.
    #[inline]
    pub(super) fn rough_threshold(&self, threshold: i32) -> i32 {
        -(-threshold.clamp(-BEYOND_BOUNDS, BEYOND_BOUNDS) >> self.shift)
    }
}

impl ClosePlane {
    #[inline(always)]
    fn new(integers: &[i32; PLANE_DIMENSIONS], bias: i32, factors: Factors) -> Self {
        let mut values = [0; PLANE_DIMENSIONS];
        values.iter_mut().zip(integers).for_each(|(value, &integer)| *value = integer as i16);
        values[0] = integers[0].clamp(-PlaneQuery::MAX_CLOSE_VALUE, PlaneQuery::MAX_CLOSE_VALUE) as i16;
        Self { values, excess: integers[0] - i32::from(values[0]), bias, factors }
    }

    /// `sum` is a row's product up to the end of this plane, with the bias.
    #[inline(always)]
    pub fn bounds(&self, sum: i32, Measures { tails, losses }: Measures) -> [i32; 2] {
        let radius = self.factors.tail * i32::from(tails[1]) + self.factors.loss * i32::from(losses[1]);
        [sum - self.bias - radius, sum - self.bias + radius]
    }
}

impl Factors {
    #[inline(always)]
    fn packed(self) -> i32 {
        self.tail | self.loss << 16
    }
}

impl Integers {
    pub const WHOLE_WEIGHT: i32 = 1 << WEIGHT_BITS;

    #[inline(always)]
    fn for_wide_sums(&self) -> (Vec<i32>, Vec<RoughCut>) {
        let cut = |(bias, factors): (i32, &Factors)| RoughCut {
            bias,
            factors: factors.packed(),
            ..RoughCut::default()
        };
        let cuts = self.biases().into_iter().zip(&self.factors).map(cut).collect();
        (self.values.as_chunks().0.iter().map(|&four| word(four)).collect(), cuts)
    }

    #[inline(always)]
    fn for_narrow_sums(&self, ceilings: &[i32]) -> (Vec<i32>, Vec<RoughCut>) {
        let twice = |half: i32| cast([half as u16; 2]);
        let (mut words, mut cuts) = (Vec::with_capacity(ceilings.len()), Vec::with_capacity(ceilings.len()));
        let (mut total, mut biased_ceiling) = (0i64, 0i32);
        for (cut, values) in self.values.as_chunks::<CUT_DIMENSIONS>().0.iter().enumerate() {
            let weight = self.weights[cut];
            assert!((0..Self::WHOLE_WEIGHT).contains(&weight), "a weight fits 16 bits");
            // No code is larger in size than the bias.
            let ceiling =
                ceilings[cut].min(i32::from(CODE_BIAS) * values.iter().map(|it| it.abs()).sum::<i32>());
            let biased = ceiling + i32::from(CODE_BIAS) * values.iter().sum::<i32>();
            let mut pairs = [0; CUT_DIMENSIONS / 2];
            pairs.iter_mut().zip(values.as_chunks().0).for_each(|(pair, &[a, b])| *pair = word([a, b, a, b]));
            words.push(NarrowCut {
                pairs,
                ceiling: twice(biased),
                weight: twice(weight << (16 - WEIGHT_BITS)),
            });
            total += i64::from(weight) * i64::from(ceiling);
            biased_ceiling = biased_ceiling.wrapping_add(weight.wrapping_mul(biased));
            let (factors, ceiling) = (self.factors[cut].packed(), -(-total >> WEIGHT_BITS) as i32);
            cuts.push(RoughCut { bias: 0, factors, ceiling, biased_ceiling });
        }
        (cast_slice(&words).to_vec(), cuts)
    }

    /// Whether they keep to the kernels' limits. Each from the `first` on must be within `value`.
    #[inline(always)]
    fn fit(&self, first: usize, value: i32, factor: i32) -> bool {
        let sizes = self.values.iter().map(|it| it.abs());
        self.values.len() == self.factors.len() / 2 * PLANE_DIMENSIONS
            && sizes.clone().skip(first).fold(0, i32::max) <= value
            && sizes.sum::<i32>() <= PlaneQuery::MAX_TOTAL
            && self
                .factors
                .iter()
                .all(|it| (0..=factor).contains(&it.tail) && (0..=factor).contains(&it.loss))
    }

    /// What the bias in the rows' bytes adds to a product, up to each cut.
    #[inline(always)]
    fn biases(&self) -> Vec<i32> {
        let mut biases = vec![0; self.factors.len()];
        let mut total = 0;
        for (bias, values) in biases.iter_mut().zip(self.values.as_chunks::<CUT_DIMENSIONS>().0) {
            total += values.iter().sum::<i32>();
            *bias = total * i32::from(CODE_BIAS);
        }
        biases
    }
}

#[inline(always)]
fn word([a, b, c, d]: [i32; 4]) -> i32 {
    cast([a as i8, b as i8, c as i8, d as i8])
}
