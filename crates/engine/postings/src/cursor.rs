//! A cursor over one query term's posting list, which MaxScore advances one window of ordinals at a
//! time.

use std::ops::Range;

use tideline_kernels::Isa;
use tideline_model::score::{Bm25, UNITS_PER_POINT};

use crate::DocSet;
use crate::lengths::Lengths;
use crate::list::{BLOCK, BLOCKS_PER_GROUP, DecodedBlock, List};

/// If a window spans more blocks than this, it is bounded by the blocks' groups instead, which is
/// looser but quicker.
const MOST_BLOCKS_BOUNDED_SINGLY: usize = 8;

/// A position in the posting list of one query term, which advances a window of ordinals at a time.
pub struct Cursor<'a> {
    block: DecodedBlock<'a>,
    scorer: TermScorer<'a>,
    window: Range<u32>,
    /// The blocks that may hold an ordinal of the current window.
    blocks: Range<usize>,
    /// An upper bound on the units that the term adds to any document in the current window.
    pub bound: u64,
}

impl<'a> Cursor<'a> {
    pub fn new(list: List<'a>, scorer: TermScorer<'a>) -> Self {
        Self { block: DecodedBlock::new(list), scorer, window: 0..0, blocks: 0..0, bound: 0 }
    }

    pub fn postings(&self) -> usize {
        self.block.list.postings()
    }

    pub fn most_in_window(&self) -> usize {
        self.postings().min(self.blocks.len() * BLOCK)
    }

    /// Moves to a window, which must not be empty. Returns false if the term certainly does not
    /// occur in it.
    pub fn enter(&mut self, window: Range<u32>, buffers: &mut ScoreBuffers) -> bool {
        let first = self.block.list.find_block(window.start, self.blocks.end.saturating_sub(1));
        let blocks =
            first..self.block.list.blocks().min(self.block.list.find_block(window.end - 1, first) + 1);
        if blocks != self.blocks && self.block.list.has_frontiers() {
            self.bound = self.bound_of(blocks.clone());
        }
        self.window = window;
        self.blocks = blocks;
        if self.blocks.len() != 1 {
            return !self.blocks.is_empty();
        }
        // A rare term's block spans many windows, and most of those hold none of its postings, so
        // it pays to look inside.
        self.block.load(first);
        let part = self.block.rank(self.window.start)..self.block.rank(self.window.end);
        if !part.is_empty() && !self.block.list.has_frontiers() {
            let (ordinals, frequencies) = self.block.postings();
            let units =
                self.scorer.units(&ordinals[part.clone()], &frequencies[part.clone()], &mut buffers.units);
            self.bound = units.iter().copied().max().unwrap_or(0);
        }
        !part.is_empty()
    }

    fn bound_of(&self, blocks: Range<usize>) -> u64 {
        let bound = if blocks.len() <= MOST_BLOCKS_BOUNDED_SINGLY {
            blocks.map(|block| self.block_bound(block)).max()
        } else {
            let groups = blocks.start / BLOCKS_PER_GROUP..blocks.end.div_ceil(BLOCKS_PER_GROUP);
            groups
                .map(|group| self.block.list.group_frontier(group).bound(self.scorer.bm25, self.scorer.term))
                .max()
        };
        bound.unwrap_or(0)
    }

    fn block_bound(&self, block: usize) -> u64 {
        self.block.list.block_frontier(block).bound(self.scorer.bm25, self.scorer.term)
    }

    /// Visits each allowed document of the window that holds the term, with the term's units.
    /// Blocks whose bound is below `least` are skipped.
    #[inline]
    pub fn score(
        &mut self,
        allowed: &DocSet,
        least: u64,
        buffers: &mut ScoreBuffers,
        mut visit: impl FnMut(u32, u64),
    ) {
        self.score_blocks(allowed, least, buffers, |ordinals, units| {
            ordinals.iter().zip(units).for_each(|(&ordinal, &units)| visit(ordinal, units));
        });
    }

    /// Like [`Self::score`], but visits a whole block at a time.
    #[inline]
    pub fn score_blocks(
        &mut self,
        allowed: &DocSet,
        least: u64,
        buffers: &mut ScoreBuffers,
        mut visit: impl FnMut(&[u32], &[u64]),
    ) {
        for index in self.blocks.clone() {
            if least > 0 && self.blocks.len() > 1 && self.block_bound(index) < least {
                continue;
            }
            self.block.load(index);
            let is_inner = self.blocks.start < index && index + 1 < self.blocks.end;
            let part = if is_inner {
                0..BLOCK
            } else {
                self.block.rank(self.window.start)..self.block.rank(self.window.end)
            };
            let (ordinals, frequencies) = self.block.postings();
            let mut ordinals = &ordinals[part.clone()];
            let mut frequencies = &frequencies[part];
            if !allowed.is_range() {
                let mut kept = 0;
                for (&ordinal, &frequency) in ordinals.iter().zip(frequencies) {
                    buffers.ordinals[kept] = ordinal;
                    buffers.frequencies[kept] = frequency;
                    kept += usize::from(allowed.contains(ordinal));
                }
                ordinals = &buffers.ordinals[..kept];
                frequencies = &buffers.frequencies[..kept];
            }
            visit(ordinals, self.scorer.units(ordinals, frequencies, &mut buffers.units));
        }
    }

