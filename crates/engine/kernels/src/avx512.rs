//! AVX-512 VNNI: 64 products an instruction.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::query::{PIECE_BYTES, Piece};
use crate::tiles::{Kernel, TILE_ROWS, Tile, Tiles};
use crate::{CODE_BIAS, LINE_BYTES};

const LINE_PIECES: usize = LINE_BYTES / PIECE_BYTES;

/// So few queries would leave most of a pack empty.
pub const MAX_UNPACKED: usize = 2;

pub struct Avx512;
/// A register holds a line of one query, and is multiplied with a line of a row.
struct Unpacked;

pub fn is_available() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512vnni")
}

#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,popcnt,lzcnt,bmi1,bmi2")]
pub fn vectorize<T>(work: impl FnOnce() -> T) -> T {
    work()
}

#[target_feature(enable = "avx512f,avx512vnni")]
pub fn multiply(tiles: Tiles) {
    // SAFETY: this function requires what the kernel does.
    unsafe { if tiles.is_packed() { tiles.run::<Avx512>() } else { tiles.run::<Unpacked>() } }
}

#[target_feature(enable = "avx512f,avx512bw")]
pub fn code_dot(codes: &[u8], query: &[i16]) -> i32 {
    let mut sums = _mm512_setzero_si512();
    for (&codes, &query) in codes.as_chunks::<32>().0.iter().zip(query.as_chunks::<32>().0) {
        let codes = _mm512_cvtepi8_epi16(_mm256_xor_si256(cast(codes), _mm256_set1_epi8(CODE_BIAS as i8)));
        sums = _mm512_add_epi32(sums, _mm512_madd_epi16(codes, cast(query)));
    }
    _mm512_reduce_add_epi32(sums)
}

#[target_feature(enable = "avx512f")]
pub fn reaching(values: &[f32; 64], threshold: f32) -> u64 {
    values.as_chunks::<16>().0.iter().rev().fold(0, |bits, values| {
        // SAFETY: 16 values fill a register.
        let values = unsafe { _mm512_loadu_ps(values.as_ptr()) };
        bits << 16 | u64::from(_mm512_cmp_ps_mask::<_CMP_GE_OQ>(values, _mm512_set1_ps(threshold)))
    })
}

impl Kernel for Avx512 {
    const PACKED: usize = 4;
    const PACKS: usize = 4;
    type Lanes = __m512i;

    #[inline]
    #[target_feature(enable = "avx512f,avx512vnni")]
    unsafe fn multiply<const N: usize>(
        tile: &Tile,
        packs: [&[Piece]; N],
        fetch: impl Fn(usize),
    ) -> [[__m512i; TILE_ROWS]; N] {
        // `array::map` lacks the target features. Some builds leave it as a call, and then keep the sums in memory.
        let load = |piece: usize| {
            let mut queries = [_mm512_setzero_si512(); N];
            for i in 0..N {
                // SAFETY: the caller gave aligned packs, with the pieces that `Query::near` makes for such rows.
                queries[i] = unsafe { *packs[i].as_ptr().cast::<__m512i>().add(piece) };
            }
            queries
        };
        let add_products = |sums: &mut [[__m512i; TILE_ROWS]; N], piece: usize| {
            let queries = load(1 + piece);
            for (number, row) in tile.iter().enumerate() {
                // SAFETY: as above.
                let row = unsafe { _mm_loadu_si128(row.as_ptr().cast::<__m128i>().add(piece)) };
                for i in 0..N {
                    sums[i][number] =
                        _mm512_dpbusd_epi32(sums[i][number], _mm512_broadcast_i32x4(row), queries[i]);
                }
            }
        };
        // With one pack, a second set of sums, or each product would wait for the one before.
        let mut odd = [[_mm512_setzero_si512(); TILE_ROWS]; N];
        let (mut sums, starts) = (odd, load(0));
        for i in 0..N {
            sums[i] = [starts[i]; TILE_ROWS];
        }
        for line in 0..tile[0].len() {
            fetch(line);
            for half in 0..2 {
                let piece = line * LINE_PIECES + 2 * half;
                add_products(&mut sums, piece);
                add_products(if N == 1 { &mut odd } else { &mut sums }, piece + 1);
            }
        }
        for row in 0..TILE_ROWS {
            sums[0][row] = _mm512_add_epi32(sums[0][row], odd[0][row]);
        }
        sums
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    unsafe fn add_lanes(rows: [__m512i; 4]) -> impl AsRef<[[i32; 4]]> {
        cast::<_, [[i32; 4]; 4]>(add_within_pieces(rows))
    }
}

impl Kernel for Unpacked {
    const PACKED: usize = 1;
    const PACKS: usize = MAX_UNPACKED;
    type Lanes = __m512i;

    #[inline]
    #[target_feature(enable = "avx512f,avx512vnni")]
    unsafe fn multiply<const N: usize>(
        tile: &Tile,
        packs: [&[Piece]; N],
        fetch: impl Fn(usize),
    ) -> [[__m512i; TILE_ROWS]; N] {
        let mut sums = packs.map(|query| [_mm512_zextsi128_si512(cast(query[0])); TILE_ROWS]);
        for line in 0..tile[0].len() {
            fetch(line);
            for (sums, query) in sums.iter_mut().zip(packs) {
                // SAFETY: the caller gave the pieces that `Query::near` makes for such rows.
                let query = unsafe { _mm512_loadu_si512(query.as_ptr().add(1 + line * LINE_PIECES).cast()) };
                for (sum, row) in sums.iter_mut().zip(tile) {
                    // SAFETY: as above.
                    *sum = _mm512_dpbusd_epi32(
                        *sum,
                        unsafe { _mm512_loadu_si512(row.as_ptr().add(line).cast()) },
                        query,
                    );
                }
            }
        }
        sums
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    unsafe fn add_lanes(rows: [__m512i; 4]) -> impl AsRef<[[i32; 4]]> {
        let [a, b, c, d]: [__m128i; 4] = cast(add_within_pieces(rows));
        [cast(_mm_add_epi32(_mm_add_epi32(a, b), _mm_add_epi32(c, d)))]
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn add_within_pieces([a, b, c, d]: [__m512i; 4]) -> __m512i {
    let ab = _mm512_add_epi32(_mm512_unpacklo_epi32(a, b), _mm512_unpackhi_epi32(a, b));
    let cd = _mm512_add_epi32(_mm512_unpacklo_epi32(c, d), _mm512_unpackhi_epi32(c, d));
    _mm512_add_epi32(_mm512_unpacklo_epi64(ab, cd), _mm512_unpackhi_epi64(ab, cd))
}
