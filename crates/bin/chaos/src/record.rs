//! The record of a run: everything that its clients sent and received.
//!
//! The file has one [`RecordEntry`] on each line as JSON, and is compressed with zstd. Exchanges
//! are in the order in which they ended. All times come from one monotonic clock in one process, so
//! the nodes' clocks play no part. If the record says that one exchange ended before another was
//! sent, it really did.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tideline_api::{
    AddAttributes, CollectionSettings, ErrorBody, KeySettings, PatchRequest, Receipt, ReportRequest,
    SearchRequest, Secret, WriteRequest,
};
use tideline_model::{DocId, ErrorCode, Snapshot};

const COMPRESSION_LEVEL: i32 = 1;

/// One entry in the record of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecordEntry {
    /// The first entry. Exchanges refer to a node by its index in `urls`.
    Began {
        urls: Vec<String>,
        collections: Vec<String>,
        /// The wall-clock time, which is used only to line the record up with a log of faults.
        unix_ms: u64,
    },
    Exchange(Box<Exchange>),
    Archiving(Archiving),
    Seen(NodeObservation),
    /// The faults have ended, and the cluster must now recover while the load goes on. Not every
    /// run has this stage.
    FaultsEnded {
        at_us: u64,
    },
    /// The load and the faults have ended. What follows is the audit.
    Healed {
        at_us: u64,
    },
}

/// One request to a node, and what came back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    pub node: usize,
    pub sent_us: u64,
    pub ended_us: u64,
    pub request: ApiCall,
    /// For a deliberately invalid request, the error that it must get.
    #[serde(rename = "deserves")]
    pub expected_error: Option<ErrorCode>,
    pub reply: ApiReply,
}

/// One backup, verification or restore, each of which makes many requests.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Archiving {
    pub collection: String,
    pub step: ArchiveStep,
    pub sent_us: u64,
    pub ended_us: u64,
    pub outcome: ArchiveOutcome,
}

/// An operation on the archive.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ArchiveStep {
    Backup,
    /// The verification of a receipt for this snapshot.
    Verify(Snapshot),
    Restore,
}

/// How an operation on the archive ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ArchiveOutcome {
    Reached(Snapshot),
    /// The node could not be reached, or kept refusing.
    GaveUp,
    Failed(String),
}

/// What a node reported about itself at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeObservation {
    pub node: String,
    pub sent_us: u64,
    pub ended_us: u64,
    pub leads: bool,
    pub silent: Vec<String>,
    pub rejoins_moving_shard: bool,
    /// The number of merges since the node started.
    pub merges: u64,
}

/// A request to the HTTP API, with everything that is needed to send it again.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ApiCall {
    Create {
        collection: String,
        settings: CollectionSettings,
    },
    AddAttributes {
        collection: String,
        body: AddAttributes,
    },
    Describe {
        collection: String,
    },
    Drop {
        collection: String,
    },
    Write {
        collection: String,
        body: WriteRequest,
    },
    /// A patch by filter. It always names its snapshot, so that the checker can work out which
    /// documents it chose.
    Patch {
        collection: String,
        body: PatchRequest,
    },
    Search {
        collection: String,
        body: SearchRequest,
    },
    Fetch {
        collection: String,
        id: DocId,
        snapshot: Option<Snapshot>,
    },
    /// A rerun. Only the receipt is sent; `original` is the search that it was issued for, with its
    /// snapshot.
    Rerun {
        receipt: Box<Receipt>,
        original: SearchRequest,
    },
    /// `explain`, or a term report.
    Report {
        collection: String,
        body: Box<ReportRequest>,
    },
    RerunReport {
        receipt: Box<Receipt>,
    },
    Purge {
        collection: String,
        id: DocId,
    },
    Cancel {
        request_id: String,
    },
    Ready,
    Hold {
        collection: String,
        label: String,
    },
    Release {
        collection: String,
        label: String,
    },
    /// The first page of a collection's history.
    History {
        collection: String,
        through: Snapshot,
    },
    CreateKey {
        name: String,
        settings: KeySettings,
    },
    RevokeKey {
        name: String,
    },
    /// A step of a drill, which is sent with the drill's own API key if it has a `key`.
    InDrill {
        drill: String,
        key: Option<Secret>,
        call: Box<ApiCall>,
    },
}

