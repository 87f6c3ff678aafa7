//! Notices where the content of a document that is not shown has found its way into a request or an answer.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tideline_api::Receipt;
use tideline_model::{DocId, Document, Facet, Filter, Subject, Value};

/// How far the components of two vectors of length 1 may be apart, if one was computed from the other.
const ROUNDING: f64 = 1e-5;

/// What the receipts might give away, and which documents have it.
pub(super) struct Contents {
    /// The direction of each vector in a request, with the place of its receipt.
    vectors: Vec<(usize, Vec<f64>)>,
    /// The attributes whose most frequent values some search lists.
    facets: BTreeSet<String>,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    /// By their indexes in `vectors`, those that a shown version has.
    shown_vectors: BTreeSet<usize>,
    /// Likewise those that any other version has.
    owners: BTreeMap<usize, DocId>,
    /// For each of the `facets`, the values that shown documents have.
    shown_values: BTreeMap<String, BTreeSet<Value>>,
}

impl Contents {
    pub fn of(receipts: &[Receipt]) -> Self {
        let (mut vectors, mut facets) = (Vec::new(), BTreeSet::new());
        for (place, receipt) in receipts.iter().enumerate() {
            let filter = match (receipt.search(), receipt.report().map(|it| it.1.subject)) {
                (Ok(search), _) => {
                    vectors.extend(search.query.vector().map(|vector| (place, direction([vector]))));
                    facets.extend(
                        search.facets.into_iter().filter(|it| matches!(it.1, Facet::Top(_))).map(|it| it.0),
                    );
                    search.filter
                }
                (_, Ok(Subject::Terms(terms))) => terms.filter,
                _ => None,
            };
            for clause in filter.iter().flat_map(Filter::clauses) {
                let Filter::Similar(similar) = clause else { continue };
                vectors.push((place, direction([&similar.vector[..]])));
            }
        }
        Self { vectors, facets, seen: Mutex::default() }
    }

    /// A search for documents like this one has its vector, or one of its passages', or their mean.
    pub fn note_vectors(&self, version: &Document, is_shown: bool) {
        if self.vectors.is_empty() {
            return;
        }
        let mean = (version.passages.len() > 1).then(|| direction(version.vectors()));
        for own in version.vectors().map(|vector| direction([vector])).chain(mean) {
            let is_own = |asked: &[f64]| own.iter().zip(asked).all(|(a, b)| (a - b).abs() < ROUNDING);
            for index in (0..self.vectors.len()).filter(|&index| is_own(&self.vectors[index].1)) {
                match is_shown {
                    true => _ = self.seen.lock().shown_vectors.insert(index),
                    false => _ = self.seen.lock().owners.insert(index, version.id.clone()),
                }
            }
        }
    }

    pub fn note_values(&self, shown: &Document) {
        for (name, value) in shown.attributes.iter().filter(|(name, _)| self.facets.contains(*name)) {
            let members = value.members();
            self.seen
                .lock()
                .shown_values
                .entry(name.clone())
                .or_default()
                .extend(members.iter().map(Value::as_returned));
        }
    }

    /// The documents that are not shown, and whose vector the receipt at this place has.
    pub fn owners_of_vectors(&self, place: usize) -> BTreeSet<DocId> {
        let Seen { shown_vectors, owners, .. } = &*self.seen.lock();
        let is_secret = |index: &usize| self.vectors[*index].0 == place && !shown_vectors.contains(index);
        owners.iter().filter(|(index, _)| is_secret(index)).map(|(_, id)| id.clone()).collect()
    }

    /// Whether a facet's value is one that no shown document has.
    pub fn is_secret_value(&self, name: &str, value: &Value) -> bool {
        self.facets.contains(name)
            && !self.seen.lock().shown_values.get(name).is_some_and(|it| it.contains(value))
    }
}

/// The sum of the vectors, scaled to length 1.
fn direction<'a>(vectors: impl IntoIterator<Item = &'a [f32]>) -> Vec<f64> {
    let mut sum = Vec::new();
    for vector in vectors {
        sum.resize(vector.len(), 0.0);
        sum.iter_mut().zip(vector).for_each(|(sum, &component)| *sum += f64::from(component));
    }
    let length = sum.iter().map(|it| it * it).sum::<f64>().sqrt();
    sum.into_iter().map(|it| it / length).collect()
}
