//! Checked reads of a section that is not in memory.
//!
//! A checksum is verified on a copy, never on the page cache, which could change afterwards.

use std::fmt::Display;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tideline_model::{Error, ErrorCode, Result};
use tideline_runtime::{FileRange, OpenFile, is_shortage};

/// A range of a file, with the names by which errors call it.
#[derive(Clone)]
pub(crate) struct Extent {
    pub file: OpenFile,
    pub label: Arc<str>,
    pub name: Arc<str>,
    pub offset: u64,
    pub length: usize,
}

/// A section in its file, with the checksums of its pages in memory. Cloning it is cheap.
#[derive(Clone)]
pub struct StoredSection(Arc<Pages>);

struct Pages {
    extent: Extent,
    page_bytes: usize,
    checksums: Box<[u32]>,
}

/// The whole pages that must be read for one range of a section.
pub struct Wanted {
    section: StoredSection,
    pages: Range<usize>,
    range: Range<usize>,
}

impl StoredSection {
    pub(crate) fn new(extent: Extent, page_bytes: usize, checksums: Box<[u32]>) -> Result<Self> {
        let is_covered = checksums.len() == extent.length.div_ceil(page_bytes);
        let section = Self(Arc::new(Pages { extent, page_bytes, checksums }));
        if is_covered { Ok(section) } else { Err(section.corrupt("the checksums are of other pages")) }
    }

    pub fn file(&self) -> &OpenFile {
        &self.0.extent.file
    }

    /// Where the section starts in its file.
    pub fn offset(&self) -> u64 {
        self.0.extent.offset
    }

