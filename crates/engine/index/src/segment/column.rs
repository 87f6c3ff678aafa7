//! A column: one attribute of one segment, stored inverted as its distinct values in order, each
//! with the documents that hold it.
//!
//! A filter then needs only a binary search among the values and a slice of ordinals, so its cost
//! depends on how many documents pass. Three words are used throughout. A *key* is a value encoded
//! by [`Value::key`], a value's *place* is its index in the sorted order, and its *holders* are the
//! documents that have it. A document with a list is a holder of each keyword in the list.

mod by_ordinal;
mod filling;

use std::borrow::Cow;
use std::ops::{Bound, Range};
use std::sync::OnceLock;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tideline_kernels::prefetch;
use tideline_model::{Counts, Value, partition_point};
use tideline_postings::DocSet;

pub(crate) use self::by_ordinal::ByOrdinal;
pub(crate) use self::filling::{Filling, HolderCounts};
use super::span;

/// A binary search for one key takes about as long as stepping through this many keys in sequence.
const STEPS_A_SEARCH: usize = 12;
/// So many keys are sought side by side.
const KEYS_AT_ONCE: usize = 32;

/// The index of one attribute in one segment. It maps each value's key to the documents that hold
/// the value.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Column {
    /// The distinct keys in ascending order, stored end to end.
    #[serde(with = "serde_bytes")]
    keys: Vec<u8>,
    key_ends: Vec<usize>,
    /// The ordinals of all holders, sorted by key and then by ordinal.
    holders: Vec<u32>,
    /// The index in `holders` at which each key's holders begin.
    starts: Vec<u32>,
    #[serde(skip)]
    by_ordinal: OnceLock<ByOrdinal>,
}

/// The keys under which a column lists a document that has `value`.
pub(crate) fn keys_of(value: &Value) -> Vec<Vec<u8>> {
    match value {
        Value::Keywords(_) => value.members().iter().map(Value::key).collect(),
        single => vec![single.key()],
    }
}

impl Column {
    /// Builds a column from pairs of a key and a holder. They may come in any order, and more than
    /// once.
    pub fn new(mut pairs: Vec<(Cow<[u8]>, u32)>) -> Self {
        pairs.sort_unstable();
        pairs.dedup();
        let mut column = Self::default();
        for alike in pairs.chunk_by(|a, b| a.0 == b.0) {
            column.push(&alike[0].0, alike.iter().map(|pair| pair.1));
        }
        column
    }

    /// Reads and checks what [`Self::to_bytes`] gave, in a segment of so many documents.
    pub fn from_bytes(bytes: &[u8], documents: u32) -> Option<Self> {
        let column = postcard::from_bytes(bytes).map(Self::shrunk).ok()?;
        column.is_well_formed(documents).then_some(column)
    }

