//! The flat part of a scan, for requests whose thresholds are so low that most rows would pass the dense test.
//!
//! It multiplies every row by the close integers of four queries at a time, and tests once. A row that passes keeps its
//! sum, and goes on as a pair. **There is no new bound:** the sums are those that pairs have, in the same 32 bits, where
//! nothing rounds or wraps, and they meet the same test.

use std::array;
use std::cmp::Reverse;
use std::ops::Range;

use super::ahead::{Ahead, first_lines};
use super::kernel::{FLAT_PACK, FlatFactors, flat_products};
use super::pairs::Pairs;
use super::scan::{fetch_measures, for_each_bit};
use super::{GROUP_ROWS, Pair, Plane, PlaneRequest};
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
    fetched: Vec<*const Line>,
    passing: Vec<Pair>,
}

impl Flat {
    pub fn new(mut slots: Vec<FlatSlot>, planes: &[Plane]) -> Self {
        slots.sort_unstable_by_key(|it| Reverse(it.planes));
        for pack in slots.chunks_mut(FLAT_PACK) {
            let deepest = pack[0].planes;
            pack.iter_mut().for_each(|it| it.planes = deepest);
        }
        let fetched = slots.first().map_or(Vec::new(), |it| first_lines(&planes[..it.planes]).collect());
        Self { slots, fetched, passing: Vec::new() }
    }

    #[inline(never)]
    pub fn run(
        &mut self,
        isa: Isa,
        planes: &[Plane],
        requests: &[PlaneRequest],
        groups: Range<usize>,
        pairs: &mut Pairs,
    ) {
        let packs = self.slots.len().div_ceil(FLAT_PACK);
        let mut sums = [[0; FLAT_PACK]; GROUP_ROWS];
        for group in groups {
            for (number, pack) in self.slots.chunks_mut(FLAT_PACK).enumerate() {
                // The last slot stands in for those that a pack lacks.
                let places: [_; FLAT_PACK] = array::from_fn(|side| pack[side.min(pack.len() - 1)].request);
                let wanted = places.map(|it| requests[it].wanted.get(group).copied().unwrap_or(0));
                if wanted == [0; FLAT_PACK] {
                    continue;
                }
                let (planes, last) = (&planes[..pack[0].planes], pack[0].planes - 1);
                let queries = places.map(|it| &requests[it].query.close[..planes.len()]);
                let ahead = Ahead::new(&self.fetched, group).part(number, packs);
                fetch_measures(&planes[last..], group);
                flat_products(isa, FlatFactors { planes, group, queries, ahead }, &mut sums);
                let measures = &planes[last].measures.as_chunks::<GROUP_ROWS>().0[group];
                for (side, slot) in pack.iter_mut().enumerate() {
                    let (plane, threshold) = (&queries[side][last], pairs.thresholds[slot.request]);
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
                    slot.passed += (reaching & wanted[side]).count_ones();
                    for_each_bit(group, reaching & wanted[side], |row| {
                        let sum = sums[row % GROUP_ROWS][side];
                        self.passing.push(Pair { request: slot.request as u16, row: row as u16, sum });
                    });
                }
                pairs.pass_on(&mut self.passing, last);
            }
            pairs.advance();
        }
    }
}
