//! The JSON of the question which marks of privilege bear on some documents.

use serde::{Deserialize, Serialize};
use tideline_model::vocabulary::Verdict;
use tideline_model::{DocId, Snapshot};
use utoipa::ToSchema;

use crate::json::object;
use crate::{Attribute, FilterBody};

/// Documents that are about to be handed over, and what has been decided about their relatives.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct MarksRequest {
    #[schema(value_type = Vec<String>, max_items = 10_000)]
    pub ids: Vec<DocId>,
    pub scope: Option<Attribute>,
    /// Defaults to the newest. Whatever has been hidden from the caller since is left out.
    #[schema(value_type = Option<u64>)]
    pub snapshot: Option<Snapshot>,
    /// The marks of a relative that passes one of these have been dealt with.
    pub withheld: Vec<FilterBody>,
    /// Attributes that make no family here, although they are named like one.
    pub not_families: Vec<String>,
    /// Leave out the documents' own marks.
    pub relatives_only: bool,
}
object!(MarksRequest);

impl MarksRequest {
    pub const MAX_IDS: usize = 10_000;
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MarksResponse {
    /// The attributes that can hold a mark.
    pub attributes: Vec<String>,
    pub marks: Vec<MarkBody>,
}

/// One value that stops a hand-over until someone has decided about it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MarkBody {
    /// `privileged`, or `unknown` if only the user can tell.
    #[schema(value_type = String)]
    pub verdict: Verdict,
    pub attribute: String,
    /// Each keyword of a list stands alone.
    pub value: Attribute,
    /// Those of the documents that have it.
    #[schema(value_type = Vec<String>)]
    pub ids: Vec<DocId>,
    /// The other members of their families that have it. An `unknown` value has none.
    #[schema(value_type = Vec<String>)]
    pub relatives: Vec<DocId>,
}
