# One dead node filled its peers' memory, and during a split took their processors

A model that tested the limits found the first, and one that tested peak traffic the second.

**How it showed.** With 128 shards and a limit of 512 MiB, two healthy nodes refused writes after about 1,700, and passed their
limit. While a split waited for the dead node, a write took 18 ms at first and 2.5 s three minutes later.

**Cause.** Each shard kept 4,096 writes and 4 GiB for the absent replica, or three or four times that during a split, whatever the
number of shards and the nodes' room. Each commit copied the queues of its shards on every node. Each garbage collection
reviewed every stored part, twice a second and under the locks that new parts need.

**Fix.** [One budget](../../one-budget-for-backlogs.md) for all queues. A queue is kept in blocks that its copies share. The catalog
lists parts by shard and write, so a collection looks at one of each shard beyond those that it drops.

**Tests.** `backlogs.rs` of the replicas' tests, `a_copy_that_gets_a_write_shares_all_but_the_newest`, and
`a_collection_does_not_review_the_parts_that_stay`.

An unoptimised build on a very busy machine took 2,364 such writes with no refusal, and its nodes at most 308 MiB, also while the third came back.
The time of a write during a split was not measured again.

**Cost.** On small or full nodes, a replica that returns has to copy its shard sooner. A stored record takes about 70 bytes more in the catalog.
