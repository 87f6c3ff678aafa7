//! Builds the columns that searches read for an attribute that has been patched.
//!
//! A *fold* is a complete column with some prefix of the patch log applied. It is as quick to
//! search as a column that was never patched. But making one takes a pass over all of the
//! attribute's values, which is too slow to repeat for each patch in a steady stream. So a snapshot
//! that is close to an existing fold, before or after it, uses that fold and a small *overlay*
//! column with only the documents that differ. None of this reads a file, except for very long
//! lists of keywords.

use std::sync::Arc;

use parking_lot::Mutex;
use tideline_model::{Operation, Result, Value};
use tideline_postings::DocSet;

use super::decisions::Decisions;
use super::log::Log;
use crate::segment::{Column, Segment};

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
    newest_fold: Option<(usize, Arc<Column>)>,
    /// A second fold for searches of an old snapshot, so that they don't evict the one that
    /// searches of the present need.
    old_fold: Option<(usize, Arc<Column>)>,
    last_asked: Option<(usize, PatchedColumns)>,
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
        let folds = [&self.newest_fold, &self.old_fold].into_iter().flatten();
        let folds = folds.map(|(length, fold)| (*length, Some(fold.clone()))).chain([(0, None)]);
        let (length, fold) =
            folds.min_by_key(|(length, _)| length.abs_diff(seen)).expect("one is always there");
        let must_fold = length.abs_diff(seen) > max_unfolded;
        if let Some((_, columns)) = self.last_asked.as_ref().filter(|last| last.0 == seen && !must_fold) {
            return Ok(columns.clone());
        }
        let overlaid = source.log.lock().changed_between(length, seen);
        let mut columns =
            PatchedColumns { fold, overlay: Arc::new(source.column_of(&overlaid, seen)?), overlaid };
        if must_fold {
            columns = self.fold(source, seen, &columns);
        }
        self.last_asked = Some((seen, columns.clone()));
        Ok(columns)
    }

    /// The size of the keys in the columns that are kept. The log counts their holders.
    pub fn key_bytes(&self) -> usize {
        let folds = [&self.newest_fold, &self.old_fold].into_iter().flatten().map(|(_, fold)| fold);
        folds.chain(self.last_asked.iter().map(|(_, last)| &last.overlay)).map(|it| it.key_bytes()).sum()
    }

    fn fold(&mut self, source: &Source, seen: usize, columns: &PatchedColumns) -> PatchedColumns {
        let fold = match columns.fold.as_deref().or(source.upserted()) {
            Some(below) => Arc::new(below.overlaid(&columns.overlaid, &columns.overlay)),
            None => columns.overlay.clone(),
        };
        let is_newest = self.newest_fold.as_ref().is_none_or(|newest| newest.0 < seen);
        let slot = if is_newest { &mut self.newest_fold } else { &mut self.old_fold };
        *slot = Some((seen, fold.clone()));
        PatchedColumns { fold: Some(fold), overlaid: DocSet::default(), overlay: Arc::default() }
    }
}

impl Source<'_> {
    fn upserted(&self) -> Option<&Column> {
        self.segment.rows.columns.get(self.name)
    }

    /// A column with the values that `documents` have after the first `seen` operations.
    fn column_of(&self, documents: &DocSet, seen: usize) -> Result<Column> {
        let mut decisions = Decisions::default();
        // The documents whose lists were only amended. They keep their upserted keywords, except
        // where a decision says otherwise.
        let mut amended = Vec::new();
        for ordinal in documents.iter() {
            let operations = self.log.lock().operations_on(ordinal, seen);
            let mut stored = None;
            if operations.first().is_none_or(|first| !first.is_absolute()) {
                amended.push(ordinal);
                if self.may_fill_up(ordinal, &operations) {
                    stored = self.segment.document(ordinal)?.attributes.remove(self.name);
                }
            }
            let list = if let Some(Value::Keywords(list)) = &stored { &list[..] } else { &[] };
            decisions.replay(ordinal, list, &operations);
        }
        let upserted = self.upserted().filter(|_| !amended.is_empty());
        Ok(decisions.applied_to(upserted.unwrap_or(&Column::default()), &amended))
    }

    /// Whether amending this document's list could reach the limit on its length. Only then do the
    /// list's length and duplicates matter, which a column doesn't record, so only then must the
    /// stored list be read. Each keyword takes at least a byte, so the record's size bounds the
    /// list's length.
    fn may_fill_up(&self, ordinal: u32, operations: &[Arc<Operation>]) -> bool {
        let named: usize = operations.iter().map(|operation| operation.values()).sum();
        self.segment.rows.records.bytes(ordinal) + named > Value::MAX_KEYWORDS
    }
}
