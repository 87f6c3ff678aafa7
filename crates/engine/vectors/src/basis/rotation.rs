//! The rotation that puts most of a vector's length in its first dimensions.
//!
//! Every search reads the whole matrix to rotate its query, so the matrix is stored in 8 bits. That leaves it about a
//! percent from orthogonal. Rows make up for it: they are multiplied by its [`Dual`], so that dot products are kept.
//!
//! With `width` the dimensions rounded up to 64, the bytes are:
//!
//! | part   | bytes         | content                                                                           |
//! |--------|---------------|-----------------------------------------------------------------------------------|
//! | cost   | 64            | `f32`: [`Basis::fitted_cost`], and zeros                                          |
//! | axis   | 4 × width     | `f32`: a unit vector that the rows lean along, or zero                            |
//! | steps  | 4 × width     | `f32`: for each column, the power of two that its entries are multiples of        |
//! | matrix | width × width | `i8`: the principal axes of what the axis leaves, as the columns of a [`Matrix`] |

use std::sync::OnceLock;

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
use tideline_kernels::{Isa, Matrix};
use tideline_model::{Error, Result};

use super::Basis;
use super::columns::Columns;
use super::dual::Dual;
use crate::layout::width;
use crate::split::{ROUNDING, dot, inverse_or_zero, take_axis};

const LINE_FLOATS: usize = 16;
const MIN_STEP: f32 = 1.0 / (1 << 20) as f32;
const MAX_STEP: f32 = 1.0 / 64.0;
/// A basis from a fit has about a thirtieth of this distortion.
const MAX_SOUND_DISTORTION: f64 = 1.0 / 64.0;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line([f32; LINE_FLOATS]);

pub struct Rotation {
    dimensions: usize,
    lines: Vec<Line>,
    /// It is computed on first use, since only the coding of rows needs it.
    dual: OnceLock<Dual>,
    /// Likewise for queries.
    columns: OnceLock<Columns>,
}

/// A vector that is `along * axis` and a rest, with that rest rotated.
pub struct Rotated {
    pub along: f64,
    /// The length of the vector.
    pub whole: f64,
    /// The length of the rest, before it was rotated. A query may have more, for what its rotation loses.
    pub rest: f64,
    /// The size of `axis · rest`, which rounding keeps from being 0.
    pub skew: f64,
    pub values: Vec<f64>,
}

/// A row `x` as a code sees it. For a query `q` that is [`Rotated`] to `α`, `z` and a rest of length `|p|`, the score is
/// within `max(|p|, |z|) × distorted + |q| × slack` of `α × along + z·values`. `planar/bound.rs` says why.
pub struct RotatedRow {
    pub along: f64,
    pub values: Vec<f64>,
    pub distorted: f64,
    pub slack: f64,
}

impl RotatedRow {
    fn new(Rotated { along, whole, rest, skew, values }: Rotated, distortion: f64) -> Self {
        Self { along, values, distorted: distortion * rest, slack: 2.0 * skew + ROUNDING * whole }
    }
}

impl Rotation {
    /// `axis` has length 1 or 0, and `entry(dimension, column)` is at most 1 in size.
    pub fn new(axis: &[f32], entry: impl Fn(usize, usize) -> f32) -> Self {
        let dimensions = axis.len();
        assert!(dimensions <= Basis::MAX_DIMENSIONS, "the bound's rounding argument counts on it");
        let width = width(dimensions);
        let mut lines = vec![Line::zeroed(); Self::byte_length(dimensions) / size_of::<Line>()];
        let (floats, entries) = cast_slice_mut::<_, f32>(&mut lines[1..]).split_at_mut(2 * width);
        let (padded_axis, steps) = floats.split_at_mut(width);
        let entries: &mut [i8] = cast_slice_mut(entries);
        padded_axis[..dimensions].copy_from_slice(axis);
        steps.fill(MIN_STEP);
        for (column, step) in steps[..dimensions].iter_mut().enumerate() {
            let largest = (0..dimensions).map(|dimension| entry(dimension, column).abs()).fold(0.0, f32::max);
            while *step < MAX_STEP && *step * f32::from(i8::MAX) < largest {
                *step *= 2.0;
            }
            for dimension in 0..dimensions {
                entries[Matrix::place(width, dimension, column)] =
                    (entry(dimension, column) / *step).round() as i8;
            }
        }
        Self::of_lines(dimensions, lines)
    }

    pub fn read(bytes: &[u8], dimensions: usize) -> Result<Self> {
        if dimensions > Basis::MAX_DIMENSIONS || bytes.len() != Self::byte_length(dimensions) {
            return Err(Error::corrupt("codes: the basis is of other dimensions"));
        }
        let lines: Vec<Line> = bytes.chunks(size_of::<Line>()).map(bytemuck::pod_read_unaligned).collect();
        let basis = Self::of_lines(dimensions, lines);
        let is_step =
            |step: &f32| (MIN_STEP..=MAX_STEP).contains(step) && step.to_bits().trailing_zeros() >= 23;
        let is_well_formed = basis.axis().iter().all(|x| x.abs() <= 1.0) && basis.steps().iter().all(is_step);
        is_well_formed.then_some(basis).ok_or_else(|| Error::corrupt("codes: malformed basis"))
    }

