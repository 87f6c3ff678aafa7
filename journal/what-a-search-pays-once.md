# What a node pays once for each search

Once the cutoff comes with the request, a sum needs no scout and far fewer best texts, and a rotation can be fetched ahead. By the profiles, those save about 4% of the mix on a full node.
What is left for each search is spread thin, and one basis for a node was not built.

## Where the time goes

`one_of_many --cutoffs 4 --clients 512 --memory-mib 6000` ran on four cores and five million documents, with VNNI, as one of 400 nodes. Every answer was checked.
The Xeon (Emerald Rapids) was busy, and the same step took from 2.0 to 2.4 ms. So variants took turns within one process, and ratios are medians of the rounds.

| % of 2.1 ms, with the changes below and wide slices | |
|---|---|
| Sweeps | 63 |
| Scoring keywords | 7 |
| Opening their lists, and statistics | 4 |
| A sum's best texts | 5, and 7 before |
| Rotating and coding the query, four times | 5 |
| Frames, tasks and the played coordinators | 9 |

**A trap.** Without any LTO and with 16 units, the kernels' closures were not inlined, and the product of unrotated codes ran 30 times too slowly. One file of 2,444 rows took 5% of the mix.
Profile with thin LTO, or with one unit for the crates that have SIMD code.

## What was tried

| | CPU, as a share of that without it | |
|---|---|---|
| A sum with a cutoff doesn't scout | Not timed alone. With streamed cutoffs all scouting is 2% of the mix. | Kept |
| With a cutoff, 0.25, 0.1 or 0.03 times the best texts | Unfiltered top 10: 0.90, 0.91 and 0.92. In a matter, with 0.25: 0.96 | Kept, at about 0.25 |
| The same at 0.4, 0.15 and 0.05, for all depths | 0.92, 0.77 and 0.76, in five noisy rounds | |
| With streamed cutoffs, 0.4 times as many | 1.00 | |
| Their level aims at the final share from the start | 0.95 and 0.96, within the noise | Not committed |
| With a cutoff, keyword windows are long from the start | 0.97, 1.00 and 1.02 | Not committed |
| A rotation fetches its columns ahead | In C, from the last cache: 23 µs in place of 31 to 36. From memory: 50 to 57 in place of 74 to 91. That is about 1% of the mix. | Kept |
| A kernel for four or eight columns at once | In C: 20 to 24 µs, and 42 to 58 | Not built |

The best number of texts is a multiple of the root of the hits that can still win. That was taken to be the quota, though under a cutoff a node with a quota of 3 expects a quarter of a hit.
Still fewer texts gain nothing, since the sweep then goes deeper.

## Not built

- **One basis for a node's shards** would save 3.5%. But a basis is a statistic of its sample, files are copied between nodes, and a purge reaches only its own shard.
  The simple rule, that a borrowed basis goes at any purge in the lender's shard, would make one purged document rewrite four shards. We found none that is both simple and cheap.
- **One frame for times and endings, and one turn for statistics and scan,** are worth 0.7% and, by arithmetic, 0.4%. Real coordinators bundle their requests, and a node then sends its endings in one frame already.
- **Keyword scoring** has one large item, the misses on documents' lengths. That is 15% of its loop, or 1.4% of the mix.

## What the first cures cost

[They had made](checks-of-the-first-cures-for-0-10.md#what-they-cost) small writes dearer, and the mix on three nodes.

A write with the root key, or with none, read the log three times: at its entry, after its body, and with its group. The writer now judges such a caller by the last of those, which also comes after the body,
and before anything is stored or looked up. A refusal from before that point is confirmed by a read of its own. API keys and people still make all three, since what they may do depends on the state.

| `small_writes.py` on four cores, CPU ms | 0.9.0, with thin LTO | three reads | one read |
|---|---|---|---|
| 200 a second | 8.3, 8.4, 8.1 | 10.3, 10.8, 10.2 | 8.1, 8.2, 8.5 |
| 1,000 a second | 2.3, 2.5, 2.3 | 3.2, 3.1, 3.2 | 2.6, 2.3, 2.5 |

Runs of the mix in turn differed by half, so three clusters ran at once on the same four cores, with all searches in one matter and 20 writes a second.
Beside 0.9.0, a search took 1.09, 1.06, 1.06, 1.04 and 1.01 times the CPU with three reads, and 0.95, 1.03, 1.02, 1.01 and 1.01 with one.
Our suspects were wrong. Threads that give up their heaps take 0.4% even with 32 threads a node, and the walk before validation 0.1%.
With 32 threads and no writes, the new program still took 0.99 to 1.06 times the CPU. Most of that was in the kernel of the trap above, which had not changed. The first figure came from 32 quiet cores, and was not repeated there.

One load had seemed a fifth slower than with 0.8.0. Three loads of 250,000 documents in turn ran at 0.91, 1.07 and 0.82 times its rate, with 1.06, 0.95 and 1.11 times its CPU.
Only the digests, which now have salts, stood out in the profile, by 2%. So that is neither confirmed nor cleared.
