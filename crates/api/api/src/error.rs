//! The JSON of errors.

use serde::{Deserialize, Serialize};
use tideline_model::{DocId, Error, ErrorCode, Late, ShardId};
use utoipa::ToSchema;

/// The body of every response whose status is not 200.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    pub error: ErrorDetail,
}

/// Why a request failed. Programs should act on `code`, and show `message` to people.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorDetail {
    #[schema(value_type = String, example = "shard_unavailable")]
    pub code: ErrorCode,
    pub message: String,
    /// Whether the same request may succeed later.
    pub retryable: bool,
    /// The shards that caused the failure, if it was caused by any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<u32>)]
    pub shards: Vec<ShardId>,
    /// For a write whose `if_unchanged_since` does not hold, all its documents that have changed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub ids: Vec<DocId>,
    /// For a request that was refused as late, the `Tideline-Position` with which to send it again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub position: Option<u64>,
    /// For the same, whether its collection may have been dropped since. If so, the idempotency key of an earlier try
    /// may be forgotten.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub dropped: bool,
}

impl From<Error> for ErrorBody {
    fn from(Error { code, message, shards, ids, late, outgrows_node: _ }: Error) -> Self {
        let shards = shards.into_iter().map(|shard| ShardId(shard.index())).collect();
        Self {
            error: ErrorDetail {
                code,
                message,
                retryable: code.is_retryable(),
                shards,
                ids,
                position: None,
                dropped: late == Some(Late::Dropped),
            },
        }
    }
}

impl From<ErrorBody> for Error {
    fn from(ErrorBody { error }: ErrorBody) -> Self {
        Error { ids: error.ids, ..Error::new(error.code, error.message).at(error.shards) }
    }
}
