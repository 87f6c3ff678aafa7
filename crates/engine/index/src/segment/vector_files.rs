//! Keeps a segment's f32 vectors in files of their own, which merges pass on without copying them.
//!
//! The vectors are most of a segment's bytes, and are only ever read a few rows at a time, so their order on the
//! disk doesn't matter. Whoever writes many of them puts them into a *vector file*, which has just one section
//! and is listed in the manifest like any other file. A later merge *adopts* that file if the new segment keeps
//! every one of its rows, and otherwise copies the rows that it keeps. So a file never holds a vector that its
//! segment doesn't, and a purge leaves no trace. `journal/vector-files.md` has the alternatives.

use std::ops::Range;
use std::sync::Arc;

use tideline_container::{Format, Section, Sections};
use tideline_model::Result;
use tideline_vectors::RowMap;

use super::rows::{IntegerCursor, VECTOR_FILES, VECTOR_PLACES, VECTORS, decode, malformed};
use super::{SavedFile, Segment, Source};
use crate::folder::{Folder, SEGMENT, SegmentFile};

/// A vector file, and its section of f32 rows.
#[derive(Clone)]
pub(crate) struct VectorFile {
    pub section: Section,
    pub file: SavedFile,
}

/// The vector files of one segment. Its *stores* are its own section of vectors and then these. A row's *place*
/// is its index among the rows of all stores, taken end to end.
#[derive(Default)]
pub(crate) struct VectorFiles {
    files: Vec<VectorFile>,
    /// The place of each file's first row. The rows of the segment's own section precede those.
    starts: Vec<usize>,
}

impl VectorFile {
    pub fn open(folder: &Folder, path: &str, listed: SegmentFile) -> Result<Self> {
        let (file, sections) =
            SavedFile::open(&*folder.disk, path, listed).map_err(|error| error.within(path))?;
        Ok(Self { section: sections.require(VECTORS)?.clone(), file })
    }
}

impl VectorFiles {
    /// Opens the files that a segment names, except those that are `at_hand`.
    pub fn open(
        folder: &Folder,
        sections: &Sections,
        row_bytes: usize,
        at_hand: &[VectorFile],
    ) -> Result<Self> {
        let Some(list) = sections.get(VECTOR_FILES) else { return Ok(Self::default()) };
        let (mut all, mut bytes) = (Self::default(), sections.bytes(VECTORS) as usize);
        for listed in decode::<Vec<SegmentFile>>(&list.read_all()?)? {
            let open = || VectorFile::open(folder, &folder.path_of(&listed.name(SEGMENT)), listed);
            let store = at_hand.iter().find(|it| it.file.listed == listed).cloned().map_or_else(open, Ok)?;
            all.starts.push(
                bytes.checked_div(row_bytes).filter(|_| listed.has_only_vectors).ok_or_else(malformed)?,
            );
            bytes += store.section.len();
            all.files.push(store);
        }
        Ok(all)
    }

    pub fn files(&self) -> impl Iterator<Item = &SavedFile> {
        self.files.iter().map(|store| &store.file)
    }

    pub fn sections(&self) -> impl Iterator<Item = &Section> {
        self.files.iter().map(|store| &store.section)
    }
}

/// The store that has a document's rows, and their indexes in it.
pub(crate) type Location = (usize, Range<usize>);

/// Finds the rows of a segment's documents.
pub(crate) struct RowLocator<'a> {
    segment: &'a Segment,
    row_map: Arc<RowMap>,
    places: IntegerCursor<'a>,
    own: Option<&'a Section>,
}

impl Segment {
    pub fn row_locator(&self) -> Result<RowLocator<'_>> {
        let row_map = self.row_map()?;
        let places = IntegerCursor::new(&self.sections, VECTOR_PLACES, self.rows.documents());
        Ok(RowLocator { segment: self, row_map, places, own: self.sections.get(VECTORS) })
    }

    /// The size of all of the segment's f32 vectors.
    pub fn all_vector_bytes(&self) -> u64 {
        self.sections.bytes(VECTORS)
            + self.vector_files.sections().map(|section| section.len() as u64).sum::<u64>()
    }
}

