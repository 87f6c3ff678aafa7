# Scouting, and the profile of a full shard

Before its first sweep, a vector search guesses a few good documents from the first plane of 2,048, and begins with their estimate as a speculative cutoff.
That and less bookkeeping for each slice save about 5 to 10% of a scan. A full shard now serves 1.46 times as many searches as `c7f73982` with AVX2, where the target was 1.8, and the largest cost left is the multiplying loop.

## Where the time goes

A real node had 2.9 million `embedding` documents on four cores of a busy AMD EPYC (Zen 5, VNNI), without LTO. It was offered 1,700 requests a second of `full_shard.py`'s traffic, with writes.
Each column is one profile, in percent. Times on that machine vary by a third, so we compared shares with that of the dense kernel, whose work did not change.

| | `a36bbf9d` | `c7c58b76` | its limit |
|---|---|---|---|
| HTTP, the coordinator and the receipt | 29.2 | 31.7 | Mostly not a shard's work in a cluster |
| The dense kernel | 15.5 | 18.0 | About 160 dimensions at 300 to 370 billion products a second, of 450 |
| Transposing, and the loop around the kernel | 4.2 | 2.9 | Memory |
| Pairs that go on | 7.3 | 7.2 | Cache misses: about 55 ns a pair |
| Plans, and the rest for each search and slice | 11.4 | 8.5 | Cache misses |
| A sum's best texts, their bounds and look-ups | 7.6 | 6.1 | |
| Keyword scans | 8.6 | 8.7 | |
| Statistics | 4.1 | 4.8 | Cache misses for each term and segment |
| `f32` rows | 5.8 | 1.9 | |

The rest is spread thin, and includes the scout. With AVX2 forced and no HTTP, the dense kernel alone had 44%.

**The gap between 3.2 and 5.2 ms** in [the last measurement](full-shard-measured-again.md) was mostly not in the program. Writes added up to 0.3 ms here, and the async threads take about 0.6.
Measured one after the other on one machine (below), both ways cost about the same. So we put the rest down to the benchmarks that had run beside it.

## What each change gained

Counters showed that three quarters of the planes that pairs multiplied belonged to the start of a scan. Each of four threads took about 1,500 rows through all twelve planes before it had a cutoff.

| an unfiltered vector scan of that shard | rows that reach the last plane | planes of pairs |
|---|---|---|
| No scout, two builds | 6,226; 2,300 | 102,000; 56,000 |
| A scout of 16,384 rows | 67 | 27,000 |

**Our wrong guess** was that a larger scout is better (`a768ecc1`). It reads alone what a sweep reads in company, and on one core it lost 40 µs a search. For a top 1,000 it wasted a fifth of the time.
With 2,048 rows (`c7c58b76`) the mix multiplies 8,100 planes of pairs, with 16,384 rows 7,800, and with none 17,900.

To time such small differences, we ran both programs at once on one core, so that they met the same noise. These are CPU µs on 200,000 real embeddings, with 96 in flight and equal answers.
They cover the scout and the bookkeeping together.

| | before | after |
|---|---|---|
| Top 10 | 342, 328, 397 | 317, 313, 375 |
| Top 10 in one matter | 230, 189, 171 | 202, 186, 163 |
| Sum | 956, 912, 748 | 972, 822, 692 |
| Sum in one matter | 366, 368, 292 | 324, 358, 264 |
| Top 1,000 | 1,549, 1,544, 1,562 | 1,564, 1,658, 1,573 |
| Top 10,000 | 5,128, 5,275, 5,067 | 5,356, 5,068, 5,018 |
| Top 10, alone | 2,993, 2,716, 2,404 | 2,735, 3,005, 2,426 |

| other changes | by itself |
|---|---|
| `mincore` only for the pages that are needed. Most rows had paid for 512. | 2.3% of the engine's time to 1.0%, on tmpfs |
| Searches of one snapshot share their bits of wanted rows, which are applied only to rows that pass | The loop around the kernel 2.9% to 1.1% |
| A query remembers its plan | 1.9% to 0.8% |
| Jobs are prefetched before a sweep | 10 and 13% of a vector scan, in two noisy pairs |
| A sum bounds its best texts after the slice's sweep | 3.3% to 1.7% |
| AVX2 takes six queries at a time | The bare loop 8% on a Zen 3; whole searches 0 to 5% on a Zen 5. With VNNI nothing, so it keeps four. |
| The ids of a guessed scan's hits are sought in step | Not timed. They were 2.7% of a machine in a cluster. |
| Not kept: pairs priced two to ten times higher | Within 11%, and mostly worse |
| Not kept: a quarter to twice as many best texts | Within the noise |
| Not kept: codes fetched past the caches, or into the second level | Nothing |
| Not kept: the whole heap in huge pages | About 4%, but memory would be harder to account for |

