//! Sorts many rank keys quickly, by sorting integers that stand for them.
//!
//! Each key is packed into one 64-bit number: its score, then a few bits of its id (the *sketch*),
//! then its index. Two numbers that differ before the index are in the same order as their keys.
//! Keys whose numbers are equal up to the index are sorted again among themselves.

use crate::RankKey;

const INDEX_BITS: u32 = 24;
const DIGIT_BITS: u32 = 10;
const DIGITS: usize = 4;
/// Below the first of these sizes it is quicker to compare the keys themselves. Below the second it
/// is quicker to sort the numbers by comparison than by radix.
const MIN_SKETCHED: usize = 32;
const MIN_COUNTED: usize = 384;
/// Keys that are still alike after this many sketches are compared. Each sketch reads them from
/// their start, and may tell only one from the rest, as when each is a prefix of the next.
const MAX_SKETCHES: u32 = 4;

/// Sorts `indexes` by their keys. Every index must be below `end`.
pub(crate) fn sort<'a>(indexes: &mut [usize], end: usize, key_of: &impl Fn(usize) -> &'a RankKey) {
    sort_by_sketches(indexes, end, key_of, MAX_SKETCHES);
}

fn sort_by_sketches<'a>(
    indexes: &mut [usize],
    end: usize,
    key_of: &impl Fn(usize) -> &'a RankKey,
    sketches_left: u32,
) {
    if sketches_left == 0 || indexes.len() < MIN_SKETCHED || end >> INDEX_BITS != 0 {
        return indexes.sort_unstable_by_key(|&index| key_of(index));
    }
    let mut numbers = numbers(indexes, key_of);
    if numbers.len() < MIN_COUNTED {
        numbers.sort_unstable()
    } else {
        sort_by_counting(&mut numbers)
    }
    for (index, number) in indexes.iter_mut().zip(&numbers) {
        *index = (number % (1 << INDEX_BITS)) as usize;
    }
    let mut start = 0;
    for alike in numbers.chunk_by(|a, b| a >> INDEX_BITS == b >> INDEX_BITS).map(<[u64]>::len) {
        match alike {
            1 => {}
            _ if alike == numbers.len() => indexes.sort_unstable_by_key(|&index| key_of(index)),
            _ => sort_by_sketches(&mut indexes[start..start + alike], end, key_of, sketches_left - 1),
        }
        start += alike;
    }
}

/// Packs each key into a number. The sketch gets the bits that are left once the range of the
/// scores has been covered.
fn numbers<'a>(indexes: &[usize], key_of: &impl Fn(usize) -> &'a RankKey) -> Vec<u64> {
    let keys = indexes.iter().map(|&index| key_of(index));
    let places = Vec::from_iter(keys.clone().map(|key| key.score.descending()));
    let (first, last) = places.iter().fold((u32::MAX, 0), |(first, last), &it| (first.min(it), last.max(it)));
    let bits = (u32::BITS - INDEX_BITS + (last - first).leading_zeros()).min(u32::BITS);
    let sketches = sketches(keys.map(|key| key.id.as_str().as_bytes()), bits);
    let number = |((&index, place), sketch): ((&usize, u32), u32)| {
        (u64::from(place - first) << bits | u64::from(sketch)) << INDEX_BITS | index as u64
    };
    indexes.iter().zip(places).zip(sketches).map(number).collect()
}

/// Computes each id's sketch: its first `room` bits, skipping those that are the same in all ids.
/// For ids that differ only in decimal digits, that takes at most four bits from each digit.
fn sketches<'a>(ids: impl ExactSizeIterator<Item = &'a [u8]> + Clone, mut room: u32) -> Vec<u32> {
    let mut sketches = vec![0u32; ids.len()];
    let mut start = 0;
    let mut longest = 1;
    while start < longest {
        let heads = Vec::from_iter(ids.clone().map(|id| {
            longest = id.len().max(longest);
            head(id, start)
        }));
        let differing = heads.iter().fold(0, |bits, head| bits | head ^ heads[0]);
        for (byte, bits) in (1..).zip(differing.to_be_bytes()).filter(|&(_, bits)| bits != 0) {
            let width = u8::BITS - bits.leading_zeros();
            let taken = width.min(room);
            let shift = u64::BITS - 8 * byte + width - taken;
            let mask = (1 << taken) - 1;
            for (sketch, head) in sketches.iter_mut().zip(&heads) {
                *sketch = *sketch << taken | (head >> shift) as u32 & mask;
            }
            room -= taken;
            if room == 0 {
                return sketches;
            }
        }
        start += size_of::<u64>();
    }
    sketches
}

