# Exact statistics at every snapshot

Each segment keeps a log of which write removed which document, and a snapshot is a prefix of that log. The number of
documents that hold a common term is counted once, and then adjusted along the log. BM25's statistics are therefore
exact at every snapshot, and those of the present cost about as much as a look-up.

BM25 needs the number of live documents that hold each term, at any snapshot, and dead versions must
never count. The present has to stay cheap however much history there is. Figures are single runs of
the `costs` example of `tideline-index` on a busy machine, as in [the layout](segment-layout.md).

## A log of removals, and a snapshot is a prefix of it

Beside each segment, in memory, is the list of (write, ordinal) that removed its documents, in write
order, and the live set and token sum after all of it. A view of the present shares that set. An older
view undoes the tail of the log, and hides documents that are too new. Pinning the present took under
0.1 ms; pinning the snapshot from before a rewrite of all 800,000 documents took 78 ms, which
includes the checksums of the old segments' postings and codes.

## Three ways to get `df`

1. **Subtract at write time.** Keep, for each segment and term, what removals took. Every replacement
   must then fetch and analyse the old text, inside `apply`, and a restart must do it all again or store
   it. It gives nothing for old snapshots. This was the first plan, and was not built.
2. **Count at search time**: walk the term's postings against the live set. Nothing to keep, but the
   cost grows with the shard.
3. **Count once, then follow the log.** Remember a common term's count with the length of the log at
   that moment. Next time, look up in its postings only the documents removed in between, adding or
   subtracting, whichever way the snapshot lies. Rare terms are just counted.

We use the third, whose first use of a term is the second. For the 12 terms of one query, stop words
among them, on 800,000 documents:

| | first time | again |
|---|---|---|
| fresh, no dead versions (look-ups only; the first time is cold) | 454 µs | 41 µs |
| rewritten once, 7% of rows dead | 3,100 µs | 45 µs |
| the fresh snapshot, after the rewrite | 2,900 µs | 2,300 µs |

So the present costs about what a look-up does, once a term has been seen. A merge forgets the counts
of its inputs. A segment that holds documents newer than the snapshot is always counted in full, which
is why the old snapshot gains little; nobody has needed that to be faster yet.

## When to move the dead aside

A merge of files writes two: the live versions, and the dead with the deletes. A segment with nothing
live is not scanned for the present and gives up its heap, and is merged only with its like. A segment
is also rewritten alone when too much of it is dead. Replacing 120,000 documents in scattered order,
with every due merge run at once after each checkpoint:

| rewrite when dead exceeds | merging, for each document replaced | rows scanned at the end | at worst |
|---|---|---|---|
| 1/4 | 115 µs | 1.14 x | 1.33 x |
| 1/6 | 200 µs | 1.02 x | 1.20 x |
| **1/8** | **210 µs** | **1.05 x** | **1.14 x** |

We expected 1/6 to save a quarter of the merging, and it saved 5%. At this size a checkpoint kills
9% of the corpus, so both thresholds are probably crossed at the same checkpoints. Only 1/8 leaves
room under the target of 1.2, so it stays. The price is that replacing is slower than loading: 2,592
documents a second against 5,657, at 800,000. These are rows, not the time of a search.

An old snapshot pays for this: it scanned 1.52 million rows for 800,000 documents, since history
segments mix generations.

## The digest is the log's chain

The first idea was an order-free sum of the changes' hashes, kept for each segment. But that can only
be compared with a peer. `View::digest` instead recomputes the shard's hash chain from the rows, so a
replica is checked against the log even when no peer is alive. It sorts all of history: 169 ms for
800,000 versions and 308 ms for twice that. It trusts each row's stored digest; that the content
matches is the business of the checksums, and of `View::history`, which hashes what it exports.
