# A few coordinators that send in ticks

In a cluster of more than 32 nodes, a few nodes now coordinate all searches, and send each node one packet for many of them.
That replaces [hubs and epochs](hubs-and-epochs.md) and the searches' [relays](relays.md).

## The problem

A search cost each node 0.3 to 0.5 ms before any scanning, in a flat profile. Only sharing a wake-up helps with that. With every node coordinating,
a link carried too few frames for two to meet, and hubs paid for each frame a second time.

## The design, and the options that lost

**Handing a search over is a round with one shard,** whose replicas are the coordinators. So it has the probes, leases, cancellation, failover and
memory limits of any round. A call was the obvious way, but its handler outlives a caller that gives up, and its reply reserves no memory.

**The search travels validated.** We meant to send it as the client had. But such a search has fields that are never encoded, such as its terms by the
third token rule, and would have been answered wrongly without any error. So it carries a digest of the collection and schema that it was validated under.

**The node that was asked still admits it.** That node's admission also holds back its writes and background work, and would have gone blind.
It also catches up with the log that the coordinator read, so its callers see what they saw before.

**A tick comes when half of the rounds under way have orders waiting,** or after 40 ms. A fixed period would slow a few clients that each wait for their answer,
and a period by the rate needs an estimate of the rate. This rule has neither, and by arithmetic adds a third to a round's time until the 40 ms bind.

**A node's replies have no timer.** They go when the coordinator's work is done, when its next bundle comes, or with the leases' timer of 50 ms, which runs anyway.

**The number of coordinators follows the traffic.** It is one node in 50 and at least three, and more while over 16 searches wait on each.
Time on the shards doesn't count, so that long scans don't thin the ticks out.

**Coordinators get no less to scan yet.** With one shard a node, that would double another node's work. It is left to the choice of replicas by measured speed.

## The result

100 nodes with 100 documents in each shard shared 24 cores of an AMD EPYC, at low priority beside other work with a load of 40 to 130. So **the CPU and the packets mean
something, and the rates and times little.** Both builds had no LTO, and ran in turn. Searches were 55% keywords and 45% vectors, and each asked about a third of the nodes.
Clients asked all nodes alike. Figures are for one search on one node, less the idle cost. Those for 200 clients are about a quarter too high in both builds, since their warm-up's
CPU is counted and its searches are not.

| | hubs | ticks, widening at 64 searches under way |
|---|---|---|
| 200 clients: CPU, ms | 0.204, 0.250, 0.245 | 0.151, 0.186, 0.172 |
| on the median node | 0.195, 0.235, 0.228 | 0.122, 0.151, 0.140 |
| on the busiest | 0.28, 0.37, 0.40 | 0.88, 1.08, 0.99 |
| TCP segments | 1.50, 1.79, 1.61 | 0.45, 0.57, 0.54 |
| searches a second | 933, 538, 530 | 840, 538, 569 |
| 500 a second: CPU, ms | 0.200, 0.175, 0.185 | 0.151, 0.178, 0.160 |
| median time, ms | 25, 53, 190 | 287, 73, 172 |
| One client: searches a second | 127, 92, 97 | 103, 67, 79 |

The rule that was kept, which widens at 16 waiting searches, had two turns under a load of 160 to 210. Neither build held 500 a second then.

| | hubs | ticks |
|---|---|---|
| 200 clients: CPU, ms | 0.414, 0.380 | 0.287, 0.305 |
| TCP segments | 4.32, 3.77 | 1.51, 1.73 |
| searches a second | 132, 155 | 205, 174 |
| One client: searches a second | 54, 51 | 58, 51 |

So ticks save about a quarter of the CPU and three fifths of the packets. The target of 0.15 ms with every node asked is not shown.

On 36 real nodes at 150 searches a second, none was missed and all 240 checked answers were right: with half of the nodes on 0.8.0, after the upgrade, with a coordinator killed
(p99 29 ms), and with one paused (417 ms).

## Wrong guesses

- **That three coordinators keep up with 100 nodes.** A search of 100 tiny shards costs its coordinator 2 to 3 ms, which is a sixth of all its CPU. With a fixed three, each starved of
  its core like any other process, the median search took 1.2 and 1.9 s at 500 a second, where hubs took 52 and 140 ms. The coordinator's profile is flat too: allocation and copying 15%, and then maps by shard.
- **That a lone search would gain,** since it makes fewer hops than through relays. It was a fifth slower in the first three turns, and level in the last two. The cause is not known.
- **That a silent coordinator could be left to the timeout** of 400 ms. Its searches then took 532 ms in simulated time. It is now left once a probe has gone unanswered for 100 ms.
- **That delegated searches could share the limit on a node's attempts.** When a coordinator fell silent in a crowd, a search was refused for want of room on every replica of a shard. They now have places of their own.

## Not measured

Full shards, separate machines, searches that ask every node, and ticks apart from the handing over. A coordinator's cost grows with the number of shards, which four a node will multiply.
