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

pub use bound::Probe;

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

    pub fn probe(&self, isa: Isa, query: &[f32]) -> Probe {
        Probe::new(isa, query, self.basis)
    }

    pub fn suits(&self, probe: &Probe) -> bool {
        probe.basis == self.basis.digest()
    }

    #[inline]
    pub fn close_bounds(&self, probe: &Probe, row: usize) -> [f32; 2] {
        let PlaneRows { measures, planes } = self.planes;
        let stripe = row / STRIPE_ROWS;
        let planes = planes[stripe..].iter().step_by(measures.len());
        probe.close_bounds(&measures[stripe], planes, row % STRIPE_ROWS)
    }
}

pub struct Encoder {
    isa: Isa,
    basis: Arc<Basis>,
    /// Not yet coded. All rows before them fill whole stripes.
    batch: Vec<Vec<f32>>,
    measures: Vec<StripeMeasures>,
    /// For each plane, its stripes.
    planes: Vec<Vec<StripePlane>>,
}

impl Encoder {
    pub fn new(isa: Isa, basis: Arc<Basis>) -> Self {
        let planes = vec![Vec::new(); basis.planes()];
        Self { isa, basis, batch: Vec::new(), measures: Vec::new(), planes }
    }

    pub fn push(&mut self, vector: &[f32]) {
        self.batch.push(vector.to_vec());
        if self.batch.len() == BATCH_ROWS {
            self.encode_batch();
        }
    }

    pub fn end_block(&mut self, out: &mut Vec<u8>) {
        self.encode_batch();
        write_part(&take(&mut self.measures), out);
        for stripes in &mut self.planes {
            write_part(stripes, out);
            stripes.clear();
        }
    }

    fn encode_batch(&mut self) {
        const _: () = assert!(BATCH_ROWS.is_multiple_of(STRIPE_ROWS));
        for rows in self.basis.rotate(self.isa, &take(&mut self.batch)).chunks(STRIPE_ROWS) {
            let mut measures = StripeMeasures::zeroed();
            let mut planes = vec![StripePlane::zeroed(); self.planes.len()];
            for (lane, row) in rows.iter().enumerate() {
                bound::encode_row(self.isa, row, self.basis.distortion(), lane, &mut measures, &mut planes);
            }
            self.measures.push(measures);
            self.planes.iter_mut().zip(planes).for_each(|(stripes, plane)| stripes.push(plane));
        }
    }
}
