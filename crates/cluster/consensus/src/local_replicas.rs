//! What the log asks of the replicas on its own node, for a leader or a recovering voter that wants to know.

use futures::future::BoxFuture;
use tideline_state::{LogPlace, ShardRef, Size, Workloads};

pub trait LocalReplicas: Send + Sync {
    /// The newest commit that the node's disk has evidence of, or `None` until the disk has been read.
    fn newest_note(&self) -> Option<LogPlace>;

    /// Whether the replica of this shard is serving.
    fn serves(&self, shard: ShardRef) -> bool;

    /// Whether the disk would take writes, and the replica of this shard is not stuck for want of disk or memory.
    fn has_room_for(&self, shard: ShardRef) -> BoxFuture<'_, bool>;

    /// How much more the replicas may take while writes keep their room.
    fn spare_room(&self) -> BoxFuture<'_, Size>;

    /// How busy all nodes have lately been, if this one leads.
    fn workloads(&self) -> Workloads;
}
