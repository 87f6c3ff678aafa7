//! An upper bound for each block of a list, in two bytes.
//!
//! A block's frontier gives its exact bound, but lies beside the block, so reading it costs a cache miss and
//! several divisions. These bounds are made from the frontiers once, and lie together.
//!
//! Each is the block's least [damping](crate::weight) under the segment's own statistics. A damping is a sum of
//! two parts, which are in proportion to the norm's `base` and `per_token`. If a search's statistics make each of
//! those at least `r` times as large, they make every damping at least `r` times as large. So the bounds hold
//! under any statistics, and are close if the segment's mean length is near the corpus's.

use std::ops::Range;

use crate::list::List;
use crate::weight::{Norm, ROUNDING_MARGIN};

/// A damping is stored as its f32 without the sign and without these last bits. That rounds it down, and so
/// the bound up: an overestimate costs time, but an underestimate would lose a hit.
const DROPPED_BITS: u32 = 15;

/// A list of one block has no frontier. Its damping is taken to be 0.
#[derive(Default)]
pub struct BlockBounds {
    dampings: Box<[u16]>,
    least: u16,
}

impl BlockBounds {
    /// `norm` is the segment's own.
    pub fn of(list: &List, norm: Norm) -> Self {
        if !list.has_frontiers() {
            return Self::default();
        }
        let least_in = |block| {
            let pairs = list.block_frontier(block).pairs();
            let bits = pairs.map(|(frequency, length)| norm.damping(frequency, length).to_bits()).min();
            (bits.unwrap_or(0) >> DROPPED_BITS) as u16
        };
        let dampings: Box<[u16]> = (0..list.blocks()).map(least_in).collect();
        Self { least: dampings.iter().copied().min().unwrap_or(0), dampings }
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

const INFINITE: u16 = (f32::INFINITY.to_bits() >> DROPPED_BITS) as u16;

#[inline(always)]
fn widen(damping: u16) -> f32 {
    f32::from_bits(u32::from(damping) << DROPPED_BITS)
}
