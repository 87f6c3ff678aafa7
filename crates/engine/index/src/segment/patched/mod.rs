//! Keeps track of what patches have done to the attributes of a segment's documents.
//!
//! A patch is stored as a change of its own in a later segment, so the document's file is never
//! rewritten for it. Instead, the document's segment has a log for each patched attribute, in
//! memory only, with the operations in the order of their numbers. Like the log of removals, it is
//! filled when a write is applied, when the shard opens, and when a merge moves the documents. A
//! snapshot sees a prefix of the log, and the `columns` module turns that prefix into something
//! that searches can read.
//!
//! A log that has grown long is *thinned*: up to some number, its *floor*, it forgets the operations that later
//! ones have replaced. For a snapshot below the floor, `crate::past_patches` makes another log from the rows.

mod columns;
mod decisions;
mod log;
mod thinning;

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

use crate::Settings;
use crate::segment::Segment;

/// No attribute can have this name. A patch that names none is logged under it, since it still counts as a change
/// for a conditional write.
const NO_ATTRIBUTE: &str = "";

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
        let unset = Arc::new(Operation::Unset);
        for (number, ordinal, edit) in patches {
            let is_empty = edit.operations().next().is_none();
            for (name, operation) in edit.operations().chain(is_empty.then_some((NO_ATTRIBUTE, &unset))) {
                by_attribute.entry(name).or_default().push((number, ordinal, operation.clone()));
            }
        }
        by_attribute.into_iter().for_each(|(name, operations)| self.append(name, operations));
    }

    /// Copies the operations numbered above `after` and up to `through` from the logs of a merge's
    /// inputs. Each input comes with the ordinals that its documents have in the merged segment.
    /// No input may have been thinned since an earlier call.
    pub fn carry<'a>(
        &self,
        inputs: impl Iterator<Item = (&'a PatchLog, &'a [u32])>,
        after: Snapshot,
        through: Snapshot,
    ) {
        let mut by_attribute = BTreeMap::<String, (Snapshot, Vec<Logged>)>::new();
        for (input, new_ordinals) in inputs {
            for (name, attribute) in input.attributes() {
                let mut operations = attribute.log.lock().between(after, through);
                operations.iter_mut().for_each(|(_, ordinal, _)| *ordinal = new_ordinals[*ordinal as usize]);
                operations.retain(|&(_, ordinal, _)| ordinal != DROPPED);
                let (floor, all) = by_attribute.entry(name).or_default();
                *floor = attribute.log.lock().floor.max(*floor);
                all.extend(operations);
            }
        }
        for (name, (floor, mut operations)) in by_attribute {
            operations.sort_by_key(|&(number, ..)| number);
            self.append(&name, operations);
            if let Some(attribute) = self.0.lock().get(&name) {
                let mut log = attribute.log.lock();
                log.floor = log.floor.max(floor);
            }
        }
    }

    /// The oldest snapshot that the log is right for.
    pub fn floor(&self) -> Snapshot {
        self.0.lock().values().map(|attribute| attribute.log.lock().floor).max().unwrap_or_default()
    }

    /// The attributes whose logs are worth thinning, each with its next floor.
    pub fn next_floors(&self, segment: &Segment, settings: &Settings) -> Vec<(String, Snapshot)> {
        let recent = segment.rows.documents() as usize + settings.recent_patches;
        let with_floor =
            |(name, it): (String, Arc<Attribute>)| Some((name, it.log.lock().next_floor(recent)?));
        self.attributes().into_iter().filter_map(with_floor).collect()
    }

    /// Does the slow part of thinning, beside which the log may still grow. The result is for [`Self::resumed`].
    pub fn thinned_up_to_floors(&self, segment: &Segment, settings: &Settings) -> Self {
        let thinned = Self::default();
        for (name, floor) in self.next_floors(segment, settings) {
            let old = self.0.lock()[&name].clone();
            let operations = old.log.lock().between(Snapshot::default(), floor);
            let new = Attribute::default();
            new.log.lock().floor = floor;
            new.log.lock().extend(thinning::thinned(segment, &name, operations));
            thinned.0.lock().insert(name, Arc::new(new));
        }
        thinned
    }

    /// Completes `thinned` with all that it lacks of this log, which must not grow meanwhile.
    pub fn resumed(&self, thinned: Self) -> Self {
        for (name, old) in self.attributes() {
            let new = thinned.0.lock().entry(name).or_insert_with(|| old.clone()).clone();
            if !Arc::ptr_eq(&new, &old) {
                let mut log = new.log.lock();
                let later = old.log.lock().between(log.floor, Snapshot(u64::MAX));
                log.extend(later);
            }
        }
        thinned
    }

    /// Thins the attributes for which that is due. The log must not grow meanwhile.
    pub fn thinned(&self, segment: &Segment, settings: &Settings) -> Self {
        self.resumed(self.thinned_up_to_floors(segment, settings))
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

    /// The attributes that the document's patches up to `snapshot` have named. Thinning forgets none of them.
    pub fn names_patched(&self, ordinal: u32, snapshot: Snapshot) -> Vec<String> {
        let attributes = self.0.lock();
        let named =
            attributes.iter().filter(|(_, it)| it.log.lock().last_number(ordinal, snapshot).is_some());
        named.map(|(name, _)| name).filter(|&name| name != NO_ATTRIBUTE).cloned().collect()
    }

    /// The number of the document's last patch up to `snapshot`. Thinning never forgets that one.
    pub fn last_patch(&self, ordinal: u32, snapshot: Snapshot) -> Option<Snapshot> {
        self.0.lock().values().filter_map(|it| it.log.lock().last_number(ordinal, snapshot)).max()
    }

    /// The documents in which a write above `after` and up to `through` has patched one of these
    /// attributes. `after` may be below the floor, since thinning keeps each document's last operation.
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

    /// The memory that [`Self::carry`] takes for all of this log.
    pub fn memory_to_carry(&self) -> u64 {
        self.0.lock().values().map(|it| it.log.lock().memory_to_copy()).sum::<usize>() as u64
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

/// A segment, with a log of its patches that is right for the snapshots that are asked about.
#[derive(Clone, Copy)]
pub(crate) struct Patched<'a> {
    pub segment: &'a Segment,
    pub log: &'a PatchLog,
}

impl Patched<'_> {
    /// The attribute's values at `snapshot`, or `None` if no patch up to then has touched the
    /// attribute in this segment. A new fold is made if the nearest one is more than `max_unfolded`
    /// operations away.
    pub fn patched_columns(
        &self,
        name: &str,
        snapshot: Snapshot,
        max_unfolded: usize,
    ) -> Result<Option<PatchedColumns>> {
        let Some((attribute, seen)) = self.log.seen_at(name, snapshot) else { return Ok(None) };
        let source = columns::Source { segment: self.segment, name, log: &attribute.log };
        let mut cache = attribute.cache.lock();
        let columns = cache.columns(&source, seen, max_unfolded)?;
        attribute.key_bytes.store(cache.key_bytes(), Relaxed);
        Ok(Some(columns))
    }

    /// Whether [`Self::patched_columns`] would have to make a fold.
    pub fn must_fold(&self, name: &str, snapshot: Snapshot, max_unfolded: usize) -> bool {
        let seen = self.log.seen_at(name, snapshot);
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
        let Some((attribute, seen)) = self.log.seen_at(name, snapshot) else { return Ok(()) };
        let step = || {
            let source = columns::Source { segment: self.segment, name, log: &attribute.log };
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
}

impl Segment {
    /// Folds all patches up to `snapshot` into complete columns now, so that no search has to wait
    /// for that.
    pub fn fold_patches(&self, snapshot: Snapshot) -> Result<()> {
        if self.removals.is_history() {
            return Ok(());
        }
        let log = self.patch_log();
        let patched = Patched { segment: self, log: &log };
        for (name, _) in log.attributes() {
            run_steps(patched.fold_in_steps(&name, snapshot, 0, &mut Pacer::default()), &|| false)?;
        }
        Ok(())
    }
}
