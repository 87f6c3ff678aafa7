//! Keeps in the manifest how far a shard's history has been hashed and erased, so that a start need not go through all
//! of it again.
//!
//! The hash chain stays true of the files because a rewrite is checked to have exactly its inputs' changes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tideline_model::{CollectionUid, Digest, Error, Result, Snapshot};

use super::State;
use crate::ShardStore;
use crate::folder::{FileListing, Progress};
use crate::segment::Segment;

impl ShardStore {
    /// Like [`View::digest`](crate::View::digest) at `snapshot`. It reads only the rows since the last checkpoint, unless
    /// the files have been copied or are from an earlier release.
    pub fn digest(&self, snapshot: Snapshot) -> Result<Digest> {
        let saved = self.durable().min(snapshot);
        let chain = self.chain_at(saved)?;
        self.note(|progress| progress.hashed = progress.hashed.max(Some((saved, chain))));
        self.uncounted_view(snapshot).digest_after(saved, chain)
    }

    fn chain_at(&self, snapshot: Snapshot) -> Result<Digest> {
        let (after, chain) = self.progress.lock().hashed.filter(|it| it.0 <= snapshot).unwrap_or_default();
        self.uncounted_view(snapshot).digest_after(after, chain)
    }

    /// Extends the chain for a checkpoint of the writes up to `applied`, unless that would take all of the history.
    pub(super) fn hash_through(&self, applied: Snapshot) -> Result<()> {
        if self.progress.lock().hashed.is_some() || self.durable() == Snapshot::default() {
            let hashed = Some((applied, self.chain_at(applied)?));
            self.progress.lock().hashed = hashed;
        }
        Ok(())
    }

    /// Changes the progress. If it has moved, [`Self::save_progress`] is due.
    pub(super) fn note(&self, change: impl FnOnce(&mut Progress)) {
        let mut progress = self.progress.lock();
        let before = *progress;
        change(&mut progress);
        self.has_unsaved_progress.fetch_or(*progress != before, Relaxed);
    }

    /// Writes the manifest if the progress has moved since the last time. A failure only costs the next start time.
    pub(super) fn save_progress(&self) {
        if self.has_unsaved_progress.swap(false, Relaxed)
            && self.durable() > Snapshot::default()
            && let Err(error) = self.commit_listing()
        {
            tracing::warn!(%error, "cannot record how far the history has been hashed and erased");
        }
    }

    /// Writes the manifest of the present state.
    pub(super) fn commit_listing(&self) -> Result<()> {
        let _committing = self.committing.lock();
        self.folder.commit(&self.manifest_of(&self.state(), self.uid()), &[])
    }

    pub(super) fn manifest_of(&self, state: &State, uid: Option<CollectionUid>) -> FileListing {
        let progress = *self.progress.lock();
        let hashed = progress.hashed.filter(|it| it.0 <= state.durable);
        FileListing { progress: Progress { hashed, ..progress }, ..state.listing(uid) }
    }
}

/// Fails unless a rewrite's outputs have the same changes as its inputs, by a sum that doesn't depend on their order.
pub(super) fn require_same_changes<'a>(
    inputs: &[Arc<Segment>],
    outputs: impl Iterator<Item = &'a Arc<Segment>>,
) -> Result<()> {
    match sum_of_changes(inputs.iter())? == sum_of_changes(outputs)? {
        true => Ok(()),
        false => Err(Error::corrupt("a rewritten file lacks some of its inputs' changes")),
    }
}

fn sum_of_changes<'a>(segments: impl Iterator<Item = &'a Arc<Segment>>) -> Result<u128> {
    let mut sum = 0u128;
    for segment in segments {
        let mut reader = segment.row_reader();
        for ordinal in 0..segment.rows.changes() {
            let digest =
                u128::from_le_bytes(*reader.digest(ordinal)?.0.first_chunk().expect("it has 32 bytes"));
            sum = sum.wrapping_add(digest.wrapping_mul(2 * u128::from(reader.number(ordinal)?.0) + 1));
        }
    }
    Ok(sum)
}
