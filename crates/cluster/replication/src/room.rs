//! How much disk and memory the replicas leave for writes.

use std::ops::RangeBounds;

use tideline_model::{CollectionId, Result, ShardId};
use tideline_runtime::{Charge, Purpose};
use tideline_state::{ShardRef, Size};

use crate::Replicas;
use crate::parts::Part;
use crate::space::{free_bytes, require_bytes, require_free_space};

/// No file is nearly this large. With so much free, a write need not look at the files of other
/// collections, of which a node may have tens of thousands.
const AMPLE_BYTES: u64 = 8 << 30;

impl Replicas {
    /// Checks that the disk would still have room for a checkpoint after taking this part. Only a checkpoint
    /// allows parts to be deleted, so if parts took the room that it needs, the disk would stay full for good.
    pub(crate) async fn await_space_to_checkpoint(&self, part: &Part, all_bytes: u64) -> Result<()> {
        let Some(replica) = self.replica(part.shard) else { return Ok(()) };
        let unsaved_bytes = replica.await_checkpoints(&self.settings).await + part.size();
        let disk = self.env.disk.clone();
        let bytes = self.settings.checkpoint_min_free_bytes() + unsaved_bytes + all_bytes;
        self.env.blocking(move || require_free_space(&*disk, bytes)).await
    }

    /// Checks that the node's largest file could still be rewritten after taking `bytes` more for the
    /// collection. Otherwise writes could fill the disk so far that a purge would never be erased.
    pub(crate) async fn require_room_to_erase(&self, collection: CollectionId, bytes: u64) -> Result<()> {
        let disk = self.env.disk.clone();
        let free_bytes = self.env.blocking(move || free_bytes(&*disk)).await?;
        let [first, last] = [0, u32::MAX].map(|shard| ShardRef { collection, shard: ShardId(shard) });
        let own_bytes = self.bytes_to_rewrite(first..=last) + bytes;
        require_bytes(free_bytes, self.space.room_to_keep(own_bytes))?;
        if free_bytes >= self.space.room_to_keep(own_bytes + AMPLE_BYTES) {
            return Ok(());
        }
        let any_bytes = self.bytes_to_rewrite(..);
        // If something else has taken the room already, refusing would stop all collections and erase nothing.
        if !self.space.could_erase(any_bytes, free_bytes) && self.is_erasing().await {
            return Ok(());
        }
        require_bytes(free_bytes, self.space.room_to_keep(any_bytes + bytes))
    }

    /// How much disk writes can still take before they are refused.
    pub(crate) async fn bytes_for_writes(&self) -> u64 {
        self.free_disk_bytes().await.saturating_sub(self.space.room_to_keep(self.bytes_to_rewrite(..)))
    }

    async fn has_disk_for_writes(&self) -> bool {
        self.free_disk_bytes().await > self.space.room_to_keep(AMPLE_BYTES)
            || self.bytes_for_writes().await > 0
    }

    async fn free_disk_bytes(&self) -> u64 {
        let disk = self.env.disk.clone();
        self.env.blocking(move || free_bytes(&*disk)).await.unwrap_or(u64::MAX)
    }

    /// The size of the largest file of these replicas, and of all that they have yet to save.
    fn bytes_to_rewrite(&self, shards: impl RangeBounds<ShardRef>) -> u64 {
        let (mut largest_bytes, mut unsaved_bytes) = (0, 0);
        for index in self.replica_table.borrow().replicas.range(shards).filter_map(|it| it.1.index()) {
            largest_bytes = index.largest_file_bytes().max(largest_bytes);
            unsaved_bytes += index.unsaved_bytes();
        }
        largest_bytes + unsaved_bytes
    }

    /// Whether this node has yet to erase a purge, even one that has only just been acknowledged.
    async fn is_erasing(&self) -> bool {
        let Ok(cluster_state) = self.log.read_index().await else { return false };
        cluster_state.collections().any(|collection| collection.erasing().contains(&self.peers.me()))
    }

    /// Reserves the memory for receiving parts whole. They are there once in the message and once decoded.
    pub(crate) fn reserve_for_message(&self, bytes: u64) -> Result<Charge> {
        let reserved = self.env.memory.reserve(bytes.saturating_mul(2), Purpose::Write);
        reserved.map_err(|error| error.within("receiving the write"))
    }

    pub(crate) async fn has_room_for(&self, shard: ShardRef) -> bool {
        self.has_disk_for_writes().await && !self.replica(shard).is_some_and(|replica| replica.lacks_room())
    }

    /// Whether what stays in memory has used up [`Self::spare_room`], apart from all work in progress.
    pub(crate) fn is_memory_filled(&self) -> bool {
        let memory = &self.env.memory;
        let passing_bytes = Purpose::ALL.iter().map(|&(purpose, _)| memory.reserved_bytes(purpose)).sum();
        memory.needed_bytes().saturating_sub(passing_bytes) >= self.memory_for_replicas()
    }

    fn memory_for_replicas(&self) -> u64 {
        self.env.memory.limit_bytes() / 10 * 7
    }

    /// Writes keep a tenth of the disk that replicas and writes share, and a twentieth of the memory limit.
    pub(crate) async fn spare_room(&self) -> Size {
        let (free_bytes, memory) = (self.bytes_for_writes().await, &self.env.memory);
        let stored_bytes: u64 = self.replicas().iter().map(|replica| replica.stored_bytes()).sum();
        Size {
            disk_bytes: free_bytes.saturating_sub(free_bytes / 10 + stored_bytes / 10),
            memory_bytes: self.memory_for_replicas().saturating_sub(memory.needed_bytes()),
        }
    }
}
