//! The bound on a score from a prefix of a code, and why it holds for any basis.
//!
//! With `u` the basis's axis, a row is `x = βu + r` and a query is `q = αu + p`, where `α = q·u`. Then
//!
//! ```text
//! q·x = αβ + p·r + α(u·r)
//! ```
//!
//! and the last term, which only rounding keeps from being 0, is covered by `|q| × slack`, as in `whole`.
//!
//! **The rotation.** `y` and `z` are `r` and `p` as the basis rotated them, errors and all. What
//! [`Basis::distortion`] promises is `|z·y − p·r| ≤ distortion × |p||r|`. `basis/dual.rs` measures that,
//! so nothing below needs the basis to be orthogonal, or to have anything to do with the rows.
//!
//! **The codes.** `y = ŷ + e` and `z = ẑ + f`, where a hat is a step times integers, with a step for each
//! plane, and `e` and `f` are what is left, in real numbers. Cut each vector after any plane, into a head
//! `h` and a tail `t`:
//!
//! ```text
//! z·y = ẑₕ·ŷₕ + fₕ·ŷₕ + zₜ·ŷₜ + z·e
//! ```
//!
//! With `rest` the larger of `|p|` and `|z|`, `kept = |ŷ|` and `lost = |e| + distortion × |r|`, Cauchy-Schwarz gives
//!
//! ```text
//! q·x ≤ αβ + ẑₕ·ŷₕ + |zₜ||ŷₜ| + rest × lost + |f| × kept + |q| × slack
//! ```
//!
//! Every length of a row is that row's own, so an outlier loosens no other bound. After the last plane
//! the tails are 0, and with its last three terms negated the same sum is a lower bound.
//!
//! **Rounding in `f64`.** `α`, `p`, `r`, all lengths and the score itself are computed in `f64`. As in `whole`,
//! their errors come to less than `2^-32` of `|q||x|` and of `|z||y|`. The slack has `2^-28·|x|` for the first, and
//! the distortion has more than that to spare for the second. A length is rounded up when it becomes an `f32`, or
//! half of one. Steps are rounded before the codes are chosen, so their rounding is part of `e` and `f`. The *close*
//! bounds are then computed in `f64`, enclose the `f64` that the score is rounded from, and are rounded as it is.
//! Only their `ẑ·ŷ` is added up in `f32`. Within a plane that is exact, and a term is then rounded at most 32 times,
//! so `2^-17 × rest × kept` covers it. Every term is a multiple of the least `f32`, so none is lost to underflow.
//!
//! **Rounding in `f32`.** A sweep computes the *rough* bound in `f32`, from exact integer products. There are at
//! most 32 planes, so a term is rounded at most 40 times, `α`'s own rounding included, and the error is below
//! `2^-18` of the sum of the terms' sizes. Taking the nearest code never lengthens what is left, so `|f| ≤ |z|` and
//! `|ẑ| ≤ 2|z|`, and that sum is below `|q|(|β| + slack) + rest × (lost + 5 × kept)`. The factors and the slack
//! are widened by `2^-18` of just that. An underflow loses `2^-150`, which is then multiplied by less than `2^60`:
//! the constant covers those. No term comes near overflow. So the rough bound is an `f32` that is at least the
//! score's `f64`, and as rounding is monotone, it is at least the score.

use tideline_kernels::{
    CODE_BIAS, Isa, PLANE_DIMENSIONS, PlaneQuery, PlaneRequest, QueryPlane, STRIPE_ROWS, Scales,
    StripeMeasures, StripePlane, round_up,
};
use tideline_model::Digest;

use crate::Basis;
use crate::basis::Rotated;
use crate::split::{
    MAX_CODE, QueryCode, ROUGH_UNDERFLOW, ROUNDING, close_code, dot, largest, squared_loss, take_codes,
};

const ROUGH_ROUNDING: f64 = 1.0 / (1u64 << 18) as f64;
/// A close product is added up in so many sums, side by side.
const SUMS: usize = 16;
const _: () = assert!(Basis::MAX_DIMENSIONS / PLANE_DIMENSIONS <= 32, "the rounding argument counts on it");

/// A row's measures, in their stored order. All but the first are rounded up.
pub enum Measure {
    /// `β`.
    Along,
    Lost,
    Kept,
    Slack,
}

/// A query, coded for all blocks with one basis.
pub struct CodedQuery {
    pub(super) basis: Digest,
    isa: Isa,
    along: f64,
    whole: f64,
    rest: f64,
    rough: PlaneQuery,
    close: QueryCode<Vec<f32>>,
}

