# The seeded cutoff

A vector search used to read a few rows from the cells nearest to its query, and begin with the cutoff that those gave. Reading those seeds took back all that they saved, so **the cells are gone**.
A weighted sum still sends its best texts as seeds in place of its first report, and the coordinator takes the k-th best of them all. The rest of this entry describes the cells as they were.

*Real* is 200,000 mpnet embeddings from `benchmarks/embeddings/make.py` with short texts as queries, and *shape* is the corpus `embedding`. A *rank* is how many rows reach the seeded cutoff, in multiples of k, as a geometric mean.

## The problem

With the final cutoff known from the start, a full shard cost 2.46 ms in place of 3.29 ([Scouting](scouting.md)). A count on real rows had found a rank of 1.0 to 1.6 from 0.5% of the rows, with 1,024 centroids in 128 dimensions.

## Stored, or made when a file is opened?

Sections for cells had been agreed. We make them from the first two planes instead, whenever codes are read. Old files then have cells without a rewrite, nothing new can be damaged or forged, and a purge reaches them with no rule of its own.
The price is CPU at each start. That rules out a flat k-means with thousands of centroids, so there are two levels: 64 or 128 regions, and up to 64 cells of about 32 rows in each.

## Which cells?

These were counted in NumPy for the top 10 of 200,000 rows of the shape, reading 0.5% of them. The cells of all regions were ranked. The best 49 rows were chosen by their exact scores, or by their first dimensions.

| cells | dimensions | exact | by 64 | by 128 |
|---|---|---|---|---|
| 64 regions | 64 | 4.4 | 6.5 | 4.6 |
| 1,024 flat | 64 | 3.0 | 4.3 | 3.1 |
| 64 regions | 128 | 2.5 | 4.0 | 2.6 |
| 256 regions | 128 | 1.7 | 2.8 | 1.8 |
| 256 flat | 128 | 3.3 | 4.6 | 3.4 |
| 1,024 flat | 128 | 1.5 | 2.4 | 1.6 |

**Our first build used one plane,** since it has most of the scores' variance. Its rank was 8.4 for 300,000 rows. But the best rows are alike in their weak dimensions too, so cells and seeds both take two planes.
A query ranks only the cells of its best regions. With 128 regions:

| centroids | the regions hold so many times the rows read | shape | real |
|---|---|---|---|
| Means | 8 | 3.3 | 1.9 |
| Means | 24 | 2.7 | 1.7 |
| Stretched to one length | 8 | 2.6 | 1.8 |
| Stretched to one length | 24 | 2.2 | 1.7 |

So a centroid is stretched to the length of its rows, and the choice is 16 times. **The synthetic topics don't flatter the seeds:** real rows do better. Eight rounds of k-means in place of three gained nothing.

In the engine, before the stretching, the top 10 had ranks of 3.2 and 4.3 for 33,000 and 300,000 rows of the shape, and 2.0 and 2.3 for 33,000 and 200,000 real ones.
With six planes in memory the last was 3.4, since estimates are then low.

## What it gains on a lone node

Little. A scan's own speculation already averages a rank of about 3.5, and a sweep's time grows only with the sixth root of the rank. In one profile of the real top 10, seeds took 12% off the dense part and 14% off the pairs, and cost nearly as much.
These are CPU µs from `scan_cost` with AVX2, 96 searches at a time, the least of three runs on an AMD EPYC that ran eight such processes. Seeds then read `3 √n + 24 k` rows, from means.

| the shape | without seeds | with seeds | with the final cutoff |
|---|---|---|---|
| Top 10 of 33,000 | 221 | 228 | 172 |
| Top 100 of 33,000 | 424 | 470 | 309 |
| Top 10 of 700,000 | 1,780 | 1,720 | 1,450 |
| Top 100 of 700,000 | 2,870 | 2,660 | 2,120 |
| Top 1,000 of 700,000 | 6,720 | 7,580 | 5,220 |

So a search takes seeds only if it has 2,048 documents for each hit, and reads about half as many rows as it did there. Reading more than twice as many was 10% slower.
A filter that passes under 6% of a segment keeps the old scout, since most members of a cell would be of no use to it. A sum's seeds are its best texts.
That scout now ranks by two planes too, and serves matters of a few hundred documents.

## A large shard among 400

Release builds of `626af292` and of all this release's work so far took turns on four cores of a quiet AMD EPYC with AVX2 only: `one_of_many --clients 512 --seconds 3 --searches 2000`.
The shard had three million documents of the shape, loaded by the old program, and every answer was checked. These are CPU ms for the mix: the median and range of six steps, in three runs each.

| cutoffs | old | new |
|---|---|---|
| None | 2.06 (1.95 to 2.11) | 1.97 (1.90 to 2.09) |
| Streamed | 1.77 (1.73 to 1.97) | 1.74 (1.71 to 1.85) |
| The final one | 1.34 (1.30 to 1.62) | 1.38 (1.32 to 1.41) |

So streaming still costs 1.26 times the final cutoff, against 1.32, and [weighted cuts](weighted-cuts.md) gain nothing at such cutoffs on this processor. Five million documents were not measured.
We have no profile of this run. Our guess is that a node's own seeds, at a quota of three, are hundreds of times k, that the pooled cutoff is still several times k, and that the rest of the gap is the reports and the wait for the last cutoff.
The played shards' seeds have the same share of their best documents as the real shard's. What the cells add to loading and to a start was not timed; by arithmetic it is under 1 µs and about 8 bytes a vector.

## Why the cells were removed

Making them at each start took a cold start's CPU to 1.8 times that of 0.8.0, so they had to be stored or to go. `2c257342` and `3ff141d0` added them, and `3b358073` removed them.
These are CPU ms with and without them, in three runs each. The first three lines are from the quiet Zen 3 of [another entry](a-quarter-node.md#measurements), with 1.25 million documents and played nodes. The last is from `scan_cost` on a busy Zen 5.

| | with seeds | without |
|---|---|---|
| The mix, as one of 200 nodes | 1.51, 1.53, 1.39 | 1.44, 1.29, 1.22 |
| The mix, as one of 40 | 1.76, 1.63, 1.61 | 1.53, 1.47, 1.70 |
| An unfiltered top 10, as one of 200 | 2.17, 2.10, 2.13 | 2.08, 1.99, 2.03 |
| The top 10 of 200,000 real embeddings on a lone node, 96 at a time | 0.49, 0.54, 0.47 | 0.45, 0.44, 0.54 |

In a profile of that node's vector searches, finding the seeds was a tenth of the time. No real cluster was compared.

The same commit went back to fitting a basis from 98,304 vectors. From 24,576, a load of 50,000 documents had taken 1.49 times the CPU, and the top 10 of a small matter 95 µs in place of 57.

## Planted bugs

Tests caught seeds that ignore the filter, and a document that is a seed once for each of its passages.
