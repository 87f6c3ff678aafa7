//! Works out which of a segment's documents a snapshot can see, and what they add to the
//! statistics.
//!
//! Each segment has a log of the writes that replaced or deleted its documents, in
//! the order of their numbers. A snapshot sees a prefix of that log. The set of live documents and
//! their totals are kept up to date for the whole log. Reading the present therefore costs nothing,
//! and reading an older snapshot costs in proportion to what has changed since.
//!
//! A file stores the log as it was when the file was written, and `crate::shard` finds the later entries when it
//! opens. If the file has an entry for every document, the log is *complete*, and is read only for old snapshots.
//!
//! A scope is a range of ordinals. Its token count is cached, and so is the document frequency of
//! each common term, together with the length of the log at the time. A later snapshot then has to
//! look only at the removals in between.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::{Mutex, MutexGuard};
use tideline_container::Section;
use tideline_model::{DocId, Result, Snapshot};
use tideline_postings::{DocSet, Term};

use super::Segment;
use super::rows::{HashedId, Kind, Rows, Upserts, malformed};

/// Looking one document up in a posting list costs about as much as reading this many postings in
/// sequence.
pub(super) const POSTINGS_PER_PROBE: usize = 16;
/// The size of an entry in a file.
const STORED_BYTES: usize = 12;

/// The number of the write that replaced or deleted a document, and the document's ordinal.
pub(crate) type Removal = (Snapshot, u32);

/// One segment's log of removed documents.
pub(crate) struct Removals {
    log: Mutex<Log>,
    documents: u32,
    /// The entries that the file has.
    stored: Section,
    /// The number of the last of those.
    last_stored: Snapshot,
}

struct Log {
    entries: Vec<Removal>,
    /// The documents that are left after all the entries.
    live: Visible,
    /// Cached sums, each with the length of the log that it was computed for. Only common terms and
    /// large scopes are cached, which bounds the size: it is at most twice the postings plus the
    /// rows, divided by `Settings::common_term_documents`.
    sums: HashMap<Sum, (usize, u64)>,
}

/// Identifies a cached sum over the visible documents whose ordinals are in `start..end`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Sum {
    start: u32,
    end: u32,
    /// The term whose documents are counted, by [`Term::identity`]. `None` means that tokens are
    /// counted instead.
    term: Option<usize>,
}

/// The documents of one segment that a snapshot sees, and their totals.
#[derive(Clone)]
pub(crate) struct Visible {
    pub set: DocSet,
    pub documents: u32,
    pub tokens: u64,
    /// The ordinals that are in the view's scope, whether or not they are visible.
    pub ordinals: Range<u32>,
    /// How many entries of the log the snapshot sees. It is `None` if the log alone doesn't explain
    /// the set, as when some documents are newer than the snapshot. The cached sums can't be used
    /// then.
    removals: Option<usize>,
}

impl Visible {
    /// Any set of documents, without the totals that statistics would need.
    pub fn for_filtering(set: DocSet) -> Self {
        Self { documents: set.len(), tokens: 0, ordinals: set.bounds(), removals: None, set }
    }

    fn hide(&mut self, upserts: &Upserts, ordinal: u32) {
        assert!(self.set.contains(ordinal), "a version is removed once");
        self.set.remove(ordinal);
        self.documents -= 1;
        self.tokens -= u64::from(upserts.length(ordinal));
    }

    /// Hides a document for a reason that is not in the log, which makes the cached sums unusable
    /// for this set.
    pub fn withhold(&mut self, upserts: &Upserts, ordinal: u32) {
        if self.set.contains(ordinal) {
            self.hide(upserts, ordinal);
        }
        self.removals = None;
    }

    fn show(&mut self, upserts: &Upserts, ordinal: u32) {
        self.set.insert(ordinal);
        self.documents += 1;
        self.tokens += u64::from(upserts.length(ordinal));
    }
}

