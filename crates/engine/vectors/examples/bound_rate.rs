//! Nanoseconds for one core to bound a (row, query) pair.
//!
//!     cargo run --release -p tideline-vectors --example bound_rate -- DOCUMENTS.f32 QUERIES.f32 CASE...
//!
//! The files are raw vectors of 768 dimensions, as `benchmarks/embeddings/` makes them. The rows are repeated up
//! to a million. A case such as `Vnni,6,64,2,1` has the instruction set, the planes that are pinned (0 for whole
//! codes), the queries on a pass, the rank among the distinct rows whose score is the cutoff, and the one row in
//! so many that a query wants.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use tideline_kernels::Isa;
use tideline_model::Result;
use tideline_vectors::{
    BLOCK_ROWS, Basis, Builder, Codes, LatePlanes, PlaneBytes, Planes, Request, RotatedQueries,
};

const DIMENSIONS: usize = 768;
const ROWS: u32 = 1 << 20;
const QUERIES: usize = 128;
const PASSES: usize = 16;

struct Query {
    vector: Vec<f32>,
    /// Highest first.
    scores: Vec<f32>,
}

/// Late planes that are never pinned, and cost nothing to read.
struct InFile(Vec<PlaneBytes>);

impl LatePlanes for InFile {
    fn in_memory(&self, _: usize) -> Option<PlaneBytes> {
        None
    }

    fn read(&self, plane: usize, rows: Range<usize>) -> Result<PlaneBytes> {
        Ok(self.0[plane].slice(rows).expect("the plane has those rows"))
    }

    fn note_missed(&self, _: usize, _: usize) {}
}

fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let rows = read(&arguments[1]);
    let queries = score(read(&arguments[2]), &rows);
    let start = Instant::now();
    let sample = rows.iter().step_by(rows.len().div_ceil(16_384)).cloned().collect();
    let basis = Arc::new(Basis::fit(Isa::best(), DIMENSIONS, sample));
    println!(
        "fitted in {:.2?}, at a cost of {:.3}, with {} planes to pin",
        start.elapsed(),
        basis.fitted_cost(),
        basis.planes_to_pin()
    );
    let mut built = BTreeMap::new();
    for case in &arguments[3..] {
        let (name, numbers) = case.split_once(',').expect("a case");
        let numbers = Vec::from_iter(numbers.split(',').map(|it| it.parse::<usize>().expect("a number")));
        let [planes, together, rank, one_row_in] = numbers[..] else { panic!("a case has four numbers") };
        let isa = Isa::available().find(|isa| format!("{isa:?}").contains(name)).expect("an instruction set");
        let basis = (planes > 0).then(|| basis.clone());
        let codes = built.entry(planes).or_insert_with(|| build(&rows, basis, planes));
        let passes = queries.chunks(together).cycle().take(PASSES.max(64 / together));
        let passes = Vec::from_iter(passes.map(|it| time_pass(isa, codes, it, rank, one_row_in as u32)));
        let [ns, kept] = [0, 1].map(|i| passes.iter().map(|it| it[i]).sum::<f64>() / passes.len() as f64);
        let kept = kept * rows.len() as f64 / f64::from(ROWS);
        println!("{case:24}{ns:7.3} ns a pair, {kept:9.1} distinct rows kept");
    }
}

fn read(path: &str) -> Vec<Vec<f32>> {
    let bytes = std::fs::read(path).expect("a file of vectors");
    let vector = |bytes: &[u8]| bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect();
    bytes.chunks(DIMENSIONS * size_of::<f32>()).map(vector).collect()
}

fn score(vectors: Vec<Vec<f32>>, rows: &[Vec<f32>]) -> Vec<Query> {
    let isa = Isa::best();
    let queries = vectors.into_iter().take(QUERIES).map(|vector| Query { vector, scores: Vec::new() });
    let mut queries = Vec::from_iter(queries);
    for row in rows {
        queries.iter_mut().for_each(|it| it.scores.push(isa.exact_dot(&it.vector, row) as f32));
    }
    queries.iter_mut().for_each(|it| it.scores.sort_unstable_by(|a, b| b.total_cmp(a)));
    queries
}

fn build(rows: &[Vec<f32>], basis: Option<Arc<Basis>>, pinned: usize) -> Codes {
    let code = |count: u32, earlier: Option<&Codes>| {
        let mut bytes = Vec::new();
        let mut builder = Builder::new(Isa::best(), DIMENSIONS as u32, basis.clone(), &mut bytes);
        for (number, row) in (0..).zip(rows).cycle().take(count as usize) {
            match earlier {
                Some(codes) => builder.push_again(Some(row), codes, number, &mut bytes),
                None => builder.push(Some(row), &mut bytes),
            }
        }
        let mut planes = builder.finish(&mut bytes);
        let late = Some(Box::new(InFile(planes.clone())) as _).filter(|_| pinned < planes.len());
        planes.truncate(pinned);
        planes
            .iter_mut()
            .for_each(|it| *it = PlaneBytes { codes: aligned(&it.codes), measures: aligned(&it.measures) });
        Codes::read(&aligned(&bytes), Planes { pinned: planes, late }, DIMENSIONS as u32, count)
            .expect("the builder wrote them")
    };
    let start = Instant::now();
    let distinct = code(rows.len() as u32, None);
    let coding = start.elapsed();
    let codes = code(ROWS, Some(&distinct));
    let copying = start.elapsed() - coding;
    println!("a row is coded in {:?}, and copied in {:?}", coding / rows.len() as u32, copying / ROWS);
    codes
}

/// In huge pages, as a node has them.
fn aligned(bytes: &[u8]) -> Bytes {
    let fill = |copy: &mut [u8]| -> Result<()> {
        copy.copy_from_slice(bytes);
        Ok(())
    };
    tideline_runtime::aligned_bytes(bytes.len(), fill).expect("a copy can't fail")
}

/// The nanoseconds for a pair, and the rows that a query keeps. Coding the queries is included, and so are the
/// close bounds of the rows that pass.
fn time_pass(isa: Isa, codes: &Codes, queries: &[Query], rank: usize, one_row_in: u32) -> [f64; 2] {
    let mut chance = rand_chacha::ChaCha8Rng::seed_from_u64(queries[0].scores[0].to_bits().into());
    let mut word = || (0..64).fold(0u64, |word, _| word << 1 | u64::from(chance.random_ratio(1, one_row_in)));
    let wanted = Vec::from_iter(queries.iter().map(|_| Vec::from_iter((0..BLOCK_ROWS / 64).map(|_| word()))));
    let rotated = Vec::from_iter(queries.iter().map(|_| RotatedQueries::default()));
    let threshold = |place: usize| queries[place].scores[rank - 1];
    let mut kept = 0u32;
    let start = Instant::now();
    for block in (0..ROWS / BLOCK_ROWS).map(|number| codes.block(number)) {
        let code = |(query, rotated): (&Query, _)| block.code_query(isa, &query.vector, rotated);
        let coded = Vec::from_iter(queries.iter().zip(&rotated).map(code));
        let request =
            |at: usize| Request { coded: &coded[at], wanted: &wanted[at], threshold: threshold(at) };
        block.sweep(isa, &Vec::from_iter((0..queries.len()).map(request)), |place, uppers| {
            uppers.closely_reaching(threshold(place), |_, _| kept += 1);
            threshold(place)
        });
    }
    let pairs = wanted.concat().iter().map(|word| word.count_ones()).sum::<u32>() * (ROWS / BLOCK_ROWS);
    [start.elapsed().as_secs_f64() * 1e9 / f64::from(pairs), f64::from(kept) / queries.len() as f64]
}
