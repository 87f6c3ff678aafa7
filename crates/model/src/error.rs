use serde::{Deserialize, Serialize};

use crate::ShardId;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Every way in which a request can fail, as clients know them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    Unauthorized,
    Forbidden,
    NotFound,
    Conflict,
    SnapshotPurged,
    TooLarge,
    Overloaded,
    ShardUnavailable,
    ShardRejoining,
    NoQuorum,
    OutcomeUnknown,
    Incomplete,
    CorruptData,
    DiskFull,
}

impl ErrorCode {
    /// Whether the same request may succeed later.
    pub fn is_retryable(self) -> bool {
        use ErrorCode::*;
        matches!(
            self,
            Overloaded
                | ShardUnavailable
                | ShardRejoining
                | NoQuorum
                | OutcomeUnknown
                | Incomplete
                | DiskFull
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub code: ErrorCode,
    pub message: String,
    /// The shards at fault, if any are.
    pub shards: Vec<ShardId>,
}

impl Error {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), shards: Vec::new() }
    }

    pub fn invalid(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::InvalidRequest, message)
    }

    pub fn corrupt(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::CorruptData, message)
    }

    /// A write or sync that the disk refused, for want of room or any other reason.
    pub fn disk(doing: impl std::fmt::Display, cause: &std::io::Error) -> Self {
        Self::new(ErrorCode::DiskFull, format!("{doing}: {cause}"))
    }

    pub fn at(mut self, shards: impl IntoIterator<Item = ShardId>) -> Self {
        self.shards.extend(shards);
        self
    }

    /// Says where the error arose, such as a field of the request or a file.
    pub fn within(mut self, place: impl std::fmt::Display) -> Self {
        self.message = format!("{place}: {}", self.message);
        self
    }
}
