//! Tells which pages of a mapped file the page cache holds, nearly always without a system call.
//!
//! The kernel is asked with `mincore`, and its answer is believed until the clock's next second. A page that it
//! evicts in between costs one page fault, which is slow but gives the right bytes.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustix::time::{ClockId, clock_gettime};

const PAGES_PER_WORD: usize = 32;
/// Where all pages were cached last time, so many words are renewed by one call. Elsewhere it is one word,
/// since the kernel takes ten times as long over a page that is not mapped.
const WORDS_AT_ONCE: usize = 16;

#[cfg(target_os = "linux")]
const CLOCK: ClockId = ClockId::MonotonicCoarse;
#[cfg(not(target_os = "linux"))]
const CLOCK: ClockId = ClockId::Monotonic;

pub struct Residency {
    /// The high half of a word is the second in which the kernel was asked. The low half has a bit for each page.
    words: Box<[AtomicU64]>,
    page_shift: u32,
}

impl Residency {
    pub fn new(file_bytes: usize) -> Self {
        let page_bytes = rustix::param::page_size();
        let words = (0..file_bytes.div_ceil(page_bytes * PAGES_PER_WORD)).map(|_| AtomicU64::new(0));
        Self { words: words.collect(), page_shift: page_bytes.ilog2() }
    }

    /// Whether all of a range of `map` is cached. The range must not be empty.
    #[inline]
    pub fn holds(&self, map: &[u8], range: Range<usize>) -> bool {
        let now = second();
        self.masks(range).all(|(place, mask)| {
            let mut word = self.words[place].load(Relaxed);
            if word >> PAGES_PER_WORD != now {
                word = self.renew(map, place, now);
            }
            word & mask == mask
        })
    }

    /// Records that a range, which must not be empty, has just been read.
    pub fn note_read(&self, range: Range<usize>) {
        self.masks(range).for_each(|(place, mask)| _ = self.words[place].fetch_or(mask, Relaxed));
    }

    /// The words that cover a range, each with the bits of the range's pages.
    #[inline]
    fn masks(&self, range: Range<usize>) -> impl Iterator<Item = (usize, u64)> + use<> {
        let (first, last) = (range.start >> self.page_shift, (range.end - 1) >> self.page_shift);
        (first / PAGES_PER_WORD..last / PAGES_PER_WORD + 1).map(move |place| {
            let base = place * PAGES_PER_WORD;
            let (low, high) = (first.saturating_sub(base), (last - base).min(PAGES_PER_WORD - 1));
            (place, (2 << high) - (1 << low))
        })
    }

    #[cold]
    fn renew(&self, map: &[u8], place: usize, now: u64) -> u64 {
        let was_full = self.words[place].load(Relaxed) as u32 == u32::MAX;
        let count = if was_full { WORDS_AT_ONCE } else { 1 };
        let first = place - place % count;
        let offset_of = |place: usize| map.len().min((place * PAGES_PER_WORD) << self.page_shift);
        let mut flags = [0; WORDS_AT_ONCE * PAGES_PER_WORD];
        ask_kernel(&map[offset_of(first)..offset_of(first + count)], &mut flags);
        for (word, flags) in self.words[first..].iter().zip(flags.chunks(PAGES_PER_WORD)).take(count) {
            let pages = flags.iter().rev().fold(0, |bits, flag| bits << 1 | u64::from(flag & 1));
            word.store(now << PAGES_PER_WORD | pages, Relaxed);
        }
        self.words[place].load(Relaxed)
    }
}

/// The current second. It is never 0, which marks a word that has not been filled yet.
#[inline]
fn second() -> u64 {
    u64::from(clock_gettime(CLOCK).tv_sec as u32).max(1)
}

/// Sets the lowest bit of a flag for each of the `pages` that is cached. If the call fails, none counts as cached.
#[allow(unsafe_code)]
fn ask_kernel(pages: &[u8], flags: &mut [u8]) {
    assert!(pages.len().div_ceil(rustix::param::page_size()) <= flags.len(), "each page has a flag");
    // SAFETY: the call reads no page, and writes one byte of `flags` for each, for which there is room.
    unsafe { libc::mincore(pages.as_ptr().cast_mut().cast(), pages.len(), flags.as_mut_ptr().cast()) };
}
