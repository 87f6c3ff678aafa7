//! Codes that are multiplied whole: those of small segments, of vectors that no basis helps with, and of a basis's outliers.
//!
//! With `width` the dimensions rounded up to 64, a block's `v` rows are three parts:
//!
//! | part     | bytes          | content                                                |
//! |----------|----------------|--------------------------------------------------------|
//! | axis     | 4 × dimensions | `f32`: a unit vector that the rows lean along, or zero |
//! | codes    | v × width      | a row after another; a byte is the code plus 128       |
//! | measures | v × 20         | five `f32` for each row: see [`Measures`]              |

mod along;
mod bound;
mod sweep;

use std::mem::take;

use bytemuck::{Pod, Zeroable};
use tideline_kernels::{Isa, prefetch_whole};
use tideline_model::Result;

pub use along::CodesAlong;
pub use bound::CodedQuery;
pub use sweep::{Request, UpperBounds};

use crate::Probe;
use crate::layout::{Parts, is_sane, width, write_part};
use crate::split::mean_direction;

/// Scattered rows are fetched this many ahead.
const PREFETCHED_ROWS: usize = 2;

/// A block's axis is the mean direction of this many of its first rows.
const AXIS_SAMPLE_ROWS: usize = 256;

/// A row `x` is `along * axis + step * code + lost`. The last three fields are rounded up.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Measures {
    pub along: f32,
    pub step: f32,
    /// The length of `lost`.
    pub lost: f32,
    /// The length of `step * code`.
    pub kept: f32,
    /// What rounding can add to a score, for a query of length 1.
    pub slack: f32,
}

#[derive(Clone, Copy)]
pub struct Rows<'a> {
    axis: &'a [f32],
    codes: &'a [u8],
    measures: &'a [Measures],
}

/// A copy of the rows of several blocks that have one axis.
pub struct Joined {
    codes: Vec<u8>,
    measures: Vec<Measures>,
}

impl Joined {
    pub fn new(blocks: &[Rows]) -> Self {
        Self {
            codes: Vec::from_iter(blocks.iter().map(|it| it.codes)).concat(),
            measures: Vec::from_iter(blocks.iter().map(|it| it.measures)).concat(),
        }
    }

    pub fn rows<'a>(&'a self, axis: &'a [f32]) -> Option<Rows<'a>> {
        (!self.measures.is_empty()).then_some(Rows { axis, codes: &self.codes, measures: &self.measures })
    }

    pub fn heap_bytes(&self) -> usize {
        self.codes.len() + size_of_val(&self.measures[..])
    }
}

impl<'a> Rows<'a> {
    pub fn read(parts: &mut Parts<'a>, dimensions: usize, count: usize) -> Result<Self> {
        let axis = parts.take(dimensions)?;
        let codes = parts.take(count * width(dimensions))?;
        Ok(Self { axis, codes, measures: parts.take(count)? })
    }

    pub fn are_well_formed(&self) -> bool {
        let are_sane = |&Measures { along, step, lost, kept, slack }| {
            [along.abs(), step, lost, kept, slack].into_iter().all(is_sane)
        };
        self.axis.iter().all(|x| x.abs() <= 1.0) && self.measures.iter().all(are_sane)
    }

    pub fn code_query(&self, isa: Isa, query: &[f32]) -> CodedQuery {
        CodedQuery::new(isa, query, self.axis)
    }

    pub fn bound_each(&self, coded: &CodedQuery, probes: &[Probe], mut visit: impl FnMut(usize, [f32; 2])) {
        let stride = width(self.axis.len());
        for (number, probe) in probes.iter().enumerate() {
            if let Some(later) = probes.get(number + PREFETCHED_ROWS) {
                prefetch_whole(&self.codes[later.row * stride..][..stride]);
                prefetch_whole(&self.measures[later.row]);
            }
            visit(probe.place, self.close_bounds(coded, probe.row));
        }
    }

    #[inline]
    pub fn close_bounds(&self, coded: &CodedQuery, row: usize) -> [f32; 2] {
        let width = width(self.axis.len());
        coded.close_bounds(&self.measures[row], &self.codes[row * width..][..width])
    }
}

pub struct Encoder {
    isa: Isa,
    dimensions: usize,
    /// The block's first rows, held back until its axis is chosen.
    sample: Vec<Vec<f32>>,
    axis: Option<Vec<f32>>,
    codes: Vec<u8>,
    measures: Vec<Measures>,
}

impl Encoder {
    pub fn new(isa: Isa, dimensions: usize) -> Self {
        Self { isa, dimensions, sample: Vec::new(), axis: None, codes: Vec::new(), measures: Vec::new() }
    }

    /// Like [`Self::push`], in a block all of whose rows are pushed with this `axis`.
    pub fn push_along(&mut self, axis: &[f32], vector: &[f32]) {
        self.axis.get_or_insert_with(|| axis.to_vec());
        self.push(vector);
    }

    pub fn push(&mut self, vector: &[f32]) {
        let Some(axis) = &self.axis else {
            self.sample.push(vector.to_vec());
            if self.sample.len() == AXIS_SAMPLE_ROWS {
                self.choose_axis();
            }
            return;
        };
        let start = self.codes.len();
        self.codes.resize(start + width(self.dimensions), 0);
        self.measures.push(bound::encode_row(self.isa, vector, axis, &mut self.codes[start..]));
    }

    /// The block must have at least one row.
    pub fn end_block(&mut self, out: &mut Vec<u8>) {
        if self.axis.is_none() {
            self.choose_axis();
        }
        write_part(&self.axis.take().expect("it was chosen"), out);
        write_part(&self.codes, out);
        write_part(&take(&mut self.measures), out);
        self.codes.clear();
    }

    fn choose_axis(&mut self) {
        self.axis = Some(mean_direction(self.isa, self.dimensions, &self.sample));
        take(&mut self.sample).iter().for_each(|vector| self.push(vector));
    }
}
