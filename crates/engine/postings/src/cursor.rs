//! Reads one query term's posting list for MaxScore, or looks candidates up in it.
//!
//! Both first find all the blocks that they need and prefetch them, and only then decode any. A large shard's lists
//! are seldom in the cache, and this way the misses overlap.

use std::hint::select_unpredictable;
use std::ops::Range;

use crate::DocSet;
use crate::block_bounds::BlockBounds;
use crate::candidates::Candidates;
use crate::list::{BLOCK, DecodedBlock, List};
use crate::packing::positive_at;
use crate::selecting::places_where;
use crate::weight::TermWeight;

/// What a block needs is worked out from the blocks beside it in this many of the next lists, unless those have over
/// so many times the postings. The best of many blocks is hardly below the best of all.
const NEIGHBOURING_LISTS: usize = 3;
const MOST_NEIGHBOURING_BLOCKS: usize = 32;
/// With this many candidates in a block, it is quicker to enter its postings in a table than to search for each.
const LEAST_CANDIDATES_FOR_TABLE: usize = 16;
const TABLE_SLOTS: usize = 1 << 16;
/// For more candidates in a block, it is quicker to decode all its frequencies.
const MOST_FREQUENCIES_READ_SINGLY: usize = 4;

/// A term, as MaxScore sees it in one segment.
#[derive(Clone, Copy)]
pub struct RankedTerm {
    pub weight: TermWeight,
    /// See [`BlockBounds::scale`].
    pub scale: f32,
    /// The most units that it adds to any document, and to one that holds it once.
    pub bound: u64,
    pub bound_of_one: u64,
    /// The sum of the bounds of all later terms.
    pub later: u64,
    pub is_required: bool,
}

/// A position in the posting list of one query term.
pub struct Cursor<'a> {
    pub term: &'a RankedTerm,
    block: DecodedBlock<'a>,
    bounds: &'a BlockBounds,
    documents: u32,
    /// The list's blocks for each 2^32 ordinals.
    density: i64,
    /// The ordinal that was last sought, and its block.
    sought: (u32, usize),
}

/// Scratch space, whose contents don't matter between calls.
pub struct CursorBuffers {
    /// Blocks to read, each with the units that a posting needs there.
    reads: Vec<(usize, u64)>,
    /// Blocks to look into, each with its candidates.
    runs: Vec<(usize, Range<usize>)>,
    places: Vec<u32>,
    /// By an ordinal's low bits, its place in the block, if it is there at all.
    table: Box<[u8; TABLE_SLOTS]>,
}

impl Default for CursorBuffers {
    fn default() -> Self {
        Self { reads: Vec::new(), runs: Vec::new(), places: Vec::new(), table: Box::new([0; _]) }
    }
}

impl<'a> Cursor<'a> {
    pub fn new(list: List<'a>, bounds: &'a BlockBounds, term: &'a RankedTerm, documents: u32) -> Self {
        let density = ((list.blocks() as i64) << 32) / i64::from(documents.max(1));
        Self { term, block: DecodedBlock::new(list), bounds, documents, density, sought: (0, 0) }
    }

    pub fn postings(&self) -> usize {
        self.block.list.postings()
    }

    /// An upper bound on the units that the term adds to any document of the block.
    #[inline(always)]
    pub fn block_bound(&self, block: usize) -> u64 {
        self.term.weight.damped(self.term.scale * self.bounds.damping_of(block))
    }

