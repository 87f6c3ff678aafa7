//! Rows and bases that are made to break the bounds of planar codes.

use std::sync::Arc;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tideline_kernels::Isa;
use tideline_vectors::{BLOCK_ROWS, Basis, Builder, Request};

use crate::harness::{
    Chance, Row, awkward, bitset, build, check, code_query, encode, falling, fit, identity, uniform,
};

/// Its tail is parallel to the query's, so Cauchy-Schwarz leaves no room, and its head says that it loses.
fn winning_by_its_tail(chance: &mut Chance, query: &[f32]) -> Vec<f32> {
    let start = 64 * chance.random_range(1..query.len().div_ceil(64));
    let of_head = *[0.0, -1e-3, -1.0].choose(chance).unwrap();
    let of_tail = *[1.0, 3.0, 1e4].choose(chance).unwrap();
    query.iter().enumerate().map(|(place, x)| x * if place < start { of_head } else { of_tail }).collect()
}

#[test]
fn a_row_that_wins_only_by_its_last_dimensions_is_shown() {
    for seed in 0..60 {
        let chance = &mut Chance::seed_from_u64(seed);
        let dimensions = *[65, 128, 200, 256].choose(chance).unwrap();
        // These are coded without loss, which leaves only rounding between bound and score.
        let signs = (0..dimensions).map(|_| *[-127.0, 127.0].choose(chance).unwrap()).collect();
        let queries = [signs, uniform(chance, dimensions), falling(chance, dimensions)];
        let rows: Vec<Row> =
            (0..24).map(|row| Some(winning_by_its_tail(chance, &queries[row % 3]))).collect();
        for basis in &[identity(dimensions, &rows), fit(dimensions, &[&rows[1..]; 16].concat())] {
            check(&build(dimensions, &rows, Some(basis)), &rows, &queries, &format!("seed {seed}"));
        }
    }
}

#[test]
fn bounds_hold_with_a_basis_that_is_wrong_on_purpose() {
    const DIMENSIONS: usize = 130;
    let entries: [&dyn Fn(usize, usize) -> f32; 7] = [
        &|_, _| 0.0,
        &|_, _| 1.0,
        &|row, column| f32::from(row + column == DIMENSIONS - 1),
        &|row, column| f32::from(row == column && row != 70),
        &|row, column| f32::from(row == column) * 0.1,
        &|row, column| f32::from(row == column) - 0.2 * f32::from(row + 1 == column),
        &|row, column| ((row * 31 + column * column) % 97) as f32 / 500.0 - 0.1,
    ];
    for (seed, entry) in (0..140).zip(entries.iter().cycle()) {
        let chance = &mut Chance::seed_from_u64(seed);
        let mut axis = [0.0; DIMENSIONS];
        axis[chance.random_range(0..DIMENSIONS)] = f32::from(seed % 2 == 0);
        let common = uniform(chance, DIMENSIONS);
        let rows: Vec<Row> = (0..24).map(|_| Some(awkward(chance, &common))).collect();
        let queries: Vec<_> = rows.iter().flatten().take(8).cloned().collect();
        let basis = Arc::new(Basis::new(&axis, entry, &queries));
        check(&build(DIMENSIONS, &rows, Some(&basis)), &rows, &queries, &format!("seed {seed}"));
        let is_singular = [0, 1, 3].contains(&(seed % 7));
        assert!(!(is_singular && basis.is_sound()), "seed {seed}");
    }
}

#[test]
fn rows_that_are_copied_equal_those_that_are_coded_again() {
    let chance = &mut Chance::seed_from_u64(4);
    let count = BLOCK_ROWS as usize + 50;
    let mut rows: Vec<Row> = (0..count).map(|row| (row % 7 > 0).then(|| falling(chance, 70))).collect();
    rows.iter_mut().skip(1).step_by(1000).for_each(|outlier| *outlier = Some(vec![1e3; 70]));
    let basis = fit(70, &rows);
    let sources = [Some(&basis), Some(&identity(70, &rows)), None].map(|basis| build(70, &rows, basis));
    let mut order = Vec::from_iter(0..count);
    order.shuffle(chance);
    let mut bytes = Vec::new();
    let mut builder = Builder::new(Isa::best(), 70, Some(basis.clone()), &mut bytes);
    for &row in &order {
        builder.push_again(rows[row].as_deref(), sources.choose(chance).unwrap(), row as u32, &mut bytes);
    }
    let planes = builder.finish(&mut bytes);
    assert!(
        (bytes, planes)
            == encode(70, &Vec::from_iter(order.iter().map(|&row| rows[row].clone())), Some(&basis))
    );
}

