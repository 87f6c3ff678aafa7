# A full shard, measured again

With the new codes, segments and passes, a full shard serves 1.12 times as many searches a second per core with AVX2, where the target was 1.8.
Its heap has halved, and streamed cutoffs save a sixth of an unfiltered vector search. So the sizing stays at 19 cores a node, now of a slower processor, and does not come down to 4.

## The method

Release builds of `c7f73982` (old) and `67e3c9eb` (new) took turns on a virtual machine with 128 GiB and 32 cores of an AMD EPYC Zen 3. That has AVX2, but neither VNNI nor AMX.
Runs are listed in their order, and ratios are of medians. All files fitted in the page cache.

The machine ran only these benchmarks, but three to five at a time, each on its own cores. So they shared caches and memory bandwidth, and runs of one program often differ by a quarter.
The full shard ran beside the small shards and [the cheap searches](cheap-searches.md#three-runs-in-turn).

## A full shard by itself

`benchmarks/full_shard.py --baseline OLD`: five million documents, four cores, steps of 10 s, quotas but no cutoffs. The new program was started and measured first, so that it could hash its files while the old one started.

| | old | new | result | target |
|---|---|---|---|---|
| Searches a second per core, p99 under 1 s | 154.3, 149.8, 137.5 | 199.8, 155.9, 168.0 | **1.12 times** | 1.8 |
| CPU of a search at that rate, ms | 6.28, 6.59, 6.79 | 4.53, 5.64, 5.17 | 0.78 | |
| Loading: seconds; CPU µs a document | 233; 244 | 217; 187 | 0.93; 0.77 | |
| Heap after loading, bytes a document | 1,115 | 573 | 0.51 | |
| Disk, MiB | 24,774 | 24,648 | 0.99 | |

The loads ran once, side by side on ten cores each. Pair by pair, the rate gained 1.29, 1.04 and 1.22 times. 56 answers of the new program at its last rate equal the reference's. The script doesn't check the old one's.

The rate gained less than the CPU did. In its last passing step the new node kept 3.5 of its 4 cores busy, and a request waited 140 ms in the queue on average. No profile was taken.

## With cutoffs

`one_of_many FOLDER --cutoffs none,streamed,lost,final --kind vector --in-one-matter 0 --k 10,1000,10000 --clients 512 --seconds 3 --searches 1000`, on that shard and four cores.
It holds every answer against the shard's own without quota or cutoff.

| unfiltered vector search | quota only | streamed | lost | final cutoff handed over |
|---|---|---|---|---|
| Top 10: CPU ms | 12.10, 11.42, 10.32 | 10.65, 8.84, 9.46 | 11.34, 10.50, 10.51 | 7.69, 7.18, 8.52 |
| Top 10: searches a second | 321, 328, 359 | 329, 442, 414 | 327, 358, 358 | 506, 544, 443 |
| Top 10: `f32` rows read | 6.37, 6.30, 6.31 | 0.21, 0.32, 0.35 | 6.21, 6.17, 6.14 | 0.29, 0.28, 0.31 |
| Top 1,000, one run: CPU ms; rows; hits sent | 12.95; 20.1; 12 | 9.46; 5.9; 2.4 | | |

For the top 10, streaming costs **1.23 times** the final cutoff's CPU, where the target was 1.1. It reads 1.1 times the rows, which meets the target of 1.5. No search needed a repair.

**The example did not finish.** That process printed nothing after the figures above, and was ended after ten minutes. Two more ran beside it on the default mix, with `--cutoffs streamed,none` and `--cutoffs lost,final`,
and printed no figure in the same ten minutes. So the mix with cutoffs, the top 10,000 and weighted sums by themselves are **not measured** on a full shard.

The likely cause is in the example, though we have only read the code and taken no stack. A node silently drops an attempt whose coordinator has said nothing for 2.4 s.
The example never renews that lease with a probe, as a real coordinator does, and it waits for each reply without a deadline. With 512 in flight, the steps that did finish had a p99 of up to 2.0 s.

## Small shards

Runs on a busy machine had suggested that lone vector searches, and searches inside one matter, had become dearer. `benchmarks/small_shards.py --seconds 1.5` gives these milliseconds of CPU for a top 10, on two cores.
At each size, 42 to 46 answers of each program were checked beforehand.

| old / new | 20,000 documents | 100,000 | 400,000 |
|---|---|---|---|
| Vector, alone | 1.49, 1.25, 1.53 / 1.30, 1.55, 1.48 | 3.43, 3.16, 3.00 / 2.86, 2.79, 3.02 | 7.12, 7.58, 8.57 / 6.57, 7.12, 7.46 |
| Its latency | 1.77, 1.49, 1.83 / 1.53, 1.81, 1.76 | 2.96, 2.72, 2.49 / 2.54, 2.43, 2.65 | 4.50, 4.85, 5.49 / 4.23, 4.59, 4.78 |
| Vector, among 64 | 0.58, 0.59, 0.52 / 0.55, 0.56, 0.52 | 1.12, 1.22, 1.22 / 1.06, 0.96, 1.01 | 2.17, 1.84, 1.66 / 1.82, 1.62, 1.50 |
| Vector in one matter, alone | 0.74, 0.63, 0.59 / 0.65, 0.58, 0.62 | 0.94, 0.72, 0.81 / 0.87, 0.86, 0.79 | 1.11, 1.08, 1.03 / 1.07, 0.97, 1.12 |
| Vector in one matter, among 64 | 0.32, 0.30, 0.31 / 0.34, 0.31, 0.33 | 0.45, 0.43, 0.49 / 0.44, 0.47, 0.46 | 0.62, 0.61, 0.59 / 0.67, 0.63, 0.66 |
| Sum, alone | 1.64, 3.14, 2.65 / 2.51, 2.70, 2.44 | 3.91, 3.69, 3.51 / 2.30, 2.36, 2.68 | 9.01, 8.79, 10.59 / 8.86, 8.66, 8.62 |
| Sum, among 64 | 0.98, 1.02, 0.87 / 0.84, 0.75, 0.73 | 1.42, 1.45, 1.43 / 0.97, 0.94, 0.98 | 3.16, 2.95, 2.97 / 2.25, 2.10, 2.10 |
| Sum in one matter, alone | 0.71, 0.63, 0.65 / 0.69, 0.73, 0.69 | 0.88, 0.85, 0.82 / 0.89, 0.75, 0.79 | 1.51, 1.49, 1.53 / 1.25, 1.20, 1.29 |
| Sum in one matter, among 64 | 0.34, 0.33, 0.33 / 0.37, 0.39, 0.34 | 0.50, 0.48, 0.49 / 0.47, 0.48, 0.52 | 0.88, 0.85, 0.89 / 0.80, 0.74, 0.92 |

Lone unfiltered vector searches are no dearer. Among 64, a vector search in one matter is 2 to 8% dearer. A sum in one matter is **12% dearer** on the smallest shard, and no dearer on the others.
Among 64, an unfiltered sum costs 1.36, 0.96 and 1.30 times a vector search, against 1.69, 1.17 and 1.61 before. The target was 1.3.

## Beside a greedy user

`benchmarks/load.py --programs OLD NEW --cases deep --check`: three nodes of two cores, and 500 users at half of the old program's highest rate of 2,653. The time ran out before the new program's third run.
In each run 64 answers were checked, and all were right.

| | old | new |
|---|---|---|
| The others' p99, ms | 495, 434, 878 | 538, 570 |
| The others' searches that missed | 0.07%, 0.00%, 0.64% | 0.00%, 0.00% |
| The greedy user's searches a second | 120, 124, 125 | 137, 149 |
| The same, with nobody else | 277, 255, 258 | 244, 267 |

So the others' p99 shows no gain. Their p99 without the greedy user was not measured.

## What it means for the sizing

The model gave a full shard 5.2 ms a search, on a Zen 5. It now takes the 5.17 ms measured here, on a Zen 3, so its cores stay as they were. We did not scale that to a Zen 5 or take off the cutoffs' sixth,
since neither was measured for the mix. Four cores would need 375 searches a second each before any reserve, which is 2.2 times what was measured.

## The mix with cutoffs

`one_of_many` had never renewed its leases. Once it did, it ran to its end. These are three runs of 8 s in turn at `6db333d7`, on four cores of an idle AMD EPYC without AVX-512, after a load of five million documents.
It is a closed loop of 512 searches, as frames, with no writes and no TLS, so the rates don't compare with those above. Every answer was checked down to its floor, against the shard's own without cutoffs.

| cutoffs | searches a second and core | CPU ms | p99 ms | f32 rows | repaired |
|---|---|---|---|---|---|
| None | 284, 311, 324 | 3.40, 3.18, 3.08 | 1,002, 1,002, 905 | 4.8 | 0.2% |
| Streamed | 338, 368, 362 | 2.93, 2.67, 2.72 | 870, 756, 762 | 1.2 | 0.15% |
| Lost | 277, 304, 295 | 3.45, 3.12, 3.26 | 1,009, 982, 1,038 | 4.8 | 0.2% |
| The final one, at the start | 430, 449, 434 | 2.28, 2.17, 2.24 | 619, 609, 611 | 0.9 | 0.05% |

Without cutoffs a search costs 3.2 ms here, and 5.2 in `full_shard.py`. That run had HTTP, writes, an open loop and busy neighbours. We have not found how much each of those explains.
