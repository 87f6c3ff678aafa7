//! The steps in which rotated rows are coded, the units of their measures, and the limits that a row must keep to.
//!
//! A row's first two *coordinates* stand for its part along the axis, less the `centre` and divided by the `weight`. That part
//! can dwarf the rest, so it gets two bytes: the first coordinate is a whole number of steps, and the second is what is left,
//! times [`MAGNIFICATION`]. The others are the rotated values. A code has no room for the last two of those, so they always
//! count as tail. A fit leaves little in them.
//!
//! No choice that a fit makes here matters to a bound: a row that doesn't keep to the grid is an outlier, and is coded
//! in another way. The bytes are `f64`: the [`Limits`], each dimension's step, each one's deviation, and each cut's [`Units`].

use bytemuck::{Pod, Zeroable, bytes_of, cast_slice};
use tideline_kernels::{CODE_BIAS, CUT_DIMENSIONS, Isa, LINE_BYTES, Measures, PLANE_DIMENSIONS};
use tideline_model::{Error, Result};

use super::{Basis, RotatedRow};
use crate::split::{MAX_CODE, ROUNDER, dot, inverse_or_zero};

pub const AXIS_COORDINATES: usize = 2;
/// It gives the second coordinate about the same ratio of a row's loss to a query's value as the others have.
pub const MAGNIFICATION: f64 = 16.0;
/// Every step, unit and limit is within these, so that nothing computed from them overflows or divides by zero.
const LEAST: f64 = 1e-60;
const MOST: f64 = 1e30;
const MIN_WEIGHT: f64 = 1e-6;
/// With this unit, the longest code of the most dimensions measures less than the usual loss.
const MAX_KEPT_UNIT: f64 = 256.0;
const MAX_MEASURE: f64 = u8::MAX as f64;
/// What an ordinary row's loss measures. A row that loses eight times as much, since some codes were clipped, still fits.
const USUAL_LOSS: f64 = 32.0;
/// The limits leave room above this share of the sample. The rest may be anything, and take no part in the fit.
const ORDINARY_SHARE: f64 = 0.995;
/// The steps that are tried, in deviations of their dimension. The first suits normal values best.
const FINEST_STEP: f64 = 0.03;
const STEP_RATIO: f64 = 1.08;
const STEPS_TRIED: i32 = 24;
/// Planes are pinned until the tails of a row and a query add no more than so many deviations of a score to its bound.
const PINNED_RADIUS: f64 = 1.0;
/// An outlier's [cost](Grid::cost). One in a hundred makes a basis for text embeddings a fifth dearer.
const OUTLIER_COST: f64 = 4.0;
/// A code that loses more of its row than this is too coarse to be of use.
const MAX_USEFUL_LOSS: f64 = 0.125;
const MAX_CUTS: usize = Basis::MAX_DIMENSIONS / CUT_DIMENSIONS;

pub struct Grid {
    pub limits: Limits,
    pub steps: Vec<f64>,
    /// The root mean square of each coordinate, for forecasts.
    pub deviations: Vec<f64>,
    pub units: Vec<Units>,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Limits {
    pub centre: f64,
    /// It makes the first coordinate about as large in rows as in queries, which keeps Cauchy-Schwarz tight.
    pub weight: f64,
    /// The most that a row may have of the length of its steps times its codes, and of [`RotatedRow`]'s two margins.
    pub length: f64,
    pub distorted: f64,
    pub slack: f64,
}

/// What a measure of 1 stands for, at one cut.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Units {
    pub tail: f64,
    /// The one measure of loss covers two lengths: of what the codes so far have lost, and of those codes themselves.
    pub loss: f64,
    pub kept: f64,
    /// The length of an ordinary row's tail, for forecasts.
    pub usual_tail: f64,
}

/// A row's lengths at one cut.
#[derive(Clone, Copy, Default)]
struct Lengths {
    tail: f64,
    loss: f64,
    kept: f64,
    coded: f64,
}

impl Units {
    /// The tail and the loss that an ordinary row measures.
    pub fn usual_measures(&self) -> [f64; 2] {
        [(self.usual_tail / self.tail).min(MAX_MEASURE), USUAL_LOSS]
    }

