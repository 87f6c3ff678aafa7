//! Multiplies vectors with a matrix in `f32`, in an order whose rounding error is known and small.

use crate::lanes::{LANES, Lanes, Work};
use crate::{Isa, PLANE_DIMENSIONS};

/// A panel is this many neighbouring columns, which are stored together.
const PANEL_COLUMNS: usize = PLANE_DIMENSIONS;
/// Products are added up in runs of this many, and then the runs. In one long sum the first product
/// would be rounded once for every row of the matrix.
const RUN: usize = 64;
/// So many vectors fill the registers with their sums.
const VECTORS_AT_ONCE: usize = 6;

/// One row's entries in one panel.
type PanelRow = [[f32; LANES]; PANEL_COLUMNS / LANES];

/// A matrix whose rows and columns are both a multiple of 64 in number.
#[derive(Clone, Copy)]
pub struct Matrix<'a> {
    rows: usize,
    entries: &'a [f32],
}

impl<'a> Matrix<'a> {
    /// Entries are stored a panel after another, and within a panel a row after another.
    #[inline]
    pub fn place(rows: usize, row: usize, column: usize) -> usize {
        (column / PANEL_COLUMNS * rows + row) * PANEL_COLUMNS + column % PANEL_COLUMNS
    }

    /// How often a product is rounded, at most, on its way into a result.
    pub fn roundings(rows: usize) -> usize {
        RUN + rows / RUN
    }

    /// Each entry is at its [`Matrix::place`].
    pub fn new(rows: usize, entries: &'a [f32]) -> Self {
        let is_whole = rows.is_multiple_of(RUN) && entries.len().is_multiple_of(rows * PANEL_COLUMNS);
        assert!(is_whole, "a matrix is whole runs and whole panels");
        Self { rows, entries }
    }

    /// Adds `vector × matrix` to the totals, for each of the vectors. Both the vectors and the totals are stored one after another.
    pub fn add_products(&self, isa: Isa, vectors: &[f32], totals: &mut [f32]) {
        let columns = self.entries.len() / self.rows;
        assert_eq!(vectors.len() * columns, totals.len() * self.rows, "each vector has its totals");
        isa.run(Product { matrix: *self, columns, vectors, totals });
    }
}

struct Product<'a> {
    matrix: Matrix<'a>,
    columns: usize,
    vectors: &'a [f32],
    totals: &'a mut [f32],
}

impl Work for Product<'_> {
    #[inline(always)]
    fn run<L: Lanes>(mut self, simd: L) {
        let count = self.vectors.len() / self.matrix.rows;
        let runs: &[[PanelRow; RUN]] = self.matrix.entries.as_chunks().0.as_chunks().0.as_chunks().0;
        for (panel, runs) in runs.chunks(self.matrix.rows / RUN).enumerate() {
            // A run of a panel stays in the first-level cache while all vectors pass by.
            for (number, run) in runs.iter().enumerate() {
                let corner = Corner { row: number * RUN, column: panel * PANEL_COLUMNS };
                let together = count - count % VECTORS_AT_ONCE;
                for first in (0..together).step_by(VECTORS_AT_ONCE) {
                    match L::IS_WIDE {
                        true => self.add_run::<L, VECTORS_AT_ONCE, 4>(simd, run, corner, first),
                        false => self.add_run::<L, VECTORS_AT_ONCE, 1>(simd, run, corner, first),
                    }
                }
                for vector in together..count {
                    self.add_run::<L, 1, 4>(simd, run, corner, vector);
                }
            }
        }
    }
}

/// Where a run of a panel begins in the matrix.
#[derive(Clone, Copy)]
struct Corner {
    row: usize,
    column: usize,
}

impl Product<'_> {
    /// Takes `N` vectors from the `first`, and `WIDTH` times 16 columns at a time.
    #[inline(always)]
    fn add_run<L: Lanes, const N: usize, const WIDTH: usize>(
        &mut self,
        simd: L,
        run: &[PanelRow; RUN],
        corner: Corner,
        first: usize,
    ) {
        let mut vectors = [&[0.0; RUN]; N];
        for (number, vector) in (first..).zip(&mut vectors) {
            let rest = &self.vectors[number * self.matrix.rows + corner.row..];
            *vector = rest.first_chunk().expect("a vector is whole runs");
        }
        for offset in (0..PANEL_COLUMNS / LANES).step_by(WIDTH) {
            let mut sums = [[simd.splat(0.0); WIDTH]; N];
            for (row, entries) in run.iter().enumerate() {
                for (sums, vector) in sums.iter_mut().zip(vectors) {
                    for (sum, &entries) in sums.iter_mut().zip(&entries[offset..]) {
                        *sum = simd.mul_add(simd.splat(vector[row]), simd.load(entries), *sum);
                    }
                }
            }
            for (number, sums) in (first..).zip(sums) {
                let totals = &mut self.totals[number * self.columns + corner.column + offset * LANES..];
                for (totals, sum) in totals[..WIDTH * LANES].as_chunks_mut().0.iter_mut().zip(sums) {
                    *totals = simd.store(simd.mul_add(sum, simd.splat(1.0), simd.load(*totals)));
                }
            }
        }
    }
}
