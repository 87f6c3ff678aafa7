//! Clusters rows by their first planes, with a few rounds of Lloyd's k-means on a sample. Poor clusters cost only time.

use std::array;
use std::mem::replace;

use tideline_kernels::{CODE_BIAS, Isa, Line, Matrix, PLANE_DIMENSIONS, prefetch};

use crate::Basis;
use crate::planar::GUESSING_PLANES;
use crate::split::largest;

const DIMENSIONS: usize = GUESSING_PLANES * PLANE_DIMENSIONS;
const ROUNDS: usize = 3;
/// A round takes one row in so many, but no fewer for each cluster than the second number, and no more than the third.
const SAMPLED_ONE_IN: usize = 8;
const SAMPLED_PER_CLUSTER: [usize; 2] = [6, 64];
/// Rows that are multiplied together. They stay in the nearest cache.
const BATCH_ROWS: usize = 24;

type Point = [f32; DIMENSIONS];

pub struct Clustering<'a> {
    isa: Isa,
    planes: &'a [&'a [Line]],
    /// What a squared difference of codes counts in each dimension.
    weights: Point,
}

/// The sums of some points, and of their squares.
#[derive(Clone, Copy)]
struct Cluster {
    count: usize,
    sums: Point,
    squares: Point,
}

impl Cluster {
    const EMPTY: Self = Self { count: 0, sums: [0.0; DIMENSIONS], squares: [0.0; DIMENSIONS] };

    #[inline(always)]
    fn add(&mut self, point: &Point) {
        self.count += 1;
        for (dimension, value) in point.iter().enumerate() {
            self.sums[dimension] += value;
            self.squares[dimension] += value * value;
        }
    }

    fn mean(&self) -> Point {
        self.sums.map(|sum| sum / self.count as f32)
    }

    /// The codes of its mean, stretched to the length of its points. A loose cluster has a short mean, but its best
    /// points are no worse than a tight one's.
    fn centroid(&self, weights: &Point) -> [Line; GUESSING_PLANES] {
        let (mean, mut of_mean, mut of_points) = (self.mean(), f32::MIN_POSITIVE, 0.0);
        for (dimension, weight) in weights.iter().enumerate() {
            of_mean += weight * mean[dimension].powi(2);
            of_points += weight * self.squares[dimension] / self.count as f32;
        }
        let stretch = (of_points / of_mean).sqrt();
        let code = |dimension: usize| (stretch * mean[dimension] + f32::from(CODE_BIAS) + 0.5) as u8;
        array::from_fn(|plane| array::from_fn(|place| code(plane * PLANE_DIMENSIONS + place)))
    }
}

