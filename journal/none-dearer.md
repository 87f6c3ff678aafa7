# Searches that had become dearer

Planes of codes now begin on a huge page, and a sparse filter's rows have all the planes of their first test fetched ahead.
That brought a 1% filter from 1.2 or 1.3 times its cost in `c7f73982` back to about 1.
Deep searches on a node without spare memory still cost up to 1.8 times what they did, and a vector search of one small matter about 1.1 times.

## The problem, and the method

No kind of search was to cost over 10% more with the [planar codes](planar-codes.md). Earlier checks had been too noisy to tell.

So we built one throwaway program, like the example `scan_cost`, against both versions of the engine. The two processes shared one core of a busy AMD EPYC (Zen 5), without LTO or HTTP.
They took turns at the same new searches, in 9 to 25 batches of under a second each, and every hit's id and score agreed. A figure is the median of the batches' ratios of CPU time.
Two processes of one program differed by up to 6%, so smaller differences mean nothing.

The real embeddings were in four segments of 50,000. The other corpora had 100,000 rows. Searches are for the top 10 with 96 in flight, unless a row says otherwise. Two figures in a cell are two runs.

| new over `c7f73982` | VNNI | AVX2 forced |
|---|---|---|
| **At `d6b526e8`** | | |
| Real, alone | 0.93, 0.88 | 0.99, 0.94 |
| 1% by date, alone | 1.05, 0.96 | 0.99, 0.95 |
| 1% by date | 1.04, 0.97 | 0.98, 0.94 |
| One matter of 2,300 documents | **1.14**, 1.08 | 1.06, 1.09 |
| A sum in that matter | 1.03, 1.07 | 1.01, 1.01 |
| **At `9dbac918`, before the last change below** | | |
| Real | 0.90 | 0.78 |
| A sum | 0.58 | 0.60 |
| Top 1,000 | 0.83 | 0.83 |
| Top 10,000, 64 in flight; alone | 1.05; 1.06 | 0.96; 1.02 |
| With six planes in memory: top 1,000 | **1.28** | **1.30** |
| With six planes: top 10,000, 64 in flight; alone | **1.83; 1.24** | **1.81; 1.42** |
| With six planes: the small matter; a sum in it | **1.23; 1.14** | **1.15**; 1.09 |
| A hundred copies of each vector; alone; 1% | 1.02; 0.98; 1.05 | 0.86; 0.85; 1.03 |
| `hard`; alone; 1% | 0.85; 1.07; **1.18** | 0.83; 1.08; 1.01 |
| Gaussian; alone; 1% | 0.95; 1.05; **1.12** | 0.95; 1.01; 1.05 |

## What each change gained

| change | by itself, as a share of the time before |
|---|---|
| Buffers are aligned to huge pages from 2 MiB up (`9dbac918`). They had asked for those from 4 MiB up, wherever they began. | 1% by date 0.73 to 0.89; a lone search 0.80. Nothing on a million rows in large segments. |
| All planes of a pair's first test are fetched, and not just three (`d6b526e8`) | 1% by date 0.88 to 0.91 |
| With that, a list of pairs waits for 48 in place of 16 | 1% by date 0.97; seven other kinds 0.95 to 1.05 |
| Scattered rows are bounded four at a time, a sum's threshold comes from algebra, and a filter's empty words are cleared at once (`213ab4e9`, `72e92ef3`, `dc279383`) | Not timed apart. Sums and the small matter 0.95 to 0.98, which is within the noise. |
| With those, a surviving passage's siblings are ruled out by their first planes (`d1b21228`) | The top 1,000 of 50,000 documents with four passages 0.82; the top 10 0.97 |

The old codes were one buffer for a segment, and the new ones are twelve. So a segment of under 65,536 rows had lost all its huge pages, and each plane of a scattered row cost a walk of the page tables.
The price of aligning is about two of the process's memory maps for each such buffer. By arithmetic, Linux's usual limit of 65,530 is reached only beyond 60 GB of codes in the smallest such segments.

**Our wrong guess** was that the 1% filter had no regression: the first run gave 0.87. But the allocator had turned huge pages off in both programs, which hurt the old one more. `c7f73982` itself has them.

## What stays dearer

**Six planes.** The top 10,000 of 200,000 then lists 40,000 rows and reads 28,000, against 18,500 and 11,700 with twelve. Reading has a third of the profile, and the rest grows with the lists.
This is the price of half the memory. A node keeps all planes until it uses 65% of its limit, where the old codes had to be in memory whole.

**One small matter** costs 10 to 20 µs more, beside the 190 µs or more that any request costs. Streaming and transposing four planes takes 12%, coding the query 12%, the scout 14% and the `f32` rows 8%.
Neither a smaller scout, nor none, nor other prices in the plan changed the total.

## Planted errors

No bound is new. Each of these failed a test: a probe is dropped when its bound equals its threshold; the wrong sibling of a passage is skipped; a sum's vector threshold is 0.01 too high.
A fourth, which tests siblings against the survivor's upper bound, passed. It is no error, since that upper bound then covers them.
