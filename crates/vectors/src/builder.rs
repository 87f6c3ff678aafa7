use std::collections::BTreeMap;
use std::mem::take;

use tideline_kernels::{CODE_BIAS, Isa};
use tideline_model::Digest;

use crate::bound::encode_row;
use crate::layout::{self, BLOCK_ROWS, Measures};
use crate::split::inverse_or_zero;

/// A block's axis is the mean direction of this many of its first rows.
const AXIS_SAMPLE_ROWS: usize = 256;

/// Codes a segment's vectors in row order, in memory that does not grow with their number.
///
/// Each call appends to `out`, which the caller may drain between calls. The bytes are the same
/// on every processor.
pub struct Builder {
    isa: Isa,
    dimensions: usize,
    /// The block's first rows, held back until its axis is chosen.
    sample: Vec<Option<Vec<f32>>>,
    axis: Option<Vec<f32>>,
    measures: Vec<Measures>,
    presence: Vec<u64>,
    firsts: Vec<u16>,
    /// The block's first row with each vector. A collision would give a document another's score,
    /// so the hash is a cryptographic one.
    seen: BTreeMap<Digest, u16>,
}

impl Builder {
    pub fn new(dimensions: u32) -> Self {
        Self {
            isa: Isa::best(),
            dimensions: dimensions as usize,
            sample: Vec::new(),
            axis: None,
            measures: Vec::new(),
            presence: Vec::new(),
            firsts: Vec::new(),
            seen: BTreeMap::new(),
        }
    }

    /// Adds the next row, which may lack a vector.
    pub fn push(&mut self, vector: Option<&[f32]>, out: &mut Vec<u8>) {
        if self.axis.is_some() {
            self.encode(vector, out);
        } else {
            self.sample.push(vector.map(<[f32]>::to_vec));
        }
        if self.sample.len() == AXIS_SAMPLE_ROWS {
            self.start_block(out);
        }
        if self.measures.len() == BLOCK_ROWS as usize {
            self.end_block(out);
        }
    }

    pub fn finish(mut self, out: &mut Vec<u8>) {
        if !self.sample.is_empty() {
            self.start_block(out);
        }
        self.end_block(out);
    }

    fn start_block(&mut self, out: &mut Vec<u8>) {
        let axis = self.mean_direction();
        layout::write_part(bytemuck::cast_slice(&axis), out);
        self.axis = Some(axis);
        for vector in take(&mut self.sample) {
            self.encode(vector.as_deref(), out);
        }
    }

    /// Rows count equally whatever their length, so that one huge vector cannot take the axis.
    fn mean_direction(&self) -> Vec<f32> {
        let mut sum = vec![0.0f64; self.dimensions];
        for vector in self.sample.iter().flatten() {
            let scale = inverse_or_zero(self.isa.exact_dot(vector, vector).sqrt());
            sum.iter_mut().zip(vector).for_each(|(sum, &x)| *sum += f64::from(x) * scale);
        }
        let scale = inverse_or_zero(sum.iter().map(|x| x * x).sum::<f64>().sqrt());
        sum.iter().map(|x| (x * scale) as f32).collect()
    }

    fn encode(&mut self, vector: Option<&[f32]>, out: &mut Vec<u8>) {
        let axis = self.axis.as_ref().expect("a block starts with its axis");
        let (row, start) = (self.measures.len(), out.len());
        let end = start + layout::width(self.dimensions);
        self.presence.resize(row / 64 + 1, 0);
        let digest = Digest::of(bytemuck::cast_slice(vector.unwrap_or_default()));
        self.firsts.push(*self.seen.entry(digest).or_insert(row as u16));
        if let Some(vector) = vector {
            out.resize(end, 0);
            self.measures.push(encode_row(self.isa, vector, axis, &mut out[start..]));
            self.presence[row / 64] |= 1 << (row % 64);
        } else {
            out.resize(end, CODE_BIAS);
            self.measures.push(Measures::default());
        }
    }

    fn end_block(&mut self, out: &mut Vec<u8>) {
        layout::write_part(bytemuck::cast_slice(&take(&mut self.measures)), out);
        layout::write_part(bytemuck::cast_slice(&take(&mut self.presence)), out);
        layout::write_part(bytemuck::cast_slice(&take(&mut self.firsts)), out);
        self.seen.clear();
        self.axis = None;
    }
}
