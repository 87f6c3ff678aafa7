//! Finds the principal axes of a sample, by orthogonal iteration (Golub and Van Loan, "Matrix computations", 8.2.4).
//!
//! A few rounds are enough, where an eigenvalue solver would take many times as long. Axes of nearly equal
//! strength stay mixed, and that costs a sweep next to nothing. Nothing here has to be accurate for a bound to hold.

use std::f32::consts::TAU;

use tideline_kernels::{Isa, Matrix, PLANE_DIMENSIONS};

use super::{AXIS_COORDINATES, Basis, Grid, Rotation};
use crate::layout::width;
use crate::split::{inverse_or_zero, mean_direction, take_axis};

const ROUNDS: usize = 8;
/// One vector in this many is left out of the fit, to measure its cost on vectors that it has not seen.
const HELD_OUT_EVERY: usize = 16;
/// Vectors whose moments are added at a time.
const BATCH: usize = 512;
/// This share of the mean strength is added in every direction, so that no axis vanishes in a round.
const RIDGE: f32 = 1.0 / 64.0;
/// The most square matrices that are in memory together, which is while the dual is computed.
const MATRICES_AT_ONCE: usize = 8;
const LANES: usize = 64;

impl Basis {
    /// About the most bytes that a sample of so many `vectors` and a [fit](Self::fit) on it take together.
    pub fn memory_to_fit(dimensions: usize, vectors: usize) -> usize {
        let width = width(dimensions);
        // The vectors that are held out are also rotated, with two copies in `f64`.
        let rows = vectors + 4 * vectors.div_ceil(HELD_OUT_EVERY) + 2 * BATCH + MATRICES_AT_ONCE * width;
        rows * width * size_of::<f32>()
    }

    /// The sample should have ten vectors or more for each dimension, in any order.
    pub fn fit(isa: Isa, dimensions: usize, mut sample: Vec<Vec<f32>>) -> Self {
        let mut places = 0..;
        let is_held_out = |_: &mut Vec<f32>| places.next().is_some_and(|place| place % HELD_OUT_EVERY == 0);
        let held_out: Vec<Vec<f32>> = sample.extract_if(.., is_held_out).collect();
        let axis = mean_direction(isa, dimensions, &sample);
        let mut axes = principal_axes(isa, &axis, &second_moments(isa, &axis, &sample));
        let width = width(dimensions);
        mix_first_plane(&mut axes, width);
        let mut rotation =
            Rotation::new(&axis, |dimension, column| axes[column * width + dimension].clamp(-1.0, 1.0));
        // Along the weakest axes, the fitted vectors spread less than others will.
        let held_out = rotation.rotate(isa, &held_out);
        let grid = Grid::fit(isa, width, &held_out);
        rotation.set_fitted_cost(grid.cost(isa, dimensions, &held_out));
        Self::of(rotation, grid)
    }
}

/// The second moments of what the axis leaves of each vector. Each is scaled to length 1 first, so that an
/// outlier counts no more than another vector.
/// The result is square, a row after another, and padded with zeros.
fn second_moments(isa: Isa, axis: &[f32], sample: &[Vec<f32>]) -> Vec<f32> {
    let width = width(axis.len());
    let mut moments = vec![0.0; width * width];
    for batch in sample.chunks(BATCH) {
        let mut matrix = vec![0.0; BATCH * width];
        let mut transposed = vec![0.0; width * BATCH];
        for (place, vector) in batch.iter().enumerate() {
            let rest = take_axis(vector, axis, isa.exact_dot(vector, axis), width);
            let scale = inverse_or_zero(crate::split::dot(&rest, &rest).sqrt());
            for (dimension, value) in rest.iter().map(|value| (value * scale) as f32).enumerate() {
                matrix[Matrix::place(BATCH, place, dimension)] = value;
                transposed[dimension * BATCH + place] = value;
            }
        }
        Matrix::new(BATCH, &matrix).add_products(isa, &transposed, &mut moments);
    }
    moments
}

