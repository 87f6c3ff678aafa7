//! The audit log, which has a line of JSON for each request that came with a valid API key.
//!
//! A request is answered only once its line is synced to disk, so the line survives a loss of power.
//! A change also gets a line before it runs. That one is written only if there is room for the
//! change's second line as well.

mod files;
mod grantless;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use axum::http::StatusCode;
use parking_lot::Mutex;
use serde::Serialize;
use tideline_api::Secret;
use tideline_model::{Error, ErrorCode, Snapshot};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use files::{AuditFiles, FILE_BYTES, Position, SET_ASIDE_BYTES};
use grantless::GrantlessQuota;

/// How many requests may have a line yet to be written. It is more than a node takes at once, so
/// requests wait for it only if the disk hangs while clients come and go.
const OPEN_RECORDS: usize = 32_768;
const LINES_A_BATCH: usize = 1024;
/// The longest path, with its query, that a line holds. It fits the longest name, id or label when
/// that is escaped.
pub const MAX_PATH_BYTES: usize = 4096;
/// A request's second line is longer than its first by at most a status, a collection's name and a
/// snapshot.
const OUTCOME_BYTES: u64 = 1024;
/// The status in the line of a request whose client hung up before the answer.
const HUNG_UP: u16 = 499;
/// A search that ends at its deadline still gets this long for its line.
const LEAST_WAIT: Duration = Duration::from_millis(500);

/// What the log records about every request. It never includes any part of the body.
#[derive(Clone, Default, Serialize)]
pub struct AuditEntry {
    pub key: Option<String>,
    /// The user that the caller named in the `Tideline-User` header. The name is not verified.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub user: Option<String>,
    pub from: Option<SocketAddr>,
    pub request: String,
    pub method: String,
    pub path: String,
}

/// The collection and snapshot that a request read or wrote. A search of several has their names, with commas between.
#[derive(Clone, Debug, Serialize)]
pub struct AccessedSnapshot {
    pub collection: String,
    pub snapshot: Snapshot,
}

/// A request that may change something gets a line when it begins and another when it ends. A read
/// gets only the second.
#[derive(Serialize)]
#[serde(tag = "stage", rename_all = "snake_case")]
enum AuditStage {
    Begun,
    Ended {
        status: u16,
        #[serde(flatten)]
        accessed: Option<AccessedSnapshot>,
    },
}

#[derive(Serialize)]
struct AuditLine {
    time: String,
    #[serde(flatten)]
    entry: AuditEntry,
    #[serde(flatten)]
    stage: AuditStage,
}

/// How much of the room that is set aside a request's lines may use once the disk is full.
#[derive(Clone, Copy)]
pub enum Priority {
    Ordinary,
    Root,
    /// The root key makes room or stops what takes it. Its other requests can't use up this share.
    Repair,
}

impl Priority {
    fn bytes_to_leave(self) -> u64 {
        match self {
            Self::Ordinary => SET_ASIDE_BYTES,
            Self::Root => SET_ASIDE_BYTES / 2,
            Self::Repair => 0,
        }
    }
}

type Written = Result<Position, Error>;

fn unwritable(fault: &io::Error) -> Error {
    Error::disk("this node can't write its audit log", fault)
}

pub(crate) fn too_slow() -> Error {
    Error::new(ErrorCode::Overloaded, "this node's audit log is too slow for the search's deadline")
}

/// A line on its way to the writer thread.
struct WaitingLine {
    /// The number of its request's record.
    record: u64,
    json: Vec<u8>,
    is_first: bool,
    priority: Priority,
    written: oneshot::Sender<Written>,
    _permit: Option<OwnedSemaphorePermit>,
}

/// A handle on the thread that writes the log. That thread writes all waiting lines at once.
pub struct AuditLog {
    folder: PathBuf,
    shares_disk: bool,
    lines: mpsc::UnboundedSender<WaitingLine>,
    permits: Arc<Semaphore>,
    records: AtomicU64,
    grantless: Mutex<GrantlessQuota>,
}

