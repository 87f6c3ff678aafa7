//! The scrub, which reads files back a little at a time, to find damage before a search does.

use tideline_model::{Digest, Error, Result};
use tideline_runtime::Disk;

use crate::ShardStore;
use crate::folder::{SEGMENT, SegmentFile, unreadable};
use crate::segment::check_open;

pub(crate) const READ_BYTES: u64 = 1 << 20;

/// A check of one file against its digest, which can be done in several steps.
pub(crate) struct FileCheck {
    file: SegmentFile,
    hasher: Box<blake3::Hasher>,
}

impl FileCheck {
    pub fn new(file: SegmentFile) -> Self {
        Self { file, hasher: Box::default() }
    }

    pub fn finish(mut self, disk: &dyn Disk, path: &str) -> Result<()> {
        self.advance(disk, path, &mut { u64::MAX }).map(drop)
    }

    /// Reads on up to `offset`. The file must already be at least that long.
    pub fn read_to(&mut self, disk: &dyn Disk, path: &str, offset: u64) -> Result<()> {
        self.advance(disk, path, &mut (offset - self.bytes_read())).map(drop)
    }

    pub fn bytes_read(&self) -> u64 {
        self.hasher.count()
    }

    /// Reads until `budget` is used up or the file ends. Returns true once the whole file is known
    /// to be intact.
    fn advance(&mut self, disk: &dyn Disk, path: &str, budget: &mut u64) -> Result<bool> {
        while *budget > 0 {
            let wanted = READ_BYTES.min(*budget) as usize;
            let bytes = disk.read_uncached(path, self.hasher.count(), wanted).map_err(unreadable(path))?;
            self.hasher.update(&bytes);
            *budget -= bytes.len() as u64;
            if bytes.len() < wanted {
                let is_whole = Digest(self.hasher.finalize().into()) == self.file.digest;
                return if is_whole { Ok(true) } else { Err(Error::corrupt("digest mismatch").within(path)) };
            }
        }
        Ok(false)
    }
}

/// How far the current pass over all files has come. A pass takes the files in the order of their
/// digests, so merges can't make it lose its place.
#[derive(Default)]
pub(crate) struct ScrubProgress {
    done_through: Option<Digest>,
    current: Option<FileCheck>,
}

impl ShardStore {
    /// Checks up to `max_bytes` more of the shard's files. Returns true if that completed a pass
    /// over all of them, in which case the next call starts a new pass.
    pub fn scrub(&self, max_bytes: u64) -> Result<bool> {
        let outcome = self.scrub_on(max_bytes);
        // Once the shard is closed, an import may change its folder, and that must not be reported
        // as damage.
        check_open(&self.closed).and(outcome)
    }

    fn scrub_on(&self, max_bytes: u64) -> Result<bool> {
        let mut pass = self.scrubbing.lock();
        let mut budget = max_bytes;
        while let Some(file) = self.file_after(pass.done_through) {
            let resumed = pass.current.take().filter(|check| self.is_listed(check.file));
            let mut check = resumed.unwrap_or_else(|| FileCheck::new(file));
            let path = self.folder.path_of(&check.file.name(SEGMENT));
            match check.advance(&*self.folder.disk, &path, &mut budget) {
                Ok(false) => {
                    pass.current = Some(check);
                    return Ok(false);
                }
                Err(error) if self.is_listed(check.file) => return Err(error),
                // A failure in a file that is no longer listed is not damage: a merge removed the
                // file while it was being read.
                Ok(true) | Err(_) => pass.done_through = Some(check.file.digest),
            }
        }
        *pass = ScrubProgress::default();
        self.release_idle_history();
        let _committing = self.committing.lock();
        match self.folder.listing()?.durable < self.durable() {
            true => Err(Error::corrupt("the manifest is missing or out of date")),
            false => Ok(true),
        }
    }

    fn file_after(&self, done_through: Option<Digest>) -> Option<SegmentFile> {
        let files = self.state().listing().files.into_iter();
        files.filter(|file| Some(file.digest) > done_through).min_by_key(|file| file.digest)
    }

    fn is_listed(&self, file: SegmentFile) -> bool {
        let _committing = self.committing.lock();
        self.state().listing().files.contains(&file)
    }
}
