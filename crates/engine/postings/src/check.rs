//! Checks the structure of an index that this process did not write.
//!
//! A checksum shows that bytes are as they were written, but not that their writer was honest. The
//! readers in this crate index and add without checking, for speed. So this module walks every list
//! once, and checks everything that they rely on. It can't tell whether the index matches the
//! documents.

use std::ops::Range;

use tideline_container::{Cursor, Section};
use tideline_model::Error;

use crate::dictionary::{DictionaryWriter, TermEntry};
use crate::lengths::Lengths;
use crate::list::{BLOCK, BLOCK_ENTRY_BYTES, BLOCKS_PER_GROUP, GROUP_ENTRY_BYTES, table_entries};
use crate::packing::{CHUNK, take_chunk};

/// An upper bound on a document's length. Below it, no reader's sum of lengths or positions can
/// overflow.
const MAX_TOKENS: u32 = 1 << 30;

/// The parts of an index that are checked against each other.
pub(crate) struct Sections<'a> {
    pub tokens: u64,
    pub documents: u32,
    pub lengths: &'a Lengths,
}

/// Reads the lists or the positions in sequence, so that only one term's are in memory.
pub(crate) struct Stream<'a> {
    cursor: Cursor<'a>,
    range: Range<usize>,
    at: usize,
    /// Why a read has failed, if that was no fault of the index's structure.
    pub error: Option<Error>,
}

impl<'a> Stream<'a> {
    pub fn new(section: &'a Section, range: Range<usize>) -> Self {
        Self { cursor: Cursor::new(Some(section)), range, at: 0, error: None }
    }

    fn take(&mut self, count: usize) -> Option<&[u8]> {
        require(count <= self.range.len() - self.at)?;
        let start = self.range.start + self.at;
        self.at += count;
        self.cursor.read(start..start + count).map_err(|error| self.error = Some(error)).ok()
    }
}

impl Sections<'_> {
    /// Checks every list that the dictionary's `records` name. Returns the dictionary that those
    /// records should give, or `None` if anything is malformed.
    pub fn check(
        &self,
        records: &[u8],
        lists: &mut Stream,
        positions: &mut Stream,
    ) -> Option<DictionaryWriter> {
        let mut lengths = self.lengths.values();
        require(lengths.clone().map(u64::from).sum::<u64>() == self.tokens)?;
        require(lengths.all(|length| length <= MAX_TOKENS))?;
        let mut records = Reader::new(records);
        let mut dictionary = DictionaryWriter::default();
        let mut last_term = &[][..];
        while !records.is_done() {
            let size = records.varint()?;
            let term = records.take(size)?;
            let postings = records.varint()?;
            require(
                term > last_term && !term.contains(&0) && (1..=self.documents as usize).contains(&postings),
            )?;
            let list_start = lists.at;
            let positions_start = positions.at;
            let list = lists.take(records.varint()?)?;
            let own = positions.take(records.varint()?)?;
            self.check_list(postings, Reader::new(list), Reader::new(own))?;
            dictionary.add(
                term,
                &TermEntry { postings, list: list_start..lists.at, positions: positions_start..positions.at },
            );
            last_term = term;
        }
        Some(dictionary)
    }

    fn check_list(&self, postings: usize, mut list: Reader, mut positions: Reader) -> Option<()> {
        let (block_entries, group_entries) = table_entries(postings);
        let block_table = list.take(block_entries * BLOCK_ENTRY_BYTES)?.as_chunks().0;
        let group_table = list.take(group_entries * GROUP_ENTRY_BYTES)?.as_chunks().0;
        let mut next_ordinal = 0;
        for block in 0..postings.div_ceil(BLOCK) {
            let offsets = (list.at as u128) << 32 | (positions.at as u128) << 64;
            if block_entries > 0 {
                list.skip_frontier()?;
            }
            let size = BLOCK.min(postings - block * BLOCK);
            next_ordinal = self.check_block(size, next_ordinal, &mut list, &mut positions)?;
            let Some(&entry) = block_table.get(block) else { break };
            require(u128::from_le_bytes(entry) == offsets | u128::from(next_ordinal - 1))?;
            if (block + 1) % BLOCKS_PER_GROUP == 0 || block + 1 == block_entries {
                require(u32::from_le_bytes(group_table[block / BLOCKS_PER_GROUP]) as usize == list.at)?;
                list.skip_frontier()?;
            }
        }
        require(list.is_done() && positions.is_done())
    }

    /// Checks one block. `next` is the smallest ordinal that it may hold, and the result is the
    /// smallest that the following block may hold.
    fn check_block(
        &self,
        size: usize,
        mut next: u32,
        list: &mut Reader,
        positions: &mut Reader,
    ) -> Option<u32> {
        let [mut steps, mut extras, mut gaps] = [[0; CHUNK]; 3];
        list.chunk(&mut steps[..size])?;
        list.chunk(&mut extras[..size])?;
        let mut unread: usize = extras[..size].iter().map(|&extra| extra as usize + 1).sum();
        let mut at_hand = 0..0;
        for (&step, &extra) in steps[..size].iter().zip(&extras) {
            let ordinal = next.checked_add(step).filter(|&ordinal| ordinal < self.documents)?;
            let mut room = self.lengths.get(ordinal);
            for _ in 0..=extra {
                if at_hand.is_empty() {
                    at_hand = 0..unread.min(CHUNK);
                    unread -= at_hand.len();
                    positions.chunk(&mut gaps[at_hand.clone()])?;
                }
                room = room.checked_sub(gaps[at_hand.next()?])?.checked_sub(1)?;
            }
            next = ordinal + 1;
        }
        Some(next)
    }
}

fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}

/// Reads the same encodings as the `packing` module, but returns `None` where that would panic.
struct Reader<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl<'a> Reader<'a> {
    fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, at: 0 }
    }

    fn is_done(&self) -> bool {
        self.at == self.bytes.len()
    }

    fn take(&mut self, count: usize) -> Option<&'a [u8]> {
        let taken = self.bytes[self.at..].get(..count)?;
        self.at += count;
        Some(taken)
    }

    fn varint(&mut self) -> Option<usize> {
        let mut value = 0;
        for shift in (0..56).step_by(7) {
            let byte = self.take(1)?[0];
            value |= usize::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    fn skip_frontier(&mut self) -> Option<()> {
        let pairs = self.varint()?;
        self.take(pairs * 2 * size_of::<u16>()).map(drop)
    }

    fn chunk(&mut self, values: &mut [u32]) -> Option<()> {
        let mut rest = &self.bytes[self.at..];
        let width = rest.first().filter(|&&width| u32::from(width) <= u32::BITS)?;
        self.take(1 + (values.len() * usize::from(*width)).div_ceil(8))?;
        take_chunk(&mut rest, values);
        Some(())
    }
}
