//! The loop of a scan by planes.
//!
//! A plane of a stripe is put in registers with one row in each lane, and is then multiplied with each
//! query that still wants any of its rows. So every query stops at its own plane in every stripe.
//!
//! Which lines a stripe needs next is known only when its plane is done. To hide the wait for them, several
//! stripes are in flight and take turns, as in Kocberber et al., "Asynchronous memory access chaining" (2015).
//!
//! The requests that go on are bits of a word, and each has a fixed place for its sums. With a list of them, each
//! would be written at a place that depends on the bounds before it, and a pass took nearly twice as long.

use std::array;
use std::hint::select_unpredictable;

use super::pairs::{Pair, Pairs};
use super::{MEASURES, PlaneRequest, PlaneRows, QueryPlane, STRIPE_ROWS, StripePlane, Survivors};
use crate::lanes::{Lanes, Work};
use crate::prefetch;
use crate::tiles::Line;

pub const MAX_REQUESTS: usize = u64::BITS as usize;
/// Stripes in flight, times requests. Their sums take 64 bytes each, and should stay in the first-level cache.
const SUMS_IN_FLIGHT: usize = 256;
const MIN_IN_FLIGHT: usize = 4;
const MAX_IN_FLIGHT: usize = 16;
/// Putting a plane in registers costs as much as this many pairs do alone, and each request as much as one more.
const PAIRS_PER_PLANE: u32 = 4;

pub struct Scan<'a> {
    inputs: Inputs<'a>,
    requests: Vec<Request<'a>>,
    /// For each stripe, the rows that any request wants.
    wanted: Vec<u16>,
    next_stripe: usize,
    pairs: Pairs,
}

/// What both stripes and pairs work with.
pub struct Inputs<'a> {
    rows: PlaneRows<'a>,
    pub planes: usize,
    /// The first plane of every request, then the second of every request, and so on.
    query_planes: Vec<QueryPlane>,
    pub thresholds: Vec<f32>,
    visit: &'a mut dyn FnMut(Survivors) -> f32,
}

struct Request<'a> {
    wanted: &'a [u16],
    constant: f32,
    factors: [f32; MEASURES],
}

/// A stripe in flight.
struct Cursor<'a> {
    stripe: usize,
    /// The one that is multiplied next.
    plane: usize,
    left: Left,
    /// For each request that is left, the rows that it still wants, and their bounds so far without the tails.
    rows: [u16; MAX_REQUESTS],
    sums: &'a mut [Sums],
}

/// What of a stripe is not ruled out yet.
#[derive(Clone, Copy, Default)]
struct Left {
    /// A bit for each request that wants some row, and for each row that some request wants.
    requests: u64,
    rows: u16,
    pairs: u32,
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Sums([f32; STRIPE_ROWS]);

impl<'a> Inputs<'a> {
    #[inline(always)]
    pub fn plane(&self, plane: usize, stripe: usize) -> &'a StripePlane {
        &self.rows.planes[plane * self.rows.measures.len() + stripe]
    }

    /// That plane of each request.
    #[inline(always)]
    pub fn queries(&self, plane: usize) -> &[QueryPlane] {
        &self.query_planes[plane * self.thresholds.len()..][..self.thresholds.len()]
    }

    #[inline(never)]
    pub fn report(&mut self, survivors: Survivors) {
        self.thresholds[survivors.request] = (self.visit)(survivors);
    }
}

impl Left {
    #[inline(always)]
    fn add(&mut self, request: usize, rows: u16) {
        self.requests |= u64::from(rows != 0) << request;
        self.rows |= rows;
        self.pairs += rows.count_ones();
    }

    #[inline(always)]
    fn is_sparse(&self) -> bool {
        self.pairs <= PAIRS_PER_PLANE + self.requests.count_ones()
    }
}