    /// Appends to `candidates` the postings within the bounds of `part`, but for some that even the later terms
    /// can't lift to `least`. `share` is about how many of those ordinals are members. Returns whether it has left out
    /// all that are not.
    #[inline(always)]
    pub fn read(
        &mut self,
        part: &DocSet,
        share: f64,
        least: u64,
        later: &mut [Self],
        candidates: &mut Candidates,
        CursorBuffers { reads, places, .. }: &mut CursorBuffers,
    ) -> bool {
        let is_sparse = !part.is_range() && self.block.list.outnumbers(share, self.documents);
        self.plan_reads(part, is_sparse, least, later, reads);
        for &(index, needed) in &*reads {
            let Some(least_frequency) = self.least_frequency(index, needed) else { continue };
            self.block.load(index);
            let inside = if is_sparse {
                self.block.find_members(part, true, places);
                0..self.block.ordinals().len()
            } else {
                self.block.part_within(part.bounds())
            };
            let (ordinals, frequencies) = self.block.postings();
            let (ordinals, frequencies) = (&ordinals[inside.clone()], &frequencies[inside]);
            if is_sparse {
                candidates.extend_from_places(ordinals, frequencies, places);
            } else if least_frequency > 1 {
                places_where(frequencies, places, |frequency| frequency >= least_frequency);
                candidates.extend_from_places(ordinals, frequencies, places);
            } else {
                candidates.extend(ordinals, frequencies);
            }
            candidates.end_block(needed);
        }
        is_sparse || part.is_range()
    }

    #[inline(always)]
    fn plan_reads(
        &mut self,
        part: &DocSet,
        is_sparse: bool,
        least: u64,
        later: &mut [Self],
        reads: &mut Vec<(usize, u64)>,
    ) {
        reads.clear();
        let window = part.bounds();
        let mut blocks = self.blocks_of(window.clone());
        let needed = least.saturating_sub(self.term.later);
        loop {
            if is_sparse {
                blocks.start = self.block.list.next_block_of(part, blocks.start).unwrap_or(blocks.end);
            }
            let Some(index) = blocks.next() else { return };
            let mut needed = needed;
            if needed > 0 {
                let bound = self.block_bound(index);
                for other in later.iter_mut().take(NEIGHBOURING_LISTS) {
                    if bound < needed || other.postings() > MOST_NEIGHBOURING_BLOCKS * self.postings() {
                        break;
                    }
                    let span = self.block.list.span_of(index);
                    needed += other.shortfall(span.start.max(window.start)..span.end.min(window.end));
                }
                if bound < needed {
                    continue;
                }
            }
            self.block.list.prefetch(index);
            reads.push((index, needed));
        }
    }

    /// By how much the term stays below its bound in all of these documents.
    #[inline(always)]
    fn shortfall(&mut self, ordinals: Range<u32>) -> u64 {
        let blocks = self.blocks_of(ordinals);
        self.term.bound - self.term.weight.damped(self.term.scale * self.bounds.least_damping_in(blocks))
    }

    /// No posting of the block with a lower frequency gets `needed` units. `None` if none at all does.
    #[inline(always)]
    fn least_frequency(&self, block: usize, needed: u64) -> Option<u32> {
        let (list, weight) = (&self.block.list, self.term.weight);
        if needed == 0 {
            return Some(1);
        } else if !list.has_frontiers() {
            return Some(weight.least_frequency(0, needed));
        }
        // A posting that gets them is matched or beaten by a pair that does, and so is no shorter than the first such pair.
        let mut pairs = list.block_frontier(block).pairs();
        let (_, length) = pairs.find(|&(frequency, length)| weight.units(frequency, length) >= needed)?;
        Some(weight.least_frequency(length, needed))
    }

