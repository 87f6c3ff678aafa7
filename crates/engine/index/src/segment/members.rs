//! A rank structure over a column's holders. It records which of them are in a set of documents,
//! and counts those in any range in constant time.

use std::ops::Range;

use tideline_postings::DocSet;

const WORD_BITS: usize = u64::BITS as usize;

/// One bit for each holder. It is filled without branching on membership, because a set's members
/// are scattered at random among the holders and such a branch would often be mispredicted.
pub(crate) struct MembershipBits {
    /// Each word of bits, with the number of members before it. An extra word with no members comes
    /// last.
    words: Vec<(u64, u64)>,
}

impl MembershipBits {
    pub fn new(holders: &[u32], documents: &DocSet) -> Self {
        let first = documents.bounds().start / u64::BITS;
        let set: Vec<u64> =
            (first..documents.bounds().end.div_ceil(u64::BITS)).map(|it| documents.word(it)).collect();
        let bit = |holder: u32| {
            let index = (holder / u64::BITS).wrapping_sub(first);
            set.get(index as usize).map_or(0, |word| word >> (holder % u64::BITS) & 1)
        };
        let mut words = Vec::with_capacity(holders.len() / WORD_BITS + 2);
        let mut before = 0;
        for chunk in holders.chunks(WORD_BITS) {
            let word = chunk.iter().rev().fold(0, |word, &holder| word << 1 | bit(holder));
            words.push((word, before));
            before += u64::from(word.count_ones());
        }
        words.push((0, before));
        Self { words }
    }

    /// How many of the holders in this range are members.
    #[inline]
    pub fn count(&self, indexes: Range<usize>) -> u64 {
        self.count_before(indexes.end) - self.count_before(indexes.start)
    }

    /// The index of the first member at or after `index`.
    #[inline]
    pub fn next_from(&self, index: usize) -> Option<usize> {
        let mut at = index / WORD_BITS;
        let mut word = self.words[at].0 & u64::MAX << (index % WORD_BITS);
        while word == 0 {
            at += 1;
            word = self.words.get(at)?.0;
        }
        Some(at * WORD_BITS + word.trailing_zeros() as usize)
    }

    #[inline]
    fn count_before(&self, index: usize) -> u64 {
        let (word, before) = self.words[index / WORD_BITS];
        before + u64::from((word & !(u64::MAX << (index % WORD_BITS))).count_ones())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_asking_the_set_about_each_holder() {
        let documents = DocSet::from_fn(70..300, |ordinal| ordinal % 7 < 2);
        for length in [0, 1, 63, 64, 128, 200] {
            let holders: Vec<u32> = (0..length).map(|index| index * 37 % 400).collect();
            let members = MembershipBits::new(&holders, &documents);
            for start in 0..=holders.len() {
                let found = || (start..holders.len()).filter(|&index| documents.contains(holders[index]));
                assert_eq!(members.next_from(start), found().next());
                assert_eq!(members.count(start..holders.len()), found().count() as u64);
            }
        }
    }
}
