//! The bound on a score from the first planes of a code, and why it holds for any basis.
//!
//! **The axis.** With `u` the basis's axis, a row is `x = βu + r` and a query is `q = αu + p`, where `α = q·u`. Then
//! `q·x = αβ + p·r + α(u·r)`. The last term, which only rounding keeps from being 0, is covered by `|q| × slack`, as in `whole`.
//!
//! **The rotation.** `y` and `z` are `r` and `p` as the basis rotated them, errors and all. `basis/dual.rs` measures a
//! distortion with `|z·y − p·r| ≤ distortion × |p||r|`, once `basis/columns.rs` has added to `|p|`. So nothing below needs the basis to be orthogonal, or to have anything
//! to do with the rows. A row is coded only if its slack and its `distortion × |r|` are within the grid's limits.
//!
//! **The coordinates** of the row are `Y = (Y₀, Y₁, y)`, where `Y₀ + Y₁ / 16 = (β − centre) / weight`. Those of the query are
//! `Z = (α × weight, α × weight / 16, z)`. So
//!
//! ```text
//! |q·x − base − Z·Y| ≤ margin,   where base = α × centre and margin = max(|p|, |z|) × distorted + |q| × slack
//! ```
//!
//! **The codes.** `Yᵢ = stepᵢ × cᵢ + eᵢ` and `Zᵢ × stepᵢ = unit × (kᵢ + fᵢ)`, where `c` is an integer, `k` is an integer times
//! its cut's weight, which is at most 1, and `e` and `f` are what is left, in real numbers. A code that was clipped only has a larger `e`. Cut each vector into a head `h` and a tail `t`:
//!
//! ```text
//! Z·Y = unit × (kₕ·cₕ + fₕ·cₕ) + Zₕ·eₕ + Zₜ·Yₜ
//! ```
//!
//! As `e₀` is 0, `Z₀` is left out of `Zₕ`. The row's measures `T` and `L` at that cut were rounded up, so `|Yₜ| ≤ T × tail unit`, `|eₕ| ≤ L × loss unit` and
//! `|cₕ| ≤ L × kept unit`. The query's factors are rounded up too:
//!
//! ```text
//! a ≥ |Zₜ| × tail unit / unit       b ≥ |Zₕ| × loss unit / unit + |fₕ| × kept unit
//! ```
//!
//! By Cauchy-Schwarz, three times, `|Z·Y / unit − kₕ·cₕ| ≤ aT + bL`. That is what the kernels compute, exactly or rounded up.
//! A query has two units, a rough and a close one, and this holds for each.
//!
//! **Rounding.** All else is computed in `f64`, with at most 2,050 terms in a sum. So each length is off by less than `2^-40`
//! of itself. The grid's values are between `1e-60` and `1e30`, and a unit is at least `1e-120`, so nothing overflows, and
//! what underflows is far less than a unit. The errors are of three kinds.
//!
//! 1. Those of `α`, `p`, `r` and the score itself come to less than `2^-32 × |q||x|`, as in `whole`. The slack has `2^-28 × |x|`.
//! 2. Those of the first coordinates, `e`, `f`, the measures and the factors each move the bound by less than `2^-40` of `aT`,
//!    of `bL` or of `Σ (|kᵢ| + 1)|cᵢ|`. The kernels' limits keep each of these below `2^30` close units, and below `2^25` rough
//!    ones. There are fewer than 32 such errors, those of turning an integer into a score or back included. So the margin
//!    gains one close unit and `2^-10` of a rough one.
//! 3. Those of the base and the margin, and of adding them to anything, are under `2^-40` of the two. The margin gains `2^-28` of that.
//!
//! So the bounds enclose the `f64` that the score is rounded from, and as rounding is monotone, the rounded bounds enclose the
//! score. A score that reaches a threshold was rounded from something above the `f32` before that threshold. So that one is what
//! becomes an integer, rounded down.
//!
//! **A ceiling,** which AVX2 needs for each cut's integers `n`, is `n·c = Σ (nᵢ / stepᵢ)(stepᵢ × cᵢ) ≤ |n / step| × length`, since
//! a row is coded only if its steps times its codes are within the grid's length. It gains 1, as in the second kind of error.

