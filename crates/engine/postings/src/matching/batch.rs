//! A batch of candidate documents laid end to end, so that every token in it has a number, called
//! its *place*.
//!
//! Each document begins at a multiple of 64, and is followed by at least one unused place. No word
//! is ever found at an unused place, so a phrase can't run from one document into the next.

use tideline_kernels::Isa;
use tideline_model::Result;

use super::LIST_EFFORT;
use super::places::{Places, WORD_BITS};
use super::word::Word;
use crate::dictionary::TermEntry;
use crate::doc_set::{DocSetBuilder, ones};
use crate::list::{BLOCK, DecodedBlock, List};
use crate::packing::{RunReader, positive_totals};
use crate::pages::PageBuffer;
use crate::selecting::push_ones;
use crate::{DocSet, Pacer, Postings};

/// The efforts of looking into a block and of reading one posting's positions, in the units of
/// [`Pacer::spend`].
const BLOCK_EFFORT: usize = 200;
const POSTING_EFFORT: usize = 8;
const PREFETCHED_BLOCKS: usize = 4;
const DOCUMENTS_AT_ONCE: usize = 256;
/// A posting's positions are processed in groups of this many, so that most postings need only one
/// group.
const LANES: usize = RunReader::SPARE;

/// A group of documents whose positions are examined together.
pub struct CandidateBatch<'a> {
    postings: &'a Postings,
    pub documents: DocSet,
    /// The ordinals of the batch's documents, in ascending order.
    ordinals: Vec<u32>,
    /// For each document, the index of its first 64-bit word in a [`Places`], followed by the total
    /// number of words.
    first_words: Vec<u32>,
    /// For every 64 ordinals within the bounds: a bit for each one that is in the batch, and the
    /// number of the batch's documents before them.
    ranks: Vec<(u64, u32)>,
}

#[derive(Clone, Copy)]
struct Wanted<'a> {
    documents: &'a DocSet,
    /// The fraction of the ordinals within their bounds that are wanted.
    share: f64,
}

/// Scratch space that is reused from one block to the next.
#[derive(Default)]
struct Buffers {
    lists: PageBuffer,
    positions: PageBuffer,
    hits: Hits,
}

/// The wanted postings of one block.
struct Hits {
    /// Their indexes in the block, and the first place of each one's document.
    places: Vec<u32>,
    first_places: [u32; BLOCK],
    /// For each posting of the block, how many of the block's positions come before its own.
    starts: [usize; BLOCK + 1],
    run: RunReader,
    /// The places of the batch at which the term was found in them.
    found: Vec<u32>,
}

impl Default for Hits {
    fn default() -> Self {
        let (places, run, found) = Default::default();
        Self { places, first_places: [0; _], starts: [0; _], run, found }
    }
}

/// Yields the blocks of a list that may hold a member of a set, and prefetches the next few.
#[derive(Default)]
pub struct BlocksAhead {
    queue: [usize; PREFETCHED_BLOCKS],
    taken: usize,
    found: usize,
    /// The first block that has not been looked at.
    next: usize,
}

impl BlocksAhead {
    #[inline(always)]
    pub fn next(&mut self, postings: &Postings, list: &List, set: &DocSet) -> Option<usize> {
        while self.found < self.taken + PREFETCHED_BLOCKS && self.next < list.blocks() {
            let Some(index) = list.next_block_of(set, self.next) else {
                self.next = list.blocks();
                break;
            };
            postings.prefetch_block(list, index);
            self.queue[self.found % PREFETCHED_BLOCKS] = index;
            (self.found, self.next) = (self.found + 1, index + 1);
        }
        self.taken += 1;
        (self.taken <= self.found).then(|| self.queue[(self.taken - 1) % PREFETCHED_BLOCKS])
    }
}

impl<'a> CandidateBatch<'a> {
    /// Makes a batch of the first candidates: as many as fit in about `places` places, and at least
    /// one unless there are none.
    pub fn first_of(postings: &'a Postings, candidates: &DocSet, places: usize) -> Self {
        Isa::best().vectorize(
            #[inline(always)]
            || Self::lay_out(postings, candidates, places),
        )
    }

