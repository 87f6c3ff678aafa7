# Keywords a term at a time, and phrases a document at a time

The scorer now takes a window one term at a time, over plain arrays, and rules postings out by two-byte block bounds and by their frequencies before it reads any length.
An AND of the ranking's own words is left to the scorer, and a plain phrase is tested one candidate at a time. On real text that is about four times
tantivy's speed in the geometric mean, with one kind of search only level with it, and the stored postings did not change.

## The problem

tantivy beat us on real mail at ranked ANDs and at long phrases, and ranking an AND cost more than counting it. The profiles showed four causes.

- A block's frontier lies beside the block, so even a skipped block cost a cache miss and several divisions.
- Every posting of an essential list had its document's length read, which in a large shard is another miss.
- An AND was first found in full, and then ranked as an OR within that set.
- A phrase of four had 2,900 candidates and 27,000 positions on average, but a set with a bit for each of their tokens took 375 KB, and each word made several.

## Where it ended

`tideline-probe keywords TEXTS FOLDER --rounds 1 --seed N` ran for four seeds that we had not tuned to, in turn with the same program built on `c7f73982`. Both engines were in one
process on one core of a Zen 5, with 860,000 real texts in two segments of format 1. Every count agreed with tantivy's, and every hit and score bit with `c7f73982`'s.
**The machine was overloaded** (load average about 70 on 32 cores). During the second run another process of ours ran out of memory, which we think caused its three odd figures for phrases of four.

| search | median ms | tantivy 0.27's | times tantivy's speed | the same at `c7f73982` |
|---|---|---|---|---|
| OR of 2, counted | 0.07 | 0.68 | 9.6, 8.1, 11, 11 | 10, 8.5, 11, 9.8 |
| OR of 2, top 10 | 0.26 | 0.88 | 3.6, 3.2, 4.2, 3.0 | 1.45, 1.53, 2.1, 1.37 |
| OR of 2, top 1,000 | 0.85 | 3.06 | 3.8, 4.3, 3.8, 3.4 | 2.9, 2.8, 2.7, 2.6 |
| OR of 3, counted | 0.09 | 1.02 | 12, 9.2, 16, 12 | 13, 12, 14, 13 |
| OR of 3, top 10 | 0.33 | 1.31 | 4.2, 3.6, 3.9, 3.9 | 2.3, 2.4, 2.3, 2.1 |
| OR of 3, top 1,000 | 1.27 | 3.43 | 3.1, 3.1, 3.1, 2.3 | 2.9, 2.5, 3.0, 2.8 |
| OR of 8, counted | 0.16 | 2.88 | 15, 20, 17, 18 | 15, 14, 20, 18 |
| OR of 8, top 10 | 0.63 | 2.36 | 4.7, 4.1, 3.9, 3.4 | 2.5, 2.2, 2.5, 2.1 |
| OR of 8, top 1,000 | 2.28 | 8.56 | 2.8, 4.4, 3.9, 3.5 | 3.0, 2.9, 2.4, 2.8 |
| AND of 2, counted | 0.06 | 0.55 | 9.7, 8.7, 9.1, 9.5 | 12, 9.1, 8.8, 7.4 |
| AND of 2, top 10 | 0.20 | 0.18 | 0.92, 1.12, 0.97, 1.00 | 0.43, 0.53, 0.62, 0.43 |
| AND of 2, top 1,000 | 0.56 | 0.78 | 1.28, 1.21, 1.60, 1.96 | 0.77, 0.97, 0.90, 0.75 |
| AND of 3, counted | 0.10 | 0.61 | 6.3, 6.4, 6.3, 7.1 | 7.3, 9.4, 7.4, 6.6 |
| AND of 3, top 10 | 0.25 | 0.34 | 1.36, 1.36, 1.57, 0.99 | 0.66, 0.60, 0.71, 0.57 |
| AND of 3, top 1,000 | 0.52 | 0.81 | 1.49, 1.54, 1.80, 1.83 | 0.98, 0.97, 1.22, 0.81 |
| phrase of 2, counted | 3.09 | 5.47 | 1.73, 1.84, 1.64, 1.72 | 1.18, 1.37, 1.53, 1.70 |
| phrase of 2, top 10 | 0.51 | 6.04 | 9.4, 9.7, 14, 13 | 6.3, 6.3, 7.8, 6.9 |
| phrase of 2, top 1,000 | 2.03 | 6.73 | 2.8, 3.3, 3.1, 3.4 | 1.67, 1.61, 2.5, 2.3 |
| phrase of 4, counted | 1.02 | 1.08 | 1.23, 0.58, 1.55, 1.72 | 1.21, 1.03, 1.29, 1.07 |
| phrase of 4, top 10 | 0.62 | 1.48 | 1.49, 11, 2.4, 1.56 | 0.73, 0.86, 1.26, 0.87 |
| phrase of 4, top 1,000 | 1.08 | 1.04 | 1.30, 0.17, 1.62, 1.38 | 0.58, 0.73, 0.72, 0.65 |
| common phrase, counted | 37.76 | 76.10 | 2.0, 2.1, 1.73, 2.1 | 2.1, 2.2, 2.3, 2.7 |
| common phrase, top 10 | 0.94 | 88.75 | 96, 82, 109, 84 | 53, 39, 50, 52 |
| common phrase, top 1,000 | 7.51 | 88.70 | 11, 9.8, 13, 11 | 6.4, 11, 11, 12 |
| **geometric mean** | | | **3.9, 3.8, 4.4, 4.0** | 2.8, 2.8, 3.2, 2.8 |
| of the ranked ones alone | | | 3.4, 3.4, 3.9, 3.4 | 2.0, 2.1, 2.4, 2.1 |

