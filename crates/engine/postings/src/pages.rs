//! Checked access to bytes that may be in a memory-mapped file, where they can be damaged at any
//! time after they were first verified.
//!
//! The pass that first verifies them also records a CRC-32 for each small page, on the heap. After
//! that, each read copies the pages that it needs and verifies the copy.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use tideline_kernels::{LINE_BYTES, prefetch};
use tideline_model::{Error, Result};

/// Pages are small because most reads are of a few dozen bytes. At this size the checksums take
/// 1/128 of the bytes that they cover.
const PAGE_BYTES: usize = 512;

/// Bytes that may lie in a mapped file, with a checksum for each page to detect damage when it is
/// read.
pub struct Pages {
    bytes: Bytes,
    /// The checksum of each page. It is `None` if the bytes are on the heap, where they need no
    /// checking.
    checksums: Option<Box<[u32]>>,
}

/// Verified copies of some consecutive pages of one [`Pages`].
#[derive(Default)]
pub struct PageBuffer {
    start: usize,
    copy: Vec<u8>,
}

impl Pages {
    pub fn on_heap(bytes: Bytes) -> Self {
        Self { bytes, checksums: None }
    }

    /// Verifies mapped bytes against `checksum`, their CRC-32, and records the checksum of each
    /// page.
    pub fn mapped(bytes: Bytes, checksum: u32) -> Result<Self> {
        let mut whole = crc32fast::Hasher::new();
        let mut copy = Vec::new();
        let mut checksums = Vec::with_capacity(bytes.len().div_ceil(PAGE_BYTES));
        for piece in bytes.chunks(32 * PAGE_BYTES) {
            piece.clone_into(&mut copy);
            whole.update(&copy);
            checksums.extend(copy.chunks(PAGE_BYTES).map(crc32fast::hash));
        }
        if whole.finalize() != checksum {
            return Err(Error::corrupt("postings: checksum mismatch"));
        }
        Ok(Self { bytes, checksums: Some(checksums.into()) })
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_mapped(&self) -> bool {
        self.checksums.is_some()
    }

    /// Prefetches the beginning of what [`Self::read`] will need for this range.
    pub fn prefetch(&self, range: Range<usize>) {
        let Some(checksums) = &self.checksums else {
            return self.bytes.get(range.start).into_iter().for_each(prefetch);
        };
        let page = range.start / PAGE_BYTES;
        checksums.get(page).into_iter().for_each(prefetch);
        self.bytes.iter().skip(page * PAGE_BYTES).take(PAGE_BYTES).step_by(LINE_BYTES).for_each(prefetch);
    }

    pub fn read(&self, range: Range<usize>) -> Result<Cow<'_, [u8]>> {
        if !self.is_mapped() {
            return Ok(Cow::Borrowed(&self.bytes[range]));
        }
        let mut buffer = PageBuffer::default();
        self.read_in(range.clone(), &mut buffer)?;
        let PageBuffer { start, mut copy } = buffer;
        copy.truncate(range.end - start);
        copy.drain(..range.start - start);
        Ok(Cow::Owned(copy))
    }

    /// Like [`Self::read`], but for a series of reads that share a buffer. Neighbouring reads often
    /// fall in the same page, which is then verified only once. The result may continue past the
    /// end of the range, because unpacking is quicker when it can read beyond its last value.
    #[inline]
    pub fn read_in<'a>(&'a self, range: Range<usize>, buffer: &'a mut PageBuffer) -> Result<&'a [u8]> {
        let Some(checksums) = &self.checksums else { return Ok(&self.bytes[range.start..]) };
        if range.start < buffer.start || buffer.start + buffer.copy.len() < range.end || range.is_empty() {
            self.fill(&range, checksums, buffer)?;
        }
        Ok(&buffer.copy[range.start - buffer.start..])
    }

    fn fill(&self, range: &Range<usize>, checksums: &[u32], buffer: &mut PageBuffer) -> Result<()> {
        let PageBuffer { start, copy } = buffer;
        let wanted_start = range.start - range.start % PAGE_BYTES;
        let passed = wanted_start.checked_sub(*start).map_or(copy.len(), |passed| passed.min(copy.len()));
        copy.drain(..passed);
        *start = wanted_start;
        let kept = copy.len();
        let end = range.end.next_multiple_of(PAGE_BYTES).min(self.len());
        copy.extend_from_slice(&self.bytes[end.min(*start + kept)..end]);
        let mut pages = copy[kept..].chunks(PAGE_BYTES).zip(&checksums[(*start + kept) / PAGE_BYTES..]);
        if !pages.all(|(page, &checksum)| crc32fast::hash(page) == checksum) {
            copy.clear();
            return Err(Error::corrupt(format!("postings: checksum mismatch in bytes {range:?}")));
        }
        Ok(())
    }

    /// Like [`Self::read`], for bytes that will stay on the heap.
    pub fn keep(&self, range: Range<usize>) -> Result<Bytes> {
        Ok(match self.read(range.clone())? {
            Cow::Borrowed(_) => self.bytes.slice(range),
            Cow::Owned(copy) => copy.into_boxed_slice().into(),
        })
    }
}
