//! The log of the operations that patches have performed on one attribute of one segment's
//! documents. It only ever grows, until a settled copy replaces it.

use std::ops::Range;
use std::sync::Arc;

use foldhash::fast::RandomState;
use hashbrown::HashMap;
use itertools::Itertools;
use tideline_model::{Operation, Snapshot};
use tideline_postings::DocSet;

use super::Logged;
use super::settled::Settled;

/// The value of `Entry::previous` for a document's first entry.
const NONE: u32 = u32::MAX;

/// The memory for one entry, allowing for a vector that is half empty and for its share of
/// `Log::newest`.
const ENTRY_BYTES: usize = 48;
/// The memory for listing a document under one value, in both the newest fold and an old one.
const VALUE_BYTES: usize = 8;

/// About how much memory one unsettled operation on one document takes, in the log and in columns together.
pub(crate) fn logged_bytes(operation: &Operation) -> usize {
    ENTRY_BYTES + VALUE_BYTES * operation.values()
}

/// The patches that have been applied to one segment's documents. A *prefix* of the log has either no entries, or
/// all the settled ones and some of the others.
#[derive(Default)]
pub(super) struct Log {
    /// The sum of [`logged_bytes`] over the unsettled entries, the size of their operations, and that of the settled ones.
    pub heap_bytes: usize,
    pub settled: Arc<Settled>,
    /// The unsettled entries, in the order of their numbers.
    entries: Vec<Entry>,
    /// The index of each patched document's newest entry, by the document's ordinal.
    newest: HashMap<u32, u32, RandomState>,
}

struct Entry {
    number: Snapshot,
    ordinal: u32,
    /// The index of the same document's previous entry, so that its entries form a linked list.
    previous: u32,
    operation: Arc<Operation>,
}

impl Log {
    pub fn after(settled: Arc<Settled>) -> Self {
        Self { heap_bytes: settled.heap_bytes, settled, ..Self::default() }
    }

    pub fn extend(&mut self, operations: Vec<Logged>) {
        self.entries.reserve(operations.len());
        let distinct = operations.iter().map(|logged| &logged.2).dedup_by(|a, b| Arc::ptr_eq(a, b));
        self.heap_bytes += distinct.unique_by(|&it| Arc::as_ptr(it)).map(|it| it.bytes()).sum::<usize>();
        for (number, ordinal, operation) in operations {
            assert!(self.entries.last().is_none_or(|last| last.number <= number), "patches come in order");
            self.heap_bytes += logged_bytes(&operation);
            let previous = self.newest.insert(ordinal, self.entries.len() as u32).unwrap_or(NONE);
            self.entries.push(Entry { number, ordinal, previous, operation });
        }
    }

    /// How many entries are settled, and how many are not.
    pub fn counts(&self) -> (usize, usize) {
        (self.settled.count(), self.entries.len())
    }

    pub fn first_unsettled(&self) -> Option<Snapshot> {
        self.entries.first().map(|entry| entry.number)
    }

    /// The memory for a copy, which shares the operations.
    pub fn memory_to_copy(&self) -> usize {
        (ENTRY_BYTES + size_of::<Logged>()) * self.entries.len() + self.settled.heap_bytes
    }

    /// The length of the prefix that the snapshot sees, if it sees all the settled entries.
    pub fn seen_at(&self, snapshot: Snapshot) -> usize {
        self.settled.count() + self.unsettled_at(snapshot)
    }

    fn unsettled_at(&self, snapshot: Snapshot) -> usize {
        self.entries.partition_point(|entry| entry.number <= snapshot)
    }

    /// The unsettled operations whose numbers are above `after` and at most `through`.
    pub fn unsettled_between(&self, after: Snapshot, through: Snapshot) -> Vec<Logged> {
        let entries = &self.entries[self.unsettled_at(after)..self.unsettled_at(through)];
        entries.iter().map(|entry| (entry.number, entry.ordinal, entry.operation.clone())).collect()
    }

    /// The documents among `ordinals` whose value may differ between two prefixes of the log. Either prefix may be
    /// the longer.
    pub fn changed_between(&self, one: usize, other: usize, ordinals: Range<u32>) -> DocSet {
        let [start, end] = [one.min(other), one.max(other)].map(|it| it.saturating_sub(self.settled.count()));
        let unsettled = self.entries[start..end].iter().map(|entry| entry.ordinal);
        let unsettled: DocSet = unsettled.filter(|it| ordinals.contains(it)).collect();
        if (one == 0) == (other == 0) {
            return unsettled;
        }
        unsettled.or(&self.settled.changed_after(Snapshot::default(), ordinals))
    }

    /// The number of the document's last operation up to `snapshot`, which must see its settled ones.
    pub fn last_number(&self, ordinal: u32, snapshot: Snapshot) -> Option<Snapshot> {
        let mut numbers = self.unsettled_of(ordinal).map(|(_, entry)| entry.number);
        let settled = || Some(self.settled.entries(self.settled.of_document(ordinal)).next_back()?.0);
        numbers.find(|&number| number <= snapshot).or_else(settled)
    }

    /// Fills `operations` with those that decide a document's value after the first `seen` entries, oldest first.
    /// Those before its last `set` or `unset` no longer matter and are left out. `from` begins as 0, and makes this
    /// quicker for documents that come in ascending order.
    pub fn operations_on(
        &self,
        ordinal: u32,
        seen: usize,
        from: &mut usize,
        operations: &mut Vec<Arc<Operation>>,
    ) {
        let settled = self.settled.of_documents(ordinal..ordinal + 1, *from);
        *from = settled.end;
        let unsettled = self.unsettled_of(ordinal).filter(|(place, _)| self.settled.count() + place < seen);
        let settled = self.settled.entries(settled).rev().map(|entry| entry.2);
        let newest_first = unsettled.map(|(_, entry)| &entry.operation).chain(settled);
        operations.extend(newest_first.take_while_inclusive(|it| !it.is_absolute()).cloned());
        operations.reverse();
    }

    /// The document's unsettled entries with their places, newest first.
    fn unsettled_of(&self, ordinal: u32) -> impl Iterator<Item = (usize, &Entry)> {
        let at = |place: u32| Some((place as usize, self.entries.get(place as usize)?));
        std::iter::successors(self.newest.get(&ordinal).and_then(|&it| at(it)), move |it| at(it.1.previous))
    }
}
