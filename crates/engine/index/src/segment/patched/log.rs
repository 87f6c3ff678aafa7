//! The log of the operations that patches have performed on one attribute of one segment's
//! documents. It only ever grows, until a thinned copy replaces it.

use std::sync::Arc;

use foldhash::fast::RandomState;
use hashbrown::HashMap;
use itertools::Itertools;
use tideline_model::{Operation, Snapshot};
use tideline_postings::DocSet;

use super::Logged;

/// The value of `Entry::previous` for a document's first entry.
const NONE: u32 = u32::MAX;

/// The memory for one entry, allowing for a vector that is half empty and for its share of
/// `Log::newest`.
const ENTRY_BYTES: usize = 48;
/// The memory for listing a document under one value, in both the newest fold and an old one.
const VALUE_BYTES: usize = 8;

/// About how much memory one operation on one document takes, in the log and in columns together.
pub(crate) fn logged_bytes(operation: &Operation) -> usize {
    ENTRY_BYTES + VALUE_BYTES * operation.values()
}

/// The patches that have been applied to one segment's documents.
#[derive(Default)]
pub(super) struct Log {
    /// The sum of [`logged_bytes`] over all entries, and the size of their operations, whose rows may be shelved.
    pub heap_bytes: usize,
    /// The log is right only for snapshots from this one on, because it has been thinned up to here.
    pub floor: Snapshot,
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

    /// The floor that leaves at least the `recent` newest entries, if the log has grown enough since its last
    /// thinning to be worth another.
    pub fn next_floor(&self, recent: usize) -> Option<Snapshot> {
        let is_due = self.entries.len() > 2 * (self.seen_at(self.floor) + recent);
        is_due.then(|| Snapshot(self.entries[self.entries.len() - recent].number.0 - 1).max(self.floor))
    }

    /// The memory for a copy, which shares the operations.
    pub fn memory_to_copy(&self) -> usize {
        (ENTRY_BYTES + size_of::<Logged>()) * self.entries.len()
    }

    /// How many entries of the log the snapshot sees.
    pub fn seen_at(&self, snapshot: Snapshot) -> usize {
        self.entries.partition_point(|entry| entry.number <= snapshot)
    }

    /// The operations whose numbers are above `after` and at most `through`.
    pub fn between(&self, after: Snapshot, through: Snapshot) -> Vec<Logged> {
        let entries = &self.entries[self.seen_at(after)..self.seen_at(through)];
        entries.iter().map(|entry| (entry.number, entry.ordinal, entry.operation.clone())).collect()
    }

    /// The documents whose value may differ between two prefixes of the log. Either prefix may be
    /// the longer.
    pub fn changed_between(&self, one: usize, other: usize) -> DocSet {
        self.entries[one.min(other)..one.max(other)].iter().map(|entry| entry.ordinal).collect()
    }

    /// The number of the document's last operation up to `snapshot`.
    pub fn last_number(&self, ordinal: u32, snapshot: Snapshot) -> Option<Snapshot> {
        let newest = self.entries.get(*self.newest.get(&ordinal)? as usize);
        let entries = std::iter::successors(newest, |entry| self.entries.get(entry.previous as usize));
        entries.map(|entry| entry.number).find(|&number| number <= snapshot)
    }

    /// The operations that decide a document's value after the first `seen` entries, oldest first.
    /// Those before its last `set` or `unset` no longer matter and are left out.
    pub fn operations_on(&self, ordinal: u32, seen: usize) -> Vec<Arc<Operation>> {
        let mut operations = Vec::new();
        let mut place = self.newest.get(&ordinal).copied().unwrap_or(NONE);
        while let Some(entry) = self.entries.get(place as usize) {
            if (place as usize) < seen {
                operations.push(entry.operation.clone());
                if entry.operation.is_absolute() {
                    break;
                }
            }
            place = entry.previous;
        }
        operations.reverse();
        operations
    }
}
