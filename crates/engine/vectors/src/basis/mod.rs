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

mod dual;
mod fit;

use std::sync::OnceLock;

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
use tideline_kernels::{Isa, Matrix, PLANE_DIMENSIONS};
use tideline_model::{Digest, Error, Result};

use dual::Dual;

use crate::layout::width;
use crate::split::{dot, inverse_or_zero, take_axis};

const LINE_FLOATS: usize = 16;
const MIN_STEP: f32 = 1.0 / (1 << 20) as f32;
const MAX_STEP: f32 = 1.0 / 64.0;
/// A basis from a fit has about a thirtieth of this distortion.
const MAX_SOUND_DISTORTION: f64 = 1.0 / 64.0;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line([f32; LINE_FLOATS]);

pub struct Basis {
    dimensions: usize,
    lines: Vec<Line>,
    digest: Digest,
    /// It is computed on first use, since only the coding of rows needs it.
    dual: OnceLock<Dual>,
}

/// A vector that is `along * axis` and a rest, with that rest rotated.
pub struct Rotated {
    pub along: f64,
    /// The length of the vector.
    pub whole: f64,
    /// The length of the rest, before it was rotated.
    pub rest: f64,
    /// The size of `axis · rest`, which rounding keeps from being 0.
    pub skew: f64,
    pub values: Vec<f64>,
}

impl Basis {
    /// A code of a single plane would have no prefix to stop after.
    pub const MIN_DIMENSIONS: usize = 2 * PLANE_DIMENSIONS;
    /// A rotation's cost grows with the square of the dimensions, and a fit's with their cube.
    pub const MAX_DIMENSIONS: usize = 32 * PLANE_DIMENSIONS;

    /// `axis` has length 1 or 0, and `entry(dimension, column)` is at most 1 in size.
    pub fn new(axis: &[f32], entry: impl Fn(usize, usize) -> f32) -> Self {
        let dimensions = axis.len();
        assert!(dimensions <= Self::MAX_DIMENSIONS, "the bound's rounding argument counts on it");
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

    pub(crate) fn read(bytes: &[u8], dimensions: usize) -> Result<Self> {
        if dimensions > Self::MAX_DIMENSIONS || bytes.len() != Self::byte_length(dimensions) {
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
        Self { dimensions, digest: Digest::of(cast_slice(&lines)), lines, dual: OnceLock::new() }
    }

    pub(crate) fn byte_length(dimensions: usize) -> usize {
        size_of::<Line>() + width(dimensions) * (2 * size_of::<f32>() + width(dimensions))
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        cast_slice(&self.lines)
    }

    /// The digest of its stored bytes, which identifies it.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn dimensions(&self) -> usize {
        self.dimensions
    }

    pub(crate) fn planes(&self) -> usize {
        width(self.dimensions) / PLANE_DIMENSIONS
    }

    /// About how much of these vectors a sweep would multiply, as a share of what it does if no direction is
    /// stronger than another. It adds up the shares of their squared lengths that are left after each plane.
    pub fn cost(&self, isa: Isa, vectors: &[Vec<f32>]) -> f32 {
        let mut total = 0.0;
        for Rotated { values, .. } in self.rotate(isa, vectors) {
            let energies = values.chunks(PLANE_DIMENSIONS).map(|plane| dot(plane, plane));
            let tails: f64 = (0..).zip(energies).map(|(before, energy)| f64::from(before) * energy).sum();
            total += tails * inverse_or_zero(dot(&values, &values));
        }
        let even: usize = (0..self.dimensions).map(|dimension| dimension / PLANE_DIMENSIONS).sum();
        (total * self.dimensions as f64 * inverse_or_zero((even * vectors.len()) as f64)) as f32
    }

    /// Its cost for vectors like those that it was fitted on.
    pub fn fitted_cost(&self) -> f32 {
        self.lines[0].0[0]
    }

    /// Whether it is as a fit would leave it. One that was read from a forged file may not be.
    pub fn is_sound(&self) -> bool {
        let squared_length = Isa::best().exact_dot(self.axis(), self.axis());
        let is_unit = (squared_length - 1.0).abs() <= 2.0 * f64::from(f32::EPSILON);
        (is_unit || squared_length == 0.0) && self.distortion() <= MAX_SOUND_DISTORTION
    }

    /// How far rotating a query and a row can move their dot product, as a share of the product of their lengths.
    pub(crate) fn distortion(&self) -> f64 {
        self.dual().distortion
    }

    /// Rotates rows. A row's part along the axis is rounded first, since it is stored as an `f32`.
    pub(crate) fn rotate(&self, isa: Isa, rows: &[Vec<f32>]) -> Vec<Rotated> {
        let along = |row: &[f32]| f64::from(isa.exact_dot(row, self.axis()) as f32);
        let mut rows: Vec<_> = rows.iter().map(|row| self.split(isa, row, along(row))).collect();
        rotate_rests(isa, self.dual().matrix(), &mut rows);
        rows
    }

    pub(crate) fn rotate_query(&self, isa: Isa, query: &[f32]) -> Rotated {
        let mut query = self.split(isa, query, isa.exact_dot(query, self.axis()));
        rotate_rests(
            isa,
            Matrix::new(width(self.dimensions), self.entries()),
            std::slice::from_mut(&mut query),
        );
        query.values.iter_mut().zip(self.steps()).for_each(|(value, &step)| *value *= f64::from(step));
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

    fn axis(&self) -> &[f32] {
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
fn rotate_rests<T: Copy + Into<f32>>(isa: Isa, matrix: Matrix<T>, vectors: &mut [Rotated]) {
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
