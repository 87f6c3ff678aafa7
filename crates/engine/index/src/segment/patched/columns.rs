//! Builds the columns that searches read for an attribute that has been patched.
//!
//! A *fold* is a complete column with some prefix of the patch log applied. It is as quick to
//! search as a column that was never patched. But making one takes a pass over all of the
//! attribute's values, which is too slow to repeat for each patch in a steady stream. So a snapshot
//! that is close to an existing fold, before or after it, uses that fold and a small *overlay*
//! column with only the documents that differ. None of this reads a file, except for very long
//! lists of keywords.

use std::mem::take;
use std::sync::Arc;

use tideline_model::{Result, Room};

use super::draft::{Draft, PatchedColumns, Source};
use super::fold::Folding;
use crate::segment::Column;

/// The columns that are kept for one attribute, each with the length of the log prefix that it
/// reflects.
#[derive(Default)]
pub(super) struct Cache {
    pub newest_fold: Option<(usize, Arc<Column>)>,
    /// A second fold for searches of an old snapshot, so that they don't evict the one that
    /// searches of the present need.
    old_fold: Option<(usize, Arc<Column>)>,
    last_asked: Option<(usize, PatchedColumns)>,
    /// The fold that is being built in steps.
    folding: Option<Folding>,
    /// Whether a search has used `old_fold` or worked on `folding` since the last [`Self::release_idle`].
    has_used_spare: bool,
}

impl Cache {
    /// The attribute's values after `seen` operations. It starts from the nearest fold, and makes a
    /// new one if that is more than `max_unfolded` operations away.
    pub fn columns(&mut self, source: &Source, seen: usize, max_unfolded: usize) -> Result<PatchedColumns> {
        while !self.approach(source, seen, max_unfolded, None)? {}
        let (length, fold) = self.nearest_fold(seen);
        self.has_used_spare |= self.old_fold.as_ref().is_some_and(|old| old.0 == length);
        if let Some((_, columns)) = self.last_asked.as_ref().filter(|last| last.0 == seen) {
            return Ok(columns.clone());
        }
        let mut draft = Draft::new(seen, fold, source.log.lock().changed_between(length, seen, 0..u32::MAX));
        draft.advance(source, usize::MAX, |_, _| Ok(None))?;
        let columns = draft.into_columns(source)?;
        self.last_asked = Some((seen, columns.clone()));
        Ok(columns)
    }

    /// Does one step towards a fold that is at most `max_unfolded` operations from `seen`, and returns
    /// whether there now is one. All callers work on the same fold, so it is built only once, and
    /// any of them may stop. One that was begun for another prefix is finished first.
    ///
    /// Whoever allocates the fold reserves for that in `room`, unless it has reserved beforehand.
    pub fn approach(
        &mut self,
        source: &Source,
        seen: usize,
        max_unfolded: usize,
        room: Option<&Room>,
    ) -> Result<bool> {
        if !self.is_far(seen, max_unfolded) {
            return Ok(true);
        }
        self.has_used_spare = true;
        let bytes = self.folding.as_ref().map_or(0, Folding::bytes_of_next_step);
        let _allocating = room.map(|room| room.hold_for_cache(bytes)).transpose()?;
        let mut folding = self.folding.take().map_or_else(|| self.begin(source, seen), Ok)?;
        let Some(fold) = folding.step(source)? else {
            self.folding = Some(folding);
            return Ok(false);
        };
        self.keep(folding.seen, Arc::new(fold));
        Ok(!self.is_far(seen, max_unfolded))
    }

    /// Frees the fold for old snapshots, and one that was left half done, if neither was used since the last call.
    pub fn release_idle(&mut self) {
        if !take(&mut self.has_used_spare) && (self.old_fold.take().is_some() | self.folding.take().is_some())
        {
            self.last_asked = None;
        }
    }

    /// Whether every fold is more than `max_unfolded` operations from `seen`.
    pub fn is_far(&self, seen: usize, max_unfolded: usize) -> bool {
        self.nearest(seen).0.abs_diff(seen) > max_unfolded
    }

    pub fn nearest_fold(&self, seen: usize) -> (usize, Option<Arc<Column>>) {
        let (length, fold) = self.nearest(seen);
        (length, fold.cloned())
    }

    fn nearest(&self, seen: usize) -> (usize, Option<&Arc<Column>>) {
        let folds = [&self.newest_fold, &self.old_fold].into_iter().flatten();
        let folds = folds.map(|(length, fold)| (*length, Some(fold))).chain([(0, None)]);
        folds.min_by_key(|(length, _)| length.abs_diff(seen)).expect("one is always there")
    }

    fn begin(&self, source: &Source, seen: usize) -> Result<Folding> {
        let (length, fold) = self.nearest_fold(seen);
        let changed = source.log.lock().changed_between(length, seen, 0..u32::MAX);
        Folding::new(source, seen, fold, changed)
    }

    /// The size of the columns that are kept.
    pub fn heap_bytes(&self) -> usize {
        let folds = [&self.newest_fold, &self.old_fold].into_iter().flatten().map(|(_, fold)| fold);
        let columns = folds.chain(self.last_asked.iter().map(|(_, last)| &last.overlay));
        columns.map(|it| it.heap_bytes()).chain(self.folding.iter().map(Folding::heap_bytes)).sum()
    }

    fn keep(&mut self, seen: usize, fold: Arc<Column>) {
        let is_newest = self.newest_fold.as_ref().is_none_or(|newest| newest.0 < seen);
        let slot = if is_newest { &mut self.newest_fold } else { &mut self.old_fold };
        *slot = Some((seen, fold.clone()));
        let (overlaid, overlay) = Default::default();
        self.last_asked = Some((seen, PatchedColumns { fold: Some(fold), overlaid, overlay }));
    }
}
