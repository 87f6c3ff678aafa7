//! All that the clients of one run sent and got.
//!
//! The file is one [`RecordEntry`] a line as JSON, compressed with zstd. Exchanges come in the order in
//! which they ended. Times are read from one monotonic clock in one process, so the nodes' clocks
//! play no part: if one exchange ended before another was sent, it really did.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tideline_api::{
    AddAttributes, CollectionSettings, ErrorBody, PatchRequest, Receipt, ReportRequest, SearchRequest,
    WriteRequest,
};
use tideline_model::{DocId, ErrorCode, Snapshot};

const COMPRESSION_LEVEL: i32 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecordEntry {
    /// The first entry. Exchanges name a node by its place in `urls`.
    Began {
        urls: Vec<String>,
        collections: Vec<String>,
        /// Only to line the record up with a log of faults.
        unix_ms: u64,
    },
    Exchange(Box<Exchange>),
    Archiving(Archiving),
    Seen(NodeObservation),
    /// The load and the faults have ended. What follows is the audit.
    Healed {
        at_us: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    pub node: usize,
    pub sent_us: u64,
    pub ended_us: u64,
    pub request: ApiCall,
    /// Set for a request that is wrong on purpose.
    #[serde(rename = "deserves")]
    pub expected_error: Option<ErrorCode>,
    pub reply: ApiReply,
}

/// One call of `tideline-archive`, which makes many requests.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Archiving {
    pub collection: String,
    pub step: ArchiveStep,
    pub sent_us: u64,
    pub ended_us: u64,
    pub outcome: ArchiveOutcome,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ArchiveStep {
    Backup,
    /// Of a receipt for this snapshot.
    Verify(Snapshot),
    Restore,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ArchiveOutcome {
    Reached(Snapshot),
    /// The node was out of reach or kept refusing.
    GaveUp,
    Failed(String),
}

/// What a node said of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeObservation {
    pub node: String,
    pub sent_us: u64,
    pub ended_us: u64,
    pub leads: bool,
    pub silent: Vec<String>,
    pub rejoins_moving_shard: bool,
    /// Since it started.
    pub merges: u64,
}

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
    /// By filter. It always names its snapshot, so that the checker can tell what it chose.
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
    /// Only the receipt is sent. `original` is the search that it was issued for, with its snapshot.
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
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ApiReply {
    Answered {
        status: u16,
        has_retry_after: bool,
        /// As it arrived.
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
        }
    }
}

impl ApiReply {
    pub fn is_success(&self) -> bool {
        matches!(self, ApiReply::Answered { status: 200, .. })
    }

    /// The body of a success.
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

    /// Whether a write that got this reply is sure not to have happened, now or later.
    pub fn rules_out_effect(&self) -> bool {
        matches!(self, ApiReply::NotSent)
            || self.refusal().is_some_and(|code| code != ErrorCode::OutcomeUnknown)
    }
}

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

/// Reads a line at a time, since a long record does not fit in memory.
pub fn read(path: &Path) -> Result<impl Iterator<Item = Result<RecordEntry>> + Send + use<>> {
    let file = File::open(path).with_context(|| format!("can't read {}", path.display()))?;
    Ok(BufReader::new(zstd::Decoder::new(file)?).lines().map(|line| Ok(serde_json::from_str(&line?)?)))
}
