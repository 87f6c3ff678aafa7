//! The checkpoints that peers are copying from this node.
//!
//! An export is *pinned* for the peer that asked for it, so that its files stay readable even if merges
//! replace them meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_index::CheckpointExport;
use tideline_model::{Error, ErrorCode, NodeId, Result};
use tideline_state::ShardRef;
use tokio::time::Instant;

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
