//! The single pass, for processors that multiply without carries in wide registers.

use std::arch::asm;
use std::arch::x86_64::*;
use std::hint::black_box;

use bytemuck::{Pod, Zeroable, cast, cast_mut, cast_slice, cast_slice_mut};

use super::{Check, READ_ROWS, Reading, Rows, largest};
use crate::portable::{LANES, end_dot};
use crate::{Isa, Kind, LINE_BYTES, Line, prefetch_address};

/// x^(512 + 32) and x^(512 - 32) modulo the CRC's polynomial, reflected: they move 128 bits on by a line.
const FOLD: [u64; 2] = [0x1_5444_2bd4, 0x1_c6e4_1596];
/// A line of these four bytes and then zeros takes a CRC's register from 0 to all ones, where it has to start.
const OPENING: u32 = 0x9db4_2487;

/// What is known of a row's whole lines so far.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Sums {
    folded: [u32; LANES],
    /// The bits of each lane's largest size.
    sizes: [u32; LANES],
}

type Values = [f32; LANES];

/// `None` if the processor lacks an instruction.
pub fn read_rows(isa: Isa, query: &[f32], rows: Rows, next: Rows) -> Option<[Reading; READ_ROWS]> {
    match folding_kind(isa) {
        // SAFETY: `folding_kind` vouches for the features.
        Kind::Amx | Kind::Avx512Vnni => Some(unsafe { read_512(query, rows, next) }),
        // SAFETY: as above.
        Kind::Avx2 => Some(unsafe { read_256(query, rows, next) }),
        Kind::Portable => None,
    }
}

/// Likewise.
pub fn copy_rows(isa: Isa, rows: Rows, next: Rows, copies: &mut [f32]) -> Option<[Check; READ_ROWS]> {
    match folding_kind(isa) {
        // SAFETY: `folding_kind` vouches for the features.
        Kind::Amx | Kind::Avx512Vnni => Some(unsafe { copy_512(rows, next, copies) }),
        // SAFETY: as above.
        Kind::Avx2 => Some(unsafe { copy_256(rows, next, copies) }),
        Kind::Portable => None,
    }
}

#[inline]
fn folding_kind(isa: Isa) -> Kind {
    let can_fold = is_x86_feature_detected!("vpclmulqdq") && is_x86_feature_detected!("fma");
    if can_fold { isa.0 } else { Kind::Portable }
}

#[target_feature(enable = "avx512f,avx512dq,vpclmulqdq")]
fn read_512(query: &[f32], rows: Rows, next: Rows) -> [Reading; READ_ROWS] {
    let multiply = |lanes: &mut [f64; LANES], query: &Values, row: Values| {
        let [query, row]: [[__m256; 2]; 2] = [cast(*query), cast(row)];
        let mut halves: [__m512d; 2] = cast(*lanes);
        for (i, half) in halves.iter_mut().enumerate() {
            *half = _mm512_fmadd_pd(_mm512_cvtps_pd(query[i]), _mm512_cvtps_pd(row[i]), *half);
        }
        *lanes = cast(halves);
    };
    read(query, rows, next, |sums, line| load_512(sums, line), multiply)
}

#[target_feature(enable = "avx2,fma,vpclmulqdq")]
fn read_256(query: &[f32], rows: Rows, next: Rows) -> [Reading; READ_ROWS] {
    let multiply = |lanes: &mut [f64; LANES], query: &Values, row: Values| {
        let [query, row]: [[__m128; 4]; 2] = [cast(*query), cast(row)];
        let mut quarters: [__m256d; 4] = cast(*lanes);
        for (i, quarter) in quarters.iter_mut().enumerate() {
            *quarter = _mm256_fmadd_pd(_mm256_cvtps_pd(query[i]), _mm256_cvtps_pd(row[i]), *quarter);
        }
        *lanes = cast(quarters);
    };
    read(query, rows, next, |sums, line| load_256(sums, line), multiply)
}

#[target_feature(enable = "avx512f,avx512dq,vpclmulqdq")]
fn copy_512(rows: Rows, next: Rows, copies: &mut [f32]) -> [Check; READ_ROWS] {
    copy(rows, next, copies, |sums, line| load_512(sums, line))
}

#[target_feature(enable = "avx2,fma,vpclmulqdq")]
fn copy_256(rows: Rows, next: Rows, copies: &mut [f32]) -> [Check; READ_ROWS] {
    copy(rows, next, copies, |sums, line| load_256(sums, line))
}

/// Loads a line once, and takes it into the sums.
#[inline]
#[target_feature(enable = "avx512f,avx512dq,vpclmulqdq")]
fn load_512(sums: &mut Sums, line: &Line) -> Values {
    let (fold, mut line): (__m512i, __m512i) = (cast([FOLD; 4]), cast(*line));
    // SAFETY: the instruction is empty. It keeps the compiler from loading the line twice.
    unsafe { asm!("/* {0} */", inout(zmm_reg) line, options(nomem, nostack, preserves_flags)) };
    let low = _mm512_clmulepi64_epi128::<0x00>(cast(sums.folded), fold);
    let high = _mm512_clmulepi64_epi128::<0x11>(cast(sums.folded), fold);
    sums.folded = cast(_mm512_xor_si512(_mm512_xor_si512(low, line), high));
    sums.sizes = cast(_mm512_max_epu32(cast(sums.sizes), cast(_mm512_abs_ps(cast(line)))));
    cast(line)
}