/// What a client got back for a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ApiReply {
    Answered {
        status: u16,
        has_retry_after: bool,
        /// The body exactly as it arrived.
        body: String,
    },
    /// No connection was made, so the request had no effect.
    NotSent,
    /// The connection broke, or the client gave up.
    NoAnswer,
}

impl ApiCall {
    pub fn kind(&self) -> &'static str {
        match self {
            ApiCall::Create { .. } => "create",
            ApiCall::AddAttributes { .. } => "add attributes",
            ApiCall::Describe { .. } => "describe",
            ApiCall::Drop { .. } => "drop",
            ApiCall::Write { body, .. } if body.if_unchanged_since.is_some() => "conditional write",
            ApiCall::Write { .. } => "write",
            ApiCall::Patch { .. } => "patch",
            ApiCall::Search { .. } => "search",
            ApiCall::Rerun { .. } => "rerun",
            ApiCall::Report { body, .. } => body.kind().name(),
            ApiCall::RerunReport { .. } => "rerun report",
            ApiCall::Fetch { .. } => "fetch",
            ApiCall::Purge { .. } => "purge",
            ApiCall::Cancel { .. } => "cancel",
            ApiCall::Ready => "ready",
            ApiCall::Hold { .. } => "hold",
            ApiCall::Release { .. } => "release",
            ApiCall::History { .. } => "history",
            ApiCall::CreateKey { .. } => "create key",
            ApiCall::RevokeKey { .. } => "revoke key",
            ApiCall::InDrill { call, .. } => call.kind(),
        }
    }
}

impl ApiReply {
    pub fn is_success(&self) -> bool {
        matches!(self, ApiReply::Answered { status: 200, .. })
    }

    /// Whether it is a success, or an error that trying again would not change.
    pub fn is_final(&self) -> bool {
        self.is_success() || self.refusal().is_some_and(|code| !code.is_retryable())
    }

    /// The parsed body, if the request succeeded.
    pub fn success<T: DeserializeOwned>(&self) -> Option<T> {
        match self {
            ApiReply::Answered { status: 200, body, .. } => serde_json::from_str(body).ok(),
            _ => None,
        }
    }

    pub fn refusal(&self) -> Option<ErrorCode> {
        match self {
            ApiReply::Answered { status: 200, .. } | ApiReply::NotSent | ApiReply::NoAnswer => None,
            ApiReply::Answered { body, .. } => Some(serde_json::from_str::<ErrorBody>(body).ok()?.error.code),
        }
    }

    /// Whether a write that got this reply has certainly not taken effect, and never will.
    pub fn rules_out_effect(&self) -> bool {
        matches!(self, ApiReply::NotSent)
            || self.refusal().is_some_and(|code| code != ErrorCode::OutcomeUnknown)
    }
}

/// Appends entries to a compressed record.
pub struct RecordWriter(zstd::Encoder<'static, File>);

impl RecordWriter {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("can't write {}", path.display()))?;
        Ok(Self(zstd::Encoder::new(file, COMPRESSION_LEVEL)?))
    }

    pub fn append(&mut self, entry: &RecordEntry) -> Result<()> {
        let mut line = serde_json::to_vec(entry)?;
        line.push(b'\n');
        Ok(self.0.write_all(&line)?)
    }

    pub fn finish(self) -> Result<()> {
        Ok(self.0.finish()?.sync_all()?)
    }
}

/// Reads a record one entry at a time, because a long one does not fit in memory.
pub fn read(path: &Path) -> Result<impl Iterator<Item = Result<RecordEntry>> + Send + use<>> {
    let file = File::open(path).with_context(|| format!("can't read {}", path.display()))?;
    Ok(BufReader::new(zstd::Decoder::new(file)?).lines().map(|line| Ok(serde_json::from_str(&line?)?)))
}
