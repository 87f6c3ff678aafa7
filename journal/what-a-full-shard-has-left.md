# What a full shard has left

A full shard serves about 1.5 times as many searches as `c7f73982` with AVX2, and we leave the target of 1.8 missed.
Its multiplying loop has the best shape that we could find to within 4%, and no other function has more than 5% of the time.
Weighted sums, deep searches and passages stay short too, and this entry gives their profiles and the trials that gained nothing.

## The full shard

Release builds of `c7f73982` and `d6b526e8` took turns on four cores of an AMD EPYC Zen 3 that ran nothing else of ours: `full_shard.py --seconds 8`, five million documents, no cutoffs. 56 answers of the new one were checked.

| | old | new | ratio |
|---|---|---|---|
| Searches a second per core | 152, 156, 173 | 230, 253, 251 | 1.51, 1.62, 1.45; of the medians 1.61 |
| CPU ms | 6.37, 6.30, 5.77 | 4.28, 3.93, 3.91 | |
| Loading, once: CPU µs and bytes for a document | 236; 1,113 | 177; 598 | |

[The run before](scouting.md#a-full-shard) gave 1.45 to 1.56, so this shows no clear gain. In the second run the node kept all four cores busy, at a p99 of 735 ms.
Unfiltered sums were 13 of its 23 late searches, and one of them had no answer within 3 s. We think that it had used more than its share and so waited for the others, but did not confirm that.

**With VNNI a full shard is still not measured.** The same script ran release builds on 700,000 documents and two cores of a Zen 5, at a load average of up to 130, in steps of 4 s and without checking answers.
The old program served 556, 621 and 624 searches a second per core, and the new one 821, 919 and 791. That is 1.48, 1.48 and 1.27 times, where a full shard's target is 2.1. A request's fixed cost weighs far more at that size.
Three earlier runs gave only 1.14, 1.20 and 0.87. In those the new program had no LTO, and the clients had two cores in place of six.

## Its profile

This is from the same kind of machine, before the changes of [the entry on regressions](none-dearer.md), without LTO. The host was disturbed, and the node was overloaded and refusing half of the requests. So the async threads' share is too high.

| | the mix, % | unfiltered sums alone, % |
|---|---|---|
| The dense kernel | 35 | 43 |
| Transposing | 4.6 | 3.2 |
| Pairs that go on | 7.6 | 9.5 |
| Scoring texts | 4.9 | 7.9 |
| The rest on the scan threads, of which no function has 2% | 25 | 29 |
| The async threads | 23 | 7 |

In that overload the node answered only 500 to 630 requests a second, of 1,100 to 1,550, though a closed loop had just reached 1,084. We could not tell the host's part in that from the program's.

**The kernel.** We generated 72 loops in assembly: eight shapes of rows by queries, three ways to load a query, and wrapping or saturating additions, in the hope that those would use other pipes.
On the Zen 3, ours does 154 billion products a second, the best 160, and the saturating ones 105 to 124. Its multipliers would allow 207. In one run of six all fell to about 100, which may explain the 127 that we had measured before.
The compiled loop has no spills, and its test is about 7% of its vector instructions. A search of a million rows multiplies about 170 dimensions of each. At 157, a quarter of a full scan takes 1.3 ms in the bare loop.

## What did not help

These ran on a million rows and a busy Zen 5, by [the method of the other entry](none-dearer.md#the-problem-and-the-method). Each was a switch in a scratch copy, and none was committed.

| trial | time, as a share of that without it |
|---|---|
| The pairs' fetches are spread among the dense products. Over half of two functions' time had been in those fetches. | 1.02; with the queries' lines too 1.03; into the second-level cache 1.06 |
| A cut is priced at half, or double | 0.97 to 1.00 |
| The forecast's scale is doubled | 0.99 to 1.02 |
| Windows of 4 or 24 groups | 0.94 to 1.03 |
| A newcomer moves the oldest pass on, and sweeps nothing alone. On four threads, two sweeps in five had served one search, and now almost none did. | 1.02 and 1.05, since the other sweeps were no fuller |
| Sums keep 0.44, 2 or 4 times as many best texts | 1.00; 1.07 to 1.11; 1.14 to 1.25 |

## Sums

In process, the top 10 of a million costs 1.84 ms as a sum and 1.13 as a vector search with VNNI, and 2.51 and 1.79 with AVX2. That is **1.6 and 1.4 times**, where the target is 1.3.
With a shard's quotas for k it was 2.0 with VNNI. The disturbed run on the full shard gave 2.6, with the profiler on for the sums alone.

With VNNI, a sum's sweep is 37% of it and goes as deep as a vector search's. Finding the best texts is 21%, bounding them 8%, looking up the survivors' texts 6%, and the scout 5%.

## Beside FAISS

FAISS 1.16.1 took 1.9 to 2.2 ms for the top 10 of 200,000 real embeddings, 2.0 to 2.5 for the top 1,000, and 4.6 to 4.9 for the top 10,000. It ran on the same busy Zen 5, but not in turn with us.
We took 0.30 to 0.35, 1.3 to 2.4, and 7.9 to 10.0. So both deep targets are missed. So is that for the top 10 of a million, which is about 9 times as fast as five times FAISS's figure, and not 12.

**The top 10,000 is slower than [when it was last measured](scoring-together.md),** at 4.3 to 5.1 ms. A sweep has since been [limited to 16 such searches](greedy-user.md), and so few seldom want the same `f32` rows.
Without the limit it took 0.66 of the time. We kept the limit, since other users would wait for those long sweeps.

| share, % | top 1,000 | top 10,000 | top 1,000 with four passages |
|---|---|---|---|
| The dense kernel and transposing | 19 | 12 | 10 |
| Pairs | 18 | 12 | 14 |
| Reading, checking and scoring `f32` rows | 16 | 28 | 34 |

The rest is lists, ids and allocation, with no function above 5%. The top 1,000 of documents with four passages costs 0.81 of what it did, but in process still about twice what plain documents do.
It reads all four rows of each hit. Bounding them again first would save about an eighth by arithmetic, and was not built.
