# Keyword searches against tantivy, through the real engine

A keyword search trims its candidates by score alone, sorts them as integers, and sizes its windows by the postings in
them. The profile had shown that breaking ties by id cost more than scoring. The changes took the top 10 for two terms
from 0.8 to about 1.4 times tantivy's speed.

The targets: no slower than tantivy at k = 10, and 2.5 times as fast at k = 10,000. A
[throwaway harness](block-max-skipping.md) around the scorer had said that we nearly met both. Then
`benchmarks/run.py text` measured what a search really runs: the statistics, the scan engine and its
thread, the segments that a load leaves, and hits that are ids in their exact order.

The figures here are tantivy's time over ours on a million documents and one core, from single runs on a
machine whose load average was 50 to 126. They differ by a tenth from run to run.
[The first release's table](figures-of-the-first-release.md) has the quiet ones.

| terms | 2 | 5 | 12 | 2, stop words | 5, stop words | 12, stop words |
|---|---|---|---|---|---|---|
| k = 10, at first | 0.78 | 1.28 | 1.70 | 1.65 | 1.75 | 2.33 |
| after steps 1 to 3 | 1.32 | 1.71 | 2.38 | 2.24 | 2.03 | 2.83 |
| after step 4 | 1.47 | 1.68 | 2.16 | 2.22 | 1.89 | 2.54 |
| k = 10,000, at first | 0.66 | 0.98 | 1.86 | 1.43 | 1.98 | 2.94 |
| after steps 1 to 3 | 1.66 | 2.13 | 3.19 | 2.37 | 2.99 | 3.82 |
| after step 4 | 1.48 | 1.90 | 2.79 | 2.35 | 2.90 | 3.66 |

## The scorer was not the problem

The top of the profile was `Found::place`, which looks up an id. A document that holds one of the terms
has a score that depends only on its frequency and length, so ties are everywhere, and a tie goes to the
smaller id. Each comparison in each trim of the top k, and in the last sort, could cost four cache misses.
tantivy breaks ties by position, and returns positions. We can't: replicas merge differently.

1. **Trim by score, and sort integers.** A trim looks only at the ids that tie with the k-th. The last sort
   is of 128-bit keys: the score, and the eight bytes of the id from where the ids begin to differ.
2. **Size a window by its postings.** For rare words, 245 windows of 4,096 documents cost more than their
   postings. A window now holds about 2,048 postings that must be scored, up to 32,768 documents. Its sums
   stay with the thread, since zeroing them for each slice was a cost of its own.
3. **Score in the widest registers.** Rust's saturating cast from `f32` to `u64` does not vectorise, so the
   scorer shifts the digits itself. The bits are the same.
4. **Prefetch the ids, trim at 2k, and find a dense window's candidates in one pass over its sums.** Each
   was aimed at a hot spot of the profile, but the row shows no gain: on that machine we could not tell them
   from noise, and we did not get to measure them alone on a quiet one.

Steps 1 to 3 were measured together. All four are commit af1f6e4.

## What is left at two terms

In the profile of two rare terms at k = 10,000, before step 4, decoding and scoring were about a fifth of
the time. Fetching 10,000 ids, sorting them, and allocating and freeing them were more than half, and that
cost does not depend on the query. tantivy does none of it in this comparison. Handing out positions and
fetching ids later would win the row and save a real search nothing, so we didn't. The row was later won by
[making each hit cheaper](cost-of-a-hit.md).

## A first cutoff from the statistics round: not built

The design suggested sending a first guess with the statistics, such as the k-th best part of any single
term, which block frontiers could bound. Before building it we handed the scan that value for nothing, and
then the true final cutoff, which no guess can beat. Time, as a share of the scan without advice:

| terms | 2 | 5 | 12 | 2, stop words | 5, stop words | 12, stop words |
|---|---|---|---|---|---|---|
| k = 10, best single term | 1.00 | 0.95 | 0.97 | 0.92 | 0.84 | 0.95 |
| k = 10, the final cutoff | 0.93 | 0.83 | 0.85 | 0.76 | 0.69 | 0.77 |
| k = 10,000, best single term | 0.91 | 0.93 | 0.94 | 0.79 | 0.89 | 0.95 |
| k = 10,000, the final cutoff | 0.87 | 0.88 | 0.90 | 0.75 | 0.73 | 0.73 |

Slices are visited in a spread order, so a shard's own cutoff is soon near its last. The guess would save
about 8% of the scan, less its own cost, and it ignores filters and dead versions. This was one shard; among
hundreds, each shard's own cutoff is further from the final one, and a guess may be worth more.

## The fixed cost of small segments

With small writes going on, a top-10 search of 200,000 documents in four shards spent about 15% of its CPU in
the index and the scan, and half of that looking terms up, once in each segment for the statistics and again
to score. The dictionary got integer heads, and then a hash table (48dc71b); what remains is cache misses, so
the lever is the number of segments. Those under 32 MB on disk, or 512 KB in memory, are now merged in pairs.
In the policy's own model of 1,000 checkpoints of 1 MB, a shard has 7.4 files on average where it had 10.9,
and a byte is merged 5.8 times where it was 2.5. A load's checkpoints are larger, and are not affected. We did
not time the gain; by that profile it is a few percent.

## The figures of release 0.7.0

`benchmarks/run.py text` ran a release build of `a9a3e30a` three times on an AMD EPYC (Zen 3, no AVX-512), with other benchmarks on other cores. The runs shared one loaded shard of a million documents. Each cell has milliseconds a search.

| words | top 10: Tideline | tantivy | top 10,000: Tideline | tantivy | top 10,000 in the manual until now: Tideline, tantivy |
|---|---|---|---|---|---|
| 2 | 0.108, 0.129, 0.108 | 0.135, 0.157, 0.135 | 0.76, 0.75, 0.66 | 1.90, 1.86, 1.83 | 0.57, 1.8 |
| 5 | 0.346, 0.312, 0.299 | 0.623, 0.582, 0.577 | 2.24, 1.76, 1.53 | 5.52, 4.59, 4.55 | 1.1, 4.6 |
| 12 | 0.809, 0.695, 0.640 | 2.46, 2.28, 2.15 | 3.05, 2.83, 2.77 | 10.8, 10.6, 10.8 | 2.5, 10.6 |
| 2, with stop words | 0.272, 0.269, 0.266 | 0.431, 0.434, 0.435 | 2.34, 2.40, 2.20 | 6.61, 6.66, 6.66 | 1.9, 6.6 |
| 5, with stop words | 0.468, 0.455, 0.478 | 1.03, 1.02, 1.07 | 5.78, 5.79, 5.48 | 14.7, 14.8, 14.4 | 3.8, 14.2 |
| 12, with stop words | 1.48, 1.30, 1.24 | 4.66, 4.24, 4.34 | 9.03, 9.34, 8.84 | 29.3, 30.4, 29.2 | 7.3, 28.9 |

By the medians, Tideline is 1.2 to 3.4 times as fast as tantivy for the top 10, and 2.5 to 3.8 times for the top 10,000. The script checks only that both find as many hits.

**The top 10,000 takes 1.1 to 1.6 times as long as in the figures of 57bbaef7,** while tantivy's times have hardly moved. We didn't run the older program in turn, or count the segments that this load left, so we don't know the cause or when it came.