    pub fn len(&self) -> usize {
        self.0.extent.length
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn page_bytes(&self) -> usize {
        self.0.page_bytes
    }

    /// The CRC-32 of each page.
    pub fn checksums(&self) -> &[u32] {
        &self.0.checksums
    }

    /// Where a range of the section is in the file.
    #[inline]
    pub fn in_file(&self, range: Range<usize>) -> Range<u64> {
        self.offset() + range.start as u64..self.offset() + range.end as u64
    }

    /// Lends a range if the page cache holds it. The bytes are *not checked*: see [`OpenFile::cached`].
    #[inline]
    pub fn cached(&self, range: Range<usize>) -> Option<&[u8]> {
        (range.end <= self.len()).then(|| self.file().cached(self.in_file(range)))?
    }

    /// The pages of a range, if reading them would wait for the disk.
    #[inline]
    pub fn uncached(&self, range: &Range<usize>) -> Option<FileRange> {
        let pages = self.pages_of(range).ok().filter(|pages| self.cached(pages.clone()).is_none())?;
        Some((self.file().clone(), self.in_file(pages)))
    }

    /// Widens a range to whole pages. It fails if the range is not within the section.
    #[inline]
    pub fn pages_of(&self, range: &Range<usize>) -> Result<Range<usize>> {
        if range.start > range.end || range.end > self.len() {
            return Err(self.corrupt(format_args!("bytes {range:?} are out of bounds")));
        }
        let size = self.page_bytes();
        Ok(range.start - range.start % size..range.end.next_multiple_of(size).min(self.len()))
    }

    /// Verifies a copy of the whole pages that begin at `start`.
    pub fn check(&self, start: usize, copy: &[u8]) -> Result<()> {
        let (size, first) = (self.page_bytes(), start / self.page_bytes());
        let is_bad =
            |&(place, page): &(usize, &[u8])| self.checksums().get(place) != Some(&crc32fast::hash(page));
        (first..).zip(copy.chunks(size)).find(is_bad).map_or(Ok(()), |(place, _)| Err(self.mismatch(place)))
    }

    /// The error for a page whose checksum is wrong.
    #[cold]
    pub fn mismatch(&self, page: usize) -> Error {
        let bytes = self.in_file(page * self.page_bytes()..self.len().min((page + 1) * self.page_bytes()));
        self.corrupt(format_args!("checksum mismatch in bytes {bytes:?} of the file"))
    }

    /// The error for a range of the section that the disk could not read.
    #[cold]
    pub fn failed_read(&self, range: Range<usize>, error: io::Error) -> Error {
        let Extent { label, name, .. } = &self.0.extent;
        unreadable(&format!("{label}: section {name:?}: bytes {:?} of the file", self.in_file(range)))(error)
    }

    /// Fills `copy` with the whole pages that begin at `start`, and verifies them. It may wait for the disk.
    pub fn read_pages_into(&self, start: usize, copy: &mut [u8]) -> Result<()> {
        let read = self.file().read_into(self.offset() + start as u64, copy);
        read.map_err(|error| self.failed_read(start..start + copy.len(), error))?;
        self.check(start, copy)
    }

    /// Reads and verifies a range. It may wait for the disk.
    pub fn read(&self, range: Range<usize>) -> Result<Bytes> {
        let pages = self.pages_of(&range)?;
        let copy = self.file().read(self.in_file(pages.clone()));
        self.trimmed(pages, range, copy)
    }

    /// Names what a batch of reads must fetch for this range.
    pub fn wanted(&self, range: Range<usize>) -> Result<Wanted> {
        Ok(Wanted { section: self.clone(), pages: self.pages_of(&range)?, range })
    }

    fn trimmed(&self, pages: Range<usize>, range: Range<usize>, read: io::Result<Bytes>) -> Result<Bytes> {
        let copy = read.map_err(|error| self.failed_read(pages.clone(), error))?;
        assert_eq!(copy.len(), pages.len(), "a read is whole or fails");
        self.check(pages.start, &copy)?;
        Ok(copy.slice(range.start - pages.start..range.end - pages.start))
    }

    /// Reads a section that is one long page, as in format 1, in pieces. Returns the table that it would have
    /// with smaller pages.
    pub fn table_for(&self, page_bytes: usize) -> Result<Vec<u8>> {
        assert_eq!(self.checksums().len(), 1, "the section is one page");
        let piece_bytes = (1usize << 20).next_multiple_of(page_bytes);
        let (mut whole, mut table) = (crc32fast::Hasher::new(), Vec::new());
        let mut piece = Vec::new();
        for start in (0..self.len()).step_by(piece_bytes) {
            piece.resize(piece_bytes.min(self.len() - start), 0);
            let read = self.file().read_into(self.offset() + start as u64, &mut piece);
            read.map_err(|error| self.failed_read(start..start + piece.len(), error))?;
            whole.update(&piece);
            table.extend(piece.chunks(page_bytes).flat_map(|page| crc32fast::hash(page).to_le_bytes()));
        }
        if [whole.finalize()] == self.checksums() { Ok(table) } else { Err(self.mismatch(0)) }
    }

    #[cold]
    fn corrupt(&self, what: impl Display) -> Error {
        let Extent { label, name, .. } = &self.0.extent;
        Error::corrupt(format!("{label}: section {name:?}: {what}"))
    }
}

impl Wanted {
    pub fn file(&self) -> &OpenFile {
        self.section.file()
    }

    /// The bytes of the file to read.
    pub fn range(&self) -> Range<u64> {
        self.section.in_file(self.pages.clone())
    }

    /// Verifies the outcome of that read, and returns the range of the section that was asked for.
    pub fn check(self, read: io::Result<Bytes>) -> Result<Bytes> {
        self.section.trimmed(self.pages, self.range, read)
    }
}

/// Turns a failed read into an error. A replica that reports damage is discarded, so a shortage of
/// memory or descriptors must not be reported as damage: it could hit every replica at once.
pub fn unreadable(path: &str) -> impl Fn(io::Error) -> Error {
    move |error| {
        let code = if is_shortage(&error) { Error::code_for(&error) } else { ErrorCode::CorruptData };
        Error::new(code, format!("reading {path}: {error}"))
    }
}
