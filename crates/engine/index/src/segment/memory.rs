//! Estimates how much memory a segment takes, for the node's memory account. The node also measures
//! the whole process, which catches what these estimates miss.

use tideline_model::{Result, Value};
use tideline_runtime::{Disk, SMALL_FILE_BYTES};
use tideline_vectors::Codes;

use super::file::{Mapped, Section};
use super::{Clusters, Piece, Segment};
use crate::folder::SegmentFile;

/// The size of a segment's structs, however little it holds.
const FIXED_BYTES: u64 = 2 << 10;
/// How much larger a row is in memory than on disk. Its integers are no longer packed, and it has
/// entries in the id table and the log of removals.
const UNPACKED_BYTES_PER_ROW: u64 = 48;
/// A merge builds the postings in growing buffers and then concatenates those, so they are in
/// memory several times.
const COPIES_OF_POSTINGS: u64 = 3;
/// While a file's rows are read, they are in memory as they are stored, and twice that size as they are decoded.
const COPIES_OF_ROWS: u64 = 3;
/// The memory for an idle delete, with room for its entry in the list of changes that a check of the hash
/// chain or a backup makes.
const BYTES_PER_IDLE_DELETE: u64 = 56;
/// What a row takes at least on disk, besides its id.
const STORED_BYTES_PER_ROW: u64 = 37;

impl Segment {
    /// About how much the segment holds on the heap at the moment.
    pub fn heap_bytes(&self) -> u64 {
        let patched_bytes = self.patch_log().heap_bytes();
        let Some(file) = &self.file else { return FIXED_BYTES + self.bytes + patched_bytes };
        // If the lock is taken, a view is loading the readers for an old snapshot. They won't stay
        // long, so don't wait to count them.
        let readers = self.resident.try_lock().and_then(|resident| resident.readers.clone());
        let readers_bytes = match readers {
            Some(readers) => {
                (readers.postings.copied_bytes() + readers.codes.as_ref().map_or(0, Codes::heap_bytes)) as u64
            }
            None if self.removals.is_history() => 0,
            None => file.section_bytes(Section::Codes),
        };
        let read_bytes = if self.bytes <= SMALL_FILE_BYTES { self.bytes } else { 0 };
        FIXED_BYTES + self.all_rows_bytes() + readers_bytes + read_bytes + patched_bytes
    }

    /// About how much more memory a rewrite takes because of this input. The rows count twice,
    /// since they are built and then read back from the new file. So do those of a segment in memory, on
    /// top of its size.
    pub fn memory_to_rewrite(&self) -> u64 {
        let Some(file) = &self.file else { return self.bytes + 2 * self.rows.rough_bytes() as u64 };
        let postings_bytes =
            COPIES_OF_POSTINGS * (file.section_bytes(Section::Postings) - self.attribute_length_bytes());
        // Idle deletes and shelved patches count three times, since they must be loaded first.
        let idle_bytes = self.idle_stored_bytes() + UNPACKED_BYTES_PER_ROW * self.idle.len() as u64;
        let shelved_bytes = self.shelf.as_ref().map_or(0, |shelf| shelf.bytes);
        2 * self.rows_bytes(file)
            + 3 * (idle_bytes + shelved_bytes)
            + file.section_bytes(Section::Codes)
            + postings_bytes
            + self.patch_log().heap_bytes()
    }

    /// About the most memory that [`Self::open`] takes.
    pub fn memory_to_open(disk: &dyn Disk, path: &str, listed: SegmentFile) -> Result<u64> {
        let file = Mapped::open(disk, path, listed).map_err(|error| error.within(path))?;
        Ok(COPIES_OF_ROWS * file.section_bytes(Section::Rows))
    }

    /// About the most memory that any one read of the shelved patches takes.
    pub fn memory_to_unshelve(&self) -> u64 {
        self.shelf.iter().flat_map(|shelf| &shelf.pieces).map(Piece::memory_to_read).max().unwrap_or(0)
    }

    /// The part of [`Self::heap_bytes`] that a file takes as soon as it is open.
    pub fn all_rows_bytes(&self) -> u64 {
        self.file.as_ref().map_or(0, |file| self.rows_bytes(file)) + self.idle_bytes()
    }

    /// The most that [`Self::make_resident`] adds to [`Self::heap_bytes`].
    pub fn memory_for_postings(&self) -> u64 {
        let file = self.file.as_ref().filter(|_| !self.removals.is_history());
        file.map_or(0, |file| file.section_bytes(Section::Postings))
    }

    /// The part of the postings that a rewrite streams. Finding it out may load them, so that is done only
    /// if the segment has a `text` attribute.
    fn attribute_length_bytes(&self) -> u64 {
        let text = Value::Text(String::new()).key();
        let has_text = self.rows.columns.values().any(|column| column.place_of(&text).is_some());
        let readers = has_text.then(|| self.readers().ok()).flatten();
        readers.map_or(0, |readers| readers.postings.attribute_length_bytes() as u64)
    }

    fn rows_bytes(&self, file: &Mapped) -> u64 {
        let clusters = self.clusters.get().into_iter().flatten().map(Clusters::heap_bytes).sum::<u64>();
        let stored_bytes = match self.shelf {
            None => file.section_bytes(Section::Rows).saturating_sub(self.idle_stored_bytes()),
            Some(_) => (self.rows.rough_bytes() + size_of_val(&self.rows.chains[..])) as u64,
        };
        clusters + stored_bytes + UNPACKED_BYTES_PER_ROW * u64::from(self.rows.changes())
    }

    /// About what [`Self::heap_bytes`] counts for the saved delete of one of these documents.
    pub fn bytes_of_a_delete(&self) -> u64 {
        let documents = self.rows.documents();
        let id_bytes = (self.rows.id_start(documents) as u64).div_ceil(documents.max(1).into());
        id_bytes + STORED_BYTES_PER_ROW + UNPACKED_BYTES_PER_ROW
    }

    /// About how much memory the idle deletes take.
    pub fn idle_bytes(&self) -> u64 {
        BYTES_PER_IDLE_DELETE * self.idle.len() as u64
    }

    fn idle_stored_bytes(&self) -> u64 {
        self.idle_id_bytes + STORED_BYTES_PER_ROW * self.idle.len() as u64
    }
}
