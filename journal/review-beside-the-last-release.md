# Review beside the last release

A day of review takes a ninth of the CPU that it took in 0.8.0, and a page an eighth. Every target is met but the page's, whose mean of 2.5 to 3.3 ms lies on both sides of 3.
The structures that do this cost under 4% in disk and memory, and under 7% in loading.

## Measured

Release builds of `626af292` and `1bf81d00` ran in turn, three times each, on a quiet AMD EPYC. Each loaded its own shard of 2 million documents, and the rows ran side by side on separate cores.
The searches are those of `benchmarks/matters.py`, in a matter of 1,000, and both programs gave the same hits, counts and facets. The day is `bench --day` on 100 words a document, after 600,000 tags, with two clients, and its answers were not checked in these runs.

| CPU ms | 0.8.0 | now | target |
|---|---|---|---|
| A review page: the mean of 900 or more | 27.9, 22.1, 21.6 | 3.27, 3.08, 2.53 | 3 |
| Their median | 27.4, 22.2, 21.7 | 3.17, 2.95, 2.39 | |
| Their slowest 1% | 42, 33, 32 | 6.8, 6.8, 5.4 | |
| The first page after a start | 234, 224, 216 | 616, 418, 267 | |
| A leading wildcard | 561, 490, 456 | 6.2, 5.3, 6.0 | 10 |
| 500 terms, 16 with leading wildcards | 9,826, 8,359, 8,745 | 69, 101, 70 | 300 |
| 50 excerpts of 100 KB for those terms | 2,074, 1,514, 1,459 | 33, 43, 28 | 150 |
| A start after 10 million patches of 50,000 documents | 12,582, 9,984, 10,310 | 110, 124, 107 | 1,000 |
| A rerun before another matter's purge of 264,000 | 0.89, 0.70, 0.72 | 0.83, 0.75, 0.76 | |
| The same after it | 1,746, 1,668, 2,122 | 0.61, 0.71, 0.69 | as before |
| A counted word | 0.42, 0.45, 0.35 | 0.44, 0.39, 0.44 | |
| **The day,** searches a second on one core | 54, 61, 62 | 569, 564, 589 | five times as many |

Two things got worse. The first page after a start derives [its columns by ordinal](columns-by-ordinal.md). And that purge ended after 40 to 51 s where it had taken 26 to 34.
We take that for [sorting the matters apart](purges-in-a-matter.md#rewriting-less), which reads each file's postings twice. It was not profiled.

| cost | 0.8.0 | now |
|---|---|---|
| Disk for the real text, MiB | 2,993 | 3,016 |
| Disk for the day with its tags | 1,660 | 1,694 |
| Disk for 10 million patches | 566 | 260 |
| Memory after the searches that read columns | 633 to 637 | 620 to 621 |
| The same with the patterns and reports, which 0.8.0 has no index for | | 652 to 660 |
| Memory after the day | 607 to 613 | 500 to 564 |
| CPU s to load the real text, once | 260 | 254 |
| The same for the day | 210 | 224 |
| The same for 10 million patches | 68 | 72 |

## The mean that was twice the median

Earlier figures gave a page a median of 3.25 ms and means of 5.5 to 9.1. They were from different runs on a busy machine. Within one run the mean is 3 to 6% above the median. The short rows of `matters.py`, with 100 pages each, gave means of 2.8 to 3.6.
On a busy Zen 5, the same process took 8.1 ms for each of 100 pages and 4.2 for later ones, with much the same profile. The dearest pages simply have the most hits.

So there was nothing to cut. The profile is [as flat as before](dealing-out-families.md#what-is-left-of-a-page): changes of thread have 6%, cutting tokens 5%, zstd with its tables 5%, copying 4%, and nothing else 2%.
