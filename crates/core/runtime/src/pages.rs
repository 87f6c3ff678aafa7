//! Hints to the operating system about pages of memory. It may ignore them, which changes nothing but speed.

use bytes::Bytes;
use memmap2::MmapMut;
use rustix::mm::{Advice, madvise};

use crate::bulk::DeferredUnmap;

const LINE_BYTES: usize = 64;
const MIN_HUGE_BYTES: usize = 4 << 20;

/// Asks the kernel to start reading the mapped pages that hold `bytes`, and returns without waiting.
pub fn read_ahead(bytes: &[u8]) {
    advise(bytes, Advice::WillNeed);
}

/// Allocates `length` bytes that are aligned to a cache line, and has `fill` write them.
///
/// A large buffer gets a map of its own, in huge pages. If it came from the allocator, the request for huge
/// pages would outlive it, and the next small allocation in its place would take a whole huge page.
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

/// Asks for huge pages for a large buffer that is about to be filled, and will then be read for a long time.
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
    // SAFETY: this is called only with `WillNeed` and `LinuxHugepage`. Neither changes a byte or a mapping,
    // whatever the range.
    _ = unsafe { madvise(page, lead + size_of_val(memory), advice) };
}
