//! What the leader knows about nodes whose disks or memory can't take a replica, or can't erase a purge from one.
//!
//! It asks only the targets of moves, and the replicas whose erasures have stalled. A node that doesn't answer is taken
//! to have room, so that a lost message neither ends a move nor begins one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use tideline_model::{NodeId, Snapshot};
use tideline_state::{ClusterState, Command, ShardRef};
use tokio::time::Instant;

use crate::context::Context;
use crate::message::LogRequest;

const ASK_TIMEOUT: Duration = Duration::from_secs(1);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// A node that ran out of room during a move is left alone for longer. Deleting the half-made replica may give it
/// room again, which the next try would only use up in the same way.
const ASK_AGAIN_AFTER_A_MOVE: Duration = Duration::from_secs(30);
/// That pause is multiplied by the number of nodes that have refused the shard, up to this. Otherwise a few that
/// are too small could be tried in turn for ever, while one with room is never reached.
const MOST_PAUSES: usize = 20;
/// An erasure counts as stalled if its replica has reported no progress for this long. A move costs a copy of the
/// shard, so a disk that is full only for a moment is waited for.
const STALLED_AFTER: Duration = Duration::from_secs(30);
/// A full node may have thousands of stalled replicas, and moving a few of them often makes room for the rest.
const MOST_STALLS_A_NODE: usize = 16;

/// Says whether this node can take a replica of the shard.
pub type RoomCheck = Box<dyn Fn(ShardRef) -> BoxFuture<'static, bool> + Send + Sync>;

/// A node, and a shard that it is or may be given.
pub type Target = (NodeId, ShardRef);

/// The targets that had no room when they were last asked, each with the time to ask again.
#[derive(Default)]
pub struct Refusals(BTreeMap<Target, Instant>);

impl Refusals {
    pub fn targets(&self) -> BTreeSet<Target> {
        self.0.keys().copied().collect()
    }

    /// Asks the targets of the moves under way, and those that are due to be asked again.
    pub async fn refresh(&mut self, context: &Context, moving: &BTreeSet<Target>) {
        let is_due = |target: &Target| self.0[target] <= Instant::now() && !moving.contains(target);
        let due = self.0.keys().copied().filter(is_due).collect();
        self.ask(context, due, false).await;
        self.ask(context, Vec::from_iter(moving.iter().copied()), true).await;
    }

    /// Asks the replicas whose erasures have stalled. The planner moves those away that have no room.
    pub async fn inquire(&mut self, context: &Context, stalled: Vec<Target>) {
        self.ask(context, stalled, false).await;
    }

    /// Asks the targets of planned moves, and takes out the moves to those that turn out to have no room.
    pub async fn confirm(&mut self, context: &Context, commands: &mut Vec<Command>) {
        let is_unknown = |&(node, _): &Target| self.0.keys().all(|known| known.0 != node);
        let unknown: Vec<_> = commands.iter().filter_map(target_of).filter(is_unknown).collect();
        self.ask(context, unknown.clone(), false).await;
        let has_refused = |target| unknown.contains(&target) && self.0.contains_key(&target);
        commands.retain(|command| !target_of(command).is_some_and(has_refused));
    }

    async fn ask(&mut self, context: &Context, targets: Vec<Target>, are_moving: bool) {
        let has_room = |&(node, shard): &Target| async move {
            !context.liveness.seems_alive(node)
                || context.ask(node, LogRequest::HasRoom(shard), ASK_TIMEOUT).await.unwrap_or(true)
        };
        for (&(node, shard), has_room) in targets.iter().zip(join_all(targets.iter().map(has_room)).await) {
            if has_room {
                self.0.remove(&(node, shard));
            } else {
                self.note((node, shard), are_moving);
            }
        }
    }

    fn note(&mut self, (node, shard): Target, is_moving: bool) {
        let others = self.0.keys().filter(|it| it.1 == shard && it.0 != node).count();
        let pauses = MOST_PAUSES.min(1 + others) as u32;
        let again_after = if is_moving { ASK_AGAIN_AFTER_A_MOVE * pauses } else { ASK_AGAIN_AFTER };
        if self.0.insert((node, shard), Instant::now() + again_after).is_none() {
            tracing::warn!(%node, %shard, "the node's disk or memory has no room for a replica");
        }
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
        let stalled = Vec::from_iter(stalled.map(|(&target, _)| target));
        stalled
            .chunk_by(|a, b| a.0 == b.0)
            .flat_map(|of_one| of_one.iter().take(MOST_STALLS_A_NODE))
            .copied()
            .collect()
    }
}

pub fn targets_of_moves(cluster_state: &ClusterState) -> BTreeSet<Target> {
    cluster_state.shards().filter_map(|(shard_ref, shard)| Some((shard.moving?.to.node, shard_ref))).collect()
}

fn target_of(command: &Command) -> Option<Target> {
    match *command {
        Command::MoveReplica { shard, to, .. } | Command::AddReplica { shard, to, .. } => Some((to, shard)),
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
        let mut refusals = Refusals::default();
        for _ in 0..200 {
            refusals.0.retain(|_, due| *due > Instant::now());
            let mut too_small = (0..12).map(|node| (NodeId(node), shard));
            let Some(target) = too_small.find(|it| !refusals.0.contains_key(it)) else { return };
            tokio::time::sleep(Duration::from_secs(8)).await;
            refusals.note(target, true);
        }
        panic!("the node with room is never tried");
    }
}
