# Choosing replicas, hedging, and refusing early

The first design for load chose each replica by a score of its load and lateness, and moved a straggler's shards to
their next replica once. Vector searches without a filter went to one preferred replica, so that they could share its
scans. Its admission control was later replaced: see [one scheduler](one-scheduler.md).

[Another entry](results-on-small-clusters.md) has the results of later code. Unless it says otherwise, a figure here is from ten 2-core virtual
machines, with the default mix and 200 writes a second. Their hosts had other tenants: the same ten machines held 2,244
searches a second on 40,000 documents each, and a few minutes later failed 1,700, with up to 15% of their time stolen.
So only figures taken side by side are compared.

## Which replica (79fcf97)

**Problem.** Each shard went to the replica that owed this coordinator least. That spreads a search over as many nodes
as possible, and every node costs frames. It also knows nothing of other coordinators' load.

Each node now has a price: a constant for its frames, what it owes, and how late it tends to be against the *median
node of the same round*. Searches differ a hundredfold in cost, but shards are hashed and so alike, which makes the
median a free control. No node reports its load, and a slow link counts like a slow core.

Two aims pull apart. A greedy set cover asks 134 of 400 nodes. But sweeps of vectors are shared, so they want every
search of a shard to meet at one *home* replica. Milliseconds of node CPU for a search, at 1,800 a second, one run each:

| | 10,000 documents a machine | 40,000 | p99 ms at 40,000 |
|---|---|---|---|
| always the cover | 4.83 | 6.68 | 991 |
| homes for every search with a vector | 5.21 | 6.49 | failed |
| homes only for those without a filter (kept) | 5.09 | 6.75 | 838 |

That is nearly a tie. Homes were kept for an argument and not for these numbers: the larger the shard, the less frames
matter and the more sharing does. On 400 machines with small shards the frames turned out to be the limit, and the cover
alone was not tried there. The aim should depend on the shard's size, which the ledger doesn't hold. (The variants were
a switch in `Aim::of`, never committed.)

**Placement in groups was not built.** If three nodes hold the same three shards, the cover is perfect, but a dead
node's load falls on two others: 105% at 70% load. The placer deals replicas round a ring, which gives the same cover
and lets load spread. It does make groups when the number of nodes is a multiple of three; that case [turned out badly](losing-a-machine.md).

## Hedging

When half of a round's nodes have answered, and three times that long plus 40 ms has passed, the stragglers' shards move
to their next replica, once. The first request is cancelled, not raced. A race would need two testimonies for a shard in
the proof; a move is a failover, which the model check already covers, and it adds no load to a busy cluster. A round
that asks one node has no median and waits out the 400 ms of silence.

It has no budget, and it should. Just after 20 million documents were loaded, with merges running, connections cold and
nodes restarting, one coordinator had counted 78,801 failovers, and a step at 1,500 a second collapsed. Warm, the same
coordinator added 19 in 7 s at that rate. We did not separate hedges from the other failovers.

## Admission

**Problem.** Past capacity the cluster answered late, and what it achieved fell by half. A refusal by one shard wastes
the work of 399 others, so the coordinator has to refuse, before it asks anyone. It uses Little's law on its own
searches, which sees a queue wherever it is.

1. Count from the snapshot on, shed from 0.6 s, hold the queue to 0.25 s (79fcf97). At twice the rate it served 2,125 a
   second against 2,244, but the answers took 0.55 s and 7% of all were late: the wait for the log was not counted. It
   also refused 15% of a load of 2,200 a second, since sweeps get cheaper with a queue and it kept the queue too short.
2. Count everything, shed from 0.65 s, hold to 0.4 s (88ef731). Good at twice the rate. But side by side at 1,600 a
   second it refused 1.4% where no shedding gave p99 668 ms and no miss. It lowered the number that matters.
3. Shed only once a search has really missed the goal (7c3535e, kept). The price is the onset: on 100 machines the first
   four seconds of an overload are nearly lost.

An election leaves a backlog that is no overload, so nothing is refused for four seconds after the leader changes.

**Where it fails.** Sixteen searches are always admitted, so that slow searches on an idle cluster are never refused.
With 392 coordinators that is 6,272 searches, or four seconds of work, and at 2,100 a second the cluster collapsed
with almost no refusals. The floor should shrink as coordinators multiply. [Overload](overload.md) has what replaced it,
and the budget for hedges.

**A wrong guess.** Writes took 300 ms under load, so we ran the scan threads at nice 10 to let the network through. In
two pairs of runs at 2,000 a second nice won one and lost one. Dropped.