    /// Sets each candidate's frequency to this term's, which is 0 if the document doesn't hold it.
    #[inline(always)]
    pub fn look_up(
        &mut self,
        candidates: &mut Candidates,
        CursorBuffers { runs, table, .. }: &mut CursorBuffers,
    ) {
        let Candidates { ordinals, frequencies, .. } = candidates;
        frequencies.clear();
        frequencies.resize(ordinals.len(), 0);
        self.plan_runs(ordinals, runs);
        for (index, run) in runs.drain(..) {
            self.block.load(index);
            let (wanted, found) = (&ordinals[run.clone()], &mut frequencies[run]);
            let (list, held) = (&self.block.list, self.block.padded_ordinals());
            // At first `found` gets each one's place in the block, or else one past the end of any block.
            let check = |place: usize, ordinal| {
                select_unpredictable(held[place % BLOCK] == ordinal, place, BLOCK) as u32
            };
            if wanted.len() >= LEAST_CANDIDATES_FOR_TABLE && list.span_of(index).len() <= TABLE_SLOTS {
                enter(held, table);
                for (found, &ordinal) in found.iter_mut().zip(wanted) {
                    *found = check(table[ordinal as usize % TABLE_SLOTS].into(), ordinal);
                }
            } else {
                for (found, &ordinal) in found.iter_mut().zip(wanted) {
                    *found = check(self.block.rank(ordinal), ordinal);
                }
            }
            self.replace_by_frequencies(index, found);
        }
    }

    /// Replaces places in the loaded block by their frequencies, and any past its end by 0.
    #[inline(always)]
    fn replace_by_frequencies(&mut self, block: usize, places: &mut [u32]) {
        if places.len() <= MOST_FREQUENCIES_READ_SINGLY {
            let (chunk, size) = (self.block.list.packed_frequencies(block), self.block.ordinals().len());
            for place in places {
                let frequency = positive_at(chunk, size, *place as usize % BLOCK);
                *place = frequency * u32::from((*place as usize) < size);
            }
        } else {
            let frequencies = self.block.postings().1;
            for place in places {
                *place = frequencies[*place as usize % BLOCK] * u32::from((*place as usize) < BLOCK);
            }
        }
    }

    /// Divides ascending ordinals among the blocks that may hold them.
    #[inline(always)]
    fn plan_runs(&mut self, ordinals: &[u32], runs: &mut Vec<(usize, Range<usize>)>) {
        runs.clear();
        if let [first, .., last] = *ordinals
            && ordinals.len() < self.guess_block(last) - self.guess_block(first)
        {
            ordinals.iter().for_each(|&ordinal| self.block.list.prefetch_entry(self.guess_block(ordinal)));
        }
        let mut start = 0;
        while let Some(&first) = ordinals.get(start) {
            let index = self.seek(first);
            let list = &self.block.list;
            if index == list.blocks() {
                return;
            }
            list.prefetch(index);
            let last = list.last_ordinal(index);
            let end = start + ordinals[start..].iter().take_while(|&&ordinal| ordinal <= last).count();
            runs.push((index, start..end));
            start = end;
        }
    }

    /// The blocks that may hold one of the ordinals, of which there must be some.
    #[inline(always)]
    fn blocks_of(&mut self, ordinals: Range<u32>) -> Range<usize> {
        self.seek(ordinals.start)..self.block.list.blocks().min(self.seek(ordinals.end - 1) + 1)
    }

    #[inline(always)]
    fn seek(&mut self, ordinal: u32) -> usize {
        self.sought = (ordinal, self.block.list.find_block(ordinal, self.guess_block(ordinal)));
        self.sought.1
    }

    /// The ordinal's block if the postings were evenly spread from the last one sought.
    #[inline(always)]
    fn guess_block(&self, ordinal: u32) -> usize {
        let (known, block) = self.sought;
        let ahead = ((i64::from(ordinal) - i64::from(known)) * self.density + (1 << 31)) >> 32;
        block.saturating_add_signed(ahead as isize)
    }
}

/// Enters a block's ordinals in the table. The last go first, so that the block's padding overwrites none.
#[inline(always)]
fn enter(ordinals: &[u32; BLOCK], table: &mut [u8; TABLE_SLOTS]) {
    // Eight are loaded before any is stored, for the reason that `set_bits` gives.
    for (group, &eight) in ordinals.as_chunks::<8>().0.iter().enumerate().rev() {
        for place in (0..8).rev() {
            table[eight[place] as usize % TABLE_SLOTS] = (8 * group + place) as u8;
        }
    }
}
