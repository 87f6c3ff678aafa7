//! Settles the segments' logs of patches and saves them, so that a start replays only the latest patches.
//!
//! The files are derived from the patches' rows, and are used only when the shard opens. If one is missing or damaged
//! then, its segment's patches are replayed instead. A copy of the shard goes without them. A file describes the
//! documents of one segment, and leaves the manifest and the disk with it, so an erasure reaches it too.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tideline_model::{Digest, Result, Snapshot};

use super::State;
use crate::folder::{Folder, SavedLog, SavedLogs};
use crate::segment::patched::PatchLog;
use crate::segment::{Segment, check_open};
use crate::{Settings, ShardStore};

/// Logs are settled once they have more than one unsettled operation for this many settled ones. An unsettled one
/// takes several times the memory, and a start takes far longer over it.
const SETTLED_PER_UNSETTLED: usize = 16;

/// For each of [`Settings::recent_patches`], a log's unsettled operations may take this much more than its settled ones.
const BYTES_PER_RECENT_PATCH: usize = 1 << 10;

/// Whether one log is worth settling.
pub(super) fn is_due(log: &PatchLog, settings: &Settings) -> bool {
    are_many(log.counts(), settings) || is_heavy(log, settings)
}

/// A few operations can be so large that those which have been replaced should not stay in memory.
fn is_heavy(log: &PatchLog, settings: &Settings) -> bool {
    let (settled_bytes, unsettled_bytes) = log.bytes();
    unsettled_bytes > settled_bytes + BYTES_PER_RECENT_PATCH * settings.recent_patches
}

/// Whether so many unsettled operations are worth settling, beside so many settled ones.
fn are_many((settled, unsettled): (usize, usize), settings: &Settings) -> bool {
    unsettled > settings.recent_patches + settled / SETTLED_PER_UNSETTLED
}

/// Gives a segment that is being opened its saved log. Returns the write after which its patches must be replayed.
pub(super) fn load(folder: &Folder, logs: &SavedLogs, segment: &Segment, durable: Snapshot) -> Snapshot {
    let own = segment.file.as_ref().map(|file| file.listed.digest);
    let Some(&saved) = logs.files.iter().find(|it| Some(it.segment) == own) else {
        return logs.complete_through;
    };
    let path = folder.path_of(&saved.name());
    let bytes = folder.disk.read(&path).ok().flatten().filter(|bytes| Digest::of(bytes) == saved.digest);
    let log = bytes.and_then(|bytes| PatchLog::from_bytes(&bytes, segment.rows.documents()));
    let Some(log) = log.filter(|log| log.floor <= durable) else {
        tracing::warn!(path, "a saved log of patches is missing or damaged, so the patches are replayed");
        return Snapshot::default();
    };
    let through = log.floor.max(logs.complete_through);
    _ = log.file.set(saved);
    segment.set_patch_log(Arc::new(log));
    through
}

impl State {
    /// The segments' logs must have all patches up to `durable`.
    pub(super) fn saved_logs(&self) -> SavedLogs {
        let mut saved = SavedLogs { complete_through: self.durable, files: Vec::new() };
        for segment in self.segments.iter().filter(|it| it.file.is_some()) {
            let log = segment.patch_log();
            let first =
                if log.lacks_file() { Some(segment.rows.first_number) } else { log.first_unsettled() };
            let before = first.map(|first| Snapshot(first.0 - 1));
            saved.complete_through = before.into_iter().fold(saved.complete_through, Snapshot::min);
            saved.files.extend(log.file.get());
        }
        saved
    }
}

impl ShardStore {
    /// Lets the shard do what [`Settings::packs_patches`] says from now on.
    pub fn allow_packed_patches(&self) {
        self.packs_patches.store(true, Relaxed);
    }

