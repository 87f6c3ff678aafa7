//! Some candidates laid end to end, so that each of their tokens has a place.
//!
//! A document begins on a multiple of 64, and at least one unused place follows it. No word is ever
//! found in such a place, so no phrase can run from one document into the next.

use tideline_kernels::Isa;
use tideline_model::Result;

use super::places::{Places, WORD_BITS};
use super::word::{LIST_EFFORT, Word};
use crate::dictionary::Entry;
use crate::doc_set::{Marks, ones};
use crate::list::{BLOCK, Block};
use crate::packing::RunReader;
use crate::pages::PageBuffer;
use crate::{DocSet, Pace, Postings};

/// Efforts, as [`Pace::spend`] counts them: to look into a block, and to read one posting's positions.
const BLOCK_EFFORT: usize = 200;
const POSTING_EFFORT: usize = 8;

pub struct Batch<'a> {
    postings: &'a Postings,
    pub documents: DocSet,
    /// Ascending.
    ordinals: Vec<u32>,
    /// For each of them, and for the end, its first word in a [`Places`].
    first_words: Vec<u32>,
    /// For each 64 ordinals within the bounds, which are here, and how many before them are.
    ranks: Vec<(u64, u32)>,
}

#[derive(Default)]
struct Buffers {
    lists: PageBuffer,
    positions: PageBuffer,
}

impl<'a> Batch<'a> {
    /// The first of the candidates: as many as fit in about `places`, and at least one if there is any.
    pub fn first_of(postings: &'a Postings, candidates: &DocSet, places: usize) -> Self {
        let (mut ordinals, mut first_words, mut ranks) = (Vec::new(), vec![0], Vec::new());
        let (bounds, mut words) = (candidates.bounds(), 0);
        let mut end = bounds.start;
        for index in bounds.start / 64..bounds.end.div_ceil(64) {
            let members = candidates.word(index);
            ranks.push((members, ordinals.len() as u32));
            end = bounds.end.min((index + 1).saturating_mul(64));
            for ordinal in ones(members, index * 64) {
                words += postings.length(ordinal) / u64::BITS + 1;
                ordinals.push(ordinal);
                first_words.push(words);
                if words as usize * WORD_BITS >= places {
                    let documents = candidates.within(bounds.start..ordinal + 1);
                    return Self { postings, documents, ordinals, first_words, ranks };
                }
            }
        }
        Self { postings, documents: candidates.within(bounds.start..end), ordinals, first_words, ranks }
    }

    /// The length of a [`Places`] of this batch.
    pub fn words(&self) -> usize {
        self.first_words[self.ordinals.len()] as usize
    }

    pub fn no_places(&self) -> Places {
        Places::none(self.words())
    }

    /// The places that have a token.
    pub fn tokens(&self) -> Places {
        let mut places = Places { words: vec![u64::MAX; self.words()] };
        for (&ordinal, &end) in self.ordinals.iter().zip(&self.first_words[1..]) {
            places.words[end as usize - 1] = (1 << (self.postings.length(ordinal) % u64::BITS)) - 1;
        }
        places
    }

    /// As [`Places::followers`] takes it.
    pub fn continuations(&self) -> Vec<u64> {
        let mut continues = vec![u64::MAX; self.words()];
        self.first_words[..self.ordinals.len()].iter().for_each(|&first| continues[first as usize] = 0);
        continues
    }

    /// The documents that have one of the places.
    pub fn documents_with(&self, places: &Places) -> DocSet {
        // A running count of the words in use spares each document a loop of its own length.
        let mut used = 0;
        let mut used_before = Vec::with_capacity(places.words.len() + 1);
        used_before.push(0);
        used_before.extend(places.words.iter().map(|&word| {
            used += u32::from(word != 0);
            used
        }));
        let (mut kept, mut count) = (vec![0; self.ordinals.len()], 0);
        for (&ordinal, words) in self.ordinals.iter().zip(self.first_words.windows(2)) {
            kept[count] = ordinal;
            count += usize::from(used_before[words[0] as usize] != used_before[words[1] as usize]);
        }
        let mut marks = Marks::new(self.documents.bounds());
        marks.set_all(&kept[..count]);
        marks.into_set()
    }

    /// The ordinal of the document that each place is in, and its position there. The places ascend.
    pub fn locate(&self, places: impl Iterator<Item = usize>) -> impl Iterator<Item = (u32, u32)> {
        let mut rank = 0;
        places.map(move |place| {
            while self.first_words[rank + 1] as usize <= place / WORD_BITS {
                rank += 1;
            }
            (self.ordinals[rank], (place - self.first_words[rank] as usize * WORD_BITS) as u32)
        })
    }

    /// Where the word is in the `wanted` documents, which are some of this batch's.
    pub async fn places_of(&self, word: &Word, wanted: &DocSet, pace: &mut Pace) -> Result<Places> {
        let (mut places, mut buffers, isa) = (self.no_places(), Buffers::default(), Isa::best());
        let insert = |entry: &Entry| {
            isa.vectorize(
                #[inline(always)]
                || self.insert_term(entry, wanted, &mut places, &mut buffers),
            )
        };
        word.for_each_term(self.postings, pace, insert).await?;
        pace.spend(self.words()).await;
        Ok(places)
    }

    /// Returns the effort.
    #[inline(always)]
    fn insert_term(
        &self,
        entry: &Entry,
        wanted: &DocSet,
        places: &mut Places,
        buffers: &mut Buffers,
    ) -> Result<usize> {
        let mut block = Block::new(self.postings.list_in(entry, &mut buffers.lists)?);
        let (mut hits, mut effort) = ([0; BLOCK], LIST_EFFORT);
        while block.load_next_of(wanted) {
            let hits = wanted.find_members(block.ordinals(), &mut hits);
            effort += BLOCK_EFFORT + POSTING_EFFORT * hits.len();
            if !hits.is_empty() {
                let positions = self.postings.positions_in(&block, &mut buffers.positions)?;
                effort += positions.len();
                let (ordinals, frequencies) = block.postings();
                self.insert_postings(hits, ordinals, frequencies, positions, places);
            }
        }
        Ok(effort)
    }

    /// `hits` says which of a block's postings to read.
    #[inline(always)]
    fn insert_postings(
        &self,
        hits: &[u8],
        ordinals: &[u32],
        frequencies: &[u32],
        positions: &[u8],
        places: &mut Places,
    ) {
        let (mut starts, mut occurrences) = ([0; BLOCK], 0);
        for (start, &frequency) in starts.iter_mut().zip(frequencies) {
            *start = occurrences;
            occurrences += frequency as usize;
        }
        let mut run = RunReader::new(positions, occurrences);
        for hit in hits.iter().map(|&hit| usize::from(hit)) {
            // The least place at which the next occurrence can be.
            let mut next = self.first_place(ordinals[hit]);
            run.read(starts[hit], frequencies[hit] as usize, |gaps| {
                for &gap in gaps {
                    places.insert(next + gap as usize);
                    next += gap as usize + 1;
                }
            });
        }
    }

    #[inline(always)]
    fn first_place(&self, ordinal: u32) -> usize {
        let (members, before) = self.ranks[(ordinal / 64 - self.documents.bounds().start / 64) as usize];
        let rank = before + (members & ((1 << (ordinal % 64)) - 1)).count_ones();
        self.first_words[rank as usize] as usize * WORD_BITS
    }
}
