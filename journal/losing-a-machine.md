# Losing a machine under load

Replicas lie in a ring, and a lost node's work is passed along it (chained declustering), so that it does not all fall
on two neighbours. A node that comes back is probed before a search depends on it. These and three smaller cures came
from reproducing, on one machine, the doubled p99 that we had seen on 400.

**Problem.** On 400 machines at 70% of the highest rate, p99 went from 534 ms to 1,250 when one was killed, and to 1,468 when a paused
leader woke. Those machines were gone, so the faults had to be had on one.

## Many machines on one

`benchmarks/failures.py` gives each node a network namespace, a link of limited speed and a fixed share of a core, so that a doubled
load hurts. One node, and then the leader, is killed, paused, cut off, made late (all that it sends, by 200 ms) and starved (a quarter
of its share). Each fault lasts 10 s, and begins and ends just as the load bursts to 105% of the highest rate. Last, a node comes back empty.

Thirty-six nodes with a sixth of a core each held 97 searches a second beside 200 writes, and spent 9% of their time scanning. That says
nothing of real machines, so we used nine with half a core and 50 writes a second, and 28 with a core and five voters, which is enough for relays.
The rig has only been run with the first version of control groups.

## What it showed

A throwaway build logged each failover, and the last node of each slow round.

| cause | evidence | cure |
|---|---|---|
| **A lost node's work fell on two others.** If three divided the number of nodes, they were closed groups. | Of nine, the two fellows were at 100% and were hedged 1,174 times in 10 s, to each other. On a ring of 28, 954 of 1,177 failovers were of three neighbours. | A ring for any number, and chains of relief. |
| **The set cover used a third of the nodes.** It began at shard 0, and once chance had put it on a triple's last node, it stayed in that step. | With no fault, the busiest were nodes 14, 17, 23 and 26. With random prices on 100 nodes, a third of them got 94% of the shards. Only lateness pushed back. | It begins at any shard. |
| **One node had two homes,** and another none. A test allowed it: "399 or more of 400". | That node was the last in 275 of the 327 slowest rounds, with no fault. | Ties go by the order of placing. |
| **Searches were the test of whether a node was back.** Any reply ended the doubt, and a refusal was forgotten in a second. | In 10 s, 666 hedges from a late node, 342 from one that had woken with writes to apply, and 1,403 refusals by one that was copying. | Rehearsals. |
| **A slow leader spoiled its own replacement.** It went on sending entries, so the heir's log was no longer the best. | A starved leader took three tries and 0.96 s. In simulated time, 11 of 80 runs kept a read waiting for 0.5 to 3.3 s. | A voter that doubts takes no entries for 150 ms: none of 80. |

The second and third were at work in every run on many machines. They may be why a fifth of the cores were idle at the limit there.

**Chains of relief.** Only two nodes can take a lost node's shard. The one that does passes on its own, and so on for a random number of
steps, up to seven. On 100 nodes the busiest then has 9% more sweeps, in place of 50%. It needs no state and no agreement.

**The cover** is made as if the node were there, and its three shards are then given to its neighbours: 34% more for the busiest. We first
let the cover go round it, and got 65%, since that too brings all covers in step.

**The ring** begins each lap one node later. Placing is part of applying the log, so the old commands stay, to replay old logs, and
collections that exist keep their groups. The price: three times as many sets of three machines hold all of some shard.

**A rehearsal** is a real round that no search waits for. It asks the node alone for its shards' hash chains, which needs each replica
to serve and to have caught up. The node is in doubt until one takes at most 40 ms longer than the usual round. It took no new message.
At first rehearsals used a ninth of the capacity in the test of an overload. Now slow nodes are forgiven in one, as all are if a third are in doubt.

**A relay is left** when all of three or more nodes behind it were 40 ms late in a round. Its effect was not measured apart.

## What lost

We expected the hedges between a lost node's neighbours, who are all behind, to be pure waste. Several cures were tried, switched in a running
cluster: p99 in ms, the mean of six windows with a paused, late or starved node.

| | 28 nodes | 16, on a busy machine | the same, later |
|---|---|---|---|
| as it is | 447 | 842 | 449 |
| hedge only to a replica that is far quicker (3219490) | 555 | 867 | |
| that, and slower to doubt a slow node | 553 | 938 | |
| that, and a stronger pull to the home | 578 | 957 | |
| the one before, with no chains | | 936 | |
| chains for any home that is dear (0eb14fa) | | | 471 |
| that, and 2 s of rest for a node that relapses (0eb14fa) | | | 536 |
| that, and hedges at twice the median, not three times | | | 486 |

