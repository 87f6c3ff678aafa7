//! Receives the sections of a new segment, in memory or in a file.

use std::convert::Infallible;
use std::hash::Hasher;

use bytes::Bytes;
use tideline_container::{Format, Layout, Section, Sections};
use tideline_model::{Digest, Result};
use tideline_runtime::{Disk, File, aligned_bytes};
use twox_hash::XxHash3_64;

use crate::folder::{SegmentFile, unwritable};

/// The page of a section that is mostly read a few dozen bytes at a time. Its checksums take 1/128 of it.
pub(crate) const SMALL_PAGE_BYTES: usize = 512;
/// Files are written in multiples of a huge page, so that Linux can cache and map them in huge
/// pages. A random read then seldom misses the TLB.
const WRITE_BYTES: usize = 2 << 20;
/// A large merge syncs after every so many bytes. Otherwise its dirty pages would pile up, and
/// delay the syncs that clients are waiting for.
const SYNC_BYTES: u64 = 32 << 20;

/// Takes a segment's sections one after another. In format 2 they may have any names and any order.
pub(crate) trait Sink {
    fn format(&self) -> Format;

    /// See [`Layout::set_page_bytes`].
    fn set_page_bytes(&mut self, page_bytes: usize);

    /// Adds to the current section.
    fn write(&mut self, bytes: &[u8]) -> Result<()>;

    fn end_section(&mut self, name: &str) -> Result<()>;

    fn section(&mut self, name: &str, bytes: &[u8]) -> Result<()> {
        self.write(bytes)?;
        self.end_section(name)
    }
}

/// Collects a segment that stays in memory.
#[derive(Default)]
pub(crate) struct MemorySink {
    pub sections: Sections,
    current: Vec<u8>,
}

impl Sink for MemorySink {
    fn format(&self) -> Format {
        Format::Two
    }

    fn set_page_bytes(&mut self, _: usize) {}

    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.current.extend_from_slice(bytes);
        Ok(())
    }

    fn end_section(&mut self, name: &str) -> Result<()> {
        if !self.current.is_empty() {
            self.sections.insert(name, Section::in_memory(aligned_copy(&self.current)));
        }
        self.current.clear();
        Ok(())
    }
}

/// Writes a segment to a draft file.
pub(crate) struct FileSink<'a> {
    pub path: &'a str,
    file: Box<dyn File>,
    layout: Layout,
    buffer: Vec<u8>,
    whole: blake3::Hasher,
    checksum: XxHash3_64,
    synced: u64,
}

impl<'a> FileSink<'a> {
    pub fn create(disk: &dyn Disk, path: &'a str, format: Format) -> Result<Self> {
        let file = disk.create(path).map_err(unwritable(path))?;
        let (buffer, whole, checksum, synced) = Default::default();
        Ok(Self { path, file, layout: Layout::new(format), buffer, whole, checksum, synced })
    }

    fn append(&mut self, mut bytes: &[u8]) -> Result<()> {
        while let Some((piece, rest)) = bytes.split_at_checked(WRITE_BYTES - self.buffer.len()) {
            self.buffer.extend_from_slice(piece);
            self.flush(SYNC_BYTES)?;
            bytes = rest;
        }
        self.buffer.extend_from_slice(bytes);
        Ok(())
    }

    /// Writes the buffer, and syncs the file if at least so many of its bytes are unsynced.
    fn flush(&mut self, sync_bytes: u64) -> Result<()> {
        self.file.append(&self.buffer).map_err(unwritable(self.path))?;
        self.whole.update(&self.buffer);
        self.checksum.write(&self.buffer);
        self.buffer.clear();
        if self.whole.count() - self.synced >= sync_bytes {
            self.file.sync().map_err(unwritable(self.path))?;
            self.synced = self.whole.count();
        }
        Ok(())
    }

    /// Completes the file, and syncs it.
    pub fn close(mut self) -> Result<SegmentFile> {
        let (end, directory) = self.layout.finish();
        self.append(&end)?;
        self.flush(0)?;
        Ok(SegmentFile {
            digest: Digest(self.whole.finalize().into()),
            length: self.whole.count(),
            directory,
            has_only_vectors: false,
            checksum: Some(self.checksum.finish()),
        })
    }
}

impl Sink for FileSink<'_> {
    fn format(&self) -> Format {
        self.layout.format()
    }

    fn set_page_bytes(&mut self, page_bytes: usize) {
        self.layout.set_page_bytes(page_bytes);
    }

    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.layout.push(bytes);
        self.append(bytes)
    }

    fn end_section(&mut self, name: &str) -> Result<()> {
        let trailer = self.layout.end_section(name);
        self.append(&trailer)
    }
}

/// Copies `bytes` into memory that is aligned, so that they can be read as numbers in place.
pub(super) fn aligned_copy(bytes: &[u8]) -> Bytes {
    let Ok(copy) = aligned_bytes(bytes.len(), |copy| {
        copy.copy_from_slice(bytes);
        Ok::<_, Infallible>(())
    });
    copy
}
