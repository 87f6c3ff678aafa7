//! Sixteen lanes on each instruction set, so that the scan by planes and the matrix product are written once.
//!
//! Some of these fuse a multiplication with an addition, and some round twice. So they serve bounds that
//! allow for either, and never a score.

#[cfg(target_arch = "x86_64")]
pub mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "aarch64")]
mod neon;
mod portable;

use crate::planes::QueryPlane;
use crate::tiles::Line;
use crate::{Isa, Kind};

pub const LANES: usize = 16;

/// Holding one proves that the processor has its instructions.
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

    /// A bit for each lane.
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
