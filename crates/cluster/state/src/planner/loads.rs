//! What each node will hold once all moves have ended, including those that have just been planned.

use std::collections::BTreeMap;

use tideline_model::{CollectionId, NodeId};

use crate::ClusterState;

/// What a replica weighs before it has any documents, so that empty ones are spread too.
const EMPTY_REPLICA_BYTES: u64 = 64 << 10;

/// A node's replicas of one collection, and the bytes of all its replicas. A lighter node compares as less.
pub(super) type Load = (usize, u64);

#[derive(Default)]
pub(super) struct Loads {
    replica_bytes: BTreeMap<CollectionId, u64>,
    shares: BTreeMap<(CollectionId, NodeId), usize>,
    /// The number of each node's replicas, and their bytes.
    totals: BTreeMap<NodeId, (usize, u64)>,
}

impl Loads {
    pub fn new(state: &ClusterState) -> Self {
        let mut loads = Self::default();
        for collection in state.collections() {
            let sizes = collection.shards.iter().filter_map(|shard| Some(shard.size?.disk_bytes));
            let mean_bytes = sizes.clone().sum::<u64>() / sizes.count().max(1) as u64;
            loads.replica_bytes.insert(collection.id, EMPTY_REPLICA_BYTES + mean_bytes);
            let lasting = collection.shards_with_refs().chain(collection.children());
            for node in lasting.flat_map(|(_, shard)| shard.nodes_after_move()) {
                loads.shift(collection.id, None, node);
            }
        }
        loads
    }

    /// What each replica of the collection weighs. Ids are hashed, so its shards differ only by when they last reported.
    pub fn replica_bytes(&self, collection: CollectionId) -> u64 {
        self.replica_bytes[&collection]
    }

    pub fn of(&self, collection: CollectionId, node: NodeId) -> Load {
        (self.shares.get(&(collection, node)).copied().unwrap_or(0), self.total(node).1)
    }

    /// The number of all the node's replicas, and their bytes.
    pub fn total(&self, node: NodeId) -> (usize, u64) {
        self.totals.get(&node).copied().unwrap_or_default()
    }

    pub fn shift(&mut self, collection: CollectionId, from: Option<NodeId>, to: NodeId) {
        let bytes = self.replica_bytes(collection) as i64;
        for (node, change) in from.map(|from| (from, -1)).into_iter().chain([(to, 1)]) {
            let (share, total) =
                (self.shares.entry((collection, node)).or_default(), self.totals.entry(node).or_default());
            *share = share.strict_add_signed(change);
            *total = (total.0.strict_add_signed(change), total.1.strict_add_signed(change as i64 * bytes));
        }
    }
}
