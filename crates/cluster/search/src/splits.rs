//! Lets a request go on at its snapshot after a split or a move has retired the replicas that it began with.
//!
//! The new ones have every snapshot that the old ones had, so the answer is the same.

use std::sync::Arc;
use std::time::Duration;

use tideline_model::{Error, ErrorCode, Result, ShardId, Snapshot};
use tideline_scheduler::RequestContext;
use tideline_state::{ClusterState, Collection};
use tokio::time::timeout;

use crate::coordinator::Coordinator;
use crate::layout::Layout;

/// A failure is held back for at most this long, to learn from the log whether a split or a move has caused it.
const LONGEST_LOG_READ: Duration = Duration::from_secs(5);

impl Coordinator<'_> {
    /// Takes the failure of a step. If the shards that it names have been split or moved since, this turns to the
    /// new replicas, and the caller repeats the step. Otherwise it returns the failure.
    pub async fn follow_split(&mut self, failure: Error) -> Result<()> {
        use ErrorCode::{Incomplete, ShardRejoining, ShardUnavailable};
        if self.dissolve_groups(&failure) {
            return Ok(());
        }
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
            Ok(Ok(now)) => self.require_present(&now, &failure.shards).and(Err(failure)),
            _ => Err(failure),
        }
    }

    /// Names the drop or the closing, if that is why the `failed` shards have no replica.
    fn require_present(&self, now: &ClusterState, failed: &[ShardId]) -> Result<()> {
        let Some(layout) = &self.several else { return now.collection_by_id(self.collection.id).map(drop) };
        layout.members(failed).iter().try_for_each(|shard| {
            let Collection { id, name, .. } = &*layout.collections[usize::from(shard.index)];
            // The next try of a pattern goes on without it.
            let unfinished = |error: Error| Error { code: ErrorCode::Incomplete, ..error.within(name) };
            now.collection_by_id(*id).map(drop).map_err(unfinished)
        })
    }

    /// Returns whether the collection of a `failed` shard has a successor `now`.
    fn turn_to_successors(&mut self, now: &ClusterState, failed: &[ShardId]) -> bool {
        let Some(layout) = &self.several else {
            let Some(collection) = successor(&self.collection, now, failed, self.snapshot) else {
                return false;
            };
            self.collection = collection.clone();
            self.trace.profile().shards = collection.shard_count();
            self.trace.abandoned.lock().clear();
            return true;
        };
        let (mut collections, mut has_turned) = (layout.collections.to_vec(), false);
        for shard in layout.members(failed) {
            let own = &mut collections[usize::from(shard.index)];
            if let Some(collection) = successor(own, now, &[shard.shard], self.snapshot) {
                (*own, has_turned) = (collection.clone(), true);
            }
        }
        if has_turned {
            self.lay_out(Layout::without_groups(collections.into()));
        }
        has_turned
    }
}

/// The same collection as it is `now`, if it has more shards or a new holder of a `failed` one, and still has the snapshot.
fn successor<'a>(
    before: &Collection,
    now: &'a ClusterState,
    failed: &[ShardId],
    snapshot: Snapshot,
) -> Option<&'a Arc<Collection>> {
    let collection = now.collection(&before.name).ok()?;
    let has_moved = |&shard: &ShardId| {
        before.shard(shard).zip(collection.shard(shard)).is_some_and(|(was, is)| {
            let is_new = |node| was.replicas.iter().all(|old| old.node != node);
            is.placed_at > was.placed_at && is.replicas.iter().any(|it| is_new(it.node))
        })
    };
    let has_successors = (collection.id, collection.uid) == (before.id, before.uid)
        && (collection.shard_count() > before.shard_count() || failed.iter().any(has_moved))
        && now.snapshot_for(collection, Some(snapshot)).is_ok();
    has_successors.then_some(collection)
}
