//! One term's postings, in blocks of 128, and blocks in groups of 16. Integers are little-endian.
//!
//! ```text
//! list      varint postings | varint where its positions start | [tables] | body
//! tables    only with two or more blocks; offsets count from the body and the list's positions
//!           for each block: u32 last ordinal | u32 offset | u64 offset of its positions
//!           for each group: u32 offset of its frontier
//! block     frontier | ordinals, as gaps | frequencies, less 1
//! body      the blocks; with tables, each group's frontier follows its last block
//! ```
//!
//! Positions lie in a section of their own, which ranking never touches: see `positions`.

use std::ops::Range;

use tideline_model::Result;

use crate::frontier::{Frontier, FrontierBuilder};
use crate::packing::{self, CHUNK, RunReader, put_varint, take, take_varint};
use crate::{DocSet, positions};

pub const BLOCK: usize = CHUNK;
pub const BLOCKS_PER_GROUP: usize = 16;
const BLOCK_ENTRY_BYTES: usize = 16;
const GROUP_ENTRY_BYTES: usize = 4;

/// One term's postings on their way to being written.
#[derive(Default)]
pub struct Draft {
    /// Ascending.
    pub ordinals: Vec<u32>,
    pub frequencies: Vec<u32>,
    /// Positions, in the form in which they are stored.
    pub gaps: Vec<u32>,
}

impl Draft {
    pub fn clear(&mut self) {
        self.ordinals.clear();
        self.frequencies.clear();
        self.gaps.clear();
    }
}

/// Appends lists to the two sections that hold them.
#[derive(Default)]
pub struct ListWriter {
    pub lists: Vec<u8>,
    pub positions: Vec<u8>,
    block_frontier: FrontierBuilder,
    group_frontier: FrontierBuilder,
    stored_frequencies: Vec<u32>,
}

impl ListWriter {
    pub fn write(&mut self, draft: &Draft, lengths: &[u32]) {
        let postings = draft.ordinals.len();
        let positions_start = self.positions.len();
        put_varint(&mut self.lists, postings as u64);
        put_varint(&mut self.lists, positions_start as u64);
        let (block_entries, group_entries) = table_entries(postings);
        let block_table = self.lists.len();
        let group_table = block_table + block_entries * BLOCK_ENTRY_BYTES;
        let body = group_table + group_entries * GROUP_ENTRY_BYTES;
        self.lists.resize(body, 0);
        let offset = |lists: &[u8]| u32::try_from(lists.len() - body).expect("a list is under 4 GiB");

        let mut gaps = &draft.gaps[..];
        for (block, start) in (0..postings).step_by(BLOCK).enumerate() {
            let end = postings.min(start + BLOCK);
            let entry = u128::from(draft.ordinals[end - 1])
                | u128::from(offset(&self.lists)) << 32
                | ((self.positions.len() - positions_start) as u128) << 64;
            self.write_block(draft, start..end, lengths, block_entries > 0, &mut gaps);
            if block_entries == 0 {
                return;
            }
            self.patch(block_table + block * BLOCK_ENTRY_BYTES, &entry.to_le_bytes());
            if (block + 1) % BLOCKS_PER_GROUP == 0 || end == postings {
                let entry = offset(&self.lists).to_le_bytes();
                self.patch(group_table + block / BLOCKS_PER_GROUP * GROUP_ENTRY_BYTES, &entry);
                self.group_frontier.drain_into(&mut self.lists);
            }
        }
    }

    fn write_block(
        &mut self,
        draft: &Draft,
        part: Range<usize>,
        lengths: &[u32],
        in_group: bool,
        gaps: &mut &[u32],
    ) {
        let (ordinals, frequencies) = (&draft.ordinals[part.clone()], &draft.frequencies[part.clone()]);
        for (&ordinal, &frequency) in ordinals.iter().zip(frequencies) {
            self.block_frontier.add(frequency, lengths[ordinal as usize]);
        }
        if in_group {
            self.group_frontier.add_all(&self.block_frontier);
        }
        self.block_frontier.drain_into(&mut self.lists);
        packing::put_ascending(&mut self.lists, draft.ordinals[..part.start].last().copied(), ordinals);
        self.stored_frequencies.clear();
        self.stored_frequencies.extend(frequencies.iter().map(|frequency| frequency - 1));
        packing::put_run(&mut self.lists, &self.stored_frequencies);
        let (own_gaps, later_gaps) = gaps.split_at(occurrences(frequencies));
        positions::put_block(&mut self.positions, own_gaps);
        *gaps = later_gaps;
    }

