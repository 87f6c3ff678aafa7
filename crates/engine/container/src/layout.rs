//! Where the sections are in a file. Integers are little-endian.
//!
//! ```text
//! format 2
//!   sections    each is followed by a table with the CRC-32 of each of its pages, unless it has only one
//!   directory   a list of `Entry`, in postcard
//!   footer      the directory's length (u32) and CRC-32; "TLSG"; 2 (u32); the CRC-32 of the footer
//!
//! format 1
//!   sections    those of `FORMAT_1_SECTIONS`, in that order
//!   footer      for each its length (u64) and CRC-32; "TLSG"; 1 (u32); the CRC-32 of the footer
//! ```
//!
//! Zeros pad each section to a multiple of 64 bytes. Past the first MiB of format 2 it is 4,096, so that a page
//! of a section is one block of the disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Buf;
use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Error, Result};
use tideline_runtime::OpenFile;

use crate::section::Section;
use crate::stored::{Extent, unreadable};

pub const FORMAT_1_SECTIONS: [&str; 5] = ["vectors", "records", "postings", "codes", "rows"];

const MAGIC: &[u8] = b"TLSG";
/// The end of the footer, which both formats share.
const TAIL_BYTES: usize = 12;
const LINE_BYTES: u64 = 64;
const BLOCK_BYTES: u64 = 4096;
const LARGE_FILE_BYTES: u64 = 1 << 20;

/// The layout of a segment's file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Format {
    /// What programs up to 0.6.0 read: five sections with one checksum each.
    One = 1,
    Two = 2,
}

impl Format {
    fn footer_bytes(self) -> usize {
        TAIL_BYTES + if self == Format::One { 12 * FORMAT_1_SECTIONS.len() } else { 8 }
    }
}

/// One section in the directory. Postcard has no tags, so a change here needs a new format.
#[derive(Serialize, Deserialize)]
struct Entry {
    name: String,
    offset: u64,
    length: u64,
    page_bytes: u64,
    /// The CRC-32 of the section's table, or of the section itself if it has only one page.
    checksum: u32,
}

/// Follows the bytes of a file as they are written, and supplies those that go between and after the sections.
pub struct Layout {
    format: Format,
    entries: Vec<Entry>,
    /// Where the current section starts, and how many bytes it has so far.
    offset: u64,
    length: u64,
    page_bytes: u64,
    page: crc32fast::Hasher,
    table: Vec<u8>,
}

impl Layout {
    pub fn new(format: Format) -> Self {
        let page_bytes = if format == Format::One { u64::MAX } else { BLOCK_BYTES };
        let (entries, page, table) = Default::default();
        Self { format, entries, offset: 0, length: 0, page_bytes, page, table }
    }

    pub fn format(&self) -> Format {
        self.format
    }

    /// Sets how many bytes each checksum of the next section covers, in place of 4,096. Format 1 ignores it.
    pub fn set_page_bytes(&mut self, page_bytes: usize) {
        assert!(self.length == 0 && page_bytes > 0, "a section's pages have one size");
        if self.format == Format::Two {
            self.page_bytes = page_bytes as u64;
        }
    }

    /// Notes more bytes of the current section.
    pub fn push(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let used = self.length % self.page_bytes;
            if used == 0 && self.length > 0 {
                self.end_page();
            }
            let piece;
            (piece, bytes) = bytes.split_at((self.page_bytes - used).min(bytes.len() as u64) as usize);
            self.page.update(piece);
            self.length += piece.len() as u64;
        }
    }

    fn end_page(&mut self) -> u32 {
        let checksum = std::mem::take(&mut self.page).finalize();
        self.table.extend(checksum.to_le_bytes());
        checksum
    }

    /// Ends the current section, and returns the bytes that must follow it. Format 2 leaves an empty section out.
    pub fn end_section(&mut self, name: &str) -> Vec<u8> {
        let is_format_1 = self.format == Format::One;
        assert!(
            !is_format_1 || FORMAT_1_SECTIONS.get(self.entries.len()) == Some(&name),
            "format 1 is fixed"
        );
        let last_page = self.end_page();
        let Self { offset, length, page_bytes, .. } = *self;
        let (checksum, mut trailer) = match length > page_bytes {
            true => (crc32fast::hash(&self.table), std::mem::take(&mut self.table)),
            false => (last_page, Vec::new()),
        };
        let mut entries = std::mem::take(&mut self.entries);
        if is_format_1 || length > 0 {
            entries.push(Entry { name: name.to_owned(), offset, length, page_bytes, checksum });
        }
        let end = offset + length + trailer.len() as u64;
        let next = end.next_multiple_of(if is_format_1 || end < LARGE_FILE_BYTES {
            LINE_BYTES
        } else {
            BLOCK_BYTES
        });
        trailer.resize((next - offset - length) as usize, 0);
        *self = Self { entries, offset: next, ..Self::new(self.format) };
        trailer
    }

    /// Returns the last bytes of the file, and in format 2 the hash of its directory.
    pub fn finish(&self) -> (Vec<u8>, Option<Digest>) {
        assert_eq!(self.length, 0, "the last section has been ended");
        let (mut directory, mut footer) = (Vec::new(), Vec::new());
        if self.format == Format::One {
            assert_eq!(self.entries.len(), FORMAT_1_SECTIONS.len(), "format 1 is fixed");
            for entry in &self.entries {
                footer.extend(entry.length.to_le_bytes());
                footer.extend(entry.checksum.to_le_bytes());
            }
        } else {
            directory = postcard::to_stdvec(&self.entries).expect("plain data");
            footer.extend((directory.len() as u32).to_le_bytes());
            footer.extend(crc32fast::hash(&directory).to_le_bytes());
        }
        footer.extend([MAGIC, &(self.format as u32).to_le_bytes()].concat());
        footer.extend(crc32fast::hash(&footer).to_le_bytes());
        let hash = (self.format == Format::Two).then(|| Digest::of(&directory));
        ([directory, footer].concat(), hash)
    }
}

