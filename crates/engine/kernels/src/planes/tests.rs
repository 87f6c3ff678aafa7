//! Each kernel, and the whole scan, against the obvious loops.

use std::array;

use proptest::prelude::*;

use super::ahead::{Ahead, first_lines};
use super::kernel::tiled::{Tile, TileUnit, Tiled, Twin, agrees_with_twin};
use super::kernel::{Kernel, Pack, Slot, choose};
use super::plan::{Demand, Start, plan};
use super::*;
use crate::CODE_BIAS;

const PLANES: usize = 4;
const CUTS: usize = 2 * PLANES;

struct Chance(u64);

struct Rows {
    codes: [Vec<Line>; PLANES],
    measures: [Vec<Measures>; PLANES],
}

struct Query {
    rough: Integers,
    close: Integers,
    shift: u32,
    ceilings: Vec<i32>,
    coded: PlaneQuery,
}

impl Chance {
    fn below(&mut self, end: usize) -> usize {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.0 >> 33) as usize % end
    }

    fn within(&mut self, size: i32) -> i32 {
        self.below(2 * size as usize + 1) as i32 - size
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }
}

impl Rows {
    /// Some rows have only the largest and the smallest codes.
    fn new(chance: &mut Chance, count: usize) -> Self {
        let mut line = |row: usize| match row % 8 {
            0 => [chance.one_of(&[0, u8::MAX]); PLANE_DIMENSIONS],
            _ => array::from_fn(|_| chance.below(256) as u8),
        };
        let codes = array::from_fn(|_| (0..count).map(&mut line).collect());
        let mut measures = |_| bytemuck::cast(array::from_fn::<_, 4, _>(|_| chance.below(256) as u8));
        Self { codes, measures: array::from_fn(|_| (0..count).map(&mut measures).collect()) }
    }

    fn planes(&self) -> [Plane<'_>; PLANES] {
        array::from_fn(|plane| Plane { codes: &self.codes[plane], measures: &self.measures[plane] })
    }

    /// In one cut, before it is weighted.
    fn cut_product(&self, row: usize, query: &Integers, cut: usize) -> i32 {
        let code = |i: usize| i32::from(self.codes[i / 64][row][i % 64]) - i32::from(CODE_BIAS);
        (cut * CUT_DIMENSIONS..(cut + 1) * CUT_DIMENSIONS).map(|i| code(i) * query.values[i]).sum()
    }

    fn product(&self, row: usize, query: &Integers, depth: usize) -> i32 {
        weighted(query, (0..depth).map(|cut| self.cut_product(row, query, cut)))
    }

    fn bounds(&self, row: usize, query: &Integers, depth: usize) -> [i32; 2] {
        let cut = depth - 1;
        let (Measures { tails, losses }, factors) = (self.measures[cut / 2][row], query.factors[cut]);
        let radius = factors.tail * i32::from(tails[cut % 2]) + factors.loss * i32::from(losses[cut % 2]);
        let product = self.product(row, query, depth);
        [product - radius, product + radius]
    }
}

/// The sum of a value for each of the first cuts, with the query's weights, rounded up.
fn weighted(query: &Integers, values: impl Iterator<Item = i32>) -> i32 {
    let sum: i64 =
        values.zip(&query.weights).map(|(value, &weight)| i64::from(value) * i64::from(weight)).sum();
    (sum as f64 / f64::from(Integers::WHOLE_WEIGHT)).ceil() as i32
}

