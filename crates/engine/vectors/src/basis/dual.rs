//! The matrix that rows are multiplied by, and how far a dot product can move for it.
//!
//! A query `p` becomes `pM`, and a row `r` becomes `rC`, where `C` is meant to be the transpose of `M`'s inverse.
//! Nothing relies on that: all that follows is measured from the two matrices as they are. So `C` is not stored,
//! and may differ between processors.
//!
//! **In exact arithmetic,** `(pM)·(rC) − p·r` is `p(MCᵀ − I)rᵀ`. Its size is at most `|p||r|` times the *skew*, the
//! Frobenius norm of `MCᵀ − I`. And a matrix `A` lengthens no vector by more than its *growth*, `√(1 + ‖AAᵀ − I‖)`.
//!
//! **Rounding.** A vector is scaled to length 1, rounded to `f32` and multiplied. If no product is rounded more than
//! `n` times, a component is off by `n × 2^-24` of the length of its column, and a trifle (Higham, "Accuracy and
//! stability of numerical algorithms", section 3.1). So the whole result is off by `n × 2^-24` of the matrix's Frobenius
//! norm: its *error*. One more rounding is counted for the way to `f32`. Three more are to spare for that trifle, for
//! underflow, and for the errors of `f64` here and in the bound, each of which is smaller by a factor of ten or more.
//!
//! Each side's error meets the other side, so the distortion is
//! `skew + error(M) × growth(C) + error(C) × growth(M) + error(M) × error(C)`.
//!
//! A query is multiplied in integers, which has no such error. But `error(M)` must stay in the distortion, since `columns.rs`
//! spends it on what those integers lose.

use tideline_kernels::{Isa, Matrix};

/// Each round squares the distance from the inverse, which begins well below a half for a fitted basis.
const MAX_NEWTON_ROUNDS: usize = 6;
/// Rounding leaves entries of the residual about this large, however many rounds there are.
const CONVERGED: f32 = 1e-6;
/// So many rows of one matrix stay in cache while the other's pass by.
const CACHED_ROWS: usize = 16;
/// A larger entry shows that the rounds have diverged, as they do for a matrix that is far from orthogonal.
const MAX_ENTRY: f32 = 2.0;

pub struct Dual {
    width: usize,
    entries: Vec<f32>,
    pub distortion: f64,
}

struct Measures {
    growth: f64,
    error: f64,
}

impl Dual {
    /// `rows` are those of `M`, one after another, each `width` long.
    pub fn new(width: usize, rows: &[f32]) -> Self {
        let inverted = invert(width, rows);
        let dual = if inverted.iter().all(|entry| entry.abs() <= MAX_ENTRY) { &inverted } else { rows };
        let [of_queries, of_rows] = [rows, dual].map(|rows| Measures::new(width, rows));
        let distortion = skew(width, rows, dual)
            + of_queries.error * of_rows.growth
            + of_rows.error * of_queries.growth
            + of_queries.error * of_rows.error;
        Self { width, entries: in_panels(width, dual, |row, column| (row, column)), distortion }
    }

    pub fn matrix(&self) -> Matrix<'_> {
        Matrix::new(self.width, &self.entries)
    }
}

impl Measures {
    fn new(width: usize, rows: &[f32]) -> Self {
        let error = error(width, Isa::best().exact_dot(rows, rows).sqrt());
        Self { growth: (1.0 + skew(width, rows, rows)).sqrt(), error }
    }
}

/// That of a matrix with this Frobenius `norm`.
pub fn error(width: usize, norm: f64) -> f64 {
    (Matrix::roundings(width) + 4) as f64 * f64::from(f32::EPSILON) / 2.0 * (norm + 1.0)
}

/// The Frobenius norm of `ABᵀ − I`.
fn skew(width: usize, a: &[f32], b: &[f32]) -> f64 {
    let isa = Isa::best();
    let mut squares = 0.0;
    for (first, rows) in (0..).step_by(CACHED_ROWS).zip(a.chunks(CACHED_ROWS * width)) {
        for (other_place, other) in b.chunks(width).enumerate() {
            for (place, row) in (first..).zip(rows.chunks(width)) {
                squares += (isa.exact_dot(row, other) - f64::from(place == other_place)).powi(2);
            }
        }
    }
    squares.sqrt()
}

