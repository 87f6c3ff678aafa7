# Planning by zones, sizes and room

The planner now always works towards votes and replicas that are spread over zones, and balances each collection before the bytes. Replicas report their sizes through
the log and nodes tell the leader their spare room, so it no longer finds out by trying a copy. Moves are limited for each node by bytes.

## The problem

With 0.6.0, twelve nodes whose third zone had been away for five minutes kept 3, 2 and 0 votes in their zones, and 8 of 24 shards in all three. The repair took the other nodes from
58% to 85% of their memory, and every write was refused. A tenth node got all 36 shards of the only large collection, or none. Two dead machines stopped large writes for 302 s, and the whole cluster began eight moves a second.

## Decisions

| question | chosen | the other way |
|---|---|---|
| What is spread? | No exchange of one member lowers the pairs that share a machine, and then a zone. That count only falls, so the moves end. | A cap for each zone says nothing where there are too few zones. |
| Where do sizes come from? | Each report of a checkpoint carries one, so the plan stays a function of the state. | Polling 400 nodes for every replica's size, again after each election. |
| Who judges room? | The leader asks each target once a round, and subtracts every move under way. | Asking about each move alone lets many moves take the same room. |
| What does a replica weigh? | The mean of its collection's shards, plus 64 KiB. | Own sizes differ by when they were reported, which would move replicas during a load. |
| When is a zone out? | While all its nodes are silent, and each keeps that wait until it is heard. | Otherwise the first node to return makes all others dead at once. |
| Do votes wait for the zone? | No. With two of five gone, the next restart of a voter stops the cluster, and a vote is cheap to move. | |
| How does a pause end? | The leader commits what is left every 10 s. | A time of day would be the first rule that depends on a clock. |

Only the chosen ways were built. The growing pause for nodes that have refused a shard was removed at first, since a node that is too small is no longer tried. It is back, because that holds only where the size is known: with a fixed pause of 30 s, twelve nodes whose copies fail after 8 s would be tried in turn for ever.

## What the tests and runs corrected

- A shard whose repair waited for a busy target was taken by a drain of its healthy replica, which then held up the repair. A waiting shard is now kept from lesser moves.
- Moves of idle shards took 20 s. The checkpoint that ends a move was due, but nothing woke its task. Two dead machines stopped writes for 23 s before that was mended, on 30 idle nodes, and for 11.9 s in the run below.

## Measured

One run each, in the development profile, with all nodes as processes on at most 12 cores of a busy AMD EPYC (Zen 5). Where there is load, it is 60 searches and 10 writes a second. We didn't measure
the highest rate, so this is probably well below half of it. About 130 answers of each such run were checked against the reference. A zone was waited for 60 s.

| case | result |
|---|---|
| 12 nodes with 20,000 documents. A zone is away for 85 s, returns, and another is lost. | None of 10,252 searches missed, and none of 1,680 writes failed. The worst phase had a p99 of 66 ms. Any zone could be lost again 2.5 s after the return. |
| The same cluster, and two replicas of a shard are killed | Writes resumed after 11.9 s. No search missed. |
| A fourth node joins 30,000 documents and 5,000 empty collections | Within 20% of the mean bytes after 4.5 s, and all 15,018 replicas moved after 53 s. **The p99 rose from 77 to 222 ms meanwhile.** No search missed. |
| A fourth node joins 500 empty collections, without load | All 1,500 replicas moved within 20 s. |
| 6 nodes at half of their memory limit lose a zone, without load | The repair stopped at 69 to 71%, and 40 of 40 writes succeeded. |
| 6 nodes with disks of 937 MiB, two thirds full, lose a zone, without load | No repair began, and 40 of 40 writes succeeded. |

Planning reads every shard, and every node for each shard that needs a move. It was run with 20,000 shards on 4 nodes, and with 400 shards on 400, but not with both large.
