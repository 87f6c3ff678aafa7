# A: Garbage collection dropped a damaged part in silence

**How it showed.** It was found by reading, and then staged. A write was applied, and in no checkpoint. A sweep found its part damaged, and deleted the file. The node stayed ready, the other copy's disk went,
and after a loss of power the shard never served again.

**Cause.** [Only a replay](bug-a-ready-with-a-damaged-part.md) acted on a damaged part.

**Fix.** Every read notes the damage, also one for a peer. The next garbage collection tells the replica, which writes a checkpoint at once, and is not ready before that.

**Test.** `a_write_is_saved_at_once_if_garbage_collection_finds_its_part_damaged` fails without the fix.

**Cost.** An early checkpoint.