/// The Newton-Schulz iteration, `C ← 2C − CMᵀC`, from `C = M`.
fn invert(width: usize, rows: &[f32]) -> Vec<f32> {
    let isa = Isa::best();
    let transposed = in_panels(width, rows, |row, column| (column, row));
    let mut dual = rows.to_vec();
    for _ in 0..MAX_NEWTON_ROUNDS {
        let mut residual = vec![0.0; dual.len()];
        Matrix::new(width, &transposed).add_products(isa, &dual, &mut residual);
        for (place, entry) in residual.iter_mut().enumerate() {
            *entry = f32::from(place / width == place % width) - *entry;
        }
        if residual.iter().all(|entry| entry.abs() <= CONVERGED) {
            break;
        }
        let before = in_panels(width, &dual, |row, column| (row, column));
        Matrix::new(width, &before).add_products(isa, &residual, &mut dual);
    }
    dual
}

/// The entries of a square [`Matrix`], with each of `rows` moved to its `target`.
fn in_panels(width: usize, rows: &[f32], target: impl Fn(usize, usize) -> (usize, usize)) -> Vec<f32> {
    let mut entries = vec![0.0; width * width];
    for (place, &entry) in rows.iter().enumerate() {
        let (row, column) = target(place / width, place % width);
        entries[Matrix::place(width, row, column)] = entry;
    }
    entries
}

/// The bounds have so much to spare that they hold for our vectors with a distortion that is too small. So these
/// tests check each part of it against the argument at the top of this file.
#[cfg(test)]
mod tests {
    use super::*;

    const WIDTH: usize = 64;
    /// They are fewer than the columns, and more than a whole number of [`CACHED_ROWS`].
    const ROWS: usize = 36;

    fn matrix(entry: impl Fn(usize, usize) -> f32) -> Vec<f32> {
        (0..ROWS * WIDTH).map(|place| entry(place / WIDTH, place % WIDTH)).collect()
    }

    fn diagonal(entry: f32) -> Vec<f32> {
        matrix(|row, column| entry * f32::from(row == column))
    }

    /// It is not symmetric, and no two of its rows are orthogonal.
    fn nearly_orthogonal() -> Vec<f32> {
        matrix(|row, column| f32::from(column == row + 3) + (1 + (row + 2 * column) % 5) as f32 / 2048.0)
    }

    fn is_close(found: f64, wanted: f64) -> bool {
        (found - wanted).abs() <= wanted * 1e-9
    }

    #[test]
    fn the_skew_is_the_distance_of_the_product_from_the_identity() {
        assert!(is_close(skew(WIDTH, &diagonal(0.5), &diagonal(3.0)), 0.5 * 6.0));
        let shifted = matrix(|row, column| f32::from(column == row + 1));
        assert!(is_close(skew(WIDTH, &diagonal(1.0), &shifted), ((2 * ROWS - 1) as f64).sqrt()));
    }

    #[test]
    fn a_matrix_has_its_growth_and_its_error() {
        // The Frobenius norms are 6 × 0.5 for the matrix, and 6 × 0.75 for `AAᵀ − I`.
        let Measures { growth, error } = Measures::new(WIDTH, &diagonal(0.5));
        assert!(is_close(growth, 5.5f64.sqrt()));
        assert!(is_close(error, (65.0 + 4.0) * 2f64.powi(-24) * (3.0 + 1.0)));
    }

    #[test]
    fn each_sides_error_meets_the_other_sides_growth() {
        let rows = diagonal(1.25);
        let dual = invert(WIDTH, &rows);
        let [m, c] = [&rows, &dual].map(|rows| Measures::new(WIDTH, rows));
        let errors = m.error * c.growth + c.error * m.growth + m.error * c.error;
        assert!(is_close(Dual::new(WIDTH, &rows).distortion, skew(WIDTH, &rows, &dual) + errors));
    }

    #[test]
    fn the_dual_undoes_a_nearly_orthogonal_matrix() {
        let rows = nearly_orthogonal();
        assert!(skew(WIDTH, &rows, &rows) > 0.1);
        let mut dual = vec![0.0; rows.len()];
        Dual::new(WIDTH, &rows).matrix().add_products(Isa::best(), &diagonal(1.0), &mut dual);
        assert!(skew(WIDTH, &rows, &dual) < 1e-4);
    }

    /// The rounds go on while some entry of the residual is large, and here every entry is.
    #[test]
    fn a_square_matrix_is_inverted_too() {
        let entry = |place| f32::from(place / WIDTH == place % WIDTH) + 1.0 / 1024.0;
        let rows: Vec<f32> = (0..WIDTH * WIDTH).map(entry).collect();
        assert!(skew(WIDTH, &rows, &invert(WIDTH, &rows)) < 1e-4);
    }

    #[test]
    fn a_matrix_whose_rounds_diverge_stands_in_for_its_dual() {
        let distortion = Dual::new(WIDTH, &diagonal(2.0)).distortion;
        assert!((18.0..18.01).contains(&distortion), "{distortion}");
    }
}
