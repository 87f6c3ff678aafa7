//! A collection as the cluster state records it: its schema, its shards, and the hash chain of its writes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::scope_chain::{MaskKey, ScopeChains};
use tideline_model::{CollectionId, CollectionUid, Digest, DocId, Schema, ShardId, Snapshot, Value};

use crate::missed_links::MissedLinks;
use crate::origin::{KeyEnds, Origin, SnapshotRange};
use crate::{ChainLink, Life, ShardRef, ShardState, Splits};

/// What a client asks for when it creates a collection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CollectionSpec {
    pub name: String,
    pub schema: Schema,
    /// The number of shards. Without one, the collection starts small and splits by itself: see the module `growth`.
    pub shards: Option<u32>,
    /// The number of replicas of each shard. The default is 3, or the number of nodes if that is less.
    pub replicas: Option<u32>,
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

/// A named set of documents with one schema, divided into shards.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Collection {
    /// The position that created the collection, or that last opened it. One that is dropped and made again therefore has a new id.
    pub id: CollectionId,
    /// Every collection has one from cluster version 5 on, and none before.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uid: Option<CollectionUid>,
    pub name: Arc<str>,
    pub schema: Arc<Schema>,
    /// The attributes that were added to the schema after the collection was created.
    #[serde(default)]
    pub added_attributes: Arc<BTreeSet<String>>,
    /// The position that added each of them, from version 8 on. See [`Self::attribute_added_at`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) added_at: Arc<BTreeMap<String, Snapshot>>,
    /// That of its model, from the first use under version 8 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub model_sketch: Option<crate::ModelSketch>,
    /// How many replicas each shard should have. Shards have fewer for a while after it has been raised.
    pub replicas: u32,
    /// What `replicas` was at first, if it has been raised since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replicas_at_creation: Option<u32>,
    /// The newest write's number, or the position that created the collection.
    pub last_write: Snapshot,
    /// A hash chain, built with [`Digest::then`], over the number and digest of every write that changed
    /// something. It doesn't depend on the number of shards.
    pub chain: Digest,
    /// The shards that serve, in the order of their [indexes](ShardId::index).
    pub shards: Vec<Arc<ShardState>>,
    /// How many there were at first, if they have been split since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shards_at_creation: Option<u32>,
    #[serde(default, skip_serializing_if = "Splits::are_none")]
    pub splits: Splits,
    /// Whether it splits by itself as it grows. None does below version 7.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_automatic: bool,
    /// The position of the last request to scatter its replicas.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scatter_asked_at: Option<Snapshot>,
    /// The legal holds, each with the position that last placed it.
    pub holds: Arc<BTreeMap<String, Snapshot>>,
    /// The scope of each hold that covers only one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub hold_scopes: Arc<BTreeMap<String, Value>>,
    /// The labels of the holds that have been released or placed again, from version 7 on.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub earlier_holds: Arc<BTreeSet<String>>,
    /// The archive that it was restored from, if any.
    pub origin: Option<Arc<Origin>>,
    /// Whether some of that archive's writes have yet to arrive. Until then the collection can be neither
    /// read nor written.
    pub is_restoring: bool,
    /// [`crate::ClusterState::lost_snapshots`], if it was restored under version 4 or later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost: Option<Arc<Vec<SnapshotRange>>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ancestors: Vec<Ancestor>,
    /// The ids with which its archive's idempotency keys were hashed, each with the tick at which they end.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub restored_salts: Vec<(CollectionId, u64)>,
    /// What its archive said of its signing keys. Older programs drop this, so nodes may differ in it, and no
    /// rule may read it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub key_ends: Arc<KeyEnds>,
    /// A collection that has scopes gets these once the cluster's version is 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope_chains: Option<Arc<ScopeChains>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) missed_links: Option<Arc<MissedLinks>>,
    /// A collection without scopes gets this instead, once the cluster's version is 6.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mask_key: Option<MaskKey>,
    /// The writes at which it has been sealed from version 5 on, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sealed: Arc<Vec<ChainLink>>,
    /// Its last write before the cluster's version rose to 5, if it is older than that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upgraded_after: Option<Snapshot>,
    /// Drops that were sent before this position are void. It is set from version 6 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_at: Option<Snapshot>,
    #[serde(default, skip_serializing_if = "TakeBacks::are_none")]
    pub(crate) take_backs: TakeBacks,
    /// The sum of its writes' [`crate::Commit::list_growth`], from version 8 on.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub(crate) list_growth: u64,
    /// The last purge among the writes of its archive, if that was restored under version 6 or later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored_purge: Option<Snapshot>,
    #[serde(default, skip_serializing_if = "Life::is_plain")]
    pub life: Life,
}

impl Collection {
    pub const MAX_SHARDS: u32 = 4096;

