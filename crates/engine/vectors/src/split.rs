//! Splits a row or a query into `along * axis + step * code + lost`.
//!
//! Nothing here has to be accurate for the bounds to hold, except the measures of what is left.

use tideline_kernels::{Isa, MAX_CODE_BYTES, Query};

use crate::layout::width;

/// Covers all `f64` errors 16 times over, and is a thirtieth of an `f32`'s precision.
pub const ROUNDING: f64 = 1.0 / (1u64 << 28) as f64;
/// Covers what a rough bound loses to underflow.
pub const ROUGH_UNDERFLOW: f32 = 1.0 / (1u64 << 60) as f32;
pub const MAX_CODE: f64 = 127.0;
const MAX_CLOSE_CODE: usize = 2047;
const _: () = assert!(MAX_CLOSE_CODE * 128 * MAX_CODE_BYTES < 1 << 31, "a sum fits");
const LANES: usize = 16;
/// Adding this rounds a small `f64` to an integer, and leaves it in the low bits.
pub const ROUNDER: f64 = (3u64 << 51) as f64;

/// A row's measures. `along` and `step` have been rounded to `f32`, as they will be stored.
pub struct SplitRow {
    pub along: f64,
    pub step: f64,
    /// The length of the whole vector.
    pub whole: f64,
    pub kept: f64,
    pub lost: f64,
    /// The size of `axis · (step * code + lost)`, which rounding keeps from being 0.
    pub skew: f64,
}

pub struct SplitQuery {
    pub along: f64,
    pub whole: f64,
    /// The length of `left`.
    pub rest: f64,
    /// What the axis leaves, padded with zeros.
    left: Vec<f64>,
    /// The size of its largest component.
    size: f64,
}

pub struct QueryCode<Integers> {
    pub integers: Integers,
    pub step: f64,
    /// The length of what the code lost.
    pub lost: f64,
}

/// The codes are the same on every processor.
pub fn split_row(isa: Isa, row: &[f32], axis: &[f32], codes: &mut [i8]) -> SplitRow {
    let along = f64::from(isa.exact_dot(row, axis) as f32);
    let whole = isa.exact_dot(row, row).sqrt();
    isa.vectorize(
        #[inline(always)]
        || {
            let mut left = take_axis(row, axis, along, row.len().next_multiple_of(LANES));
            let skew = dot(&left, &take_axis(axis, axis, 0.0, left.len())).abs();
            let step = f64::from((largest(&left) / MAX_CODE) as f32);
            take_codes(&mut left, step, codes);
            let squares = codes.iter().fold(0i32, |sum, &code| sum.wrapping_add(i32::from(code).pow(2)));
            let kept = step * f64::from(squares).sqrt();
            let lost = dot(&left, &left).sqrt();
            SplitRow { along, step, whole, kept, lost, skew }
        },
    )
}

impl SplitQuery {
    pub fn new(isa: Isa, query: &[f32], axis: &[f32]) -> Self {
        let along = isa.exact_dot(query, axis);
        let whole = isa.exact_dot(query, query).sqrt();
        isa.vectorize(
            #[inline(always)]
            || {
                let left = take_axis(query, axis, along, width(query.len()));
                Self { along, whole, rest: dot(&left, &left).sqrt(), size: largest(&left), left }
            },
        )
    }

    pub fn rough_code(&self, isa: Isa) -> QueryCode<Query> {
        isa.vectorize(
            #[inline(always)]
            || {
                let mut values = vec![0.0; self.left.len()];
                let per_size = inverse_or_zero(self.size);
                values.iter_mut().zip(&self.left).for_each(|(value, x)| *value = (x * per_size) as f32);
                let (integers, unit) = Query::near(isa, &mut values);
                let step = self.size * f64::from(unit);
                QueryCode { integers, step, lost: squared_loss(&self.left, step, &values).sqrt() }
            },
        )
    }

    pub fn close_code(&self, isa: Isa) -> QueryCode<Vec<i16>> {
        close_code(isa, &self.left)
    }
}

