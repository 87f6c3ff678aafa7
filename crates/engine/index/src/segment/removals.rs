//! Works out which of a segment's documents a snapshot can see, and what they add to the
//! statistics.
//!
//! Each segment has a log, in memory only, of the writes that replaced or deleted its documents, in
//! the order of their numbers. A snapshot sees a prefix of that log. The set of live documents and
//! their totals are kept up to date for the whole log. Reading the present therefore costs nothing,
//! and reading an older snapshot costs in proportion to what has changed since.
//!
//! A scope is a range of ordinals. Its token count is cached, and so is the document frequency of
//! each common term, together with the length of the log at the time. A later snapshot then has to
//! look only at the removals in between.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use tideline_model::{Result, Snapshot};
use tideline_postings::{DocSet, Term};

use crate::segment::{Rows, Segment};

/// Looking one document up in a posting list costs about as much as reading this many postings in
/// sequence.
const POSTINGS_PER_PROBE: usize = 16;

/// The number of the write that replaced or deleted a document, and the document's ordinal.
pub(crate) type Removal = (Snapshot, u32);

/// One segment's log of removed documents.
pub(crate) struct Removals(Mutex<Log>);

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
    ordinals: Range<u32>,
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

    fn hide(&mut self, rows: &Rows, ordinal: u32) {
        assert!(self.set.contains(ordinal), "a version is removed once");
        self.set.remove(ordinal);
        self.documents -= 1;
        self.tokens -= u64::from(rows.lengths[ordinal as usize]);
    }

    /// Hides a document for a reason that is not in the log, which makes the cached sums unusable
    /// for this set.
    pub fn withhold(&mut self, rows: &Rows, ordinal: u32) {
        self.hide(rows, ordinal);
        self.removals = None;
    }

    fn show(&mut self, rows: &Rows, ordinal: u32) {
        self.set.insert(ordinal);
        self.documents += 1;
        self.tokens += u64::from(rows.lengths[ordinal as usize]);
    }
}

impl Removals {
    pub fn new(rows: &Rows) -> Self {
        let documents = rows.documents();
        let tokens = rows.tokens();
        let live = Visible {
            set: DocSet::range(0..documents),
            documents,
            tokens,
            ordinals: 0..documents,
            removals: None,
        };
        Self(Mutex::new(Log { entries: Vec::new(), live, sums: HashMap::default() }))
    }

    /// Appends removals. None may be older than those that the log already has.
    pub fn extend(&self, rows: &Rows, mut removals: Vec<Removal>) {
        removals.sort_unstable();
        let mut log = self.0.lock();
        for removal in removals {
            assert!(log.entries.last().is_none_or(|last| last.0 <= removal.0), "removals come in order");
            log.entries.push(removal);
            log.live.hide(rows, removal.1);
        }
    }

    /// The removals whose numbers are above `after` and at most `through`.
    pub fn between(&self, after: Snapshot, through: Snapshot) -> Vec<Removal> {
        let log = self.0.lock();
        log.entries[log.seen_at(after)..log.seen_at(through)].to_vec()
    }

    pub fn live(&self) -> DocSet {
        self.0.lock().live.set.clone()
    }

    pub fn dead(&self) -> u32 {
        self.0.lock().entries.len() as u32
    }

    /// Whether all of the segment's documents have been removed, so that only older snapshots need
    /// it.
    pub fn is_history(&self) -> bool {
        self.0.lock().live.documents == 0
    }

    pub fn hides_all_at(&self, snapshot: Snapshot) -> bool {
        let log = self.0.lock();
        log.live.documents == 0 && log.seen_at(snapshot) == log.entries.len()
    }

    /// The documents that `snapshot` sees, or `None` if it sees none.
    pub fn visible(&self, rows: &Rows, snapshot: Snapshot) -> Option<Visible> {
        if snapshot < rows.first_number {
            return None;
        }
        let (mut visible, later) = {
            let log = self.0.lock();
            let seen = log.seen_at(snapshot);
            (Visible { removals: Some(seen), ..log.live.clone() }, log.entries[seen..].to_vec())
        };
        later.into_iter().for_each(|(_, ordinal)| visible.show(rows, ordinal));
        if snapshot < rows.last_number {
            let too_new = (0..rows.documents()).filter(|&ordinal| rows.number(ordinal) > snapshot);
            too_new.for_each(|ordinal| visible.withhold(rows, ordinal));
        }
        (visible.documents > 0).then_some(visible)
    }

