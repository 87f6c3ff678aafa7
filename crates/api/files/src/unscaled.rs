//! Lets a stored vector come back bit for bit when its file is imported under `cosine`.
//!
//! A node scales every vector that it gets, and that formula is fixed. With few dimensions, it changes the last bits of
//! about one in a hundred vectors that were scaled before. So a record that has such a vector also gets the field
//! `unscaled`, with vectors that scale to exactly its own. An import under `cosine` sends those in their place.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use serde_json::{Value, from_value};
use tideline_api::Vector;
use tideline_model::Document;
use tideline_model::score::to_unit_length;

const FIELD: &str = "unscaled";
/// The lengths that are tried are this far apart. It is no simple share of an f32's step, so that each rounds otherwise.
const LENGTH_STEP: f64 = 0.618_033_988_7 * f32::EPSILON as f64;
/// The search for one vector ends after so many components, which take about a second. Most need a few hundred.
const MOST_COMPONENTS_TRIED: usize = 1 << 28;
/// After so many searches in vain, the collection is taken for one under `dot`.
const MOST_FAILURES: u32 = 4;

/// Finds the field's value for the documents of one collection, whose metric is not known.
#[derive(Default)]
pub struct Unscaler {
    failures: u32,
}

impl Unscaler {
    /// One vector for each of the document's, or none if scaling leaves them all as they are.
    pub fn unscaled(&mut self, document: &Document) -> Vec<Vec<f32>> {
        let all = Vec::from_iter(document.vectors().map(|vector| self.source_or_same(vector)));
        if document.vectors().eq(&all) { Vec::new() } else { all }
    }

    /// Whether an import under `cosine` would change some vector all the same.
    pub fn has_failed(&self) -> bool {
        self.failures > 0
    }

    fn source_or_same(&mut self, vector: &[f32]) -> Vec<f32> {
        if self.failures < MOST_FAILURES {
            match source_of(vector) {
                Some(source) => return source,
                None => self.failures += 1,
            }
        }
        vector.to_vec()
    }
}

/// Tries ever longer multiples of the vector, beginning with itself, until one scales to it.
fn source_of(scaled: &[f32]) -> Option<Vec<f32>> {
    let length = scaled.iter().map(|&x| f64::from(x).powi(2)).sum::<f64>().sqrt();
    if (length - 1.0).abs() > f64::from(f32::EPSILON) {
        return None;
    }
    let factors = (0..MOST_COMPONENTS_TRIED / scaled.len()).map(|step| 1.0 + step as f64 * LENGTH_STEP);
    let mut multiples = factors.map(|it| Vec::from_iter(scaled.iter().map(|&x| (f64::from(x) * it) as f32)));
    multiples.find(|multiple| scales_to(multiple, scaled))
}

fn scales_to(source: &[f32], scaled: &[f32]) -> bool {
    to_unit_length(source).is_some_and(|it| it == scaled)
}

/// Takes the field out of a record. No attribute is a list of lists.
pub(crate) fn take(record: &mut BTreeMap<String, Value>) -> Result<Vec<Vec<f32>>> {
    let is_given = record.get(FIELD).and_then(|it| it.get(0)).is_some_and(Value::is_array);
    let given = is_given.then(|| record.remove(FIELD)).flatten();
    let vectors = given.map(from_value::<Vec<Vector>>).transpose().context(FIELD)?;
    Ok(vectors.into_iter().flatten().map(Vec::from).collect())
}

/// Replaces each of the document's vectors by its source, unless somebody has edited it in the file.
pub(crate) fn put_in(document: &mut Document, sources: Vec<Vec<f32>>) {
    let vectors = document.vector.iter_mut().chain(document.passages.iter_mut().map(|it| &mut it.vector));
    for (vector, source) in vectors.zip(sources).filter(|(vector, source)| scales_to(source, vector)) {
        *vector = source;
    }
}
