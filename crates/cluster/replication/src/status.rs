//! What a node reports about its replicas, to operators and to its peers.

use serde::{Deserialize, Serialize};
use tideline_index::View;
use tideline_model::{CollectionId, Error, NodeId, ShardId, Snapshot};
use tideline_state::{Backlog, Incarnation, ShardRef};

use crate::Replicas;

impl Replicas {
    /// This node's first replica of the collection, as far as it has got. It is good only for estimates.
    pub fn any_shard(&self, collection: CollectionId) -> Option<View> {
        let [first, last] = [0, u32::MAX].map(|shard| ShardRef { collection, shard: ShardId(shard) });
        let index = self.replica_table.borrow().replicas.range(first..=last).next()?.1.serving_index()?;
        Some(index.view(index.applied()))
    }
}

#[derive(Clone, Debug, Default)]
pub struct ReplicationStatus {
    /// `None` until this start of the node is registered.
    pub incarnation: Option<Incarnation>,
    pub replicas: Vec<ReplicaStatus>,
    /// The size of the log of parts.
    pub part_bytes: u64,
    /// How many merges of segment files have ended since the node started.
    pub merges: u64,
    /// How often a part has been indexed by itself since then. Once for each large part is the least.
    pub indexed_parts: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub shard: ShardRef,
    pub phase: ReplicaPhase,
    /// The last write that searches can see.
    pub applied: Snapshot,
    /// The last write in the replica's checkpoint.
    pub durable: Snapshot,
    /// The committed writes that the replica knows of and has yet to apply.
    pub lag: Backlog,
}

/// Where a replica is on its way from being opened to serving searches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaPhase {
    /// The collection has just been created. Searches wait for the moment that it takes to open the replica.
    Starting,
    /// The replica is checking its files, replaying writes, or comparing its content with the hash chain.
    Rejoining,
    /// The replica is copying a peer's checkpoint.
    Copying {
        from: NodeId,
        copied_bytes: u64,
        total_bytes: u64,
    },
    Serving,
    /// Data that the replica needs is damaged or missing on every replica. It keeps asking, in case a disk comes back.
    Lost(Error),
}

impl ReplicaPhase {
    pub fn takes_searches(&self) -> bool {
        matches!(self, ReplicaPhase::Starting | ReplicaPhase::Serving)
    }
}
