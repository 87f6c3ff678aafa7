//! Decides where the children of a split go, and refuses a split for which the nodes have no room.

use std::collections::BTreeMap;

use tideline_model::{Error, ErrorCode, NodeId, Result};

use crate::placement::Placer;
use crate::{ClusterState, Collection, Size, SplitStep};

/// What a replica takes besides its documents.
const EMPTY_REPLICA: Size = Size { disk_bytes: 8 << 10, memory_bytes: 16 << 10 };
/// A node with a parent holds the files of about this many children while they are being copied.
const CHILDREN_IN_PASSING: u64 = 2;

impl Collection {
    /// About what one replica takes after a split into so many shards. Ids are hashed, so all take the same.
    pub(crate) fn size_of_a_child(&self, shards: u32) -> Size {
        let sizes = self.shards.iter().filter_map(|shard| shard.size);
        let largest = |bytes: fn(Size) -> u64| {
            bytes(EMPTY_REPLICA)
                + sizes.clone().map(bytes).max().unwrap_or(0) / u64::from(shards / self.shard_count())
        };
        Size { disk_bytes: largest(|it| it.disk_bytes), memory_bytes: largest(|it| it.memory_bytes) }
    }
}

impl ClusterState {
    /// Returns the step that begins a split, given the spare room of the nodes that have answered.
    ///
    /// The children are spread like the shards of a new collection, except that they go to a silent node, or to one
    /// without room, only where their replicas could not otherwise be kept as far apart. If that is a node without
    /// room, this fails with `disk_full` or `memory_full`, and names it.
    pub fn plan_split(
        &self,
        collection: &Collection,
        shards: u32,
        room: BTreeMap<NodeId, Size>,
    ) -> Result<SplitStep> {
        let placements = self.place_children(collection, shards, room)?;
        Ok(SplitStep::Begin { collection: collection.id, seen: self.position, placements })
    }

    /// Like [`Self::plan_split`], for a collection that splits by itself.
    pub fn plan_growth(
        &self,
        collection: &Collection,
        shards: u32,
        room: BTreeMap<NodeId, Size>,
    ) -> Result<SplitStep> {
        let placements = self.place_children(collection, shards, room)?;
        Ok(SplitStep::Grow { collection: collection.id, seen: self.position, placements })
    }

    fn place_children(
        &self,
        collection: &Collection,
        shards: u32,
        mut room: BTreeMap<NodeId, Size>,
    ) -> Result<Vec<Vec<NodeId>>> {
        let size = collection.size_of_a_child(shards);
        self.set_room_aside_for_splits(&mut room);
        for (&node, room) in &mut room {
            if collection.shards.iter().any(|parent| parent.holder(node).is_some()) {
                room.disk_bytes = room.disk_bytes.saturating_sub(CHILDREN_IN_PASSING * size.disk_bytes);
            }
        }
        let fitting =
            |room: &Size| (room.disk_bytes / size.disk_bytes).min(room.memory_bytes / size.memory_bytes);
        let placer = Placer::new(self, self.placement_order(collection.uid))
            .within(|node| room.get(&node).map(|it| fitting(it) as usize));
        let takers = self.count_nodes(crate::NodeState::takes_replicas);
        if takers < collection.replicas {
            let message =
                format!("{} replicas need as many nodes that are not draining", collection.replicas);
            return Err(Error::new(ErrorCode::Conflict, format!("{message}, and there are {takers}")));
        }
        let placements = placer.place_shards(shards, collection.replicas);
        let mut given = BTreeMap::<NodeId, u64>::new();
        placements.iter().flatten().for_each(|&node| *given.entry(node).or_default() += 1);
        match given.iter().find(|&(node, &count)| room.get(node).is_some_and(|it| fitting(it) < count)) {
            Some((&node, &count)) => Err(self.lack_of_room(collection, node, room[&node], size, count)),
            None => Ok(placements),
        }
    }

    fn lack_of_room(
        &self,
        collection: &Collection,
        node: NodeId,
        room: Size,
        each: Size,
        count: u64,
    ) -> Error {
        let (code, what, needed, spare) = match room.disk_bytes < count * each.disk_bytes {
            true => (ErrorCode::DiskFull, "disk", count * each.disk_bytes, room.disk_bytes),
            false => (ErrorCode::MemoryFull, "memory", count * each.memory_bytes, room.memory_bytes),
        };
        let (name, node) = (&collection.name, &self.nodes[&node].spec.name);
        let message = format!(
            "splitting {name} needs {needed} bytes of {what} on node {node}, which can spare {spare}: add nodes or room"
        );
        Error::new(code, message)
    }

    /// Takes from each node's spare room what the children that it has yet to copy will need.
    pub(crate) fn set_room_aside_for_splits(&self, room: &mut BTreeMap<NodeId, Size>) {
        for (_, child) in self.collections().flat_map(|collection| collection.children()) {
            for replica in child.replicas.iter().filter(|replica| replica.durable.is_none()) {
                room.entry(replica.node)
                    .and_modify(|it| *it = it.saturating_sub(child.size.unwrap_or_default()));
            }
        }
    }
}
