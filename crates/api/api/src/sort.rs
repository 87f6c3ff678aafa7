//! The JSON of `sort` and `facets`.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize};
use tideline_model::{Bucket, Error, Facet, Period, Result, Sort};
use utoipa::ToSchema;

use crate::Attribute;
use crate::json::object;

/// The order of a search that has neither `text` nor `vector`. Give either `by` or `sample`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct SortBody {
    /// The attribute to sort by: a keyword, an integer, a date or a boolean. Documents without a
    /// value come last, and ties are broken by id.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub by: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub descending: Option<bool>,
    /// The seed of a repeatable random order. Documents are sorted by the SHA-256 of the seed, a
    /// zero byte and their id.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sample: Option<String>,
}
object!(SortBody);

/// How to count the matching documents by the values of an attribute.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", rename_all = "snake_case")]
pub enum FacetBody {
    /// Count this many of the most frequent values, from 1 to 10,000.
    Top(u32),
    /// For a date: count each `year`, `month` or `day`, in UTC, that has a document.
    #[schema(value_type = String)]
    Per(Period),
}
object!(FacetBody);

/// How many matching documents have this value, or lie in this period.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BucketBody {
    pub value: Attribute,
    pub count: u64,
}

impl SortBody {
    pub(crate) fn into_sort(self) -> Result<Sort> {
        match self {
            Self { by: Some(attribute), descending, sample: None } => {
                Ok(Sort::By { attribute, descending: descending.unwrap_or(false) })
            }
            Self { by: None, descending: None, sample: Some(seed) } => Ok(Sort::Sample(seed)),
            _ => {
                Err(Error::invalid("sort: give `by`, with `descending` if you like, or else `sample` alone"))
            }
        }
    }
}

impl From<Sort> for SortBody {
    fn from(sort: Sort) -> Self {
        match sort {
            Sort::By { attribute, descending } => {
                Self { by: Some(attribute), descending: descending.then_some(true), sample: None }
            }
            Sort::Sample(seed) => Self { sample: Some(seed), ..Self::default() },
        }
    }
}

impl From<FacetBody> for Facet {
    fn from(facet: FacetBody) -> Self {
        match facet {
            FacetBody::Top(top) => Facet::Top(top),
            FacetBody::Per(period) => Facet::Per(period),
        }
    }
}

impl From<Facet> for FacetBody {
    fn from(facet: Facet) -> Self {
        match facet {
            Facet::Top(top) => FacetBody::Top(top),
            Facet::Per(period) => FacetBody::Per(period),
        }
    }
}

impl From<Bucket> for BucketBody {
    fn from(Bucket { value, count }: Bucket) -> Self {
        Self { value: value.into(), count }
    }
}

impl From<BucketBody> for Bucket {
    fn from(BucketBody { value, count }: BucketBody) -> Self {
        Self { value: value.into(), count }
    }
}

/// Converts each bucket of each facet, between its JSON form and the model's.
pub(crate) fn converted_buckets<A, B: From<A>>(facets: BTreeMap<String, Vec<A>>) -> BTreeMap<String, Vec<B>> {
    facets.into_iter().map(|(name, buckets)| (name, buckets.into_iter().map(B::from).collect())).collect()
}

/// Deserializes a `sort` field so that `null`, which says that the document has no value, differs
/// from a missing field.
pub(crate) fn present<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Option<Attribute>>, D::Error> {
    Option::deserialize(input).map(Some)
}
