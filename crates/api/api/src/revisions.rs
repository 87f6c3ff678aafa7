//! The JSON of a document's history.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tideline_model::{Revision, RevisionKind, Revisions, Snapshot};
use utoipa::ToSchema;

use crate::{Attribute, AuthorBody};

/// One page of a document's history.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DocumentHistory {
    /// The newest snapshot that was taken into account.
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
    /// The newest comes first.
    pub changes: Vec<RevisionBody>,
    /// Present if there are older changes. Pass it as `before` to get them.
    #[schema(value_type = Option<u64>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub before: Option<Snapshot>,
}

/// What one write did to a document.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RevisionBody {
    /// The write's number.
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
    /// `reveal` is a patch that brought the document into the caller's sight. It sums up what happened while the
    /// document was hidden, and has no author.
    #[schema(value_type = String, pattern = "^(upsert|patch|delete|purge|reveal)$")]
    pub kind: RevisionKind,
    /// Absent for a write of release 0.6 or earlier.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub author: Option<AuthorBody>,
    /// The attributes whose values changed.
    pub attributes: BTreeMap<String, ValueChange>,
    pub text_changed: bool,
}

/// An attribute before and after a write. `null` is no value.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ValueChange {
    pub from: Option<Attribute>,
    pub to: Option<Attribute>,
}

impl DocumentHistory {
    pub fn new(snapshot: Snapshot, page: Revisions) -> Self {
        let before = page.newest_first.back().filter(|_| page.has_older).map(|oldest| oldest.number);
        Self { snapshot, changes: page.newest_first.into_iter().map(Into::into).collect(), before }
    }
}

impl From<Revision> for RevisionBody {
    fn from(Revision { number, kind, author, attributes, has_new_text }: Revision) -> Self {
        let attributes = attributes.into_iter().map(|(name, values)| {
            let [from, to] = values.map(|value| value.map(Attribute::from));
            (name, ValueChange { from, to })
        });
        Self {
            snapshot: number,
            kind,
            author: author.map(Into::into),
            attributes: attributes.collect(),
            text_changed: has_new_text,
        }
    }
}
