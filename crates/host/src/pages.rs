//! Hints to the operating system about memory. Whether it takes them changes only speed.

use rustix::mm::{Advice, madvise};

/// Asks the disk for the pages of a map that hold `bytes`, without waiting.
pub fn read_ahead(bytes: &[u8]) {
    advise(bytes, Advice::WillNeed);
}

/// For a large buffer that is about to be filled, and then read for long.
pub fn prefer_huge_pages<T>(buffer: &[T]) {
    const MIN_BYTES: usize = 4 << 20;
    if size_of_val(buffer) >= MIN_BYTES {
        #[cfg(target_os = "linux")]
        advise(buffer, Advice::LinuxHugepage);
    }
}

#[allow(unsafe_code)]
fn advise<T>(memory: &[T], advice: Advice) {
    let lead = memory.as_ptr().addr() % rustix::param::page_size();
    let page = memory.as_ptr().wrapping_byte_sub(lead).cast_mut().cast();
    // SAFETY: neither advice above changes a byte or a mapping, whatever the range.
    _ = unsafe { madvise(page, lead + size_of_val(memory), advice) };
}