impl Removals {
    /// Unless the log is complete, it begins empty. [`Self::read_stored`] then gives its first entries.
    pub fn new(rows: &Rows, stored: Section) -> Self {
        let all = rows.documents();
        let is_complete = stored.len() == all as usize * STORED_BYTES;
        let (documents, tokens) = if is_complete { (0, 0) } else { (all, rows.tokens) };
        let live =
            Visible { set: DocSet::range(0..documents), documents, tokens, ordinals: 0..all, removals: None };
        let log = Mutex::new(Log { entries: Vec::new(), live, sums: HashMap::default() });
        Self { log, documents: all, stored, last_stored: rows.last_removal }
    }

    pub fn is_complete(&self) -> bool {
        self.stored.len() == self.documents as usize * STORED_BYTES
    }

    pub fn read_stored(&self) -> Result<Vec<Removal>> {
        let entry = |&[number @ .., a, b, c, d]: &[u8; STORED_BYTES]| {
            (Snapshot(u64::from_le_bytes(number)), u32::from_le_bytes([a, b, c, d]))
        };
        let entries = Vec::from_iter(self.stored.read_all()?.as_chunks().0.iter().map(entry));
        let is_well_formed = entries.is_sorted()
            && entries.iter().all(|entry| entry.1 < self.documents)
            && entries.last().is_none_or(|last| last.0 == self.last_stored)
            && entries.iter().map(|entry| entry.1).collect::<DocSet>().len() as usize == entries.len();
        if is_well_formed { Ok(entries) } else { Err(malformed()) }
    }