use std::sync::OnceLock;

use tideline_kernels::{CODE_BIAS, CUT_DIMENSIONS, Factors, Forecast, Integers, Isa, PlaneQuery};
use tideline_model::Digest;

use crate::basis::{Grid, MAGNIFICATION, Rotated, Units};
use crate::split::{ROUNDER, ROUNDING, dot, largest, total_size};
use crate::{Basis, whole};

const LEAST_UNIT: f64 = 1e-120;
/// A rough unit is at most so many doublings of a close one.
const MAX_SHIFT: u32 = 16;
/// A narrow sum has room for products down to so many deviations below 0. The rows below that are followed up needlessly.
const SPANNED_DEVIATIONS: f64 = 6.0;
/// If the tails add more deviations than this to a bound, the rows that it lets through are mostly far from winning.
const MAX_USEFUL_RADIUS: f64 = 2.0;
const _: () = assert!(Basis::MAX_DIMENSIONS <= 2048, "the rounding argument counts on it");

/// A query, coded for all blocks with one basis.
pub struct RotatedQuery {
    pub basis: Digest,
    pub integers: PlaneQuery,
    pub scale: Scale,
    /// The fewest planes after which its bounds are of use.
    least_planes: usize,
    /// It is made on first use, since most blocks have no outlier.
    pub for_outliers: OnceLock<whole::CodedQuery>,
}

/// Turns close integers into scores, and back.
#[derive(Clone, Copy)]
pub struct Scale {
    base: f64,
    margin: f64,
    unit: f64,
}

/// A query's coordinates, and what both its codings are made from.
struct Coordinates<'a> {
    grid: &'a Grid,
    /// Each coded coordinate times its step.
    stepped: Vec<f64>,
    /// For each cut, `|Zₜ| × tail unit` and `|Zₕ| × loss unit`.
    terms: Vec<[f64; 2]>,
    /// Each coded coordinate.
    values: Vec<f64>,
    /// That of its scores.
    deviation: f64,
}

/// The units of a query's two codings.
struct Scales {
    rough: f64,
    /// For each cut, the weight of its rough integers.
    weights: Vec<i32>,
    /// How often the rough unit is halved for the close one.
    shift: u32,
}

impl RotatedQuery {
    pub fn new(isa: Isa, query: &[f32], basis: &Basis) -> Self {
        let rotated = basis.rotation.rotate_query(isa, query);
        isa.vectorize(
            #[inline(always)]
            || {
                let query = Coordinates::new(&basis.grid, &rotated);
                let Scales { rough: rough_unit, weights, shift } = query.scales(isa);
                let scale = Scale::new(&basis.grid, &rotated, rough_unit, shift);
                let close = query.integers(scale.unit, vec![Integers::WHOLE_WEIGHT; weights.len()]);
                let rough = query.integers(rough_unit, weights);
                let deviation = (query.deviation / scale.unit) as f32;
                let forecast = Forecast::new(
                    deviation,
                    &usual_radii(&basis.grid, &rough, shift),
                    &usual_radii(&basis.grid, &close, 0),
                );
                let ceilings = isa.rough_limits().span.map_or(Vec::new(), |_| ceilings(&basis.grid, &rough));
                let integers = PlaneQuery::new(isa, [&rough, &close], shift, &ceilings, forecast);
                let least_planes = query.least_planes();
                Self { basis: basis.digest(), integers, scale, least_planes, for_outliers: OnceLock::new() }
            },
        )
    }

    /// Whether so much of its length lies beyond these planes that they rule out too few rows.
    pub fn needs_more_than(&self, planes: usize) -> bool {
        self.least_planes > planes
    }
}

impl Scale {
    #[inline(always)]
    fn new(grid: &Grid, query: &Rotated, rough_unit: f64, shift: u32) -> Self {
        let base = query.along * grid.limits.centre;
        let rest = query.rest.max(dot(&query.values, &query.values).sqrt());
        let margin = rest * grid.limits.distorted + query.whole * grid.limits.slack;
        let unit = rough_unit / f64::from(1 << shift);
        Self { base, margin: margin + ROUNDING * (base.abs() + margin) + unit + rough_unit / 1024.0, unit }
    }

