//! SIMD behind safe functions. Every instruction set gives a score the same bits.
//!
//! Holding an [`Isa`] proves that this processor has it, which is what makes the calls safe.

#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod lanes;
mod matrix;
#[cfg(target_arch = "aarch64")]
mod neon;
mod planes;
mod portable;
mod query;
mod reading;
mod rounding;
mod tiles;
mod unpack;

use std::sync::LazyLock;

pub use matrix::Matrix;
pub use planes::{
    CUT_DIMENSIONS, Factors, Forecast, GROUP_ROWS, Integers, MAX_PLANES, Measures, PLANE_DIMENSIONS, Plane,
    PlaneQuery, PlaneRequest, Probe, RoughLimits, Survivor,
};
pub use query::Query;
pub use reading::{Check, READ_ROWS, Reading};
pub use rounding::round_up;
use tiles::{Kernel, Tiles};
pub use tiles::{Line, Multiplier};

/// Codes are padded to a multiple of this many bytes: one cache line, and the widest register.
pub const LINE_BYTES: usize = 64;
/// The longest code whose sum of products cannot overflow an `i32`.
pub const MAX_CODE_BYTES: usize = 1 << 13;
/// Added to a row's codes, since the processor multiplies unsigned bytes with signed ones.
pub const CODE_BIAS: u8 = 128;

/// Starts to fetch the cache line where `value` begins. It never faults, even if its page is on disk.
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    prefetch_address(value);
}

/// Like [`prefetch`], for every cache line of the value.
#[inline(always)]
pub fn prefetch_whole<T: ?Sized>(value: &T) {
    lines_of(value).for_each(prefetch_address);
}

/// Like [`prefetch_whole`], for a value that will be written, and that another core may have written last.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn prefetch_to_write<T: ?Sized>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    for line in lines_of(value) {
        // SAFETY: a hint, which the processors that lack it ignore.
        unsafe {
            std::arch::asm!("prefetchw [{}]", in(reg) line, options(readonly, nostack, preserves_flags))
        };
    }
}

#[inline(always)]
fn lines_of<T: ?Sized>(value: &T) -> impl Iterator<Item = *const u8> {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let lines = (start.addr() % LINE_BYTES + size_of_val(value)).div_ceil(LINE_BYTES);
    (0..lines).map(move |line| start.wrapping_add(line * LINE_BYTES))
}

#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
fn prefetch_address<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a hint, which every such processor has.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
}

/// Every real processor with AVX2 has them, but a virtual machine may hide them.
#[cfg(target_arch = "x86_64")]
fn has_bit_instructions() -> bool {
    is_x86_feature_detected!("popcnt")
        && is_x86_feature_detected!("lzcnt")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("bmi2")
}

/// An instruction set that this processor has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Isa(Kind);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    /// AVX-512 VNNI, with AMX for scans by planes.
    #[cfg(target_arch = "x86_64")]
    Amx,
    #[cfg(target_arch = "x86_64")]
    Avx512Vnni,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "aarch64")]
    Neon,
    Portable,
}

impl Isa {
    pub fn best() -> Self {
        static BEST: LazyLock<Isa> =
            LazyLock::new(|| Isa::available().next().expect("portable code runs anywhere"));
        *BEST
    }

    /// The instruction sets of this processor, the fastest first.
    pub fn available() -> impl Iterator<Item = Self> {
        let kinds = [
            #[cfg(target_arch = "x86_64")]
            (Kind::Amx, planes::has_sound_amx() && has_bit_instructions()),
            #[cfg(target_arch = "x86_64")]
            (Kind::Avx512Vnni, avx512::is_available() && has_bit_instructions()),
            #[cfg(target_arch = "x86_64")]
            (
                Kind::Avx2,
                is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") && has_bit_instructions(),
            ),
            #[cfg(target_arch = "aarch64")]
            (Kind::Neon, std::arch::is_aarch64_feature_detected!("dotprod")),
            (Kind::Portable, true),
        ];
        kinds.into_iter().filter(|&(_, present)| present).map(|(kind, _)| Self(kind))
    }

