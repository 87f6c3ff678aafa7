# F: A move never ended once its new set had lost its majority

**How it showed.** A live replica was being moved when its fellow died for good, or both fellows of three. The shard refused all writes, the dead replica was never
rebuilt, and `drain` and `remove` hung. With two replicas, one death during the rebalancing after `cluster add` was enough.

**Cause.** A move ends when a majority of the new set have caught up. A shard has one move at a time, and the planner cancelled only additions in that case.

**Fix.** A replica is *gone* if its node is dead, or silent and drained. If those leave the new set without a majority, the planner sends a `MoveReplica` that replaces
one of them instead. That command has always taken the place of a move under way, so no rule changes. The target stays the same, because a cancelled target deletes
its copy, which may be the last of some write. It changes only for a less crowded node, and only if live replicas have every write. Of several drained replicas, one
that is gone moves first.

**Tests.** `a_move_whose_new_set_has_lost_its_majority_replaces_the_lost_replica`, `a_write_that_only_the_target_has_outlasts_the_change_of_plan`, and those of `state/src/rebalance.rs`.

**Cost.** None. Without a drain, the cure comes after the usual five minutes of silence.
