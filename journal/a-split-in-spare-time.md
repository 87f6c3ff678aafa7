# A split in spare time

A split may use any core that requests leave idle, and slows to a tenth of a core for each job while searches queue.
Small writes give way to searches for one second, then get a share of their own, and are refused if they keep exceeding it.
Near the highest rate no write waits for long any more, but a split there still gets some searches refused.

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
That lies between the mean waits of the second and third rows. **It was not measured at this size,** and neither was any row repeated.

No pace makes the third row clean. Each write is stored twice until the switch, and 16 shards cost a search more than 4 on the same nodes: in the last row, 17% were refused in the three seconds *after* the split.
A cluster that is this full needs more nodes first.