    /// How many queries share a register, when there are this many in all.
    #[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
    fn pack_width(self, queries: usize) -> usize {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Kind::Amx if queries >= tiles::LEAST_IN_WORD_TILES => tiles::WORD_TILE_QUERIES,
            #[cfg(target_arch = "x86_64")]
            Kind::Amx | Kind::Avx512Vnni if queries <= avx512::MAX_UNPACKED => 1,
            #[cfg(target_arch = "x86_64")]
            Kind::Amx | Kind::Avx512Vnni => avx512::Avx512::PACKED,
            #[cfg(target_arch = "x86_64")]
            Kind::Avx2 => avx2::Avx2::PACKED,
            #[cfg(target_arch = "aarch64")]
            Kind::Neon => neon::Neon::PACKED,
            Kind::Portable => portable::Portable::PACKED,
        }
    }

    fn multiply(self, tiles: Tiles) {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: `available` saw the features, and got the tiles, before it made `self`.
            Kind::Amx if tiles.is_by_words() => unsafe { planes::multiply_in_tiles(tiles.by_words()) },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: `available` saw the features before it made `self`.
            Kind::Amx | Kind::Avx512Vnni => unsafe { avx512::multiply(tiles) },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: as above.
            Kind::Avx2 => unsafe { avx2::multiply(tiles) },
            #[cfg(target_arch = "aarch64")]
            // SAFETY: as above.
            Kind::Neon => unsafe { neon::multiply(tiles) },
            Kind::Portable => portable::multiply(tiles),
        }
    }

    /// One row's codes, less their bias, times wider integers. Exact if the sum fits.
    #[inline]
    pub fn code_dot(self, codes: &[u8], query: &[i16]) -> i32 {
        assert!(
            codes.len() == query.len() && codes.len().is_multiple_of(LINE_BYTES),
            "codes are whole lines"
        );
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: `available` saw the features before it made `self`.
            Kind::Amx | Kind::Avx512Vnni => unsafe { avx512::code_dot(codes, query) },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: as above.
            Kind::Avx2 => unsafe { avx2::code_dot(codes, query) },
            _ => portable::code_dot(codes, query),
        }
    }

    /// Calls `visit` with the place of each value that is at least `threshold`, in order.
    #[inline]
    pub fn reaching(self, values: &[f32], threshold: f32, mut visit: impl FnMut(usize)) {
        for (number, values) in values.chunks(64).enumerate() {
            let mut bits = self.reaching_bits(values, threshold);
            while bits != 0 {
                visit(64 * number + bits.trailing_zeros() as usize);
                bits &= bits - 1;
            }
        }
    }

    #[inline]
    fn reaching_bits(self, values: &[f32], threshold: f32) -> u64 {
        match (self.0, values.first_chunk::<64>()) {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: `available` saw the features before it made `self`.
            (Kind::Amx | Kind::Avx512Vnni, Some(values)) => unsafe { avx512::reaching(values, threshold) },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: as above.
            (Kind::Avx2, Some(values)) => unsafe { avx2::reaching(values, threshold) },
            _ => portable::reaching(values, threshold),
        }
    }

    /// The dot product that scores are defined by, before it is rounded to `f32`.
    pub fn exact_dot(self, a: &[f32], b: &[f32]) -> f64 {
        assert_eq!(a.len(), b.len(), "vectors of one collection have one length");
        self.vectorize(
            #[inline(always)]
            || portable::exact_dot(a, b),
        )
    }

    /// Runs plain code compiled for this instruction set, so that its loops use the widest
    /// registers. Rust neither fuses nor reorders float operations, so no result changes.
    ///
    /// Only what is inlined gains: mark the closure and what it calls `#[inline(always)]`.
    #[inline]
    pub fn vectorize<T>(self, work: impl FnOnce() -> T) -> T {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: `available` saw the features before it made `self`.
            Kind::Amx | Kind::Avx512Vnni => unsafe { avx512::vectorize(work) },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: as above.
            Kind::Avx2 => unsafe { avx2::vectorize(work) },
            _ => work(),
        }
    }
}
