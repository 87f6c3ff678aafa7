# An overload during faults left very little served

**How it showed.** [On separate machines](../../fault-runs.md), floods beside faults had almost nothing answered in time, and even a trickle afterwards was late.
We staged it in the simulation, at three times the capacity of three and of nine nodes. A node or a zone that was killed, paused or cut off cost only its share.
But after all replicas of one shard had been paused for 15 s, no search was in time for nine more.

**Found by.** A model that ran the faults on separate machines.

**Causes.** While no search could end, admission piled up work that all came due with the fault's end.

1. A search stopped counting against any limit after two latency goals, so each coordinator let a whole new set in every two seconds.
2. Measured waits faded while none ended, so after about eight seconds an overloaded cluster looked idle.
3. The bound of 1,600 searches for a whole cluster was divided by the size of the grid of relays. A cluster of up to 32 nodes has none, so each of its nodes took 1,600.

**Fix.** If a node is shedding, no search has ended for two goals, and the last ones found the cluster busy, it goes by their waits, and leases last eight goals.
In the admission model, stalled for half of the run, 45 to 62% of the highest rate is now served in time, against 19 to 26%.
On five real nodes on two busy cores, with a shard's only replica paused for 15 s, answers were in time again at once, against over 6 s later (one run each).
Our first form forgot the overload once the waiting searches had failed. It passed the models, and gained nothing on the real nodes.

**An attempt that was undone.** That doesn't help a flood that begins during a stall, or a coordinator that has restarted. So we also divided the bound by the number of nodes, and counted searches past their lease against it while none ended.
After a stall of 0.8 s, three simulated nodes then served 74 to 77% of their capacity in time over 8 s, against 23 to 40%.
But a model that tested it sent 100 searches a second for one silent shard through one of nine nodes, and most searches of a sound collection were refused on the idle cluster.
Admission comes before a search's shards are known, so it can't tell the two apart. Another attempt must bound the waiting searches of each shard instead.

**Tests.** `an_overload_is_served_again_soon_after_a_long_stall`, `a_stall_in_an_overload_leaves_a_small_backlog` and `searches_that_all_wait_for_a_silent_shard_keep_no_other_out_of_an_idle_cluster`.
`a_flood_that_begins_in_a_stall_is_soon_served` passes since [late searches make way](../../rota.md#what-changed-between-the-two-forms).

**Cost.** While a busy cluster is stalled, most searches are `overloaded`, where after eight seconds they were let in and then failed for their shard or were answered late. The message points to `status`. No large cluster has run the fix.
