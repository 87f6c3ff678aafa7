//! Multiplies whole rows in AMX tiles, for a [`Multiplier`](crate::Multiplier) with many queries.
//!
//! Each 64 rows are first copied into planes, and then go through the loop of the dense part. The copy costs little beside
//! the fetch, and lets the rows lie anywhere. No bound is involved: the sums are exact, and the same as with VNNI.

use std::arch::x86_64::*;

use bytemuck::{Zeroable, cast, cast_slice, cast_slice_mut};

use super::Ahead;
use super::amx::Amx;
use super::tiled::{SumTile, TILE_LINES, TileUnit, multiply};
use crate::planes::GROUP_ROWS;
use crate::query::PIECE_BYTES;
use crate::tiles::{Line, WordTiles};

/// A processor reads faster from so many places at once.
const STREAMS: usize = 4;
/// A pack begins with a line for each word of its queries' first piece. The first has the values that their sums start from.
const LEADING_LINES: usize = PIECE_BYTES / size_of::<i32>();

/// # Safety
/// The processor has AMX and AVX-512, and the system has granted the tiles.
#[target_feature(enable = "avx512f")]
pub(crate) unsafe fn multiply_in_tiles(tiles: WordTiles) {
    let WordTiles { codes, row_lines, rows, next, packs, sums, copy } = tiles;
    let packs = packs.chunks(LEADING_LINES + TILE_LINES * row_lines);
    let planes = copy.as_chunks_mut::<GROUP_ROWS>().0;
    let sums: &mut [[i32; TILE_LINES]] = cast_slice_mut(sums);
    let stripes = rows.len().div_ceil(TILE_LINES);
    // SAFETY: the caller vouches for it.
    let mut unit = unsafe { Amx::new() };
    let (mut products, mut later) = (Zeroable::zeroed(), Vec::with_capacity(GROUP_ROWS * row_lines));
    unit.configure();
    for (first, group) in (0..).step_by(GROUP_ROWS).zip(rows.chunks(GROUP_ROWS)) {
        let following = rows.get(first + GROUP_ROWS..).filter(|it| !it.is_empty()).unwrap_or(next);
        list_lines(codes, row_lines, &following[..following.len().min(GROUP_ROWS)], &mut later);
        // The copy takes about as long as a pack.
        let ahead = |phase| Ahead::at(&later).part(phase, packs.len() + 1);
        for (place, &row) in group.iter().enumerate() {
            ahead(0).part(place, group.len()).fetch_all();
            for (plane, line) in planes.iter_mut().zip(&codes[row as usize * row_lines..][..row_lines]) {
                plane[place] = *line;
            }
        }
        for (number, pack) in packs.clone().enumerate() {
            let (starts, queries): ([i32; TILE_LINES], _) =
                (cast(pack[0]), cast_slice(&pack[LEADING_LINES..]));
            multiply(&mut unit, |plane| &planes[plane], queries, ahead(number + 1), &mut products);
            for (stripe, products) in (first / TILE_LINES..stripes).zip(&products) {
                let by_query = transposed(products, cast(starts));
                for place in 0..TILE_LINES {
                    sums[(number * TILE_LINES + place) * stripes + stripe] = cast(by_query[place]);
                }
            }
        }
    }
    unit.release();
}

/// The lines of these rows, in the order in which they are best fetched.
#[inline(always)]
fn list_lines(codes: &[Line], row_lines: usize, rows: &[u32], lines: &mut Vec<*const Line>) {
    lines.clear();
    let length = rows.len().div_ceil(STREAMS);
    for place in 0..length {
        let row = |stream: usize| rows[(stream * length + place).min(rows.len() - 1)] as usize;
        let firsts = [row(0), row(1), row(2), row(3)];
        for line in 0..row_lines {
            lines.extend(firsts.iter().map(|row| codes.as_ptr().wrapping_add(row * row_lines + line)));
        }
    }
}

/// Adds `starts` to each line. Then it transposes the 4 × 4 words within each quarter of a register, and then the quarters.
#[inline]
#[target_feature(enable = "avx512f")]
fn transposed(tile: &SumTile, starts: __m512i) -> [__m512i; TILE_LINES] {
    let mut words = [[_mm512_setzero_si512(); 4]; 4];
    for (four, lines) in tile.0.as_chunks::<4>().0.iter().enumerate() {
        let line = |number: usize| _mm512_add_epi32(cast(lines[number]), starts);
        let (a, b, c, d) = (line(0), line(1), line(2), line(3));
        let low = [_mm512_unpacklo_epi32(a, b), _mm512_unpacklo_epi32(c, d)];
        let high = [_mm512_unpackhi_epi32(a, b), _mm512_unpackhi_epi32(c, d)];
        words[0][four] = _mm512_unpacklo_epi64(low[0], low[1]);
        words[1][four] = _mm512_unpackhi_epi64(low[0], low[1]);
        words[2][four] = _mm512_unpacklo_epi64(high[0], high[1]);
        words[3][four] = _mm512_unpackhi_epi64(high[0], high[1]);
    }
    let mut out = [_mm512_setzero_si512(); TILE_LINES];
    for word in 0..4 {
        let [a, b, c, d] = words[word];
        let even = [_mm512_shuffle_i32x4::<0x88>(a, b), _mm512_shuffle_i32x4::<0x88>(c, d)];
        let odd = [_mm512_shuffle_i32x4::<0xdd>(a, b), _mm512_shuffle_i32x4::<0xdd>(c, d)];
        out[word] = _mm512_shuffle_i32x4::<0x88>(even[0], even[1]);
        out[word + 4] = _mm512_shuffle_i32x4::<0x88>(odd[0], odd[1]);
        out[word + 8] = _mm512_shuffle_i32x4::<0xdd>(even[0], even[1]);
        out[word + 12] = _mm512_shuffle_i32x4::<0xdd>(odd[0], odd[1]);
    }
    out
}
