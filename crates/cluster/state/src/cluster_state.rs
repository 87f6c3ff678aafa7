//! The cluster state and the queries on it. The commands that change it are in `rules`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::scope_chain::{MaskKey, ScopeKeys};
use tideline_model::{
    CollectionId, CollectionUid, Error, ErrorCode, Lineage, NodeId, Result, Schema, ShardId, Snapshot,
    Version,
};
use tideline_signature::PublicKey;

use crate::collection::Namesakes;
use crate::credentials::ApiKeys;
use crate::moment::LeaderEpochs;
use crate::recent_ids::RecentIds;
use crate::trail::Trail;
use crate::{
    ChainLink, Collection, Incarnation, NodeState, Safeguard, ShardRef, ShardState, SignerRecord,
    SnapshotRange, Stage,
};

/// The cluster's state at one position of the log. Cloning it is cheap, because a clone shares everything
/// that later commands don't change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterState {
    pub(crate) position: Snapshot,
    #[serde(default)]
    pub(crate) version: Version,
    /// See [`Self::placed_at`].
    pub(crate) placed_at: Snapshot,
    pub(crate) ticks: u64,
    pub(crate) nodes: Arc<BTreeMap<NodeId, Arc<NodeState>>>,
    pub(crate) removed_nodes: Arc<BTreeSet<NodeId>>,
    pub(crate) collections: BTreeMap<CollectionId, Arc<Collection>>,
    /// The closed collections, which have no replicas. Their names are among `names`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) closed: Arc<BTreeMap<CollectionId, Arc<Collection>>>,
    /// Every id under which a collection has been closed.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) closed_ids: Arc<BTreeSet<CollectionId>>,
    /// What restores have learnt of the holds of closed collections, by name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) inherited_holds: Arc<BTreeMap<String, crate::DatedHolds>>,
    pub(crate) names: Arc<BTreeMap<String, CollectionId>>,
    /// The position at which a collection of each name was last dropped.
    pub(crate) dropped: Arc<BTreeMap<String, Snapshot>>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) namesakes: Arc<BTreeMap<String, Namesakes>>,
    /// The uids of the collections that have been dropped from version 6 on.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) dropped_uids: Arc<BTreeSet<CollectionUid>>,
    /// The number and the last purge of each that had one, from version 8 on.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) dropped_with_purges: Arc<BTreeMap<CollectionUid, (CollectionId, Snapshot)>>,
    /// The dropped collections that some node has yet to report as deleted.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) remains: Arc<BTreeMap<CollectionId, Remains>>,
    /// The seals of collections that have been dropped from version 6 on, the last drop first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) dropped_seals: Arc<Vec<DroppedSeals>>,
    /// How far positions are ahead of Raft's log indices. A restore makes them skip past the numbers of the
    /// writes in its archive.
    pub(crate) skipped: u64,
    pub(crate) discarded_at: Snapshot,
    /// Every key that has been registered to sign receipts in this cluster.
    pub(crate) signers: Arc<BTreeMap<PublicKey, SignerRecord>>,
    /// Signing keys that were registered before this position are retired.
    pub(crate) rotated_at: Snapshot,
    /// The rotations before that one, in order. Older programs drop this, so nodes may differ in it, and no
    /// rule may read it. It begins with 0 if it is known to lack none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) earlier_rotations: Arc<Vec<Snapshot>>,
    pub(crate) api_keys: Arc<ApiKeys>,
    /// The latest lineage in which each was confirmed. It is empty before version 6.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) confirmed: BTreeMap<Safeguard, Lineage>,
    /// The positions that each forced recovery has skipped, because the lost stretch may have used them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) given_up: Arc<BTreeMap<Lineage, SnapshotRange>>,
    /// The nodes that may have joined in those stretches, by the word of others.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) forgotten_nodes: Arc<BTreeSet<NodeId>>,
    /// The positions that restores have skipped from version 6 on. Only a lost cluster can have given them out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) passed_over: Arc<Vec<crate::SnapshotRange>>,
    /// Commits whose `expires` is at most this are refused, even if the position has not reached it yet.
    #[serde(default)]
    pub(crate) expired_through: Snapshot,
    #[serde(rename = "reigns", default, skip_serializing_if = "Option::is_none")]
    pub(crate) leader_epochs: Option<Arc<LeaderEpochs>>,
    #[serde(default, skip_serializing_if = "Trail::is_empty")]
    pub(crate) trail: Trail,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) recent_ids: Option<Arc<RecentIds>>,
    /// Likewise the ids of the latest [`crate::TakeBack::Affirm`]s.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) affirmed_ids: Option<Arc<RecentIds>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) reservations: Arc<Vec<crate::Reservation>>,
    /// See [`crate::Origin::names_changed_at`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) names_changed_at: Option<Snapshot>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) repair_pause: Option<RepairPause>,
    /// It is empty before version 8.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) archives: Arc<Vec<crate::KnownArchive>>,
}