    /// The tails have room to spare for rows of another kind, which have more in the weak dimensions.
    fn fit(rows: &[Lengths], longest: f64) -> Self {
        let tails = Sorted::of(rows.iter().map(|it| it.tail));
        let losses = Sorted::of(rows.iter().map(|it| it.loss));
        let kept = Sorted::of(rows.iter().map(|it| it.kept));
        let unit = |lengths: &Sorted, usual: f64| {
            (lengths.at(usual) / USUAL_LOSS).max(lengths.limit() / MAX_MEASURE)
        };
        Self {
            tail: in_range(longest.min(2.0 * tails.limit()) / MAX_MEASURE),
            loss: in_range(unit(&losses, 0.5)),
            kept: unit(&kept, 0.75).clamp(1.0 / USUAL_LOSS, MAX_KEPT_UNIT),
            usual_tail: in_range(tails.at(0.5)),
        }
    }
}

impl Grid {
    pub fn fit(isa: Isa, width: usize, sample: &[RotatedRow]) -> Self {
        let size = |row: &RotatedRow| row.along * row.along + dot(&row.values, &row.values);
        let largest = Sorted::of(sample.iter().map(size)).limit();
        let rows = Vec::from_iter(sample.iter().filter(|row| size(row) <= largest));
        let limits = Limits::fit(&rows);
        let first = Sorted::of(rows.iter().map(|row| limits.along(row).abs())).limit() / MAX_CODE;
        let steps = vec![in_range(first), in_range(MAGNIFICATION * first / (2.0 * MAX_CODE))];
        let mut grid = Self { limits, steps, deviations: Vec::new(), units: Vec::new() };
        let mut squares = vec![0.0; width];
        for row in &rows {
            squares.iter_mut().zip(grid.coordinates(row)).for_each(|(sum, value)| *sum += value * value);
        }
        grid.deviations =
            squares.iter().map(|sum| in_range((sum / rows.len().max(1) as f64).sqrt())).collect();
        let lengths = grid.choose_steps(isa, &rows);
        let at_cut =
            |cut: usize| Units::fit(&Vec::from_iter(lengths.iter().map(|it| it[cut])), limits.length);
        grid.units = (0..width / CUT_DIMENSIONS).map(at_cut).collect();
        grid
    }

    /// Takes the steps with which the worst of the ordinary rows lose least, since the longest rows are often the
    /// winners. Returns each row's lengths with those.
    fn choose_steps(&mut self, isa: Isa, rows: &[&RotatedRow]) -> Vec<[Lengths; MAX_CUTS]> {
        let mut codes = vec![0; self.deviations.len()];
        let last_cut = codes.len() / CUT_DIMENSIONS - 1;
        let mut lengths_with = |trial: i32| {
            self.steps.truncate(AXIS_COORDINATES);
            let step = |deviation| in_range(deviation * FINEST_STEP * STEP_RATIO.powi(trial));
            self.steps.extend(self.deviations[AXIS_COORDINATES..].iter().copied().map(step));
            Vec::from_iter(rows.iter().map(|row| self.take_codes(isa, row, &mut codes)))
        };
        let losses = (0..STEPS_TRIED).map(|trial| {
            let losses = Sorted::of(lengths_with(trial).iter().map(|it| it[last_cut].loss));
            (losses.at(ORDINARY_SHARE), trial)
        });
        let (_, best) = losses.min_by(|a, b| a.0.total_cmp(&b.0)).expect("some steps are tried");
        lengths_with(best)
    }

