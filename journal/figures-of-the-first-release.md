# The first release against its targets

We measured version 0.1 against FAISS and tantivy with one script, `benchmarks/run.py`, and kept every run. It met its targets for
keywords, memory and the whole mix, and missed those for vectors beside FAISS and for narrow filters under load. This entry keeps that
record; [Speed](../docs/explanation/performance.md) has the present figures.

Against the engines that people use instead, on a million documents of 768 dimensions and 200 words. Medians, on two
machines of 32 AMD EPYC cores. The targets were set on a processor with AVX-512 VNNI, but **our only such machine was busy**.

| | target | Zen 5 with VNNI, busy | Zen 3 with AVX2 only, quiet |
|---|---|---|---|
| Vectors, k = 10: share of a bare 8-bit scan | 70% | 79%, **missed** in 3 of 6 | 111% |
| The same: times FAISS | 3 | 2.2, **missed** in 5 of 6 | 2.4, **missed** |
| Vectors, k = 10,000: times FAISS | 2.5 | 0.70, **missed** | 0.95, **missed** |
| One vector search: times sooner than FAISS | 4 | 4.7, **missed** in 3 of 6 | 4.8 |
| Keywords, k = 10: times tantivy | 1 | 1.3 to 2.5 | 1.3 to 2.3 |
| Keywords, k = 10,000 | 2.5 | 2.7 to 4.3 | 2.6 to 4.0; two terms **missed** in 1 of 3 |
| A filter that passes 1%, by `cluster_by` and by date: share of the CPU | 3%, 10% | 2.0%, 6.3% | 2.9%, 6.7%; each **missed** in 1 of 3 |
| The same among 48 searches | 3%, 10% | 8.7%, 36%, **missed** | 4.4%, 18%, **missed** |
| A weighted sum among 48: times its two sides | 1.3 | 1.5, **missed** | 1.1 |
| A rewritten corpus: times a fresh one | 1.2 | 1.1 to 1.4, **missed** in 2 of 3 for vectors | 1.0; the mix **missed** in 1 of 3, at 1.21 |
| Loading: documents a second per core and replica | 4,000 | 2,900, **missed** | 6,700 |
| Search p99 while loading: times without | 2 | 2.6, **missed** | 1.2 |
| Memory a document, at most; disk, times raw | 1.2 KB; 1.3 | 1.09 KB; 1.23 | 1.13 KB; 1.24 |
| `tideline bench`: times `8c3319c` | 3 | not run | 7.3: 350 searches a second per core |

## Every row

At commit `1e98894`; `loading` and `rewritten` with AVX2 are of `a00251c`, which differs by one fix to tokens. Only `mix` has been run since. Each ratio is of two figures from one run, and is given as the median and range of three runs.
`vectors` ran by itself, and most other rows side by side, each on its own cores. The figures are in
[`benchmarks/results/`](../benchmarks/results/).

The VNNI machine's other cores ran tests and builds, at a load average of 20 to 105 and briefly 4. So we ran `vectors` six times there, the
last three partly beside `loading` and `meanwhile`, which ran four times. Every run is kept. The same bare scan took 2.7 to 5.9 ms, and a
lone FAISS search 160 to 553. **Take that column as rough.**