/// The sections of one segment, by name. An absent section and an empty one are the same.
#[derive(Clone, Default)]
pub struct Sections(BTreeMap<Arc<str>, Section>);

impl Sections {
    /// Reads a file's footer and directory, and nothing else. `directory` is what [`Layout::finish`] returned,
    /// and so says which format the file must have. `label` names the file in errors.
    pub fn open(file: &OpenFile, label: &str, directory: Option<Digest>) -> Result<Self> {
        let entries = directory.map_or_else(|| entries_of_format_1(file), |hash| read_directory(file, hash));
        let label = Arc::<str>::from(label);
        let mut sections = Self::default();
        for Entry { name, offset, length, page_bytes, checksum } in entries.map_err(|it| it.within(&label))? {
            let pages = length.div_ceil(page_bytes.max(1));
            let table_bytes = if pages > 1 { pages.saturating_mul(4) } else { 0 };
            if page_bytes == 0 || offset.saturating_add(length).saturating_add(table_bytes) > file.length() {
                return Err(Error::corrupt(format!("{label}: section {name:?} is not within the file")));
            }
            let name = Arc::<str>::from(name);
            let at = |offset, length: u64| {
                let (file, label, name) = (file.clone(), label.clone(), name.clone());
                Extent { file, label, name, offset, length: length as usize }
            };
            let section = match pages > 1 {
                true => {
                    let table = Section::of_one_page(at(offset + length, table_bytes), checksum);
                    Section::paged(at(offset, length), page_bytes as usize, table)
                }
                false => Section::of_one_page(at(offset, length), checksum),
            };
            sections.insert(name.clone(), section);
        }
        Ok(sections)
    }

    pub fn get(&self, name: &str) -> Option<&Section> {
        self.0.get(name)
    }

    /// Like [`Self::get`], for a section that can't be empty.
    pub fn require(&self, name: &str) -> Result<&Section> {
        self.get(name).ok_or_else(|| Error::corrupt(format!("section {name:?} is missing")))
    }

    /// Reads a whole section without pinning it.
    pub fn read(&self, name: &str) -> Result<bytes::Bytes> {
        self.get(name).map_or_else(|| Ok(Default::default()), Section::read_all)
    }

    /// The length of a section.
    pub fn bytes(&self, name: &str) -> u64 {
        self.get(name).map_or(0, |section| section.len() as u64)
    }

    pub fn insert(&mut self, name: impl Into<Arc<str>>, section: Section) {
        if !section.is_empty() {
            self.0.insert(name.into(), section);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &Section)> {
        self.0.iter().map(|(name, section)| (&**name, section))
    }
}

/// Reads `length` bytes that end `before_end` bytes before the file does.
fn read_near_end(file: &OpenFile, length: usize, before_end: usize) -> Result<bytes::Bytes> {
    let start =
        file.length().checked_sub((length + before_end) as u64).ok_or_else(|| Error::corrupt("cut short"))?;
    file.read(start..start + length as u64).map_err(unreadable("the footer"))
}

/// Checks the footer, and returns what precedes its tail.
fn read_footer(file: &OpenFile, format: Format) -> Result<bytes::Bytes> {
    let footer = read_near_end(file, format.footer_bytes(), 0)?;
    let (content, checksum) = footer.split_last_chunk().expect("a footer has a tail");
    if crc32fast::hash(content) != u32::from_le_bytes(*checksum) {
        return Err(Error::corrupt("footer: checksum mismatch"));
    }
    match content.ends_with(&[MAGIC, &(format as u32).to_le_bytes()].concat()) {
        true => Ok(footer.slice(..footer.len() - TAIL_BYTES)),
        false => Err(Error::corrupt("not a segment of a known version")),
    }
}

fn read_directory(file: &OpenFile, hash: Digest) -> Result<Vec<Entry>> {
    let mut footer = read_footer(file, Format::Two)?;
    let directory = read_near_end(file, footer.get_u32_le() as usize, Format::Two.footer_bytes())?;
    if crc32fast::hash(&directory) != footer.get_u32_le() {
        return Err(Error::corrupt("directory: checksum mismatch"));
    }
    if Digest::of(&directory) != hash {
        return Err(Error::corrupt("the directory is that of another file"));
    }
    postcard::from_bytes(&directory).map_err(|error| Error::corrupt(format!("directory: {error}")))
}

fn entries_of_format_1(file: &OpenFile) -> Result<Vec<Entry>> {
    let mut footer = read_footer(file, Format::One)?;
    let mut end = 0;
    let entries = FORMAT_1_SECTIONS.map(|name| {
        let (offset, length) = (end, footer.get_u64_le().min(file.length()));
        end += length.next_multiple_of(LINE_BYTES);
        Entry { name: name.to_owned(), offset, length, page_bytes: u64::MAX, checksum: footer.get_u32_le() }
    });
    match end + Format::One.footer_bytes() as u64 == file.length() {
        true => Ok(entries.into()),
        false => Err(Error::corrupt("the sections do not fill the file")),
    }
}
