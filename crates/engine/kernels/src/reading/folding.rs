//! The single pass, for processors that multiply without carries in wide registers.

use std::arch::asm;
use std::arch::x86_64::*;
use std::hint::black_box;

use bytemuck::{Pod, Zeroable, cast, cast_mut, cast_slice, cast_slice_mut};

use super::{READ_ROWS, Reading, Rows, largest};
use crate::portable::{LANES, end_dot};
use crate::{Isa, Kind, LINE_BYTES};

/// x^(512 + 32) and x^(512 - 32) modulo the CRC's polynomial, reflected: they move 128 bits on by a line.
const FOLD: [u64; 2] = [0x1_5444_2bd4, 0x1_c6e4_1596];
/// A line of these four bytes and then zeros takes a CRC's register from 0 to all ones, where it has to start.
const OPENING: u32 = 0x9db4_2487;

/// What is known of a row's whole lines so far.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Sums {
    lanes: [f64; LANES],
    folded: [u32; LANES],
    /// The bits of each lane's largest size.
    sizes: [u32; LANES],
}

/// `None` if the processor lacks an instruction.
pub fn read_rows(isa: Isa, query: &[f32], rows: Rows, next: Rows) -> Option<[Reading; READ_ROWS]> {
    if !(is_x86_feature_detected!("vpclmulqdq") && is_x86_feature_detected!("fma")) {
        return None;
    }
    match isa.0 {
        // SAFETY: `isa` and the test above vouch for the features, and the caller checked the lengths.
        Kind::Amx | Kind::Avx512Vnni => Some(unsafe { read_512(query, rows, next) }),
        // SAFETY: as above.
        Kind::Avx2 => Some(unsafe { read_256(query, rows, next) }),
        Kind::Portable => None,
    }
}

/// # Safety
/// Rows must be as long as the query.
#[target_feature(enable = "avx512f,avx512dq,vpclmulqdq")]
unsafe fn read_512(query: &[f32], rows: Rows, next: Rows) -> [Reading; READ_ROWS] {
    let fold: __m512i = cast([FOLD; 4]);
    read(query, rows, next, |sums, query, line| {
        // SAFETY: `read` gives a whole line. The empty instruction keeps the compiler from loading it twice.
        let line = unsafe {
            let mut line = _mm512_loadu_si512(line.cast());
            asm!("/* {0} */", inout(zmm_reg) line, options(nomem, nostack, preserves_flags));
            line
        };
        let [query, row]: [[__m256; 2]; 2] = [cast(*query), cast(line)];
        for (i, lanes) in cast_mut::<_, [__m512d; 2]>(&mut sums.lanes).iter_mut().enumerate() {
            *lanes = _mm512_fmadd_pd(_mm512_cvtps_pd(query[i]), _mm512_cvtps_pd(row[i]), *lanes);
        }
        let low = _mm512_clmulepi64_epi128::<0x00>(cast(sums.folded), fold);
        let high = _mm512_clmulepi64_epi128::<0x11>(cast(sums.folded), fold);
        sums.folded = cast(_mm512_xor_si512(_mm512_xor_si512(low, line), high));
        sums.sizes = cast(_mm512_max_epu32(cast(sums.sizes), cast(_mm512_abs_ps(cast(line)))));
    })
}

/// # Safety
/// Rows must be as long as the query.
#[target_feature(enable = "avx2,fma,vpclmulqdq")]
unsafe fn read_256(query: &[f32], rows: Rows, next: Rows) -> [Reading; READ_ROWS] {
    let fold: __m256i = cast([FOLD; 2]);
    read(query, rows, next, |sums, query, line| {
        for (half, folded) in cast_mut::<_, [__m256i; 2]>(&mut sums.folded).iter_mut().enumerate() {
            // SAFETY: as in `read_512`.
            let bytes = unsafe {
                let mut bytes = _mm256_loadu_si256(line.cast::<__m256i>().add(half));
                asm!("/* {0} */", inout(ymm_reg) bytes, options(nomem, nostack, preserves_flags));
                bytes
            };
            let [query, row]: [[__m128; 2]; 2] = [cast::<_, [_; 2]>(*query)[half], cast(bytes)];
            for (i, lanes) in cast_mut::<_, [[__m256d; 2]; 2]>(&mut sums.lanes)[half].iter_mut().enumerate() {
                *lanes = _mm256_fmadd_pd(_mm256_cvtps_pd(query[i]), _mm256_cvtps_pd(row[i]), *lanes);
            }
            let low = _mm256_clmulepi64_epi128::<0x00>(*folded, fold);
            let high = _mm256_clmulepi64_epi128::<0x11>(*folded, fold);
            *folded = _mm256_xor_si256(_mm256_xor_si256(low, bytes), high);
            let [sizes, _] = cast_mut::<_, [__m256i; 2]>(&mut sums.sizes);
            *sizes = _mm256_max_epu32(*sizes, _mm256_and_si256(bytes, _mm256_set1_epi32(i32::MAX)));
        }
    })
}

/// `add` may fuse its multiplications and additions: the products are exact, so no bit changes.
#[inline(always)]
fn read(
    query: &[f32],
    rows: Rows,
    next: Rows,
    add: impl Fn(&mut Sums, &[f32; LANES], *const u8),
) -> [Reading; READ_ROWS] {
    let mut sums = [Sums::zeroed(); READ_ROWS];
    sums.iter_mut().for_each(|sums| sums.folded[0] = OPENING);
    let (lines, query_rest) = query.as_chunks();
    for (at, query) in (0..).step_by(LINE_BYTES).zip(lines) {
        for place in 0..READ_ROWS {
            // SAFETY: a hint, which never faults.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(next[place].as_ptr().wrapping_add(at).cast()) };
            add(&mut sums[place], query, rows[place].as_ptr().wrapping_add(at));
        }
    }
    let mut readings = [Reading::default(); READ_ROWS];
    for place in 0..READ_ROWS {
        readings[place] = finish(sums[place], query_rest, &rows[place][size_of_val(lines)..]);
    }
    readings
}

/// Takes in what did not fill a line, from a copy.
#[inline(always)]
fn finish(sums: Sums, query_rest: &[f32], row_rest: &[u8]) -> Reading {
    // The sizes go beside the copy, to be searched with it.
    let mut values = [cast(sums.sizes), [0.0; LANES]];
    cast_slice_mut(&mut values[1])[..row_rest.len()].copy_from_slice(row_rest);
    let values = black_box(&values);
    let rest = &values[1][..query_rest.len()];
    let mut hasher = crc32fast::Hasher::new_with_initial(u32::MAX);
    hasher.update(cast_slice(&sums.folded));
    hasher.update(cast_slice(rest));
    let largest = largest(values.as_flattened());
    Reading { dot: end_dot(sums.lanes, query_rest, rest), checksum: hasher.finalize(), largest }
}