/// What such a row has along the axis is too small for an `f32` to hold well, so much of it stays in the rest.
#[test]
fn bounds_hold_for_subnormal_rows_and_a_query_along_the_axis() {
    let axis = [(1.0f32 / 130.0).sqrt(); 130];
    let row = |count: usize| Some((0..130).map(|place| f32::from_bits(u32::from(place < count))).collect());
    let rows: Vec<Row> = (1..24).map(row).collect();
    let sample = Vec::from_iter(rows.iter().flatten().cloned());
    let basis = Arc::new(Basis::new(&axis, |row, column| f32::from(row == column), &sample));
    check(&build(130, &rows, Some(&basis)), &rows, &[vec![1e12; 130], vec![-1e12; 130]], "subnormal");
}

/// Here a term is rounded most often.
#[test]
fn bounds_hold_with_the_most_planes() {
    let chance = &mut Chance::seed_from_u64(1);
    let common = uniform(chance, Basis::MAX_DIMENSIONS);
    let rows: Vec<Row> = (0..24).map(|_| Some(awkward(chance, &common))).collect();
    let queries: Vec<_> = rows.iter().flatten().take(8).cloned().collect();
    let basis = identity(Basis::MAX_DIMENSIONS, &rows);
    check(&build(Basis::MAX_DIMENSIONS, &rows, Some(&basis)), &rows, &queries, "32 planes");
}

#[test]
fn an_outlier_loosens_no_other_bound_and_does_not_take_the_basis() {
    let chance = &mut Chance::seed_from_u64(2);
    let mut rows: Vec<Row> = (0..2000).map(|_| Some(falling(chance, 256))).collect();
    let basis = fit(256, &rows);
    let query = falling(chance, 256);
    let shown = |rows: &[Row]| {
        let codes = build(256, rows, Some(&basis));
        let block = codes.block(0);
        let wanted = bitset(rows.len(), |row| row % 16 != 5);
        let request =
            Request { coded: &code_query(Isa::best(), block, &query), wanted: &wanted, threshold: 1.5 };
        let mut shown = Vec::new();
        block.sweep(Isa::best(), &[request], |_, bounds| {
            bounds.reaching(1.5, |row, upper| shown.push((row, upper)));
            1.5
        });
        shown.sort_by_key(|it| it.0);
        shown
    };
    let before = shown(&rows);
    for row in rows.iter_mut().skip(5).step_by(16 * 8) {
        *row = Some(uniform(chance, 256).iter().map(|x| x * 1e12).collect());
    }
    assert!(!before.is_empty() && before.len() < 200 && shown(&rows) == before);
    assert!(fit(256, &rows).fitted_cost() < 1.5 * basis.fitted_cost());
    check(&build(256, &rows, Some(&basis)), &rows, &[query], "outliers");
}

#[test]
fn a_fit_finds_the_strong_directions_and_says_when_there_are_none() {
    let chance = &mut Chance::seed_from_u64(3);
    // Each strong direction is spread over four dimensions, far apart.
    let mut spread = |_| {
        let mut vector = falling(chance, 256);
        vector.reverse();
        let sign = |a: usize, b: usize| if (a & b).count_ones().is_multiple_of(2) { 0.5 } else { -0.5 };
        Some(
            (0..256)
                .map(|i| (0..4).map(|part| sign(i / 64, part) * vector[64 * part + i % 64]).sum())
                .collect(),
        )
    };
    let strong: Vec<Row> = (0..3000).map(&mut spread).collect();
    let even: Vec<Row> = (0..3000).map(|_| Some(uniform(chance, 256))).collect();
    let bases = [fit(256, &strong), fit(256, &even)];
    assert!(bases.iter().all(|basis| basis.is_sound()));
    let costs = bases.each_ref().map(|basis| basis.fitted_cost());
    assert!(costs[0] < 0.07 && (0.95..1.05).contains(&costs[1]), "{costs:?}");
    assert_eq!(bases.each_ref().map(|basis| basis.planes_to_pin()), [2, 4]);
    for factor in [0.01, 100.0] {
        let scaled = strong.iter().flatten().take(50).map(|row| row.iter().map(|x| x * factor).collect());
        assert!(
            bases[0].cost(Isa::best(), &Vec::from_iter(scaled)) > 0.95,
            "the grid suits rows of one size"
        );
    }
    assert!(bases[0].cost(Isa::best(), &Vec::from_iter(even.into_iter().flatten())) > 0.95);
}
