//! The vectors that are about to be written to one file, from which a sample is drawn to choose the
//! file's basis.

use std::sync::Arc;

use tideline_model::Result;

use super::{Segment, Source};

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
        let count = count.min(self.len());
        let read = |number: usize| {
            let Source { input, ordinal } = self.sources[number * self.len() / count];
            let segment = &self.inputs[input];
            let mut vector = Vec::new();
            let read = segment.rows.vectors.read_floats(&segment.vectors, ordinal, &mut vector);
            read.map(|()| vector).map_err(|error| segment.with_location(error))
        };
        (0..count).map(read).collect()
    }
}