/// The eight bytes from `start` on as a big-endian number, padded with zeros.
#[inline]
pub(crate) fn head(id: &[u8], start: usize) -> u64 {
    let end = id.len().min(start + 8);
    let eight = match id[..end].last_chunk() {
        Some(&eight) => u64::from_be_bytes(eight),
        None => id.iter().fold(0, |eight, &byte| eight << 8 | u64::from(byte)),
    };
    eight.unbounded_shl(8 * (start + 8 - end) as u32)
}

/// A least-significant-digit radix sort on all bits but the index. Libraries use digits of one
/// byte, which would take more passes.
fn sort_by_counting(numbers: &mut Vec<u64>) {
    let digit = |number: u64, at: usize| {
        (number >> (INDEX_BITS + DIGIT_BITS * at as u32)) as usize % (1 << DIGIT_BITS)
    };
    let mut counts = [[0u32; 1 << DIGIT_BITS]; DIGITS];
    for &number in numbers.iter() {
        (0..DIGITS).for_each(|at| counts[at][digit(number, at)] += 1);
    }
    let mut moved = vec![0; numbers.len()];
    for (at, places) in counts.iter_mut().enumerate() {
        places.iter_mut().fold(0, |before, place| before + std::mem::replace(place, before));
        let moved_to = &mut moved[..];
        for &number in numbers.iter() {
            let place = &mut places[digit(number, at)];
            moved_to[*place as usize] = number;
            *place += 1;
        }
        std::mem::swap(numbers, &mut moved);
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::Score;

    #[test]
    fn a_sketch_is_the_first_bits_that_differ() {
        let sketch = |ids: [&str; 2]| sketches(ids.iter().map(|id| id.as_bytes()), 32);
        assert_eq!(sketch(["DOC-000010-x9", "DOC-000030-x2"]), [0x19, 0x32]);
        assert_eq!(sketch(["\0z", "az"]), [0, 0x61]);
        assert_eq!(sketch(["", "\x7f\x7f\x7f\x7fa\x7f"]), [0, 0xffff_fffc]);
    }

    #[test]
    fn a_head_is_eight_bytes_filled_up_with_zeros() {
        for (length, start) in (0..18).flat_map(|length| [0, 8, 16].map(|start| (length, start))) {
            let id = &b"between the tides"[..length];
            assert_eq!(head(id, start).to_be_bytes(), [id, &[0; 24]].concat()[start..][..8]);
        }
    }

    #[test]
    fn indexes_too_large_for_a_number_are_sorted_too() {
        let keys = [0.0, 1.0].map(|it| RankKey::just_below(Score::new(it)));
        let end = 1 << (INDEX_BITS + 1);
        let mut indexes = [0, end - 1].repeat(MIN_SKETCHED);
        sort(&mut indexes, end, &|index| &keys[index % 2]);
        assert_eq!(indexes, [[end - 1; MIN_SKETCHED], [0; MIN_SKETCHED]].concat());
    }

    #[test]
    fn keys_that_are_prefixes_of_each_other_are_read_only_a_few_times_each() {
        let key = |length| RankKey { score: Score::ZERO, id: ("c3a9".repeat(length) + " éé").into() };
        let keys = Vec::from_iter((0..600).map(key));
        let mut indexes = Vec::from_iter((0..keys.len()).map(|index| index * 7 % keys.len()));
        let reads = std::cell::Cell::new(0);
        sort(&mut indexes, keys.len(), &|index| {
            reads.set(reads.get() + 1);
            &keys[index]
        });
        assert!(indexes.into_iter().eq(0..keys.len()));
        assert!(reads.get() < 100 * keys.len(), "{} reads", reads.get());
    }

    fn scores() -> impl Strategy<Value = Vec<f32>> {
        prop_oneof![
            vec(any::<f32>(), 1..4),
            vec(any::<f32>(), 300),
            vec(1f32..3.0, 300),
            vec(-1.001f32..-1.0, 9)
        ]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(100))]

        #[test]
        fn sorting_integers_equals_comparing(
            stem in "[ab]{0,10}",
            scores in scores(),
            hits in vec((0..300usize, "(a{8})?[\0aé]{0,5}"), 0..2 * MIN_COUNTED),
        ) {
            let key = |(score, end): (usize, String)| RankKey {
                score: Score::new(scores[score % scores.len()]),
                id: format!("{stem}{end}").into(),
            };
            let mut keys: Vec<RankKey> = hits.into_iter().map(key).collect();
            let sorted = RankKey::sorted(keys.clone());
            keys.sort();
            assert_eq!((&sorted, &RankKey::sorted(keys.clone())), (&keys, &keys));
        }
    }
}
