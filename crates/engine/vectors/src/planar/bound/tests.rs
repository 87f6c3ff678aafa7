//! Rows and queries for which each use of Cauchy-Schwarz is an equality, and errors planted to show that they are noticed.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng as Chance;
use tideline_kernels::{CODE_BIAS, Measures};

use super::*;
use crate::basis::RotatedRow;

const WIDTH: usize = 128;
const CUTS: usize = WIDTH / CUT_DIMENSIONS;

/// What is to be tight.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Term {
    Tail,
    RowLoss,
    QueryLoss,
    Ceiling,
}

/// An error, planted between the coding of the rows and that of the queries.
type Plant = fn(&mut Grid, &mut [Measures]);

/// Its steps differ, and the terms that are not to be tight are next to nothing.
fn grid(term: Term) -> Grid {
    let mut grid = Grid::fit(Isa::best(), WIDTH, &[]);
    grid.steps = (0..WIDTH).map(|place| 1.0 / (20 + place) as f64).collect();
    grid.steps[1] = 1e-9;
    let (loss, kept) = if term == Term::RowLoss { (1e-3, 16.0) } else { (1e-9, 4.0) };
    grid.units.fill(Units { tail: 0.06, loss, kept, usual_tail: 1.0 });
    (grid.limits.centre, grid.limits.weight, grid.limits.length) = (7.0, 0.25, 20.0);
    grid
}

/// The coordinates of a row, and those of a query that makes the `term` tight at this cut.
fn tight_pair(isa: Isa, chance: &mut Chance, grid: &mut Grid, term: Term, cut: usize) -> [Vec<f64>; 2] {
    let head = (cut + 1) * CUT_DIMENSIONS;
    let (mut row, mut query) = (vec![0.0; WIDTH + 2], vec![0.0; WIDTH + 2]);
    let places = match term {
        Term::Tail => head..WIDTH + 2,
        Term::Ceiling => (cut * CUT_DIMENSIONS).max(2)..head,
        Term::RowLoss | Term::QueryLoss => 2..head,
    };
    for place in places {
        let step = grid.steps[place.min(WIDTH - 1)];
        let most = if term == Term::QueryLoss { 100 >> (place / CUT_DIMENSIONS) } else { 100 };
        let code = f64::from(chance.random_range(-most..=most));
        let lost = if term == Term::RowLoss { step * chance.random_range(-0.49..0.49) } else { 0.0 };
        row[place] = step * code + lost;
        query[place] = match term {
            Term::Tail | Term::Ceiling => row[place],
            Term::RowLoss => lost,
            Term::QueryLoss => code / 100.0 * 0.49 / step,
        };
    }
    // These set each cut's rough unit, in which all the others round to 0. With narrow sums it is half of the one before.
    for place in (0..head).step_by(CUT_DIMENSIONS).filter(|_| term == Term::QueryLoss) {
        let largest = isa.rough_limits().value >> (place / CUT_DIMENSIONS);
        (row[place], query[place]) = (0.0, f64::from(largest) / grid.steps[place]);
    }
    grid.limits.length = 1.02 * row.iter().map(|it| it * it).sum::<f64>().sqrt();
    [row, query]
}

/// Whether the rough bounds, the close bounds and the ceiling hold for such a pair.
fn hold(isa: Isa, chance: &mut Chance, term: Term, cut: usize, plant: Plant) -> bool {
    let mut grid = grid(term);
    let [row, query] = tight_pair(isa, chance, &mut grid, term, cut);
    let product: f64 = row.iter().zip(&query).map(|(a, b)| a * b).sum();
    let along = grid.limits.centre + row[0] * grid.limits.weight;
    let row = RotatedRow { along, values: row[2..].to_vec(), distorted: 0.0, slack: 0.0 };
    let query = Rotated {
        along: query[0] / grid.limits.weight,
        whole: 0.0,
        rest: 0.0,
        skew: 0.0,
        values: query[2..].to_vec(),
    };
    let (mut codes, mut measures) = ([0; WIDTH], [Measures::default(); CUTS / 2]);
    assert!(grid.encode(isa, &row, &mut codes, &mut measures), "{term:?}");
    plant(&mut grid, &mut measures);
    let coordinates = Coordinates::new(&grid, &query);
    let Scales { rough, weights, shift } = coordinates.scales(isa);
    let whole = vec![Integers::WHOLE_WEIGHT; CUTS];
    [(rough, weights), (rough / f64::from(1 << shift), whole)].into_iter().all(|(unit, weights)| {
        let integers = coordinates.integers(unit, weights);
        let products =
            integers.values.iter().zip(codes).map(|(&k, c)| k * (i32::from(c) - i32::from(CODE_BIAS)));
        let sums =
            Vec::from_iter(Vec::from_iter(products).chunks(CUT_DIMENSIONS).map(|it| it.iter().sum::<i32>()));
        let weighted = (0..=cut).map(|it| f64::from(sums[it]) * f64::from(integers.weights[it]));
        let sum = weighted.sum::<f64>() / f64::from(Integers::WHOLE_WEIGHT);
        let (Factors { tail, loss }, Measures { tails, losses }) = (integers.factors[cut], measures[cut / 2]);
        let radius = tail * i32::from(tails[cut % 2]) + loss * i32::from(losses[cut % 2]);
        (product / unit - sum).abs() <= f64::from(radius + 1)
            && sums.iter().zip(ceilings(&grid, &integers)).all(|(&sum, ceiling)| sum <= ceiling)
    })
}

