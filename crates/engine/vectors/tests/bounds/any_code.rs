//! What holds with a basis and without.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tideline_kernels::Isa;
use tideline_vectors::{BLOCK_ROWS, Request};

use crate::harness::{
    Chance, Row, awkward, bitset, build, check, code_query, fit, identity, rough_uppers, uniform,
};

/// Fitting a basis of more dimensions takes too long to be done hundreds of times.
const MAX_FITTED_DIMENSIONS: usize = 256;

/// Returns the gaps of whole codes, and then those with a fitted basis.
fn check_both(rows: &[Row], queries: &[Vec<f32>], case: &str) -> Vec<f64> {
    let dimensions = queries[0].len();
    let mut gaps = check(&build(dimensions, rows, None), rows, queries, case);
    if dimensions <= MAX_FITTED_DIMENSIONS {
        gaps.extend(check(&build(dimensions, rows, Some(&fit(dimensions, rows))), rows, queries, case));
        check(&build(dimensions, rows, Some(&identity(dimensions, rows))), rows, queries, case);
    }
    gaps
}

#[test]
fn bounds_hold_for_zero_subnormal_huge_and_cancelling_vectors() {
    for seed in 0..3000 {
        let chance = &mut Chance::seed_from_u64(seed);
        let dimensions = match seed % 100 {
            0 => 8192,
            1..10 => chance.random_range(1..2000),
            10..50 => chance.random_range(1..5),
            _ => chance.random_range(1..140),
        };
        let common = uniform(chance, dimensions);
        let count = *[1, 2, 5, 70].choose(chance).unwrap();
        let rows: Vec<Row> =
            (0..count).map(|_| chance.random_ratio(9, 10).then(|| awkward(chance, &common))).collect();
        let mut queries: Vec<_> = (0..8).map(|_| awkward(chance, &common)).collect();
        queries.extend(rows.iter().flatten().take(3).cloned());
        let case = format!("seed {seed}");
        // Making a basis takes far longer than checking its bounds.
        if seed % 7 == 0 {
            check_both(&rows, &queries, &case);
        } else {
            check(&build(dimensions, &rows, None), &rows, &queries, &case);
        }
    }
}

/// Cauchy-Schwarz is an equality for a query that points along what a code lost.
#[test]
fn bounds_hold_for_a_query_along_the_loss() {
    for seed in 0..300 {
        let chance = &mut Chance::seed_from_u64(seed);
        let signs: Vec<f32> =
            (0..64).map(|i| if i == 0 { 0.0 } else { *[-1.0, 1.0].choose(chance).unwrap() }).collect();
        let loss = chance.random_range(0.01..0.49);
        let mut lossy: Vec<f32> = signs.iter().map(|sign| sign * loss).collect();
        lossy[0] = 127.0;
        // With its opposite beside it, a vector leaves the block without an axis.
        let both_ways = |x: &[f32]| [Some(x.to_vec()), Some(x.iter().map(|x| -x).collect())];
        check_both(&both_ways(&lossy), std::slice::from_ref(&signs), &format!("seed {seed}, the row's loss"));
        check_both(&both_ways(&signs), &[lossy], &format!("seed {seed}, the query's loss"));
    }
}

#[test]
fn blocks_of_every_length_are_read_back() {
    let chance = &mut Chance::seed_from_u64(1);
    for count in [0, 1, 63, 64, 255, 256, 257, BLOCK_ROWS - 1, BLOCK_ROWS, 2 * BLOCK_ROWS + 3] {
        let rows: Vec<Row> = (0..count).map(|row| (row % 7 > 0).then(|| uniform(chance, 5))).collect();
        check_both(&rows, &[uniform(chance, 5), uniform(chance, 5)], &format!("{count} rows"));
    }
}