    pub fn read(bytes: &[u8], width: usize) -> Result<Self> {
        let length =
            size_of::<Limits>() + 2 * width * size_of::<f64>() + width / CUT_DIMENSIONS * size_of::<Units>();
        if bytes.len() != length.next_multiple_of(LINE_BYTES) {
            return Err(Error::corrupt("codes: the grid is of other dimensions"));
        }
        let values = Vec::from_iter(bytes[..length].as_chunks().0.iter().copied().map(f64::from_le_bytes));
        let (limits, rest) = values.split_at(size_of::<Limits>() / size_of::<f64>());
        let (steps, deviations) = (rest[..width].to_vec(), rest[width..2 * width].to_vec());
        let grid = Self {
            limits: cast_slice(limits)[0],
            steps,
            deviations,
            units: cast_slice(&rest[2 * width..]).to_vec(),
        };
        let is_well_formed = grid.limits.centre.abs() <= MOST
            && values[1..].iter().all(|value| (LEAST..=MOST).contains(value))
            && (MIN_WEIGHT..=1.0).contains(&grid.limits.weight)
            && grid.units.iter().all(|units| units.kept <= MAX_KEPT_UNIT);
        is_well_formed.then_some(grid).ok_or_else(|| Error::corrupt("codes: malformed grid"))
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        [
            bytes_of(&self.limits),
            cast_slice(&self.steps),
            cast_slice(&self.deviations),
            cast_slice(&self.units),
        ]
        .concat()
    }

    /// Writes a row's biased codes, and its measures, which are rounded up. Returns false for an outlier.
    pub fn encode(&self, isa: Isa, row: &RotatedRow, codes: &mut [u8], measures: &mut [Measures]) -> bool {
        let lengths = self.take_codes(isa, row, codes);
        let mut largest = 0.0f64;
        for (cut, (lengths, units)) in lengths.iter().zip(&self.units).enumerate() {
            let tail = (lengths.tail / units.tail).ceil();
            let loss = (lengths.loss / units.loss).max(lengths.kept / units.kept).ceil();
            measures[cut / 2].tails[cut % 2] = tail as u8;
            measures[cut / 2].losses[cut % 2] = loss as u8;
            largest = largest.max(tail).max(loss);
        }
        largest <= MAX_MEASURE
            && lengths[self.units.len() - 1].coded <= self.limits.length
            && row.distorted <= self.limits.distorted
            && row.slack <= self.limits.slack
    }

    fn take_codes(&self, isa: Isa, row: &RotatedRow, codes: &mut [u8]) -> [Lengths; MAX_CUTS] {
        let coordinates = self.coordinates(row);
        let (cuts, uncoded) = coordinates.as_chunks::<CUT_DIMENSIONS>();
        let mut all = [Lengths::default(); MAX_CUTS];
        isa.vectorize(
            #[inline(always)]
            || {
                let (mut loss, mut kept, mut coded) = (0.0, 0.0, 0.0);
                let parts = cuts.iter().zip(self.steps.as_chunks::<CUT_DIMENSIONS>().0);
                for (((values, steps), codes), lengths) in
                    parts.zip(codes.as_chunks_mut::<CUT_DIMENSIONS>().0).zip(&mut all)
                {
                    let [mut integers, mut products, mut lost] = [[0.0; CUT_DIMENSIONS]; 3];
                    for i in 0..CUT_DIMENSIONS {
                        let rounded = (values[i] / steps[i]).clamp(-MAX_CODE, MAX_CODE) + ROUNDER;
                        codes[i] = (rounded.to_bits() as u8).wrapping_add(CODE_BIAS);
                        integers[i] = rounded - ROUNDER;
                        products[i] = steps[i] * integers[i];
                        lost[i] = values[i] - products[i];
                    }
                    loss += dot(&lost, &lost);
                    kept += dot(&integers, &integers);
                    coded += dot(&products, &products);
                    *lengths =
                        Lengths { tail: 0.0, loss: loss.sqrt(), kept: kept.sqrt(), coded: coded.sqrt() };
                }
                let mut tail = uncoded.iter().map(|value| value * value).sum::<f64>();
                for (values, lengths) in cuts.iter().zip(&mut all).rev() {
                    lengths.tail = tail.sqrt();
                    tail += dot(values, values);
                }
            },
        );
        all
    }

    fn coordinates(&self, row: &RotatedRow) -> Vec<f64> {
        let along = self.limits.along(row);
        let first = self.steps[0] * (along / self.steps[0]).clamp(-MAX_CODE, MAX_CODE).round();
        [&[first, MAGNIFICATION * (along - first)], &row.values[..]].concat()
    }

