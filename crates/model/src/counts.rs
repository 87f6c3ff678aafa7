//! How many documents hold each value of an attribute. Facets and `related` are both made of this.

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// Distinct [keys](crate::Value::key) in ascending order, each with a count.
///
/// The keys lie end to end, since a million separate strings would take longer to make and to free
/// than the search that needs them. One that a peer has garbled gives wrong keys, but never a panic.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Counts {
    #[serde(with = "serde_bytes")]
    keys: Vec<u8>,
    /// Where each key ends, and its count.
    entries: Vec<(usize, u64)>,
}

impl Counts {
    /// Adds up lists that each have distinct keys in ascending order.
    pub fn sum<'a>(
        lists: impl IntoIterator<Item = impl Iterator<Item = (&'a [u8], u64)>>,
    ) -> impl Iterator<Item = (&'a [u8], u64)> {
        let merged = lists.into_iter().kmerge_by(|a, b| a.0 < b.0);
        merged.coalesce(|a, b| if a.0 == b.0 { Ok((a.0, a.1.saturating_add(b.1))) } else { Err((a, b)) })
    }

    /// One value's part in a fingerprint. Parts are added with wrapping, so the fingerprint of some
    /// documents is the same however they are divided among segments and shards.
    pub fn fingerprint_of((key, count): (&[u8], u64)) -> u64 {
        XxHash3_64::oneshot(key).wrapping_mul(count)
    }

    pub fn fingerprint(&self) -> u64 {
        self.iter().map(Self::fingerprint_of).fold(0, u64::wrapping_add)
    }

    /// `key` is above all that are here.
    pub fn push(&mut self, key: &[u8], count: u64) {
        self.keys.extend_from_slice(key);
        self.entries.push((self.keys.len(), count));
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Of all keys together.
    pub fn key_bytes(&self) -> usize {
        self.keys.len()
    }

    #[inline]
    pub fn key(&self, place: usize) -> &[u8] {
        let start = place.checked_sub(1).map_or(0, |before| self.entries[before].0);
        self.keys.get(start..self.entries[place].0).unwrap_or_default()
    }

    pub fn last_key(&self) -> Option<&[u8]> {
        self.len().checked_sub(1).map(|last| self.key(last))
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        let place = partition_point(0..self.len(), |place| self.key(place) < key);
        place < self.len() && self.key(place) == key
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], u64)> {
        self.entries.iter().enumerate().map(|(place, &(_, count))| (self.key(place), count))
    }
}

/// The keys must ascend.
impl<K: AsRef<[u8]>> Extend<(K, u64)> for Counts {
    fn extend<I: IntoIterator<Item = (K, u64)>>(&mut self, entries: I) {
        entries.into_iter().for_each(|(key, count)| self.push(key.as_ref(), count));
    }
}

/// The keys must ascend.
impl<K: AsRef<[u8]>> FromIterator<(K, u64)> for Counts {
    fn from_iter<I: IntoIterator<Item = (K, u64)>>(entries: I) -> Self {
        let mut counts = Self::default();
        counts.extend(entries);
        counts
    }
}

/// The first of `places` that fails a test which holds for a beginning of them, or else their end.
/// It looks near their start first, so a walk through two sorted lists costs by the shorter one.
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

    #[test]
    fn a_search_from_the_start_finds_every_boundary() {
        for (start, end, boundary) in itertools::iproduct!(0..4, 4..20, 0..22) {
            assert_eq!(partition_point(start..end, |place| place < boundary), boundary.clamp(start, end));
        }
    }
}
