//! The bytes of a segment's codes. The file that embeds them supplies the checksum, the dimensions and
//! the number of documents. Numbers are little-endian, and every part is padded with zeros to 64 bytes.
//!
//! The *head* is a line of two `u32`: [`WHOLE_MAGIC`] and 0, or [`PLANAR_MAGIC`] and the length in bytes of the
//! [`crate::Basis`] that follows it. Blocks of [`BLOCK_ROWS`] documents follow, of which only the last may
//! be short. A block of `n` documents, `v` of which have a vector, is:
//!
//! | part      | bytes        | content                                                                    |
//! |-----------|--------------|----------------------------------------------------------------------------|
//! | count     | 4            | `u32`: `v`                                                                 |
//! | rows      |              | one for each vector: see `planar` if there is a basis, and `whole` if not  |
//! | presence  | 8 × ⌈n / 64⌉ | `u64`: bit `d % 64` of word `d / 64` if document `d` has a vector          |
//! | firsts    | 2 × n        | `u16`: the block's first document with the same vector, bit for bit        |
//! | documents | 2 × v        | `u16`: each row's document. Left out if `v` is `n`.                        |
//!
//! Version 1 had no head and no counts, and gave a document without a vector the row of a zero vector. It
//! begins with an `f32` that is never NaN, which is how it is told apart. Version 2 with a basis is read by `prefix.rs`.

use bytemuck::Pod;
use tideline_kernels::LINE_BYTES;
use tideline_model::{Error, Result};

const _: () = assert!(cfg!(target_endian = "little"), "codes are read in place");

/// The bits of a NaN, with the version in the lowest byte.
pub const WHOLE_MAGIC: u32 = 0xffff_ff02;
pub const PLANAR_MAGIC: u32 = 0xffff_ff03;

/// Without a basis a query is coded anew for each block, so blocks must not be small.
pub const BLOCK_ROWS: u32 = 16_384;
/// A [wide block](crate::wide) has so many documents. It is not stored.
pub const WIDE_ROWS: u32 = 4 * BLOCK_ROWS;
const _: () = assert!(WIDE_ROWS <= 1 << u16::BITS, "a document's number has 16 bits");

/// Well above the length of the longest vector that can be admitted.
const MAX_MEASURE: f32 = 1e16;

pub fn width(dimensions: usize) -> usize {
    dimensions.next_multiple_of(LINE_BYTES)
}

/// Whether a stored length is one that no bound can overflow with.
pub fn is_sane(length: f32) -> bool {
    (0.0..=MAX_MEASURE).contains(&length)
}

pub fn write_part<T: Pod>(part: &[T], out: &mut Vec<u8>) {
    let bytes = size_of_val(part);
    out.extend_from_slice(bytemuck::cast_slice(part));
    out.resize(out.len() + bytes.next_multiple_of(LINE_BYTES) - bytes, 0);
}

/// Reads parts in place, one after another.
pub struct Parts<'a>(pub &'a [u8]);

impl<'a> Parts<'a> {
    #[inline]
    pub fn take<T: Pod>(&mut self, count: usize) -> Result<&'a [T]> {
        let bytes = count * size_of::<T>();
        if bytes == 0 {
            return Ok(&[]);
        }
        let padded = self.0.split_off(..bytes.next_multiple_of(LINE_BYTES));
        Ok(bytemuck::cast_slice(&padded.ok_or_else(|| Error::corrupt("codes: cut short"))?[..bytes]))
    }

    #[inline]
    pub fn take_count(&mut self, most: usize) -> Result<usize> {
        let count = self.take::<u32>(1)?[0] as usize;
        (count <= most).then_some(count).ok_or_else(|| Error::corrupt("codes: a block has too many rows"))
    }

    pub fn finish(self) -> Result<()> {
        match self.0.len() {
            0 => Ok(()),
            left => Err(Error::corrupt(format!("codes: {left} bytes too many"))),
        }
    }
}
