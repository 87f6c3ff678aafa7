//! The settled part of an attribute's log: the operations up to some write, thinned, and packed in the order of
//! their documents. Each takes a few bytes, since equal operations are kept once.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Operation, Snapshot, partition_point};
use tideline_postings::DocSet;

use crate::segment::integers::{Integers, Packer};

/// Like [`super::Logged`], with a borrowed operation.
pub(super) type Borrowed<'a> = (Snapshot, u32, &'a Arc<Operation>);

/// What an operation takes besides [`Operation::bytes`]: a pointer, and the counts of its `Arc`.
const SHARING_BYTES: usize = 24;
/// The new entries are in memory as they are kept, as [`Stored`], and encoded in a buffer that grows.
const COPIES_WHILE_SAVED: usize = 4;
const MOVED_DOCUMENT_BYTES: usize = 64;

/// A document's entries give its value at every snapshot that sees the last of them. For earlier ones they may not.
#[derive(Default)]
pub(super) struct Settled {
    count: u32,
    /// The entries are sorted by these, and then by their numbers.
    ordinals: Integers,
    /// Each entry's number, less `first`.
    numbers: Integers,
    /// The place of each entry's operation in `operations`.
    places: Integers,
    operations: Vec<Arc<Operation>>,
    first: Snapshot,
    /// The highest number of any entry.
    pub last: Snapshot,
    pub heap_bytes: usize,
}

/// The fields of [`Settled`], as a file has them.
#[derive(Serialize, Deserialize)]
pub(super) struct Stored {
    count: u32,
    first: Snapshot,
    #[serde(with = "serde_bytes")]
    ordinals: Vec<u8>,
    #[serde(with = "serde_bytes")]
    numbers: Vec<u8>,
    #[serde(with = "serde_bytes")]
    places: Vec<u8>,
    operations: Vec<Arc<Operation>>,
}

