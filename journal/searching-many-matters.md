# One search of many matters

A search of several collections takes the steps of any search, with ids that are qualified by their collection.
Shards on the same nodes are asked as one, and share one job and one heap.
It is exact, but over 2,000 matters it takes 3 to 19 times the CPU of one collection where the target was 2, and far more for facets.

## The measurement

`benchmarks/several_collections.py` at `855ff041`: 1,000,000 documents of 768 dimensions, in 2,000 uneven matters of one shard each, and again in one collection
of four shards. One node had four cores of a quiet AMD EPYC with AVX2, and its files in memory. One client sent 25 new searches of each kind in each of three runs.
Both layouts gave the same scores, counts and facets. Rank fusion was not compared, since the layouts break ties in different ways.

| Search | One collection, ms of CPU | 2,000 matters, ms | Times as much |
|---|---|---|---|
| Keywords, k 10 | 1.3 to 1.6 | 16 to 21 | 10 to 16 |
| Keywords, k 1,000 | 2.9 to 6.4 | 20 to 25 | 3.9 to 7.0 |
| Vector, k 10 | 20 to 23 | 98 to 110 | 4.6 to 5.1 |
| Vector, k 1,000 | 39 to 42 | 127 to 133 | 3.0 to 3.3 |
| Weighted sum | 22 to 26 | 118 to 130 | 4.6 to 5.5 |
| Rank fusion | 32 to 41 | 109 to 141 | 3.3 to 4.0 |
| Boolean, with a count | 1.2 to 1.9 | 18 to 25 | 12 to 19 |
| The same with a facet | 1.7 to 1.9 | 103 to 124 | 55 to 75 |

A search of one collection showed no change, but the runs can hide a fifth. Keywords took 1.2 to 2.1 ms before and 1.0 to 1.7 after. Vectors took 19 to 22 and 18 to 21.

## What stands in the way

[A later entry](many-matters-by-stages.md) has a profile and a second design. Here none was taken, so the causes come from these figures and from reading the code.

- **Keywords** cost about 9 µs a matter, whatever k is. Each matter has its own dictionary, and each term is looked up in every one.
  Twice one collection would allow 1.5 µs, so trimming won't do. A node would need one directory of terms for all its small matters.
- **Vectors** cost about 40 µs more a matter. A small segment has no basis of its own, so its scan reads more of each vector. Small matters would have to share one.
- **Facets** add about 45 µs a matter. They and `related` still ask shard by shard. Summing a group's tallies on its node is the cheapest cure here.