#[inline]
#[target_feature(enable = "avx2,vpclmulqdq")]
fn load_256(sums: &mut Sums, line: &Line) -> Values {
    let (fold, mut halves): (__m256i, [__m256i; 2]) = (cast([FOLD; 2]), cast(*line));
    for (folded, half) in cast_mut::<_, [__m256i; 2]>(&mut sums.folded).iter_mut().zip(&mut halves) {
        // SAFETY: as in `load_512`.
        unsafe { asm!("/* {0} */", inout(ymm_reg) * half, options(nomem, nostack, preserves_flags)) };
        let low = _mm256_clmulepi64_epi128::<0x00>(*folded, fold);
        let high = _mm256_clmulepi64_epi128::<0x11>(*folded, fold);
        *folded = _mm256_xor_si256(_mm256_xor_si256(low, *half), high);
        let [sizes, _] = cast_mut::<_, [__m256i; 2]>(&mut sums.sizes);
        *sizes = _mm256_max_epu32(*sizes, _mm256_and_si256(*half, _mm256_set1_epi32(i32::MAX)));
    }
    cast(halves)
}

/// `multiply` may fuse its multiplications and additions: the products are exact, so no bit changes.
#[inline(always)]
fn read(
    query: &[f32],
    rows: Rows,
    next: Rows,
    load: impl Fn(&mut Sums, &Line) -> Values,
    multiply: impl Fn(&mut [f64; LANES], &Values, Values),
) -> [Reading; READ_ROWS] {
    let ((lines, query_rest), mut lanes) = (query.as_chunks(), [[0.0; LANES]; READ_ROWS]);
    let sums = fold(
        lines.len(),
        rows,
        next,
        load,
        #[inline(always)]
        |place, number, values| multiply(&mut lanes[place], &lines[number], values),
    );
    let mut readings = [Reading::default(); READ_ROWS];
    for place in 0..READ_ROWS {
        let (check, rest) = finish(sums[place], &rows[place][size_of_val(lines)..]);
        let dot = end_dot(lanes[place], query_rest, &rest[..query_rest.len()]);
        readings[place] = Reading { dot, check };
    }
    readings
}

#[inline(always)]
fn copy(
    rows: Rows,
    next: Rows,
    copies: &mut [f32],
    load: impl Fn(&mut Sums, &Line) -> Values,
) -> [Check; READ_ROWS] {
    let dimensions = copies.len() / READ_ROWS;
    let whole = dimensions / LANES * LANES;
    let sums = fold(
        whole / LANES,
        rows,
        next,
        load,
        #[inline(always)]
        |place, number, values| {
            copies[place * dimensions + number * LANES..][..LANES].copy_from_slice(&values)
        },
    );
    let mut checks = [Check::default(); READ_ROWS];
    for place in 0..READ_ROWS {
        let (check, rest) = finish(sums[place], &rows[place][whole * size_of::<f32>()..]);
        copies[place * dimensions..][whole..dimensions].copy_from_slice(&rest[..dimensions - whole]);
        checks[place] = check;
    }
    checks
}

/// Loads the first so many `lines` of the rows side by side, and hands each to `take` after its row's place and its number.
#[inline(always)]
fn fold(
    lines: usize,
    rows: Rows,
    next: Rows,
    load: impl Fn(&mut Sums, &Line) -> Values,
    mut take: impl FnMut(usize, usize, Values),
) -> [Sums; READ_ROWS] {
    let (mut sums, mut whole) = ([Sums::zeroed(); READ_ROWS], [&[][..]; READ_ROWS]);
    for place in 0..READ_ROWS {
        (sums[place].folded[0], whole[place]) = (OPENING, &rows[place].as_chunks().0[..lines]);
    }
    for number in 0..lines {
        for (place, row) in whole.iter().enumerate() {
            prefetch_address(next[place].as_ptr().wrapping_add(number * LINE_BYTES));
            take(place, number, load(&mut sums[place], &row[number]));
        }
    }
    sums
}

/// Takes in what did not fill a line, from a copy, and returns that too.
#[inline(always)]
fn finish(sums: Sums, row_rest: &[u8]) -> (Check, Values) {
    // The sizes go beside the copy, to be searched with it.
    let mut values = [cast(sums.sizes), [0.0; LANES]];
    cast_slice_mut(&mut values[1])[..row_rest.len()].copy_from_slice(row_rest);
    let values = black_box(&values);
    let mut hasher = crc32fast::Hasher::new_with_initial(u32::MAX);
    hasher.update(cast_slice(&sums.folded));
    hasher.update(&cast_slice(&values[1])[..row_rest.len()]);
    (Check { checksum: hasher.finalize(), largest: largest(values.as_flattened()) }, values[1])
}
