//! A query as the integers that a scan by planes multiplies, and the limits that keep every sum within 31 bits.

use bytemuck::cast;

use super::{CUT_DIMENSIONS, Forecast, Measures, PLANE_DIMENSIONS};
use crate::{CODE_BIAS, Isa, prefetch, prefetch_whole};

/// No bound is this large in size, so a threshold can be clamped to it.
const BEYOND_BOUNDS: i32 = 1 << 30;
/// The dense part seldom goes deeper.
const USUAL_CUTS: usize = 8;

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
}

/// What the dense kernel of an instruction set can multiply.
#[derive(Clone, Copy)]
pub struct RoughLimits {
    /// The largest size of an integer.
    pub value: i32,
    /// A row whose product is this far below the ceiling, or farther, may pass the dense test needlessly.
    pub span: u32,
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

#[derive(Clone, Copy)]
pub(super) struct RoughCut {
    /// What the bias in the rows' bytes adds to a product.
    pub bias: i32,
    /// The tail's factor in the low 16 bits, and the loss's in the high ones.
    pub factors: i32,
    /// No row's product is above this, with the bias.
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code))]
    pub ceiling: i32,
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
            true => RoughLimits { value: 64, span: 1 << 16 },
            false => RoughLimits { value: 127, span: u32::MAX },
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

    /// A unit of `rough` is `2^shift` units of `close`. For each cut, no row's product with `rough` may exceed that
    /// cut's entry in `ceilings`.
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
        let words = match isa.has_narrow_sums() {
            true => Vec::from_iter(rough.values.as_chunks().0.iter().map(|&[a, b]| word([a, b, a, b]))),
            false => Vec::from_iter(rough.values.as_chunks().0.iter().map(|&four| word(four))),
        };
        let rough_cut = |((bias, factors), &ceiling): ((i32, &Factors), &i32)| RoughCut {
            bias,
            factors: factors.tail | factors.loss << 16,
            ceiling: bias + ceiling.min(Self::MAX_TOTAL * i32::from(CODE_BIAS)),
        };
        let rough = rough.biases().into_iter().zip(&rough.factors).zip(ceilings).map(rough_cut).collect();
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

impl Integers {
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
