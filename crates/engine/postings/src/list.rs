//! Reads one term's posting list. Postings are stored in blocks of 128, and blocks in groups of 16.
//! Integers are little-endian.
//!
//! ```text
//! list      one block alone, or: tables | for each group: (frontier | block).. | the group's frontier
//! tables    for each block: u32 last ordinal | u32 offset of its frontier | u64 offset of its positions
//!           for each group: u32 offset of its frontier
//! block     ordinals, as gaps | frequencies, less 1
//! ```
//!
//! Offsets count from the start of the list, or from the start of its positions. Positions are
//! stored in a separate section, which ranking never touches. Those of one block form one run,
//! which has for each posting its first position and then the gap to each following one, less 1.

use std::borrow::Cow;
use std::ops::Range;

use tideline_kernels::{Isa, LINE_BYTES, prefetch};

use crate::DocSet;
use crate::dictionary::TermEntry;
use crate::doc_set::part_within;
use crate::frontier::Frontier;
use crate::packing::{self, CHUNK, PackedGaps};
use crate::selecting::push_ones;

pub const BLOCK: usize = CHUNK;
pub const BLOCKS_PER_GROUP: usize = 16;
pub const BLOCK_ENTRY_BYTES: usize = 16;
pub const GROUP_ENTRY_BYTES: usize = 4;
/// A block usually fits in this many cache lines.
const PREFETCHED_LINES: usize = 4;
/// Looking one document up in a block costs about as much as testing this many postings in sequence.
const POSTINGS_PER_PROBE: f64 = 16.0;

type BlockEntry = [u8; BLOCK_ENTRY_BYTES];

/// How many blocks and groups a list's tables have. A list of one block has no tables, and most
/// terms are that rare.
pub fn table_entries(postings: usize) -> (usize, usize) {
    let blocks = if postings > BLOCK { postings.div_ceil(BLOCK) } else { 0 };
    (blocks, blocks.div_ceil(BLOCKS_PER_GROUP))
}

/// How many times a term occurs in all, given its frequency in each document.
pub fn occurrences(frequencies: &[u32]) -> usize {
    frequencies.iter().map(|&frequency| frequency as usize).sum()
}

/// The encoded posting list of one term.
pub struct List<'a> {
    bytes: Cow<'a, [u8]>,
    postings: usize,
    block_table_bytes: usize,
    positions: Range<usize>,
    pub isa: Isa,
}

impl<'a> List<'a> {
    /// `bytes` must begin with the list, and may continue past its end.
    #[inline]
    pub fn new(entry: &TermEntry, bytes: Cow<'a, [u8]>) -> Self {
        let block_table_bytes = table_entries(entry.postings).0 * BLOCK_ENTRY_BYTES;
        Self {
            bytes,
            postings: entry.postings,
            block_table_bytes,
            positions: entry.positions.clone(),
            isa: Isa::best(),
        }
    }

    pub fn postings(&self) -> usize {
        self.postings
    }

    pub fn blocks(&self) -> usize {
        self.postings.div_ceil(BLOCK)
    }

    /// Whether it is quicker to look a set's members up in the list than to test the list's postings against the
    /// set, if that has this `share` of the segment's `documents`.
    pub fn outnumbers(&self, share: f64, documents: u32) -> bool {
        share * f64::from(documents) * POSTINGS_PER_PROBE < self.postings as f64
    }

    /// Its bytes, unless they are borrowed from the index.
    pub fn into_copy(self) -> Option<Vec<u8>> {
        if let Cow::Owned(copy) = self.bytes { Some(copy) } else { None }
    }

    pub fn has_frontiers(&self) -> bool {
        self.postings > BLOCK
    }

    #[inline]
    fn block_table(&self) -> &[BlockEntry] {
        self.bytes[..self.block_table_bytes].as_chunks().0
    }

    /// An ordinal that is at least every ordinal in the block, and less than every ordinal in the
    /// next block.
    #[inline]
    pub fn last_ordinal(&self, block: usize) -> u32 {
        self.block_table().get(block).map_or(u32::MAX - 1, last_ordinal)
    }

    /// The ordinals that can only be in this block.
    #[inline]
    pub fn span_of(&self, block: usize) -> Range<u32> {
        block.checked_sub(1).map_or(0, |before| self.last_ordinal(before) + 1)..self.last_ordinal(block) + 1
    }

