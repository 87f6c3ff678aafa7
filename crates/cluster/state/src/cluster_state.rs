use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::{CollectionId, Error, ErrorCode, NodeId, Result, Snapshot, Version};
use tideline_signature::PublicKey;

use crate::credentials::ApiKeys;
use crate::{Collection, Incarnation, NodeState, ShardRef, ShardState, SignerRecord};

/// The cluster's state at one position of the log. A clone shares all that doesn't change later.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterState {
    pub(crate) position: Snapshot,
    #[serde(default)]
    pub(crate) version: Version,
    pub(crate) placed_at: Snapshot,
    pub(crate) ticks: u64,
    pub(crate) nodes: Arc<BTreeMap<NodeId, Arc<NodeState>>>,
    pub(crate) removed_nodes: Arc<BTreeSet<NodeId>>,
    pub(crate) collections: BTreeMap<CollectionId, Arc<Collection>>,
    pub(crate) names: Arc<BTreeMap<String, CollectionId>>,
    /// When each name was last dropped.
    pub(crate) dropped: Arc<BTreeMap<String, Snapshot>>,
    /// How far positions are ahead of the log's indices.
    pub(crate) skipped: u64,
    pub(crate) discarded_at: Snapshot,
    /// Every key that has signed receipts here.
    pub(crate) signers: Arc<BTreeMap<PublicKey, SignerRecord>>,
    pub(crate) rotated_at: Snapshot,
    pub(crate) api_keys: Arc<ApiKeys>,
    /// Expiries up to this one count as reached, even if the position is still short of them.
    #[serde(default)]
    pub(crate) expired_through: Snapshot,
}

impl ClusterState {
    /// The position of the last command that took effect.
    pub fn position(&self) -> Snapshot {
        self.position
    }

    /// The position that last gave any node a replica or took one away.
    pub fn placed_at(&self) -> Snapshot {
        self.placed_at
    }

    /// The position of the command at this index of the log, if it is the next to be applied.
    pub fn position_of(&self, index: u64) -> Snapshot {
        Snapshot(index + self.skipped)
    }

    /// Whether commits with this expiry are refused. Once they are, they always will be.
    pub fn has_expired(&self, expires: Snapshot) -> bool {
        expires <= self.position.max(self.expired_through)
    }

    /// The expiry for a write that begins now, and may wait `lifetime` positions for its commit.
    pub fn expiry_after(&self, lifetime: u64) -> Snapshot {
        Snapshot((self.position.0 + lifetime).max(self.expired_through.0 + 1))
    }

    pub fn ticks(&self) -> u64 {
        self.ticks
    }

    /// In the order of their ids.
    pub fn nodes(&self) -> impl ExactSizeIterator<Item = &NodeState> {
        self.nodes.values().map(Arc::as_ref)
    }

    /// Whether `other` surely has the same nodes. It is cheap, and may say no when they are equal.
    pub fn shares_nodes_with(&self, other: &ClusterState) -> bool {
        Arc::ptr_eq(&self.nodes, &other.nodes)
    }

    pub fn node(&self, id: NodeId) -> Option<&NodeState> {
        self.nodes.get(&id).map(Arc::as_ref)
    }

    pub fn incarnation(&self, node: NodeId) -> Option<Incarnation> {
        self.node(node)?.incarnation
    }

    /// In the order of their names.
    pub fn collections(&self) -> impl Iterator<Item = &Arc<Collection>> {
        self.names.values().map(|id| &self.collections[id])
    }

    /// Fails with `not_found`.
    pub fn collection(&self, name: &str) -> Result<&Arc<Collection>> {
        let absent = || Error::new(ErrorCode::NotFound, format!("there is no collection named {name}"));
        self.names.get(name).map(|id| &self.collections[id]).ok_or_else(absent)
    }

    /// Fails with `not_found`.
    pub fn collection_by_id(&self, id: CollectionId) -> Result<&Arc<Collection>> {
        self.collections.get(&id).ok_or_else(|| Error::new(ErrorCode::NotFound, "the collection was dropped"))
    }

    /// Those that have been created, dropped or changed. It may also name some that are equal.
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

    /// Every shard of every collection.
    pub fn shards(&self) -> impl Iterator<Item = (ShardRef, &Arc<ShardState>)> {
        self.collections.values().flat_map(|collection| collection.shards_with_refs())
    }

    /// The shards that `node` holds or is being given.
    pub fn shards_on(&self, node: NodeId) -> impl Iterator<Item = (ShardRef, &Arc<ShardState>)> {
        self.shards().filter(move |(_, shard)| shard.holder(node).is_some())
    }

    /// How many shards each node holds or is being given. One with none is absent.
    pub fn replicas_by_node(&self) -> BTreeMap<NodeId, usize> {
        let mut held = BTreeMap::new();
        for replica in self.shards().flat_map(|(_, shard)| shard.holders()) {
            *held.entry(replica.node).or_default() += 1;
        }
        held
    }

    /// The snapshot that a request reads: the one it `asked` for, or else the newest. Only a fresh
    /// cluster state can tell that a snapshot doesn't exist yet, or which is the newest.
    pub fn snapshot_for(&self, collection: &Collection, asked: Option<Snapshot>) -> Result<Snapshot> {
        collection.require_whole()?;
        let Some(asked) = asked else { return Ok(collection.last_write) };
        if collection.origin.as_ref().is_some_and(|origin| (origin.created..=origin.through).contains(&asked))
        {
            return Ok(asked);
        }
        if asked > self.position {
            return Err(Error::invalid(format!("snapshot {asked} doesn't exist yet")));
        }
        let name = &collection.name;
        if asked.0 < collection.id.0 && self.dropped.contains_key(&**name) {
            let message = format!("snapshot {asked} is from before {name} was dropped and made again");
            return Err(Error::new(ErrorCode::SnapshotPurged, message));
        }
        Ok(asked)
    }
}
