//! Many reads of one section, which share the pages that were read last.

use std::ops::Range;

use bytes::Bytes;
use tideline_model::Result;

use crate::section::out_of_bounds;
use crate::{Section, StoredSection};

/// The most that a cursor reads beyond what it was asked for.
const MAX_READ_AHEAD_BYTES: usize = 256 << 10;

/// Reads ranges of a section, and may wait for the disk. It reads ahead by as much as it has just read in
/// sequence. So a look-up costs one page, and a pass over the section takes few, long reads.
pub struct Cursor<'a> {
    /// It is `None` once the first read has found out where the bytes are.
    section: Option<&'a Section>,
    pinned: Bytes,
    stored: Option<StoredSection>,
    /// Verified copies of whole pages, and where they start in the section.
    window: Vec<u8>,
    start: usize,
}

impl<'a> Cursor<'a> {
    /// `None` stands for an empty section.
    pub fn new(section: Option<&'a Section>) -> Self {
        Self { section, pinned: Bytes::new(), stored: None, window: Vec::new(), start: 0 }
    }

    #[inline]
    pub fn read(&mut self, range: Range<usize>) -> Result<&[u8]> {
        if let Some(section) = self.section {
            match section.pinned_or_stored(0)? {
                Ok(bytes) => self.pinned = bytes,
                Err(stored) => self.stored = Some(stored),
            }
            self.section = None;
        }
        if self.stored.is_none() {
            return self.pinned.get(range.clone()).ok_or_else(|| out_of_bounds(range));
        }
        if !(self.start <= range.start
            && range.start <= range.end
            && range.end <= self.start + self.window.len())
        {
            self.move_to(&range).inspect_err(|_| self.window.clear())?;
        }
        Ok(&self.window[range.start - self.start..range.end - self.start])
    }

    fn move_to(&mut self, range: &Range<usize>) -> Result<()> {
        let stored = self.stored.as_ref().expect("only a stored section has a window");
        let pages = stored.pages_of(range)?;
        let is_in_sequence = (self.start..self.start + 2 * self.window.len()).contains(&pages.start);
        let ahead = if is_in_sequence { (2 * self.window.len()).min(MAX_READ_AHEAD_BYTES) } else { 0 };
        let pages = stored.pages_of(&(pages.start..(pages.start + ahead).clamp(pages.end, stored.len())))?;
        self.start = pages.start;
        self.window.reserve_exact(pages.len().saturating_sub(self.window.len()));
        self.window.resize(pages.len(), 0);
        stored.read_pages_into(pages.start, &mut self.window)
    }
}