    fn of_lines(dimensions: usize, lines: Vec<Line>) -> Self {
        Self { dimensions, lines, dual: OnceLock::new(), columns: OnceLock::new() }
    }

    pub fn byte_length(dimensions: usize) -> usize {
        size_of::<Line>() + width(dimensions) * (2 * size_of::<f32>() + width(dimensions))
    }

    pub fn bytes(&self) -> &[u8] {
        cast_slice(&self.lines)
    }

    pub fn dimensions(&self) -> usize {
        self.dimensions
    }

    pub fn set_fitted_cost(&mut self, cost: f32) {
        self.lines[0].0[0] = cost;
    }

    pub fn fitted_cost(&self) -> f32 {
        self.lines[0].0[0]
    }

    /// Whether it is as a fit would leave it. One that was read from a forged file may not be.
    pub fn is_sound(&self) -> bool {
        let squared_length = Isa::best().exact_dot(self.axis(), self.axis());
        let is_unit = (squared_length - 1.0).abs() <= 2.0 * f64::from(f32::EPSILON);
        (is_unit || squared_length == 0.0) && self.dual().distortion <= MAX_SOUND_DISTORTION
    }

    /// Rotates rows. A row's part along the axis is rounded first, since it is stored as an `f32`.
    pub fn rotate(&self, isa: Isa, rows: &[Vec<f32>]) -> Vec<RotatedRow> {
        let along = |row: &[f32]| f64::from(isa.exact_dot(row, self.axis()) as f32);
        let mut rows: Vec<_> = rows.iter().map(|row| self.split(isa, row, along(row))).collect();
        rotate_rests(isa, self.dual().matrix(), &mut rows);
        rows.into_iter().map(|row| RotatedRow::new(row, self.dual().distortion)).collect()
    }

    pub fn rotate_query(&self, isa: Isa, query: &[f32]) -> Rotated {
        let mut query = self.split(isa, query, isa.exact_dot(query, self.axis()));
        let columns =
            self.columns.get_or_init(|| Columns::new(self.entries(), self.steps(), self.dimensions));
        query.rest = columns.rotate(isa, self.steps(), &mut query.values, query.rest);
        query
    }

    /// Takes the axis out of a vector. The result's values have yet to be rotated.
    fn split(&self, isa: Isa, vector: &[f32], along: f64) -> Rotated {
        assert_eq!(vector.len(), self.dimensions, "vectors of one collection have one length");
        let whole = isa.exact_dot(vector, vector).sqrt();
        isa.vectorize(
            #[inline(always)]
            || {
                let values = take_axis(vector, self.axis(), along, width(self.dimensions));
                let skew = dot(&values, &take_axis(self.axis(), self.axis(), 0.0, values.len())).abs();
                Rotated { along, whole, rest: dot(&values, &values).sqrt(), skew, values }
            },
        )
    }

    pub fn axis(&self) -> &[f32] {
        &cast_slice(&self.lines[1..])[..self.dimensions]
    }

    fn steps(&self) -> &[f32] {
        &cast_slice(&self.lines[1..])[width(self.dimensions)..][..width(self.dimensions)]
    }

    fn entries(&self) -> &[i8] {
        &cast_slice(&self.lines[1..])[2 * width(self.dimensions) * size_of::<f32>()..]
    }

    fn dual(&self) -> &Dual {
        self.dual.get_or_init(|| {
            let width = width(self.dimensions);
            // A byte times a power of two is exact.
            let entry = |(row, column)| {
                f32::from(self.entries()[Matrix::place(width, row, column)]) * self.steps()[column]
            };
            let places = (0..self.dimensions * width).map(|place| (place / width, place % width));
            Dual::new(width, &Vec::from_iter(places.map(entry)))
        })
    }
}

/// Each vector is scaled to length 1 for the multiplication, so that `f32` neither overflows nor loses anything that matters to underflow.
fn rotate_rests(isa: Isa, matrix: Matrix, vectors: &mut [Rotated]) {
    let Some(width) = vectors.first().map(|vector| vector.values.len()) else { return };
    let mut units = Vec::with_capacity(vectors.len() * width);
    for Rotated { rest, values, .. } in &*vectors {
        let scale = inverse_or_zero(*rest);
        units.extend(values.iter().map(|value| (value * scale) as f32));
    }
    let mut rotated = vec![0.0; units.len()];
    matrix.add_products(isa, &units, &mut rotated);
    for (Rotated { rest, values, .. }, unit) in vectors.iter_mut().zip(rotated.chunks(width)) {
        values.iter_mut().zip(unit).for_each(|(value, &unit)| *value = f64::from(unit) * *rest);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// They have so much to spare that no vector we could find needs them whole.
    #[test]
    fn a_row_has_each_margin() {
        let row = Rotated { along: -3.0, whole: 5_000.0, rest: 4.0, skew: 7e-6, values: Vec::new() };
        let RotatedRow { distorted, slack, .. } = RotatedRow::new(row, 0.125);
        assert_eq!([distorted, slack], [0.5, 2.0 * 7e-6 + 5_000.0 * 2f64.powi(-28)]);
    }
}
