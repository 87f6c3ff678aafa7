//! The vectors that are about to be written to one file, from which a sample is drawn to choose the
//! file's basis, and the record of which ones a basis was fitted on.

use std::sync::Arc;

use tideline_model::{Digest, Result, Snapshot};
use tideline_vectors::Basis;

use super::rows::FITTED_ON;
use super::{Segment, Source};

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
    sources: Vec<Source>,
}

impl<'a> Vectors<'a> {
    /// Takes those of the `upserts` that have a vector.
    pub fn new(inputs: &'a [Arc<Segment>], upserts: impl Iterator<Item = Source>) -> Result<Self> {
        let row_maps = inputs.iter().map(|input| input.row_map()).collect::<Result<Vec<_>>>()?;
        let has_vector = |&Source { input, ordinal }: &Source| {
            inputs[input].rows.dimensions.is_some() && !row_maps[input].rows_of(ordinal).is_empty()
        };
        Ok(Self { inputs, sources: upserts.filter(has_vector).collect() })
    }

    pub fn len(&self) -> usize {
        self.sources.len()
    }

    /// Reads up to `count` of the vectors, evenly spaced.
    pub fn sample(&self, count: usize) -> Result<Vec<Vec<f32>>> {
        self.spaced(count).map(|Source { input, ordinal }| self.inputs[input].floats_of(ordinal)).collect()
    }

    /// The versions that [`Self::sample`] reads, as [`FittedBasis::fitted_on`] has them.
    pub fn sampled_versions(&self, count: usize) -> Result<Arc<[u64]>> {
        let hash = |Source { input, ordinal }| {
            let upserts = self.inputs[input].upserts()?;
            Ok(version_hash(upserts.id(ordinal), upserts.number(ordinal)))
        };
        self.spaced(count).map(hash).collect()
    }

    fn spaced(&self, count: usize) -> impl Iterator<Item = Source> {
        let count = count.min(self.len());
        (0..count).map(move |number| self.sources[number * self.len() / count])
    }
}
