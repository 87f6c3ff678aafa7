//! Computes exact dot products with scattered f32 vectors. The pass that scores a vector also
//! verifies its checksum, so each is read only once.

use std::ops::Range;

use tideline_container::StoredSection;
use tideline_kernels::{Isa, READ_ROWS, prefetch};
use tideline_model::{Document, Result};

use super::Segment;
use super::content::out_of_range;
use super::rows::{VECTORS, malformed};

/// The first and last bytes of this many rows are prefetched together, so that the CPU walks their
/// page tables in parallel.
const LOOKED_UP_ROWS: usize = 64;

struct Row<'a> {
    bytes: &'a [u8],
    /// The row's index in its section.
    number: usize,
    /// The index of its document among the ordinals that were asked for.
    place: usize,
}

impl Segment {
    /// The largest dot product of `query` with a vector of each of `ordinals`, or 0 for a document
    /// without one.
    pub fn dots(&self, isa: Isa, query: &[f32], ordinals: &[u32]) -> Result<Vec<f64>> {
        let Some(section) = self.sections.get(VECTORS) else { return Ok(vec![0.0; ordinals.len()]) };
        let (row_map, row_bytes) = (self.row_map()?, self.rows.vector_bytes());
        let (stored, pinned) = (section.stored()?, section.pinned().unwrap_or_default());
        if stored.as_ref().is_some_and(|stored| stored.page_bytes() != row_bytes) {
            return Err(self.with_location(malformed()));
        }
        let span = |number: usize| number * row_bytes..(number + 1) * row_bytes;
        let (mut at_hand, mut missing) = (Vec::with_capacity(ordinals.len()), Vec::new());
        for (place, &ordinal) in ordinals.iter().enumerate() {
            for number in row_map.rows_of(ordinal).map(|row| row as usize) {
                stored.iter().for_each(|stored| prefetch(&stored.checksums()[number]));
                match pinned.get(span(number)).or_else(|| stored.as_ref()?.cached(span(number))) {
                    Some(bytes) => at_hand.push(Row { bytes, number, place }),
                    None => missing.push((number, place)),
                }
            }
        }
        let mut dots = vec![None; ordinals.len()];
        score(&at_hand, stored.as_ref(), isa, query, &mut dots)?;
        if let Some(stored) = stored.as_ref().filter(|_| !missing.is_empty()) {
            let ranges: Vec<Range<u64>> = missing.iter().map(|row| stored.in_file(span(row.0))).collect();
            stored.file().fetch(&ranges);
            for (number, place) in missing {
                score(
                    &[Row { bytes: &stored.read(span(number))?, number, place }],
                    None,
                    isa,
                    query,
                    &mut dots,
                )?;
            }
        }
        Ok(dots.into_iter().map(Option::unwrap_or_default).collect())
    }
}

/// Raises each row's entry of `dots` to its product. If the rows are those of `stored`, it verifies them.
fn score(
    rows: &[Row],
    stored: Option<&StoredSection>,
    isa: Isa,
    query: &[f32],
    dots: &mut [Option<f64>],
) -> Result<()> {
    // The kernel takes a fixed number of rows, so the last group is padded with copies of the
    // last row.
    let group = |first: usize| std::array::from_fn(|i| rows[(first + i).min(rows.len() - 1)].bytes);
    for (first, some) in (0..rows.len()).step_by(READ_ROWS).zip(rows.chunks(READ_ROWS)) {
        if first.is_multiple_of(LOOKED_UP_ROWS) {
            for far in rows.iter().skip(first + 2 * READ_ROWS).take(LOOKED_UP_ROWS) {
                far.bytes.first().into_iter().chain(far.bytes.last()).for_each(prefetch);
            }
        }
        for (row, reading) in some.iter().zip(isa.read_rows(query, group(first), group(first + READ_ROWS))) {
            if let Some(stored) = stored.filter(|it| it.checksums()[row.number] != reading.checksum) {
                return Err(stored.mismatch(row.number));
            }
            Document::can_score(&[reading.largest]).then_some(()).ok_or_else(out_of_range)?;
            if dots[row.place].is_none_or(|best| reading.dot > best) {
                dots[row.place] = Some(reading.dot);
            }
        }
    }
    Ok(())
}
