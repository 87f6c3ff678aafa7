//! Writes and reads a segment's file, which has these sections. Integers are little-endian.
//!
//! ```text
//! vectors    see `content`
//! records    see `content`
//! postings   see `tideline-postings`
//! codes      see `tideline-vectors`
//! rows       see `rows`
//! footer     for each section its length (u64) and CRC-32; "TLSG"; the version (u32); CRC-32 of the footer
//! ```
//!
//! Each section is padded with zeros to a multiple of 64 bytes.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tideline_model::{Digest, Error, Result};
use tideline_postings::Postings;
use tideline_runtime::{Disk, File, aligned_bytes};
use tideline_vectors::{Basis, Codes, Head};

use super::{Body, Rows, Segment};
use crate::file_check::READ_BYTES;
use crate::folder::{Folder, SegmentFile, compare, unreadable, unwritable, verify};

const MAGIC: &[u8] = b"TLSG";
/// The version of the footer and of the list of sections. A change inside a section is announced by
/// a field of the rows instead.
const VERSION: u32 = 1;
const SECTIONS: usize = 5;
const FOOTER_BYTES: usize = SECTIONS * 12 + MAGIC.len() + 8;
const ALIGNMENT: usize = 64;
/// Files are written in multiples of a huge page, so that Linux can cache and map them in huge
/// pages. A random read then seldom misses the TLB.
const WRITE_BYTES: usize = 2 << 20;
/// A file of at least this size is mapped a second time, without read-ahead. Smaller files are not,
/// because a process can have only so many maps and read-ahead wastes little on them.
const SECOND_MAP_BYTES: usize = 16 << 20;
/// A large merge syncs after every so many bytes. Otherwise its dirty pages would pile up, and
/// delay the syncs that clients are waiting for.
const SYNC_BYTES: u64 = 32 << 20;

/// The parts of a segment's file.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Section {
    Vectors,
    Records,
    Postings,
    Codes,
    Rows,
}

/// Receives a new segment's sections, in the order in which the file has them.
pub(crate) trait Sink {
    fn write(&mut self, bytes: &[u8]) -> Result<()>;

    fn end_section(&mut self) -> Result<()>;

    fn finish(self, rows: Rows) -> Result<Segment>;
}

/// Collects a segment that stays in memory.
#[derive(Default)]
pub(crate) struct MemorySink {
    sections: Vec<Bytes>,
    current: Vec<u8>,
}

impl Sink for MemorySink {
    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.current.extend_from_slice(bytes);
        Ok(())
    }

    fn end_section(&mut self) -> Result<()> {
        self.sections.push(aligned_copy(&self.current));
        self.current.clear();
        Ok(())
    }

    fn finish(self, rows: Rows) -> Result<Segment> {
        let [vectors, records, postings, codes] =
            self.sections.try_into().expect("four sections precede rows");
        Ok(Segment::in_memory(rows, Body { vectors, records, postings, codes }))
    }
}

/// Writes a segment to a draft file.
pub(crate) struct FileSink<'a> {
    disk: &'a dyn Disk,
    path: &'a str,
    file: Box<dyn File>,
    buffer: Vec<u8>,
    whole: blake3::Hasher,
    synced: u64,
    section: (usize, crc32fast::Hasher),
    footer: Vec<u8>,
}

impl<'a> FileSink<'a> {
    pub fn create(folder: &'a Folder, path: &'a str) -> Result<Self> {
        let file = folder.disk.create(path).map_err(unwritable(path))?;
        let (buffer, whole, synced, section, footer) = Default::default();
        Ok(Self { disk: &*folder.disk, path, file, buffer, whole, synced, section, footer })
    }

    fn flush(&mut self, is_last: bool) -> Result<()> {
        let length = self.buffer.len() - if is_last { 0 } else { self.buffer.len() % WRITE_BYTES };
        self.file.append(&self.buffer[..length]).map_err(unwritable(self.path))?;
        self.whole.update(&self.buffer[..length]);
        self.buffer.drain(..length);
        if is_last || self.whole.count() - self.synced >= SYNC_BYTES {
            self.file.sync().map_err(unwritable(self.path))?;
            self.synced = self.whole.count();
        }
        Ok(())
    }
}