tantivy ranks a phrase by the phrase's own frequency, and we by its words', which lets us skip more. Each text is there twelve times, so a top 10 has a high threshold for both.
We did not time a processor without AVX-512.

## What each change gained

| change | measured by itself |
|---|---|
| Block bounds, frequencies first, rough sums and required terms (`ecb41807`; not timed apart) | Top 10: AND of 2, 0.45 to 0.17 ms; OR of 2, 0.42 to 0.21 |
| Without a cutoff, confirm a slice first and score only its matches (the same commit) | Phrase of 4, top 1,000: from 1.85 times its count's time to 1.02 |
| Each posting is held to what its own block needs, and few frequencies are read singly (`d8833fd8`) | Top 10, over tantivy: AND of 2, 0.95 to 1.10; AND of 3, 1.29 to 1.66. Single runs. |
| Plain phrases a candidate at a time (the same commit) | Counted, over tantivy: of 4, 1.31 to 1.53; of 2, 1.58 to 1.81; of two common words, no change |
| Decoding with AVX-512 (the same commit) | 128 gaps in 35 ns, and 128 frequencies in 20, where the library took 45 and 28. In whole searches it is within the noise. |

On twelve copies of a synthetic shard of 400,000, the first row took a search with a shard's quota from 1.03 to 1.16 ms to 0.57 to 0.65, and one inside a matter from 0.23 to 0.15.
The top 10,000 did not gain. On a single such shard, which fits the caches, the gain was between nothing and 45% in different runs. A query of 300 words went from 13.9 ms to 5.0.

**Bounds of two bytes.** A term adds `weight / (1 + damping)`. Each block's least damping is computed once, under the segment's own statistics, and scaled down for a search's.
That takes two bytes for 128 postings, in memory only, and only for long lists that a search has used. The groups' frontiers are no longer read.

**Frequencies first.** A block that may hold a winner gives the shortest length that a winner can have, and so the least frequency. Where several lists are essential,
a byte for each document adds up bounds that ignore the length.

## Rooflines

Decoding a block's ordinals and frequencies takes 55 ns on this busy core, or 0.43 ns a posting. The 132,000 postings that a full shard's search used to decode would take
0.06 ms, so the search is still about ten times that. Its profile is flat: lengths 13%, and nothing else over 6%. It is bound by cache misses and by short loops, not by decoding.
An AND of two common words costs 2 to 6 ns for each posting of the rarer one. A phrase of four copies and checks 450 KB of positions in 730 blocks, which is 14% of its time,
and decoding is 17%. So it is about three times from what this format allows.

## What failed

The top 10 of an AND of two words is level with tantivy, and these did not move it beyond the noise. None was committed.

- Trimming the list of hits after each window, for a higher threshold.
- Intersecting two rare lists before reading any length.
- A quick path in the search for a block, a loop for lengths without branches, and prefetching only a block's own lines.

Two very rare words take us 43 µs and tantivy 15. That difference is the statistics, the change of threads, the slices and the ids, and is a sixth of the mean search.

We expected AVX-512 to decode three times as fast as SSE. A first kernel, with masks on every load and store, gained only a tenth. Finding a common word's postings by counting
bits in its bitset gained nothing that we could see while positions still went into bitsets, and is now used only for plain phrases.

Bitsets for dense blocks would change the format. By arithmetic they are smaller only for words that one document in five holds, and we did not build them.

## Planted errors

Nine of these ten failed a test at once. The rough sums' did not, since random texts never make that bound close. `rough_sums_keep_a_document_that_just_reaches_the_threshold` now catches it.

| where | error |
|---|---|
| Block bounds | The damping is rounded to the nearest. It is scaled by the mean length alone. A neighbouring list is bounded by its first block only. |
| Frequencies | No margin for rounding. Rough steps are not rounded up. |
| Terms | A list that just reaches the threshold is not read. A required term is not enforced. |
| Phrases | One whose words are required is dropped from the filter. Positions past a posting's own are compared. The search ends at a block with too many positions. |
