//! How many (row, query) pairs one core bounds in a second, by the queries that share a pass.
//!
//!     cargo run --release -p tideline-vectors --example bound_rate

use std::hint::black_box;
use std::time::Instant;

use rand::{Rng, SeedableRng};
use tideline_kernels::{Isa, LINE_BYTES};
use tideline_vectors::{BLOCK_ROWS, Builder, Codes, Request};

const DIMENSIONS: u32 = 768;
const ROWS: u32 = 1 << 20;

fn main() {
    let mut chance = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut vector = || (0..DIMENSIONS).map(|_| chance.random_range(-1.0..1.0)).collect::<Vec<f32>>();
    let vectors: Vec<_> = (0..1000).map(|_| vector()).collect();

    let mut bytes = Vec::<u8>::with_capacity((ROWS * (DIMENSIONS + 32)) as usize);
    tideline_host::prefer_huge_pages(bytes.spare_capacity_mut());
    let padding = bytes.as_ptr().align_offset(LINE_BYTES);
    bytes.resize(padding, 0);
    let (start, mut builder) = (Instant::now(), Builder::new(DIMENSIONS));
    vectors.iter().cycle().take(ROWS as usize).for_each(|row| builder.push(Some(row), &mut bytes));
    builder.finish(&mut bytes);
    println!("coded {} bytes a row in {:?}", bytes.len() / ROWS as usize, start.elapsed() / ROWS);

    let codes = Codes::new(&bytes[padding..], DIMENSIONS, ROWS).expect("the builder wrote them");
    for isa in Isa::available() {
        for (queries, one_row_in) in [(1, 1), (4, 1), (12, 1), (48, 1), (1, 100)] {
            let word =
                |_| (0..64).fold(0, |word, _| word << 1 | u64::from(chance.random_ratio(1, one_row_in)));
            let wanted: Vec<u64> = (0..BLOCK_ROWS / 64).map(word).collect();
            let rows = wanted.iter().map(|word| word.count_ones() as usize).sum::<usize>();
            let seconds =
                (0..3).map(|_| time_pass(isa, codes, &wanted, &vectors[..queries])).fold(f64::MAX, f64::min);
            let rate = (rows * queries) as f64 * f64::from(ROWS / BLOCK_ROWS) / seconds / 1e6;
            println!("{isa:?}, {queries:2} queries, 1 row in {one_row_in:3}: {rate:6.1} M pairs/s");
        }
    }
}

fn time_pass(isa: Isa, codes: Codes, wanted: &[u64], queries: &[Vec<f32>]) -> f64 {
    let start = Instant::now();
    for block in (0..ROWS / BLOCK_ROWS).map(|number| codes.block(number)) {
        let probes: Vec<_> = queries.iter().map(|query| block.probe(isa, query)).collect();
        let requests: Vec<_> = probes.iter().map(|probe| Request { probe, wanted }).collect();
        block.sweep(isa, &requests, |_, uppers| uppers.reaching(50.0, |row, _| _ = black_box(row)));
    }
    start.elapsed().as_secs_f64()
}
