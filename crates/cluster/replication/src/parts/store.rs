//! The async front of the log of parts. It runs the disk IO on blocking threads, and lets concurrent appends
//! share a sync.

use std::collections::BTreeSet;
use std::io;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tideline_model::{Digest, Error, ErrorCode, Result, Snapshot};
use tideline_runtime::{Env, is_shortage};
use tideline_state::ShardRef;
use tokio::sync::{RwLock, mpsc, oneshot};
use tokio::time::Instant;

use super::files::PartFiles;
use super::{Lease, LogPlace, Part, PartInFile, Uncommitted};
use crate::settings::Settings;
use crate::space::require_free_space;

/// How many requests may wait for the disk, which is also the most that share one sync.
const QUEUE_LENGTH: usize = 1024;

/// A node's stored parts. All requests that arrive during one sync share the next.
pub(crate) struct PartStore {
    env: Env,
    files: Arc<PartFiles>,
    queue: mpsc::Sender<Append>,
    /// The shards that the node has lost, and whose new parts it refuses, so that none arrives after it has told the
    /// log that it has nothing of them. The lock is held from the check until the parts are in the queue.
    closed: RwLock<BTreeSet<ShardRef>>,
    stuck_since: StuckSince,
}

/// When the first append began after which none has succeeded.
type StuckSince = Arc<Mutex<Option<Instant>>>;

struct Append {
    records: Vec<(Part, Lease)>,
    may_use_reserve: bool,
    synced: oneshot::Sender<Result<()>>,
}

impl PartStore {
    pub async fn open(env: Env, settings: &Settings) -> io::Result<Self> {
        let disk = env.disk.clone();
        let file_bytes = settings.part_file_bytes;
        let min_free_bytes = settings.reserve_bytes / 4;
        let files = Arc::new(env.blocking(move || PartFiles::open(disk, file_bytes, min_free_bytes)).await?);
        let (queue, appends) = mpsc::channel(QUEUE_LENGTH);
        let stuck_since = StuckSince::default();
        tokio::spawn(append_in_groups(
            env.clone(),
            files.clone(),
            appends,
            settings.clone(),
            stuck_since.clone(),
        ));
        Ok(Self { env, files, queue, closed: RwLock::default(), stuck_since })
    }

    /// For how long the disk has been failing or hanging. A lack of room or of descriptors doesn't count.
    pub fn stuck_for(&self) -> Duration {
        self.stuck_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Stores the parts, and returns once they are synced. Fails with `disk_full` if they would cut into the
    /// disk's reserve.
    pub async fn put(&self, parts: Vec<Part>, lease: Lease) -> Result<()> {
        self.append(parts.into_iter().map(|part| (part, lease)).collect(), false).await
    }

    /// Like [`Self::put`], for commit notes. They may use the reserve, since their writes can't be refused any more.
    pub async fn put_notes(&self, notes: Vec<(Part, Lease)>) -> Result<()> {
        if notes.is_empty() { Ok(()) } else { self.append(notes, true).await }
    }

    async fn append(&self, records: Vec<(Part, Lease)>, may_use_reserve: bool) -> Result<()> {
        let (synced, outcome) = oneshot::channel();
        let closed = self.closed.read().await;
        let is_late =
            |(part, lease): &&(Part, Lease)| matches!(lease, Lease::Until(_)) && closed.contains(&part.shard);
        if let Some((part, _)) = records.iter().find(is_late) {
            return Err(Error::new(
                ErrorCode::ShardUnavailable,
                format!("it no longer holds {}", part.shard),
            ));
        }
        let _ = self.queue.send(Append { records, may_use_reserve, synced }).await;
        drop(closed);
        outcome
            .await
            .unwrap_or_else(|_| Err(Error::disk("storing parts", &io::ErrorKind::Interrupted.into())))
    }

    /// Refuses new parts of these shards from now on, and waits for those that it has accepted.
    pub async fn close(&self, shards: &[ShardRef]) -> Result<()> {
        self.closed.write().await.extend(shards);
        self.append(Vec::new(), true).await
    }

    pub async fn has_closed_any(&self, parts: &[Part]) -> bool {
        let closed = self.closed.read().await;
        parts.iter().any(|part| closed.contains(&part.shard))
    }

    /// Takes parts of the shards again for which `is_open` holds.
    pub async fn reopen(&self, is_open: impl Fn(ShardRef) -> bool) {
        self.closed.write().await.retain(|&shard| !is_open(shard));
    }

    /// Returns the part, or `None` if it is absent, damaged or unreadable. If the node is only short of file
    /// descriptors or memory this fails instead, so that the part is not taken for lost.
    pub async fn get(&self, name: Digest) -> Result<Option<Part>> {
        self.unless_unreadable(self.with_files(move |files| files.read(name)).await)
    }

    /// Like [`Self::get`], but leaves the part in its file.
    pub async fn open_part(&self, name: Digest) -> Result<Option<PartInFile>> {
        self.unless_unreadable(self.with_files(move |files| files.open_part(name)).await)
    }

    /// See [`PartFiles::read_piece`].
    pub async fn piece(&self, name: Digest, offset: u64, bytes: u64) -> Result<Option<Bytes>> {
        self.unless_unreadable(self.with_files(move |it| it.read_piece(name, offset, bytes as usize)).await)
    }

    fn unless_unreadable<T>(&self, read: io::Result<Option<T>>) -> Result<Option<T>> {
        read.or_else(|cause| {
            let error = Error::disk("reading a part", &cause);
            self.env.failures.report("read_part", &error);
            if is_shortage(&cause) { Err(error) } else { Ok(None) }
        })
    }

    pub fn has(&self, name: Digest) -> bool {
        self.files.has(name)
    }

    pub fn is_damaged(&self, name: Digest) -> bool {
        self.files.is_damaged(name)
    }

    pub fn damaged_writes(&self) -> Vec<(ShardRef, Snapshot)> {
        self.files.damaged_writes()
    }

    /// Records that the part belongs to write `number`. It can then be deleted as soon as that write is
    /// trimmed, which may be long before it would expire.
    pub fn note_commit(&self, name: Digest, number: Snapshot) {
        self.files.extend(name, Lease::Committed(number));
    }

    /// Runs blocking `work` on the files.
    pub async fn with_files<T: Send + 'static>(
        &self,
        work: impl FnOnce(&PartFiles) -> T + Send + 'static,
    ) -> T {
        let files = self.files.clone();
        self.env.blocking(move || work(&files)).await
    }

