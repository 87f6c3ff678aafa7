use std::arch::x86_64::*;

use bytemuck::cast;

use super::{LANES, Lanes, QueryPlane, Work};
use crate::tiles::Line;

/// Only [`run`] makes one.
#[derive(Clone, Copy)]
struct Avx512;

#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vnni,bmi1,bmi2,popcnt")]
pub fn run(work: impl Work) {
    work.run(Avx512);
}

impl Lanes for Avx512 {
    const IS_WIDE: bool = true;
    type Floats = __m512;
    /// Register `i` has bytes `4i` to `4i + 3` of every row.
    type Rows = [__m512i; LANES];

    #[inline(always)]
    fn load(self, values: [f32; LANES]) -> __m512 {
        cast(values)
    }

    #[inline(always)]
    fn store(self, values: __m512) -> [f32; LANES] {
        cast(values)
    }

    #[inline(always)]
    fn splat(self, value: f32) -> __m512 {
        // SAFETY: `self` proves that the processor has these instructions.
        unsafe { _mm512_set1_ps(value) }
    }

    #[inline(always)]
    fn mul(self, a: __m512, b: __m512) -> __m512 {
        // SAFETY: as above.
        unsafe { _mm512_mul_ps(a, b) }
    }

    #[inline(always)]
    fn mul_add(self, a: __m512, b: __m512, c: __m512) -> __m512 {
        // SAFETY: as above.
        unsafe { _mm512_fmadd_ps(a, b, c) }
    }

    #[inline(always)]
    fn at_least(self, values: __m512, threshold: f32) -> u16 {
        // SAFETY: as above.
        unsafe { _mm512_cmp_ps_mask::<_CMP_GE_OQ>(values, self.splat(threshold)) }
    }

    /// Transposes 16 × 16 words: first the 4 × 4 within each quarter of a register, and then the quarters.
    #[inline(always)]
    fn load_rows(self, rows: [&Line; LANES]) -> Self::Rows {
        // SAFETY: as above.
        unsafe {
            let mut words = [[_mm512_setzero_si512(); 4]; 4];
            for (four, rows) in rows.as_chunks::<4>().0.iter().enumerate() {
                let [a, b, c, d] = [cast(*rows[0]), cast(*rows[1]), cast(*rows[2]), cast(*rows[3])];
                let low = [_mm512_unpacklo_epi32(a, b), _mm512_unpacklo_epi32(c, d)];
                let high = [_mm512_unpackhi_epi32(a, b), _mm512_unpackhi_epi32(c, d)];
                words[0][four] = _mm512_unpacklo_epi64(low[0], low[1]);
                words[1][four] = _mm512_unpackhi_epi64(low[0], low[1]);
                words[2][four] = _mm512_unpacklo_epi64(high[0], high[1]);
                words[3][four] = _mm512_unpackhi_epi64(high[0], high[1]);
            }
            let mut columns = [_mm512_setzero_si512(); LANES];
            for (word, &[a, b, c, d]) in words.iter().enumerate() {
                let even = [_mm512_shuffle_i32x4::<0x88>(a, b), _mm512_shuffle_i32x4::<0x88>(c, d)];
                let odd = [_mm512_shuffle_i32x4::<0xdd>(a, b), _mm512_shuffle_i32x4::<0xdd>(c, d)];
                columns[word] = _mm512_shuffle_i32x4::<0x88>(even[0], even[1]);
                columns[word + 4] = _mm512_shuffle_i32x4::<0x88>(odd[0], odd[1]);
                columns[word + 8] = _mm512_shuffle_i32x4::<0xdd>(even[0], even[1]);
                columns[word + 12] = _mm512_shuffle_i32x4::<0xdd>(odd[0], odd[1]);
            }
            columns
        }
    }

    #[inline(always)]
    fn products(self, rows: &Self::Rows, query: &QueryPlane) -> __m512 {
        // SAFETY: as above.
        unsafe {
            // Two sums, or each product would wait for the one before.
            let mut sums = [_mm512_set1_epi32(query.start), _mm512_setzero_si512()];
            for word in 0..LANES {
                sums[word % 2] =
                    _mm512_dpbusd_epi32(sums[word % 2], rows[word], _mm512_set1_epi32(query.word(word)));
            }
            _mm512_cvtepi32_ps(_mm512_add_epi32(sums[0], sums[1]))
        }
    }

    #[inline(always)]
    fn product(self, row: &Line, query: &QueryPlane) -> i32 {
        // SAFETY: as above.
        unsafe {
            query.start
                + _mm512_reduce_add_epi32(_mm512_dpbusd_epi32(
                    _mm512_setzero_si512(),
                    cast(*row),
                    cast(query.codes),
                ))
        }
    }
}
