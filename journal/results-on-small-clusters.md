# Results on small clusters, between the large runs

After [the run on 400 machines](results-on-400-machines.md), each cure was measured on ten machines or with many nodes on one. Most
targets were met there, but faults and overloads still missed theirs now and then. This entry keeps those figures, each with
its commit; [Scale](../docs/explanation/scale.md) has today's.

| | target | 513e2f3, on 400 machines | later code, on small clusters |
|---|---|---|---|
| 400 shards x 3, 200 writes a second, 5 minutes | 1,500 searches a second, p99 under 1 s | p99 551 ms on **20 million documents**; 40 million held only 1,020 a second | not repeated |
| From 10 to 100 to 400 machines | 80% of the rate kept | 118% and 93% at two sizes, [with doubts](results-on-400-machines.md#growth): 54% of another set of forty | not repeated |
| Coordinator CPU, k = 10 and 10,000 | 10 and 30 ms | 6.6 and 14.5 ms | [on one machine](#the-coordinators-cpu-c3b7be3): at most 5.8 and 12.9 ms |
| Top 10,000 of 400 shards | 20,000 hits, 1/50 of the bytes, under 1% repaired | 19,500 hits | [19,600, 1/184, 0.7%](../docs/explanation/cutoffs.md) |
| The same with 20 ms, or every cutoff lost | 40,000 hits, the same answer | | 19,605, the same answer |
| A machine fails at 70% of the highest rate | no search fails, p99 at most doubles | none failed; p99 2.3 times if killed (**missed**), else at most 1.7 | [of nine](#a-machine-fails): none failed, and 14 of 15 faults stayed within 1.8 times; one took 2.2 (**missed**). Of 28: met in two runs, but a third had refusals while its host was busy (**missed**) |
| The leader fails | the same; searches go on within 2 s | no second without answers; p99 2.7 times if paused (**missed**), else at most 1.5 | no gap of 0.1 s. Of nine: 13 of 15 within 1.7 times; one took 2.1, and one caused 182 refusals (**missed**). Of 28: as above |
| Twice the highest rate | 90% still served, the rest 429 at once | 75%, and 5% of all timed out (**missed**) | [of eight nodes](#overload) 128% or more, but of 56 only 82 to 87% (**missed**). None timed out. Most refusals take 15 ms, but a tenth can wait 0.3 s |
| 1,000 nodes | form in 2 minutes, idle under 1% of a core, exact while 50 rejoin | 5 s; 0.26%, but up to 3.5% for six without replicas (**missed**); exact | [on one machine](#1000-nodes): 5 s; 0.10%, and at most 0.83%; exact |
| An empty node copies under load | half of the link, p99 at most doubles | 93 MB/s of a link that was not measured; 1.7 times | 55 to 88% of the link. Of 28: at most 1.3 times. Of nine: 1.7, 2.0 and 2.5 times (**missed** once) |
| Sphinx, k = 10 and 10,000 | twice its rate | | 5.4 and 10.6 times |
| [The capacity model](capacity.md) | one run predicted within 25% | an earlier model was 73 to 112% too high | 2 of 8 were, at 2% and 4%; the rest were 25.4 to 99% off |

A highest rate is the best step of 10 s that [`tideline bench`](../docs/guides/bench.md) passed, and [short steps flatter](bench.md).

## Ten machines (873ba29)

Ten virtual machines of 2 cores (Zen 5), with three voters on an eleventh and the load from a twelfth. They held 2 million
documents in 10 shards x 3, and took the default mix with 100 writes a second. The highest rate was 2,798 a second.
Each figure is of one run. 109 sampled answers were checked, and all were right.

![Searches and latency by the second, on ten machines](plots/10-machines.png)

- **One machine was killed** at second 21, at 70% of that rate. It took no client's requests. None of 69,670 searches failed
  or was late, and p99 over 10 s went from 232 to 330 ms. It was still rising when the run ended, 13 s later.
- **Twice that rate** for 20 s, a moment after 70%: 3,215 a second were served in time. Of 112,750 searches 893 were late, and
  47,002 were refused, after 4 ms at the median and 418 ms at p99.

## Overload

[Load](../docs/explanation/load.md) explains how it is handled. `benchmarks/load.py` and `benchmarks/overload.py` jump from 70% of a rate R to several times that rate, for 15 s. R is what release 0.1 held for a minute.
These ran on virtual machines (Zen 5), and [the journal](one-scheduler.md#results) has each run, beside those of 0.1.

| | R | served in time at twice R | at five times | ms within which nine in ten refusals came |
|---|---|---|---|---|
| 8 nodes on five cores | 2,231 | 1.10 to 1.29 R | 0.99 to 1.18 R | 99 to 155 |
| the same, a node paused every 1.5 s | | 1.06 to 1.29 R | | 162 to 193 |
| the same over HTTPS, with keys | 1,182 | 1.54 to 1.68 R | 1.47 to 1.63 R | 118 to 628 |
| 56 nodes on six cores, one run | 442 | 1.08 R | 1.06 R | 23 to 29 |
| 40 machines, one run | 3,000 | 0.90 R | 0.96 R | 13 to 26 |

R leaves room for bursts, so more than R can be served. Beside one user with 300 requests of any kind in flight, 500 others at half of R missed at most 0.13% in twelve runs.

## The coordinator's CPU (c3b7be3)

`benchmarks/coordinator.py`: 400 shards x 3 of 1,000 documents, on 400 processes on one machine (Zen 3). The coordinator is one more, with two cores of its own. Milliseconds for a search, three runs each; 36 answers were checked.

| | searches a second | text | vector |
|---|---|---|---|
| k = 10 | 120 | 5.4, 5.3, 5.0 | 5.6, 5.8, 5.8 |
| k = 10,000 | 40 | 9.8, 9.1, 8.8 | 12.2, 11.4, 12.9 |

Fewer searches share fewer packets. At 20 a second, on a very busy machine (2448a90), k = 10 took 11 to 13.5 ms, over half of it for packets.

## 1,000 nodes

`benchmarks/many_nodes.py`: 1,000 processes on one quiet machine of 32 cores (Zen 3), with 994 shards x 3 of 100 documents, and 10 searches and 50 writes a second over all nodes.
Each column is one run. [The journal](a-thousand-nodes.md) has the other runs, which all failed, and why.

| | just before f4a439d | 977c70a |
|---|---|---|
| seconds to form a cluster | 5.8 | 4.6 |
| % of a core, idle: the mean node; the busiest, voters included | 0.10; 0.80 | 0.10; 0.83 |
| under load: the mean node's % of a core, threads and sockets | 1.3, 9 and 132 | 1.3, 9 and 131 |
| p99 for 30 s, ms | 206 | 254 |
| the same while 50 are killed for 10 s, half with their disks | 279 | 221 |
| seconds until those were ready again | 0.7 | 0.6 |
| searches; late or failed; checked, and right | 600; 0; 107 | 600; 0; 102 |

A node's connections grow with the root of the cluster's size, but a voter has one from nearly every node.

## A machine fails

`benchmarks/failures.py` on one machine of 32 cores (Zen 3), where each node has a core and a gigabit link. The 28 nodes have 15,000 documents each, five voters apart, relays and
200 writes a second. The nine have 20,000 and 50, three of them vote, and the three runs were side by side. A *late* node sends everything 200 ms late, and a *starved* one has a quarter of its core.
Figures are p99 in ms at 70% of the highest rate, the worst of the fault's 10 s, the next 10 and a copy. Bold misses the target. 64 answers of each run were checked, and all were right.

| | 28, d624f75 | 28, 977c70a | 28, c3b7be3, Zen 5 | nine, 977c70a | nine | nine |
|---|---|---|---|---|---|---|
| highest rate | 2,437 | 2,404 | 3,344 | 2,026 | 2,012 | 1,965 |
| no fault, the median of three | 421 | 476 | 366 | 467 | 431 | 477 |
| node killed | 410 | 649 | 410 | 664 | **945** | 652 |
| node paused | 416 | 591 | 679 | 749 | 685 | 793 |
| node cut off | 467 | 710 | 658 | 846 | 554 | 644 |
| node late | 497 | **1,238** | 211 | 698 | 617 | 564 |
| node starved | 617 | **6,871 refused** | 228 | 710 | 567 | 620 |
| leader killed | 390 | 942 | 181 | 625 | 537 | 557 |
| leader paused | 498 | **1,254 refused** | 270 | **182 refused** | 748 | 818 |
| leader cut off | 461 | **902 refused** | 429 | 610 | 723 | 683 |
| leader late | 498 | 582 | 445 | 642 | 620 | 775 |
| leader starved | 594 | 516 | 591 | 683 | **889** | 659 |
| an empty node copies | 550 | 613 | 427 | 933 | 741 | **1,177** |
| its copy, MB/s; the link carries 117 | **47** | 82 | 63 | 102 | 88 | 86 |

**The second run failed for 90 s in a row,** and refused 2,359 searches in a window with no fault too. Its host took 571 core-seconds from it, against 31 from the runs of nine. That is the
likely cause, but it is not proven. In a shorter run afterwards, a late node gave 592 ms and a starved one 629, beside 456 with no fault, and nothing was refused. The third column is a whole run made afterwards, on another machine, whose host took 6 core-seconds but where other tests used 8 cores, and at first 20. No search failed in it, but its three calm windows differed, at 141, 366 and 372 ms.

A copy is of 330 to 400 MB, and is timed from the node's start until it is ready. No gap between answers reached 0.1 s. [The journal](losing-a-machine.md#figures) has the causes, and all other runs.

## Beside Sphinx (0203abe)

`benchmarks/sphinx.py`: Sphinx 2.2.11 with a distributed index, and Tideline, each as 4 processes on the same 8 cores of a quiet
machine. Both had a million texts in 16 shards, the same keyword queries and 24 clients in closed loops. These are the medians and ranges of
[three runs in turn](../benchmarks/results/sphinx.csv). 33 of Tideline's answers were checked.

| k | Sphinx, a second | Tideline | times | Sphinx, CPU ms | Tideline |
|---|---|---|---|---|---|
| 10 | 558 (456 to 564) | 2,991 (2,917 to 3,018) | 5.4 | 14.0 | 1.8 |
| 10,000 | 112 (112 to 113) | 1,189 (1,147 to 1,191) | 10.6 | 69.5 | 5.5 |

## Extrapolated, not measured

For 2 billion documents, three replicas and 1,500 searches a second of the default mix, [the model](capacity.md) gives each of 400
machines **36 GB of memory, 124 GB of disk and 26 Mbit/s, and 49 cores of Zen 5 or 92 of Zen 3**. That stretches shards of 100,000
documents to 5 million, and a dozen machines to 400, which is far beyond what its predictions tested. Those were off by up to a factor of two, so trust
the cores to no better than that.
