use std::arch::aarch64::*;
use std::array;

use bytemuck::cast;

use super::{LANES, Lanes, Work};

/// Only [`run`] makes one.
#[derive(Clone, Copy)]
struct Neon;

#[target_feature(enable = "dotprod")]
pub fn run(work: impl Work) {
    work.run(Neon);
}

impl Lanes for Neon {
    type Floats = [float32x4_t; 4];

    #[inline(always)]
    fn load(self, values: [f32; LANES]) -> Self::Floats {
        cast(values)
    }

    #[inline(always)]
    fn store(self, values: Self::Floats) -> [f32; LANES] {
        cast(values)
    }

    #[inline(always)]
    fn mul_add(self, a: Self::Floats, b: Self::Floats, c: Self::Floats) -> Self::Floats {
        // SAFETY: as above.
        array::from_fn(|i| unsafe { vfmaq_f32(c[i], a[i], b[i]) })
    }
}