impl Query {
    /// With the smallest integers no narrow sum wraps. With the largest, every sum of two products is full.
    fn new(chance: &mut Chance, isa: Isa, rows: &Rows) -> Self {
        let size = chance.one_of(&[2, 20, isa.rough_limits().value]);
        let same = chance.one_of(&[None, None, Some(size), Some(-size)]);
        let values = Vec::from_iter((0..CUTS * CUT_DIMENSIONS).map(|_| same.unwrap_or(chance.within(size))));
        let most = chance.one_of(&[10, 300, PlaneQuery::MAX_ROUGH_FACTOR]) as usize;
        let heaviest = chance.one_of(&[1, 40, 400, Integers::WHOLE_WEIGHT - 1]);
        let weight = |_| match isa.rough_limits().span {
            Some(_) => (heaviest - chance.below(2 * heaviest as usize) as i32 / 3).max(1),
            None => Integers::WHOLE_WEIGHT,
        };
        let weights = (0..CUTS).map(weight).collect();
        let mut factor = || chance.below(most + 1) as i32;
        let rough = Integers {
            values,
            factors: (0..CUTS).map(|_| Factors { tail: factor(), loss: factor() }).collect(),
            weights,
        };
        let shift = chance.below(5) as u32;
        let mut close = Integers {
            values: rough.values.iter().map(|value| (value << shift) + chance.within(1)).collect(),
            factors: rough
                .factors
                .iter()
                .map(|it| Factors { tail: it.tail << shift, loss: it.loss })
                .collect(),
            weights: vec![Integers::WHOLE_WEIGHT; CUTS],
        };
        close.values[0] *= chance.one_of(&[1, 1, 999]);
        for size in [PlaneQuery::MAX_CLOSE_VALUE, 128, 127] {
            close.values[chance.below(CUTS * CUT_DIMENSIONS)] = chance.one_of(&[size, -size]);
        }
        let ceiling =
            |cut| (0..rows.codes[0].len()).map(|row| rows.cut_product(row, &rough, cut)).max().unwrap();
        let ceilings = Vec::from_iter((0..CUTS).map(ceiling));
        let radii = Vec::from_iter((0..CUTS).map(|_| chance.below(1 << 16) as f32));
        let forecast = Forecast::new(chance.one_of(&[1e2, 1e4, 1e6]), &radii, &radii);
        let coded = PlaneQuery::new(isa, [&rough, &close], shift, &ceilings, forecast);
        Self { rough, close, shift, ceilings, coded }
    }
}

/// Each kernel for so many requests, with the instruction set that its queries are coded for.
fn kernels(requests: usize) -> Vec<(Isa, Box<dyn Kernel>)> {
    let portable = Isa::available().last().unwrap();
    let mut kernels = Vec::from_iter(Isa::available().map(|isa| (isa, choose(isa, requests))));
    kernels.push((portable, Box::new(Tiled::new(Twin::default()))));
    kernels.push((portable, Box::new(Tiled::plain(Twin::default()))));
    kernels
}

/// Each threshold is one row's bound, or one more.
fn check_dense_test(chance: &mut Chance, isa: Isa, kernel: &mut dyn Kernel) {
    let rows = Rows::new(chance, 2 * GROUP_ROWS);
    let shape = kernel.shape();
    let depth = (1 + chance.below(CUTS)).next_multiple_of(if shape.takes_whole_planes { 2 } else { 1 });
    let queries = Vec::from_iter((0..=chance.below(shape.pack)).map(|_| Query::new(chance, isa, &rows)));
    let mut slots = Vec::from_iter(queries.iter().map(|query| Slot::new(&query.coded, 0, depth)));
    let mut thresholds = Vec::new();
    for (slot, query) in slots.iter_mut().zip(&queries) {
        let bound = rows.bounds(GROUP_ROWS + chance.below(GROUP_ROWS), &query.rough, depth)[1] << query.shift;
        thresholds.push(chance.one_of(&[bound, bound, bound + 1, bound + 1, i32::MIN, i32::MAX]));
        slot.aim_at(&query.coded, thresholds[thresholds.len() - 1]);
    }
    let (planes, mut passing) = (rows.planes(), vec![0x5555_0000_ffff; slots.len()]);
    kernel.arrange(&[&slots]);
    kernel.begin_window();
    kernel.load(&planes, 1, depth, Default::default());
    kernel.test(
        &Pack { planes: &planes, group: 1, number: 0, slots: &slots, ahead: Default::default() },
        &mut passing,
    );
    kernel.end_window();
    for ((query, threshold), passing) in queries.iter().zip(thresholds).zip(passing) {
        for row in GROUP_ROWS..2 * GROUP_ROWS {
            let bound = rows.bounds(row, &query.rough, depth)[1];
            let reaches = bound << query.shift >= threshold;
            let shortfalls =
                (0..depth).map(|cut| query.ceilings[cut] - rows.cut_product(row, &query.rough, cut));
            // Narrow sums round once for each cut, and once for the ceiling.
            let (total, rounding) = (weighted(&query.rough, shortfalls.clone()), depth as i32 + 1);
            let is_excused = |span: u32| {
                (bound + rounding) << query.shift >= threshold
                    || total <= rounding
                    || shortfalls.clone().chain([total + rounding]).any(|it| it >= span as i32)
            };
            let may_pass = reaches || isa.rough_limits().span.is_some_and(is_excused);
            let passes = passing >> (row % GROUP_ROWS) & 1 == 1;
            assert!(if passes { may_pass } else { !reaches }, "{isa:?}, depth {depth}, row {row}");
        }
    }
}

