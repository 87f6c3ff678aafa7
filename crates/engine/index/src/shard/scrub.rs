//! The scrub, which reads files back a little at a time, to find damage before a search does.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tideline_model::{Digest, Error, Result};
use tideline_runtime::Disk;

use crate::ShardStore;
use crate::file_check::FileCheck;
use crate::folder::{Folder, SEGMENT, SegmentFile};
use crate::segment::check_open;

/// How far the current pass over all files has come. A pass takes the files in the order of their
/// digests, so merges can't make it lose its place.
#[derive(Default)]
pub(crate) struct ScrubProgress {
    done_through: Option<Digest>,
    current: Option<FileCheck>,
}

impl ShardStore {
    /// Checks every byte of the checkpoint in `folder`.
    pub fn check_files(disk: Arc<dyn Disk>, folder: &str) -> Result<()> {
        let folder = Folder::new(disk, folder);
        let check = |file: SegmentFile| {
            FileCheck::new(file).finish(&*folder.disk, &folder.path_of(&file.name(SEGMENT)))
        };
        folder.listing()?.files.into_iter().try_for_each(check)
    }

    /// Notes that the shard was opened without [`Self::check_files`].
    pub fn postpone_check(&self) {
        self.awaits_scrub.store(true, Relaxed);
    }

    /// It is false from [`Self::postpone_check`] until the scrub has completed a pass.
    pub fn is_verified(&self) -> bool {
        !self.awaits_scrub.load(Relaxed)
    }

    /// Checks up to `max_bytes` more of the shard's files. Returns true if that completed a pass
    /// over all of them, in which case the next call starts a new pass.
    pub fn scrub(&self, max_bytes: u64) -> Result<bool> {
        let outcome = self.scrub_on(max_bytes);
        // Once the shard is closed, an import may change its folder, and that must not be reported
        // as damage.
        check_open(&self.closed)
            .and(outcome)
            .inspect(|is_complete| _ = self.awaits_scrub.fetch_and(!is_complete, Relaxed))
    }

    fn scrub_on(&self, max_bytes: u64) -> Result<bool> {
        let mut pass = self.scrubbing.lock();
        let mut budget = max_bytes;
        while let Some(file) = self.file_after(pass.done_through) {
            let resumed = pass.current.take().filter(|check| self.is_listed(check.file));
            // Readiness waits for the first pass, which reads all the history that the shard has ever had.
            let begin = if self.is_verified() { FileCheck::new } else { FileCheck::quick };
            let mut check = resumed.unwrap_or_else(|| begin(file));
            check.warms_cache = !self.is_verified() && self.is_of_the_present(check.file);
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
        self.mend_saved_logs()?;
        let _committing = self.committing.lock();
        match self.folder.listing()?.durable < self.durable() {
            true => Err(Error::corrupt("the manifest is missing or out of date")),
            false => Ok(true),
        }
    }

    fn file_after(&self, done_through: Option<Digest>) -> Option<SegmentFile> {
        let files = self.state().listing(None).files.into_iter();
        files.filter(|file| Some(file.digest) > done_through).min_by_key(|file| file.digest)
    }

    /// Files of history would only push out of the cache what searches need.
    fn is_of_the_present(&self, file: SegmentFile) -> bool {
        let segments = self.state().segments;
        segments.iter().any(|it| !it.removals.is_history() && it.files().any(|own| own.listed == file))
    }

    fn is_listed(&self, file: SegmentFile) -> bool {
        let _committing = self.committing.lock();
        self.state().listing(None).files.contains(&file)
    }
}
