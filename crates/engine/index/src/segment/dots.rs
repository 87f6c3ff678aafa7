//! Computes exact dot products with scattered f32 vectors. The pass that scores a vector also
//! verifies its checksum, so each is read only once.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use tideline_container::StoredSection;
use tideline_kernels::{Check, Isa, READ_ROWS, Reading, prefetch};
use tideline_model::{Document, Result};
use tideline_runtime::{FileRange, read_many_here};
use tideline_vectors::Contenders;

use super::Segment;
use super::content::out_of_range;
use super::rows::malformed;
use super::vector_files::RowLocator;

/// The first and last bytes of this many rows are prefetched together, so that the CPU walks their
/// page tables in parallel.
const LOOKED_UP_ROWS: usize = 64;
/// The rows of a document with many passages are read in runs of about this size.
const RUN_BYTES: usize = 64 << 10;
const RUNS_AT_ONCE: usize = 64;
/// A row that several queries share is fetched this many rows before it is scored.
const ROWS_AHEAD: usize = 2 * READ_ROWS;
/// A document with more passages is left to each query's own reads.
const MAX_COPIED_ROWS: usize = 64;

struct Row<'a> {
    bytes: &'a [u8],
    /// The section that the row must be verified against, unless it is in memory.
    stored: Option<&'a StoredSection>,
    /// The row's index in its section.
    number: usize,
    /// The index of its document among the ordinals that were asked for.
    place: usize,
}

/// The dot products of a query with some documents, of which those whose vectors are not cached are yet to be read.
pub struct Dots {
    best: Vec<Option<f64>>,
    /// Runs of rows, each with the index of its document among the ordinals that were asked for.
    unread: VecDeque<(StoredSection, Range<usize>, usize)>,
}

/// Where the rows of one of a segment's stores are.
#[derive(Clone)]
struct Store {
    pinned: Bytes,
    stored: Option<StoredSection>,
    row_bytes: usize,
}

impl Store {
    /// Some rows, if they need no disk read. They are yet to be verified.
    #[inline]
    fn at_hand(&self, rows: Range<usize>, place: usize) -> Option<impl Iterator<Item = Row<'_>>> {
        let (stored, span) =
            (self.stored.as_ref(), || rows.start * self.row_bytes..rows.end * self.row_bytes);
        stored.inspect(|stored| prefetch(&stored.checksums()[rows.start]));
        let bytes = self.pinned.get(span()).or_else(|| stored?.cached(span()))?;
        Some(rows_in(bytes, stored, self.row_bytes, rows, place))
    }
}

impl Segment {
    /// Looks a store up when its first row is wanted. `known` has a cell for each.
    #[inline]
    fn store<'a>(
        &self,
        known: &'a [OnceCell<Store>],
        locator: &RowLocator,
        number: usize,
    ) -> Result<&'a Store> {
        if let Some(store) = known[number].get() {
            return Ok(store);
        }
        let (section, row_bytes) = (locator.section(number).ok_or_else(malformed)?, self.rows.vector_bytes());
        let stored = section.stored()?;
        if stored.as_ref().is_some_and(|stored| stored.page_bytes() != row_bytes) {
            return Err(self.with_location(malformed()));
        }
        let pinned = if stored.is_some() { Bytes::new() } else { section.read_all()? };
        Ok(known[number].get_or_init(|| Store { pinned, stored, row_bytes }))
    }

    /// Begins to find the largest dot product of `query` with a vector of each of `ordinals`, among the passages that
    /// are `contenders`. It never waits.
    pub fn begin_dots(
        &self,
        isa: Isa,
        query: &[f32],
        ordinals: &[u32],
        contenders: &Contenders,
    ) -> Result<Dots> {
        let (mut best, mut unread) = (vec![None; ordinals.len()], VecDeque::new());
        let mut locator = self.row_locator()?;
        let stores = vec![OnceCell::new(); locator.stores()];
        let mut at_hand = Vec::with_capacity(ordinals.len());
        let run_rows = RUN_BYTES.div_ceil(self.rows.vector_bytes().max(1));
        for (place, (store, all)) in locator.locate_all(ordinals)? {
            let store = self.store(&stores, &locator, store)?;
            let contends = |row: &usize| contenders.contains(place, row - all.start);
            let mut rows = all.start..all.start;
            while let Some(start) = (rows.end..all.end).find(contends) {
                rows = start..start + (start..all.end).take(run_rows).take_while(contends).count();
                match store.at_hand(rows.clone(), place) {
                    Some(rows) => at_hand.extend(rows),
                    None => {
                        unread.push_back((store.stored.clone().ok_or_else(malformed)?, rows.clone(), place))
                    }
                }
            }
        }
        score(&at_hand, isa, query, &mut best)?;
        Ok(Dots { best, unread })
    }

    /// Like [`Self::begin_dots`], but it waits for the disk on this thread.
    pub fn dots(&self, isa: Isa, query: &[f32], ordinals: &[u32]) -> Result<Vec<f64>> {
        let mut dots = self.begin_dots(isa, query, ordinals, &Contenders::default())?;
        while !dots.are_complete() {
            let reads = Vec::from_iter(dots.reads().take(RUNS_AT_ONCE));
            read_many_here(reads).into_iter().try_for_each(|read| dots.add(isa, query, read))?;
        }
        Ok(dots.values().collect())
    }

    /// See [`crate::SegmentView::visit_cached_vectors`].
    pub fn visit_cached_vectors(
        &self,
        isa: Isa,
        ordinals: &[u32],
        mut visit: impl FnMut(u32, &[f32], &[u8]),
    ) {
        let Ok(mut locator) = self.row_locator() else { return };
        let (stores, row_bytes) = (vec![OnceCell::new(); locator.stores()], self.rows.vector_bytes());
        let located = locator.locate_all(ordinals).unwrap_or_default();
        let mut rows = Vec::with_capacity(located.len());
        for (place, (store, all)) in located.into_iter().filter(|(_, (_, all))| all.len() <= MAX_COPIED_ROWS)
        {
            let store = self.store(&stores, &locator, store).ok();
            rows.extend(store.and_then(|it| it.at_hand(all, place)).into_iter().flatten());
        }
        let dimensions = row_bytes / size_of::<f32>();
        // The rows from `visited` to `copied` are in `copies`, and those are of one document at most between two groups.
        let (mut copies, mut are_sound, mut visited, mut copied) = (Vec::new(), Vec::new(), 0, 0);
        let mut documents = rows.chunk_by(|a, b| a.place == b.place).peekable();
        for (some, group, next) in groups(&rows) {
            let kept = (copied - visited) * dimensions;
            copies.resize(copies.len().max(kept + READ_ROWS * dimensions), 0.0);
            let checks = isa.copy_rows(group, next, &mut copies[kept..][..READ_ROWS * dimensions]);
            are_sound.extend(some.iter().zip(checks).map(|(row, it)| row.verify(it).is_ok()));
            let first = visited;
            copied += some.len();
            while let Some(own) = documents.next_if(|own| visited + own.len() <= copied) {
                if !are_sound[visited..][..own.len()].contains(&false) {
                    let later = rows.get(visited + ROWS_AHEAD).unwrap_or(&own[0]);
                    let passages = &copies[(visited - first) * dimensions..][..own.len() * dimensions];
                    visit(ordinals[own[0].place], passages, later.bytes);
                }
                visited += own.len();
            }
            if visited > first {
                copies.copy_within((visited - first) * dimensions..(copied - first) * dimensions, 0);
            }
        }
    }
}

