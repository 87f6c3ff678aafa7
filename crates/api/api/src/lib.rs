//! The JSON that clients send and get, as `docs/reference/api.md` describes it.
//!
//! Reading a request checks only its shape. Whether it fits a collection is for the model's
//! admission to say. Requests refuse unknown fields; responses allow them, so that an old client
//! can talk to a newer node.

mod answer;
mod cluster;
mod collection;
mod document;
mod embed;
mod error;
mod filter;
mod findings;
mod history;
mod json;
mod key;
mod patch;
mod receipt;
mod report;
mod search;
mod secret;
mod sort;
#[cfg(test)]
mod tests;
mod vector;

pub use answer::{Highlight, HitBody, ScoreBits, SearchResponse};
pub use cluster::{
    ClusterBody, Done, LocalReplica, MoveBody, NodeBody, ReplicaBody, ReplicaState, ReplicasBody, ShardBody,
};
pub use collection::{AddAttributes, CollectionBody, CollectionList, CollectionSettings, RaiseReplicas};
pub use document::{Attribute, DocumentBody, WriteRequest, WriteResponse};
pub use embed::{EmbedRequest, EmbedResponse, TextRole};
pub use error::{ErrorBody, ErrorDetail};
pub use filter::{Bounds, FilterBody, RelatedBody};
pub use findings::{
    CountsBody, ExplainResponse, Explanation, Findings, GroupBody, Reading, RerunResponse, TermBody,
    TermFigures, TermsResponse, TokenBody,
};
pub use history::{
    ArchivedWrite, BeginRestore, Erased, HistoryBody, PurgePreview, PurgeRequest, RestoreRequest, Seal,
    SnapshotRange,
};
pub use json::{UniqueMap, check_label, nearest, parse};
pub use key::{KeyBody, KeyList, KeySettings, NewKey};
pub use patch::{ArchivedPatches, PatchBody, PatchRequest, PatchResponse};
pub use receipt::{Receipt, ReceiptKind, RerunRequest, SignerBody, SignerList, StatisticsBody};
pub use report::{ExplainRequest, ReportRequest, SplitBody, SyntaxBody, TermsRequest};
pub use search::{After, Fusion, Included, RrfBody, SearchOptions, SearchRequest, SumBody};
pub use secret::Secret;
pub use sort::{BucketBody, FacetBody, SortBody};
pub use vector::Vector;

pub const MAX_BODY_BYTES: usize = 64 << 20;
/// An old write can't be divided, and the largest grow when they are spelled as archives spell them.
pub const MAX_RESTORE_BYTES: usize = 4 * MAX_BODY_BYTES;

/// Names the person behind a shared key, for the audit log and for fair shares. It grants nothing.
pub const USER_HEADER: &str = "Tideline-User";
