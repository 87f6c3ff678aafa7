//! Computes exact dot products with scattered f32 vectors. The pass that scores a vector also
//! verifies its checksum, so each is read only once.

use std::time::{Duration, Instant};

use tideline_kernels::{Isa, READ_ROWS, prefetch};
use tideline_model::{Document, Result};

use super::content::{Blobs, out_of_range};
use crate::folder::compare;

/// The first and last bytes of this many rows are prefetched together, so that the CPU walks their
/// page tables in parallel.
const LOOKED_UP_ROWS: usize = 64;
/// Asking the kernel to read ahead costs more than reading rows that are already in memory. So the
/// time decides: if this many rows take this long, they are assumed to have come from the disk.
const TIMED_ROWS: usize = 4 * READ_ROWS;
const DISK_READ: Duration = Duration::from_micros(40);
/// One slow read may only mean that the thread was preempted, so the first request to read ahead is
/// limited to this many rows.
const FIRST_READ_AHEAD: usize = 64;

struct Row<'a> {
    bytes: &'a [u8],
    checksum: u32,
    /// The row's index among the ordinals that were asked for.
    place: usize,
}

impl Blobs {
    /// The dot product of `query` with the vector of each of `ordinals`, or 0 for a document
    /// without a vector.
    pub fn dots(&self, section: &[u8], isa: Isa, query: &[f32], ordinals: &[u32]) -> Result<Vec<f64>> {
        ordinals.iter().for_each(|&ordinal| prefetch(self.checksum(ordinal)));
        let mut rows = Vec::with_capacity(ordinals.len());
        for (place, &ordinal) in ordinals.iter().enumerate() {
            let bytes = self.unchecked_of_size(section, ordinal, size_of_val(query))?;
            if !bytes.is_empty() {
                rows.push(Row { bytes, checksum: *self.checksum(ordinal), place });
            }
        }
        // The kernel takes a fixed number of rows, so the last group is padded with copies of the
        // last row.
        let group = |first: usize| std::array::from_fn(|i| rows[(first + i).min(rows.len() - 1)].bytes);
        let mut dots = vec![0.0; ordinals.len()];
        let mut disk = ReadAhead::new();
        for (first, some) in (0..rows.len()).step_by(READ_ROWS).zip(rows.chunks(READ_ROWS)) {
            if first.is_multiple_of(LOOKED_UP_ROWS) {
                for far in rows.iter().skip(first + 2 * READ_ROWS).take(LOOKED_UP_ROWS) {
                    far.bytes.first().into_iter().chain(far.bytes.last()).for_each(prefetch);
                }
            }
            for (row, reading) in
                some.iter().zip(isa.read_rows(query, group(first), group(first + READ_ROWS)))
            {
                compare(reading.checksum, row.checksum)?;
                Document::can_score(&[reading.largest]).then_some(()).ok_or_else(out_of_range)?;
                dots[row.place] = reading.dot;
            }
            if first.is_multiple_of(TIMED_ROWS) {
                disk.ask_if_slow(&rows, first + some.len());
            }
        }
        Ok(dots)
    }
}

struct ReadAhead {
    timed: Instant,
    /// How many rows have been read or requested from the disk. It is 0 until a read has been slow.
    asked: usize,
}

impl ReadAhead {
    fn new() -> Self {
        Self { timed: Instant::now(), asked: 0 }
    }

    fn ask_if_slow(&mut self, rows: &[Row], read: usize) {
        let before = std::mem::replace(&mut self.timed, Instant::now());
        if self.timed - before > DISK_READ {
            let count = if self.asked == 0 { FIRST_READ_AHEAD } else { rows.len() };
            let first = self.asked.max(read);
            rows.iter().skip(first).take(count).for_each(|row| tideline_runtime::read_ahead(row.bytes));
            self.timed = Instant::now();
            self.asked = first + count;
        }
    }
}