#[test]
fn a_shared_sweep_shows_each_request_its_own_rows_once() {
    const ROWS: usize = 1500;
    let isa = Isa::best();
    let chance = &mut Chance::seed_from_u64(3);
    for (round, count) in (0..20).chain([70]).cycle().take(210).enumerate() {
        let with_vector = [1.0, 1.0, 0.9, 0.2][round % 4];
        let rows: Vec<Row> =
            (0..ROWS).map(|_| chance.random_bool(with_vector).then(|| uniform(chance, 9))).collect();
        let codes = build(9, &rows, chance.random_bool(0.5).then(|| fit(9, &rows)).as_ref());
        let block = codes.block(0);
        let coded_queries: Vec<_> = (0..count).map(|_| code_query(isa, block, &uniform(chance, 9))).collect();
        let all = rough_uppers(isa, block, ROWS, &coded_queries).concat();
        let mut choose = |_| {
            let start = chance.random_range(0..700);
            let share = *[0.0, 0.01, 0.12, 0.9, 1.0].choose(chance).unwrap();
            bitset(chance.random_range(0..=ROWS), |row| row >= start && chance.random_bool(share))
        };
        let choices: Vec<_> = (0..count).map(&mut choose).collect();
        let threshold = f32::NEG_INFINITY;
        let requests =
            coded_queries.iter().zip(&choices).map(|(coded, wanted)| Request { coded, wanted, threshold });
        let mut seen = vec![0; all.len()];
        let mut copied = vec![vec![f32::NAN; ROWS]; count];
        block.sweep(isa, &Vec::from_iter(requests), |query, bounds| {
            bounds.reaching(0.5, |row, _| seen[query * ROWS + row as usize] += 1);
            bounds.reaching(threshold, |row, upper| copied[query][row as usize] = upper);
            threshold
        });
        for (i, (&upper, copied)) in all.iter().zip(copied.concat()).enumerate() {
            let wanted = &choices[i / ROWS];
            let row = i % ROWS;
            let is_wanted = wanted.get(row / 64).is_some_and(|word| word >> (row % 64) & 1 == 1);
            let is_shown = is_wanted && rows[row].is_some();
            assert_eq!(seen[i], i32::from(is_shown && copied >= 0.5));
            assert!(if is_shown { copied == upper } else { copied.is_nan() });
        }
    }
}

#[test]
fn a_common_direction_does_not_loosen_the_bounds() {
    let gap = |lean: f32| {
        let chance = &mut Chance::seed_from_u64(2);
        let common = uniform(chance, 256);
        let mut vector = || -> Vec<f32> {
            let length = chance.random_range(0.5..2.0);
            uniform(chance, 256).iter().zip(&common).map(|(x, common)| length * (x + lean * common)).collect()
        };
        let rows: Vec<Row> = (0..500).map(|_| Some(vector())).collect();
        check_both(&rows, &[vector(), vector()], "leaning")
    };
    let upright = gap(0.0);
    let leaning = gap(20.0);
    // A rotation makes uniform components normal, and those lose more to a code. A planar code also has only 16 bits
    // for the part along the axis, where a whole one has an `f32`.
    let kinds = [(1.0, 1.5), (1.25, 2.5)]
        .into_iter()
        .flat_map(|allowance| Isa::available().map(move |isa| (isa, allowance)));
    for (((isa, (allowance, growth)), upright), leaning) in kinds.zip(upright).zip(leaning) {
        // With AVX2 a query's code is coarser, on purpose.
        let widest = allowance * if format!("{isa:?}").contains("Avx2") { 5.0 } else { 3.0 };
        assert!(upright < widest && leaning < growth * upright, "{isa:?}: {upright} and {leaning}");
    }
}

#[test]
fn only_the_very_same_vectors_of_one_block_are_alike() {
    let kinds = [Some(vec![1.0, 0.5]), Some(vec![1.0, 0.5f32.next_up()]), None, Some(vec![0.0, 0.0])];
    let rows: Vec<Row> = kinds.iter().cycle().take(BLOCK_ROWS as usize + 9).cloned().collect();
    let codes = build(2, &rows, None);
    for row in 0..rows.len() as u32 {
        assert_eq!(codes.block(row / BLOCK_ROWS).first_duplicate(row % BLOCK_ROWS), row % 4);
    }
}
