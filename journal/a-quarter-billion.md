# A quarter of a billion documents

We refitted the capacity model from parts that were measured on one machine. This entry holds its predictions, and the questions that only separate machines can answer.
The runs have yet to be made.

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
