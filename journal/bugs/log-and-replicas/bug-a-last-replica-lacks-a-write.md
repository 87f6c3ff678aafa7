# A: Moves of shards whose last replica lacked a write took every slot for repairs

**How it showed.** A node stalled and missed a write. The two other nodes of eight or more of its shards then died for good. The shards of a healthy collection kept their replicas on the dead nodes, until the stalled node was restarted.

**Found by** a tester of [the ranks of moves](bug-a-moves-of-lost-shards-take-every-slot.md).

**Cause.** The survivor had reported all that was trimmed from the queue, so the moves ranked as repairs. But the missing write was in the queue, so they could never end.

**Fix.** If fewer than half of a shard's replicas are alive and have reported, one of them must have reported the last write. Otherwise the shard's move has the lowest rank. Only the planner has changed.

**Test.** `shards_whose_last_replica_lacks_a_write_hold_up_no_repairs` fails without the fix.

**Cost.** A sound shard with one replica of three has the lowest rank until that replica's next checkpoint, which takes 20 seconds at most if its disk has room. That delays its move only while eight others are under way.
