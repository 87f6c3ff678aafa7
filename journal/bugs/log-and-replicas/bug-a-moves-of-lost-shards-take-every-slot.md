# A: Moves of lost shards took every slot, so nothing was repaired

**How it showed.** A disk with the only replicas of eight shards failed, and its node was drained. Then another node died. The replicas of a healthy collection were never rebuilt, and that node's drain never ended.

**Found by** a tester of the operator's tools.

**Cause.** A move counted against the limit of eight if a node with a replica was alive. That of a lost replica is, and such a move never ends.

**Fix.** The planner ranks moves, and one waits only for those of its own or a higher rank. Lowest are shards of which no live replica has reported enough for a copy. Highest are the other shards
with a replica that is gone. No rule of the log has changed, and no move is cancelled that wasn't before.

**Test.** `moves_of_lost_shards_hold_up_no_others` and `repairs_wait_only_for_other_repairs` fail without the fix.

**Cost.** Up to 24 moves may be under way in place of 8. A replica that is lost while its node runs keeps its last report, so its move holds a slot until that node restarts.
It holds up repairs only if its own shard also has a replica that is gone. [The commonest such case was cured next](bug-a-last-replica-lacks-a-write.md).
