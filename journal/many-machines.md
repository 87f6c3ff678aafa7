# From three nodes to 400 machines

[docs/scale.md](../docs/scale.md) has the results and the machines. [Load](load.md) has replica choice and admission.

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
no throughput under open load, but the pauses should grow from nothing with the leader's load.
