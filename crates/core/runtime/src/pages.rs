//! Hints to the operating system about pages of memory. It may ignore them, which changes nothing but speed.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use memmap2::MmapMut;
use rustix::io::Errno;
use rustix::mm::{Advice, madvise};

use crate::bulk::DeferredUnmap;

const LINE_BYTES: usize = 64;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Asks the kernel to start reading the mapped pages that hold `bytes`, and returns without waiting.
pub(crate) fn read_ahead(bytes: &[u8]) {
    _ = advise(bytes, Advice::WillNeed);
}

/// Waits until the mapped pages that hold `bytes` have been read. A page that the device can't read is then an
/// error, where touching it would kill the process. Only Linux 5.14 and later can do that.
pub(crate) fn populate(bytes: &[u8]) -> io::Result<&[u8]> {
    #[cfg(target_os = "linux")]
    match advise(bytes, Advice::LinuxPopulateRead) {
        Ok(()) | Err(Errno::INVAL) => {}
        Err(Errno::FAULT) => return Err(Errno::IO.into()),
        Err(error) => return Err(error.into()),
    }
    Ok(bytes)
}

/// Zeroed bytes from the allocator that are aligned to a cache line.
pub(crate) struct AlignedBuffer {
    padded: Vec<u8>,
    range: Range<usize>,
}

impl AlignedBuffer {
    pub fn new(length: usize) -> Self {
        Self::aligned_to(LINE_BYTES, length)
    }

    pub fn aligned_to(alignment: usize, length: usize) -> Self {
        let padded = vec![0; length + alignment];
        let start = padded.as_ptr().align_offset(alignment);
        Self { padded, range: start..start + length }
    }

    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self.padded).slice(self.range)
    }
}

impl AsMut<[u8]> for AlignedBuffer {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.padded[self.range.clone()]
    }
}

/// Allocates `length` bytes that are aligned to a cache line, and has `fill` write them.
///
/// A large buffer gets a map of its own, in huge pages. If it came from the allocator, the request for huge
/// pages would outlive it, and the next small allocation in its place would take a whole huge page.
pub fn aligned_bytes<E>(length: usize, fill: impl FnOnce(&mut [u8]) -> Result<(), E>) -> Result<Bytes, E> {
    if length < HUGE_PAGE_BYTES {
        let mut buffer = AlignedBuffer::new(length);
        return fill(buffer.as_mut()).map(|()| buffer.freeze());
    }
    // A huge page begins at a multiple of its size. The spare pages are never touched, and so take no memory.
    let mut map = MmapMut::map_anon(length + HUGE_PAGE_BYTES).expect("there is memory");
    let start = map.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES;
    let used = start..start + length;
    prefer_huge_pages(&map[used.clone()]);
    fill(&mut map[used.clone()])?;
    Ok(Bytes::from_owner(DeferredUnmap(Some(map))).slice(used))
}

/// Asks for huge pages for a large buffer that is about to be filled, and will then be read for a long time.
pub fn prefer_huge_pages<T>(buffer: &[T]) {
    prefer_huge_pages_at(buffer.as_ptr().cast(), size_of_val(buffer));
}

/// Asks for huge pages for the first `bytes` of the heap. Call it early, while the allocator is still at their start.
///
/// A request touches a few bytes on each of thousands of pages, and finding those pages takes a twelfth of its time. A
/// huge page stays whole while any of it is in use, so `bytes` is also the most memory that this can waste.
pub fn prefer_huge_pages_for_heap(bytes: usize) {
    let first = std::hint::black_box(Box::new(0u8));
    prefer_huge_pages_at(&raw const *first, bytes);
}

fn prefer_huge_pages_at(start: *const u8, bytes: usize) {
    if bytes >= HUGE_PAGE_BYTES {
        #[cfg(target_os = "linux")]
        {
            allow_advised_huge_pages();
            _ = advise(std::ptr::slice_from_raw_parts(start, bytes), Advice::LinuxHugepage);
        }
    }
}

/// To keep huge pages out of its own memory, mimalloc turns them off for the whole process, and Linux then ignores
/// all advice. Since Linux 6.18 they can stay off except where they are asked for. An older one goes back to the
/// system's setting.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn allow_advised_huge_pages() {
    const EXCEPT_ADVISED: libc::c_ulong = 1 << 1;
    const UNUSED: libc::c_ulong = 0;
    let set_disabled = |is_disabled: bool, flags: libc::c_ulong| {
        // SAFETY: this operation takes no pointer, and changes only the size of the pages that later faults get.
        unsafe {
            libc::prctl(libc::PR_SET_THP_DISABLE, libc::c_ulong::from(is_disabled), flags, UNUSED, UNUSED)
        }
    };
    if set_disabled(true, EXCEPT_ADVISED) != 0 {
        set_disabled(false, 0);
    }
}

#[allow(unsafe_code)]
fn advise(memory: *const [u8], advice: Advice) -> Result<(), Errno> {
    let lead = memory.addr() % rustix::param::page_size();
    let page = memory.wrapping_byte_sub(lead).cast_mut().cast();
    // SAFETY: this is called only with advice to read pages or to make them huge. That changes no byte and no
    // mapping, whatever the range.
    unsafe { madvise(page, lead + memory.len(), advice) }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_that_can_fill_a_huge_page_begins_where_one_does() {
        for length in [HUGE_PAGE_BYTES, HUGE_PAGE_BYTES + 1, 3 * HUGE_PAGE_BYTES / 2] {
            let content = Vec::from_iter((0..length).map(|place| (place % 251) as u8));
            let bytes = aligned_bytes(length, |room| io::Read::read_exact(&mut &content[..], room)).unwrap();
            assert!(bytes.as_ptr().addr().is_multiple_of(HUGE_PAGE_BYTES) && bytes == content);
        }
    }

    #[test]
    fn a_large_buffer_may_have_huge_pages_after_the_allocator_has_turned_them_off() {
        let are_allowed =
            || std::fs::read_to_string("/proc/self/status").unwrap().contains("THP_enabled:\t1");
        let were_allowed = are_allowed();
        _ = rustix::thread::disable_transparent_huge_pages(true);
        aligned_bytes(HUGE_PAGE_BYTES, |_| io::Result::Ok(())).unwrap();
        assert!(are_allowed() || !were_allowed);
    }
}
