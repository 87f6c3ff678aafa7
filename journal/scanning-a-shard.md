# Scanning a shard

Only one function in a scan hands out cutoffs, and it records the highest, so a shard can always say truthfully what it
withheld. A scan is cut into slices that run in turns, and can be cancelled between them. This entry describes the first
version, in which each search scanned alone.

How `crates/engine/scan` runs one search on one shard. This is the plain scheme, in which each search scans by itself and
predicts nothing; [sharing the sweep](sharing-the-sweep.md) has since replaced its vector side.
Times are medians of 20 searches on one thread of a very busy machine (load average 40 to
60 on 32 cores), from the example `scan_cost`: 500,000 documents, 768 dimensions, 50 words.

## One place withholds

A false floor is a wrong answer that the coordinator cannot detect. So scoring code never sees advice. It asks
a collector whether a bound is admitted, and the one function that hands out cutoffs also records the highest.
A cutoff counts as applied as soon as it is read. That can make a floor higher than it had to be, and never false.

The scan's own cutoff is set only when a trim really drops a document. So without advice the floor is absent
exactly when nothing was withheld, even with as many candidates as the limit.

## Slices and tickets

A search is cut into slices, for vectors one block of codes each, and a fixed pool gives searches turns, round
robin. A search gets more than one thread only while some are idle. A tiny shard is planned, scanned and
answered in one turn. A slice is also what a shared pass would share: the bounds already take many queries.

Filters for all segments are worked out in the first turn. A costly `match` therefore holds one thread for as
long as it takes, though it can be cancelled.

A bug found by rereading: the caller held the search's place in the bounded queue, so a caller that gave up
freed the place while its job still waited. The job holds it now.

## Survivors are rescored slice by slice

Within a slice, the highest bound is read first. Keeping survivors until the whole scan is over would read fewer,
but the coordinator would hear no exact score until then, and duplicates would pile up without limit.

| search | time | vectors read (mean) | survivors at the final cutoff (median) |
|---|---|---|---|
| vector, k = 10 | 24 ms | 143 | 39 |
| vector, k = 10,000 | 147 ms | 77,145 | 21,000 |
| vector, k = 10, in one matter of about 1% | 0.27 ms | 31 | |
| vector, k = 10, a scattered 1% | 0.63 ms | 90 | |
| weighted sum, k = 10 | 31 ms | 71 | |
| text, k = 10 | 0.2 ms | | |
| text, k = 10,000 | 4.3 ms | | |

Filters cost about what they pass: 1.1% and 2.6% of the whole scan. Two things are plainly slow:

- **Deep searches** spend most of their time reading vectors that a later slice pushes out. A predicted cutoff
  should remove most of those reads.
- **Duplicates of a winner** are all read, since each one's bound lies just above their common score. With a
  million copies of the query, a search took 0.9 s. Memory is no problem: its heap peaked at 433 KB for k = 10 and
  630 KB for k = 10,000. The cure would be for the builder to mark rows that repeat an earlier one.

## The weighted sum

Scoring all text in full would be simple, and slow for common words. Instead, the best vector bound in a window of
4,096 documents says how much text a document there needs, and MaxScore skips by that. The amount is found by
bisection through the real formula, so there is no inverse whose rounding could be wrong.

## Do the tests notice?

The tests compare with the reference over random histories, and then run each search again with an advisor that
picks any of several hostile cutoffs each time it is asked. They passed on their first run, which proves little,
so these were planted one at a time. Each failed within the first three seeds.

- The floor is the last cutoff, not the highest.
- A bound that ties with the cutoff is dropped, when survivors are chosen; and when they are read.
- A document equal to the cutoff or to `after` falls on the wrong side.
- Paging trusts the upper bound.
- The sum forgets that a document without a vector scores 0, which can beat every vector in its window.
- The sum demands more text than a tie needs.
