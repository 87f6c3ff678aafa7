//! AVX-512 VNNI. The sums of 64 rows and six queries fill 24 registers. Each step loads four words of rows and six
//! of queries for 24 multiplications, so the multipliers are the limit.

use std::arch::x86_64::*;

use bytemuck::{Zeroable, cast};

use super::tiled::{SumTile, TILE_LINES};
use super::transposed::{Instructions, Rows};
use super::{Ahead, CloseFactors, FirstFactors, FlatFactors, FlatSums, Pack, Pair};
use crate::planes::{CUT_DIMENSIONS, GROUP_ROWS, Measures};
use crate::tiles::Line;

const LANES: usize = 16;
const STRIPES: usize = GROUP_ROWS / LANES;
const CUT_WORDS: usize = CUT_DIMENSIONS / 4;

/// A word for each row of a group. Each quarter of the stripe `s` has the rows from `4 × s` on of one 16, which is the
/// order that packing the stripes undoes.
type Words = [__m512i; STRIPES];

#[derive(Clone, Copy, Zeroable)]
pub struct Cut {
    /// Each has the same four dimensions.
    codes: [Words; CUT_WORDS],
    /// The tails and the losses, in 16 bits each.
    measures: Words,
}

pub struct Vnni;

impl Instructions for Vnni {
    const PACK: usize = 6;
    const CUT_NS: f32 = 0.08;
    const FETCHES_PER_CUT: usize = CUT_WORDS;
    type Cut = Cut;

    /// A register is loaded with the cut of two rows. That leaves 4 × 4 words to transpose in each quarter, and then pairs of quarters.
    #[target_feature(enable = "avx512f,avx512bw")]
    unsafe fn transpose(Rows { lines, measures, half }: Rows, out: &mut Cut, ahead: Ahead) {
        for stripe in 0..STRIPES {
            let mut words = [[_mm512_setzero_si512(); 4]; 2];
            for (side, words) in words.iter_mut().enumerate() {
                ahead.part(2 * stripe + side, 2 * STRIPES).fetch_all();
                let mut rows = [_mm512_setzero_si512(); 4];
                for (place, both) in rows.iter_mut().enumerate() {
                    let row = 2 * LANES * side + 4 * stripe + place;
                    let (low, high) =
                        (lines[row].as_chunks::<32>().0, lines[row + LANES].as_chunks::<32>().0);
                    *both = _mm512_inserti64x4::<1>(
                        _mm512_castsi256_si512(cast(low[half % 2])),
                        cast(high[half % 2]),
                    );
                }
                let [a, b, c, d] = rows;
                let low = [_mm512_unpacklo_epi32(a, b), _mm512_unpacklo_epi32(c, d)];
                let high = [_mm512_unpackhi_epi32(a, b), _mm512_unpackhi_epi32(c, d)];
                words[0] = pinned(_mm512_unpacklo_epi64(low[0], low[1]));
                words[1] = pinned(_mm512_unpackhi_epi64(low[0], low[1]));
                words[2] = pinned(_mm512_unpacklo_epi64(high[0], high[1]));
                words[3] = pinned(_mm512_unpackhi_epi64(high[0], high[1]));
            }
            for (word, (a, b)) in words[0].into_iter().zip(words[1]).enumerate() {
                out.codes[word][stripe] = _mm512_shuffle_i32x4::<0x88>(a, b);
                out.codes[word + 4][stripe] = _mm512_shuffle_i32x4::<0xdd>(a, b);
            }
        }
        let Some(measures) = measures else { return };
        let [a, b, c, d] = widened_measures(measures, half);
        let even = [_mm512_shuffle_i32x4::<0x88>(a, b), _mm512_shuffle_i32x4::<0x88>(c, d)];
        let odd = [_mm512_shuffle_i32x4::<0xdd>(a, b), _mm512_shuffle_i32x4::<0xdd>(c, d)];
        out.measures = [
            _mm512_shuffle_i32x4::<0x88>(even[0], even[1]),
            _mm512_shuffle_i32x4::<0x88>(odd[0], odd[1]),
            _mm512_shuffle_i32x4::<0xdd>(even[0], even[1]),
            _mm512_shuffle_i32x4::<0xdd>(odd[0], odd[1]),
        ];
    }

    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vnni")]
    unsafe fn test<const N: usize>(cuts: &[Cut], words: &[i32], pack: &Pack, passing: &mut [u64]) {
        let slots: &[_; N] = pack.slots.first_chunk().expect("the pack has so many slots");
        let passing: &mut [_; N] = passing.first_chunk_mut().expect("each slot has a word");
        let queries = &words.as_chunks::<CUT_WORDS>().0.as_chunks::<N>().0[..cuts.len()];
        let measures = cuts[cuts.len() - 1].measures;
        let mut sums = [[_mm512_setzero_si512(); STRIPES]; N];
        for slot in 0..N {
            let start = _mm512_set1_epi32(slots[slot].start);
            for stripe in 0..STRIPES {
                sums[slot][stripe] =
                    _mm512_dpwssd_epi32(start, measures[stripe], _mm512_set1_epi32(slots[slot].cut.factors));
            }
        }
        for (number, (cut, queries)) in cuts.iter().zip(queries).enumerate() {
            for (word, rows) in cut.codes.iter().enumerate() {
                pack.ahead.fetch_one(CUT_WORDS * number + word);
                for slot in 0..N {
                    let integers = _mm512_set1_epi32(queries[slot][word]);
                    for stripe in 0..STRIPES {
                        sums[slot][stripe] = _mm512_dpbusd_epi32(sums[slot][stripe], rows[stripe], integers);
                    }
                }
            }
        }
        for slot in 0..N {
            // Packing keeps the signs.
            let [a, b, c, d] = sums[slot];
            passing[slot] =
                !_mm512_movepi8_mask(_mm512_packs_epi16(_mm512_packs_epi32(a, b), _mm512_packs_epi32(c, d)));
        }
    }
}

