//! Splits a collection's shards while it serves. `docs/explanation/safety/splits.md` argues why that loses nothing.
//!
//! The shards that serve are the *parents*, and each gets several *children*. A child is a shard like any other, with
//! its own replicas, queue and hash chain. A split goes through these steps, which `rules` carries out:
//!
//! 1. `Begin` places the children. From now on every write has parts for both generations.
//! 2. `Chain` gives one parent's children their hash chains, which only a replica can compute.
//! 3. The children's replicas copy their share of a parent's checkpoint, catch up, and report.
//! 4. The last report *switches* the collection: the children serve, and the parents get no more writes.
//! 5. `Retire` removes the parents, once the requests that began before the switch have ended.

mod plan;
mod rules;

use std::sync::Arc;

use tideline_model::{Digest, NodeId, ShardId, Snapshot};

use crate::{ChainLink, Collection, ReplicaAssignment, ShardRef, ShardRole, ShardState};

impl Collection {
    /// The number of shards that the split which is under way leads to.
    pub fn splitting_into(&self) -> Option<u32> {
        let (id, _) = self.splits.others.last_key_value().filter(|(_, last)| last.role.is_child())?;
        id.split_into()
    }

    /// Whether a split is under way that nobody has asked for, so that it may be given up.
    pub fn is_growing(&self) -> bool {
        self.splits.is_unasked && self.splitting_into().is_some()
    }

    /// The children of the split that is under way.
    pub fn children(&self) -> impl Iterator<Item = (ShardRef, &Arc<ShardState>)> {
        self.other_shards().filter(|(_, shard)| shard.role.is_child())
    }

    /// The node of each child's replica that the switch is still waiting for.
    pub fn awaited_by_split(&self) -> impl Iterator<Item = NodeId> {
        self.children().flat_map(|(_, child)| {
            child.replicas.iter().filter(|replica| !child.is_ready_for_switch(replica)).map(|it| it.node)
        })
    }

    /// The parents that have been switched from, and are not retired yet.
    pub fn outgoing_shards(&self) -> impl Iterator<Item = (ShardRef, &Arc<ShardState>)> {
        self.other_shards().filter(|(_, shard)| shard.role == ShardRole::Outgoing)
    }

    /// Every shard that has replicas, whether it serves or not.
    pub fn all_shards(&self) -> impl Iterator<Item = (ShardRef, &Arc<ShardState>)> {
        self.shards_with_refs().chain(self.other_shards())
    }

    fn other_shards(&self) -> impl Iterator<Item = (ShardRef, &Arc<ShardState>)> {
        self.splits.others.iter().map(|(&shard, state)| (ShardRef { collection: self.id, shard }, state))
    }

    /// The serving shard that has all the documents of this child.
    pub fn parent_of(&self, child: ShardId) -> ShardRef {
        ShardRef { collection: self.id, shard: self.shard_id(child.index() % self.shard_count()) }
    }

    /// How far this shard may be trimmed because it is a child, and its parent's checkpoints have those writes.
    pub(crate) fn saved_by_parent(&self, child: ShardId) -> Snapshot {
        match self.shard(child).map(|it| it.role) {
            Some(ShardRole::Incoming { .. }) => {
                self.shards[self.parent_of(child).shard.index() as usize].trimmed.number
            }
            _ => Snapshot(0),
        }
    }

    /// The children that the split which is under way gives this serving shard.
    pub fn children_of(&self, parent: ShardId) -> Vec<ShardId> {
        let Some(into) = self.splitting_into().filter(|_| self.serves(parent)) else { return Vec::new() };
        let indexes = (parent.index()..into).step_by(self.shards.len());
        indexes.map(|index| ShardId::after_split(index, into)).collect()
    }

    /// The serving shards that have documents of `other`, which may be of any generation, even one that only a lost
    /// history had.
    pub fn shards_overlapping(&self, other: ShardId) -> impl Iterator<Item = (ShardRef, &Arc<ShardState>)> {
        let count = other.split_into().or(self.shards_at_creation).unwrap_or(self.shard_count());
        let divides_both = |&it: &u32| count.is_multiple_of(it) && self.shard_count().is_multiple_of(it);
        let common = (1..=count).rfind(divides_both).expect("1 divides every number");
        self.shards_with_refs().filter(move |(it, _)| it.shard.index() % common == other.index() % common)
    }

    /// Whether the collection has or has had this shard.
    pub fn has_had(&self, shard: ShardId) -> bool {
        match shard.split_into() {
            Some(count) => shard.index() < count && self.splits.counts.contains(&count),
            None => shard.index() < self.shards_at_creation.unwrap_or(self.shard_count()),
        }
    }

    /// Whether the shard is of an earlier generation than those that serve. No commit will count on it again.
    pub fn has_outgrown(&self, shard: ShardId) -> bool {
        shard < self.shard_id(0)
    }

    /// Whether new writes go to this shard.
    pub fn writes_to(&self, shard: ShardId) -> bool {
        self.shard(shard).is_some_and(|shard| shard.role != ShardRole::Outgoing)
    }

    /// Whether a write with parts for these shards has been cut for every generation that takes writes. A coordinator
    /// cuts the whole write for a generation, or none of it.
    pub fn is_reached_by(&self, mut shards: impl Iterator<Item = ShardId> + Clone) -> bool {
        let has = |generation| shards.clone().any(|shard| shard.split_into() == generation);
        let has_children = self.splitting_into().is_none_or(|into| has(Some(into)));
        has(self.shard_id(0).split_into()) && has_children || shards.next().is_none()
    }

    /// The nodes on which shards may hold purged documents although their own `last_purge` doesn't show it. No purge
    /// reaches a shard that takes no more writes. A child that is not chained yet doesn't know of earlier purges, and
    /// its nodes may have what a cancelled split has left.
    pub(crate) fn holders_beyond_purges(&self) -> impl Iterator<Item = NodeId> {
        let last_purge = self.shards.iter().map(|shard| shard.last_purge).max().unwrap_or_default();
        let is_unaware = move |shard: &&Arc<ShardState>| match shard.role {
            ShardRole::Outgoing => last_purge > shard.placed_at,
            role => role.is_unchained() && last_purge > Snapshot(0),
        };
        let unaware = self.splits.others.values().filter(is_unaware).flat_map(|shard| {
            shard.holders().map(|replica| replica.node).chain(shard.former_holders.keys().copied())
        });
        let former = self.splits.former_holders.keys().filter(move |_| last_purge > Snapshot(0));
        unaware.chain(former.map(|&(node, _)| node))
    }
}

impl ShardState {
    /// Whether this replica of a child has a checkpoint from which the child's own queue leads on.
    fn is_ready_for_switch(&self, replica: &ReplicaAssignment) -> bool {
        let ShardRole::Incoming { through } = self.role else { return false };
        replica.durable >= Some(through.max(self.trimmed.number))
    }

    /// The link for a new write, whose changes to this shard have this digest.
    pub(crate) fn next_link(&self, number: Snapshot, changes: Digest) -> ChainLink {
        let chain = if self.role.is_unchained() { changes } else { self.head().chain.then(number, changes) };
        ChainLink { number, chain }
    }
}
