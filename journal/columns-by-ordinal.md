# A matter pays only for its own values

A column is inverted: its values in order, each with its documents. One matter's values lie all over it, so facets, families,
sorts, ranges and `like` walked every other matter's too. A review page in a matter of 880 took 28 ms in a shard of 2 million.

Facets and families have since stopped copying: see [remembered matches](remembered-matches.md).

## Options

| option | verdict |
|---|---|
| Store a column by ordinal in each segment | Not built. It needs a new format, and old segments and patched columns would still need the next one. |
| **Derive it in memory, at a column's first sparse use** | Chosen. It costs no disk, and one structure serves every format and every fold of patches. |
| Cache a small column for each matter | Not built. Each of thousands of matters would pay one whole walk first, and again after each merge or fold. |

`ByOrdinal` has two bits a row to say which documents have a value, and each value's place in as few bytes as the largest needs.
Ranges, `exists` and sorts read it directly. Facets, families, reports and `like` first copy their few documents into a small
column, and then run unchanged. So there is no second copy of their logic, at the price of a sort and of copying keys.
A walk is kept where it is quicker: above one document in 4 for a direct read, and one in 32 for a copy. Those are estimates.
The second was seen to break even, in the last row but one below. A sort first tries a short walk, which a dense set wins.

In an `and`, a filter on `cluster_by` now runs first, also from a nested `and`. Otherwise a plain filter would lose all this.

## Measured

One shard had 2 million documents of `bench --day` (100 words, no vectors, 600,000 tags), in files that 0.8.0 wrote. Figures are a node's
CPU ms, as the range of three alternating runs on a machine with two to five times more work than cores. "Before" and "after" were built without LTO.
All three programs gave the same hits, counts and facets.

| in a matter of 880 | 0.8.0 | before | after |
|---|---|---|---|
| A Boolean count | 1.7 to 2.4 | 2.0 to 2.9 | 2.3 to 3.4 |
| The same, ten times as many | | 1.3 to 1.5 | 1.4 to 1.7 |
| Sorted by date | 4.5 to 5.2 | 4.5 to 5.1 | 1.8 to 1.9 |
| With families | 8.0 to 10.0 | 9.7 to 10.9 | 2.7 to 3.1 |
| With three facets | 14.5 to 16.0 | 13.7 to 16.4 | 2.5 to 2.7 |
| All these | 23.7 to 27.4 | 26.8 to 29.4 | 3.2 to 3.6 |
| All these and excerpts | 27.3 to 32.5 | 28.0 to 33.2 | 7.2 to 8.3 |
| `like` with `*@domain` | 129 to 147 | 138 to 157 | 1.0 to 1.2 |
| **In a matter of 60,000:** all but excerpts | 25.2 to 29.2 | 27.2 to 29.4 | 13.7 to 14.6 |
| All its documents, sorted and with facets | 17.0 to 18.2 | 16.0 to 17.4 | 15.1 to 17.2 |
| **In all matters,** sorted and with facets | 26.7 to 27.7 | 37.4 to 39.1 | 41.3 to 44.8 |

The last row got worse by a tenth. Copying had 5% of its samples, and the two builds also inlined differently.
The limit of one in 32 may be too generous for scattered documents.

Beside ten times as many foreign documents, a search with families, a sort and facets took 4.8 times as long before, and 0.9 times after.

| cost | |
|---|---|
| Disk | None |
| Memory, with five columns in use | 632 MB against 615, or 3% |
| A start | None, since nothing is derived then |
| The first searches, which load those columns | 0.66 s against 0.61, in one run |

**A miss found by the profiler.** `MembershipBits` copied its set from ordinal 0, so even a column of 100 holders paid for all matters before its own.
That was 3.5% of a page at 500,000 documents.

**What still grows.** A fold of patches takes a pass over its column for every 256 patches in the segment, whichever matter they are in.
Its places by ordinal are then derived again, without a pause.

## Purges

A search in a scope at an old snapshot looked up every id purged since, and only then tested the scope. Each segment now sorts its
purges by scope, once, when such a search first needs it. Recording that as a purge is applied would need a new format, or the same work at each start.
After 100,000 purged documents of another matter, a rerun took 1.13 ms against 0.92 before the purge. The first one still looks them all up.
Without a scope such a snapshot is refused, now at the first missing version. A rerun of it still finds them all, though once instead of twice.

## The default mix, and a false alarm

It first seemed half as slow again: 2.3 to 2.8 ms a search against 1.4 to 2.0. The profile put the gap in a vector kernel that had not changed.
Rebuilt without incremental compilation, it took 1.46 to 1.56 ms against 1.47 to 1.63, on 60,000 documents of 64 dimensions.
The column "after" above is from the incremental build, so its small losses need a second look between release builds.
