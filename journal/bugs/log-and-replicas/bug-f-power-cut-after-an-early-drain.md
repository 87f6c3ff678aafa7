# F: A cluster below version 4 waits for good after a power cut just after a drain

**How it shows.** `tideline-sim 13045717 --scenario refused-drops` fails, one seed of 105,000. Node 2 of three is drained in the cluster's first second, and 160 ms later all lose power.
They then wait for `more voters`, and say that node 2's disk doesn't fit the others'. That seed fails on 0.5.0 too.

**Found by** the simulation.

**Cause.** Our first guess was a change of voters in a cluster below version 4. Both halves were wrong, and the drain played no part. We replayed the seed at `c7f73982` with the comparison's verdicts logged:

| node | its log | voters | id in its marks | what the others said of its log |
|---|---|---|---|---|
| 1 | entries 34 to 51 | 1, 2, 3 | no | fits |
| 2 | entries 1 to 31 | 1, 2, 3 | yes | unproven, twice |
| 3 | entries 33 to 53 | 1, 2, 3 | no | fits |

1. The cluster had reached version 4, and had its id. But a node wrote the id beside its log only with its next mark, once a second, and a recovery read it from nowhere else.
2. When the power failed at 890 ms, only node 2 had written that mark. Its disk had stopped a little earlier, and the others had compacted all the entries that it had.
3. So one node claimed an id, and two seemed to have none. That was too few for the id to prevail, and the logs were compared. Node 2's shared no entry with the others, and its report was dropped as foreign.
4. After a power cut a recovery needs all three voters, so it never ended.

**Fix.** [A cluster has its id from its first entries](../../founding-with-an-id.md), and a node writes it to `identity` before it runs Raft. If that file lacks the id, as in a folder that 0.6.0 left in this state, the node reads it from its log.
The comparison is gone.

**Test.** The seed passes, but that shows little, since the new founding changes every draw. `a_power_cut_needs_no_operator_although_most_voters_have_the_id_only_in_their_logs` stages the table above.
