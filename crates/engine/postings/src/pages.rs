//! Bytes that may lie in a mapped file, where they can decay at any time after they were verified.
//!
//! The pass that verifies them also notes a CRC-32 for each small page, on the heap. From then on a
//! read copies the pages that it needs and checks the copy.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use tideline_kernels::{LINE_BYTES, prefetch};
use tideline_model::{Error, Result};

/// Most reads are of a few dozen bytes. The checksums take 1/128 of what they cover.
const PAGE_BYTES: usize = 512;

pub struct Pages {
    bytes: Bytes,
    /// `None` if the bytes are on the heap.
    checksums: Option<Box<[u32]>>,
}

/// Checked copies of some consecutive pages of one [`Pages`].
#[derive(Default)]
pub struct PageBuffer {
    start: usize,
    copy: Vec<u8>,
}

impl Pages {
    pub fn on_heap(bytes: Bytes) -> Self {
        Self { bytes, checksums: None }
    }

    /// `checksum` is the CRC-32 that all the bytes should have.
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

    /// Fetches the beginning of what [`Self::read`] will need.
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

    /// Like [`Self::read`], for one read after another. Neighbouring reads often share a page, which is
    /// then checked only once. Whatever follows the range at no cost comes with it, since unpacking is
    /// quicker when it can read past the end of its values.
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

    /// Like [`Self::read`], for bytes that are to stay on the heap.
    pub fn keep(&self, range: Range<usize>) -> Result<Bytes> {
        Ok(match self.read(range.clone())? {
            Cow::Borrowed(_) => self.bytes.slice(range),
            Cow::Owned(copy) => copy.into_boxed_slice().into(),
        })
    }
}
