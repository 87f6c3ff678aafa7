//! The last resort of a replica whose disk has no room to erase a purge, and that no other node can take. It is
//! *emptied*: its node deletes its files, and copies a peer once there is room.
//!
//! The replica keeps its place in the shard, so every majority stays as large as it was. The log allows the deletion
//! only if no write counts on those files.

use tideline_model::{NodeId, Snapshot};

use crate::{ClusterState, Emptying, Outcome, Refusal, ReplicaAssignment, ShardRef, ShardState};

impl ShardState {
    /// Whether the replicas that count, without that of `node`, are a majority of all, and have reported checkpoints
    /// with every trimmed write and the write `through`.
    pub fn is_saved_without(&self, node: NodeId, through: Snapshot, counts: impl Fn(NodeId) -> bool) -> bool {
        let needed = Some(through.max(self.trimmed.number));
        self.has_quorum(|it| it.node != node && it.durable >= needed && counts(it.node))
    }
}

impl ClusterState {
    /// Whether the node may delete files of the shard that have no write after `through`. It may not during a move
    /// or a split, which change the majorities, or while an operator has paused repairs to take nodes down.
    pub fn may_empty(&self, shard_ref: ShardRef, node: NodeId, through: Snapshot) -> bool {
        let collection = self.collection_by_id(shard_ref.collection);
        let Some((collection, shard)) = collection.ok().zip(self.shard(shard_ref)) else { return false };
        let is_in_place =
            shard.moving.is_none() && shard.role.is_serving() && collection.splitting_into().is_none();
        is_in_place && self.repair_pause().is_none() && shard.is_saved_without(node, through, |_| true)
    }

    /// Gives the node the shard anew, so that no report about the old files counts any more.
    pub(crate) fn empty_replica(&mut self, at: Snapshot, replica: Emptying, through: Snapshot) -> Outcome {
        if !(self.is_current(replica) && self.may_empty(replica.shard, replica.node, through)) {
            return Err(Refusal::Outdated);
        }
        let assignment = self.assignment_mut(replica);
        (assignment.since, assignment.durable) = (at, None);
        self.shard_mut(replica.shard).placed_at = at;
        self.placed_at = at;
        Ok(at)
    }

    pub(crate) fn note_emptied(&mut self, at: Snapshot, replica: Emptying, through: Snapshot) -> Outcome {
        if !self.is_current(replica) {
            return Err(Refusal::Outdated);
        }
        self.assignment_mut(replica).emptied_through = through;
        Ok(at)
    }

    fn is_current(&self, Emptying { shard, node, incarnation, since }: Emptying) -> bool {
        let assignment = self.shard(shard).and_then(|shard| shard.holder(node));
        self.incarnation(node) == Some(incarnation) && assignment.is_some_and(|it| it.since == since)
    }

    fn assignment_mut(&mut self, Emptying { shard, node, .. }: Emptying) -> &mut ReplicaAssignment {
        self.shard_mut(shard).holder_mut(node).expect("the node holds this shard")
    }
}
