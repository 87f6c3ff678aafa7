# Sets of copies

A segment finds its large sets of exact and near copies once searches have wasted as much as that costs, and keeps them in spare memory.
A search scores the promising sets before its sweep: exact copies by one product, and near ones by a second code along their own centre.
Among 12,500 copies a vector search costs under a third of what it did, and a mix about half; among groups of uneven size we could measure no gain.

All figures are CPU ms of a search through HTTP, on three nodes that share four cores of a busy Intel Xeon (Emerald Rapids), with 200,000 documents in three shards, and 96 clients.
Such shards are too small for a basis. Times wander by a third. The mix has 30% keywords, 40% vectors, 15% sums and 15% rank fusion, k from 10 to 10,000, and 30% in one matter.

## The corpora

Half of the documents are copies, spread over all shards and matters, and every search is about an original. A group is all exact, half near at 0.1% or at 3%, or near at any scale from the last bit to 3%.
A near copy also has one other word. `floods` has eight groups of 12,500. `copies` has Zipf sizes, from 2 to about 10,000.

## Where the time went

A top 10 by vector in `floods` took 22 ms at 768 dimensions.

| | share | cause |
|---|---|---|
| Reading `f32` rows | 40% | A code is good to about 0.7% of a length. Near copies differ by far less, so all are read. |
| Close bounds, lists and ids | about 20% | Each exact copy is bounded, listed, sorted and compared by its id, although a block's copies share a read. |
| The sweep | 13% | Half of it is of copies. |

The limit is a sweep of the 100,000 other rows, a byte a dimension of each near copy in the group, and the fixed cost of a search: about 1.2, 0.4 and 0.7 ms here.

## The design

- **Exact copies** have one score, and are kept in the order of their ids. So a search takes k of them, however many there are.
- **Near copies** get the existing `whole` code, with their centre as its axis. Its bounds shrink with their distance. The centre is the median, since a mean lies further from the closest copies than those do from each other.
- **Sets are taken by a guess.** One that isn't taken stays in the sweep, so the guess needs no proof. A sample keeps a search that is about something else from taking large ones.
- **Tight sets stay out of a sweep without a basis,** and their radius rules them out at the end.
- **Ties by id** compare one id for each run of ascending ids.

| option | why not |
|---|---|
| Sets in the segment's file | A new format, and memory for a second code whether anybody searches there or not. Not built. |
| Finding sets from the codes | A basis gives a flood its own axes, which should leave noise in the other signs. Not built. |
| Only a radius for near copies | It is 28 times their scores' spread at 768 dimensions, and tells none apart. |
| Grouping only what searches have read | Filters would split each group, and every group would be slow once. Not built. |

## What it gained

One program ran with and without the sets, in turn, at 640 dimensions. The cheaper ties are in both columns, and were not timed alone.

| | `floods`, without | with | `copies`, without | with |
|---|---|---|---|---|
| The mix | 6.9, 5.0, 6.0 | 3.3, 3.0, 3.7 | 2.7, 2.4, 3.9 | 3.7, 2.6, 3.4 |
| Vector, top 10 | 9.7, 7.6, 8.2 | 2.4, 2.3, 2.8 | 2.7, 2.4, 3.9 | 2.8, 2.4, 2.4 |
| Vector, top 1,000 | | | 5.1, 4.4, 5.4 | 6.1, 5.2, 4.8 |
| Sum, top 10 | 8.8, 9.0, 8.3 | 4.5, 4.1, 5.5 | 4.7, 4.5, 4.8 | 4.8, 4.4, 3.3 |
| Searches a second, in an open loop | | | 914, 1,220, 959 | 979, 1,053, 1,331 |

In `copies`, reading fell from 19% of a top 10 to 5%, and the sets took about 8%. The kernel kept its 30%, although half of the rows were set aside. We don't know why, and so that part has no gain of its own to show.

**A wrong conclusion.** Beside a build of 0.9.0, the open loop held 2.3 to 2.7 times the rate on `copies`, and 3.1 times on `floods`. But on `plain`, which has no large groups, that build also took 2.5 times the CPU.
Its compiler had left `array::map` as calls in the sweep's kernel. A comparison with 0.9.0 therefore needs a corpus without copies beside it.

## What it costs

A near copy takes a byte a dimension. With a basis, a search that is about something else spends about 6% on the sets of `floods`. On `plain`, none were looked for.
The look reads a segment's vectors under seven times. Its first version [had no such bound](bugs/memory-and-time/bug-look-for-copies-runs-away.md).

Eighteen planted bugs are caught by `scan/tests/engine/copies.rs`, whose searches take turns on each instruction set. Three survived at first, because the test of the radius had a basis. NEON was not run.

## What stands in the way

- In `copies` the sweep is 40% of a top 10, and the fixed cost most of the rest.
- Keywords still score every copy: a top 10 takes 1.8 ms in `floods`, and 0.7 in `plain`. By reading, a tie at the k-th place also fails the proof of guessed statistics, so such a search scans twice if no node has all shards.
- A deep search speculates as if its sweep held all the hits, and so scores too many there.