fn check_scan(chance: &mut Chance, isa: Isa, kernel: &mut dyn Kernel, together: usize) {
    let count = GROUP_ROWS * if together > 20 { 2 } else { chance.one_of(&[1, 9, 40]) };
    let rows = Rows::new(chance, count);
    let depth = 2 * (1 + chance.below(PLANES));
    let queries = Vec::from_iter((0..together).map(|_| Query::new(chance, isa, &rows)));
    // Requests often want the very same rows.
    let sets = Vec::from_iter((0..chance.one_of(&[2, 5, 200])).map(|_| wanted_rows(chance, count)));
    let requests = Vec::from_iter(queries.iter().map(|query| {
        let wanted = &sets[chance.below(sets.len())];
        let threshold = rows.bounds(chance.below(count), &query.close, depth)[1];
        PlaneRequest {
            query: &query.coded,
            wanted,
            threshold: chance.one_of(&[threshold, threshold, i32::MIN]),
        }
    }));
    let planes = &rows.planes()[..depth / 2];
    let mut shown = vec![vec![None; count]; together];
    scan::scan(isa, kernel, planes, &requests, &mut |Survivor { request, row, bounds }| {
        assert_eq!(shown[request][row].replace(bounds), None, "{isa:?} shows a row twice");
        requests[request].threshold
    });
    for ((query, request), shown) in queries.iter().zip(&requests).zip(shown) {
        for (row, shown) in shown.into_iter().enumerate() {
            let is_wanted = request.wanted.get(row / 64).is_some_and(|word| word >> (row % 64) & 1 == 1);
            let upper = |cut| {
                rows.bounds(row, &query.close, cut)[1]
                    .min(rows.bounds(row, &query.rough, cut)[1] << query.shift)
            };
            let Some(bounds) = shown else {
                assert!(
                    !is_wanted || (2..=depth).any(|cut| upper(cut) < request.threshold),
                    "{isa:?} lost row {row}"
                );
                continue;
            };
            assert!(is_wanted && bounds[1] >= request.threshold, "{isa:?} shows row {row}");
            assert_eq!(
                [bounds, query.coded.close_bounds(planes, row)],
                [rows.bounds(row, &query.close, depth); 2]
            );
        }
    }
}

/// There may be fewer words than rows, or more.
fn wanted_rows(chance: &mut Chance, rows: usize) -> Vec<u64> {
    let words = 1 + chance.below(rows / 64 + 2);
    let (first, one_in) = (chance.below(words), chance.one_of(&[1, 1, 2, 100]));
    let mut word = || (0..64).fold(0, |word, _| word << 1 | u64::from(chance.below(one_in) == 0));
    (0..words).map(|number| if number < first { 0 } else { word() }).collect()
}

