//! Replays the operations on each document, and records which keys they add and remove.
//!
//! A million documents may share one operation with a very long keyword, and a document with a very
//! long list may have thousands of operations. So each operation's keys are read once and numbered,
//! and a document then costs one step for each value that its operations name.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use itertools::{Either, Itertools};
use tideline_model::{Operation, Value};
use tideline_postings::DocSet;

use crate::segment::{Column, keys_of};

/// A binary search for one document among a key's holders costs about as much as reading this many
/// holders in sequence.
const HOLDERS_PER_PROBE: usize = 16;

/// What patches have decided about each key that they name.
#[derive(Default)]
pub(super) struct Decisions {
    numbers: HashMap<Vec<u8>, usize>,
    /// For each key by its number, the documents that it was named for, in ascending order, and how
    /// many times each now holds it.
    holders: Vec<Vec<(u32, u32)>>,
    /// The operations that have been read, by their addresses. The caller keeps them all alive, so no
    /// address is used twice.
    steps: HashMap<usize, Step>,
    /// The numbers of the keys that the steps name.
    named: Vec<usize>,
    /// The steps of the current document.
    current: Vec<Step>,
    /// The length of all keys together.
    pub key_bytes: usize,
}

/// An operation, as the ranges of `Decisions::named` that it removes and then adds.
#[derive(Clone)]
struct Step {
    remove: Range<usize>,
    add: Range<usize>,
}

impl Decisions {
    /// Replays one document's operations, of which only the first may be absolute. Documents must
    /// come in ascending order. `stored` is the list that the first one amends, and may be left
    /// empty if the list can't fill up, since the outcome then doesn't depend on it.
    pub fn replay(&mut self, ordinal: u32, stored: &[String], mut operations: &[Arc<Operation>]) {
        if let [first, _, ..] = operations
            && matches!(&**first, Operation::Set(value) if !matches!(value, Value::Keywords(_)))
        {
            // An amendment takes anything but a list for an empty one.
            operations = &operations[1..];
        }
        for operation in operations {
            let step = self.step(operation);
            self.current.push(step);
        }
        for number in stored.iter().filter_map(|word| self.numbers.get(&Value::key_of_keyword(word))) {
            *count_of(&mut self.holders[*number], ordinal) += 1;
        }
        let mut length = stored.len();
        for (Step { remove, add }, operation) in self.current.drain(..).zip(operations) {
            for &number in &self.named[remove] {
                length -= std::mem::take(count_of(&mut self.holders[number], ordinal)) as usize;
            }
            for &number in &self.named[add] {
                let count = count_of(&mut self.holders[number], ordinal);
                if operation.is_absolute() || *count == 0 && length < Value::MAX_KEYWORDS {
                    *count += 1;
                    length += 1;
                }
            }
        }
    }

    fn step(&mut self, operation: &Arc<Operation>) -> Step {
        if let Some(step) = self.steps.get(&Arc::as_ptr(operation).addr()) {
            return step.clone();
        }
        let keys = |words: &[String]| words.iter().map(|word| Value::key_of_keyword(word)).collect();
        let (remove, add) = match &**operation {
            Operation::Set(value) => (Vec::new(), keys_of(value)),
            Operation::Unset => (Vec::new(), Vec::new()),
            Operation::Amend { remove, add } => (keys(remove), keys(add)),
        };
        let step = Step { remove: self.name(remove), add: self.name(add) };
        self.steps.insert(Arc::as_ptr(operation).addr(), step.clone());
        step
    }

    /// Appends the numbers of the keys to `named`, and returns where they are.
    fn name(&mut self, keys: Vec<Vec<u8>>) -> Range<usize> {
        let start = self.named.len();
        for key in keys {
            self.named.push(*self.numbers.entry(key).or_insert_with_key(|key| {
                self.key_bytes += key.len();
                self.holders.push(Vec::new());
                self.holders.len() - 1
            }));
        }
        start..self.named.len()
    }

    /// Builds a column from the values that the documents in `kept` have in `upserted`, with the
    /// decisions applied. `kept` must be in ascending order.
    pub fn applied_to(&self, upserted: &Column, kept: &[u32]) -> Column {
        let kept_set: DocSet = kept.iter().copied().collect();
        let (mut column, span) = (Column::default(), kept_set.bounds());
        let named = self.numbers.iter().sorted_unstable();
        for either in upserted.lists().merge_join_by(named, |old, new| old.0.cmp(new.0)) {
            let (old, new) = either.left_and_right();
            let key = old.map(|old| old.0).or(new.map(|new| &new.0[..])).expect("one of the two has the key");
            let all = old.map_or(&[][..], |old| old.1);
            let [start, end] = [span.start, span.end].map(|limit| all.partition_point(|&it| it < limit));
            let all = &all[start..end];
            let held = match all.len() > HOLDERS_PER_PROBE * kept.len() {
                true => Either::Left(kept.iter().filter(|ordinal| all.binary_search(ordinal).is_ok())),
                false => Either::Right(all.iter().filter(|&&holder| kept_set.contains(holder))),
            };
            let decided = new.map_or(&[][..], |new| &self.holders[*new.1]);
            let both = held.merge_join_by(decided, |held, decided| (*held).cmp(&decided.0));
            let holders = both.filter_map(|either| match either.left_and_right() {
                (_, Some(&(ordinal, count))) => (count > 0).then_some(ordinal),
                (held, None) => held.copied(),
            });
            column.push(key, holders);
        }
        column.shrunk()
    }
}

/// How many times the newest document holds a key. It starts at 0.
fn count_of(holders: &mut Vec<(u32, u32)>, ordinal: u32) -> &mut u32 {
    if holders.last().is_none_or(|last| last.0 != ordinal) {
        holders.push((ordinal, 0));
    }
    &mut holders.last_mut().expect("it has the document").1
}
