//! An open file of the machine. Cached bytes come from a map, and all others from system calls.

use std::fs;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use bytes::Bytes;
use rustix::process::{Resource, getrlimit};
use tideline_scheduler::{Chore, Phase, RequestContext, Wait, hand_over_core, note_wait};

use super::DiskReads;
use super::bypass::{OPEN_BYTES, chore_beside_cache};
use super::map_faults::FaultGuard;
use super::residency::Residency;
use crate::pages::{AlignedBuffer, populate, read_ahead};

/// Open files may keep one in this many of the process's descriptors. Clients and peers need the others.
const DESCRIPTORS_DIVISOR: u64 = 8;
/// A smaller file keeps no descriptor, since there can be very many of them, and they get few of the reads.
const LEAST_BYTES_FOR_A_DESCRIPTOR: usize = 4 << 20;
/// From this size on, a system call copies cached bytes for less than mapping their pages would cost.
const LONG_READ_BYTES: usize = 64 << 10;

static DESCRIPTORS: AtomicU64 = AtomicU64::new(0);

pub struct RealFile {
    /// It comes first, so that it is dropped before the map.
    faults: FaultGuard,
    /// The whole file, without read-ahead.
    map: Bytes,
    residency: Residency,
    /// Without one, pages are read into the map, which costs more.
    descriptor: Option<fs::File>,
    /// For reads past the page cache. It is opened by the first of those.
    direct: OnceLock<Option<fs::File>>,
}

impl RealFile {
    pub fn new(file: fs::File, map: Bytes) -> Self {
        let may_keep = map.len() >= LEAST_BYTES_FOR_A_DESCRIPTOR && take_descriptor();
        OPEN_BYTES.fetch_add(map.len() as u64, Relaxed);
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
        Self {
            faults: FaultGuard::new(&map),
            residency: Residency::new(map.len()),
            map,
            descriptor: may_keep.then_some(file),
            direct: OnceLock::new(),
        }
    }

    #[inline]
    pub(super) fn map(&self) -> &[u8] {
        &self.map
    }

    pub(super) fn descriptor(&self) -> Option<&fs::File> {
        self.descriptor.as_ref()
    }

    /// It is `None` if the file system has no direct reads.
    pub(super) fn direct_descriptor(&self) -> Option<&fs::File> {
        self.direct.get_or_init(|| reopen_direct(self.descriptor()?).filter(|_| take_descriptor())).as_ref()
    }

    #[inline]
    pub(super) fn is_cached(&self, range: Range<usize>) -> bool {
        !self.faults.has_failed() && self.residency.holds(&self.map, range)
    }

    pub(super) fn read_into(&self, offset: usize, out: &mut [u8]) -> io::Result<()> {
        let range = offset..offset + out.len();
        // A split reads all of a shard several times. The kernel would take its cached pages for the ones in demand.
        let is_for_split = range.len() >= LONG_READ_BYTES && chore_beside_cache() == Some(Chore::Split);
        if is_for_split || !range.is_empty() && !self.is_cached(range.clone()) {
            let (context, began) = (RequestContext::current(), Instant::now());
            DiskReads::note(&context, &(range.start as u64..range.end as u64));
            let read = self.read_for_chore(offset, out).map(Ok).unwrap_or_else(|| {
                self.begin_read_into_map(range);
                hand_over_core(|| self.finish_read(offset, out))
            });
            context.add(Phase::Disk, began.elapsed());
            note_wait(Wait::Read, began.elapsed());
            return read;
        }
        if range.len() >= LONG_READ_BYTES {
            return self.finish_read(offset, out);
        }
        self.copy_mapped(&self.map[range], out)
    }

    /// Reads past the cache if a chore should. Short reads don't, since their neighbours follow in any order. After a
    /// failure it is left to an ordinary read to find the error.
    fn read_for_chore(&self, offset: usize, out: &mut [u8]) -> Option<()> {
        chore_beside_cache().filter(|_| out.len() >= LONG_READ_BYTES)?;
        let bytes = read_direct(self.direct_descriptor()?, offset as u64, out.len()).ok()?;
        out.copy_from_slice(&bytes);
        Some(())
    }

    fn copy_mapped(&self, mapped: &[u8], out: &mut [u8]) -> io::Result<()> {
        out.copy_from_slice(mapped);
        if self.faults.has_failed() { Err(rustix::io::Errno::IO.into()) } else { Ok(()) }
    }

    /// Sends the device a request for the range, and does not wait for it.
    pub(super) fn begin_read(&self, range: Range<usize>) {
        read_ahead(&self.map[range]);
    }

    /// A map without read-ahead would otherwise ask the device for one page after another.
    fn begin_read_into_map(&self, range: Range<usize>) {
        if self.descriptor.is_none() {
            self.begin_read(range);
        }
    }

    /// Waits for the bytes on this thread.
    pub(super) fn finish_read(&self, offset: usize, out: &mut [u8]) -> io::Result<()> {
        let range = offset..offset + out.len();
        match &self.descriptor {
            Some(file) => file.read_exact_at(out, offset as u64)?,
            None => self.copy_mapped(populate(&self.map[range.clone()])?, out)?,
        }
        self.note_read(range);
        Ok(())
    }

    pub(super) fn widen(&self, range: Range<u64>) -> Range<u64> {
        let wide = self.residency.widen(range.start as usize..range.end as usize);
        wide.start as u64..wide.end.min(self.map.len()) as u64
    }

    pub(super) fn note_read(&self, range: Range<usize>) {
        self.residency.note_read(range);
    }
}

impl Drop for RealFile {
    fn drop(&mut self) {
        let descriptors = self.descriptor.iter().chain(self.direct.get().into_iter().flatten());
        DESCRIPTORS.fetch_sub(descriptors.count() as u64, Relaxed);
        OPEN_BYTES.fetch_sub(self.map.len() as u64, Relaxed);
    }
}

/// Reads a range of a file that is open for direct IO. That only moves whole sectors to aligned memory, so this reads a
/// little more than was asked for.
pub(crate) fn read_direct(file: &fs::File, offset: u64, length: usize) -> io::Result<Bytes> {
    const SECTOR_BYTES: usize = 4096;

    let lead = offset as usize % SECTOR_BYTES;
    let mut buffer = AlignedBuffer::aligned_to(SECTOR_BYTES, (lead + length).next_multiple_of(SECTOR_BYTES));
    let read = file.read_at(buffer.as_mut(), offset - lead as u64)?;
    if length > 0 && read < lead + length {
        // A short read doesn't prove that the file is short. This error makes the caller try an ordinary
        // read, which will tell.
        return Err(io::ErrorKind::InvalidInput.into());
    }
    Ok(buffer.freeze().slice(lead..lead + length))
}

fn take_descriptor() -> bool {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / DESCRIPTORS_DIVISOR;
    DESCRIPTORS.fetch_update(Relaxed, Relaxed, |taken| (taken < limit).then_some(taken + 1)).is_ok()
}

/// It goes through `/proc`, since the file may have been renamed or removed.
#[cfg(target_os = "linux")]
fn reopen_direct(file: &fs::File) -> Option<fs::File> {
    use std::os::fd::AsRawFd;

    use rustix::fs::{Mode, OFlags, open};

    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    open(path, OFlags::DIRECT | OFlags::CLOEXEC, Mode::empty()).ok().map(fs::File::from)
}

#[cfg(not(target_os = "linux"))]
fn reopen_direct(_: &fs::File) -> Option<fs::File> {
    None
}
