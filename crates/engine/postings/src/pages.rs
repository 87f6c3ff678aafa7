//! Checked access to bytes that may be in a file, where they can be damaged at any time. Each read copies the
//! pages that it needs and verifies the copy.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use tideline_container::{FileRange, Section, StoredSection};
use tideline_kernels::{LINE_BYTES, prefetch};
use tideline_model::Result;

/// Up to so much of a range is prefetched. The processor keeps ahead of a longer copy by itself.
const PREFETCHED_BYTES: usize = 1024;
/// So much is read ahead when a series of reads in sequence misses the page cache, as for the lists of a wildcard.
const READ_AHEAD_BYTES: usize = 32 << 10;

/// Bytes that are on the heap, where they need no checking, or else in a file.
pub struct Pages {
    on_heap: Bytes,
    stored: Option<StoredSection>,
}

/// Verified copies of some consecutive pages of one [`Pages`].
#[derive(Default)]
pub struct PageBuffer {
    start: usize,
    copy: Vec<u8>,
}

impl Pages {
    pub fn on_heap(bytes: Bytes) -> Self {
        Self { on_heap: bytes, stored: None }
    }

    pub fn of_section(section: &Section) -> Result<Self> {
        match section.pinned() {
            Some(bytes) => Ok(Self::on_heap(bytes)),
            None => Ok(Self { on_heap: Bytes::new(), stored: section.stored()? }),
        }
    }

    pub fn len(&self) -> usize {
        self.stored.as_ref().map_or(self.on_heap.len(), StoredSection::len)
    }

    pub fn is_mapped(&self) -> bool {
        self.stored.is_some()
    }

    /// Prefetches the beginning of what [`Self::read`] will need for this range.
    pub fn prefetch(&self, range: Range<usize>) {
        let Some(stored) = &self.stored else {
            return self.on_heap.get(range.start).into_iter().for_each(prefetch);
        };
        let page = range.start / stored.page_bytes();
        stored.checksums().get(page).into_iter().for_each(prefetch);
        let start = page * stored.page_bytes();
        let end = range.end.next_multiple_of(stored.page_bytes()).min(start + PREFETCHED_BYTES);
        let lines = stored.in_file(start..end).step_by(LINE_BYTES);
        lines.filter_map(|offset| stored.file().address_to_prefetch(offset)).for_each(prefetch);
    }

    /// What [`Self::read`] would have to wait for.
    pub fn uncached(&self, range: Range<usize>) -> Option<FileRange> {
        self.stored.as_ref()?.uncached(&range)
    }

    pub fn read(&self, range: Range<usize>) -> Result<Cow<'_, [u8]>> {
        if !self.is_mapped() {
            return Ok(Cow::Borrowed(&self.on_heap[range]));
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
        let last_end = buffer.start + buffer.copy.len();
        let is_in_sequence = !buffer.copy.is_empty() && (buffer.start..=last_end).contains(&range.start);
        let ahead = is_in_sequence.then(|| range.end..range.end + READ_AHEAD_BYTES);
        self.read_before(range, ahead.into_iter(), buffer)
    }

    /// Like [`Self::read_in`]. If it has to wait for the disk, it fetches the ascending `later` ranges as well.
    #[inline]
    pub fn read_before<'a>(
        &'a self,
        range: Range<usize>,
        later: impl Iterator<Item = Range<usize>>,
        buffer: &'a mut PageBuffer,
    ) -> Result<&'a [u8]> {
        let Some(stored) = &self.stored else { return Ok(&self.on_heap[range.start..]) };
        if range.start < buffer.start || buffer.start + buffer.copy.len() < range.end || range.is_empty() {
            Self::fill(stored, &range, later, buffer)?;
        }
        Ok(&buffer.copy[range.start - buffer.start..])
    }

    fn fill(
        stored: &StoredSection,
        range: &Range<usize>,
        later: impl Iterator<Item = Range<usize>>,
        buffer: &mut PageBuffer,
    ) -> Result<()> {
        let (PageBuffer { start, copy }, pages) = (buffer, stored.pages_of(range)?);
        let passed = pages.start.checked_sub(*start).map_or(copy.len(), |passed| passed.min(copy.len()));
        copy.drain(..passed);
        *start = pages.start;
        let kept = copy.len();
        let lacking = (*start + kept).min(pages.end)..pages.end;
        if let Some(cached) = stored.cached(lacking.clone()) {
            copy.extend_from_slice(cached);
            return stored.check(lacking.start, &copy[kept..]).inspect_err(|_| copy.clear());
        }
        let mut later = later.map(|range| range.start..range.end.min(stored.len())).peekable();
        if later.peek().is_some() {
            stored.file().fetch(std::iter::once(lacking).chain(later).map(|range| stored.in_file(range)));
        }
        copy.resize(pages.len().max(kept), 0);
        stored.read_pages_into(*start + kept, &mut copy[kept..]).inspect_err(|_| copy.clear())
    }

    /// Like [`Self::read`], for bytes that will stay on the heap.
    pub fn keep(&self, range: Range<usize>) -> Result<Bytes> {
        Ok(match self.read(range.clone())? {
            Cow::Borrowed(_) => self.on_heap.slice(range),
            Cow::Owned(copy) => copy.into_boxed_slice().into(),
        })
    }
}
