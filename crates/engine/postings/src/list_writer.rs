//! Writes posting lists, in the format that `list.rs` describes.

use std::ops::Range;

use crate::dictionary::TermEntry;
use crate::frontier::FrontierBuilder;
use crate::list::{
    BLOCK, BLOCK_ENTRY_BYTES, BLOCKS_PER_GROUP, GROUP_ENTRY_BYTES, UnpackedPostings, occurrences,
    table_entries,
};
use crate::packing;

/// Appends posting lists to the section of lists, and their positions to the section of positions.
#[derive(Default)]
pub struct ListWriter {
    pub lists: Vec<u8>,
    pub positions: Vec<u8>,
    block_frontier: FrontierBuilder,
    group_frontier: FrontierBuilder,
}

impl ListWriter {
    /// `put_gaps` must append the next so many of the term's gaps, as one run.
    #[inline]
    pub fn write(
        &mut self,
        unpacked: &UnpackedPostings,
        lengths: &[u32],
        mut put_gaps: impl FnMut(&mut Vec<u8>, usize),
    ) -> TermEntry {
        let postings = unpacked.ordinals.len();
        let list = self.lists.len();
        let positions = self.positions.len();
        if postings > BLOCK {
            self.write_with_tables(unpacked, lengths, put_gaps);
        } else {
            self.write_block(unpacked, 0..postings, &mut put_gaps);
        }
        TermEntry { postings, list: list..self.lists.len(), positions: positions..self.positions.len() }
    }

    fn write_with_tables(
        &mut self,
        unpacked: &UnpackedPostings,
        lengths: &[u32],
        mut put_gaps: impl FnMut(&mut Vec<u8>, usize),
    ) {
        let postings = unpacked.ordinals.len();
        let positions_start = self.positions.len();
        let (block_entries, group_entries) = table_entries(postings);
        let block_table = self.lists.len();
        let group_table = block_table + block_entries * BLOCK_ENTRY_BYTES;
        self.lists.resize(group_table + group_entries * GROUP_ENTRY_BYTES, 0);
        let offset = |lists: &[u8]| u32::try_from(lists.len() - block_table).expect("a list is under 4 GiB");

        for (block, start) in (0..postings).step_by(BLOCK).enumerate() {
            let end = postings.min(start + BLOCK);
            let entry = u128::from(unpacked.ordinals[end - 1])
                | u128::from(offset(&self.lists)) << 32
                | ((self.positions.len() - positions_start) as u128) << 64;
            self.patch(block_table + block * BLOCK_ENTRY_BYTES, &entry.to_le_bytes());
            let frequencies = &unpacked.frequencies[start..end];
            self.block_frontier.add_block(&unpacked.ordinals[start..end], frequencies, lengths);
            self.group_frontier.add_all(&self.block_frontier);
            self.block_frontier.drain_into(&mut self.lists);
            self.write_block(unpacked, start..end, &mut put_gaps);
            if (block + 1) % BLOCKS_PER_GROUP == 0 || end == postings {
                let entry = offset(&self.lists).to_le_bytes();
                self.patch(group_table + block / BLOCKS_PER_GROUP * GROUP_ENTRY_BYTES, &entry);
                self.group_frontier.drain_into(&mut self.lists);
            }
        }
    }

    #[inline]
    fn write_block(
        &mut self,
        unpacked: &UnpackedPostings,
        part: Range<usize>,
        put_gaps: &mut impl FnMut(&mut Vec<u8>, usize),
    ) {
        let previous = unpacked.ordinals[..part.start].last().copied();
        packing::put_ascending(&mut self.lists, previous, &unpacked.ordinals[part.clone()]);
        packing::put_positive(&mut self.lists, &unpacked.frequencies[part.clone()]);
        put_gaps(&mut self.positions, occurrences(&unpacked.frequencies[part]));
    }

    fn patch(&mut self, at: usize, bytes: &[u8]) {
        self.lists[at..at + bytes.len()].copy_from_slice(bytes);
    }
}
