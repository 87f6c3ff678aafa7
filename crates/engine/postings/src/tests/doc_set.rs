//! Checks `DocSet` against an ordered set, under random operations.

use std::collections::BTreeSet;

use proptest::proptest;
use rand::Rng;

use super::{random_range, random_set, seeded};
use crate::DocSet;

const END: u32 = 300;

fn members(set: &DocSet) -> BTreeSet<u32> {
    (0..END).filter(|&ordinal| set.contains(ordinal)).collect()
}

proptest! {
    #[test]
    fn behaves_like_an_ordered_set(seed: u64) {
        let rng = &mut seeded(seed);
        let mut set = DocSet::default();
let mut twin = BTreeSet::new();
        for _ in 0..30 {
            let other = random_set(rng, 0..END);
let range = random_range(rng, 0..END);
            let ordinal = rng.random_range(0..END);
let before = (set.clone(), twin.clone());
            match rng.random_range(0..8) {
                0 => (set, twin) = (set.and(&other), &twin & &members(&other)),
                1 => (set, twin) = (set.or(&other), &twin | &members(&other)),
                2 => (set, twin) = (set.and_not(&other), &twin - &members(&other)),
                3 => (set, twin) = (set.within(range.clone()), twin.range(range).copied().collect()),
                4 => (set, twin) = (DocSet::range(range.clone()), range.collect()),
                5 => set = twin.iter().rev().copied().collect(),
                6 => _ = (set.insert(ordinal), twin.insert(ordinal)),
                _ => _ = (set.remove(ordinal), twin.remove(&ordinal)),
            }
            assert_eq!(members(&set), twin);
            assert!(set.iter().eq(twin.iter().copied()));
            assert_eq!((set.len() as usize, set.is_empty()), (twin.len(), twin.is_empty()));
            assert_eq!(set.next_from(ordinal), twin.range(ordinal..).next().copied());
            assert_eq!(members(&before.0), before.1, "a clone is not affected");
        }
    }

    #[test]
    fn keeping_members_masks_each_word(seed: u64) {
        let rng = &mut seeded(seed);
        let set = random_set(rng, 0..END).within(random_range(rng, 0..END));
        let indexes = random_range(rng, 0..END / 64 + 2);
        let before: Vec<u64> = indexes.clone().map(|_| rng.random()).collect();
        let mut after = before.clone();
        set.keep_members(indexes.start, &mut after);
        assert!(indexes.zip(before).map(|(index, word)| word & set.word(index)).eq(after));
    }
}
