//! Reads pieces of immutable files, so that no core ever waits for the disk.
//!
//! There are three ways to get a range, from the cheapest to the most general:
//!
//! - [`OpenFile::cached`] lends it without a copy, if the page cache holds it.
//! - [`read_many`] reads a batch of ranges while the caller is parked. It is for reads that can be named ahead.
//! - [`OpenFile::read`] reads one from anywhere in a stack. The thread hands its core over while it waits.
//!
//! None of them checks the bytes. `journal/reads-off-the-scan-threads.md` has the alternatives and their costs.

mod bypass;
mod map_faults;
mod readers;
mod real_file;
mod residency;
mod ring;
mod simulated;

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use tideline_scheduler::{Phase, RequestContext, Wait, hand_over_core, note_wait, timed};

use crate::pages::aligned_bytes;
pub(crate) use bypass::is_cache_scarce;
#[cfg(target_os = "linux")]
pub(crate) use bypass::{chore_beside_cache, do_files_fit_in_memory};
use readers::Request;
pub(crate) use real_file::RealFile;
#[cfg(target_os = "linux")]
pub(crate) use real_file::read_direct;
pub use simulated::SimulatedCache;
pub(crate) use simulated::SimulatedFile;

/// A gap of up to this size is read too, since that costs less than a second read.
const BRIDGED_BYTES: u64 = 16 << 10;
const MOST_FETCHED_BYTES: u64 = 2 << 20;
const MOST_WIDENED_READS: usize = 4;

pub type FileRange = (OpenFile, Range<u64>);

static READS: AtomicU64 = AtomicU64::new(0);
static READ_BYTES: AtomicU64 = AtomicU64::new(0);

/// What this process has read from open files because the page cache didn't hold it.
#[derive(Clone, Copy, Debug)]
pub struct DiskReads {
    pub count: u64,
    pub bytes: u64,
}

impl DiskReads {
    pub fn so_far() -> Self {
        Self { count: READS.load(Relaxed), bytes: READ_BYTES.load(Relaxed) }
    }

    fn note(context: &RequestContext, range: &Range<u64>) {
        context.add_disk_reads(1);
        READS.fetch_add(1, Relaxed);
        READ_BYTES.fetch_add(range.end - range.start, Relaxed);
    }
}

/// A file that no longer changes, open for reading. It stays readable after it has been removed. Clones share it.
#[derive(Clone)]
pub struct OpenFile(pub(crate) Kind);

#[derive(Clone)]
pub(crate) enum Kind {
    InMemory(Arc<Bytes>),
    Real(Arc<RealFile>),
    Simulated(Arc<SimulatedFile>),
}

impl OpenFile {
    /// Bytes that are in memory already, behind the same interface. All of them count as cached.
    pub fn in_memory(bytes: Bytes) -> Self {
        Self(Kind::InMemory(Arc::new(bytes)))
    }

    pub fn length(&self) -> u64 {
        self.whole().len() as u64
    }

    /// Lends a range if that needs no disk read. The bytes may be in the page cache, where damage can reach them
    /// at any time. So check a copy, or check them in the same pass that uses them.
    #[inline]
    pub fn cached(&self, range: Range<u64>) -> Option<&[u8]> {
        let range = range.start as usize..range.end as usize;
        let bytes = self.whole().get(range.clone())?;
        let is_cached = match &self.0 {
            _ if range.is_empty() => true,
            Kind::InMemory(_) => true,
            Kind::Real(file) => file.is_cached(range),
            Kind::Simulated(file) => file.is_cached(),
        };
        is_cached.then_some(bytes)
    }

    /// Where the byte at `offset` would be if it were cached. It is for the processor's prefetch instruction,
    /// which ignores a page that is absent. Reading the byte could wait for the disk.
    #[inline]
    pub fn address_to_prefetch(&self, offset: u64) -> Option<&u8> {
        self.whole().get(offset as usize)
    }

