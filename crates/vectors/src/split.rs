//! Splits a row or a query into `along * axis + step * code + lost`.
//!
//! Nothing here has to be accurate for the bounds to hold, except the measures of what is left.

use tideline_kernels::Isa;

const MAX_CODE: f64 = 127.0;
const LANES: usize = 16;
/// Adding this rounds a small `f64` to an integer, and leaves it in the low bits.
const ROUNDER: f64 = (3u64 << 51) as f64;

pub struct Split {
    pub along: f64,
    pub step: f64,
    /// The length of the whole vector.
    pub whole: f64,
    /// The length of `step * code + lost`.
    pub rest: f64,
    pub kept: f64,
    pub lost: f64,
    /// The size of `axis · (step * code + lost)`, which rounding keeps from being 0.
    pub skew: f64,
    /// `lost` itself, padded with zeros.
    pub loss: Vec<f64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// `along` and `step` will be kept as `f32`, and the codes are the same on every processor.
    Row,
    Query,
}

pub fn split(isa: Isa, vector: &[f32], axis: &[f32], role: Role, codes: &mut [i8]) -> Split {
    let round = |value: f64| if role == Role::Row { f64::from(value as f32) } else { value };
    let along = round(isa.exact_dot(vector, axis));
    let whole = isa.exact_dot(vector, vector).sqrt();
    isa.vectorize(
        #[inline(always)]
        || {
            let axis = widen(axis);
            let mut left = widen(vector);
            left.iter_mut().zip(&axis).for_each(|(x, u)| *x -= along * u);
            let (rest, skew) = (dot(&left, &left).sqrt(), dot(&left, &axis).abs());
            let step =
                if role == Role::Row { round(largest(&left) / MAX_CODE) } else { query_step(isa, &left) };
            take_codes(&mut left, step, codes);
            let squares = codes.iter().fold(0i32, |sum, &code| sum.wrapping_add(i32::from(code).pow(2)));
            let (kept, lost) = (step * f64::from(squares).sqrt(), dot(&left, &left).sqrt());
            Split { along, step, whole, rest, kept, lost, skew, loss: left }
        },
    )
}

/// Codes a split's `loss` in its turn. Returns the step, and the length of what is still lost.
pub fn code_loss(isa: Isa, mut loss: Vec<f64>, codes: &mut [i8]) -> (f64, f64) {
    isa.vectorize(
        #[inline(always)]
        || {
            let step = query_step(isa, &loss);
            take_codes(&mut loss, step, codes);
            (step, dot(&loss, &loss).sqrt())
        },
    )
}

/// Two codes that would add up to 127 unrounded add up to at most 128.
#[inline(always)]
fn query_step(isa: Isa, vector: &[f64]) -> f64 {
    let mut size = largest(vector);
    if isa.limits_pairs() {
        let sums = vector.as_chunks().0.iter().map(|[a, b]| (a + b).abs().to_bits());
        size = size.max(f64::from_bits(sums.fold(0, u64::max)));
    }
    size / MAX_CODE
}

/// Moves what it can of `left` into `codes`. No component of `left` grows.
#[inline(always)]
fn take_codes(left: &mut [f64], step: f64, codes: &mut [i8]) {
    let per_step = if step > 0.0 { 1.0 / step } else { 0.0 };
    for (x, code) in left.iter_mut().zip(codes) {
        // A subnormal step can be well short of its aim, hence the clamp.
        let rounded = (*x * per_step).clamp(-MAX_CODE, MAX_CODE) + ROUNDER;
        *code = rounded.to_bits() as i8;
        *x -= step * (rounded - ROUNDER);
    }
}

/// Padded with zeros to whole lanes.
#[inline(always)]
fn widen(vector: &[f32]) -> Vec<f64> {
    let mut wide = vec![0.0; vector.len().next_multiple_of(LANES)];
    wide.iter_mut().zip(vector).for_each(|(wide, &x)| *wide = f64::from(x));
    wide
}

#[inline(always)]
fn dot(a: &[f64], b: &[f64]) -> f64 {
    let mut lanes = [0.0; LANES];
    for (a, b) in a.as_chunks::<LANES>().0.iter().zip(b.as_chunks::<LANES>().0) {
        for i in 0..LANES {
            lanes[i] += a[i] * b[i];
        }
    }
    lanes.iter().sum()
}

#[inline(always)]
fn largest(vector: &[f64]) -> f64 {
    // Sizes order as their bits do, and integers can be compared in any order.
    f64::from_bits(vector.iter().fold(0, |largest, x| largest.max(x.abs().to_bits())))
}
