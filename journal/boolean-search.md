# Boolean search

A `match` expression is evaluated in two phases: first which documents have the words, and then, only for documents that
matter, where the words are. Positions are compared as bitsets with one bit for each token, and not by merging lists. All of it
is written as `async` functions that pause every 0.2 ms, so that any expression runs in short turns on as many cores as are idle.

## The problem

Term lists are made of phrases, proximity and wildcards, and none had been timed. At `005fbfd` a filter was evaluated while the
scan's plan was made: in one piece, on one thread, and in full even if only ten hits were wanted. It read words in the order in
which they were written, put every position of every candidate into one list, and sorted that.

`benchmarks/real_text.py` makes 71,659 documents with 16 million words from mail, speeches, manuals and dictionaries. `benchmarks/boolean.py` loads
each twelve times in a shuffled order, and draws the words of its searches from the documents, so common words are common in them.
The copies make the vocabulary smaller, and rare words less rare, than in 860,000 distinct documents.

## Where it ended

Milliseconds a search at `aa0e35e`, on one core of an otherwise idle Zen 3, in three runs. Every count agreed with tantivy's, and every hit and score bit with `005fbfd`'s.
Our times are a Python client's, through HTTP, from a node that has just started. tantivy's are from inside its process, on a second pass over the same searches.

| | now | `005fbfd` | tantivy 0.27 |
|---|---|---|---|
| a search that finds nothing | 0.53, 0.69, 0.65 | 0.52, 0.63, 0.62 | 0.002 |
| count, AND of 3 | 0.96, 1.32, 1.31 | 1.62, 2.50, 2.58 | 0.53, 0.79, 0.79 |
| count, OR of 3 | 0.69, 1.02, 1.01 | 1.85, 2.68, 2.73 | 1.09, 1.56, 1.45 |
| count, phrase of 2 | 7.7, 12.9, 11.9 | 19.2, 27.3, 26.9 | 10.8, 16.4, 15.3 |
| count, phrase of 4 | 1.91, 3.17, 2.48 | 5.01, 8.51, 5.44 | 1.33, 2.04, 1.32 |
| count, phrase of two common words | 43, 61, 45 | 122, 119, 162 | 90, 79, 94 |
| count, a wildcard of three letters | 1.74, 1.78, 1.32 | 1.98, 1.67, 1.53 | 1.40, 1.22, 1.27 |
| count, `W/5` | 15.8, 11.9, 12.0 | 46.5, 35.6, 35.9 | |
| count, `W/5` of two wildcards | 118, 118, 110 | 367, 363, 378 | |
| top 10, AND of 3 | 1.21, 1.34, 1.51 | 2.22, 2.38, 2.54 | 0.41, 0.43, 0.42 |
| top 10, phrase of 2 | 1.39, 1.85, 1.96 | 10.0, 9.8, 12.8 | 5.6, 5.6, 5.8 |
| top 10, phrase of 4 | 1.69, 1.80, 1.98 | 4.22, 4.43, 5.00 | 0.94, 0.95, 1.49 |
| top 10, phrase of two common words | 3.2, 3.5, 5.4 | 120, 121, 149 | 106, 100, 130 |
| first 10 by id, the same | 0.69, 0.83, 0.73 | 138, 128, 155 | |

The aim was to count at least as fast as tantivy, and if possible 1.5 times as fast. As the table stands, only the phrase of two meets the first, at 1.3 to 1.4 times.

| times tantivy's speed | through HTTP | less the search that finds nothing | both in process and warm, on a busy Zen 5 |
|---|---|---|---|
| AND of 3 | 0.55 to 0.60 | 1.2 | about 8 (the two were not timed side by side) |
| phrase of 2 | 1.3 to 1.4 | 1.3 to 1.5 | 1.8 to 1.9 |
| phrase of 4 | 0.53 to 0.70 | 0.72 to 0.96 | 1.3 |

The first column is not a fair comparison: a search that finds nothing takes a Python client as long as tantivy's whole AND of 3, so no evaluator could meet the aim there.
`benchmarks/boolean.py` therefore now also gives the node's own time for the scan, on a second pass as tantivy's is. These are five rounds in turn on one core of a Zen 5
whose other cores were busy (load average 100), and every count agreed:

| | our scan, ms | tantivy, ms | times tantivy's speed | the same through HTTP, first pass |
|---|---|---|---|---|
| a search that finds nothing | 0.08 to 0.09 | 0.001 to 0.002 | | |
| AND of 3 | 0.20 to 0.26 | 0.49 to 1.29 | 1.9, 5.0, 4.6, 4.0, 5.7 | 0.62 to 1.67 |
| phrase of 2 | 5.0 to 9.1 | 7.7 to 15.8 | 1.7, 1.5, 1.5, 1.6, 1.5 | 1.2 to 1.5 |
| phrase of 4 | 1.4 to 2.1 | 1.3 to 2.0 | **0.96, 0.94, 0.96, 0.90**, 1.03 | 0.55 to 0.69 |

