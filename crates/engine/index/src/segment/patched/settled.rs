//! The settled part of an attribute's log: the operations up to some write, thinned, and packed in the order of
//! their documents. Each takes a few bytes, since equal operations are kept once.

use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Operation, Snapshot, partition_point};
use tideline_postings::DocSet;

use crate::segment::integers::Integers;

/// Like [`super::Logged`], with a borrowed operation.
pub(super) type Borrowed<'a> = (Snapshot, u32, &'a Arc<Operation>);

/// What an operation takes besides [`Operation::bytes`]: a pointer, and the counts of its `Arc`.
const SHARING_BYTES: usize = 24;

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
    /// The entries must come in the order of their ordinals and then numbers.
    pub fn new<'a>(entries: impl Iterator<Item = Borrowed<'a>>) -> Self {
        let (mut ordinals, mut numbers, mut places) = (Vec::new(), Vec::new(), Vec::new());
        let (mut operations, mut by_address, mut by_content) =
            (Vec::new(), HashMap::default(), HashMap::default());
        for (number, ordinal, operation) in entries {
            let place = match by_address.entry(Arc::as_ptr(operation)) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(new) => {
                    let content = Digest::of(&tideline_codec::encode(operation));
                    *new.insert(*by_content.entry(content).or_insert_with(|| {
                        operations.push(operation.clone());
                        operations.len() as u32 - 1
                    }))
                }
            };
            ordinals.push(ordinal);
            numbers.push(number);
            places.push(place);
        }
        let first = numbers.iter().copied().min().unwrap_or_default();
        let mut settled = Self {
            count: ordinals.len() as u32,
            ordinals: Integers::of(&ordinals),
            numbers: Integers::packed(numbers.iter().map(|number| number.0 - first.0)),
            places: Integers::of(&places),
            operations,
            first,
            last: numbers.into_iter().max().unwrap_or_default(),
            heap_bytes: 0,
        };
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

    pub fn entries(&self, entries: Range<usize>) -> impl DoubleEndedIterator<Item = Borrowed<'_>> {
        let operation = |entry| &self.operations[self.places.get(entry as u32) as usize];
        entries.map(move |entry| (self.number(entry), self.ordinal(entry), operation(entry)))
    }

    pub fn all(&self) -> impl Iterator<Item = Borrowed<'_>> {
        self.entries(0..self.count())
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
