//! Sends a piece's reads to the kernel with one system call, where io_uring exists and is allowed.

use std::ops::Range;
use std::sync::Arc;

use super::RealFile;
use crate::pages::AlignedBuffer;

pub const READS_PER_PIECE: usize = 16;

/// A read that has its memory.
pub struct Read {
    pub file: Arc<RealFile>,
    pub range: Range<usize>,
    pub buffer: AlignedBuffer,
    pub is_done: bool,
}

#[cfg(target_os = "linux")]
pub struct Ring(io_uring::IoUring);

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
    #[allow(unsafe_code)]
    pub fn read(&mut self, reads: &mut [Read]) {
        use std::os::fd::AsRawFd;

        let mut in_flight = 0;
        for (place, read) in reads.iter_mut().enumerate() {
            let (Some(file), Ok(length)) = (read.file.descriptor(), read.range.len().try_into()) else {
                continue;
            };
            let file = io_uring::types::Fd(file.as_raw_fd());
            let entry = io_uring::opcode::Read::new(file, read.buffer.as_mut().as_mut_ptr(), length);
            let entry = entry.offset(read.range.start as u64).build().user_data(place as u64);
            // SAFETY: the buffer has `length` bytes. It and the descriptor outlive the read, because this
            // function neither returns nor panics before every read has completed.
            in_flight += usize::from(unsafe { self.0.submission().push(&entry) }.is_ok());
        }
        while in_flight > 0 {
            // A signal or a shortage of memory can end the call early. The entries stay queued for the next.
            if self.0.submit_and_wait(in_flight).is_err() {
                std::thread::sleep(std::time::Duration::from_millis(1));
            }
            for completion in self.0.completion() {
                let read = &mut reads[completion.user_data() as usize];
                read.is_done = usize::try_from(completion.result()) == Ok(read.range.len());
                in_flight -= 1;
            }
        }
    }
}

#[cfg(not(target_os = "linux"))]
pub enum Ring {}

#[cfg(not(target_os = "linux"))]
impl Ring {
    pub fn new() -> Option<Self> {
        None
    }

    pub fn read(&mut self, _: &mut [Read]) {
        match *self {}
    }
}
