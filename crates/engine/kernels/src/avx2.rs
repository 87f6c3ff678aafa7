//! AVX2. Its byte multiply gives sums of two products in 16 bits, and widening each of those would
//! take a second multiplication. So a *run* of eight pieces is added up in 16 bits first.
//!
//! **That is exact.** A 16-bit lane takes bytes `2i` and `2i + 1` of each piece of a run. Among these
//! 16 codes of the query, the positive ones add up to at most 128, and so do the negative ones in size.
//! Whatever the row, every partial sum is then within ±255 × 128, which fits.
//!
//! That leaves few levels for the query, so each lane gets a step of its own. Widening multiplies by
//! a weight for free: the query's integers are its codes times their lane's weight.

use std::arch::asm;
use std::arch::x86_64::*;

use bytemuck::{Zeroable, cast};

use crate::query::{PIECE_BYTES, Piece, round};
use crate::tiles::{Kernel, TILE_ROWS, Tile, Tiles};
use crate::{CODE_BIAS, LINE_BYTES, MAX_CODE_BYTES};

const LINE_PIECES: usize = LINE_BYTES / PIECE_BYTES;
/// The last run is half as long if the lines are odd in number.
const RUN_PIECES: usize = 2 * LINE_PIECES;
const RUN_BYTES: usize = RUN_PIECES * PIECE_BYTES;
const LANES: usize = PIECE_BYTES / 2;
const MAX_LANE_SUM: usize = 128;
/// What a lane's codes add up to before rounding, which can add a half to each.
const LANE_AIM: f32 = (MAX_LANE_SUM - RUN_PIECES) as f32;
const MAX_WEIGHT: usize = 128;
const _: () = assert!(MAX_CODE_BYTES / RUN_BYTES * LANES * MAX_WEIGHT * 255 * MAX_LANE_SUM < 1 << 31);

pub struct Avx2;

#[target_feature(enable = "avx2,popcnt,lzcnt,bmi1,bmi2")]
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

/// This instruction set's part of [`crate::Query::near`].
#[inline(always)]
pub fn code(values: &mut [f32], pieces: &mut Vec<Piece>) -> f32 {
    let mut sizes = Vec::with_capacity(values.len().div_ceil(RUN_BYTES));
    for run in values.chunks(RUN_BYTES) {
        sizes.push(lane_sizes(run.as_chunks().0));
    }
    let largest = f32::from_bits(sizes.as_flattened().iter().fold(0, |most, size| most.max(size.to_bits())));
    // Each weight is rounded up, and none is 0.
    let per_size = (MAX_WEIGHT - 1) as f32 / largest.max(1.0);
    for (number, (run, sizes)) in values.chunks_mut(RUN_BYTES).zip(sizes).enumerate() {
        let (mut weights, mut factors) = (sizes, sizes);
        for i in 0..PIECE_BYTES {
            weights[i] = round(sizes[i] * per_size + 0.51).0;
            factors[i] = LANE_AIM * per_size / weights[i];
        }
        for (values, piece) in
            run.as_chunks_mut::<PIECE_BYTES>().0.iter_mut().zip(&mut pieces[1 + number * RUN_PIECES..])
        {
            let (mut integers, mut codes) = (*values, Piece::zeroed());
            for i in 0..PIECE_BYTES {
                (integers[i], codes.0[i]) = round(integers[i] * factors[i]);
                integers[i] *= weights[i];
            }
            (*values, *piece) = (integers, codes);
        }
        pieces.push(cast(std::array::from_fn::<i16, LANES, _>(|lane| weights[2 * lane] as i16)));
    }
    1.0 / (LANE_AIM * per_size)
}

/// For each byte of a piece, the larger of its lane's positive and negative sums.
#[inline(always)]
fn lane_sizes(run: &[[f32; PIECE_BYTES]]) -> [f32; PIECE_BYTES] {
    let (mut sums, mut sizes) = ([0.0; PIECE_BYTES], [0.0; PIECE_BYTES]);
    for values in run {
        for i in 0..PIECE_BYTES {
            sums[i] += values[i];
            sizes[i] += values[i].abs();
        }
    }
    std::array::from_fn(|i| (sizes[i] + sizes[i ^ 1] + (sums[i] + sums[i ^ 1]).abs()) / 2.0)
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
