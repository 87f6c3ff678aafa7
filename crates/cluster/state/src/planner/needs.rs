//! Plans the moves that a shard needs for its own sake: off nodes that are dead, leaving or full, and apart.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tideline_model::NodeId;

use super::round::{Conditions, Round, replicas_besides};
use super::slots::MoveLimit;
use super::spread::{crowded_pairs, fewest_crowded_pairs};
use crate::placement::crowding;
use crate::{ClusterState, ShardRef, ShardState, Size};

/// Why a replica should move.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Need {
    Dead,
    Draining,
    /// Its node has no room to rewrite its files without purged documents. Deleting them needs none.
    Unerased,
    TooFew,
    /// It shares a machine or a zone with another replica, and need not.
    Crowded,
}

/// Whether some node could take the replica of `from`, which has no room to erase a purge. A node that is missing
/// from `spare_room` is taken to have none.
pub fn can_move_to_erase(
    state: &ClusterState,
    spare_room: &BTreeMap<NodeId, Size>,
    shard_ref: ShardRef,
    from: NodeId,
) -> bool {
    let room_of = |node| (node, spare_room.get(&node).copied().unwrap_or_default());
    let spare_room = state.nodes().map(|node| room_of(node.spec.id)).collect();
    let conditions = Conditions { spare_room, ..Conditions::default() };
    let round = Round::new(state, &conditions, MoveLimit { bytes: 0, moves: 0 });
    state
        .shard(shard_ref)
        .is_some_and(|shard| round.target(Need::Unerased, shard_ref, shard, Some(from)).is_some())
}

impl Round<'_> {
    pub fn meet_needs(&mut self) {
        for need in [Need::Dead, Need::Draining, Need::Unerased, Need::TooFew] {
            self.state.shards().for_each(|(shard_ref, shard)| self.meet(need, shard_ref, shard));
        }
        // Where there are few zones, every shard has replicas that share one. This saves trying all nodes for each.
        let mut fewest = BTreeMap::new();
        for (shard_ref, shard) in self.state.shards() {
            let nodes =
                Vec::from_iter(shard.replicas.iter().filter_map(|it| Some(&self.state.node(it.node)?.spec)));
            let fewest = fewest
                .entry(nodes.len())
                .or_insert_with(|| fewest_crowded_pairs(self.takers.clone(), nodes.len()));
            if crowded_pairs(&nodes) > *fewest {
                self.meet(Need::Crowded, shard_ref, shard);
            }
        }
    }

    fn meet(&mut self, need: Need, shard_ref: ShardRef, shard: &ShardState) {
        let nodes = shard.replicas.iter().map(|replica| replica.node);
        let mut leavers =
            Vec::from_iter(nodes.filter(|&node| self.should_leave(node, need, shard_ref, shard)));
        let adds = need == Need::TooFew && self.state.lacks_replicas(shard_ref) && self.is_healthy(shard);
        if leavers.is_empty() && !adds || !self.can_move(shard_ref, shard) {
            return;
        }
        leavers.sort_by_key(|&node| {
            Reverse((self.is_gone(shard, node), self.loads.of(shard_ref.collection, node)))
        });
        let mut leavers = leavers.into_iter().map(Some).chain(adds.then_some(None));
        if let Some((from, to)) =
            leavers.find_map(|from| Some((from, self.target(need, shard_ref, shard, from)?)))
        {
            match self.receiving.is_free(to, self.rank(shard)) {
                true => self.begin(shard_ref, shard, from, to),
                false => self.put_off(shard_ref),
            }
        }
    }

    fn should_leave(&self, node: NodeId, need: Need, shard_ref: ShardRef, shard: &ShardState) -> bool {
        match need {
            Need::Dead => self.is_dead(shard, node),
            Need::Draining => self.state.is_leaving(node),
            Need::Unerased => {
                self.conditions.without_room.contains(&(node, shard_ref))
                    && shard.holder(node).is_some_and(|replica| replica.owes_erasure(shard))
                    && self.is_healthy(shard)
            }
            Need::TooFew => false,
            Need::Crowded => self.is_healthy(shard) && self.state.repair_pause().is_none(),
        }
    }

    /// The best node to take the place of `from`. It is busy only if all equally good ones are.
    fn target(
        &self,
        need: Need,
        shard_ref: ShardRef,
        shard: &ShardState,
        from: Option<NodeId>,
    ) -> Option<NodeId> {
        let (others, rank) = (replicas_besides(shard, from), self.rank(shard));
        let crowding = |node| crowding(self.state, node, &others);
        let before = from.map(crowding).unwrap_or_default();
        let is_worthwhile = |&to: &NodeId| match need {
            Need::Crowded => crowding(to) < before,
            // A late erasure is not worth a loss of safety.
            Need::Unerased => crowding(to) <= before,
            Need::Dead | Need::Draining | Need::TooFew => true,
        };
        // A shard without a majority takes no writes anyway, so it may use the room that is kept for them.
        let is_urgent = !shard.has_quorum(|replica| !self.is_gone(shard, replica.node));
        let is_usable = |&to: &NodeId| shard.holder(to).is_none() && (is_urgent || self.has_room(to, shard));
        let is_busy = |to| !self.receiving.is_free(to, rank);
        let order = |&to: &NodeId| {
            (
                !self.has_room(to, shard),
                crowding(to),
                is_busy(to),
                self.preference(shard_ref.collection, to, &others),
            )
        };
        let candidates = self.takers.iter().map(|node| node.id).filter(is_usable).filter(is_worthwhile);
        candidates.min_by_key(order)
    }
}
