//! Upper bounds on the scores of a block of postings, which hold under any corpus statistics.
//!
//! A term's contribution to a score never falls as its frequency rises or the document's length
//! falls, even with rounding. So whatever the statistics are, the best posting is one that no other
//! beats on both counts: it lies on the Pareto frontier. Lucene calls these pairs *impacts*.
//!
//! A frontier is stored as a varint count, followed by each pair's frequency and length as
//! little-endian u16. A larger length is stored as 65,535, and a frequency of 65,535 is read as the
//! largest possible. Both raise the bound, which is the safe direction: an overestimate costs time,
//! but an underestimate would lose a hit.

use crate::packing::{put_varint, take, take_varint};

const USUAL_FREQUENCIES: usize = 32;

/// Collects the frontier of some postings, as pairs of a frequency and a length that ascend in
/// both.
#[derive(Default)]
pub struct FrontierBuilder(Vec<(u16, u16)>);

impl FrontierBuilder {
    /// Adds a block's postings. Among those with the same frequency only the shortest document can
    /// be on the frontier, and finding that needs no unpredictable branch.
    pub fn add_block(&mut self, ordinals: &[u32], frequencies: &[u32], lengths: &[u32]) {
        let mut shortest = [u32::MAX; USUAL_FREQUENCIES];
        for (&ordinal, &frequency) in ordinals.iter().zip(frequencies) {
            let length = lengths[ordinal as usize];
            match shortest.get_mut(frequency as usize) {
                Some(shortest) => *shortest = length.min(*shortest),
                None => self.add(frequency, length),
            }
        }
        let mut least = u32::MAX;
        for (frequency, &length) in shortest.iter().enumerate().rev() {
            if length < least {
                least = length;
                self.add(frequency as u32, length);
            }
        }
    }

    fn add(&mut self, frequency: u32, length: u32) {
        let narrow = |value| u16::try_from(value).unwrap_or(u16::MAX);
        let frequency = narrow(frequency);
        let length = narrow(length);
        let pairs = &mut self.0;
        if pairs.iter().any(|pair| pair.0 >= frequency && pair.1 <= length) {
            return;
        }
        pairs.retain(|pair| pair.0 > frequency || pair.1 < length);
        pairs.insert(pairs.partition_point(|pair| pair.0 < frequency), (frequency, length));
    }

    pub fn add_all(&mut self, other: &Self) {
        other.0.iter().for_each(|&(frequency, length)| self.add(frequency.into(), length.into()));
    }

    /// Appends the frontier to `out` in its stored form, and leaves the builder empty.
    pub fn drain_into(&mut self, out: &mut Vec<u8>) {
        put_varint(out, self.0.len() as u64);
        for (frequency, length) in self.0.drain(..) {
            out.extend(frequency.to_le_bytes());
            out.extend(length.to_le_bytes());
        }
    }
}

#[derive(Clone, Copy)]
pub struct Frontier<'a>(&'a [[u8; 4]]);

impl<'a> Frontier<'a> {
    #[inline]
    pub fn take(bytes: &mut &'a [u8]) -> Self {
        let pairs = take_varint(bytes) as usize;
        Self(take(bytes, pairs * 4).as_chunks().0)
    }

    /// Each pair's frequency and length. Both ascend.
    #[inline]
    pub fn pairs(self) -> impl Iterator<Item = (u32, u32)> {
        self.0.iter().map(|&[f0, f1, l0, l1]| {
            let frequency = match u16::from_le_bytes([f0, f1]) {
                u16::MAX => u32::MAX,
                exact => exact.into(),
            };
            (frequency, u16::from_le_bytes([l0, l1]).into())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frontier_is_the_unbeaten_pairs_in_order() {
        let mut frontier = FrontierBuilder::default();
        frontier.add_block(&[0, 1, 2, 3], &[1, 2, 3, 2], &[10, 30, 30, 20]);
        assert_eq!(frontier.0, [(1, 10), (2, 20), (3, 30)]);
        frontier.add(2, 15);
        frontier.add(4, 30);
        assert_eq!(frontier.0, [(1, 10), (2, 15), (4, 30)]);
    }
}