    /// Adds the term's units to each candidate that holds it. The candidates must be in ascending
    /// order.
    pub fn add_to(&mut self, mut candidates: &mut [Scored], buffers: &mut ScoreBuffers) {
        let mut index = self.blocks.start;
        while let Some(first) = candidates.first() {
            index = self.block.list.find_block(first.ordinal, index);
            if index == self.block.list.blocks() {
                return;
            }
            self.block.load(index);
            let last = self.block.list.last_ordinal(index);
            let mut passed = 0;
            let mut held = 0;
            for candidate in candidates.iter().take_while(|candidate| candidate.ordinal <= last) {
                let rank = self.block.rank(candidate.ordinal);
                buffers.ordinals[held] = candidate.ordinal;
                buffers.frequencies[held] = rank as u32;
                buffers.owners[held] = passed;
                held += usize::from(self.block.ordinals().get(rank) == Some(&candidate.ordinal));
                passed += 1;
            }
            if held > 0 {
                let frequencies = self.block.postings().1;
                buffers.frequencies[..held].iter_mut().for_each(|rank| *rank = frequencies[*rank as usize]);
                let units = self.scorer.units(
                    &buffers.ordinals[..held],
                    &buffers.frequencies[..held],
                    &mut buffers.units,
                );
                for (&owner, units) in buffers.owners.iter().zip(units) {
                    candidates[owner].units = (candidates[owner].units & !Scored::UNMATCHED) + units;
                }
            }
            candidates = &mut candidates[passed..];
        }
    }
}

/// Scratch space for one block's postings. It has one extra slot, because a branchless filter
/// writes each posting before it decides whether to keep it.
pub struct ScoreBuffers {
    ordinals: [u32; BLOCK + 1],
    frequencies: [u32; BLOCK + 1],
    owners: [usize; BLOCK + 1],
    units: Units,
}

struct Units {
    parts: [f32; BLOCK],
    units: [u64; BLOCK],
}

impl Default for ScoreBuffers {
    fn default() -> Self {
        Self {
            ordinals: [0; _],
            frequencies: [0; _],
            owners: [0; _],
            units: Units { parts: [0.0; _], units: [0; _] },
        }
    }
}

/// Computes one term's BM25 contribution for a block of postings.
#[derive(Clone, Copy)]
pub struct TermScorer<'a> {
    pub bm25: &'a Bm25,
    pub term: usize,
    pub lengths: &'a Lengths,
    pub isa: Isa,
}

impl TermScorer<'_> {
    /// Computes [`Bm25::units`] for each posting, in loops that the compiler vectorizes. The bits
    /// are the same: each lane does the same IEEE operations in the same order, and scaling by a
    /// power of two is exact in f32 too.
    #[inline]
    fn units<'u>(&self, ordinals: &[u32], frequencies: &[u32], room: &'u mut Units) -> &'u [u64] {
        let weight = self.bm25.weights[self.term];
        let &Bm25 { norm_base, norm_per_token, .. } = self.bm25;
        let parts = &mut room.parts[..ordinals.len()];
        let units = &mut room.units[..ordinals.len()];
        for (length, &ordinal) in parts.iter_mut().zip(ordinals) {
            *length = self.lengths.get(ordinal) as f32;
        }
        self.isa.vectorize(
            #[inline(always)]
            || {
                for (part, &frequency) in parts.iter_mut().zip(frequencies) {
                    let norm = norm_base + norm_per_token * *part;
                    *part = weight / (1.0 + norm / frequency as f32) * UNITS_PER_POINT as f32;
                }
                units.iter_mut().zip(&*parts).for_each(|(units, &part)| *units = truncate(part));
            },
        );
        units
    }
}

/// Equals `value as u64` for values below 2^63, but uses only operations that vectorize, which that
/// cast does not.
#[inline(always)]
fn truncate(value: f32) -> u64 {
    let bits = u64::from(if value > 0.0 { value.to_bits() } else { 0 });
    let exponent = bits >> 23;
    let digits = bits & 0x7f_ffff | 0x80_0000;
    digits << 39 >> 189u64.saturating_sub(exponent).min(63)
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn truncating_equals_the_cast(bits: u32) {
        let value = f32::from_bits(bits);
        assert!(value >= 2f32.powi(63) || truncate(value) == value as u64);
    }
}

/// A document and its text score so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scored {
    pub ordinal: u32,
    /// The exact sum that [`score::text`](tideline_model::score::text) turns into the score.
    pub units: u64,
}

impl Scored {
    /// A flag in a candidate's units that stays set until the candidate is found in some list. Zero
    /// can't serve for that, because a match may be worth 0 units.
    pub(crate) const UNMATCHED: u64 = 1 << 63;
}
