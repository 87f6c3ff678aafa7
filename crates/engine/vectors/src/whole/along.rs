//! Whole codes in memory, along a chosen direction.
//!
//! A code spends its bits on what the axis leaves of a row. So if the rows are near copies of one vector, and that is the axis,
//! the bounds are closer by as much as the copies are alike.

use tideline_kernels::Isa;

use super::bound::encode_row;
use super::{Measures, Rows};
use crate::Probe;
use crate::layout::width;
use crate::split::mean_direction;

pub struct CodesAlong {
    axis: Vec<f32>,
    codes: Vec<u8>,
    measures: Vec<Measures>,
}

impl CodesAlong {
    /// With room for so many `rows`, along the mean direction of some vectors.
    pub fn new(isa: Isa, dimensions: usize, directions: &[Vec<f32>], rows: usize) -> Self {
        Self {
            axis: mean_direction(isa, dimensions, directions),
            codes: Vec::with_capacity(rows * width(dimensions)),
            measures: Vec::with_capacity(rows),
        }
    }

    /// The memory that so many rows take.
    pub fn bytes(dimensions: usize, rows: usize) -> usize {
        dimensions * size_of::<f32>() + rows * (width(dimensions) + size_of::<Measures>())
    }

    pub fn push(&mut self, isa: Isa, vector: &[f32]) {
        let start = self.codes.len();
        self.codes.resize(start + width(self.axis.len()), 0);
        self.measures.push(encode_row(isa, vector, &self.axis, &mut self.codes[start..]));
    }

    /// Calls `visit` with the place of each of these `rows` among them, and a lower and an upper bound on its score.
    pub fn bound_each(
        &self,
        isa: Isa,
        query: &[f32],
        rows: impl Iterator<Item = usize>,
        visit: impl FnMut(usize, [f32; 2]),
    ) {
        let probes = rows.enumerate().map(|(place, row)| Probe { place, row, threshold: f32::NEG_INFINITY });
        let all = Rows { axis: &self.axis, codes: &self.codes, measures: &self.measures };
        all.bound_each(&all.code_query(isa, query), &Vec::from_iter(probes), visit);
    }
}
