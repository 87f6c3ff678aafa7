//! Each bound against the score that it covers.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng as Chance;
use tideline_kernels::Isa;
use tideline_model::{Digest, ErrorCode, score};
use tideline_vectors::{BLOCK_ROWS, Block, Builder, Codes, Request};

type Row = Option<Vec<f32>>;

fn build(dimensions: usize, rows: &[Row]) -> Vec<u8> {
    let (mut builder, mut bytes) = (Builder::new(dimensions as u32), Vec::new());
    rows.iter().for_each(|row| builder.push(row.as_deref(), &mut bytes));
    builder.finish(&mut bytes);
    bytes
}

/// Close lower, rough upper and close upper, for each query and then each row.
fn bounds(isa: Isa, block: Block, rows: usize, queries: &[Vec<f32>]) -> [Vec<f32>; 3] {
    let probes: Vec<_> = queries.iter().map(|query| block.probe(isa, query)).collect();
    let wanted = bitset(rows, |_| true);
    let requests: Vec<_> = probes.iter().map(|probe| Request { probe, wanted: &wanted }).collect();
    let mut uppers = vec![Vec::new(); probes.len()];
    block.sweep(isa, &requests, |query, bounds| bounds.copy_to(&mut uppers[query], 0));
    let uppers = uppers.concat();
    // The screen lets through a row whose bound just reaches the cutoff, however few others do.
    for row in (0..rows).step_by(rows.div_ceil(8)) {
        let wanted = bitset(rows, |other| other == row);
        let requests: Vec<_> = probes.iter().map(|probe| Request { probe, wanted: &wanted }).collect();
        let mut seen = 0;
        block.sweep(isa, &requests, |query, bounds| {
            bounds.reaching(uppers[query * rows + row], |_, _| seen += 1)
        });
        assert_eq!(seen, probes.len(), "the screen kept row {row} back");
    }
    let close = |side: usize| {
        let pairs = probes.iter().flat_map(|probe| (0..rows as u32).map(move |row| (probe, row)));
        pairs.map(|(probe, row)| block.close_bounds(probe, row)[side]).collect()
    };
    [close(0), uppers, close(1)]
}

fn bitset(rows: usize, mut holds: impl FnMut(usize) -> bool) -> Vec<u64> {
    let mut words = vec![0; rows.div_ceil(64)];
    (0..rows).for_each(|row| words[row / 64] |= u64::from(holds(row)) << (row % 64));
    words
}

/// Returns the mean distance between the bounds, for each instruction set.
fn check(rows: &[Row], queries: &[Vec<f32>], case: &str) -> Vec<f64> {
    let dimensions = queries[0].len();
    let bytes = build(dimensions, rows);
    let codes = Codes::new(&bytes, dimensions as u32, rows.len() as u32).unwrap();
    assert!((0..).zip(rows).all(|(number, row)| codes.has_vector(number) == row.is_some()), "{case}");
    let mut gaps = vec![0.0; Isa::available().count()];
    let blocks = (0..).zip(rows.chunks(BLOCK_ROWS as usize));
    for ((kind, isa), (number, rows)) in
        Isa::available().enumerate().flat_map(|isa| blocks.clone().map(move |it| (isa, it)))
    {
        let all = bounds(isa, codes.block(number), rows.len(), queries);
        let pairs = queries.iter().flat_map(|query| rows.iter().map(move |row| (query, row)));
        for (i, (query, row)) in pairs.enumerate() {
            let [lower, upper, close] = all.each_ref().map(|bounds| bounds[i]);
            let score = row.as_ref().map_or(0.0, |row| score::vector(query, row).value());
            assert!(lower <= score && score <= upper, "{case}: {score:e} is outside {lower:e}..{upper:e}");
            assert!(score <= close, "{case}: {score:e} is above {close:e}");
            gaps[kind] += f64::from(upper - lower);
        }
    }
    gaps.iter().map(|gap| gap / (rows.len() * queries.len()) as f64).collect()
}

fn uniform(chance: &mut Chance, dimensions: usize) -> Vec<f32> {
    (0..dimensions).map(|_| chance.random_range(-1.0..1.0)).collect()
}

/// Many of these are coded with no loss at all, which leaves only rounding between bound and score.
fn awkward(chance: &mut Chance, common: &[f32]) -> Vec<f32> {
    const SIZES: [f32; 9] = [0.0, 1e-45, 3e-43, 1e-38, 1e-22, 1.0, 1.0, 3e5, 1e12];
    let (size, kind) = (*SIZES.choose(chance).unwrap(), chance.random_range(0..8));
    let component = |&common: &f32| match kind {
        0 => size * common,
        1 => size * (common + 1e-6 * chance.random_range(-1.0..1.0)),
        2 => size * chance.random_range(-1..=1) as f32,
        3 => size / 128.0 * chance.random_range(-127..=127) as f32,
        4 => SIZES.choose(chance).unwrap() * chance.random_range(-1..=1) as f32,
        5 => size * f32::from(chance.random_ratio(1, 20)),
        6 => -size,
        _ => size * chance.random_range(-1.0..1.0),
    };
    common.iter().map(component).map(|x| x.clamp(-1e12, 1e12)).collect()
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
        check(&rows, &queries, &format!("seed {seed}"));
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
        check(&both_ways(&lossy), std::slice::from_ref(&signs), &format!("seed {seed}, the row's loss"));
        check(&both_ways(&signs), &[lossy], &format!("seed {seed}, the query's loss"));
    }
}

