//! Builds the columns that searches read for an attribute that has been patched.
//!
//! A *fold* is a complete column with some prefix of the patch log applied. It is as quick to
//! search as a column that was never patched. But making one takes a pass over all of the
//! attribute's values, which is too slow to repeat for each patch in a steady stream. So a snapshot
//! that is close to an existing fold, before or after it, uses that fold and a small *overlay*
//! column with only the documents that differ. None of this reads a file, except for very long
//! lists of keywords.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::{Either, Itertools};
use parking_lot::Mutex;
use tideline_model::{Operation, Result, Value};
use tideline_postings::DocSet;

use super::log::Log;
use crate::segment::{Column, Segment, keys_of};

/// A binary search for one document among a key's holders costs about as much as reading this many
/// holders in sequence.
const HOLDERS_PER_PROBE: usize = 16;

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
            let start = match operations.first() {
                Some(first) if first.is_absolute() => None,
                Some(_) if self.may_fill_up(ordinal, &operations) => {
                    self.segment.document(ordinal)?.attributes.remove(self.name)
                }
                _ => {
                    amended.push(ordinal);
                    operations.iter().for_each(|operation| decisions.amend(ordinal, operation));
                    continue;
                }
            };
            let value = Operation::apply_all(start, operations.iter().map(Arc::as_ref));
            value.iter().flat_map(keys_of).for_each(|key| decisions.decide(key, ordinal, true));
        }
        let upserted = self.upserted().filter(|_| !amended.is_empty());
        Ok(decisions.applied_to(upserted.unwrap_or(&Column::default()), &amended))
    }

    /// Whether amending this document's list could reach the limit on its length. Only then do the
    /// list's order and duplicates matter, which a column doesn't record, so only then must the
    /// stored list be read. Each keyword takes at least a byte, so the record's size bounds the
    /// list's length.
    fn may_fill_up(&self, ordinal: u32, operations: &[Arc<Operation>]) -> bool {
        let named: usize = operations.iter().map(|operation| operation.values()).sum();
        self.segment.rows.records.bytes(ordinal) + named > Value::MAX_KEYWORDS
    }
}

/// For each key, the documents that patches have added it to (`true`) or removed it from (`false`),
/// in ascending order.
#[derive(Default)]
struct Decisions(BTreeMap<Vec<u8>, Vec<(u32, bool)>>);

impl Decisions {
    /// Records a decision. Documents must come in ascending order, and a later decision about the
    /// same key and document replaces the earlier one.
    fn decide(&mut self, key: Vec<u8>, ordinal: u32, holds: bool) {
        let decided = self.0.entry(key).or_default();
        decided.pop_if(|last| last.0 == ordinal);
        decided.push((ordinal, holds));
    }

    /// Records an amendment of a list that can't fill up. Such a list holds a keyword if the last
    /// operation that named the keyword added it.
    fn amend(&mut self, ordinal: u32, operation: &Operation) {
        if let Operation::Amend { remove, add } = operation {
            remove.iter().for_each(|word| self.decide(Value::key_of_keyword(word), ordinal, false));
            add.iter().for_each(|word| self.decide(Value::key_of_keyword(word), ordinal, true));
        }
    }

    /// Builds a column from the values that the documents in `kept` have in `upserted`, with the
    /// decisions applied. `kept` must be in ascending order.
    fn applied_to(&self, upserted: &Column, kept: &[u32]) -> Column {
        let kept_set: DocSet = kept.iter().copied().collect();
        let mut column = Column::default();
        for either in upserted.lists().merge_join_by(&self.0, |old, new| old.0.cmp(new.0)) {
            let (old, new) = either.left_and_right();
            let key = old.map(|old| old.0).or(new.map(|new| &new.0[..])).expect("one of the two has the key");
            let all = old.map_or(&[][..], |old| old.1);
            let held = match all.len() > HOLDERS_PER_PROBE * kept.len() {
                true => Either::Left(kept.iter().filter(|ordinal| all.binary_search(ordinal).is_ok())),
                false => Either::Right(all.iter().filter(|&&holder| kept_set.contains(holder))),
            };
            let decided = new.map_or(&[][..], |new| new.1);
            let both = held.merge_join_by(decided, |held, decided| (*held).cmp(&decided.0));
            let holders = both.filter_map(|either| match either.left_and_right() {
                (_, Some(&(ordinal, holds))) => holds.then_some(ordinal),
                (held, None) => held.copied(),
            });
            column.push(key, holders);
        }
        column
    }
}
