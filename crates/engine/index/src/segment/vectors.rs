//! The vectors that are about to be written to one file, from which a sample is drawn to choose the
//! file's basis, and the record of which ones a basis was fitted on.

use std::sync::Arc;

use tideline_model::{Digest, Result, Snapshot};
use tideline_vectors::{Basis, Head};

use super::file::Section;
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
    /// The segment's basis, if it is in memory and its sample is known.
    pub fn fitted_basis(&self) -> Option<FittedBasis> {
        Some(FittedBasis { basis: self.basis()?, fitted_on: self.rows.fitted_on.clone()? })
    }

    /// Whether the file has a basis from version 0.3.0 or earlier, which may have been fitted on any
    /// vectors of the collection.
    pub fn has_basis_of_unknown_sample(&self) -> bool {
        let Some(file) = self.file.as_ref().filter(|_| self.rows.fitted_on.is_none()) else { return false };
        match self.resident.lock().readers.as_ref() {
            Some(readers) => readers.codes.as_ref().is_some_and(|codes| codes.basis().is_some()),
            None => Head::has_basis(&file.scattered(Section::Codes)),
        }
    }
}

pub(crate) struct Vectors<'a> {
    inputs: &'a [Arc<Segment>],
    sources: Vec<Source>,
}

impl<'a> Vectors<'a> {
    /// Takes those of the `upserts` that have a vector.
    pub fn new(inputs: &'a [Arc<Segment>], upserts: impl Iterator<Item = Source>) -> Self {
        let sources = upserts.filter(|it| inputs[it.input].rows.vectors.has_bytes(it.ordinal));
        Self { inputs, sources: sources.collect() }
    }

    pub fn len(&self) -> usize {
        self.sources.len()
    }

    /// Reads up to `count` of the vectors, evenly spaced.
    pub fn sample(&self, count: usize) -> Result<Vec<Vec<f32>>> {
        let read = |Source { input, ordinal }| {
            let segment = &self.inputs[input];
            let mut vector = Vec::new();
            let read = segment.rows.vectors.read_floats(&segment.vectors, ordinal, &mut vector);
            read.map(|()| vector).map_err(|error| segment.with_location(error))
        };
        self.spaced(count).map(read).collect()
    }

    /// The versions that [`Self::sample`] reads, as [`FittedBasis::fitted_on`] has them.
    pub fn sampled_versions(&self, count: usize) -> Arc<[u64]> {
        let hash = |Source { input, ordinal }| {
            let rows = &self.inputs[input].rows;
            version_hash(rows.id(ordinal), rows.number(ordinal))
        };
        self.spaced(count).map(hash).collect()
    }

    fn spaced(&self, count: usize) -> impl Iterator<Item = Source> {
        let count = count.min(self.len());
        (0..count).map(move |number| self.sources[number * self.len() / count])
    }
}
