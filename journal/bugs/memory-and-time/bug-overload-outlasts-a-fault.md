# An overload during faults left very little served

**How it showed.** [On separate machines](../../fault-runs.md), floods beside faults had almost nothing answered in time, and even a trickle afterwards was late.
We staged it in the simulation, at three times the capacity of three and of nine nodes. A node or a zone that was killed, paused or cut off cost only its share.
But after all replicas of one shard had been paused for 15 s, no search was in time for nine more.

**Found by.** A model that ran the faults on separate machines.

**Causes.** While no search could end, admission piled up work that all came due with the fault's end.

1. A search stopped counting against any limit after two latency goals, so each coordinator let a whole new set in every two seconds.
2. Measured waits faded while none ended, so after about eight seconds an overloaded cluster looked idle.
3. The bound of 1,600 searches for a whole cluster was divided by the size of the grid of relays. A cluster of up to 32 nodes has none, so each of its nodes took 1,600.

**Fix.** While no search ends, those past their lease still count against the bound. If the node is also shedding, it goes by the last waits that it measured, and leases last eight goals.
The bound is divided by the number of nodes.

| staging | before | now |
|---|---|---|
| The admission model, stalled for half of the run: share of the highest rate that is served in time | 19 to 26% | 45 to 62% |
| Three simulated nodes, and a flood that begins in a stall of 0.8 s: share of the capacity in time over 8 s | 23 to 40% | 74 to 77% |
| Five real nodes on two busy cores, with a shard's only replica paused for 15 s: time until answers are in time again (one run each) | over 6 s | under 1 s |

Our first form forgot the overload once the waiting searches had failed. It passed the models, and gained nothing on the real nodes.

**Tests.** `an_overload_is_served_again_soon_after_a_long_stall`, `a_stall_leaves_a_bounded_backlog_and_in_an_overload_a_small_one` and `a_flood_that_begins_in_a_stall_is_soon_served`.

**Cost.** During a long stall, the searches beyond that backlog are `overloaded`, where they waited and then failed for their shard or were answered late. The message points to `status`.
A small cluster's single coordinator starts a burst with its share of the 1,600, and the rest waits until the first have ended.

**What is left.** A coordinator that has restarted, or whose searches failed at once or were partly served, doesn't know of the overload. In the simulation such faults were followed by up to six seconds of late answers,
which is [the open bug of late answers](bug-late-instead-of-refused.md). No large cluster has run the fix.
