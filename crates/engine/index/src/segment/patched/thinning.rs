//! Finds the operations that later ones have replaced, so that a log can forget them.
//!
//! A `set` or `unset` replaces all before it. Among the amendments that follow, each keyword is decided by the
//! last one that removes it, and by the first that adds it from then on, which also gives it its place in the
//! list. That holds unless the list fills up, so the amendments of a list that might are replayed, and combined
//! into one.
//!
//! No others are combined, since a million documents may share one operation, and each would get a copy.

use std::cell::OnceCell;
use std::iter::repeat_n;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use tideline_model::{Operation, Value};
use tideline_postings::DocSet;

use super::logged_bytes;
use super::settled::Borrowed;
use crate::segment::{Column, Segment};

/// A document with fewer operations than this keeps them all.
const LEAST_THINNED: usize = 3;

/// Which of an attribute's operations are enough to give each document the same value. They include
/// each document's last, so they also tell when it was last patched.
#[derive(Default)]
pub(super) struct Thinning {
    /// For each entry by its place. Any beyond the end is kept.
    is_kept: Vec<bool>,
    /// The amendments that take the places of some entries.
    combined: HashMap<usize, Arc<Operation>>,
}

impl Thinning {
    /// The entries are in the order of ordinal and number. Only those of the `changed` documents are looked at.
    pub fn of<'a>(
        segment: &Segment,
        name: &str,
        entries: impl Iterator<Item = Borrowed<'a>> + Clone,
        changed: &DocSet,
    ) -> Self {
        // Thinning only saves memory, so it can wait until the column can be read.
        let Ok(column) = segment.column_in_passing(name) else { return Self::default() };
        let (numbers, words, holders, steps) = Default::default();
        let mut thinner =
            Thinner { segment, name, column: column.as_deref(), numbers, words, holders, steps };
        let mut thinning = Self { is_kept: Vec::with_capacity(entries.size_hint().0), ..Self::default() };
        let (sharers, mut all) = (OnceCell::new(), Vec::new());
        let own_bytes = |it: &Borrowed| {
            let sharers = sharers.get_or_init(|| entries.clone().counts_by(|it| address(it.2)));
            logged_bytes(it.2) + it.2.bytes() / sharers[&address(it.2)]
        };
        for (ordinal, of_document) in &entries.clone().chunk_by(|entry| entry.1) {
            if changed.contains(ordinal) {
                all.clear();
                of_document.for_each(|entry| all.push(entry));
                thinning.add_document(&mut thinner, &all, own_bytes);
            } else {
                thinning.is_kept.extend(of_document.map(|_| true));
            }
        }
        thinning
    }

    fn add_document<'a>(
        &mut self,
        thinner: &mut Thinner<'a>,
        all: &[Borrowed<'a>],
        own_bytes: impl Fn(&Borrowed) -> usize,
    ) {
        let replaced = all.iter().rposition(|entry| entry.2.is_absolute()).unwrap_or(0);
        self.is_kept.extend(repeat_n(false, replaced));
        let chain = &all[replaced..];
        if chain.len() < LEAST_THINNED {
            self.is_kept.extend(repeat_n(true, chain.len()));
        } else if let Some(needed) = thinner.needed(chain) {
            self.is_kept.extend(needed);
        } else if let Some(combined) = thinner.combined(chain, own_bytes) {
            self.is_kept.extend(chain[..chain.len() - 1].iter().map(|entry| entry.2.is_absolute()));
            self.combined.insert(self.is_kept.len(), Arc::new(combined));
            self.is_kept.push(true);
        } else {
            self.is_kept.extend(repeat_n(true, chain.len()));
        }
    }

    /// What is left of the same entries.
    pub fn applied_to<'a>(
        &'a self,
        entries: impl Iterator<Item = Borrowed<'a>> + Clone,
    ) -> impl Iterator<Item = Borrowed<'a>> + Clone {
        let kept = entries.enumerate().filter(|(place, _)| self.is_kept.get(*place) != Some(&false));
        kept.map(|(place, (number, ordinal, it))| (number, ordinal, self.combined.get(&place).unwrap_or(it)))
    }
}

