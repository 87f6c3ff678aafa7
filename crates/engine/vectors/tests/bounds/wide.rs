//! Wide blocks against the scores, and against the stored blocks that they are made of.

use std::ops::Range;
use std::sync::LazyLock;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tideline_kernels::Isa;
use tideline_model::score;
use tideline_vectors::{BLOCK_ROWS, Block, Builder, Codes, Planes, Request, RowMap, WIDE_ROWS};

use crate::harness::{Chance, Row, bitset, build, code_query, falling, fit};

const DIMENSIONS: usize = 256;
/// The first of the different vectors are outliers.
const DIFFERENT: usize = 600;
const OUTLIERS: usize = 2;

/// Coding is slow, so the documents' vectors are copied from these.
static POOL: LazyLock<(Vec<Row>, Codes)> = LazyLock::new(|| {
    let chance = &mut Chance::seed_from_u64(0);
    let mut rows = Vec::from_iter((0..DIFFERENT).map(|_| Some(falling(chance, DIMENSIONS))));
    let basis = fit(DIMENSIONS, &rows);
    rows[..OUTLIERS].iter_mut().flatten().flatten().for_each(|x| *x *= 100.0);
    let codes = build(DIMENSIONS, &rows, Some(&basis));
    (rows, codes)
});

/// Each document is a list of places in the pool.
fn codes_of(documents: &[Vec<usize>]) -> Codes {
    let ((rows, pool), mut bytes) = (&*POOL, Vec::new());
    let mut builder = Builder::new(Isa::best(), DIMENSIONS as u32, pool.basis().cloned(), &mut bytes);
    for places in documents {
        if places.is_empty() {
            builder.push(None, &mut bytes);
        }
        places.iter().for_each(|&it| builder.push_again(rows[it].as_deref(), pool, it as u32, &mut bytes));
    }
    let planes = Planes::all(builder.finish(&mut bytes));
    let map = RowMap::from_counts(documents.iter().map(|it| it.len() as u32));
    Codes::read(&bytes.into(), planes, DIMENSIONS as u32, map.entries()).unwrap().grouped_by(&map)
}

/// `counts` has the numbers of vectors that the documents of each stored block may have. The last block is short.
fn check(counts: &[&[usize]]) {
    let chance = &mut Chance::seed_from_u64(counts.len() as u64);
    let documents = Vec::from_iter((0..counts.len() * BLOCK_ROWS as usize - 1001).map(|document| {
        let count = *counts[document / BLOCK_ROWS as usize].choose(chance).unwrap();
        Vec::from_iter((0..count).map(|_| chance.random_range(0..DIFFERENT)))
    }));
    let codes = codes_of(&documents);
    assert!(codes.has_wide_blocks());
    let queries = Vec::from_iter((0..7).map(|_| falling(chance, DIMENSIONS)));
    for (first, documents) in (0..).step_by(WIDE_ROWS as usize).zip(documents.chunks(WIDE_ROWS as usize)) {
        let block = codes.block_around(first..first + documents.len() as u32);
        assert_eq!(block.base(), first);
        for document in 0..documents.len() as u32 {
            let (stored, place) = (codes.block((first + document) / BLOCK_ROWS), document % BLOCK_ROWS);
            assert_eq!(block.has_vector(document), stored.has_vector(place));
            assert_eq!(
                first + block.first_duplicate(document),
                stored.base() + stored.first_duplicate(place)
            );
        }
        let scores = Vec::from_iter(queries.iter().map(|query| scores(query, documents)));
        for isa in Isa::available() {
            check_sweep(chance, isa, block, &queries, &scores);
            check_scattered(chance, isa, block, &queries[0], &scores[0]);
        }
    }
}

fn scores(query: &[f32], documents: &[Vec<usize>]) -> Vec<Option<f32>> {
    let of_pool = Vec::from_iter(POOL.0.iter().flatten().map(|row| score::vector(query, row).value()));
    documents.iter().map(|places| places.iter().map(|&it| of_pool[it]).reduce(f32::max)).collect()
}