    /// Narrows `visible` to the range of ordinals that a scope occupies.
    pub fn narrowed(&self, rows: &Rows, visible: Visible, run: Range<u32>, common: u32) -> Result<Visible> {
        if run == visible.ordinals {
            return Ok(visible);
        }
        let set = visible.set.within(run.clone());
        let length = |ordinal: u32| u64::from(rows.lengths[ordinal as usize]);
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
            let log = self.0.lock();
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
            self.0.lock().sums.insert(sum, (seen, value));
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

/// Rebuilds the logs of removals of segments that were just opened. It merges all their
/// changes in the order of id and number, so that each change comes right after the version that it
/// affects.
pub(crate) fn link(segments: &[Arc<Segment>]) {
    let head = |segment: usize, place: usize| {
        let rows = &segments[segment].rows;
        let ordinal = *rows.by_id.get(place)?;
        Some(Reverse((rows.id(ordinal), rows.number(ordinal), segment, place, ordinal)))
    };
    let mut heads: BinaryHeap<_> = (0..segments.len()).filter_map(|segment| head(segment, 0)).collect();
    let mut removals = vec![Vec::new(); segments.len()];
    // The id, segment and ordinal of the most recent upsert that no later change has ended yet.
    let mut current: Option<(&str, usize, u32)> = None;
    while let Some(Reverse((id, number, segment, place, ordinal))) = heads.pop() {
        heads.extend(head(segment, place + 1));
        let rows = &segments[segment].rows;
        let changed = current.filter(|version| version.0 == id);
        if rows.supersedes(ordinal) {
            changed.into_iter().for_each(|(_, holder, version)| removals[holder].push((number, version)));
            current = rows.is_upsert(ordinal).then_some((id, segment, ordinal));
        }
    }
    for (segment, removals) in segments.iter().zip(removals) {
        segment.removals.extend(&segment.rows, removals);
    }
}

/// Records what the changes in a new segment do to the live documents of the older ones: a removal
/// for each that is replaced or deleted, and a patch for each that is patched. No id may appear
/// twice in `new`.
pub(crate) fn supersede(segments: &[Arc<Segment>], new: &Rows) {
    for segment in segments.iter().filter(|segment| !segment.removals.is_history()) {
        let mut removals: Vec<Removal> = Vec::new();
        let mut patches = Vec::new();
        let live = segment.removals.live();
        for change in 0..new.changes() {
            let Some(ordinal) = segment.versions_of(new.id(change)).find(|&it| live.contains(it)) else {
                continue;
            };
            if new.supersedes(change) {
                removals.push((new.number(change), ordinal));
            } else if let Some((edit, _)) = new.patch(change) {
                patches.push((new.number(change), ordinal, &**edit));
            }
        }
        // Drop this reference first. While it exists, removing a document would have to copy the
        // whole set.
        drop(live);
        segment.removals.extend(&segment.rows, removals);
        segment.patch_log().extend(patches);
        segment.release_if_history();
    }
}

#[cfg(test)]
mod tests {
    use tideline_model::Digest;

    use super::*;

    /// If it didn't, answers would still be right, but every search would count a common term's
    /// postings again.
    #[test]
    fn a_snapshot_knows_how_much_of_the_log_it_sees_unless_a_document_is_too_new_for_it() {
        let mut rows = Rows::new(None);
        for (id, number) in [("a", 1), ("b", 1), ("c", 2)] {
            rows.push(id, Snapshot(number), Digest::default());
            rows.lengths.push(1);
        }
        rows.finish();
        let removals = Removals::new(&rows);
        removals.extend(&rows, vec![(Snapshot(3), 0)]);
        let seen = |snapshot| removals.visible(&rows, Snapshot(snapshot)).unwrap().removals;
        assert_eq!([1, 2, 3].map(seen), [None, Some(0), Some(1)]);
    }
}
