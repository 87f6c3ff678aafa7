# What a segment costs a word

A guessed scan now counts its hits' terms from the lists that it has open, a segment's dictionary and long lists lie in huge pages, and long queries rule documents out
by a sum that needs no length for a posting. That made keyword searches of a dense node about a sixth cheaper, and those of small shards a third, which leaves them several times from their roofline.
We did not build shared plans for the searches of a pass, since they share too few terms, and what remains is a chain of cache misses for each term in each segment.

The example `node_cost` played one of 40 nodes: four shards of 312,500 documents, each with one large segment and three small ones, a shard's quota of hits, and a trickle of writes.
**Unless it says otherwise, a time is CPU on a Zen 5 at a load average of 50 to 130,** where two runs of one program differ by a quarter. So we steered by counts. All versions gave the same scores and term counts.

## Where the time went

At the start the mix took 1,560 µs without cutoffs from other nodes, where the target is 550 for everything. Keyword rankings were about 240 of those, and what sums cost beyond a vector search about 100.

| for one search | top 10 | the same in a matter | top 1,000 | a sum's best texts | 70 words |
|---|---|---|---|---|---|
| Blocks read; blocks decoded for look-ups | 123; 313 | 29; 31 | 208; 640 | 385; 1,289 | 9,100; 5,400 |
| Postings in unions | 9,700 | 800 | 17,700 | 35,600 | 884,000 |
| Lengths read | 4,500 | 740 | 11,700 | 29,600 | 880,000 |
| Limit, µs | 50 | 15 | 100 | 210 | 2,100 |
| Measured, µs | 530 | 240 | 880 | about 750 | 13,000 |

The limit is an estimate for a quiet core. It has 55 ns for a block, 1.5 for a posting in a union, 2 for a length that must be read, and 10 µs for the cache lines of 60 look-ups and 15 lists if their misses overlapped fully.

Of the top 10, scoring and decoding were 45%. Finding the hits again to count their terms was 12%, the statistics about as much, and the kernel 8%. No other function had 2%.
With four large segments in each shard and the same documents, about 55% was paid for each term and segment: **3 to 5 µs each, where its cache lines would take under 1.** So fewer segments gain more than anything here.

## What each change gained

| change | by itself |
|---|---|
| The scan counts its hits' terms, and a segment's tables are one allocation in huge pages (`906dbf15`; not timed apart) | Side by side, twice: the top 10 took 0.76 and 0.79 of the time, 0.54 and 0.73 in a matter, and the top 1,000 0.74 and 0.84. The first case of a run, which warms up, took 0.98 and 0.79. |
| A segment whose terms' weights can't reach the cutoff is not opened | 15 scorers for a search in place of 19. The time is within the noise. |
| Windows begin at 96 postings, and have at most three times the documents that the whole scan has seen | 275 documents offered in place of 375, and no fewer blocks |
| If four fifths of the ordinals are allowed, the others are dropped after scoring | That test had been 3% of the profile. |
| Long queries keep up to 8 MB of lists open | 70 words: 13.5 and 13.0 ms in place of 15.9 and 15.8. As a sum, 71 in place of 79. |
| Linear sums | 70 words: 67,000 lengths in place of 880,000, and 8.5 to 10.0 ms in place of 10.0 to 12.3. In a matter 1.8 in place of 2.6. |

All together, **on a quiet AMD EPYC with AVX2,** in turn with the commit before `906dbf15`. These are µs of CPU, and each of the three runs had new searches.

