//! Bounds scores by prefixes of the codes, and stops reading a row once its bound is too low.
//!
//! A row's codes are cut into *planes* of 64 dimensions, which is one cache line. Sixteen neighbouring
//! rows make a *stripe*. After plane `p`, the bound of a row for a query is, in `f32`,
//!
//! ```text
//! constant + Σ factors[i] × measures[i]
//!          + Σ (query's step × row's step) × (query's codes · row's codes)     over the planes up to p
//!          + query's tail × row's tail                                         of plane p
//! ```
//!
//! The caller chooses those numbers so that this is a bound. No term is rounded more than `planes + 7` times.

mod inputs;
mod pairs;
mod scan;
mod wanted;

use bytemuck::{Pod, Zeroable};

use scan::Scan;
use wanted::{MAX_REQUESTS, places};

use crate::Isa;
use crate::lanes::{PLANE_DIMENSIONS, QueryPlane};

pub const STRIPE_ROWS: usize = 16;
/// How many measures a row has, apart from its steps and tails.
pub const MEASURES: usize = 4;

/// Each measure, for each row of a stripe.
pub type StripeMeasures = [[f32; STRIPE_ROWS]; MEASURES];

/// One plane of one stripe.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct StripePlane {
    pub scales: [Scales; STRIPE_ROWS],
    /// Each is the code plus [`crate::CODE_BIAS`].
    pub codes: [[u8; PLANE_DIMENSIONS]; STRIPE_ROWS],
}

/// A row's step and tail in one plane. Each is the upper half of an `f32`, the step in the low bits.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub struct Scales(u32);

impl Scales {
    /// Rounds both up. They must be finite and not negative.
    #[inline(always)]
    pub fn at_least(step: f32, tail: f32) -> Self {
        let upper_half = |value: f32| value.to_bits().div_ceil(1 << 16);
        Self(upper_half(step) | upper_half(tail) << 16)
    }

    #[inline(always)]
    pub fn step(self) -> f32 {
        f32::from_bits(self.0 << 16)
    }

    #[inline(always)]
    pub fn tail(self) -> f32 {
        f32::from_bits(self.0 & 0xffff_0000)
    }
}

/// The rows of one block, stored plane by plane.
#[derive(Clone, Copy)]
pub struct PlaneRows<'a> {
    pub measures: &'a [StripeMeasures],
    /// The first plane of every stripe, then the second of every stripe, and so on.
    pub planes: &'a [StripePlane],
}

pub struct PlaneQuery {
    pub constant: f32,
    pub factors: [f32; MEASURES],
    /// Made for the instruction set that scans.
    pub planes: Vec<QueryPlane>,
}

pub struct PlaneRequest<'a> {
    pub query: &'a PlaneQuery,
    /// A bit for each row of each stripe. Missing stripes are not wanted.
    pub wanted: &'a [u16],
    /// A row is dropped once its bound is below this.
    pub threshold: f32,
}

/// Wanted rows of one stripe whose bounds for one request reached that request's threshold after every plane.
#[derive(Clone, Copy)]
pub struct Survivors<'a> {
    /// Its place among the requests.
    pub request: usize,
    pub stripe: usize,
    /// A bit for each of those rows.
    pub rows: u16,
    /// The bounds after the last plane. Those of rows that did not survive mean nothing.
    pub bounds: &'a [f32; STRIPE_ROWS],
}

impl Survivors<'_> {
    /// Each row's number and bound.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (u32, f32)> {
        places(self.rows.into()).map(|lane| ((self.stripe * STRIPE_ROWS + lane) as u32, self.bounds[lane]))
    }
}

impl Isa {
    /// Calls `visit` with all survivors, in no order. It returns that request's threshold from then on.
    /// Up to 64 requests share each fetch from memory.
    pub fn scan_planes(
        self,
        rows: PlaneRows,
        requests: &[PlaneRequest],
        visit: &mut dyn FnMut(Survivors) -> f32,
    ) {
        if requests.is_empty() || rows.measures.is_empty() {
            return;
        }
        let together = requests.len().div_ceil(requests.len().div_ceil(MAX_REQUESTS));
        for (first, requests) in (0..).step_by(together).zip(requests.chunks(together)) {
            let mut visit = |it: Survivors| visit(Survivors { request: first + it.request, ..it });
            self.run(Scan::new(rows, requests, &mut visit));
        }
    }
}