fn check_sweep(
    chance: &mut Chance,
    isa: Isa,
    block: Block,
    queries: &[Vec<f32>],
    scores: &[Vec<Option<f32>>],
) {
    let (count, edge) = (scores[0].len(), BLOCK_ROWS as usize);
    let within = |range: Range<usize>| bitset(range.end.min(count), |it| it >= range.start);
    let sets = [
        within(0..count),
        within(edge - 100..edge + 100),
        within(count - 3000..count),
        bitset(count, |_| chance.random_ratio(1, 2)),
        bitset(count, |_| chance.random_ratio(1, 200)),
    ];
    let coded = Vec::from_iter(queries.iter().map(|query| code_query(isa, block, query)));
    let requests = Vec::from_iter((0..queries.len()).map(|place| {
        let threshold = (0..30).filter_map(|_| *scores[place].choose(chance).unwrap()).fold(0.0, f32::max);
        // The rows at the ends of blocks must all be shown.
        let threshold = if matches!(place, 3 | 4) { f32::NEG_INFINITY } else { threshold };
        Request { coded: &coded[place], wanted: &sets[place.saturating_sub(2)], threshold }
    }));
    let mut shown = vec![vec![None; count]; requests.len()];
    block.sweep(isa, &requests, |place, uppers| {
        uppers.closely_reaching(requests[place].threshold, |document, bounds| {
            assert_eq!(
                shown[place][document as usize].replace(bounds),
                None,
                "{isa:?} shows {document} twice"
            );
        });
        requests[place].threshold
    });
    for ((request, shown), scores) in requests.iter().zip(shown).zip(scores) {
        for (document, (shown, score)) in shown.into_iter().zip(scores).enumerate() {
            let is_wanted =
                request.wanted.get(document / 64).is_some_and(|it| it >> (document % 64) & 1 == 1);
            match (shown, score.filter(|_| is_wanted)) {
                (Some([lower, upper]), Some(score)) => assert!(lower <= score && score <= upper, "{isa:?}"),
                (Some(_), None) => panic!("{isa:?} shows {document}, which is not wanted"),
                (None, score) => assert!(score < Some(request.threshold), "{isa:?} lost {document}"),
            }
        }
    }
}

fn check_scattered(chance: &mut Chance, isa: Isa, block: Block, query: &[f32], scores: &[Option<f32>]) {
    let coded = code_query(isa, block, query);
    let last_with_vectors = scores.chunks(BLOCK_ROWS as usize).enumerate().filter_map(|(number, scores)| {
        Some(number * BLOCK_ROWS as usize + scores.iter().rposition(Option::is_some)?)
    });
    let documents = (0..2000).map(|_| chance.random_range(0..scores.len())).chain(last_with_vectors);
    let probes = Vec::from_iter(documents.map(|it| (it as u32, scores[it].unwrap_or(0.0))));
    let mut shown = vec![0; probes.len()];
    block.bound_each(&coded, &probes, |place, [lower, upper]| {
        shown[place] += u32::from((lower..=upper).contains(&probes[place].1));
    });
    assert!(shown.iter().all(|&times| times == 1), "{isa:?}");
    let wanted = bitset(scores.len(), |it| it % 97 == 0 && scores[it].is_some());
    let promising = block.most_promising(&coded, &wanted, 20);
    assert!(
        !promising.is_empty() && promising.iter().all(|&it| it % 97 == 0 && scores[it as usize].is_some())
    );
}

#[test]
fn a_wide_block_with_outliers_and_duplicates_loses_no_document() {
    check(&[&[1][..]; 6]);
}

#[test]
fn a_wide_block_with_missing_vectors_loses_no_document() {
    check(&[&[0, 1, 1], &[1], &[0], &[0, 1, 1, 1], &[0], &[1]]);
}

#[test]
fn a_wide_block_with_passages_loses_no_document() {
    check(&[&[0, 1, 2], &[1], &[1, 5], &[1, 1, 2], &[2]]);
}

#[test]
fn wide_blocks_count_as_memory_and_codes_that_would_need_too_much_have_none() {
    let codes = |outlier_every: usize| {
        let place = |it: usize| if it.is_multiple_of(outlier_every) { 0 } else { OUTLIERS };
        codes_of(&Vec::from_iter((0..2 * BLOCK_ROWS as usize).map(|it| vec![place(it)])))
    };
    let [few, more, many] = [256, 128, 16].map(codes);
    assert!(few.has_wide_blocks() && more.has_wide_blocks() && !many.has_wide_blocks());
    // Each outlier is there twice.
    assert!(more.heap_bytes() - few.heap_bytes() >= 2 * DIMENSIONS * (2 * BLOCK_ROWS as usize / 256));
}
