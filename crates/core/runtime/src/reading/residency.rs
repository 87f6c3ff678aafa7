//! Tells which pages of a mapped file the page cache holds, mostly without a system call.
//!
//! The kernel is asked with `mincore`, and a page that it holds is believed to stay until the clock's next second. A page that it
//! evicts in between costs one page fault, which is slow but gives the right bytes.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustix::time::{ClockId, clock_gettime};

const PAGES_PER_WORD: usize = 32;
/// A *region* has so many words. The kernel is asked only about the pages that are needed, since it takes time over each,
/// and most f32 vectors are the only ones read in their region. After so many calls in one second it is asked about all.
const WORDS_PER_REGION: usize = 16;
const PAGES_PER_REGION: usize = WORDS_PER_REGION * PAGES_PER_WORD;
const CALLS_BEFORE_WHOLE_REGION: u32 = 4;
const WIDEN_EVERY_SECONDS: u64 = 600;

#[cfg(target_os = "linux")]
const CLOCK: ClockId = ClockId::MonotonicCoarse;
#[cfg(not(target_os = "linux"))]
const CLOCK: ClockId = ClockId::Monotonic;

pub struct Residency {
    /// The high half of a word is the second in which the kernel was asked. The low half has a bit for each page
    /// that is known to be cached.
    words: Box<[AtomicU64]>,
    /// For each region, a second likewise, and the number of calls in it.
    calls: Box<[AtomicU64]>,
    /// For each word, the second before which it is not [widened](Self::widen) to again.
    widened: Box<[AtomicU64]>,
    page_shift: u32,
}

impl Residency {
    pub fn new(file_bytes: usize) -> Self {
        let page_bytes = rustix::param::page_size();
        let zeros = |pages| (0..file_bytes.div_ceil(page_bytes * pages)).map(|_| AtomicU64::new(0)).collect();
        Self {
            words: zeros(PAGES_PER_WORD),
            calls: zeros(PAGES_PER_REGION),
            widened: zeros(PAGES_PER_WORD),
            page_shift: page_bytes.ilog2(),
        }
    }

    /// Whether all of a range of `map` is cached. The range must not be empty.
    #[inline]
    pub fn holds(&self, map: &[u8], range: Range<usize>) -> bool {
        let now = second();
        self.masks(range).all(|(place, mask)| {
            let has_all = || low_half(&self.words[place], now) & mask == mask;
            has_all() || {
                self.renew(map, place, mask, now);
                has_all()
            }
        })
    }

    /// Records that a range, which must not be empty, has just been read.
    pub fn note_read(&self, range: Range<usize>) {
        self.masks(range).for_each(|(place, mask)| _ = self.words[place].fetch_or(mask, Relaxed));
    }

    /// Adds the other pages of the word in which the range begins, unless that was done lately. It may pass the file's end.
    pub fn widen(&self, range: Range<usize>) -> Range<usize> {
        let (word_bytes, now) = (PAGES_PER_WORD << self.page_shift, second());
        let place = range.start / word_bytes;
        let take = |until| (until <= now).then_some(now + WIDEN_EVERY_SECONDS);
        match self.widened[place].fetch_update(Relaxed, Relaxed, take) {
            Ok(_) => place * word_bytes..range.end.max((place + 1) * word_bytes),
            Err(_) => range,
        }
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
    fn renew(&self, map: &[u8], place: usize, mask: u64, now: u64) {
        let region = place / WORDS_PER_REGION;
        let calls = low_half(&self.calls[region], now) as u32;
        self.calls[region].store(now << PAGES_PER_WORD | u64::from(calls.saturating_add(1)), Relaxed);
        let pages = match calls == CALLS_BEFORE_WHOLE_REGION {
            true => region * PAGES_PER_REGION..(region + 1) * PAGES_PER_REGION,
            false => {
                let [first, last] =
                    [mask.trailing_zeros(), mask.ilog2()].map(|bit| place * PAGES_PER_WORD + bit as usize);
                first..last + 1
            }
        };
        let offset_of = |page: usize| map.len().min(page << self.page_shift);
        let mut flags = [0; PAGES_PER_REGION];
        let skipped = pages.start % PAGES_PER_WORD;
        ask_kernel(&map[offset_of(pages.start)..offset_of(pages.end)], &mut flags[skipped..]);
        let flags = flags[..skipped + pages.len()].chunks(PAGES_PER_WORD);
        for (word, flags) in self.words[pages.start / PAGES_PER_WORD..].iter().zip(flags) {
            let cached = flags.iter().rev().fold(0, |bits, flag| bits << 1 | u64::from(flag & 1));
            // A later second makes the word larger, so this clears the bits of an earlier one.
            word.fetch_max(now << PAGES_PER_WORD, Relaxed);
            word.fetch_or(cached, Relaxed);
        }
    }
}

/// It is 0 if the high half is an earlier second than `now`.
#[inline]
fn low_half(word: &AtomicU64, now: u64) -> u64 {
    let word = word.load(Relaxed);
    if word >> PAGES_PER_WORD >= now { u64::from(word as u32) } else { 0 }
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
