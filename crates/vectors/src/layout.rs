//! The bytes of a segment's codes. The file that embeds them supplies the version, the checksum,
//! the dimensions and the number of rows.
//!
//! Rows come in blocks of [`BLOCK_ROWS`], of which only the last may be short. With `width` the
//! dimensions rounded up to 64, a block of `n` rows is five parts, each padded with zeros to 64 bytes:
//!
//! | part     | bytes               | content                                                   |
//! |----------|---------------------|-----------------------------------------------------------|
//! | axis     | 4 × dimensions      | `f32`: a unit vector that the rows lean along, or zero    |
//! | codes    | n × width           | a row after another; a byte is the code plus 128          |
//! | measures | n × 20              | five `f32` for each row: see [`Measures`]                 |
//! | presence | 8 × ⌈n / 64⌉        | `u64`: bit `r % 64` of word `r / 64` if row `r` has a vector |
//! | firsts   | n × 2               | `u16`: the block's first row with the same vector, bit for bit |
//!
//! Numbers are little-endian. A row without a vector is stored as the zero vector.

use bytemuck::{Pod, Zeroable};
use tideline_kernels::LINE_BYTES;

const _: () = assert!(cfg!(target_endian = "little"), "codes are read in place");

/// Rows that share an axis. A query is coded anew for each block, so blocks must not be small.
pub const BLOCK_ROWS: u32 = 16_384;
const _: () = assert!(BLOCK_ROWS <= 1 << u16::BITS, "a row's number is stored in 16 bits");

/// A row `x` is `along * axis + step * code + lost`. The last three fields are rounded up.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Measures {
    pub along: f32,
    pub step: f32,
    /// The length of `lost`.
    pub lost: f32,
    /// The length of `step * code`.
    pub kept: f32,
    /// What rounding can add to a score, for a query of length 1.
    pub slack: f32,
}

pub fn width(dimensions: usize) -> usize {
    dimensions.next_multiple_of(LINE_BYTES)
}

/// The bytes of each part of a block, without padding.
pub fn part_bytes(dimensions: usize, rows: usize) -> [usize; 5] {
    let presence = rows.div_ceil(64) * size_of::<u64>();
    let (axis, firsts) = (dimensions * size_of::<f32>(), rows * size_of::<u16>());
    [axis, rows * width(dimensions), rows * size_of::<Measures>(), presence, firsts]
}

pub fn block_bytes(dimensions: usize, rows: usize) -> usize {
    if rows == 0 {
        return 0;
    }
    part_bytes(dimensions, rows).iter().map(|bytes| bytes.next_multiple_of(LINE_BYTES)).sum()
}

pub fn write_part(part: &[u8], out: &mut Vec<u8>) {
    out.extend_from_slice(part);
    out.resize(out.len() + part.len().next_multiple_of(LINE_BYTES) - part.len(), 0);
}