/// Writes a row to one `lane` of a stripe.
pub fn encode_row<'a>(
    isa: Isa,
    row: &Rotated,
    distortion: f64,
    lane: usize,
    measures: &mut StripeMeasures,
    planes: impl DoubleEndedIterator<Item = &'a mut StripePlane> + ExactSizeIterator,
) {
    // The squared lengths of `ŷ` and `e`, from the plane at hand on.
    let mut kept = 0.0f64;
    let mut lost = 0.0f64;
    isa.vectorize(
        #[inline(always)]
        || {
            for (plane, values) in planes.zip(row.values.as_chunks::<PLANE_DIMENSIONS>().0).rev() {
                let scales = Scales::at_least(round_up(largest(values) / MAX_CODE), round_up(kept.sqrt()));
                let step = f64::from(scales.step());
                let mut left = *values;
                let mut codes = [0; PLANE_DIMENSIONS];
                take_codes(&mut left, step, &mut codes);
                let squares = codes.iter().fold(0i32, |sum, &code| sum.wrapping_add(i32::from(code).pow(2)));
                kept += step * step * f64::from(squares);
                lost += dot(&left, &left);
                plane.scales[lane] = scales;
                plane.codes[lane] = codes.map(|code| (code as u8).wrapping_add(CODE_BIAS));
            }
        },
    );
    let slack = 2.0 * row.skew + ROUNDING * row.whole + ROUGH_ROUNDING * row.along.abs();
    measures[Measure::Along as usize][lane] = row.along as f32;
    measures[Measure::Lost as usize][lane] = round_up(lost.sqrt() + distortion * row.rest);
    measures[Measure::Kept as usize][lane] = round_up(kept.sqrt());
    measures[Measure::Slack as usize][lane] = round_up(slack);
}

impl CodedQuery {
    pub(super) fn new(isa: Isa, query: &[f32], basis: &Basis) -> Self {
        let Rotated { along, whole, rest, values, .. } = basis.rotate_query(isa, query);
        // The squared lengths of `z` and `f`, from the plane at hand on.
        let mut tail = 0.0f64;
        let mut lost = 0.0f64;
        let mut planes = Vec::with_capacity(basis.planes());
        isa.vectorize(
            #[inline(always)]
            || {
                for values in values.as_chunks::<PLANE_DIMENSIONS>().0.iter().rev() {
                    let mut plane = QueryPlane::near(isa, values);
                    plane.tail = round_up(tail.sqrt());
                    tail += dot(values, values);
                    lost += squared_loss(values, plane.step().into(), plane.codes());
                    planes.push(plane);
                }
            },
        );
        planes.reverse();
        let rest = rest.max(tail.sqrt());
        let mut factors = [0.0; tideline_kernels::MEASURES];
        factors[Measure::Along as usize] = along as f32;
        factors[Measure::Lost as usize] = round_up(rest * (1.0 + ROUGH_ROUNDING));
        factors[Measure::Kept as usize] = round_up(lost.sqrt() + 5.0 * ROUGH_ROUNDING * rest);
        factors[Measure::Slack as usize] = round_up(whole * (1.0 + ROUGH_ROUNDING));
        let rough = PlaneQuery { constant: ROUGH_UNDERFLOW, factors, planes };
        let QueryCode { integers, step, lost } = close_code(isa, &values);
        let close = QueryCode { integers: integers.into_iter().map(f32::from).collect(), step, lost };
        Self { basis: basis.digest(), isa, along, whole, rest, rough, close }
    }

    /// `wanted` has a bit for each row.
    pub fn request<'a>(&'a self, wanted: &'a [u64], threshold: f32) -> PlaneRequest<'a> {
        PlaneRequest { query: &self.rough, wanted: bytemuck::cast_slice(wanted), threshold }
    }

