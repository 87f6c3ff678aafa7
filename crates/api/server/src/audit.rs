//! The audit log, which has a line of JSON for each request that came with a valid API key.
//!
//! Lines go to `audit-000001.jsonl`, `audit-000002.jsonl` and so on. Only the newest file is ever
//! written, and none is deleted. A request continues only once its line is in the file, so the line
//! survives a crash of the process. The file is synced to disk about a second later. In case the
//! process ends within that second, it is also synced when a node stops and when it starts.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use serde::Serialize;
use tideline_api::Secret;
use tideline_model::{Error, Snapshot};
use tokio::sync::{mpsc, oneshot};

const FILE_BYTES: u64 = 64 << 20;
const SYNC_AFTER: Duration = Duration::from_secs(1);
/// The length of the queue to the writer thread. When it is full, further requests wait.
const WAITING_LINES: usize = 1024;
/// Paths are cut to this length, which fits the longest collection name and the longest id when
/// they are escaped.
const MAX_PATH_CHARS: usize = 1024;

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

/// The collection and snapshot that a request read or wrote.
#[derive(Clone, Debug, Serialize)]
pub struct AccessedSnapshot {
    pub collection: String,
    pub snapshot: Snapshot,
}

/// A request that may change something gets a line when it begins and another when it ends. A read
/// gets only the second.
#[derive(Serialize)]
#[serde(tag = "stage", rename_all = "snake_case")]
pub enum AuditStage {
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

type Written = Result<(), Error>;

fn unwritable(fault: &io::Error) -> Error {
    Error::disk("this node can't write its audit log", fault)
}

/// A handle on the thread that writes the log. That thread writes all waiting lines at once.
pub struct AuditLog {
    folder: PathBuf,
    lines: mpsc::Sender<(Vec<u8>, oneshot::Sender<Written>)>,
}

impl AuditLog {
    pub fn open(folder: &Path) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        sync_last_files(folder);
        let (sender, mut waiting) = mpsc::channel::<(Vec<u8>, oneshot::Sender<Written>)>(WAITING_LINES);
        let mut files = AuditFiles::new(folder, FILE_BYTES);
        let runtime = tokio::runtime::Handle::current();
        std::thread::Builder::new().name("audit".into()).spawn(move || {
            let _runtime = runtime.enter();
            let mut batch = Vec::new();
            while waiting.blocking_recv_many(&mut batch, WAITING_LINES) > 0 {
                let (lines, senders): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
                let written = files.append(&lines.concat()).map_err(|fault| unwritable(&fault));
                senders.into_iter().for_each(|sender| _ = sender.send(written.clone()));
            }
        })?;
        Ok(Self { folder: folder.to_owned(), lines: sender })
    }

    /// Syncs the lines written so far. Call it before the process ends.
    pub async fn sync(&self) {
        let folder = self.folder.clone();
        _ = tokio::task::spawn_blocking(move || sync_last_files(&folder)).await;
    }

    pub async fn append(&self, entry: &AuditEntry, stage: AuditStage) -> Written {
        let time =
            humantime::format_rfc3339_millis(SystemTime::now().max(SystemTime::UNIX_EPOCH)).to_string();
        let path = Secret::redact(&entry.path).chars().take(MAX_PATH_CHARS).collect();
        let user = entry.user.as_deref().map(Secret::redact);
        let line = AuditLine { time, entry: AuditEntry { path, user, ..entry.clone() }, stage };
        let mut line = serde_json::to_vec(&line).expect("plain data");
        line.push(b'\n');
        let (sender, written) = oneshot::channel();
        self.lines.send((line, sender)).await.ok();
        written.await.unwrap_or_else(|_| Err(unwritable(&io::ErrorKind::BrokenPipe.into())))
    }
}

struct AuditFiles {
    folder: PathBuf,
    file_bytes: u64,
    /// The file being appended to, and its length. It is `None` after a failed write, which may
    /// have left half a line, so that the next line starts a new file.
    newest: Option<(Arc<OpenFile>, u64)>,
}

struct OpenFile {
    file: File,
    sync_is_due: AtomicBool,
}

impl AuditFiles {
    fn new(folder: &Path, file_bytes: u64) -> Self {
        Self { folder: folder.to_owned(), file_bytes, newest: None }
    }

    fn append(&mut self, lines: &[u8]) -> io::Result<()> {
        let (open, bytes) = match self.newest.take().filter(|&(_, bytes)| bytes < self.file_bytes) {
            Some(newest) => newest,
            None => (Arc::new(OpenFile { file: self.empty_file()?, sync_is_due: false.into() }), 0),
        };
        (&open.file).write_all(lines)?;
        if !open.sync_is_due.swap(true, Ordering::SeqCst) {
            tokio::spawn(sync_soon(open.clone()));
        }
        self.newest = Some((open, bytes + lines.len() as u64));
        Ok(())
    }

    /// Opens an empty file to append to. The newest file is reused if it is empty, since otherwise
    /// a full disk would make every attempt create another file.
    fn empty_file(&self) -> io::Result<File> {
        let newest = newest_number(&self.folder)?;
        let path = |number| file_path(&self.folder, number);
        let is_used = fs::metadata(path(newest)).is_ok_and(|file| file.len() > 0);
        let file = File::options().append(true).create(true).open(path(newest + u64::from(is_used)))?;
        File::open(&self.folder)?.sync_all()?;
        Ok(file)
    }
}

fn file_path(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("audit-{number:06}.jsonl"))
}

fn newest_number(folder: &Path) -> io::Result<u64> {
    let number_of = |entry: fs::DirEntry| {
        entry.file_name().to_str()?.strip_prefix("audit-")?.strip_suffix(".jsonl")?.parse::<u64>().ok()
    };
    Ok(fs::read_dir(folder)?.flatten().filter_map(number_of).max().unwrap_or(1))
}

/// Syncs the two newest files, since the last second's lines may have filled one and begun the next.
/// A failure is only logged, because a node must be able to start and stop on a failing disk.
fn sync_last_files(folder: &Path) {
    let synced = newest_number(folder).and_then(|newest| {
        let paths = [newest, newest.saturating_sub(1)].map(|number| file_path(folder, number));
        paths.iter().filter(|path| path.exists()).try_for_each(|path| File::open(path)?.sync_data())
    });
    if let Err(fault) = synced {
        tracing::error!(%fault, "can't sync the audit log");
    }
}

/// Syncs the file after a short delay. This runs apart from the writer thread, so that no request
/// waits for the disk.
async fn sync_soon(open: Arc<OpenFile>) {
    tokio::time::sleep(SYNC_AFTER).await;
    open.sync_is_due.store(false, Ordering::SeqCst);
    if let Ok(Err(fault)) = tokio::task::spawn_blocking(move || open.file.sync_data()).await {
        tracing::error!(%fault, "can't sync the audit log");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_full_file_and_a_restart_each_begin_a_new_file() {
        let folder = tempfile::tempdir().unwrap();
        let mut files = AuditFiles::new(folder.path(), 4);
        for line in ["a\n", "b\n", "c\n"] {
            files.append(line.as_bytes()).unwrap();
        }
        AuditFiles::new(folder.path(), 4).append(b"d\n").unwrap();
        let read = |number| fs::read_to_string(folder.path().join(format!("audit-00000{number}.jsonl")));
        assert_eq!([1, 2, 3].map(|number| read(number).unwrap()), ["a\nb\n", "c\n", "d\n"]);
    }
}
