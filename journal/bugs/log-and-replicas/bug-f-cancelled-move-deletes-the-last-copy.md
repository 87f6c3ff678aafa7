# F: A cancelled move deleted the last copy of a shard

**How it showed.** One of two replicas was down, and the other was moving to a node that had its copy. That replica lost its disk. The target was then drained, or was down
for five minutes. It deleted the only copy that was left.

**Cause.** A move to a dead or drained node, and an addition beside a dead replica, were cancelled without a look at who had the writes. Where the planner did look, it
went by reports. Those still stand for a node that is back with an empty disk and has yet to register, and for a replica that has been found damaged.

**Fix.** No target is let go unless live replicas have every write. Before it sends such a command the leader also asks each replica whether it is serving
(`consensus/src/spare.rs`). A move that waits for a dead target doesn't count towards the limit on moves.

**Tests.** `a_drained_target_keeps_the_last_copy_until_a_replica_has_it_again`, `a_dead_target_keeps_the_last_copy_for_when_it_returns` and
`a_target_keeps_the_last_copy_while_a_replica_with_an_empty_disk_has_yet_to_register`. The model check now explores a replaced move too.

**Cost.** One new message, `Serves`. Earlier programs drop it, and are judged by their reports. The target of a shard that stays lost can be drained only once the
collection is dropped.
