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

use super::inputs::Inputs;
use super::pairs::{Pair, Pairs};
use super::wanted::{Left, MAX_REQUESTS, Wanted, places};
use super::{MEASURES, PlaneRequest, PlaneRows, QueryPlane, STRIPE_ROWS, StripeMeasures, Survivors};
use crate::lanes::{Lanes, Work};
use crate::prefetch;
use crate::tiles::Line;

/// The number of stripes in flight, times the number of requests. Their sums take 64 bytes each, and should stay in the first-level cache.
const SUMS_IN_FLIGHT: usize = 256;
const MIN_IN_FLIGHT: usize = 4;
const MAX_IN_FLIGHT: usize = 16;

pub struct Scan<'a> {
    inputs: Inputs<'a>,
    /// For each request, what its sums start from.
    starts: Vec<Start>,
    /// For each request, its products with the plane at hand.
    products: Vec<Sums>,
    wanted: Wanted<'a>,
    next_stripe: usize,
    pairs: Pairs,
}

struct Start {
    constant: f32,
    factors: [f32; MEASURES],
}

/// A stripe in flight.
struct Cursor<'a> {
    stripe: usize,
    /// The plane that is multiplied next.
    plane: usize,
    left: Left,
    /// For each request that is left, the rows that it still wants, and their bounds so far without the tails.
    rows: [u16; MAX_REQUESTS],
    sums: &'a mut [Sums],
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Sums([f32; STRIPE_ROWS]);

impl Start {
    #[inline(always)]
    fn sums<L: Lanes>(&self, simd: L, measures: &StripeMeasures) -> L::Floats {
        let mut sums = simd.splat(self.constant);
        for (&factor, &measure) in self.factors.iter().zip(measures) {
            sums = simd.mul_add(simd.splat(factor), simd.load(measure), sums);
        }
        sums
    }
}

