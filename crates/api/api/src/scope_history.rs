//! The request by which `disclose` reads one scope's history.

use serde::{Deserialize, Serialize};
use tideline_model::{DocId, Snapshot};
use utoipa::ToSchema;

use crate::Attribute;
use crate::json::object;

/// Asks one shard for the histories of some of the ids that have ever been in a scope.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct ScopeHistoryRequest {
    pub scope: Attribute,
    #[schema(value_type = u64)]
    pub through: Snapshot,
    /// The shard's index, from 0.
    #[schema(maximum = 4095)]
    pub shard: u32,
    /// How many shards the collection has. If that has changed, the answer is `conflict`.
    #[schema(minimum = 1, maximum = 4096)]
    pub shards: u32,
    /// The `through_id` of the shard's previous page.
    #[schema(value_type = Option<String>)]
    pub after_id: Option<DocId>,
}
object!(ScopeHistoryRequest);
