//! Keeps track of what patches have done to the attributes of a segment's documents.
//!
//! A patch is stored as a change of its own in a later segment, so the document's file is never rewritten for it.
//! Instead, the document's segment has a log for each patched attribute. Like the log of removals, it is filled when
//! a write is applied, when the shard opens, and when a merge moves the documents. A snapshot sees a prefix of the
//! log, and the `columns` module turns that prefix into something that searches can read.
//!
//! Now and then a log is *settled* up to some write, its *floor*: it forgets the operations that later ones have
//! replaced, and packs the rest. `crate::shard` saves that part in a file. For a snapshot below the floor, `partial`
//! reads what the log has forgotten from the patches' rows.

mod columns;
mod decisions;
mod draft;
mod fold;
mod log;
mod of_document;
mod partial;
mod rows;
mod settled;
mod thinning;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use itertools::Itertools;
use parking_lot::Mutex;
use tideline_model::{Edit, Operation, Result, Snapshot, Value};
use tideline_postings::{DROPPED, DocSet, Pacer};

use columns::Cache;
pub(crate) use draft::PatchedColumns;
use draft::{STEP_EFFORT, Source};
use log::Log;
pub(crate) use log::logged_bytes;
pub(crate) use of_document::DocumentPatches;
use partial::{Moment, Partial, Partials};
use settled::{Settled, Stored};
use thinning::Thinning;

use crate::folder::SavedLog;
use crate::segment::Segment;

/// No attribute can have this name. A patch that names none is logged under it, since it still counts as a change
/// for a conditional write.
const NO_ATTRIBUTE: &str = "";
/// While an overlay is made, its values are also in their operations, and in the decisions.
const COPIES_OF_VALUES: usize = 3;
/// A search makes no fold if its documents lie within the segment's ordinals divided by this.
const NARROW_SHARE: usize = 8;

/// One operation on one attribute: the number of its write, the ordinal of the document, and the
/// operation.
type Logged = (Snapshot, u32, Arc<Operation>);

/// The logs of all of a segment's patched attributes.
#[derive(Default)]
pub(crate) struct PatchLog {
    attributes: Mutex<BTreeMap<String, Arc<Attribute>>>,
    /// The number of the last settled operation. All others come after it.
    pub floor: Snapshot,
    /// The file that has the settled operations.
    pub file: OnceLock<SavedLog>,
}

#[derive(Default)]
struct Attribute {
    /// This lock is held only briefly, because applying a write has to wait for it.
    log: Mutex<Log>,
    /// This lock is held for each step of building columns, so that searches share the work instead
    /// of building the same.
    cache: Mutex<Cache>,
    /// A copy of [`Cache::heap_bytes`], which can be read without waiting for that lock.
    cached_bytes: AtomicUsize,
    partials: Partials,
}

impl PatchLog {
    fn of_settled(all: impl IntoIterator<Item = (String, Arc<Settled>)>) -> Self {
        let mut new = Self::default();
        for (name, settled) in all.into_iter().filter(|(_, settled)| settled.count() > 0) {
            new.floor = new.floor.max(settled.last);
            let attribute = Attribute { log: Mutex::new(Log::after(settled)), ..Attribute::default() };
            new.attributes.get_mut().insert(name, Arc::new(attribute));
        }
        new
    }

    /// Reads and checks what [`Self::settled_bytes`] gave, for a segment of so many documents.
    pub fn from_bytes(bytes: &[u8], documents: u32) -> Option<Self> {
        let stored: BTreeMap<String, Stored> = tideline_codec::decode(bytes).ok()?;
        let check = |(name, it)| Some((name, Arc::new(Settled::from_stored(it, documents)?)));
        stored.into_iter().map(check).collect::<Option<Vec<_>>>().map(Self::of_settled)
    }

    /// Each attribute's settled operations, in the tagged encoding.
    pub fn settled_bytes(&self) -> Vec<u8> {
        let stored = self.settled_parts().map(|(name, settled)| (name, settled.to_stored()));
        tideline_codec::encode(&BTreeMap::from_iter(stored))
    }

