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

use parking_lot::Mutex;
use tideline_model::{Operation, Result, Room, Value};
use tideline_postings::DocSet;

use super::decisions::Decisions;
use super::fold::Folding;
use super::log::Log;
use crate::segment::{Column, Segment};

/// The effort of one step of a fold, in the units of [`Pacer::spend`](tideline_postings::Pacer::spend).
pub(super) const STEP_EFFORT: usize = 200_000;
const DOCUMENT_EFFORT: usize = 100;
const VALUE_EFFORT: usize = 20;
/// The memory of a draft for each value that an operation names.
const NAMED_BYTES: usize = 12;

/// An attribute's values after some prefix of its patch log.
#[derive(Clone)]
pub(crate) struct PatchedColumns {
    /// The base column. `None` stands for the segment's own column, which has the values as they
    /// were upserted.
    pub fold: Option<Arc<Column>>,
    /// The documents whose values must be read from `overlay` instead of the fold.
    pub overlaid: DocSet,
    pub overlay: Arc<Column>,
}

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

/// The [`PatchedColumns`] after `seen` operations, while their overlay is being worked out.
pub(super) struct Draft {
    seen: usize,
    fold: Option<Arc<Column>>,
    overlaid: DocSet,
    /// The members of `overlaid` whose operations have yet to be replayed.
    left: std::vec::IntoIter<u32>,
    /// Where the next of them is among the log's settled entries, or earlier.
    from: usize,
    decisions: Decisions,
    /// How many values the replayed operations have named.
    pub named: usize,
    /// The documents whose lists were only amended. They keep their upserted keywords, except
    /// where a decision says otherwise.
    amended: Vec<u32>,
}

/// What the patched column of one attribute is built from.
pub(super) struct Source<'a> {
    pub segment: &'a Segment,
    pub name: &'a str,
    pub log: &'a Mutex<Log>,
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

impl Draft {
    /// `overlaid` are the documents whose values may differ from those in `fold`.
    pub fn new(seen: usize, fold: Option<Arc<Column>>, overlaid: DocSet) -> Self {
        let left = Vec::from_iter(overlaid.iter()).into_iter();
        let (decisions, amended) = Default::default();
        Self { seen, fold, overlaid, left, from: 0, decisions, named: 0, amended }
    }

    pub fn is_complete(&self) -> bool {
        self.left.len() == 0
    }

    /// About how much memory it takes, with the overlay that it will become.
    pub fn heap_bytes(&self) -> usize {
        size_of::<u32>() * self.left.len() + NAMED_BYTES * self.named
    }

    /// The length of the keys that the replayed operations have named.
    pub fn key_bytes(&self) -> usize {
        self.decisions.key_bytes
    }

    /// The first document that has yet to be replayed, or the highest number if there is none.
    pub fn next_document(&self) -> u32 {
        self.left.as_slice().first().copied().unwrap_or(u32::MAX)
    }

    pub fn into_columns(mut self, source: &Source) -> Result<PatchedColumns> {
        let overlay = Arc::new(self.take_overlay(&source.segment.column(source.name)?.unwrap_or_default()));
        Ok(PatchedColumns { fold: self.fold, overlaid: self.overlaid, overlay })
    }

    /// The values of the documents that have been replayed since the last call.
    pub fn take_overlay(&mut self, upserted: &Column) -> Column {
        let (decisions, amended, nothing) =
            (take(&mut self.decisions), take(&mut self.amended), Column::default());
        self.named = 0;
        decisions.applied_to(if amended.is_empty() { &nothing } else { upserted }, &amended)
    }

    /// Replays the operations of more documents, until that has taken `most_effort` or none is left. If the log's
    /// are wrong for a document, `read` must add the right ones, keep them alive, and return the effort that it took.
    pub fn advance(
        &mut self,
        source: &Source,
        most_effort: usize,
        mut read: impl FnMut(u32, &mut Vec<Arc<Operation>>) -> Result<Option<usize>>,
    ) -> Result<()> {
        let (mut effort, mut operations) = (0, Vec::new());
        while effort < most_effort
            && let Some(ordinal) = self.left.next()
        {
            operations.clear();
            match read(ordinal, &mut operations)? {
                Some(reading) => effort += reading,
                None => source.log.lock().operations_on(ordinal, self.seen, &mut self.from, &mut operations),
            }
            let mut stored = None;
            if operations.first().is_none_or(|first| !first.is_absolute()) {
                self.amended.push(ordinal);
                if source.may_fill_up(ordinal, &operations)? {
                    stored = source.segment.document(ordinal)?.attributes.remove(source.name);
                    effort += source.segment.record_bytes(ordinal)?;
                }
            }
            let list = if let Some(Value::Keywords(list)) = &stored { &list[..] } else { &[] };
            self.decisions.replay(ordinal, list, &operations);
            let named: usize = operations.iter().map(|operation| 1 + operation.values()).sum();
            effort += DOCUMENT_EFFORT + VALUE_EFFORT * (named + list.len());
            self.named += named;
        }
        Ok(())
    }
}

impl Source<'_> {
    /// Whether amending this document's list could reach the limit on its length. Only then do the
    /// list's length and duplicates matter, which a column doesn't record, so only then must the
    /// stored list be read. Each keyword takes at least a byte, so the record's size bounds the
    /// list's length.
    fn may_fill_up(&self, ordinal: u32, operations: &[Arc<Operation>]) -> Result<bool> {
        let named: usize = operations.iter().map(|operation| operation.values()).sum();
        Ok(self.segment.record_bytes(ordinal)? + named > Value::MAX_KEYWORDS)
    }
}
