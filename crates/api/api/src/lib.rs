//! The JSON of the HTTP API, and its conversion to and from the types of `tideline-model`.
//! `docs/reference/api.md` describes it for users, and the doc comments on these types become the
//! descriptions in `/openapi.json`.
//!
//! Parsing a request checks only its shape. Whether it fits a collection is decided later, by
//! validation against the schema. Requests refuse unknown fields, which catches typing errors.
//! Responses allow them, so that an old client can talk to a newer node.

mod access_record;
mod answer;
mod attribute;
mod author;
mod batch;
mod cluster;
mod collection;
mod cover;
mod document;
mod embed;
mod ending;
mod error;
mod filter;
mod findings;
mod hidden;
mod history;
mod hold;
mod json;
mod key;
mod key_ends;
mod known_history;
mod load;
mod objections;
mod passage;
mod patch;
mod production;
mod purge;
mod receipt;
mod renewal;
mod report;
mod report_response;
mod revisions;
mod scope_history;
mod score_bits;
mod search;
mod secret;
mod sentence;
mod several;
mod sign_in;
mod signers;
mod sort;
mod split;
mod state;
#[cfg(test)]
mod tests;
mod vector;

pub use access_record::AccessRecord;
pub use answer::{Excerpt, Highlight, HitBody, SearchResponse};
pub use attribute::Attribute;
pub use author::AuthorBody;
pub use batch::{BatchRequest, BatchResponse};
pub use cluster::{
    ClusterBody, Done, GoOnWithout, LocalReplica, MoveBody, NodeBody, NodeUsageBody, PauseRepairs,
    ReplicaBody, ReplicaState, ReplicasBody, ShardBody, UsageBody, ZoneBody,
};
pub use collection::{AddAttributes, CollectionBody, CollectionList, CollectionSettings, RaiseReplicas};
pub use document::{DocumentBody, WriteRequest, WriteResponse};
pub use embed::{EmbedRequest, EmbedResponse, TextRole};
pub use ending::{Closure, Ending, EndingKind};
pub use error::{ErrorBody, ErrorDetail};
pub use filter::{Bounds, FilterBody, RelatedBody, SimilarBody};
pub use findings::{
    CountsBody, Explanation, Findings, GroupBody, ReadingBody, TermBody, TermFigures, TokenBody,
};
pub use hidden::HiddenBody;
pub use history::{
    ArchivedKey, ArchivedWrite, BeginRestore, Erased, HistoryBody, IdempotencyKeys, RestoreRequest, Seal,
    SealFiles, SnapshotRange, VersionsRequest, VersionsResponse,
};
pub use hold::HoldSettings;
pub use json::{UniqueMap, check_label, check_timeout, nearest, parse};
pub use key::{KeyBody, KeyList, KeySettings, NewKey};
pub use key_ends::{KeyEndBody, SealedKeyEnds};
pub use known_history::{ArchivedPast, KnownHistory, name_digest};
pub use load::{Difference, LoadRequest, LoadResponse, MessageBody, PurgedCopy, Removal, Unembedded};
pub use objections::{
    MarkWaiverBody, ObjectionBody, ObjectionsRequest, ObjectionsResponse, ValueBody, WaiversBody,
};
pub use passage::{BestPassageBody, PassageBody};
pub use patch::{ArchivedPatches, PatchBody, PatchRequest, PatchResponse};
pub use production::{ProducedDocument, ProductionPage, ProductionRequest};
pub use purge::{PurgePreview, PurgeRequest, PurgeResponse, PurgeTarget, SharedChoice};
pub use receipt::{Receipt, RerunRequest, ScopeRootBody, StatisticsBody};
pub use renewal::Renewal;
pub use report::{ExplainRequest, ReceiptKind, ReportRequest, SplitBody, SyntaxBody, TermsRequest};
pub use report_response::{ExplainResponse, RerunResponse, TermsResponse};
pub use revisions::{DocumentHistory, RevisionBody, ValueChange};
pub use scope_history::ScopeHistoryRequest;
pub use score_bits::ScoreBits;
pub use search::{
    After, CollapseBody, Fusion, Included, RrfBody, SearchOptions, SearchRequest, SumBody, VectorEncoding,
};
pub use secret::Secret;
pub use sentence::Sentence;
pub use several::{Wanted, check_count};
pub use sign_in::{GROUP_HEADER, GrantList, Identity, ProviderBody, SignIn};
pub use signers::{Confirmation, HistoryEnd, KeyUse, SignerBody, SignerList};
pub use sort::{BucketBody, FacetBody, SortBody};
pub use split::{SplitProgress, SplitShards};
pub use state::{ArchiveChoice, CollectionState};
pub use vector::Vector;

pub const MAX_BODY_BYTES: usize = 64 << 20;
/// The limit on the body of a rerun. A receipt holds its request as a string, in which a JSON library
/// may spell one byte as six, and that request may have gained a key's filter.
pub const MAX_RERUN_BYTES: usize = 7 * MAX_BODY_BYTES;
/// The limit on the body of a restore. It is larger because an archived write can't be split, and
/// can be longer than the request that it came from. It grows most, about eightfold, if it has
/// only short ids and a purge then adds a digest to each.
pub const MAX_RESTORE_BYTES: usize = 16 * MAX_BODY_BYTES;

/// The header that names the person behind a shared key, for the audit log and for fair scheduling.
/// It grants no permission.
pub const USER_HEADER: &str = "Tideline-User";

/// The header in which a node gives its position in the log, and in which a client repeats the last one that it got.
pub const POSITION_HEADER: &str = "tideline-position";
/// The header of a refusal which says that the request may be older than a change that it would undo.
pub const LATE_HEADER: &str = "tideline-late";
