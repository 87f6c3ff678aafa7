# Sixty million documents on 400 nodes

The large run loaded 60 million documents, since forty machines showed that more would not leave room above 1,500 searches a
second. We made it twice, and both runs met every target but the median of keyword searches, which was 116 and then 135 ms against 60. The capacity model is now one
power law, and its prediction of the first run's highest rate was 4% low.

[A plot](plots/sixty-million.png) shows the second run, and `benchmarks/results/large-run` has the tables of both.

| | target | first run, eb5cdf7 | second run, 3b5b829 | |
|---|---|---|---|---|
| Machines | about 800 cores | 200 of four, five voters | 100 of eight, three voters | |
| The corpus | up to 200 million; under 100 only after two attempts | 60 million | 60 million | **short** |
| 1,500 a second for 5 minutes | p99 under 1 s, under 0.1% missed | 399 ms; 3 of 449,746 | 377 ms; none of 449,905 | met |
| A keyword search in that run | median under 60 ms | 116 ms | 135 ms | **missed** |
| Nine faults | under 0.1% missed; p99 of every 10 s under 1 s | 5 of 344,000; 637 ms | 2 of 338,027; 621 ms | met |
| One user's flood | under 1% of the others' missed | none | 1 of 30,191 | met |
| Twice the rate | 1,500 a second in time | 2,214, and 11% were late | 2,689, and 4.6% were late | met |
| Every cutoff lost | the same answers | right; 1% more CPU | right; no more CPU | met |
| Answers checked | 200, from every phase | 1,138, all right | 1,153, all right | met |

## The second run

Between the runs we [removed the pauses between reads of the log, and added backup requests](the-slowest-node.md), and [changed admission](slow-searches-set-the-limit.md).

**The two runs can't be compared cleanly.** The 207 machines of the first could not be had again, so the second had half as many of twice the size, each with four nodes behind one tunnel. Their hosts were busier too:
they took 7% of the cores' time where they had taken 3%, and over 16% of a tenth of the machines. The failed start had also used up much of our machine time. So the flood, the overload and the lost cutoffs lasted 20 s
and not 30, and we did not search for the highest rate.

- **Keyword searches got slower, and the cures did not show.** The snapshot still took 23 ms, where it had fallen to between 6 and 12 on 36 and 120 nodes. The rounds took 53 and 50 ms, with 92 of those in the network, and the quickest
  hundredth of the searches took 89 ms. The leader lost 0.8 of its four cores to its host, and one of the two other voters 0.55. We suspect the hosts and the shared tunnels, but had no machine time to run the old program on the same machines.
  **So it is not shown that backup requests help at this size, nor that they do no harm.**
- **An overload is served better.** It had 116,000 failovers in 20 s, where the first run had 630,000 in 30 s.
- **Useless cutoffs are gone:** 4 for each search, in place of 190. A node sent 14,000 TCP segments a second in place of 18,000, but a search took 260 ms of CPU in place of 245.
- **The emptied machine took about 85 s for its 9 GB,** where the first run's took 23 s for 4.5. It received about 180 MB a second until the last copies, which were far slower, and we don't know why. It was still copying when the flood began.
- **Three searches were late** outside the overload, and waited 1.0 to 1.9 s in the `network` phase. One began 42 ms before a machine was paused, one 15 ms before the leader was cut off, and one during the flood. No machine's sampler stalled.
- **The model** predicted 213 ms of CPU for a search at the highest rate, and the overload took 196, so it was 8% high. Its highest rate of 2,210 is not tested by an overload's 2,689, since that allows some searches to miss.

## The first run

The rest of this entry is about the first run and its rehearsals, unless it says otherwise.

## How large a corpus

We wanted the largest corpus that holds 2,150 searches a second, so that 1,500 is 70% of the highest rate. Every search asks every
shard, so that rate depends on the size of a shard and hardly on their number. All rehearsals had machines of 4 cores and 16 GB with two nodes
each. Each row is one search for the highest rate, in steps of 10 s.

| machines | program | documents in a shard | highest rate | CPU ms a search on each node |
|---|---|---|---|---|
| 8 | 8dcfddd | 500,000 | 443 | 2.95; 2.28 with few writes |
| 8 | 8dcfddd | 250,000, with few writes | 1,407 | 1.05 |
| 40 | 8dcfddd | 125,000 | 2,215 | 0.64 |
| 40 | 8dcfddd | 250,000 | 1,302 | 0.99 |
| the same | de66476 | the same data, after a restart | 1,274 | 1.01 |
| the same | with leftovers merged | the same data | 1,533 | 0.84 |
| the same | eb5cdf7 | 175,000 | 2,056 | 0.66 |
| 200 | eb5cdf7 | 150,000 | 2,198 | 0.53 |

