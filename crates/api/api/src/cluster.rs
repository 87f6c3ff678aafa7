use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What one node has heard of the cluster. It is given without a quorum too, so it may be behind.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ClusterBody {
    /// The node that answered.
    pub node: String,
    /// Why that node is not ready, if it is not.
    pub waiting_for: Option<String>,
    /// How far it has followed the log.
    pub position: u64,
    /// The cluster's version. Features of a later one are refused until every node supports it.
    #[serde(default = "first_version")]
    pub version: u32,
    pub leader: Option<String>,
    pub nodes: Vec<NodeBody>,
    pub shards: Vec<ShardBody>,
    /// The replicas on the node that answered. Only a replica's own node knows its state.
    pub replicas: Vec<LocalReplica>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeBody {
    pub name: String,
    pub url: String,
    pub machine: String,
    pub zone: String,
    pub voter: bool,
    /// Whether the leader has heard of it lately.
    pub alive: bool,
    pub draining: bool,
    /// The newest cluster version that its program supports.
    #[serde(default = "first_version")]
    pub supports_version: u32,
    /// How many shards it holds or is being given.
    pub replicas: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ShardBody {
    pub collection: String,
    pub shard: u32,
    pub last_write: u64,
    pub replicas: Vec<ReplicaBody>,
    pub moving: Option<MoveBody>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReplicaBody {
    pub node: String,
    /// How far its checkpoint goes. Later writes are on its disk as parts.
    pub checkpoint: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MoveBody {
    /// Null if no replica leaves, because the shard is gaining one.
    pub from: Option<String>,
    pub to: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReplicasBody {
    /// What each node that answered says of its own replicas.
    pub nodes: BTreeMap<String, Vec<LocalReplica>>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LocalReplica {
    pub collection: String,
    pub shard: u32,
    #[serde(flatten)]
    pub state: ReplicaState,
    pub applied: u64,
    /// The writes that it knows of and has yet to apply.
    pub lag_writes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum ReplicaState {
    Serving,
    Rejoining,
    Copying {
        from: String,
        copied_bytes: u64,
        total_bytes: u64,
    },
    /// What it needs is damaged or missing on every replica.
    Lost {
        cause: String,
    },
}

/// The answer to a request that has nothing to say but that it succeeded.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Done {}

/// Nodes of version 1 name none.
fn first_version() -> u32 {
    tideline_model::Version::V1.0
}
