//! Lets a request go on at its snapshot after a split has retired the shards that it began with.
//!
//! The new shards have every snapshot that the old ones had, so the answer is the same.

use std::time::Duration;

use tideline_model::{Error, ErrorCode, Result};
use tideline_scheduler::RequestContext;
use tideline_state::ClusterState;
use tokio::time::timeout;

use crate::coordinator::Coordinator;

/// A failure is held back for at most this long, to learn from the log whether a split has caused it.
const LONGEST_LOG_READ: Duration = Duration::from_secs(5);

impl Coordinator<'_> {
    /// Takes the failure of a step. If the shards that it names have been split since, this turns to their
    /// children, and the caller repeats the step. Otherwise it returns the failure.
    pub async fn follow_split(&mut self, failure: Error) -> Result<()> {
        use ErrorCode::{Incomplete, ShardRejoining, ShardUnavailable};
        if failure.shards.is_empty()
            || !matches!(failure.code, ShardUnavailable | ShardRejoining | Incomplete)
        {
            return Err(failure);
        }
        let log = &self.searcher.log;
        if self.turn_to_children(&log.cluster_state()) {
            return Ok(());
        }
        // A node that was paused has yet to hear of the split.
        let time_left = RequestContext::current().time_left().unwrap_or(Duration::MAX);
        match timeout(LONGEST_LOG_READ.min(time_left / 2), Box::pin(log.read_index())).await {
            Ok(Ok(now)) if self.turn_to_children(&now) => Ok(()),
            _ => Err(failure),
        }
    }

    /// Returns whether the same collection has more shards `now`, and still has the snapshot.
    fn turn_to_children(&mut self, now: &ClusterState) -> bool {
        let Ok(collection) = now.collection(&self.collection.name) else { return false };
        let is_split = (collection.id, collection.uid) == (self.collection.id, self.collection.uid)
            && collection.shard_count() > self.collection.shard_count()
            && now.snapshot_for(collection, Some(self.snapshot)).is_ok();
        if is_split {
            self.collection = collection.clone();
            self.trace.profile().shards = collection.shard_count();
            self.trace.abandoned.lock().clear();
        }
        is_split
    }
}
