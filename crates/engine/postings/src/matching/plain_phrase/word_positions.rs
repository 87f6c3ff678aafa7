//! Reads one word's positions in some ascending documents that all hold it, a block of its list at a time.

use std::ops::Range;

use tideline_model::Result;

use crate::dictionary::TermEntry;
use crate::list::{BLOCK, DecodedBlock};
use crate::packing::{CHUNK, RunReader, take_ascending};
use crate::pages::PageBuffer;
use crate::{DocSet, Postings};

/// One block's positions are held at a time, so this bounds the memory.
const MOST_BLOCK_POSITIONS: u32 = 1 << 16;
const PREFETCHED_BLOCKS: usize = 4;
/// In the units of [`Pacer::spend`](crate::Pacer::spend), in which a position takes 1.
const BLOCK_EFFORT: usize = 200;
const POSTING_EFFORT: usize = 15;

/// A block of the list, and the places of the wanted documents that are in it.
pub struct Run {
    block: usize,
    pub documents: Range<usize>,
}

pub struct WordPositions<'a> {
    postings: &'a Postings,
    block: DecodedBlock<'a>,
    /// A common word's documents. They give a posting's place in its block, so that no ordinal needs to be decoded.
    holders: Option<&'a DocSet>,
    /// All the documents that will be asked for, if those are known. Their positions are read from the disk together.
    asked: Option<&'a DocSet>,
    entered: Option<usize>,
    /// For each posting of the entered block, how many of the block's positions come before its own.
    starts: [u32; BLOCK + 1],
    /// The place in that block of each of the run's documents.
    places: Vec<u8>,
    pages: PageBuffer,
    reader: RunReader,
    pub effort: usize,
}

impl<'a> WordPositions<'a> {
    pub fn new(postings: &'a Postings, entry: &TermEntry, asked: Option<&'a DocSet>) -> Result<Self> {
        let (block, holders) = (DecodedBlock::new(postings.list_of(entry)?), postings.common_holders(entry)?);
        let (entered, places, pages, reader, effort) = Default::default();
        Ok(Self { postings, block, holders, asked, entered, starts: [0; _], places, pages, reader, effort })
    }

    /// Divides the ordinals among the blocks. They must all come after those of any earlier run.
    pub fn plan_runs(&self, ordinals: &[u32], runs: &mut Vec<Run>) {
        let list = &self.block.list;
        let (mut block, mut start) = (self.entered.unwrap_or(0), 0);
        let blocks_per_ordinal = list.blocks() as f32 / self.postings.documents() as f32;
        runs.clear();
        while let Some(&first) = ordinals.get(start) {
            let passed = first.saturating_sub(list.last_ordinal(block));
            block = list.find_block(first, block + (passed as f32 * blocks_per_ordinal).ceil() as usize);
            let last = list.last_ordinal(block);
            let end = start + ordinals[start..].iter().take_while(|&&ordinal| ordinal <= last).count();
            assert!(block < list.blocks(), "a candidate holds the word");
            runs.push(Run { block, documents: start..end });
            start = end;
        }
        runs.iter().take(PREFETCHED_BLOCKS).for_each(|run| self.postings.prefetch_block(list, run.block));
    }

    /// Moves on to the first of the runs. Returns false if the word occurs too often in its block.
    #[inline(always)]
    pub fn enter(&mut self, runs: &[Run], ordinals: &[u32]) -> bool {
        let Run { block, documents } = &runs[0];
        runs.get(PREFETCHED_BLOCKS).inspect(|run| self.postings.prefetch_block(&self.block.list, run.block));
        if self.entered != Some(*block) && !self.enter_block(*block) {
            return false;
        }
        self.places.resize(documents.len(), 0);
        let wanted = self.places.iter_mut().zip(&ordinals[documents.clone()]);
        match self.holders {
            Some(holders) => {
                let mut ranks = Ranks::from(holders, self.block.list.span_of(*block).start);
                wanted.for_each(|(place, &ordinal)| *place = ranks.of(ordinal) as u8);
            }
            None => wanted.for_each(|(place, &ordinal)| *place = self.block.rank(ordinal) as u8),
        }
        self.effort += POSTING_EFFORT * documents.len();
        true
    }

