//! A compact, sorted table of how many documents hold each value of an attribute. Facets and
//! `related` filters are both built on it.

use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::OnceLock;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::rank::sorting;
use crate::{Digest, Pacer};

/// [`Counts::finder`] compares this many heads at a time, without a branch between them.
const HEADS_AT_ONCE: usize = 8;
/// The effort of putting a short key into a table, in the units of [`Pacer::spend`].
const HASHING_EFFORT: usize = 20;

/// Distinct [encoded values](crate::Value::key), called keys, in ascending order and each with a
/// count.
///
/// The keys are stored end to end in one buffer, because allocating and freeing a million separate
/// strings would take longer than the search that needs them. If a peer sends a garbled table, it
/// gives wrong keys but never a panic.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    #[serde(with = "serde_bytes")]
    keys: Vec<u8>,
    /// For each key, the offset in `keys` at which it ends, and its count.
    #[serde(with = "packed")]
    entries: Vec<(usize, u64)>,
    #[serde(skip)]
    heads: OnceLock<Heads>,
    /// The keys' places, by their hashes.
    #[serde(skip)]
    table: OnceLock<Box<(RandomState, HashTable<usize>)>>,
    #[serde(skip)]
    summary: OnceLock<Box<CountsSummary>>,
}

/// What tells one [`Counts`] from any other, and shows none of its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CountsSummary {
    /// Of the keys alone.
    pub digest: Digest,
    /// See [`Counts::fingerprint`].
    pub fingerprint: u64,
    pub values: usize,
    /// See [`Self::dealt_by`].
    pub is_dealt: bool,
}

impl CountsSummary {
    /// The summary of values that each shard gets only by their [short hashes](Counts::short_hash). `sum` is that of the
    /// hashes in all documents within the filter's [reach](crate::Filter::reach), which then counts in the fingerprint.
    pub fn dealt_by(self, sum: u64) -> Self {
        let digest = Digest::of_fields([&self.digest.0[..], &sum.to_le_bytes()]);
        Self { digest, fingerprint: self.fingerprint.wrapping_add(sum), is_dealt: true, ..self }
    }
}

/// The places of some [`Counts`]' keys, by their [short hashes](Counts::short_hash).
pub struct ByShortHash(RandomState, HashTable<(u32, u32)>);

impl ByShortHash {
    #[inline]
    pub fn places(&self, hash: u32) -> impl Iterator<Item = usize> {
        self.1.iter_hash(self.0.hash_one(hash)).filter(move |it| it.0 == hash).map(|it| it.1 as usize)
    }
}

/// A short form of each key that is quick to compare. A key's head is the eight bytes after the
/// prefix that all keys share, read as a number.
#[derive(Clone, Debug)]
struct Heads {
    shared_bytes: usize,
    /// One head for each key, followed by [`HEADS_AT_ONCE`] copies of `u64::MAX` so that a
    /// comparison can't run off the end.
    numbers: Vec<u64>,
}

impl Counts {
    /// The memory that an entry takes beside its key.
    pub const ENTRY_BYTES: usize = size_of::<(usize, u64)>();

    /// Merges lists and adds up the counts of equal keys. Each list must have distinct keys in
    /// ascending order.
    pub fn sum<'a>(
        lists: impl IntoIterator<Item = impl Iterator<Item = (&'a [u8], u64)>>,
    ) -> impl Iterator<Item = (&'a [u8], u64)> {
        // The first 16 bytes of a key decide most comparisons, and are quicker to compare as two
        // numbers.
        let headed = lists
            .into_iter()
            .map(|list| list.map(|(key, count)| ((head_of(key, 0), head_of(key, 8), key), count)));
        let merged = headed.kmerge_by(|a, b| a.0 < b.0);
        let summed =
            merged.coalesce(|a, b| if a.0 == b.0 { Ok((a.0, a.1.saturating_add(b.1))) } else { Err((a, b)) });
        summed.map(|((.., key), count)| (key, count))
    }

