//! The operations on one attribute of one segment's documents. The log only ever grows.

use std::sync::Arc;

use foldhash::fast::RandomState;
use hashbrown::HashMap;
use tideline_model::{Operation, Snapshot};
use tideline_postings::DocSet;

use super::Logged;

/// In place of an entry's place, where a document has no earlier entry.
const NONE: u32 = u32::MAX;

/// An entry in a vector that may be half empty, and its share of `Log::newest`.
const ENTRY_BYTES: usize = 48;
/// A value's holder, in the newest fold and in an old one.
const VALUE_BYTES: usize = 8;

/// About what an operation on one document comes to take on the heap, in the log and in columns.
pub(crate) fn logged_bytes(operation: &Operation) -> usize {
    ENTRY_BYTES + VALUE_BYTES * operation.values()
}

#[derive(Default)]
pub(super) struct Log {
    /// The sum of [`logged_bytes`].
    pub heap_bytes: usize,
    entries: Vec<Entry>,
    /// The place of each patched document's newest entry, by ordinal.
    newest: HashMap<u32, u32, RandomState>,
}

struct Entry {
    number: Snapshot,
    ordinal: u32,
    /// The place of the same document's entry before this one.
    previous: u32,
    operation: Arc<Operation>,
}

impl Log {
    pub fn extend(&mut self, operations: Vec<Logged>) {
        self.entries.reserve(operations.len());
        for (number, ordinal, operation) in operations {
            assert!(self.entries.last().is_none_or(|last| last.number <= number), "patches come in order");
            self.heap_bytes += logged_bytes(&operation);
            let previous = self.newest.insert(ordinal, self.entries.len() as u32).unwrap_or(NONE);
            self.entries.push(Entry { number, ordinal, previous, operation });
        }
    }

    /// How long a prefix of the log the snapshot sees.
    pub fn seen_at(&self, snapshot: Snapshot) -> usize {
        self.entries.partition_point(|entry| entry.number <= snapshot)
    }

    /// Those after `after`, up to and with `through`.
    pub fn between(&self, after: Snapshot, through: Snapshot) -> Vec<Logged> {
        let entries = &self.entries[self.seen_at(after)..self.seen_at(through)];
        entries.iter().map(|entry| (entry.number, entry.ordinal, entry.operation.clone())).collect()
    }

    /// The documents whose value may differ between two prefixes, of which either may be the longer.
    pub fn changed_between(&self, one: usize, other: usize) -> DocSet {
        self.entries[one.min(other)..one.max(other)].iter().map(|entry| entry.ordinal).collect()
    }

    /// The operations among the first `seen` that decide a document's value, oldest first. Those before
    /// its last `set` or `unset` are left out.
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
