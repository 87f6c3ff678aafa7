//! Rules rows out by the first dimensions of their codes, with integers alone.
//!
//! A row's code is cut into *planes* of 64 dimensions, which is one cache line. After every 32 dimensions there is a
//! *cut*, for which the row has two bytes, its tail and its loss. Its bound for a query at that cut is
//!
//! ```text
//! query's integers · row's codes  +  tail factor × tail  +  loss factor × loss
//! ```
//!
//! where the product runs up to the cut, and may weight each cut's part of it. The caller chooses those numbers so that this
//! bounds a score. Nothing here rounds a bound down.
//!
//! A scan has two parts. The *dense* part multiplies 64 rows by several queries' *rough* integers, up to a cut that was
//! [planned](plan) for each query, and tests once. The few [`pairs`] of a row and a query that pass start over with the
//! query's *close* integers, and go on a plane at a time. Where most rows would pass, the [`flat`] part takes the dense
//! one's place. A plan decides only the speed.

mod ahead;
mod flat;
mod kernel;
mod pairs;
mod plan;
mod probes;
mod promising;
mod query;
mod scan;
#[cfg(test)]
mod tests;

use bytemuck::{Pod, Zeroable};

#[cfg(target_arch = "x86_64")]
pub(crate) use kernel::{has_sound_amx, multiply_in_tiles};
pub use plan::Forecast;
pub use probes::Probe;
pub use query::{Factors, Integers, PlaneQuery, RoughLimits};

use crate::tiles::Line;
use crate::{Isa, LINE_BYTES};

pub const PLANE_DIMENSIONS: usize = LINE_BYTES;
pub const CUT_DIMENSIONS: usize = PLANE_DIMENSIONS / 2;
pub const MAX_PLANES: usize = 32;
/// The dense part takes this many rows at a time, so a plane is padded to a multiple of it.
pub const GROUP_ROWS: usize = u64::BITS as usize;

/// A row's measures at the two cuts of one plane: in its middle, and at its end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Measures {
    pub tails: [u8; 2],
    pub losses: [u8; 2],
}

/// One plane of some rows.
#[derive(Clone, Copy, Default)]
pub struct Plane<'a> {
    /// Each byte is a code plus [`crate::CODE_BIAS`].
    pub codes: &'a [Line],
    pub measures: &'a [Measures],
}

#[derive(Clone, Copy)]
pub struct PlaneRequest<'a> {
    pub query: &'a PlaneQuery,
    /// Row `r` is wanted if bit `r % 64` of word `r / 64` is set. Missing words are 0.
    pub wanted: &'a [u64],
    /// In the units of the close integers. A row may be dropped if any of its bounds is below this.
    pub threshold: i32,
}

/// What a plan needs to know of a kernel.
#[derive(Clone, Copy)]
struct Shape {
    /// So many queries are multiplied together, to one depth.
    pack: usize,
    /// In a smaller pack, each costs much more.
    least_pack: usize,
    takes_whole_planes: bool,
    /// About what 32 dimensions of one pair cost.
    cut_ns: f32,
    /// How many lines a test can fetch, for each cut that it multiplies.
    fetches_per_cut: usize,
}

/// A row that one request has not ruled out.
#[derive(Clone, Copy)]
struct Pair {
    /// Its place among the requests.
    request: u16,
    row: u16,
    /// The close integers times the row's bytes, over the planes so far. The bias is still in it.
    sum: i32,
}

/// A wanted row whose close bound reached the threshold after the last plane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Survivor {
    /// Its place among the requests.
    pub request: usize,
    pub row: usize,
    /// The close product less the terms of the two measures, and plus them.
    pub bounds: [i32; 2],
}

/// Calls `visit` with the place of each set bit, in a set of which this `word` has this `number`.
#[inline(always)]
fn for_each_bit(number: usize, mut word: u64, mut visit: impl FnMut(usize)) {
    while word != 0 {
        visit(number * u64::BITS as usize + word.trailing_zeros() as usize);
        word &= word - 1;
    }
}

impl Isa {
    /// Calls `visit` with each survivor once, in no order. It returns that request's threshold from then on.
    ///
    /// The `planes` are the first ones of up to 65,536 rows. The queries may have more.
    pub fn scan_planes(
        self,
        planes: &[Plane],
        requests: &[PlaneRequest],
        visit: &mut dyn FnMut(Survivor) -> i32,
    ) {
        scan::scan(self, &mut *kernel::choose(self, requests.len()), planes, requests, visit);
    }
}
