//! The JSON of a load, which adds a batch of documents without overwriting what the collection has.

use serde::{Deserialize, Serialize};
use tideline_model::{DocId, Snapshot};
use utoipa::ToSchema;

use crate::DocumentBody;
use crate::json::object;

/// A batch of records to load. No id may appear twice.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct LoadRequest {
    /// The records. A record's own fields are those that it carries, and the attributes in `columns`.
    pub documents: Vec<DocumentBody>,
    /// The attributes that the input has a column for. A record that lacks one says that it has no value.
    pub columns: Vec<String>,
    /// Gives an existing document the record's own fields, and keeps all its others.
    pub replace: bool,
    /// With `replace`: the attributes in which a new value may undo a patch. A record that would undo one in any
    /// other is skipped as `different`.
    #[serde(rename = "override", skip_serializing_if = "Vec::is_empty")]
    pub overrides: Vec<String>,
    /// With `replace`: a record may move its document to another scope, with all its other fields. Otherwise a record
    /// whose id is or was in another scope is skipped as `different`.
    #[serde(rename = "move", skip_serializing_if = "std::ops::Not::not")]
    pub moves: bool,
    /// Also writes the ids that were removed in one of these ways.
    pub bring_back: Vec<Removal>,
    /// Unless this is false, the collection's model, if it has one, embeds each document that is written with a
    /// text and without a vector. A text that is too long for the model gets passages.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub embed: Option<bool>,
    /// With `replace`: the model also embeds the documents that have a vector or passages already.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub reembed: bool,
    /// Says what would be done, and writes nothing.
    pub dry_run: bool,
    /// If the request is sent again with the same key, nothing more is written, and it gets the first try's answer.
    pub idempotency_key: Option<String>,
}
object!(LoadRequest);

/// A way in which a document was removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Removal {
    Deleted,
    Purged,
}

/// What became of each record. Every id is in exactly one list, and each list is in the order of the request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LoadResponse {
    /// A snapshot that holds all that was written, and all that the records were compared with.
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
    /// Written, where there was no document.
    #[schema(value_type = Vec<String>)]
    pub inserted: Vec<DocId>,
    /// Written over an existing document.
    #[schema(value_type = Vec<String>)]
    pub replaced: Vec<DocId>,
    /// Skipped, because the document exists and was upserted with the record's own fields.
    #[schema(value_type = Vec<String>)]
    pub unchanged: Vec<DocId>,
    /// Skipped, because the document exists, although it was upserted with other values, or because the id is or
    /// was in another scope.
    pub different: Vec<Difference>,
    /// With `replace`, the fields that keep a patch's value against the record's. If other fields were
    /// written, the id is also in `inserted` or `replaced`.
    pub overruled: Vec<Difference>,
    /// Skipped, because the document has been deleted.
    #[schema(value_type = Vec<String>)]
    pub deleted: Vec<DocId>,
    /// Skipped, because the document has been purged.
    #[schema(value_type = Vec<String>)]
    pub purged: Vec<DocId>,
    /// Still to be written. Send these records again, with a new idempotency key.
    #[schema(value_type = Vec<String>)]
    pub pending: Vec<DocId>,
    /// Not written, because the collection's model has no vector for the text.
    pub unembedded: Vec<Unembedded>,
}

/// A record whose text the model refuses, or gives a vector that the collection can't score.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unembedded {
    #[schema(value_type = String)]
    pub id: DocId,
    pub reason: String,
}

/// A record that differs from its document.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Difference {
    #[schema(value_type = String)]
    pub id: DocId,
    /// The record's own fields that differ, such as `text`, `vector` or `attributes.custodian`.
    pub fields: Vec<String>,
}
