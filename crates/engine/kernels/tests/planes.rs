//! The scan by planes and the matrix product, on every instruction set, against the obvious loops.

use std::array;
use std::collections::BTreeMap;

use bytemuck::Zeroable;
use proptest::collection::vec;
use proptest::prelude::*;
use tideline_kernels::{
    CODE_BIAS, Isa, Matrix, PLANE_DIMENSIONS, PlaneQuery, PlaneRequest, PlaneRows, QueryPlane, STRIPE_ROWS,
    Scales, StripeMeasures, StripePlane,
};

const PLANES: usize = 3;
const STRIPES: usize = 20;
const ROWS: usize = STRIPES * STRIPE_ROWS;

/// Every step is 1 and every other number a small integer, so nothing is rounded and bounds can be compared exactly.
fn query(isa: Isa, seed: u64) -> PlaneQuery {
    let max_code = QueryPlane::near(isa, &array::from_fn(|i| f64::from(i == 0))).codes()[0];
    let plane = |plane: usize| {
        let value = |i| match i {
            0 => f64::from(max_code),
            1..16 => 0.0,
            _ => (noise(seed, plane * 64 + i) % 31) as f64 - 15.0,
        };
        let mut values = array::from_fn(value);
        values.rotate_right(16 * plane);
        let mut coded = QueryPlane::near(isa, &values);
        coded.tail = (PLANES - 1 - plane) as f32 * 50.0;
        coded
    };
    let factors = array::from_fn(|i| (noise(!seed, i) % 100) as f32);
    PlaneQuery { constant: 7.0, factors, planes: (0..PLANES).map(plane).collect() }
}

fn rows(seed: u64) -> (Vec<StripeMeasures>, Vec<StripePlane>) {
    let measures =
        |stripe| array::from_fn(|i| array::from_fn(|lane| (noise(seed + stripe, 16 * i + lane) % 99) as f32));
    let plane = |number| StripePlane {
        scales: array::from_fn(|lane| Scales::at_least(1.0, (noise(seed ^ number, lane) % 200) as f32)),
        codes: array::from_fn(|lane| array::from_fn(|i| noise(!seed ^ number, 64 * lane + i) as u8)),
    };
    ((0..STRIPES as u64).map(measures).collect(), (0..(PLANES * STRIPES) as u64).map(plane).collect())
}

fn noise(seed: u64, place: usize) -> u64 {
    let mixed = (seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ place as u64).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    (mixed ^ mixed >> 29).wrapping_mul(0x94d0_49bb_1331_11eb) >> 32
}

/// The row's bound after each plane.
fn plain_bounds(rows: PlaneRows, query: &PlaneQuery, row: usize) -> Vec<f32> {
    let stripe = row / STRIPE_ROWS;
    let lane = row % STRIPE_ROWS;
    let terms =
        query.factors.iter().zip(rows.measures[stripe]).map(|(factor, measure)| factor * measure[lane]);
    let mut sum = query.constant + terms.sum::<f32>();
    let planes = rows.planes[stripe..].iter().step_by(rows.measures.len());
    let add_plane = |(plane, query): (&StripePlane, &QueryPlane)| {
        let product = |(&x, &q): (&u8, &i8)| (i32::from(x) - i32::from(CODE_BIAS)) * i32::from(q);
        let products: i32 = plane.codes[lane].iter().zip(query.codes()).map(product).sum();
        sum += plane.scales[lane].step() * query.step() * products as f32;
        sum + plane.scales[lane].tail() * query.tail
    };
    planes.zip(&query.planes).map(add_plane).collect()
}

fn check_scan(isa: Isa, rows: PlaneRows, requests: &[PlaneRequest]) {
    let mut expected = BTreeMap::new();
    for (place, request) in requests.iter().enumerate() {
        let is_wanted =
            |row: &usize| request.wanted.get(row / 16).is_some_and(|it| it >> (row % 16) & 1 == 1);
        for row in (0..rows.measures.len() * STRIPE_ROWS).filter(is_wanted) {
            let bounds = plain_bounds(rows, request.query, row);
            if bounds.iter().all(|&bound| bound >= request.threshold) {
                expected.insert((place, row as u32), bounds[bounds.len() - 1]);
            }
        }
    }
    let mut seen = BTreeMap::new();
    isa.scan_planes(rows, requests, &mut |it| {
        for (row, bound) in it.iter() {
            assert_eq!(seen.insert((it.request, row), bound), None, "{isa:?}: a row was shown twice");
        }
        requests[it.request].threshold
    });
    assert_eq!(seen, expected, "{isa:?}");
}

