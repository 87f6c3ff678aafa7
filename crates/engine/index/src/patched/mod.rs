//! What patches have made of the attributes of a segment's documents.
//!
//! A patch is stored as a change of its own, in a later segment, so the document's file is never
//! written again for it. Beside the document's segment, in memory only, each patched attribute has a
//! log of the operations on it, in the order of their numbers. It is filled as the log of removals is:
//! when a write is applied, when the shard opens, and when a merge moves the documents. A snapshot sees
//! a prefix of the log. `columns` turns such a prefix into what searches read.

mod columns;
mod log;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tideline_model::{Edit, Operation, Result, Snapshot, Value};
use tideline_postings::DROPPED;

use columns::Cache;
pub(crate) use columns::PatchedColumns;
use log::Log;
pub(crate) use log::logged_bytes;

use crate::segment::Segment;

/// An operation on one attribute: its write's number, and the ordinal of the document that it changed.
type Logged = (Snapshot, u32, Arc<Operation>);

#[derive(Default)]
pub(crate) struct PatchLog(Mutex<BTreeMap<String, Arc<Attribute>>>);

#[derive(Default)]
struct Attribute {
    /// Held only briefly, since applying a write waits for it.
    log: Mutex<Log>,
    /// Held while columns are made, so that searches which need the same ones wait for them.
    cache: Mutex<Cache>,
}

impl PatchLog {
    /// Takes each patch's number, its document's ordinal and its edit. None is older than those here already.
    pub fn extend(&self, mut patches: Vec<(Snapshot, u32, &Edit)>) {
        patches.sort_unstable_by_key(|&(number, ordinal, _)| (number, ordinal));
        let mut by_attribute = BTreeMap::<&str, Vec<Logged>>::new();
        for (number, ordinal, edit) in patches {
            for (name, operation) in edit.operations() {
                by_attribute.entry(name).or_default().push((number, ordinal, operation.clone()));
            }
        }
        by_attribute.into_iter().for_each(|(name, operations)| self.append(name, operations));
    }

    /// Copies the operations after `after` and up to `through` from the logs of a merge's inputs, each
    /// of which comes with the new ordinals of its documents.
    pub fn carry<'a>(
        &self,
        inputs: impl Iterator<Item = (&'a PatchLog, &'a [u32])>,
        after: Snapshot,
        through: Snapshot,
    ) {
        let mut by_attribute = BTreeMap::<String, Vec<Logged>>::new();
        for (input, new_ordinals) in inputs {
            for (name, attribute) in input.attributes() {
                let mut operations = attribute.log.lock().between(after, through);
                operations.iter_mut().for_each(|(_, ordinal, _)| *ordinal = new_ordinals[*ordinal as usize]);
                operations.retain(|&(_, ordinal, _)| ordinal != DROPPED);
                by_attribute.entry(name).or_default().extend(operations);
            }
        }
        for (name, mut operations) in by_attribute {
            operations.sort_by_key(|&(number, ..)| number);
            self.append(&name, operations);
        }
    }

    /// Brings a document's attributes from how they were upserted to how `snapshot` shows them.
    pub fn apply(&self, ordinal: u32, snapshot: Snapshot, attributes: &mut BTreeMap<String, Value>) {
        for (name, attribute) in self.attributes() {
            let operations = {
                let log = attribute.log.lock();
                log.operations_on(ordinal, log.seen_at(snapshot))
            };
            let value = Operation::apply_all(attributes.remove(&name), operations.iter().map(Arc::as_ref));
            attributes.extend(value.map(|value| (name, value)));
        }
    }

    pub fn heap_bytes(&self) -> u64 {
        self.0.lock().values().map(|attribute| attribute.log.lock().heap_bytes as u64).sum()
    }

    fn append(&self, name: &str, operations: Vec<Logged>) {
        if !operations.is_empty() {
            let attribute = self.0.lock().entry(name.to_owned()).or_default().clone();
            attribute.log.lock().extend(operations);
        }
    }

    fn attributes(&self) -> Vec<(String, Arc<Attribute>)> {
        self.0.lock().iter().map(|(name, attribute)| (name.clone(), attribute.clone())).collect()
    }
}

impl Segment {
    /// The attribute's values at `snapshot`, or `None` if no patch up to it has named the attribute here.
    /// A column is folded anew if over `max_unfolded` operations lie between it and the snapshot.
    pub fn patched_columns(
        &self,
        name: &str,
        snapshot: Snapshot,
        max_unfolded: usize,
    ) -> Result<Option<PatchedColumns>> {
        let Some(attribute) = self.patch_log.0.lock().get(name).cloned() else { return Ok(None) };
        let seen = attribute.log.lock().seen_at(snapshot);
        if seen == 0 {
            return Ok(None);
        }
        let source = columns::Source { segment: self, name, log: &attribute.log };
        attribute.cache.lock().columns(&source, seen, max_unfolded).map(Some)
    }

    /// Folds the patches up to `snapshot` into whole columns, so that no search has to.
    pub fn fold_patches(&self, snapshot: Snapshot) -> Result<()> {
        if self.removals.is_history() {
            return Ok(());
        }
        let names = self.patch_log.attributes().into_iter().map(|(name, _)| name);
        names.into_iter().try_for_each(|name| self.patched_columns(&name, snapshot, 0).map(drop))
    }
}
