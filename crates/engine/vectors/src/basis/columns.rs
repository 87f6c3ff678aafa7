//! Rotates a query in integers, which takes half the time that `f32` does.
//!
//! The query's rest is `p = p' + l`, where `p'` is a step times integers of 16 bits, and `l` is what that has lost. The result
//! is `z = p'M`, with only two roundings of `f64` in each component, so `error(M)` is not needed for it. By `dual.rs`,
//!
//! ```text
//! |z·y − p·r| ≤ (distortion − error(M)) × |p'||r| + |l||r| ≤ distortion × length × |r|
//! ```
//!
//! for any `length` that is at least `|p| + |l|` and `|l| / error(M)`. The bound takes that for the length of the rest.

use tideline_kernels::{CODE_BIAS, Isa, Matrix, prefetch_whole};

use super::{Basis, dual};
use crate::split::{ROUNDER, inverse_or_zero, largest, squared_loss, total_size};

/// The most that the sizes of the integers add up to, before each is rounded by up to a half.
const MAX_TOTAL: usize = 3 << 22;
const _: () = assert!((MAX_TOTAL + Basis::MAX_DIMENSIONS) * (CODE_BIAS as usize) < 1 << 31, "a sum fits");

/// Sweeps push the matrix out of the cache between two queries, and the processor doesn't fetch it early enough by itself.
const COLUMNS_AHEAD: usize = 4;

/// A rotation's matrix, a column after another, as codes.
pub struct Columns {
    codes: Vec<u8>,
    error: f64,
}

impl Columns {
    /// The `entries` are those of a square [`Matrix`], and each column's are multiples of its step.
    pub fn new(entries: &[i8], steps: &[f32], dimensions: usize) -> Self {
        let (width, mut squares) = (steps.len(), 0.0);
        let mut codes = vec![CODE_BIAS; width * width];
        for (column, (codes, &step)) in codes.chunks_mut(width).zip(steps).enumerate() {
            for (row, code) in codes[..dimensions].iter_mut().enumerate() {
                let entry = entries[Matrix::place(width, row, column)];
                *code ^= entry as u8;
                squares += (f64::from(entry) * f64::from(step)).powi(2);
            }
        }
        Self { codes, error: dual::error(width, squares.sqrt()) }
    }

    /// Rotates a `rest` in place. Given its `length`, it returns the one that the bound must take.
    pub fn rotate(&self, isa: Isa, steps: &[f32], rest: &mut [f64], length: f64) -> f64 {
        let mut integers = vec![0; rest.len()];
        let (step, lost) = isa.vectorize(
            #[inline(always)]
            || {
                let step = (largest(rest) / f64::from(i16::MAX)).max(total_size(rest) / MAX_TOTAL as f64);
                let per_step = inverse_or_zero(step);
                for (integer, value) in integers.iter_mut().zip(&*rest) {
                    *integer = (value * per_step + ROUNDER).to_bits() as i16;
                }
                (step, squared_loss(rest, step, &integers).sqrt())
            },
        );
        let mut ahead = self.codes.chunks(steps.len()).skip(COLUMNS_AHEAD);
        for ((value, codes), &own) in rest.iter_mut().zip(self.codes.chunks(steps.len())).zip(steps) {
            ahead.next().into_iter().for_each(prefetch_whole);
            *value = f64::from(isa.code_dot(codes, &integers)) * step * f64::from(own);
        }
        (length + lost).max(lost / self.error)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::super::Rotation;
    use super::*;
    use crate::split::dot;

    /// One large value leaves the others no integer but 0, and the row points along those.
    #[test]
    fn the_margin_covers_a_row_along_what_the_integers_lose() {
        let (chance, width) = (&mut ChaCha8Rng::seed_from_u64(1), 768);
        let rotation = Rotation::new(&vec![0.0; width], |row, column| f32::from(row == column));
        let row =
            Vec::from_iter((0..width).map(|place| f32::from(place > 0) * chance.random_range(0.9..1.0)));
        let mut query = Vec::from_iter(row.iter().map(|value| value * 0.49 / f32::from(i16::MAX)));
        query[0] = 1.0;
        for isa in Isa::available() {
            let (rotated, coded) =
                (rotation.rotate_query(isa, &query), &rotation.rotate(isa, std::slice::from_ref(&row))[0]);
            let missed = (isa.exact_dot(&query, &row) - dot(&rotated.values, &coded.values)).abs();
            assert!(missed <= rotated.rest * coded.distorted, "{isa:?}");
            assert!(
                missed > rotated.whole * coded.distorted,
                "{isa:?}: the query's own length would have done"
            );
        }
    }

    #[test]
    fn the_largest_sums_are_exact() {
        let width = Basis::MAX_DIMENSIONS;
        let steps = vec![1.0; width];
        let columns = Columns::new(&vec![i8::MIN; width * width], &steps, width);
        for isa in Isa::available() {
            let mut rest = vec![-1.0; width];
            columns.rotate(isa, &steps, &mut rest, 0.0);
            assert!(rest.iter().all(|value| (value / (128 * width) as f64 - 1.0).abs() < 1e-12), "{isa:?}");
        }
    }
}
