//! The async front of the log of parts. It runs the disk IO on blocking threads, and lets concurrent appends
//! share a sync.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use tideline_model::{Digest, Error, Result, Snapshot};
use tideline_runtime::{Env, is_shortage};
use tideline_state::{ClusterState, ShardRef};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::files::PartFiles;
use super::{Lease, Part, Settled, Unclaimed, Uncommitted};
use crate::settings::Settings;
use crate::space::require_free_space;

/// How many requests may wait for the disk, which is also the most that share one sync.
const QUEUE_LENGTH: usize = 1024;

/// A node's stored parts. All requests that arrive during one sync share the next.
pub(crate) struct PartStore {
    env: Env,
    files: Arc<PartFiles>,
    queue: mpsc::Sender<Append>,
}

struct Append {
    parts: Vec<Part>,
    lease: Lease,
    synced: oneshot::Sender<Result<()>>,
}

impl PartStore {
    pub async fn open(env: Env, settings: &Settings) -> io::Result<Self> {
        let disk = env.disk.clone();
        let file_bytes = settings.part_file_bytes;
        let min_free_bytes = settings.reserve_bytes / 4;
        let files = Arc::new(env.blocking(move || PartFiles::open(disk, file_bytes, min_free_bytes)).await?);
        let (queue, appends) = mpsc::channel(QUEUE_LENGTH);
        tokio::spawn(append_in_groups(env.clone(), files.clone(), appends, settings.clone()));
        Ok(Self { env, files, queue })
    }

    /// Stores the parts, and returns once they are synced. Fails with `disk_full` if they would cut into the
    /// disk's reserve.
    pub async fn put(&self, parts: Vec<Part>, lease: Lease) -> Result<()> {
        let (synced, outcome) = oneshot::channel();
        let _ = self.queue.send(Append { parts, lease, synced }).await;
        outcome
            .await
            .unwrap_or_else(|_| Err(Error::disk("storing parts", &io::ErrorKind::Interrupted.into())))
    }

    /// Returns the part, or `None` if it is absent, damaged or unreadable. If the node is only short of file
    /// descriptors or memory this fails instead, so that the part is not taken for lost.
    pub async fn get(&self, name: Digest) -> Result<Option<Part>> {
        let files = self.files.clone();
        self.env.blocking(move || files.read(name)).await.or_else(|cause| {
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

    /// See [`PartFiles::collect`].
    pub async fn collect(&self, cluster_state: Arc<ClusterState>) -> io::Result<()> {
        let files = self.files.clone();
        self.env.blocking(move || files.collect(&cluster_state)).await
    }

    /// See [`PartFiles::release_saved`].
    pub async fn release_saved(&self, saved: BTreeMap<ShardRef, Snapshot>) {
        let files = self.files.clone();
        self.env.blocking(move || files.release_saved(&saved)).await
    }

    /// See [`PartFiles::keep_all`].
    pub async fn keep_all(&self) -> io::Result<()> {
        let files = self.files.clone();
        self.env.blocking(move || files.keep_all()).await
    }

    /// See [`PartFiles::hold_unclaimed`].
    pub async fn hold_unclaimed(
        &self,
        earlier: BTreeMap<Digest, Unclaimed>,
        settled: Settled,
        may_have_gone_back: bool,
        cluster_state: Arc<ClusterState>,
    ) {
        let files = self.files.clone();
        self.env
            .blocking(move || files.hold_unclaimed(earlier, settled, may_have_gone_back, &cluster_state))
            .await
    }

    pub fn settled(&self) -> Settled {
        self.files.settled()
    }

    pub fn unclaimed(&self) -> BTreeMap<Digest, Unclaimed> {
        self.files.unclaimed()
    }

    pub fn is_unclaimed(&self, name: Digest) -> bool {
        self.files.is_unclaimed(name)
    }

    /// See [`PartFiles::unclaimed_of`].
    pub fn unclaimed_of(&self, shard: ShardRef) -> Vec<(Digest, Unclaimed)> {
        self.files.unclaimed_of(shard)
    }

    /// See [`PartFiles::append_unclaimed`].
    pub async fn append_unclaimed(&self, parts: Vec<(Part, Unclaimed)>) -> io::Result<()> {
        let files = self.files.clone();
        self.env.blocking(move || files.append_unclaimed(&parts)).await
    }

    pub fn unclaimed_bytes(&self) -> u64 {
        self.files.unclaimed_bytes()
    }

    pub fn let_go(&self, name: Digest) {
        self.files.let_go(name);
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
) {
    let mut group = Vec::new();
    while appends.recv_many(&mut group, QUEUE_LENGTH).await > 0 {
        let leased =
            group.iter().flat_map(|append| append.parts.iter().map(|part| (part.clone(), append.lease)));
        let parts: Vec<_> = leased.collect();
        let disk = env.disk.clone();
        let files = files.clone();
        let bytes = parts.iter().map(|(part, _)| part.size()).sum();
        let room_bytes = settings.reserve_bytes + bytes;
        let overdue_at = Instant::now() + settings.timeout_for(bytes);
        let outcome = env.blocking_on(bytes, move || {
            require_free_space(&*disk, room_bytes)?;
            files.append(&parts, overdue_at).map_err(|error| Error::disk("storing parts", &error))
        });
        let outcome = outcome.await;
        for append in group.drain(..) {
            let _ = append.synced.send(outcome.clone());
        }
    }
}
