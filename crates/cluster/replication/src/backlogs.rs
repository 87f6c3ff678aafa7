//! Keeps what the shards' queues hold for absent and slow replicas within one budget of memory, and one of disk.
//!
//! Every node has every queue in its cluster state, and a shard's holders also have its parts. While those exceed a
//! budget, the longest queues are cut to one length, as far as a majority have saved their writes. A replica that lacks
//! the writes then copies its shard. `journal/one-budget-for-backlogs.md` has the other designs.

use std::sync::Arc;

use tideline_model::{NodeId, Snapshot, Version};
use tideline_state::{Backlog, ClusterState, Command, Incarnation, ShardRef, ShardState};
use tokio::time::{sleep, timeout};

use crate::Replicas;
use crate::part_collector::IDLE_MAINTENANCE_INTERVAL;

/// The queues may take the lowest memory limit of any node, divided by this.
const LIMIT_PER_QUEUED_BYTE: u64 = 8;
/// What a queued write takes in the cluster state, and in a snapshot of it while that is made or sent.
const STATE_BYTES_PER_WRITE: u64 = 640;
/// What its part and its note take in a holder's catalog.
const CATALOG_BYTES_PER_WRITE: u64 = 768;
/// A node's queued parts may take the disk that they share with new writes, divided by this.
const DISK_PER_QUEUED_BYTE: u64 = 4;

impl Replicas {
    pub(crate) async fn keep_backlogs_within_budget(self: Arc<Self>, incarnation: Incarnation) {
        let mut changes = self.log.changes();
        loop {
            sleep(self.settings.maintenance_interval).await;
            changes.mark_unchanged();
            self.note_memory_limit(incarnation).await;
            let trims = self.trims(&self.log.cluster_state()).await;
            self.propose(trims).await;
            _ = timeout(IDLE_MAINTENANCE_INTERVAL, changes.changed()).await;
        }
    }

    /// How much of its queue a shard keeps for a replica that is copying, as far as this node can tell.
    pub(crate) fn kept_for_copies(&self) -> Backlog {
        self.backlog_share.lock().map_or(self.settings.keep_for_copies, |share| {
            cut_length(share).least(self.settings.keep_for_copies)
        })
    }

    /// Tells the log this node's limit, unless it has that.
    pub(crate) async fn note_memory_limit(&self, incarnation: Incarnation) {
        let (node, bytes) = (self.peers.me(), self.env.memory.limit_bytes());
        let is_news = |state: &ClusterState| {
            state.version() >= Version::V8
                && state
                    .node(node)
                    .is_some_and(|it| it.incarnation == Some(incarnation) && it.memory_limit() != bytes)
        };
        let is_news = is_news(&self.log.cluster_state());
        self.propose(is_news.then_some(Command::NoteMemoryLimit { node, incarnation, bytes })).await;
    }

    async fn propose(&self, command: Option<Command>) {
        if let Some(command) = command
            && let Err(error) = self.log.commit(command).await
        {
            self.env.failures.report("report_progress", &error);
        }
    }

    async fn trims(&self, state: &ClusterState) -> Option<Command> {
        if state.version() < Version::V8 {
            return None;
        }
        let me = self.peers.me();
        let own = Vec::from_iter(state.shards_on(me).filter(|(_, shard)| !shard.pending.is_empty()));
        let own_bytes = Vec::from_iter(own.iter().map(|(_, shard)| (shard.pending.backlog().bytes, 1)));
        let bytes = share_of(self.disk_budget(own_bytes.iter().map(|it| it.0).sum()).await, own_bytes);
        let share = Backlog { writes: share_of_memory(state, me), bytes };
        *self.backlog_share.lock() = Some(share);
        let overlong = own.into_iter().filter(|(_, shard)| shard.pending.backlog().exceeds(share));
        let trims = overlong.filter_map(|(shard_ref, shard)| {
            let through = self.last_to_trim(state, shard_ref, shard, cut_length(share));
            (through > shard.trimmed.number).then_some((shard_ref, through))
        });
        let trims = Vec::from_iter(trims.take(self.settings.replicas_per_report));
        (!trims.is_empty()).then_some(Command::Trim(trims))
    }

    /// It shrinks as the disk fills, but not below the reserve, so that a full disk doesn't make every restart a copy.
    async fn disk_budget(&self, queued_bytes: u64) -> u64 {
        if queued_bytes <= self.settings.reserve_bytes {
            return u64::MAX;
        }
        let shared_bytes = self.bytes_for_writes().await.saturating_add(queued_bytes);
        self.settings.reserve_bytes.max(shared_bytes / DISK_PER_QUEUED_BYTE)
    }

    fn last_to_trim(
        &self,
        state: &ClusterState,
        shard_ref: ShardRef,
        shard: &ShardState,
        keep: Backlog,
    ) -> Snapshot {
        let through = shard.last_write_beyond(keep).min(state.trimmable_through(shard_ref));
        let following =
            shard.holders().filter(|it| self.log.seems_alive(it.node)).filter_map(|it| it.durable);
        let slowest = following.filter(|&durable| durable >= shard.trimmed.number).min().unwrap_or(through);
        // A split ends only at a moment when no replica of any child is behind its queue.
        if shard.role.is_child() {
            return through.min(slowest);
        }
        // A replica that keeps up may have this much unapplied. And a node that is behind has the best use for its own parts.
        let usual =
            Backlog { writes: self.settings.apply_batch.writes, bytes: self.settings.checkpoint_after.bytes };
        let saved_here = shard.holder(self.peers.me()).and_then(|me| me.durable).unwrap_or_default();
        through.min(slowest.max(shard.last_write_beyond(usual))).min(saved_here)
    }
}

/// A queue is cut well below its share, so that it is not cut again at every write.
fn cut_length(share: Backlog) -> Backlog {
    Backlog { writes: share.writes - share.writes / 4, bytes: share.bytes - share.bytes / 4 }
}

/// How many writes each queue may have.
fn share_of_memory(state: &ClusterState, me: NodeId) -> u64 {
    let limit_bytes = state.nodes().map(|node| node.memory_limit()).min().unwrap_or(u64::MAX);
    let queues = state.shards().filter(|(_, shard)| !shard.pending.is_empty()).map(|(_, shard)| {
        let catalog_bytes = shard.holder(me).map_or(0, |_| CATALOG_BYTES_PER_WRITE);
        (shard.pending.len() as u64, STATE_BYTES_PER_WRITE + catalog_bytes)
    });
    share_of(limit_bytes / LIMIT_PER_QUEUED_BYTE, queues.collect())
}

/// The greatest length at which the queues fit in the budget, if those that are shorter stay as they are and the
/// longest grows to it. Each queue comes with its length and the cost of one unit of that.
fn share_of(mut budget: u64, mut queues: Vec<(u64, u64)>) -> u64 {
    queues.sort_unstable();
    let (mut share, mut cost_of_rest) = (budget, queues.iter().map(|it| it.1).sum::<u64>());
    for (length, cost) in queues {
        share = budget / cost_of_rest;
        if length > share {
            break;
        }
        (budget, cost_of_rest) = (budget - length * cost, cost_of_rest - cost);
    }
    share
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_queues_leave_their_share_to_the_long_ones() {
        let share = |lengths: &[u64]| share_of(200, lengths.iter().map(|&length| (length, 2)).collect());
        assert_eq!([share(&[90, 10, 50]), share(&[40; 4]), share(&[10, 20])], [45, 25, 90]);
    }
}