## A full shard

Release builds of `c7f73982` and `2aa9cb9e` took turns on four cores of an AMD EPYC Zen 3 (AVX2): `full_shard.py --seconds 8`, five million documents, no cutoffs.
Nothing else of ours ran, but both programs grew faster from run to run, so the host was not quiet. 56 answers of the new one were checked.

| | old | new | ratio | target |
|---|---|---|---|---|
| Searches a second per core | 136, 175, 185 | 213, 255, 268 | 1.56, 1.46, 1.45 | 1.8 |
| CPU ms | 7.08, 5.66, 5.41 | 3.87, 3.73, 3.51 | | |
| MiB beside the page cache | 5,252 | 4,814, with spare memory lent to planes | | |

Then `one_of_many --clients 512 --seconds 4 --searches 3000` ran on the same shard:

| cutoffs | CPU ms | searches a second per core | `f32` rows |
|---|---|---|---|
| None | 4.30, 3.88, 3.19 | 230, 251, 297 | 4.8 |
| Streamed | 3.78, 3.29, 2.97 | 250, 301, 322 | 1.15 |
| The final one | 2.89, 2.46, 2.30 | 328, 405, 433 | 0.9 |

So streaming costs 1.3 times the final cutoff, where 1.1 was wanted. These figures are no better than the last ones in process, so on a Zen 3 this entry's gains are within the machines' differences.

## Why the targets are missed

A loop of only the kernel's multiplications, additions and loads does 117 billion products a second on that Zen 3, and 127 with six queries. Its two multipliers would allow 204.
Five other shapes gave 105 to 119. We think that the additions take half of their turns on the multipliers' pipes. At 127, a quarter of a scan of five million rows and 157 dimensions is 1.55 ms a search.
Four cores allow 2.2 ms for everything, so they need VNNI. A full shard has not been measured with that.

An unfiltered sum still costs about twice a vector search. Its sweep is 47% of it, finding the best texts 24%, bounding them 8%, and looking up the survivors' texts 6%.
Deep searches and passages were not improved.

## Little memory

Late planes were lent only while a node used under 40% of its memory. The target node uses half, and so got none. The limit is now 65%, and each replica gets a plane in turn.
`small_cache.py rates --cache-mib 1650 --seconds 3.5 --searches 20000` ran on a full shard and a Zen 3, at about `c7c58b76`, without LTO:

| with cutoffs | searches a second | disk reads a search | of the cached rate | target |
|---|---|---|---|---|
| All files cached | 1,379, 1,444, 1,444 | 0 | | |
| In 5 GiB | 1,345, 1,255, 1,332 | 7.4, 4.8, 4.0 | 92% | 90% |
| And 3,000 reads a second | 745, 497, 1,347 | 4.2, 6.1, 1.5 | **52%** | 80% |

Without cutoffs those were 89% and 30%. With them a search scored only 1.7 vectors, against 3.0 on a smaller shard with six planes. So most reads must have been posting lists, which came back a page at a time after the cache had shrunk.
The last run, which read almost none, reached 93%. Since then a cold list is read with its 32 neighbouring pages, once in ten minutes for each place. **That cure has not been measured.**

`takeover.py --documents 750000` gave a node three replicas, 819 MiB and 60,000 reads a second, and killed one of its two peers at 60% of the cluster's closed-loop rate. That was also before the cure, on a Zen 5 at a load average of 80 to 116 in the last three runs.

| p99 ms, in windows of 5 s | calm | killed | later | later still |
|---|---|---|---|---|
| Run 1 | 459 | 493 | 481 | 509 |
| Run 2 | 356 | 377 | 417 | 502 |
| Run 3 | 308 | 451 | 1,096 | 342 |
| Run 4 | 344 | 655 | 1,013 | 811 |

No search failed in any window, and 56 answers of each run equal the reference's. Run 1 had no late search of 33,906, and run 3 had 111 of 38,530. The other two totals were not kept.
