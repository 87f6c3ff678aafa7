# A heavy user's rounds steered other users' searches

**How it showed.** `a_greedy_user_harms_no_other_and_gets_what_they_leave` began to fail after changes elsewhere, with a p99 of exactly its limit of 300 ms. Of its seeds 0 to 15, two failed.

**Found by.** A model that ran all tests.

**Cause.** The slow searches came in bursts, queued for 300 ms soon after the greedy user had begun. Replicas are chosen by how many milliseconds a node tends to lag behind a round's median.
A greedy user's rounds take seconds, so their lags are large, and apparently sent the others' searches to too few nodes. Not holding searches for shared passes changed nothing.

**Fix.** The lag in a round of over 100 ms is scaled down to that length. The test is unchanged.

| seeds 0 to 15 | before | now |
|---|---|---|
| The others' p95, ms | 95 to 140 | 85 to 115 |
| Their p99, ms | 125 to 315 | 110 to 260 |
| Seeds beyond the limit or with a missed search | 2 | 0 |

Shorter bursts remain. The greedy user's shards in flight also count as load, and capping those alone shortened the longest wait on each of four seeds.

**Cost.** Where all rounds are long, lag moves less work, and a slow node is left more to its weight and to hedges. That was not measured on real nodes.