    /// The log with all its entries.
    fn loaded(&self) -> Result<MutexGuard<'_, Log>> {
        let mut log = self.log.lock();
        if self.is_complete() && log.entries.len() < self.documents as usize {
            let entries = MutexGuard::unlocked(&mut log, || self.read_stored())?;
            log.entries = entries;
        }
        Ok(log)
    }

    /// Frees the entries if they can be read again.
    pub fn release(&self) {
        let mut log = self.log.lock();
        log.sums = HashMap::default();
        if self.is_complete() {
            log.entries = Vec::new();
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.log.lock().entries.capacity() * size_of::<Removal>()
    }

    /// Appends removals. None may be older than those that the log already has.
    pub fn extend(&self, upserts: &Upserts, mut removals: Vec<Removal>) {
        removals.sort_unstable();
        let mut log = self.log.lock();
        log.entries.reserve(removals.len());
        for removal in removals {
            assert!(log.entries.last().is_none_or(|last| last.0 <= removal.0), "removals come in order");
            log.entries.push(removal);
            log.live.hide(upserts, removal.1);
        }
    }

    /// The removals whose numbers are above `after` and at most `through`.
    pub fn between(&self, after: Snapshot, through: Snapshot) -> Result<Vec<Removal>> {
        if after >= through || self.hides_all_at(after) {
            return Ok(Vec::new());
        }
        let log = self.loaded()?;
        Ok(log.entries[log.seen_at(after)..log.seen_at(through)].to_vec())
    }

    pub fn live(&self) -> DocSet {
        self.log.lock().live.set.clone()
    }

    /// How many documents the writes up to `saved` have removed. It must be no earlier than the file's own entries.
    pub fn dead_at(&self, saved: Snapshot) -> u32 {
        if self.is_complete() { self.documents } else { self.log.lock().seen_at(saved) as u32 }
    }

    /// Whether all of the segment's documents have been removed, so that only older snapshots need
    /// it.
    pub fn is_history(&self) -> bool {
        self.log.lock().live.documents == 0
    }

    pub fn hides_all_at(&self, snapshot: Snapshot) -> bool {
        let log = self.log.lock();
        log.live.documents == 0 && log.entries.last().map_or(self.last_stored, |last| last.0) <= snapshot
    }

    /// The documents that `snapshot` sees, or `None` if it sees none.
    pub fn visible(&self, rows: &Rows, upserts: &Upserts, snapshot: Snapshot) -> Result<Option<Visible>> {
        let (mut visible, later) = {
            let log = self.loaded()?;
            let seen = log.seen_at(snapshot);
            (Visible { removals: Some(seen), ..log.live.clone() }, log.entries[seen..].to_vec())
        };
        if self.is_complete() {
            // The set of live documents is empty, and so has no room for the others.
            visible.set = later.iter().map(|removal| removal.1).collect();
        }
        later.into_iter().for_each(|(_, ordinal)| visible.show(upserts, ordinal));
        if snapshot < rows.last_number {
            let too_new = (0..rows.documents()).filter(|&ordinal| upserts.number(ordinal) > snapshot);
            too_new.for_each(|ordinal| visible.withhold(upserts, ordinal));
        }
        Ok((visible.documents > 0).then_some(visible))
    }

    pub fn is_live(&self, ordinal: u32) -> bool {
        self.log.lock().live.set.contains(ordinal)
    }

    /// Narrows `visible` to the range of ordinals that a scope occupies.
    pub fn narrowed(
        &self,
        upserts: &Upserts,
        visible: Visible,
        run: Range<u32>,
        common: u32,
    ) -> Result<Visible> {
        if run == visible.ordinals {
            return Ok(visible);
        }
        let set = visible.set.within(run.clone());
        let length = |ordinal: u32| u64::from(upserts.length(ordinal));
        let from_scratch = || Ok(set.iter().map(length).sum());
        let tokens = match visible.removals.filter(|_| run.len() >= common as usize) {
            None => from_scratch()?,
            Some(seen) => {
                let sum = Sum { start: run.start, end: run.end, term: None };
                let among = |ordinals: &[u32]| Ok(ordinals.iter().copied().map(length).sum());
                self.sum_after(seen, sum, None, run.len(), among, from_scratch)?
            }
        };
        Ok(Visible { documents: set.len(), set, tokens, ordinals: run, ..visible })
    }

    /// The term's document frequency among the visible documents. It is cached for a term that at
    /// least `common` documents hold, and simply counted for a rarer one.
    pub fn holding(&self, rows: &Rows, visible: &Visible, term: &Term, common: u32) -> Result<u32> {
        let Range { start, end } = visible.ordinals;
        let all =
            if end - start == rows.documents() { term.holding() } else { term.holding_between(start..end)? };
        if all == 0 || visible.documents == end - start {
            return Ok(all);
        }
        let Some(seen) = visible.removals.filter(|_| all >= common) else {
            return term.holding_in(&visible.set);
        };
        let sum = Sum { start, end, term: term.identity() };
        let among = |ordinals: &[u32]| term.holding_among(ordinals).map(u64::from);
        let from_scratch = || term.holding_in(&visible.set).map(u64::from);
        let most_probes = (all as usize / POSTINGS_PER_PROBE).max(1);
        Ok(self.sum_after(seen, sum, Some(all.into()), most_probes, among, from_scratch)? as u32)
    }

    /// The value of `sum` after `seen` entries of the log.
    ///
    /// It starts from the cached value, or else from `at_first`, which is the value before any
    /// removal. It then corrects that with `among`, which returns what some ascending ordinals
    /// contribute. If there is no starting value, or if that would take more than `most_probes`
    /// look-ups, it calls `from_scratch` instead.
    fn sum_after(
        &self,
        seen: usize,
        sum: Sum,
        at_first: Option<u64>,
        most_probes: usize,
        among: impl Fn(&[u32]) -> Result<u64>,
        from_scratch: impl Fn() -> Result<u64>,
    ) -> Result<u64> {
        let (known, between) = {
            let log = self.loaded()?;
            let known = log.sums.get(&sum).copied().or(at_first.map(|value| (0, value)));
            (known, known.and_then(|(known_at, _)| log.removed_between(known_at, seen, sum, most_probes)))
        };
        let value = match known.zip(between) {
            None => from_scratch()?,
            Some(((_, known), ordinals)) if ordinals.is_empty() => known,
            Some(((known_at, known), mut ordinals)) => {
                ordinals.sort_unstable();
                let share = among(&ordinals)?;
                if seen > known_at { known - share } else { known + share }
            }
        };
        if known.is_none_or(|(known_at, _)| seen > known_at) {
            self.log.lock().sums.insert(sum, (seen, value));
        }
        Ok(value)
    }
}

