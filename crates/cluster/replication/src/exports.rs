//! The checkpoints that peers are copying from this node.
//!
//! An export is *pinned* for the peer that asked for it, so that its files stay readable even if merges
//! replace them meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tideline_index::{CheckpointExport, FileListing};
use tideline_model::{Digest, Error, ErrorCode, NodeId, Result, Snapshot};
use tideline_scheduler::note_sent_bytes;
use tideline_state::ShardRef;
use tideline_transport::encode;
use tokio::time::{Instant, sleep_until};

use crate::Replicas;
use crate::messages::Supply;

/// An export that nobody has read for this long is dropped.
const MAX_IDLE: Duration = Duration::from_secs(30);

/// The pinned exports, and the limit on the rate at which they are sent.
pub(crate) struct Exports {
    pinned: Mutex<BTreeMap<(NodeId, ShardRef), Pinned>>,
    bytes_per_second: u64,
    /// The time at which the next chunk may be sent.
    next_turn: Mutex<Instant>,
}

struct Pinned {
    export: Arc<CheckpointExport>,
    used: Instant,
}

impl Exports {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { pinned: Mutex::default(), bytes_per_second, next_turn: Mutex::new(Instant::now()) }
    }

    pub fn pin(&self, reader: NodeId, shard: ShardRef, export: Arc<CheckpointExport>) {
        self.pinned.lock().insert((reader, shard), Pinned { export, used: Instant::now() });
    }

    pub fn pinned(&self, reader: NodeId, shard: ShardRef) -> Result<Arc<CheckpointExport>> {
        let mut pinned = self.pinned.lock();
        let ended = || Error::new(ErrorCode::NotFound, "the export has ended");
        let Pinned { export, used } = pinned.get_mut(&(reader, shard)).ok_or_else(ended)?;
        *used = Instant::now();
        Ok(export.clone())
    }

    pub fn drop_stale(&self) {
        self.pinned.lock().retain(|_, pinned| pinned.used.elapsed() < MAX_IDLE);
    }

    /// Reserves time for sending `bytes` at the limited rate, and returns when the sending may begin.
    pub fn book(&self, bytes: u64) -> Instant {
        let mut next_turn = self.next_turn.lock();
        let turn = Instant::now().max(*next_turn);
        *next_turn = turn + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64);
        turn
    }
}

impl Replicas {
    /// Pins a checkpoint that includes the write `through` for the peer `to`, and returns the list of its files.
    pub(crate) async fn export(
        &self,
        to: NodeId,
        shard_ref: ShardRef,
        through: Snapshot,
    ) -> Supply<FileListing> {
        let Some(replica) = self.replica(shard_ref) else { return Supply::Unknown };
        let index = match replica.index_through(through) {
            Supply::Here(index) => index,
            Supply::Unknown => return Supply::Unknown,
            Supply::Absent => return Supply::Absent,
        };
        // It is about to be found to be of a history that the log has lost.
        let is_ahead =
            self.log.cluster_state().shard(shard_ref).is_some_and(|it| it.last_write() < index.applied());
        if is_ahead && self.quarantine.holds(shard_ref) {
            return Supply::Unknown;
        }
        if index.durable() < through
            && let Err(error) = self.checkpoint(&index).await
        {
            self.env.failures.report("checkpoint", &error.within(shard_ref));
            return Supply::Unknown;
        }
        replica.grown.notify_one();
        let export = self.env.blocking(move || index.export()).await;
        let listing = export.listing().clone();
        self.exports.pin(to, shard_ref, export.into());
        Supply::Here(listing)
    }

    /// Returns an encoded `Result<Bytes>`. Reading it may wait for the disk, which an async thread must never do.
    pub(crate) async fn chunk(&self, to: NodeId, shard_ref: ShardRef, file: Digest, offset: u64) -> Bytes {
        let (export, bytes) = (self.exports.pinned(to, shard_ref), self.settings.chunk_bytes as usize);
        let durable = export.as_ref().map(|it| it.listing().durable).unwrap_or_default();
        let read = move || {
            let chunk = encode(&export.and_then(|it| it.read(file, offset, bytes)));
            note_sent_bytes(chunk.len());
            chunk
        };
        let chunk = self.for_copy_of(shard_ref, durable, read).await;
        sleep_until(self.exports.book(chunk.len() as u64)).await;
        chunk
    }
}