    /// The fields in postcard, which has no tags. So their order and types can't change.
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, Vec::with_capacity(self.heap_bytes())).expect("plain data")
    }

    /// A copy of this column in which the documents in `replaced` have their values from `other`
    /// instead. `other` must hold no other documents. It takes one pass over both columns.
    pub fn overlaid(&self, replaced: &DocSet, other: &Column) -> Self {
        let mut column = Self::default();
        column.holders.reserve(self.holders.len() + other.holders.len());
        for either in self.lists().merge_join_by(other.lists(), |old, new| old.0.cmp(new.0)) {
            let (old, new) = either.left_and_right();
            let key = old.or(new).expect("one of the two has the key").0;
            let [old, new] = [old, new].map(|list| list.map_or(&[][..], |list| list.1).iter().copied());
            column.push(key, old.filter(|&holder| !replaced.contains(holder)).merge(new));
        }
        column.shrunk()
    }

    /// The column without the spare room that pushing leaves.
    pub fn shrunk(mut self) -> Self {
        self.keys.shrink_to_fit();
        self.key_ends.shrink_to_fit();
        self.holders.shrink_to_fit();
        self.starts.shrink_to_fit();
        self
    }

    /// The column turned round. The first call takes a few passes over the holders, and no key may be pushed after it.
    pub fn by_ordinal(&self) -> &ByOrdinal {
        self.by_ordinal.get_or_init(|| ByOrdinal::new(self))
    }

    /// About the most that [`Self::by_ordinal`] takes. It is 0 once that has been made.
    pub fn memory_to_turn_round(&self) -> usize {
        if self.by_ordinal.get().is_some() { 0 } else { 2 * size_of_val(&self.holders[..]) }
    }

    /// About how many values a document has on average, judged by the last holders of a few keys.
    pub fn mean_values(&self) -> usize {
        let some = self.places().step_by(self.starts.len().div_ceil(KEYS_AT_ONCE).max(1));
        let last = some.filter_map(|place| self.holders(place..place + 1).last()).max();
        self.holders.len() / (last.map_or(0, |&last| last as usize) + 1)
    }

    /// A column with only the values of these documents. It takes time by their number.
    pub fn only(&self, documents: &DocSet) -> Self {
        let by_ordinal = self.by_ordinal();
        let mut pairs = Vec::with_capacity(documents.len() as usize);
        documents.iter().for_each(|ordinal| {
            pairs.extend(by_ordinal.places(ordinal).map(|place| (place as u64) << 32 | u64::from(ordinal)));
        });
        pairs.sort_unstable();
        let lists = || pairs.chunk_by(|a, b| a >> 32 == b >> 32);
        // The keys are found before any is copied, so that the cache misses overlap.
        let keys = Vec::from_iter(lists().map(|list| self.key((list[0] >> 32) as usize)));
        let mut column = Self {
            keys: Vec::with_capacity(keys.iter().map(|key| key.len()).sum()),
            key_ends: Vec::with_capacity(keys.len()),
            holders: Vec::with_capacity(pairs.len()),
            starts: Vec::with_capacity(keys.len()),
            by_ordinal: OnceLock::new(),
        };
        for (key, list) in keys.into_iter().zip(lists()) {
            column.push(key, list.iter().map(|&pair| pair as u32));
        }
        column
    }

    /// The place of a document's value, in the column by which the segment is sorted. The documents without a
    /// value come first there.
    pub fn place_in_sorted(&self, ordinal: u32) -> Option<usize> {
        Some(self.place_of_holder(ordinal.checked_sub(*self.holders.first()?)? as usize, 0))
    }

    /// Appends a key, which must be greater than all the others. A key without holders is left out.
    pub fn push(&mut self, key: &[u8], holders: impl Iterator<Item = u32>) {
        let start = self.holders.len();
        self.holders.extend(holders);
        if self.holders.len() > start {
            self.keys.extend_from_slice(key);
            self.key_ends.push(self.keys.len());
            self.starts.push(start as u32);
        }
    }

    /// Each key with its holders, in ascending order.
    pub fn lists(&self) -> impl Iterator<Item = (&[u8], &[u32])> {
        self.places().map(|place| (self.key(place), self.holders(place..place + 1)))
    }

    pub fn is_well_formed(&self, documents: u32) -> bool {
        let keys = self.starts.len();
        let holders = self.holders.len();
        let is_in_order = |place| {
            let holders = self.holders(place..place + 1);
            holders.is_sorted_by(|a, b| a < b) && (place == 0 || self.key(place - 1) < self.key(place))
        };
        self.key_ends.len() == keys
            && self.key_ends.iter().chain([&self.keys.len()]).is_sorted()
            && self.starts.iter().map(|&start| start as usize).chain([holders]).is_sorted()
            && self.holders.iter().all(|&holder| holder < documents)
            && (0..keys).all(is_in_order)
    }

    pub fn mean_key_bytes(&self) -> usize {
        self.keys.len() / self.starts.len().max(1)
    }

    /// The memory of all but the holders: the distinct keys, and their places by ordinal.
    pub fn key_bytes(&self) -> usize {
        let by_ordinal = self.by_ordinal.get().map_or(0, ByOrdinal::heap_bytes);
        self.keys.len() + size_of_val(&self.key_ends[..]) + size_of_val(&self.starts[..]) + by_ordinal
    }

    pub fn heap_bytes(&self) -> usize {
        self.key_bytes() + size_of_val(&self.holders[..])
    }

    pub fn places(&self) -> Range<usize> {
        0..self.starts.len()
    }

    /// The places of those `keys` that the column has, in ascending order. It is efficient whether they
    /// are far more or far fewer than the column's own.
    pub fn places_among(&self, keys: &Counts) -> Vec<usize> {
        let Some((first, last)) = keys.key_range() else { return Vec::new() };
        let places = self.keys_while(|key| key < first)..self.keys_while(|key| key <= last);
        if keys.len() * STEPS_A_SEARCH > places.len() {
            let mut is_among = keys.finder();
            return places.filter(|&place| is_among(self.key(place))).collect();
        }
        let (mut found, mut start) = (Vec::new(), places.start);
        for first in (0..keys.len()).step_by(KEYS_AT_ONCE) {
            let some = Vec::from_iter((first..keys.len().min(first + KEYS_AT_ONCE)).map(|it| keys.key(it)));
            let end = partition_point(start..places.end, |place| self.key(place) <= some[some.len() - 1]);
            self.find_side_by_side(&some, start..end, &mut found);
            start = end;
        }
        found
    }

    /// Adds the places of those `keys` that lie among `places`. Nearly every probe of a binary search misses the cache,
    /// so all searches take each step together, and no branch depends on a probe.
    fn find_side_by_side(&self, keys: &[&[u8]], places: Range<usize>, found: &mut Vec<usize>) {
        let (mut lows, mut length) = ([places.start; KEYS_AT_ONCE], places.len());
        let (lows, mut probes) = (&mut lows[..keys.len()], [&[][..]; KEYS_AT_ONCE]);
        while length > 1 {
            let half = length / 2;
            probes.iter_mut().zip(&*lows).for_each(|(probe, low)| *probe = self.key(low + half));
            probes[..keys.len()].iter().filter_map(|probe| probe.first()).for_each(prefetch);
            for ((low, probe), key) in lows.iter_mut().zip(&probes).zip(keys) {
                *low += half * usize::from(probe <= key);
            }
            length -= half;
        }
        let are_equal = |(low, key): &(&usize, &&[u8])| length > 0 && self.key(**low) == **key;
        found.extend(lows.iter().zip(keys).filter(are_equal).map(|(low, _)| low));
    }

    /// Iterates over those `places` whose value at least one of `documents` holds.
    pub fn held<'a>(&'a self, places: Range<usize>, documents: &'a DocSet) -> HeldValues<'a> {
        HeldValues { column: self, places, documents }
    }

    pub fn place_of(&self, key: &[u8]) -> Option<usize> {
        let place = self.keys_while(|other| other < key);
        (place < self.starts.len() && self.key(place) == key).then_some(place)
    }

    pub fn places_between(&self, lower: &Bound<Value>, upper: &Bound<Value>) -> Range<usize> {
        places_within(lower, upper, self.starts.len(), |limit, is_included| {
            let limit = limit.key();
            self.keys_while(|key| *key < *limit || is_included && *key == *limit)
        })
    }

    /// The holders of a range of values, sorted by value and then by ordinal.
    #[inline]
    pub fn holders(&self, places: Range<usize>) -> &[u32] {
        &self.holders[self.start(places.start)..self.start(places.end)]
    }

    /// The index of this value's first holder among all holders.
    #[inline]
    pub fn start(&self, place: usize) -> usize {
        self.starts.get(place).map_or(self.holders.len(), |&start| start as usize)
    }

    /// The place of the value under which the holder at `index` is listed. The caller knows that it
    /// is at least `first`.
    #[inline]
    pub fn place_of_holder(&self, index: usize, first: usize) -> usize {
        partition_point(first + 1..self.starts.len(), |place| self.starts[place] as usize <= index) - 1
    }

    /// Every pair of a key and one of its holders.
    pub fn pairs(&self) -> impl Iterator<Item = (&[u8], u32)> {
        let of =
            move |place| self.holders(place..place + 1).iter().map(move |&holder| (self.key(place), holder));
        self.places().flat_map(of)
    }

    /// Each document's key, indexed by ordinal. The attribute must not be a list.
    pub fn keys_by_ordinal(&self, documents: u32) -> Vec<Option<&[u8]>> {
        let mut keys = vec![None; documents as usize];
        self.pairs().for_each(|(key, ordinal)| keys[ordinal as usize] = Some(key));
        keys
    }

    #[inline]
    pub fn key(&self, place: usize) -> &[u8] {
        &self.keys[span(&self.key_ends, place)]
    }

    /// The value at a place, or `None` if that is beyond the last.
    pub fn value(&self, place: usize) -> Option<Value> {
        self.places().contains(&place).then(|| Value::of_key(self.key(place)))?
    }

    pub fn keyword(&self, place: usize) -> Option<&str> {
        Value::keyword_of_key(self.key(place))
    }

    /// The number of leading keys that pass the test, as in [`slice::partition_point`].
    pub fn keys_while(&self, is_before: impl Fn(&[u8]) -> bool) -> usize {
        let mut low = 0;
        let mut high = self.starts.len();
        while low < high {
            let middle = low.midpoint(high);
            if is_before(self.key(middle)) { low = middle + 1 } else { high = middle }
        }
        low
    }
}

