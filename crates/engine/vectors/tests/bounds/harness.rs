use std::sync::Arc;

use rand::Rng;
use rand::seq::IndexedRandom;
pub use rand_chacha::ChaCha8Rng as Chance;
use tideline_kernels::Isa;
use tideline_model::score;
use tideline_vectors::{
    BLOCK_ROWS, Basis, Block, Builder, CodedQuery, Codes, PlaneBytes, Planes, Request, RotatedQueries,
};

pub type Row = Option<Vec<f32>>;

pub fn encode(dimensions: usize, rows: &[Row], basis: Option<&Arc<Basis>>) -> (Vec<u8>, Vec<PlaneBytes>) {
    let mut bytes = Vec::new();
    let mut builder = Builder::new(Isa::best(), dimensions as u32, basis.cloned(), &mut bytes);
    rows.iter().for_each(|row| builder.push(row.as_deref(), &mut bytes));
    let planes = builder.finish(&mut bytes);
    (bytes, planes)
}

pub fn build(dimensions: usize, rows: &[Row], basis: Option<&Arc<Basis>>) -> Codes {
    let (bytes, planes) = encode(dimensions, rows, basis);
    Codes::read(&bytes.into(), Planes::all(planes), dimensions as u32, rows.len() as u32).unwrap()
}

pub fn fit(dimensions: usize, rows: &[Row]) -> Arc<Basis> {
    Arc::new(Basis::fit(Isa::best(), dimensions, rows.iter().flatten().cloned().collect()))
}

/// It rotates nothing, so a test can choose what lies in each plane. Its grid suits the `rows`.
pub fn identity(dimensions: usize, rows: &[Row]) -> Arc<Basis> {
    let sample = Vec::from_iter(rows.iter().flatten().take(300).cloned());
    Arc::new(Basis::new(&vec![0.0; dimensions], |row, column| f32::from(row == column), &sample))
}

pub fn code_query(isa: Isa, block: Block, query: &[f32]) -> CodedQuery {
    block.code_query(isa, query, &RotatedQueries::default())
}

/// The rough upper bounds of all rows, for each query. A row without a vector scores 0.
pub fn rough_uppers(isa: Isa, block: Block, rows: usize, coded_queries: &[CodedQuery]) -> Vec<Vec<f32>> {
    let wanted = bitset(rows, |row| block.has_vector(row as u32));
    let threshold = f32::NEG_INFINITY;
    let requests: Vec<_> =
        coded_queries.iter().map(|coded| Request { coded, wanted: &wanted, threshold }).collect();
    let mut uppers = vec![vec![0.0; rows]; coded_queries.len()];
    block.sweep(isa, &requests, |query, bounds| {
        bounds.reaching(threshold, |row, upper| uppers[query][row as usize] = upper);
        threshold
    });
    uppers
}

/// For each query, a row must be shown when its own score is the least, among all rows and when it is wanted alone.
fn check_row_is_shown(
    isa: Isa,
    block: Block,
    coded_queries: &[CodedQuery],
    scores: &[Vec<f32>],
    row: usize,
    case: &str,
) {
    for wanted in [bitset(scores[0].len(), |_| true), bitset(row + 1, |other| other == row)] {
        let request =
            |(coded, scores): (_, &Vec<f32>)| Request { coded, wanted: &wanted, threshold: scores[row] };
        let requests: Vec<_> = coded_queries.iter().zip(scores).map(request).collect();
        let mut seen = vec![0; coded_queries.len()];
        block.sweep(isa, &requests, |query, bounds| {
            bounds.reaching(scores[query][row], |shown, _| seen[query] += u32::from(shown as usize == row));
            scores[query][row]
        });
        assert_eq!(seen, vec![1; coded_queries.len()], "{case}, {isa:?}: row {row} was kept back");
    }
}

pub fn bitset(rows: usize, mut holds: impl FnMut(usize) -> bool) -> Vec<u64> {
    let mut words = vec![0; rows.div_ceil(64)];
    (0..rows).for_each(|row| words[row / 64] |= u64::from(holds(row)) << (row % 64));
    words
}

/// Returns the mean distance between the bounds, for each instruction set.
pub fn check(codes: &Codes, rows: &[Row], queries: &[Vec<f32>], case: &str) -> Vec<f64> {
    assert!((0..).zip(rows).all(|(number, row)| codes.has_vector(number) == row.is_some()), "{case}");
    let gap = |isa| -> f64 {
        let blocks = (0..).zip(rows.chunks(BLOCK_ROWS as usize));
        blocks.map(|(number, rows)| check_block(isa, codes.block(number), rows, queries, case)).sum()
    };
    Isa::available().map(|isa| gap(isa) / (rows.len() * queries.len()) as f64).collect()
}

fn check_block(isa: Isa, block: Block, rows: &[Row], queries: &[Vec<f32>], case: &str) -> f64 {
    let coded_queries: Vec<_> = queries.iter().map(|query| code_query(isa, block, query)).collect();
    let score = |query: &[f32], row: &Row| row.as_ref().map_or(0.0, |row| score::vector(query, row).value());
    let scores: Vec<Vec<f32>> =
        queries.iter().map(|it| rows.iter().map(|row| score(it, row)).collect()).collect();
    let mut gaps = 0.0;
    for ((coded, scores), uppers) in
        coded_queries.iter().zip(&scores).zip(rough_uppers(isa, block, rows.len(), &coded_queries))
    {
        let mut shown = vec![0; scores.len()];
        block.bound_each(coded, &Vec::from_iter((0..).zip(scores.iter().copied())), |row, [lower, upper]| {
            shown[row] += u32::from((lower..=upper).contains(&scores[row]));
        });
        assert!(
            shown.iter().all(|&times| times == 1),
            "{case}: a row that reaches its own threshold was kept back"
        );
        for ((row, &score), upper) in (0..).zip(scores).zip(uppers) {
            let [lower, close] = block.close_bounds(coded, row);
            assert!(lower <= score && score <= upper, "{case}: {score:e} is outside {lower:e}..{upper:e}");
            assert!(score <= close, "{case}: {score:e} is above {close:e}");
            gaps += f64::from(upper - lower);
        }
    }
    for row in (0..rows.len()).step_by(rows.len().div_ceil(24)).filter(|&row| rows[row].is_some()) {
        check_row_is_shown(isa, block, &coded_queries, &scores, row, case);
    }
    gaps
}

pub fn uniform(chance: &mut Chance, dimensions: usize) -> Vec<f32> {
    (0..dimensions).map(|_| chance.random_range(-1.0..1.0)).collect()
}

/// Each dimension is weaker than the one before.
pub fn falling(chance: &mut Chance, dimensions: usize) -> Vec<f32> {
    (1..).zip(uniform(chance, dimensions)).map(|(place, x)| x * 0.98f32.powi(place)).collect()
}

/// Many of these are coded with no loss at all, which leaves only rounding between bound and score.
pub fn awkward(chance: &mut Chance, common: &[f32]) -> Vec<f32> {
    const SIZES: [f32; 9] = [0.0, 1e-45, 3e-43, 1e-38, 1e-22, 1.0, 1.0, 3e5, 1e12];
    let size = *SIZES.choose(chance).unwrap();
    let kind = chance.random_range(0..8);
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