impl Sink for FileSink<'_> {
    fn write(&mut self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let piece;
            (piece, bytes) = bytes.split_at(bytes.len().min(WRITE_BYTES.saturating_sub(self.buffer.len())));
            self.section.0 += piece.len();
            self.section.1.update(piece);
            self.buffer.extend_from_slice(piece);
            if self.buffer.len() >= WRITE_BYTES {
                self.flush(false)?;
            }
        }
        Ok(())
    }

    fn end_section(&mut self) -> Result<()> {
        let (length, checksum) = std::mem::take(&mut self.section);
        self.footer.extend((length as u64).to_le_bytes());
        self.footer.extend(checksum.finalize().to_le_bytes());
        self.buffer.extend(std::iter::repeat_n(0, length.next_multiple_of(ALIGNMENT) - length));
        Ok(())
    }

    /// Finishes the file and then opens it as a restart would, so that what is served is known to
    /// be what was stored.
    fn finish(mut self, rows: Rows) -> Result<Segment> {
        tideline_codec::stored::encode_in_pieces(&rows, |piece| self.write(piece))?;
        // They are about to be read back, and need not be in memory twice.
        drop(rows);
        self.end_section()?;
        self.footer.extend([MAGIC, &VERSION.to_le_bytes()].concat());
        self.footer.extend(crc32fast::hash(&self.footer).to_le_bytes());
        self.buffer.append(&mut self.footer);
        self.flush(true)?;
        drop(self.buffer);
        let listed = SegmentFile { digest: Digest(self.whole.finalize().into()), length: self.whole.count() };
        Segment::open(self.disk, self.path, listed, false)
    }
}

/// A segment's file, memory-mapped. It stays readable even after it has been deleted.
#[derive(Clone)]
pub(crate) struct Mapped {
    pub listed: SegmentFile,
    /// The map for sequential reads.
    pub whole: Bytes,
    /// A map of the same bytes for random reads, which don't pull a row's neighbours into the page
    /// cache.
    scattered: Bytes,
    sections: [(Range<usize>, u32); SECTIONS],
}

impl Mapped {
    pub(super) fn open(disk: &dyn Disk, path: &str, listed: SegmentFile) -> Result<Self> {
        let whole = disk.map(path).map_err(unreadable(path))?;
        if whole.len() as u64 != listed.length {
            return Err(Error::corrupt(format!("{} bytes, expected {}", whole.len(), listed.length)));
        }
        let body_bytes = whole.len().saturating_sub(FOOTER_BYTES);
        let footer = disk.read_at(path, body_bytes as u64, FOOTER_BYTES).map_err(unreadable(path))?;
        let sections = read_footer(&footer, body_bytes).map_err(|error| error.within("footer"))?;
        let scattered = match whole.len() < SECOND_MAP_BYTES {
            true => whole.clone(),
            false => disk.map_scattered(path).map_err(unreadable(path))?,
        };
        Ok(Self { listed, whole, scattered, sections })
    }

    pub(super) fn section_bytes(&self, section: Section) -> u64 {
        self.sections[section as usize].0.len() as u64
    }

    pub(super) fn scattered(&self, section: Section) -> Bytes {
        self.scattered.slice(self.sections[section as usize].0.clone())
    }

    pub(super) fn unchecked(&self, section: Section) -> Bytes {
        self.whole.slice(self.sections[section as usize].0.clone())
    }

    pub(super) fn postings(&self, is_untrusted: bool) -> Result<Postings> {
        let open = if is_untrusted { Postings::open_untrusted } else { Postings::open_mapped };
        open(self.unchecked(Section::Postings), self.sections[Section::Postings as usize].1)
    }

    /// Copies a section to the heap, and verifies the copy.
    pub(super) fn copy(&self, disk: &dyn Disk, path: &str, section: Section) -> Result<Bytes> {
        let copy = self.read(self.sections[section as usize].0.clone(), Some((disk, path)))?;
        self.check(section, &[&copy]).map(|()| copy)
    }

    /// Lets `read` take what it needs of the rows as they are stored in the map. They are checked afterwards
    /// too, since the kernel may have read a page from the disk anew.
    pub(super) fn read_rows<T>(&self, read: impl FnOnce(&[u8]) -> Result<T>) -> Result<T> {
        let stored = self.unchecked(Section::Rows);
        self.check(Section::Rows, &[&stored])?;
        let taken = read(&stored)?;
        self.check(Section::Rows, &[&stored]).map(|()| taken)
    }