    /// Copies a range into memory that is aligned to 64 bytes. See [`Self::read_into`].
    pub fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.check_bounds(&range)?;
        aligned_bytes((range.end - range.start) as usize, |copy| self.read_into(range.start, copy))
    }

    /// Fills `out` with the bytes from `offset` on. It fails if the file ends first, or the device can't read them.
    /// A thread of the scheduler that has to wait hands its core to another one meanwhile.
    pub fn read_into(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        self.check_bounds(&(offset..offset.saturating_add(out.len() as u64)))?;
        match &self.0 {
            Kind::InMemory(bytes) => out.copy_from_slice(&bytes[offset as usize..][..out.len()]),
            Kind::Real(file) => file.read_into(offset as usize, out)?,
            Kind::Simulated(file) => file.read_into(offset as usize, out)?,
        }
        Ok(())
    }

    /// Brings ascending ranges into the page cache in one batch, so that the reads that follow needn't wait one by
    /// one. Those reads also report any error. Ranges that are close share a read, and it stops at a few megabytes.
    pub fn fetch(&self, ranges: impl Iterator<Item = Range<u64>>) {
        let (mut reads, mut bytes) = (Vec::<FileRange>::new(), 0);
        for range in ranges {
            match reads.last_mut() {
                Some((_, last)) if (last.start..last.end + BRIDGED_BYTES).contains(&range.start) => {
                    bytes += range.end.saturating_sub(last.end);
                    last.end = last.end.max(range.end);
                }
                _ => {
                    bytes += BRIDGED_BYTES.max(range.end - range.start);
                    reads.extend(self.cached(range.clone()).is_none().then(|| (self.clone(), range)));
                }
            }
            if bytes >= MOST_FETCHED_BYTES {
                break;
            }
        }
        read_many_here(reads);
    }

    #[inline]
    fn whole(&self) -> &[u8] {
        match &self.0 {
            Kind::InMemory(bytes) => bytes,
            Kind::Real(file) => file.map(),
            Kind::Simulated(file) => file.cache(),
        }
    }

    fn check_bounds(&self, range: &Range<u64>) -> io::Result<()> {
        let fits = range.start <= range.end && range.end <= self.length();
        if fits { Ok(()) } else { Err(ErrorKind::UnexpectedEof.into()) }
    }
}

/// For reads that only fill the page cache, with bytes whose neighbours will be wanted too. A few of them are widened to
/// 32 pages, so that a cold cache fills in that many times fewer reads. Each place is widened only once in ten minutes,
/// which spares a cache that is too small to keep it.
pub fn with_neighbours(mut reads: Vec<FileRange>) -> Vec<FileRange> {
    let mut widened = 0;
    for (file, range) in &mut reads {
        if let Kind::Real(real) = &file.0
            && widened < MOST_WIDENED_READS
            && !range.is_empty()
            && file.check_bounds(range).is_ok()
        {
            let wide = real.widen(range.clone());
            widened += usize::from(wide != *range);
            *range = wide;
        }
    }
    reads
}

/// Reads ranges of any files as one batch, and returns a result for each, aligned to 64 bytes. The disk is shared
/// fairly, and the current request is charged. Dropping the future cancels the reads that have not begun.
pub async fn read_many(reads: Vec<FileRange>) -> Vec<io::Result<Bytes>> {
    read_batch(reads, false).await
}

/// Like [`read_many`], for bytes that are seldom wanted again. If memory is short they may not be cached.
pub async fn read_in_passing(reads: Vec<FileRange>) -> Vec<io::Result<Bytes>> {
    read_batch(reads, true).await
}

async fn read_batch(reads: Vec<FileRange>, is_in_passing: bool) -> Vec<io::Result<Bytes>> {
    if reads.is_empty() {
        return Vec::new();
    }
    let context = RequestContext::current();
    let simulated = reads.iter().find_map(|(file, _)| match &file.0 {
        Kind::Simulated(file) => Some(file),
        _ => None,
    });
    if let Some(file) = simulated {
        context.add_disk_reads(reads.len() as u64);
        timed(Phase::Disk, file.wait_for_device()).await;
    }
    let mut queued = Vec::new();
    let mut read_or_queue = |(file, range): FileRange| match &file.0 {
        Kind::Real(real) if file.check_bounds(&range).is_ok() && file.cached(range.clone()).is_none() => {
            let is_direct = is_in_passing && bypass::should_bypass(Arc::as_ptr(real).addr(), range.start);
            queued.push(Request { file: real.clone(), range, is_direct });
            None
        }
        _ => Some(file.read(range)),
    };
    let at_once: Vec<_> = reads.into_iter().map(&mut read_or_queue).collect();
    let began = std::time::Instant::now();
    let mut later = timed(Phase::Disk, readers::read(&context, queued)).await.into_iter();
    if later.len() > 0 {
        note_wait(Wait::Read, began.elapsed());
    }
    at_once.into_iter().map(|read| read.or_else(|| later.next()).expect("each read has a result")).collect()
}

/// Like [`read_many`], for code that can't park. A thread of the scheduler hands its core over while it waits.
pub fn read_many_here(reads: Vec<FileRange>) -> Vec<io::Result<Bytes>> {
    // A simulation has one thread, and its time stands still until that returns.
    if !reads.iter().any(|(file, _)| matches!(file.0, Kind::Real(_))) {
        return reads.into_iter().map(|(file, range)| file.read(range)).collect();
    }
    hand_over_core(|| futures::executor::block_on(read_many(reads)))
}

#[cfg(test)]
mod tests;