None won. Our guess is that a hedge puts the node in doubt, which starts a chain, while a price alone moves its work next door. The rows without a commit were
switches that were never committed. The busy machine moved the same code from 842 to 449, so small differences here mean nothing,
and the chains' own gain was not shown on real nodes.

## Figures

Each figure is p99 in ms, the worse of the 10 s of the fault and the 10 s after it. A node is killed twice in a run. Each run found its own highest
rate, and 63 or 64 of its answers were checked: all were right. No gap between answers reached 0.2 s in the runs that counted gaps so (all but
the first and third on 28).

[Another entry](results-on-small-clusters.md#a-machine-fails) has the latest runs, and d624f75 on 28 nodes. Before that, on 28, where no search failed (the first and third had extra logging):

| | 0203abe | 0203abe | about eefb19f |
|---|---|---|---|
| highest rate | 2,341 | 2,872 | 2,650 |
| no fault | 360 | 578 | 555 |
| node killed | 562 | 1,166 | 879 |
| node paused | 465 | 891 | 677 |
| node cut off | 441 | 1,225 | 667 |
| node late | 637 | 1,111 | 765 |
| node starved | 502 | 1,084 | 823 |
| leader killed | 399 | 489 | 597 |
| leader paused | 431 | 655 | 564 |
| leader cut off | 416 | 638 | 618 |
| leader late | 447 | 568 | 540 |
| leader starved | 644 | 569 | 592 |
| an empty node copies | 724 | 806 | 518 |
| its copy, MB/s of 117 | 72 | 64 | 68 |

The nine ran in turn, old and new, with 20,000 documents each, on a machine that other
work kept busy, so even calm windows differ twofold. A dash means that over 1% of the searches failed.

| | 0203abe | 0203abe | 0203abe | a56edc5 | dfa8338 | d624f75 |
|---|---|---|---|---|---|---|
| highest rate | 975 | 1,021 | 826 | 1,137 | 770 | 787 |
| no fault, the median of three | 483 | 588 | 413 | 624 | 372 | 752 |
| node killed | 1,150 | 1,725 | 1,237 | - | - | 809 |
| node paused | 891 | 1,603 | 800 | - | - | 697 |
| node cut off | 813 | 1,903 | 965 | - | 805 | 768 |
| node late | 799 | 821 | 741 | - | 603 | 317 |
| node starved | 938 | 1,816 | 743 | - | 818 | - |
| leader killed | 483 | 629 | 629 | - | 449 | 912 |
| leader paused | 845 | 502 | 738 | 808 | 501 | 717 |
| leader cut off | 831 | 942 | 672 | - | 716 | 670 |
| leader late | 633 | 908 | 624 | - | 860 | 640 |
| leader starved | 1,224 | 1,494 | 736 | - | - | - |
| an empty node copies | - | - | - | - | 848 | 929 |
| its copy, % of the link's 58 MB/s | 61 | 42 | 52 | 73 | 67 | 61 |
| searches refused, of 141,000 to 208,000 | 287 | 1,948 | 738 | 4,538 | 743 | 241 |
| searches with no answer in 3 s | 7 | 799 | 2 | 0 | 0 | 0 |
| searches answered late | 4,256 | 13,895 | 3,747 | 941 | 190 | 86 |

**On nine nodes the target was still missed.** The bursts are 105% of the highest rate, on eight ninths of the machines. The old code then answered late, and
[the door](the-door.md) refuses. We suspected that it stayed wary from one burst to the next, which 9468e21 mends. A starved node or leader still caused refusals after that.

A second run of d624f75 at the same rate was calm at 192 ms. Its node's five faults stayed within 1.9 times that, but its leader's took 2.3 to 3.3 times, and the copy
3.7 times, at 67% of the link. It refused 60 searches as the paused leader woke, and 429 while the leader was starved. There the leader also holds replicas. The last calm
window took 317 ms, so the machine may have grown busier, but we did not trace it.

## A starved node

Nine nodes of one core, with a throwaway build that logged each search's wait, read, rounds and failovers. A node with a quarter of its core was still given
two thirds of its sweeps, and was hedged 75 times a second. We had blamed only its rehearsal, which it passes whenever it is idle. The other cause was the price: a shard
leaves its home when that is four times as dear as another replica, and a hedge comes at three times the median. So under load the price settled just where most searches were hedged.
Hedges between healthy nodes, our third suspect, were about 1% of the requests. And when three nodes were slow, the amnesty also pardoned one that was copying. We put 311 failovers in 5 s down to that.

No test of an idle node can tell what it can take. So each coordinator now keeps a **share** for each node, as TCP keeps a window (`search/src/trust.rs`). Late answers halve it in 100 ms,
it doubles each second, and a search that draws above it treats the node as lost, chains included. It also works in an overload, where there are few hedges. Switched in a running cluster, on a busy machine:

| p99 in ms, two windows each | without | with |
|---|---|---|
| node starved | 615, 582 | 424, 275 |
| its hedges | 942, 833 | 150, 184 |
| node killed | 382, 646 | 345, 325 |
| leader starved | 433 refused, 956 | 658, 572 |

The starved leader still made reads take 90 to 180 ms in place of 30, so it is now [replaced](late-leaders.md#a-sluggish-leader).

**What is left is capacity.** In a burst with one of nine gone, the five nodes that take requests were 2 to 9% idle and the others 12 to 16%, thin sweeps aside. We tried to spread the work better, with the node
dead throughout and a switch every 5 s. Medians of p99 in ms, over seven windows on a machine whose host was busy, and twice ten on our busy one:

| | first | second | third |
|---|---|---|---|
| as it is | 618 | 777 | 627 |
| a coordinator favours itself less | 496 | 629 | 644 |
| no shares | 472, but 1,970 refused | 813 | |
| no chains | 901 | | |
| the cover goes round the lost node, or tends to | 701 | | 589 |
| shares shrink sooner | | | 645 |

In the third run the last two rows include the second's change. That won twice and then not at all, so none was kept. None is in a commit. The fourth row is the first sign on real nodes that the chains help.

### Whole runs with shares

Before the last two changes to the copy, in a build with logging and without LTO. The first three ran side by side on a quiet machine, though its host took 84 core-seconds. The fourth was on our busy one, at a rate found earlier.

| p99 in ms | old code | new | new | new, busy |
|---|---|---|---|---|
| highest rate | 1,761 | 1,744 | 1,775 | |
| no fault | 334 | 330 | 334 | 303 |
| node killed | 442 | 374 | 478 | 587 |
| node starved | 512 | 400 | 366 | 515 |
| leader paused | 364 | 398 | 430 | 435 |
| leader starved | 649 | 684 | 435 | 736 |
| the other six faults | | | | 498 to 752 |
| an empty node copies | 912 | 201 refused | 649 | 928 |

So on a quiet machine the gain is smaller than the table before suggests, and the old code refused nothing there. On the busy one it had refused 215 and 754 in two runs. A short run on 28 nodes
stayed within 1.4 times, for a starved node and two copies. Two more runs of a copy on our machine, then at its busiest, gave 2.6 times and 1,678 refusals (that with 9150d35). Other constants for the share made no difference that we could see.

**A copy that begins in a burst is now the hardest case:** the node is still away, and its three sources are the neighbours that carry its work. [Slowing the copy did not help](rejoin.md#copying-under-load).

**The last run on 28 nodes failed for 90 s,** with and without faults, while its host was busy. Shares could have caused that, if they scattered the sweeps and the cluster then stayed slow. So we cut every
node to 60% of its core for 10 s. It refused 1,328 searches, and was back to normal 2 s afterwards. That speaks against our suspicion, but does not show the cause.

## Not done

- The 182 refusals after one leader paused were not traced. Nor were two elections in one run's search for its highest rate, and two in the run that failed; the timing of leaders is the likely cause.
- Just after a start, the first burst once caused 1,719 refusals with no fault.
- **The woken leader of the 400 machines was not reproduced.** With voters apart, as there, old and new code stayed under 1.4 times. Its burst may just have met the hot nodes above.
- The stalls of 1 to 3 s on 400 machines did not appear on 33, so they are still unexplained.
- Each coordinator learns of a fault for itself. That costs a search for each, which on 400 is about 2% of those in 10 s.
- A coordinator with few searches learns a node's share slowly. That has not been run beyond 28 nodes.
- A second leader that falls silent within 2 s of its election still waits for Raft's timers.
