//! AVX2. The sums of 32 rows and six queries fill twelve registers, and stay in 16 bits, since widening them would take
//! a second multiplication. So that the integers need not be coarse, each cut is summed by itself, and then weighted.
//!
//! **No row is lost to that.** A row's *shortfall* in a cut is the cut's ceiling less its product there, and is not negative.
//! The integers are at most 64 in size, so each sum of two products is exact. Every later step can only lower a shortfall:
//! subtracting those sums wraps, which takes it modulo 2^16, weighting rounds it down, and adding up the cuts saturates.
//! A row fails only if even that total is more than it can afford. What it can afford is computed in 32 bits from the
//! weighted ceilings, rounded up, and then clamped: up to 0, which fails fewer rows, and down to 2^16 - 1, which fails none.

use std::arch::x86_64::*;

use bytemuck::{Zeroable, cast, cast_slice};

use super::transposed::{Instructions, Rows};
use super::{
    Ahead, CloseFactors, FirstFactors, FlatFactors, FlatSums, Kernel, Pack, Pair, Shape, Slot, lines,
};
use crate::avx2::pinned;
use crate::planes::query::{NarrowCut, WEIGHT_BITS};
use crate::planes::{CUT_DIMENSIONS, Measures, PLANE_DIMENSIONS};
use crate::tiles::Line;

/// The rows that are multiplied at a time, which is half a group.
const ROWS: usize = 32;
const CUT_WORDS: usize = CUT_DIMENSIONS / 2;

/// 16 bits for each of 32 rows. The first register has the rows 0-7 and 16-23, which is the order that packing both undoes.
type Words = [__m256i; 2];

/// For each half of a group.
#[derive(Clone, Copy, Zeroable)]
pub struct Half {
    /// Each has the same two dimensions.
    codes: [Words; CUT_WORDS],
    measures: [__m256i; 4],
}

pub struct Avx2;

impl Instructions for Avx2 {
    const PACK: usize = 6;
    const CUT_NS: f32 = 0.2;
    const FETCHES_PER_CUT: usize = 16;
    type Cut = [Half; 2];

    /// A register is loaded with a quarter of each of two rows. That leaves 8 × 8 words to transpose in each half.
    #[target_feature(enable = "avx2")]
    unsafe fn transpose(Rows { lines, measures, half: cut }: Rows, out: &mut Self::Cut, ahead: Ahead) {
        for (half, (out, lines)) in out.iter_mut().zip(lines.as_chunks::<ROWS>().0).enumerate() {
            for stripe in 0..2 {
                for (side, out) in out.codes.as_chunks_mut::<8>().0.iter_mut().enumerate() {
                    ahead.part(4 * half + 2 * stripe + side, 8).fetch_all();
                    let mut words = [_mm256_setzero_si256(); 8];
                    for (lane, word) in words.iter_mut().enumerate() {
                        let (row, quarter) = (8 * stripe + lane, cut % 2 * 2 + side);
                        let [low, high] =
                            [lines[row].as_chunks::<16>().0, lines[row + 16].as_chunks::<16>().0];
                        *word = _mm256_set_m128i(cast(high[quarter]), cast(low[quarter]));
                    }
                    for _ in 0..3 {
                        let before = words;
                        for i in 0..4 {
                            words[2 * i] = pinned(_mm256_unpacklo_epi16(before[i], before[4 + i]));
                            words[2 * i + 1] = pinned(_mm256_unpackhi_epi16(before[i], before[4 + i]));
                        }
                    }
                    out.iter_mut().zip(words).for_each(|(out, word)| out[stripe] = word);
                }
            }
            if let Some(measures) = measures {
                out.measures = widened(&measures.as_chunks().0[half], cut);
            }
        }
    }