/// Numbers the keywords, so that each operation's are read only once, however long they are.
struct Thinner<'a> {
    segment: &'a Segment,
    name: &'a str,
    column: Option<&'a Column>,
    numbers: HashMap<&'a str, usize>,
    words: Vec<&'a str>,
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
    /// Whether each of one document's operations is needed, or `None` if its list might fill up. Only the
    /// first may be absolute.
    fn needed(&mut self, chain: &[Borrowed<'a>]) -> Option<Vec<bool>> {
        let (_, ordinal, first) = chain.first()?;
        chain.iter().for_each(|logged| self.read(logged.2));
        let steps = Vec::from_iter(chain.iter().map(|logged| &self.steps[&address(logged.2)]));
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

    /// One amendment that does what all those of the chain do, which must have been read. It is `None` unless that takes less
    /// than the `own_bytes` of the amendments, which leave out what other documents share.
    fn combined(&self, chain: &[Borrowed], own_bytes: impl Fn(&Borrowed) -> usize) -> Option<Operation> {
        let (absolute, amendments) = chain.split_at(usize::from(chain[0].2.is_absolute()));
        let &(_, ordinal, _) = amendments.last()?;
        let (length, held) = match absolute {
            [(.., set)] => self.steps.get(&address(set)).map(|it| (it.add.len(), it.add.clone()))?,
            _ => self.upserted_list(ordinal)?,
        };
        let step = net_step(length, held, amendments.iter().map(|logged| &self.steps[&address(logged.2)]));
        let named = step.remove.iter().chain(&step.add);
        let bytes: usize = named.map(|&word| size_of::<String>() + self.words[word].len()).sum();
        (bytes < amendments.iter().map(own_bytes).sum()).then(|| {
            let [remove, add] =
                [step.remove, step.add].map(|all| all.iter().map(|&word| self.words[word].into()).collect());
            Operation::Amend { remove, add }
        })
    }

    /// The length of the document's own list, and those of its keywords that have numbers. It is `None` if the
    /// document can't be read.
    fn upserted_list(&self, ordinal: u32) -> Option<(usize, Vec<usize>)> {
        let document = self.segment.document(ordinal).ok()?;
        let Some(Value::Keywords(list)) = document.attributes.get(self.name) else {
            return Some((0, Vec::new()));
        };
        Some((list.len(), list.iter().filter_map(|word| self.numbers.get(word.as_str()).copied()).collect()))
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
            let holders = self.column.and_then(|column| {
                let place = column.place_of(&Value::key_of_keyword(word))?;
                Some(column.holders(place..place + 1))
            });
            self.words.push(word);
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
        self.segment.record_bytes(ordinal).ok().is_none_or(is_too_long)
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

/// The one step that does what all these do to a list of `length` keywords, among which are those in `held`. It
/// adds only what found room, and removes first, so all of that finds room again.
fn net_step<'a>(mut length: usize, held: Vec<usize>, steps: impl Iterator<Item = &'a Step>) -> Step {
    let mut held = held.into_iter().counts();
    let mut remove = Vec::new();
    // Each added keyword that is still in the list, with the time of its addition.
    let mut added = HashMap::default();
    let mut additions = 0;
    for step in steps {
        for word in &step.remove {
            let copies = held.remove(word).inspect(|_| remove.push(*word));
            length -= copies.or_else(|| added.remove(word).map(|_| 1)).unwrap_or(0);
        }
        for word in &step.add {
            if length < Value::MAX_KEYWORDS && !held.contains_key(word) && !added.contains_key(word) {
                added.insert(*word, additions);
                additions += 1;
                length += 1;
            }
        }
    }
    Step { remove, add: added.into_iter().sorted_by_key(|it| it.1).map(|it| it.0).collect() }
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