    /// A log with the settled operations of a merge's inputs, which come as for [`Self::carry`]. If it has any, it
    /// must get the others and be settled again before it is read.
    pub fn moved<'a>(inputs: impl Iterator<Item = (&'a PatchLog, &'a [u32])>) -> Self {
        let parts =
            inputs.flat_map(|(log, new)| log.settled_parts().map(move |(name, it)| (name, (it, new))));
        Self::of_settled(parts.into_group_map().into_iter().map(|(name, parts)| {
            let documents = parts.iter().flat_map(|(settled, new_ordinals)| {
                settled
                    .documents()
                    .map(move |(old, entries)| (new_ordinals[old as usize], &**settled, entries))
            });
            let moved = documents.filter(|it| it.0 != DROPPED).sorted_unstable_by_key(|it| it.0);
            let entries = moved.as_slice().iter().flat_map(|(new, settled, entries)| {
                settled.entries(entries.clone()).map(|(number, _, it)| (number, *new, it))
            });
            (name, Arc::new(Settled::new(entries)))
        }))
    }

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

    /// Copies the unsettled operations numbered above `after` and up to `through` from the logs of a merge's
    /// inputs. Each input comes with the ordinals that its documents have in the merged segment.
    /// No input may have been settled since [`Self::moved`].
    pub fn carry<'a>(
        &self,
        inputs: impl Iterator<Item = (&'a PatchLog, &'a [u32])>,
        after: Snapshot,
        through: Snapshot,
    ) {
        let mut by_attribute = BTreeMap::<String, Vec<Logged>>::new();
        for (input, new_ordinals) in inputs {
            for (name, attribute) in input.attributes() {
                let mut operations = attribute.log.lock().unsettled_between(after, through);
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

    /// How many operations are settled, and how many are not.
    pub fn counts(&self) -> (usize, usize) {
        let counts = self.attributes().into_iter().map(|(_, it)| it.log.lock().counts());
        counts.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1))
    }

    /// The memory of the settled operations, and that of the others.
    pub fn bytes(&self) -> (usize, usize) {
        self.attributes().into_iter().fold((0, 0), |sum, (_, attribute)| {
            let log = attribute.log.lock();
            (sum.0 + log.settled.heap_bytes, sum.1 + log.heap_bytes - log.settled.heap_bytes)
        })
    }

    pub fn first_unsettled(&self) -> Option<Snapshot> {
        self.attributes.lock().values().filter_map(|it| it.log.lock().first_unsettled()).min()
    }

    pub fn has_any_after(&self, after: Snapshot) -> bool {
        let has_unsettled = |log: &Log| log.seen_at(after) < log.seen_at(Snapshot(u64::MAX));
        after < self.floor || self.attributes.lock().values().any(|it| has_unsettled(&it.log.lock()))
    }

    /// Whether it has settled operations that no file has.
    pub fn lacks_file(&self) -> bool {
        self.floor > Snapshot::default() && self.file.get().is_none()
    }

    /// A log of the operations up to `through`, all of them settled. This one may grow meanwhile. `through` must
    /// not be below the floor, and [`Self::resume_in`] completes the result.
    pub fn settled(&self, segment: &Segment, through: Snapshot) -> Self {
        Self::of_settled(self.attributes().into_iter().map(|(name, attribute)| {
            let (old, mut operations) = {
                let log = attribute.log.lock();
                (log.settled.clone(), log.unsettled_between(Snapshot::default(), through))
            };
            if operations.is_empty() {
                return (name, old);
            }
            operations.sort_unstable_by_key(|&(number, ordinal, _)| (ordinal, number));
            let changed: DocSet = operations.iter().map(|logged| logged.1).collect();
            let new = operations.iter().map(|(number, ordinal, it)| (*number, *ordinal, it));
            let all = old.all().merge_by(new, |old, new| old.1 <= new.1);
            let thinning = Thinning::of(segment, &name, all.clone(), &changed);
            (name, Arc::new(Settled::new(thinning.applied_to(all))))
        }))
    }

    /// Gives `settled` the operations after `through`, up to which it was settled, and the folds that are as new.
    /// This log must not grow meanwhile.
    pub fn resume_in(&self, settled: &Self, through: Snapshot) {
        for (name, old) in self.attributes() {
            let (cut, later) = {
                let log = old.log.lock();
                (log.seen_at(through), log.unsettled_between(through, Snapshot(u64::MAX)))
            };
            settled.append(&name, later);
            // A search may be in a step of a fold, which writes should not wait for.
            let fold = old.cache.try_lock().and_then(|cache| cache.newest_fold.clone());
            if let Some(((length, fold), new)) = fold.filter(|it| it.0 >= cut).zip(settled.attribute(&name)) {
                let length = new.log.lock().settled.count() + length - cut;
                new.with_cache(|cache| cache.newest_fold = Some((length, fold)));
            }
        }
    }

    /// Turns a document's attributes as they were upserted into its attributes at `snapshot`.
    pub fn apply(&self, ordinal: u32, snapshot: Snapshot, attributes: &mut BTreeMap<String, Value>) {
        for (name, attribute) in self.attributes() {
            let mut operations = Vec::new();
            let log = attribute.log.lock();
            log.operations_on(ordinal, log.seen_at(snapshot), &mut 0, &mut operations);
            drop(log);
            let value = Operation::apply_all(attributes.remove(&name), operations.iter().map(Arc::as_ref));
            attributes.extend(value.map(|value| (name, value)));
        }
    }

    /// The attributes that the document's patches up to `snapshot` have named.
    pub fn names_patched(&self, ordinal: u32, snapshot: Snapshot) -> Vec<String> {
        let attributes = self.attributes.lock();
        let named =
            attributes.iter().filter(|(_, it)| it.log.lock().last_number(ordinal, snapshot).is_some());
        named.map(|(name, _)| name).filter(|&name| name != NO_ATTRIBUTE).cloned().collect()
    }

    /// The number of the document's last patch up to `snapshot`.
    pub fn last_patch(&self, ordinal: u32, snapshot: Snapshot) -> Option<Snapshot> {
        self.attributes.lock().values().filter_map(|it| it.log.lock().last_number(ordinal, snapshot)).max()
    }

    /// The documents among `ordinals` in which a write above `after` and up to `through` has patched one of these
    /// attributes. It may also have some that only later writes have patched.
    pub fn patched_between(
        &self,
        names: &BTreeSet<String>,
        ordinals: Range<u32>,
        after: Snapshot,
        through: Snapshot,
    ) -> DocSet {
        names.iter().filter_map(|name| self.attribute(name)).fold(DocSet::default(), |all, attribute| {
            let log = attribute.log.lock();
            let unsettled = log.changed_between(log.seen_at(after), log.seen_at(through), ordinals.clone());
            let settled = log.settled.clone();
            drop(log);
            all.or(&unsettled).or(&settled.changed_after(after, ordinals.clone()))
        })
    }

    /// Frees the values of old snapshots and of single matters that nothing has asked for since the last call.
    pub fn release_idle(&self) {
        for (_, attribute) in self.attributes() {
            attribute.partials.release_idle();
            // A cache that is locked is in use.
            if let Some(mut cache) = attribute.cache.try_lock() {
                cache.release_idle();
                attribute.cached_bytes.store(cache.heap_bytes(), Relaxed);
            }
        }
    }

    pub fn heap_bytes(&self) -> u64 {
        let bytes = |it: &Arc<Attribute>| {
            let log_bytes = it.log.lock().heap_bytes;
            log_bytes + it.cached_bytes.load(Relaxed) + it.partials.heap_bytes()
        };
        self.attributes.lock().values().map(bytes).sum::<usize>() as u64
    }

    /// The memory that a merge takes for all of this log, without its folds.
    pub fn memory_to_carry(&self) -> u64 {
        let copies: usize = self.attributes.lock().values().map(|it| it.log.lock().memory_to_copy()).sum();
        copies as u64 + self.memory_to_repack()
    }

    /// The part of that which is taken only while the settled operations are packed again and saved.
    pub fn memory_to_repack(&self) -> u64 {
        self.settled_parts().map(|(_, it)| it.memory_to_repack()).sum::<usize>() as u64
    }

    /// The most that it adds to settle this log or to replace one of its folds. The old ones stay until then.
    pub fn memory_to_settle(&self) -> u64 {
        let unsettled_bytes = self.bytes().1;
        let folds = self.attributes().into_iter().map(|(_, it)| it.cached_bytes.load(Relaxed));
        self.memory_to_repack().max(folds.max().unwrap_or(0) as u64) + unsettled_bytes as u64
    }

    fn append(&self, name: &str, operations: Vec<Logged>) {
        if !operations.is_empty() {
            let attribute = self.attributes.lock().entry(name.to_owned()).or_default().clone();
            attribute.log.lock().extend(operations);
        }
    }

    fn attribute(&self, name: &str) -> Option<Arc<Attribute>> {
        self.attributes.lock().get(name).cloned()
    }

    fn attributes(&self) -> Vec<(String, Arc<Attribute>)> {
        self.attributes.lock().iter().map(|(name, attribute)| (name.clone(), attribute.clone())).collect()
    }

    fn settled_parts(&self) -> impl Iterator<Item = (String, Arc<Settled>)> + use<> {
        self.attributes().into_iter().map(|(name, it)| (name, it.log.lock().settled.clone()))
    }
}