    /// The sketch of the model that its vectors came from, here or before it was archived.
    pub fn known_model(&self) -> Option<&crate::ModelSketch> {
        self.model_sketch.as_ref().or(self.origin.as_ref().and_then(|it| it.model_sketch.as_ref()))
    }

    pub fn shard_count(&self) -> u32 {
        self.shards.len() as u32
    }

    /// The id of the serving shard with this index.
    pub fn shard_id(&self, index: u32) -> ShardId {
        match self.shards_at_creation {
            Some(_) => ShardId::after_split(index, self.shard_count()),
            None => ShardId(index),
        }
    }

    /// The serving shard that holds every version of the document.
    pub fn shard_of(&self, id: &DocId) -> ShardId {
        self.shard_id(ShardId::index_of(id.as_str(), self.shard_count()))
    }

    /// The ids of the serving shards, which are consecutive.
    pub fn shard_ids(&self) -> impl Iterator<Item = ShardId> + use<> {
        (self.shard_id(0).0..).take(self.shards.len()).map(ShardId)
    }

    /// Whether this is one of the shards that new requests read.
    pub fn serves(&self, shard: ShardId) -> bool {
        shard.index() < self.shard_count() && self.shard_id(shard.index()) == shard
    }

    /// Looks up a shard, whether it serves or not.
    pub fn shard(&self, shard: ShardId) -> Option<&Arc<ShardState>> {
        if self.serves(shard) {
            self.shards.get(shard.index() as usize)
        } else {
            self.splits.others.get(&shard)
        }
    }

    pub fn shards_with_refs(&self) -> impl Iterator<Item = (ShardRef, &Arc<ShardState>)> {
        self.shard_ids().map(|shard| ShardRef { collection: self.id, shard }).zip(&self.shards)
    }

    /// Whether a repeated request to create the collection should succeed. It does if `spec` describes the
    /// collection either as it is now or as it was created.
    pub fn satisfies(&self, spec: &CollectionSpec) -> bool {
        let mut created = (*self.schema).clone();
        created.attributes.retain(|name, _| !self.added_attributes.contains(name));
        (*self.schema == spec.schema || created == spec.schema)
            && spec
                .shards
                .is_none_or(|shards| shards == self.shard_count() || Some(shards) == self.shards_at_creation)
            && spec
                .replicas
                .is_none_or(|asked| asked == self.replicas || Some(asked) == self.replicas_at_creation)
    }
}

/// A dropped or closed collection of this cluster, whose writes up to `through` have been brought back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ancestor {
    pub(crate) id: CollectionId,
    pub(crate) through: Snapshot,
    /// Its idempotency keys are needed until this tick.
    pub(crate) keys_end_at_tick: u64,
}

/// The positions of a collection's [`crate::TakeBack`]s, and of the placings that releases have taken back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct TakeBacks {
    pub scope_purges: Arc<BTreeMap<Value, Snapshot>>,
    pub last_scope_purge: Snapshot,
    pub last_affirmation: Snapshot,
    pub released_holds: Arc<BTreeMap<String, Snapshot>>,
}

impl TakeBacks {
    pub(crate) fn are_none(&self) -> bool {
        self.last_scope_purge.max(self.last_affirmation) == Snapshot(0) && self.released_holds.is_empty()
    }
}

/// A purge, or a part of one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct PurgedIds {
    pub(crate) number: Snapshot,
    /// Its ids that no later purge has named. If they are unknown, it never counts as repeated.
    pub(crate) ids: Option<crate::IdHashes>,
    /// Earlier purges of all these ids, which a restore had undone. A history that has one of them forked from this one
    /// before that, and so has erased every version that the two share.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) repeats: Vec<Snapshot>,
}

/// What is remembered of the dropped collections of one name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Namesakes {
    /// None of them had been created before this snapshot.
    pub(crate) first_created: Snapshot,
    /// Those whose keys are still needed, each up to its drop, and each with its own ancestors.
    pub(crate) recent: Vec<(Ancestor, Vec<Ancestor>)>,
    /// See [`crate::Gone::followed_through`]. It is kept from version 8 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) followed_through: Option<Snapshot>,
    /// The last purge of each that had one and was dropped from version 6 on, by the snapshot of its creation.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) last_purges: BTreeMap<Snapshot, Snapshot>,
    /// Likewise the latest purges, also of the collection that has the name now.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) purged_ids: BTreeMap<Snapshot, Arc<Vec<PurgedIds>>>,
    /// For those that were restored whole and dropped from version 7 on, the `through` and the chain of their backups, by the
    /// snapshot of their creation.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) restored_from: BTreeMap<Snapshot, (Snapshot, Digest)>,
    /// From version 8 on, this takes the place of that.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) restores: BTreeMap<Snapshot, crate::DroppedRestore>,
    /// The archives that had each, by the snapshot of its creation. A restore takes them over.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) archived: BTreeMap<Snapshot, Arc<Vec<crate::ArchivedCopy>>>,
}
