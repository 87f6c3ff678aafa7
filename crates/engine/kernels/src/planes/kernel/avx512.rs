//! AVX-512 VNNI. The sums of 64 rows and four queries fill 16 registers. Each step loads four words of rows and four
//! of queries for 16 multiplications, so the multipliers are the limit.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::tiled::{SumTile, TILE_LINES};
use super::transposed::Instructions;
use super::{Ahead, CloseFactors, FirstFactors, FlatFactors, FlatSums, Pack, Pair};
use crate::planes::GROUP_ROWS;
use crate::tiles::Line;

const LANES: usize = 16;
const STRIPES: usize = GROUP_ROWS / LANES;

/// The same four dimensions of each row of a group.
type Words = [__m512i; STRIPES];

pub struct Vnni;

impl Instructions for Vnni {
    const PACK: usize = 4;
    const CUT_NS: f32 = 0.08;
    const FETCHES_PER_CUT: usize = 8;
    const PLANE_WORDS: usize = LANES;
    type Words = Words;

    /// Transposes each 16 × 16 words: first the 4 × 4 within each quarter of a register, and then the quarters.
    #[target_feature(enable = "avx512f")]
    unsafe fn transpose(lines: &[Line; GROUP_ROWS], out: &mut [Self::Words], ahead: Ahead) {
        let out = &mut out[..LANES];
        for (stripe, lines) in lines.as_chunks::<LANES>().0.iter().enumerate() {
            let mut words = [[_mm512_setzero_si512(); 4]; 4];
            for (four, &[a, b, c, d]) in lines.as_chunks::<4>().0.iter().enumerate() {
                ahead.part(4 * stripe + four, GROUP_ROWS / 4).fetch_all();
                let [a, b, c, d] = [cast(a), cast(b), cast(c), cast(d)];
                let low = [_mm512_unpacklo_epi32(a, b), _mm512_unpacklo_epi32(c, d)];
                let high = [_mm512_unpackhi_epi32(a, b), _mm512_unpackhi_epi32(c, d)];
                words[0][four] = _mm512_unpacklo_epi64(low[0], low[1]);
                words[1][four] = _mm512_unpackhi_epi64(low[0], low[1]);
                words[2][four] = _mm512_unpacklo_epi64(high[0], high[1]);
                words[3][four] = _mm512_unpackhi_epi64(high[0], high[1]);
            }
            for (word, &[a, b, c, d]) in words.iter().enumerate() {
                let even = [_mm512_shuffle_i32x4::<0x88>(a, b), _mm512_shuffle_i32x4::<0x88>(c, d)];
                let odd = [_mm512_shuffle_i32x4::<0xdd>(a, b), _mm512_shuffle_i32x4::<0xdd>(c, d)];
                out[word][stripe] = _mm512_shuffle_i32x4::<0x88>(even[0], even[1]);
                out[word + 4][stripe] = _mm512_shuffle_i32x4::<0x88>(odd[0], odd[1]);
                out[word + 8][stripe] = _mm512_shuffle_i32x4::<0xdd>(even[0], even[1]);
                out[word + 12][stripe] = _mm512_shuffle_i32x4::<0xdd>(odd[0], odd[1]);
            }
        }
    }

    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vnni")]
    unsafe fn test<const N: usize>(words: &[Words], pack: &Pack, passing: &mut [u64]) {
        let slots: &[_; N] = pack.slots.first_chunk().expect("the pack has so many slots");
        let words = &words[..slots[0].words.len()];
        let measures = widened_measures(pack);
        let mut queries = [&[][..]; N];
        let mut sums = [[_mm512_setzero_si512(); STRIPES]; N];
        for slot in 0..N {
            queries[slot] = &slots[slot].words[..words.len()];
            let start = _mm512_set1_epi32(slots[slot].start);
            for stripe in 0..STRIPES {
                sums[slot][stripe] =
                    _mm512_dpwssd_epi32(start, measures[stripe], _mm512_set1_epi32(slots[slot].cut.factors));
            }
        }
        for (word, rows) in words.iter().enumerate() {
            pack.ahead.fetch_one(word);
            for slot in 0..N {
                // SAFETY: each query was cut to the length of `words`.
                let integers = _mm512_set1_epi32(unsafe { *queries[slot].get_unchecked(word) });
                for stripe in 0..STRIPES {
                    sums[slot][stripe] = _mm512_dpbusd_epi32(sums[slot][stripe], rows[stripe], integers);
                }
            }
        }
        for slot in 0..N {
            // Packing keeps the signs, but interleaves the stripes.
            let [a, b, c, d] = sums[slot];
            let signs = _mm512_packs_epi16(_mm512_packs_epi32(a, b), _mm512_packs_epi32(c, d));
            let in_order = _mm512_setr_epi32(0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15);
            passing[slot] &= !_mm512_movepi8_mask(_mm512_permutexvar_epi32(in_order, signs));
        }
    }
}

/// Each row's tail and loss at the pack's cut, in 16 bits each.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn widened_measures(pack: &Pack) -> Words {
    let (measures, half) = pack.measures();
    let mut stripes: Words = cast(*measures);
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
    let measures: [i32; GROUP_ROWS] = cast(widened_measures(pack));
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
        *rows &= u64::from(low[slot]) | u64::from(high[slot]) << 32;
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
