# One rota, by measured speed

Coordinators deal each collection's shards to its replicas by the nodes' measured speeds, and one of them tells the others.
A node reports how much of its cores it really gets, so a sudden fall shows within a few tenths of a second, and its open work is hedged.
That replaces the weights, the load scores and the chains of [losing a machine](losing-a-machine.md), and the backup requests of [short rounds](the-slowest-node.md).

## The problem

Nothing measured speed. A slow node was relieved only while it made searches late, and each coordinator chose for itself, so a shard's scans scattered over its replicas.
On nine nodes, a third at half speed left 82% of the ideal rate. When one fell to a quarter of its core at 70% load, 17% of the searches missed. A prototype of a rota made that 39%.

## Why a fall was so hard

We reasoned this from the prototype, and did not trace it.

- **Its speed was a mean of finished sweeps, over half a second.** The searches that arrive meanwhile are 2 to 4% of a run, and all of them wait for the slow node.
- **A hedge at three medians comes at the deadline** on a busy cluster. One at 1.3 medians fires in most rounds, because passes are held for up to 250 ms, and differently on each node.
  So no factor works: the hedge needs evidence about the node, and not about the round.

The node has that evidence first. Its scheduler times each turn by the clock and by CPU time already, and the ratio is the share of a core that it gets. It goes into every reply, and keyword searches
and fetches pass the queue of scans, so each coordinator hears it many times a second. A node whose figure has fallen by two fifths is hedged 40 ms after the median.
The figure falls at once and rises over seconds, since a node with little work is seldom preempted and so looks faster than it is.

## The design, and the options that lost

These lost by reasoning, and were not built.

| question | chosen | rejected |
|---|---|---|
| What is speed? | The reported cores, over the CPU time for a shard relative to the round's median, times a small power of the wait | Rows swept a second, which depends on the collection and on how much a scan can skip. The wait alone, which needs an integrating controller behind half a second of delay. |
| Who deals? | Whoever has traffic and has heard no rota for 900 ms. The highest edition wins. | A fixed node, which may have no searches to measure by. The same function of published speeds on all nodes, which forgets where shards are, so that any change moves many. |
| Whole shards? | Eighths, but only while scans queue, and each further replica is charged a fifth of a shard for its fetch | Whole shards only: 36 on eight nodes use 90% of them at best, and nine use 56%. |
| Short rounds? | Still a cover by few nodes, now within one zone, which avoids nodes by their measured wait | Following the rota. A keyword search on three nodes would then ask three and not itself, and one on 400 nodes three times as many. |
| A collection with fewer shards than holders? | Its shards leave home only for a gain of 30%, and return | The usual 4%. A rota sees one collection, so all small ones would choose the fastest node. |
| A lone node that is stuck? | Still a race with a second replica | A hedge, which would fail any search that needs over two thirds of its timeout. |

On paper the dealing uses 90 to 96% of uneven nodes with four shards each, and 72 to 86% with one, fetches included (`deal.rs` prints these).

## The result

`uneven.py`'s rig: nine nodes of one core and 36 shards, on a quiet AMD EPYC with AVX2, in turn with 626af292. Both builds had no LTO. That left the kernels' `array::map` as calls,
so **both ran at a fifth of their real rate,** and only the ratios mean something. A rate is the best step of a staircase of three to five, so it is good to about 5%. All 304 checked answers were right.

The first form ran on three rigs side by side, with 75,000 documents a node. The kept form ran once, alone, with 90,000.

| | 626af292 | first form | 626af292 | kept form |
|---|---|---|---|---|
| Even: searches a second | 118, 114, 115 | 124, 128, 117 | 119 | 126 |
| One at half speed, of the ideal | 87% | 96% | | |
| A third at half speed | 90% | 90% | 79% | 87% |
| One dead | 103% | 103% | | |
| Missed in a fall to a quarter, at 70% load | 0, 0, 2.3, 8.0% | 0.8, 0, 0, 0.2% | 8.6% | 0 |
| Served in time at 1.1, 2 and 5 times the rate | 106, 66, 60% | 87, 65, 35% | 66, 61, 46% | 103, 88, 89% |
| Late at those | 0, 36, 16% | 15, 29, 14% | 37, 31, 15% | 0, 0.1, 0.3% |
| One client: searches a second | 55, 54, 52, 48 | 48, 52, 45, 53 | 49, 46 | 44, 49 |
| Shards moved a second on even nodes | | 4 to 8 | | 3 |

The first of each pair of lone clients came right after a fall. **Even machines gain 6%, and not the 15% of the prototype.** They use three quarters of their cores at that rate, and up to 380 shards
failed over in a step without any fault. Those are probably hedges at three medians for a pass that was only held.

On 100 nodes with 100 documents each and 200 clients, in one run, a search cost each node this much CPU:

| ms | 626af292 | now | without guessed statistics |
|---|---|---|---|
| 100 shards | 0.175 | 0.138 | 0.163 |
| 100 shards, every node asked | 0.279 | 0.209, and 0.170 on the median node | |
| 1,600 shards | | 0.325, and 0.241 on the median node | 0.389 |
| A lone search's time, 100 shards | 16.3 | 6.7 | 8.4 |

So [the single round](one-round.md) still saves a sixth, and stays. Each further shard costs a search 9 µs on its node and 4 µs on its coordinator. Both profiles are flat: allocation, copying and waking lead, with under 8% each.

## What changed between the two forms

They changed together, so their gains are not known apart.

- **Reluctance.** Measured speeds of even nodes wander by a fifth, partly because each move thins two passes. After a change, the next now needs a gain of 30% more, which fades in 2 s.
- **A node has fallen only if the others have not.** A burst costs every node some of its cores, which allowed a hedge of half of a round.
- **The 16 searches that may always run are shared by a small cluster's nodes.** Each of nine had had 16, which was over a second of work, and took that queue for its base wait.
- **Late searches make way.** While shedding, if more are running than are served in 1.5 goals, those that have run for one to two goals are refused. In the simulation, a flood that begins in a stall
  then has 70 to 76% of the capacity served in time, against 22 to 42%. Unlike [a lower bound](bugs/memory-and-time/bug-overload-outlasts-a-fault.md), that keeps nobody out of an idle cluster.
- **A slight overload is remembered.** Once 6% of the answers have been late, no search waits until refusals have ceased for 8 s. [That threshold alone](bugs/memory-and-time/bug-late-instead-of-refused.md) left 6.7% late in the model, and with the hold under 5% are.

## What failed, or was left

- **Pooling a large cluster's rate** ("scheduler: refuse a slight overload, and pool a large cluster's rate", removed by "scheduler: don't pool a large cluster's rate after all") ended the model's refusals by chance on 100 coordinators.
  But 400 then served 90% of the highest rate at 1.2 times it, in place of 96%. Pooling only while few waited for room did not tell the two apart. Pooling only while under 6% were late passed both tests by a hair, on their own seeds, so we did not trust it.
- **Admission did not move to the nodes.** A refusal there comes after all other nodes have begun the search. No rule can spare a split at nine tenths of the highest rate its refusals, since that is an overload.
- **Files larger than memory** have only a unit test of the rule that makes moves dear.
- **News of the log in the tick** was not built. A replica needs only its own shards' writes, and the commit notes bring it those.
- **In the simulation** a fall to a sixteenth made 0 to 2 of 2,900 searches miss, and 22 with speeds ignored.
- **A planted bug,** a search that reuses a read of the log for 40 ms, failed 11 of the simulation's first 80 seeds.
