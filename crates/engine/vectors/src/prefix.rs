//! Turns the prefix codes of releases up to 0.6 into planar codes, in memory, so that no sweep needs to know them.
//!
//! Their head has only a [`Rotation`]. A block's rows are padded to `s` stripes of 16, and are two parts: for each stripe
//! its [`Measures`], and then for each plane `s` [`StripePlane`]s. Those give a [`RotatedRow`] whose `distorted` also covers what
//! the old code lost. The bounds are therefore about twice as wide as fresh ones, until the file is rewritten.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use tideline_kernels::{CODE_BIAS, Isa, LINE_BYTES, PLANE_DIMENSIONS};
use tideline_model::{Error, Result};

use crate::basis::{Grid, RotatedRow, Rotation};
use crate::block::Rows;
use crate::layout::{Parts, is_sane, width, write_part};
use crate::{BLOCK_ROWS, Basis, Block, Codes, Head, Planes, planar};

const STRIPE_ROWS: usize = 16;
/// The grid is fitted on about so many rows, evenly spaced.
const SAMPLE_ROWS: usize = 512;

/// For each row of a stripe: `along`, `distorted`, a length that is no longer used, and `slack`.
type Measures = [[f32; STRIPE_ROWS]; 4];

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct StripePlane {
    /// The low 16 bits are the upper half of an `f32`, the row's step in this plane.
    steps: [u32; STRIPE_ROWS],
    codes: [[u8; PLANE_DIMENSIONS]; STRIPE_ROWS],
}

struct OldBlock<'a> {
    count: usize,
    measures: &'a [Measures],
    planes: &'a [StripePlane],
    documents: Option<&'a [u16]>,
    /// The parts after the rows, which have not changed.
    rest: &'a [u8],
}

impl Codes {
    /// `bytes` has [prefix codes](Head::has_prefix_codes) with their head, and starts at a multiple of 8 in memory.
    /// `vector_of` is asked for the few documents that are outliers.
    pub fn from_prefix_codes(
        bytes: &[u8],
        dimensions: u32,
        documents: u32,
        mut vector_of: impl FnMut(u32) -> Result<Vec<f32>>,
    ) -> Result<Self> {
        let (head, blocks) = bytes.split_at(Head::length(bytes).min(bytes.len()));
        let rotation = Rotation::read(head.get(LINE_BYTES..).unwrap_or_default(), dimensions as usize)?;
        let old = OldBlock::read_all(blocks, width(dimensions as usize) / PLANE_DIMENSIONS, documents)?;
        let basis = Arc::new(basis_for(rotation, &old)?);
        let mut encoder = planar::Encoder::new(Isa::best(), basis.clone());
        let mut blocks = Vec::new();
        for (first, block) in (0..).step_by(BLOCK_ROWS as usize).zip(&old) {
            write_part(&[block.count as u32], &mut blocks);
            for row in 0..block.count {
                let document = first + block.documents.map_or(row as u32, |it| it[row].into());
                encoder.push_rotated(&block.row(row)?, || {
                    let vector = (document < documents).then(|| vector_of(document)).transpose()?;
                    vector.filter(|it| it.len() == dimensions as usize).ok_or_else(malformed)
                })?;
            }
            if block.count > 0 {
                encoder.end_block(&mut blocks);
            }
            blocks.extend_from_slice(block.rest);
        }
        let head = Head { is_version_1: false, basis: Some(basis) };
        Self::new(head, blocks.into(), Planes::all(encoder.finish()), dimensions, documents)
    }
}

fn basis_for(rotation: Rotation, blocks: &[OldBlock]) -> Result<Basis> {
    let spacing = blocks.iter().map(|block| block.count).sum::<usize>() / SAMPLE_ROWS + 1;
    let sample = blocks.iter().flat_map(|block| (0..block.count).step_by(spacing).map(|row| block.row(row)));
    let grid = Grid::fit(Isa::best(), width(rotation.dimensions()), &sample.collect::<Result<Vec<_>>>()?);
    let mut basis = Basis::of(rotation, grid);
    basis.is_converted = true;
    Ok(basis)
}

impl<'a> OldBlock<'a> {
    fn read_all(bytes: &'a [u8], planes: usize, documents: u32) -> Result<Vec<Self>> {
        let mut parts = Parts(bytes);
        let mut blocks = Vec::new();
        for first in (0..documents).step_by(BLOCK_ROWS as usize) {
            let documents = (documents - first).min(BLOCK_ROWS) as usize;
            let count = parts.take_count(documents)?;
            let stripes = count.div_ceil(STRIPE_ROWS);
            let (measures, planes, rest) = (parts.take(stripes)?, parts.take(stripes * planes)?, parts.0);
            let Block { documents, .. } = Block::read(&mut parts, Rows::None, count, documents)?;
            blocks.push(Self {
                count,
                measures,
                planes,
                documents,
                rest: &rest[..rest.len() - parts.0.len()],
            });
        }
        parts.finish().map(|()| blocks)
    }

    fn row(&self, row: usize) -> Result<RotatedRow> {
        let (stripe, lane) = (row / STRIPE_ROWS, row % STRIPE_ROWS);
        let [along, distorted, _, slack] = self.measures[stripe].each_ref().map(|measure| measure[lane]);
        let mut is_well_formed = [along.abs(), distorted, slack].into_iter().all(is_sane);
        let planes = self.planes[stripe..].iter().step_by(self.measures.len());
        let mut values = Vec::with_capacity(planes.len() * PLANE_DIMENSIONS);
        for plane in planes {
            let step = f32::from_bits(plane.steps[lane] << 16);
            is_well_formed &= is_sane(step);
            values.extend(
                plane.codes[lane].iter().map(|code| f64::from(step) * f64::from((code ^ CODE_BIAS) as i8)),
            );
        }
        let [along, distorted, slack] = [along, distorted, slack].map(f64::from);
        is_well_formed.then_some(RotatedRow { along, values, distorted, slack }).ok_or_else(malformed)
    }
}

fn malformed() -> Error {
    Error::corrupt("codes: malformed prefix codes")
}
