//! What the planar codes of many segments share: a [`Rotation`] that puts most of a vector's length in its first
//! dimensions, and the [`Grid`] on which rotated rows are coded. Its bytes are those of the two, in that order.

mod columns;
mod dual;
mod fit;
mod grid;
mod rotation;

use tideline_kernels::{Isa, PLANE_DIMENSIONS};
use tideline_model::{Digest, Result};

pub use grid::{AXIS_COORDINATES, Grid, MAGNIFICATION, Units};
pub use rotation::{Rotated, RotatedRow, Rotation};

use crate::layout::{width, write_part};

pub struct Basis {
    pub(crate) rotation: Rotation,
    pub(crate) grid: Grid,
    digest: Digest,
    pub(crate) is_converted: bool,
}

impl Basis {
    /// A code of a single plane would have no plane to stop after.
    pub const MIN_DIMENSIONS: usize = 2 * PLANE_DIMENSIONS;
    /// A rotation's cost grows with the square of the dimensions, and a fit's with their cube.
    pub const MAX_DIMENSIONS: usize = 32 * PLANE_DIMENSIONS;

    /// A chosen rotation, with a grid that suits the `sample`. `axis` has length 1 or 0, and `entry(dimension, column)`
    /// is at most 1 in size.
    pub fn new(axis: &[f32], entry: impl Fn(usize, usize) -> f32, sample: &[Vec<f32>]) -> Self {
        let rotation = Rotation::new(axis, entry);
        let grid = Grid::fit(Isa::best(), width(axis.len()), &rotation.rotate(Isa::best(), sample));
        Self::of(rotation, grid)
    }

    pub(crate) fn of(rotation: Rotation, grid: Grid) -> Self {
        let digest = Digest::of_fields([rotation.bytes(), &grid.to_bytes()]);
        Self { rotation, grid, digest, is_converted: false }
    }

    pub(crate) fn read(bytes: &[u8], dimensions: usize) -> Result<Self> {
        let (rotation, grid) = bytes.split_at(Rotation::byte_length(dimensions).min(bytes.len()));
        Ok(Self::of(Rotation::read(rotation, dimensions)?, Grid::read(grid, width(dimensions))?))
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = self.rotation.bytes().to_vec();
        write_part(&self.grid.to_bytes(), &mut bytes);
        bytes
    }

    /// The digest of its stored bytes, which identifies it.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn dimensions(&self) -> usize {
        self.rotation.dimensions()
    }

    pub fn planes(&self) -> usize {
        width(self.dimensions()) / PLANE_DIMENSIONS
    }

    /// So many planes rule out nearly all rows for queries that are like the rows. Only those need to be in memory.
    pub fn planes_to_pin(&self) -> usize {
        self.grid.planes_to_pin()
    }

    /// About how much of these vectors a sweep would multiply, as a share of what it does if no direction is
    /// stronger than another.
    pub fn cost(&self, isa: Isa, vectors: &[Vec<f32>]) -> f32 {
        self.grid.cost(isa, self.dimensions(), &self.rotation.rotate(isa, vectors))
    }

    /// Its cost for vectors like those that it was fitted on.
    pub fn fitted_cost(&self) -> f32 {
        self.rotation.fitted_cost()
    }

    /// Whether it is as a fit would leave it. One that was read from a forged file may not be.
    pub fn is_sound(&self) -> bool {
        self.rotation.is_sound()
    }

    /// Whether it was made for [prefix codes](crate::Codes::from_prefix_codes). Nothing records which rows its grid
    /// was fitted on, so it must not get into a file.
    pub fn is_converted(&self) -> bool {
        self.is_converted
    }
}