    fn patch(&mut self, at: usize, bytes: &[u8]) {
        self.lists[at..at + bytes.len()].copy_from_slice(bytes);
    }
}

/// How many blocks and groups are in a list's tables. Most terms are rare, and spared both.
fn table_entries(postings: usize) -> (usize, usize) {
    let blocks = if postings > BLOCK { postings.div_ceil(BLOCK) } else { 0 };
    (blocks, blocks.div_ceil(BLOCKS_PER_GROUP))
}

fn occurrences(frequencies: &[u32]) -> usize {
    frequencies.iter().map(|&frequency| frequency as usize).sum()
}

#[derive(Clone, Copy)]
pub struct List<'a> {
    postings: usize,
    block_table: &'a [[u8; BLOCK_ENTRY_BYTES]],
    group_table: &'a [[u8; GROUP_ENTRY_BYTES]],
    body: &'a [u8],
    positions: &'a [u8],
    positions_start: usize,
}

impl<'a> List<'a> {
    /// `bytes` begins with the list, and `positions` is the whole section.
    pub fn new(mut bytes: &'a [u8], positions: &'a [u8]) -> Self {
        let postings = take_varint(&mut bytes) as usize;
        let positions_start = take_varint(&mut bytes) as usize;
        let (block_entries, group_entries) = table_entries(postings);
        let block_table = take(&mut bytes, block_entries * BLOCK_ENTRY_BYTES).as_chunks().0;
        let group_table = take(&mut bytes, group_entries * GROUP_ENTRY_BYTES).as_chunks().0;
        Self { postings, block_table, group_table, body: bytes, positions, positions_start }
    }

    pub fn postings(&self) -> usize {
        self.postings
    }

    pub fn blocks(&self) -> usize {
        self.postings.div_ceil(BLOCK)
    }

    /// No ordinal of the block is larger, and all of the next block's are.
    #[inline]
    pub fn last_ordinal(&self, block: usize) -> u32 {
        self.block_table.get(block).map_or(u32::MAX - 1, last_ordinal)
    }

    /// The first block that may hold `ordinal` or a later one; `blocks()` if there is none.
    /// Quickest if the answer is `hint` or a little after it.
    #[inline]
    pub fn find_block(&self, ordinal: u32, hint: usize) -> usize {
        let is_before = |entry: &[u8; BLOCK_ENTRY_BYTES]| last_ordinal(entry) < ordinal;
        let (behind, ahead) = self.block_table.split_at(hint.min(self.block_table.len()));
        if !behind.last().is_none_or(is_before) {
            return behind.partition_point(is_before);
        }
        let mut reach = 1;
        while ahead.get(reach - 1).is_some_and(is_before) {
            reach *= 2;
        }
        behind.len() + reach / 2 + ahead[reach / 2..ahead.len().min(reach - 1)].partition_point(is_before)
    }

