# Around the scan

A small search's cost has no large part, so we made six changes that each touch much of it, and rewrote the test of plain phrases.
A keyword search of one matter now costs the engine a quarter less, and the whole program serves 1.15 times what 0.8.0 does with all searches in one matter.
The target was 1.5, also for the mix and for larger shards, and it is missed on all three.

## The problem

The gains of 0.8.0 did not reach shards of 30,000 documents. This is the profile of three nodes with 100,000 documents in four shards, on two cores of a very busy Emerald Rapids, at `37417346`.
The small writes, which took about a fifth at that low rate, are left out. The shares are rounded sums from call stacks.

| % of the nodes' CPU | the mix | keywords in one matter |
|---|---|---|
| Sweeps, with their bounds and the query's codes | 29 | |
| Exact vectors, mostly for the windows of rank fusion | 11 | |
| Scanning text, with the filter | 8 | 20 |
| Statistics | 5 | 12 |
| The coordinator, the worker, and the frames between them | 14 | 20 |
| HTTP/2 and the router | 13 | 22 |
| The receipt and the answer's JSON; of which the signature | 4; 1.5 | 7; 4 |
| Other nodes, the log and the scheduler | 16 | 19 |

Allocation is spread through all of these, at about 7%. No function outside the kernels has 4%.

**The roofline** of a keyword search in a small matter is about 60 µs on a quiet core, by arithmetic: 16 for the signature, 15 for HTTP/2 and its socket, 5 for JSON, and 20 to 25 for sixty look-ups and a few blocks.
Scaled by the signature's share, we were at about seven times that. A vector search adds its matter's codes at the speed of memory, and a rank fusion 1,300 rows of 3 KB, which already come at that speed.

## What each change gained

The example `node_cost` runs the mix on a node's four shards of 25,000, beside small writes. These are µs of CPU for a search, in three runs in turn on one core of that busy machine. All answers agreed.

| each with those above | keywords, top 10, in one matter | the mix |
|---|---|---|
| Before | 161, 151, 155 | 857, 824, 848 |
| Freed blocks are handed out again first (`runtime/src/recycling.rs`) | 150, 154, 145 | 865, 817, 839 |
| Searches pay for merges, and a matter is found without the general filter | 124, 127, 124 | 782, 732, 820 |
| The table of terms gives a term's own place, and a few vectors are scored without a sweep | 123, 117, 117 | 776, 781, 789 |
| *The same documents in one shard* | *67, 67, 68* | *705, 717, 724* |

