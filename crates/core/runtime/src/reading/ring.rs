//! Sends a piece's reads to the kernel with one system call, where io_uring exists and is allowed.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::RealFile;
use crate::pages::AlignedBuffer;

pub const READS_PER_PIECE: usize = 16;
const SECTOR_BYTES: usize = 4096;

/// A read that has its memory.
pub struct Read {
    pub file: Arc<RealFile>,
    pub range: Range<usize>,
    pub is_done: bool,
    is_direct: bool,
    /// A direct read moves whole sectors, so the buffer may begin before the range, at this offset of the file.
    start: usize,
    buffer: AlignedBuffer,
}

impl Read {
    pub fn new(file: Arc<RealFile>, range: Range<usize>, is_direct: bool) -> Self {
        let is_direct = is_direct && file.direct_descriptor().is_some();
        let (start, buffer) = match range.start - range.start % SECTOR_BYTES {
            start if is_direct => (
                start,
                AlignedBuffer::aligned_to(SECTOR_BYTES, range.end.next_multiple_of(SECTOR_BYTES) - start),
            ),
            _ => (range.start, AlignedBuffer::new(range.len())),
        };
        Self { file, range, is_done: false, is_direct, start, buffer }
    }

    /// Leaves the buffer to the kernel, which may still write to it, and takes a new one.
    #[cfg(target_os = "linux")]
    fn leak_buffer(&mut self) {
        let fresh = Self::new(self.file.clone(), self.range.clone(), false);
        std::mem::forget(std::mem::replace(self, fresh).buffer);
    }

    /// Returns the bytes. If the ring has not read them, it waits for them on this thread.
    pub fn finish(mut self) -> io::Result<Bytes> {
        let wanted = self.range.start - self.start..self.range.end - self.start;
        let bytes = self.buffer.as_mut();
        match (self.is_done, self.is_direct) {
            (true, true) => bytes.copy_within(wanted.clone(), 0),
            (true, false) => self.file.note_read(self.range),
            (false, _) => self.file.finish_read(self.range.start, &mut bytes[..wanted.len()])?,
        }
        Ok(self.buffer.freeze().slice(..wanted.len()))
    }
}

#[cfg(target_os = "linux")]
pub struct Ring(pub(super) io_uring::IoUring);

/// A ring is given up once so many calls in a row have failed, a millisecond apart.
#[cfg(target_os = "linux")]
const MOST_FAILURES: u32 = 200;

#[cfg(target_os = "linux")]
impl Ring {
    /// Returns `None` before Linux 6.1, or if io_uring is forbidden, as it is in many containers.
    pub fn new() -> Option<Self> {
        // With these flags the thread wakes once for a piece, and not once for each of its reads.
        let mut builder = io_uring::IoUring::builder();
        let ring = builder.setup_single_issuer().setup_defer_taskrun().build(READS_PER_PIECE as u32).ok()?;
        // A filter may allow the call that makes a ring, and forbid the one that uses it.
        ring.submit().is_ok().then_some(Self(ring))
    }

    /// Waits for the reads whose files have a descriptor, and marks those that got all their bytes as done.
    /// After an error the ring must not be used again, but the reads can still be finished.
    #[allow(unsafe_code)]
    pub fn read(&mut self, reads: &mut [Read]) -> io::Result<()> {
        use std::os::fd::AsRawFd;

        let mut in_flight = 0;
        for (place, read) in reads.iter_mut().enumerate() {
            let file = if read.is_direct { read.file.direct_descriptor() } else { read.file.descriptor() };
            let (Some(file), Ok(length)) = (file, read.buffer.as_mut().len().try_into()) else {
                continue;
            };
            let file = io_uring::types::Fd(file.as_raw_fd());
            let entry = io_uring::opcode::Read::new(file, read.buffer.as_mut().as_mut_ptr(), length);
            let entry = entry.offset(read.start as u64).build().user_data(place as u64);
            // SAFETY: the buffer has `length` bytes. It outlives the read, because this function doesn't panic, and
            // returns only once every read has completed or its buffer has been leaked. The kernel takes its own
            // reference to the descriptor at the submission, and none follows an error.
            in_flight += usize::from(unsafe { self.0.submission().push(&entry) }.is_ok());
        }
        let outcome = self.complete(in_flight, reads);
        if outcome.is_err() {
            reads.iter_mut().filter(|read| !read.is_done).for_each(Read::leak_buffer);
        }
        outcome
    }

    fn complete(&mut self, mut in_flight: usize, reads: &mut [Read]) -> io::Result<()> {
        let mut failures = 0;
        while in_flight > 0 {
            match self.0.submit_and_wait(in_flight) {
                Ok(_) => failures = 0,
                Err(error) if failures == MOST_FAILURES => return Err(error),
                // A signal or a shortage of memory can end the call early. The entries stay queued for the next.
                Err(_) => {
                    failures += 1;
                    std::thread::sleep(std::time::Duration::from_millis(1));
                }
            }
            for completion in self.0.completion() {
                let read = &mut reads[completion.user_data() as usize];
                read.is_done =
                    usize::try_from(completion.result()).is_ok_and(|it| read.start + it >= read.range.end);
                in_flight -= 1;
            }
        }
        Ok(())
    }
}

#[cfg(not(target_os = "linux"))]
pub enum Ring {}

#[cfg(not(target_os = "linux"))]
impl Ring {
    pub fn new() -> Option<Self> {
        None
    }

    pub fn read(&mut self, _: &mut [Read]) -> io::Result<()> {
        match *self {}
    }
}
