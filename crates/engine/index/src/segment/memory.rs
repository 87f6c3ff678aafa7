//! Estimates of a segment's memory, for the node's account. What they miss is found by measuring the process.

use tideline_runtime::SMALL_FILE_BYTES;
use tideline_vectors::Codes;

use super::file::{Mapped, Section};
use super::{Clusters, Segment};

/// The structs of a segment, however little it holds.
const FIXED_BYTES: u64 = 2 << 10;
/// Rows are stored with short integers, and in memory also have a table of ids and a log of removals.
const UNPACKED_BYTES_PER_ROW: u64 = 48;
/// A merge builds the postings in sections that grow, and then joins them.
const COPIES_OF_POSTINGS: u64 = 3;

impl Segment {
    /// What it keeps on the heap now.
    pub fn heap_bytes(&self) -> u64 {
        let patched_bytes = self.patch_log.heap_bytes();
        let Some(file) = &self.file else { return FIXED_BYTES + self.bytes + patched_bytes };
        // If it is locked, a view is loading the readers of an old snapshot, which don't stay for long.
        let readers = self.resident.try_lock().and_then(|resident| resident.readers.clone());
        let readers_bytes = match readers {
            Some(readers) => {
                (readers.postings.copied_bytes() + readers.codes.as_ref().map_or(0, Codes::heap_bytes)) as u64
            }
            None if self.removals.is_history() => 0,
            None => file.section_bytes(Section::Codes),
        };
        let read_bytes = if self.bytes <= SMALL_FILE_BYTES { self.bytes } else { 0 };
        FIXED_BYTES + self.rows_bytes(file) + readers_bytes + read_bytes + patched_bytes
    }

    /// What a rewrite adds for this input. The rows are there twice: as they are built, and as they are read back.
    pub fn memory_to_rewrite(&self) -> u64 {
        let Some(file) = &self.file else { return self.bytes };
        let postings_bytes = COPIES_OF_POSTINGS * file.section_bytes(Section::Postings);
        2 * self.rows_bytes(file)
            + file.section_bytes(Section::Codes)
            + postings_bytes
            + self.patch_log.heap_bytes()
    }

    fn rows_bytes(&self, file: &Mapped) -> u64 {
        let clusters = self.clusters.get().into_iter().flatten().map(Clusters::heap_bytes).sum::<u64>();
        clusters + file.section_bytes(Section::Rows) + UNPACKED_BYTES_PER_ROW * u64::from(self.rows.changes())
    }
}