    /// One entry's contribution to a fingerprint. Contributions are added with wrapping, so a set
    /// of documents has the same fingerprint however it is divided among segments and shards.
    #[inline]
    pub fn fingerprint_of((key, count): (&[u8], u64)) -> u64 {
        XxHash3_64::oneshot(key).wrapping_mul(count)
    }

    /// Nodes compare these, so it must not change.
    #[inline]
    pub fn short_hash(key: &[u8]) -> u32 {
        XxHash3_64::oneshot(key) as u32
    }

    pub async fn by_short_hash(&self, pace: &mut Pacer) -> ByShortHash {
        let (hasher, mut table) = (RandomState::default(), HashTable::with_capacity(self.len()));
        for (place, (key, _)) in (0..).zip(self.iter()) {
            let hash = Self::short_hash(key);
            table
                .insert_unique(hasher.hash_one(hash), (hash, place), |it: &(u32, u32)| hasher.hash_one(it.0));
            pace.spend(HASHING_EFFORT + key.len() / 8).await;
        }
        ByShortHash(hasher, table)
    }

    pub fn fingerprint(&self) -> u64 {
        self.iter().map(Self::fingerprint_of).fold(0, u64::wrapping_add)
    }

    /// Only the first call reads the keys.
    pub fn summary(&self) -> CountsSummary {
        **self.summary.get_or_init(|| {
            let ends =
                Digest::of_each(self.entries.iter(), |entry, bytes| bytes.extend(entry.0.to_le_bytes()));
            let digest = Digest::of([ends.0, Digest::of(&self.keys).0].as_flattened());
            Box::new(CountsSummary {
                digest,
                fingerprint: self.fingerprint(),
                values: self.len(),
                is_dealt: false,
            })
        })
    }

    /// Appends an entry. `key` must be greater than every key that is already here.
    #[inline]
    pub fn push(&mut self, key: &[u8], count: u64) {
        self.heads.take();
        self.table.take();
        self.summary.take();
        self.keys.extend_from_slice(key);
        self.entries.push((self.keys.len(), count));
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// The total length of all keys.
    pub fn key_bytes(&self) -> usize {
        self.keys.len()
    }

    /// The memory that the keys and their entries take.
    pub fn bytes(&self) -> usize {
        self.keys.len() + Self::ENTRY_BYTES * self.entries.len()
    }

    #[inline]
    pub fn key(&self, place: usize) -> &[u8] {
        let start = place.checked_sub(1).map_or(0, |before| self.entries[before].0);
        self.keys.get(start..self.entries[place].0).unwrap_or_default()
    }

    pub fn last_key(&self) -> Option<&[u8]> {
        self.key_range().map(|(_, last)| last)
    }

    /// The first key and the last, or `None` if there are none.
    pub fn key_range(&self) -> Option<(&[u8], &[u8])> {
        self.len().checked_sub(1).map(|last| (self.key(0), self.key(last)))
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        let place = partition_point(0..self.len(), |place| self.key(place) < key);
        place < self.len() && self.key(place) == key
    }

    /// Returns a function that works like [`Self::contains`] but is quicker for many keys, because
    /// it settles most of them by comparing heads. The keys must be passed in ascending order, and
    /// must lie within [`Self::key_range`].
    pub fn finder(&self) -> impl FnMut(&[u8]) -> bool {
        let Heads { shared_bytes, numbers } = self.heads.get_or_init(|| self.heads());
        let mut next = 0;
        move |key| {
            let head = head_of(key, *shared_bytes);
            if numbers[next + HEADS_AT_ONCE - 1] < head {
                next = partition_point(next..self.len(), |place| numbers[place] < head);
            }
            next += numbers[next..next + HEADS_AT_ONCE].iter().filter(|&&number| number < head).count();
            next = next.min(self.len());
            if numbers[next] != head || next == self.len() {
                return false;
            }
            self.key(next) == key || {
                next = partition_point(next..self.len(), |place| self.key(place) < key);
                next < self.len() && self.key(next) == key
            }
        }
    }

    /// Like [`Self::finder`], for keys in any order. The first call hashes all keys.
    pub fn unordered_finder(&self) -> impl Fn(&[u8]) -> bool {
        let (hasher, table) = &**self.table.get_or_init(|| {
            let (hasher, mut table) = (RandomState::default(), HashTable::with_capacity(self.len()));
            let hash = |&place: &usize| hasher.hash_one(self.key(place));
            (0..self.len()).for_each(|place| _ = table.insert_unique(hash(&place), place, hash));
            Box::new((hasher, table))
        });
        move |key| table.find(hasher.hash_one(key), |&place| self.key(place) == key).is_some()
    }

    fn heads(&self) -> Heads {
        let (first, last) = self.key_range().unwrap_or_default();
        let shared_bytes = first.iter().zip(last).take_while(|(a, b)| a == b).count();
        let numbers = self.iter().map(|(key, _)| head_of(key, shared_bytes));
        Heads { shared_bytes, numbers: numbers.chain([u64::MAX; HEADS_AT_ONCE]).collect() }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], u64)> {
        self.entries.iter().enumerate().map(|(place, &(_, count))| (self.key(place), count))
    }
}

