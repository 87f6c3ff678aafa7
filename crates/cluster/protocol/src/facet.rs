//! The coordinator's end of a facet: what to ask the shards in each round, and why the resulting counts are exact.
//!
//! An attribute may have millions of values, so each shard first sends only its commonest ones, together with
//! a count that none of its other values exceeds. The sum of those counts is the *slack*. No value's true
//! count is more than the slack above the sum of what was sent for it.
//!
//! - If there is no slack, every count is exact.
//! - If the slack is less than the n-th highest sum, a value that no shard sent can't be in the top n. A
//!   second round then fetches the exact counts of the values that could be (Cao and Wang, "Efficient top-K
//!   query calculation in distributed networks", 2004).
//! - Otherwise all values are counted, page by page in the order of their keys.

use std::cmp::Reverse;

use tideline_model::{Bucket, Counts, Facet, Tally, TallySelection, Value};

/// Each shard first sends this many values for each one that is wanted, and at least
/// [`TallySizes::commonest`].
const VALUES_PER_WANTED: u32 = 2;

/// How many values a shard sends at a time. These sizes affect only the cost, never the answer.
#[derive(Clone, Copy, Debug)]
pub struct TallySizes {
    pub commonest: u32,
    pub page: u32,
}

/// The state of one facet, which is carried from round to round.
#[derive(Clone, Debug)]
pub struct FacetCount {
    facet: Facet,
    page: u32,
    /// What the next round asks for, or `None` once the facet is exact.
    next: Option<TallySelection>,
    /// The exact counts of the values that may still be in the answer.
    exact: Counts,
}

impl FacetCount {
    pub fn new(facet: Facet, sizes: TallySizes) -> Self {
        let first = match facet {
            Facet::Top(top) => TallySelection::Commonest(sizes.commonest.max(VALUES_PER_WANTED * top)),
            Facet::Per(_) => first_page(sizes.page),
        };
        Self { facet, page: sizes.page, next: Some(first), exact: Counts::default() }
    }

    /// What to ask every shard for next, or `None` once the facet is exact.
    pub fn next(&self) -> Option<&TallySelection> {
        self.next.as_ref()
    }

    /// Takes the answer of every shard to [`Self::next`].
    pub fn take(&mut self, tallies: &[Tally]) {
        self.next = match (self.next.take(), self.facet) {
            (Some(TallySelection::Commonest(_)), Facet::Top(top)) => self.take_commonest(top, tallies),
            (selection, _) => add_page(&mut self.exact, tallies, selection),
        };
        if let Facet::Top(top) = self.facet {
            let mut top_values = top_values(&self.exact, top);
            top_values.sort_unstable();
            self.exact = top_values.into_iter().collect();
        }
    }

    /// The total size of the values that are being held, for limiting memory.
    pub fn key_bytes(&self) -> usize {
        self.exact.key_bytes()
    }

    /// The facet's result. Returns `None` if a shard sent a key that doesn't decode to a value.
    pub fn buckets(&self) -> Option<Vec<Bucket>> {
        let ordered = match self.facet {
            Facet::Top(top) => top_values(&self.exact, top),
            Facet::Per(_) => self.exact.iter().collect(),
        };
        ordered.into_iter().map(|(key, count)| Some(Bucket { value: Value::of_key(key)?, count })).collect()
    }

    fn take_commonest(&mut self, top: u32, tallies: &[Tally]) -> Option<TallySelection> {
        let sent: Counts = sum(tallies).collect();
        let slack = tallies.iter().map(|tally| tally.withheld).fold(0, u64::saturating_add);
        if slack == 0 {
            self.exact = sent;
            return None;
        }
        // At least `top` values have this count or more, so one that has less is not in the answer.
        let threshold = top_values(&sent, top).get(top as usize - 1).map_or(0, |&(_, count)| count);
        if slack >= threshold {
            return Some(first_page(self.page));
        }
        Some(TallySelection::Only(sent.iter().filter(|&(_, count)| count >= threshold - slack).collect()))
    }
}

/// Asks for the first `limit` values. Every key has at least one byte, so all of them come after the empty key.
pub fn first_page(limit: u32) -> TallySelection {
    TallySelection::After { key: Vec::new(), limit }
}