/// The axes are returned one after another, the strongest first, each padded with zeros. The last is the `lean`, unless
/// that is zero. What the lean leaves of a vector has nothing along it, so a code can do without that dimension.
fn principal_axes(isa: Isa, lean: &[f32], moments: &[f32]) -> Vec<f32> {
    let dimensions = lean.len();
    let width = width(dimensions);
    let strength = |dimension: usize| moments[dimension * width + dimension];
    let mean_strength = ((0..dimensions).map(strength).sum::<f32>() / dimensions as f32).max(f32::EPSILON);
    let mut entries = vec![0.0; width * width];
    for (place, moment) in moments.iter().enumerate() {
        entries[Matrix::place(width, place / width, place % width)] = moment / mean_strength;
    }
    let mut order = Vec::from_iter(0..dimensions);
    order.sort_by(|&a, &b| strength(b).total_cmp(&strength(a)));
    // The lean comes first for now, so that the others are made orthogonal to it. It replaces the dimension nearest to it.
    let nearest = (0..dimensions)
        .filter(|&it| lean[it] != 0.0)
        .max_by(|&a, &b| lean[a].abs().total_cmp(&lean[b].abs()));
    order.retain(|&dimension| Some(dimension) != nearest);
    let leans = usize::from(nearest.is_some());
    let mut axes = vec![0.0; dimensions * width];
    axes.chunks_mut(width).skip(leans).zip(order).for_each(|(axis, dimension)| axis[dimension] = 1.0);
    for _ in 0..ROUNDS {
        let mut stretched: Vec<f32> = axes.iter().map(|value| value * RIDGE).collect();
        Matrix::new(width, &entries).add_products(isa, &axes, &mut stretched);
        axes = stretched;
        axes[..leans * dimensions].copy_from_slice(&lean[..leans * dimensions]);
        orthonormalize(isa, &mut axes, width);
    }
    axes.rotate_left(leans * width);
    axes
}

/// Spreads the strength of the first plane's axes evenly over them, by a Hartley transform. No test falls within that
/// plane, and a query's rough integers are finer if no dimension stands out.
fn mix_first_plane(axes: &mut [f32], width: usize) {
    let count = (axes.len() / width - 1).min(PLANE_DIMENSIONS - AXIS_COORDINATES);
    let unmixed = axes[..count * width].to_vec();
    for (place, axis) in axes.chunks_mut(width).take(count).enumerate() {
        axis.fill(0.0);
        for (other_place, other) in unmixed.chunks(width).enumerate() {
            let (sin, cos) = (TAU * (place * other_place % count) as f32 / count as f32).sin_cos();
            let share = (sin + cos) / (count as f32).sqrt();
            axis.iter_mut().zip(other).for_each(|(value, other)| *value += share * other);
        }
    }
}

/// Modified Gram-Schmidt.
fn orthonormalize(isa: Isa, axes: &mut [f32], width: usize) {
    isa.vectorize(
        #[inline(always)]
        || {
            for start in (0..axes.len()).step_by(width) {
                let (earlier, later) = axes.split_at_mut(start);
                let axis = &mut later[..width];
                for other in earlier.chunks(width) {
                    let shared = dot(axis, other);
                    axis.iter_mut().zip(other).for_each(|(value, other)| *value -= shared * other);
                }
                let scale = inverse_or_zero(isa.exact_dot(axis, axis).sqrt());
                axis.iter_mut().for_each(|value| *value = (f64::from(*value) * scale) as f32);
            }
        },
    );
}

#[inline(always)]
fn dot(a: &[f32], b: &[f32]) -> f32 {
    let mut lanes = [0.0; LANES];
    for (a, b) in a.as_chunks::<LANES>().0.iter().zip(b.as_chunks::<LANES>().0) {
        for i in 0..LANES {
            lanes[i] += a[i] * b[i];
        }
    }
    lanes.iter().sum()
}
