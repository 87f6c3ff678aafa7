//! A set of places in a [batch](super::batch) of documents, with one bit for each token.
//!
//! Phrases and proximity then become shifts, ANDs and ORs of 64-bit words. Unlike merging sorted
//! lists of positions, that has no branches to mispredict, and the positions of a wildcard's terms
//! need no sorting.

use std::hint::select_unpredictable;
use std::ops::Range;

use tideline_kernels::Isa;

use crate::doc_set::{ones, set_bits};

pub const WORD_BITS: usize = u64::BITS as usize;
/// This many words fit in the first-level cache, so several passes over them are cheap.
const CHUNK_WORDS: usize = 512;

/// A set of token positions in the documents of one batch, with a bit for each position.
#[derive(Clone)]
pub struct Places {
    pub words: Vec<u64>,
}

impl Places {
    pub fn none(words: usize) -> Self {
        Self { words: vec![0; words] }
    }

    #[inline(always)]
    pub fn insert_all(&mut self, places: &[u32]) {
        set_bits(&mut self.words, places, 0);
    }

    pub fn is_empty(&self) -> bool {
        self.words.iter().all(|&word| word == 0)
    }

    pub fn len(&self) -> usize {
        self.words.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// A summary with one bit for each 64-bit word of this set, which is set if the word is not
    /// zero. One spare word follows, as [`Self::has_any`] requires.
    pub fn words_in_use(&self) -> Self {
        let (chunks, rest) = self.words.as_chunks::<WORD_BITS>();
        let mut used = Self::none(chunks.len() + 2);
        Isa::best().vectorize(
            #[inline(always)]
            || {
                for (used, chunk) in used.words.iter_mut().zip(chunks) {
                    *used = (0..WORD_BITS).fold(0, |used, bit| used | u64::from(chunk[bit] != 0) << bit);
                }
            },
        );
        used.words[chunks.len()] = rest.iter().rev().fold(0, |used, &word| used << 1 | u64::from(word != 0));
        used
    }

    /// Whether the range holds a member. It must not be empty, and must end before the last word.
    #[inline]
    pub fn has_any(&self, mut range: Range<usize>) -> bool {
        loop {
            let index = range.start / WORD_BITS;
            let pair = u128::from(self.words[index]) | u128::from(self.words[index + 1]) << WORD_BITS;
            let next = (pair >> (range.start % WORD_BITS)) as u64;
            if range.len() <= WORD_BITS {
                return next << (WORD_BITS - range.len()) != 0;
            } else if next != 0 {
                return true;
            }
            range.start += WORD_BITS;
        }
    }

    /// The members, in ascending order.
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

    /// Moves every place forward by `steps`. Places that would pass the end of the batch are
    /// dropped.
    pub fn advanced(self, steps: usize) -> Self {
        if steps == 0 {
            return self;
        }
        let whole_words = steps / WORD_BITS;
        let bits = steps % WORD_BITS;
        let mut advanced = Self::none(self.words.len());
        let Some([first, rest @ ..]) = advanced.words.get_mut(whole_words..) else { return advanced };
        *first = self.words[0] << bits;
        Isa::best().vectorize(
            #[inline(always)]
            || {
                for ((out, before), word) in rest.iter_mut().zip(&self.words).zip(&self.words[1..]) {
                    // This takes two shifts, because a single shift by 64 would overflow.
                    *out = word << bits | before >> 1 >> (63 - bits);
                }
            },
        );
        advanced
    }

    /// The places that are 1 to `distance` after a member in the same document. `continues` says
    /// for each 64-bit word whether it belongs to the same document as the previous one.
    pub fn followers(&self, distance: u32, continues: &[bool]) -> Self {
        let mut followers = Self::none(self.words.len());
        let chunks = followers.words.chunks_mut(CHUNK_WORDS).zip(self.words.chunks(CHUNK_WORDS));
        // How many places at the start of the next word are within reach of earlier members.
        let mut carried: u32 = 0;
        Isa::best().vectorize(
            #[inline(always)]
            || {
                for ((words, members), continues) in chunks.zip(continues.chunks(CHUNK_WORDS)) {
                    follow_within_words(members, distance, words);
                    for ((word, &members), &continues) in words.iter_mut().zip(members).zip(continues) {
                        carried = select_unpredictable(continues, carried, 0);
                        *word |= !u64::MAX.unbounded_shl(carried);
                        let from_last = distance.saturating_sub(members.leading_zeros());
                        carried = select_unpredictable(members == 0, carried.saturating_sub(64), from_last);
                    }
                }
            },
        );
        followers
    }
}

/// Finds the followers within each 64-bit word. Each pass doubles the distance that is covered.
#[inline(always)]
fn follow_within_words(members: &[u64], distance: u32, followers: &mut [u64]) {
    followers.iter_mut().zip(members).for_each(|(word, members)| *word = members << 1);
    let mut reached = 1;
    while reached < distance.min(u64::BITS) {
        let step = reached.min(distance - reached);
        followers.iter_mut().for_each(|word| *word |= *word << step);
        reached += step;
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
            places.insert_all(&Vec::from_iter(members.iter().map(|&place| place as u32)));
            let steps = distance as usize;
            let advanced = places.iter().map(|place| place + steps).filter(|&place| place < 6 * WORD_BITS);
            prop_assert!(places.clone().advanced(steps).iter().eq(advanced));

            let document = |place: usize| is_first[..=place / WORD_BITS].iter().filter(|&&it| it).count();
            let follows = |&place: &usize| {
                members.iter().any(|&it| it < place && place - it <= steps && document(it) == document(place))
            };
            let continues = Vec::from_iter(is_first.iter().map(|&it| !it));
            prop_assert!(places.followers(distance, &continues).iter().eq((0..6 * WORD_BITS).filter(follows)));
        }
    }
}