    /// The first block that may hold `ordinal` or a later one, or `blocks()` if there is none. It
    /// gallops from `hint`, so it is quickest when the answer is near that.
    #[inline]
    pub fn find_block(&self, ordinal: u32, hint: usize) -> usize {
        let table = self.block_table();
        let is_before = |entry: &BlockEntry| last_ordinal(entry) < ordinal;
        let (behind, ahead) = table.split_at(hint.min(table.len()));
        let mut reach = 1;
        if !behind.last().is_none_or(is_before) {
            while reach < behind.len() && !is_before(&behind[behind.len() - reach]) {
                reach *= 2;
            }
            let start = behind.len().saturating_sub(reach);
            return start + behind[start..].partition_point(is_before);
        }
        while ahead.get(reach - 1).is_some_and(is_before) {
            reach *= 2;
        }
        behind.len() + reach / 2 + ahead[reach / 2..ahead.len().min(reach - 1)].partition_point(is_before)
    }

    /// The first block from `hint` on that may hold a member of `set`.
    #[inline]
    pub fn next_block_of(&self, set: &DocSet, hint: usize) -> Option<usize> {
        if hint >= self.blocks() {
            return None;
        }
        let from = hint.checked_sub(1).map_or(0, |before| self.last_ordinal(before) + 1);
        Some(self.find_block(set.next_from(from)?, hint)).filter(|&index| index < self.blocks())
    }

    /// The frontier of one block. The list must [have frontiers](Self::has_frontiers).
    #[inline]
    pub fn block_frontier(&self, block: usize) -> Frontier<'_> {
        Frontier::take(&mut &self.bytes[frontier_offset(&self.block_table()[block])..])
    }

    /// The frontier of one group of blocks. The list must [have frontiers](Self::has_frontiers). Only
    /// release 0.6.0 and earlier ones search by these.
    #[cfg(test)]
    pub fn group_frontier(&self, group: usize) -> Frontier<'_> {
        let offset = u32::from_le_bytes(self.bytes[self.block_table_bytes..].as_chunks().0[group]);
        Frontier::take(&mut &self.bytes[offset as usize..])
    }

    /// Prefetches the block's entry in the table, if it has one.
    #[inline]
    pub fn prefetch_entry(&self, block: usize) {
        self.block_table().get(block).into_iter().for_each(prefetch);
    }

    /// Prefetches the block's ordinals.
    #[inline]
    pub fn prefetch(&self, block: usize) {
        let start = self.block_table().get(block).map_or(0, frontier_offset);
        self.bytes[start..].iter().step_by(LINE_BYTES).take(PREFETCHED_LINES).for_each(prefetch);
    }

    /// The range that the block's positions occupy in the section of positions.
    pub fn positions_of(&self, block: usize) -> Range<usize> {
        let start = |entry: &BlockEntry| self.positions.start + (u128::from_le_bytes(*entry) >> 64) as usize;
        let table = self.block_table();
        table.get(block).map_or(self.positions.start, start)
            ..table.get(block + 1).map_or(self.positions.end, start)
    }

    #[inline]
    pub fn block_size(&self, block: usize) -> usize {
        BLOCK.min(self.postings - block * BLOCK)
    }

    /// The bytes from the block's chunk of ordinals on.
    #[inline]
    fn packed_ordinals(&self, block: usize) -> &[u8] {
        let mut bytes = &self.bytes[..];
        if let Some(entry) = self.block_table().get(block) {
            bytes = &bytes[frontier_offset(entry)..];
            Frontier::take(&mut bytes);
        }
        bytes
    }

    /// The bytes from the block's chunk of frequencies on.
    #[inline]
    pub fn packed_frequencies(&self, block: usize) -> &[u8] {
        packing::after_chunk(self.packed_ordinals(block), self.block_size(block))
    }

    /// Decodes a block's ordinals, and returns the bytes that follow them, which begin with its
    /// frequencies.
    #[inline]
    pub fn unpack_ordinals(&self, block: usize, ordinals: &mut [u32]) -> &[u8] {
        let mut bytes = self.packed_ordinals(block);
        let previous = block.checked_sub(1).map(|before| self.last_ordinal(before));
        packing::take_ascending(self.isa, &mut bytes, previous, ordinals);
        bytes
    }

    /// Decodes the whole list and appends it to `unpacked`. `positions` is the whole section of
    /// positions.
    #[inline]
    pub fn unpack_into(&self, positions: &[u8], unpacked: &mut UnpackedPostings) {
        let mut positions = &positions[self.positions.start..];
        for block in 0..self.blocks() {
            let size = self.block_size(block);
            let mut bytes = self.unpack_ordinals(block, grow(&mut unpacked.ordinals, size));
            let frequencies = grow(&mut unpacked.frequencies, size);
            packing::take_positive(self.isa, &mut bytes, frequencies);
            for chunk in grow(&mut unpacked.gaps, occurrences(frequencies)).chunks_mut(CHUNK) {
                packing::take_chunk(&mut positions, chunk);
            }
        }
    }

    /// How many times the term occurs in all.
    pub fn occurrences(&self) -> usize {
        let mut values = [0; BLOCK];
        let in_block = |block: usize| {
            let values = &mut values[..self.block_size(block)];
            packing::take_positive(self.isa, &mut self.unpack_ordinals(block, values), values);
            occurrences(values)
        };
        (0..self.blocks()).map(in_block).sum()
    }

    /// Like [`Self::unpack_into`], but it leaves the positions packed, and visits each posting.
    pub fn for_each_posting<'p>(&self, positions: &'p [u8], mut visit: impl FnMut(u32, PackedGaps<'p>)) {
        let [mut ordinals, mut frequencies] = [[0; BLOCK]; 2];
        for block in 0..self.blocks() {
            let size = self.block_size(block);
            let mut bytes = self.unpack_ordinals(block, &mut ordinals[..size]);
            packing::take_positive(self.isa, &mut bytes, &mut frequencies[..size]);
            let run = &positions[self.positions_of(block).start..];
            let mut rest = PackedGaps::new(run, occurrences(&frequencies[..size]));
            for (&ordinal, &frequency) in ordinals.iter().zip(&frequencies[..size]) {
                visit(ordinal, rest.split_to(frequency as usize));
            }
        }
    }

    /// Visits the ordinals of each block that may hold a member of `set`.
    pub fn for_each_block(self, set: &DocSet, mut visit: impl FnMut(&[u32])) {
        let (mut ordinals, mut next) = ([0; BLOCK], 0);
        while let Some(block) = self.next_block_of(set, next) {
            let ordinals = &mut ordinals[..self.block_size(block)];
            self.unpack_ordinals(block, ordinals);
            visit(ordinals);
            next = block + 1;
        }
    }
}

