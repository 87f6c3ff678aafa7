//! AVX2. The sums of 32 rows and six queries fill twelve registers, and stay in 16 bits, since widening them would take
//! a second multiplication.
//!
//! **No row is lost to that.** The integers are at most 64 in size, so each sum of two products is exact. Adding those up
//! wraps, which leaves the product right modulo 2^16. A row's *shortfall* is the cut's ceiling less its product, and is not
//! negative. So the shortfall modulo 2^16 is at most the true one. A row fails only if even that is more than it can
//! afford. What it can afford is computed in 32 bits, and then clamped: up to 0, which fails fewer rows, and down to
//! 2^16 - 1, which fails none.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::transposed::Instructions;
use super::{Ahead, CloseFactors, FlatFactors, FlatSums, Kernel, Pack, Pair, Shape, Slot, lines};
use crate::avx2::pinned;
use crate::planes::{GROUP_ROWS, Measures, PLANE_DIMENSIONS};
use crate::tiles::Line;

/// The rows that are multiplied at a time, which is half a group.
const ROWS: usize = 32;
const PLANE_WORDS: usize = PLANE_DIMENSIONS / 2;

/// The same two dimensions of 32 rows. A register has the rows 0-3, 8-11, 4-7 and 12-15, as packing orders them.
type Words = [__m256i; 2];

pub struct Avx2;

impl Instructions for Avx2 {
    const PACK: usize = 6;
    const CUT_NS: f32 = 0.18;
    const FETCHES_PER_CUT: usize = 16;
    const PLANE_WORDS: usize = PLANE_WORDS;
    type Words = [Words; 2];

    /// A register is loaded with a quarter of each of two rows. That leaves 8 × 8 words to transpose in each half.
    #[target_feature(enable = "avx2")]
    unsafe fn transpose(lines: &[Line; GROUP_ROWS], out: &mut [Self::Words], ahead: Ahead) {
        for (stripe, lines) in lines.as_chunks::<16>().0.iter().enumerate() {
            for (quarter, out) in out[..PLANE_WORDS].as_chunks_mut::<8>().0.iter_mut().enumerate() {
                ahead.part(4 * stripe + quarter, 16).fetch_all();
                let mut words = [_mm256_setzero_si256(); 8];
                for (lane, word) in words.iter_mut().enumerate() {
                    let row = lane + lane / 4 * 4;
                    let [low, high] = [lines[row].as_chunks::<16>().0, lines[row + 4].as_chunks::<16>().0];
                    *word = _mm256_set_m128i(cast(high[quarter]), cast(low[quarter]));
                }
                for _ in 0..3 {
                    let before = words;
                    for i in 0..4 {
                        words[2 * i] = pinned(_mm256_unpacklo_epi16(before[i], before[4 + i]));
                        words[2 * i + 1] = pinned(_mm256_unpackhi_epi16(before[i], before[4 + i]));
                    }
                }
                for (out, word) in out.iter_mut().zip(words) {
                    out[stripe / 2][stripe % 2] = word;
                }
            }
        }
    }

    #[target_feature(enable = "avx2")]
    unsafe fn test<const N: usize>(words: &[Self::Words], pack: &Pack, passing: &mut [u64]) {
        let slots: &[_; N] = pack.slots.first_chunk().expect("the pack has so many slots");
        let (measures, cut) = pack.measures();
        let passing: &mut [[u32; 2]] = bytemuck::cast_slice_mut(&mut passing[..N]);
        for (half, measures) in measures.as_chunks().0.iter().enumerate() {
            let sums = multiply(words, half, slots, pack.ahead.part(half, 2));
            let measures = widened(measures, cut);
            for slot in 0..N {
                passing[slot][half] &= passing_rows(sums[slot], &slots[slot], measures);
            }
        }
    }
}

/// For one query, adding up each row's lanes takes a third of the instructions that transposing the rows does.
pub struct Lone {
    query: Vec<[__m256i; 2]>,
}

impl Lone {
    /// # Safety
    /// The processor must have AVX2.
    pub unsafe fn new() -> Self {
        Self { query: Vec::new() }
    }
}

impl Kernel for Lone {
    fn shape(&self) -> Shape {
        Shape { pack: 1, takes_whole_planes: true, cut_ns: 0.18, fetches_per_cut: ROWS }
    }

    fn arrange(&mut self, slots: &[Slot]) {
        assert!(slots.len() <= 1, "it holds one query");
        let halves = Vec::from_iter(slots.iter().flat_map(|slot| slot.words).map(|&word| word as i16));
        self.query = halves.as_chunks::<PLANE_WORDS>().0.iter().map(|&plane| cast(plane)).collect();
    }

    fn test(&mut self, pack: &Pack, passing: &mut [u64]) {
        // SAFETY: `self` proves that the processor has these instructions.
        passing[0] &= unsafe { test_lone(&self.query, pack) };
    }
}