    #[target_feature(enable = "avx2")]
    unsafe fn test<const N: usize>(cuts: &[Self::Cut], words: &[i32], pack: &Pack, passing: &mut [u64]) {
        let slots: &[_; N] = pack.slots.first_chunk().expect("the pack has so many slots");
        let queries = cast_slice(&words[..N * slots[0].words.len()]).as_chunks::<N>().0;
        let passing: &mut [[u32; 2]] = bytemuck::cast_slice_mut(&mut passing[..N]);
        for half in 0..2 {
            let mut totals = [[_mm256_setzero_si256(); 2]; N];
            add_shortfalls(cuts, half, queries, pack.ahead.part(half, 2), &mut totals);
            let measures = cuts[cuts.len() - 1][half].measures;
            for slot in 0..N {
                passing[slot][half] = passing_rows(totals[slot], &slots[slot], measures);
            }
        }
    }
}

/// For one query, adding up each row's lanes takes a third of the instructions that transposing the rows does.
/// Its sums are wide, so the shortfall is taken modulo 2^32 only once, and then rounded down and saturated.
pub struct Lone {
    /// For each cut of each plane, the integers and the weight.
    query: Vec<[[__m256i; 2]; 2]>,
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
        Shape { pack: 1, least_pack: 1, takes_whole_planes: true, cut_ns: 0.18, fetches_per_cut: ROWS }
    }

    fn arrange(&mut self, packs: &[&[Slot]]) {
        let slots = packs.concat();
        assert!(slots.len() <= 1, "it holds one query");
        let cuts = slots.iter().flat_map(|slot| cast_slice::<_, NarrowCut>(slot.words));
        let widen = |cut: &NarrowCut| {
            [cast(cut.pairs.map(|pair| pair as i16)), cast([cut.weight as u16 >> (16 - WEIGHT_BITS); 16])]
        };
        self.query = Vec::from_iter(cuts.map(widen)).as_chunks().0.to_vec();
    }

    fn test(&mut self, pack: &Pack, passing: &mut [u64]) {
        // SAFETY: `self` proves that the processor has these instructions.
        passing[0] = unsafe { test_lone(&self.query, pack) };
    }
}

#[target_feature(enable = "avx2")]
fn test_lone(query: &[[[__m256i; 2]; 2]], pack: &Pack) -> u64 {
    let mut eights = [_mm256_setzero_si256(); 8];
    let (mut fetched, ceiling) = (0, _mm256_set1_epi32(pack.slots[0].cut.biased_ceiling));
    for (eight, shortfalls) in eights.iter_mut().enumerate() {
        let mut sums = [_mm256_setzero_si256(); 8];
        for (plane, cuts) in pack.planes.iter().zip(query) {
            for (sum, &line) in sums.iter_mut().zip(&lines(plane, pack.group).as_chunks::<8>().0[eight]) {
                pack.ahead.fetch_one(fetched);
                fetched += 1;
                let halves: [__m256i; 2] = cast(line);
                for half in 0..2 {
                    let [integers, weight] = cuts[half];
                    let products = _mm256_madd_epi16(_mm256_maddubs_epi16(halves[half], integers), weight);
                    *sum = _mm256_add_epi32(*sum, products);
                }
            }
        }
        let [low, high]: [[__m256i; 4]; 2] = cast(sums);
        let products = cast([totals(low), totals(high)]);
        *shortfalls = _mm256_srli_epi32::<{ WEIGHT_BITS as i32 }>(_mm256_sub_epi32(ceiling, products));
    }
    let (measures, cut) = pack.measures();
    let mut passing = [0u32; 2];
    for ((passing, &[a, b, c, d]), measures) in
        passing.iter_mut().zip(eights.as_chunks().0).zip(measures.as_chunks().0)
    {
        let [a, b, c, d] = in_packing_order([a, b, c, d]);
        let shortfalls = [_mm256_packus_epi32(a, b), _mm256_packus_epi32(c, d)];
        *passing = passing_rows(shortfalls, &pack.slots[0], widened(measures, cut));
    }
    cast(passing)
}

