# A flat path for deep searches

Up to 128 deep searches now share a sweep, which stops between parts of its rows. Where most rows would pass the dense test, all are multiplied by the close integers instead.
With AVX2, the top 10,000 of 200,000 went from 15.2 to 9.4 ms of CPU. That misses the 4 to 6 ms that a trial in C had promised.

## The problem

On a Zen 3 that search took 13.3 ms, FAISS 6.7, and the trial 3.3. A query's rough integers are so coarse that over half of all rows passed the dense test and began again as pairs.
And only 16 deep searches shared a sweep, to keep a turn short, so each read most of its `f32` rows alone.

## Options

| | |
|---|---|
| Shorter slices for deep searches | They would no longer share a pass with shallow ones, and a smaller slice gives a noisier speculative cutoff. Not built. |
| **A sweep that stops between parts** | A part has the pairs of a whole slice for 16 deep searches. A user's leaders end an open sweep before they begin another. |
| The trial's bytes with a unit for each 32 dimensions | It halves the multiplications, but needs a new bound, each part's longest code, and wider bounds for the lists. Not built. |
| **The close integers for all rows** | The sums and the test are those of pairs, so there is no new bound, and a row that passes keeps its sum. The plan chooses it by cost, for three requests or more. |
| **The same in AMX tiles** | Each integer is two signed digits, which is exact up to 32,639. That is now the largest close integer. |

Samples for a first cutoff are now swept together, and passages are scored together too. Neither was timed by itself.

## Whole searches

CPU ms a search, from `scan_cost` with one thread, on 200,000 vectors of the shape `embedding`: the median and range of three runs in turn. The processor was an **AMD EPYC with AVX2 only**, in a sandbox
that ran seven or eight such processes at once and nothing else. The builds were `1c6f97b7` and `904b7f84`, with the profile `inspect`. Their digests of all scores were equal in every line.

| | | before | parts alone | parts and flat |
|---|---|---|---|---|
| 96 at a time | top 10,000 | 15.2 (15.0 to 16.3) | 12.8 (12.4 to 13.3) | **9.4** (9.1 to 9.9) |
| | a sum's top 10,000 | 17.9 (17.9 to 18.5) | | **13.9** (13.1 to 14.0) |
| | top 3,000 of 30%, by date | 6.3 (6.0 to 7.2) | | **5.2** (5.1 to 5.4) |
| | top 1,000 of 30,000 with seven passages each | 7.3 (7.2 to 7.5) | | 6.8 (6.2 to 6.9) |
| | top 1,000 | 3.3 (3.2 to 3.6) | | 3.6 (3.2 to 3.7) |
| | top 10 | 0.77 (0.75 to 0.86) | | 0.67 (0.64 to 0.75) |
| | top 10 of 1%, by date | 0.41 (0.35 to 0.44) | | 0.47 (0.39 to 0.47) |
| alone | top 10 | 3.5 (3.4 to 3.9) | | 3.1 (2.8 to 3.3) |
| | top 1,000 | 10.6 (10.5 to 11.2) | | 10.7 (9.7 to 11.4) |
| | top 10,000 | 26.7 (23.4 to 33.4) | | 21.5 (21.3 to 21.8) |

A lone search takes the same path as before, so its gain is probably its neighbours' lighter use of memory. The top 1,000 and the sparse filter have higher medians, within overlapping ranges.
Of the new profile for the top 10,000, the flat products are 28%, and a vectorized closure that we take to be the exact scores is 24%. Nothing else is above 4%.

## The loops, on a processor with AMX

This was the AMX kernel's first run on real hardware, an **Intel Xeon (Emerald Rapids)**. It passes the check at the start, is chosen, and passes the tests of the kernels, the bounds and the scan.
These are ns a pair from `sweep_rate`, as the least and the median of five passes. The machine was busy and the build had no link-time optimisation, so trust only the order.

| | AVX2 | VNNI | AMX |
|---|---|---|---|
| Dense, 128 dimensions, 16 queries | 2.9, 3.3 | 1.0, 1.2 | 1.0, 1.1 |
| Dense, 128 dimensions, 96 queries | 1.6, 2.1 | 0.57, 0.82 | 0.32, 0.58 |
| Flat, 768 dimensions, 96 queries | 22, 27 | 12, 13 | 5.1, 6.0 |

No whole search was timed with VNNI or AMX, and the plan's prices for the flat part are derived from the dense part's.

## What failed

- A build with `lto = "off"` and incremental units left a `zip` in AVX2's dense loop as calls, which made it 40 times as slow. The first profiles were worthless. The dense AVX2 figures above have an index loop in its place.
- Without `avx512vl` among its features, the flat kernel kept its sums in memory. We first blamed the loops, and unrolled them by hand in vain.
- The dense AMX kernel fetches only half of its lines ahead. Fetching all gained nothing beyond the noise.
- Doubling the plan's prices for pairs gained nothing with AVX2: 0.69 ms for the top 10, and 3.6 for the top 1,000.
- Scoring a row exactly for three or two queries at a time, in place of four, was no quicker on the Xeon. Four took at least 138 ns a score with AVX-512, and 145 with AVX2.

## Planted bugs

The flat part's test compares it with plain loops, on AMX, its twin, VNNI, AVX2 and portable code. NEON, which uses the portable loop here, was not run. The test caught a strict comparison, a dropped excess,
signed codes with AVX2 and with VNNI, a wrong carry between the digits, and a limit one too high.
The engine's test of deep searches in company caught a word skipped between parts, the last passage taken for the best, and a score given to an earlier part's survivor.

## What it may cost

None of this was measured. One thread at a time works on a sweep, so a burst of deep searches on a shard of few slices uses fewer threads than before. A shallow search that joins such a sweep waits for up to eight parts.
A test cancels the leader of a paused sweep. An open sweep holds the survivors of up to eight times as many deep searches.
