//! Works out an attribute's values for only some of a segment's documents.
//!
//! That spares a search in one matter a fold of all the others. It is also the only way to read a snapshot from before
//! the log was last settled: the documents that have been patched since get their operations from the patches' rows.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use tideline_model::{Result, Snapshot};
use tideline_postings::DocSet;

use super::draft::{Draft, PatchedColumns, STEP_EFFORT, Source};
use super::rows::{PatchReader, SharedOperations};
use super::{Attribute, Patched};

/// So many results are kept for old snapshots, and as many for the others, since each round of a search asks again.
const KEPT: usize = 8;

/// Snapshots that have the same moment have the same values.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Moment {
    /// A snapshot that doesn't see all of the settled operations.
    Past(Snapshot),
    /// The length of the log's prefix that any other sees.
    Seen(usize),
}

/// One attribute's results, with the most recently used last.
#[derive(Default)]
pub(super) struct Partials(Mutex<Vec<Arc<Partial>>>);

/// The values of some documents at one moment. Whoever needs them does the next step, so the work is done once, and
/// goes on where it was if a search is stopped.
pub(super) struct Partial {
    moment: Moment,
    documents: DocSet,
    progress: Mutex<Progress>,
    heap_bytes: AtomicUsize,
    was_asked_for: AtomicBool,
}

#[derive(Default)]
enum Progress {
    #[default]
    Waiting,
    Begun(Box<(Draft, SharedOperations)>),
    Done(PatchedColumns),
}

impl Partials {
    pub fn find(&self, moment: Moment, documents: &DocSet) -> Option<Arc<Partial>> {
        let covers = |it: &Arc<Partial>| {
            it.moment == moment
                && (it.documents.is_same_as(documents) || documents.and_not(&it.documents).is_empty())
        };
        self.0.lock().iter().rev().find(|it| covers(it)).cloned()
    }

    /// Makes `partial` the most recently used.
    fn keep(&self, partial: &Arc<Partial>) {
        partial.was_asked_for.store(true, Relaxed);
        let mut kept = self.0.lock();
        kept.retain(|it| !Arc::ptr_eq(it, partial));
        let is_alike = |it: &Arc<Partial>| it.is_past() == partial.is_past();
        if kept.iter().filter(|it| is_alike(it)).count() == KEPT {
            let oldest = kept.iter().position(is_alike).expect("there are some");
            kept.remove(oldest);
        }
        kept.push(partial.clone());
    }

    /// Frees the results that nothing has asked for since the last call.
    pub fn release_idle(&self) {
        self.0.lock().retain(|it| it.was_asked_for.swap(false, Relaxed));
    }

    pub fn heap_bytes(&self) -> usize {
        self.0.lock().iter().map(|it| it.heap_bytes()).sum()
    }
}

impl Partial {
    pub fn new(moment: Moment, documents: &DocSet) -> Self {
        let (progress, heap_bytes, was_asked_for) = Default::default();
        Self { moment, documents: documents.clone(), progress, heap_bytes, was_asked_for }
    }

    pub fn heap_bytes(&self) -> usize {
        self.documents.own_bytes() + self.heap_bytes.load(Relaxed)
    }

    fn is_past(&self) -> bool {
        matches!(self.moment, Moment::Past(_))
    }

    /// Does one step, and returns the columns if they are complete. After an error it starts afresh. One document can
    /// have any amount of amendments, so `reserve` is told the size of those that have been read as it grows.
    pub fn step(
        self: &Arc<Self>,
        patched: &Patched,
        attribute: &Attribute,
        source: &Source,
        reserve: &mut dyn FnMut(usize) -> Result<()>,
    ) -> Result<Option<PatchedColumns>> {
        attribute.partials.keep(self);
        let mut progress = self.progress.lock();
        let mut begun = match std::mem::take(&mut *progress) {
            Progress::Done(columns) => {
                *progress = Progress::Done(columns.clone());
                return Ok(Some(columns));
            }
            Progress::Waiting => Box::new((self.begin(attribute), SharedOperations::default())),
            Progress::Begun(begun) => begun,
        };
        let (draft, shared) = &mut *begun;
        self.advance(draft, shared, patched, source, reserve)?;
        if !draft.is_complete() {
            self.heap_bytes.store(draft.heap_bytes() + shared.heap_bytes, Relaxed);
            *progress = Progress::Begun(begun);
            return Ok(None);
        }
        let columns = begun.0.into_columns(source)?;
        self.heap_bytes.store(columns.overlay.heap_bytes() + columns.overlaid.own_bytes(), Relaxed);
        *progress = Progress::Done(columns.clone());
        Ok(Some(columns))
    }

    /// Finds the documents whose values differ from those in the nearest fold.
    fn begin(&self, attribute: &Attribute) -> Draft {
        let settled = attribute.log.lock().settled.clone();
        let seen = if let Moment::Seen(seen) = self.moment { seen } else { settled.count() };
        let (length, fold) = attribute.cache.lock().nearest_fold(seen);
        let mut changed = attribute.log.lock().changed_between(length, seen, self.documents.bounds());
        if let Moment::Past(snapshot) = self.moment {
            changed = changed.or(&settled.changed_after(snapshot, self.documents.bounds()));
        }
        Draft::new(seen, fold, changed.and(&self.documents))
    }

    fn advance(
        &self,
        draft: &mut Draft,
        shared: &mut SharedOperations,
        patched: &Patched,
        source: &Source,
        reserve: &mut dyn FnMut(usize) -> Result<()>,
    ) -> Result<()> {
        let Moment::Past(snapshot) = self.moment else {
            return draft.advance(source, STEP_EFFORT, |_, _| Ok(None));
        };
        let settled = source.log.lock().settled.clone();
        let mut reader = PatchReader::new(patched.shard, patched.segment, snapshot);
        draft.advance(source, STEP_EFFORT, |ordinal, operations| {
            let read = || reader.operations_on((ordinal, source.name), shared, reserve, operations);
            settled.is_ahead_of(snapshot, ordinal).then(read).transpose()
        })
    }
}
