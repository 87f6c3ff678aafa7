//! The rules for parts that a start finds without a commit, and keeps in case the log has lost it.
//!
//! A client is answered before the replicas have recorded the commit. So if the log and all marks go back by a
//! moment, the disk is bit for bit that of a node which stopped with a write in flight. Such parts therefore stay
//! in the files, where a salvage finds them. Nearly always their writes were never acknowledged, so they raise no
//! alarm, and give way to purges of their documents and to the need for room.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Snapshot};
use tideline_state::{ClusterState, ShardRef, TICK_INTERVAL};

use crate::Settings;

const TICKS_KEPT: u64 = 30 * 24 * 3600 / TICK_INTERVAL.as_secs();
const MOST_BYTES: u64 = 1 << 30;
/// They may take one part in this many of the room that is left for writes, or else of the disk's reserve.
const SHARE_OF_DISK: u64 = 8;
/// There may be one for each so many bytes of [`Settings::memory_bytes`].
const MEMORY_BYTES_PER_PART: u64 = 8 << 10;

/// Divides the parts whose commit or expiry the node has seen from those that may still be waiting.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Settled {
    /// The file and the offset from which on the parts may be waiting.
    pub place: (u64, u64),
    /// A position that the log had reached before those were stored.
    pub position: Snapshot,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Unclaimed {
    pub shard: ShardRef,
    pub bytes: u64,
    pub stored_after: Snapshot,
    /// Writes after this position are newer than the part.
    pub found_at: Snapshot,
    ends_at_tick: u64,
}

impl Unclaimed {
    pub fn new(shard: ShardRef, bytes: u64, settled: Settled, cluster_state: &ClusterState) -> Self {
        let (found_at, ends_at_tick) = (cluster_state.position(), cluster_state.ticks() + TICKS_KEPT);
        Self { shard, bytes, stored_after: settled.position, found_at, ends_at_tick }
    }

    /// A collection's number is the position that made it, and the log may have gone back as far as `stored_after`.
    pub fn may_be_of_another_collection(&self) -> bool {
        self.stored_after.0 < self.shard.collection.0
    }

    /// Whether the node may fetch or rewrite it, which takes about four times its size in memory.
    pub fn fits_memory(&self, settings: &Settings) -> bool {
        self.bytes <= settings.memory_bytes
    }

    pub fn may_stay(&self, cluster_state: &ClusterState) -> bool {
        cluster_state.ticks() < self.ends_at_tick && cluster_state.shard(self.shard).is_some()
    }
}

/// The parts for which there is no room. Those of the latest start are the last to go.
pub(crate) fn beyond_budget(
    parts: &BTreeMap<Digest, Unclaimed>,
    free_bytes: u64,
    settings: &Settings,
) -> Vec<Digest> {
    let room_bytes = free_bytes.saturating_sub(settings.reserve_bytes).max(settings.reserve_bytes);
    let mut left_bytes = MOST_BYTES.min(room_bytes / SHARE_OF_DISK);
    let mut left_parts = settings.memory_bytes / MEMORY_BYTES_PER_PART;
    let mut parts = Vec::from_iter(parts);
    parts.sort_by_key(|(_, part)| Reverse(part.found_at));
    parts.retain(|(_, part)| {
        let fits = left_parts > 0 && part.bytes <= left_bytes;
        if fits {
            (left_parts, left_bytes) = (left_parts - 1, left_bytes - part.bytes);
        }
        !fits
    });
    parts.into_iter().map(|(name, _)| *name).collect()
}
