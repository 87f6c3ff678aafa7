//! What the leader knows about the room on the nodes' disks and in their memory.
//!
//! It asks only the targets of moves, and the replicas whose erasures have stalled. A node that doesn't answer is taken
//! to have room for the replicas that it has, so that a lost message ends no move, and none for more.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use tideline_model::{NodeId, Snapshot};
use tideline_state::{ClusterState, Command, ShardRef, Size};
use tokio::time::Instant;

use crate::context::Context;
use crate::message::LogRequest;

const ASK_TIMEOUT: Duration = Duration::from_secs(1);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// A node that ran out of room is left alone for this long. Deleting a half-made replica may give it room again,
/// which the next try would only use up in the same way.
const REFUSAL_LASTS: Duration = Duration::from_secs(30);
/// That pause is multiplied by the number of nodes that have refused the shard, up to this. A node can seem to have
/// room until its copy fails, as any does while the shard's size is unknown. A few such nodes could otherwise be
/// tried in turn for ever, while one with room is never reached.
const MOST_PAUSES: usize = 20;
/// An erasure counts as stalled if its replica has reported no progress for this long. A move costs a copy of the
/// shard, so a disk that is full only for a moment is waited for.
const STALLED_AFTER: Duration = Duration::from_secs(30);
/// A full node may have thousands of stalled replicas, and moving a few of them often makes room for the rest.
const MOST_STALLS_A_NODE: usize = 16;

/// A node, and a shard that it is or may be given.
pub type Target = (NodeId, ShardRef);

/// What the nodes have said, and when.
#[derive(Default)]
pub struct Room {
    /// When each refusal ends.
    refusals: BTreeMap<Target, Instant>,
    spare: BTreeMap<NodeId, (Size, Instant)>,
}

impl Room {
    pub fn refusals(&self) -> BTreeSet<Target> {
        self.refusals.keys().copied().collect()
    }

    pub fn spare(&self) -> BTreeMap<NodeId, Size> {
        self.spare.iter().map(|(&node, &(size, _))| (node, size)).collect()
    }

    /// Asks these replicas whether they have room.
    pub async fn inquire(&mut self, context: &Context, targets: Vec<Target>) {
        self.forget_old_refusals();
        let has_room = |&(node, shard): &Target| async move {
            !context.liveness.seems_alive(node)
                || context.ask(node, LogRequest::HasRoom(shard), ASK_TIMEOUT).await.unwrap_or(true)
        };
        for (&(node, shard), has_room) in targets.iter().zip(join_all(targets.iter().map(has_room)).await) {
            if has_room {
                self.refusals.remove(&(node, shard));
            } else {
                self.note_refusal((node, shard));
            }
        }
    }

    fn note_refusal(&mut self, (node, shard): Target) {
        let others = self.refusals.keys().filter(|it| it.1 == shard && it.0 != node).count();
        let ends = Instant::now() + REFUSAL_LASTS * MOST_PAUSES.min(1 + others) as u32;
        if self.refusals.insert((node, shard), ends).is_none() {
            tracing::warn!(%node, %shard, "the node's disk or memory has no room for a replica");
        }
    }

    fn forget_old_refusals(&mut self) {
        self.refusals.retain(|_, ends| *ends > Instant::now());
    }

    /// Measures the spare room of those targets of `commands` that have not been asked `since` then. Returns whether
    /// there were any, so that the moves must be planned again.
    pub async fn measure(&mut self, context: &Context, commands: &[Command], since: Instant) -> bool {
        let is_unknown = |node: &NodeId| self.spare.get(node).is_none_or(|&(_, at)| at < since);
        let nodes = BTreeSet::from_iter(commands.iter().filter_map(target_of).filter(is_unknown));
        let ask = |&node: &NodeId| async move {
            let size = context.ask_by_any_route::<Size>(node, || LogRequest::SpareRoom, ASK_TIMEOUT).await;
            (node, (size.unwrap_or_default(), Instant::now()))
        };
        self.spare.extend(join_all(nodes.iter().map(ask)).await);
        !nodes.is_empty()
    }

    /// Lets nodes that had too little be tried again. This must wait until a plan has been completed, or full nodes
    /// could be tried in turn for ever, while one with room is never reached.
    pub fn forget_old_measures(&mut self) {
        self.spare.retain(|_, (_, at)| at.elapsed() < ASK_AGAIN_AFTER);
    }
}

/// Watches the replicas that have yet to erase a purge.
pub struct Erasures {
    looked_at: Instant,
    /// Those that had then, each with what it had last reported.
    owed: BTreeMap<Target, Option<Snapshot>>,
}

impl Erasures {
    pub fn new() -> Self {
        Self { looked_at: Instant::now(), owed: BTreeMap::new() }
    }

    /// If it is time for another look, returns the replicas that have got no further since the last.
    pub fn stalled(&mut self, cluster_state: &ClusterState) -> Vec<Target> {
        if self.looked_at.elapsed() < STALLED_AFTER {
            return Vec::new();
        }
        let owed = cluster_state.shards().flat_map(|(shard_ref, shard)| {
            let owing = shard.replicas.iter().filter(|replica| replica.owes_erasure(shard));
            owing.map(move |replica| ((replica.node, shard_ref), replica.durable))
        });
        let before = std::mem::replace(self, Self { looked_at: Instant::now(), owed: owed.collect() }).owed;
        let stalled = self.owed.iter().filter(|&(target, durable)| before.get(target) == Some(durable));
        let mut stalled = Vec::from_iter(stalled.map(|(&target, _)| target));
        // A replica that has been emptied is moved too, but must not take the turn of one that still has purged content.
        stalled.sort_by_key(|&(node, shard_ref)| {
            let shard = cluster_state.shard(shard_ref);
            (node, shard.and_then(|shard| Some(!shard.holder(node)?.may_keep_purged(shard))))
        });
        stalled
            .chunk_by(|a, b| a.0 == b.0)
            .flat_map(|of_one| of_one.iter().take(MOST_STALLS_A_NODE))
            .copied()
            .collect()
    }
}

pub fn targets_of_moves(cluster_state: &ClusterState) -> Vec<Target> {
    cluster_state.shards().filter_map(|(shard_ref, shard)| Some((shard.moving?.to.node, shard_ref))).collect()
}

fn target_of(command: &Command) -> Option<NodeId> {
    match *command {
        Command::MoveReplica { to, .. } | Command::AddReplica { to, .. } => Some(to),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use tideline_model::{CollectionId, ShardId};

    use super::*;

    /// Each node seems to have room until its copy has failed for some seconds. The planner prefers the first.
    #[tokio::test(start_paused = true)]
    async fn nodes_that_are_too_small_for_a_copy_do_not_hide_the_next_one_for_ever() {
        let shard = ShardRef { collection: CollectionId(1), shard: ShardId(0) };
        let mut room = Room::default();
        for _ in 0..200 {
            room.forget_old_refusals();
            let mut too_small = (0..12).map(|node| (NodeId(node), shard));
            let Some(target) = too_small.find(|it| !room.refusals().contains(it)) else { return };
            tokio::time::sleep(Duration::from_secs(8)).await;
            room.note_refusal(target);
        }
        panic!("the node with room is never tried");
    }
}
