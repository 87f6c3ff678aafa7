# One core and 1.25 million documents

A node of 4 GiB kept five times the segments that it needed, and could lend its late planes to replicas that it never scanned. Files now grow until rewriting one would fill the pool for erasures, and planes follow the scans.
**With AVX2 the mix went from 1.37 to 1.12 ms a search, where the target is 0.55.** The multiplications alone take 0.30 on that processor, and what is left above the limits is spread thin.

## The case and its limits

One core scans 1.25 million documents in four shards, 1,500 times a second. Half of the mix has a vector, and half of those have no filter. So a search has 312,000 pairs of a row and a query on average.
The rows below are arithmetic. They take 150 dimensions for a pair, from [earlier counts](what-a-full-shard-has-left.md), and 20 GB a second from memory.

| ms for a search of the mix | Zen 3, AVX2 | Zen 4, VNNI | Zen 5, VNNI |
|---|---|---|---|
| Multiplying, at 154, 224 and 450 billion products a second | 0.30 | 0.21 | 0.10 |
| Streaming three planes, 255 MB, once for 75 queries | 0.04 | 0.04 | 0.04 |
| Reading four bases of 590 KB | 0.06 | 0.06 | 0.06 |
| 2.3 reads of `f32` rows at 20 µs, as one node of 200 | 0.05 | 0.05 | 0.05 |
| The vector side's limit | **0.45** | **0.36** | **0.25** |

Keywords and frames come on top. So 0.55 is out of reach with AVX2, and lies about at the limit of a Zen 4. As one node of 40, a search read 9.2 rows, which would add another 0.14.

## Where the time went

This is `one_of_many` on a busy Zen 5, as one of 200 nodes with 384 searches in flight, with all files cached and before the merges below. It took 1.40 to 1.61 ms. The core's other thread and the caches were shared with builds.

| | % |
|---|---|
| The dense kernel | 16 |
| Transposing, which is mostly waiting for memory | 5 |
| Pairs that go on | 6 |
| Rotating and coding the query, four times | 5 |
| Keyword scans, and the work for each search and slice. But for one loop of keyword scoring, no function has 2% | 46 |
| The async thread and the played coordinators | 22 |

On 30 machines with one core of a Zen 4, a shard of a million had 85 files, and the profile was as flat. About 65 of those hold only vectors, and cost a search nothing. But the others are segments, and nearly all of the 46% is paid for each.

## Larger files

A merge took at most a tenth of the memory limit in bytes of input. Three fifths of those bytes are `f32` vectors, which it passes on unread.

| option | |
|---|---|
| Stream the postings and the planes | Not built. The new file's first planes must still be in memory beside the old ones, so it would gain about a factor of two more. |
| Count no vector bytes in any merge | Not built. Two such merges beside a load could take the room of its writes. |
| **After a load, go by the memory that a rewrite reserves** | Up to 15% of the limit, which is the pool for erasures, and what a full node has left for merges. If that is refused, the old size is tried. |

That reservation also added up the postings' buffers and the planes, though a merge of files has ended the first before it begins the second. It now takes the larger. A test compares it with what is allocated.

## Planes follow the scans

With six planes a node reads three to four `f32` rows for each hit that it may keep, and the 30 machines read five for each that they returned. A node has room for the late planes of about a third of its replicas.
But one hedged search made a replica want them, and it kept them until memory ran short. Now one gives way to another that has sixteen times its demand and finds no room.
**This was found by reading. Its rule is tested, but its gain has not been measured.**

## Measurements

These are CPU ms from `one_of_many --clients 384 --delay-ms 30 --memory-mib 1500`, on one core of a quiet **AMD Zen 3 with AVX2**, as one of 200 nodes with streamed cutoffs. The shards had the shape `embedding`, and were loaded under a limit of 4 GiB.
One program had a switch for each change, and the two sides of a line took turns on one core, beside eight other such processes. Every answer was checked, and all files were cached.
Each figure is one run: the median of its last three steps of 2.5 s. The keyword changes of this release were not in that program.

| | without | with |
|---|---|---|
| Larger files: the mix | 1.50, 1.36, 1.37 | 1.23, 1.09, 1.04 |
| The top 10 by keywords | 0.69, 0.52, 0.54 | 0.29, 0.30, 0.28 |
| The top 10 by vector in one matter | 0.95, 0.85, 0.86 | 0.60, 0.60, 0.58 |
| Rotating together, with larger files: the mix | 1.20, 1.03, 1.10 | 1.91, 1.08, 1.11 |
| The top 10 by vector in one matter | 0.70, 0.57, 0.57 | 0.77, 0.63, 0.66 |
| The top 10 by vector everywhere | 2.20, 2.06, 2.01 | 2.14, 2.02, 2.07 |

The mix with larger files is in that table twice, and 1.12 is about the middle of all its steps. An unfiltered top 10 takes 2.0 ms, which is 1.7 times what its multiplications do. With the final cutoff from the start it takes 1.6, and with a quota alone 2.4.

## What failed

- **Rotating together.** In C on a busy Zen 5, a rotation took 29 µs from memory and 17 from the cache. So a crowded node held new searches for 10 ms, and rotated their queries one basis after another.
  It lost, as above. We think that a quiet processor keeps the bases in its last cache anyway, and a busy one was not tried. The commits are `scan: rotate the queries of a crowded node together` and the one after it.
- **A better kernel for rotations.** Four columns at a time take 8 µs from the cache, but 25 from memory, with or without huge pages. That is about 1% of the mix, and was not built.
- **Rotating only for the planes in memory.** The tail's length would have to come from the query's, and the matrix is 3% from orthogonal. By arithmetic that widens a bound by 6% or more.
- [Seeds](seeded-cutoff.md#why-the-cells-were-removed) gained nothing here either.

## What stands in the way

The dense loop runs near its multipliers' rate, and only a higher cutoff makes it shorter. The final cutoff in place of the streamed one is worth a quarter of the mix, in part because the players share the core, and seeds got none of that.
Each other change that we could think of is worth 1 to 4% by the profile. Deep searches are as flat: in the top 10,000 of 200,000, the flat products have 20%, the exact scores about 15%, and nothing else 6%.
No full shard of five million was measured, with AVX2 or with VNNI.
