//! Nanoseconds for one core to bound a (row, query) pair, with whole codes and by prefixes.
//!
//!     cargo run --release -p tideline-vectors --example bound_rate -- DOCUMENTS.f32 QUERIES.f32 [WORD]
//!
//! The files are raw vectors of 768 dimensions, as `benchmarks/embeddings/` makes them. The rows are repeated up
//! to half a million, and each query is given the score of some rank among the distinct ones as its cutoff. Only
//! lines with the word are run.

use std::cell::LazyCell;
use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use rand::{Rng, SeedableRng};
use tideline_kernels::Isa;
use tideline_vectors::{BLOCK_ROWS, Basis, Builder, Codes, Request, RotatedQueries};

const DIMENSIONS: usize = 768;
const ROWS: u32 = 1 << 19;
const QUERIES: usize = 48;
const RANKS: [usize; 2] = [2, 200];
/// Queries on a pass, and the one row in so many that each wants.
const PASSES: [(usize, u32); 6] = [(1, 1), (4, 1), (12, 1), (48, 1), (1, 100), (48, 100)];

struct Query {
    vector: Vec<f32>,
    /// Highest first.
    scores: Vec<f32>,
}

fn main() {
    let argument = |place| std::env::args().nth(place).unwrap_or_default();
    let rows = read(&argument(1));
    let queries = Vec::from_iter(read(&argument(2)).into_iter().take(QUERIES).map(|it| score(it, &rows)));
    let start = Instant::now();
    let basis = Basis::fit(Isa::best(), DIMENSIONS, rows.iter().take(16_384).cloned().collect());
    println!("fitted in {:.2?}, at a cost of {:.3}", start.elapsed(), basis.fitted_cost());
    for (kind, basis) in [("whole", None), ("prefix", Some(Arc::new(basis)))] {
        let codes = LazyCell::new(|| build(&rows, basis));
        for (isa, rank) in Isa::available().flat_map(|isa| RANKS.map(|rank| (isa, rank))) {
            for (together, one_row_in) in PASSES {
                let line = format!("{isa:?} {kind}, rank {rank}, {together} queries, 1 row in {one_row_in}:");
                if line.contains(&argument(3)) {
                    let codes = &*codes;
                    let passes = queries.chunks(together).cycle().take(12);
                    let mut times =
                        Vec::from_iter(passes.map(|it| time_pass(isa, codes, it, rank, one_row_in)));
                    times.sort_by(f64::total_cmp);
                    let mean = times.iter().sum::<f64>() / times.len() as f64;
                    println!("{line:64}{mean:7.2} ns, at best {:7.2}", times[0]);
                }
            }
        }
    }
}

fn read(path: &str) -> Vec<Vec<f32>> {
    let bytes = std::fs::read(path).expect("a file of vectors");
    let vector = |bytes: &[u8]| bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect();
    bytes.chunks(DIMENSIONS * size_of::<f32>()).map(vector).collect()
}

fn score(vector: Vec<f32>, rows: &[Vec<f32>]) -> Query {
    let isa = Isa::best();
    let mut scores: Vec<f32> = rows.iter().map(|row| isa.exact_dot(&vector, row) as f32).collect();
    scores.sort_by(|a, b| b.total_cmp(a));
    Query { vector, scores }
}

fn build(rows: &[Vec<f32>], basis: Option<Arc<Basis>>) -> Codes {
    let start = Instant::now();
    let mut bytes = Vec::new();
    let mut builder = Builder::new(Isa::best(), DIMENSIONS as u32, basis, &mut bytes);
    rows.iter().cycle().take(ROWS as usize).for_each(|row| builder.push(Some(row), &mut bytes));
    builder.finish(&mut bytes);
    println!("coded {} bytes a row in {:?}", bytes.len() / ROWS as usize, start.elapsed() / ROWS);
    let aligned = tideline_runtime::aligned_bytes(bytes.len(), |copy| {
        copy.copy_from_slice(&bytes);
        Ok(())
    });
    aligned.and_then(|bytes| Codes::read(&bytes, DIMENSIONS as u32, ROWS)).expect("the builder wrote them")
}

/// Coding the queries is included, and so are the close bounds of the rows that pass.
fn time_pass(isa: Isa, codes: &Codes, queries: &[Query], rank: usize, one_row_in: u32) -> f64 {
    let mut chance = rand_chacha::ChaCha8Rng::seed_from_u64(queries[0].scores[0].to_bits().into());
    let mut word = || (0..64).fold(0u64, |word, _| word << 1 | u64::from(chance.random_ratio(1, one_row_in)));
    let wanted = Vec::from_iter(queries.iter().map(|_| Vec::from_iter((0..BLOCK_ROWS / 64).map(|_| word()))));
    let rotated = Vec::from_iter(queries.iter().map(|_| RotatedQueries::default()));
    let threshold = |place: usize| queries[place].scores[rank - 1];
    let start = Instant::now();
    for block in (0..ROWS / BLOCK_ROWS).map(|number| codes.block(number)) {
        let coded_queries = queries
            .iter()
            .zip(&rotated)
            .map(|(query, rotated)| block.code_query(isa, &query.vector, rotated));
        let coded_queries = Vec::from_iter(coded_queries);
        let request = |place: usize| Request {
            coded: &coded_queries[place],
            wanted: &wanted[place],
            threshold: threshold(place),
        };
        block.sweep(isa, &Vec::from_iter((0..queries.len()).map(request)), |place, uppers| {
            uppers.reaching(threshold(place), |row, _| {
                _ = black_box(block.close_bounds(&coded_queries[place], row))
            });
            threshold(place)
        });
    }
    let pairs = wanted.concat().iter().map(|word| word.count_ones()).sum::<u32>() * (ROWS / BLOCK_ROWS);
    start.elapsed().as_secs_f64() * 1e9 / f64::from(pairs)
}
