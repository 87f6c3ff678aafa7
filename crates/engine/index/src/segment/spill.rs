//! Keeps the large sections of an unsaved segment in a file, so that a write needn't fit in memory.
//!
//! The file loses its name as soon as it is open. So in every other respect the segment is still one in memory:
//! no manifest lists it, a checkpoint saves it, and nothing of it outlives the process.

use tideline_container::Format;
use tideline_model::Result;
use tideline_runtime::SMALL_FILE_BYTES;

use super::rows::{RECORDS, VECTORS};
use super::sink::{FileSink, SMALL_PAGE_BYTES, Sink};
use super::{POSTINGS, PreparedWrite, SavedFile, Segment};
use crate::folder::Folder;

const SPILLED: [&str; 3] = [VECTORS, RECORDS[0], POSTINGS];

impl PreparedWrite {
    pub(crate) fn spill(&mut self, folder: &Folder) -> Result<()> {
        // A smaller file would be read back to the heap.
        self.segments.iter_mut().filter(|segment| segment.bytes > SMALL_FILE_BYTES).try_for_each(|segment| {
            let path = folder.reserve_draft();
            let spilled = segment.spill_to(folder, &path);
            folder.discard(&path);
            folder.release_drafts(&[path]);
            spilled
        })
    }
}

impl Segment {
    fn spill_to(&mut self, folder: &Folder, path: &str) -> Result<()> {
        let mut sink = FileSink::create(&*folder.disk, path, Format::Two)?;
        for name in SPILLED.into_iter().filter(|name| self.sections.bytes(name) > 0) {
            sink.set_page_bytes(if name == VECTORS { self.rows.vector_bytes() } else { SMALL_PAGE_BYTES });
            sink.section(name, &self.sections.read(name)?)?;
        }
        let (_, stored) = SavedFile::open(&*folder.disk, path, sink.close()?)?;
        stored.iter().for_each(|(name, section)| self.sections.insert(name, section.clone()));
        self.resident.readers.release();
        self.readers().map(drop)
    }

    /// How much of a segment without a file of its own has been spilled.
    pub fn spilled_bytes(&self) -> u64 {
        let spilled =
            SPILLED.iter().filter_map(|name| self.sections.get(name)).filter(|it| it.pinned().is_none());
        spilled.map(|section| section.len() as u64).sum()
    }
}
