//! AVX2. Bytes are widened first, since its byte multiply saturates at 16 bits.

use std::arch::x86_64::*;
use std::mem::transmute;

use crate::LINE_BYTES;
use crate::tiles::{Kernel, Line, TILE_ROWS, Tile, Tiles};

/// Eight sums, four rows, a query and a product fill 14 of the 16 registers.
const TILE_QUERIES: usize = 2;
const STEP_BYTES: usize = 16;

struct Avx2;

#[target_feature(enable = "avx2")]
pub fn vectorize<T>(work: impl FnOnce() -> T) -> T {
    work()
}

#[target_feature(enable = "avx2")]
pub fn code_dots(tiles: Tiles) {
    // SAFETY: this function requires what the kernel does.
    unsafe { tiles.run::<Avx2, TILE_QUERIES>() }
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
                *row = _mm256_cvtepu8_epi16(unsafe { _mm_loadu_si128(lines.as_ptr().byte_add(at).cast()) });
            }
            for (sums, lines) in sums.iter_mut().zip(&queries) {
                // SAFETY: as above.
                let query =
                    _mm256_cvtepi8_epi16(unsafe { _mm_loadu_si128(lines.as_ptr().byte_add(at).cast()) });
                for (sum, row) in sums.iter_mut().zip(&rows) {
                    *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(*row, query));
                }
            }
        }
        sums.map(|sums| add_lanes(sums))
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
