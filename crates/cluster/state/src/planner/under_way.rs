//! Looks over the moves that are under way, and cancels or redirects those that can't end.

use tideline_model::Snapshot;

use super::absences::Absence;
use super::round::{Round, replicas_besides};
use crate::placement::crowding;
use crate::{Command, Move, ReplicaAssignment, ShardRef, ShardState};

impl Round<'_> {
    pub fn review_moves(&mut self) {
        for (shard_ref, shard) in self.state.shards() {
            let Some(moving) = shard.moving else { continue };
            let is_refused = self.conditions.without_room.contains(&(moving.to.node, shard_ref));
            if self.should_cancel(shard, moving, is_refused) {
                self.commands.push(Command::CancelMove { shard: shard_ref, placed_at: shard.placed_at });
                continue;
            }
            self.commands.extend(self.redirect(shard_ref, shard, moving, is_refused));
            if self.is_alive(moving.to.node) {
                self.count_copy(shard, moving.to.node);
            }
        }
    }

    /// Adding a replica is put off while a dead one needs replacing, since a majority of the larger set might
    /// be out of reach. A target without room counts against the majority of every write, so it is let go,
    /// unless the replica that it replaces is gone and so counts against them too. No target is let go while
    /// it may have the last copy of a write, because it would delete that.
    fn should_cancel(&self, shard: &ShardState, moving: Move, is_refused: bool) -> bool {
        let is_dead = |replica: &ReplicaAssignment| self.is_dead(shard, replica.node);
        // A pause of repairs keeps no target. It holds up no drain, erasure or added replica, and each needs a new one.
        let is_pointless = is_dead(&moving.to)
            || self.conditions.absent.get(&moving.to.node) == Some(&Absence::Final)
            || self.state.is_leaving(moving.to.node)
            || moving.from.is_none() && shard.replicas.iter().any(is_dead);
        let is_in_the_way = is_refused && !moving.from.is_some_and(|from| self.is_gone(shard, from));
        is_pointless && shard.last_write() == Snapshot(0)
            || (is_pointless || is_in_the_way) && self.can_spare_target(shard)
    }

    fn can_spare_target(&self, shard: &ShardState) -> bool {
        shard.has_every_write_on(|node| self.is_alive(node))
    }

    /// A move can't end while replicas that are gone leave the new set without a majority. It is then made to
    /// replace one of those instead. It keeps its target, and so the target's copy, unless there is a better node.
    fn redirect(
        &self,
        shard_ref: ShardRef,
        shard: &ShardState,
        moving: Move,
        is_refused: bool,
    ) -> Option<Command> {
        let from = match moving.from {
            Some(from) if self.is_gone(shard, from) => is_refused.then_some(from)?,
            _ if shard.has_majority_after(&moving, |replica| !self.is_gone(shard, replica.node)) => {
                return None;
            }
            _ => shard.replicas.iter().map(|replica| replica.node).find(|&node| self.is_gone(shard, node))?,
        };
        let others = replicas_besides(shard, Some(from));
        let crowding = |node| crowding(self.state, node, &others);
        let is_better = |&to: &_| {
            shard.holder(to).is_none()
                && self.has_room(to, shard)
                && (is_refused || crowding(to) < crowding(moving.to.node))
        };
        let better = self.takers.iter().map(|node| node.id).filter(is_better);
        let best =
            better.min_by_key(|&to| (crowding(to), self.preference(shard_ref.collection, to, &others)));
        let to = best.filter(|_| self.can_spare_target(shard)).unwrap_or(moving.to.node);
        let is_change = moving.from != Some(from) || moving.to.node != to;
        is_change.then_some(Command::MoveReplica { shard: shard_ref, placed_at: shard.placed_at, from, to })
    }
}