impl Attribute {
    fn with_cache<T>(&self, work: impl FnOnce(&mut Cache) -> T) -> T {
        let mut cache = self.cache.lock();
        let result = work(&mut cache);
        self.cached_bytes.store(cache.heap_bytes(), Relaxed);
        result
    }
}

/// A segment's patches as a snapshot sees them.
#[derive(Clone, Copy)]
pub(crate) struct Patched<'a> {
    pub segment: &'a Segment,
    pub log: &'a PatchLog,
    pub snapshot: Snapshot,
    /// All segments of the shard. They are needed only if the snapshot is below the log's floor.
    pub shard: &'a [Arc<Segment>],
    /// A fold is of no use if it is more than this many operations away.
    pub max_unfolded: usize,
}

/// How to get an attribute's values.
enum Way {
    /// From a fold of all documents after so many operations, or from a near one with an overlay.
    Whole(usize),
    Partial(Arc<Partial>),
}

impl Patched<'_> {
    /// The attribute's values in the documents of `within`, or `None` if no patch has touched the attribute in this
    /// segment. What the columns say of other documents must be ignored.
    pub fn patched_columns(&self, name: &str, within: &DocSet) -> Result<Option<PatchedColumns>> {
        let Some((attribute, way)) = self.way(name, within) else { return Ok(None) };
        let source = Source { segment: self.segment, name, log: &attribute.log };
        match way {
            Way::Whole(seen) => {
                attribute.with_cache(|it| it.columns(&source, seen, self.max_unfolded)).map(Some)
            }
            Way::Partial(partial) => loop {
                if let Some(columns) = partial.step(self, &attribute, &source, &mut |_| Ok(()))? {
                    return Ok(Some(columns));
                }
            },
        }
    }

    /// Whether [`Self::patched_columns`] may take long.
    pub fn must_fold(&self, name: &str) -> bool {
        self.moment(name).is_some_and(|(attribute, moment)| match moment {
            Moment::Past(_) => true,
            Moment::Seen(seen) => attribute.cache.lock().is_far(seen, self.max_unfolded),
        })
    }

    /// Does that work in steps, between which it can pause or stop.
    pub async fn fold_in_steps(&self, name: &str, within: &DocSet, pace: &mut Pacer) -> Result<()> {
        let Some((attribute, way)) = self.way(name, within) else { return Ok(()) };
        let (source, mut held) =
            (Source { segment: self.segment, name, log: &attribute.log }, pace.room.held());
        loop {
            let is_done = match &way {
                Way::Whole(seen) => attribute
                    .with_cache(|it| it.approach(&source, *seen, self.max_unfolded, Some(&pace.room)))?,
                Way::Partial(partial) => {
                    let reserve = &mut |bytes| held.grow_to(COPIES_OF_VALUES * bytes);
                    let is_done = partial.step(self, &attribute, &source, reserve)?.is_some();
                    held.grow_to(COPIES_OF_VALUES * partial.heap_bytes())?;
                    is_done
                }
            };
            if is_done {
                return Ok(());
            }
            pace.spend(STEP_EFFORT).await;
        }
    }

    /// It is `None` if the snapshot sees none of the attribute's operations.
    fn moment(&self, name: &str) -> Option<(Arc<Attribute>, Moment)> {
        let attribute =
            self.log.attribute(name).filter(|_| self.snapshot > self.segment.rows.first_number)?;
        let log = attribute.log.lock();
        let is_past = self.snapshot < log.settled.last;
        let moment =
            if is_past { Moment::Past(self.snapshot) } else { Moment::Seen(log.seen_at(self.snapshot)) };
        drop(log);
        (moment != Moment::Seen(0)).then_some((attribute, moment))
    }

    fn way(&self, name: &str, within: &DocSet) -> Option<(Arc<Attribute>, Way)> {
        let (attribute, moment) = self.moment(name).filter(|_| !within.bounds().is_empty())?;
        let is_narrow = NARROW_SHARE * within.bounds().len() <= self.segment.rows.documents() as usize;
        if let Moment::Seen(seen) = moment
            && !(is_narrow && attribute.cache.lock().is_far(seen, self.max_unfolded))
        {
            return Some((attribute, Way::Whole(seen)));
        }
        let known = attribute.partials.find(moment, within);
        Some((attribute, Way::Partial(known.unwrap_or_else(|| Arc::new(Partial::new(moment, within))))))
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
        let snapshot = snapshot.max(log.floor);
        let patched = Patched { segment: self, log: &log, snapshot, shard: &[], max_unfolded: 0 };
        for (name, _) in log.attributes() {
            let Some((attribute, Moment::Seen(seen))) = patched.moment(&name) else { continue };
            let source = Source { segment: self, name: &name, log: &attribute.log };
            while !attribute.with_cache(|it| it.approach(&source, seen, 0, None))? {}
        }
        Ok(())
    }
}
