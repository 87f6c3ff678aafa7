//! One scan of some rows for all requests: plans, runs the dense kernel, and hands on the pairs that it leaves.

use std::cmp::Reverse;
use std::ops::Range;

use super::ahead::{Ahead, fetch_measures, first_lines};
use super::flat::{self, Flat, FlatSlot};
use super::kernel::{Kernel, Pack, Slot};
use super::pairs::Pairs;
use super::plan::{Demand, Start, overlap, plan};
use super::{GROUP_ROWS, Plane, PlaneRequest, Shape, Survivor, for_each_bit};
use crate::Isa;
use crate::tiles::Line;

/// The dense part stops after so many groups, so that the pairs that it left find their rows in the cache.
const WINDOW_GROUPS: usize = 8;
/// A plan holds for this many times the groups that its youngest query has seen, within a window and the limit below.
const PLAN_GROWTH: usize = 3;
const MAX_PLANNED_GROUPS: usize = 1024;

struct Scan<'a> {
    isa: Isa,
    kernel: &'a mut dyn Kernel,
    shape: Shape,
    planes: &'a [Plane<'a>],
    requests: &'a [PlaneRequest<'a>],
    demands: Vec<Demand<'a>>,
    /// The requests of the dense part, a pack after another, the deepest first.
    slots: Vec<Slot<'a>>,
    packs: Vec<PlannedPack>,
    /// The lines of a group that are fetched ahead. So many of the first are fetched while a group is loaded.
    fetched: Vec<*const Line>,
    fetched_first: usize,
    streamed: usize,
    starts: Vec<Start>,
    /// For each slot.
    outlets: Vec<Outlet<'a>>,
    /// For each group of a window and each slot, the rows that passed, whether they are wanted or not.
    left: Vec<u64>,
    pairs: Pairs<'a>,
}

struct PlannedPack {
    slots: Range<usize>,
    /// The groups in which any of its slots wants a row.
    groups: Range<usize>,
    /// Whether its slots want rows in most of the planned groups.
    is_broad: bool,
    fetched: Range<usize>,
}

/// Where the rows go that pass one slot's test. It is small, since the dense part pushes it out of the nearest cache.
struct Outlet<'a> {
    wanted: &'a [u64],
    /// The threshold that the slot has.
    aimed_at: Option<i32>,
    request: u16,
    planes: u16,
    /// How many rows have passed under this plan.
    passed: u32,
}

pub(super) fn scan(
    isa: Isa,
    kernel: &mut dyn Kernel,
    planes: &[Plane],
    requests: &[PlaneRequest],
    visit: &mut dyn FnMut(Survivor) -> i32,
) {
    let rows = planes[0].codes.len();
    assert!(
        rows.is_multiple_of(GROUP_ROWS) && rows.max(requests.len()) <= 1 << 16,
        "a pair has 16 bits each"
    );
    assert!(planes.iter().all(|it| it.codes.len() == rows && it.measures.len() == rows), "planes are alike");
    assert!(requests.iter().all(|it| it.query.isa == isa), "a query is coded for the kernel that scans");
    requests.iter().for_each(|it| it.query.prefetch());
    let mut demands = Vec::<Demand>::with_capacity(requests.len());
    isa.vectorize(
        #[inline(always)]
        || {
            for PlaneRequest { query, wanted, .. } in requests {
                // Unfiltered searches share their bits, which are then counted once.
                let same = requests.iter().zip(&demands).find(|(it, _)| std::ptr::eq(it.wanted, *wanted));
                demands.push(match same {
                    Some((_, same)) => same.for_another(&query.forecast),
                    None => Demand::new(&query.forecast, &wanted[..wanted.len().min(rows / GROUP_ROWS)]),
                });
            }
        },
    );
    let mut groups = hull(demands.iter());
    let pairs = Pairs::new(isa, planes, requests, visit);
    let (slots, packs, fetched, starts, outlets, left) = Default::default();
    let shape = kernel.shape();
    let mut scan = Scan {
        isa,
        kernel,
        shape,
        planes,
        requests,
        demands,
        slots,
        packs,
        fetched,
        fetched_first: 0,
        streamed: 0,
        starts,
        outlets,
        left,
        pairs,
    };
    while !groups.is_empty() {
        let planned = groups.start..groups.end.min(groups.start + scan.groups_to_plan(groups.start));
        groups.start = planned.end;
        scan.plan_and_run(planned);
    }
}

