//! Scatters a collection that was placed on the ring, once an operator has asked for that.
//!
//! Two nodes exchange replicas, so each keeps its share. A shard takes part only if it has not moved since the
//! request, and so the exchanges come to an end.

use tideline_model::NodeId;

use super::round::{Round, replicas_besides};
use super::slots::Rank;
use crate::peers::ENOUGH_PEERS;
use crate::placement::{crowding, lot};
use crate::{Collection, ShardRef, ShardState};

/// How many shards each is offered to in a round.
const OFFERS: usize = 16;

type Shard<'a> = (ShardRef, &'a ShardState);

impl Round<'_> {
    pub fn scatter(&mut self, collection: &Collection) {
        let Some(asked_at) = collection.scatter_asked_at else { return };
        let unmoved = collection.shards_with_refs().filter(|it| it.1.placed_at < asked_at);
        let mut shards: Vec<Shard> = unmoved.map(|(shard_ref, shard)| (shard_ref, &**shard)).collect();
        shards.retain(|&(shard_ref, shard)| self.is_healthy(shard) && self.can_move(shard_ref, shard));
        // Strangers are not enough. If they were neighbours on the ring, a run of slow nodes would still get no help.
        shards.sort_by_cached_key(|(shard_ref, _)| lot([asked_at.0, shard_ref.shard.0.into()]));
        for (place, &one) in shards.iter().enumerate() {
            let mut others = shards[place + 1..].iter().take(OFFERS);
            if let Some((other, (from, to))) = others.find_map(|&it| Some((it, self.best_exchange(one, it)?)))
            {
                self.begin(one.0, one.1, Some(from), to);
                self.begin(other.0, other.1, Some(to), from);
            }
        }
    }

    /// The nodes of the two shards that would gain the most peers by changing places, if any would gain.
    fn best_exchange(&self, one: Shard, other: Shard) -> Option<(NodeId, NodeId)> {
        let are_apart = one.1.holders().all(|replica| other.1.holder(replica.node).is_none());
        if !are_apart || !self.can_move(one.0, one.1) || !self.can_move(other.0, other.1) {
            return None;
        }
        let pairs = one.1.holders().flat_map(|from| other.1.holders().map(move |to| (from.node, to.node)));
        let gain = |(from, to)| Some((self.gain(one, from, to)? + self.gain(other, to, from)?, (from, to)));
        pairs.filter_map(gain).max().filter(|&(gain, _)| gain > 0).map(|(_, nodes)| nodes)
    }

    /// How many wanted peers this move would add, less those that it would take away. It is `None` if the move is unsafe
    /// or must wait.
    fn gain(&self, (shard_ref, shard): Shard, from: NodeId, to: NodeId) -> Option<isize> {
        let beside = replicas_besides(shard, Some(from));
        let is_possible = self.state.node(to)?.takes_replicas()
            && self.has_room(to, shard)
            && self.receiving.is_free(to, Rank::Ordinary)
            && crowding(self.state, to, &beside) <= crowding(self.state, from, &beside);
        let peers = self.peers(shard_ref.collection);
        let gain = |&node: &NodeId| {
            isize::from(peers.shared(node, to) == 0 && peers.count(node) < ENOUGH_PEERS)
                - isize::from(peers.shared(node, from) == 1)
        };
        is_possible.then(|| beside.iter().map(gain).sum())
    }
}
