//! The order of documents in a listing that is sorted by an attribute or drawn as a sample.

use std::cmp::Reverse;

use tideline_model::{DocId, Document, Sort, Value};

/// A document's position in a sorted listing. The derived order compares the value and then the id,
/// exactly as the listing does.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SortPosition {
    value: Ordered,
    pub id: DocId,
}

/// A sort value. One listing uses only one of the first two variants, and the derived order puts a
/// missing value after either.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Ordered {
    Ascending(Value),
    Descending(Reverse<Value>),
    Missing,
}

impl SortPosition {
    pub fn new(sort: &Sort, value: Option<Value>, id: DocId) -> Self {
        let value = match (value, sort) {
            (None, _) => Ordered::Missing,
            (Some(value), Sort::By { descending: true, .. }) => Ordered::Descending(Reverse(value)),
            (Some(value), _) => Ordered::Ascending(value),
        };
        Self { value, id }
    }

    pub fn of(sort: &Sort, document: &Document) -> Self {
        let value = match sort {
            Sort::By { attribute, .. } => document.attributes.get(attribute).cloned(),
            Sort::Sample(seed) => {
                let digest = Sort::sample_digest(seed, document.id.as_str());
                Some(Value::Keyword(digest.iter().map(|byte| format!("{byte:02x}")).collect()))
            }
        };
        Self::new(sort, value, document.id.clone())
    }

    /// The value that the API returns in the hit's `sort` field.
    pub fn returned(&self) -> Option<Value> {
        match &self.value {
            Ordered::Ascending(value) | Ordered::Descending(Reverse(value)) => Some(value.as_returned()),
            Ordered::Missing => None,
        }
    }
}
