//! The flat part of a scan, for requests whose thresholds are so low that most rows would pass the dense test.
//!
//! It multiplies every row by the close integers of several queries at a time, and tests once. A row that passes keeps its
//! sum, and goes on as a pair. **There is no new bound:** the sums are those that pairs have, in the same 32 bits, where
//! nothing rounds or wraps, and they meet the same test.

use std::array;
use std::cmp::Reverse;
use std::ops::Range;

use super::ahead::{Ahead, fetch_measures, first_lines};
use super::kernel::{FLAT_PACK, FlatFactors, Kernel};
use super::pairs::Pairs;
use super::{GROUP_ROWS, Pair, Plane, PlaneRequest, for_each_bit};
use crate::Isa;
use crate::tiles::Line;

/// Fewer would leave half a pack empty.
pub const MIN_REQUESTS: usize = 3;

/// A request in the flat part.
#[derive(Clone, Copy)]
pub(super) struct FlatSlot {
    pub request: usize,
    /// How many are multiplied.
    pub planes: usize,
    /// How many rows have passed under this plan.
    pub passed: u32,
}

pub(super) struct Flat {
    /// The deepest first.
    pub slots: Vec<FlatSlot>,
    pack: usize,
    fetched: Vec<*const Line>,
    /// For each pack, the pairs that have passed in this window. Showing them together keeps their requests in the cache.
    passing: Vec<Vec<Pair>>,
}

impl Flat {
    pub fn new(mut slots: Vec<FlatSlot>, pack: usize, planes: &[Plane]) -> Self {
        slots.sort_unstable_by_key(|it| Reverse(it.planes));
        for pack in slots.chunks_mut(pack) {
            let deepest = pack[0].planes;
            pack.iter_mut().for_each(|it| it.planes = deepest);
        }
        let fetched = slots.first().map_or(Vec::new(), |it| first_lines(&planes[..it.planes]).collect());
        Self { passing: vec![Vec::new(); slots.len().div_ceil(pack)], slots, pack, fetched }
    }

    pub fn arrange(&self, kernel: &mut dyn Kernel, requests: &[PlaneRequest]) {
        kernel.arrange_flat(&Vec::from_iter(
            self.slots.iter().map(|it| &requests[it.request].query.close[..it.planes]),
        ));
    }

    #[inline(never)]
    pub fn run(
        &mut self,
        isa: Isa,
        kernel: &mut dyn Kernel,
        planes: &[Plane],
        requests: &[PlaneRequest],
        groups: Range<usize>,
        pairs: &mut Pairs,
    ) {
        let packs = self.slots.len().div_ceil(self.pack);
        let mut sums = [[[0; FLAT_PACK]; GROUP_ROWS]; 2];
        for group in groups {
            let wanted = |slot: &FlatSlot| requests[slot.request].wanted.get(group).copied().unwrap_or(0);
            for (number, pack) in self.slots.chunks_mut(self.pack).enumerate() {
                if pack.iter().all(|slot| wanted(slot) == 0) {
                    continue;
                }
                let (planes, last) = (&planes[..pack[0].planes], pack[0].planes - 1);
                // The last slot stands in for those that a pack lacks.
                let queries =
                    array::from_fn(|side| &requests[pack[side.min(pack.len() - 1)].request].query.close[..]);
                let ahead = Ahead::new(&self.fetched, group).part(number, packs);
                fetch_measures(&planes[last..], group);
                kernel.multiply_flatly(isa, number, FlatFactors { planes, group, queries, ahead }, &mut sums);
                let measures = &planes[last].measures.as_chunks::<GROUP_ROWS>().0[group];
                for (place, slot) in pack.iter_mut().enumerate() {
                    let (sums, side) = (&sums[place / FLAT_PACK], place % FLAT_PACK);
                    let (plane, threshold) =
                        (&requests[slot.request].query.close[last], pairs.thresholds[slot.request]);
                    let reaching = isa.vectorize(
                        #[inline(always)]
                        || {
                            let mut rows = 0;
                            for row in 0..GROUP_ROWS {
                                rows |=
                                    u64::from(plane.bounds(sums[row][side], measures[row])[1] >= threshold)
                                        << row;
                            }
                            rows
                        },
                    );
                    let passing = reaching & wanted(slot);
                    slot.passed += passing.count_ones();
                    for_each_bit(group, passing, |row| {
                        let sum = sums[row % GROUP_ROWS][side];
                        self.passing[number].push(Pair {
                            request: slot.request as u16,
                            row: row as u16,
                            sum,
                        });
                    });
                }
            }
        }
        for (pack, passing) in self.slots.chunks(self.pack).zip(&mut self.passing) {
            pairs.pass_on(passing, pack[0].planes - 1);
            pairs.advance();
        }
    }
}
