//! Estimates how much memory a segment takes, for the node's memory account. The node also measures
//! the whole process, which catches what these estimates miss.

use tideline_container::Sections;
use tideline_model::{Result, Value};
use tideline_runtime::{Disk, SMALL_FILE_BYTES};
use tideline_vectors::Codes;

use super::rows::{COLUMN, Kind, REMOVALS, Rows};
use super::{Clusters, LEAST_TOKEN_BYTES, POSTINGS, SavedFile, Segment, codes, format_1};
use crate::folder::SegmentFile;

/// The size of a segment's structs however little it holds, and of those for each section.
const FIXED_BYTES: u64 = 1 << 10;
const BYTES_PER_SECTION: u64 = 160;
/// About how much memory a row takes in a `RowList`, not counting its id.
pub(crate) const BYTES_PER_ROW: u64 = 64;
/// About how much a merge takes for a row besides its id: the list, the plan, and the keys by which it is sorted.
pub(super) const BYTES_PER_MERGED_ROW: u64 = 160;
/// A merge builds the postings in growing buffers and then concatenates those, so they are in
/// memory several times.
const COPIES_OF_POSTINGS: u64 = 3;
/// A merge holds the old column and the new one, which are about twice as large in memory as they are stored.
const COPIES_OF_COLUMNS: u64 = 5;
/// While a column is read, it is in memory as it is stored, and as it is kept. The latter takes this much more for each row,
/// with its places by ordinal.
const COLUMN_BYTES_PER_ROW: u64 = 12;
/// While rows of format 1 are read, they are in memory as they are stored, and twice that size as they are decoded.
const COPIES_OF_OLD_ROWS: u64 = 3;

impl Segment {
    /// About how much the segment holds on the heap at the moment.
    pub fn heap_bytes(&self) -> u64 {
        let resident = &self.resident;
        let readers = resident.readers.peek().filter(|it| self.file.is_some() || it.postings.is_stored());
        let parts = [
            resident.upserts.peek().map(|upserts| upserts.heap_bytes()),
            resident.row_map.peek().map(|map| map.heap_bytes()),
            readers.map(|it| {
                it.postings.copied_bytes()
                    + it.codes.as_ref().filter(|_| self.file.is_some()).map_or(0, Codes::heap_bytes)
            }),
            self.purges.peek().map(|purges| size_of_val(&purges[..])),
            self.erased_lives.peek().map(|lives| lives.heap_bytes()),
            Some(self.copy_set_bytes()),
            Some(self.removals.heap_bytes()),
            Some(self.recent.lock().heap_bytes()),
        ];
        let columns = resident.columns.values().filter_map(|cached| Some(cached.peek()?.heap_bytes()));
        let sections = self.all_sections().map(|section| BYTES_PER_SECTION + section.heap_bytes() as u64);
        let clusters = self.clusters.get().into_iter().flatten().map(Clusters::heap_bytes);
        let read_whole = if self.file.is_some() && self.bytes <= SMALL_FILE_BYTES { self.bytes } else { 0 };
        let others = parts.into_iter().flatten().chain(columns).sum::<usize>() as u64;
        FIXED_BYTES
            + others
            + sections.chain(clusters).sum::<u64>()
            + read_whole
            + self.patch_log().heap_bytes()
    }

    /// The size of the columns that are in memory, and could be read again.
    pub fn cached_column_bytes(&self) -> u64 {
        let columns = self.resident.columns.values().filter(|_| self.file.is_some());
        columns.filter_map(|cached| Some(cached.peek()?.heap_bytes() as u64)).sum()
    }

    /// About how much more memory a rewrite takes because of this input. The ids count twice, since they
    /// are listed and then read back from the new file.
    pub fn memory_to_rewrite(&self) -> u64 {
        self.memory_to_rewrite_share(1.0)
    }

