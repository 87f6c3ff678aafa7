//! The JSON with which a collection's shards are split.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::json::object;

/// A request to split a collection into more shards.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct SplitShards {
    /// How many shards the collection should have. It must be a multiple of the present number.
    #[schema(minimum = 1, maximum = 4096)]
    pub shards: u32,
    /// Whether it goes on to split by itself as it grows. Otherwise it keeps this number.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub automatic: bool,
    /// Whether to scatter the replicas of a collection from before release 0.9.0, so that each node shares shards with
    /// more others. A split does that in any case.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub scatter: bool,
}
object!(SplitShards);

/// How far a split has got. It ends when all the replicas of the new shards are ready.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SplitProgress {
    /// How many shards the collection will have.
    pub shards: u32,
    /// How many replicas those have together.
    pub replicas: u32,
    pub ready_replicas: u32,
    /// The nodes that hold the others.
    pub waiting_for: Vec<String>,
}
