//! Moves replicas away from a node that searches keep busy while others are idle.
//!
//! A search can choose only among its shard's replicas. So busy collections that happen to share their nodes slow each
//! other down, until one of them moves.

use std::collections::BTreeSet;

use tideline_model::NodeId;

use super::round::{Round, replicas_besides};
use super::slots::Rank;
use super::workloads::{Workload, Workloads};
use crate::placement::crowding;
use crate::{ShardRef, ShardState};

/// A node is relieved if scans take this much of its cores. The rest of a search's cost comes on top.
const OVERLOADED_PERCENT: u32 = 40;
/// A move must leave its target this much less busy than its source was.
const LEAST_GAIN_PERCENT: u32 = 10;

impl Round<'_> {
    /// Each node gives or takes one replica at most for each measurement, since that doesn't show the effect of a move.
    pub fn relieve(&mut self) {
        let Workloads { since, by_node } = &self.conditions.workloads;
        let mut overloaded = Vec::from_iter(by_node.iter().filter(|it| it.1.percent >= OVERLOADED_PERCENT));
        if overloaded.is_empty() {
            return;
        }
        overloaded.sort_by_key(|(_, workload)| std::cmp::Reverse(workload.percent));
        let has_moved = |shard: &ShardState| shard.moving.is_some() || shard.placed_at > *since;
        let moved = Vec::from_iter(self.state.shards().filter(|(_, shard)| has_moved(shard)));
        let changed = BTreeSet::from_iter(moved.iter().map(|(shard_ref, _)| shard_ref.collection));
        // A new collection is idle at first, so only a move makes a node's measurement useless.
        let arrivals = moved
            .iter()
            .filter(|(shard_ref, _)| shard_ref.collection.0 <= since.0)
            .flat_map(|it| it.1.holders());
        let mut taken = BTreeSet::from_iter(
            arrivals.filter(|it| it.since > *since || it.durable.is_none()).map(|it| it.node),
        );
        for (&from, workload) in overloaded {
            let is_known = |id| !changed.contains(id) && !self.has_planned_for(*id);
            if workload.busy.keys().all(is_known)
                && let Some((shard_ref, to)) = self.best_relief(from, workload, &taken)
            {
                taken.insert(to);
                self.begin(shard_ref, self.state.shard(shard_ref).expect("it was chosen"), Some(from), to);
            }
        }
    }

    /// The move after which the busier of the two nodes would be least busy. It leaves its collection as even as it was.
    fn best_relief(
        &self,
        from: NodeId,
        workload: &Workload,
        taken: &BTreeSet<NodeId>,
    ) -> Option<(ShardRef, NodeId)> {
        let mut moves = Vec::new();
        for (&id, &percent) in &workload.busy {
            let Some(collection) = self.state.collections.get(&id).filter(|it| it.splitting_into().is_none())
            else {
                continue;
            };
            let held = self.loads.of(id, from).0;
            let own = collection.shards_with_refs().filter(|(_, shard)| shard.holder(from).is_some());
            for (shard_ref, shard) in own.filter(|it| self.is_healthy(it.1) && self.can_move(it.0, it.1)) {
                let (percent, beside) = (percent / held.max(1) as u32, replicas_besides(shard, Some(from)));
                let is_fit = |&to: &NodeId| {
                    !taken.contains(&to)
                        && shard.holder(to).is_none()
                        && self.loads.of(id, to).0 < held
                        && self.has_room(to, shard)
                        && self.receiving.is_free(to, Rank::Ordinary)
                        && crowding(self.state, to, &beside) <= crowding(self.state, from, &beside)
                };
                let with_outcome = |to| {
                    let its = self.conditions.workloads.by_node.get(&to)?.percent.saturating_add(percent);
                    let gains =
                        percent >= Workload::BUSY_PERCENT && its <= workload.percent - LEAST_GAIN_PERCENT;
                    gains.then(|| (its.max(workload.percent.saturating_sub(percent)), its, shard_ref, to))
                };
                moves.extend(
                    self.takers.iter().map(|node| node.id).filter(is_fit).filter_map(with_outcome).min(),
                );
            }
        }
        moves.into_iter().min().map(|(_, _, shard_ref, to)| (shard_ref, to))
    }
}
