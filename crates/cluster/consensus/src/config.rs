use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tideline_model::{NodeId, VersionRange};
use tideline_runtime::Disk;
use tideline_state::{NodeSpec, TICK_INTERVAL};

#[derive(Clone)]
pub struct Config {
    /// This node. It adds itself to the cluster state.
    pub me: NodeSpec,
    /// The founding voters and their addresses, the same on every node. Once the cluster is
    /// founded, they are only where a node that has just started asks first.
    pub seeds: BTreeMap<NodeId, String>,
    /// How many voters to grow to: 3 or 5. A cluster founded by one voter keeps one, because that
    /// voter's old disk would never ask the others.
    pub voters: usize,
    /// Holds the mark that says the cluster has been founded, and when its voters last changed. With
    /// more than one voter it must outlive the data folder; a lone node may pass its data disk.
    pub bootstrap_disk: Arc<dyn Disk>,
    pub settings: Settings,
}

#[derive(Clone, Debug)]
pub struct Settings {
    /// The least number of entries between two snapshots, and how many are kept behind the last.
    pub raft_snapshot_entries: u64,
    /// The most that one call carries of a snapshot, a cluster state or a run of commands, unless one command is larger.
    pub chunk_bytes: usize,
    /// How many commands a node keeps for followers. One further behind gets the whole cluster state.
    pub tail_commands: usize,
    pub tail_bytes: usize,
    /// The most of those that the reply to a poll, a read or a commit carries.
    pub tail_page_bytes: usize,
    /// How many nodes follow each node.
    pub fan_out: usize,
    /// In a cluster of more nodes than this, frames and small calls go through relays.
    pub direct_nodes: usize,
    /// How long a node may be silent before its vote and its replicas move.
    pub dead_after: Duration,
    pub tick_interval: Duration,
    /// How many replicas may be moving at once.
    pub concurrent_moves: usize,
    /// What the node says that it supports. Only tests claim anything else.
    pub versions: VersionRange,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            raft_snapshot_entries: 10_000,
            chunk_bytes: 1 << 20,
            tail_commands: 4096,
            tail_bytes: 64 << 20,
            tail_page_bytes: 256 << 10,
            fan_out: 16,
            direct_nodes: 32,
            dead_after: Duration::from_secs(5 * 60),
            tick_interval: TICK_INTERVAL,
            concurrent_moves: 8,
            versions: VersionRange::SUPPORTED,
        }
    }
}

impl Settings {
    /// Reaches compaction, relays and repair with a few nodes, writes and seconds.
    pub fn small() -> Self {
        Self {
            raft_snapshot_entries: 16,
            chunk_bytes: 1024,
            tail_commands: 8,
            tail_bytes: 1 << 20,
            tail_page_bytes: 2400,
            fan_out: 1,
            direct_nodes: 3,
            dead_after: Duration::from_secs(10),
            tick_interval: Duration::from_secs(5),
            concurrent_moves: 2,
            versions: VersionRange::SUPPORTED,
        }
    }
}
