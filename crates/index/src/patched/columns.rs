//! The columns that searches read for a patched attribute.
//!
//! A *fold* is a whole column as of some prefix of the log, and is as quick to search as one that was
//! never patched. Making one takes a pass over all of the attribute's values, which is too much for
//! each patch of a steady stream. So a snapshot near a fold, before it or after it, gets that fold and
//! a small *overlay* with the documents that differ. No file is read, except for very long lists.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tideline_model::{Operation, Result, Value};
use tideline_postings::DocSet;

use super::log::Log;
use crate::segment::{Column, Segment, keys_of};

/// An attribute's values at one prefix of its log.
#[derive(Clone)]
pub(crate) struct Columns {
    /// `None` stands for the segment's own column, which has the values as they were upserted.
    pub fold: Option<Arc<Column>>,
    /// The documents whose values are in `overlay`, and not in the fold.
    pub overlaid: DocSet,
    pub overlay: Arc<Column>,
}

/// Each of these comes with the length of the prefix that it is for.
#[derive(Default)]
pub(super) struct Cache {
    newest_fold: Option<(usize, Arc<Column>)>,
    /// For searches of an old snapshot, which must not take the newest fold from those of the present.
    old_fold: Option<(usize, Arc<Column>)>,
    last_asked: Option<(usize, Columns)>,
}

pub(super) struct Source<'a> {
    pub segment: &'a Segment,
    pub name: &'a str,
    pub log: &'a Mutex<Log>,
}

impl Cache {
    pub fn columns(&mut self, source: &Source, seen: usize, max_unfolded: usize) -> Result<Columns> {
        let folds = [&self.newest_fold, &self.old_fold].into_iter().flatten();
        let folds = folds.map(|(length, fold)| (*length, Some(fold.clone()))).chain([(0, None)]);
        let (length, fold) =
            folds.min_by_key(|(length, _)| length.abs_diff(seen)).expect("one is always there");
        let must_fold = length.abs_diff(seen) > max_unfolded;
        if let Some((_, columns)) = self.last_asked.as_ref().filter(|last| last.0 == seen && !must_fold) {
            return Ok(columns.clone());
        }
        let overlaid = source.log.lock().changed_between(length, seen);
        let mut columns = Columns { fold, overlay: Arc::new(source.column_of(&overlaid, seen)?), overlaid };
        if must_fold {
            columns = self.fold(source, seen, &columns);
        }
        self.last_asked = Some((seen, columns.clone()));
        Ok(columns)
    }

    fn fold(&mut self, source: &Source, seen: usize, columns: &Columns) -> Columns {
        let fold = match columns.fold.as_deref().or(source.upserted()) {
            Some(below) => Arc::new(below.overlaid(&columns.overlaid, &columns.overlay)),
            None => columns.overlay.clone(),
        };
        let is_newest = self.newest_fold.as_ref().is_none_or(|newest| newest.0 < seen);
        let slot = if is_newest { &mut self.newest_fold } else { &mut self.old_fold };
        *slot = Some((seen, fold.clone()));
        Columns { fold: Some(fold), overlaid: DocSet::default(), overlay: Arc::default() }
    }
}

impl Source<'_> {
    fn upserted(&self) -> Option<&Column> {
        self.segment.rows.columns.get(self.name)
    }

    /// The values of `documents` after the first `seen` operations.
    fn column_of(&self, documents: &DocSet, seen: usize) -> Result<Column> {
        let mut holders = BTreeMap::<Vec<u8>, Vec<u32>>::new();
        let mut upserted_keywords = None;
        for ordinal in documents.iter() {
            let operations = self.log.lock().operations_on(ordinal, seen);
            let keys = match operations.first() {
                Some(first) if first.is_absolute() => keys_after(None, &operations),
                Some(_) if self.may_fill_up(ordinal, &operations) => {
                    keys_after(self.segment.document(ordinal)?.attributes.remove(self.name), &operations)
                }
                _ => {
                    let upserted = upserted_keywords.get_or_insert_with(|| self.upserted_places(documents));
                    self.keys_after_amending(places_of(upserted, ordinal), &operations)
                }
            };
            for key in keys {
                let holders = holders.entry(key).or_default();
                // A list may hold a keyword twice.
                if holders.last() != Some(&ordinal) {
                    holders.push(ordinal);
                }
            }
        }
        Ok(Column::from_lists(holders.iter().map(|(key, holders)| (&key[..], &holders[..]))))
    }

    /// A column knows neither the order of a list nor its duplicates. Which keywords an amended list
    /// holds depends on those only if it becomes full, and each keyword takes a byte of the record at least.
    fn may_fill_up(&self, ordinal: u32, operations: &[Arc<Operation>]) -> bool {
        let added: usize = operations.iter().map(|operation| operation.values()).sum();
        self.segment.rows.records.bytes(ordinal) + added > Value::MAX_KEYWORDS
    }

    /// Each of `documents` with the place of each value that it was upserted with, in ascending order.
    fn upserted_places(&self, documents: &DocSet) -> Vec<(u32, usize)> {
        let Some(column) = self.upserted() else { return Vec::new() };
        let mut pairs = Vec::new();
        for place in column.places() {
            let holders =
                column.holders(place..place + 1).iter().filter(|&&holder| documents.contains(holder));
            pairs.extend(holders.map(|&holder| (holder, place)));
        }
        pairs.sort_unstable();
        pairs
    }

    /// `upserted` is one document's part of [`Self::upserted_places`]. With no operations its values
    /// stay, whatever their type: a snapshot before a fold may not yet see any patch of the document.
    fn keys_after_amending(&self, upserted: &[(u32, usize)], operations: &[Arc<Operation>]) -> Vec<Vec<u8>> {
        let keys = upserted.iter().filter_map(|&(_, place)| Some(self.upserted()?.key(place)));
        if operations.is_empty() {
            return keys.map(<[u8]>::to_vec).collect();
        }
        let keywords = keys.filter_map(Value::keyword_of_key).map(str::to_owned).collect();
        keys_after(Some(Value::Keywords(keywords)), operations)
    }
}

fn places_of(pairs: &[(u32, usize)], ordinal: u32) -> &[(u32, usize)] {
    let rest = &pairs[pairs.partition_point(|pair| pair.0 < ordinal)..];
    &rest[..rest.partition_point(|pair| pair.0 == ordinal)]
}

fn keys_after(value: Option<Value>, operations: &[Arc<Operation>]) -> Vec<Vec<u8>> {
    let value = Operation::apply_all(value, operations.iter().map(Arc::as_ref));
    value.as_ref().map(keys_of).unwrap_or_default()
}
