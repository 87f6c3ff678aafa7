//! Codes of rotated vectors, which a sweep reads a plane of 64 dimensions at a time.
//!
//! A block's rows are padded with zero vectors to whole stripes of 16. `s` stripes are two parts:
//!
//! | part     | bytes              | content                                                        |
//! |----------|--------------------|----------------------------------------------------------------|
//! | measures | s × 256            | for each stripe, four times 16 `f32`: see [`bound::Measure`]   |
//! | planes   | planes × s × 1,088 | a [`StripePlane`] for each stripe; the first plane comes first |

mod bound;

use std::mem::take;
use std::sync::Arc;

use bytemuck::Zeroable;
use tideline_kernels::{Isa, PlaneRows, STRIPE_ROWS, Scales, StripeMeasures, StripePlane};
use tideline_model::Result;

pub use bound::CodedQuery;

use crate::Basis;
use crate::layout::{Parts, is_sane, write_part};

/// Rows that are rotated together, so that the basis is read once for them all.
const BATCH_ROWS: usize = 96;

#[derive(Clone, Copy)]
pub struct Rows<'a> {
    basis: &'a Basis,
    pub planes: PlaneRows<'a>,
}

impl<'a> Rows<'a> {
    pub fn read(parts: &mut Parts<'a>, basis: &'a Basis, count: usize) -> Result<Self> {
        let stripes = count.div_ceil(STRIPE_ROWS);
        let measures = parts.take(stripes)?;
        Ok(Self { basis, planes: PlaneRows { measures, planes: parts.take(stripes * basis.planes())? } })
    }

    pub fn are_well_formed(&self) -> bool {
        let are_measures_sane = |[along, lengths @ ..]: &StripeMeasures| {
            along.iter().map(|along| along.abs()).chain(lengths.as_flattened().iter().copied()).all(is_sane)
        };
        let are_scales_sane = |it: &Scales| is_sane(it.step() * f32::from(i8::MAX)) && is_sane(it.tail());
        self.planes.measures.iter().all(are_measures_sane)
            && self.planes.planes.iter().all(|plane| plane.scales.iter().all(are_scales_sane))
    }

    pub fn code_query(&self, isa: Isa, query: &[f32]) -> CodedQuery {
        CodedQuery::new(isa, query, self.basis)
    }

    pub fn suits(&self, coded: &CodedQuery) -> bool {
        coded.basis == self.basis.digest()
    }

    #[inline]
    pub fn close_bounds(&self, coded: &CodedQuery, row: usize) -> [f32; 2] {
        let stripe = row / STRIPE_ROWS;
        coded.close_bounds(&self.planes.measures[stripe], self.planes_of(stripe), row % STRIPE_ROWS)
    }

    #[inline]
    fn planes_of(&self, stripe: usize) -> impl Iterator<Item = &'a StripePlane> {
        self.planes.planes[stripe..].iter().step_by(self.planes.measures.len())
    }
}

pub struct Encoder {
    isa: Isa,
    basis: Arc<Basis>,
    rows: usize,
    /// Vectors that are not coded yet, and the row that each was given.
    batch: Vec<Vec<f32>>,
    batch_rows: Vec<usize>,
    measures: Vec<StripeMeasures>,
    /// For each plane, its stripes.
    planes: Vec<Vec<StripePlane>>,
}

impl Encoder {
    pub fn new(isa: Isa, basis: Arc<Basis>) -> Self {
        let planes = vec![Vec::new(); basis.planes()];
        Self { isa, basis, rows: 0, batch: Vec::new(), batch_rows: Vec::new(), measures: Vec::new(), planes }
    }

    pub fn push(&mut self, vector: &[f32]) {
        let row = self.add_row();
        self.batch.push(vector.to_vec());
        self.batch_rows.push(row);
        if self.batch.len() == BATCH_ROWS {
            self.encode_batch();
        }
    }

    pub fn can_copy_from(&self, source: &Rows) -> bool {
        source.basis.digest() == self.basis.digest()
    }

    /// A row's code depends only on its vector and the basis.
    pub fn copy(&mut self, source: &Rows, source_row: usize) {
        let row = self.add_row();
        let stripe = row / STRIPE_ROWS;
        let lane = row % STRIPE_ROWS;
        let source_stripe = source_row / STRIPE_ROWS;
        let source_lane = source_row % STRIPE_ROWS;
        for (measure, old) in self.measures[stripe].iter_mut().zip(&source.planes.measures[source_stripe]) {
            measure[lane] = old[source_lane];
        }
        for (stripes, old) in self.planes.iter_mut().zip(source.planes_of(source_stripe)) {
            stripes[stripe].scales[lane] = old.scales[source_lane];
            stripes[stripe].codes[lane] = old.codes[source_lane];
        }
    }

    pub fn end_block(&mut self, out: &mut Vec<u8>) {
        self.encode_batch();
        write_part(&take(&mut self.measures), out);
        for stripes in &mut self.planes {
            write_part(stripes, out);
            stripes.clear();
        }
        self.rows = 0;
    }

    fn add_row(&mut self) -> usize {
        if self.rows.is_multiple_of(STRIPE_ROWS) {
            self.measures.push(StripeMeasures::zeroed());
            self.planes.iter_mut().for_each(|stripes| stripes.push(StripePlane::zeroed()));
        }
        self.rows += 1;
        self.rows - 1
    }

    fn encode_batch(&mut self) {
        if self.batch.is_empty() {
            return;
        }
        let distortion = self.basis.distortion();
        let rotated = self.basis.rotate(self.isa, &take(&mut self.batch));
        for (vector, row) in rotated.iter().zip(self.batch_rows.drain(..)) {
            let stripe = row / STRIPE_ROWS;
            let planes = self.planes.iter_mut().map(|stripes| &mut stripes[stripe]);
            bound::encode_row(
                self.isa,
                vector,
                distortion,
                row % STRIPE_ROWS,
                &mut self.measures[stripe],
                planes,
            );
        }
    }
}
