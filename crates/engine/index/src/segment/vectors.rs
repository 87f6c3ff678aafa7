//! The vectors that are about to be written to one file, from which a sample is drawn to choose the
//! file's basis, and the record of which ones a basis was fitted on.

use std::sync::Arc;

use tideline_model::{Digest, Result, Snapshot};
use tideline_vectors::Basis;

use super::rows::FITTED_ON;
use super::{Segment, Source, span};

/// A basis, with the versions that it was fitted on. It has to go if one of them is purged.
#[derive(Clone)]
pub(crate) struct FittedBasis {
    pub basis: Arc<Basis>,
    /// The [`version_hash`] of each.
    pub fitted_on: Arc<[u64]>,
}

/// Stands for one version of a document, and says nothing of its content. It is stored, so it must
/// never change.
pub(crate) fn version_hash(id: &str, number: Snapshot) -> u64 {
    let digest = Digest::of_fields([id.as_bytes(), &number.0.to_le_bytes()]);
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

impl Segment {
    /// The versions that the segment's basis was fitted on. There are none if it has no basis, or if its sample
    /// is unknown.
    pub fn fitted_on(&self) -> Result<Arc<[u64]>> {
        Ok(self.sections.read(FITTED_ON)?.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
    }

    /// The segment's basis, if it is in memory and its sample is known.
    pub fn fitted_basis(&self) -> Result<Option<FittedBasis>> {
        let Some(basis) = self.basis().filter(|it| !it.is_converted()) else { return Ok(None) };
        Ok(Some(FittedBasis { basis, fitted_on: self.fitted_on()? }).filter(|it| !it.fitted_on.is_empty()))
    }

    /// Reads one document's f32 rows.
    pub(super) fn floats_of(&self, ordinal: u32) -> Result<Vec<f32>> {
        let mut floats = Vec::new();
        self.vector_reader()?.read_floats(ordinal, &mut floats).map(|()| floats)
    }
}

pub(crate) struct Vectors<'a> {
    inputs: &'a [Arc<Segment>],
    /// The documents that have vectors, and how many vectors there are up to the end of each.
    sources: Vec<Source>,
    ends: Vec<usize>,
}

impl<'a> Vectors<'a> {
    /// Takes the vectors of the `upserts`. Each passage has one.
    pub fn new(inputs: &'a [Arc<Segment>], upserts: impl Iterator<Item = Source>) -> Result<Self> {
        let row_maps = inputs.iter().map(|input| input.row_map()).collect::<Result<Vec<_>>>()?;
        let mut vectors = Self { inputs, sources: Vec::new(), ends: Vec::new() };
        for source in upserts.filter(|it| inputs[it.input].rows.dimensions.is_some()) {
            let rows = row_maps[source.input].rows_of(source.ordinal).len();
            if rows > 0 {
                vectors.ends.push(vectors.len() + rows);
                vectors.sources.push(source);
            }
        }
        Ok(vectors)
    }

    pub fn len(&self) -> usize {
        self.ends.last().copied().unwrap_or(0)
    }

    /// Reads up to `count` of the vectors, evenly spaced.
    pub fn sample(&self, count: usize) -> Result<Vec<Vec<f32>>> {
        let mut sample = Vec::new();
        for of_one in Vec::from_iter(self.spaced(count)).chunk_by(|a, b| a.0 == b.0) {
            let Source { input, ordinal } = of_one[0].0;
            let floats = self.inputs[input].floats_of(ordinal)?;
            let dimensions = self.inputs[input].rows.vector_bytes() / size_of::<f32>();
            sample.extend(of_one.iter().map(|(_, row)| floats[row * dimensions..][..dimensions].to_vec()));
        }
        Ok(sample)
    }

    /// The versions that [`Self::sample`] reads, as [`FittedBasis::fitted_on`] has them.
    pub fn sampled_versions(&self, count: usize) -> Result<Arc<[u64]>> {
        let hash = |(Source { input, ordinal }, _)| {
            let upserts = self.inputs[input].upserts()?;
            Ok(version_hash(upserts.id(ordinal), upserts.number(ordinal)))
        };
        self.spaced(count).map(hash).collect()
    }

    /// Each vector is given by its document, and its place among that document's.
    fn spaced(&self, count: usize) -> impl Iterator<Item = (Source, usize)> {
        let count = count.min(self.len());
        (0..count).map(move |number| number * self.len() / count).map(|vector| {
            let place = self.ends.partition_point(|&end| end <= vector);
            (self.sources[place], vector - span(&self.ends, place).start)
        })
    }
}
