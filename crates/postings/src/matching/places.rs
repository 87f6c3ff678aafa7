//! A set of places in a [batch](super::batch) of documents, as one bit for each token.
//!
//! Phrases and proximity are then shifts, ANDs and ORs of whole words. Unlike a merge of sorted lists
//! of positions, that has no branch to mispredict, and the terms of a wildcard need no sorting.

use crate::doc_set::ones;

pub const WORD_BITS: usize = u64::BITS as usize;

#[derive(Clone)]
pub struct Places {
    pub words: Vec<u64>,
}

impl Places {
    pub fn none(words: usize) -> Self {
        Self { words: vec![0; words] }
    }

    #[inline]
    pub fn insert(&mut self, place: usize) {
        self.words[place / WORD_BITS] |= 1 << (place % WORD_BITS);
    }

    pub fn is_empty(&self) -> bool {
        self.words.iter().all(|&word| word == 0)
    }

    /// Ascending.
    pub fn iter(&self) -> impl Iterator<Item = usize> {
        let words = self.words.iter().enumerate();
        words.flat_map(|(index, &word)| ones(word, 0).map(move |bit| index * WORD_BITS + bit as usize))
    }

    pub fn and(mut self, other: &Self) -> Self {
        self.words.iter_mut().zip(&other.words).for_each(|(word, other)| *word &= other);
        self
    }

    pub fn or(mut self, other: &Self) -> Self {
        self.words.iter_mut().zip(&other.words).for_each(|(word, other)| *word |= other);
        self
    }

    /// Moves every place on by `steps`. Those that pass the end of the batch are lost.
    pub fn advanced(self, steps: usize) -> Self {
        if steps == 0 {
            return self;
        }
        let (whole_words, bits) = (steps / WORD_BITS, (steps % WORD_BITS) as u32);
        let mut words = Vec::with_capacity(self.words.len() + 1);
        words.resize(whole_words.min(self.words.len()), 0);
        words.extend(self.words.first().map(|first| first << bits));
        let pairs = self.words.iter().zip(self.words.iter().skip(1));
        // Two shifts, since one by 64 is not defined.
        words.extend(pairs.map(|(before, word)| word << bits | before >> 1 >> (63 - bits)));
        words.truncate(self.words.len());
        Self { words }
    }

    /// The places that are 1 to `distance` past a member in the same document. `continues` has a word of
    /// ones for each word that is not its document's first, and of zeros for the others.
    pub fn followers(&self, distance: u32, continues: &[u64]) -> Self {
        let mut words: Vec<u64> = self.words.iter().map(|word| word << 1).collect();
        // Each pass doubles how far a member reaches within its own word.
        let mut reached = 1;
        while reached < distance.min(u64::BITS) {
            let step = reached.min(distance - reached);
            words.iter_mut().for_each(|word| *word |= *word << step);
            reached += step;
        }
        // How many places of the next word the members before it reach.
        let mut carried: u32 = 0;
        for ((word, &members), &continues) in words.iter_mut().zip(&self.words).zip(continues) {
            carried &= continues as u32;
            *word |= !u64::MAX.unbounded_shl(carried);
            let from_here = if members == 0 { 0 } else { distance.saturating_sub(members.leading_zeros()) };
            carried = from_here.max(carried.saturating_sub(u64::BITS));
        }
        Self { words }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn advancing_and_following_equal_their_definitions(
            members in vec(0..6 * WORD_BITS, 0..8),
            is_first in vec(any::<bool>(), 6),
            distance in 1..200u32,
        ) {
            let mut places = Places::none(6);
            members.iter().for_each(|&place| places.insert(place));
            let steps = distance as usize;
            let advanced = places.iter().map(|place| place + steps).filter(|&place| place < 6 * WORD_BITS);
            prop_assert!(places.clone().advanced(steps).iter().eq(advanced));

            let document = |place: usize| is_first[..=place / WORD_BITS].iter().filter(|&&it| it).count();
            let follows = |&place: &usize| {
                members.iter().any(|&it| it < place && place - it <= steps && document(it) == document(place))
            };
            let continues = Vec::from_iter(is_first.iter().map(|&it| if it { 0 } else { u64::MAX }));
            prop_assert!(places.followers(distance, &continues).iter().eq((0..6 * WORD_BITS).filter(follows)));
        }
    }
}