    pub fn block_frontier(&self, block: usize) -> Frontier<'a> {
        Frontier::take(&mut self.block_bytes(block).0)
    }

    /// Only in a list of two or more blocks.
    pub fn group_frontier(&self, group: usize) -> Frontier<'a> {
        Frontier::take(&mut &self.body[u32::from_le_bytes(self.group_table[group]) as usize..])
    }

    /// Where the block begins, and where its positions do.
    #[inline]
    fn block_bytes(&self, block: usize) -> (&'a [u8], usize) {
        let entry = self.block_table.get(block).map_or(0, |entry| u128::from_le_bytes(*entry));
        (&self.body[(entry >> 32) as u32 as usize..], self.positions_start + (entry >> 64) as usize)
    }

    /// The blocks that may hold a member of `set`.
    pub fn blocks_of(self, set: &DocSet) -> impl Iterator<Item = usize> {
        let (mut from, mut index) = (0, 0);
        std::iter::from_fn(move || {
            index = self.find_block(set.next_from(from)?, index);
            from = self.last_ordinal(index) + 1;
            (index < self.blocks()).then_some(index)
        })
    }

    /// Visits at least those of the list's ordinals that are members of `set`, a block at a time.
    pub fn for_each_block(self, set: &DocSet, mut visit: impl FnMut(&[u32])) {
        let mut block = Block::new(self);
        for index in self.blocks_of(set) {
            block.load(index);
            visit(block.ordinals());
        }
    }
}

#[inline]
fn last_ordinal(entry: &[u8; BLOCK_ENTRY_BYTES]) -> u32 {
    u128::from_le_bytes(*entry) as u32
}

/// Holds one block of a list at a time, decoded only as far as it is asked for.
pub struct Block<'a> {
    list: List<'a>,
    index: Option<usize>,
    size: usize,
    /// Filled up with `u32::MAX`, so that a search needs no bound.
    ordinals: [u32; BLOCK],
    frequencies: [u32; BLOCK],
    /// `None` once they are decoded.
    packed_frequencies: Option<&'a [u8]>,
}

impl<'a> Block<'a> {
    pub fn new(list: List<'a>) -> Self {
        let (ordinals, frequencies) = ([u32::MAX; BLOCK], [0; BLOCK]);
        Self { list, index: None, size: 0, ordinals, frequencies, packed_frequencies: None }
    }

    #[inline]
    pub fn load(&mut self, index: usize) {
        if self.index != Some(index) {
            self.decode_ordinals(index);
        }
    }

    fn decode_ordinals(&mut self, index: usize) {
        let mut bytes = self.list.block_bytes(index).0;
        Frontier::take(&mut bytes);
        self.index = Some(index);
        self.size = BLOCK.min(self.list.postings - index * BLOCK);
        let previous = index.checked_sub(1).map(|before| self.list.last_ordinal(before));
        packing::take_ascending(&mut bytes, previous, &mut self.ordinals[..self.size]);
        self.ordinals[self.size..].fill(u32::MAX);
        self.packed_frequencies = Some(bytes);
    }

    #[inline]
    pub fn ordinals(&self) -> &[u32] {
        &self.ordinals[..self.size]
    }

    /// The ordinals and their frequencies.
    #[inline]
    pub fn postings(&mut self) -> (&[u32], &[u32]) {
        if let Some(mut bytes) = self.packed_frequencies.take() {
            packing::take_chunk(&mut bytes, &mut self.frequencies[..self.size]);
            self.frequencies[..self.size].iter_mut().for_each(|frequency| *frequency += 1);
        }
        (&self.ordinals[..self.size], &self.frequencies[..self.size])
    }

    /// How many of the block's ordinals are less than `ordinal`.
    #[inline]
    pub fn rank(&self, ordinal: u32) -> usize {
        self.ordinals.partition_point(|&held| held < ordinal)
    }

    /// Visits the stored gaps of each posting that is `wanted`, in one or more pieces.
    pub fn for_each_gaps(
        &mut self,
        wanted: impl Fn(u32) -> bool,
        mut visit: impl FnMut(u32, &[u32]),
    ) -> Result<()> {
        let offset = self.index.map_or(0, |index| self.list.block_bytes(index).1);
        let bytes = positions::verified_run(self.list.positions, offset)?;
        let (ordinals, frequencies) = self.postings();
        let mut run = RunReader::new(&bytes, occurrences(frequencies));
        let mut start = 0;
        for (&ordinal, &frequency) in ordinals.iter().zip(frequencies) {
            if wanted(ordinal) {
                run.read(start, frequency as usize, |gaps| visit(ordinal, gaps));
            }
            start += frequency as usize;
        }
        Ok(())
    }
}