fn all_hold(isa: Isa, term: Term, plant: Plant) -> bool {
    let chance = &mut Chance::seed_from_u64(1);
    (0..200).all(|round| hold(isa, chance, term, round % CUTS, plant))
}

#[test]
fn tight_bounds_hold_and_each_planted_error_breaks_one() {
    let planted: [(Term, Plant); 7] = [
        (Term::Tail, |grid, _| grid.units.iter_mut().for_each(|it| it.tail *= 0.995)),
        (Term::Tail, |_, measures| measures[0].tails[1] = measures[0].tails[1].saturating_sub(1)),
        (Term::Tail, |_, measures| measures[1].tails[1] = 0),
        (Term::RowLoss, |grid, _| grid.units.iter_mut().for_each(|it| it.loss *= 0.9)),
        (Term::QueryLoss, |grid, _| grid.units.iter_mut().for_each(|it| it.kept *= 0.9)),
        (Term::QueryLoss, |_, measures| measures[1].losses[1] -= 4),
        (Term::Ceiling, |grid, _| grid.limits.length *= 0.97),
    ];
    for isa in Isa::available() {
        for (number, (term, plant)) in planted.into_iter().enumerate() {
            assert!(all_hold(isa, term, |_, _| ()), "{isa:?}, {term:?}");
            assert!(!all_hold(isa, term, plant), "{isa:?}: error {number} was not noticed");
        }
    }
}

#[test]
fn a_row_beyond_any_limit_is_an_outlier() {
    let fits = |change: fn(&mut Grid)| {
        let mut grid = grid(Term::RowLoss);
        (grid.limits.distorted, grid.limits.slack) = (1.0, 1.0);
        change(&mut grid);
        let row = RotatedRow { along: 7.0, values: vec![0.51; WIDTH], distorted: 1.0, slack: 1.0 };
        grid.encode(Isa::best(), &row, &mut [0; WIDTH], &mut [Measures::default(); CUTS / 2])
    };
    assert!(fits(|_| ()));
    assert!(!fits(|grid| grid.limits.distorted = 0.99) && !fits(|grid| grid.limits.slack = 0.99));
    assert!(!fits(|grid| grid.limits.length = 5.7) && !fits(|grid| grid.units[2].tail = 0.011));
    assert!(!fits(|grid| grid.units[1].loss = 1e-4) && !fits(|grid| grid.units[0].kept = 0.3));
}

/// The margins for rounding have so much to spare that no vector we could find needs them whole.
#[test]
fn the_scale_has_each_margin() {
    let mut grid = grid(Term::Tail);
    (grid.limits.distorted, grid.limits.slack) = (0.125, 0.001);
    for (rest, rotated) in [(3.0, 2.0), (2.0, 3.0)] {
        let values = Vec::from_iter((0..WIDTH).map(|place| rotated * f64::from(place == 5)));
        let scale = Scale::new(&grid, &Rotated { along: -2.0, whole: 5.0, rest, skew: 0.0, values }, 0.01, 2);
        let margin = 3.0 * 0.125 + 5.0 * 0.001;
        assert_eq!(
            [scale.base, scale.margin, scale.unit],
            [-14.0, margin + ROUNDING * (14.0 + margin) + 0.0025 + 0.01 / 1024.0, 0.0025]
        );
    }
}

#[test]
fn every_bound_that_rounds_to_a_threshold_reaches_its_integer() {
    for (base, unit) in [(0.0, 1.0), (1e6, 1e-3), (-1e6, 1e-3), (0.0, 1e-47)] {
        let scale = Scale { base, margin: 2.5 * unit, unit };
        for bound in -3000..3000 {
            assert!(bound >= scale.threshold(scale.scores([0, bound])[1]), "{base}, {unit}, {bound}");
        }
        assert_eq!(scale.threshold(f32::NEG_INFINITY), i32::MIN);
    }
}