/// All that the list of signers needs to confirm the backups of a dropped collection.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DroppedSeals {
    pub id: CollectionId,
    pub name: Arc<str>,
    pub schema: Arc<Schema>,
    pub keys: Option<Arc<ScopeKeys>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mask_key: Option<MaskKey>,
    /// The sealed writes, oldest first.
    pub sealed: Arc<Vec<ChainLink>>,
    pub last: ChainLink,
    /// The last snapshot before the drop.
    pub through: Snapshot,
    pub lost: Vec<SnapshotRange>,
}

/// Where a dropped or closed collection may still be.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Remains {
    pub name: Arc<str>,
    pub dropped_at: Snapshot,
    pub holders: BTreeSet<(NodeId, ShardId)>,
}

/// Repairs were to stay paused for so many more seconds, at the position `at`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RepairPause {
    pub at: Snapshot,
    pub seconds: u64,
}

impl ClusterState {
    /// The position of the last command that took effect.
    pub fn position(&self) -> Snapshot {
        self.position
    }

    /// The position of the last command that gave any node a replica or took one away.
    pub fn placed_at(&self) -> Snapshot {
        self.placed_at
    }

    pub fn archives_at(
        &self,
        location: tideline_model::Digest,
    ) -> impl Iterator<Item = &crate::KnownArchive> {
        self.archives.iter().filter(move |it| it.location == location)
    }

    pub fn knows_no_archive(&self) -> bool {
        self.archives.is_empty()
    }

    /// Whether it may have been backed up before version 8, when nothing recorded where.
    pub fn has_unknown_archives(&self) -> bool {
        let is_early = |number| self.api_keys.upgraded_at.is_none_or(|it| number < it);
        self.has_served_before_version_8()
            && self.all_collections().any(|it| it.sealed.first().is_some_and(|seal| is_early(seal.number)))
    }

    /// The position that the command at this index of Raft's log gets, if it is the next to be applied.
    pub fn position_of(&self, index: u64) -> Snapshot {
        Snapshot(index + self.skipped)
    }

    /// Whether a commit with this expiry would be refused. Once that is true, it stays true.
    pub fn has_expired(&self, expires: Snapshot) -> bool {
        expires <= self.position.max(self.expired_through)
    }

    /// The expiry for a write that begins now, and whose commit may come up to `lifetime` positions later.
    pub fn expiry_after(&self, lifetime: u64) -> Snapshot {
        Snapshot((self.position.0 + lifetime).max(self.expired_through.0 + 1))
    }

    /// How many [`crate::Command::Tick`]s have taken effect. This is the only clock that the rules have.
    pub fn ticks(&self) -> u64 {
        self.ticks
    }

    /// The nodes, in the order of their ids.
    pub fn nodes(&self) -> impl ExactSizeIterator<Item = &NodeState> {
        self.nodes.values().map(Arc::as_ref)
    }

    /// A cheap test of whether `other` has the same nodes. It can return false although they are equal, but
    /// never true when they differ.
    pub fn shares_nodes_with(&self, other: &ClusterState) -> bool {
        Arc::ptr_eq(&self.nodes, &other.nodes)
    }

    pub fn node(&self, id: NodeId) -> Option<&NodeState> {
        self.nodes.get(&id).map(Arc::as_ref)
    }

    pub fn removed_nodes(&self) -> &BTreeSet<NodeId> {
        &self.removed_nodes
    }

    pub fn has_removed(&self, id: NodeId) -> bool {
        self.removed_nodes.contains(&id)
    }

    pub(crate) fn is_leaving(&self, id: NodeId) -> bool {
        self.has_removed(id) || self.node(id).is_some_and(|node| node.draining)
    }

    pub fn incarnation(&self, node: NodeId) -> Option<Incarnation> {
        self.node(node)?.incarnation
    }

    /// The collections that are not closed, in the order of their names.
    pub fn collections(&self) -> impl Iterator<Item = &Arc<Collection>> {
        self.names.values().filter_map(|id| self.collections.get(id))
    }

    /// A periodic task that looks at every collection does so only once in so many of its rounds. Idle collections then
    /// take no more of a core, however many there are.
    pub fn rounds_for_each_sweep(&self) -> u32 {
        1 + self.collections.len() as u32 / 1000
    }

    /// Looks a collection up by name, and fails with `not_found` if there is none, or else with `closed`.
    pub fn collection(&self, name: &str) -> Result<&Arc<Collection>> {
        let found = self.any_collection(name)?;
        if found.life.stage == Stage::Closed { found.require_whole().and(Ok(found)) } else { Ok(found) }
    }

    /// The position of the last drop of a collection with this name.
    pub fn dropped_at(&self, name: &str) -> Option<Snapshot> {
        self.dropped.get(name).copied()
    }

    /// Looks a collection up by id, and fails with `not_found` if it has been dropped, or else with `closed`.
    pub fn collection_by_id(&self, id: CollectionId) -> Result<&Arc<Collection>> {
        self.collections.get(&id).ok_or_else(|| match self.closed_ids.contains(&id) {
            true => Error::new(ErrorCode::Closed, "the collection was closed meanwhile"),
            false => Error::new(ErrorCode::NotFound, "the collection was dropped"),
        })
    }