/// The iterator of [`Column::held`]. It walks along the holders instead of the values, so skipping
/// a value that no document in the set holds costs almost nothing.
pub(crate) struct HeldValues<'a> {
    column: &'a Column,
    places: Range<usize>,
    documents: &'a DocSet,
}

impl HeldValues<'_> {
    /// The place of the value whose holders include the one at `offset`, counted among the holders
    /// that remain.
    fn place_at(&self, offset: usize) -> usize {
        self.column.place_of_holder(self.column.start(self.places.start) + offset, self.places.start)
    }
}

impl Iterator for HeldValues<'_> {
    type Item = usize;

    fn next(&mut self) -> Option<usize> {
        let holders = self.column.holders(self.places.clone());
        let place = self.place_at(holders.iter().position(|&holder| self.documents.contains(holder))?);
        self.places.start = place + 1;
        Some(place)
    }
}

impl DoubleEndedIterator for HeldValues<'_> {
    fn next_back(&mut self) -> Option<usize> {
        let holders = self.column.holders(self.places.clone());
        let place = self.place_at(holders.iter().rposition(|&holder| self.documents.contains(holder))?);
        self.places.end = place;
        Some(place)
    }
}

/// The indexes of a sorted list of `length` items that lie between two bounds.
/// `count_below(value, false)` must return how many items are less than `value`, and
/// `count_below(value, true)` how many are at most `value`.
pub(crate) fn places_within(
    lower: &Bound<Value>,
    upper: &Bound<Value>,
    length: usize,
    count_below: impl Fn(&Value, bool) -> usize,
) -> Range<usize> {
    let start = match lower {
        Bound::Included(value) => count_below(value, false),
        Bound::Excluded(value) => count_below(value, true),
        Bound::Unbounded => 0,
    };
    let end = match upper {
        Bound::Included(value) => count_below(value, true),
        Bound::Excluded(value) => count_below(value, false),
        Bound::Unbounded => length,
    };
    start..end.max(start)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_the_places_of_few_keys_and_of_many() {
        let key = |number: u32| format!("{number:05}").into_bytes();
        let column = Column::new((0..5000).map(|it| (key(100 + 3 * it).into(), it)).collect());
        for (first, step) in itertools::iproduct!([0, 100, 101, 15_097, 15_098], [1, 7, 37, 39, 300, 20_000])
        {
            let keys: Counts = (first..16_000).step_by(step).map(|it| (key(it), 1)).collect();
            let expected = Vec::from_iter(keys.iter().filter_map(|(key, _)| column.place_of(key)));
            assert_eq!(column.places_among(&keys), expected, "from {first} in steps of {step}");
        }
    }
}