    /// Likewise, if the new file gets at most this share of the postings and codes.
    pub fn memory_to_rewrite_share(&self, share: f64) -> u64 {
        let rows_bytes = 2 * (Rows::id_bytes(&self.sections, &Kind::ALL) + self.rows.patch_bytes)
            + BYTES_PER_MERGED_ROW * u64::from(self.rows.changes());
        if self.file.is_none() && self.spilled_bytes() == 0 {
            return self.bytes + rows_bytes + self.patch_log().heap_bytes();
        }
        let columns = self.sections.iter().filter(|it| it.0.starts_with(COLUMN)).map(|it| it.1.len() as u64);
        let codes = codes::memory_to_rewrite(&self.sections);
        let postings = self.sections.bytes(POSTINGS) - self.attribute_length_bytes();
        // A merge of files has written the postings before it begins the codes. Only the new file's copy of both is in
        // memory at once.
        let content_bytes = match self.file {
            Some(_) => (COPIES_OF_POSTINGS * postings).max(codes + postings),
            None => COPIES_OF_POSTINGS * postings + codes,
        };
        rows_bytes
            + COPIES_OF_COLUMNS * columns.sum::<u64>()
            + (content_bytes as f64 * share) as u64
            + self.patch_log().heap_bytes()
            + self.patch_log().memory_to_repack()
    }

    /// What stands for the unpacked tokens in a merge's size.
    pub fn token_bytes(&self) -> u64 {
        LEAST_TOKEN_BYTES.saturating_mul(self.rows.tokens)
    }

    /// About the most memory that [`Self::open`] takes.
    pub fn memory_to_open(disk: &dyn Disk, path: &str, listed: SegmentFile) -> Result<u64> {
        let (_, sections) = SavedFile::open(disk, path, listed).map_err(|error| error.within(path))?;
        match sections.bytes(format_1::ROWS) {
            0 => Ok(memory_for_upserts(&sections, &Rows::read(&sections)?)),
            bytes => Ok(COPIES_OF_OLD_ROWS * bytes),
        }
    }

    /// The most that [`Self::make_resident`] adds to [`Self::heap_bytes`].
    pub fn memory_to_make_resident(&self) -> u64 {
        match self.removals.is_history() {
            true => 0,
            false => self.sections.bytes(POSTINGS) + codes::memory_to_read(&self.sections),
        }
    }

    /// About the most that it takes to bring a file of history back into memory. It is 0 if the file is there.
    pub fn memory_to_load(&self) -> u64 {
        if self.is_resident() || self.file.is_none() || !self.removals.is_history() {
            return 0;
        }
        let Self { sections, rows, .. } = self;
        let upserts = if self.resident_upserts().is_some() { 0 } else { memory_for_upserts(sections, rows) };
        upserts + sections.bytes(POSTINGS) + codes::memory_to_read(sections)
    }

    /// About the most that [`Self::column`] takes. It is 0 if the column is in memory, or the segment has none.
    pub fn memory_to_read_column(&self, name: &str) -> u64 {
        if self.resident.columns.get(name).is_none_or(|column| column.peek().is_some()) {
            return 0;
        }
        2 * self.sections.bytes(&format!("{COLUMN}{name}"))
            + COLUMN_BYTES_PER_ROW * u64::from(self.rows.documents())
    }

    /// The part of the postings that a rewrite streams. Finding it out may load them, so that is done only
    /// if the segment has a `text` attribute.
    fn attribute_length_bytes(&self) -> u64 {
        let text = Value::Text(String::new()).key();
        let mut columns = self.attributes().filter_map(|name| self.column_in_passing(name).ok()?);
        let is_cheap_or_needed = self.is_resident() || columns.any(|column| column.place_of(&text).is_some());
        let readers = is_cheap_or_needed.then(|| self.readers().ok()).flatten();
        readers.map_or(0, |readers| readers.postings.attribute_length_bytes() as u64)
    }
}

/// The removals are copied once as they are read, and the other arrays take less than 32 bytes a row in all.
fn memory_for_upserts(sections: &Sections, rows: &Rows) -> u64 {
    Rows::id_bytes(sections, &[Kind::Upsert])
        + 2 * sections.bytes(REMOVALS)
        + 32 * u64::from(rows.documents())
}
