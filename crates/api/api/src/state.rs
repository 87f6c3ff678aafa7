//! The JSON with which collections are closed and opened.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::json::object;

/// Only a collection that is `open` can be changed, and only one that is `open` or `following` can be searched.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CollectionState {
    #[default]
    Open,
    Closing,
    Closed,
    Opening,
    Following,
}

impl std::fmt::Display for CollectionState {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

/// A request to close a collection into an archive, or to open it from there.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct ArchiveChoice {
    /// A folder or `s3://bucket/prefix` among the node's `archives`. The default is the one that the collection was closed into.
    pub archive: Option<String>,
}
object!(ArchiveChoice);
