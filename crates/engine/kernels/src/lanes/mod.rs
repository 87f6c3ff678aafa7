//! Sixteen lanes on each instruction set, so that the scan by planes and the matrix product are written once.
//!
//! Some instruction sets fuse a multiplication with an addition, and others round twice. So these operations
//! are used only for bounds that allow for either, and never for a score.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "aarch64")]
mod neon;
mod portable;

use crate::query::round;
use crate::rounding::round_up;
use crate::tiles::Line;
use crate::{CODE_BIAS, Isa, Kind, LINE_BYTES};

pub const LANES: usize = 16;
/// A plane of a code is one cache line.
pub const PLANE_DIMENSIONS: usize = LINE_BYTES;
const MAX_CODE: f64 = 127.0;

/// One plane of a query.
#[derive(Clone, Copy)]
#[repr(C, align(16))]
pub struct QueryPlane {
    pub(crate) codes: [i8; PLANE_DIMENSIONS],
    /// What a sum of products starts from, which cancels the bias in the rows' codes.
    pub(crate) start: i32,
    pub(crate) step: f32,
    pub tail: f32,
}

impl QueryPlane {
    /// Codes `values` with as many levels as the instruction set can multiply exactly. The tail is left 0.
    #[inline(always)]
    pub fn near(isa: Isa, values: &[f64; PLANE_DIMENSIONS]) -> Self {
        let least_step = match isa.0 {
            #[cfg(target_arch = "x86_64")]
            crate::Kind::Avx2 => avx2::least_step(values),
            _ => {
                f64::from_bits(values.iter().fold(0, |most, value| most.max(value.abs().to_bits())))
                    / MAX_CODE
            }
        };
        let step = round_up(least_step);
        let per_step = if step > 0.0 { 1.0 / f64::from(step) } else { 0.0 };
        let mut codes = [0; PLANE_DIMENSIONS];
        for (code, value) in codes.iter_mut().zip(values) {
            *code = round((value * per_step) as f32).1;
        }
        let sum: i32 = codes.iter().map(|&code| i32::from(code)).sum();
        Self { codes, start: -i32::from(CODE_BIAS) * sum, step, tail: 0.0 }
    }

    pub fn codes(&self) -> &[i8; PLANE_DIMENSIONS] {
        &self.codes
    }

    /// Four neighbouring codes, which multiply the same four dimensions of each row.
    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    pub(crate) fn word(&self, number: usize) -> i32 {
        bytemuck::cast(self.codes.as_chunks::<4>().0[number])
    }

    pub fn step(&self) -> f32 {
        self.step
    }
}

/// The operations on sixteen lanes. A value of such a type proves that the processor has its instructions.
pub trait Lanes: Copy {
    /// Whether the registers can hold 24 `Floats`. Otherwise they hold six.
    const IS_WIDE: bool = false;
    type Floats: Copy;
    /// A line of biased codes for each lane, in the form that multiplies fastest.
    type Rows;

    fn load(self, values: [f32; LANES]) -> Self::Floats;

    fn store(self, values: Self::Floats) -> [f32; LANES];

    #[inline(always)]
    fn splat(self, value: f32) -> Self::Floats {
        self.load([value; LANES])
    }

    /// The low and the high 16 bits of each, as the upper halves of floats.
    #[inline(always)]
    fn split_halves(self, pairs: [u32; LANES]) -> [Self::Floats; 2] {
        let mut halves = [[0.0; LANES]; 2];
        for lane in 0..LANES {
            halves[0][lane] = f32::from_bits(pairs[lane] << 16);
            halves[1][lane] = f32::from_bits(pairs[lane] & 0xffff_0000);
        }
        [self.load(halves[0]), self.load(halves[1])]
    }

    fn mul(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;

    /// `a × b + c`.
    fn mul_add(self, a: Self::Floats, b: Self::Floats, c: Self::Floats) -> Self::Floats;

    /// A bit for each lane, set if its value is at least the threshold.
    fn at_least(self, values: Self::Floats, threshold: f32) -> u16;

    fn load_rows(self, rows: [&Line; LANES]) -> Self::Rows;

    /// Each row's codes, less their bias, times the query's. The sums are below 2^24, and so exact.
    fn products(self, rows: &Self::Rows, query: &QueryPlane) -> Self::Floats;

    /// The same for two queries. It is quicker where the rows don't fit the registers, since each is loaded once.
    #[inline(always)]
    fn products_of_two(self, rows: &Self::Rows, queries: [&QueryPlane; 2]) -> [Self::Floats; 2] {
        [self.products(rows, queries[0]), self.products(rows, queries[1])]
    }

    /// The same for a single query, from rows as they are stored.
    #[inline(always)]
    fn products_alone(self, rows: [&Line; LANES], query: &QueryPlane) -> Self::Floats {
        self.products(&self.load_rows(rows), query)
    }

    /// The same for one row and one query.
    fn product(self, row: &Line, query: &QueryPlane) -> i32;
}

/// Code that is compiled once for each instruction set. All that it calls must be `#[inline(always)]`.
pub trait Work {
    fn run<L: Lanes>(self, simd: L);
}

impl Isa {
    pub(crate) fn run(self, work: impl Work) {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: `available` saw the features before it made `self`.
            Kind::Avx512Vnni => unsafe { avx512::run(work) },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: as above.
            Kind::Avx2 => unsafe { avx2::run(work) },
            #[cfg(target_arch = "aarch64")]
            // SAFETY: as above.
            Kind::Neon => unsafe { neon::run(work) },
            Kind::Portable => work.run(portable::Portable),
        }
    }
}
