//! Sixteen lanes on each instruction set, so that the matrix product is written once.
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

use crate::{Isa, Kind};

pub const LANES: usize = 16;

/// The operations on sixteen lanes. A value of such a type proves that the processor has its instructions.
pub trait Lanes: Copy {
    /// Whether the registers can hold 24 `Floats`. Otherwise they hold six.
    const IS_WIDE: bool = false;
    type Floats: Copy;

    fn load(self, values: [f32; LANES]) -> Self::Floats;

    fn store(self, values: Self::Floats) -> [f32; LANES];

    #[inline(always)]
    fn splat(self, value: f32) -> Self::Floats {
        self.load([value; LANES])
    }

    /// `a × b + c`.
    fn mul_add(self, a: Self::Floats, b: Self::Floats, c: Self::Floats) -> Self::Floats;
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
            Kind::Amx | Kind::Avx512Vnni => unsafe { avx512::run(work) },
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
