# Where a full node's time goes

A node of the target has four cores and 5 million documents. With release 0.9.0 a search of the mix took 2.3 to 2.7 ms of its CPU with VNNI, which is four times the limit, and it held 1,350 searches a second.
Its cores were computing, so each must be given less to do, and the slowest searches were those with a vector that came in a burst. [Afterwards](#afterwards) a search took about 0.85 of that.

## Method

`one_of_many --memory-mib 6000 --delay-ms 30` ran one real node of 400, with four shards of the shape `embedding`, and checked every answer. It has no network and no idle replicas, and all files were cached.
The processor was an Intel Xeon (Emerald Rapids) at 2.5 GHz. The node had four cores to itself, but builds on the others shared its cache and memory, and its speed wandered by a fifth.

The programs have the profile `inspect` and frame pointers. 0.9.0 is 3e9ccc0e, with two later changes to the example: `--writes`, and keyword scans that guess their statistics.

## The limit

| ms of CPU for a search of the mix | VNNI | AVX2 | how it was counted |
|---|---|---|---|
| Multiplying | 0.44 | 1.01 | 131 million products, at the 300 and 130 billion a second of a bare loop. They were counted under the final cutoff on 2.5 million documents, and doubled. |
| Rotating the query | 0.03 | 0.03 | Half of the searches read one basis of 590 KB, at the 10 GB a second that a core streams here. |
| Keywords | 0.12 | 0.12 | An estimate, and no count: 0.05 ms for 1.25 million documents, 0.02 in a matter, and 0.2 for a sum. |
| **All** | **0.59** | **1.16** | Streaming the planes overlaps with multiplying, if a pass has company. |

## The causes

The node was saturated by 768 clients. Each call stack of `perf` was given one cause, by the names of its functions, and the shares were applied to the steps before and after the profile.

| µs for a search of the mix | 0.9.0, VNNI | 0.9.0, AVX2 |
|---|---|---|
| The dense kernel, with transposing and fetching | 931 | 2,263 |
| Pairs, outliers and `f32` rows | 246 | 352 |
| Work for each search and slice | 286 | 275 |
| Keywords: scoring, lists, statistics | 311 | 301 |
| A sum's texts | 154 | 149 |
| Scouting | 53 | 51 |
| Rotating the query, for four bases | 122 | 153 |
| The visit: frames, wake-ups, jobs, played coordinators | 325 | 353 |
| **All** | **2,430** | **3,900** |
| Four steps of 10 s, in ms | 2.28 to 2.74 | 3.62 to 4.17 |

The cores were 97 to 99% busy. The kernel had 3% of that and allocation 2%, and at most one search in a hundred read from the disk.

## The waits

This is an open loop with VNNI, in three steps of 20 s, beside four writes a second. That is one node's share of 200, with three replicas.

| ms, at 1,350 a second | half | 90% | 99% | share of the slowest 1% |
|---|---|---|---|---|
| Keywords | 2 | 5 | 12 | none |
| A vector | 81 | 230 | 316 | 43% |
| A weighted sum | 81 | 235 | 320 | 20% |
| Rank fusion | 102 | 255 | 340 | 37% |
| All | 23 | 176 | 310 | |

**Why the last were last:** 814 of the slowest 816 were due in the one second of five that has 1.5 times the rate. A search in one matter waited as long as one of everything, so it is the queue and not their own work.
At 1,500 a second the node no longer caught up between bursts, and the p99 was 1,227, 1,318 and 3,517 ms.

## Afterwards

The program is 693c4ed9, with wide slices and cheaper visits. Pilots are off in the product, since they [lost on real machines](pilots-on-48-machines.md). The machine was slower now than above, and the last runs shared their cores with tests.
So **compare shares, and not times.** 0.9.0 took turns only with pilots, which in turn alternated with their absence in one process.

| µs for a search of the mix | VNNI | AVX2 | VNNI, with pilots |
|---|---|---|---|
| The dense kernel, with transposing and fetching | 832 | 2,030 | 917 |
| Pairs, outliers and `f32` rows | 217 | 319 | 252 |
| Work for each search and slice | 159 | 127 | 127 |
| Keywords: scoring, lists, statistics | 328 | 286 | 266 |
| A sum's texts | 129 | 137 | 111 |
| Scouting | 49 | 50 | 3 |
| Rotating the query | 99 | 120 | 118 |
| The visit | 278 | 281 | 262 |
| **All** | **2,090** | **3,350** | **2,060,** in a slower minute |

| CPU ms, each a step of 6 to 10 s | VNNI | AVX2 | AMX |
|---|---|---|---|
| In turn: 0.9.0; with pilots; 0.9.0 | 2.86; 1.84; 2.91 | 4.59; 3.33; 5.18 | 2.43; 1.60; 2.39 |
| An earlier pair, two steps each: 0.9.0; with pilots | | 5.01, 4.77; 4.02, 3.91 | |
| Without pilots, in turn with the next row | 2.30, 1.86, 2.11 | 3.73, 3.03, 3.31 | 2.20, 1.68, 1.43 |
| With pilots | 1.57, 1.37, 1.71 | 2.50, 2.52, 3.09 | 1.57, 1.19 |

So pilots leave 0.64 of 0.9.0's CPU with VNNI, 0.68 to 0.81 with AVX2, and 0.66 with AMX.
That is fewer runs than the three pairs that we meant to make. Our script gave 0.9.0 a folder that the new program had raised to version 8, and it waited there until little time was left.

| p99 ms at 1,500 a second, VNNI, steps of 20 s | |
|---|---|
| 0.9.0, 4 writes a second | 3,524, 4,628, 11,016 |
| With pilots, just afterwards | 783, 648, 444 |
| With pilots and 40 writes a second, beside the tests | 4,966, 3,607 |
| Without pilots, 4 writes, beside the tests | 2,375, 2,150, and then the node refused searches |

In the last row the node got under three of its four cores, at 2.0 ms a search, so it says little.
With pilots the typical search took 204 ms, and three quarters of the slowest 1% were weighted sums, in or just after a burst. Keywords took 78 ms, since they too wait for pilots.

### Without pilots, on a quieter machine

Later nothing else ran but up to four such nodes, on cores of their own. Each CPU figure is the mean of two steps of 6 s with 512 searches in flight, and the programs took turns.

| CPU ms a search | 0.9.0 | 693c4ed9 | ratio | target |
|---|---|---|---|---|
| VNNI | 2.20, 2.22, 2.01 | **2.00, 1.81, 1.70** | 0.91, 0.81, 0.84 | 2.0 ms, where 0.9.0 was taken to need 2.7, so 0.74 |
| AVX2 | 3.72, 3.13, 3.10 | 3.14, 2.79, 2.89 | 0.84, 0.89, 0.93 | 0.75 |

In the open loop the two ran side by side, with VNNI and four writes a second, in three steps of 15 s. No higher rate was measured.

| p99 ms | 0.9.0 | 693c4ed9 |
|---|---|---|
| 1,500 a second | 759, 1,230, 6,034 | 579, 545, 882 |
| 1,800 a second | 5,496, 3,150, 2,799 | **818, 755, 704** |

So this node meets the targets of 2.0 ms and 1,800 a second, partly because its processor is faster than the one for which they were set. It misses both ratios.

### What stands in the way

- **The dense kernel** is 40% with VNNI and 60% with AVX2, and takes about twice its limit. It hardly changed.
- **The late cutoff** still costs a seventh to a quarter, and its cure needs a second wait that admission and the passes tolerate.
- **Bursts** of 1.5 times the rate must fit into the second.

## A wrong first table

Our first build had 16 units and no LTO, so that it rebuilt quickly. That left the closures of SIMD code out of line. Outliers then cost 198 µs in place of 38, and the mix about 2.9 ms. Profile only what is built like a release.
