//! What a node reports about its replicas, to operators and to its peers.

use serde::{Deserialize, Serialize};
use tideline_model::{Error, NodeId, Snapshot};
use tideline_state::{Backlog, Incarnation, ShardRef};

#[derive(Clone, Debug, Default)]
pub struct ReplicationStatus {
    /// `None` until this start is registered.
    pub incarnation: Option<Incarnation>,
    pub replicas: Vec<ReplicaStatus>,
    /// The size of the log of parts.
    pub part_bytes: u64,
    /// Merges of files since this start.
    pub merges: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub shard: ShardRef,
    pub phase: ReplicaPhase,
    pub applied: Snapshot,
    pub durable: Snapshot,
    /// The writes that it knows of and has yet to apply.
    pub lag: Backlog,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaPhase {
    /// Of a collection that has just been created. Searches wait the moment that it takes.
    Starting,
    /// Checking its files, replaying the log, or comparing its content with the cluster state's chain.
    Rejoining,
    Copying {
        from: NodeId,
        copied_bytes: u64,
        total_bytes: u64,
    },
    Serving,
    /// What it needs is damaged or missing on every replica. It keeps asking.
    Lost(Error),
}

impl ReplicaPhase {
    pub fn takes_searches(&self) -> bool {
        matches!(self, ReplicaPhase::Starting | ReplicaPhase::Serving)
    }
}
