//! The kernel for AVX2. Its byte multiplication gives sums of two products in 16 bits, and widening each
//! of those would take a second multiplication. So a *run* of eight pieces is added up in 16 bits first.
//! [`crate::query::avx2`] codes the query so that this can't overflow.

use std::arch::asm;
use std::arch::x86_64::*;

use bytemuck::cast;

use crate::query::avx2::RUN_PIECES;
use crate::query::{PIECE_BYTES, Piece};
use crate::tiles::{Kernel, TILE_ROWS, Tile, Tiles};
use crate::{CODE_BIAS, LINE_BYTES};

const LINE_PIECES: usize = LINE_BYTES / PIECE_BYTES;

pub struct Avx2;

#[target_feature(enable = "avx2,fma,popcnt,lzcnt,bmi1,bmi2")]
pub fn vectorize<T>(work: impl FnOnce() -> T) -> T {
    work()
}

#[target_feature(enable = "avx2")]
pub fn multiply(tiles: Tiles) {
    // SAFETY: this function requires what the kernel does.
    unsafe { tiles.run::<Avx2>() }
}

#[target_feature(enable = "avx2")]
pub fn code_dot(codes: &[u8], query: &[i16]) -> i32 {
    let mut sums = _mm256_setzero_si256();
    for (&codes, &query) in codes.as_chunks::<16>().0.iter().zip(query.as_chunks::<16>().0) {
        let codes = _mm256_sub_epi16(_mm256_cvtepu8_epi16(cast(codes)), _mm256_set1_epi16(CODE_BIAS.into()));
        sums = _mm256_add_epi32(sums, _mm256_madd_epi16(codes, cast(query)));
    }
    cast::<_, [i32; 8]>(sums).into_iter().fold(0, i32::wrapping_add)
}

#[target_feature(enable = "avx2")]
pub fn reaching(values: &[f32; 64], threshold: f32) -> u64 {
    values.as_chunks::<8>().0.iter().rev().fold(0, |bits, &values| {
        bits << 8
            | _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_GE_OQ>(cast(values), _mm256_set1_ps(threshold))) as u64
    })
}

impl Kernel for Avx2 {
    const PACKED: usize = 2;
    /// Eight narrow sums, two packs, a row and two products fill 13 of the 16 registers.
    const PACKS: usize = 2;
    type Lanes = __m256i;

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn multiply<const N: usize>(
        tile: &Tile,
        packs: [&[Piece]; N],
        fetch: impl Fn(usize),
    ) -> [[__m256i; TILE_ROWS]; N] {
        let packs = packs.map(|pack| pack.as_ptr().cast::<__m256i>());
        let pieces = tile[0].len() * LINE_PIECES;
        // SAFETY: the caller gave aligned packs, with the pieces that `Query::near` makes for such rows.
        unsafe {
            let mut sums = packs.map(|pack| [*pack; TILE_ROWS]);
            let mut widen = |run: usize, narrow: [[__m256i; TILE_ROWS]; N]| {
                for i in 0..N {
                    let weights = *packs[i].add(1 + pieces + run);
                    for (sum, narrow) in sums[i].iter_mut().zip(narrow[i]) {
                        *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(narrow, weights));
                    }
                }
            };
            let runs = pieces / RUN_PIECES;
            for run in 0..runs {
                fetch(2 * run);
                fetch(2 * run + 1);
                widen(run, multiply_run::<N, RUN_PIECES>(tile, packs, run * RUN_PIECES));
            }
            if runs * RUN_PIECES < pieces {
                fetch(2 * runs);
                widen(runs, multiply_run::<N, LINE_PIECES>(tile, packs, runs * RUN_PIECES));
            }
            sums
        }
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn add_lanes([a, b, c, d]: [__m256i; 4]) -> impl AsRef<[[i32; 4]]> {
        let ab = _mm256_add_epi32(_mm256_unpacklo_epi32(a, b), _mm256_unpackhi_epi32(a, b));
        let cd = _mm256_add_epi32(_mm256_unpacklo_epi32(c, d), _mm256_unpackhi_epi32(c, d));
        let totals = _mm256_add_epi32(_mm256_unpacklo_epi64(ab, cd), _mm256_unpackhi_epi64(ab, cd));
        cast::<_, [[i32; 4]; 2]>(totals)
    }
}

/// # Safety
/// The processor has AVX2. The rows and the packs have `PIECES` pieces of codes from `first` on.
#[inline(always)]
unsafe fn multiply_run<const N: usize, const PIECES: usize>(
    tile: &Tile,
    packs: [*const __m256i; N],
    first: usize,
) -> [[__m256i; TILE_ROWS]; N] {
    // SAFETY: the caller vouches for all that these need.
    unsafe {
        let mut sums = [[_mm256_setzero_si256(); TILE_ROWS]; N];
        // Written out, since a loop's own instructions would hold up the multiplications.
        add_piece::<N, true>(&mut sums, tile, packs, first);
        add_piece::<N, false>(&mut sums, tile, packs, first + 1);
        add_piece::<N, false>(&mut sums, tile, packs, first + 2);
        add_piece::<N, false>(&mut sums, tile, packs, first + 3);
        if PIECES == RUN_PIECES {
            add_piece::<N, false>(&mut sums, tile, packs, first + 4);
            add_piece::<N, false>(&mut sums, tile, packs, first + 5);
            add_piece::<N, false>(&mut sums, tile, packs, first + 6);
            add_piece::<N, false>(&mut sums, tile, packs, first + 7);
        }
        sums
    }
}

/// # Safety
/// The processor has AVX2. The rows and the packs have this piece of codes.
#[inline(always)]
unsafe fn add_piece<const N: usize, const IS_FIRST: bool>(
    sums: &mut [[__m256i; TILE_ROWS]; N],
    tile: &Tile,
    packs: [*const __m256i; N],
    piece: usize,
) {
    // SAFETY: the caller vouches for all that these need.
    unsafe {
        let queries = packs.map(|pack| *pack.add(1 + piece));
        for (number, row) in tile.iter().enumerate() {
            let row = _mm256_broadcastsi128_si256(_mm_loadu_si128(row.as_ptr().cast::<__m128i>().add(piece)));
            let mut products = queries;
            for product in &mut products {
                *product = pinned(_mm256_maddubs_epi16(row, *product));
            }
            for (sums, product) in sums.iter_mut().zip(products) {
                sums[number] =
                    if IS_FIRST { product } else { pinned(_mm256_add_epi16(sums[number], product)) };
            }
        }
    }
}

/// Keeps instructions in the order written. The compiler's own order needs more registers than there are.
#[inline]
#[target_feature(enable = "avx2")]
pub fn pinned(mut value: __m256i) -> __m256i {
    // SAFETY: it is only a comment.
    unsafe { asm!("/* {0} */", inout(ymm_reg) value, options(nomem, nostack, preserves_flags)) };
    value
}
