use std::arch::x86_64::*;

use bytemuck::cast;

use super::{LANES, Lanes, Work};

/// Only [`run`] makes one.
#[derive(Clone, Copy)]
struct Avx2;

#[target_feature(enable = "avx2,fma,bmi1,bmi2,popcnt")]
pub fn run(work: impl Work) {
    work.run(Avx2);
}

impl Lanes for Avx2 {
    type Floats = [__m256; 2];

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
    fn mul_add(self, a: Self::Floats, b: Self::Floats, c: Self::Floats) -> Self::Floats {
        // SAFETY: as above.
        unsafe { [_mm256_fmadd_ps(a[0], b[0], c[0]), _mm256_fmadd_ps(a[1], b[1], c[1])] }
    }
}