    /// Every bound of a row that scores at least `threshold` reaches this integer.
    #[inline]
    pub fn threshold(self, threshold: f32) -> i32 {
        // The conversion saturates, and rounds towards 0.
        (((f64::from(threshold.next_down()) - self.base - self.margin) / self.unit) as i32).saturating_sub(1)
    }

    #[inline]
    pub fn scores(self, [lower, upper]: [i32; 2]) -> [f32; 2] {
        let score = |bound: i32, margin: f64| (self.base + margin + self.unit * f64::from(bound)) as f32;
        [score(lower, -self.margin), score(upper, self.margin)]
    }
}

impl<'a> Coordinates<'a> {
    #[inline(always)]
    fn new(grid: &'a Grid, query: &Rotated) -> Self {
        let along = query.along * grid.limits.weight;
        // The first coordinate is in no tail, and meets no loss.
        let mut all = [&[0.0, along / MAGNIFICATION], &query.values[..]].concat();
        let (cuts, uncoded) = all.as_chunks::<CUT_DIMENSIONS>();
        let mut terms = vec![[0.0; 2]; cuts.len()];
        let (mut head, mut tail) = (0.0, uncoded.iter().map(|value| value * value).sum::<f64>());
        for (first, last) in (0..cuts.len()).zip((0..cuts.len()).rev()) {
            head += dot(&cuts[first], &cuts[first]);
            terms[first][1] = head.sqrt() * grid.units[first].loss;
            terms[last][0] = tail.sqrt() * grid.units[last].tail;
            tail += dot(&cuts[last], &cuts[last]);
        }
        all[0] = along;
        let stepped = all.iter().zip(&grid.steps).map(|(value, step)| value * step).collect();
        Self { grid, stepped, terms, deviation: grid.deviation_of_scores(&all), values: all }
    }

    /// The finest units that the kernel can take. Half of a factor's limit is left for `|fₕ| × kept unit`, which is at most
    /// `√512 × 256` in any unit.
    #[inline(always)]
    fn scales(&self, isa: Isa) -> Scales {
        let limits = isa.rough_limits();
        let term = largest(self.terms.as_flattened());
        let finest = |values: &[f64], limit: i32, factors: i32| {
            (largest(values) / f64::from(limit)).max(2.0 * term / f64::from(factors)).max(LEAST_UNIT)
        };
        let rough = finest(&self.stepped, limits.value, PlaneQuery::MAX_ROUGH_FACTOR);
        let (rough, weights) = match limits.span {
            None => (rough, vec![Integers::WHOLE_WEIGHT; self.terms.len()]),
            Some(span) => self.narrow_scales(rough, limits.value.into(), span.into()),
        };
        let total = total_size(&self.stepped);
        let room = f64::from(PlaneQuery::MAX_TOTAL) - self.stepped.len() as f64;
        let close = finest(&self.stepped[1..], PlaneQuery::MAX_CLOSE_VALUE, PlaneQuery::MAX_CLOSE_FACTOR);
        let shift = ((rough / close.max(total / room)) as u32).max(1).ilog2().min(MAX_SHIFT);
        Scales { rough, weights, shift }
    }