**So the AND and the phrase of two meet the aim, and the phrase of four is 4% short of tantivy.** That difference equals the 0.08 ms that our scan spends on planning and a change of threads.
The two attempts at the phrase of four, and the profile that is left, are under [Positions as bitsets](#positions-as-bitsets) and [Bitsets for common terms](#bitsets-for-common-terms).

On a shard of five million synthetic documents with 16 idle cores (`benchmarks/lone_searches.py`, the same machine):

| | now | `005fbfd` |
|---|---|---|
| count `ta* W/5 be*`, which 29% match | 346, 404, 387 | 6,486, 6,939, 7,269 |
| count `mo* W/5 ca*`, which 40% match | 382, 394, 358 | 7,489, 8,029, 7,184 |
| count a phrase of common words | 33, 38, 36 | 628, 797, 660 |
| top 10 of such a phrase | 20, 20, 20 | 491, 557, 582 |

These were taken before the scan moved to the node's fair scheduler.

## Positions as bitsets

A batch of candidates is laid end to end, each on a multiple of 64 with an unused place after it. A word's positions set bits.
A phrase is then shifts and ANDs, `W/n` smears one side by n places, and a lone `*` is the mask of places that have a token.
The terms of a wildcard all set bits in one set, so nothing is sorted or merged, and 7,000 terms cost no more for each position than one.
A phrase reads its rarest word first, and from the third word on only the documents where the others were in place.

We did not build the usual design, with a cursor for each term and a merge for each document. tantivy is that design, and it is in
the table. With a wildcard it also needs a heap of thousands of cursors, which is hard to pause.

`NOT W/n` can't be done this way, since an occurrence is not near itself and so must be known by both its ends. Nested proximity has
quadratically many occurrences. But of those that end in one place only the first and the last start can matter, so
`matching/spans.rs` keeps lists of those. It is about eight times slower than a phrase of the same words. It takes 24 bytes for each
occurrence in a batch, and a batch is never less than one document, however long.

The first version (`024f7f8`) was only 1.1 times as fast as tantivy on phrases of two, and 0.6 times on phrases of four. What helped (`1584f56`):

- Gaps are unpacked as running totals, and each posting's places are written sixteen at a time, so no loop is as long as a frequency.
  **Alone this gained only a tenth.** We had blamed mispredicted branches, but over a third of the time was in the instruction that sets a bit.
- The usual branchless filter, `out[count] = x; count += test(x)`, took a third of the loop over blocks, stalled on one load. The profile looked as if no
  load could pass a store whose address was unknown, as on a host that disables speculative store bypass. We could not confirm that from inside the virtual machine.
  Masks in registers, and reading eight places before setting any, avoid it.
- A sparse set is looked up in a list, where the list used to be tested against the set. The scorer now does the same for any sparse filter,
  which halved the time for the top 10 of a phrase of four.
- At first every task covered 32,768 rows, and each opened every term's list anew. That made counting a wildcard **slower than before**,
  4.7 ms against 2.9. Candidates are now found 262,144 rows at a time, and only the reading of positions is cut finer.

The profile of a phrase of four is now flat: no function has a tenth but the loop over blocks, with a quarter. About 7% is copying and checking
pages of the mapped file, which tantivy doesn't do. Lists for pairs of common words would go further. They would cost every load time and
space, and were not built.

## Bitsets for common terms

A term that one document in 16 holds gets a bitset of its holders when a search first needs it. It lasts as long as the segment, and takes at most
two bytes a posting. In process, on one core of a busy Zen 5, in milliseconds, best of three:

| terms with a bitset | AND of 3 | OR of 3 | phrase of 4 | memory after those 300 searches |
|---|---|---|---|---|
| none | 0.85 | 0.99 | 2.31 | 232 MB |
| in one document of 16 | 0.12 (0.44 at first) | 0.12 | 1.57 | 248 MB |
| in one of 64 | 0.11 (0.51 at first) | 0.11 | 1.58 | 264 MB |

That is 18 bytes a document: 7% of a shard that has only text, and 2% of one with vectors. Only the constant in `postings/src/holders.rs` differed between the rows.

## Only contenders are confirmed

With no count, a search by text scores the candidates first, and confirms the best in batches. Each batch raises the cutoff. A batch is as large as it must be
to hold k matches at the rate seen so far, so a phrase that hardly ever matches soon goes back to confirming everything at once. A listing does the same in the
order of ids. The floor stays true, since a candidate is passed over only if the cutoff refuses its exact score.

Searches with a vector, sorts and facets still confirm every candidate. A shortlist of vectors takes its threshold from lower bounds, and that of an unconfirmed
document bounds nothing.

We had thought that counting was all decoding. Half of an AND of three was the one hit that a count also returns: the listing compared the id of every match.
It now skips the rest of a run of ascending ids as soon as one is too late.

## Turns

Nobody can estimate a wildcard, and slices of a fixed size don't bound a turn: an expression may have 16,384 words, each of which may stand for the whole dictionary. So the
evaluator reports its effort and is paused by it (`postings/src/steps.rs`). An explicit state machine would have had to remember a place in four nested loops and a recursion,
and `async` makes the compiler write that. Effort is counted and not timed, so the simulation replays. Steps on a segment of 400,000 documents, in milliseconds:

| expression | in all | median step | longest step |
|---|---|---|---|
| `"of the"` | 33 | 0.24 | 2.1 |
| `ta* W/5 be*` | 53 | 0.19 | 0.7 |
| `*e* W/3 *a*` | 9,553 | 0.21 | 1.5 |
| six words under five `W/9` | 720 | 0.21 | 2.0 |
| `(the W/9 a*) NOT W/50 (of W/3 t*)` | 4,919 | 0.13 | 5.8 |

The last had steps of 25 ms until its batches were made smaller, which cost it a quarter more time. A turn is six steps. Filters on attributes are paused between clauses, and within `like`.

## `text` attributes

Each has an index of its own, in the same format, after the text's in the segment's postings section. A segment without one is byte for byte what it was.
Prefixed terms in one dictionary would have been less code, but a lone `*` and the batches need each attribute's own lengths.