impl<'a> Scan<'a> {
    pub fn new(
        rows: PlaneRows<'a>,
        requests: &[PlaneRequest<'a>],
        visit: &'a mut dyn FnMut(Survivors) -> f32,
    ) -> Self {
        let starts =
            requests.iter().map(|it| Start { constant: it.query.constant, factors: it.query.factors });
        Self {
            inputs: Inputs::new(rows, requests, visit),
            starts: starts.collect(),
            products: vec![Sums::default(); requests.len()],
            wanted: Wanted::new(requests, rows.measures.len()),
            next_stripe: 0,
            pairs: Pairs::default(),
        }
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

    /// Moves the cursor to a new stripe, and starts to fetch its first plane. False if no stripe is left.
    #[inline(always)]
    fn take_stripe(&mut self, cursor: &mut Cursor) -> bool {
        let Some(skipped) = self.wanted.by_any[self.next_stripe..].iter().position(|&rows| rows != 0) else {
            self.next_stripe = self.wanted.by_any.len();
            return false;
        };
        cursor.stripe = self.next_stripe + skipped;
        cursor.plane = 0;
        cursor.left = self.wanted.of_stripe(cursor.stripe, &mut cursor.rows);
        self.next_stripe = cursor.stripe + 1;
        self.inputs.rows.measures[cursor.stripe].iter().for_each(prefetch);
        if cursor.left.is_sparse() {
            self.fetch(cursor);
        } else {
            let plane = self.inputs.plane(0, cursor.stripe);
            prefetch(&plane.scales);
            plane.codes.iter().for_each(prefetch);
        }
        true
    }

    /// Starts the sums of a stripe whose first plane is not worth putting in registers.
    #[inline(always)]
    fn start_sums<L: Lanes>(&self, simd: L, cursor: &mut Cursor) {
        let measures = &self.inputs.rows.measures[cursor.stripe];
        for place in places(cursor.left.requests) {
            cursor.sums[place] = Sums(simd.store(self.starts[place].sums(simd, measures)));
        }
    }

    /// Adds the cursor's plane to the sums, and drops the rows whose bounds fall short.
    ///
    /// The steps of testing a bound wait for each other. On processors with narrow registers they would fill the
    /// queues and hold up the next request's multiplications, so there all the products are made first.
    #[inline(always)]
    fn add_plane<L: Lanes, const IS_FIRST: bool>(&mut self, simd: L, cursor: &mut Cursor) {
        let lines = match IS_FIRST {
            true => self.inputs.plane(0, cursor.stripe).codes.each_ref(),
            false => self.lines_of(cursor),
        };
        if L::IS_WIDE {
            let codes = simd.load_rows(lines);
            self.prune::<L, IS_FIRST>(
                simd,
                cursor,
                #[inline(always)]
                |_, query| simd.products(&codes, query),
            );
        } else {
            self.store_products(simd, cursor, lines);
            let products = &self.products[..];
            self.prune::<L, IS_FIRST>(
                simd,
                cursor,
                #[inline(always)]
                |place, _| simd.load(products[place].0),
            );
        }
    }

    /// Multiplies the `lines` of the cursor's plane with each request that is left.
    #[inline(always)]
    fn store_products<L: Lanes>(&mut self, simd: L, cursor: &Cursor, lines: [&Line; STRIPE_ROWS]) {
        let queries = self.inputs.queries(cursor.plane);
        let products = &mut self.products[..queries.len()];
        if cursor.left.requests.is_power_of_two() {
            let place = cursor.left.requests.trailing_zeros() as usize;
            products[place] = Sums(simd.store(simd.products_alone(lines, &queries[place])));
            return;
        }
        let codes = simd.load_rows(lines);
        let mut waiting = places(cursor.left.requests);
        while let Some(first) = waiting.next() {
            if let Some(second) = waiting.next() {
                let both = simd.products_of_two(&codes, [&queries[first], &queries[second]]);
                products[first] = Sums(simd.store(both[0]));
                products[second] = Sums(simd.store(both[1]));
            } else {
                products[first] = Sums(simd.store(simd.products(&codes, &queries[first])));
            }
        }
    }

    /// Adds each request's `products` to its sums, and tests its bounds. The first plane also starts the sums,
    /// which spares storing and loading them.
    #[inline(always)]
    fn prune<L: Lanes, const IS_FIRST: bool>(
        &self,
        simd: L,
        cursor: &mut Cursor,
        products: impl Fn(usize, &QueryPlane) -> L::Floats,
    ) {
        let scales = self.inputs.plane(cursor.plane, cursor.stripe).scales;
        let [steps, tails] = simd.split_halves(bytemuck::cast(scales));
        let measures = self.inputs.rows.measures[cursor.stripe];
        // With one length, one bounds check serves them all.
        let queries = self.inputs.queries(cursor.plane);
        let sums = &mut cursor.sums[..queries.len()];
        let starts = &self.starts[..queries.len()];
        let thresholds = &self.inputs.thresholds[..queries.len()];
        let mut left = Left::default();
        for place in places(cursor.left.requests) {
            let query = &queries[place];
            let before =
                if IS_FIRST { starts[place].sums(simd, &measures) } else { simd.load(sums[place].0) };
            let steps = simd.mul(steps, simd.splat(query.step));
            let sum = simd.mul_add(products(place, query), steps, before);
            let bounds = simd.mul_add(tails, simd.splat(query.tail), sum);
            let rows = cursor.rows[place] & simd.at_least(bounds, thresholds[place]);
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

    /// Does one plane of the cursor's stripe, and starts to fetch its next. False if the cursor has no work left.
    #[inline(always)]
    fn take_turn<L: Lanes>(&mut self, simd: L, cursor: &mut Cursor) -> bool {
        if cursor.plane > 0 {
            self.add_plane::<L, false>(simd, cursor);
        } else if cursor.left.is_sparse() {
            self.start_sums(simd, cursor);
        } else {
            self.add_plane::<L, true>(simd, cursor);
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
        let requests = self.starts.len();
        // The processor fetches unfiltered rows ahead by itself, and more hints only crowd its own.
        let in_flight = match self.wanted.has_unfiltered_request() {
            true => MIN_IN_FLIGHT,
            false => (SUMS_IN_FLIGHT / requests).clamp(MIN_IN_FLIGHT, MAX_IN_FLIGHT),
        };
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
