//! Finds the operations that later ones have replaced, so that a log can forget them.
//!
//! A `set` or `unset` replaces all before it. Among the amendments that follow, each keyword is decided by the
//! last one that removes it, and by the first that adds it from then on, which also gives it its place in the
//! list. That holds unless the list fills up, so a list that might keeps all its amendments.
//!
//! Operations are only dropped and never combined, since a million documents may share one.

use foldhash::{HashMap, HashSet};
use tideline_model::{Operation, Value};

use super::Logged;
use crate::segment::Segment;

/// Those of an attribute's operations that are enough to give each document the same value. They include
/// each document's last, so they also tell when it was last patched.
pub(super) fn thinned(segment: &Segment, name: &str, mut operations: Vec<Logged>) -> Vec<Logged> {
    operations.sort_unstable_by_key(|&(number, ordinal, _)| (ordinal, number));
    let mut thinner = Thinner {
        segment,
        name,
        numbers: HashMap::default(),
        holders: Vec::new(),
        steps: HashMap::default(),
    };
    let mut kept = Vec::new();
    for all in operations.chunk_by(|a, b| a.1 == b.1) {
        let chain = &all[all.iter().rposition(|logged| logged.2.is_absolute()).unwrap_or(0)..];
        match thinner.needed(chain) {
            Some(needed) => kept.extend(chain.iter().zip(needed).filter(|it| it.1).map(|it| it.0.clone())),
            None => kept.extend_from_slice(chain),
        }
    }
    kept.sort_unstable_by_key(|&(number, ordinal, _)| (number, ordinal));
    kept
}

/// Numbers the keywords, so that each operation's are read only once, however long they are.
struct Thinner<'a> {
    segment: &'a Segment,
    name: &'a str,
    numbers: HashMap<&'a str, usize>,
    /// For each keyword by its number, the documents that were upserted with it.
    holders: Vec<&'a [u32]>,
    /// The operations that have been read, by their addresses.
    steps: HashMap<usize, Step>,
}

/// The numbers of the keywords that an operation removes, and then adds.
struct Step {
    remove: Vec<usize>,
    add: Vec<usize>,
}

/// The places, among one document's operations, of those that decide a keyword.
#[derive(Default)]
struct Deciders {
    last_removal: Option<usize>,
    next_addition: Option<usize>,
}

impl<'a> Thinner<'a> {
    /// Whether each of one document's operations is needed, or `None` if all are. Only the first may be absolute.
    fn needed(&mut self, chain: &'a [Logged]) -> Option<Vec<bool>> {
        let [(_, ordinal, first), _, _, ..] = chain else { return None };
        chain.iter().for_each(|logged| self.read(&logged.2));
        let steps = Vec::from_iter(chain.iter().map(|logged| &self.steps[&address(&logged.2)]));
        let deciders = deciders(&steps);
        let addable = steps.iter().flat_map(|step| &step.add).collect::<HashSet<_>>().len();
        if self.may_fill_up(*ordinal, first, addable) {
            return None;
        }
        let mut needed = vec![false; chain.len()];
        needed[0] = first.is_absolute();
        needed[chain.len() - 1] = true;
        deciders.values().filter_map(|it| it.next_addition).for_each(|place| needed[place] = true);
        // A removal is needed only if the list would have the keyword without it.
        let was_upserted =
            |word: usize| !first.is_absolute() && self.holders[word].binary_search(ordinal).is_ok();
        let mut added = HashSet::default();
        for (place, step) in steps.iter().enumerate() {
            needed[place] |= step.remove.iter().any(|&word| {
                deciders[&word].last_removal == Some(place) && (added.contains(&word) || was_upserted(word))
            });
            if needed[place] {
                added.extend(step.add.iter().copied());
            }
        }
        Some(needed)
    }

    fn read(&mut self, operation: &'a Operation) {
        if self.steps.contains_key(&address(operation)) {
            return;
        }
        let (remove, add) = match operation {
            Operation::Amend { remove, add } => (&remove[..], &add[..]),
            Operation::Set(Value::Keywords(words)) => (&[][..], &words[..]),
            Operation::Set(_) | Operation::Unset => Default::default(),
        };
        let [remove, add] = [remove, add].map(|words| words.iter().map(|word| self.number(word)).collect());
        self.steps.insert(address(operation), Step { remove, add });
    }

    fn number(&mut self, word: &'a str) -> usize {
        *self.numbers.entry(word).or_insert_with(|| {
            let column = self.segment.rows.columns.get(self.name);
            let holders = column.and_then(|column| {
                let place = column.place_of(&Value::key_of_keyword(word))?;
                Some(column.holders(place..place + 1))
            });
            self.holders.push(holders.unwrap_or_default());
            self.holders.len() - 1
        })
    }

    /// Whether the document's list could pass the limit on its length, if it gained `addable` keywords.
    fn may_fill_up(&self, ordinal: u32, first: &Operation, addable: usize) -> bool {
        let is_too_long = |length: usize| length + addable > Value::MAX_KEYWORDS;
        if first.is_absolute() {
            return is_too_long(first.values());
        }
        // Each keyword takes at least a byte, so only a long record has to be read.
        is_too_long(self.segment.rows.records.bytes(ordinal))
            && self.segment.document(ordinal).ok().is_none_or(|document| {
                match document.attributes.get(self.name) {
                    Some(Value::Keywords(list)) => is_too_long(list.len()),
                    _ => is_too_long(0),
                }
            })
    }
}

fn address(operation: &Operation) -> usize {
    std::ptr::from_ref(operation).addr()
}

fn deciders(steps: &[&Step]) -> HashMap<usize, Deciders> {
    let mut deciders = HashMap::<usize, Deciders>::default();
    for (place, step) in steps.iter().enumerate() {
        for &word in &step.remove {
            deciders.insert(word, Deciders { last_removal: Some(place), next_addition: None });
        }
        for &word in &step.add {
            deciders.entry(word).or_default().next_addition.get_or_insert(place);
        }
    }
    deciders
}
