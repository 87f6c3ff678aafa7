# Speed beside 0.9.0, on a quiet machine

The changes for [bursts](bursts-of-deep-searches.md), [copies](sets-of-copies.md) and [sweeps](wide-slices.md) were each measured on a busy machine, some with builds that lacked link-time optimisation. This checks them together.
**Floods of copies hold 1.6 to 1.9 times the rate, and small searches 1.1 to 1.2 times. Bursts of deep searches gain nothing that shows.** The targets were 2 times for copies, and 1.8 for bursts.

The machine was an AMD EPYC with AVX2 only, whose cores waited under 1.3 s for their host in a run. `3e9ccc0e` and `693c4ed9` were built in the profile `inspect`, so neither followed a profile of its branches.
Four measurements ran at once on cores of their own, and shared the memory's bandwidth. Within each, the programs took turns.

## Three nodes on four cores

These are the highest rates with a p99 under 1 s, from `benchmarks/open_loops.py` with 200,000 documents. A search for the rate had five or six steps, so a figure can be a tenth too low. All 1,582 sampled answers equalled the reference.
The third column is `693c4ed9` without the rule that makes passes rarer on contended cores.

| searches a second | 0.9.0 | new | without rarer passes | new over 0.9.0 |
|---|---|---|---|---|
| `small` | 2,132; 1,671; 1,690 | 2,306; 1,851; 2,046 | 2,116; 1,673; 1,721 | 1.08, 1.11, 1.21 |
| `mix` | 1,683; 1,819; 1,335 | 1,825; 1,736; 1,734 | 1,796; 1,587; 1,462 | 1.08, 0.95, 1.30 |
| `deep` | 1,384; 1,230; 1,218 | 1,292; 1,286; 1,071 | 1,262; 1,271; 1,228 | 0.93, 1.05, 0.88 |
| `deep-vectors-no-users` | 970; 654; 810 | 912; 820; 821 | 1,052; 876; 743 | 0.94, 1.25, 1.01 |
| The shape `copies` | 808; 669; 631 | 863; 744; 832 | | 1.07, 1.11, 1.32 |
| The shape `floods` | 457; 341; 375 | 732; 638; 723 | | 1.60, 1.87, 1.93 |

Rarer passes were meant for bursts, and do nothing for them here. They stay because small searches and the mix held 2 to 19% more with them, in all six pairs. Their price is latency near the highest rate:
at its own, `small` had a median of 43 to 53 ms, where 0.9.0 had 22 to 32.

On [48 machines](pilots-on-48-machines.md) whose hosts took some of their cores, the build with rarer passes queued for 91 ms where 0.9.0 had for 39, and missed more searches. Its hosts were worse too, so that proves nothing.
But there every search waits for the node that has lost the most. So a cluster of over 32 nodes keeps the passes of 0.9.0. That came after the last run, and no real cluster has been timed with it.

## A full node with AVX2

`one_of_many` had 5 million documents, four cores and 512 searches in flight. Each figure is the median of three steps of 10 s. The new program had pilots, which have since been [turned off](pilots.md#why-they-are-off).

| | 0.9.0 | new, with pilots | ratio |
|---|---|---|---|
| CPU ms for a search of the mix | 3.03, 3.24, 3.57 | 2.54, 2.54, 2.83 | 0.84, 0.78, 0.79 |

The example of 0.9.0 streams cutoffs to keyword scans, which a real coordinator doesn't, so its figures are a little too good.