#[inline]
fn grow(values: &mut Vec<u32>, more: usize) -> &mut [u32] {
    let start = values.len();
    values.resize(start + more, 0);
    &mut values[start..]
}

#[inline]
fn last_ordinal(entry: &BlockEntry) -> u32 {
    u128::from_le_bytes(*entry) as u32
}

#[inline]
fn frontier_offset(entry: &BlockEntry) -> usize {
    (u128::from_le_bytes(*entry) >> 32) as u32 as usize
}

/// Holds one decoded block of a list at a time. The frequencies are decoded only when they are
/// asked for.
#[repr(C, align(64))]
pub struct DecodedBlock<'a> {
    /// Padded with `u32::MAX`, so that a binary search can always cover the whole array.
    ordinals: [u32; BLOCK],
    frequencies: [u32; BLOCK],
    /// The offset of the frequencies in the list, or `None` once they have been decoded.
    packed_frequencies: Option<usize>,
    pub list: List<'a>,
    index: Option<usize>,
    size: usize,
}

impl<'a> DecodedBlock<'a> {
    pub fn new(list: List<'a>) -> Self {
        let ordinals = [u32::MAX; BLOCK];
        let frequencies = [0; BLOCK];
        Self { list, index: None, size: 0, ordinals, frequencies, packed_frequencies: None }
    }

    #[inline]
    pub fn load(&mut self, index: usize) {
        if self.index != Some(index) || self.size == 0 {
            self.decode_ordinals(index);
        }
    }

