//! Which of a segment's documents a snapshot sees, and what they add to the statistics.
//!
//! Beside each segment, in memory only, is the log of its documents' removals in the order of their
//! numbers. A snapshot sees a prefix of that log. The set and the sums for the whole log are kept up
//! to date, so the present costs nothing, and a snapshot costs by how much has changed since.
//!
//! A scope is a run of ordinals. Its sums, like a common term's count, are remembered with the length of
//! the log that they were for, and then only the removals in between are looked at.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tideline_model::{Result, Snapshot};
use tideline_postings::{DocSet, Term};

use crate::segment::{Rows, Segment};

/// Looking one document up in a list of postings costs about as much as reading this many in turn.
const POSTINGS_PER_PROBE: usize = 16;

/// The write that replaced or deleted a document, and the document's ordinal.
pub(crate) type Removal = (Snapshot, u32);

pub(crate) struct Removals(Mutex<Log>);

struct Log {
    entries: Vec<Removal>,
    /// After all the entries.
    live: Visible,
    /// Each with a length of the log, and what it came to after that much. Its size is bounded by twice the
    /// postings, and the rows, over `Settings::common_term_documents`.
    sums: BTreeMap<Sum, (usize, u64)>,
}

/// A sum over the visible documents among the ordinals from `start` up to `end`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Sum {
    start: u32,
    end: u32,
    /// The identity of the term whose holders it counts. `None` if it counts tokens.
    term: Option<usize>,
}

#[derive(Clone)]
pub(crate) struct Visible {
    pub set: DocSet,
    pub documents: u32,
    pub tokens: u64,
    /// The ordinals that are in the view's scope, visible or not.
    ordinals: Range<u32>,
    /// How much of the log is seen. `None` if some documents are hidden for being too new.
    removals: Option<usize>,
}

impl Visible {
    fn hide(&mut self, rows: &Rows, ordinal: u32) {
        assert!(self.set.contains(ordinal), "a version is removed once");
        self.set.remove(ordinal);
        self.documents -= 1;
        self.tokens -= u64::from(rows.lengths[ordinal as usize]);
    }

    /// Hides a document that no removal up to the snapshot accounts for.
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
        Self(Mutex::new(Log { entries: Vec::new(), live, sums: BTreeMap::new() }))
    }

    /// None of `removals` is older than those that are here already.
    pub fn extend(&self, rows: &Rows, mut removals: Vec<Removal>) {
        removals.sort_unstable();
        let mut log = self.0.lock();
        for removal in removals {
            assert!(log.entries.last().is_none_or(|last| last.0 <= removal.0), "removals come in order");
            log.entries.push(removal);
            log.live.hide(rows, removal.1);
        }
    }

    /// Those after `after`, up to and with `through`.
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

    /// Whether the present needs nothing of this segment.
    pub fn is_history(&self) -> bool {
        self.0.lock().live.documents == 0
    }

    pub fn hides_all_at(&self, snapshot: Snapshot) -> bool {
        let log = self.0.lock();
        log.live.documents == 0 && log.seen_at(snapshot) == log.entries.len()
    }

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

    /// The part of `visible` that lies in a scope's run of ordinals.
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

    /// How many of the visible documents hold the term. A rare term's postings are simply counted.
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

    /// What `sum` comes to after `seen` entries of the log, if it was `at_first` before any. `among` gives
    /// the share of some ordinals, which ascend. If more than `most_probes` would be needed, it is worked
    /// out `from_scratch`.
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
    /// The ordinals of `sum` that were removed between two lengths of the log, unless there are over `most`.
    fn removed_between(&self, one: usize, other: usize, sum: Sum, most: usize) -> Option<Vec<u32>> {
        let between = &self.entries[one.min(other)..one.max(other)];
        // Passing over other scopes' removals must not cost more than counting afresh either.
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

/// Fills the logs of segments that were just opened, by walking all changes in order of id and number.
pub(crate) fn link(segments: &[Arc<Segment>]) {
    let head = |segment: usize, place: usize| {
        let rows = &segments[segment].rows;
        let ordinal = *rows.by_id.get(place)?;
        Some(Reverse((rows.id(ordinal), rows.number(ordinal), segment, place, ordinal)))
    };
    let mut heads: BinaryHeap<_> = (0..segments.len()).filter_map(|segment| head(segment, 0)).collect();
    let mut removals = vec![Vec::new(); segments.len()];
    let mut patches = vec![Vec::new(); segments.len()];
    // The last upsert that was passed, until a change ends it: its id, its segment and its ordinal.
    let mut current: Option<(&str, usize, u32)> = None;
    while let Some(Reverse((id, number, segment, place, ordinal))) = heads.pop() {
        heads.extend(head(segment, place + 1));
        let rows = &segments[segment].rows;
        let changed = current.filter(|version| version.0 == id);
        if rows.supersedes(ordinal) {
            changed.into_iter().for_each(|(_, holder, version)| removals[holder].push((number, version)));
            current = rows.is_upsert(ordinal).then_some((id, segment, ordinal));
        } else if let Some(((_, holder, version), (edit, _))) = changed.zip(rows.patch(ordinal)) {
            patches[holder].push((number, version, &**edit));
        }
    }
    for ((segment, removals), patches) in segments.iter().zip(removals).zip(patches) {
        segment.removals.extend(&segment.rows, removals);
        segment.patch_log.extend(patches);
    }
}

/// Logs the removal of each live version that the changes in `new` replace or delete, and the patch
/// of each that they patch. No id is in `new` twice.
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
        // While it is held, a removal would have to copy the set.
        drop(live);
        segment.removals.extend(&segment.rows, removals);
        segment.patch_log.extend(patches);
        segment.release_if_history();
    }
}

#[cfg(test)]
mod tests {
    use tideline_model::Digest;

    use super::*;

    /// Without that, the answers are right, but each search counts a common term's postings anew.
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