    /// The lower and the upper bound of the row in this `lane` of a stripe.
    #[inline]
    pub(super) fn close_bounds<'a>(
        &self,
        measures: &StripeMeasures,
        planes: impl Iterator<Item = &'a StripePlane>,
        lane: usize,
    ) -> [f32; 2] {
        let product = self.isa.vectorize(
            #[inline(always)]
            || self.close_product(planes, lane),
        );
        let measure = |measure: Measure| f64::from(measures[measure as usize][lane]);
        let estimate = self.along * measure(Measure::Along) + self.close.step * product;
        let radius = self.rest * measure(Measure::Lost)
            + (self.close.lost + 2.0 * ROUGH_ROUNDING * self.rest) * measure(Measure::Kept)
            + self.whole * measure(Measure::Slack);
        [(estimate - radius) as f32, (estimate + radius) as f32]
    }

    /// The row's steps times its codes, times the query's close integers.
    #[inline(always)]
    fn close_product<'a>(&self, planes: impl Iterator<Item = &'a StripePlane>, lane: usize) -> f64 {
        let mut sums = [0.0f32; SUMS];
        for (plane, integers) in planes.zip(self.close.integers.as_chunks::<PLANE_DIMENSIONS>().0) {
            let codes = &plane.codes[lane % STRIPE_ROWS];
            let step = plane.scales[lane % STRIPE_ROWS].step();
            let mut products = [0.0; SUMS];
            for (codes, integers) in codes.as_chunks::<SUMS>().0.iter().zip(integers.as_chunks::<SUMS>().0) {
                for i in 0..SUMS {
                    products[i] += f32::from((codes[i] ^ CODE_BIAS) as i8) * integers[i];
                }
            }
            for i in 0..SUMS {
                sums[i] += step * products[i];
            }
        }
        total(sums)
    }
}

/// A function of its own, or the compiler adds the sums of the loop above one by one.
#[inline(never)]
fn total(sums: [f32; SUMS]) -> f64 {
    let half = |sums: &[f32]| sums.iter().map(|&sum| f64::from(sum)).sum::<f64>();
    half(&sums[..SUMS / 2]) + half(&sums[SUMS / 2..])
}

/// The margins for rounding have so much to spare that no vector we could find needs them whole. So these tests
/// check each of them against the argument at the top of this file.
#[cfg(test)]
mod tests {
    use bytemuck::Zeroable;

    use super::*;

    /// Whether `found` is `wanted`, or that rounded up.
    fn is_rounded_up(found: f32, wanted: f64) -> bool {
        (wanted..=wanted * (1.0 + 2f64.powi(-22))).contains(&found.into())
    }

    #[test]
    fn a_rows_measures_have_each_margin() {
        let values = vec![0.0; PLANE_DIMENSIONS];
        let row = Rotated { along: -3.0, whole: 5_000.0, rest: 4.0, skew: 7e-6, values };
        let mut measures = StripeMeasures::zeroed();
        encode_row(Isa::best(), &row, 0.125, 0, &mut measures, [StripePlane::zeroed()].iter_mut());
        let slack = 2.0 * 7e-6 + 5_000.0 * 2f64.powi(-28) + 3.0 * 2f64.powi(-18);
        assert!(is_rounded_up(measures[Measure::Slack as usize][0], slack));
        assert!(is_rounded_up(measures[Measure::Lost as usize][0], 0.125 * 4.0));
    }

    /// It is coded without loss, so that only the margins are left.
    fn coded_query() -> CodedQuery {
        const DIMENSIONS: usize = 2 * PLANE_DIMENSIONS;
        let basis = Basis::new(&[0.0; DIMENSIONS], |row, column| f32::from(row == column));
        let mut query = [0.0; DIMENSIONS];
        query[0] = 127.0;
        CodedQuery::new(Isa::best(), &query, &basis)
    }

    #[test]
    fn the_factors_of_the_rough_bound_have_each_margin() {
        let query = coded_query();
        let factor = |measure: Measure| query.rough.factors[measure as usize];
        let margin = 2f64.powi(-18);
        assert!(is_rounded_up(factor(Measure::Lost), query.rest * (1.0 + margin)));
        assert!(is_rounded_up(factor(Measure::Slack), query.whole * (1.0 + margin)));
        let kept = f64::from(factor(Measure::Kept)) / (query.rest * margin);
        assert!((5.0..5.1).contains(&kept), "{kept}");
    }

    #[test]
    fn the_close_bounds_have_each_margin() {
        let mut query = coded_query();
        query.rest = 3.0;
        query.whole = 5.0;
        query.close.lost = 2f64.powi(-16);
        let for_kept = 2f32.powi(-16) + 3.0 * 2f32.powi(-17);
        for (measure, factor) in [(Measure::Lost, 3.0), (Measure::Kept, for_kept), (Measure::Slack, 5.0)] {
            let mut measures = StripeMeasures::zeroed();
            measures[measure as usize][0] = 4.0;
            assert_eq!(query.close_bounds(&measures, [].iter(), 0), [-4.0 * factor, 4.0 * factor]);
        }
    }
}
