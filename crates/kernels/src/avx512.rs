//! AVX-512 VNNI: 64 products an instruction.

use std::arch::x86_64::*;
use std::mem::transmute;

use crate::tiles::{Kernel, Line, TILE_ROWS, Tile, Tiles};

/// 24 sums, four rows and a query fill 29 of the 32 registers.
const TILE_QUERIES: usize = 6;

struct Avx512;

pub fn is_available() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512vnni")
}

#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl")]
pub fn vectorize<T>(work: impl FnOnce() -> T) -> T {
    work()
}

#[target_feature(enable = "avx512f,avx512vnni")]
pub fn code_dots(tiles: Tiles) {
    // SAFETY: this function requires what the kernel does.
    unsafe { tiles.run::<Avx512, TILE_QUERIES>() }
}

#[target_feature(enable = "avx512f")]
pub fn reaching(values: &[f32; 64], least: f32) -> u64 {
    values.as_chunks::<16>().0.iter().rev().fold(0, |bits, values| {
        // SAFETY: 16 values fill a register.
        let values = unsafe { _mm512_loadu_ps(values.as_ptr()) };
        bits << 16 | u64::from(_mm512_cmp_ps_mask::<_CMP_GE_OQ>(values, _mm512_set1_ps(least)))
    })
}

impl Kernel for Avx512 {
    #[inline]
    #[target_feature(enable = "avx512f,avx512vnni")]
    unsafe fn multiply<const N: usize>(tile: &Tile, queries: [&[Line<i8>]; N]) -> [[i32; TILE_ROWS]; N] {
        let mut sums = [[_mm512_setzero_si512(); TILE_ROWS]; N];
        for line in 0..queries[0].len() {
            let mut rows = [_mm512_setzero_si512(); TILE_ROWS];
            for (i, row) in rows.iter_mut().enumerate() {
                // SAFETY: the caller gave rows as long as the queries, and a line is 64 bytes.
                *row = unsafe { _mm512_loadu_si512(tile.rows[i].as_ptr().add(line).cast()) };
            }
            for (sums, query) in sums.iter_mut().zip(&queries) {
                // SAFETY: as above.
                let query = unsafe { _mm512_loadu_si512(query.as_ptr().add(line).cast()) };
                for (sum, row) in sums.iter_mut().zip(&rows) {
                    *sum = _mm512_dpbusd_epi32(*sum, *row, query);
                }
            }
        }
        let mut totals = [[0; TILE_ROWS]; N];
        for (totals, sums) in totals.iter_mut().zip(sums) {
            *totals = add_lanes(sums);
        }
        totals
    }
}

/// Interleaves while it adds, so that four totals take 13 instructions rather than 32.
#[inline]
#[target_feature(enable = "avx512f")]
fn add_lanes([a, b, c, d]: [__m512i; TILE_ROWS]) -> [i32; TILE_ROWS] {
    let ab = _mm512_add_epi32(_mm512_unpacklo_epi32(a, b), _mm512_unpackhi_epi32(a, b));
    let cd = _mm512_add_epi32(_mm512_unpacklo_epi32(c, d), _mm512_unpackhi_epi32(c, d));
    let quarters = _mm512_add_epi32(_mm512_unpacklo_epi64(ab, cd), _mm512_unpackhi_epi64(ab, cd));
    let halves = _mm256_add_epi32(_mm512_castsi512_si256(quarters), _mm512_extracti64x4_epi64::<1>(quarters));
    let totals = _mm_add_epi32(_mm256_castsi256_si128(halves), _mm256_extracti128_si256::<1>(halves));
    // SAFETY: both types are 16 bytes of plain integers.
    unsafe { transmute(totals) }
}
