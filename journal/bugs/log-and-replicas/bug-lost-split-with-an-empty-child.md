# A shard stayed lost after a force, because a child of its split had no writes

**Found by** the random stories of the salvage's test, in seed 52.

**How it showed.** A force lost a split of a small collection. Its shards were `lost`, although each node had all their writes in the children's folders.

**Cause.** The rebuild demanded a folder of every child, and a child without writes has none.

**Cure.** It takes the children that there are. It already compared their writes with the log's hash chain, which shows whether one is missing.

**Test.** `a_lost_split_is_undone_although_some_children_had_no_writes`
