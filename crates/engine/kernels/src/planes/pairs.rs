//! Takes the pairs that the dense part left, or never saw, through the planes with close integers.
//!
//! Each plane of a pair is a cache miss. So pairs wait in lists, one for each plane, while their lines are fetched.

use std::mem::take;
use std::ops::Range;

use super::query::ClosePlane;
use super::{Pair, Plane, PlaneQuery, PlaneRequest, Survivor, kernel};
use crate::{Isa, prefetch};

/// A list is worked off once it is this long. By then most of its lines have arrived.
const ROUND_PAIRS: usize = 48;
const LONG_LIST_PAIRS: usize = 192;

pub(super) struct Pairs<'a> {
    isa: Isa,
    planes: &'a [Plane<'a>],
    queries: Vec<&'a [ClosePlane]>,
    pub thresholds: Vec<i32>,
    /// For each plane, the pairs that are next tested at its end. Nothing of these has been multiplied yet.
    starting: Vec<Vec<Pair>>,
    /// The same, for pairs that lack only that plane.
    going_on: Vec<Vec<Pair>>,
    has_long_list: bool,
    visit: &'a mut dyn FnMut(Survivor) -> i32,
}

impl<'a> Pairs<'a> {
    pub fn new(
        isa: Isa,
        planes: &'a [Plane],
        requests: &'a [PlaneRequest],
        visit: &'a mut dyn FnMut(Survivor) -> i32,
    ) -> Self {
        let queries = requests.iter().map(|it| &it.query.close[..planes.len()]).collect();
        let thresholds = requests.iter().map(|it| it.threshold).collect();
        let lists = vec![Vec::new(); planes.len()];
        Self {
            isa,
            planes,
            queries,
            thresholds,
            starting: lists.clone(),
            going_on: lists,
            has_long_list: false,
            visit,
        }
    }

    /// Adds a pair that is first tested at the end of these `planes`. Those before them need no fetching.
    #[inline(always)]
    pub fn start(&mut self, request: usize, row: usize, planes: Range<usize>) {
        let plane = planes.end - 1;
        if !planes.is_empty() {
            self.planes[planes].iter().for_each(|plane| prefetch(&plane.codes[row]));
            prefetch(&self.planes[plane].measures[row]);
        }
        self.starting[plane].push(Pair { request: request as u16, row: row as u16, sum: 0 });
        self.has_long_list |= self.starting[plane].len() >= LONG_LIST_PAIRS;
    }

    /// The last plane comes first, so that the pairs which go on wait for the next call.
    pub fn advance(&mut self) {
        (0..self.planes.len()).rev().for_each(|plane| self.work_off(plane, ROUND_PAIRS));
    }

    /// Takes long lists of new pairs at once, while the rows that the dense part has just read are near.
    #[inline]
    pub fn relieve(&mut self) {
        if self.has_long_list {
            self.has_long_list = false;
            (0..self.planes.len()).rev().for_each(|plane| self.work_off(plane, LONG_LIST_PAIRS));
        }
    }

    pub fn finish(&mut self) {
        (0..self.planes.len()).for_each(|plane| self.work_off(plane, 1));
    }

    #[inline]
    fn work_off(&mut self, plane: usize, least: usize) {
        if self.starting[plane].len() >= least {
            let pairs = take(&mut self.starting[plane]);
            self.starting[plane] = self.round(pairs, 0, plane);
        }
        if self.going_on[plane].len() >= least {
            let pairs = take(&mut self.going_on[plane]);
            self.going_on[plane] = self.round(pairs, plane, plane);
        }
    }

    /// Multiplies the planes from `first` to `last`, and passes on the pairs that stay. Returns the emptied list.
    fn round(&mut self, mut pairs: Vec<Pair>, first: usize, last: usize) -> Vec<Pair> {
        kernel::add_close_products(self.isa, &self.planes[first..=last], first, &self.queries, &mut pairs);
        self.keep_reaching(&mut pairs, last);
        self.pass_on(&mut pairs, last);
        pairs
    }

    /// Takes pairs that have passed the test at the end of the plane `last`.
    pub fn pass_on(&mut self, pairs: &mut Vec<Pair>, last: usize) {
        match self.planes.get(last + 1) {
            Some(next) => {
                for pair in &*pairs {
                    prefetch(&next.codes[usize::from(pair.row)]);
                    prefetch(&next.measures[usize::from(pair.row)]);
                }
                self.going_on[last + 1].append(pairs);
            }
            None => pairs.drain(..).for_each(|pair| {
                let request = pair.request.into();
                let bounds = self.bounds(pair, last);
                if bounds[1] >= self.thresholds[request] {
                    self.thresholds[request] =
                        (self.visit)(Survivor { request, row: pair.row.into(), bounds });
                }
            }),
        }
    }

    /// Whether a pair stays can't be predicted. So it is written in any case, and counted if it does.
    #[inline(never)]
    fn keep_reaching(&self, pairs: &mut Vec<Pair>, plane: usize) {
        let all = pairs.as_mut_slice();
        let mut kept = 0;
        for place in 0..all.len() {
            let pair = all[place];
            all[kept] = pair;
            kept += usize::from(self.bounds(pair, plane)[1] >= self.thresholds[usize::from(pair.request)]);
        }
        pairs.truncate(kept);
    }

    #[inline(always)]
    fn bounds(&self, pair: Pair, plane: usize) -> [i32; 2] {
        let measures = self.planes[plane].measures[usize::from(pair.row)];
        self.queries[usize::from(pair.request)][plane].bounds(pair.sum, measures)
    }
}

impl PlaneQuery {
    /// What a scan of these planes would give as the [bounds](super::Survivor::bounds) of this row.
    #[inline]
    pub fn close_bounds(&self, planes: &[Plane], row: usize) -> [i32; 2] {
        let mut pair = [Pair { request: 0, row: row as u16, sum: 0 }];
        kernel::add_close_products(self.isa, planes, 0, &[&self.close], &mut pair);
        let last = planes.len() - 1;
        self.close[last].bounds(pair[0].sum, planes[last].measures[row])
    }
}
