# Deep searches score together

[The flat path](flat-deep-searches.md) continues this. Deep searches in one sweep read each `f32` row once for all of them, if that costs less than their own reads would. A slice that has no speculative cutoff gets one from a sample of itself.
With the [planar codes](planar-codes.md), the top 10,000 of 200,000 real vectors now costs about as much as in FAISS, and the top 1,000 a quarter less. Both are short of their targets.

Times are from one core of an AMD EPYC (Zen 5) at a load average of 30 to 85, with the example `scan_cost` on 200,000 mpnet embeddings. They have no HTTP in them, and FAISS's have no Python in their loop.

## The problem

The top 10,000 was to cost no more than FAISS's flat index does, and the top 1,000 half as much. With the new kernel and nothing else they took 8.8 and 1.8 ms, where FAISS took 4.9 and 2.2. Of the 8.8, multiplying densely was 0.5,
the pairs and their listing 1.9, and reading and scoring `f32` rows 3.1. Most of the rest was lists.

## A slice that falls short

Counting what each slice listed showed a fault that the [old trials](deep-searches.md#a-shorter-list) had averaged away. A small first slice often set a level that the second fell just short of. Speculation was then suspended, and the next
slice was swept with next to no cutoff. It listed 5,678 documents for 82 hits in one search, and 16,112 for 819 in another.

Such a slice, and the first, now has an eighth of its documents swept alone beforehand. The estimate at one and a half times their share of the hits, and two deviations more, is its speculative cutoff. It proves nothing, like the others.
A top 1,000 lists about 2,200 documents since.

## Reading once

With 96 searches for the top 10,000, each row is read six times, at 250 ns a time. Scoring it once it is in the cache takes about 35. The old entry had left this out, as a millisecond that only a node full of deep searches would save.
But that is the case in which FAISS wins, since it reads each row once for a batch.

| option | |
|---|---|
| Multiply all rows in `f32`, as FAISS does | 1.7 ms at FAISS's rate, and a score is defined in `f64`, which would double that. Not built. |
| Let searches that end together take turns at the same rows | It would depend on the scheduler, and on a cache that all cores share. Not built. |
| **Score a slice's survivors at the end of its sweep** (`340bdf87`) | The survivors are sorted by row. Each row is copied, checked and scored for four queries side by side. |

The seam is small: a scored survivor has its score as both its bounds, and one whose bounds are equal is never read. A row that is not cached, or is damaged, is left to the usual read.
The price is that about 1.7 documents are scored for each hit, in place of 1.25. So each sweep compares the two costs. Our first prices were too hopeful, and chose this way for the top 1,000, where it took 22% of the time in place of 17%.

With the sample, that took the top 10,000 from 8.8 ms to 6.3. The two were not timed apart. Fetching the next row within the loop that scores, and not in a burst before it, took copying from 10% of the time to 6%.
A score that was planted one bit too high failed the engine's tests.

## Where it stands

CPU ms a search, the least and the most of three runs in turn. The old program is `bd534f36`, which has the sweep of 0.6.0. Its example used the system's allocator, and the new one (`9170413c`) the program's.

| | | old | new | new, six planes | FAISS 1.16.1 | AVX2 forced: old | new |
|---|---|---|---|---|---|---|---|
| 96 at a time | top 10 | 0.33 to 0.40 | 0.27 to 0.37 | 0.30 to 0.34 | 1.7 to 1.8 | 0.78 to 1.03 | 0.56 to 0.60 |
| | top 1,000 | 1.7 to 2.1 | 1.3 to 1.7 | 2.1 to 2.2 | 2.0 to 2.1 | 2.7 to 4.0 | 2.1 to 2.4 |
| | top 10,000 | 7.1 to 8.0 | 4.3 to 5.1 | **9.3 to 10.2** | 3.8 to 4.4 | 10.7 to 13.5 | 7.1 to 8.1 |
| | top 10 of 1%, by date | 0.29 to 0.33 | 0.26 to 0.32 | | | 0.27 to 0.38 | 0.26 to 0.32 |
| alone | top 10 | 2.4 to 2.6 | 1.8 to 2.8 | 2.0 to 2.4 | 25 to 31 | 3.0 to 3.1 | 2.5 to 2.6 |
| | top 1,000 | 5.5 to 7.2 | 5.6 to 7.4 | | | 7.4 to 7.9 | 6.5 to 7.9 |
| | top 10,000 | 13.8 to 14.8 | 14.4 to 15.7 | | | 15 to 20 | 18 to 21 |
| | top 10 of 1%, by date | 0.26 to 0.31 | 0.27 to 0.36 | | | 0.25 to 0.39 | 0.31 to 0.39 |

A node that has no room for the late planes reads about 2.6 times as many rows, and is slower than before at these depths. Such a node has large shards, of which a deep search wants a far smaller share.

## Why the targets are missed

FAISS multiplies at 180 billion operations a second here, and the top 1,000 of 200,000 leaves little to prune. A search multiplies 456 dimensions of every row, takes 7,500 pairs through ten planes, lists 2,200 and reads about 1,300. No part is large:

| share of a node's CPU, through HTTP | top 1,000 | top 10,000 |
|---|---|---|
| The sweep | 31% | 20% |
| `f32` rows, and copying | 20% | 28% |
| Lists | 8% | 8% |
| The rest on the scan threads: ids, encoding, JSON, allocation | 19% | 22% |
| The async threads | 23% | 24% |

Through HTTP, in one run under the profiler and without link-time optimisation, those searches cost 2.9 and 9.1 ms, where release 0.6.0 took 2.5 and 10.1. So about two fifths of a deep search lie outside the engine.
A node encodes its own hits as MessagePack and decodes them again, which is some 7% of the top 10,000.
