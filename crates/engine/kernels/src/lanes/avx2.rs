//! AVX2 multiplies bytes into sums of two in 16 bits, and widening each of those would take a second
//! multiplication. So the sums of a *run* of four words are added up in 16 bits first.
//!
//! **That is exact.** A 16-bit lane takes the same two bytes of each word of a run. Among these eight codes of the
//! query, the positive ones add up to at most 128, and so do the negative ones in size. Whatever the row, every
//! partial sum is then within ±255 × 128, which fits.

use std::arch::x86_64::*;

use bytemuck::{cast, cast_ref};

use super::{LANES, Lanes, Work};
use crate::avx2::pinned;
use crate::planes::{PLANE_DIMENSIONS, QueryPlane};
use crate::tiles::Line;

const RUN_WORDS: usize = 4;
/// What a lane's codes add up to before rounding, which can add a half to each.
const LANE_AIM: f64 = 128.0 - RUN_WORDS as f64;

/// The finest step with which no lane of a query's plane overflows.
#[inline(always)]
pub fn least_step(values: &[f64; PLANE_DIMENSIONS]) -> f64 {
    let mut largest = 0.0f64;
    for run in values.as_chunks::<4>().0.chunks(RUN_WORDS) {
        for first in [0, 2] {
            let lane = run.iter().flat_map(|word| &word[first..first + 2]);
            let positive: f64 = lane.clone().map(|value| value.max(0.0)).sum();
            let negative: f64 = lane.map(|value| value.min(0.0)).sum();
            largest = largest.max(positive).max(-negative);
        }
    }
    largest / LANE_AIM
}

/// Only [`run`] makes one.
#[derive(Clone, Copy)]
struct Avx2;

#[target_feature(enable = "avx2,fma,bmi1,bmi2,popcnt")]
pub fn run(work: impl Work) {
    work.run(Avx2);
}

impl Lanes for Avx2 {
    type Floats = [__m256; 2];
    /// Pair `i` has bytes `4i` to `4i + 3` of every row.
    type Rows = [[__m256i; 2]; LANES];

    #[inline(always)]
    fn load(self, values: [f32; LANES]) -> Self::Floats {
        cast(values)
    }

    #[inline(always)]
    fn store(self, values: Self::Floats) -> [f32; LANES] {
        cast(values)
    }

    #[inline(always)]
    fn splat(self, value: f32) -> Self::Floats {
        // SAFETY: `self` proves that the processor has these instructions.
        unsafe { [_mm256_set1_ps(value); 2] }
    }

    #[inline(always)]
    fn mul(self, a: Self::Floats, b: Self::Floats) -> Self::Floats {
        // SAFETY: as above.
        unsafe { [_mm256_mul_ps(a[0], b[0]), _mm256_mul_ps(a[1], b[1])] }
    }

    #[inline(always)]
    fn mul_add(self, a: Self::Floats, b: Self::Floats, c: Self::Floats) -> Self::Floats {
        // SAFETY: as above.
        unsafe { [_mm256_fmadd_ps(a[0], b[0], c[0]), _mm256_fmadd_ps(a[1], b[1], c[1])] }
    }

    #[inline(always)]
    fn at_least(self, values: Self::Floats, threshold: f32) -> u16 {
        // SAFETY: as above.
        unsafe {
            let low = _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_GE_OQ>(values[0], _mm256_set1_ps(threshold)));
            let high = _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_GE_OQ>(values[1], _mm256_set1_ps(threshold)));
            (low | high << 8) as u16
        }
    }

    /// A register is loaded with a quarter of each of two rows. That leaves 4 × 4 words to transpose in each half.
    #[inline(always)]
    fn load_rows(self, rows: [&Line; LANES]) -> Self::Rows {
        // SAFETY: as above, and a line has four quarters.
        unsafe {
            let mut columns = [[_mm256_setzero_si256(); 2]; LANES];
            for (half, rows) in rows.as_chunks::<8>().0.iter().enumerate() {
                for quarter in 0..4 {
                    let mut pairs = [_mm256_setzero_si256(); 4];
                    for (row, pair) in pairs.iter_mut().enumerate() {
                        let low = rows[row].as_ptr().cast::<__m128i>().add(quarter);
                        let high = rows[row + 4].as_ptr().cast::<__m128i>().add(quarter);
                        *pair = _mm256_loadu2_m128i(high, low);
                    }
                    let [a, b, c, d] = pairs;
                    let low = [_mm256_unpacklo_epi32(a, b), _mm256_unpacklo_epi32(c, d)];
                    let high = [_mm256_unpackhi_epi32(a, b), _mm256_unpackhi_epi32(c, d)];
                    columns[4 * quarter][half] = _mm256_unpacklo_epi64(low[0], low[1]);
                    columns[4 * quarter + 1][half] = _mm256_unpackhi_epi64(low[0], low[1]);
                    columns[4 * quarter + 2][half] = _mm256_unpacklo_epi64(high[0], high[1]);
                    columns[4 * quarter + 3][half] = _mm256_unpackhi_epi64(high[0], high[1]);
                }
            }
            columns
        }
    }

    #[inline(always)]
    fn products(self, rows: &Self::Rows, query: &QueryPlane) -> Self::Floats {
        let words: &[i32; LANES] = cast_ref(&query.codes);
        // Left to itself, the compiler takes the rows apart, copies them to unaligned places and runs out of registers.
        let rows = std::hint::black_box(rows);
        // SAFETY: as above.
        unsafe {
            let mut sums = [_mm256_set1_epi32(query.start); 2];
            for run in 0..LANES / RUN_WORDS {
                let mut narrow = [_mm256_setzero_si256(); 2];
                for word in run * RUN_WORDS..(run + 1) * RUN_WORDS {
                    for (narrow, &half) in narrow.iter_mut().zip(&rows[word]) {
                        let pairs = _mm256_maddubs_epi16(half, _mm256_set1_epi32(words[word]));
                        *narrow = _mm256_add_epi16(*narrow, pairs);
                    }
                }
                for (sum, narrow) in sums.iter_mut().zip(narrow) {
                    *sum = pinned(_mm256_add_epi32(*sum, _mm256_madd_epi16(narrow, _mm256_set1_epi16(1))));
                }
            }
            [_mm256_cvtepi32_ps(sums[0]), _mm256_cvtepi32_ps(sums[1])]
        }
    }

    #[inline(always)]
    fn product(self, row: &Line, query: &QueryPlane) -> i32 {
        let row: [__m256i; 2] = cast(*row);
        let codes: [__m256i; 2] = cast(query.codes);
        // SAFETY: as above.
        unsafe {
            let low = _mm256_madd_epi16(_mm256_maddubs_epi16(row[0], codes[0]), _mm256_set1_epi16(1));
            let high = _mm256_madd_epi16(_mm256_maddubs_epi16(row[1], codes[1]), _mm256_set1_epi16(1));
            cast::<_, [i32; 8]>(_mm256_add_epi32(low, high)).into_iter().fold(query.start, i32::wrapping_add)
        }
    }
}