/// Adds the shards' answers to `asked` to the exact counts, and returns the request for the next page, if there is one.
///
/// A shard that stopped at the page's limit may hold any key after its last. So only the keys up to the
/// lowest such stop are complete, and the rest are asked for again.
pub fn add_page(
    exact: &mut Counts,
    tallies: &[Tally],
    asked: Option<TallySelection>,
) -> Option<TallySelection> {
    let stopped = tallies.iter().filter(|tally| tally.withheld > 0);
    let end = stopped.map(|tally| tally.counts.last_key().unwrap_or_default()).min();
    exact.extend(sum(tallies).take_while(|&(key, _)| end.is_none_or(|end| key <= end)));
    match asked? {
        TallySelection::After { limit, .. } => Some(TallySelection::After { key: end?.to_vec(), limit }),
        TallySelection::Commonest(_) | TallySelection::Only(_) => None,
    }
}

fn sum(tallies: &[Tally]) -> impl Iterator<Item = (&[u8], u64)> {
    Counts::sum(tallies.iter().map(|tally| tally.counts.iter()))
}

/// Returns the `top` values with the highest counts. Among equal counts, lower keys come first.
fn top_values(counts: &Counts, top: u32) -> Vec<(&[u8], u64)> {
    let mut all: Vec<_> = counts.iter().collect();
    if all.len() > top as usize {
        all.select_nth_unstable_by_key(top as usize, |&(key, count)| (Reverse(count), key));
        all.truncate(top as usize);
    }
    all.sort_unstable_by_key(|&(key, count)| (Reverse(count), key));
    all
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;

    type Shard = BTreeMap<i64, u64>;

    /// A shard's answer. Among equal counts it withholds the lowest keys, which is the worst case, since
    /// those would win a tie.
    fn answer(shard: &Shard, selection: &TallySelection) -> Tally {
        let mut all: Vec<_> =
            shard.iter().map(|(&value, &count)| (Value::Integer(value).key(), count)).collect();
        let limit = match selection {
            TallySelection::After { key, limit } => {
                all.retain(|entry| entry.0 > *key);
                *limit as usize
            }
            TallySelection::Commonest(limit) => {
                all.sort_by_key(|entry| Reverse((entry.1, entry.0.clone())));
                *limit as usize
            }
            TallySelection::Only(keys) => {
                all.retain(|entry| keys.contains(&entry.0));
                usize::MAX
            }
        };
        let withheld = all.get(limit).map_or(0, |entry| entry.1);
        all.truncate(limit);
        all.sort();
        Tally { counts: all.into_iter().collect(), withheld }
    }

    /// The buckets, and how many rounds they took.
    fn count(shards: &[Shard], top: u32) -> (Vec<Bucket>, u32) {
        let mut facet = FacetCount::new(Facet::Top(top), TallySizes { commonest: 1, page: 2 });
        let mut rounds = 0;
        while let Some(selection) = facet.next() {
            let tallies: Vec<Tally> = shards.iter().map(|shard| answer(shard, selection)).collect();
            facet.take(&tallies);
            rounds += 1;
        }
        (facet.buckets().unwrap(), rounds)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4000))]

        #[test]
        fn the_top_is_that_of_all_counts_whatever_shards_withhold(
            shards in vec(btree_map(-4..8i64, prop_oneof![3 => 1..4u64, 1 => 1..20u64], 0..10), 1..4),
            top in 1..4u32,
        ) {
            let mut all = Shard::new();
            shards.iter().flatten().for_each(|(&value, count)| *all.entry(value).or_default() += count);
            let mut expected: Vec<_> =
                all.into_iter().map(|(value, count)| Bucket { value: Value::Integer(value), count }).collect();
            expected.sort_by_key(|bucket| Reverse(bucket.count));
            expected.truncate(top as usize);
            prop_assert_eq!(count(&shards, top).0, expected);
        }
    }

    #[test]
    fn a_value_that_is_first_on_no_shard_can_win() {
        let shards = [10, 20, 30].map(|own| Shard::from([(1, 4), (own, 5), (own + 1, 5)]));
        assert_eq!(count(&shards, 1).0, [Bucket { value: Value::Integer(1), count: 12 }]);
    }

    #[test]
    fn a_facet_holds_the_keys_of_its_top_and_no_others() {
        let mut facet = FacetCount::new(Facet::Top(2), TallySizes { commonest: 3, page: 3 });
        facet.take(&[Tally { counts: Counts::from_iter([("a", 1), ("bb", 2), ("cccc", 3)]), withheld: 0 }]);
        assert_eq!(facet.key_bytes(), "bb".len() + "cccc".len());
    }

    #[test]
    fn a_long_tail_is_not_fetched() {
        let shard: Shard = (1..1000).map(|value| (value, 10_000 / value as u64)).collect();
        assert_eq!(count(&[shard.clone(), shard], 3).1, 2);
    }
}
