//! Hints to the operating system about memory. Whether it takes them changes only speed.

use bytes::Bytes;
use memmap2::MmapMut;
use rustix::mm::{Advice, madvise};

use crate::bulk::DeferredUnmap;

const LINE_BYTES: usize = 64;
const MIN_HUGE_BYTES: usize = 4 << 20;

/// Asks the disk for the pages of a map that hold `bytes`, without waiting.
pub fn read_ahead(bytes: &[u8]) {
    advise(bytes, Advice::WillNeed);
}

/// `length` bytes that start a cache line, as `fill` leaves them.
///
/// Many get a map of their own, in huge pages. In the allocator's memory that advice would outlive
/// them, and whatever small thing came there next would take a whole huge page.
pub fn aligned_bytes<E>(length: usize, fill: impl FnOnce(&mut [u8]) -> Result<(), E>) -> Result<Bytes, E> {
    if length < MIN_HUGE_BYTES {
        let mut buffer = vec![0; length + LINE_BYTES];
        let start = buffer.as_ptr().align_offset(LINE_BYTES);
        fill(&mut buffer[start..start + length])?;
        return Ok(Bytes::from_owner(buffer).slice(start..start + length));
    }
    let mut map = MmapMut::map_anon(length).expect("there is memory");
    prefer_huge_pages(&map);
    fill(&mut map)?;
    Ok(Bytes::from_owner(DeferredUnmap(Some(map))))
}

/// For a large buffer that is about to be filled, and then read for long.
pub fn prefer_huge_pages<T>(buffer: &[T]) {
    if size_of_val(buffer) >= MIN_HUGE_BYTES {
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
