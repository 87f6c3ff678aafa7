//! The JSON of the questions which marks of privilege bear on some documents, and which removed documents do.

use std::collections::BTreeSet;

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

/// Asks which deleted and purged documents keep their families back.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct RemovedRequest {
    pub scope: Option<Attribute>,
    /// The snapshot whose relatives are listed. It defaults to the newest.
    #[schema(value_type = Option<u64>)]
    pub snapshot: Option<Snapshot>,
    /// Deletes after this snapshot don't count.
    #[schema(value_type = Option<u64>)]
    pub through: Option<Snapshot>,
    /// Filters for the documents that are withheld. A `related` withholds a family, and any other deals with a mark.
    pub withheld: Vec<FilterBody>,
    /// The attributes through which a mark reaches a family. By default, those that are named like one.
    pub families: Option<Vec<String>>,
    /// These documents don't count.
    #[schema(value_type = Vec<String>)]
    pub released: BTreeSet<DocId>,
}
object!(RemovedRequest);

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RemovedResponse {
    pub removed: Vec<RemovedBody>,
    /// If `withheld` has a `related`: the purged documents whose ids don't show which family they were in.
    #[schema(value_type = Vec<String>)]
    pub untraced: Vec<DocId>,
}

/// A document that is gone, and one family that it was in.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RemovedBody {
    #[schema(value_type = String)]
    pub id: DocId,
    pub by: String,
    pub family: String,
    pub cause: RemovedCause,
    /// The family's other members. A purged document is listed only if it has some.
    #[schema(value_type = Vec<String>)]
    pub relatives: Vec<DocId>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RemovedCause {
    /// It was deleted, and a `related` in `withheld` would have kept its family back.
    Withheld,
    /// It was deleted with marks of privilege in these attributes and values.
    Marked(Vec<(String, Attribute)>),
    /// It was purged, and so may have had any mark. Its family is withheld if `withheld` has a `related` by that attribute.
    Purged { is_withheld: bool },
}
