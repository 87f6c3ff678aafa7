//! How many shards a collection has if nobody has said: what it starts with, and when it splits by itself.

use std::ops::RangeInclusive;

use tideline_model::Version;

use crate::peers::SHARDS_PER_NODE;
use crate::{ClusterState, Collection, NodeState};

/// A few shards let a single node index in parallel, and let the cluster grow later. Many shards would make
/// small collections expensive.
const ONE_FOR_EACH_NODE: RangeInclusive<u32> = 4..=32;
/// A split copies the whole collection. With this factor, all earlier splits together cost a third of the last.
const GROWTH_FACTOR: u32 = 4;

impl ClusterState {
    /// The shards of a new collection that names no number. The first few collections are spread over the nodes, which
    /// would otherwise be idle. So is a restored one, since it can't split until all its documents have arrived.
    pub(crate) fn default_shards(&self, is_restored: bool) -> u32 {
        let nodes = self.count_nodes(NodeState::takes_replicas);
        let spread = nodes.clamp(*ONE_FOR_EACH_NODE.start(), *ONE_FOR_EACH_NODE.end());
        let is_filled = self.shards().nth((SHARDS_PER_NODE * nodes.max(spread) - 1) as usize).is_some();
        if self.version >= Version::V7 && is_filled && !is_restored { 1 } else { spread }
    }

    /// The number of shards into which the collection should now be split, if it splits by itself and its shards have
    /// outgrown `shard_bytes`. It stops at the multiple that is nearest to [`SHARDS_PER_NODE`] for each node.
    pub fn shards_to_grow_to(&self, collection: &Collection, shard_bytes: u64) -> Option<u32> {
        let count = collection.shard_count();
        let bytes = collection.shards.iter().filter_map(|shard| Some(shard.size?.disk_bytes));
        if !collection.is_automatic || bytes.sum::<u64>() / u64::from(count) <= shard_bytes {
            return None;
        }
        let enough = SHARDS_PER_NODE * self.count_nodes(NodeState::takes_replicas);
        let factor = ((enough + count / 2) / count).min(GROWTH_FACTOR).min(Collection::MAX_SHARDS / count);
        let is_due = factor > 1 && collection.would_split_into(factor * count) == Ok(true);
        (is_due && collection.splitting_into().is_none()).then_some(factor * count)
    }
}
