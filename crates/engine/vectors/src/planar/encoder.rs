//! Codes rows into planes, which it holds for the whole segment.

use std::mem::take;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable, cast_slice};
use bytes::Bytes;
use tideline_kernels::{CODE_BIAS, GROUP_ROWS, Isa, Measures, PLANE_DIMENSIONS};

use super::{PlaneBytes, Rows};
use crate::basis::RotatedRow;
use crate::layout::write_part;
use crate::{Basis, whole};

/// Rows that are rotated together, so that the basis is read once for them all.
const BATCH_ROWS: usize = 96;
/// A merge reads the late planes of each input this many rows at a time, and keeps that for so many inputs.
const COPIED_ROWS: usize = 512;
const MAX_SOURCES: usize = 32;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line([u8; PLANE_DIMENSIONS]);

pub struct Encoder {
    isa: Isa,
    basis: Arc<Basis>,
    planes: Vec<(Vec<Line>, Vec<Measures>)>,
    /// Where the block begins in the planes.
    first: usize,
    /// Vectors that are not coded yet, and the place in the planes that each was given.
    batch: Vec<Vec<f32>>,
    batch_places: Vec<usize>,
    outliers: Vec<u16>,
    outlier_codes: whole::Encoder,
    sources: Vec<Source>,
}

/// Some rows of the late planes of a segment that rows are copied from.
struct Source {
    /// The segment's first plane, which tells it from others, and which keeps its address while it is held here.
    identity: Bytes,
    first: usize,
    late: Vec<PlaneBytes>,
}

struct Array<T>(Vec<T>);

impl<T: Pod> AsRef<[u8]> for Array<T> {
    fn as_ref(&self) -> &[u8] {
        cast_slice(&self.0)
    }
}

impl Encoder {
    pub fn new(isa: Isa, basis: Arc<Basis>) -> Self {
        let planes = vec![Default::default(); basis.planes()];
        let outlier_codes = whole::Encoder::new(isa, basis.dimensions());
        let (batch, batch_places, outliers, sources) = Default::default();
        Self { isa, basis, planes, first: 0, batch, batch_places, outliers, outlier_codes, sources }
    }

    pub fn push(&mut self, vector: &[f32]) {
        let place = self.add_row();
        self.batch.push(vector.to_vec());
        self.batch_places.push(place);
        if self.batch.len() == BATCH_ROWS {
            self.encode_batch();
        }
    }

    /// Like [`Self::push`], for a block all of whose rows are rotated already. Only an outlier's `vector` is asked for.
    pub fn push_rotated<E>(
        &mut self,
        row: &RotatedRow,
        vector: impl FnOnce() -> Result<Vec<f32>, E>,
    ) -> Result<(), E> {
        let place = self.add_row();
        if !self.encode(row, place) {
            self.add_outlier(&vector()?, place);
        }
        Ok(())
    }

    /// Like [`Self::push`], for a `vector` that is this `row` of a `source`. A row's code depends only on its vector and
    /// the basis, so it is copied if that can be done.
    pub fn push_again(&mut self, vector: &[f32], source: &Rows, row: usize) {
        let is_alike = source.basis.digest() == self.basis.digest() && source.outlier_place(row).is_none();
        let Some(known) = is_alike.then(|| self.read_late_planes(source, row)).flatten() else {
            return self.push(vector);
        };
        let pinned = source.planes.pinned.iter().map(|plane| (plane, source.first + row));
        let late = self.sources[known].late.iter().map(|plane| (plane, row % COPIED_ROWS));
        for ((codes, measures), (plane, place)) in self.planes.iter_mut().zip(pinned.chain(late)) {
            let old = plane.rows(place..place + 1);
            codes.push(Line(old.codes[0]));
            measures.push(old.measures[0]);
        }
    }

    /// Returns the place among the sources that has this row, unless a plane can't be read.
    fn read_late_planes(&mut self, source: &Rows, row: usize) -> Option<usize> {
        let identity = &source.planes.pinned[0].codes;
        let first = source.first + row - row % COPIED_ROWS;
        match self.sources.iter().position(|it| it.identity.as_ptr() == identity.as_ptr()) {
            Some(known) if self.sources[known].first == first => return Some(known),
            Some(known) => drop(self.sources.swap_remove(known)),
            None if self.sources.len() == MAX_SOURCES => return None,
            None => {}
        }
        let rows = first..source.place().end.min(first + COPIED_ROWS);
        let read = |plane| source.planes.late.as_ref()?.read(plane, rows.clone()).ok();
        let late = (source.planes.pinned.len()..self.planes.len()).map(read).collect::<Option<_>>()?;
        self.sources.push(Source { identity: identity.clone(), first, late });
        Some(self.sources.len() - 1)
    }

    pub fn end_block(&mut self, out: &mut Vec<u8>) {
        self.encode_batch();
        while !self.rows().is_multiple_of(GROUP_ROWS) {
            self.add_row();
        }
        self.first = self.rows();
        write_part(&[self.outliers.len() as u32], out);
        if !self.outliers.is_empty() {
            write_part(&take(&mut self.outliers), out);
            self.outlier_codes.end_block(out);
        }
    }

    pub fn finish(self) -> Vec<PlaneBytes> {
        let bytes = |(codes, measures)| PlaneBytes {
            codes: Bytes::from_owner(Array(codes)),
            measures: Bytes::from_owner(Array(measures)),
        };
        self.planes.into_iter().map(bytes).collect()
    }

    fn rows(&self) -> usize {
        self.planes[0].0.len()
    }

    fn add_row(&mut self) -> usize {
        for (codes, measures) in &mut self.planes {
            codes.push(Line([CODE_BIAS; PLANE_DIMENSIONS]));
            measures.push(Measures::default());
        }
        self.rows() - 1
    }

    fn encode_batch(&mut self) {
        if self.batch.is_empty() {
            return;
        }
        let (vectors, places) = (take(&mut self.batch), take(&mut self.batch_places));
        for ((row, vector), place) in
            self.basis.rotation.rotate(self.isa, &vectors).iter().zip(&vectors).zip(places)
        {
            if !self.encode(row, place) {
                self.add_outlier(vector, place);
            }
        }
    }

    /// Returns false for an outlier, and then leaves its place empty.
    fn encode(&mut self, row: &RotatedRow, place: usize) -> bool {
        const MAX_PLANES: usize = Basis::MAX_DIMENSIONS / PLANE_DIMENSIONS;
        let (mut lines, mut measures) =
            ([[0; PLANE_DIMENSIONS]; MAX_PLANES], [Measures::default(); MAX_PLANES]);
        let fits = self.basis.grid.encode(self.isa, row, lines.as_flattened_mut(), &mut measures);
        if fits {
            for ((plane, &line), &measures) in self.planes.iter_mut().zip(&lines).zip(&measures) {
                (plane.0[place], plane.1[place]) = (Line(line), measures);
            }
        }
        fits
    }

    fn add_outlier(&mut self, vector: &[f32], place: usize) {
        self.outliers.push((place - self.first) as u16);
        self.outlier_codes.push_along(self.basis.rotation.axis(), vector);
    }
}