impl Log {
    /// The ordinals in the range of `sum` that were removed between two lengths of the log, or
    /// `None` if there are more than `most`.
    fn removed_between(&self, one: usize, other: usize, sum: Sum, most: usize) -> Option<Vec<u32>> {
        let between = &self.entries[one.min(other)..one.max(other)];
        // Skipping the removals of other scopes takes time too, and must not take longer than
        // counting from scratch.
        if between.len() > most * POSTINGS_PER_PROBE {
            return None;
        }
        let ordinals = between.iter().map(|removal| removal.1).filter(|it| (sum.start..sum.end).contains(it));
        Some(ordinals.take(most + 1).collect::<Vec<_>>()).filter(|ordinals| ordinals.len() <= most)
    }

    fn seen_at(&self, snapshot: Snapshot) -> usize {
        self.entries.partition_point(|removal| removal.0 <= snapshot)
    }
}

/// Records what the changes in a new segment do to the live documents of the older ones: a removal
/// for each that is replaced or deleted, and a patch for each that is patched. No id may appear
/// twice in `new`.
pub(crate) fn supersede(segments: &[Arc<Segment>], new: &Segment) {
    if new.rows.purges.is_some() {
        segments.iter().for_each(|segment| segment.recent.lock().clear());
    }
    let mut reader = new.row_reader();
    let read = |ordinal| {
        let kind = new.rows.kind(ordinal);
        let edit = (kind == Kind::Patch).then(|| reader.patch(ordinal)).transpose()?.map(|patch| patch.0);
        Ok((DocId::from(reader.id(ordinal)?), reader.number(ordinal)?, edit))
    };
    let effective = (0..new.rows.changes()).filter(|&ordinal| new.rows.kind(ordinal) != Kind::ErasedPatch);
    let changes = effective.map(read).collect::<Result<Vec<_>>>().expect("a new segment is in memory");
    let ids = Vec::from_iter(changes.iter().map(|change| HashedId::new(change.0.as_str())));
    for segment in segments.iter().filter(|segment| !segment.removals.is_history()) {
        let (upserts, live) = (segment.live_upserts(), segment.removals.live());
        let (mut removals, mut patches) = (Vec::new(), Vec::new());
        for (&id, (_, number, edit)) in ids.iter().zip(&changes) {
            let Some(ordinal) = upserts.version_at(id, *number).filter(|&it| live.contains(it)) else {
                continue;
            };
            match edit {
                None => removals.push((*number, ordinal)),
                Some(edit) => patches.push((*number, ordinal, &**edit)),
            }
        }
        // Drop this reference first. While it exists, removing a document would have to copy the
        // whole set.
        drop(live);
        segment.removals.extend(&upserts, removals);
        segment.patch_log().extend(patches);
        segment.release_if_history();
    }
}

#[cfg(test)]
mod tests {
    use tideline_model::{Change, Digest, Document, Schema};

    use super::*;
    use crate::segment::{CommittedWrite, build_run};

    /// If it didn't, answers would still be right, but every search would count a common term's
    /// postings again.
    #[test]
    fn a_snapshot_knows_how_much_of_the_log_it_sees_unless_a_document_is_too_new_for_it() {
        let upsert = |&id: &&str| Change::Upsert(Document { id: id.into(), ..Document::default() });
        let writes = [(1, &["a", "b"][..]), (2, &["c"])].map(|(number, ids)| CommittedWrite {
            number: Snapshot(number),
            chain: Digest::default(),
            part: None,
            author: None,
            changes: ids.iter().map(upsert).collect(),
        });
        let segment = build_run(&Schema::default(), &writes).unwrap();
        let (Segment { rows, removals, .. }, upserts) = (&segment, segment.upserts().unwrap());
        removals.extend(&upserts, vec![(Snapshot(3), 0)]);
        let seen = |snapshot| removals.visible(rows, &upserts, Snapshot(snapshot)).unwrap().unwrap().removals;
        assert_eq!([1, 2, 3].map(seen), [None, Some(0), Some(1)]);
    }
}
