# A capacity model

The capacity model of this entry took its costs from a calibration on the user's own machines. A first model had used
constants from ours, and was wrong by up to 112%. Even the calibrated one came within 25% in only two of eight
predictions.

[A model of three numbers](the-large-run.md#the-model) has since replaced it.

## The first model had our machines in it

It had a cost for each shard, document and write, fitted to forty machines and the default mix. Every prediction was committed before its run
(c24cfa5, 0c04bc8, 2811e1c, 22897a6).

| machines | documents | predicted | passed | failed | error |
|---|---|---|---|---|---|
| 400 | 8 million | 5,534 | 3,200 | 3,700 | +73% |
| 400 | 40 million | 2,159 | 1,020 | 1,180 | +112% |
| 100 | 2 million | 5,830 | 3,200 | 4,000 | +82% |
| 100 | 10 million | 2,275 | not run | | |
| 10 | 200,000 | 5,014 | 2,719 | 3,040 | +84% |
| 10 | 1 million | 1,956 | 1,100, and once not 1,024 | 1,280 | +78% |
| 10 others, after a refit to the rows above | 400,000 | 1,949 | 5,625 | 5,948 | -65% |
| the same ten, scaled by the row above | 1.4 million | 2,238 | 2,955 | 3,125 | -24% |

[Sets of machines differ](many-machines.md#the-second-time-on-400-machines) by more than anything that the model knew. So the
costs had to come from the user's own.

## What a calibration must do

We first measured every class on four nodes of two pinned cores, and the highest rates of 4, 12 and 48 nodes. Those runs shaped
the model, and are not predictions.

- **Saturate.** A lone vector search of 400,000 documents took 39 ms of CPU, and 5.3 among 384. `tideline bench` ran classes only 16 at a
  time, so it got `--clients`. The script picks as many as would each wait half a second.
- **Take rank fusion apart.** It cost 11.7 ms, against 2.4 for text and 9.1 for a vector at its window of 1,000. As a class of its own, with a
  curve for depth, it would have had a negative cost on 400 machines.
- **Use a table, not a formula.** Depth costs more on a larger shard, and stops growing once a matter is exhausted. Straight lines
  through 36 measurements need no constant for either.
- **Fill the machine.** A document's part of a vector search was about 11.5 ns with 8 of 32 cores busy, and 15 with 24, on another day's machine
  of that kind.
- **With small nodes.** Four nodes of six cores (1e6d0bf) gave the default mix on small shards 2.3 ms, where four of two cores took 1.1. Probably the load generator could
  not saturate them. That calibration put three earlier runs on small shards 29 to 47% too low. Twelve nodes of two cores replaced it.
- **Count a write's CPU.** We first took it from the searches that more writes displace. That gave 6 ms, 15 ms and then 0, and the
  pinned predictions used the 0. Its CPU beside one client was 8.5 ms on the virtual machines.

The 0.7 that is kept for ten times the machines was chosen by eye, from the 48 nodes and from the older runs on 10, 100 and 400 machines.

A cost for each packet was planned and left out. A busy node spends a fixed budget of them, and we expected the calibration's
highest rates to have paid for it.

## The calibrated model, as it was

`benchmarks/calibrate.py`, its results and this model are in commit 8dcfddd.

The calibration takes about five minutes. By itself it fills one machine with nodes of two cores. With `--url` it uses a small cluster of yours, and so
also pays for your network. It loads shards of two sizes, and measures:

- the CPU of a search, with the cluster saturated: text, vector and weighted sum; everywhere and in one matter; k = 10, 1,000 and 10,000;
- what a search costs only once, and what one more shard on a machine adds;
- the CPU of a small write;
- the real highest rate of the default mix, at each size.

A search costs something once, and something on every machine. That is read from the measurements along straight lines, by the machine's
documents and its [quota of hits](../docs/explanation/cutoffs.md). Rank fusion is a text search and a vector search, both as deep as its window. Then

    highest rate = (cores x usable x kept - CPU of the writes) / CPU of the mean search

- **Usable** is the share of the cores that those costs explained at the calibration's own highest rates. The rest went to bursts, tails and
  packets. Packets have no term of their own, since the program that was calibrated had a fixed budget of them. Today's has none, and on small shards its highest rate
  [was a sixth lower](relays-without-timers.md#on-forty-machines) where packets are expensive.
- **Kept** is 0.7 for every ten times as many machines as were calibrated. It is the only fitted number, and a rough one.

Memory, disk and network are counted from bytes a document, a frame and a hit. Memory includes the page cache for one copy of the exact
vectors, [without which searches cost more](figures-of-the-first-release.md#a-full-shard).

It knows only documents like the benchmark's, with 768 dimensions and 200 words. It leaves out the voters, for which four cores
each were enough at 400 machines, and any slack for a failure: plan to run at 70% of the highest rate.

## How well it predicted

Eight predictions were announced, each was committed before its run (20d701d, c2d56b4), and each was run once.
**Two were within 25%, and all were within a factor of two.** So size a first cluster with it, and then measure that cluster.

| calibrated on | machines x cores | documents | mix | predicted | served | error |
|---|---|---|---|---|---|---|
| 12 x 2 cores, pinned on one Zen 3 machine | 24 x 1 | 1.92 million | default | 1,151 | 578 | +99% |
| | 24 x 1 | 1.92 million | vectors | 471 | 345 | +37% |
| | 24 x 1 | 1.92 million | deep | 1,145 | 709 | +61% |
| | 6 x 4 | 1.8 million | default | 1,653 | 2,216 | -25.4% |
| | 40 x 1/2, with 80 shards and relays | 1.2 million | default | 987 | 972 | **+2%** |
| 4 of ten Zen 5 virtual machines | 10 x 2 | 2 million | default | 1,884 | 2,798 | -33% |
| | 10 x 2 | 2 million | vectors | 1,007 | 1,576 | -36% |
| | 10 x 2 | 400,000 | deep | 4,180 | 4,022 | **+4%** |

![Predicted against served](plots/predictions.png)

Both calibrations had shards of 12,500 and 100,000 documents. The pinned runs were of 00ad6cc, and the others of 873ba29.
Of the runs' answers 94 and 153 were checked against the
reference, and all were right. Nothing was fitted afterwards. Neither hit is strong: *kept* was chosen knowing a run on 48 nodes,
and in the last row two errors cancelled.

## Why six of eight missed

**On ten machines the costs were right, and the usable share was wrong.** CPU ms for a search of 2 million documents, taken afterwards:

| | the model | measured |
|---|---|---|
| vector, k = 10 | 8.9 | 8.3 |
| weighted sum | 14.8 | 14.7 |
| text | 1.9 | 1.9 |
| vector in one matter | 3.1 | 1.8 |
| the default mix, at its highest rate; measured with its writes | 5.1 | 5.8 |
| the mix of vectors, likewise | 10.0 | 10.8 |
| the deep mix on 400,000 documents, likewise | 2.4 | 3.6 |

Four machines had a usable share of 0.61, which the model lowered to 0.53 for ten. The ten really had 0.76 and 0.81. Our guess is that leaving
packets out was the mistake: four nodes have too few links for [the budget](relays.md) to apply, so they pay the tunnel for more packets than ten
do. If so, calibrate on more than four. We had no machines left to try that. The last row shows that **the hit at +4% was two errors that cancelled.**

**Nodes of one core were much slower than predicted, and nodes of four faster.** The model takes a core for a core. We had
[seen before](many-machines.md#the-second-time-on-400-machines) that one core is a third of two, and overlooked it. But forty nodes of
half a core were predicted within 2%, so that can't be all. The 24 may also still have been merging, 21 s after their load, and their
program placed and chose replicas unevenly (mended in 9085e7a and eefb19f). We did not find out which it was.

A highest rate is itself uncertain. Twelve nodes with 1.2 million documents passed 1,577, 1,674 and 1,970 a second on three machines of one kind, the last two in
steps of 5 s and the last with newer code. The calibration happened to be the 1,970.

## The stretch to 2 billion

The pinned calibration gives the default mix 27 ms on a shard of 5 million. [One such shard](figures-of-the-first-release.md#a-full-shard), on the
same kind of machine, took 21 ms with older code, and with its vectors out of the cache. Costs grow more slowly than straight lines through small
shards say, so the model should err towards too many cores. Nothing has shown how a node of 50 cores or more behaves.

The counts of bytes were compared on one of the ten machines, not predicted. It held 3.85 GB, where the model has 3.96 before its headroom.
At 1,978 searches a second it sent 72 Mbit/s and received 44, where the model has 83.