    /// See [`PartFiles::noted`].
    pub fn noted(&self) -> Vec<LogPlace> {
        self.files.noted()
    }

    pub fn shards(&self) -> BTreeSet<ShardRef> {
        self.files.shards()
    }

    pub fn uncommitted(&self) -> Vec<Uncommitted> {
        self.files.uncommitted()
    }

    pub fn bytes(&self) -> u64 {
        self.files.bytes()
    }
}

/// The task that writes parts. It takes all the requests that are waiting, and stores them with one sync.
async fn append_in_groups(
    env: Env,
    files: Arc<PartFiles>,
    mut appends: mpsc::Receiver<Append>,
    settings: Settings,
    stuck_since: StuckSince,
) {
    let mut group = Vec::new();
    while appends.recv_many(&mut group, QUEUE_LENGTH).await > 0 {
        let (disk, files, stuck_since, began) =
            (env.disk.clone(), files.clone(), stuck_since.clone(), Instant::now());
        let bytes = group.iter().flat_map(|append| &append.records).map(|(part, _)| part.size()).sum();
        let room_bytes = settings.reserve_bytes + bytes;
        let overdue_at = Instant::now() + settings.timeout_for(bytes);
        let requests = Vec::from_iter(group.iter_mut().map(|it| (take(&mut it.records), it.may_use_reserve)));
        let store = move || {
            let room = require_free_space(&*disk, room_bytes);
            let admitted =
                requests.into_iter().filter(|(_, may_use_reserve)| room.is_ok() || *may_use_reserve);
            let records = Vec::from_iter(admitted.flat_map(|(records, _)| records));
            if records.is_empty() {
                return (room, Ok(()));
            }
            stuck_since.lock().get_or_insert(began);
            let stored = files.append(&records, overdue_at);
            if !stored.as_ref().is_err_and(|it| it.kind() != io::ErrorKind::StorageFull && !is_shortage(it)) {
                *stuck_since.lock() = None;
            }
            (room, stored.map_err(|error| Error::disk("storing parts", &error)))
        };
        let (room, stored) = env.blocking_on(bytes, store).await;
        for append in group.drain(..) {
            let room = if append.may_use_reserve { Ok(()) } else { room.clone() };
            let _ = append.synced.send(room.and(stored.clone()));
        }
    }
}