#[test]
fn blocks_of_every_length_are_read_back() {
    let chance = &mut Chance::seed_from_u64(1);
    for count in [0, 1, 63, 64, 255, 256, 257, BLOCK_ROWS - 1, BLOCK_ROWS, 2 * BLOCK_ROWS + 3] {
        let rows: Vec<Row> = (0..count).map(|row| (row % 7 > 0).then(|| uniform(chance, 5))).collect();
        check(&rows, &[uniform(chance, 5), uniform(chance, 5)], &format!("{count} rows"));
    }
}

#[test]
fn a_shared_sweep_shows_each_request_its_own_rows_once() {
    const ROWS: usize = 1500;
    let (isa, chance) = (Isa::best(), &mut Chance::seed_from_u64(3));
    let bytes = build(9, &(0..ROWS).map(|_| Some(uniform(chance, 9))).collect::<Vec<_>>());
    let block = Codes::new(&bytes, 9, ROWS as u32).unwrap().block(0);
    for count in (0..20).cycle().take(200) {
        let queries: Vec<_> = (0..count).map(|_| uniform(chance, 9)).collect();
        let [_, all, _] = bounds(isa, block, ROWS, &queries);
        let mut choose = |query: &Vec<f32>| {
            let (start, share) =
                (chance.random_range(0..700), *[0.0, 0.01, 0.12, 0.9, 1.0].choose(chance).unwrap());
            let wanted =
                bitset(chance.random_range(0..=ROWS), |row| row >= start && chance.random_bool(share));
            (block.probe(isa, query), wanted)
        };
        let choices: Vec<_> = queries.iter().map(&mut choose).collect();
        let requests: Vec<_> = choices.iter().map(|(probe, wanted)| Request { probe, wanted }).collect();
        let (mut seen, mut copied) = (vec![0; all.len()], vec![vec![f32::NAN; ROWS]; queries.len()]);
        block.sweep(isa, &requests, |query, bounds| {
            bounds.reaching(0.5, |row, _| seen[query * ROWS + row as usize] += 1);
            bounds.copy_to(&mut copied[query], 0);
        });
        let copied = copied.concat();
        for (i, &upper) in all.iter().enumerate() {
            let (wanted, row) = (requests[i / ROWS].wanted, i % ROWS);
            let is_wanted = wanted.get(row / 64).is_some_and(|word| word >> (row % 64) & 1 == 1);
            assert_eq!(seen[i], i32::from(is_wanted && upper >= 0.5));
            assert!(if is_wanted { copied[i] == upper } else { copied[i].is_nan() });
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
        check(&rows, &[vector(), vector()], "leaning")
    };
    let (upright, leaning) = (gap(0.0), gap(20.0));
    for ((isa, upright), leaning) in Isa::available().zip(upright).zip(leaning) {
        // With AVX2 a query's code is coarser, on purpose.
        let widest = if format!("{isa:?}").contains("Avx2") { 5.0 } else { 3.0 };
        assert!(upright < widest && leaning < 1.5 * upright, "{isa:?}: {upright} and {leaning}");
    }
}

#[test]
fn only_the_very_same_vectors_of_one_block_are_alike() {
    let kinds = [Some(vec![1.0, 0.5]), Some(vec![1.0, 0.5f32.next_up()]), None, Some(vec![0.0, 0.0])];
    let rows: Vec<Row> = kinds.iter().cycle().take(BLOCK_ROWS as usize + 9).cloned().collect();
    let bytes = build(2, &rows);
    let codes = Codes::new(&bytes, 2, rows.len() as u32).unwrap();
    for row in 0..rows.len() as u32 {
        assert_eq!(codes.block(row / BLOCK_ROWS).first_alike(row % BLOCK_ROWS), row % 4);
    }
}

#[test]
fn codes_of_the_wrong_length_are_corrupt() {
    let bytes = build(3, &[Some(vec![1.0, 2.0, 3.0])]);
    for (bytes, rows) in [(&bytes[..bytes.len() - 1], 1), (&bytes[..], 2), (&bytes[..], 0)] {
        assert_eq!(Codes::new(bytes, 3, rows).err().map(|error| error.code), Some(ErrorCode::CorruptData));
    }
}

/// Files hold these bytes, so a change here needs a new version of the segment format.
#[test]
fn the_format_is_frozen() {
    let row = |n: usize| {
        (!n.is_multiple_of(5)).then(|| (0..70).map(|i| ((n * 31 + i * i) % 97) as f32 - 30.5).collect())
    };
    let bytes = build(70, &(0..300).map(row).collect::<Vec<Row>>());
    assert_eq!(format!("{:?}", Digest::of(&bytes)), "00615d2e132d");
}
