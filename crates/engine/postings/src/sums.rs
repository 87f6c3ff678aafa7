//! The accumulators in which MaxScore adds up the units of each document in a window.

use std::ops::Range;

use tideline_kernels::Isa;

use crate::doc_set::ones;

/// A flag that is set in the sum of each document that matches. A non-zero sum can't serve for
/// that, because a match may be worth 0 units.
const MATCHED: u64 = 1 << 63;

/// One sum for each ordinal of a window. All of them are zero between windows.
#[derive(Default)]
pub struct Sums {
    start: u32,
    units: Vec<u64>,
    /// A bit for each document that [`Self::drain`] should visit.
    noted: Vec<u64>,
    /// The slots that [`Self::drain_listed`] should visit. A slot may appear more than once.
    listed: Vec<u32>,
}

impl Sums {
    pub fn cover(&mut self, window: Range<u32>) {
        self.start = window.start;
        self.noted.resize(window.len().div_ceil(64), 0);
        self.units.resize(self.units.len().max(self.noted.len() * 64), 0);
    }

    #[inline]
    pub fn add(&mut self, ordinal: u32, units: u64) {
        let sum = &mut self.units[(ordinal - self.start) as usize];
        *sum = (*sum + units) | MATCHED;
    }

    #[inline]
    pub fn add_noting(&mut self, ordinal: u32, units: u64) {
        self.add(ordinal, units);
        let slot = (ordinal - self.start) as usize;
        self.noted[slot / 64] |= 1 << (slot % 64);
    }

    /// Adds units to many documents and lists them, for [`Self::take`] and [`Self::drain_listed`].
    #[inline]
    pub fn add_listing(&mut self, ordinals: &[u32], units: &[u64]) {
        self.listed.extend(ordinals.iter().map(|ordinal| ordinal - self.start));
        ordinals.iter().zip(units).for_each(|(&ordinal, &units)| self.add_noting(ordinal, units));
    }

    /// Visits each document with its `units` plus its sum, and clears that sum. Most documents have
    /// no sum, and the bitset shows that without leaving the first-level cache.
    #[inline]
    pub fn take(&mut self, ordinals: &[u32], units: &[u64], mut visit: impl FnMut(u32, u64)) {
        let start = self.start;
        let noted = &self.noted[..];
        let sums = &mut self.units[..];
        for (&ordinal, &units) in ordinals.iter().zip(units) {
            let slot = (ordinal - start) as usize;
            let is_noted = noted[slot / 64] >> (slot % 64) & 1 == 1;
            visit(ordinal, units + if is_noted { std::mem::take(&mut sums[slot]) - MATCHED } else { 0 });
        }
    }

    /// Visits and clears the listed documents that [`Self::take`] did not take, in no particular
    /// order.
    #[inline]
    pub fn drain_listed(&mut self, mut visit: impl FnMut(u32, u64)) {
        let start = self.start;
        let noted = &mut self.noted[..];
        let sums = &mut self.units[..];
        for slot in self.listed.drain(..) {
            noted[slot as usize / 64] = 0;
            if let Some(units) = std::mem::take(&mut sums[slot as usize]).checked_sub(MATCHED) {
                visit(start + slot, units);
            }
        }
    }

    /// Selects the matches that have at least `least` units for [`Self::drain`]. The other sums
    /// stay until [`Self::clear`].
    pub fn note_reaching(&mut self, least: u64, isa: Isa) {
        let least = least.saturating_add(MATCHED);
        isa.vectorize(
            #[inline(always)]
            || {
                for (word, sums) in self.noted.iter_mut().zip(self.units.as_chunks::<64>().0) {
                    *word = (0..64).fold(0, |word, bit| word | u64::from(sums[bit] >= least) << bit);
                }
            },
        );
    }

    #[inline]
    pub fn drain(&mut self, mut visit: impl FnMut(u32, u64)) {
        let start = self.start;
        let units = &mut self.units[..];
        for (index, word) in (0..).zip(&mut self.noted) {
            for slot in ones(std::mem::take(word), index * 64) {
                visit(start + slot, std::mem::take(&mut units[slot as usize]) - MATCHED);
            }
        }
    }

    pub fn clear(&mut self) {
        self.units[..self.noted.len() * 64].fill(0);
    }
}
