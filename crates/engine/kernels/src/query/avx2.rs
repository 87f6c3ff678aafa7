//! Codes a query so that AVX2 can add up a *run* of eight pieces in 16 bits.
//!
//! **Those sums are exact.** A 16-bit lane takes bytes `2i` and `2i + 1` of each piece of a run. Among these
//! 16 codes of the query, the positive ones add up to at most 128, and the negative ones to at least −128.
//! Whatever the row, every partial sum is then within ±255 × 128, which fits.
//!
//! That leaves few levels for the query, so each lane gets a step of its own. The instruction that widens a
//! sum also multiplies it, at no extra cost, so the query's integers are its codes times their lane's weight.

use bytemuck::{Zeroable, cast};

use super::{PIECE_BYTES, Piece, round};
use crate::{LINE_BYTES, MAX_CODE_BYTES};

/// The last run is half as long if the lines are odd in number.
pub const RUN_PIECES: usize = 2 * LINE_BYTES / PIECE_BYTES;
const RUN_BYTES: usize = RUN_PIECES * PIECE_BYTES;
const LANES: usize = PIECE_BYTES / 2;
const MAX_LANE_SUM: usize = 128;
/// What a lane's codes add up to before rounding, which can add a half to each.
const LANE_AIM: f32 = (MAX_LANE_SUM - RUN_PIECES) as f32;
const MAX_WEIGHT: usize = 128;
const _: () = assert!(MAX_CODE_BYTES / RUN_BYTES * LANES * MAX_WEIGHT * 255 * MAX_LANE_SUM < 1 << 31);

/// Does for AVX2 what [`super::Query::near`] describes, and appends the weights to `pieces`.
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
        let mut weights = sizes;
        let mut factors = sizes;
        for i in 0..PIECE_BYTES {
            weights[i] = round(sizes[i] * per_size + 0.51).0;
            factors[i] = LANE_AIM * per_size / weights[i];
        }
        for (values, piece) in
            run.as_chunks_mut::<PIECE_BYTES>().0.iter_mut().zip(&mut pieces[1 + number * RUN_PIECES..])
        {
            let mut integers = *values;
            let mut codes = Piece::zeroed();
            for i in 0..PIECE_BYTES {
                (integers[i], codes.0[i]) = round(integers[i] * factors[i]);
                integers[i] *= weights[i];
            }
            *values = integers;
            *piece = codes;
        }
        pieces.push(cast(std::array::from_fn::<i16, LANES, _>(|lane| weights[2 * lane] as i16)));
    }
    1.0 / (LANE_AIM * per_size)
}

/// For each byte of a piece, the larger of its lane's positive and negative sums.
#[inline(always)]
fn lane_sizes(run: &[[f32; PIECE_BYTES]]) -> [f32; PIECE_BYTES] {
    let mut sums = [0.0; PIECE_BYTES];
    let mut sizes = [0.0; PIECE_BYTES];
    for values in run {
        for i in 0..PIECE_BYTES {
            sums[i] += values[i];
            sizes[i] += values[i].abs();
        }
    }
    std::array::from_fn(|i| (sizes[i] + sizes[i ^ 1] + (sums[i] + sums[i ^ 1]).abs()) / 2.0)
}