    /// Settles and saves the logs of all files, if a start would otherwise replay many patches. Returns whether any
    /// was saved. A file that is being merged is left to the merge, which is copying its log.
    pub(super) fn settle_patch_logs(&self) -> Result<bool> {
        let State { segments, .. } = self.state();
        let files = || segments.iter().filter(|it| it.file.is_some());
        let counts = files().map(|it| it.patch_log().counts());
        let (settled, unsettled) = counts.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        // A start reads all patches since the oldest unsettled one, even those that a merge has settled.
        let to_replay = self.patches_to_replay.load(Relaxed);
        let are_all_due = are_many((settled, unsettled.max(to_replay)), &self.settings);
        let mut has_saved = false;
        for segment in files() {
            let log = segment.patch_log();
            let has_unsettled = log.first_unsettled().is_some_and(|first| first <= self.durable());
            if (are_all_due || is_heavy(&log, &self.settings)) && has_unsettled
                || log.lacks_file() && self.packs_patches.load(Relaxed)
            {
                has_saved |= self.settle_file(segment)?;
            }
        }
        if are_all_due {
            _ = self
                .patches_to_replay
                .fetch_update(Relaxed, Relaxed, |it| Some(it.saturating_sub(to_replay)));
        }
        if has_saved {
            self.commit_listing()?;
        }
        Ok(has_saved)
    }

    /// Reads the saved logs back, and writes those again that are damaged.
    pub(super) fn mend_saved_logs(&self) -> Result<()> {
        for segment in &*self.state().segments {
            let Some(saved) = segment.patch_log().file.get().copied() else { continue };
            let path = self.folder.path_of(&saved.name());
            let bytes = self.folder.disk.read_uncached(&path, 0, saved.length as usize + 1);
            if !bytes.is_ok_and(|bytes| Digest::of(&bytes) == saved.digest) {
                let _writing = self.writing.read();
                check_open(&self.closed)?;
                if self.settle_file(segment)?
                    && let Err(error) = self.commit_listing()
                {
                    tracing::warn!(path, %error, "cannot replace a damaged log of patches");
                }
            }
        }
        Ok(())
    }

    /// Returns whether the log was saved too.
    fn settle_file(&self, segment: &Arc<Segment>) -> Result<bool> {
        let mut claim = self.claim_file(segment);
        if claim.is_empty() {
            return Ok(false);
        }
        let (log, through) = (segment.patch_log(), self.durable());
        segment.fold_patches(self.applied())?;
        let settled = log.settled(segment, through);
        let draft = self.draft_log(segment, &settled, &mut claim.drafts);
        let _committing = self.committing.lock();
        let is_saved = draft.is_some_and(|draft| self.name_log(&settled, &draft));
        let _changing = self.changing.lock();
        log.resume_in(&settled, through);
        segment.set_patch_log(Arc::new(settled));
        // The state's cached views would keep the old log alive.
        let mut state = self.state.lock();
        *state = State::new(state.applied, state.durable, state.segments.clone());
        Ok(is_saved)
    }

    /// Writes the settled part of a file's log as one of the `drafts`. A failure only costs the next start time.
    pub(super) fn draft_log(
        &self,
        segment: &Segment,
        log: &PatchLog,
        drafts: &mut Vec<String>,
    ) -> Option<(String, SavedLog)> {
        let file = segment.file.as_ref().filter(|_| log.lacks_file() && self.packs_patches.load(Relaxed))?;
        let (path, bytes) = (self.folder.reserve_draft(), log.settled_bytes());
        drafts.push(path.clone());
        let written =
            self.folder.disk.create(&path).and_then(|mut it| it.append(&bytes).and_then(|()| it.sync()));
        if let Err(error) = written {
            tracing::warn!(path, %error, "cannot save a log of patches");
            self.folder.discard(&path);
            return None;
        }
        let saved =
            SavedLog { segment: file.listed.digest, digest: Digest::of(&bytes), length: bytes.len() as u64 };
        Some((path, saved))
    }

    /// Makes the draft the log's file, and returns whether it could. The caller must hold the `committing` lock until
    /// the log is in the shard's state, or a commit would remove the file.
    pub(super) fn name_log(&self, log: &PatchLog, (draft, saved): &(String, SavedLog)) -> bool {
        let renamed = self.folder.disk.rename(draft, &self.folder.path_of(&saved.name()));
        if let Err(error) = &renamed {
            tracing::warn!(draft, %error, "cannot save a log of patches");
            self.folder.discard(draft);
        }
        renamed.is_ok() && log.file.set(*saved).is_ok()
    }
}
