//! Exact scores of scattered rows, each checked by the pass that scores it.

use std::time::{Duration, Instant};

use tideline_kernels::{Isa, READ_ROWS, prefetch};
use tideline_model::{Document, Result};

use super::content::{Blobs, out_of_range};
use crate::folder::compare;

/// Both ends of this many rows are asked for together, so that the processor looks their pages up side by side.
const LOOKED_UP_ROWS: usize = 64;
/// Asking for pages that are in memory costs more than reading them, so time tells where they are:
/// this many rows that take this long came from the disk.
const TIMED_ROWS: usize = 4 * READ_ROWS;
const DISK_READ: Duration = Duration::from_micros(40);
/// The thread may only have lost its core, so the first slow read asks for no more rows than this.
const FIRST_READ_AHEAD: usize = 64;

struct Row<'a> {
    bytes: &'a [u8],
    checksum: u32,
    /// Among the ordinals that were asked for.
    place: usize,
}

impl Blobs {
    /// The dot product of `query` with the vector of each of `ordinals`, or 0 where there is none.
    pub fn dots(&self, section: &[u8], isa: Isa, query: &[f32], ordinals: &[u32]) -> Result<Vec<f64>> {
        ordinals.iter().for_each(|&ordinal| prefetch(self.checksum(ordinal)));
        let mut rows = Vec::with_capacity(ordinals.len());
        for (place, &ordinal) in ordinals.iter().enumerate() {
            let bytes = self.unchecked_of_size(section, ordinal, size_of_val(query))?;
            if !bytes.is_empty() {
                rows.push(Row { bytes, checksum: *self.checksum(ordinal), place });
            }
        }
        // The last row stands in for those beyond it.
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
    /// The rows before this one were read or asked for. 0 until a read was slow.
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
