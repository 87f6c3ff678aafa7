# Skipping text without moving a bit

Keyword scoring skips documents with block-max MaxScore, over windows of documents. Each block stores the pairs of
frequency and length that can give its best score, so its bound is exact under any corpus statistics. Scores are summed
as integers, so skipping can't change a bit of them.

A top-10 search for twelve words touches millions of postings, and nearly all belong to documents
that cannot win. Every fast engine skips them. We must skip them too, under two conditions that
most engines don't have: the statistics come from outside and differ for every snapshot, and the
score's bits may not depend on what was skipped, because the cutoff arrives at a time that nobody
controls.

## What others do

All exact methods keep an upper bound on what each term can add, and compare sums of bounds with the
score to beat.

- **WAND** (Broder et al., 2003) keeps the terms' cursors sorted by document, and jumps to the first
  document at which the bounds could add up to enough. It scores few documents, but sorts again
  after each step.
- **MaxScore** (Turtle and Flood, 1995) divides the terms. Some together cannot reach the threshold,
  so a winner must hold one of the others. It reads those others in full and only probes the rest.
  It scores more documents, each far more cheaply.
- **Block-max** versions of both (Ding and Suel, 2011, for WAND) keep a bound for each block of
  postings, so that one freak document doesn't loosen the bound for the whole list.
- **Lucene** runs MaxScore over windows of documents. It divides the terms anew for each window and
  adds scores into an array, which replaces a heap of cursors with straight loops.
- **Block-max pruning over quantised scores** (BMP, 2024) is faster still, but bakes the scores into
  the index. Ours change with each write to any shard.

PISA's guide and turbopuffer's report both favour MaxScore for long queries, and PISA for large k.
Those are our searches, so we built windowed block-max MaxScore, and did not build WAND. We know the
papers from abstracts and from the engines that cite them.

## Choices

**Bounds that outlive the statistics.** A block stores no score. It stores the (frequency, length)
pairs that no other posting of the block beats on both counts, as Lucene does. The formula is monotone
in both, rounding included, so the best score under *any* statistics is at one of these pairs. The
bound is computed by the scoring function itself, and a test demands that it equal the block's best
score. Each group of 16 blocks has such a frontier too: a stop word has up to 32 blocks in a window, and
is then bounded by two or three groups.

**Integers.** Which terms are probed last depends on the threshold, so the order of addition depends
on timing. Scores are sums of integers, and so are bounds and thresholds. Nothing needs slack. The
one rounding is at the end, from the sum to an f32, and `least_units` inverts it exactly.

**Ties are not the scorer's business.** It returns everything at or above the threshold, and the
collector compares ids. Ordinals follow `cluster_by` before ids, so "a later document loses a tie"
would be false here. The price is that a flood of identical documents is scored, not skipped.

**One call.** `Scorer::reaching(allowed, window, least)` returns exactly the window's documents that
reach `least`. It remembers no threshold, so a cutoff may fall, and windows may come in any order.
With 0 it is exhaustive. The weighted sum passes the text score that the window's best vector
would still need.

**Phrases and proximity list no spans.** `(a W/1000000 a) W/5 b` on a document of a million `a`s has
half a trillion inner spans. We run the expression like an automaton instead: from the places where
one part ended to the places where the next can end. Memory is linear, so no expression or wildcard is
ever refused. A limit on expansions would have made refusals depend on how segments happen to be
merged. The price: each `W/n` evaluates its sides in both orders, so on very repetitive text time can
double with each level of nesting. The search's deadline bounds that.

**Most of the index stays mapped**, and is checked as it is read: see [checksums](checksums.md).

## Against tantivy

These first figures flattered us: see [keyword speed](keyword-speed.md) for those through the real engine.

One segment of 1 million documents of the synthetic corpus (200 words on average), one thread, in
process. Queries are the first distinct words of 40 documents, with or without the 100 commonest
words. Each figure is the mean over queries of the best of three runs, in ms, with tantivy 0.27 in
brackets. The harness was a throwaway with a plain top-k buffer on `Scorer`, so the engine's
collector and ids are not in it. **The machine was busy** (load 51 on 32 cores): trust ratios only.

| terms | stop words | k = 10 | k = 10,000 | k = 10, no skipping | one 1% range | a scattered 1% |
|---|---|---|---|---|---|---|
| 2 | no | 0.11 (0.17) | 0.96 (2.99) | 0.48 | 0.009 | 0.14 |
| 5 | no | 0.52 (1.03) | 2.16 (7.53) | 1.24 | 0.019 | 0.34 |
| 12 | no | 1.39 (3.53) | 3.48 (15.5) | 2.24 | 0.040 | 0.71 |
| 2 | yes | 0.15 (0.35) | 2.13 (7.01) | 1.70 | 0.017 | 0.39 |
| 5 | yes | 0.53 (1.42) | 4.69 (14.1) | 3.79 | 0.026 | 0.32 |
| 12 | yes | 1.12 (4.54) | 6.03 (28.3) | 9.19 | 0.084 | 1.36 |

That is 1.5 to 4.1 times faster at k = 10, and 3.0 to 4.7 times at k = 10,000. An earlier run against
tantivy 0.25, at a load of 5, gave 2.5 to 4.8 and 2.1 to 5.7. Its two-term searches at k = 10,000
(2.1 and 2.2) missed the target of 2.5, so that case is not safely met.

Two things stand out. Skipping gains only 1.6 to 4.4 times without stop words, and 7 to 11 with them:
much of the speed is the straight loops, which use no explicit SIMD beyond unpacking. And a scattered
filter saves little or even costs, because the threshold stays low while nearly every block still
holds a document that passes. A range costs 3 to 11% of the whole.

On the same segment, a phrase of two ordinary words takes 0.5 ms and `W/5` 0.6 ms. With two stop
words they take 53 and 85 ms. The index is 604 bytes a document, positions included.

## The dictionary: an fst, then a table

The first version (commit c25ff81) kept terms in an `fst`. But a small write builds an index of its own,
and every merge builds the dictionary again. Commit 125398b replaced it by sorted records with an
offset for every 16th. Both ran side by side, twice, on the busy machine:

| | fst | table |
|---|---|---|
| index a batch of 1, µs a document | 108 to 148 | 36 to 42 |
| a batch of 100 | 56 to 66 | 43 to 45 |
| batches of 1,000 to 100,000 | 43 to 52 | 44 to 66 |
| merge 10 segments of 1 document, µs a document | 73 to 106 | 21 to 31 |
| of 100 | 59 | 28 to 38 |
| of 10,000 | 21 to 22 | 14 to 15 |
| a leading wildcard over 100,000 documents, ms | 33 to 50 | 14 |
| one look-up, µs | 0.5 to 0.8 | 1.3 to 1.4 |
| bytes a document, at 100,000 documents | 20 | 59 |

Loading has 250 µs a document for everything, and a document is merged several times, so the table
won. It loses on look-ups and size, and for large batches noise hid any gain. A first table with an
offset for every term was worse on both counts (2.2 µs, 96 bytes).

**A wrong guess.** A profile of loading showed a fifth of the time in `memcmp`, so we keyed the
builder's hash map by terms packed into a `u128`. It measured 31 to 60 µs a document against 35 to 63:
nothing that we could tell from noise. It was dropped without being committed. (Both columns above were
taken with it in place.)

## Not tried yet

Bitmaps for the blocks of stop words, so that a probe needs no unpacking. Probing from the filter's
side when it is sparse. Checking a phrase's rarest word first.