impl Settled {
    /// The entries must come in the order of their ordinals and then numbers. They are read twice and never listed,
    /// since a list would take many times the memory of the result.
    pub fn new<'a>(entries: impl Iterator<Item = Borrowed<'a>> + Clone) -> Self {
        let (mut operations, mut by_address, mut by_content) =
            (Vec::new(), HashMap::default(), HashMap::default());
        let (mut count, mut last_ordinal, mut first, mut last) = (0, 0, Snapshot(u64::MAX), Snapshot(0));
        for (number, ordinal, operation) in entries.clone() {
            by_address.entry(Arc::as_ptr(operation)).or_insert_with(|| {
                *by_content.entry(Digest::of(&tideline_codec::encode(operation))).or_insert_with(|| {
                    operations.push(operation.clone());
                    operations.len() as u32 - 1
                })
            });
            (count, last_ordinal, first, last) = (count + 1, ordinal, first.min(number), last.max(number));
        }
        drop(by_content);
        let first = first.min(last);
        let highest = [last_ordinal.into(), last.0 - first.0, operations.len().saturating_sub(1) as u64];
        let mut arrays = highest.map(|highest| Packer::new(count, highest));
        for (number, ordinal, operation) in entries {
            let values = [ordinal.into(), number.0 - first.0, by_address[&Arc::as_ptr(operation)].into()];
            arrays.iter_mut().zip(values).for_each(|(array, value)| array.push(value));
        }
        let [ordinals, numbers, places] = arrays.map(Packer::finish);
        let count = count as u32;
        let mut settled = Self { count, ordinals, numbers, places, operations, first, last, heap_bytes: 0 };
        settled.measure();
        settled
    }

    /// It is `None` unless the entries are in order, and of a segment of so many documents.
    pub fn from_stored(stored: Stored, documents: u32) -> Option<Self> {
        let Stored { count, first, ordinals, numbers, places, operations } = stored;
        let [ordinals, numbers, places] =
            [ordinals, numbers, places].map(|bytes| Integers::from_bytes(bytes.into(), count));
        let (mut previous, mut last) = (None, 0);
        for entry in 0..count {
            let key = (ordinals.get(entry), first.0.checked_add(numbers.get(entry))?);
            if Some(key) <= previous
                || key.0 >= documents.into()
                || places.get(entry) >= operations.len() as u64
            {
                return None;
            }
            (previous, last) = (Some(key), last.max(key.1));
        }
        let last = Snapshot(last);
        let mut settled = Self { count, ordinals, numbers, places, operations, first, last, heap_bytes: 0 };
        settled.measure();
        Some(settled)
    }

    pub fn to_stored(&self) -> Stored {
        let [ordinals, numbers, places] =
            [&self.ordinals, &self.numbers, &self.places].map(|it| it.as_bytes().to_vec());
        let operations = self.operations.clone();
        Stored { count: self.count, first: self.first, ordinals, numbers, places, operations }
    }

    fn measure(&mut self) {
        self.operations.shrink_to_fit();
        let arrays = [&self.ordinals, &self.numbers, &self.places].map(Integers::heap_bytes);
        self.heap_bytes = self.operations.iter().map(|it| SHARING_BYTES + it.bytes()).chain(arrays).sum();
    }

    /// The number of entries.
    pub fn count(&self) -> usize {
        self.count as usize
    }

    pub fn entries(&self, entries: Range<usize>) -> impl DoubleEndedIterator<Item = Borrowed<'_>> + Clone {
        let operation = |entry| &self.operations[self.places.get(entry as u32) as usize];
        entries.map(move |entry| (self.number(entry), self.ordinal(entry), operation(entry)))
    }

    pub fn all(&self) -> impl Iterator<Item = Borrowed<'_>> + Clone {
        self.entries(0..self.count())
    }

    /// Each document's ordinal, with its entries.
    pub fn documents(&self) -> impl Iterator<Item = (u32, Range<usize>)> {
        let beginning_at = |start| {
            let ordinal = (start < self.count()).then(|| self.ordinal(start))?;
            Some((ordinal, self.of_documents(ordinal..ordinal + 1, start)))
        };
        std::iter::successors(beginning_at(0), move |(_, entries)| beginning_at(entries.end))
    }

    /// About the most that it takes to make a thinned copy, in any order of the documents, and to encode that.
    pub fn memory_to_repack(&self) -> usize {
        let documents =
            self.count().checked_sub(1).map_or(0, |last| self.count().min(self.ordinal(last) as usize));
        COPIES_WHILE_SAVED * self.heap_bytes + self.count() + MOVED_DOCUMENT_BYTES * documents
    }

    /// The entries of the documents in a range. The caller knows that none is before `from`.
    pub fn of_documents(&self, ordinals: Range<u32>, from: usize) -> Range<usize> {
        let start = partition_point(from..self.count(), |entry| self.ordinal(entry) < ordinals.start);
        start..partition_point(start..self.count(), |entry| self.ordinal(entry) < ordinals.end)
    }

    pub fn of_document(&self, ordinal: u32) -> Range<usize> {
        self.of_documents(ordinal..ordinal + 1, 0)
    }

    /// The documents in a range that have an entry above `after`.
    pub fn changed_after(&self, after: Snapshot, ordinals: Range<u32>) -> DocSet {
        let entries = if after < self.last { self.of_documents(ordinals, 0) } else { 0..0 };
        entries.filter(|&entry| self.number(entry) > after).map(|entry| self.ordinal(entry)).collect()
    }

    /// Whether the document's entries may be wrong for `snapshot`.
    pub fn is_ahead_of(&self, snapshot: Snapshot, ordinal: u32) -> bool {
        snapshot < self.last && self.of_document(ordinal).last().is_some_and(|it| self.number(it) > snapshot)
    }

    #[inline]
    fn ordinal(&self, entry: usize) -> u32 {
        self.ordinals.get(entry as u32) as u32
    }

    #[inline]
    fn number(&self, entry: usize) -> Snapshot {
        Snapshot(self.first.0 + self.numbers.get(entry as u32))
    }
}
