//! The JSON of the question whether some documents may be handed over.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tideline_model::objections::Cause;
use tideline_model::{AttributeKind, DocId, Filter, Result, Schema, Snapshot};
use utoipa::ToSchema;

use crate::json::object;
use crate::{Attribute, FilterBody, SearchRequest};

/// Documents that are about to be handed over, and what the user has decided.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct ObjectionsRequest {
    #[schema(value_type = Vec<String>, max_items = 10_000)]
    pub ids: Vec<DocId>,
    pub scope: Option<Attribute>,
    /// The documents leave as these snapshots show them. It defaults to the newest.
    #[schema(value_type = Vec<u64>, max_items = 10_000)]
    pub snapshots: BTreeSet<Snapshot>,
    /// Keyword attributes that make a family, besides those that are named like one.
    pub families: Vec<String>,
    /// Attributes through which no mark reaches a family, whatever their names.
    pub not_families: Vec<String>,
    /// Filters for what is to be kept back. A `related` keeps whole families back. None of them waives anything.
    #[schema(max_items = 1000)]
    pub withheld: Vec<FilterBody>,
    /// A receipt's filter. What its negations exclude is added to `withheld`.
    pub negations_of: Option<FilterBody>,
    /// The filter of a ranked search whose receipts leave too.
    pub ranked_within: Option<FilterBody>,
    /// Also object to documents that have been replaced or removed since.
    pub unchanged: bool,
    pub waived: WaiversBody,
}
object!(ObjectionsRequest);

impl ObjectionsRequest {
    pub const MAX_IDS: usize = 10_000;
    /// The limit on each list of filters, attributes or waivers.
    pub const MAX_CHOICES: usize = 1000;
}

/// The objections that the user has overruled.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct WaiversBody {
    /// Every mark, and all that may hide one. What is `withheld` stays so.
    pub privilege: bool,
    #[schema(max_items = 1000)]
    pub marks: Vec<MarkWaiverBody>,
    /// A marked relative lets its family go if one of these filters names its id or one of its marks.
    #[schema(max_items = 1000)]
    pub alone: Vec<FilterBody>,
    /// Removed and purged documents that let their families go. `*` names all.
    #[schema(value_type = Vec<String>)]
    pub released: BTreeSet<DocId>,
    /// The holders of `untraced_purge` that were in none of these families. `*` names all.
    #[schema(value_type = Vec<String>)]
    pub unrelated: BTreeSet<DocId>,
    /// Documents that may go although they are `withheld` themselves.
    #[schema(value_type = Vec<String>)]
    pub unwithheld: BTreeSet<DocId>,
    /// All writes after the last snapshot, except purges.
    pub later_writes: bool,
    /// The relatives that the key's filter may hide.
    pub hidden_relatives: bool,
}
object!(WaiversBody);

/// It waives the marks that fit all that it names.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct MarkWaiverBody {
    pub attribute: Option<String>,
    pub values: Option<Vec<Attribute>>,
    #[schema(value_type = Option<Vec<String>>)]
    pub holders: Option<BTreeSet<DocId>>,
    /// Waive only `maybe_marked`.
    pub only_unknown: bool,
}
object!(MarkWaiverBody);

/// The documents may leave if there is no objection.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ObjectionsResponse {
    pub objections: Vec<ObjectionBody>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ObjectionBody {
    /// `unseen`, `marked`, `maybe_marked`, `withheld`, `changed`, `withheld_relative`, `marked_relative`, `unseen_relative`,
    /// `removed_relative`, `purged_relative`, `untraced_purge`, `filtered_key`, `no_families` or `telling_receipts`.
    #[schema(value_type = String)]
    pub cause: Cause,
    /// It has arisen since the snapshots.
    pub is_later: bool,
    /// The mark, or the family of a relative that is withheld or purged.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub value: Option<ValueBody>,
    /// The place in `withheld` of the filter that keeps the documents back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub withheld_by: Option<usize>,
    /// That filter, if it comes from `negations_of`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub negated: Option<FilterBody>,
    /// The documents that may not leave.
    #[schema(value_type = Vec<String>)]
    pub ids: Vec<DocId>,
    /// The documents that are the reason.
    #[schema(value_type = Vec<String>)]
    pub holders: Vec<DocId>,
}

/// One value of an attribute. Each keyword of a list stands alone.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ValueBody {
    pub attribute: String,
    #[schema(value_type = String)]
    pub kind: AttributeKind,
    pub value: Attribute,
}

impl FilterBody {
    /// The filter as a search of this collection would run it.
    pub fn validated(self, schema: &Schema) -> Result<Filter> {
        let (search, _) = SearchRequest { filter: Some(self), ..SearchRequest::default() }.into_parts()?;
        schema.validate_filter(search.filter.expect("it was given"))
    }
}