| | before | after |
|---|---|---|
| Keyword searches of the mix | 372, 304, 358 | 309, 266, 250 |
| The top 10 | 376, 413, 368 | 367, 330, 325 |
| The same in a matter | 157, 167, 165 | 147, 140, 128 |
| The top 1,000 | 635, 653, 573 | 595, 558, 495 |
| 70 words, top 10 | 13,800, 12,300, 14,300 | 8,100, 10,600, 7,200 |
| Sums, top 10 | 4,410, 4,210, 4,260 | 3,820, 4,560, 3,680 |
| Vectors, top 10, which we did not change | 2,800, 2,780, 2,860 | 2,790, 3,160, 2,740 |
| The whole mix | 1,520, 1,410, 1,380 | 1,460, 1,750, 1,220 |
| Four shards of 30,000, as one of three nodes: keyword searches | 196, 205, 217 | 140, 136, 125 |
| The whole mix there | 646, 592, 693 | 553, 587, 533 |

The second run of the new program was disturbed, as its vector searches show. So the gain of the large mix is within the noise. Passages were not timed.

**Linear sums.** A long query has a posting for most documents, and rough sums are useless there, since a long document holds many of the terms. But `f / (f + norm)` is at most `f / (1 + norm)`.
So each posting only adds its weight times its frequency, and each document's sum is compared once with what its length needs. The bound is exact for terms that occur once, which most do.

## What did not help

- **A bound by the candidate's length** (`47998dce`, removed in `5d0c516b`). A list's best postings are of very short documents, and most candidates are long. We kept each list's highest frequency for 32 classes of length,
  and expected a third of the look-ups. It spared 23% of them, 12% of their blocks, and no time. Most look-ups go to other rare words, whose few blocks are decoded anyway.
- **Reading lengths eight at a time, without a branch.** It gained nothing, as [before](term-at-a-time.md#what-failed).
- **A higher level for a sum's first best texts.** If their number grows in proportion to the documents seen, and not with the root, the lengths read halve and a fifth more survivors are looked up. That may be a tenth of a sum.
  But the level can't fall again, and real matters lie side by side, so one rich stretch would leave too few best texts. We kept the root.

## What stands in the way

- **Statistics read lists.** If a segment has one dead version, each term's document frequency needs its list or a cached count. That is 18% of a search in a matter. The cure is to know the dead documents' terms, which means reading and cutting their texts.
- **Statistics and the scan are two turns,** and each copies and checks the short lists. One turn would save about an eighth, by the profile.
- **A sum costs 1.4 vector searches with AVX2, and 1.7 with VNNI,** where a sweep and a keyword search would be 1.1 and 1.25. Texts are 22% of it. The rest is its sweep, whose passes are thinner: it spent over twice as long transposing.
- **A sum of 70 words takes 60 to 80 ms.** It sweeps alone, and looks 7,000 survivors up in every list.

## Beside tantivy

`benchmarks/boolean.py` had timed Tideline through HTTP from Python on its first pass, and tantivy in its own process on its second. `tideline-probe keywords` timed both on their second pass,
where Tideline can answer from [the matches that it remembers](remembered-matches.md). With that, a counted common phrase seemed 18 times as fast as tantivy's.
Now tantivy stands behind the same HTTP library and client, and no engine sees a search twice. [The manual](../docs/explanation/performance.md#boolean-searches) has the medians.

In process, six runs on the quiet machine gave 2.5 to 2.7 times tantivy's speed in the geometric mean. **The top 10 of an AND of two is behind in all six, at 0.79 to 0.92.** A counted phrase of four had 0.86 to 1.5.
For that AND the kernel's part in the two changes of thread is about a quarter of our time, and the scorer about equals tantivy's.
**Through HTTP three rows of seven are behind,** and the mean is 1.2. The engine is ahead in each of those, by 0.05 to 0.15 ms, and our request costs 0.3 ms more than the bare server's.

## Planted errors

Each of these nine fails a test of `postings`.

| where | error |
|---|---|
| Linear sums | A negative weight is added. There is no margin. Frequencies are ignored. A neighbour's length is used. The length is one too long. A list's last few postings lose one. |
| A segment's ceiling | It assumes that a term occurs once. It is the best term's, and not the sum. |
| Nearly full sets | The others are not dropped. |
