//! Keeps track of what patches have done to the attributes of a segment's documents.
//!
//! A patch is stored as a change of its own in a later segment, so the document's file is never
//! rewritten for it. Instead, the document's segment has a log for each patched attribute, in
//! memory only, with the operations in the order of their numbers. Like the log of removals, it is
//! filled when a write is applied, when the shard opens, and when a merge moves the documents. A
//! snapshot sees a prefix of the log, and the `columns` module turns that prefix into something
//! that searches can read.

mod columns;
mod decisions;
mod log;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use tideline_model::{Edit, Operation, Result, Snapshot, Value};
use tideline_postings::{DROPPED, DocSet, Pacer, run_steps};

use columns::Cache;
pub(crate) use columns::PatchedColumns;
use log::Log;
pub(crate) use log::logged_bytes;

use crate::segment::Segment;

/// One operation on one attribute: the number of its write, the ordinal of the document, and the
/// operation.
type Logged = (Snapshot, u32, Arc<Operation>);

/// The logs of all of a segment's patched attributes, by name.
#[derive(Default)]
pub(crate) struct PatchLog(Mutex<BTreeMap<String, Arc<Attribute>>>);

#[derive(Default)]
struct Attribute {
    /// This lock is held only briefly, because applying a write has to wait for it.
    log: Mutex<Log>,
    /// This lock is held for each step of building columns, so that searches share the work instead
    /// of building the same.
    cache: Mutex<Cache>,
    /// A copy of [`Cache::key_bytes`], which can be read without waiting for that lock.
    key_bytes: AtomicUsize,
}

impl PatchLog {
    /// Appends patches, each given as its number, its document's ordinal and its edit. None may be
    /// older than those that the log already has.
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

    /// Copies the operations numbered above `after` and up to `through` from the logs of a merge's
    /// inputs. Each input comes with the ordinals that its documents have in the merged segment.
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

    /// Turns a document's attributes as they were upserted into its attributes at `snapshot`.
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

    /// The documents in which a write above `after` and up to `through` has patched one of these
    /// attributes.
    pub fn patched_between(&self, names: &BTreeSet<String>, after: Snapshot, through: Snapshot) -> DocSet {
        let named = self.attributes().into_iter().filter(|(name, _)| names.contains(name));
        named.fold(DocSet::default(), |all, (_, attribute)| {
            let log = attribute.log.lock();
            all.or(&log.changed_between(log.seen_at(after), log.seen_at(through)))
        })
    }

    pub fn heap_bytes(&self) -> u64 {
        let bytes = |it: &Arc<Attribute>| it.log.lock().heap_bytes + it.key_bytes.load(Relaxed);
        self.0.lock().values().map(bytes).sum::<usize>() as u64
    }

    fn append(&self, name: &str, operations: Vec<Logged>) {
        if !operations.is_empty() {
            let attribute = self.0.lock().entry(name.to_owned()).or_default().clone();
            attribute.log.lock().extend(operations);
        }
    }

    /// The attribute and how many of its operations the snapshot sees, unless that is none.
    fn seen_at(&self, name: &str, snapshot: Snapshot) -> Option<(Arc<Attribute>, usize)> {
        let attribute = self.0.lock().get(name).cloned()?;
        let seen = attribute.log.lock().seen_at(snapshot);
        (seen > 0).then_some((attribute, seen))
    }

    fn attributes(&self) -> Vec<(String, Arc<Attribute>)> {
        self.0.lock().iter().map(|(name, attribute)| (name.clone(), attribute.clone())).collect()
    }
}

impl Segment {
    /// The attribute's values at `snapshot`, or `None` if no patch up to then has touched the
    /// attribute in this segment. A new fold is made if the nearest one is more than `max_unfolded`
    /// operations away.
    pub fn patched_columns(
        &self,
        name: &str,
        snapshot: Snapshot,
        max_unfolded: usize,
    ) -> Result<Option<PatchedColumns>> {
        let Some((attribute, seen)) = self.patch_log.seen_at(name, snapshot) else { return Ok(None) };
        let source = columns::Source { segment: self, name, log: &attribute.log };
        let mut cache = attribute.cache.lock();
        let columns = cache.columns(&source, seen, max_unfolded)?;
        attribute.key_bytes.store(cache.key_bytes(), Relaxed);
        Ok(Some(columns))
    }

    /// Whether [`Self::patched_columns`] would have to make a fold.
    pub fn must_fold(&self, name: &str, snapshot: Snapshot, max_unfolded: usize) -> bool {
        let seen = self.patch_log.seen_at(name, snapshot);
        seen.is_some_and(|(attribute, seen)| attribute.cache.lock().is_far(seen, max_unfolded))
    }

    /// Makes that fold in steps, between which the work can pause or stop.
    pub async fn fold_in_steps(
        &self,
        name: &str,
        snapshot: Snapshot,
        max_unfolded: usize,
        pace: &mut Pacer,
    ) -> Result<()> {
        let Some((attribute, seen)) = self.patch_log.seen_at(name, snapshot) else { return Ok(()) };
        let step = || {
            let source = columns::Source { segment: self, name, log: &attribute.log };
            let mut cache = attribute.cache.lock();
            let is_done = cache.approach(&source, seen, max_unfolded);
            attribute.key_bytes.store(cache.key_bytes(), Relaxed);
            is_done
        };
        while !step()? {
            pace.spend(columns::STEP_EFFORT).await;
        }
        Ok(())
    }

    /// Folds all patches up to `snapshot` into complete columns now, so that no search has to wait
    /// for that.
    pub fn fold_patches(&self, snapshot: Snapshot) -> Result<()> {
        if self.removals.is_history() {
            return Ok(());
        }
        for (name, _) in self.patch_log.attributes() {
            run_steps(self.fold_in_steps(&name, snapshot, 0, &mut Pacer::default()), &|| false)?;
        }
        Ok(())
    }
}