| row |  | target | VNNI | from | AVX2 | from |
| --- | --- | --- | --- | --- | --- | --- |
| `vectors` | k = 10: share of the ceiling | ≥ 0.7 | 0.791 (0.565 to 1.53) **missed in 3 of 6** | 4.43 / 5.38 ms | 1.11 (1.1 to 1.16) | 8.69 / 7.73 ms |
| `vectors` | k = 10: times FAISS | ≥ 3 | 2.2 (1.46 to 3.41) **missed in 5 of 6** | 11.8 / 5.38 ms | 2.37 (2.24 to 2.49) **missed** | 17.9 / 7.73 ms |
| `vectors` | k = 10,000: times FAISS | ≥ 2.5 | 0.698 (0.413 to 0.898) **missed** | 15.4 / 22.1 ms | 0.95 (0.937 to 0.951) **missed** | 21.7 / 23 ms |
| `vectors` | alone on one core: times sooner than FAISS | ≥ 4 | 4.71 (1.99 to 13.7) **missed in 3 of 6** | 246 / 45.5 ms | 4.82 (4.43 to 4.85) | 202 / 41.7 ms |
| `alone` | times sooner on four cores than on one |  | 3.61 (2.15 to 3.63) | 58.9 / 19 ms | 2.18 (1.3 to 3.17) | 45.7 / 21 ms |
| `text` | 2 terms, k = 10: times tantivy | ≥ 1 | 1.3 (1.26 to 1.33) | 0.212 / 0.162 ms | 1.25 (1.18 to 1.27) | 0.142 / 0.113 ms |
| `text` | 5 terms, k = 10: times tantivy | ≥ 1 | 1.35 (1.27 to 1.42) | 0.821 / 0.639 ms | 1.47 (1.41 to 1.62) | 0.654 / 0.454 ms |
| `text` | 12 terms, k = 10: times tantivy | ≥ 1 | 2.06 (1.94 to 2.12) | 2.35 / 1.14 ms | 2.1 (1.93 to 2.27) | 2.31 / 1.1 ms |
| `text` | 2 terms with stop words, k = 10: times tantivy | ≥ 1 | 1.86 (1.66 to 1.92) | 0.652 / 0.366 ms | 1.89 (1.82 to 1.94) | 0.451 / 0.244 ms |
| `text` | 5 terms with stop words, k = 10: times tantivy | ≥ 1 | 1.71 (1.65 to 1.86) | 1.44 / 0.873 ms | 1.48 (1.45 to 1.71) | 1.21 / 0.818 ms |
| `text` | 12 terms with stop words, k = 10: times tantivy | ≥ 1 | 2.46 (2.34 to 2.47) | 4.29 / 1.73 ms | 2.31 (2.23 to 2.78) | 4.38 / 1.89 ms |
| `text` | 2 terms, k = 10,000: times tantivy | ≥ 2.5 | 2.66 (2.51 to 2.71) | 2.48 / 0.989 ms | 2.61 (2.31 to 2.78) **missed in 1 of 3** | 1.95 / 0.745 ms |
| `text` | 5 terms, k = 10,000: times tantivy | ≥ 2.5 | 3.17 (3.01 to 3.28) | 5.06 / 1.59 ms | 3.18 (2.86 to 3.47) | 4.73 / 1.49 ms |
| `text` | 12 terms, k = 10,000: times tantivy | ≥ 2.5 | 4.3 (3.96 to 4.34) | 12.2 / 2.85 ms | 3.98 (3.81 to 4.06) | 10.8 / 2.7 ms |
| `text` | 2 terms with stop words, k = 10,000: times tantivy | ≥ 2.5 | 3.52 (3.37 to 3.53) | 8.52 / 2.53 ms | 3.2 (3.12 to 3.25) | 6.75 / 2.14 ms |
| `text` | 5 terms with stop words, k = 10,000: times tantivy | ≥ 2.5 | 3.52 (3.51 to 3.89) | 18.2 / 5.19 ms | 3.42 (3.17 to 3.46) | 15.3 / 4.61 ms |
| `text` | 12 terms with stop words, k = 10,000: times tantivy | ≥ 2.5 | 4.32 (4.28 to 4.36) | 31.1 / 7.2 ms | 3.84 (3.67 to 3.92) | 30.4 / 7.91 ms |
| `filters` | 1% by `cluster_by`, alone: share of the CPU | ≤ 0.03 | 0.0201 (0.0196 to 0.0213) | 1.1 / 54.9 ms | 0.0293 (0.0206 to 0.0401) **missed in 1 of 3** | 1.35 / 46.1 ms |
| `filters` | 1% by date, alone: share of the CPU | ≤ 0.1 | 0.0633 (0.0466 to 0.0646) | 3.15 / 54.9 ms | 0.0671 (0.0509 to 0.103) **missed in 1 of 3** | 3.11 / 46.1 ms |
| `filters` | 1% by `cluster_by`, 48 at once: share of the CPU | ≤ 0.03 | 0.087 (0.0446 to 0.088) **missed** | 0.373 / 4.44 ms | 0.0435 (0.0385 to 0.0514) **missed** | 0.513 / 11.6 ms |
| `filters` | 1% by date, 48 at once: share of the CPU | ≤ 0.1 | 0.364 (0.244 to 0.488) **missed** | 2.04 / 4.44 ms | 0.184 (0.167 to 0.267) **missed** | 2.13 / 11.6 ms |
| `hybrid` | alone: times its two sides | ≤ 1.3 | 1.04 (0.966 to 1.07) | 52.8 / 49.3 ms | 0.995 (0.677 to 1.27) | 54.1 / 67.4 ms |
| `hybrid` | 48 at once: times its two sides | ≤ 1.3 | 1.53 (1.32 to 1.76) **missed** | 6.67 / 4.72 ms | 1.08 (1 to 1.18) | 10.1 / 9.48 ms |
| `hard` | text: times easy data | ≤ 2 | 0.782 (0.706 to 1.14) | 0.78 / 0.961 ms | 0.817 (0.792 to 0.978) | 0.636 / 0.704 ms |
| `hard` | vector: times easy data | ≤ 2 | 0.921 (0.782 to 1.23) | 4.96 / 5.33 ms | 0.992 (0.941 to 1.08) | 8.4 / 8.2 ms |
| `hard` | mix: times easy data | ≤ 2 | 0.922 (0.837 to 1.32) | 3.1 / 3.28 ms | 0.908 (0.881 to 0.921) | 3.16 / 3.48 ms |
| `rewritten` | text: times fresh | ≤ 1.2 | 1.12 (0.878 to 1.14) | 0.833 / 0.747 ms | 0.988 (0.939 to 1.06) | 0.497 / 0.503 ms |
| `rewritten` | vector: times fresh | ≤ 1.2 | 1.38 (1.07 to 1.45) **missed in 2 of 3** | 5.26 / 4.13 ms | 1.02 (0.996 to 1.12) | 7.79 / 7.82 ms |
| `rewritten` | mix: times fresh | ≤ 1.2 | 1.16 (1 to 1.78) **missed in 1 of 3** | 3.62 / 2.75 ms | 1.02 (0.959 to 1.21) **missed in 1 of 3** | 3.43 / 3.37 ms |
| `loading` | documents a second per core and replica | ≥ 4,000 | 2,905 (2,440 to 3,870) **missed** |  | 6,743 (6,623 to 7,348) |  |
| `meanwhile` | search p99 while loading: times without | ≤ 2 | 2.58 (2.39 to 3.18) **missed** | 164 / 61 ms | 1.22 (1.21 to 1.5) | 68.8 / 54.3 ms |
| `size` | bytes of memory a document, after a start | ≤ 1,200 | 1,052 (1,051 to 1,053) |  | 1,083 (1,083 to 1,084) |  |
| `size` | the same, after some searches | ≤ 1,200 | 1,073 (1,073 to 1,074) |  | 1,103 (1,102 to 1,104) |  |
| `size` | the same, after loading it all | ≤ 1,200 | 1,090 |  | 1,132 |  |
| `size` | disk: times the raw data | ≤ 1.3 | 1.23 | 5,141 / 4,164 | 1.24 | 5,163 / 4,164 |
| `mix` | `tideline bench`: times the baseline | ≥ 3 | not run |  | 7.46 (6.84 to 8.03) | 350 / 47.9 |

