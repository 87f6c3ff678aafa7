# Weighted cuts, and a basis for small shards

With AVX2 each 32 dimensions of a query now have a unit of their own, which more than halves what its rounding adds to a bound. A shard gets a basis from 24,576 vectors on, and a search reads only the passages that may be a document's best.
The first gains up to a tenth on small shards and nothing on large ones, and the second speeds up unfiltered searches at the cost of those in a small matter. The targets are missed.

## Narrow sums

One unit had to keep the whole product within 16 bits. So the integers of weak dimensions were about 1 in size, and their rounding added 0.02 to a bound at 128 dimensions and 0.07 at 384.

| option | by arithmetic |
|---|---|
| Coarser steps for the rows | 0.022 and 0.055, but wider close bounds, and only for new files |
| Halving the rows' codes as they are transposed | No gain at 128 dimensions, and 0.056 at 384 |
| Shifting one running sum between planes | Its span must cover all deeper planes, so it gains 1.4 times at most |
| A unit for each plane | 0.015 and 0.029, for 3% more instructions |
| **A unit for each cut** | About 0.011 and 0.017, for 6% more |

The trial of [deep searches](flat-deep-searches.md) needed each part's longest code. We need no such figure: no code is above 128 in size, which lets every cut's integers be about 16.
And a sum need not be exact. It is kept as a *shortfall* from a ceiling, which wrapping, rounding down and saturating can only lower. The argument is in `kernels/src/planes/kernel/avx2.rs`.

By itself, on 33,000 rows of the shape, it took the top 10 from 458 to 402 µs and the top 100 from 1,480 to 1,310. Those programs shared one core of a busy Xeon (Emerald Rapids), with AVX2 forced.
On an AMD EPYC the same were 232 to 221 and 482 to 424, and 700,000 rows gained nothing. In a profile of real rows the pairs fell by a quarter, but the dense loop was 11% dearer.
We blamed half of that on beginning and ending a loop of four rounds, which is now unrolled.

We had hoped to delete the flat part. Without it the top 10,000 of 33,000 took 5.3 ms in place of 4.4, so it stays.

## A basis for small shards

CPU µs with AVX2, 96 at a time, the least of three runs on an AMD EPYC that ran eight such processes. *The mix* is the vector searches and sums of the default mix.

| | the mix | all in one matter | top 10 | top 100 | top 1,000 | a sum's top 10 |
|---|---|---|---|---|---|---|
| 12,000 of the shape, whole | 170 | 82 | 150 | 282 | 1,090 | 204 |
| with a basis | 206 | 148 | 160 | 316 | 1,000 | 221 |
| 33,000 of the shape, whole | 302 | 135 | 307 | 485 | 1,160 | 369 |
| with a basis | 285 | 178 | 221 | 424 | 1,400 | 303 |
| 33,000 of the default corpus, whole | 327 | 157 | 330 | 527 | 1,440 | 360 |
| with a basis | 332 | 186 | 306 | 564 | 1,590 | 360 |
| 300,000 of the default corpus, whole | | | 2,260 | 2,500 | 3,580 | 2,420 |
| with a basis | | | 1,690 | 2,150 | 4,240 | 1,740 |

A basis costs each search about 40 µs, for rotating and coding its query, and saves time for each row. So it pays from about 25,000 vectors of text embeddings. The default corpus has a basis of the cost 0.73, which pays only for a large shard:
the limit is 0.6, and was 0.8 from 196,608 vectors on until [the whole mix lost by that](around-the-scan.md#beside-080). **Searches of one small matter lose those 40 µs,** and a top 1,000 loses a fifth. One basis for a collection would spare a node with several small shards some rotations,
but a purge would then have to reach other shards' files. It was not built.

A query is now rotated in integers of 16 bits, with what those lose added to its margin (`vectors/src/basis/columns.rs`). Beside the dense loop in one profile that took a third off the rotation, and in another 7%.
We think that it waits for the matrix's 590 KB. Whole codes now follow a rising threshold within a window, which took 3% off the top 10 and off the searches in one matter, at the edge of the noise.

## Passages

A survivor's passages are bounded again before they are read, and one whose upper bound is below the document's lower bound is left out (`vectors/src/contenders.rs`). Codes without a basis read them all, as before.
A test damages the other passages of a hit, to show that they are not read. What that saves was not timed.

## Beside the last release

CPU µs from `scan_cost` with AVX2, 96 at a time, in release builds of `626af292` and of all this release's work so far. Each is the median of three runs in turn on an AMD EPYC, beside other benchmarks on other cores. Runs differed by up to a half.

| old, new | top 10 | top 1,000 | top 10,000 | a sum's top 10 | top 10 in a matter of 1% |
|---|---|---|---|---|---|
| 33,000 of the shape | 363, 258 | 1,370, 1,460 | 4,720, 4,490 | 395, 299 | **57, 110** |
| 200,000 of the shape | 646, 620 | 3,370, 2,730 | 14,720, 7,460 | 850, 795 | 154, 139 |
| 300,000 of the default corpus | 2,390, 2,450 | 3,950, 3,760 | 14,270, 9,740 | 2,490, 2,520 | 168, 153 |

By arithmetic the default mix of the first row comes out level. The last row seems to have had no basis: a fit at 100,000 vectors finds a weak one useless, and the next waits for merges or a start, which that load didn't have.

## Planted bugs

With AVX2, tests caught a ceiling rounded down, a weight one too high, a signed weighting, a lone query's shortfall rounded up, and a code limit of 127.
They caught a rotation without its margin, and a passage judged by its lower bound. A query's loss that was scaled by its weight passed at first, since the test's weights were all near 1. They now halve from cut to cut.
The tests ran on AMX, VNNI, AVX2 and portable code. NEON was neither built nor run.
