# A million documents a core

The target is 1,500 searches a second on 1.25 million documents a core. Cores with a million each served 110 to 145 of the default mix, and 400 with only the target's share of the hits.
With 310,000 a core, 99 machines served 2,100 a second, where 0.7.0 had served 974 on 200. The 200 machines could not be had, and both targets are missed.

## The questions

1. **What rate does a core hold with a million documents to scan, and three million on its disk?** On one machine all nodes share a disk, a page cache and a memory bus.
   Machines of one core and 4 GiB are each a quarter of a target node. Ticks begin at 33 nodes, so 30 of them and three coordinators are the smallest cluster that answers it.
2. **Is one shard a core better than four?** Four give the rota more to deal, and cost more look-ups. The answer chooses the layout of the 200 machines, so a second such cluster runs beside the first.
3. **How much of the cost is only that of a small cluster?** One core of 30 returns 333 of the top 10,000, and one of 1,600 returns six. A run with `--k 10=95,20=3,200=2` gives each core the target's share.
4. **Do 200 machines of four cores serve 3,000 a second on 250 million documents, also while machines fail?** A round there ends with the slowest of 200, and a coordinator has hundreds of shards. One machine can't show either.

## The predictions

A shard of 3 million costs 1.74 ms with AVX2, so we expect 0.5 ms for a million with VNNI. The rest is from [the last runs](a-quarter-billion.md): 1.3 times that for a larger quota,
0.026 ms for each of ten reads, 0.1 ms for each further shard, and 0.25 ms for messages and the tunnel. We assume that 85% of a core can be used.

| 30 machines of one core, 30 million documents | CPU of a search on each machine | highest rate |
|---|---|---|
| 30 shards | 1.2 ms | 700 |
| 120 shards | 1.5 ms | 570 |
| 30 shards, with the target's share of hits | 0.85 ms | 1,000 |

So we expect to miss the target, and want the profile.

## What 30 machines showed

The program was a73de8bc. The machines were AMD Zen 4 with VNNI, and lost 3 to 26% of their core to their hosts. Three coordinators of four cores, which lost up to 60%, took all requests. Each figure is from one run.

| 30 million documents | predicted | 30 shards | 120 shards |
|---|---|---|---|
| The default mix, 300 clients: searches a second | 700; 570 | 218 | 218 |
| Its CPU on each machine, ms | 1.2; 1.5 | 3.3 | 3.4 |
| Its highest rate in an open loop, with 15 writes a second | | 145, with 1.02% missed | 110, and not 150 |
| The same with 200 writes a second | | 62 | 80 held |
| The target's share of hits, 400 clients | 1,000 | 442 and 486 | 361 |
| Its CPU on each machine, ms | 0.85 | 1.7 and 1.9 | 2.1, and 1.5 at 400 a second |
| Its highest rate in an open loop | | 330, and not 400 | 400, and not 470 |

The rows for the target's share also leave out rank fusion, whose window of 1,000 gives one core of 30 as many hits as the top 50,000 would give one of 1,600. Of the first cluster's answers 91 were checked, and all were right.
Its 25,588 acknowledged writes were read back. The second cluster's answers were not checked.

**We missed the prediction by two to three times, and the target by over three.** The cores were 93% busy, so each must be given less to do.

| one kind alone, on 30 shards | CPU on each machine, ms | its reads |
|---|---|---|
| Keywords, top 10 | 0.50 | 0.2 |
| A vector in one matter, top 10 | 1.07 | 2.4 |
| A vector everywhere, top 10 | 2.4 | 4.0 |
| A weighted sum, top 10 | 2.8 | 1.8 |
| Rank fusion, top 10 | 9.6 | 158 |
| A vector, top 10,000 | 38 | 1,600 |

1. **A machine's million documents were in 16 to 20 segments,** since a merge could take only a tenth of the memory limit. Keywords paid for a look-up in each, and no function but the two below had over 5%.
2. **Passes were thin.** Transposing a block took 11% of the core, and testing it against all waiting queries 7 to 12%. A pass is paid for whether it serves three searches or thirty, so a slow node gets slower for each search: 6 ms at 100 a second.
3. **Each hit that a node returns takes five reads of 3 KB,** at about 20 µs each. The heap took 2.5 of the 4 GiB, and left 1.3 to cache 15 GB of files. This is half of the default mix's cost here, and little at 1,600 cores.
4. **A small write costs the cluster 40 to 60 ms,** in its three rounds, in indexing and in merging. 200 a second are two fifths of 30 cores, and under 1% of the target's.

