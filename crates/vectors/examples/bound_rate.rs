//! How many (row, query) pairs one core bounds in a second, by the queries that share a pass.
//!
//!     cargo run --release -p tideline-vectors --example bound_rate

use std::hint::black_box;
use std::time::Instant;

use rand::{Rng, SeedableRng};
use tideline_kernels::{Isa, LINE_BYTES};
use tideline_vectors::{BLOCK_ROWS, Bound, Builder, Codes};

const DIMENSIONS: u32 = 768;
const ROWS: u32 = 1 << 20;
const ROWS_PER_CALL: usize = 1024;

fn main() {
    let mut chance = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut vector = || (0..DIMENSIONS).map(|_| chance.random_range(-1.0..1.0)).collect::<Vec<f32>>();
    let vectors: Vec<_> = (0..1000).map(|_| vector()).collect();

    let mut bytes = Vec::<u8>::with_capacity((ROWS * (DIMENSIONS + 32)) as usize);
    let padding = bytes.as_ptr().align_offset(LINE_BYTES);
    bytes.resize(padding, 0);
    let (start, mut builder) = (Instant::now(), Builder::new(DIMENSIONS));
    vectors.iter().cycle().take(ROWS as usize).for_each(|row| builder.push(Some(row), &mut bytes));
    builder.finish(&mut bytes);
    println!("coded {} bytes a row in {:?}", bytes.len() / ROWS as usize, start.elapsed() / ROWS);

    let codes = Codes::new(&bytes[padding..], DIMENSIONS, ROWS).expect("the builder wrote them");
    for isa in Isa::available() {
        for (queries, one_row_in) in [(1, 1), (6, 1), (48, 1), (1, 100)] {
            let rows: Vec<u32> = (0..BLOCK_ROWS).filter(|_| chance.random_ratio(1, one_row_in)).collect();
            let seconds =
                (0..3).map(|_| time_pass(isa, codes, &rows, &vectors[..queries])).fold(f64::MAX, f64::min);
            let rate = (rows.len() * queries) as f64 * f64::from(ROWS / BLOCK_ROWS) / seconds / 1e6;
            println!("{isa:?}, {queries:2} queries, 1 row in {one_row_in:3}: {rate:6.1} M pairs/s");
        }
    }
}

fn time_pass(isa: Isa, codes: Codes, rows: &[u32], queries: &[Vec<f32>]) -> f64 {
    let start = Instant::now();
    let mut bounds = vec![0.0; ROWS_PER_CALL * queries.len()];
    for block in (0..ROWS / BLOCK_ROWS).map(|number| codes.block(number)) {
        let probes: Vec<_> = queries.iter().map(|query| block.probe(isa, query)).collect();
        let probes: Vec<_> = probes.iter().collect();
        for rows in rows.chunks(ROWS_PER_CALL) {
            block.bounds(isa, Bound::Upper, rows, &probes, &mut bounds[..rows.len() * probes.len()]);
            black_box(&bounds);
        }
    }
    start.elapsed().as_secs_f64()
}