    #[inline(always)]
    fn lay_out(postings: &'a Postings, candidates: &DocSet, places: usize) -> Self {
        let bounds = candidates.bounds();
        let mut ordinals = Vec::new();
        let mut first_words = vec![0];
        let mut ranks = Vec::new();
        let mut indexes = bounds.start / 64..bounds.end.div_ceil(64);
        let mut words = 0;
        let most_words = (places / WORD_BITS) as u32;
        // Finding the ordinals and reading their lengths are separate loops, so that the cache
        // misses of the second can overlap.
        while words < most_words && !indexes.is_empty() {
            let known = ordinals.len();
            while ordinals.len() < known + DOCUMENTS_AT_ONCE
                && let Some(index) = indexes.next()
            {
                let members = candidates.word(index);
                ranks.push((members, ordinals.len() as u32));
                push_ones(&mut ordinals, members, index * 64);
            }
            first_words.extend(ordinals[known..].iter().map(|&ordinal| {
                words = words.saturating_add(postings.length(ordinal) / u64::BITS + 1);
                words
            }));
        }
        ordinals.truncate(first_words.partition_point(|&first| first < most_words));
        first_words.truncate(ordinals.len() + 1);
        let documents = candidates.within(0..ordinals.last().map_or(0, |last| last + 1));
        Self { postings, documents, ordinals, first_words, ranks }
    }

    /// The number of 64-bit words in a [`Places`] of this batch.
    pub fn words(&self) -> usize {
        self.first_words[self.ordinals.len()] as usize
    }

    pub fn no_places(&self) -> Places {
        Places::none(self.words())
    }

    /// The places that hold a token.
    pub fn tokens(&self) -> Places {
        let mut places = Places { words: vec![u64::MAX; self.words()] };
        for (&ordinal, &end) in self.ordinals.iter().zip(&self.first_words[1..]) {
            places.words[end as usize - 1] = (1 << (self.postings.length(ordinal) % u64::BITS)) - 1;
        }
        places
    }

    /// For each 64-bit word, whether it belongs to the same document as the previous one.
    /// [`Places::followers`] needs this.
    pub fn continuations(&self) -> Vec<bool> {
        let mut continues = vec![true; self.words()];
        self.first_words[..self.ordinals.len()].iter().for_each(|&first| continues[first as usize] = false);
        continues
    }

    /// The documents that contain at least one of the places.
    pub fn documents_with(&self, places: &Places) -> DocSet {
        // With one bit for each non-zero word, most documents can be tested in one step instead of
        // by a loop over their length.
        let used = places.words_in_use();
        let mut kept = Vec::new();
        for (first, ordinals) in (0..).step_by(64).zip(self.ordinals.chunks(64)) {
            let spans = self.first_words[first..=first + ordinals.len()].windows(2);
            let has_any = spans.map(|words| used.has_any(words[0] as usize..words[1] as usize));
            let mask = has_any.rev().fold(0, |mask, has_any| 2 * mask + u64::from(has_any));
            kept.extend(ones(mask, 0).map(|place| ordinals[place as usize]));
        }
        let mut builder = DocSetBuilder::new(self.documents.bounds());
        builder.set_ascending(&kept);
        builder.into_set()
    }

    /// Converts places, which must be in ascending order, into a document's ordinal and a position
    /// in that document.
    pub fn locate(&self, places: impl Iterator<Item = usize>) -> impl Iterator<Item = (u32, u32)> {
        let mut rank = 0;
        places.map(move |place| {
            while self.first_words[rank + 1] as usize <= place / WORD_BITS {
                rank += 1;
            }
            (self.ordinals[rank], (place - self.first_words[rank] as usize * WORD_BITS) as u32)
        })
    }

