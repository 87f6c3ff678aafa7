# A: The test of a stuck search failed now and then

**How it showed.** With 24 copies on two cores, `a_stuck_search_ends_by_its_deadline_by_cancellation_or_by_a_hang_up` failed 2 times in 217: the search "ran past its deadline while no
shard was at work". Before that, it had once found no search to cancel. That has not been seen again, and its cause is unknown.

**Cause.** The test took it for granted that a search gets its snapshot within its 500 ms. The answer was right. All its steps also shared one pause, and a paused node is given up
after about seven seconds.

**Fix.** The test asks again, up to five times in all, only if the node's phase metrics show that the search began no round. Every answer must still be `incomplete` because of the
deadline, and the first search that began a round must name its shards. The refusal's own words would not do as evidence, since they are made from the same list of shards. Each try has
its own pause, and so has the rest of the test.

**Cost.** None.