impl<'a> Scan<'a> {
    pub fn new(
        rows: PlaneRows<'a>,
        requests: &[PlaneRequest<'a>],
        visit: &'a mut dyn FnMut(Survivors) -> f32,
    ) -> Self {
        let planes = rows.planes.len() / rows.measures.len();
        assert!(requests.iter().all(|it| it.query.planes.len() == planes), "queries are as long as rows");
        let mut query_planes = Vec::with_capacity(planes * requests.len());
        for plane in 0..planes {
            query_planes.extend(requests.iter().map(|request| request.query.planes[plane]));
        }
        let mut wanted = vec![0; rows.measures.len()];
        for request in requests {
            wanted.iter_mut().zip(request.wanted).for_each(|(any, rows)| *any |= rows);
        }
        let thresholds = requests.iter().map(|request| request.threshold).collect();
        let requests = requests.iter().map(|&PlaneRequest { query, wanted, .. }| Request {
            wanted,
            constant: query.constant,
            factors: query.factors,
        });
        let inputs = Inputs { rows, planes, query_planes, thresholds, visit };
        Self { inputs, requests: requests.collect(), wanted, next_stripe: 0, pairs: Pairs::default() }
    }

    /// The line that each lane reads. Where no request wants a row, another stands in, to spare the fetch.
    #[inline(always)]
    fn lines_of(&self, cursor: &Cursor) -> [&'a Line; STRIPE_ROWS] {
        let codes = &self.inputs.plane(cursor.plane, cursor.stripe).codes;
        let stand_in = &codes[cursor.left.rows.trailing_zeros() as usize % STRIPE_ROWS];
        array::from_fn(
            #[inline(always)]
            |row| select_unpredictable(cursor.left.rows >> row & 1 == 1, &codes[row], stand_in),
        )
    }

    #[inline(always)]
    fn fetch(&self, cursor: &Cursor) {
        prefetch(&self.inputs.plane(cursor.plane, cursor.stripe).scales);
        self.lines_of(cursor).into_iter().for_each(prefetch);
    }

    /// Moves the cursor to a new stripe. False if none is left.
    #[inline(always)]
    fn take_stripe(&mut self, cursor: &mut Cursor) -> bool {
        let Some(skipped) = self.wanted[self.next_stripe..].iter().position(|&rows| rows != 0) else {
            self.next_stripe = self.wanted.len();
            return false;
        };
        cursor.stripe = self.next_stripe + skipped;
        cursor.plane = 0;
        cursor.left.rows = self.wanted[cursor.stripe];
        self.next_stripe = cursor.stripe + 1;
        self.inputs.rows.measures[cursor.stripe].iter().for_each(prefetch);
        self.fetch(cursor);
        true
    }

    /// Starts each request's sums from the rows' measures.
    #[inline(always)]
    fn begin<L: Lanes>(&self, simd: L, cursor: &mut Cursor) {
        let measures = self.inputs.rows.measures[cursor.stripe];
        let mut left = Left::default();
        for (place, (request, sums)) in self.requests.iter().zip(&mut *cursor.sums).enumerate() {
            let rows = request.wanted.get(cursor.stripe).copied().unwrap_or(0);
            let mut sum = simd.splat(request.constant);
            for (factor, measure) in request.factors.into_iter().zip(measures) {
                sum = simd.mul_add(simd.splat(factor), simd.load(measure), sum);
            }
            *sums = Sums(simd.store(sum));
            cursor.rows[place % MAX_REQUESTS] = rows;
            left.add(place, rows);
        }
        cursor.left = left;
    }

    /// Adds the cursor's plane to the sums, and drops the rows whose bounds fall short.
    #[inline(always)]
    fn multiply<L: Lanes>(&self, simd: L, cursor: &mut Cursor) {
        let codes = simd.load_rows(self.lines_of(cursor));
        let scales = self.inputs.plane(cursor.plane, cursor.stripe).scales;
        let [steps, tails] = simd.split_halves(bytemuck::cast(scales));
        let queries = self.inputs.queries(cursor.plane);
        let sums = &mut cursor.sums[..queries.len()];
        let mut left = Left::default();
        for place in places(cursor.left.requests) {
            let query = &queries[place];
            let steps = simd.mul(steps, simd.splat(query.step));
            let sum = simd.mul_add(simd.products(&codes, query), steps, simd.load(sums[place].0));
            let bounds = simd.mul_add(tails, simd.splat(query.tail), sum);
            let rows = cursor.rows[place] & simd.at_least(bounds, self.inputs.thresholds[place]);
            sums[place] = Sums(simd.store(sum));
            cursor.rows[place] = rows;
            left.add(place, rows);
        }
        cursor.left = left;
        cursor.plane += 1;
    }

    /// Reports what is left of the stripe if its last plane is done, and otherwise goes on with it in pairs.
    #[inline(always)]
    fn hand_over(&mut self, cursor: &Cursor) {
        for request in places(cursor.left.requests) {
            let bounds = &cursor.sums[request].0;
            let left = Survivors { request, stripe: cursor.stripe, rows: cursor.rows[request], bounds };
            if cursor.plane == self.inputs.planes {
                self.inputs.report(left);
                continue;
            }
            for (row, sum) in left.iter() {
                self.pairs.push(
                    Pair { row, request: request as u16, plane: cursor.plane as u16, sum },
                    &self.inputs,
                );
            }
        }
    }

    /// Does one plane of the cursor's stripe, and starts to fetch what it does next. False if that is nothing.
    #[inline(always)]
    fn take_turn<L: Lanes>(&mut self, simd: L, cursor: &mut Cursor) -> bool {
        if cursor.plane == 0 {
            self.begin(simd, cursor);
        }
        if !cursor.left.is_sparse() {
            self.multiply(simd, cursor);
        }
        if !cursor.left.is_sparse() && cursor.plane < self.inputs.planes {
            self.fetch(cursor);
            return true;
        }
        if self.pairs.is_round_due() {
            self.pairs.round(simd, &mut self.inputs);
        }
        self.hand_over(cursor);
        self.take_stripe(cursor)
    }
}

impl Work for Scan<'_> {
    #[inline(always)]
    fn run<L: Lanes>(mut self, simd: L) {
        let requests = self.requests.len();
        let in_flight = (SUMS_IN_FLIGHT / requests).clamp(MIN_IN_FLIGHT, MAX_IN_FLIGHT);
        let mut sums = vec![Sums::default(); in_flight * requests];
        let mut cursors = Vec::with_capacity(in_flight);
        for sums in sums.chunks_mut(requests) {
            let mut cursor =
                Cursor { stripe: 0, plane: 0, left: Left::default(), rows: [0; MAX_REQUESTS], sums };
            if self.take_stripe(&mut cursor) {
                cursors.push(cursor);
            }
        }
        while !cursors.is_empty() {
            let mut place = 0;
            while let Some(cursor) = cursors.get_mut(place) {
                if self.take_turn(simd, cursor) {
                    place += 1;
                } else {
                    cursors.swap_remove(place);
                }
            }
        }
        while !self.pairs.is_empty() {
            self.pairs.round(simd, &mut self.inputs);
        }
    }
}

/// The places of the bits that are set.
#[inline(always)]
pub fn places(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(
        #[inline(always)]
        move || {
            let place = (bits != 0).then_some(bits.trailing_zeros() as usize % MAX_REQUESTS);
            bits &= bits.wrapping_sub(1);
            place
        },
    )
}
