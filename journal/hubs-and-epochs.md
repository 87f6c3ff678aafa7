# Hubs and epochs

When searches overlap in a large cluster, their requests now go through one fixed relay in each column, which holds them for up to 20 ms so that they share
packets. Together with [one round](one-round.md) and asking fewer nodes, a search on 400 tiny shards takes 0.66 to 0.78 times the CPU that it did, and a fifth of the time under load.
The target was 0.4 times the CPU, and that is missed.

## The problem

A search cost each of 400 nodes 0.3 to 0.5 ms before any scanning. With every node coordinating, a link carried too few frames for two to meet.
[Pacing and hubs](relays-without-timers.md) had each been tried alone, and one coordinator with epochs of 40 ms had saved 40% in a trial.

## The options

- **Forward searches to a few coordinators.** Not built. Coordination is 16 cores at the target, which would fall on nodes of four cores that also scan.
- **Hubs** concentrate only the links. Every node still coordinates, and a hub passes bytes on.
- **Epochs by the rate of frames** would slow a single client that asks again as soon as it is answered. So they go by Little's law: requests a second, times the time of a round.
  For one such client that is at most about one, however quick it is, and epochs begin at two.

An epoch is the time in which five requests reach a node, which at the target is about 6 ms. Only a round's first requests wait. Replies go as soon as nothing more can join them.

## The result

`benchmarks/fan_out.py` ran release builds of c7f73982 and c63cda00 in turn on a quiet AMD EPYC of 32 cores: 400 nodes, 100 documents in each shard, the default mix,
and no writes. The new program has other work in it too. Each run at a fixed rate checked 36 answers, and all were right. CPU is that of all nodes, idle time's included.

| | before | after |
|---|---|---|
| At 250 a second: CPU of a search, ms | 125, 124, 126 | 99, 98, 95 |
| median, ms | 181, 186, 218 | 43, 37, 38 |
| p99, ms | 870, 796, 974 | 292, 210, 269 |
| With 150 in flight: searches a second | 174, 242, 247 | 338, 357, 426 |
| CPU of a search, ms | 162, 128, 127 | 87, 84, 73 |
| With one in flight: searches a second | 69, 59, 56 | 80, 89, 75 |

## Each change by itself

These are single runs on 100 nodes and 8 cores of a very busy machine of the same kind, without LTO, so differences under a tenth are noise. The first four had 250 searches a second, and checked no answers.

| | CPU, ms | TCP segments | median, ms |
|---|---|---|---|
| before, saturated | 32.9 | 278 | 377 |
| one round, and a node's endings in one frame | 29.7 | 220 | 61 |
| **and hubs, with epochs of up to 20 ms** | 26.0 | 135 | 47 |
| up to 40 ms | 24.7 | 118 | 59 |
| At 170 a second: hubs | 39.2, 39.0 | 196, 187 | 41, 42 |
| and few nodes for vector scans of tiny shards | 34.9, 32.5 | 214, 196 | 29, 30 |

**The last change does nothing for full shards.** It asks a third of the nodes, and doesn't make asking one cheaper. At that lower rate hubs had gained nothing:
the old release build took 37 ms.

In the second figure of those two rows, a hub was paused for 3 of 7 seconds. No search was missed, the checked answers were right, and p99 was 344 and 186 ms, against the old program's 264
with the same node paused. Three to five times as many shards moved to other replicas. A hub's failure was not tried on 400 nodes.

## Wrong guesses

- **We expected CPU to follow packets.** By the profile, the kernel, gRPC, TLS and tokio were over half of it. Half of the packets went, and only a fifth of the CPU.
  The profile is flat, with the allocator's first touch of a block at its top. Our reading is that a process which sleeps among hundreds wakes with cold caches, so that whatever code runs first pays.
- **The floor is higher than the arithmetic said.** On 400 nodes the scans themselves take 17 ms of the 50 that the target allows. Idle nodes take 0.7% of a core each, which would be 11 ms more at this rate.
  And 32 cores can't reach a rate at which five requests meet in an epoch.
- **One async thread a node,** to spare the changes of thread, saved a third of the switches and no CPU beyond the noise.
- **Hubs had to answer a probe within 150 ms.** In an overload, packets a search rose again, and we took that limit to be the cause. It now applies only to a hub that has failed. The change was not measured alone.

## What is left

- gRPC and HTTP/2 are still a tenth, and a plain TLS stream would need none of it. Encoding with field names is 6%.
- A hub took about three times the CPU of another node on tiny shards. With full shards that should be a small share, but nobody has measured it, and hubs get no less scanning.
- The grid and its hubs ignored zones, [until later](zones-on-the-grid.md).

## Two more attempts

The first went for wake-ups and copies, and was kept (bd4f3b21): each request had woken the timer of leases, and so a second thread. The second tried switches that were never committed,
on 64 processes at 250 searches a second, on 8 cores of a busy Zen 5.

| | CPU of a search, ms | context switches | median, ms |
|---|---|---|---|
| As it is | 21.2, 18.5 | 166, 153 | 28, 29 |
| A cache of freed blocks before the allocator | 20.0, 18.1 | 151, 158 | 31, 30 |
| No yield before a batch is sent | 19.0, 18.8 | 142, 144 | 32, 31 |
| Epochs of up to 40 ms | 17.7, 16.8 | 132, 126 | 47, 46 |
| One async thread, which halves a node's highest rate of short searches | 17.3, 15.8 | 79, 82 | 32, 30 |

On 400 processes, release builds of `c7f73982` and `c42e3f13` in turn took 125, 123 and 124 ms against 96, 99 and 94 at 250 a second. With 150 in flight they took 116, 114 and 109 against 79, 78 and 81.
That is 0.78 and 0.69, so nothing was gained that shows there.

The profile has no large part: the kernel 22%, turns 12%, gRPC and HTTP/2 10%, tokio 10%, allocation 8%, encoding 5%, TLS 4%, and hundreds of other functions. Removing gRPC and all encoding would give about 0.6.
What is missing is requests that meet in one wake-up, and 400 processes on 32 cores can't reach that rate.
