# Scattered shards, and collections that size themselves

From cluster version 7 each lap of a collection's replicas is shuffled, so that four shards for each node give a node 24 peers in place of 4.
A collection that names no number starts with one shard and splits in four at 2 GiB, up to that density.
The planner keeps the peers, scatters an old collection on request, and moves a busy replica off an overloaded node.

## The problem

A scan can move only to a node with the same shard. On the ring those are four neighbours, so a run of slow machines has nobody to give work to.
And the default of up to 32 shards suited neither end: 10,000 matters paid for 40,000 replicas on one node, and a large collection could use only 96 nodes.

## How much scatter

More peers mean more pairs of failures that stop a shard's writes, so we looked for the least that pays. These are the cores that a node needs in a model of 399 uneven machines with
ticks, the rota and one hedge, at 1,500 searches a second, with the fastest machine killed in a burst. Each cell has three sets of machines. Fewer peers come from repeating the first laps.
Nothing here ran on real machines.

| shards for each node | peers | uneven by 1.9 | a third at half speed |
|---|---|---|---|
| 4, on the ring | 4 | 7.4, 7.9, 8.9 | 10.0, 10.4, 10.7 |
| 1 | 6 | 7.7, 7.9, 7.9 | 9.4, 9.9, 10.0 |
| 2 | 12 | 7.0, 7.0, 7.2 | 8.4, 8.4, 8.5 |
| 4 | 4 | 7.3, 7.4, 8.2 | 9.1, 11.1, 11.1 |
| 4 | 6 | 6.4, 6.5, 7.0 | 8.0, 8.4, 8.5 |
| 4 | 12 | 6.6, 6.6, 6.7 | 7.6, 7.7, 8.0 |
| **4** | **24** | **5.9, 6.0, 6.2** | **7.4, 7.6, 7.6** |

We guessed that six or twelve random peers would be enough, since such a graph already has short paths. They give about two thirds of the gain, and the rest is a tenth of the cluster's cores.
So we took 24, at which 6% of pairs share a shard. Further shards repeat the first ones' places. That is exact only with equal zones: 4,096 shards give 24 peers on 99 nodes, and 42 of a
possible 67 on 100, because a larger zone's laps drift against the others'.

## Placing and moving

- **The shuffle** is the last tiebreak of the old placer, after machines, zones, room and shares. Before it comes a preference for strangers, which small clusters need. The planner uses the same
  preference, so a cluster that grows from 3 nodes to 60 ends up scattered too.
- **The first lap is not shuffled.** At first it was, and 10,000 matters of one shard would then have joined nearly a third of all pairs of 400 nodes. In order, they begin in fixed groups, until the balance of bytes moves them.
- **An old collection** is scattered by a split, or by exchanges between two shards that keep each node's share. Each shard takes part once for a request, which is also why the exchanges end.
  We did not make that automatic, since an upgrade would then copy a third of all data unasked.
- **Relief** uses the CPU of each collection's scans, which the leader collects every 30 s and keeps out of the log. A measurement can't show the effect of a move, so each node
  gives or takes one replica for each. Busy collections are left out of the balance of bytes, which would otherwise move them back.
  A matter that fills a node by itself gains nothing from a move, and is not split for its load.

## The default

| option | why not |
|---|---|
| Four shards for each node from the start | A matter of a thousand documents would ask 400 nodes. |
| Always one shard | A cluster's only collection would use three nodes until it has 2 GiB. |
| Splitting at a few hundred MiB | The children would have too few vectors for a basis, and scan several times slower. |
| Splitting in two | All splits together would copy the collection twice, in place of one and a third times. |

So the first few collections keep the old default, and later ones get one shard. Restores keep it too, since they can't split before they are whole, and the log doesn't know their size.

## What it costs

All of this ran on a busy Xeon (Emerald Rapids), so only the large differences count. The state and the planner were timed alone, once each, for 400 nodes in three zones.

| | 400 shards | 1,600 | 10,000 collections of one |
|---|---|---|---|
| Applying the creation | 27 ms | 116 ms | 1.7 ms each |
| The encoded state | 115 KB | 341 KB | 4.3 MB |
| A plan with nothing to do | 2 ms | 8 ms | 65 ms, and 1 to 2 s before it passed over even collections |
| A plan without a zone | 67 ms | 182 ms | 198 ms |
| Applying and publishing a small commit | 40 µs | 47 µs | 700 µs |

The last figure is the copy of the map of collections, which a persistent map would save. On six nodes of one thread, a write of one document took 18 ms with 400 shards and 23 ms with 1,600.
There, two busy matters that shared two nodes were parted by two moves within 90 s, and no search failed. Their rate went from 211 to between 233 and 289 a second, which is within that machine's noise.

## Idle collections

`benchmarks/idle_collections.py`, with 10,000 collections on one node of four cores:

| | start | its CPU | idle, of a core | memory |
|---|---|---|---|---|
| 0.8.0, which gives each four shards | 24.5 s | 23.8 s | 34% | 1,200 MiB |
| One shard each | 10.5 and 51 s | 5.2 s | 2.9% | 450 MiB |
| And the two changes below | 6.8, 2.8 and 2.6 s | 3.2 s | 0.6 to 0.7% | 460 MiB |

Six tasks each went through all collections or replicas once a second. The largest now asks the disk first, and the others go round once for each thousand collections.
The start synced 30,000 files one by one, each with a flush of the device. A folder with over a thousand entries now has its file system synced, which is why the first start, just after the load, was slow.