    /// A unit of at least `least`, and weights. With those no integer exceeds the `limit`, and nearly all rows keep within
    /// the `span`, in each cut and in all together. Only the first matters to a bound.
    #[inline(always)]
    fn narrow_scales(&self, least: f64, limit: f64, span: f64) -> (f64, Vec<i32>) {
        let (mut units, mut ceilings) = (vec![0.0; self.terms.len()], 0.0);
        for (cut, unit) in units.iter_mut().enumerate() {
            let [stepped, values, deviations] = [&self.stepped, &self.values, &self.grid.deviations]
                .map(|all| &all.as_chunks::<CUT_DIMENSIONS>().0[cut]);
            let mut spreads = [0.0; CUT_DIMENSIONS];
            for i in 0..CUT_DIMENSIONS {
                spreads[i] = values[i] * deviations[i];
            }
            let ceiling = (total_size(stepped) * f64::from(CODE_BIAS))
                .min(dot(values, values).sqrt() * self.grid.limits.length);
            let lowest = ceiling.min(SPANNED_DEVIATIONS * dot(&spreads, &spreads).sqrt());
            *unit = ((ceiling + lowest) / span).max(largest(stepped) / limit);
            ceilings += ceiling;
        }
        let whole = f64::from(Integers::WHOLE_WEIGHT);
        let lowest = ceilings.min(SPANNED_DEVIATIONS * self.deviation);
        let unit = least.max((ceilings + lowest) / span).max(largest(&units) * whole / (whole - 2.0));
        (unit, units.iter().map(|it| (it / unit * whole) as i32 + 1).collect())
    }

    #[inline(always)]
    fn integers(&self, unit: f64, weights: Vec<i32>) -> Integers {
        let per_unit = 1.0 / unit;
        let mut values = vec![0; self.stepped.len()];
        let mut factors = Vec::with_capacity(self.terms.len());
        let mut squared_loss = 0.0;
        let cuts = self
            .stepped
            .as_chunks::<CUT_DIMENSIONS>()
            .0
            .iter()
            .zip(values.as_chunks_mut::<CUT_DIMENSIONS>().0);
        for (cut, (stepped, values)) in cuts.enumerate() {
            let ([tail, loss], units) = (self.terms[cut], self.grid.units[cut]);
            // It and its products with the integers are exact.
            let weight = f64::from(weights[cut]) / f64::from(Integers::WHOLE_WEIGHT);
            let per_weight = per_unit / weight;
            let mut lost = [0.0; CUT_DIMENSIONS];
            for i in 0..CUT_DIMENSIONS {
                let rounded = stepped[i] * per_weight + ROUNDER;
                values[i] = rounded.to_bits() as i32;
                lost[i] = stepped[i] * per_unit - weight * (rounded - ROUNDER);
            }
            squared_loss += dot(&lost, &lost);
            let loss = loss * per_unit + squared_loss.sqrt() * units.kept;
            factors.push(Factors { tail: (tail * per_unit).ceil() as i32, loss: loss.ceil() as i32 });
        }
        Integers { values, factors, weights }
    }

    fn least_planes(&self) -> usize {
        let planes = self.terms.len() / 2;
        let radius = |cut: usize| self.terms[cut][0] * self.grid.units[cut].usual_measures()[0];
        (1..planes)
            .find(|count| radius(2 * count - 1) <= MAX_USEFUL_RADIUS * self.deviation)
            .unwrap_or(planes)
    }
}

/// For each cut, what an ordinary row's measures add to its bound, times `2^shift`.
fn usual_radii(grid: &Grid, integers: &Integers, shift: u32) -> Vec<f32> {
    let radius = |(factors, units): (&Factors, &Units)| {
        let [tail, loss] = units.usual_measures();
        ((f64::from(factors.tail) * tail + f64::from(factors.loss) * loss) * f64::from(1 << shift)) as f32
    };
    integers.factors.iter().zip(&grid.units).map(radius).collect()
}

/// For each cut, what no row's product with its integers exceeds.
#[inline(always)]
fn ceilings(grid: &Grid, integers: &Integers) -> Vec<i32> {
    let mut ceilings = Vec::with_capacity(integers.factors.len());
    for (values, steps) in
        integers.values.as_chunks::<CUT_DIMENSIONS>().0.iter().zip(grid.steps.as_chunks::<CUT_DIMENSIONS>().0)
    {
        let mut ratios = [0.0; CUT_DIMENSIONS];
        for i in 0..CUT_DIMENSIONS {
            ratios[i] = f64::from(values[i]) / steps[i];
        }
        ceilings.push((dot(&ratios, &ratios).sqrt() * grid.limits.length + 1.0) as i32);
    }
    ceilings
}

#[cfg(test)]
mod tests;
