//! What the log records from version 6 on about content that has left the replicas, and may still be in other files:
//! the parts of purged writes, and dropped collections. A node counts as having it until it has said otherwise.

use std::collections::BTreeSet;
use std::sync::Arc;

use tideline_model::{CollectionId, CollectionUid, NodeId, Snapshot, Version};

use crate::cluster_state::Remains;
use crate::{ClusterState, Collection, Incarnation, Outcome, Refusal, ShardRef, Stage};

impl ClusterState {
    /// Whether this history has dropped the collection, under version 6 or later.
    pub fn has_dropped(&self, uid: CollectionUid) -> bool {
        self.dropped_uids.contains(&uid)
    }

    /// The collections that were dropped after a purge, under version 8 or later, each with its number and its last purge.
    pub fn dropped_with_purges(&self) -> impl Iterator<Item = (CollectionUid, (CollectionId, Snapshot))> {
        self.dropped_with_purges.iter().map(|(&uid, &end)| (uid, end))
    }

    /// The shard's last purge, if the log has trimmed it and waits for the node to clear it from its log of parts.
    pub fn purge_to_sweep(&self, shard_ref: ShardRef, node: NodeId) -> Option<Snapshot> {
        let shard =
            self.shard(shard_ref).filter(|it| self.version >= Version::V6 && !it.has_purged_parts())?;
        Some(shard.last_purge).filter(|&purge| shard.holder(node).is_some_and(|it| it.swept_through < purge))
    }

    /// The nodes that may have the collection's purged documents in their parts, or in a dropped collection of the
    /// same name, from which it may have been restored. For a closed one, they are those that may have any of its documents.
    pub(crate) fn holders_of_remains(&self, collection: &Collection) -> BTreeSet<NodeId> {
        let purged = || collection.all_shards().map(|it| it.1).filter(|it| it.last_purge > Snapshot(0));
        if self.version < Version::V6 || purged().next().is_none() && collection.life.stage != Stage::Closed {
            return BTreeSet::new();
        }
        let unswept =
            purged().flat_map(|shard| shard.holders().filter(|it| it.swept_through < shard.last_purge));
        let namesakes = self.remains.values().filter(|it| it.name == collection.name);
        unswept.map(|it| it.node).chain(namesakes.flat_map(|it| &it.holders).map(|it| it.0)).collect()
    }

    pub(crate) fn note_swept(
        &mut self,
        at: Snapshot,
        node: NodeId,
        incarnation: Incarnation,
        shards: &[(ShardRef, Snapshot)],
    ) -> Outcome {
        if self.incarnation(node) != Some(incarnation) {
            return Err(Refusal::Outdated);
        }
        let mut effective = self.position;
        for &(shard_ref, through) in shards {
            if self
                .shard(shard_ref)
                .and_then(|it| it.holder(node))
                .is_some_and(|it| it.swept_through < through)
            {
                self.shard_mut(shard_ref)
                    .holder_mut(node)
                    .expect("the node holds this shard")
                    .swept_through = through;
                effective = at;
            }
        }
        Ok(effective)
    }

    /// Records who may have files of a collection that is being dropped, and which backups it has had.
    pub(crate) fn remember_drop(&mut self, at: Snapshot, collection: &Collection) {
        if self.version < Version::V6 {
            return;
        }
        self.remember_seals(at, collection);
        Arc::make_mut(&mut self.dropped_uids).extend(collection.uid);
        if self.version >= Version::V8 && collection.last_purge() > Snapshot(0) {
            let end = collection.uid.map(|uid| (uid, (collection.id, collection.last_purge())));
            Arc::make_mut(&mut self.dropped_with_purges).extend(end);
        }
        if collection.life.stage != Stage::Closed {
            self.remember_remains(at, collection);
        }
    }

    /// Records who may have files of a collection that is being dropped or closed.
    pub(crate) fn remember_remains(&mut self, at: Snapshot, collection: &Collection) {
        let mut holders = BTreeSet::from_iter(collection.splits.former_holders.keys().copied());
        for (ShardRef { shard: id, .. }, shard) in collection.all_shards() {
            let nodes = shard.holders().map(|it| it.node).chain(shard.former_holders.keys().copied());
            holders.extend(nodes.map(|node| (node, id)));
        }
        let remains = Remains { name: collection.name.clone(), dropped_at: at, holders };
        Arc::make_mut(&mut self.remains).insert(collection.id, remains);
    }

    /// Takes the node off the holders of a shard that had been dropped by the position `seen`. Returns whether it was one.
    pub(crate) fn forget_remains(&mut self, node: NodeId, seen: Snapshot, shard_ref: ShardRef) -> bool {
        let (id, holder) = (shard_ref.collection, (node, shard_ref.shard));
        if !self.remains.get(&id).is_some_and(|it| it.dropped_at <= seen && it.holders.contains(&holder)) {
            return false;
        }
        let all = Arc::make_mut(&mut self.remains);
        let holders = &mut all.get_mut(&id).expect("they were looked up").holders;
        holders.remove(&holder);
        if holders.is_empty() {
            all.remove(&id);
        }
        true
    }
}
