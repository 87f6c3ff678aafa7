//! The JSON that describes the cluster's nodes, shards and replicas.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The cluster as one node knows it. A node answers this even without a quorum, so it may be out of
/// date.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ClusterBody {
    /// The node that answered.
    pub node: String,
    /// Why that node is not ready, or null if it is.
    pub waiting_for: Option<String>,
    /// The last position of the cluster's log that this node has applied.
    pub position: u64,
    /// The cluster's version. Features of a later version are refused until every node supports
    /// that version.
    pub version: u32,
    pub leader: Option<String>,
    pub nodes: Vec<NodeBody>,
    pub shards: Vec<ShardBody>,
    /// The replicas on the node that answered. Only a replica's own node knows its state;
    /// `/v1/cluster/replicas` asks all nodes.
    pub replicas: Vec<LocalReplica>,
    /// What the loss of each zone would stop. It is empty unless the cluster has several.
    #[serde(default)]
    pub zones: Vec<ZoneBody>,
    /// For about how much longer repairs are paused, or 0 if they are not.
    #[serde(default)]
    pub repairs_paused_seconds: u64,
    /// What an admin has yet to confirm after a forced recovery: `holds`, `access` or both.
    #[serde(default)]
    pub unconfirmed: Vec<String>,
    /// The splits that are under way, by collection. Their new shards are listed only once they serve.
    #[serde(default)]
    pub splits: BTreeMap<String, crate::SplitProgress>,
}

/// What would stop if a zone failed now, on top of the nodes that are silent already.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ZoneBody {
    pub name: String,
    /// Whether searches and writes would go on.
    pub can_be_lost: bool,
    /// Whether the voters would lose their majority, so that every request would be refused.
    pub stops_the_log: bool,
    /// How many of the zone's shards would be left without a majority, and so refuse writes.
    pub stopped_shards: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PauseRepairs {
    /// For how long from now on, up to a week. With 0, repairs resume.
    #[schema(maximum = 604800)]
    pub seconds: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GoOnWithout {
    /// The numbers of all the absent nodes, as `waiting_for` gives them.
    #[schema(value_type = Vec<u64>, min_items = 1, max_items = 10000)]
    pub nodes: Vec<u32>,
}

/// One member of the cluster.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeBody {
    pub name: String,
    pub url: String,
    pub machine: String,
    pub zone: String,
    pub voter: bool,
    /// Whether the leader has heard from the node recently.
    pub alive: bool,
    pub draining: bool,
    /// Whether the node lacks the disk space or the memory for writes.
    #[serde(default)]
    pub full: bool,
    /// Whether its disk has hung or given errors for some seconds.
    #[serde(default)]
    pub disk_failing: bool,
    /// The newest cluster version that the node's program supports.
    pub supports_version: u32,
    /// How many replicas the node holds or is receiving.
    pub replicas: usize,
}

/// One shard of a collection, and the nodes that hold it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ShardBody {
    pub collection: String,
    pub shard: u32,
    pub last_write: u64,
    pub replicas: Vec<ReplicaBody>,
    pub moving: Option<MoveBody>,
}

/// One node's copy of a shard, as the cluster has recorded it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReplicaBody {
    pub node: String,
    /// The last write in the replica's checkpoint. Later writes are in its node's write-ahead log.
    pub checkpoint: Option<u64>,
}

/// A replica that is being copied to another node.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MoveBody {
    /// Null if no replica leaves, because the shard is gaining one.
    pub from: Option<String>,
    pub to: String,
}

/// The state of the replicas, as their own nodes report it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReplicasBody {
    /// For each node that answered, the state of its own replicas.
    pub nodes: BTreeMap<String, Vec<LocalReplica>>,
}

/// The state of one replica, as its own node reports it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LocalReplica {
    pub collection: String,
    pub shard: u32,
    #[serde(flatten)]
    pub state: ReplicaState,
    pub applied: u64,
    /// How many writes the replica knows of and has not applied yet.
    pub lag_writes: u64,
}

/// Whether a replica can answer searches, and if not, why.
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
    /// The data that the replica needs is damaged or missing on every replica.
    Lost {
        cause: String,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UsageBody {
    /// What each node that answered says of itself.
    pub nodes: BTreeMap<String, NodeUsageBody>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeUsageBody {
    /// The searches that clients sent to this node in the last minute. Its shards also work for other nodes.
    pub searches_per_second: f64,
    /// Those of them that failed with a retryable error or on corrupt data. A client's mistakes don't count.
    pub failures_per_second: f64,
    /// The latency of those that succeeded, if any did.
    pub median_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    /// How often each of them had to read from a disk, on all nodes together and on average.
    #[serde(default)]
    pub disk_reads_per_search: Option<f64>,
    /// The CPU time of the process since it started.
    pub cpu_seconds: f64,
    pub cores: u32,
    /// The memory that the node accounts for. Files that the kernel caches are not included.
    pub memory_used_bytes: u64,
    pub memory_limit_bytes: u64,
    pub disk_free_bytes: Option<u64>,
    /// For each collection, about how much disk this node's replicas take, history included.
    pub collection_bytes: BTreeMap<String, u64>,
}

/// An empty object, which answers a request that has nothing to return. Any other object answers another request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Done {}