/// Adds each cut's weighted shortfalls to the `totals`, for one `half` of a group.
#[inline]
#[target_feature(enable = "avx2")]
fn add_shortfalls<const N: usize>(
    cuts: &[[Half; 2]],
    half: usize,
    queries: &[[NarrowCut; N]],
    ahead: Ahead,
    totals: &mut [Words; N],
) {
    for (cut, (halves, queries)) in cuts.iter().zip(queries).enumerate() {
        let words = &halves[half % 2].codes;
        let mut sums = [[_mm256_setzero_si256(); 2]; N];
        for (slot, sums) in sums.iter_mut().enumerate() {
            *sums = [_mm256_set1_epi32(queries[slot].ceiling); 2];
        }
        // A loop of so few rounds would spend a tenth of its time on beginning and ending.
        macro_rules! multiply_runs {
            ($($run:literal)*) => {$(
            ahead.fetch_one(2 * (CUT_WORDS / 4 * cut + $run));
            ahead.fetch_one(2 * (CUT_WORDS / 4 * cut + $run) + 1);
            for word in (0..4).map(|word| 4 * $run + word) {
                let rows = words[word];
                for slot in 0..N {
                    let integers = _mm256_set1_epi32(queries[slot].pairs[word]);
                    for stripe in 0..2 {
                        let products = _mm256_maddubs_epi16(rows[stripe], integers);
                        sums[slot][stripe] = pinned(_mm256_sub_epi16(sums[slot][stripe], products));
                    }
                }
            }
        )*};
        }
        multiply_runs!(0 1 2 3);
        for slot in 0..N {
            let weight = _mm256_set1_epi32(queries[slot].weight);
            for stripe in 0..2 {
                let total = &mut totals[slot][stripe];
                let sum = _mm256_adds_epu16(*total, _mm256_mulhi_epu16(sums[slot][stripe], weight));
                // SAFETY: it is a reference. A plain write would let the compiler keep the totals in registers.
                unsafe { std::ptr::write_volatile(total, sum) };
            }
        }
    }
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
    in_packing_order(eights)
}

/// Takes 32 bits for each of 32 rows. Packing each two of the results gives [`Words`].
#[inline]
#[target_feature(enable = "avx2")]
fn in_packing_order([a, b, c, d]: [__m256i; 4]) -> [__m256i; 4] {
    [
        _mm256_permute2x128_si256::<0x20>(a, c),
        _mm256_permute2x128_si256::<0x31>(a, c),
        _mm256_permute2x128_si256::<0x20>(b, d),
        _mm256_permute2x128_si256::<0x31>(b, d),
    ]
}

#[inline]
#[target_feature(enable = "avx2")]
fn passing_rows(shortfalls: Words, slot: &Slot, measures: [__m256i; 4]) -> u32 {
    let factors = _mm256_set1_epi32(slot.cut.factors);
    let room = _mm256_set1_epi32(slot.cut.ceiling + slot.start);
    let mut excesses = [_mm256_setzero_si256(); 2];
    for stripe in 0..2 {
        let affordable = _mm256_packus_epi32(
            _mm256_add_epi32(room, _mm256_madd_epi16(measures[2 * stripe], factors)),
            _mm256_add_epi32(room, _mm256_madd_epi16(measures[2 * stripe + 1], factors)),
        );
        excesses[stripe] = _mm256_subs_epu16(shortfalls[stripe], affordable);
    }
    // Packing turns no other number into 0.
    let excesses = _mm256_packs_epi16(excesses[0], excesses[1]);
    _mm256_movemask_epi8(_mm256_cmpeq_epi8(excesses, _mm256_setzero_si256())) as u32
}

#[target_feature(enable = "avx2")]
pub fn add_close_products(factors: CloseFactors, pairs: &mut [Pair]) {
    factors.add_to(pairs, |sums, line, integers| add_line(sums, line, integers), |sums| totals(sums));
}

#[target_feature(enable = "avx2")]
pub fn first_products(factors: FirstFactors, products: &mut [i32]) {
    factors.multiply(products, |sums, line, integers| add_line(sums, line, integers), |sums| totals(sums));
}

#[inline]
#[target_feature(enable = "avx2")]
fn add_line(sums: &mut __m256i, line: &Line, integers: &[i16; PLANE_DIMENSIONS]) {
    let (codes, integers): ([__m128i; 4], [__m256i; 4]) = (cast(*line), cast(*integers));
    for quarter in 0..4 {
        let products = _mm256_madd_epi16(_mm256_cvtepu8_epi16(codes[quarter]), integers[quarter]);
        *sums = _mm256_add_epi32(*sums, products);
    }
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