- **The allocator gains little here,** where the whole working set fits the cache. In the program, allocation was three times as large a share, and [an earlier trial](cheap-searches.md#the-fixed-cost-again) gained 6 to 12%. We did not time it there by itself.
- **Merges** took a shard from 5.1 segments to 4.0. Merging more eagerly in any case would have made every small write dearer, so the rule counts searches.
- **No sweep** took a rank fusion in one matter from 1,320 µs to 1,195, and did nothing measurable for a top 10.
- **A node's frames to itself** are no longer encoded and decoded. That was 6 to 7% of the profile, and was not timed by itself either.
- **A further shard still costs a keyword search 17 µs,** since it brings four segments of its own. Each has its look-ups, its count of removed holders and its lists.

Three whole nodes with shards of 30,000 took 1.63 to 1.77 ms for the mix, against 1.85 to 2.14 at `37417346`. In one matter they took 1.00 to 1.07, against 1.27 to 1.37. That was on four busy cores, without LTO, and includes [the rota](rota.md).

## Beside 0.8.0

Release builds took turns on a quiet AMD EPYC of 32 cores with AVX2: `benchmarks/three_nodes.py --seconds 3.5`. These are searches a second of a closed loop of 1,000 clients, which is not the highest rate with a p99 under a second.
The new program was `304c7882`, which also has the rota and [the new bases](weighted-cuts.md). 41 to 50 answers of each collection equal the reference's.

| shards of | searches | 0.8.0 | new | ratio of medians |
|---|---|---|---|---|
| 30,000 | the mix | 12,487, 13,692, 12,233 | 13,263, 13,640, 12,740 | 1.06, within the old range |
| | all in one matter | 20,128, 20,582, 19,982 | 23,099, 23,058, 21,355 | 1.15 |
| 300,000 | the mix | 5,830, 6,322, 5,279 | 4,837, 4,897, 4,732 | **0.83** |
| | all in one matter | 9,919, 10,784, 9,560 | 8,366, 8,472, 7,670 | **0.84** |

**The large shards had become slower, and we took the weak basis out again** ("index: fit a basis from 24,576 vectors, and use a weak one in a large shard" added it, and "index: use no weak basis, even in a large shard" removed it). Three things point to it.

- A build from just before the new bases was quicker than `37417346` on three shards of 265,000 short vectors: 2.5 ms against 2.9 for the mix, and 1.7 against 2.1 in one matter, on the busy machine.
- In `node_cost` with AVX2, on 300,000 documents, the weak basis took an unfiltered top 10 from 4,450 µs to 3,250. But it took one in a matter from 410 to 550, all searches in a matter from 555 to between 580 and 710, and the mix only from 1,830 to 1,680.
- [The same limit of 0.8 lost on a Zen 3 before](principal-prefixes.md).

That is less than the loss on the quiet machine, where a file that was still being rotated may have added to it. **The program without the weak basis has not been measured there.**

### Without the weak basis

The same script ran again on `842fabfd`, after merges had ended, on a quiet AMD EPYC with AVX2. Each collection was loaded once. These are the ranges of three runs, in searches a second.

| shards of | searches | 0.8.0 | new | ratio of medians |
|---|---|---|---|---|
| 30,000 plain | the mix | 12,498 to 12,763 | 13,547 to 13,640 | 1.08 |
| | all in one matter | 20,214 to 20,715 | 22,867 to 23,129 | 1.13 |
| 300,000 plain | the mix | 5,439 to 6,262 | 5,404 to 6,415 | 1.11, within the noise |
| | all in one matter | 10,660 to 11,528 | 9,770 to 10,462 | **0.92** |
| 300,000 embeddings | the mix | 6,742 to 7,454 | 7,647 to 7,927 | 1.08 |
| | all in one matter | 10,749 to 10,795 | 10,560 to 10,696 | 0.99 |

By `footprint.py`, loading takes as much CPU as before at 300,000 embeddings, and **1.49 times** as much at 50,000. A cold start takes **1.8** and 1.4 times the CPU.
Neither was profiled. We suspect the small shard's basis, and the cells that each start builds.

## Phrases and ANDs

A plain phrase was tested one candidate at a time, with about four wrong guesses of a branch for each. It now takes 256 candidates and a word at a time. Where most of a block's postings are wanted, the word's positions go into a bitset.
Until a search has a cutoff, candidates are confirmed before they are scored. A count no longer unites the ranking's lists if its filter requires one of them, and an AND with a rare word stays on its request's thread.

In process, on 430,000 real texts and the busy machine, counting a phrase of two went from 3.8 to 4.4 ms to 2.1 to 2.8, and its top 10 from 0.7 to 0.8 to 0.45 to 0.5. A phrase of four gained about a tenth, which is within the noise there.
It has one candidate in most blocks, so its cost is that of entering a block.

`benchmarks/boolean.py --copies 4` then ran on the quiet machine, with 287,000 texts. These are medians of three rounds, in ms. Each round has other searches, and they differ by up to a half.

| | through HTTP: 0.8.0 | new | the new scan alone | tantivy, in process |
|---|---|---|---|---|
| A search that matches nothing | 0.62 | 0.60 | 0.13 | 0.001 |
| AND of three, counted | 0.83 | 0.74 | 0.20 | 0.20 |
| OR of three, counted | 0.80 | 0.73 | 0.22 | 0.39 |
| Phrase of two, counted | 2.01 | 2.39 | 1.46 | 2.20 |
| Phrase of four, counted | 0.88 | 0.86 | 0.45 | 0.44 |
| AND of three, top 10 | 0.88 | 0.81 | 0.31 | 0.14 |
| Phrase of two, top 10 | 1.23 | 1.16 | 0.62 | 1.88 |
| Phrase of four, top 10 | 0.91 | 0.85 | 0.42 | 0.33 |

**So we are still behind tantivy through HTTP in all but one row.** A lone request from Python takes 0.6 ms before it has read anything, which is more than most of tantivy's whole searches.
The counted phrase of two shows no gain there: it was quicker in one round and slower in two. That processor lacks the decoder for AVX-512, and the new program runs first in each round. We have not separated those causes.

## Planted errors

Thirteen of fourteen fail a test. Two did so only after a test had been added: a batch that is cut short loses its rest, and a look-up stops at the first place whose hash looks alike.
The fourteenth drops ties with a threshold in a slice that is scored without a sweep. Such a slice is seldom long enough to get a threshold.

## Not built

- **Rank fusion with shallow windows.** It is over a quarter of the mix. But a winner from one list needs its exact rank in the other, and by arithmetic the bounds of a few hundred rows overlap each such score.
- **A profile-guided build.** Three fifths of the time is spread over code that runs once for a search, so we would try this next. It needs a profile that is renewed with each release.
- **Phrases on the request's thread.** The two changes of thread take 60 to 70 µs of a lone search, but positions may have to come from the disk.
- **Plans and look-ups once for a pass of a full shard.** A keyword scan of 1.2 million documents has a flat profile, whose largest part is 12% for the lengths.
