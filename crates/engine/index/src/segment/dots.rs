//! Computes exact dot products with scattered f32 vectors. The pass that scores a vector also
//! verifies its checksum, so each is read only once.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use tideline_container::StoredSection;
use tideline_kernels::{Isa, READ_ROWS, prefetch, prefetch_whole};
use tideline_model::{Document, Result};
use tideline_runtime::{FileRange, read_many_here};

use super::Segment;
use super::content::out_of_range;
use super::rows::{VECTORS, malformed};

/// The first and last bytes of this many rows are prefetched together, so that the CPU walks their
/// page tables in parallel.
const LOOKED_UP_ROWS: usize = 64;
/// The rows of a document with many passages are read in runs of about this size.
const RUN_BYTES: usize = 64 << 10;
const RUNS_AT_ONCE: usize = 64;
/// A row that several queries share is fetched this many rows before it is scored.
const ROWS_AHEAD: usize = 2;

struct Row<'a> {
    bytes: &'a [u8],
    /// The row's index in its section.
    number: usize,
    /// The index of its document among the ordinals that were asked for.
    place: usize,
}

/// The dot products of a query with some documents, of which those whose vectors are not cached are yet to be read.
pub struct Dots {
    best: Vec<Option<f64>>,
    stored: Option<StoredSection>,
    /// Runs of rows, each with the index of its document among the ordinals that were asked for.
    unread: VecDeque<(Range<usize>, usize)>,
}

impl Segment {
    /// Begins to find the largest dot product of `query` with a vector of each of `ordinals`. It never waits.
    pub fn begin_dots(&self, isa: Isa, query: &[f32], ordinals: &[u32]) -> Result<Dots> {
        let (mut best, mut unread) = (vec![None; ordinals.len()], VecDeque::new());
        let Some(section) = self.sections.get(VECTORS) else {
            return Ok(Dots { best, stored: None, unread });
        };
        let (row_map, row_bytes) = (self.row_map()?, self.rows.vector_bytes());
        let (stored, pinned) = (section.stored()?, section.pinned().unwrap_or_default());
        if stored.as_ref().is_some_and(|stored| stored.page_bytes() != row_bytes) {
            return Err(self.with_location(malformed()));
        }
        let (mut at_hand, run_rows) = (Vec::with_capacity(ordinals.len()), RUN_BYTES.div_ceil(row_bytes));
        for (place, &ordinal) in ordinals.iter().enumerate() {
            let all = row_map.rows_of(ordinal);
            let mut rows = all.start as usize..all.start as usize;
            while rows.end < all.end as usize {
                rows = rows.end..(rows.end + run_rows).min(all.end as usize);
                stored.iter().for_each(|stored| prefetch(&stored.checksums()[rows.start]));
                let span = || rows.start * row_bytes..rows.end * row_bytes;
                match pinned.get(span()).or_else(|| stored.as_ref()?.cached(span())) {
                    Some(bytes) => at_hand.extend(rows_in(bytes, row_bytes, rows.clone(), place)),
                    None => unread.push_back((rows.clone(), place)),
                }
            }
        }
        score(&at_hand, stored.as_ref(), isa, query, &mut best)?;
        Ok(Dots { best, stored, unread })
    }

    /// Like [`Self::begin_dots`], but it waits for the disk on this thread.
    pub fn dots(&self, isa: Isa, query: &[f32], ordinals: &[u32]) -> Result<Vec<f64>> {
        let mut dots = self.begin_dots(isa, query, ordinals)?;
        while !dots.are_complete() {
            let reads = Vec::from_iter(dots.reads().take(RUNS_AT_ONCE));
            read_many_here(reads).into_iter().try_for_each(|read| dots.add(isa, query, read))?;
        }
        Ok(dots.values().collect())
    }

    /// See [`crate::SegmentView::visit_cached_vectors`].
    pub fn visit_cached_vectors(&self, isa: Isa, ordinals: &[u32], mut visit: impl FnMut(u32, &[f32])) {
        let Some(section) = self.sections.get(VECTORS) else { return };
        let (Ok(row_map), Ok(stored)) = (self.row_map(), section.stored()) else { return };
        let (pinned, row_bytes) = (section.pinned().unwrap_or_default(), self.rows.vector_bytes());
        let row_of = |(place, &ordinal)| {
            let number = Some(row_map.rows_of(ordinal)).filter(|rows| rows.len() == 1)?.start as usize;
            let span = || number * row_bytes..(number + 1) * row_bytes;
            Some(Row {
                bytes: pinned.get(span()).or_else(|| stored.as_ref()?.cached(span()))?,
                number,
                place,
            })
        };
        let rows = Vec::from_iter(ordinals.iter().enumerate().filter_map(row_of));
        let mut copy = vec![0.0; row_bytes / size_of::<f32>()];
        for (next, row) in (ROWS_AHEAD..).zip(&rows) {
            rows.get(next).into_iter().for_each(|next| prefetch_whole(next.bytes));
            let (checksum, largest) = isa.copy_row(row.bytes, &mut copy);
            let is_intact =
                stored.as_ref().is_none_or(|it| it.checksums().get(row.number) == Some(&checksum));
            if is_intact && Document::can_score(&[largest]) {
                visit(ordinals[row.place], &copy);
            }
        }
    }
}

impl Dots {
    pub fn are_complete(&self) -> bool {
        self.unread.is_empty()
    }

    /// What is yet to be read.
    pub fn reads(&self) -> impl Iterator<Item = FileRange> {
        self.stored.iter().flat_map(|stored| {
            let span = |rows: &Range<usize>| rows.start * stored.page_bytes()..rows.end * stored.page_bytes();
            self.unread.iter().map(move |(rows, _)| (stored.file().clone(), stored.in_file(span(rows))))
        })
    }

    /// Verifies and scores the outcome of the first of [`Self::reads`].
    pub fn add(&mut self, isa: Isa, query: &[f32], read: io::Result<Bytes>) -> Result<()> {
        let (stored, (rows, place)) =
            self.stored.as_ref().zip(self.unread.pop_front()).expect("a read was due");
        let row_bytes = stored.page_bytes();
        let bytes =
            read.map_err(|it| stored.failed_read(rows.start * row_bytes..rows.end * row_bytes, it))?;
        score(
            &Vec::from_iter(rows_in(&bytes, row_bytes, rows, place)),
            Some(stored),
            isa,
            query,
            &mut self.best,
        )
    }

    /// The product for each ordinal, or 0 for a document without a vector.
    pub fn values(&self) -> impl Iterator<Item = f64> {
        assert!(self.are_complete(), "a product is known only once all its rows have been read");
        self.best.iter().map(|best| best.unwrap_or_default())
    }
}

#[inline]
fn rows_in(
    bytes: &[u8],
    row_bytes: usize,
    rows: Range<usize>,
    place: usize,
) -> impl Iterator<Item = Row<'_>> {
    let first = rows.start;
    rows.map(move |number| Row { bytes: &bytes[(number - first) * row_bytes..][..row_bytes], number, place })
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