    /// At least half of the planes are pinned, since each one more spares reads of f32 rows.
    pub fn planes_to_pin(&self) -> usize {
        let Limits { centre, weight, .. } = self.limits;
        let mut query = self.deviations.clone();
        query[0] = (centre * centre + (query[0] * weight).powi(2)).sqrt() * weight;
        let planes = self.steps.len() / PLANE_DIMENSIONS;
        let most = PINNED_RADIUS * self.deviation_of_scores(&query);
        (planes.div_ceil(2)..planes)
            .find(|count| self.units[2 * count - 1].usual_tail.powi(2) <= most)
            .unwrap_or(planes)
    }

    /// For a query with these coordinates.
    #[inline(always)]
    pub fn deviation_of_scores(&self, query: &[f64]) -> f64 {
        let products =
            Vec::from_iter(query.iter().zip(&self.deviations).map(|(value, deviation)| value * deviation));
        dot(&products, &products).sqrt()
    }

    /// See [`Basis::cost`]. A row that suits the grid adds up the shares of its squared length that are left after each plane.
    pub fn cost(&self, isa: Isa, dimensions: usize, rows: &[RotatedRow]) -> f32 {
        let even = (0..dimensions).map(|dimension| dimension / PLANE_DIMENSIONS).sum::<usize>() as f64
            / dimensions as f64;
        let mut codes = vec![0; self.steps.len()];
        let mut measures = vec![Measures::default(); self.units.len() / 2];
        let usual_loss = USUAL_LOSS * self.units[self.units.len() - 1].loss;
        let cost = |row: &RotatedRow| {
            let energy = dot(&row.values, &row.values);
            let energies = row.values.chunks(PLANE_DIMENSIONS).map(|plane| dot(plane, plane));
            let tails: f64 = (0..).zip(energies).map(|(before, energy)| f64::from(before) * energy).sum();
            match self.encode(isa, row, &mut codes, &mut measures) {
                false => OUTLIER_COST,
                true if usual_loss > MAX_USEFUL_LOSS * energy.sqrt() => 1.0,
                true => tails * inverse_or_zero(energy * even),
            }
        };
        (rows.iter().map(cost).sum::<f64>() / rows.len().max(1) as f64) as f32
    }
}

impl Limits {
    fn fit(rows: &[&RotatedRow]) -> Self {
        let centre = Sorted::of(rows.iter().map(|row| row.along)).at(0.5);
        let squares = |from: f64| rows.iter().map(|row| (row.along - from).powi(2)).sum::<f64>();
        let weight = if centre == 0.0 {
            1.0
        } else {
            (squares(centre) / squares(0.0)).sqrt().sqrt().clamp(MIN_WEIGHT, 1.0)
        };
        let limit = |of: &dyn Fn(&RotatedRow) -> f64| Sorted::of(rows.iter().map(|row| of(row))).limit();
        let length =
            limit(&|row| (((row.along - centre) / weight).powi(2) + dot(&row.values, &row.values)).sqrt());
        // The distortion differs a little between processors, and the slack is the noise of rounding.
        let (distorted, slack) = (1.25 * limit(&|row| row.distorted), 8.0 * limit(&|row| row.slack));
        Self {
            centre,
            weight,
            length: in_range(length),
            distorted: in_range(distorted),
            slack: in_range(slack),
        }
    }

    fn along(&self, row: &RotatedRow) -> f64 {
        (row.along - self.centre) / self.weight
    }
}

/// One value for each row of a sample, in ascending order.
struct Sorted(Vec<f64>);

impl Sorted {
    fn of(values: impl Iterator<Item = f64>) -> Self {
        let mut values = Vec::from_iter(values);
        values.sort_unstable_by(f64::total_cmp);
        Self(values)
    }

    fn at(&self, share: f64) -> f64 {
        self.0.get((share * self.0.len() as f64) as usize).copied().unwrap_or(0.0)
    }

    /// As far above the highest ordinary value as that is above the median, and a little more.
    fn limit(&self) -> f64 {
        1.02 * (2.0 * self.at(ORDINARY_SHARE) - self.at(0.5))
    }
}

fn in_range(value: f64) -> f64 {
    value.clamp(LEAST, MOST)
}
