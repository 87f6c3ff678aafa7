//! AVX2. Its byte multiply adds two neighbouring products in 16 bits, which is exact only because
//! queries keep to [`crate::Isa::limits_pairs`]: 255 × 128 fits.

use std::arch::x86_64::*;
use std::mem::transmute;

use crate::LINE_BYTES;
use crate::tiles::{Kernel, Line, TILE_ROWS, Tile, Tiles};

/// Eight sums, four rows, a query, a product and a constant fill 15 of the 16 registers.
const TILE_QUERIES: usize = 2;
const STEP_BYTES: usize = 32;

struct Avx2;

#[target_feature(enable = "avx2")]
pub fn vectorize<T>(work: impl FnOnce() -> T) -> T {
    work()
}

#[target_feature(enable = "avx2")]
pub fn code_dots(tiles: Tiles) {
    assert!(tiles.queries.iter().all(|query| has_small_pairs(query)), "a query's codes would saturate");
    // SAFETY: this function requires what the kernel does.
    unsafe { tiles.run::<Avx2, TILE_QUERIES>() }
}

#[inline]
#[target_feature(enable = "avx2")]
fn has_small_pairs(query: &[i8]) -> bool {
    let mut largest = _mm256_setzero_si256();
    for codes in query.as_chunks::<STEP_BYTES>().0 {
        // SAFETY: a step fills a register.
        let codes = unsafe { _mm256_loadu_si256(codes.as_ptr().cast()) };
        largest =
            _mm256_max_epi16(largest, _mm256_abs_epi16(_mm256_maddubs_epi16(_mm256_set1_epi8(1), codes)));
    }
    _mm256_movemask_epi8(_mm256_cmpgt_epi16(largest, _mm256_set1_epi16(128))) == 0
}

impl Kernel for Avx2 {
    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn multiply<const N: usize>(tile: &Tile, queries: [&[Line<i8>]; N]) -> [[i32; TILE_ROWS]; N] {
        let mut sums = [[_mm256_setzero_si256(); TILE_ROWS]; N];
        for at in (0..queries[0].len() * LINE_BYTES).step_by(STEP_BYTES) {
            let mut rows = [_mm256_setzero_si256(); TILE_ROWS];
            for (row, lines) in rows.iter_mut().zip(&tile.rows) {
                // SAFETY: the caller gave rows as long as the queries, which steps divide evenly.
                *row = unsafe { _mm256_loadu_si256(lines.as_ptr().byte_add(at).cast()) };
            }
            for (sums, lines) in sums.iter_mut().zip(&queries) {
                // SAFETY: as above.
                let query = unsafe { _mm256_loadu_si256(lines.as_ptr().byte_add(at).cast()) };
                for (sum, row) in sums.iter_mut().zip(&rows) {
                    let pairs = _mm256_maddubs_epi16(*row, query);
                    *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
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

#[inline]
#[target_feature(enable = "avx2")]
fn add_lanes([a, b, c, d]: [__m256i; TILE_ROWS]) -> [i32; TILE_ROWS] {
    let halves = _mm256_hadd_epi32(_mm256_hadd_epi32(a, b), _mm256_hadd_epi32(c, d));
    let totals = _mm_add_epi32(_mm256_castsi256_si128(halves), _mm256_extracti128_si256::<1>(halves));
    // SAFETY: both types are 16 bytes of plain integers.
    unsafe { transmute(totals) }
}
