# A rejoining replica never caught up under load

**How it showed.** While a shard grew faster than it could be copied, each copy was out of date when it ended. The shard stayed a replica short for as long as the load lasted.

**Found by** a model that read the documents. It was staged with nodes in one process, with a slow copy and a short queue.

**Cause.** The log keeps only 12,288 writes or 16 GiB for a copy, and nothing slowed the writers.

**Fix.** Once a second copy is out of date, and took over half as long as the one before, the replica has the shard's holders pause after each write. The pauses make the kept writes last twice as long as all its copies so far, so they grow until one copy is fast enough. Stopping all writes would be simpler, but a copy that hangs would then stop the shard. It needs cluster version 6.

**Test.** `a_replica_catches_up_although_each_copy_outlasts_the_writes_that_are_kept`

**Cost.** That shard takes fewer writes meanwhile, and refuses the rest as `overloaded`. The children of a split slow nothing, so a split may still wait for a lull.
