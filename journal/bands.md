# Bands, where a cluster has no zones

A lone client on nine nodes was an eighth slower than with 0.8.0, because [scattered shards](scattered-shards.md) left no small set of nodes that holds them all.
From version 8, a cluster with one zone deals its nodes into three *bands*, and gives a shard one replica in each. Nine nodes then need 0.85 of the CPU for the mix.

## The cause

We had suspected the rota, and had no profile. Side by side, the new program's scans cost 3% more, but its async threads 17%, and a keyword search made 35 writes to sockets in place of 30.
So it asked more nodes. On the ring, two others complete a coordinator's shards. In the scattered layout of that cluster no fewer than four did, so no better choice could help.
A cluster with three zones never had this, since each zone holds every shard. Our benchmarks name no zones.

## The options

These are the other nodes that a short search asks, in a model of the placer and the greedy cover.

| nodes, shards | scattered | with a better greedy choice | with bands | with both | the least |
|---|---|---|---|---|---|
| 6, 24 | 2.2 | 2.0 | 1.4 | 1.0 | 1 |
| 9, 32 | 3.9 | 3.8 | 2.5 | 2.0 | 2 |
| 30, 120 | 16.2 | 16.2 | 10.6 | 9.8 | 9 |
| 99, 396 | 56 | 56 | 41 | 41 | 32 |

The better choice counts only the shards that a node would really get, and not those that the coordinator keeps for itself. We took both.
Nothing records a band: it is a node's place among the candidates when the collection is placed, and only breaks ties. So moves may blur the bands, which costs time and nothing else.
The nodes must be a multiple of the replicas, or a smaller band would be fuller. A collection that doesn't reach every node goes to the emptiest, as before.

## What it gained

Nine nodes of one thread held 36,000 documents in 18 shards. The clusters ran at the same time on the same four cores of a busy Xeon (Emerald Rapids), so that they shared its noise. The builds had no LTO, and these runs checked no answers.

| the mix, without writes | 0.8.0 | scattered | with bands |
|---|---|---|---|
| One client: searches a second | 158, 149, 154, 141, 144 | 148, 133, 139, 138, 134 | 161, 144, 155, 141, 137 |
| Its CPU, ms | 7.3, 7.7, 7.3, 7.2, 7.5 | 8.1, 8.7, 8.1, 8.0, 8.4 | 7.0, 7.4, 7.0, 7.1, 7.4 |
| 100 clients: searches a second | | 367, 320, 349, 345 | 421, 395, 472, 417 |
| Their CPU, ms | | 5.4, 6.0, 5.4, 5.7 | 4.6, 5.1, 4.4, 4.8 |

## What it costs

A node has as many peers as it would with three zones: four in place of five among six nodes, and six in place of eight among nine. A slow or dead node's work goes to those.
Yet with one of nine nodes paused, the fullest of the others took 0.77, 0.79 and 0.81 ms for a search, against 0.95, 0.89 and 0.88 without bands. That was with 32 shards, and 44 answers of each cluster were checked first. A slow node was not timed.
Collections that were placed before version 8 keep their layout, and so do clusters of other sizes.
