//! An upper bound for each block of a list, in two bytes.
//!
//! A block's frontier gives its exact bound, but lies beside the block, so reading it costs a cache miss and
//! several divisions. These bounds are made from the frontiers once, and lie together.
//!
//! Each is the block's least [damping](crate::weight) under the segment's own statistics. A damping is a sum of
//! two parts, which are in proportion to the norm's `base` and `per_token`. If a search's statistics make each of
//! those at least `r` times as large, they make every damping at least `r` times as large. So the bounds hold
//! under any statistics, and are close if the segment's mean length is near the corpus's.
//!
//! A list's best postings are those of very short documents, and most candidates are long ones. So the frontiers also
//! give the [highest frequency](BlockBounds::highest_frequency) that a document of each length can have.

use std::ops::Range;

use crate::list::List;
use crate::weight::{Norm, ROUNDING_MARGIN};

/// A damping is stored as its f32 without the sign and without these last bits. That rounds it down, and so
/// the bound up: an overestimate costs time, but an underestimate would lose a hit.
const DROPPED_BITS: u32 = 15;

/// Lengths fall into classes, two for each power of two. The last has all from 49,152 on.
const LENGTH_CLASSES: usize = 32;
/// It stands for any frequency from this one on.
const ANY_FREQUENCY: u8 = u8::MAX;

pub struct BlockBounds {
    dampings: Box<[u16]>,
    least: u16,
    /// For each class of lengths, the highest frequency in a document of that class or an earlier one.
    frequencies: [u8; LENGTH_CLASSES],
}

/// For a list of one block, which has no frontier. Its damping is taken to be 0.
impl Default for BlockBounds {
    fn default() -> Self {
        Self { dampings: Box::default(), least: 0, frequencies: [ANY_FREQUENCY; _] }
    }
}

impl BlockBounds {
    /// `norm` is the segment's own.
    pub fn of(list: &List, norm: Norm) -> Self {
        if !list.has_frontiers() {
            return Self::default();
        }
        let mut frequencies = [0; LENGTH_CLASSES];
        let least_in = |block| {
            let mut least = u32::MAX;
            for (frequency, length) in list.block_frontier(block).pairs() {
                least = least.min(norm.damping(frequency, length).to_bits());
                let highest = &mut frequencies[class_of(length)];
                *highest = frequency.try_into().unwrap_or(ANY_FREQUENCY).max(*highest);
            }
            (least >> DROPPED_BITS) as u16
        };
        let dampings: Box<[u16]> = (0..list.blocks()).map(least_in).collect();
        (1..LENGTH_CLASSES)
            .for_each(|class| frequencies[class] = frequencies[class].max(frequencies[class - 1]));
        Self { least: dampings.iter().copied().min().unwrap_or(0), dampings, frequencies }
    }

    /// No document of this length holds the term more often. Each posting is matched or beaten by a pair of its block's
    /// frontier, which is no longer, and so of no later class. Nothing is rounded.
    #[inline(always)]
    pub fn highest_frequency(&self, length: u32) -> u32 {
        match self.frequencies[class_of(length)] {
            ANY_FREQUENCY => u32::MAX,
            frequency => frequency.into(),
        }
    }

    /// Dampings under `norm` are at least this many times those that the segment's bounds hold.
    pub fn scale(own: Norm, norm: Norm) -> f32 {
        (norm.base / own.base).min(norm.per_token / own.per_token) * (1.0 - ROUNDING_MARGIN)
    }

    pub fn least_damping(&self) -> f32 {
        widen(self.least)
    }

    #[inline(always)]
    pub fn damping_of(&self, block: usize) -> f32 {
        widen(self.dampings.get(block).copied().unwrap_or(0))
    }

    #[inline(always)]
    pub fn least_damping_in(&self, blocks: Range<usize>) -> f32 {
        widen(self.dampings.get(blocks).map_or(0, |some| some.iter().fold(INFINITE, |a, &b| a.min(b))))
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.dampings)
    }
}

/// It never falls as the length rises. It is the exponent and the first digit of the length as a float.
#[inline(always)]
fn class_of(length: u32) -> usize {
    let rank = |length: f32| length.to_bits() >> 22;
    (rank(length.clamp(1, u16::MAX.into()) as f32) - rank(1.0)) as usize % LENGTH_CLASSES
}

const INFINITE: u16 = (f32::INFINITY.to_bits() >> DROPPED_BITS) as u16;

#[inline(always)]
fn widen(damping: u16) -> f32 {
    f32::from_bits(u32::from(damping) << DROPPED_BITS)
}