impl<'a> Clustering<'a> {
    pub fn new(basis: &Basis, planes: &'a [&'a [Line]]) -> Self {
        let steps = &basis.grid.steps[..planes.len() * PLANE_DIMENSIONS];
        let (largest, mut weights) = (largest(steps), [0.0; DIMENSIONS]);
        weights.iter_mut().zip(steps).for_each(|(weight, step)| *weight = (step / largest).powi(2) as f32);
        Self { isa: Isa::best(), planes, weights }
    }

    /// Sorts the `members`, each of which begins with its row, into at most so many `clusters`, 256 at most. Returns the
    /// centroid and the size of each, in that order. None is empty.
    pub fn split(&self, members: &mut [[u32; 2]], clusters: usize) -> Vec<([Line; GUESSING_PLANES], usize)> {
        let [least, most] = SAMPLED_PER_CLUSTER.map(|each| each * clusters);
        let sample = Vec::from_iter(spaced(members, (members.len() / SAMPLED_ONE_IN).clamp(least, most)));
        let mut centroids = Vec::from_iter(spaced(members, clusters).map(|[row, _]| self.point(row)));
        for _ in 0..ROUNDS {
            let clusters = self.assign(&sample, &centroids).1;
            centroids = clusters.iter().filter(|it| it.count > 0).map(Cluster::mean).collect();
        }
        let (nearest, clusters) = self.assign(members, &centroids);
        let mut places =
            Vec::from_iter(clusters.iter().scan(0, |end, it| Some(replace(end, *end + it.count))));
        let unsorted = members.to_vec();
        for (member, cluster) in unsorted.into_iter().zip(nearest) {
            let next = &mut places[usize::from(cluster)];
            members[replace(next, *next + 1)] = member;
        }
        clusters.iter().filter(|it| it.count > 0).map(|it| (it.centroid(&self.weights), it.count)).collect()
    }

    /// Each member's nearest centroid, and each centroid's members.
    fn assign(&self, members: &[[u32; 2]], centroids: &[Point]) -> (Vec<u8>, Vec<Cluster>) {
        let (entries, offsets) = self.matrix_of(centroids);
        let mut nearest = Vec::with_capacity(members.len());
        let mut clusters = vec![Cluster::EMPTY; centroids.len()];
        let (mut points, mut totals) = (Vec::with_capacity(BATCH_ROWS), Vec::new());
        self.isa.vectorize(
            #[inline(always)]
            || {
                for (number, batch) in members.chunks(BATCH_ROWS).enumerate() {
                    points.clear();
                    totals.clear();
                    for &[row, _] in batch {
                        points.push(self.point(row));
                        totals.extend_from_slice(&offsets);
                    }
                    for &[row, _] in members.iter().skip((number + 1) * BATCH_ROWS).take(BATCH_ROWS) {
                        self.planes.iter().for_each(|lines| prefetch(&lines[row as usize]));
                    }
                    Matrix::new(DIMENSIONS, &entries).add_products(
                        self.isa,
                        points.as_flattened(),
                        &mut totals,
                    );
                    for (point, totals) in points.iter().zip(totals.chunks(offsets.len())) {
                        let best = place_of_largest(totals);
                        clusters[usize::from(best)].add(point);
                        nearest.push(best);
                    }
                }
            },
        );
        (nearest, clusters)
    }

    /// The nearest centroid has the largest `point · centroid - |centroid|² / 2`. Returns the entries of a [`Matrix`] for
    /// the first term, and the second term of each of its columns. A column without a centroid is never the nearest.
    fn matrix_of(&self, centroids: &[Point]) -> (Vec<f32>, Vec<f32>) {
        let columns = centroids.len().next_multiple_of(PLANE_DIMENSIONS);
        let (mut entries, mut offsets) = (vec![0.0; DIMENSIONS * columns], vec![f32::MIN; columns]);
        for (column, centroid) in centroids.iter().enumerate() {
            let mut squares = 0.0;
            for (dimension, (value, weight)) in centroid.iter().zip(self.weights).enumerate() {
                entries[Matrix::place(DIMENSIONS, dimension, column)] = value * weight;
                squares += value * value * weight;
            }
            offsets[column] = -squares / 2.0;
        }
        (entries, offsets)
    }

    #[inline(always)]
    fn point(&self, row: u32) -> Point {
        let mut point = [0.0; DIMENSIONS];
        for (values, lines) in point.as_chunks_mut::<PLANE_DIMENSIONS>().0.iter_mut().zip(self.planes) {
            let line = &lines[row as usize];
            for place in 0..PLANE_DIMENSIONS {
                values[place] = (i32::from(line[place]) - i32::from(CODE_BIAS)) as f32;
            }
        }
        point
    }
}

/// Up to `count` of the members, evenly spaced.
fn spaced(members: &[[u32; 2]], count: usize) -> impl Iterator<Item = [u32; 2]> {
    let count = count.min(members.len());
    (0..count).map(move |number| members[number * members.len() / count])
}

/// Each value becomes an integer of the same order, whose lowest byte gives way to its place. That loop vectorizes.
#[inline(always)]
fn place_of_largest(values: &[f32]) -> u8 {
    let mut largest = i32::MIN;
    for (place, value) in (0..).zip(values) {
        let bits = value.to_bits() as i32;
        largest = largest.max((bits ^ (bits >> 31 & i32::MAX)) & !0xff | place);
    }
    largest as u8
}
