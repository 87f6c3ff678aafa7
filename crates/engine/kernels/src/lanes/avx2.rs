//! AVX2 multiplies bytes into sums of two in 16 bits, and widening each of those would take a second
//! multiplication. So the sums of a *run* of four words are added up in 16 bits first.
//!
//! **That is exact.** A 16-bit lane takes the same two bytes of each word of a run. Among these eight codes of the
//! query, the positive ones add up to at most 128, and so do the negative ones in size. Whatever the row, every
//! partial sum is then within ±255 × 128, which fits.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{LANES, Lanes, PLANE_DIMENSIONS, QueryPlane, Work};
use crate::avx2::pinned;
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
        self.products_of(rows, [query])[0]
    }

    #[inline(always)]
    fn products_of_two(self, rows: &Self::Rows, queries: [&QueryPlane; 2]) -> [Self::Floats; 2] {
        self.products_of(rows, queries)
    }

    /// A run of a row is half a register. Four rows are added up across their runs' words in 16 bits, each into
    /// its own word. That takes half the instructions of transposing them first.
    #[inline(always)]
    fn products_alone(self, rows: [&Line; LANES], query: &QueryPlane) -> Self::Floats {
        let codes: [__m256i; 2] = cast(query.codes);
        // SAFETY: as above.
        unsafe {
            let mut fours = [_mm256_setzero_si256(); 4];
            for (four, rows) in fours.iter_mut().zip(rows.as_chunks::<4>().0) {
                for (half, &codes) in codes.iter().enumerate() {
                    let mut pairs = [_mm256_setzero_si256(); 4];
                    for (pairs, row) in pairs.iter_mut().zip(rows) {
                        *pairs = _mm256_maddubs_epi16(cast::<_, [__m256i; 2]>(**row)[half], codes);
                    }
                    let [a, b, c, d] = pairs;
                    let ab = _mm256_add_epi16(_mm256_unpacklo_epi32(a, b), _mm256_unpackhi_epi32(a, b));
                    let cd = _mm256_add_epi16(_mm256_unpacklo_epi32(c, d), _mm256_unpackhi_epi32(c, d));
                    let runs = _mm256_add_epi16(_mm256_unpacklo_epi64(ab, cd), _mm256_unpackhi_epi64(ab, cd));
                    *four = _mm256_add_epi32(*four, _mm256_madd_epi16(runs, _mm256_set1_epi16(1)));
                }
            }
            let mut floats = [_mm256_setzero_ps(); 2];
            for (floats, &[low, high]) in floats.iter_mut().zip(fours.as_chunks().0) {
                let even = _mm256_permute2x128_si256::<0x20>(low, high);
                let odd = _mm256_permute2x128_si256::<0x31>(low, high);
                let sums = _mm256_add_epi32(_mm256_add_epi32(even, odd), _mm256_set1_epi32(query.start));
                *floats = _mm256_cvtepi32_ps(sums);
            }
            floats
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

impl Avx2 {
    #[inline(always)]
    fn products_of<const N: usize>(
        self,
        rows: &<Self as Lanes>::Rows,
        queries: [&QueryPlane; N],
    ) -> [[__m256; 2]; N] {
        // Left to itself, the compiler takes the rows apart, copies them to unaligned places and runs out of registers.
        let rows = std::hint::black_box(rows);
        // SAFETY: `self` proves that the processor has these instructions.
        unsafe {
            let mut sums = [[_mm256_setzero_si256(); 2]; N];
            for (sums, query) in sums.iter_mut().zip(queries) {
                *sums = [_mm256_set1_epi32(query.start); 2];
            }
            for (run, rows) in rows.as_chunks::<RUN_WORDS>().0.iter().enumerate() {
                let mut narrow = [[_mm256_setzero_si256(); 2]; N];
                for (word, halves) in rows.iter().enumerate() {
                    for (narrow, query) in narrow.iter_mut().zip(queries) {
                        let codes = _mm256_set1_epi32(query.word(run * RUN_WORDS + word));
                        for (narrow, &half) in narrow.iter_mut().zip(halves) {
                            *narrow = pinned(_mm256_add_epi16(*narrow, _mm256_maddubs_epi16(half, codes)));
                        }
                    }
                }
                for (sum, &narrow) in sums.as_flattened_mut().iter_mut().zip(narrow.as_flattened()) {
                    *sum = pinned(_mm256_add_epi32(*sum, _mm256_madd_epi16(narrow, _mm256_set1_epi16(1))));
                }
            }
            let mut floats = [[_mm256_setzero_ps(); 2]; N];
            for (float, &sum) in floats.as_flattened_mut().iter_mut().zip(sums.as_flattened()) {
                *float = _mm256_cvtepi32_ps(sum);
            }
            floats
        }
    }
}
