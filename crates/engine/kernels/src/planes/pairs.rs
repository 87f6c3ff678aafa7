//! Finishes the last few (row, request) pairs of each stripe one by one, which is cheaper than a plane of all its rows.

use super::inputs::Inputs;
use super::{STRIPE_ROWS, Survivors};
use crate::lanes::Lanes;
use crate::prefetch;

/// So many pairs are gathered for a round. That gives their lines time to arrive.
const ROUND_PAIRS: usize = 48;

#[derive(Clone, Copy, Default)]
pub struct Pair {
    pub row: u32,
    pub request: u16,
    /// The plane that is multiplied next.
    pub plane: u16,
    /// The bound so far, without the tails.
    pub sum: f32,
}

#[derive(Default)]
pub struct Pairs(Vec<Pair>);

impl Pairs {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_round_due(&self) -> bool {
        self.0.len() >= ROUND_PAIRS
    }

    #[inline(always)]
    pub fn push(&mut self, pair: Pair, inputs: &Inputs) {
        pair.fetch(inputs);
        self.0.push(pair);
    }

    /// Multiplies one more plane of each pair.
    #[inline(always)]
    pub fn round<L: Lanes>(&mut self, simd: L, inputs: &mut Inputs) {
        let mut kept = 0;
        for place in 0..self.0.len() {
            let mut pair = self.0[place];
            let lane = pair.row as usize % STRIPE_ROWS;
            let plane = inputs.plane(pair.plane.into(), pair.row as usize / STRIPE_ROWS);
            let query = &inputs.queries(pair.plane.into())[usize::from(pair.request)];
            pair.sum +=
                plane.scales[lane].step() * query.step * simd.product(&plane.codes[lane], query) as f32;
            pair.plane += 1;
            let bound = pair.sum + plane.scales[lane].tail() * query.tail;
            // Whether it stays can't be predicted. So it is written in any case, and counted if it does.
            self.0[kept] = pair;
            kept += usize::from(bound >= inputs.thresholds[usize::from(pair.request)]);
        }
        self.0.truncate(kept);
        self.0.retain(
            #[inline(always)]
            |pair| {
                let is_done = usize::from(pair.plane) == inputs.planes;
                match is_done {
                    true => pair.report(inputs),
                    false => pair.fetch(inputs),
                }
                !is_done
            },
        );
    }
}

impl Pair {
    fn report(&self, inputs: &mut Inputs) {
        let stripe = self.row as usize / STRIPE_ROWS;
        let lane = self.row as usize % STRIPE_ROWS;
        let bounds = &[self.sum; STRIPE_ROWS];
        inputs.report(Survivors { request: self.request.into(), stripe, rows: 1 << lane, bounds });
    }

    #[inline(always)]
    fn fetch(&self, inputs: &Inputs) {
        let plane = inputs.plane(self.plane.into(), self.row as usize / STRIPE_ROWS);
        prefetch(&plane.scales);
        prefetch(&plane.codes[self.row as usize % STRIPE_ROWS]);
    }
}