    #[inline(always)]
    fn enter_block(&mut self, index: usize) -> bool {
        let list = &self.block.list;
        let (mut frequencies, size) = (list.packed_frequencies(index), list.block_size(index));
        // With wider frequencies the totals could wrap around.
        if u32::from(frequencies[0]) > MOST_BLOCK_POSITIONS.ilog2() {
            return false;
        }
        take_ascending(list.isa, &mut frequencies, Some(0), &mut self.starts[1..=size]);
        self.reader.begin(self.starts[size] as usize);
        if self.holders.is_some() {
            self.block.skip_to(index)
        } else {
            self.block.load(index)
        }
        self.entered = Some(index);
        self.effort += BLOCK_EFFORT + self.starts[size] as usize;
        self.starts[size] <= MOST_BLOCK_POSITIONS
    }

    /// Which of the block's positions are those of the run's document at this place.
    #[inline(always)]
    fn part(&self, place: usize) -> Range<usize> {
        let posting = usize::from(self.places[place]) % BLOCK;
        self.starts[posting] as usize..self.starts[posting + 1] as usize
    }

    /// The block's positions from the run's first document to its last.
    #[inline(always)]
    pub fn hull(&self) -> Range<usize> {
        self.part(0).start..self.part(self.places.len() - 1).end
    }

    /// One loop is quicker than one for each document, if hardly any chunk can be skipped.
    #[inline(always)]
    pub fn unpack_all_if_dense(&mut self) -> Result<()> {
        if self.places.len() * CHUNK / 2 > self.hull().len() { self.unpack(&self.hull()) } else { Ok(()) }
    }

    /// What [`RunReader::read`] gives for the run's document at this place, and the word's frequency in it. The
    /// places must ascend from call to call.
    #[inline(always)]
    pub fn read(&mut self, place: usize) -> Result<(&[u32], usize)> {
        let part = self.part(place);
        self.unpack(&part)?;
        Ok((self.reader.read(part.start), part.len()))
    }

    /// Exactly the totals of the [hull](Self::hull), after the one before it, and each document's part of those. `None`
    /// if the totals might wrap around, which takes 2^32 tokens.
    #[inline(always)]
    pub fn read_all(&mut self) -> Result<Option<(&[u32], impl Iterator<Item = Range<usize>>)>> {
        if self.postings.tokens() > u32::MAX.into() {
            return Ok(None);
        }
        let hull = self.hull();
        self.unpack(&hull)?;
        let totals = &self.reader.read(hull.start)[..=hull.len()];
        let parts = (0..self.places.len()).map(|place| self.part(place));
        Ok(Some((totals, parts.map(move |part| part.start - hull.start..part.end - hull.start))))
    }

    #[inline(always)]
    fn unpack(&mut self, part: &Range<usize>) -> Result<()> {
        if self.reader.lacks(part) {
            let block = (&self.block, self.entered.expect("a run has been entered"));
            let positions = self.postings.positions_in(block, self.asked, &mut self.pages)?;
            self.reader.unpack(self.block.list.isa, positions, part);
        }
        Ok(())
    }
}

/// Counts the members of a set from some ordinal on, up to each of some ascending members.
struct Ranks<'a> {
    set: &'a DocSet,
    /// The word that the last member was in, its index, and how many counted members come before it.
    word: u64,
    index: u32,
    before: u32,
}

impl<'a> Ranks<'a> {
    #[inline(always)]
    fn from(set: &'a DocSet, start: u32) -> Self {
        let index = start / u64::BITS;
        Self { set, word: set.word(index) & u64::MAX << (start % u64::BITS), index, before: 0 }
    }

    #[inline(always)]
    fn of(&mut self, member: u32) -> u32 {
        let index = member / u64::BITS;
        if self.index < index {
            let between = self.set.count_in((self.index + 1) * u64::BITS..index * u64::BITS);
            self.before += self.word.count_ones() + between as u32;
            (self.index, self.word) = (index, self.set.word(index));
        }
        self.before + (self.word & !(u64::MAX << (member % u64::BITS))).count_ones()
    }
}
