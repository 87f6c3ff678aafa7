//! Completes and opens a segment's file. `tideline-container` has its layout, and `rows` lists most of its sections.

use tideline_container::Format;
use tideline_model::{Error, Result};

use super::rows::{RowList, Rows, VECTOR_FILES};
use super::sink::{FileSink, Sink};
use super::vector_files::{VectorFile, VectorFiles};
use super::{SavedFile, Segment, format_1};
use crate::folder::{Folder, SegmentFile};

impl Segment {
    /// Adds the rows to a file that has its content. It then opens the file as a restart would, so that what
    /// is served is known to be what was stored.
    pub fn save(
        folder: &Folder,
        rows: RowList,
        vector_files: &[VectorFile],
        mut sink: FileSink,
    ) -> Result<Self> {
        if !vector_files.is_empty() {
            let listed = Vec::from_iter(vector_files.iter().map(|store| store.file.listed));
            sink.section(VECTOR_FILES, &tideline_codec::encode(&listed))?;
        }
        match sink.format() {
            Format::One => format_1::write_rows(&rows, &mut sink)?,
            Format::Two => rows.write_all(&mut sink)?,
        }
        drop(rows);
        let path = sink.path;
        Self::open_with(folder, path, sink.close()?, vector_files, false)
    }

    /// Opens a file. If it may have live documents, this reads their ids and removals. The postings and codes
    /// stay on disk until [`Self::make_resident`].
    pub fn open(folder: &Folder, path: &str, listed: SegmentFile) -> Result<Self> {
        Self::open_with(folder, path, listed, &[], true)
    }

    /// The segment's vector files, and then its own.
    pub fn files(&self) -> impl Iterator<Item = &SavedFile> {
        self.vector_files.files().chain(&self.file)
    }

    fn open_with(
        folder: &Folder,
        path: &str,
        listed: SegmentFile,
        at_hand: &[VectorFile],
        is_untrusted: bool,
    ) -> Result<Self> {
        let open = || {
            let (file, mut sections) = SavedFile::open(&*folder.disk, path, listed)?;
            let mut has_basis_of_unknown_sample = false;
            if listed.format() == Format::One {
                sections = format_1::convert(folder, &sections, is_untrusted)?;
                has_basis_of_unknown_sample = format_1::has_basis_of_unknown_sample(&sections)?;
            }
            let rows = Rows::read(&sections)?;
            let vector_files = VectorFiles::open(folder, &sections, rows.vector_bytes(), at_hand)?;
            let bytes = listed.length + vector_files.files().map(|it| it.listed.length).sum::<u64>();
            let new = Self::new(rows, sections, bytes, Some(file));
            let segment =
                Self { vector_files, has_basis_of_unknown_sample, is_untrusted: is_untrusted.into(), ..new };
            if !segment.removals.is_complete() {
                segment.removals.extend(&*segment.upserts()?, segment.removals.read_stored()?);
            }
            Ok(segment)
        };
        open().map_err(|error: Error| error.within(path))
    }
}
