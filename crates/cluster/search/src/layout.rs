//! Numbers the shards of several collections for the rounds of one search, and puts them into [groups](ShardGroup).
//!
//! The shards have the numbers from 0, collection by collection. The groups have those that follow.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use tideline_model::{DocId, Error, NodeId, Qualifier, ShardId, Snapshot};
use tideline_protocol::{GroupedShard, ShardGroup, ShardRequest, ShardTarget, name_shards};
use tideline_state::Collection;

/// The most shards that an error names.
const NAMED: usize = 8;

pub(crate) struct Layout {
    pub collections: Arc<[Arc<Collection>]>,
    /// The number of each collection's first shard, and then that of the first group.
    starts: Vec<u32>,
    groups: Vec<ShardTarget>,
}

impl Layout {
    /// The shards on each set of nodes make as many groups as there are nodes, and each group prefers another of those.
    pub fn new(collections: Arc<[Arc<Collection>]>, snapshot: Snapshot) -> Self {
        let mut layout = Self::without_groups(collections);
        let mut groups = Vec::<(Vec<NodeId>, Vec<GroupedShard>)>::new();
        let (mut places, mut nodes) = (HashMap::<Vec<NodeId>, usize>::default(), Vec::new());
        for (index, collection) in layout.collections.iter().enumerate() {
            for (own, shard) in (0..).zip(&collection.shards) {
                nodes.clear();
                nodes.extend(shard.replicas.iter().map(|replica| replica.node));
                nodes.sort_unstable();
                // The choice depends on the shard alone, so that the vector scans of different searches meet.
                let home = (collection.id.0 + u64::from(own)) % nodes.len().max(1) as u64;
                nodes.rotate_left(home as usize);
                let place = places.get(&nodes).copied().unwrap_or_else(|| {
                    places.insert(nodes.clone(), groups.len());
                    groups.push((nodes.clone(), Vec::new()));
                    groups.len() - 1
                });
                groups[place].1.push(layout.grouped(index, own, snapshot));
            }
        }
        let numbered = groups.into_iter().zip(layout.shard_count()..);
        layout.groups =
            numbered.map(|((nodes, shards), number)| target(ShardId(number), &shards, nodes)).collect();
        layout
    }

    pub fn without_groups(collections: Arc<[Arc<Collection>]>) -> Self {
        let mut starts = Vec::with_capacity(collections.len() + 1);
        starts.push(0);
        collections.iter().for_each(|it| starts.push(starts[starts.len() - 1] + it.shard_count()));
        Self { collections, starts, groups: Vec::new() }
    }

    pub fn shard_count(&self) -> u32 {
        self.starts[self.collections.len()]
    }

    /// Numbers that together stand for every shard once.
    pub fn groups(&self) -> Range<u32> {
        let first = self.shard_count();
        if self.groups.is_empty() { 0..first } else { first..first + self.groups.len() as u32 }
    }

    pub fn is_group(&self, number: ShardId) -> bool {
        number.0 >= self.shard_count()
    }

    pub fn shards_of(&self, index: usize) -> impl Iterator<Item = ShardId> + use<> {
        (self.starts[index]..self.starts[index + 1]).map(ShardId)
    }

    /// The index of a shard's collection.
    pub fn index_of(&self, shard: ShardId) -> usize {
        self.starts.partition_point(|&start| start <= shard.0) - 1
    }

    /// The index of a qualified id's collection, and its own id. One that a faulty peer has garbled stays within bounds.
    pub fn split<'a>(&self, qualified: &'a DocId) -> (usize, &'a str) {
        Qualifier::split(qualified.as_str()).filter(|it| it.0 < self.collections.len()).unwrap_or_default()
    }

    pub fn shard_of(&self, qualified: &DocId) -> ShardId {
        let (index, id) = self.split(qualified);
        ShardId(self.starts[index] + ShardId::index_of(id, self.collections[index].shard_count()))
    }

    /// Only a single shard can be asked about `ids`, which are qualified.
    pub fn target(&self, number: ShardId, ids: &[DocId], snapshot: Snapshot) -> ShardTarget {
        if self.is_group(number) {
            return self.groups[(number.0 - self.shard_count()) as usize].clone();
        }
        let index = self.index_of(number);
        let own = number.0 - self.starts[index];
        let nodes = self.collections[index].shards[own as usize].replicas.iter().map(|replica| replica.node);
        let mut target = target(number, &[self.grouped(index, own, snapshot)], nodes.collect());
        target.request.ids = ids.iter().map(|id| self.split(id).1.into()).collect();
        target
    }

    /// The real shards that some numbers stand for. No caller needs to know what they have to have applied.
    pub fn members(&self, numbers: &[ShardId]) -> Vec<GroupedShard> {
        let groups =
            numbers.iter().map(|&number| self.target(number, &[], Snapshot::default()).request.group);
        groups.flat_map(|group| Vec::from_iter(group.iter())).collect()
    }

    /// Replaces the numbers in an error, which mean nothing to a client, by the shards and their collections.
    pub fn explain(&self, error: Error) -> Error {
        let shards = self.members(&error.shards);
        let name = |it: &GroupedShard| {
            format!("shard {} of {}", it.shard, self.collections[usize::from(it.index)].name)
        };
        let mut names = Vec::from_iter(shards.iter().take(NAMED).map(name)).join(", ");
        if shards.len() > NAMED {
            names += &format!(" and {} more", shards.len() - NAMED);
        }
        let message =
            error.message.replacen(&name_shards(&error.shards), &names, usize::from(!shards.is_empty()));
        Error { message, shards: Vec::new(), ..error }
    }

    fn grouped(&self, index: usize, own: u32, snapshot: Snapshot) -> GroupedShard {
        let collection = &self.collections[index];
        GroupedShard {
            collection: collection.id,
            shard: collection.shard_id(own),
            needs: collection.shards[own as usize].needed_for(snapshot),
            index: index as u16,
            of: collection.shard_count() as u16,
        }
    }
}

fn target(number: ShardId, shards: &[GroupedShard], replicas: Vec<NodeId>) -> ShardTarget {
    let needs = shards.iter().map(|shard| shard.needs).max().unwrap_or_default();
    let request = ShardRequest { shard: number, needs, group: ShardGroup::new(shards), ..Default::default() };
    ShardTarget { request, replicas }
}
