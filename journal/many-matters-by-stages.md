# Many matters, a stage at a time

A node now adds up the tallies of its small shards, rules out small segments by looking a filter's words up in many at once, and ranks a small segment from its shortest lists.
Over 2,000 matters that made facets five times as cheap, `related` eight times, Boolean searches twice and keywords by a quarter. Vectors gained nothing, and the target of twice one collection is missed for every kind.

## The profile of the first design

[That design](searching-many-matters.md) had never been profiled. These are shares of a node's samples at `80a529ca`, for lone searches of 500,000 documents in 1,000 matters on a very busy Zen 5.
They are rounded sums of functions, without call stacks. Sampling doubled the cost there, and most of what it added counts as changes of thread.

| % | keywords | Boolean | vector |
|---|---|---|---|
| Multiplying codes | | | 45 |
| Coding the query for each block | | | 5 |
| Finding terms | 13 | 19 | |
| Fetching lists: prefetches, `mincore`, copies and checksums | 19 | 9 | |
| Scoring | 6 | | |
| Remembering what the filter passed | | 9 | |
| Finding a slice's segment and block, and the shared scan | 2 | 2 | 11 |
| Views | 6 | 5 | 2 |
| Choosing the collections, the layout and the receipt | 5 | 4 | 2 |
| Changes of thread | 13 | 12 | 11 |

The rest is in functions of under 1% each. Outside the multiplication nearly all of it is cache misses, since no matter's structures stay in a cache between two searches.

## The roofline

**Keywords.** By reading the code, a matter costs about 45 cache lines: 6 of its record, 10 for a view, 8 of its segment, 9 for three look-ups, and a dozen for one list and its lengths.
At 100 ns each, with four in flight, that is 1.1 µs. Asking the kernel whether the list is cached, and 94 bytes of the answer, bring it to about 2 µs. We were at 7.5 and are at 5.3.
The target allows 0.6, so no design that visits each matter can meet it.

**Vectors.** A small segment has no basis, so a lone search reads all 788 bytes of each row. At the profile's 45% that is over 40 ms for a million, where one collection takes 17 to 22 in all. So the bytes alone miss the target.

## What each change gained

`benchmarks/several_collections.py` ran `80a529ca` and `f8d7a2ad` in turn, three times each, on four cores of a quiet AMD EPYC. It had a million documents in 2,000 matters, in memory, and 40 new searches of each kind.
Both layouts gave the same scores, counts and facets, but for rank fusion, which is not compared. These are ms of CPU. The changes serve different kinds of search, and the last column says which one a row measures.

| | one collection, after | 2,000 matters, before | after | times one collection | change |
|---|---|---|---|---|---|
| Keywords | 1.1, 1.2, 1.9 | 14.6, 16.7, 16.2 | 10.1, 11.8, 18.4 | 9.5 to 10, from 12 to 15 | Shortest lists |
| The same, 16 clients | 1.1, 1.6, 1.7 | 18.4, 15.4, 10.6 | 9.2, 12.3, 12.5 | 7.3 to 8.5, from 11 to 13 | |
| Keywords, k 1,000 | 2.8, 3.3, 3.8 | 21.6, 21.4, 24.2 | 23.4, 27.6, 21.6 | 5.7 to 8.4, no gain | |
| Boolean, counted | 1.0, 2.1, 1.4 | 21.3, 25.2, 18.8 | 9.1, 11.2, 14.0 | 5.4 to 10, from 15 to 19 | The sieve |
| With a facet | 1.5, 2.1, 1.7 | 93, 100, 99 | 15.0, 18.3, 18.1 | 8.6 to 11, from 27 to 53 | Runs, and the sieve |
| With `related` | 2.0, 2.6, 4.3 | 264, 250, 257 | 27.3, 31.5, 33.8 | 7.9 to 14, from 37 to 61 | Runs, and the sieve |
| Vector | 16, 19, 23 | 85, 98, 106 | 76, 89, 104 | 4.5 to 4.7, from 4.7 to 5.2 | One code |
| The same, 16 clients | 5.8, 5.3, 6.0 | 20.9, 20.0, 18.2 | 21.5, 18.5, 22.2 | 3.5 to 3.7, no gain | |
| Vector, k 1,000 | 28, 36, 37 | 110, 119, 117 | 111, 124, 105 | 2.9 to 3.9, no gain | |
| Weighted sum | 23, 20, 22 | 115, 116, 121 | 117, 114, 119 | 5.2 to 5.6, no gain | |
| Rank fusion | 34, 37, 44 | 123, 127, 124 | 113, 144, 137 | 3.1 to 3.8, no gain | |

- **Runs** (`search/src/worker/group_tallies.rs`). Facets need only that each document is in one tally of a round, so a node may cut its group as it likes. One tally for a whole group would have put a node's large shards on one thread.
  `related` needs each collection's values, and gets them in one message for a group.
- **The sieve** (`index/src/selection/sieve.rs`) learns during a search which word rules out the most. It leaves a filter with `related` alone, whose later pages rely on what each segment remembers.
- **Shortest lists** (`postings/src/few.rs`) go by the terms' ceilings, which are loose. So a query of common words still reads a list in nearly every matter.
- **One code** of the query for all small blocks (`75247d0e`) took a tenth out of a profile of 16 clients. Neither that run nor two programs side by side showed it beyond the noise, so `81a33bc2` removed it.

We had hoped that a search inside one small matter would gain too. Keywords in a matter of about 6,500 documents took 0.55 to 1.09 ms before and 0.48 to 0.61 after, which is within the noise. Nearly all of that is around the scan.

Tests caught five planted errors in the shortest lists, and four in the sieve.

## What stands in the way

After the changes, keywords spend 13% on finding terms, 15% on fetching lists, 6% on scoring, 7% on views and 4% on the layout and the receipt. The rest is flat. None of these three was built:

- **One index of a node's small matters** would spare the look-ups and the lists. It would keep a second copy of their postings in memory, which each write would outdate and each purge would have to reach.
  The views and the coordinator's work for each matter would stay, and by the shares they alone are about what the target allows.
- **One basis for many matters** is what vectors need. It is a statistic of its sample, so a purge in one matter would have to rewrite the others' files.
- **Keeping views between searches** would hold on to purged and closed files.

## The other figures of a firm's matters

`benchmarks/closing.py` ran once at `f8d7a2ad`, on all 32 cores of the same machine, with three nodes for each site. The busy Zen 5 ran `80a529ca`, with a large matter of 100,000 documents.

| seconds | target | quiet | busy |
|---|---|---|---|
| The first backup of 2,000 collections | 30 | 6.6 | 23.1 |
| With nothing new; with one write | 3 | 1.0; 1.4 | 1.7; 2.0 |
| A second site's first copy of those | | 8.1 | 25.1 |
| The most that it was behind, with a backup every 10 s and 200 searches a second | 60 | 13.9 | 17.1 |
| From `promote --all` to a write | 60 | 13.9 | 37.9 |
| Closing a million documents | | 10.9 | |
| Opening them, to the first answer | 60 | 34.7 | |

A node had 5,269 MiB on its disk before the closing, and 7 after. On the busy machine, `idle_collections.py` started 10,000 collections in 5.8, 2.6 and 5.8 s, with 3.6 to 4.9 s of CPU.
They then took 2.3% of a core just after their load, and 0.6 and 0.8% later. So the 5 s are met only in some starts on a busy machine, and no quiet one has run this.
