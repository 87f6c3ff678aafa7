# A room and a turn

Whatever grows with a request or the data must reserve its memory in a *room*, and do its work in *turns*. No room or pacer has a default any more, and only tests can ask for one without a limit.
A sweep in CI grows each dimension eightfold on a node whose allocator counts, and compares the costs.

## The problem

Testers of 0.9.0 took nodes past their limits, or silenced them, in six ways that had nothing in common but that nobody had tried that dimension. Each earlier cure had been tested by its one example.

## Folds

| option | memory beside the new column | verdict |
|---|---|---|
| 0.9.0: replay all, make an overlay, merge | about 11 bytes a value, and more for removals | A start needed 727 MiB for 295. |
| Reserve for that | the same | A start can't be refused. |
| Lists of deltas in one pass | 1 to 3 bytes a value | Not built. A node that is three quarters full of tags would still pass its limit. |
| A fold that stays in pieces | none, even while running | Not built. Each search would pay for every piece. |
| Count in pieces, then fill in place | about 6 MiB | Chosen. The first million values are kept, so ordinary folds replay once. |

While a node runs, the old fold serves searches until the new one is done. That copy is what a checkpoint reserves, and what a patch needs room for.
With 1,600 shards on 400 nodes, a file of a million documents with 240 tags each has a fold of 1 GB, and 0.9.0 took 3 more for each that it made, several at a time.

## No default

`Room` and `Pacer` no longer implement `Default`. An empty `Held` and a new `Engine` have `Room::NONE`, which refuses. Tests call `without_limit`, and `testing/tidy` keeps that name out of a node's crates.
A cargo feature for tests would have been stricter, but it builds every crate twice, and `verify` needs the same functions without a node.
The compiler then showed four uses in a node: statistics with `statistics_of` on small shards and in a rerun after a purge, the end of a term report, and the check of a slow node.

## The sweep

It is `crates/bin/tideline/tests/sweep`. The node runs in a child of the test program, so that the allocator counts nothing else, and so that it can be killed and started again.

| question | options | choice |
|---|---|---|
| Memory | The process's size; or the allocator's count beside the charges | The count. The size depends on when pages are returned, and the charges' peak is in no metric. |
| Work | Instructions; allocations; CPU time | Allocations, and CPU time for squares that allocate nothing, such as that of the marks. Our virtual machines have no counters of instructions. |
| Sizes | One doubling; three | Three. The limit of 27 then lies far from both 8 and 64, and a busy machine changes CPU time by about 2. |
| Fixed costs | A bound for each case; only the growth | The growth, with 6 MiB to spare. |

Its first runs found these, beside the known ones:

| case | at the larger size | cure |
|---|---|---|
| The history of a document with 3,200 tags | 54 times the allocations | [Patches are applied together](bugs/memory-and-time/bug-history-of-a-much-tagged-document.md). |
| Facets on 640 tags of 3,000 documents | 11 MiB, with 0.5 reserved | The column was turned round only to learn that this didn't pay. Its mean length says so first, and it is reserved. |
| A ranking of 32,000 words | 21 MiB, with 11 reserved | Terms and open lists are reserved. |
| 16,000 hits with attributes, and a scope's history | 20 and 7 MiB, with 13 and 2.5 reserved | A map of attributes takes 768 bytes however little it holds. |
| A page of history with 16,000 tiny documents | 28 MiB, with 17 reserved | Open. The page is bounded, but its maps are not counted. |
| Facets over 256 shards | 10 KiB for each, unreserved | Reserved beyond 64 shards. |

### Batches

The sweep grew one thing at a time, and a tester then found three faults that need two: 256 searches at once, and many [shards](bugs/memory-and-time/bug-batch-after-a-write-to-many-shards.md), [copies](bugs/memory-and-time/bug-survivors-of-a-batch-are-in-no-room.md) or [documents behind a filter](bugs/memory-and-time/bug-filters-of-a-batch-are-in-no-room.md). It now crosses those, for each kind of search.

| case | before: heap, reserved (MiB) | after |
|---|---|---|
| Vectors, 96 shards that are behind | 234, 2 | 29, 32 |
| Facets, likewise | 368, 80 | 119, 160 |
| Sums, 16,000 copies | 94, 2 | 78, 72 |
| Fusions, filters on 240,000 documents | 24, 4 | 18, 4 |

A reservation is free up to 64 KiB, which hides a filter on half a million documents. Reserving from the first byte would charge every small search several times, and get it refused on a full node. So only the attempts that find 64 shards at work have less, which is 16 KiB. The sweep spares each search of a batch 48 KiB for that. [With 80 it hid a bug](bugs/memory-and-time/bug-unproven-slices-are-in-no-room.md).

All shards could wait in turn. But then one that is gone would be refused only after the others' wait, so up to 16 still wait side by side.

## What it doesn't show

- It has one node, so no frames between nodes, no coordinators and no splits. It leaves out the routes of archives, which a test lists.
- It compares the highest use with the highest charge, which need not fall at the same moment.
- A long filter is still encoded and decoded on an async thread, in linear time. That is up to half of the work of a search with 200,000 values, and the sweep allows half.
- A start takes about 17 KiB for each collection that no charge explains. A real node measures that.
