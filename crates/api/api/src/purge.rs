//! The JSON of a purge and of its preview.

use serde::{Deserialize, Serialize};
use tideline_model::{DocId, Error, Result, Scope, Shared, Snapshot};
use utoipa::ToSchema;

use crate::json::object;
use crate::{Attribute, SnapshotRange};

/// The documents to erase from every snapshot, past ones included. Give either `ids` or `scope`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct PurgeRequest {
    #[schema(value_type = Option<Vec<String>>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ids: Option<Vec<DocId>>,
    /// A value of `cluster_by`. It stands for every document that has a version with that value, even a deleted one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scope: Option<Attribute>,
    /// What to do with the scope's documents that also have a version outside it. By default they make the purge a
    /// `conflict`, which lists them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shared: Option<SharedChoice>,
}
object!(PurgeRequest);

/// `purge` erases all versions of such a document, those outside the scope too. `keep` erases none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum SharedChoice {
    Purge,
    Keep,
}

/// A [`PurgeRequest`] that has been checked.
pub enum PurgeTarget {
    Ids(Vec<DocId>),
    Scope(Scope, Option<Shared>),
}

impl PurgeRequest {
    pub fn of_ids(ids: &[DocId]) -> Self {
        Self { ids: Some(ids.to_vec()), ..Self::default() }
    }

    pub fn into_target(self) -> Result<PurgeTarget> {
        let shared = self.shared.map(|choice| match choice {
            SharedChoice::Purge => Shared::Purge,
            SharedChoice::Keep => Shared::Keep,
        });
        match (self.ids, self.scope) {
            (None, Some(value)) => Ok(PurgeTarget::Scope(Scope::new(value.into()), shared)),
            (Some(_), None) if shared.is_some() => Err(Error::invalid("shared: it needs a `scope`")),
            (Some(ids), None) => Ok(PurgeTarget::Ids(ids)),
            _ => Err(Error::invalid("give either `ids` or `scope`")),
        }
    }
}

/// The acknowledgement of a purge.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PurgeResponse {
    /// The number of its last write. If a scope had nothing to purge, that of the collection's last.
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
    /// For a scope: how many documents were purged.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub documents: Option<u64>,
    /// For a scope: how many were left because `shared` is `keep`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kept: Option<u64>,
}

/// What a purge of some documents would do to the collection's past snapshots.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PurgePreview {
    /// The newest snapshot that the preview took into account.
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
    /// How many of the ids ever had a document, or how many of the scope's would be purged.
    pub documents: u64,
    /// The ranges of snapshots that show one of those documents, in order. They include any that
    /// earlier purges of the same ids have already made unsearchable.
    pub unsearchable: Vec<SnapshotRange>,
    /// For a scope: the first 1,000 of its documents that also have a version outside it.
    #[schema(value_type = Option<Vec<String>>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shared: Option<Vec<DocId>>,
}
