//! Evens out the load: first each collection's replicas, since a search works on one collection, and then the bytes.
//!
//! No such move crowds a machine or a zone more, and a move for bytes leaves its collection as even as it was. Each
//! thus lowers a sum of squares without raising a more important one, so replicas never move back and forth.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::Arc;

use tideline_model::{CollectionId, NodeId};

use super::loads::Load;
use super::round::{Round, replicas_besides};
use super::slots::Rank;
use crate::placement::crowding;
use crate::{Collection, ShardRef, ShardState};

/// Two nodes count as even if they differ by less than this part of the fuller one's bytes.
const TOLERANCE_DIVISOR: u64 = 10;
/// A replica that is less than this part of the gap between two nodes hardly narrows it. Thousands of them would
/// pile up on one node to make up for a single large one, so they move only while that evens out their numbers too.
const SMALL_REPLICA_DIVISOR: u64 = 100;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Measure {
    ReplicasOfCollection,
    Bytes,
}

/// The nodes that may be given a replica, by zone, and in each the lightest first.
type Takers<'a> = BTreeMap<&'a str, BTreeSet<(Load, NodeId)>>;

impl<'a> Round<'a> {
    pub fn balance(&mut self) {
        if self.state.repair_pause().is_some() {
            return;
        }
        // A split places its collection anew, and changes the nodes' bytes as other moves do.
        let (mut collections, splitting): (Vec<_>, Vec<_>) =
            self.state.collections().partition(|collection| collection.splitting_into().is_none());
        collections.sort_by_key(|collection| Reverse(self.loads.replica_bytes(collection.id)));
        self.even_out_each(&collections, Measure::ReplicasOfCollection);
        if self.commands.is_empty() {
            collections.iter().for_each(|it| self.scatter(it));
            self.relieve();
        }
        // The bytes are worth comparing only once the other moves, which change them, have all begun.
        if self.commands.is_empty() && splitting.is_empty() {
            // A busy collection stays where it is, or it could go back to the node that it has relieved.
            let busy = self.conditions.workloads.busy_collections();
            collections.retain(|collection| !busy.contains(&collection.id));
            self.even_out_each(&collections, Measure::Bytes);
        }
    }

    /// Ranking the nodes for each of thousands of collections would take seconds. So those are passed over whose nodes
    /// would give nothing even to the lightest node, if that had none of their replicas.
    fn even_out_each(&mut self, collections: &[&Arc<Collection>], measure: Measure) {
        let least_bytes = self.takers.iter().map(|node| self.loads.total(node.id).1).min().unwrap_or(0);
        for collection in collections {
            let mut holders = collection.shards.iter().flat_map(|shard| shard.holders());
            if holders.any(|it| self.narrows_gap(measure, collection.id, it.node, (0, least_bytes))) {
                self.even_out(collection, measure);
            }
        }
    }

    /// Moves the collection's replicas off its fullest node, again and again, until no node has one to give.
    fn even_out(&mut self, collection: &Collection, measure: Measure) {
        let mut held = BTreeMap::<NodeId, Vec<(ShardRef, &ShardState)>>::new();
        let movable =
            collection.shards_with_refs().filter(|it| self.is_healthy(it.1) && self.can_move(it.0, it.1));
        for (shard_ref, shard) in movable {
            shard.replicas.iter().for_each(|it| held.entry(it.node).or_default().push((shard_ref, shard)));
        }
        let mut givers =
            BinaryHeap::from_iter(held.keys().map(|&node| (self.loads.of(collection.id, node), node)));
        let mut takers = None;
        while let Some((_, from)) = givers.pop() {
            let lightest = takers.get_or_insert_with(|| self.takers_of(collection.id));
            let mut shards = held[&from].iter().filter(|it| self.can_move(it.0, it.1));
            let target = |&(shard_ref, shard)| {
                Some((shard_ref, shard, self.lighter_node(lightest, measure, shard_ref, shard, from)?))
            };
            if let Some((shard_ref, shard, to)) = shards.find_map(target) {
                takers = None;
                self.begin(shard_ref, shard, Some(from), to);
                givers.push((self.loads.of(collection.id, from), from));
            }
        }
    }

    /// The lightest node that should have this replica instead of `from`. If that one is busy, the move waits.
    fn lighter_node(
        &self,
        takers: &Takers,
        measure: Measure,
        shard_ref: ShardRef,
        shard: &ShardState,
        from: NodeId,
    ) -> Option<NodeId> {
        let beside = replicas_besides(shard, Some(from));
        let crowding = |node| crowding(self.state, node, &beside);
        let lighter = takers.values().flat_map(|zone| {
            let lighter = zone.iter().take_while(|&&(load, to)| {
                self.narrows_gap(measure, shard_ref.collection, from, load)
                    && crowding(to).1 <= crowding(from).1
            });
            lighter.map(|&(_, to)| to).filter(|&to| {
                shard.holder(to).is_none()
                    && (measure != Measure::Bytes || self.is_worth_its_move(shard_ref.collection, from, to))
                    && self.has_room(to, shard)
                    && crowding(to) <= crowding(from)
            })
        });
        let lightest = lighter.min_by_key(|&to| (self.preference(shard_ref.collection, to, &beside), to));
        lightest.filter(|&to| self.receiving.is_free(to, Rank::Ordinary))
    }

    /// Whether moving one of the collection's replicas to a node with this load brings the two closer together.
    fn narrows_gap(
        &self,
        measure: Measure,
        collection: CollectionId,
        from: NodeId,
        (replicas, bytes): Load,
    ) -> bool {
        let (from_replicas, from_bytes) = self.loads.of(collection, from);
        let least_gap = (self.loads.replica_bytes(collection) * 3 / 2).max(from_bytes / TOLERANCE_DIVISOR);
        replicas + 1 < from_replicas
            || measure == Measure::Bytes && replicas < from_replicas && bytes + least_gap < from_bytes
    }

    fn is_worth_its_move(&self, collection: CollectionId, from: NodeId, to: NodeId) -> bool {
        let [(from_replicas, from_bytes), (to_replicas, to_bytes)] =
            [from, to].map(|node| self.loads.total(node));
        self.loads.replica_bytes(collection) >= from_bytes.saturating_sub(to_bytes) / SMALL_REPLICA_DIVISOR
            || to_replicas + 1 < from_replicas
    }

    fn takers_of(&self, collection: CollectionId) -> Takers<'a> {
        let mut zones = Takers::new();
        for node in &self.takers {
            zones.entry(&node.zone).or_default().insert((self.loads.of(collection, node.id), node.id));
        }
        zones
    }
}