    /// The places at which the word occurs in the `wanted` documents, which must be in this batch.
    pub async fn places_of(&self, word: &Word, wanted: &DocSet, pace: &mut Pacer) -> Result<Places> {
        let mut places = self.no_places();
        let mut buffers = Box::<Buffers>::default();
        let isa = Isa::best();
        let wanted =
            Wanted { documents: wanted, share: f64::from(wanted.len()) / wanted.bounds().len() as f64 };
        let insert = |entry: &TermEntry| {
            isa.vectorize(
                #[inline(always)]
                || self.insert_term(entry, wanted, &mut places, &mut buffers),
            )
        };
        word.for_each_term(self.postings, pace, insert).await?;
        pace.spend(self.words()).await;
        Ok(places)
    }

    /// Adds the places of one term to `places`, and returns the effort that this took.
    #[inline(always)]
    fn insert_term(
        &self,
        entry: &TermEntry,
        wanted: Wanted,
        places: &mut Places,
        buffers: &mut Buffers,
    ) -> Result<usize> {
        let Buffers { lists, positions, hits } = buffers;
        let mut block = DecodedBlock::new(self.postings.list_in(entry, lists)?);
        let mut effort = LIST_EFFORT;
        let is_sparse = block.list.outnumbers(wanted.share, self.postings.documents());
        let wanted = wanted.documents;
        let mut ahead = BlocksAhead::default();
        while let Some(index) = ahead.next(self.postings, &block.list, wanted) {
            block.load(index);
            block.find_members(wanted, is_sparse, &mut hits.places);
            effort += BLOCK_EFFORT + POSTING_EFFORT * hits.places.len();
            if !hits.places.is_empty() {
                let positions = self.postings.positions_in((&block, index), Some(wanted), positions)?;
                let found = self.places_of_hits(&block, index, positions, hits);
                places.insert_all(found);
                effort += found.len();
            }
        }
        Ok(effort)
    }

    /// The places of the term in the wanted postings of one block, whose `positions` are given.
    #[inline(always)]
    fn places_of_hits<'h>(
        &self,
        block: &DecodedBlock,
        index: usize,
        positions: &[u8],
        hits: &'h mut Hits,
    ) -> &'h [u32] {
        let Hits { places, first_places, starts, run, found } = hits;
        let (list, ordinals) = (&block.list, block.ordinals());
        positive_totals(list.isa, list.packed_frequencies(index), &mut starts[1..=ordinals.len()]);
        for (first_place, &place) in first_places.iter_mut().zip(&*places) {
            *first_place = self.first_place(ordinals[place as usize]);
        }
        run.begin(starts[ordinals.len()]);
        let mut count = 0;
        for (&first_place, &place) in first_places.iter().zip(&*places) {
            let part = starts[place as usize]..starts[place as usize + 1];
            if run.lacks(&part) {
                run.unpack(list.isa, positions, &part);
            }
            let totals = run.read(part.start);
            write_moved(
                found,
                count,
                &totals[1..],
                part.len(),
                first_place.wrapping_sub(totals[0]).wrapping_sub(1),
            );
            count += part.len();
        }
        &found[..count]
    }

    #[inline(always)]
    fn first_place(&self, ordinal: u32) -> u32 {
        let (members, before) = self.ranks[(ordinal / 64 - self.documents.bounds().start / 64) as usize];
        let rank = before + (members & ((1 << (ordinal % 64)) - 1)).count_ones();
        self.first_words[rank as usize] * u64::BITS
    }
}

/// Writes one posting's totals, each plus `offset`, to `found` from the index `at` on, followed by some garbage.
/// It writes whole groups, because a loop of exactly `frequency` steps would end in a mispredicted
/// branch for every posting, which costs more than the extra writes.
#[inline(always)]
pub fn write_moved(found: &mut Vec<u32>, at: usize, totals: &[u32], frequency: usize, offset: u32) {
    if found.len() < at + frequency + LANES {
        found.resize(2 * (at + frequency + LANES), 0);
    }
    let mut written = 0;
    while written < frequency {
        let lanes: &[u32; LANES] = totals[written..].first_chunk().expect("the reader gives spare values");
        found[at + written..][..LANES].copy_from_slice(&lanes.map(|total| total.wrapping_add(offset)));
        written += LANES;
    }
}
