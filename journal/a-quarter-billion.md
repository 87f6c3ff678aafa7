# A quarter of a billion documents

On 200 machines of four cores, 400 shards held 1,500 searches a second on 120 million documents, which is twice the last run's corpus. On 250 million they served 974, where the target was 1,500 and we had predicted 1,680.
The model was near on CPU and wrong about how much of it a cluster can use, so it then planned 17 cores a node for 2 billion documents.

The results are [below](#the-results-400-shards-on-200-machines), and `benchmarks/results/120-million` has their tables. Each figure is from one run.

| | before | target | measured | |
|---|---|---|---|---|
| Documents at 1,500 a second, on 800 cores | 60 million | 250 million | 120 million | **missed** |
| Highest rate | | 3,000 | 2,087; 974 on 250 million | **missed** |
| Five minutes | p99 377 ms, none missed | under 1 s; 0.1% | 755 ms; 0.07% | met |
| Median keyword search | 116 and 135 ms | 60 ms | 100 ms, and then 82 | **missed** |
| Nine faults | 2 of 338,000 | 0.1%; every 10 s under 1 s | 87 of 374,582; 792 ms | met in all, but the cut-off machine's 20 s had 0.11% |
| A zone, after its first 3 s | | the same | 3.9% | **missed** |
| A power cut, two machines down | an operator | no operator, no loss | 20 s, no loss | met |
| Every cutoff lost | no cost | the same answers | 10% more CPU, and 1.3% missed | |

## The parts

| part | measured | how |
|---|---|---|
| A shard of 100,000 documents, with cutoffs | 0.219, 0.226, 0.209 ms a search | `one_of_many --clients 256`, four cores of a busy Zen 5, without LTO, every answer checked |
| A shard of 625,000 | 0.508, 0.463, 0.472 ms | the same |
| The same, with every cutoff lost | 0.558, 0.531, 0.580 ms | the same |
| Those two as one shard of 54, whose quota is larger | 0.25 and 0.59 ms | the same, with `--shards 54` |
| Messages and coordination | 0.17 ms on each node | [400 processes](hubs-and-epochs.md#the-result), less their scans |
| Small memory | 3.1 reads a search, and 77% of the rate | `small_cache.py` |
| The nodes' share of their machines at the highest rate | 59% | [the last large run](the-large-run.md#the-model) |

A straight line through the first two gives 2.6 ms for five million documents, and [2.7 were measured](full-shard-measured-again.md#the-mix-with-cutoffs) on another processor. So the model is now a sum of parts, and no longer a power.

## The questions

1. **Does the cost of a million documents hold with real disks, a real network and files several times the memory?** On one machine all nodes share one disk, one page cache and one memory bus, and their links cost nothing.
   27 machines of 4 cores in three zones are the fewest whose 54 shards `one_of_many` can play.
2. **Do the single round and the early cutoffs hold when a round ends with the slowest of a hundred machines?** 400 processes overload 32 cores at a sixth of the target's rate, even with tiny shards.
   This needs 400 shards, on the fewest machines whose disks hold them. It waits until the first run has met its prediction.

## The predictions

| machines of 4 cores | documents in a shard | CPU of a search on each node | highest rate |
|---|---|---|---|
| 27, with 54 shards, all cached | 100,000 | 0.67 ms | 3,500 |
| 27, with 54 shards, files larger than memory | 625,000 | 1.70 ms | 1,390 |
| 200, with 400 shards, files larger than memory | 625,000 | 1.41 ms | 1,680 |

The first two use the costs that were measured for 54 shards. So we expect 1,500 searches a second to hold on 250 million documents, barely, and neither 3,000 nor the loss of a zone at 1,500.

## A second prediction

The 27 machines served 4,444 searches a second with shards of 100,000 documents, and only 1,027 with 625,000. Fitted to those, a search costs one shard of 54 0.09 ms and 1.27 for each million documents, and 0.026 ms for each read.
That gives 1.11 ms and **2,120** a second for shards of 300,000, which is the test of the new fit. One shard of 400 costs 0.81 of that, so we now expect 1,400 a second on 250 million documents, and 2,100 on 150 million.

That size served 2,410 a second at 1.01 ms, so the prediction is met. 250 million documents are 18.5 GB on each of 200 machines, and their merges need most of the rest of a disk of 32 GB. So the second question gets 200.

## The runs

The predictions were committed in b3ef6c10 and 4a8d2e9c. The programs differ, since the work went on meanwhile.

| machines | documents | program | what it ran |
|---|---|---|---|
| 27 | 5.4 million | a94a512f, without LTO | The highest rate |
| 27 | 33.75 million | b4b2c4eb | The highest rate in 16 GiB and in 5 |
| 27 | 2.7 and 16.2 million | d8820afd | A power cut; a lost zone and the highest rate |
| 200 | 250 million | d8820afd | A load that we gave up |
| 200 | 250 million | a94a512f, without LTO | 40 s at 1,500 a second, of which 38% missed; the highest rate |
| 200 | 120 million | 70054087 | The highest rate, five minutes, a lost zone, and the power cut |
| 200 | the same | that with f478eb11 | The start after the cut, 40 s, the faults, the highest rate and the lost cutoffs |

On the 27 machines 486 answers were checked, on 250 million documents 112, and on 120 million 755. All were right. The small runs took 63 core-hours, and the large ones 590.

## What only the large cluster showed

**The scopes' chains made the load collapse.** 400 loaders kept 3,200 writes in flight, and each voter compared each commit's ids with those of all its rivals. Commits that had waited too long were refused and sent again, so the queue
fed itself. The log took 151,000 entries for about 9,000 writes, a leader lasted 3 s, and 200,000 documents a second were loaded. On 27 machines nothing had shown but a large log.
Since 70054087 only writes to the same shard are rivals, and the same machines loaded 800,000 a second. Loads that are not sorted by shard can still have that many rivals, and were not tried.

**Hubs passed most frames on one by one.** Only requests and final replies waited for an epoch. A long vector scan also has reports, cutoffs and probes, so a hub sent 80,000 packets a second and another node 18,000.
Now all of those wait (f478eb11), and a long scan's replies wait longer.

| the same machines and data, at 1,500 a second | before, 300 s | after, 40 s | after, 250 s with faults |
|---|---|---|---|
| Median keyword search | 100 ms | 82 ms | 85 ms |
| p99 | 755 ms | 668 ms | 686 ms |
| Mean time in the network | 129 ms | 112 ms | 112 ms |
| Highest rate | 1,987 | 2,087 | |

We had expected a quarter of the packets, but most hubs still sent 60,000 to 80,000, and we don't know which they were. The two programs did not take turns, and the nodes were restarted in between, so the gain is likely and not proven.
Two of the 15 hubs lost 24% and 40% of their cores to their hosts. The next things to try are hubs that are chosen by their speed, and hubs that scan less.

**The cores were not the limit.** On 250 million documents the median machine was 38% idle near the highest rate, with 150 scans waiting. The second prediction had the CPU almost right, at 1.66 ms against 1.69. It assumed that 59% of the cores could be
used, and 41% were. Searches were [held for fuller passes](fuller-passes.md) for up to 250 ms. That hold has since been shortened (7a4d9433), which no cluster has tried.

**Not all of the zone's misses were for lack of CPU.** [Hedges went to the absent replicas](hedges-to-a-lost-zone.md).

## Where the CPU went

This is one of the 27 machines, with shards of 625,000, at 1,100 searches a second.

| | share of the machine |
|---|---|
| Scan threads | 44%, of which the kernels have a third |
| Async threads | 18% |
| Reads, and the kernel's workers | 8% |
| The network's tunnel | 7% |
| Idle | 20% |

It switched threads 50,000 times a second, and 31% of its time was the kernel's. Our first guess had taken a shard's cost from a closed loop at 6,000 a second, where passes are far fuller than at 1,000.

## Our own mistakes

- The first power cut emptied every node's configuration, which our script had copied without a sync. That run showed nothing.
- One start of 32 nodes did not found its cluster in 125 s, and the next power cut took its logs. It did not happen again in six starts on machines, or in 200 on one. A seed that died at its start would explain it.
- 1,000 processes on one machine were to come first. We gave those runs too little time, so they left no figure before the machines started. One run of c46ee1a4 passed afterwards.
- The 40 s after the restart without cutoffs had cold nodes, and 3% missed. The table's row is from 20 s that we added afterwards, whose answers were not sampled.
- We ended the first timetable before its faults, to run them once with the newer program. So the five minutes and the zone were not repeated with it.

## The results: 400 shards on 200 machines

Each virtual machine had 4 cores (AMD Zen 5), 16 GiB and one node. Each shard had three replicas, one in each of three zones. Five voters and the
load generator had machines of their own. The load was [the default mix](../docs/guides/bench.md) from 6,000 users, with 200 writes a second, over HTTPS and with one API key.
The documents' vectors imitate real embeddings.

Each figure is from one run, of a build shortly before this one. The machines' hosts took 4% of their cores' time, and over 40% of a few. Their network was a tunnel that used their own cores,
with a round trip of 2 ms, also between zones. Processors of one kind differed by nearly a factor of two. A search *misses* if it is refused, fails, or takes a second or more.

| documents | files on a machine | highest rate with under 1% missed | CPU of a search on each node |
|---|---|---|---|
| 120 million | 9 GB | 2,087 a second | 0.87 ms |
| 250 million | 19 GB | 974 a second | 1.69 ms |

![Searches, their latency and the machines' cores, by the second](plots/120-million.png)

| 120 million documents, at 1,500 searches a second | searches | missed | median | p99 of the worst 10 s |
|---|---|---|---|---|
| Five minutes with no fault | 450,492 | 298 | 240 ms | 861 ms |
| A machine is killed | 30,072 | 2 | 220 ms | 692 ms |
| A machine is paused | 30,154 | 9 | 234 ms | 747 ms |
| A machine is cut off | 29,890 | 33 | 233 ms | 776 ms |
| A machine's node runs for a quarter of the time | 29,938 | 8 | 213 ms | 750 ms |
| The leader is killed | 29,757 | 1 | 194 ms | 649 ms |
| The leader is paused | 29,916 | 11 | 228 ms | 735 ms |
| The leader is cut off | 29,942 | 3 | 220 ms | 691 ms |
| The leader runs for a quarter of the time | 30,151 | 1 | 197 ms | 724 ms |
| A machine comes back with an empty disk | 120,017 | 18 | 195 ms | 792 ms |
| A whole zone is cut off for 30 s | 45,200 | 1,725 | 380 ms | over 1.8 s |
| Every [cutoff](../docs/explanation/cutoffs.md) is lost | 30,190 | 399 | 310 ms | over 1 s |

A single machine's fault lasted 10 s, and its row includes the time after it. Clients sent requests to the failing machines too, and tried another after 400 ms of silence.

- **The answers were right.** 867 of them were held against the reference, from every phase and both sizes. All had the same ids, order and score bits.
- **No write was lost.** Each of the 176,189 writes that clients saw acknowledged was read back afterwards.
- **After a power cut** on all machines, two stayed down. The cluster served again 20 s after the others had started, of which 15 s were a fixed wait in place of [the operator's command](../docs/guides/runbook.md#a-node-is-missing-after-a-restart). The voters lost what they had
  not synced. The other nodes did so only in the same test on 27 machines, which lost no write either.
- **To outlast a zone, plan for less.** 1,500 a second is more than two thirds of the highest rate, so two zones can't carry it. On 27 machines at 62% of their highest rate, 0.3% missed while a zone was away.
- **Without cutoffs** a search took 10% more CPU, and the coordinator received 44% more hits.
- **Starting and loading.** The cluster formed in 2 s, and loaded 120 million documents in 219 s. The emptied machine was ready 30 s after its start.

### The next bottleneck

The limit is waiting, and not CPU. At the highest rate, the nodes used 45% of their machines' cores. A round ends with the slowest node, and in this run all its frames passed through
15 [hubs](hubs-and-epochs.md). [Ticks](../docs/explanation/rounds.md#how-searches-share-packets) have replaced those, and have not been measured at this size.

The median keyword search took 82 ms. All but 1.4% of them needed a single round.

| phase of a keyword search | mean, ms |
|---|---|
| Reading the newest snapshot from the log | 13 |
| The round of scans | 102 |
| Of that, in links, hubs and async threads | 86 |
| Of that, work on the node that answered last | 1 |

## The results: files larger than memory

27 such machines held 54 shards, under the same mix. One shard of 54 returns more hits than one of 400, and so reads about five times as many vectors.

| documents in a shard | files on a machine | its memory | highest rate | CPU of a search on each node |
|---|---|---|---|---|
| 100,000 | 3 GB | 16 GiB | 4,444 | 0.61 ms |
| 300,000 | 9 GB | 16 GiB | 2,410 | 1.01 ms |
| 625,000 | 19 GB | 16 GiB | 1,027 | 2.11 ms |
| 625,000 | 19 GB | 5 GiB | 726 | 2.98 ms |

Their disks were fast. Each gave 45 MB a second for the third row and 200 for the last, in small reads.
