# A split in spare time

A split may use any core that requests leave idle, and slows to a tenth of a core for each job while searches queue.
Small writes give way to searches for one second, then get a share of their own, and are refused if they keep exceeding it.
Near the highest rate no write waits for long any more, but a split [still takes longer than loading](#the-figures-of-release-070), and gets some requests refused even at half of that rate.

## The problem

[The first measurements](splits.md#measurements) missed two targets. A split took 68 s where loading took 41. And at nine tenths of the highest rate, a tenth of the writes had no answer in 10 s.

## Why the writes waited

It was not the split. Three nodes of two cores, with 150,000 documents, 2,700 searches and 200 writes a second, showed it again. Their slow requests read `admission=3606 write=49`, and up to 486 writes were waiting on one node.

Once the mean search waits about 130 ms, a coordinator lets only 16 writes run. A write passes the same queues as a search, so it then takes 300 to 500 ms, and 16 at a time are fewer than 50 a second.
What came beyond that queued for up to 20 s. The split only added the last tenth of the load. Steps of five seconds, by which the highest rate is found, end before such a queue has grown.

The earlier guesses were wrong: no replica had stopped taking parts, no write waited for a child, and no part was appended at a low priority.

These are single runs of that small cluster, on an AMD EPYC (Zen 5) whose other cores were overloaded.

| rule | writes' p99 | searches missed, of 134,527 |
|---|---|---|
| 16 at a time | 7.4 s, and growing | 411 |
| Small writes may always be a quarter as many as the running searches (dca2f080) | 1.7 s | 6,749 |

The second run also had the split on all cores. We put most of its misses down to the writes, which no longer sat out the bursts of searches, but did not separate the two.
So since d5baf513 a write gets that share only after it has waited for one goal.

A plain short timeout was rejected by reasoning, since it would refuse the writes that pile up while the log elects a leader. Refusals begin only when writes have been *let in* late for four goals, and a stall lets none in.
Large writes still wait, because a loader that waits sends less.

## Why the split was slow

Each child was already built only once, and no text was tokenised again. A profile of 250,000 documents, and the times in the nodes' logs, showed three other causes.

| cause | cure | gain by itself |
|---|---|---|
| A merge unpacks all of a parent's postings for each child, and mispredicted a branch for each one that it dropped. It also read the clock for each term. | Drop them without a branch, and pause by postings (e4793a7a). | The low-priority threads took 21 s of CPU in place of 32. The second profile was 10 s shorter, and so has fewer checkpoints. |
| A node of four cores ran one division, which shared one core with its checkpoints and got under half of it. | Two divisions, on any core (a5e3ecc3). | With the first cure, 25 s in place of 31, on nodes of two cores that still ran one. |
| A node asked for three children at once, mostly the same as its peers, and for no other until one was copied. | Eight, apart from the limit on repairs (4f2ebc07). | Not measured alone. |

One pass for all of a parent's children was not built. It would save at most a quarter of a division, and needs room for all of them at once.

## How much a split may take

A low priority pauses only for the node's own turns. But in these runs the async threads were the bottleneck, and nodes whose turns took a tenth of a core never paused.
So a split also pauses while the searches that its node coordinates are queueing, wherever that is.

These are single runs of a million documents from 4 shards to 16, with three replicas on four nodes of four cores. The machine was a quiet AMD EPYC (Zen 3 or 4), and the build had no LTO.
Each began from a copy of one cluster, whose load took **38.0 s**. The highest rate was 3,574 beside 200 writes a second. No answers were sampled.

| searches a second | busy cores of 16 before | it pauses if the mean search queues for | split | searches' p99 during it | of those refused | writes' p99 | writes that failed |
|---|---|---|---|---|---|---|---|
| 1,787 | 12.9 | 80 ms | 48.4 s, the last 8 without load | 422 ms | 0 | 0.8 s | 0 |
| 1,787 | 12.9 | never | 33.8 s | 677 ms | 0, and 4 were late | 1.8 s | 0 |
| 3,217 | 15.1 | 80 ms | 63.3 s, the last 8 without load | 1,106 ms | 4.2% | 2.3 s | 0 |
| 3,217 | 15.0 | never | 51.8 s | 1,213 ms | 8.3% | 3.0 s | 0 |

Pausing halves the refusals near the highest rate, but at 80 ms it also holds back a split that harms nobody. We took 200 ms, at which a coordinator already counts as overloaded.
That lies between the mean waits of the second and third rows. We chose it before measuring it at this size, and repeated no row.

No pace makes the third row clean. Each write is stored twice until the switch, and 16 shards cost a search more than 4 on the same nodes: in the last row, 17% were refused in the three seconds *after* the split.
A cluster that is this full needs more nodes first.

## The figures of release 0.7.0

We had expected 200 ms to give figures between the rows above. **That guess was wrong, and the split is still slower than loading.**

`benchmarks/split.py` ran a release build of `a9a3e30a` on 32 cores of an AMD EPYC (Zen 3, no AVX-512), with nothing beside it. Each run loaded a new cluster of the same size as above.
The first run found a highest rate of 3,446, and the others reused that. The traffic lasted 80 s, or 90 s in the last run, and the split began after 10.

| | run 1 | run 2 | run 3 | run 4 |
|---|---|---|---|---|
| Searches a second | 1,723 | 1,723 | 1,723 | 3,101 |
| Load, s | 43.9 | 36.3 | 31.3 | 33.3 |
| **Split, s** | **57.0** | **45.3** | **43.4** | **83.0**, the last 3 without traffic |
| Split, times the load | 1.30 | 1.25 | 1.39 | 2.49 |
| p99 of searches and of writes in 30 s without a split, ms | 217, 300 | 181, 205 | 157, 161 | 677, 1,373 |
| Searches' p99 before, during and after the split, ms | 126, 820, 487 | 144, 2,003, 542 | 184, 819, 553 | 643, 999, none sent |
| Searches during the split | 97,932 | 78,201 | 75,251 | 248,368 |
| Of those, refused | 0 | 0 | 452 | 50,429 |
| Of those, without an answer in 3 s | 0 | 13 | 0 | 1 |
| Searches answered late, in all of the traffic | 313 | 4,940 | 246 | 2,291 |
| Writes sent | 16,001 | 16,001 | 16,001 | 18,035 |
| Of those, not acknowledged | 1,018 | 498 | 0 | 138 |
| Writes' median and p99, ms | 263, never | 276, never | 172, 2,574 | 1,525, 3,909 |
| Sampled answers, all right | 664 | 664 | 662 | 603 |
| Acknowledged writes, all read back | 21,055 | 21,575 | 22,073 | 23,969 |

The searches' p99 around the split counts a refusal by the time that it took, which flatters run 4. The failed writes of runs 1 and 2 were all `overloaded`. We didn't keep the cause for run 4.
By the rule of `tideline bench`, that at most 1% of searches miss and 1% of writes fail, only run 3 held its rate.

In runs 1 and 2, the slowest lone write took 4.3 and 3.1 s, in the second half of the split. A sync of an unrelated file then took up to 406 and 363 ms, against about 5 before.
So the shared disk may be part of the cause. The refusals fit the rule for writes that are let in late for four goals, but we didn't trace them.
The nodes also have less to spare than "half" suggests, since they kept 13 of their 16 cores busy before the split.