impl<'a> RowLocator<'a> {
    /// The number of stores. The first is the segment's own section, which may be absent.
    pub fn stores(&self) -> usize {
        1 + self.segment.vector_files.files.len()
    }

    #[inline]
    pub fn section(&self, store: usize) -> Option<&'a Section> {
        store.checked_sub(1).map_or(self.own, |file| Some(&self.segment.vector_files.files[file].section))
    }

    /// The location of each of these documents that has rows, after its index among them. The places are read
    /// first, with no branch that depends on one, so their cache misses overlap.
    pub fn locate_all(&mut self, ordinals: &[u32]) -> Result<Vec<(usize, Location)>> {
        let mut places = vec![0; ordinals.len()];
        if !self.places.is_absent() {
            for (place, &ordinal) in places.iter_mut().zip(ordinals) {
                *place = self.places.get(ordinal)?;
            }
        }
        let mut all = Vec::with_capacity(ordinals.len());
        for (index, (&ordinal, place)) in ordinals.iter().zip(places).enumerate() {
            all.extend(self.locate_at(ordinal, place)?.map(|location| (index, location)));
        }
        Ok(all)
    }

    /// It is `None` if the document has no rows.
    #[inline]
    pub fn locate(&mut self, ordinal: u32) -> Result<Option<Location>> {
        let place = if self.places.is_absent() { 0 } else { self.places.get(ordinal)? };
        self.locate_at(ordinal, place)
    }

    /// `stored` is the document's place, if the segment stores those.
    #[inline]
    fn locate_at(&self, ordinal: u32, stored: u64) -> Result<Option<Location>> {
        let (rows, row_bytes) = (self.row_map.rows_of(ordinal), self.segment.rows.vector_bytes());
        if rows.is_empty() || row_bytes == 0 {
            return Ok(None);
        }
        let place = if self.places.is_absent() { rows.start } else { stored as u32 } as usize;
        let starts = &self.segment.vector_files.starts;
        let store = starts.partition_point(|&start| start <= place);
        let first = place - store.checked_sub(1).map_or(0, |file| starts[file]);
        match (first + rows.len()) * row_bytes <= self.section(store).map_or(0, Section::len) {
            true => Ok(Some((store, first..first + rows.len()))),
            false => Err(self.segment.with_location(malformed())),
        }
    }
}

/// Which vectors a merge copies, and which files it adopts. The copied rows get the first places.
#[derive(Default)]
pub(crate) struct VectorPlan {
    pub adopted: Vec<VectorFile>,
    /// For each input and each of its stores, how many adopted rows precede it, if it is adopted.
    offsets: Vec<Vec<Option<usize>>>,
    pub copied_rows: usize,
}

impl VectorPlan {
    pub fn new(inputs: &[Arc<Segment>], upserts: &[Source], format: Format) -> Result<Self> {
        let mut locators = inputs.iter().map(|input| input.row_locator()).collect::<Result<Vec<_>>>()?;
        let mut kept_rows = Vec::from_iter(locators.iter().map(|locator| vec![0; locator.stores()]));
        for &Source { input, ordinal } in upserts {
            if let Some((store, rows)) = locators[input].locate(ordinal)? {
                kept_rows[input][store] += rows.len();
            }
        }
        let (mut plan, mut adopted_rows) = (Self::default(), 0);
        for (input, kept_rows) in inputs.iter().zip(kept_rows) {
            let mut offsets = vec![None];
            for (store, &rows) in input.vector_files.files.iter().zip(&kept_rows[1..]) {
                let is_whole =
                    format == Format::Two && rows * input.rows.vector_bytes() == store.section.len();
                offsets.push(is_whole.then_some(adopted_rows));
                plan.adopted.extend(is_whole.then(|| store.clone()));
                adopted_rows += if is_whole { rows } else { 0 };
            }
            plan.offsets.push(offsets);
            plan.copied_rows += kept_rows.iter().sum::<usize>();
        }
        plan.copied_rows -= adopted_rows;
        Ok(plan)
    }

    /// The new place of a row of an input's store, if that store is adopted.
    pub fn adopted_place(&self, input: usize, store: usize, row: usize) -> Option<usize> {
        Some(self.copied_rows + self.offsets.get(input)?[store]? + row)
    }
}
