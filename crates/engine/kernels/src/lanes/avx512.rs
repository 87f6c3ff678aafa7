use std::arch::x86_64::*;

use bytemuck::cast;

use super::{LANES, Lanes, Work};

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
    fn mul_add(self, a: __m512, b: __m512, c: __m512) -> __m512 {
        // SAFETY: as above.
        unsafe { _mm512_fmadd_ps(a, b, c) }
    }
}
