//! Completes and opens a segment's file. `tideline-container` has its layout, and `rows` lists most of its sections.

use tideline_container::{Format, Sections, unreadable};
use tideline_model::{Error, Result};
use tideline_runtime::{Disk, OpenFile};

use super::rows::{RowList, Rows};
use super::sink::{FileSink, Sink};
use super::{Segment, format_1};
use crate::folder::{Folder, SegmentFile};

/// A segment's file. It stays readable even after it has been deleted.
#[derive(Clone)]
pub(crate) struct SavedFile {
    pub listed: SegmentFile,
    pub content: OpenFile,
}

impl SavedFile {
    /// Opens a file and reads its directory.
    pub(super) fn open(disk: &dyn Disk, path: &str, listed: SegmentFile) -> Result<(Self, Sections)> {
        let content = disk.open(path).map_err(unreadable(path))?;
        if content.length() != listed.length {
            return Err(Error::corrupt(format!("{} bytes, expected {}", content.length(), listed.length)));
        }
        let sections = Sections::open(&content, &format!("segment {:?}", listed.digest), listed.directory)?;
        Ok((Self { listed, content }, sections))
    }
}

impl Segment {
    /// Adds the rows to a file that has its content. It then opens the file as a restart would, so that what
    /// is served is known to be what was stored.
    pub fn save(folder: &Folder, rows: RowList, mut sink: FileSink) -> Result<Self> {
        match sink.format() {
            Format::One => format_1::write_rows(&rows, &mut sink)?,
            Format::Two => rows.write_all(&mut sink)?,
        }
        drop(rows);
        let path = sink.path;
        Self::open(folder, path, sink.close()?, false)
    }

    /// Opens a file. If it may have live documents, this reads their ids and removals. The postings and codes
    /// stay on disk until [`Self::make_resident`].
    pub fn open(folder: &Folder, path: &str, listed: SegmentFile, is_untrusted: bool) -> Result<Self> {
        let open = || {
            let (file, mut sections) = SavedFile::open(&*folder.disk, path, listed)?;
            let mut has_basis_of_unknown_sample = false;
            if listed.format() == Format::One {
                sections = format_1::convert(folder, &sections, is_untrusted)?;
                has_basis_of_unknown_sample = format_1::has_basis_of_unknown_sample(&sections)?;
            }
            let new = Self::new(Rows::read(&sections)?, sections, listed.length, Some(file));
            let segment = Self { has_basis_of_unknown_sample, is_untrusted: is_untrusted.into(), ..new };
            if !segment.removals.is_complete() {
                segment.removals.extend(&*segment.upserts()?, segment.removals.read_stored()?);
            }
            Ok(segment)
        };
        open().map_err(|error: Error| error.within(path))
    }
}