/// Keeps the compiler from merging shuffles into slower ones.
#[inline]
#[target_feature(enable = "avx512f")]
fn pinned(mut value: __m512i) -> __m512i {
    // SAFETY: it is only a comment.
    unsafe {
        std::arch::asm!("/* {0} */", inout(zmm_reg) value, options(pure, nomem, nostack, preserves_flags))
    };
    value
}

/// Each row's tail and loss at one of the plane's two cuts, in 16 bits each.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn widened_measures(measures: &[Measures; GROUP_ROWS], half: usize) -> [__m512i; STRIPES] {
    let mut stripes: [__m512i; STRIPES] = cast(*measures);
    for stripe in &mut stripes {
        let shifted = _mm512_srl_epi16(*stripe, _mm_cvtsi32_si128(8 * half as i32));
        *stripe = _mm512_and_si512(shifted, _mm512_set1_epi16(0xff));
    }
    stripes
}

/// The test of a pack whose products were made in tiles. A line of those has one row's sums for all slots.
#[target_feature(enable = "avx512f,avx512bw,avx512vnni")]
pub fn test_tiles(sums: &[SumTile; STRIPES], pack: &Pack, passing: &mut [u64]) {
    let (mut factors, mut least) = ([0; LANES], [0; LANES]);
    for ((factors, least), slot) in factors.iter_mut().zip(&mut least).zip(pack.slots) {
        (*factors, *least) = (slot.cut.factors, -slot.start);
    }
    // The measures go through memory, from where a broadcast costs no shuffle.
    let (measures, half) = pack.measures();
    let measures: [i32; GROUP_ROWS] = cast(widened_measures(measures, half));
    let measures = std::hint::black_box(&measures);
    let mut halves = [_mm512_setzero_si512(); 2];
    let mut bit = _mm512_set1_epi32(1);
    for place in 0..GROUP_ROWS / 2 {
        for (half, rows) in halves.iter_mut().enumerate() {
            let row = half * GROUP_ROWS / 2 + place;
            let sums = cast(sums[row / TILE_LINES].0[row % TILE_LINES]);
            let bounds = _mm512_dpwssd_epi32(sums, cast(factors), _mm512_set1_epi32(measures[row]));
            *rows = _mm512_mask_or_epi32(*rows, _mm512_cmpge_epi32_mask(bounds, cast(least)), *rows, bit);
        }
        bit = _mm512_add_epi32(bit, bit);
    }
    let [low, high]: [[u32; LANES]; 2] = cast(halves);
    for (slot, rows) in passing.iter_mut().enumerate() {
        *rows = u64::from(low[slot]) | u64::from(high[slot]) << 32;
    }
}

#[target_feature(enable = "avx512f,avx512bw,avx512vnni")]
pub fn add_close_products(factors: CloseFactors, pairs: &mut [Pair]) {
    factors.add_to(pairs, |sums, line, integers| add_line(sums, line, integers), |sums| totals(sums));
}

#[target_feature(enable = "avx512f,avx512bw,avx512vnni")]
pub fn first_products(factors: FirstFactors, products: &mut [i32]) {
    factors.multiply(products, |sums, line, integers| add_line(sums, line, integers), |sums| totals(sums));
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw,avx512vnni")]
fn add_line(sums: &mut __m512i, line: &Line, integers: &[i16; 64]) {
    let (codes, integers): ([__m256i; 2], [__m512i; 2]) = (cast(*line), cast(*integers));
    for half in 0..2 {
        *sums = _mm512_dpwssd_epi32(*sums, _mm512_cvtepu8_epi16(codes[half]), integers[half]);
    }
}

/// Without `avx512vl`, adding up the lanes confines the sums to 16 registers, and they spill.
#[target_feature(enable = "avx512f,avx512bw,avx512vl,avx512vnni")]
pub fn flat_products(factors: FlatFactors, sums: &mut FlatSums) {
    // In assembly, since the compiler splits the intrinsic into a multiplication and an addition.
    let add = |mut sums: __m512i, codes: __m512i, &integers: &[i16; 32]| {
        // SAFETY: this function requires the instruction, which touches only these registers.
        unsafe {
            std::arch::asm!(
                "vpdpwssd {}, {}, {}",
                inout(zmm_reg) sums, in(zmm_reg) codes, in(zmm_reg) cast::<_, __m512i>(integers),
                options(pure, nomem, nostack, preserves_flags),
            );
        }
        sums
    };
    factors.multiply::<4, 32, _, _>(
        sums,
        |&codes| _mm512_cvtepu8_epi16(cast(codes)),
        add,
        |sums| totals(sums),
    );
}

/// Adds up the lanes of each.
#[inline]
#[target_feature(enable = "avx512f")]
fn totals([a, b, c, d]: [__m512i; 4]) -> [i32; 4] {
    let halved = |sums| _mm256_add_epi32(_mm512_castsi512_si256(sums), _mm512_extracti64x4_epi64::<1>(sums));
    super::avx2::totals([halved(a), halved(b), halved(c), halved(d)])
}
