//! The rotation that puts most of a vector's length in its first dimensions.
//!
//! With `width` the dimensions rounded up to 64, its bytes are all `f32`:
//!
//! | part   | count         | content                                                                  |
//! |--------|---------------|--------------------------------------------------------------------------|
//! | cost   | 16            | [`Basis::fitted_cost`], and zeros                                        |
//! | axis   | width         | a unit vector that the rows lean along, or zero                          |
//! | matrix | width × width | the principal axes of what the axis leaves, as the columns of a [`Matrix`] |

mod fit;

use std::sync::OnceLock;

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
use tideline_kernels::{Isa, Matrix, PLANE_DIMENSIONS};
use tideline_model::{Digest, Error, Result};

use crate::layout::width;
use crate::split::{dot, inverse_or_zero, take_axis};

const LINE_FLOATS: usize = 16;
/// A fitted basis has a thirtieth of this.
const MAX_SOUND_DISTORTION: f64 = 1.0 / 64.0;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line([f32; LINE_FLOATS]);

pub struct Basis {
    dimensions: usize,
    lines: Vec<Line>,
    digest: Digest,
    /// Only coding rows needs it.
    distortion: OnceLock<f64>,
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
    /// With one plane there is no prefix.
    pub const MIN_DIMENSIONS: usize = 2 * PLANE_DIMENSIONS;
    /// A rotation's cost grows with the square of the dimensions, and a fit's with their cube.
    pub const MAX_DIMENSIONS: usize = 32 * PLANE_DIMENSIONS;

    /// `axis` has length 1 or 0, and `entry(dimension, column)` is at most 1 in size.
    pub fn new(axis: &[f32], entry: impl Fn(usize, usize) -> f32) -> Self {
        let dimensions = axis.len();
        assert!(dimensions <= Self::MAX_DIMENSIONS, "the bound's rounding argument counts on it");
        let width = width(dimensions);
        let mut lines = vec![Line::zeroed(); Self::byte_length(dimensions) / size_of::<Line>()];
        let (padded_axis, entries) = cast_slice_mut::<_, f32>(&mut lines[1..]).split_at_mut(width);
        padded_axis[..dimensions].copy_from_slice(axis);
        for dimension in 0..dimensions {
            for column in 0..dimensions {
                entries[Matrix::place(width, dimension, column)] = entry(dimension, column);
            }
        }
        Self::of_lines(dimensions, lines)
    }

    pub(crate) fn read(bytes: &[u8], dimensions: usize) -> Result<Self> {
        if dimensions > Self::MAX_DIMENSIONS || bytes.len() != Self::byte_length(dimensions) {
            return Err(Error::corrupt("codes: the basis is of other dimensions"));
        }
        let lines: Vec<Line> = bytes.chunks(size_of::<Line>()).map(bytemuck::pod_read_unaligned).collect();
        if !cast_slice::<_, f32>(&lines[1..]).iter().all(|x| x.abs() <= 1.0) {
            return Err(Error::corrupt("codes: malformed basis"));
        }
        Ok(Self::of_lines(dimensions, lines))
    }

    fn of_lines(dimensions: usize, lines: Vec<Line>) -> Self {
        Self { dimensions, digest: Digest::of(cast_slice(&lines)), lines, distortion: OnceLock::new() }
    }

    pub(crate) fn byte_length(dimensions: usize) -> usize {
        size_of::<Line>() + width(dimensions) * (1 + width(dimensions)) * size_of::<f32>()
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        cast_slice(&self.lines)
    }

    /// Of its bytes.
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

    /// How far rotating two vectors can move their dot product, as a share of the product of their lengths.
    ///
    /// With `M` the matrix, `(pM)·(rM) − p·r` is `p(MMᵀ − I)rᵀ`. So exact arithmetic would move it by at most `skew`,
    /// the Frobenius norm of `MMᵀ − I`, and no vector grows by more than `√(1 + skew)`.
    ///
    /// A vector is scaled to length 1, rounded to `f32` and multiplied. If no product is rounded more than `n` times,
    /// a component is off by `n × 2^-24` of the length of its column at most, and a trifle (Higham, "Accuracy and
    /// stability of numerical algorithms", section 3.1). So the result is off by `n × 2^-24` of the Frobenius norm of `M`.
    /// One more rounding is for the way to `f32`. Three more are to spare, for that trifle, for underflow, and for the
    /// errors of `f64` here and in the bound, each of which is smaller by a factor of ten or more.
    pub(crate) fn distortion(&self) -> f64 {
        *self.distortion.get_or_init(|| {
            let isa = Isa::best();
            let rows: Vec<Vec<f32>> = (0..self.dimensions).map(|dimension| self.row(dimension)).collect();
            let mut squared_skew = 0.0;
            let mut squared_norm = 0.0;
            for (place, row) in rows.iter().enumerate() {
                let own = isa.exact_dot(row, row);
                let others: f64 = rows[..place].iter().map(|other| isa.exact_dot(row, other).powi(2)).sum();
                squared_skew += (own - 1.0).powi(2) + 2.0 * others;
                squared_norm += own;
            }
            let skew = squared_skew.sqrt();
            let roundings = (self.matrix().roundings() + 4) as f64;
            let error = roundings * f64::from(f32::EPSILON) / 2.0 * (squared_norm.sqrt() + 1.0);
            skew + error * (2.0 * (1.0 + skew).sqrt() + error)
        })
    }

    /// For rows, whose part along the axis is stored as an `f32`.
    pub(crate) fn rotate(&self, isa: Isa, rows: &[Vec<f32>]) -> Vec<Rotated> {
        let along = |row: &[f32]| f64::from(isa.exact_dot(row, self.axis()) as f32);
        self.rotate_rests(isa, rows.iter().map(|row| self.split(isa, row, along(row))).collect())
    }

    pub(crate) fn rotate_query(&self, isa: Isa, query: &[f32]) -> Rotated {
        let split = self.split(isa, query, isa.exact_dot(query, self.axis()));
        self.rotate_rests(isa, vec![split]).swap_remove(0)
    }

    /// Its values are the rest, and are yet to be rotated.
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

    fn rotate_rests(&self, isa: Isa, mut vectors: Vec<Rotated>) -> Vec<Rotated> {
        let width = width(self.dimensions);
        let mut units = Vec::with_capacity(vectors.len() * width);
        for Rotated { rest, values, .. } in &vectors {
            let scale = inverse_or_zero(*rest);
            units.extend(values.iter().map(|value| (value * scale) as f32));
        }
        let mut rotated = vec![0.0; units.len()];
        self.matrix().add_products(isa, &units, &mut rotated);
        for (Rotated { rest, values, .. }, unit) in vectors.iter_mut().zip(rotated.chunks(width)) {
            values.iter_mut().zip(unit).for_each(|(value, &unit)| *value = f64::from(unit) * *rest);
        }
        vectors
    }

    fn axis(&self) -> &[f32] {
        &cast_slice(&self.lines[1..])[..self.dimensions]
    }

    fn entries(&self) -> &[f32] {
        &cast_slice(&self.lines[1..])[width(self.dimensions)..]
    }

    fn matrix(&self) -> Matrix<'_> {
        Matrix::new(width(self.dimensions), self.entries())
    }

    fn row(&self, dimension: usize) -> Vec<f32> {
        let width = width(self.dimensions);
        (0..width).map(|column| self.entries()[Matrix::place(width, dimension, column)]).collect()
    }
}