**200 million was far out of reach.** A machine then holds 15 GB of files and has 10 GB to cache them. Each read 35 MB a second in single
pages, and spent 28% of its time in the kernel. At 100 million all was cached, and the profile was flat: of one machine, the
prefix kernel took 17%, other turns 21%, the async threads 18%, and the kernel and the tunnel 17%. We made two attempts at that.

1. **Merging what a load leaves over (088e22e).** Files wait for eight of their size, so a load left a shard with up to seven
   in each tier, and every file costs every search its look-ups. Now they are merged once the load has ended. That gave 18% more searches, in one run
   beside two without. It costs one more merge of those files after each load, and a benchmark that starts at once runs beside it. We first
   guessed that the leftovers had no basis, which was wrong.
2. **Less work for each segment, a faster prefix kernel, and weights that move load from a slow node** (0fb33c9, 5bd0b22, e2369c4). They
   were not timed apart on these machines. By the model's curve they gained nothing that we can see: 0.84 ms at 250,000 documents before them is 0.68 at
   175,000, and we measured 0.66.

At the highest rate the nodes still used only 57 to 66% of their machines. The tunnel and the kernel took a fifth, hosts took up to a
quarter of single machines, and every search waits for the slowest.

## What the rehearsals found

- **A search was sent round by a dead relay.** With one machine of forty cut off, 0.39% of searches missed, and 11 timed out. All came
  from coordinators in that machine's columns of the grid. A healthy node in its row was late in a burst, so they took the other corner,
  which was the dead machine, and waited 1.8 s. Routes now leave out a relay that is down (a28481a). The same fault then made 2 of 29,830 late.
- **The new admission policy answers more searches late in an overload.** At twice the rate on forty machines, 8dcfddd had 0.7% late and
  eb5cdf7 10%, with a larger corpus. The large run had 11%. There, the rounds' time was mostly in the network, 377 ms against 170 in
  queues. That phase also counted 630,000 failovers, against 29,000 in the five minutes. We did not trace it further.
- **Our own mistakes.** We gave the eight machines back before the load generator's records had been copied, so their answers were never
  checked. The script took the merges for finished just before the last ones began, so those probably ran during one rehearsal's first phase.

Of the last rehearsal's answers 259 were checked, and all were right. Those of the other rehearsals were not checked.

## Why a keyword search takes 116 ms

It is three waits in a row, and almost no work: 23 ms for the snapshot, 42 for the statistics and 42 for the scan. Of the two rounds,
72 ms are in links, relays and async threads. Queues for a turn take only 2 ms, so letting text pass the sweeps has done what it can. The quickest hundredth
still took 76 ms. On forty machines the median was 105 ms, so the size of the cluster adds little.

A round trip between idle machines was 2 ms. But a round takes four hops, each of which needs the tunnel's process and an async thread to get a core on
two machines, and it ends with the slowest of about 134 nodes. We infer that from the phases; we did not trace single frames. [Some cures were tried later](the-slowest-node.md), but none of these:

- **Drop the round of statistics.** Shards could score with statistics that the coordinator remembers, and return their own with the hits. That needs a
  bound on how far scores move, and a change to the proof. It would save 42 ms.
- **Read the log beside the first round,** at a snapshot that the coordinator already knows, and ask again only the shards that were written since. That would save 23 ms,
  and the two together would meet the target.
- **Keep a core of each machine free of sweeps,** so that a frame never waits for one. That trades the highest rate for latency.

## The late searches

Eight searches outside the overload took 1.0 to 1.3 s. Each spent 0.94 to 1.24 s of that in the `network` phase, and under 50 ms in queues.

| when | searches | what is known |
|---|---|---|
| second 149, no fault | 3 | They were due within 0.13 s. The machine that lost most to its host lost a whole core in that second, and two of the three coordinators were next to it in the grid. |
| 3.5 s into a machine's pause | 3 | The two that were logged had coordinators in the paused machine's row of the grid. |
| 0.2 s into the leader's cut | 2 | A new leader stood after 0.18 s. The wait was in the round of statistics, where a replica that is behind must fetch the log. |

The phases don't name the node that answered last, so these causes are likely but not proven. No machine's clock or sampler stalled.

## Cutoffs