fn wanted() -> impl Strategy<Value = Vec<u16>> {
    let sparse = prop_oneof![Just(0), (0..16u32).prop_map(|lane| 1u16 << lane)];
    prop_oneof![Just(vec![u16::MAX; STRIPES + 1]), vec(any::<u16>(), 0..=STRIPES), vec(sparse, STRIPES)]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn exactly_the_rows_whose_bounds_always_reach_are_shown(
        seed in 0..1u64 << 32,
        choices in prop_oneof![vec((wanted(), 0..ROWS), 0..4), vec((wanted(), 0..ROWS), 4..140)],
    ) {
        let (measures, mut planes) = rows(seed);
        for scales in planes[(PLANES - 1) * STRIPES..].iter_mut().flat_map(|plane| &mut plane.scales) {
            *scales = Scales::at_least(1.0, 0.0);
        }
        let rows = PlaneRows { measures: &measures, planes: &planes };
        for isa in Isa::available() {
            let queries: Vec<_> = (seed..).take(choices.len()).map(|seed| query(isa, seed)).collect();
            // Each threshold is the lowest bound of some row, which must then just survive.
            let requests = queries.iter().zip(&choices).map(|(query, (wanted, row))| {
                let threshold = plain_bounds(rows, query, *row).into_iter().fold(f32::INFINITY, f32::min);
                PlaneRequest { query, wanted, threshold }
            });
            check_scan(isa, rows, &Vec::from_iter(requests));
        }
    }

    #[test]
    fn a_matrix_product_of_small_integers_is_exact(seed in any::<u64>(), count in 0..15usize) {
        const SHAPE: [usize; 2] = [128, 192];
        let small = |seed, place| (noise(seed, place) % 201) as f32 - 100.0;
        let entries: Vec<f32> = (0..SHAPE[0] * SHAPE[1]).map(|place| small(seed, place)).collect();
        let vectors: Vec<f32> = (0..count * SHAPE[0]).map(|place| small(!seed, place)).collect();
        let total = |vector: &[f32], column| -> f32 {
            vector.iter().enumerate().map(|(row, x)| x * entries[Matrix::place(SHAPE[0], row, column)]).sum()
        };
        let columns = |vector| (0..SHAPE[1]).map(move |column| 1.0 + total(vector, column));
        let expected: Vec<f32> = vectors.chunks(SHAPE[0]).flat_map(columns).collect();
        for isa in Isa::available() {
            let mut totals = vec![1.0; count * SHAPE[1]];
            Matrix::new(SHAPE[0], &entries).add_products(isa, &vectors, &mut totals);
            prop_assert_eq!(&totals, &expected, "{:?}", isa);
        }
    }
}

/// The rows follow the query's signs, which fills every lane to the brim.
fn check_worst_rows(values: &[f64; PLANE_DIMENSIONS]) {
    for isa in Isa::available() {
        let planes = vec![QueryPlane::near(isa, values)];
        let is_near = |(&code, value): (&i8, f64)| {
            (f64::from(code) - value / f64::from(planes[0].step())).abs() <= 0.501
        };
        assert!(planes[0].codes().iter().zip(*values).all(is_near), "{isa:?}");
        let query = PlaneQuery { constant: 0.0, factors: [0.0; 4], planes };
        let code =
            |lane: usize, value: f64| if lane >> usize::from(value > 0.0) & 1 == 1 { u8::MAX } else { 0 };
        let codes = array::from_fn(|lane| values.map(|value| code(lane, value)));
        let plane = StripePlane { scales: [Scales::at_least(1.0, 0.0); STRIPE_ROWS], codes };
        let rows = PlaneRows { measures: &[StripeMeasures::zeroed()], planes: &[plane] };
        // A whole stripe, and then four rows that go alone.
        for wanted in [u16::MAX, 0b1111] {
            // One request, two and an odd one out are each multiplied by other instructions.
            for count in 1..=3 {
                let wanted = [wanted];
                let request = |_| PlaneRequest { query: &query, wanted: &wanted, threshold: f32::MIN };
                check_scan(isa, rows, &Vec::from_iter((0..count).map(request)));
            }
        }
    }
}

/// Some of these have a lane whose codes are all rounded up, and some a subnormal step.
#[test]
fn no_lane_overflows() {
    for size in [1.0, -1.0, 3e-44] {
        for first in (-2000..=2000).map(|first| f64::from(first) / 1000.0) {
            check_worst_rows(&array::from_fn(|i| size * if i % 16 == 0 { first } else { 1.0 }));
        }
    }
    for seed in 0..2000 {
        check_worst_rows(&array::from_fn(|i| (noise(seed, i) % 1000) as f64 - (seed % 1000) as f64));
    }
}

#[test]
fn scales_are_rounded_up() {
    for value in [0.0, 0f32.next_up(), 0.3, 1.0, 1f32.next_up(), 2f32.next_down(), 1e14] {
        let scales = [Scales::at_least(value, 0.0).step(), Scales::at_least(0.0, value).tail()];
        assert!(scales.iter().all(|&it| value <= it && it <= value * 1.008 + 1e-40), "{value}: {scales:?}");
    }
}