    /// Copies the codes to the heap, and verifies them. `place` is the file's disk and path, if it
    /// still has one.
    pub(super) fn codes(&self, rows: &Rows, place: Option<(&dyn Disk, &str)>) -> Result<Option<Codes>> {
        let Range { start, end } = self.sections[Section::Codes as usize].0;
        let peeked = self.read(start..end.min(start + Head::PEEK_BYTES), place)?;
        let head_end = end.min(start + Head::length(&peeked));
        let head = self.read(start..head_end, place)?;
        let blocks = self.read(head_end..end, place)?;
        self.check(Section::Codes, &[&head, &blocks])?;
        let Some(dimensions) = rows.dimensions else { return Ok(None) };
        let mut head = Head::read(&head, dimensions)?;
        head.basis = head.basis.map(intern);
        Codes::new(head, blocks, dimensions, rows.documents()).map(Some)
    }

    /// Reads from the file if its `place` is known, and otherwise from the map. Reading the file is
    /// better, because a bad sector then gives an error instead of a signal that kills the process.
    fn read(&self, range: Range<usize>, place: Option<(&dyn Disk, &str)>) -> Result<Bytes> {
        let Some((disk, path)) = place else { return Ok(aligned_copy(&self.whole[range])) };
        aligned_bytes(range.len(), |copy: &mut [u8]| {
            for (piece, offset) in
                copy.chunks_mut(READ_BYTES as usize).zip((range.start as u64..).step_by(READ_BYTES as usize))
            {
                let read = disk.read_at(path, offset, piece.len()).map_err(unreadable(path))?;
                piece[..read.len()].copy_from_slice(&read);
            }
            Ok(())
        })
    }

    fn check(&self, section: Section, pieces: &[&[u8]]) -> Result<()> {
        let mut checksum = crc32fast::Hasher::new();
        pieces.iter().for_each(|piece| checksum.update(piece));
        let checked = compare(checksum.finalize(), self.sections[section as usize].1);
        checked.map_err(|error| error.within(format_args!("section {section:?}")))
    }
}

fn read_footer(footer: &[u8], body_bytes: usize) -> Result<[(Range<usize>, u32); SECTIONS]> {
    let whole = footer.split_last_chunk().filter(|_| footer.len() == FOOTER_BYTES);
    let (mut content, checksum) = whole.ok_or_else(|| Error::corrupt("cut short"))?;
    verify(content, u32::from_le_bytes(*checksum))?;
    let mut end = 0;
    let sections = std::array::from_fn(|_| {
        let start = end;
        let length = content.get_u64_le().min(body_bytes as u64 + 1) as usize;
        end += length.next_multiple_of(ALIGNMENT);
        (start..start + length, content.get_u32_le())
    });
    if content.strip_prefix(MAGIC) != Some(&VERSION.to_le_bytes()) {
        return Err(Error::corrupt("not a segment of a known version"));
    }
    if end == body_bytes { Ok(sections) } else { Err(Error::corrupt("the sections do not fill the file")) }
}

/// Copies `bytes` into memory that is aligned, so that they can be read as numbers in place.
pub(super) fn aligned_copy(bytes: &[u8]) -> Bytes {
    let Ok(copy) = aligned_bytes(bytes.len(), |copy| {
        copy.copy_from_slice(bytes);
        Ok::<_, Infallible>(())
    });
    copy
}

/// Returns the copy of this basis that is already in memory, if there is one, so that files with
/// the same basis share it.
pub(crate) fn intern(basis: Arc<Basis>) -> Arc<Basis> {
    static IN_MEMORY: Mutex<BTreeMap<Digest, Weak<Basis>>> = Mutex::new(BTreeMap::new());
    let mut in_memory = IN_MEMORY.lock();
    in_memory.retain(|_, basis| basis.strong_count() > 0);
    let known = in_memory.get(&basis.digest()).and_then(Weak::upgrade);
    let shared = known.filter(|known| known.dimensions() == basis.dimensions()).unwrap_or(basis);
    in_memory.insert(shared.digest(), Arc::downgrade(&shared));
    shared
}
