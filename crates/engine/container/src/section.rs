//! The one type through which every part of a segment is read, wherever its bytes are.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::RwLock;
use tideline_model::{Error, Result};

use crate::stored::{Extent, StoredSection, Wanted};

/// Immutable bytes in memory or in a file. Whatever it returns has been verified. Clones share what is pinned.
#[derive(Clone)]
pub struct Section(Place);

#[derive(Clone)]
enum Place {
    Memory(Bytes),
    File(Arc<InFile>),
}

struct InFile {
    extent: Extent,
    checksums: Checksums,
    held: RwLock<Held>,
    wanted_bytes: AtomicU64,
}

enum Checksums {
    OnePage(u32),
    Table { page_bytes: usize, table: Section },
}

/// What a section of a file has in memory.
#[derive(Default)]
struct Held {
    pinned: Option<Bytes>,
    stored: Option<StoredSection>,
}

/// The answer of [`Section::get`].
pub enum Lookup {
    Ready(Bytes),
    Wanted(Wanted),
}

impl Default for Section {
    fn default() -> Self {
        Self::in_memory(Bytes::new())
    }
}

impl Section {
    /// A section that is always pinned.
    pub fn in_memory(bytes: Bytes) -> Self {
        Self(Place::Memory(bytes))
    }

    pub(crate) fn of_one_page(extent: Extent, checksum: u32) -> Self {
        Self::in_file(extent, Checksums::OnePage(checksum))
    }

    pub(crate) fn paged(extent: Extent, page_bytes: usize, table: Section) -> Self {
        assert!(page_bytes > 0, "a page has bytes");
        Self::in_file(extent, Checksums::Table { page_bytes, table })
    }

    fn in_file(extent: Extent, checksums: Checksums) -> Self {
        let (held, wanted_bytes) = Default::default();
        Self(Place::File(Arc::new(InFile { extent, checksums, held, wanted_bytes })))
    }

    /// The same bytes, checked by another table. This gives the sections of format 1 pages.
    pub fn paged_by(&self, page_bytes: usize, table: Section) -> Self {
        match &self.0 {
            Place::Memory(_) => self.clone(),
            Place::File(file) => Self::paged(file.extent.clone(), page_bytes, table),
        }
    }

