//! Codes of which only the first planes are in memory.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use rand::SeedableRng;
use tideline_kernels::Isa;
use tideline_model::{Error, Result, score};
use tideline_vectors::{Basis, Builder, Codes, LatePlanes, PlaneBytes, Planes, Request, RotatedQueries};

use crate::harness::{Chance, Row, bitset, check, code_query, encode, fit, uniform};

const DIMENSIONS: usize = 256;
const ROWS: usize = 3000;

#[derive(Default)]
struct File {
    planes: Vec<PlaneBytes>,
    is_in_memory: AtomicBool,
    is_damaged: AtomicBool,
    reads: AtomicUsize,
    missed: AtomicUsize,
}

struct Shared(Arc<File>);

impl LatePlanes for Shared {
    fn in_memory(&self, plane: usize) -> Option<PlaneBytes> {
        self.0.planes.get(plane).filter(|_| self.0.is_in_memory.load(Relaxed)).cloned()
    }

    fn read(&self, plane: usize, rows: Range<usize>) -> Result<PlaneBytes> {
        self.0.reads.fetch_add(1, Relaxed);
        self.0.planes[plane]
            .slice(rows)
            .filter(|_| !self.0.is_damaged.load(Relaxed))
            .ok_or(Error::corrupt("damaged"))
    }

    fn note_missed(&self, _: usize, rows: usize) {
        self.0.missed.fetch_add(rows, Relaxed);
    }
}

struct Segment {
    rows: Vec<Row>,
    basis: Arc<Basis>,
    codes: Codes,
    file: Arc<File>,
    /// A query like the rows, and one whose length lies in the late planes.
    queries: [Vec<f32>; 2],
}

fn segment() -> Segment {
    let chance = &mut Chance::seed_from_u64(5);
    let mut vector = || {
        Vec::from_iter((0..).zip(uniform(chance, DIMENSIONS)).map(|(i, x)| if i < 100 { x } else { x / 8.0 }))
    };
    let rows: Vec<Row> = (0..ROWS).map(|row| (row % 9 > 0).then(&mut vector)).collect();
    let basis = fit(DIMENSIONS, &rows);
    let (bytes, planes) = encode(DIMENSIONS, &rows, Some(&basis));
    let pinned = planes[..basis.planes_to_pin()].to_vec();
    assert_eq!(pinned.len(), 2);
    let file = Arc::new(File { planes, ..File::default() });
    let planes = Planes { pinned, late: Some(Box::new(Shared(file.clone()))) };
    let codes = Codes::read(&bytes.into(), planes, DIMENSIONS as u32, ROWS as u32).unwrap();
    let queries = [vector(), vector().into_iter().rev().collect()];
    Segment { rows, basis, codes, file, queries }
}

impl Segment {
    /// How many rows a sweep for the top 10 keeps, and how many planes it reads.
    fn sweep(&self, query: &[f32]) -> (usize, usize) {
        let mut scores = Vec::from_iter(self.rows.iter().flatten().map(|row| score::vector(query, row)));
        scores.sort();
        let threshold = scores[scores.len() - 10].value();
        let block = self.codes.block(0);
        let coded = code_query(Isa::best(), block, query);
        let mut kept = 0;
        self.file.reads.store(0, Relaxed);
        block.sweep(
            Isa::best(),
            &[Request { coded: &coded, wanted: &bitset(ROWS, |_| true), threshold }],
            |_, uppers| {
                uppers.closely_reaching(threshold, |row, bounds| {
                    assert_eq!(block.close_bounds(&coded, row), bounds);
                    kept += 1;
                });
                threshold
            },
        );
        (kept, self.file.reads.load(Relaxed))
    }

    fn may_stream(&self) -> [bool; 2] {
        self.queries
            .each_ref()
            .map(|query| self.codes.may_stream(Isa::best(), query, &RotatedQueries::default()))
    }
}

#[test]
fn only_a_query_that_lies_in_the_late_planes_streams_them() {
    let segment = segment();
    assert_eq!(segment.may_stream(), [false, true]);
    let [usual, unusual] = segment.queries.each_ref().map(|query| segment.sweep(query));
    assert!(matches!([usual, unusual], [(10..40, 0), (10..100, 2)]), "{usual:?}, {unusual:?}");
    assert!(segment.file.missed.load(Relaxed) >= usual.0);
    check(&segment.codes, &segment.rows, &segment.queries, "streamed");

    segment.file.is_in_memory.store(true, Relaxed);
    assert_eq!(segment.may_stream(), [false, false]);
    assert_eq!(segment.sweep(&segment.queries[1]), (unusual.0, 0));
    check(&segment.codes, &segment.rows, &segment.queries, "pinned later");
}

#[test]
fn bounds_hold_without_planes_that_cannot_be_read() {
    let segment = segment();
    let (kept, _) = segment.sweep(&segment.queries[1]);
    segment.file.is_damaged.store(true, Relaxed);
    assert!(segment.sweep(&segment.queries[1]).0 > 2 * kept);
    check(&segment.codes, &segment.rows, &segment.queries, "damaged");
}

#[test]
fn a_merge_copies_late_planes_from_the_file_or_else_codes_the_rows_again() {
    let Segment { rows, basis, codes, file, .. } = segment();
    for is_damaged in [false, true] {
        file.is_damaged.store(is_damaged, Relaxed);
        let mut bytes = Vec::new();
        let mut builder = Builder::new(Isa::best(), DIMENSIONS as u32, Some(basis.clone()), &mut bytes);
        (0..)
            .zip(&rows)
            .for_each(|(number, row)| builder.push_again(row.as_deref(), &codes, number, &mut bytes));
        let planes = builder.finish(&mut bytes);
        assert!((bytes, planes) == encode(DIMENSIONS, &rows, Some(&basis)));
        assert!(is_damaged || (2..20).contains(&file.reads.load(Relaxed)));
    }
}
