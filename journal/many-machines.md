# From three nodes to 400 machines

To reach 400 machines, followers poll the log less often, the leader confirms many reads in one round, and a node uses a
bounded number of threads. The first large run then showed that packets, and not scans, were the limit, which led to
[relays](relays.md). This entry records the first two large runs and what went wrong in them.

[Another entry](results-on-400-machines.md) has the results and the machines. [Load](load.md) has replica choice and admission.

The first large run (88ef731) held 1,500 searches a second at p99 736 ms on 8 million documents, and failed on 20 million. It
kept 78% of the rate of ten machines on a hundred, and 39% on 400. A coordinator took 12 to 30 ms for a search, an overload through
392 of them collapsed, and 12% of searches timed out on 1,000 cold nodes. All below is of that run, up to
[the second time](#the-second-time-on-400-machines).

## The log (9acc758, 88ef731)

Each write woke every follower: 200 calls a second on each node, and 3,200 on a parent of sixteen. That is arithmetic;
the old way was never run at that size. Followers now rest 100 ms after a poll that brought commands. A replica that a
search finds behind pulls the log from that search's *coordinator*, which has just read it, so only the few nodes that a
write touched pay, and the leader doesn't.

Reads were batched on each node, but the leader confirmed each batch with its own heartbeats. Now all share a round, and
after a crowded one the next waits 8 ms. The leader is still the busiest node:

| leader, with 200 writes a second | cores, with the kernel and tunnels | TCP segments sent a second |
|---|---|---|
| 10 machines, no searches, before the pause | 1.5 | 16,500 |
| 100 machines, 1,500 searches a second | 2.1 | 36,000 |
| 400 machines, 1,500 searches a second, for 6 s | 2.3 | 42,000 |

So voters got four cores in the large runs. Its cost hardly grew from 100 machines to 400. Not tried:
reading through the tree of followers, and skipping a write's first read.

## Threads (c537459)

On one node with four threads and 20,000 small documents, a load and then searches. Applying a write took a blocking
thread for each shard, and the allocator kept what each thread had used.

| shards | most threads, before | after | MB of heap, before | after | open files |
|---|---|---|---|---|---|
| 4 | 26 | 26 | 354 | 371 | 15 |
| 64 | 88 | 53 | 581 | 284 | 15 |
| 1,024 | 364 | 53 | 1,092 | 321 | 15 |

## The bottleneck is packets

With all searches sent to two of ten machines, the cluster held 443 a second in place of 2,244. A profile of one of the
two showed no hot function. Of the machine's time, 26% was async threads, 11% the network's tunnel and 11% scans; the top
of the async threads was the kernel, waking threads and clearing pages. It sent 20,000 segments a second.

Frames share a packet only if they go to the same peer at the same moment. On 400 machines a pair of nodes meets about
ten times a second, so nothing is shared. At 1,500 searches a second one of 131 coordinators sent 40,000 segments a second
and kept 1.4 of its 2 cores busy, half of that outside our process. **The capacity model missed this:** it was fitted on
ten machines, where batches are full, and it held on a hundred.

Making every node a coordinator should have spread that cost. It was worse: p99 2.1 s at 1,500 a second. Thirteen
machines lost links in the virtual network at that point, so we can't say how much of it was ours.

**No merge tree was built.** Merging is cheap: a coordinator gets 1,700 hits and 84 KB for the mean search. A tree would
help in another way, by sending many searches' frames over few links, and that is the next thing to try. Replies could
also share the request's connection, and so its acknowledgements.

## What went wrong in the runs

- Hundreds of nodes on the one busy development machine gave nothing but forming (1,000 in 39 s) and idling (0.09% of a
  core). With a load average of 120, no search was answered.
- The records of the first ten machines were thrown away before they were fetched. Their answers were never checked, and
  of them only the copy is reported in the results.
- Founding 400 nodes took 103 s, against under a second for 100. One founder's machine had links missing, which may be
  why; we did not find out. It was the first leader, and we stopped its node.
- Because of that delay our own time limit killed 171 nodes in the middle of the load. They were started again and the load
  was repeated with its keys. The counts were exact afterwards: 8,000,000 and 20,000,000.
- 1,000 nodes on those machines, without the doubtful one, then formed in 3 s.

## A cost that we saw too late

Beside Sphinx, 24 clients in closed loops on four nodes each waited about 25 ms for a search that took 2.7 ms of CPU. The
likely cause is ours: a crowded read waits out 3 ms on its node and 8 ms at the leader, and may just miss both. It costs
no throughput under open load, but the pauses should grow from nothing with the leader's load. On a quiet machine, with
0203abe, the same clients later waited 8 ms.

## The second time on 400 machines

After [relays](relays.md), [pooled admission](overload.md) and [quicker elections](late-leaders.md). Highest rates in steps of
10 s, with 200 writes a second and every node coordinating. Each group of rows is another set of machines.

| program | machines | 20,000 documents each | 100,000 |
|---|---|---|---|
| 88d0225 | 10 of one core | 859 | |
| 88d0225 | 10 | 2,648 | 1,135 |
| | | | |
| 11593b7 | 10 | 3,400 | 1,342 |
| 11593b7, 20 writes a second | 10 | 4,500 or more | 1,900 or more |
| 11593b7 | 100 | 4,500 | 1,820 |
| b950ef6 | 100 | 4,700 failed | 1,360; 1,700 failed |
| | | | |
| 2ad7a83 | 40 | 5,875 | 2,250 |
| | | | |
| 513e2f3 | 400 | 3,200 | 1,020 |
| 513e2f3 | 100 | 3,200 | |
| | | | |
| 513e2f3 | 10 | 2,719 | 1,100 |

**One core is a third of two,** so the plan to buy twice the time with smaller machines was dropped. Of that core, scans got 20%.

**Voters apart (11593b7).** Larger voters with shards would have been half of a cluster of ten and nothing of 400. Draining a voter
takes its vote, so nodes in the zone `no-replicas` now get no replicas. A zone needs no change to the ledger's format.

**Was the last program slower, or its machines?** Its ten did no better than the oldest code had. So three programs ran in turn on those
ten, on the same data, once each:

| | 1,100 a second, 100,000 each | 2,700 a second, 20,000 each |
|---|---|---|
| 11593b7 | 11% missed | 17% missed |
| 2ad7a83 | p99 814 ms | 2.9% missed |
| 513e2f3 | p99 940 ms | p99 867 ms |

It was the machines, at least where nothing is relayed. Their stolen time did not show it. **We fitted the model to the best set that
we had, once, and took it for the usual one.** The ten and the hundred should have been measured first, among the 400, and the prediction made
from them. Nor did we rule out that the last program relays worse than 2ad7a83: they never ran on the same large cluster.

Refitted to those slow runs, the model was then nearly three times too *low* for a last set of ten, with a00251c. Scaled by that run, it was 24%
too low for a corpus 3.5 times as large on the same machines. So the cost of a document, against that of a shard, is probably set too high. We
made no further tries, and left the constants as they were.

**Slow machines.** On 40 million documents, the eight machines with most stolen time scanned a third as much as the rest, so the choice of
replicas does avoid them. They are still relays. We stopped the nine worst, and it got worse: at 1,500 a second p99 was over 2 s for seven
seconds, against a failure by less at 1,600 before. That step began about 6 s after they were stopped. One killed machine also
more than doubled p99 in the next burst. A likely cause is that a lost node's sweeps all go to one of its two fellows, but we did not show it.
Stalls of one to three seconds that reach all searches, while the mean machine has time to spare, are what limits the rate at 400. They are unexplained.

**Two ways of sending that lost.** Searches through 12 of 100 nodes served 2,984 of 4,500 a second, which all 100 passed. Writes through 8
of 400 nodes, to spare cold connections, gave no gain, and their p99 went from under 0.6 s to 0.9 and 2.0.

### What went wrong this time

- Starting 400 machines took 14 minutes, two fifths of what we could spend on them. There was no time for a profile, a second
  try at anything, or a hundred machines with 100,000 documents each. Most steps that looked for a rate saved no answers, to save six seconds each.
- Two of a hundred machines kept the old program through an upgrade, and never became ready. The first steps with b950ef6, and its faults, ran with
  one or both taking requests, so 1% or more of searches failed throughout. Their p99 by the second is that of the answered ones.
  With them out, 100,000 documents each served 900 a second.
- A load generator of four cores could not offer 11,800 searches a second, so twice the rate on forty machines is known only for the larger shards.
- Steps that followed an overload, or began from idle, were partly refused. That was a [fault of admission](overload.md#a-load-that-begins-on-an-idle-cluster),
  and it may have lowered the highest rates: 3,000 a second failed on 8 million documents before 3,200 passed.
- A check of answers costs about four minutes of a core for each million documents, so `--check-every` now takes a share of them.
