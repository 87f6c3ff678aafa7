//! Bounds what an attempt takes for each of its shards. Hundreds of attempts may each work on hundreds of them.

use tideline_index::View;
use tideline_model::{Held, Result, Snapshot};
use tideline_protocol::ShardRequest;
use tideline_scheduler::{Phase, timed};
use tideline_state::ShardRef;

use super::LeafTask;
use super::groups::key_of;

/// What a shard takes in a scan that it shares: its request, its view, its share of the statistics and its replies.
const SHARD_BYTES: usize = 1 << 10;
/// What a future that works on one shard takes before it reserves anything.
const FUTURE_BYTES: usize = 10 << 10;
/// The first attempts may each have so many futures unreserved. Once so many shards are at work, the others are a crowd.
pub(super) const FEW_SHARDS: usize = 64;
/// So many shards may wait for their writes side by side. One that fails is then refused at once.
const MOST_WAITING_APART: usize = 16;

impl LeafTask {
    pub(super) fn hold_for_shards(&self) -> Result<Held> {
        let shards = self.ask.shard_requests.iter().map(|part| part.group.iter().len().max(1));
        self.room.hold(SHARD_BYTES * shards.sum::<usize>())
    }

    pub(super) fn hold_for_futures(&self, futures: usize) -> Result<Held> {
        let counted = if self.is_in_crowd { futures } else { futures.saturating_sub(FEW_SHARDS) };
        self.room.hold(FUTURE_BYTES * counted)
    }

    /// Like [`Self::hold_for_futures`] for one future each. Without room it refuses the parts, and takes them out.
    pub(super) fn hold_or_refuse(&self, parts: &mut Vec<&ShardRequest>) -> Option<Held> {
        let held = self.hold_for_futures(parts.len());
        held.map_err(|error| parts.drain(..).for_each(|part| self.refuse_part(part, error.clone()))).ok()
    }

    /// The views that need no waiting. But replicas put writes off until they are wanted, so all of them may be behind.
    /// If many are, this waits for them first.
    pub(super) async fn ready_views(
        &self,
        wanted: impl Iterator<Item = (ShardRef, Snapshot)> + Clone,
    ) -> Vec<Option<View>> {
        let (replicas, at) = (&self.worker.replication.replicas, self.ask.snapshot);
        let views = replicas.views_at_once(wanted.clone(), at);
        if views.iter().filter(|it| it.is_none()).count() <= MOST_WAITING_APART {
            return views;
        }
        let behind = Vec::from_iter(wanted.clone().zip(views).filter(|it| it.1.is_none()).map(|it| it.0));
        let wait = Box::pin(replicas.catch_up(behind, at, self.channel.coordinator.node));
        timed(Phase::CatchUp, wait).await;
        replicas.views_at_once(wanted, at)
    }

    /// Call it before each part gets a future, so that few of those have to wait.
    pub(super) async fn wait_if_many_are_behind(&self, parts: &[&ShardRequest]) {
        if parts.len() > MOST_WAITING_APART {
            let wanted = parts.iter().map(|part| match part.group.iter().next() {
                Some(only) => (key_of(only), only.needs),
                None => (self.key(part), part.needs),
            });
            self.ready_views(Vec::from_iter(wanted).into_iter()).await;
        }
    }
}
