# A: A move ended while the new replica had a write only in memory

**How it showed.** It was found in an attack on [the fix for readiness on a full disk](bug-a-ready-without-a-copy.md). During a move, a write was stored on the old replica, the new one and one other.
The new one's node came back with a small disk, and was ready at once, as a node is while a replica moves to it. The other replica then lost its disk. The new one copied a checkpoint,
fetched the write without room to store it, and reported. That ended the move. After a loss of power no holder had the write, and the shard never served again.

**Cause.** A move waits only for the writes from before it. Readiness, which guards the later ones, leaves out a replica that is moving in.

**Fix.** Such a replica reports nothing while it owes a checkpoint, so the old replica stays.

**Tests.** `a_move_does_not_end_while_the_new_replica_has_a_write_only_in_memory` fails without the fix. `a_node_is_never_ready_without_its_copy_however_much_room_it_has`
comes from the same attack, and found nothing.

**Cost.** A move to a node whose disk fills just then waits for room.