A hidden flag makes a node drop every cutoff that it receives, and all nodes were restarted with it. A search then took 248 ms of CPU in place of
245, and brought 1,737 hits in place of 1,706. Coordinators sent about 190 cutoffs for each search, and a vector search for the top 10 still brought 1,195 of
its 1,200 possible hits. So on shards of this size they arrive too late to matter, and not sending them may be a gain. The highest rate was measured last, with cutoffs still lost.

## The check

The reference reads a document's tokens twice for each search. For 1,100 answers on 60 million documents that would have been days of a core, by
an estimate. Now one reading serves all searches (`crates/bin/bench/src/screen.rs`): it scores every document with the formulas of `model`, and shows the reference those that
fewer than k others have beaten. A vector is first tried with a sum in f32 and a margin. A test holds all that against the plain reference. The check took 2.4 core-hours, in 14 minutes.

The answers are the first of each of the 32 classes of search and 200 more, evenly spread, from each of five phases; in the overload some of those were refused. The flooding user's
own answers were not sampled. Which writes a snapshot holds is taken from the cluster, so a lost write is for the fault tests to find.

## The model

[The calibrated model](capacity.md) had 36 measurements and straight lines between them. This one says that a search costs each node
A x (millions of documents in a shard) ^ p, and that the highest rate uses a fixed share of the cores.

| | A, ms | p | share | highest rate at 150,000 | CPU of all 400 nodes | CPU on a full shard |
|---|---|---|---|---|---|---|
| The prediction, fitted to forty machines and committed before the run | 1.9 | 0.6 | 0.64 | 2,100 | 244 ms | 5.0 ms |
| Measured | | | 0.59 | 2,198 | 213 ms | 5.2 ms |
| The prediction's error | | | | -4% | +14% | -4% |
| Fitted again to those two measurements (kept) | 1.83 | 0.65 | 0.59 | | | |

The good figure for the rate is partly two errors that cancel: searches were cheaper than predicted, and less of the cores was usable. We chose 0.6 knowing
roughly what an older full shard had cost, so the last column was no blind test. The kept curve is 11% too low for the forty machines, whose shards have larger quotas and more
writes each. A straight line through the same two measurements would be 25% too low for them at 250,000 documents, which is why it is a power.

The full shard on Zen 5 was eb5cdf7 on 16 cores of a machine with a load average of 70 to 110, and its files were in a RAM disk. A fully loaded node
there meant 512 requests in flight. Its answers were not checked. The Zen 3 figures are of b001c67. Eleven requests stand for ten searches.

### Why earlier estimates ran from 10 cores to 92

All four were for a full shard at 1,500 searches a second, with version 0.1.

| cores | what it was | CPU a search | times the rate alone | the rest |
|---|---|---|---|---|
| 10 | one shard, VNNI, files cached, k at a shard's quota | 6.3 ms | 9.5 cores | none |
| 31 | one shard, AVX2, vectors thrown out of the cache, each search with its whole k | 21 ms | 31 cores | none |
| 92 | the calibrated model for Zen 3 | 27 ms | 40 cores | 2.3 times, for the usable share and for 400 machines |
| 49 | the same model for Zen 5 | | | the same two factors |

So the measurements counted only busy cores, and the model also counted idle ones, at over twice as many. Its straight lines from shards of 100,000 documents
overshot too, since costs grow more slowly than that. Between the measurements, the processor explains 1.9 times: with cached files and quotas, that version took 11.9 ms on AVX2. The disk
and the deeper searches share the other 1.8 times, and were not measured apart. Today AVX2 is within a fifth of VNNI, though our only VNNI figure is from a busy machine.

## A thousand nodes

On a quiet machine of 32 cores, 4c5b4c7 passed. The cluster formed in 4.0 s, no node idled at more than 0.87% of a core, and no search missed and no write failed while 50 nodes were killed and rejoined.

Before that it had failed twice with fbeee42, on 26 cores that were shared with test suites. The first time 44 of 283 searches missed during the fault, 46 writes failed with `no_quorum`, and the voters idled at 1.0 to 1.2%.
The second time nine searches in ten missed even without a fault. About a thousand threads then waited for a core, and the voters replaced a late leader about every three seconds. All checked answers were right in
both. So those failures were starvation and no regression. Whether so many elections make a starved cluster worse is still open.

## What it took

The rehearsals took 144 core-hours of virtual machines. The large run took 348, of which 110 went by while the machines started.

The second run took 255, its failed start 108, and the trials before it 52. Of those, 20 were lost because the 120 machines stood idle for nine minutes before we gave them back.
