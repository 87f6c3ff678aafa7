//! What a node's log is started with.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tideline_model::{NodeId, VersionRange};
use tideline_runtime::Disk;
use tideline_state::{NodeSpec, TICK_INTERVAL};

use crate::disks::ClusterRecord;

#[derive(Clone)]
pub struct Config {
    /// This node's description, which it commits to the cluster state when it joins.
    pub me: NodeSpec,
    /// The founding voters and their addresses, which must be the same on every node. Once the cluster is
    /// founded, they are merely the nodes that a starting node asks first.
    pub seeds: BTreeMap<NodeId, String>,
    /// Some nodes that are not seeds, and their addresses. Through them a node without marks finds its cluster
    /// when the seeds are gone, a seed without marks learns that the cluster has been founded, and a voter that has
    /// gone back learns that it has grown.
    pub peers: BTreeMap<NodeId, String>,
    /// Whether whoever starts this process asks it to found a cluster, as [`crate::Log::found`] does. This must not come
    /// from anything that a copy of the machine's disks would contain, unless the node can never have had a peer.
    pub is_asked_to_found: bool,
    /// It is `None` for a node that has no configuration apart from its folders.
    pub cluster_record: Option<Arc<dyn ClusterRecord>>,
    /// How many voters the cluster should grow to: 3 or 5, or 1 if its only voter must stay alone.
    /// See [`tideline_state::plan_voters`].
    pub voters: usize,
    /// Holds the node's marks, which say that the cluster has been founded, who votes, and how far the log has
    /// got. With more than one voter it must survive the loss of the data folder. A lone node may pass
    /// its data disk.
    pub bootstrap_disk: Arc<dyn Disk>,
    pub settings: Settings,
}

/// Sizes and intervals. None of them bears on safety.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The least number of entries between two Raft snapshots. As many entries are kept behind the last snapshot.
    pub raft_snapshot_entries: u64,
    /// A snapshot is also due once the entries after the last one take this much memory. At most as much is
    /// kept behind it.
    pub raft_snapshot_bytes: usize,
    /// The most that one call carries of a Raft snapshot, a cluster state or a list of commands. A single
    /// command that is larger is sent whole, unless that has failed.
    pub chunk_bytes: usize,
    /// How many recent commands a node keeps for its followers. A follower that is further behind gets the
    /// whole cluster state.
    pub tail_commands: usize,
    /// The limit on the total size of those commands.
    pub tail_bytes: usize,
    /// How many bytes of commands the reply to a poll, a read or a commit may carry.
    pub tail_page_bytes: usize,
    /// How many children each node has in the tree of followers.
    pub fan_out: usize,
    /// In a cluster of more nodes than this, frames and small calls go through relays.
    pub direct_nodes: usize,
    /// How long a node may be silent before its vote and its replicas are moved to other nodes.
    pub dead_after: Duration,
    /// The same, if its whole zone is silent. A zone usually comes back, and rebuilding it fills the others. Its
    /// votes move after `dead_after` at the latest, since that is cheap.
    pub zone_wait: Duration,
    /// The same for the replicas of a shard that has lost its majority, and so refuses writes.
    pub majority_wait: Duration,
    pub tick_interval: Duration,
    /// How many replicas, and how many bytes of them, may be moving to one node. See [`tideline_state::MoveLimit`].
    pub concurrent_moves: usize,
    pub moving_bytes: u64,
    /// The versions that this node claims to support. Only tests claim anything but the program's own.
    pub versions: VersionRange,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            raft_snapshot_entries: 10_000,
            raft_snapshot_bytes: 128 << 20,
            chunk_bytes: 1 << 20,
            tail_commands: 4096,
            tail_bytes: 64 << 20,
            tail_page_bytes: 256 << 10,
            fan_out: 16,
            direct_nodes: 32,
            dead_after: Duration::from_secs(5 * 60),
            tick_interval: TICK_INTERVAL,
            zone_wait: Duration::from_secs(30 * 60),
            majority_wait: Duration::from_secs(10),
            concurrent_moves: 512,
            moving_bytes: 2 << 30,
            versions: VersionRange::SUPPORTED,
        }
    }
}

impl Settings {
    /// Lowers the settings to suit a node with a memory limit of `limit_bytes`.
    pub fn fit_memory(&mut self, limit_bytes: u64) {
        let share = |divisor: u64| usize::try_from(limit_bytes / divisor).unwrap_or(usize::MAX);
        self.raft_snapshot_bytes = self.raft_snapshot_bytes.min(share(64));
        self.tail_bytes = self.tail_bytes.min(share(16));
    }

    /// Settings for tests, under which a few nodes, writes and seconds are enough to cause compaction,
    /// relaying and rebalancing.
    pub fn small() -> Self {
        Self {
            raft_snapshot_entries: 16,
            raft_snapshot_bytes: 1 << 20,
            chunk_bytes: 1024,
            tail_commands: 8,
            tail_bytes: 1 << 20,
            tail_page_bytes: 2400,
            fan_out: 1,
            direct_nodes: 3,
            dead_after: Duration::from_secs(10),
            tick_interval: Duration::from_secs(5),
            zone_wait: Duration::from_secs(15),
            majority_wait: Duration::from_secs(6),
            concurrent_moves: 2,
            ..Self::default()
        }
    }
}