impl PartialEq for Counts {
    fn eq(&self, other: &Self) -> bool {
        self.keys == other.keys && self.entries == other.entries
    }
}

impl Eq for Counts {}

impl Hash for Counts {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.keys, &self.entries).hash(state);
    }
}

/// The eight bytes from `start` on, padded with zeros. Padding never reverses the order of two
/// keys: at worst it makes their heads equal.
#[inline]
fn head_of(key: &[u8], start: usize) -> u64 {
    if start < key.len() { sorting::head(key, start) } else { 0 }
}

/// Serializes the entries as one string of bytes, which holds each key's length and count as
/// postcard's varints.
mod packed {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(entries: &[(usize, u64)], output: S) -> Result<S::Ok, S::Error> {
        let mut start = 0;
        let lengths = entries.iter().map(|&(end, count)| (end - std::mem::replace(&mut start, end), count));
        output.serialize_bytes(&postcard::to_stdvec(&Vec::from_iter(lengths)).expect("plain data"))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<(usize, u64)>, D::Error> {
        let bytes = serde_bytes::ByteBuf::deserialize(input)?;
        let mut entries: Vec<(usize, u64)> = postcard::from_bytes(&bytes).map_err(D::Error::custom)?;
        let mut end = 0usize;
        for (length, _) in &mut entries {
            end = end.saturating_add(*length);
            *length = end;
        }
        Ok(entries)
    }
}

/// The keys must come in ascending order.
impl<K: AsRef<[u8]>> Extend<(K, u64)> for Counts {
    fn extend<I: IntoIterator<Item = (K, u64)>>(&mut self, entries: I) {
        entries.into_iter().for_each(|(key, count)| self.push(key.as_ref(), count));
    }
}

/// The keys must come in ascending order.
impl<K: AsRef<[u8]>> FromIterator<(K, u64)> for Counts {
    fn from_iter<I: IntoIterator<Item = (K, u64)>>(entries: I) -> Self {
        let mut counts = Self::default();
        counts.extend(entries);
        counts
    }
}

/// Like [`slice::partition_point`], over a range of indexes: returns the first index for which
/// `is_before` is false, or the end of the range. It gallops from the start, so intersecting two
/// sorted lists with it takes time by the shorter list.
#[inline]
pub fn partition_point(places: std::ops::Range<usize>, is_before: impl Fn(usize) -> bool) -> usize {
    let mut low = places.start;
    let mut step = 1;
    while low + step <= places.end && is_before(low + step - 1) {
        low += step;
        step *= 2;
    }
    let mut high = places.end.min(low + step - 1);
    while low < high {
        let middle = low.midpoint(high);
        if is_before(middle) { low = middle + 1 } else { high = middle }
    }
    low
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_add_up_and_so_do_their_fingerprints() {
        let lists = [vec![("a", 1), ("c", 2)], vec![], vec![("", 5), ("c", 1)]].map(Counts::from_iter);
        let sum: Counts = Counts::sum(lists.iter().map(Counts::iter)).collect();
        assert_eq!(sum, Counts::from_iter([("", 5), ("a", 1), ("c", 3)]));
        assert_eq!(sum.fingerprint(), lists.iter().map(Counts::fingerprint).fold(0, u64::wrapping_add));
        assert_ne!(sum.fingerprint(), lists[2].fingerprint());
        assert!(sum.contains(b"") && sum.contains(b"c") && !sum.contains(b"b") && !sum.contains(b"d"));
    }

    proptest::proptest! {
        #[test]
        fn shortcuts_change_nothing(keys in proptest::collection::btree_set("(a{7}|a{14})?[\0ab]{0,4}", 0..60)) {
            let each_alone = keys.iter().rev().map(|key| [(key.as_bytes(), 1)].into_iter());
            assert!(Counts::sum(each_alone).map(|entry| entry.0).eq(keys.iter().map(String::as_bytes)));
            let counts: Counts = keys.iter().step_by(2).zip(1..).collect();
            assert!(keys.iter().all(|key| counts.unordered_finder()(key.as_bytes()) == counts.contains(key.as_bytes())));
            for step in [1, 3, 23] {
                let mut finds = counts.finder();
                let asked = keys.iter().map(String::as_bytes).filter(|&key| Some(key) <= counts.last_key());
                assert!(asked.step_by(step).all(|key| finds(key) == counts.contains(key)));
            }
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&counts).unwrap()), Ok(counts));
        }
    }

    #[test]
    fn counts_know_their_ends_and_their_size() {
        let counts = Counts::from_iter([("ab", 1), ("b", 2), ("cde", 3)]);
        assert_eq!(counts.key_range(), Some((&b"ab"[..], &b"cde"[..])));
        assert_eq!(counts.last_key(), Some(&b"cde"[..]));
        assert_eq!(counts.key_bytes(), 6);
        assert!(!counts.is_empty() && Counts::default().is_empty());
        assert_eq!(Counts::default().last_key(), None);
    }

    #[test]
    fn counts_differ_by_a_key_or_by_a_count() {
        let hasher = std::hash::RandomState::new();
        let [one, other_key, other_count] = [("a", 1), ("b", 1), ("a", 2)].map(|it| Counts::from_iter([it]));
        for other in [other_key, other_count] {
            assert_ne!(one, other);
            assert_ne!(one.fingerprint(), other.fingerprint());
            assert_ne!(hasher.hash_one(&one), hasher.hash_one(&other));
        }
    }

    /// The keys share a prefix, and in groups of three they also share the eight bytes after it.
    #[test]
    fn the_finder_skips_any_number_of_keys() {
        let key = |number: usize| format!("family-{:03}.......{}", number / 6, number % 6).into_bytes();
        let counts: Counts = (0..=600).step_by(2).map(|number| (key(number), 1)).collect();
        for step in 1..70 {
            let mut finds = counts.finder();
            for number in (0..=600).step_by(step) {
                assert_eq!(finds(&key(number)), number % 2 == 0, "key {number}, in steps of {step}");
            }
        }
    }

    #[test]
    fn a_head_is_the_next_eight_bytes_filled_up_with_zeros() {
        let heads = [0, 8, 9, 10].map(|start| head_of(b"abcdefghi", start).to_be_bytes());
        assert_eq!(heads, [*b"abcdefgh", *b"i\0\0\0\0\0\0\0", [0; 8], [0; 8]]);
    }

    #[test]
    fn a_search_from_the_start_finds_every_boundary() {
        for (start, end, boundary) in itertools::iproduct!(0..4, 4..20, 0..22) {
            assert_eq!(partition_point(start..end, |place| place < boundary), boundary.clamp(start, end));
        }
    }
}
