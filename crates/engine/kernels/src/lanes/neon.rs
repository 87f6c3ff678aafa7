use std::arch::aarch64::*;
use std::array;

use bytemuck::cast;

use super::{LANES, Lanes, QueryPlane, Work};
use crate::neon::add_products;
use crate::tiles::Line;

/// Only [`run`] makes one.
#[derive(Clone, Copy)]
struct Neon;

#[target_feature(enable = "dotprod")]
pub fn run(work: impl Work) {
    work.run(Neon);
}

impl Lanes for Neon {
    type Floats = [float32x4_t; 4];
    /// The rows as they are but for their bias, since NEON multiplies signed bytes. Adding up a row's four
    /// lanes is cheap here, so nothing is transposed.
    type Rows = [[int8x16_t; 4]; LANES];

    #[inline(always)]
    fn load(self, values: [f32; LANES]) -> Self::Floats {
        cast(values)
    }

    #[inline(always)]
    fn store(self, values: Self::Floats) -> [f32; LANES] {
        cast(values)
    }

    #[inline(always)]
    fn mul(self, a: Self::Floats, b: Self::Floats) -> Self::Floats {
        // SAFETY: `self` proves that the processor has these instructions.
        array::from_fn(|i| unsafe { vmulq_f32(a[i], b[i]) })
    }

    #[inline(always)]
    fn mul_add(self, a: Self::Floats, b: Self::Floats, c: Self::Floats) -> Self::Floats {
        // SAFETY: as above.
        array::from_fn(|i| unsafe { vfmaq_f32(c[i], a[i], b[i]) })
    }

    #[inline(always)]
    fn at_least(self, values: Self::Floats, threshold: f32) -> u16 {
        let bits: [uint32x4_t; 4] = cast(array::from_fn::<u32, LANES, _>(|lane| 1 << lane));
        // SAFETY: as above.
        unsafe {
            let mut reaching = vdupq_n_u32(0);
            for (values, bits) in values.into_iter().zip(bits) {
                reaching = vbslq_u32(bits, vcgeq_f32(values, vdupq_n_f32(threshold)), reaching);
            }
            vaddvq_u32(reaching) as u16
        }
    }

    #[inline(always)]
    fn load_rows(self, rows: [&Line; LANES]) -> Self::Rows {
        // SAFETY: as above.
        let signed = |codes| unsafe { veorq_s8(codes, vdupq_n_s8(i8::MIN)) };
        rows.map(|row| cast::<_, [int8x16_t; 4]>(*row).map(signed))
    }

    #[inline(always)]
    fn products(self, rows: &Self::Rows, query: &QueryPlane) -> Self::Floats {
        let query: [int8x16_t; 4] = cast(query.codes);
        // SAFETY: as above.
        unsafe {
            let mut totals = [vdupq_n_f32(0.0); 4];
            for (total, rows) in totals.iter_mut().zip(rows.as_chunks::<4>().0) {
                let mut sums = [vdupq_n_s32(0); 4];
                for quarter in 0..4 {
                    for (sum, row) in sums.iter_mut().zip(rows) {
                        *sum = add_products(*sum, row[quarter], query[quarter]);
                    }
                }
                *total =
                    vcvtq_f32_s32(vpaddq_s32(vpaddq_s32(sums[0], sums[1]), vpaddq_s32(sums[2], sums[3])));
            }
            totals
        }
    }

    #[inline(always)]
    fn product(self, row: &Line, query: &QueryPlane) -> i32 {
        let row: [int8x16_t; 4] = cast(*row);
        let query: [int8x16_t; 4] = cast(query.codes);
        // SAFETY: as above.
        unsafe {
            let mut sums = vdupq_n_s32(0);
            for (row, query) in row.into_iter().zip(query) {
                sums = add_products(sums, veorq_s8(row, vdupq_n_s8(i8::MIN)), query);
            }
            vaddvq_s32(sums)
        }
    }
}
