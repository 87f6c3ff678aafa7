//! The one error type of all crates, and the codes by which clients tell errors apart.

use serde::{Deserialize, Serialize};

use crate::{DocId, ShardId};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The errors for a system and for a process that has no file descriptor left. They have these
/// numbers on every Unix.
const ENFILE: i32 = 23;
const EMFILE: i32 = 24;

/// Every way in which a request can fail. `docs/reference/api.md` explains each code to clients.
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
    MemoryFull,
    ModelUnavailable,
    Closed,
    ReadOnly,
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
                | MemoryFull
                | ModelUnavailable
        )
    }
}

/// An expected failure, such as bad input, damage or a timeout. A broken invariant panics instead.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub code: ErrorCode,
    pub message: String,
    /// The shards that caused the failure, if it was caused by any.
    pub shards: Vec<ShardId>,
    /// For a write whose condition does not hold, the documents that have changed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ids: Vec<DocId>,
    /// The node that refused could never hold the search, although one with more memory might.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub outgrows_node: bool,
    /// Why the request was refused as late, if it was. Only the node that took it finds that out.
    #[serde(skip)]
    pub late: Option<Late>,
}

/// Why a request was refused as late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Late {
    /// It may be meant for a collection that has been dropped, and whose idempotency keys are forgotten.
    Dropped,
    Changed,
}

impl Late {
    /// `renewal` names what the request may be older than.
    pub fn refusal(self, renewal: &str) -> Error {
        let message = format!("this request may be older than {renewal}, which it would undo");
        Error { late: Some(self), ..Error::new(ErrorCode::Overloaded, message) }
    }
}

impl Error {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self {
            code,
            message: message.into(),
            shards: Vec::new(),
            ids: Vec::new(),
            outgrows_node: false,
            late: None,
        }
    }

    /// This error as a replica or a relay gives it to the coordinator, which must try others if only that node is too small.
    pub fn for_coordinator(self) -> Self {
        Self { code: if self.outgrows_node { ErrorCode::Overloaded } else { self.code }, ..self }
    }

    pub fn invalid(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::InvalidRequest, message)
    }

    pub fn corrupt(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::CorruptData, message)
    }

    /// An error for a failed operation on the file system. `doing` says what was being attempted.
    pub fn disk(doing: impl std::fmt::Display, cause: &std::io::Error) -> Self {
        Self::new(Self::code_for(cause), format!("{doing}: {cause}"))
    }

    /// The code for an IO error. Running out of file descriptors is `overloaded`, and running out
    /// of memory or maps is `memory_full`. Every other failure is reported as `disk_full`, whatever
    /// is wrong with the disk.
    pub fn code_for(cause: &std::io::Error) -> ErrorCode {
        match cause.raw_os_error() {
            Some(ENFILE | EMFILE) => ErrorCode::Overloaded,
            _ if cause.kind() == std::io::ErrorKind::OutOfMemory => ErrorCode::MemoryFull,
            _ => ErrorCode::DiskFull,
        }
    }

    pub fn at(mut self, shards: impl IntoIterator<Item = ShardId>) -> Self {
        self.shards.extend(shards);
        self
    }

    /// Says which search of a batch has failed.
    pub fn in_batch_at(self, place: usize) -> Self {
        self.within(format_args!("searches[{place}]"))
    }

    /// Prefixes the message with where the error arose, such as a field of the request or a file.
    pub fn within(mut self, place: impl std::fmt::Display) -> Self {
        self.message = format!("{place}: {}", self.message);
        self
    }
}