#[target_feature(enable = "avx2")]
fn test_lone(query: &[[__m256i; 2]], pack: &Pack) -> u64 {
    let mut eights = [_mm256_setzero_si256(); 8];
    let mut fetched = 0;
    for (eight, total) in eights.iter_mut().enumerate() {
        let mut sums = [_mm256_setzero_si256(); 8];
        for (plane, integers) in pack.planes.iter().zip(query) {
            for (sum, &line) in sums.iter_mut().zip(&lines(plane, pack.group).as_chunks::<8>().0[eight]) {
                pack.ahead.fetch_one(fetched);
                fetched += 1;
                let [low, high]: [__m256i; 2] = cast(line);
                *sum = _mm256_add_epi16(*sum, _mm256_maddubs_epi16(low, integers[0]));
                *sum = _mm256_add_epi16(*sum, _mm256_maddubs_epi16(high, integers[1]));
            }
        }
        for count in [4, 2, 1] {
            for i in 0..count {
                let (a, b) = (sums[i], sums[count + i]);
                sums[i] = _mm256_add_epi16(_mm256_unpacklo_epi16(a, b), _mm256_unpackhi_epi16(a, b));
            }
        }
        *total = sums[0];
    }
    let (measures, cut) = pack.measures();
    let mut passing = [0u32; 2];
    for ((passing, eights), measures) in passing.iter_mut().zip(eights.chunks(4)).zip(measures.as_chunks().0)
    {
        let mut sums = [_mm256_setzero_si256(); 2];
        for (sum, &[a, b]) in sums.iter_mut().zip(eights.as_chunks().0) {
            let in_order = _mm256_add_epi16(
                _mm256_permute2x128_si256::<0x20>(a, b),
                _mm256_permute2x128_si256::<0x31>(a, b),
            );
            *sum = _mm256_permute4x64_epi64::<0b11_01_10_00>(in_order);
        }
        *passing = passing_rows(sums, &pack.slots[0], widened(measures, cut));
    }
    cast(passing)
}

#[inline]
#[target_feature(enable = "avx2")]
fn multiply<const N: usize>(
    words: &[[Words; 2]],
    half: usize,
    slots: &[Slot; N],
    ahead: Ahead,
) -> [Words; N] {
    let runs = words[..slots[0].words.len()].as_chunks::<4>().0;
    let mut queries = [&[][..]; N];
    for slot in 0..N {
        queries[slot] = &slots[slot].words.as_chunks::<4>().0[..runs.len()];
    }
    let mut sums = [[_mm256_setzero_si256(); 2]; N];
    for (run, words) in runs.iter().enumerate() {
        ahead.fetch_one(2 * run);
        ahead.fetch_one(2 * run + 1);
        for (word, halves) in words.iter().enumerate() {
            let rows = halves[half % 2];
            for slot in 0..N {
                // SAFETY: each query was cut to the length of `runs`.
                let integers = _mm256_set1_epi32(unsafe { queries[slot].get_unchecked(run)[word] });
                for (sum, rows) in sums[slot].iter_mut().zip(rows) {
                    *sum = pinned(_mm256_add_epi16(*sum, _mm256_maddubs_epi16(rows, integers)));
                }
            }
        }
    }
    sums
}

/// Each row's tail and loss at one of the plane's two cuts, in 16 bits each.
#[inline]
#[target_feature(enable = "avx2")]
fn widened(measures: &[Measures; ROWS], cut: usize) -> [__m256i; 4] {
    let mut eights: [__m256i; 4] = cast(*measures);
    for eight in &mut eights {
        let shifted = _mm256_srl_epi16(*eight, _mm_cvtsi32_si128(8 * cut as i32));
        *eight = _mm256_and_si256(shifted, _mm256_set1_epi16(0xff));
    }
    eights
}

#[inline]
#[target_feature(enable = "avx2")]
fn passing_rows(sums: Words, slot: &Slot, measures: [__m256i; 4]) -> u32 {
    let factors = _mm256_set1_epi32(slot.cut.factors);
    let room = _mm256_set1_epi32(slot.cut.ceiling + slot.start);
    let mut passes = [_mm256_setzero_si256(); 2];
    for stripe in 0..2 {
        let affordable = _mm256_packus_epi32(
            _mm256_add_epi32(room, _mm256_madd_epi16(measures[2 * stripe], factors)),
            _mm256_add_epi32(room, _mm256_madd_epi16(measures[2 * stripe + 1], factors)),
        );
        let shortfall = _mm256_sub_epi16(_mm256_set1_epi16(slot.cut.ceiling as i16), sums[stripe]);
        passes[stripe] = _mm256_cmpeq_epi16(_mm256_min_epu16(shortfall, affordable), shortfall);
    }
    let in_order = _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7);
    _mm256_movemask_epi8(_mm256_permutevar8x32_epi32(_mm256_packs_epi16(passes[0], passes[1]), in_order))
        as u32
}

#[target_feature(enable = "avx2")]
pub fn add_close_products(factors: CloseFactors, pairs: &mut [Pair]) {
    let add = |sums: &mut __m256i, line: &Line, integers: &[i16; PLANE_DIMENSIONS]| {
        let (codes, integers): ([__m128i; 4], [__m256i; 4]) = (cast(*line), cast(*integers));
        for quarter in 0..4 {
            *sums = _mm256_add_epi32(
                *sums,
                _mm256_madd_epi16(_mm256_cvtepu8_epi16(codes[quarter]), integers[quarter]),
            );
        }
    };
    factors.add_to(pairs, add, |sums| totals(sums));
}

#[target_feature(enable = "avx2")]
pub fn flat_products(factors: FlatFactors, sums: &mut FlatSums) {
    factors.multiply::<2, 16, _, _>(
        sums,
        |&codes| _mm256_cvtepu8_epi16(cast(codes)),
        |sums, codes, &integers| pinned(_mm256_add_epi32(sums, _mm256_madd_epi16(codes, cast(integers)))),
        |sums| totals(sums),
    );
}

/// Adds up the lanes of each.
#[inline]
#[target_feature(enable = "avx2")]
pub fn totals([a, b, c, d]: [__m256i; 4]) -> [i32; 4] {
    let [low, high]: [__m128i; 2] = cast(_mm256_hadd_epi32(_mm256_hadd_epi32(a, b), _mm256_hadd_epi32(c, d)));
    cast(_mm_add_epi32(low, high))
}