    /// The collections that were created, dropped or changed since the state `before`. It compares addresses,
    /// so it may also name some that are unchanged.
    pub fn collections_changed_since(&self, before: &ClusterState) -> Vec<CollectionId> {
        let mut changed = Vec::new();
        let mut old = before.collections.iter().peekable();
        for (id, collection) in &self.collections {
            while let Some((&dropped, _)) = old.next_if(|&(old_id, _)| old_id < id) {
                changed.push(dropped);
            }
            if !old.next_if(|&(old_id, _)| old_id == id).is_some_and(|(_, it)| Arc::ptr_eq(it, collection)) {
                changed.push(*id);
            }
        }
        changed.extend(old.map(|(&dropped, _)| dropped));
        changed
    }

    pub fn shard(&self, shard_ref: ShardRef) -> Option<&Arc<ShardState>> {
        self.collections.get(&shard_ref.collection)?.shard(shard_ref.shard)
    }

    /// Whether the shard exists, or a closing or a drop is recorded that may have been its collection's.
    pub fn may_have_had(&self, shard_ref: ShardRef) -> bool {
        match self.collections.get(&shard_ref.collection) {
            Some(collection) => collection.has_had(shard_ref.shard),
            None if self.closed_ids.contains(&shard_ref.collection) => true,
            None => self.dropped.values().any(|dropped| dropped.0 > shard_ref.collection.0),
        }
    }

    /// Every shard of every collection, with those of splits that don't serve.
    pub fn shards(&self) -> impl Iterator<Item = (ShardRef, &Arc<ShardState>)> {
        self.collections.values().flat_map(|collection| collection.all_shards())
    }

    /// The shards that `node` holds or is being given.
    pub fn shards_on(&self, node: NodeId) -> impl Iterator<Item = (ShardRef, &Arc<ShardState>)> {
        self.shards().filter(move |(_, shard)| shard.holder(node).is_some())
    }

    /// The shards that `node` had lost by the position `seen`, and has not reported as deleted.
    pub fn shards_lost_by(&self, node: NodeId, seen: Snapshot) -> Vec<ShardRef> {
        let removed = self.collections.iter().flat_map(|(&collection, it)| {
            let own = it.splits.former_holders.iter().filter(|&(key, &at)| key.0 == node && at <= seen);
            own.map(move |(&(_, shard), _)| ShardRef { collection, shard })
        });
        let moved = self.shards().filter(|(_, shard)| shard.was_lost_by(node, seen));
        let dropped =
            self.remains.iter().filter(|(_, it)| it.dropped_at <= seen).flat_map(|(&collection, it)| {
                let own = it.holders.iter().filter(|holder| holder.0 == node);
                own.map(move |&(_, shard)| ShardRef { collection, shard })
            });
        moved.map(|(shard_ref, _)| shard_ref).chain(removed).chain(dropped).collect()
    }

    /// How many shards each node holds or is being given. Nodes with none are left out.
    pub fn replicas_by_node(&self) -> BTreeMap<NodeId, usize> {
        let mut held = BTreeMap::new();
        for replica in self.shards().flat_map(|(_, shard)| shard.holders()) {
            *held.entry(replica.node).or_default() += 1;
        }
        held
    }

    /// The snapshot that a request reads: the one that it `asked` for, or else the newest.
    ///
    /// This must be called on a state from a linearizable read of the log. An older state could miss the
    /// newest snapshot, or claim that an existing one doesn't exist yet.
    pub fn snapshot_for(&self, collection: &Collection, asked: Option<Snapshot>) -> Result<Snapshot> {
        collection.require_whole()?;
        collection.require_followed(asked)?;
        let Some(asked) = asked else { return Ok(collection.last_write) };
        if self.lost_snapshots(collection).iter().any(|&(first, last)| (first..=last).contains(&asked)) {
            let name = &collection.name;
            let message = match collection.origin.as_ref().filter(|origin| asked >= origin.created) {
                Some(_) => format!("snapshot {asked} is not in the backup from which {name} was restored"),
                None => format!("snapshot {asked} is from before {name} was dropped and made again"),
            };
            return Err(Error::new(ErrorCode::SnapshotPurged, message));
        }
        // Before its creation it was empty, whichever history has given the number out.
        if collection.origin.as_ref().is_some_and(|origin| asked <= origin.through) {
            return Ok(asked);
        }
        if self.given_up.values().any(|&(first, last)| (first..=last).contains(&asked)) {
            let message =
                format!("snapshot {asked} is of another history, which a forced recovery has given up");
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        if self.passed_over.iter().any(|&(first, last)| (first..=last).contains(&asked)) {
            let message =
                format!("snapshot {asked} is of another history: this cluster has skipped that number");
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        // A lost history may have drawn higher numbers than this one as well as lower ones.
        if self.has_drawn() && asked.0.saturating_sub(self.position.0) > u32::MAX.into() {
            let code =
                if collection.origin.is_some() { ErrorCode::SnapshotPurged } else { ErrorCode::Conflict };
            return Err(Error::new(code, format!("snapshot {asked} is of another history")));
        }
        if asked > self.position {
            return Err(Error::invalid(format!("snapshot {asked} doesn't exist yet")));
        }
        Ok(asked)
    }
}
