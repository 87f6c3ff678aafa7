# A million documents a core

The target is 1,500 searches a second on 1.25 million documents a core, and no cluster has had more than 310,000.
These runs ask what such a core does, and whether 200 machines still use their cores.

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
