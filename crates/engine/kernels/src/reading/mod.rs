//! Scores stored vectors and takes their CRC-32 in one pass.
//!
//! A mapped row can change under its reader, so what is checked must be what is scored. Each 64 bytes
//! are loaded once, and both sums are fed from that register. Four rows go side by side while the next
//! four are fetched: one row alone keeps too few fetches open, and its additions wait for each other.
//!
//! The CRC is folded as in Gopal et al., "Fast CRC computation for generic polynomials using PCLMULQDQ
//! instruction" (2009), until 64 bytes are left that have the CRC of all before. A library does those.
//! Where the processor lacks the instructions, each row is copied and the copy is read.

#[cfg(target_arch = "x86_64")]
mod folding;
mod shared;

use crate::{Isa, LINE_BYTES, prefetch};

/// Rows that are read at a time.
pub const READ_ROWS: usize = 4;

/// What was computed from a single read of a row's bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    /// The dot product with the query, exactly as [`Isa::exact_dot`] gives it.
    pub dot: f64,
    pub check: Check,
}

/// What tells whether the bytes that were read are sound.
#[derive(Clone, Copy, Debug, Default)]
pub struct Check {
    pub checksum: u32,
    /// The size of its largest component, or NaN if one is.
    pub largest: f32,
}

impl Isa {
    /// Each of `rows` is little-endian `f32`, as many as the query has. The `next` rows are those of the
    /// next call, which this one starts to fetch.
    pub fn read_rows(self, query: &[f32], rows: Rows, next: Rows) -> [Reading; READ_ROWS] {
        assert!(rows.iter().all(|row| row.len() == size_of_val(query)), "rows are as long as the query");
        #[cfg(target_arch = "x86_64")]
        if let Some(readings) = folding::read_rows(self, query, rows, next) {
            return readings;
        }
        let mut copy = vec![0.0; query.len()];
        std::array::from_fn(|place| {
            let check = self.copy_row(rows[place], next[place], &mut copy);
            Reading { dot: self.exact_dot(query, &copy), check }
        })
    }

    /// Like [`Self::read_rows`], but it copies the rows end to end and scores none. What is checked is what was copied.
    pub fn copy_rows(self, rows: Rows, next: Rows, copies: &mut [f32]) -> [Check; READ_ROWS] {
        let dimensions = copies.len() / READ_ROWS;
        assert!(rows.iter().all(|row| row.len() == dimensions * size_of::<f32>()), "rows fill their copies");
        #[cfg(target_arch = "x86_64")]
        if let Some(checks) = folding::copy_rows(self, rows, next, copies) {
            return checks;
        }
        std::array::from_fn(|place| {
            self.copy_row(rows[place], next[place], &mut copies[place * dimensions..][..dimensions])
        })
    }

    fn copy_row(self, row: &[u8], next: &[u8], copy: &mut [f32]) -> Check {
        // In two halves, since a processor stalls once too many fetches are open.
        let (front, back) = next.split_at(next.len() / 2);
        front.iter().step_by(LINE_BYTES).for_each(prefetch);
        bytemuck::cast_slice_mut(copy).copy_from_slice(row);
        let largest = self.vectorize(
            #[inline(always)]
            || largest(copy),
        );
        let checksum = crc32fast::hash(bytemuck::cast_slice(copy));
        back.iter().step_by(LINE_BYTES).for_each(prefetch);
        Check { checksum, largest }
    }
}

type Rows<'a> = [&'a [u8]; READ_ROWS];

/// Sizes order as their bits do, with NaN above all.
#[inline(always)]
fn largest(values: &[f32]) -> f32 {
    f32::from_bits(values.iter().fold(0, |largest, value| largest.max(value.abs().to_bits())))
}