    /// Moves to a block without decoding it, for a caller that needs only its [positions](Self::positions).
    #[inline]
    pub fn skip_to(&mut self, index: usize) {
        (self.index, self.size, self.packed_frequencies) = (Some(index), 0, None);
    }

    fn decode_ordinals(&mut self, index: usize) {
        self.index = Some(index);
        self.size = self.list.block_size(index);
        let rest = self.list.unpack_ordinals(index, &mut self.ordinals[..self.size]);
        self.packed_frequencies = Some(self.list.bytes.len() - rest.len());
        self.ordinals[self.size..].fill(u32::MAX);
    }

    #[inline]
    pub fn ordinals(&self) -> &[u32] {
        &self.ordinals[..self.size]
    }

    /// The block's ordinals and their frequencies.
    #[inline]
    pub fn postings(&mut self) -> (&[u32], &[u32]) {
        if let Some(offset) = self.packed_frequencies.take() {
            packing::take_positive(
                self.list.isa,
                &mut &self.list.bytes[offset..],
                &mut self.frequencies[..self.size],
            );
        }
        (&self.ordinals[..self.size], &self.frequencies[..self.size])
    }

    /// The block's ordinals, followed by `u32::MAX`.
    #[inline]
    pub fn padded_ordinals(&self) -> &[u32; BLOCK] {
        &self.ordinals
    }

    /// The indexes of the postings whose ordinals lie in `range`.
    #[inline]
    pub fn part_within(&self, range: Range<u32>) -> Range<usize> {
        part_within(self.ordinals(), &range)
    }

    /// How many of the block's ordinals are less than `ordinal`.
    #[inline]
    pub fn rank(&self, ordinal: u32) -> usize {
        self.ordinals.partition_point(|&held| held < ordinal)
    }

    /// Visits each of some ascending ordinals that the list holds, with its place among them and its frequency.
    pub fn frequencies_of(&mut self, ordinals: impl Iterator<Item = u32>, mut visit: impl FnMut(usize, u32)) {
        let mut index = 0;
        for (place, ordinal) in ordinals.enumerate() {
            index = self.list.find_block(ordinal, index);
            if index == self.list.blocks() {
                break;
            }
            self.load(index);
            let rank = self.rank(ordinal);
            if self.ordinals().get(rank) == Some(&ordinal) {
                visit(place, packing::positive_at(self.list.packed_frequencies(index), self.size, rank));
            }
        }
    }

    /// Fills `places` with the indexes of the postings whose documents are in `set`. `is_sparse` says whether the
    /// list [outnumbers](List::outnumbers) the set.
    #[inline(always)]
    pub fn find_members(&self, set: &DocSet, is_sparse: bool, places: &mut Vec<u32>) {
        let ordinals = self.ordinals();
        places.clear();
        if is_sparse {
            let mut from = ordinals[0];
            while let Some(ordinal) = set.next_among(from..ordinals[ordinals.len() - 1] + 1) {
                let rank = self.rank(ordinal);
                places.extend((ordinals[rank] == ordinal).then_some(rank as u32));
                from = ordinal + 1;
            }
        } else {
            let members = set.members_among(ordinals);
            push_ones(places, members as u64, 0);
            push_ones(places, (members >> 64) as u64, 64);
        }
    }

    /// The range that the block's positions occupy in the section of positions.
    pub fn positions(&self) -> Range<usize> {
        self.list.positions_of(self.index.unwrap_or(0))
    }
}

/// One term's postings as plain integers.
#[derive(Default)]
pub struct UnpackedPostings {
    /// These must be in ascending order by the time that they are written.
    pub ordinals: Vec<u32>,
    pub frequencies: Vec<u32>,
    /// The positions of all postings, as gaps in the form in which they are stored.
    pub gaps: Vec<u32>,
}

impl UnpackedPostings {
    pub fn clear(&mut self) {
        self.ordinals.clear();
        self.frequencies.clear();
        self.gaps.clear();
    }

    /// Counts one more occurrence, in the last document or a later one. It leaves the gaps alone.
    pub fn count(&mut self, ordinal: u32) {
        if self.ordinals.last() != Some(&ordinal) {
            self.ordinals.push(ordinal);
            self.frequencies.push(0);
        }
        *self.frequencies.last_mut().expect("it has the document") += 1;
    }
}