impl AuditLog {
    /// `others` are the folders of the node's data and marks, for which the log must leave room.
    pub fn open(folder: &Path, others: &[&Path]) -> io::Result<Self> {
        let files = AuditFiles::open(folder, others, FILE_BYTES)?;
        let shares_disk = files.shares_disk();
        let mut writer = Writer { files, promised: BTreeMap::new() };
        let (lines, mut waiting) = mpsc::unbounded_channel();
        let runtime = tokio::runtime::Handle::current();
        std::thread::Builder::new().name("audit".into()).spawn(move || {
            let _runtime = runtime.enter();
            let mut batch = Vec::new();
            while waiting.blocking_recv_many(&mut batch, LINES_A_BATCH) > 0 {
                writer.write(std::mem::take(&mut batch));
            }
        })?;
        let permits = Arc::new(Semaphore::new(OPEN_RECORDS));
        Ok(Self {
            folder: folder.to_owned(),
            shares_disk,
            lines,
            permits,
            records: AtomicU64::new(0),
            grantless: Mutex::default(),
        })
    }

    /// Syncs the lines written so far. Call it before the process ends.
    pub async fn sync(&self) {
        let folder = self.folder.clone();
        _ = tokio::task::spawn_blocking(move || files::sync_last_files(&folder)).await;
    }

    /// How much more the log may grow before ordinary requests are refused.
    pub(crate) fn room_bytes(&self) -> io::Result<u64> {
        Ok(files::Space::in_folder(&self.folder, self.shares_disk)?.spare_bytes)
    }

    /// Whether a request by this person, who has no grant, may still have a line.
    pub(crate) fn admits_grantless(&self, name: &str) -> bool {
        self.grantless.lock().take(name, || self.room_bytes().unwrap_or(u64::MAX))
    }

    /// Whether a new record would have to wait until the disk has taken earlier lines.
    pub(crate) fn is_stalled(&self) -> bool {
        self.permits.available_permits() == 0
    }

    /// Opens the record of one request.
    pub(crate) async fn record(&self, entry: AuditEntry, priority: Priority) -> AuditRecord<'_> {
        let permit = self.permits.clone().acquire_owned().await.ok();
        let mut path = Secret::redact(&entry.path);
        path.truncate(path.floor_char_boundary(MAX_PATH_BYTES));
        let user = entry.user.as_deref().map(Secret::redact);
        let entry = AuditEntry { path, user, ..entry };
        AuditRecord { log: self, number: self.records.fetch_add(1, Relaxed), entry, priority, permit }
    }
}

/// The lines of one request. If this is dropped before its end, the client has hung up, and the
/// last line says so.
pub struct AuditRecord<'a> {
    log: &'a AuditLog,
    number: u64,
    entry: AuditEntry,
    priority: Priority,
    /// It goes with the last line.
    permit: Option<OwnedSemaphorePermit>,
}

impl AuditRecord<'_> {
    /// Writes and syncs the first line of a change, and keeps room for its second.
    pub async fn begin(&mut self) -> Result<(), Error> {
        self.write_and_sync(AuditStage::Begun).await
    }

    pub async fn end(mut self, status: u16, accessed: Option<AccessedSnapshot>) -> Result<(), Error> {
        self.write_and_sync(AuditStage::Ended { status, accessed }).await
    }

    /// Like [`Self::end`], but fails if the line is not synced in time. The request must then be refused with that
    /// error, and a second line says that it was.
    pub async fn end_within(
        mut self,
        time_left: Duration,
        status: u16,
        accessed: Option<AccessedSnapshot>,
        status_of: fn(ErrorCode) -> StatusCode,
    ) -> Result<(), Error> {
        let synced = self.write_and_sync(AuditStage::Ended { status, accessed });
        if let Ok(outcome) = tokio::time::timeout(time_left.max(LEAST_WAIT), synced).await {
            return outcome;
        }
        // A search that had used up its time by itself is `incomplete` on any disk.
        let error = if time_left.is_zero() {
            Error { code: ErrorCode::Incomplete, ..too_slow() }
        } else {
            too_slow()
        };
        drop(self.send(AuditStage::Ended { status: status_of(error.code).as_u16(), accessed: None }));
        Err(error)
    }

    async fn write_and_sync(&mut self, stage: AuditStage) -> Result<(), Error> {
        let position = outcome(self.send(stage)).await?;
        position.sync().await.map_err(|fault| unwritable(&fault))
    }

    fn send(&mut self, stage: AuditStage) -> oneshot::Receiver<Written> {
        let is_first = matches!(stage, AuditStage::Begun);
        let time =
            humantime::format_rfc3339_millis(SystemTime::now().max(SystemTime::UNIX_EPOCH)).to_string();
        let line = AuditLine { time, entry: self.entry.clone(), stage };
        let mut json = serde_json::to_vec(&line).expect("plain data");
        json.push(b'\n');
        let (written, outcome) = oneshot::channel();
        let _permit = self.permit.take_if(|_| !is_first);
        let line =
            WaitingLine { record: self.number, json, is_first, priority: self.priority, written, _permit };
        self.log.lines.send(line).ok();
        outcome
    }
}

