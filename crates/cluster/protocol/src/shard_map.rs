//! What a round keeps for each of its shards. A round of thousands of shards looks each up several times.

use std::ops::{Index, IndexMut};

use tideline_model::ShardId;

/// Its shards are fixed, and in ascending order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ShardMap<T>(Vec<(ShardId, T)>);

impl<T> ShardMap<T> {
    pub fn new(mut entries: Vec<(ShardId, T)>) -> Self {
        if !entries.is_sorted_by(|one, next| one.0 < next.0) {
            entries.sort_by_key(|entry| entry.0);
            entries.dedup_by_key(|entry| entry.0);
        }
        Self(entries)
    }

    /// Most rounds ask every shard, so that a shard's place is its index.
    fn place_of(&self, shard: ShardId) -> Option<usize> {
        let at_index =
            Some(shard.index() as usize).filter(|&at| self.0.get(at).is_some_and(|it| it.0 == shard));
        at_index.or_else(|| self.0.binary_search_by_key(&shard, |entry| entry.0).ok())
    }

    pub fn get(&self, shard: ShardId) -> Option<&T> {
        Some(&self.0[self.place_of(shard)?].1)
    }

    pub fn shards(&self) -> impl ExactSizeIterator<Item = ShardId> {
        self.0.iter().map(|entry| entry.0)
    }
}

impl<T> Index<ShardId> for ShardMap<T> {
    type Output = T;

    fn index(&self, shard: ShardId) -> &T {
        self.get(shard).expect("only targets are asked")
    }
}

impl<T> IndexMut<ShardId> for ShardMap<T> {
    fn index_mut(&mut self, shard: ShardId) -> &mut T {
        let place = self.place_of(shard).expect("only targets are asked");
        &mut self.0[place].1
    }
}
