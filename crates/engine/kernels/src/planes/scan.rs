//! One scan of some rows for all requests: plans, runs the dense kernel, and hands on the pairs that it leaves.

use std::cmp::Reverse;
use std::ops::Range;

use super::ahead::{Ahead, fetch_measures, first_lines};
use super::flat::{self, Flat, FlatSlot};
use super::kernel::{Dense, Kernel, PlannedPack, Slot};
use super::pairs::Pairs;
use super::plan::{Demand, Start, overlap, plan};
use super::{GROUP_ROWS, Plane, PlaneRequest, Shape, Survivor, for_each_bit};
use crate::Isa;
use crate::tiles::Line;

/// The dense part stops after so many groups, so that the pairs that it left find their rows in the cache.
const WINDOW_GROUPS: usize = 8;
/// A plan is given up once the dense part has left this many times the pairs that were forecast, and as many more as a
/// new plan costs.
const MAX_EXCESS: f32 = 4.0;
const PAIRS_PER_PLAN: f32 = 1024.0;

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
    /// They begin with the planes that only some groups need, the last first.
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
        groups.start = scan.plan_and_run(groups.start..groups.start + scan.groups_to_plan(&groups));
    }
}

impl Scan<'_> {
    /// A request that begins later is worth a new plan only if it has no useful threshold yet.
    fn groups_to_plan(&self, rest: &Range<usize>) -> usize {
        let all = self.demands.iter().zip(&self.pairs.thresholds);
        let lasting = all.filter(|(it, _)| it.groups.end > rest.start).filter_map(|(it, &threshold)| {
            let lasting = it.lasting_groups(threshold, rest.len());
            match it.groups.start.saturating_sub(rest.start) {
                0 => Some(lasting),
                later => (lasting == 0).then_some(later),
            }
        });
        lasting.min().unwrap_or(rest.len()).max(WINDOW_GROUPS).min(rest.len())
    }

    /// Returns the first group that it has not scanned. That is a planned one if the plan has proved bad.
    fn plan_and_run(&mut self, mut groups: Range<usize>) -> usize {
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
        let forecast = |it: &Slot| self.demands[it.request].pairs_per_group(it.depth);
        let (allowed, mut pairs) = (MAX_EXCESS * self.slots.iter().map(forecast).sum::<f32>(), 0);
        for first in groups.clone().step_by(WINDOW_GROUPS) {
            let window = first..groups.end.min(first + WINDOW_GROUPS);
            if !self.slots.is_empty() {
                self.multiply(window.clone());
                self.pairs.advance();
                pairs += self.hand_on(window.clone());
            }
            if !flat.slots.is_empty() {
                flat.run(self.isa, self.kernel, self.planes, self.requests, window.clone(), &mut self.pairs);
            }
            alone.iter().for_each(|&request| self.start_alone(request, window.clone()));
            if pairs as f32 > PAIRS_PER_PLAN + allowed * (window.end - groups.start) as f32 {
                groups.end = window.end;
                break;
            }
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
        groups.end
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
            (!self.demands[request].is_broad()).then_some((groups.start, groups.end))
        };
        requests.sort_by_key(few_groups);
        let alike = requests.chunk_by(|a, b| few_groups(a) == few_groups(b));
        let mut packs = Vec::from_iter(alike.flat_map(|alike| self.packs_of(alike)));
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
                is_broad: self.demands[pack[0]].is_broad(),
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

    /// Cuts requests, the deepest first, into packs. A pack is as deep as its first, so it rather ends short.
    fn packs_of<'r>(&self, mut requests: &'r [usize]) -> impl Iterator<Item = &'r [usize]> {
        std::iter::from_fn(move || {
            let depth = self.starts[*requests.first()?].depth;
            let as_deep = requests.iter().take_while(|&&it| self.starts[it].depth == depth).count();
            let even = as_deep.div_ceil(as_deep.div_ceil(self.shape.pack));
            requests.split_off(..even.max(self.shape.least_pack).min(requests.len()))
        })
    }

    /// Each broad pack fetches lines in proportion to its depth, as far as it can.
    fn share_fetches(&mut self) {
        let depth = |pack: &PlannedPack| self.slots[pack.slots.start].depth;
        self.fetched.clear();
        let deepest = self.packs.first().map_or(0, depth).div_ceil(2);
        for plane in (self.streamed..deepest).rev() {
            self.fetched.extend(first_lines(&self.planes[plane..=plane]));
        }
        self.fetched.extend(first_lines(&self.planes[..self.streamed]));
        let cuts: usize = self.packs.iter().filter(|it| it.is_broad).map(depth).sum();
        let lines = (self.streamed * GROUP_ROWS).min(cuts * self.shape.fetches_per_cut);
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
        for (slot, outlet) in self.slots.iter_mut().zip(&mut self.outlets) {
            let threshold = self.pairs.thresholds[slot.request];
            if outlet.aimed_at.replace(threshold) != Some(threshold) {
                slot.aim_at(self.requests[slot.request].query, threshold);
            }
        }
        let dense =
            Dense { planes: self.planes, slots: &self.slots, packs: &self.packs, fetched: &self.fetched };
        let depth_at = |group| {
            let deepest = dense.packs.iter().find(|it| it.groups.contains(&group))?;
            Some(dense.slots[deepest.slots.start].depth)
        };
        self.kernel.begin_window();
        for (group, left) in window.zip(self.left.chunks_mut(self.slots.len())) {
            if let Some(depth) = depth_at(group) {
                let next = depth_at(group + 1).unwrap_or(0).div_ceil(2).max(self.streamed);
                let fetched = &self.fetched[self.fetched.len() - next * GROUP_ROWS..self.fetched_first];
                fetch_measures(&self.planes[..next], group + 1);
                self.kernel.load(self.planes, group, depth, Ahead::new(fetched, group));
            }
            self.kernel.test_all(&dense, group, left);
        }
        self.kernel.end_window();
    }

    /// Returns how many pairs it has started.
    #[inline(never)]
    fn hand_on(&mut self, window: Range<usize>) -> usize {
        let mut pairs = 0;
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
                        (*passed, pairs) = (*passed + 1, pairs + 1);
                        self.pairs.start((*request).into(), row, self.streamed..(*planes).into());
                    });
                });
            }
            self.pairs.relieve();
        }
        pairs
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