impl Drop for AuditRecord<'_> {
    fn drop(&mut self) {
        if self.permit.is_some() {
            drop(self.send(AuditStage::Ended { status: HUNG_UP, accessed: None }));
        }
    }
}

async fn outcome(written: oneshot::Receiver<Written>) -> Written {
    written.await.unwrap_or_else(|_| Err(unwritable(&io::ErrorKind::BrokenPipe.into())))
}

/// Decides which lines there is room for, and writes them.
struct Writer {
    files: AuditFiles,
    /// The bytes that are kept for the second line of each running change, by its record.
    promised: BTreeMap<u64, u64>,
}

impl Writer {
    fn write(&mut self, lines: Vec<WaitingLine>) {
        let promised_bytes: u64 = self.promised.values().sum();
        let wanted_bytes: u64 = lines.iter().map(|line| line.json.len() as u64 + line.promise_bytes()).sum();
        let room = self.files.make_room(promised_bytes + wanted_bytes);
        let mut left_bytes = room.as_ref().map_or(0, |bytes| bytes.saturating_sub(promised_bytes));
        let (taken, refused): (Vec<_>, Vec<_>) =
            lines.into_iter().partition(|line| self.take_room(line, &mut left_bytes));
        if !taken.is_empty() {
            let json = Vec::from_iter(taken.iter().map(|line| &line.json[..])).concat();
            let written = self.files.append(&json).map_err(|fault| unwritable(&fault));
            taken.into_iter().for_each(|line| _ = line.written.send(written.clone()));
        }
        if !refused.is_empty() {
            let refusal = unwritable(&room.err().unwrap_or_else(|| io::ErrorKind::StorageFull.into()));
            refused.into_iter().for_each(|line| _ = line.written.send(Err(refusal.clone())));
        }
    }

    /// Takes what `line` needs from `left_bytes`, or returns false if it may not have that much.
    fn take_room(&mut self, line: &WaitingLine, left_bytes: &mut u64) -> bool {
        if self.promised.remove(&line.record).is_some() {
            return true;
        }
        let needed_bytes = line.json.len() as u64 + line.promise_bytes();
        if *left_bytes < needed_bytes + line.priority.bytes_to_leave() {
            return false;
        }
        *left_bytes -= needed_bytes;
        if line.is_first {
            self.promised.insert(line.record, line.promise_bytes());
        }
        true
    }
}

impl WaitingLine {
    /// The room to keep for the line that will follow this one.
    fn promise_bytes(&self) -> u64 {
        if self.is_first { self.json.len() as u64 + OUTCOME_BYTES } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_change_begins_only_once_its_first_line_is_synced() {
        let folder = tempfile::tempdir().unwrap();
        let log = AuditLog::open(folder.path(), &[]).unwrap();
        let mut change = log.record(AuditEntry::default(), Priority::Ordinary).await;
        change.begin().await.unwrap();
        let begun_bytes = std::fs::metadata(folder.path().join("audit-000001.jsonl")).unwrap().len();
        let ended = outcome(change.send(AuditStage::Ended { status: 200, accessed: None })).await.unwrap();
        assert!(begun_bytes > 0 && ended.synced_bytes().await >= begun_bytes);
    }

    #[tokio::test]
    async fn a_read_is_answered_only_once_its_line_is_synced() {
        let folder = tempfile::tempdir().unwrap();
        let log = AuditLog::open(folder.path(), &[]).unwrap();
        let record = || log.record(AuditEntry::default(), Priority::Ordinary);
        record().await.end(200, None).await.unwrap();
        let ended_bytes = std::fs::metadata(folder.path().join("audit-000001.jsonl")).unwrap().len();
        let next = outcome(record().await.send(AuditStage::Begun)).await.unwrap();
        assert!(ended_bytes > 0 && next.synced_bytes().await >= ended_bytes);
    }
}