impl Scan<'_> {
    /// A young query's threshold rises fast, and its forecast is still a guess.
    fn groups_to_plan(&self, first: usize) -> usize {
        let present = self.demands.iter().filter(|it| it.groups.contains(&first));
        let youngest = present.map(|it| it.forecast.groups_seen()).min().unwrap_or(0);
        (PLAN_GROWTH * youngest).clamp(WINDOW_GROUPS, MAX_PLANNED_GROUPS)
    }

    fn plan_and_run(&mut self, groups: Range<usize>) {
        for (demand, &threshold) in self.demands.iter_mut().zip(&self.pairs.thresholds) {
            demand.expect(threshold, &groups);
        }
        (self.streamed, self.starts) = plan(&self.demands, self.shape, self.planes.len());
        let mut flat = self.choose_flat();
        flat.arrange(self.kernel, self.requests);
        let mut is_flat = vec![false; self.starts.len()];
        flat.slots.iter().for_each(|it| is_flat[it.request] = true);
        let alone = self.arrange(&is_flat, &groups);
        self.share_fetches();
        for first in groups.clone().step_by(WINDOW_GROUPS) {
            let window = first..groups.end.min(first + WINDOW_GROUPS);
            if !self.slots.is_empty() {
                self.multiply(window.clone());
                self.pairs.advance();
                self.hand_on(window.clone());
            }
            if !flat.slots.is_empty() {
                flat.run(self.isa, self.kernel, self.planes, self.requests, window.clone(), &mut self.pairs);
            }
            alone.iter().for_each(|&request| self.start_alone(request, window.clone()));
        }
        self.pairs.finish();
        let mut passed = vec![0; self.starts.len()];
        self.outlets.iter().for_each(|it| passed[usize::from(it.request)] = it.passed);
        let seen = |request: usize| overlap(&self.demands[request].groups, &groups).len();
        for request in (0..self.starts.len()).filter(|&it| !is_flat[it]) {
            self.demands[request].learn(self.starts[request], seen(request), passed[request]);
        }
        for FlatSlot { request, planes, passed } in flat.slots {
            self.demands[request].learn_flatly(planes, seen(request), passed);
        }
    }

    fn choose_flat(&self) -> Flat {
        let ((pack, plane_ns), all) = (self.kernel.flat_shape(self.isa), self.planes.len());
        let slots =
            self.demands.iter().zip(&self.starts).enumerate().filter_map(|(request, (it, &start))| {
                let planes = it.flat_planes(start, self.shape, plane_ns, self.streamed, all)?;
                Some(FlatSlot { request, planes, passed: 0 })
            });
        let slots = Vec::from_iter(slots);
        Flat::new(if slots.len() < flat::MIN_REQUESTS { Vec::new() } else { slots }, pack, self.planes)
    }

    /// Fills the slots, and returns the other requests that are not flat.
    fn arrange(&mut self, is_flat: &[bool], planned: &Range<usize>) -> Vec<usize> {
        let mut requests = Vec::from_iter((0..self.starts.len()).filter(|&it| !is_flat[it]));
        requests.sort_unstable_by_key(|&it| Reverse(self.starts[it].depth));
        let alone = requests.split_off(requests.partition_point(|&it| self.starts[it].depth > 0));
        // A pack is multiplied wherever any of its slots wants a row. So one that wants few groups, as a search in a
        // matter does, shares a pack only with others that want the same.
        let few_groups = |&request: &usize| {
            let groups = overlap(&self.demands[request].groups, planned);
            (2 * groups.len() <= planned.len()).then_some((groups.start, groups.end))
        };
        requests.sort_by_key(few_groups);
        let alike = requests.chunk_by(|a, b| few_groups(a) == few_groups(b));
        let mut packs = Vec::from_iter(alike.flat_map(|alike| alike.chunks(self.shape.pack)));
        packs.sort_by_key(|pack| Reverse(self.starts[pack[0]].depth));
        self.slots.clear();
        self.packs.clear();
        for pack in packs {
            let depth = self.starts[pack[0]].depth;
            let slots = self.slots.len()..self.slots.len() + pack.len();
            self.slots.extend(pack.iter().map(|&it| Slot::new(self.requests[it].query, it, depth)));
            self.packs.push(PlannedPack {
                slots,
                groups: hull(pack.iter().map(|&it| &self.demands[it])),
                is_broad: few_groups(&pack[0]).is_none(),
                fetched: 0..0,
            });
            pack.iter().for_each(|&it| self.starts[it].deepen(depth, self.planes.len()));
        }
        self.kernel.arrange(&Vec::from_iter(self.packs.iter().map(|it| &self.slots[it.slots.clone()])));
        self.left.resize(WINDOW_GROUPS * self.slots.len(), 0);
        let outlet = |it: &Slot| Outlet {
            wanted: self.requests[it.request].wanted,
            aimed_at: None,
            request: it.request as u16,
            planes: self.starts[it.request].planes as u16,
            passed: 0,
        };
        self.outlets = self.slots.iter().map(outlet).collect();
        alone
    }

    /// Each broad pack fetches lines in proportion to its depth, as far as it can.
    fn share_fetches(&mut self) {
        let depth = |pack: &PlannedPack| self.slots[pack.slots.start].depth;
        self.fetched.clear();
        self.fetched.extend(first_lines(&self.planes[..self.streamed]));
        let cuts: usize = self.packs.iter().filter(|it| it.is_broad).map(depth).sum();
        let lines = self.fetched.len().min(cuts * self.shape.fetches_per_cut);
        self.fetched_first = self.fetched.len() - lines;
        let place = |cuts_before: usize| self.fetched_first + lines * cuts_before / cuts;
        let mut cuts_before = 0;
        for pack in self.packs.iter_mut().filter(|it| it.is_broad) {
            pack.fetched = place(cuts_before)..place(cuts_before + depth(pack));
            cuts_before += depth(pack);
        }
    }

    /// The dense part of one window.
    #[inline(never)]
    fn multiply(&mut self, window: Range<usize>) {
        let fetched_first = &self.fetched[..self.fetched_first];
        self.left.fill(0);
        for (slot, outlet) in self.slots.iter_mut().zip(&mut self.outlets) {
            let threshold = self.pairs.thresholds[slot.request];
            if outlet.aimed_at.replace(threshold) != Some(threshold) {
                slot.aim_at(self.requests[slot.request].query, threshold);
            }
        }
        self.kernel.begin_window();
        for (group, left) in window.zip(self.left.chunks_mut(self.slots.len())) {
            let Some(deepest) = self.packs.iter().find(|it| it.groups.contains(&group)) else { continue };
            let planes = &self.planes[..self.slots[deepest.slots.start].depth.div_ceil(2)];
            fetch_measures(&self.planes[..self.streamed], group + 1);
            self.kernel.load(planes, group, Ahead::new(fetched_first, group));
            left.fill(u64::MAX);
            for (number, pack) in self.packs.iter().enumerate() {
                let left = &mut left[pack.slots.clone()];
                if !pack.groups.contains(&group) {
                    left.fill(0);
                    continue;
                }
                let (slots, ahead) =
                    (&self.slots[pack.slots.clone()], Ahead::new(&self.fetched[pack.fetched.clone()], group));
                self.kernel.test(&Pack { planes, group, number, slots, ahead }, left);
            }
        }
        self.kernel.end_window();
    }

    #[inline(never)]
    fn hand_on(&mut self, window: Range<usize>) {
        for (group, left) in window.zip(self.left.chunks(self.slots.len())) {
            for (number, left) in left.chunks(u64::BITS as usize).enumerate() {
                let slots = self.isa.vectorize(
                    #[inline(always)]
                    || {
                        left.iter()
                            .enumerate()
                            .fold(0, |slots, (slot, &rows)| slots | u64::from(rows != 0) << slot)
                    },
                );
                for_each_bit(number, slots, |slot| {
                    let Outlet { wanted, request, planes, passed, .. } = &mut self.outlets[slot];
                    let wanted = wanted.get(group).copied().unwrap_or(0);
                    for_each_bit(group, left[slot % u64::BITS as usize] & wanted, |row| {
                        *passed += 1;
                        self.pairs.start((*request).into(), row, self.streamed..(*planes).into());
                    });
                });
            }
            self.pairs.relieve();
        }
    }

    fn start_alone(&mut self, request: usize, window: Range<usize>) {
        let groups = overlap(&self.demands[request].groups, &window);
        for group in groups.clone() {
            let rows = self.requests[request].wanted[group];
            for_each_bit(group, rows, |row| self.pairs.start(request, row, 0..self.starts[request].planes));
        }
        if !groups.is_empty() {
            self.pairs.advance();
        }
    }
}

/// From the first group that any of the demands wants, to the last.
fn hull<'a>(demands: impl Iterator<Item = &'a Demand<'a>>) -> Range<usize> {
    let ranges = demands.map(|it| it.groups.clone()).filter(|groups| !groups.is_empty());
    ranges.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default()
}
