//! Lets a request go on at its snapshot after a split or a move has retired the replicas that it began with.
//!
//! The new ones have every snapshot that the old ones had, so the answer is the same.

use std::time::Duration;

use tideline_model::{Error, ErrorCode, Result, ShardId};
use tideline_scheduler::RequestContext;
use tideline_state::ClusterState;
use tokio::time::timeout;

use crate::coordinator::Coordinator;

/// A failure is held back for at most this long, to learn from the log whether a split or a move has caused it.
const LONGEST_LOG_READ: Duration = Duration::from_secs(5);

impl Coordinator<'_> {
    /// Takes the failure of a step. If the shards that it names have been split or moved since, this turns to the
    /// new replicas, and the caller repeats the step. Otherwise it returns the failure.
    pub async fn follow_split(&mut self, failure: Error) -> Result<()> {
        use ErrorCode::{Incomplete, ShardRejoining, ShardUnavailable};
        if failure.shards.is_empty()
            || !matches!(failure.code, ShardUnavailable | ShardRejoining | Incomplete)
        {
            return Err(failure);
        }
        let log = &self.searcher.log;
        if self.turn_to_successors(&log.cluster_state(), &failure.shards) {
            return Ok(());
        }
        // A node that was paused has yet to hear of the change.
        let time_left = RequestContext::current().time_left().unwrap_or(Duration::MAX);
        match timeout(LONGEST_LOG_READ.min(time_left / 2), Box::pin(log.read_index())).await {
            Ok(Ok(now)) if self.turn_to_successors(&now, &failure.shards) => Ok(()),
            _ => Err(failure),
        }
    }

    /// Returns whether the same collection has more shards `now`, or a new holder of a `failed` one, and still has the snapshot.
    fn turn_to_successors(&mut self, now: &ClusterState, failed: &[ShardId]) -> bool {
        let Ok(collection) = now.collection(&self.collection.name) else { return false };
        let has_moved = |&shard: &ShardId| {
            self.collection.shard(shard).zip(collection.shard(shard)).is_some_and(|(was, is)| {
                let is_new = |node| was.replicas.iter().all(|old| old.node != node);
                is.placed_at > was.placed_at && is.replicas.iter().any(|it| is_new(it.node))
            })
        };
        let has_successors = (collection.id, collection.uid) == (self.collection.id, self.collection.uid)
            && (collection.shard_count() > self.collection.shard_count() || failed.iter().any(has_moved))
            && now.snapshot_for(collection, Some(self.snapshot)).is_ok();
        if has_successors {
            self.collection = collection.clone();
            self.trace.profile().shards = collection.shard_count();
            self.trace.abandoned.lock().clear();
        }
        has_successors
    }
}
