//! Plain Rust, for any processor.

use bytemuck::{cast, cast_slice};

use crate::CODE_BIAS;
use crate::query::Piece;
use crate::tiles::{Kernel, TILE_ROWS, Tile, Tiles};

pub const LANES: usize = 16;

pub struct Portable;

pub fn multiply(tiles: Tiles) {
    // SAFETY: this kernel needs no special instructions.
    unsafe { tiles.run::<Portable>() }
}

impl Kernel for Portable {
    const PACKED: usize = 1;
    const PACKS: usize = 1;
    type Lanes = i32;

    unsafe fn multiply<const N: usize>(
        tile: &Tile,
        packs: [&[Piece]; N],
        fetch: impl Fn(usize),
    ) -> [[i32; TILE_ROWS]; N] {
        (0..tile[0].len()).for_each(fetch);
        packs.map(|query| tile.map(|row| multiply_row(row.as_flattened(), query)))
    }

    unsafe fn add_lanes(rows: [i32; 4]) -> impl AsRef<[[i32; 4]]> {
        [rows]
    }
}

fn multiply_row(row: &[u8], query: &[Piece]) -> i32 {
    let ([start, ..], codes): ([i32; 4], &[i8]) = (cast(query[0]), cast_slice(&query[1..]));
    // Never wraps, given `MAX_CODE_BYTES`; a check for it would keep the loop from being vectorized.
    row.iter().zip(codes).fold(start, |sum, (&x, &q)| sum.wrapping_add(i32::from(x) * i32::from(q)))
}

pub fn code_dot(codes: &[u8], query: &[i16]) -> i32 {
    let signed = |code: u8| i32::from((code ^ CODE_BIAS) as i8);
    codes.iter().zip(query).fold(0, |sum, (&code, &q)| sum.wrapping_add(signed(code) * i32::from(q)))
}

pub fn reaching(values: &[f32], threshold: f32) -> u64 {
    // Most often no value reaches the threshold, and this test is easy to vectorize.
    if !values.iter().fold(false, |any, &value| any | (value >= threshold)) {
        return 0;
    }
    values.iter().rev().fold(0, |bits, &value| bits << 1 | u64::from(value >= threshold))
}

/// The order of these additions is part of every vector score.
#[inline(always)]
pub fn exact_dot(a: &[f32], b: &[f32]) -> f64 {
    let mut lanes = [0.0; LANES];
    for (a, b) in a.as_chunks::<LANES>().0.iter().zip(b.as_chunks::<LANES>().0) {
        for i in 0..LANES {
            lanes[i] += f64::from(a[i]) * f64::from(b[i]);
        }
    }
    end_dot(lanes, a, b)
}

/// Adds what did not fill the lanes, and then the lanes. It is a function of its own, or the compiler keeps the lanes of
/// the loop above in memory and adds them one by one.
#[inline(never)]
pub fn end_dot(mut lanes: [f64; LANES], a: &[f32], b: &[f32]) -> f64 {
    let a_rest = a.as_chunks::<LANES>().1;
    let b_rest = b.as_chunks::<LANES>().1;
    for (lane, (&a, &b)) in lanes.iter_mut().zip(a_rest.iter().zip(b_rest)) {
        *lane += f64::from(a) * f64::from(b);
    }
    for width in [8, 4, 2, 1] {
        for i in 0..width {
            lanes[i] += lanes[i + width];
        }
    }
    lanes[0]
}
