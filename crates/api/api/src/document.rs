//! The JSON of documents and of the writes that change them.

use serde::{Deserialize, Serialize};
use tideline_model::{Change, DocId, Document, Snapshot, Write};
use utoipa::ToSchema;

use crate::attribute::{Attribute, converted};
use crate::json::{UniqueMap, check_label, object};
use crate::{PassageBody, PatchBody, Vector};

/// Changes that take effect atomically. No id may appear twice.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct WriteRequest {
    /// Documents to store. Each replaces any earlier document with the same id as a whole.
    pub upsert: Vec<DocumentBody>,
    /// Changes to the attributes of existing documents. If one of those documents doesn't exist,
    /// the whole write fails with `not_found`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub patch: Vec<PatchBody>,
    /// The ids of documents to delete. Earlier snapshots still have them.
    #[schema(value_type = Vec<String>)]
    pub delete: Vec<DocId>,
    /// Writes only if no write numbered above this has upserted, patched, deleted or purged one of
    /// these ids. So 0 demands that they never existed. Otherwise the error is a `conflict`, which
    /// lists the ids that have changed.
    #[serde(deserialize_with = "crate::json::present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>, nullable = false)]
    pub if_unchanged_since: Option<Snapshot>,
    /// Makes the write safe to retry. If it is sent again with the same key, it takes effect once
    /// and returns the same number.
    pub idempotency_key: Option<String>,
}
object!(WriteRequest);

/// The acknowledgement of a write.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct WriteResponse {
    /// The write's number. Every snapshot from this one on includes the write.
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
}

/// A document, as it is written and as it is fetched.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct DocumentBody {
    /// The document's id, of 1 to 256 bytes.
    #[schema(value_type = String, min_length = 1, max_length = 256)]
    pub id: DocId,
    pub text: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vector: Option<Vector>,
    /// In place of `vector`: spans of the text, each with a vector. They may overlap, and come in any order. The
    /// document scores as its best passage.
    #[schema(max_items = 4096)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub passages: Option<Vec<PassageBody>>,
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, Attribute>)]
    pub attributes: UniqueMap<Attribute>,
}
object!(DocumentBody);

impl WriteRequest {
    pub fn new(write: Write, idempotency_key: Option<String>) -> Self {
        let mut request = Self { idempotency_key, ..Self::default() };
        for change in write.changes {
            match change {
                Change::Upsert(document) => request.upsert.push(DocumentBody::new(document, Vector::Packed)),
                Change::Delete(id) => request.delete.push(id),
                Change::Patch(patch) => request.patch.push(PatchBody::new(patch)),
                Change::Purge(_) | Change::Erased { .. } | Change::ErasedPatch { .. } => {
                    panic!("a purge has a route of its own")
                }
            }
        }
        request
    }

    /// Converts the request into a write, with its upserts first, and its idempotency key. Read
    /// `if_unchanged_since` first.
    pub fn into_parts(self) -> tideline_model::Result<(Write, Option<String>)> {
        check_label("idempotency_key", self.idempotency_key.as_deref())?;
        let upserts = self.upsert.into_iter().map(|document| Change::Upsert(document.into()));
        let mut changes: Vec<Change> = upserts.chain(self.delete.into_iter().map(Change::Delete)).collect();
        for (place, patch) in self.patch.into_iter().enumerate() {
            let located = |error| tideline_model::Error::invalid(format!("patch[{place}].{error}"));
            changes.push(Change::Patch(patch.into_patch().map_err(located)?));
        }
        Ok((Write::new(changes), self.idempotency_key))
    }
}

impl DocumentBody {
    pub fn new(document: Document, form: fn(Vec<f32>) -> Vector) -> Self {
        let Document { id, text, vector, passages, attributes, salt: _ } = document;
        let passages = PassageBody::list(passages, form);
        Self {
            id,
            text: Some(text),
            vector: vector.map(form),
            passages,
            attributes: UniqueMap(converted(attributes)),
        }
    }
}

impl From<DocumentBody> for Document {
    fn from(DocumentBody { id, text, vector, passages, attributes }: DocumentBody) -> Self {
        let attributes = converted(attributes.0);
        let passages = passages.into_iter().flatten().map(Into::into).collect();
        Self {
            id,
            text: text.unwrap_or_default(),
            vector: vector.map(Vec::from),
            attributes,
            passages,
            salt: None,
        }
    }
}