Four shards a core cost about as much as one, and keep the cores busier, so the large run has four a node.

### Loading

| | half of the machines | 90% | the last | computing | kernel | stolen | idle |
|---|---|---|---|---|---|---|---|
| A machine's loader had ended | 1,011 s | 1,393 s | 1,469 s | 56% | 31% | 11% | 2% |

The last replica caught up only after about 1,700 s. At 177 µs for each of 3 million documents, a machine could need 530 s.
**A replica that fell behind never caught up while the load lasted.** It used all of its core, and applied a third of what its peers did, which kept up to 7 GB of parts for it and refused writes for lack of memory.

### Our own mistakes

- We ran four loaders of 300 MB beside a node whose limit was the whole machine. The kernel killed 27 of the second cluster's 30 nodes, each below its limit, and we loaded it again.
- The prediction took a shard's cost from a closed loop with one large segment and all files cached. That is the same mistake as [last time](a-quarter-billion.md#where-the-cpu-went).

These runs took 72 core-hours.

## The prediction for 200 machines

We know why the first prediction failed, and three of its four causes are small there: a node of 16 GiB has larger segments, returns a seventh of the hits, and has four cores for its share of the writes.
201 machines of four cores get 804 shards and 250 million documents. Twelve more coordinate, since a search should cost its coordinator 9 to 10 ms.

| | from processes on one machine | from the 30 machines |
|---|---|---|
| CPU of a search on each machine | 1.2 ms | 1.7 ms |
| Highest rate, with 78% of the cores in use | 2,400 | 1,850 |

So we expect 1,500 a second to hold while single machines fail, and neither 3,000 nor the loss of a zone at 1,500.

The 214 machines could not be had, and the failed start cost 46 core-hours. So we ask for half: 99 machines with 396 shards and 123 million documents, and six coordinators.
Each machine holds what it would have held, and returns twice the hits, so we predict a tenth less: 2,150 and 1,650.

## What 99 machines showed

The program was 2e39a1d8 with f77b2d88, so it lacked admission at the coordinators and the last changes to keywords. We took the machines for Zen 5 by their instruction sets. [Scale](../docs/explanation/scale.md) has the results,
and [another entry](where-the-time-goes.md) the profile.

| | 0.7.0, on 200 | target, on 200 | measured, on 99 | |
|---|---|---|---|---|
| Highest rate, with 310,000 documents a core | 974 | 3,000 | 2,100 held and 2,400 did not; we had predicted 2,150 and 1,650 | **missed** |
| Cores in use at that rate | 41% | 80% | 77%, and the hosts took 4% more | nearly |
| A machine with shards fails in five ways | | under 0.1% missed; p99 under 1 s | at most 0.013%; 624 ms | met |
| A coordinator does | | the same | 0.30% when killed, and else under 0.09%; 897 ms | **missed once** |
| The leader does | | the same | 0.10% when killed, 0.17% when cut off, and 2.0% and 1,272 ms when slowed | **missed three times** |
| A zone is cut off, after 3 s | 3.8%, on half the documents | under 0.5% | 1.15% | **missed** |
| A zone is restarted | | under 0.1% | 0.013% | met |

The faults that cost searches are those of the six coordinators, which were 59% busy at 2,100 a second. One of them also leads the log, which every search must read. We did not trace those misses.
The next things to try are voters that don't coordinate, and replacing a slowed leader sooner.

At 2,100 a second four searches ran into their deadline with no fault, and at 2,400 one. Four of the five named eight or ten shards of one set, which is about what one node holds. We don't know why no other replica was asked in time.

All 193 sampled answers, from five of the tests, equalled the reference. The check took two core-hours, and its samples are in 80a529ca.

These runs took 293 core-hours. [Another entry](a-day-on-thirty-machines.md) has the day of review, and a second run of the 30 machines.