impl Row<'_> {
    #[inline]
    fn verify(&self, Check { checksum, largest }: Check) -> Result<()> {
        if let Some(stored) = self.stored.filter(|it| it.checksums()[self.number] != checksum) {
            return Err(stored.mismatch(self.number));
        }
        Document::can_score(&[largest]).then_some(()).ok_or_else(out_of_range)
    }
}

impl Dots {
    pub fn are_complete(&self) -> bool {
        self.unread.is_empty()
    }

    /// What is yet to be read.
    pub fn reads(&self) -> impl Iterator<Item = FileRange> {
        self.unread.iter().map(|(stored, rows, _)| {
            (
                stored.file().clone(),
                stored.in_file(rows.start * stored.page_bytes()..rows.end * stored.page_bytes()),
            )
        })
    }

    /// Verifies and scores the outcome of the first of [`Self::reads`].
    pub fn add(&mut self, isa: Isa, query: &[f32], read: io::Result<Bytes>) -> Result<()> {
        let (stored, rows, place) = self.unread.pop_front().expect("a read was due");
        let row_bytes = stored.page_bytes();
        let bytes =
            read.map_err(|it| stored.failed_read(rows.start * row_bytes..rows.end * row_bytes, it))?;
        score(
            &Vec::from_iter(rows_in(&bytes, Some(&stored), row_bytes, rows, place)),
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
fn rows_in<'a>(
    bytes: &'a [u8],
    stored: Option<&'a StoredSection>,
    row_bytes: usize,
    rows: Range<usize>,
    place: usize,
) -> impl Iterator<Item = Row<'a>> {
    let first = rows.start;
    rows.map(move |number| Row {
        bytes: &bytes[(number - first) * row_bytes..][..row_bytes],
        stored,
        number,
        place,
    })
}

/// Raises each row's entry of `dots` to its product, and verifies the row.
fn score(rows: &[Row], isa: Isa, query: &[f32], dots: &mut [Option<f64>]) -> Result<()> {
    for (some, group, next) in groups(rows) {
        for (row, Reading { dot, check }) in some.iter().zip(isa.read_rows(query, group, next)) {
            row.verify(check)?;
            if dots[row.place].is_none_or(|best| dot > best) {
                dots[row.place] = Some(dot);
            }
        }
    }
    Ok(())
}

type Group<'a> = [&'a [u8]; READ_ROWS];

/// The rows as the kernels take them: a few, their bytes, and the bytes of the next few. Later rows' pages are looked up on the way.
fn groups<'a>(rows: &'a [Row<'a>]) -> impl Iterator<Item = (&'a [Row<'a>], Group<'a>, Group<'a>)> {
    // The kernels take a fixed number of rows, so the last group is padded with copies of the last row.
    let group = |first: usize| std::array::from_fn(|i| rows[(first + i).min(rows.len() - 1)].bytes);
    (0usize..).step_by(READ_ROWS).zip(rows.chunks(READ_ROWS)).map(move |(first, some)| {
        if first.is_multiple_of(LOOKED_UP_ROWS) {
            for far in rows.iter().skip(first + 2 * READ_ROWS).take(LOOKED_UP_ROWS) {
                far.bytes.first().into_iter().chain(far.bytes.last()).for_each(prefetch);
            }
        }
        (some, group(first), group(first + READ_ROWS))
    })
}
