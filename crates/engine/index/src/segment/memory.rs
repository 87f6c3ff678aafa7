//! Estimates how much memory a segment takes, for the node's memory account. The node also measures
//! the whole process, which catches what these estimates miss.

use tideline_runtime::SMALL_FILE_BYTES;
use tideline_vectors::Codes;

use super::file::{Mapped, Section};
use super::{Clusters, Segment};

/// The size of a segment's structs, however little it holds.
const FIXED_BYTES: u64 = 2 << 10;
/// How much larger a row is in memory than on disk. Its integers are no longer packed, and it has
/// entries in the id table and the log of removals.
const UNPACKED_BYTES_PER_ROW: u64 = 48;
/// A merge builds the postings in growing buffers and then concatenates those, so they are in
/// memory several times.
const COPIES_OF_POSTINGS: u64 = 3;

impl Segment {
    /// About how much the segment holds on the heap at the moment.
    pub fn heap_bytes(&self) -> u64 {
        let patched_bytes = self.patch_log.heap_bytes();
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
        FIXED_BYTES + self.rows_bytes(file) + readers_bytes + read_bytes + patched_bytes
    }

    /// About how much more memory a rewrite takes because of this input. The rows count twice,
    /// since they are built and then read back from the new file.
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