/// A query's values in 12 bits.
fn close_code(isa: Isa, values: &[f64]) -> QueryCode<Vec<i16>> {
    isa.vectorize(
        #[inline(always)]
        || {
            let step = largest(values) / MAX_CLOSE_CODE as f64;
            let per_step = inverse_or_zero(step);
            let mut integers = vec![0; values.len()];
            for (integer, x) in integers.iter_mut().zip(values) {
                *integer = (x * per_step + ROUNDER).to_bits() as i16;
            }
            QueryCode { step, lost: squared_loss(values, step, &integers).sqrt(), integers }
        },
    )
}

/// The squared length of `values - step * integers`.
#[inline(always)]
pub fn squared_loss<T: Copy + Into<f64>>(values: &[f64], step: f64, integers: &[T]) -> f64 {
    let mut lanes = [0.0; LANES];
    for (values, integers) in values.as_chunks::<LANES>().0.iter().zip(integers.as_chunks::<LANES>().0) {
        for i in 0..LANES {
            let lost = values[i] - step * integers[i].into();
            lanes[i] += lost * lost;
        }
    }
    lanes.iter().sum()
}

/// Vectors count equally whatever their length, so that one huge vector cannot take the axis.
pub fn mean_direction(isa: Isa, dimensions: usize, vectors: &[Vec<f32>]) -> Vec<f32> {
    let mut sum = vec![0.0f64; dimensions];
    for vector in vectors {
        let scale = inverse_or_zero(isa.exact_dot(vector, vector).sqrt());
        sum.iter_mut().zip(vector).for_each(|(sum, &x)| *sum += f64::from(x) * scale);
    }
    let scale = inverse_or_zero(sum.iter().map(|x| x * x).sum::<f64>().sqrt());
    sum.iter().map(|x| (x * scale) as f32).collect()
}

#[inline(always)]
pub fn inverse_or_zero(size: f64) -> f64 {
    if size > 0.0 { 1.0 / size } else { 0.0 }
}

/// Moves what it can of `left` into `codes`. No component of `left` grows.
#[inline(always)]
pub fn take_codes(left: &mut [f64], step: f64, codes: &mut [i8]) {
    let per_step = inverse_or_zero(step);
    for (x, code) in left.iter_mut().zip(codes) {
        // A subnormal step can be well short of its aim, hence the clamp.
        let rounded = (*x * per_step).clamp(-MAX_CODE, MAX_CODE) + ROUNDER;
        *code = rounded.to_bits() as i8;
        *x -= step * (rounded - ROUNDER);
    }
}

/// `vector - along * axis`, padded with zeros.
#[inline(always)]
pub fn take_axis(vector: &[f32], axis: &[f32], along: f64, length: usize) -> Vec<f64> {
    let mut left = vec![0.0; length];
    for ((left, &x), &u) in left.iter_mut().zip(vector).zip(axis) {
        *left = f64::from(x) - along * f64::from(u);
    }
    left
}

#[inline(always)]
pub fn dot(a: &[f64], b: &[f64]) -> f64 {
    let mut lanes = [0.0; LANES];
    for (a, b) in a.as_chunks::<LANES>().0.iter().zip(b.as_chunks::<LANES>().0) {
        for i in 0..LANES {
            lanes[i] += a[i] * b[i];
        }
    }
    lanes.iter().sum()
}

/// The sum of the components' sizes, for a vector of whole lines.
#[inline(always)]
pub fn total_size(vector: &[f64]) -> f64 {
    let mut lanes = [0.0; LANES];
    for values in vector.as_chunks::<LANES>().0 {
        for i in 0..LANES {
            lanes[i] += values[i].abs();
        }
    }
    lanes.iter().sum()
}

#[inline(always)]
pub fn largest(vector: &[f64]) -> f64 {
    // Sizes order as their bits do, and integers can be compared in any order.
    f64::from_bits(vector.iter().fold(0, |largest, x| largest.max(x.abs().to_bits())))
}
