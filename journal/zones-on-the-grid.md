# Zones on the grid

Each column of the grid now lies within one zone, so a relay or a hub is always in the zone of one end of its route. A round whose silent nodes are all in one zone
moves on after one unanswered probe. With a whole zone of 63 processes stopped, no search missed the goal.

## The problem

The grid was filled in the order of the nodes' ids. If hosts were listed zone by zone, all hubs were in the last zone. If they were listed in turn, a third of the routes between
live nodes led through the lost zone, and healthy nodes were taken for silent ones.

There was a second cause. A zone holds a replica of every shard, so the fewest nodes that cover the shards are often one whole zone. A round in which most nodes were silent put that down
to load, and waited 1.6 s for each replica.

## The options

| option | verdict |
|---|---|
| Rows within a zone | Not built. A coordinator's relays would be near it, but each node's copy of a request would cross between zones, and a hub would serve nodes of all zones. |
| **Columns within a zone** | A request crosses once for each column. Three zones of 400 nodes get 21 columns in place of 20. A cluster without zones keeps its layout. |
| Announce silent nodes sooner than after 4 s | Not built. Signs of life need that long to climb the tree, and the leader may be in the lost zone. |
| Remember each zone's health at the coordinator | Not needed, once finding out costs a search only 200 ms. |

With a zone for each rack there could be more zones than columns, and each node would need a link to every zone. Zones then share columns.

## The result

`node/tests/searches/zones.rs` cuts each zone in turn off from 48 nodes, in simulated time. From 3 s later, each remaining node coordinates two searches.

| of 64 searches | blind to zones (the first zone only) | now (every zone) |
|---|---|---|
| Listed in turn | 14 took over a second, and one 8 s | none over 233 ms |
| Listed zone by zone | 7, and one 14.5 s | none over 233 ms |

We did not measure the two changes apart. Then 63 processes, listed in turn, served 200 searches and 20 writes a second on 8 cores of a busy AMD EPYC (Zen 5). Each zone was stopped for 12 s.
None of 8,578 searches missed, and the slowest took 448 ms. Answers were checked only in the simulated runs.
