//! Lets a search of several collections treat many of their shards as one.
//!
//! Shards whose replicas are on the same nodes form a *group*. To the protocol and its proof a group is a shard: it has one
//! request, one floor and one share of the statistics, and fails over as a whole. So a thousand small matters cost a round
//! no more than a few shards do.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tideline_model::{CollectionId, Qualifier, ShardId, Snapshot};

const BYTES: usize = 24;

/// One shard of a group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GroupedShard {
    pub collection: CollectionId,
    pub shard: ShardId,
    /// See [`crate::ShardRequest::needs`].
    pub needs: Snapshot,
    /// Its collection's index among those of the search.
    pub index: u16,
    /// How many shards that collection has.
    pub of: u16,
}

/// The fields of each [`GroupedShard`] in turn, in little-endian order. A request may have thousands.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardGroup(Bytes);

impl GroupedShard {
    pub fn qualifier(self) -> Qualifier {
        Qualifier::of(self.index.into())
    }

    fn to_bytes(self) -> [[u8; 8]; 3] {
        let last = u64::from(self.shard.0) | u64::from(self.index) << 32 | u64::from(self.of) << 48;
        [self.collection.0, self.needs.0, last].map(u64::to_le_bytes)
    }

    fn from_bytes(bytes: &[u8; BYTES]) -> Self {
        let [collection, needs, last] = std::array::from_fn(|at| u64::from_le_bytes(bytes.as_chunks().0[at]));
        let (shard, index, of) = (ShardId(last as u32), (last >> 32) as u16, (last >> 48) as u16);
        Self { collection: CollectionId(collection), shard, needs: Snapshot(needs), index, of }
    }
}

impl ShardGroup {
    pub fn new(shards: &[GroupedShard]) -> Self {
        let words = Vec::from_iter(shards.iter().map(|shard| shard.to_bytes()));
        Self(words.into_flattened().into_flattened().into())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = GroupedShard> + Clone {
        self.0.as_chunks().0.iter().map(GroupedShard::from_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_gives_its_shards_back() {
        let shard = ShardId::after_split(7, 4096);
        let full = GroupedShard {
            collection: CollectionId(u64::MAX),
            shard,
            needs: Snapshot(9),
            index: 9999,
            of: 4096,
        };
        let shards = [full, GroupedShard::default()];
        assert_eq!(Vec::from_iter(ShardGroup::new(&shards).iter()), shards);
    }
}