    pub fn len(&self) -> usize {
        match &self.0 {
            Place::Memory(bytes) => bytes.len(),
            Place::File(file) => file.extent.length,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The whole section, if it is in memory. The bytes stay valid if it is unpinned later.
    pub fn pinned(&self) -> Option<Bytes> {
        match &self.0 {
            Place::Memory(bytes) => Some(bytes.clone()),
            Place::File(file) => file.held.read().pinned.clone(),
        }
    }

    /// What [`Self::unpin`] would free.
    pub fn freeable_bytes(&self) -> usize {
        if matches!(self.0, Place::File(_)) { self.pinned().map_or(0, |bytes| bytes.len()) } else { 0 }
    }

    /// Reads the whole section into memory that is aligned to 64 bytes, and keeps it until [`Self::unpin`].
    pub fn pin(&self) -> Result<Bytes> {
        let bytes = self.read_all()?;
        let Place::File(file) = &self.0 else { return Ok(bytes) };
        Ok(file.held.write().pinned.get_or_insert(bytes).clone())
    }

    pub fn unpin(&self) {
        if let Place::File(file) = &self.0 {
            let _freed_without_the_lock = file.held.write().pinned.take();
        }
    }

    /// Unpins the section, and forgets its checksums too.
    pub fn release(&self) {
        if let Place::File(file) = &self.0 {
            let _freed_without_the_lock = std::mem::take(&mut *file.held.write());
        }
    }

    /// The section in its file, or `None` if it has no file. The first call reads the table of checksums,
    /// which stays in memory until [`Self::release`].
    pub fn stored(&self) -> Result<Option<StoredSection>> {
        match &self.0 {
            Place::Memory(_) => Ok(None),
            Place::File(file) => file.stored().map(Some),
        }
    }

    /// A range if it is in memory, and otherwise what must be read for it. Once [`Self::stored`] has been
    /// called, this never waits for the disk.
    pub fn get(&self, range: Range<usize>) -> Result<Lookup> {
        match self.pinned_or_stored(range.len())? {
            Ok(bytes) => slice(&bytes, range).map(Lookup::Ready),
            Err(stored) => stored.wanted(range).map(Lookup::Wanted),
        }
    }

    /// Like [`Self::get`], but it does the read itself, and so may wait for the disk.
    pub fn read(&self, range: Range<usize>) -> Result<Bytes> {
        match self.pinned_or_stored(range.len())? {
            Ok(bytes) => slice(&bytes, range),
            Err(stored) => stored.read(range),
        }
    }

    /// Reads the whole section, and leaves nothing more in memory.
    pub fn read_all(&self) -> Result<Bytes> {
        match (&self.0, self.pinned()) {
            (Place::File(file), None) => file.load_checksums()?.read(0..self.len()),
            (_, pinned) => Ok(pinned.expect("a section in memory is pinned")),
        }
    }

    /// Like [`Self::read_all`], for a caller that must own the bytes. They are never in memory twice, unless pinned.
    pub fn read_to_vec(&self) -> Result<Vec<u8>> {
        let (Place::File(file), None) = (&self.0, self.pinned()) else {
            return Ok(self.read_all()?.to_vec());
        };
        let mut bytes = vec![0; self.len()];
        file.load_checksums()?.read_pages_into(0, &mut bytes)?;
        Ok(bytes)
    }

    pub(crate) fn pinned_or_stored(&self, wanted_bytes: usize) -> Result<Result<Bytes, StoredSection>> {
        match (&self.0, self.pinned()) {
            (Place::File(file), None) => {
                file.wanted_bytes.fetch_add(wanted_bytes as u64, Relaxed);
                file.stored().map(Err)
            }
            (_, pinned) => Ok(Ok(pinned.expect("a section in memory is pinned"))),
        }
    }

    /// Adds to [`Self::take_wanted_bytes`] what had to be read elsewhere, because this section is not in memory.
    pub fn note_wanted(&self, bytes: usize) {
        if let Place::File(file) = &self.0 {
            file.wanted_bytes.fetch_add(bytes as u64, Relaxed);
        }
    }

    /// How many bytes [`Self::get`] and [`Self::read`] have not found in memory since the last call.
    pub fn take_wanted_bytes(&self) -> u64 {
        if let Place::File(file) = &self.0 { file.wanted_bytes.swap(0, Relaxed) } else { 0 }
    }

    /// The memory that the pinned bytes and the checksums take at the moment.
    pub fn heap_bytes(&self) -> usize {
        let Place::File(file) = &self.0 else { return self.len() };
        let held = file.held.read();
        held.pinned.as_ref().map_or(0, Bytes::len)
            + held.stored.as_ref().map_or(0, |it| size_of_val(it.checksums()))
    }
}

impl InFile {
    fn stored(&self) -> Result<StoredSection> {
        if let Some(stored) = &self.held.read().stored {
            return Ok(stored.clone());
        }
        let loaded = self.load_checksums()?;
        Ok(self.held.write().stored.get_or_insert(loaded).clone())
    }

    fn load_checksums(&self) -> Result<StoredSection> {
        let (page_bytes, checksums) = match &self.checksums {
            Checksums::OnePage(checksum) => (self.extent.length, [*checksum].into()),
            Checksums::Table { page_bytes, table } => (
                *page_bytes,
                table.read_all()?.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect(),
            ),
        };
        StoredSection::new(self.extent.clone(), page_bytes, checksums)
    }
}

fn slice(bytes: &Bytes, range: Range<usize>) -> Result<Bytes> {
    bytes.get(range.clone()).map(|part| bytes.slice_ref(part)).ok_or_else(|| out_of_bounds(range))
}

#[cold]
pub(crate) fn out_of_bounds(range: Range<usize>) -> Error {
    Error::corrupt(format!("bytes {range:?} of a section are out of bounds"))
}