![Each figure against its target](../benchmarks/results/targets.png)

## What was measured, and why some fall short

One node holds one shard, and is asked through the HTTP API for ids and scores. It has one core unless said otherwise.

- **`vectors`**: 96 searches at once, so that p99 was 0.4 to 0.9 s at k = 10 and 2.3 to 4.2 s at k = 10,000. FAISS 1.16.1 is `IndexFlatIP`
  in process, at the best of batches of 32, 128 and 512. The ceiling is a bare 8-bit scan of 48 queries. Its AVX2 form is plainer than our
  kernel, so beating it proves little. The design's own experiment, run before each VNNI run, scored 152 to 394 million pairs a
  second, and we reached 85% of that (35 to 165%).
  - Three times FAISS would be 6 ms with AVX2, and the multiplications alone take 4.6. With VNNI it would be about the bare scan's
    own time. A lone search waits for memory. See [the journal](a-faster-sweep.md).
  - At k = 10,000 some 14,700 f32 vectors must be read and scored, which FAISS has done in passing. With the sweep, the bare reads
    use up [all that the target allows](deep-searches.md#why-the-target-stays-out-of-reach). We are far above that floor too,
    by costs of which none is over a quarter.
- **`alone`**: one search keeps 3.5 to 3.7 of 4 cores busy.
- **`text`**: in process, against tantivy 0.27 with one segment. Our time includes the statistics, and 10,000 ids
  in their exact order, where tantivy returns positions. [That cost](cost-of-a-hit.md) leaves short queries little margin.
- **`filters`**, **`hybrid`**: the node's CPU for a search. Among 48, an unfiltered search shares its pass over the codes, and searches with different
  filters have little to share. By `cluster_by`, nine tenths of the cost is the request and its exact scores. A weighted sum's excess has
  [no one cause](filling-the-sweeps.md#filters-and-weighted-sums-still-missed).
- **`hard`**, **`rewritten`**: CPU for a search, 48 at once. The rewrite replaced every document, in a scattered order. Its miss with VNNI is not
  explained, and may be noise: the same fresh corpus cost 3.8 to 6.5 ms in these two rows.
- **`loading`**: 500,000 documents into three nodes with a replica each, on three cores, until merges have ended. Vectors are sent in base64.
  The miss seems to be the machine's: side by side there, once, a document took 313 µs at `88d0225`, before this tuning, and 314 µs now.
- **`meanwhile`**: the default mix at 40% of what four cores can serve, during a load into the same collection. No search missed.
  The load [keeps to a quarter of the cores](loading-and-size.md#a-quarter-of-the-cores), and ran at 4,600 to 6,900 documents a second on the quiet
  machine. On the busy one it ran at 2,600 to 3,500, and we did not trace the miss.
- **`size`**: anonymous memory at rest, so without the page cache. The figure after loading is from one load.
- **`mix`**: from [a run of its own](baseline.md) at `977c70a`, on all 32 cores.

![Keyword searches](../benchmarks/results/text.png)

## A full shard

One shard was grown to five million documents on the AVX2 machine, and searched on four cores with 96 searches at once. Its f32 vectors
were thrown out of the page cache ten times a second. There was time for two runs, and both are given:

| documents | vector, CPU ms | keywords | default mix | the mix's p99, s | vectors cached | memory a document |
|---|---|---|---|---|---|---|
| 1,666,666 | 15.9, 15.5 | 0.78, 0.79 | 10.6, 11.6 | 0.9, 1.1 | 0.5% | 1,130 B |
| 3,333,333 | 29.8, 29.1 | 1.27, 0.98 | 16.5, 15.0 | 1.3, 1.1 | 0.3% | 1,067 B |
| 5,000,000 | 45.2, 41.2 | 1.88, 1.68 | 20.4, 21.0 | 1.5, 1.5 | 0.2% | 1,065 B |

A vector search costs about 2 ms, and 8 ms more for each million documents. Nothing grows faster than the shard. Reading from the
disk is dear, though: the default mix costs 11 ms at the first size, against 3.5 ms for a million documents in the cache.

![Cost by the size of the shard](../benchmarks/results/scale.png)
