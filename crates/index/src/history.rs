//! Which of a segment's documents a snapshot sees, and what they add to the statistics.
//!
//! Beside each segment, in memory only, is the log of its documents' removals in the order of their
//! numbers. A snapshot sees a prefix of that log. The set and the sums for the whole log are kept up
//! to date, so the present costs nothing, and a snapshot costs by how much has changed since.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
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
    /// By a common term's identity: a length of the log, and how many documents held it after that much.
    /// Its size is bounded by the postings over `Settings::common_term_documents`.
    holding: BTreeMap<usize, (usize, u32)>,
}

#[derive(Clone)]
pub(crate) struct Visible {
    pub set: DocSet,
    pub documents: u32,
    pub tokens: u64,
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
        let (documents, tokens) = (rows.documents(), rows.tokens());
        let live = Visible { set: DocSet::range(0..documents), documents, tokens, removals: None };
        Self(Mutex::new(Log { entries: Vec::new(), live, holding: BTreeMap::new() }))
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

    /// How many of the visible documents hold the term.
    ///
    /// A rare term's postings are simply counted. A common term's count is remembered with the length
    /// of the log that it was for, and next time only the removals in between are looked up.
    pub fn holding(&self, rows: &Rows, visible: &Visible, term: &Term, common: u32) -> Result<u32> {
        let all = term.holding();
        let Some(identity) = term.identity().filter(|_| visible.documents < rows.documents()) else {
            return Ok(all);
        };
        let Some(seen) = visible.removals.filter(|_| all >= common) else {
            return term.holding_in(&visible.set);
        };
        let (known_at, known, between) = {
            let log = self.0.lock();
            let (known_at, known) = log.holding.get(&identity).copied().unwrap_or((0, all));
            let between = &log.entries[known_at.min(seen)..known_at.max(seen)];
            let is_few = between.len() * POSTINGS_PER_PROBE <= (all as usize).max(POSTINGS_PER_PROBE);
            (known_at, known, is_few.then(|| between.iter().map(|removal| removal.1).collect::<Vec<_>>()))
        };
        let holding = match between {
            None => term.holding_in(&visible.set)?,
            Some(ordinals) if ordinals.is_empty() => known,
            Some(mut ordinals) => {
                ordinals.sort_unstable();
                let held = term.holding_among(&ordinals)?;
                if seen > known_at { known - held } else { known + held }
            }
        };
        if seen > known_at {
            self.0.lock().holding.insert(identity, (seen, holding));
        }
        Ok(holding)
    }
}

impl Log {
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
    while let Some(Reverse((id, _, segment, place, ordinal))) = heads.pop() {
        heads.extend(head(segment, place + 1));
        if let Some(&Reverse((next_id, next_number, ..))) = heads.peek()
            && next_id == id
            && segments[segment].rows.is_upsert(ordinal)
        {
            removals[segment].push((next_number, ordinal));
        }
    }
    for (segment, removals) in segments.iter().zip(removals) {
        segment.removals.extend(&segment.rows, removals);
    }
}

/// Logs the removal of each live version that the write in `new` replaces or deletes.
pub(crate) fn supersede(segments: &[Arc<Segment>], new: &Rows) {
    for segment in segments.iter().filter(|segment| !segment.removals.is_history()) {
        let latest = (0..new.changes()).filter_map(|change| segment.versions_of(new.id(change)).last());
        let replaced: Vec<Removal> = {
            let live = segment.removals.live();
            latest
                .filter(|&ordinal| live.contains(ordinal))
                .map(|ordinal| (new.last_number, ordinal))
                .collect()
        };
        segment.removals.extend(&segment.rows, replaced);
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