proptest! {
    #[test]
    fn the_dense_test_passes_the_rows_that_reach_the_threshold(seed in any::<u64>()) {
        [1, 100].into_iter().flat_map(kernels).for_each(|(isa, mut kernel)| check_dense_test(&mut Chance(seed), isa, &mut *kernel));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_scan_shows_once_each_wanted_row_that_no_bound_rules_out(seed in any::<u64>()) {
        let together = Chance(!seed).one_of(&[0, 1, 1, 3, 6, 19, 70, 130]);
 kernels(together).into_iter().for_each(|(isa, mut kernel)| check_scan(&mut Chance(seed), isa, &mut *kernel, together));
    }
}

proptest! {
    #[test]
    fn the_most_promising_rows_are_the_wanted_ones_with_the_best_first_planes(seed in any::<u64>()) {
        let chance = &mut Chance(seed);
        let (rows, count) = (Rows::new(chance, 5 * GROUP_ROWS), chance.one_of(&[0, 1, 7, 400]));
        let wanted = wanted_rows(chance, 5 * GROUP_ROWS);
        let is_wanted = |row: &usize| wanted.get(row / 64).is_some_and(|word| word >> (row % 64) & 1 == 1);
        for isa in Isa::available() {
            let query = Query::new(chance, isa, &rows);
            let products = |of: Vec<usize>| {
                let mut products = Vec::from_iter(of.into_iter().map(|row| -rows.product(row, &query.close, 2)));
                products.sort_unstable();
                products
            };
            let found = query.coded.most_promising(&[&rows.codes[0]], &wanted, count);
            let found = Vec::from_iter(found.into_iter().map(|row| row as usize));
            assert!(found.iter().all(is_wanted));
            let all = products((0..5 * GROUP_ROWS).filter(is_wanted).collect());
            assert_eq!(products(found), all[..count.min(all.len())]);
            let scattered = Vec::from_iter((0..chance.below(70)).map(|_| chance.below(5 * GROUP_ROWS) as u32));
            let planes = [&rows.codes[0][..], &rows.codes[1]];
            let product = |place: u32| rows.product(scattered[place as usize] as usize, &query.close, 4) + i32::from(CODE_BIAS) * query.close.values[..128].iter().sum::<i32>();
            let best = query.coded.best_products(&planes, &scattered, count);
            assert!(best.len() == count.min(scattered.len()) && best.iter().all(|&(it, place)| it == product(place)));
            let others = (0..scattered.len() as u32).filter(|place| best.iter().all(|it| it.1 != *place));
            assert!(others.map(product).all(|other| best.iter().all(|it| it.0 >= other)));
        }
    }
}

proptest! {
    #[test]
    fn a_probe_is_left_out_only_if_a_bound_is_below_its_own_threshold(seed in any::<u64>()) {
        let chance = &mut Chance(seed);
        let (rows, planes) = (Rows::new(chance, GROUP_ROWS), 1 + chance.below(PLANES));
        for isa in Isa::available() {
            let query = Query::new(chance, isa, &rows);
            let bounds = |row, planes| rows.bounds(row, &query.close, 2 * planes);
            let least = |row| (1..=planes).map(|planes| bounds(row, planes)[1]).min().unwrap();
            let probes = Vec::from_iter((0..chance.one_of(&[0, 1, 5, 32, 70])).map(|place| {
                let row = chance.below(GROUP_ROWS);
                Probe { place, row, threshold: chance.one_of(&[least(row), least(row) + 1, i32::MIN, i32::MAX]) }
            }));
            let mut shown = vec![None; probes.len()];
            query.coded.bound_each(&rows.planes()[..planes], &mut probes.clone(), &mut |place, bounds| {
                assert_eq!(shown[place].replace(bounds), None, "{isa:?} shows a probe twice");
            });
            for (Probe { row, threshold, .. }, shown) in probes.into_iter().zip(shown) {
                match shown {
                    Some(shown) => assert!(shown == bounds(row, planes) && shown[1] >= threshold, "{isa:?}"),
                    None => assert!(least(row) < threshold, "{isa:?} lost row {row}"),
                }
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// Each threshold is one row's bound, or one more.
    #[test]
    fn the_flat_part_shows_exactly_the_wanted_rows_whose_close_bounds_reach_the_threshold(seed in any::<u64>()) {
        let (chance, count) = (&mut Chance(seed), 3 * GROUP_ROWS);
        let rows = Rows::new(chance, count);
        for (isa, mut kernel) in kernels(100) {
            let queries = Vec::from_iter((0..=chance.below(19)).map(|_| Query::new(chance, isa, &rows)));
            let wanted = Vec::from_iter(queries.iter().map(|_| wanted_rows(chance, count)));
            let slot = |request| flat::FlatSlot { request, planes: 1 + chance.below(PLANES), passed: 0 };
            let planes = rows.planes();
            let mut flat = flat::Flat::new((0..queries.len()).map(slot).collect(), kernel.flat_shape(isa).0, &planes);
            let mut first_tests = vec![0; queries.len()];
            flat.slots.iter().for_each(|it| first_tests[it.request] = it.planes);
            let bounds = |request: usize, row, planes| rows.bounds(row, &queries[request].close, 2 * planes);
            let least = |request: usize, row| (first_tests[request]..=PLANES).map(|it| bounds(request, row, it)[1]).min().unwrap();
            let requests = Vec::from_iter((0..queries.len()).map(|it| {
                let threshold = least(it, chance.below(count)) + chance.below(2) as i32;
                PlaneRequest { query: &queries[it].coded, wanted: &wanted[it], threshold }
            }));
            let mut shown = Vec::new();
            let mut visit = |survivor: Survivor| {
                shown.push(survivor);
                requests[survivor.request].threshold
            };
            let mut pairs = pairs::Pairs::new(isa, &planes, &requests, &mut visit);
            flat.arrange(&mut *kernel, &requests);
            flat.run(isa, &mut *kernel, &planes, &requests, 0..count / GROUP_ROWS, &mut pairs);
            pairs.finish();
            shown.sort_unstable();
            let all = (0..queries.len()).flat_map(|request| (0..count).map(move |row| (request, row)));
            let expected = all.filter(|&(request, row)| {
                wanted[request].get(row / 64).is_some_and(|word| word >> (row % 64) & 1 == 1)
                    && least(request, row) >= requests[request].threshold
            });
            let expected = expected.map(|(request, row)| Survivor { request, row, bounds: bounds(request, row, PLANES) });
            assert!(shown == Vec::from_iter(expected), "{isa:?}");
        }
    }
}

/// The twin, with one of its instructions broken.
struct Faulty(Twin, usize);

impl TileUnit for Faulty {
    fn configure(&mut self) {
        self.0.configure();
    }

    fn release(&mut self) {
        self.0.release();
    }

    fn zero<const TILE: usize>(&mut self) {
        if (self.1, TILE) != (1, 3) {
            self.0.zero::<TILE>();
        }
    }

    fn load<const TILE: usize>(&mut self, from: &Tile) {
        let mut tile = *from;
        tile[15][63] ^= u8::from((self.1, TILE) == (2, 5));
        self.0.load::<TILE>(&tile);
    }

    fn store<const TILE: usize>(&mut self, to: &mut Tile) {
        self.0.store::<TILE>(to);
        to[7][0] ^= u8::from((self.1, TILE) == (3, 2));
    }

    fn multiply<const SUMS: usize, const ROWS: usize, const QUERIES: usize>(&mut self) {
        match self.1 {
            4 => self.0.multiply::<SUMS, QUERIES, ROWS>(),
            _ => self.0.multiply::<SUMS, ROWS, QUERIES>(),
        }
    }
}

#[test]
fn the_check_at_a_start_refuses_a_processor_with_any_faulty_tile_instruction() {
    let agrees = [0, 1, 2, 3, 4].map(|fault| agrees_with_twin(Faulty(Twin::default(), fault)));
    assert_eq!(agrees, [true, false, false, false, false]);
}

#[test]
fn a_plan_follows_the_threshold_the_filter_and_the_rows_that_passed() {
    let radii = [400.0, 300.0, 220.0, 160.0, 110.0, 70.0, 40.0, 20.0];
    let forecast = Forecast::new(100.0, &radii, &radii);
    let shape = Shape { pack: 4, least_pack: 3, takes_whole_planes: false, cut_ns: 0.08, fetches_per_cut: 0 };
    let start = |wanted: u64, threshold| -> Start {
        let mut demands = Vec::from_iter((0..8).map(|_| Demand::new(&forecast, &[wanted])));
        demands.iter_mut().for_each(|it| it.expect(threshold, &(0..1)));
        plan(&demands, shape, PLANES).1[0]
    };
    let usual = start(u64::MAX, 450);
    assert!(start(u64::MAX, 700).depth < usual.depth && usual.depth < start(u64::MAX, 300).depth);
    assert_eq!(start(1, 450).depth, 0, "a sparse filter needs no dense part");
    assert_eq!(start(u64::MAX, i32::MIN), Start { depth: 0, planes: PLANES }, "no test can rule out a row");
    let mut demand = Demand::new(&forecast, &[u64::MAX]);
    demand.expect(450, &(0..1));
    demand.learn(usual, 100, 5000);
    assert!(start(u64::MAX, 450).depth > usual.depth);
}

/// A kernel that notes the requests of each plan's packs.
struct Noting(Box<dyn Kernel>, Vec<Vec<Vec<usize>>>);

impl Kernel for Noting {
    fn shape(&self) -> Shape {
        Shape { pack: 4, least_pack: 2, ..self.0.shape() }
    }

    fn arrange(&mut self, packs: &[&[Slot]]) {
        self.1.push(packs.iter().map(|pack| pack.iter().map(|it| it.request).collect()).collect());
        self.0.arrange(packs);
    }

    fn load(&mut self, planes: &[Plane], group: usize, depth: usize, ahead: Ahead) {
        self.0.load(planes, group, depth, ahead);
    }

    fn begin_window(&mut self) {
        self.0.begin_window();
    }

    fn test(&mut self, pack: &Pack, passing: &mut [u64]) {
        self.0.test(pack, passing);
    }
}

/// The plans of a scan of 64 groups. Every bound is `bound`, and no row is forecast to reach a threshold of 10,000.
fn plans(bound: i32, threshold: i32, wanted: &[&[u64]]) -> Vec<Vec<Vec<usize>>> {
    let isa = Isa::available().last().unwrap();
    let mut rows = Rows::new(&mut Chance(0), 64 * GROUP_ROWS);
    rows.measures.iter_mut().for_each(|it| it.fill(Measures { tails: [1; 2], losses: [0; 2] }));
    let (factors, weights) =
        (vec![Factors { tail: bound, loss: 0 }; CUTS], vec![Integers::WHOLE_WEIGHT; CUTS]);
    let integers = Integers { values: vec![0; CUTS * CUT_DIMENSIONS], factors, weights };
    let query =
        |_| PlaneQuery::new(isa, [&integers; 2], 0, &[], Forecast::new(1e3, &[0.0; CUTS], &[0.0; CUTS]));
    let queries = Vec::from_iter(wanted.iter().map(query));
    let requests =
        queries.iter().zip(wanted).map(|(query, wanted)| PlaneRequest { query, wanted, threshold });
    let (mut kernel, mut shown) = (Noting(Box::new(Tiled::plain(Twin::default())), Vec::new()), 0);
    scan::scan(isa, &mut kernel, &rows.planes(), &Vec::from_iter(requests), &mut |_| {
        shown += 1;
        threshold
    });
    let wanted: u32 = wanted.concat().iter().map(|word| word.count_ones()).sum();
    assert_eq!(shown, if bound >= threshold { wanted } else { 0 });
    kernel.1
}

#[test]
fn a_high_cutoff_needs_one_plan_unless_far_more_rows_pass_than_were_forecast() {
    let all = [&[u64::MAX; 64][..]];
    assert_eq!(plans(0, 10_000, &all).len(), 1);
    assert_eq!(plans(0, 2000, &all).len(), 3, "this threshold may rise");
    assert!(plans(10_000, 10_000, &all).len() > 1);
}

#[test]
fn a_request_for_few_groups_shares_a_pack_only_with_those_for_the_same() {
    let (all, most, few) = (&[u64::MAX; 64][..], &[u64::MAX; 60][..], &[u64::MAX; 20][..]);
    let mut packs = plans(0, 10_000, &[all, few, most, &few[..9], few, all]).remove(0);
    packs.iter_mut().for_each(|pack| pack.sort_unstable());
    packs.sort_unstable();
    assert_eq!(packs, [&[0, 2, 5][..], &[1, 4], &[3]]);
}

#[test]
fn each_line_is_fetched_once_before_its_group() {
    let rows = Rows::new(&mut Chance(0), GROUP_ROWS);
    let row = |line: *const Line| (line.addr() - rows.codes[0].as_ptr().addr()) / size_of::<Line>();
    let mut places = Vec::from_iter(first_lines(&rows.planes()[..1]).map(|line| row(line) % GROUP_ROWS));
    places.sort_unstable();
    assert_eq!(places, Vec::from_iter(0..GROUP_ROWS));
}
