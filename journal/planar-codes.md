# Planar codes

A rotated row is coded in steps that belong to the basis, so a sweep adds up integers to a depth that it has planned for each query, and tests once. Each query plans
its depth from its threshold, with a model of one parameter that it corrects as it goes. On a Zen 5 that is about 1.5 times as fast as the prefix codes were, and only half of
the planes need to be in memory.

The proof is in `crates/engine/vectors/src/planar/bound.rs`, and that of AVX2's narrow sums in `crates/engine/kernels/src/planes/kernel/avx2.rs`. Commit `c6d3deaf` brought these
codes and removed the [old kernel](principal-prefixes.md). Unless it says otherwise, a time is from one core of an AMD EPYC (Zen 5) at a load average of 20 to 70, where it wanders by a third.
*Real* is 196,608 mpnet embeddings with short texts as queries, and *shape* as many rows of the corpus `embedding`. Both are repeated to a million rows. **No machine with AMX was at hand.**

## The problem

The sweep took 55% of a full shard's CPU, and was 4.5 to 5 times from its roofline on a Xeon. Each row had a step for each plane, so every plane's sums went through `f32` and a test.
A trial in C, with the design of [segment format 2](segment-format-2.md), was 2.2 times faster on that Xeon with VNNI. It had no proof, no filters and no outliers.

## Whose units?

A row's two measures are bytes. Their units could belong to each 1,024 rows, as in the trial, or to the basis, which lets a query be coded once and a merge copy bytes. The design
allowed the basis's units to lose 10%. These are the percentages of rows that pass the test, counted in NumPy for 48 queries at a cutoff of 1e-5. *Uneven* is the real rows times a
log-normal length, with σ = 0.3.

| rows | dimensions | exact measures | a block's units | the basis's units | and with the fold below (kept) |
|---|---|---|---|---|---|
| real | 128 | 9.92 | 10.21 | 10.43 | 10.24 |
| real | 256 | 0.263 | 0.299 | 0.319 | 0.289 |
| uneven | 128 | 0.772 | 0.843 | 0.906 | 0.821 |
| uneven | 256 | 0.021 | 0.023 | 0.026 | 0.039 |

We had expected the rounding of the tails to matter. What does is the *query's* rounding, which is multiplied by the length of the row's code. The trial took the longest code of a block for that, and a
basis would need the longest of all. So the byte for the row's loss now covers that length too, at no cost in the kernel. That loses only in the last line, where we think that long rows were clipped.
The fit therefore chooses the steps with which the worst ordinary rows lose least. We did not count again with those.

## Three more things in the code

- **The first plane's axes are mixed.** No test falls within it, and a query's eight bits go further if no dimension stands out. It is part of the matrix, and so free. We had reckoned on a third of the query's
  rounding. It lets 4% fewer real rows pass at 128 dimensions, and 9% at 256.
- **The part along the axis has two bytes.** With one, an old test of rows that lean twenty times their rest, at lengths from 0.5 to 2, found bounds 169 times as wide as without the lean.
  A second coordinate and a wider first integer of the query brought that to 6 times, and a weight of its own and a finer margin to 2.2. Prefix codes had an `f32` there, and stayed under 1.5.
- **No mean but that one.** The design had a mean for each dimension. But a query's part along the mean would then land in the weak planes, since unit vectors hardly vary in that direction.
  The axis, which the old proof already covered, takes it out of both sides.

Outliers have whole codes along the basis's axis, so a query is coded for them once. By the size of their blocks, the real rows have none, and `hard` about three in 10,000.
In a basis's cost an outlier counts as 4, and a row that is too small for the steps as 1. So a basis stops suiting rows at about 1.5% of outliers, with no rule of its own.

The first fit of real rows was unsound. It made room for the axis by leaving out the weakest dimension, and we believe that mpnet has dead ones, in which the axis has nothing. It now leaves out the one nearest to the axis.

## Planning

The trial swept a sample block at every depth, again and again. We take the share of rows that pass to be `exp((origin + radius − threshold) / scale)`. The radius at each cut and the scale
come from the query and the basis. After each block the origin moves half way to what was seen. A plan costs about 1% of a sweep, and follows a new cutoff at once.

The same sum of costs decides how many planes are streamed, and whether a query has a dense part at all. So a lone search, a sparse filter and a deep search need no paths of their own:

| real rows, VNNI | dimensions multiplied | planes streamed | rows that go on as pairs |
|---|---|---|---|
| 64 queries, rank 1 | 129 | 3.5 | 0.38% |
| alone, rank 1 | 94 | 1.5 | 3.7% |
| 64 queries, rank 200 | 302 | 6 | 0.94% |
| 1% of the rows | 0 | 0 | all that are wanted |

## The roofline, and what each step gained

A core does 450 billion multiply-adds a second with VNNI and 195 billion with AVX2, and reads 32 GB a second. So 134 dimensions cost 0.30 ns a pair with VNNI, and 128 cost 0.66 with AVX2.
A lone search that streams 1.5 planes needs 3.2 ns a row.

| ns a pair, 64 queries on the shape | multiplying and testing | transposing | pairs | the rest | all | share of the roofline |
|---|---|---|---|---|---|---|
| VNNI | 0.35 to 0.38 | 0.04 | 0.11 | 0.07 | 0.59 to 0.61 | 50%; the kernel alone 80 to 85% |
| AVX2 | 1.04 | 0.07 | 0.25 | 0.14 | 1.4 to 1.5 | 45%; 63% |

| change | by itself |
|---|---|
| Fetches spread among the products. We first asked for a group's 128 lines at once, and this processor seems to drop most of such a burst. | Alone 11.4 to 5.9 ns; with 16 queries 1.5 to 1.15 |
| Fetching one group ahead into the first-level cache, in place of two into the second | Transposing 0.08 to 0.05 ns; alone 7.0 to 6.2 |
| For one query, AVX2 adds up each row's lanes and transposes nothing | From 13 to 20% slower than the old kernel to 30% faster |
| Planes that only pairs need are streamed too, if the pairs are many | 5% at rank 1,400 |
| The filter is applied in the dense test | Listing the pairs 0.14 to 0.11 ns at rank 200 |
| Four pairs side by side, with a third of the instructions | Their share of a deep search 16% to 13.5%. They wait for the second-level cache. |
| Not kept: a pair's test priced at 11 ns in place of 5 | No clear change. The cost is flat near its least. |

Old and new side by side, with the cutoff known, in ns a pair. Each range is over two or three runs made while the kernel was tuned.

| | VNNI, old | new | AVX2, old | new |
|---|---|---|---|---|
| real, 64 queries, rank 1 | 0.84 to 0.96 | 0.59 to 0.75 | 1.8 to 2.2 | 1.2 to 1.8 |
| real, 64 queries, rank 200 | 1.9 to 2.2 | 1.6 to 1.9 | 3.7 | **4.4** |
| real, alone | 6.1 to 6.8 | 4.2 to 6.4 | 6.5 | 4.5 |
| real, alone, 1% of the rows | 75 | 68 | | |
| `hard`, 64 queries | 0.45 | 0.36 | 1.04 | 0.78 |
| `hard`, alone | 4.1 | 3.2 to 3.6 | 4.4 | 3.2 |

The trial's 2.2 did not carry over, because the old kernel is more than twice as quick here as on the Xeon: at a third of the new roofline, and not a fifth. With AVX2 a query must be so coarse
that its sums fit 16 bits, and at rank 200 over three times as many rows pass as with VNNI. Whole searches gained there all the same ([the next entry](scoring-together.md)).

Two ideas are left, each worth about a tenth by arithmetic. Sums could be shifted after the first plane, so that the query's weak dimensions get a finer unit. And a stripe with a survivor could go on in registers.

## Whole searches

These went through HTTP to one core of `43a0d134`, built without link-time optimisation. They are CPU ms a search, from three runs. The load average was 60 for the million, and 100 to 400 for the others.

The top 10 of a million rows of the shape cost 1.0 to 1.8 ms with 96 in flight, and 10.9 to 12.5 alone. FAISS took 8.9 to 10.0 ms for a million real rows, right afterwards. **That is 5 to 10 times, and the target was 12.** The dense kernel had 42% of the time,
the rest of the sweep 19%, the other work of the scan threads 19%, and HTTP with the receipt 20%. The target leaves 0.78 ms, of which the dense kernel, at over 80% of the core's peak, takes 0.5.

| 120,000 documents | top 10: old | new | top 1,000: old | new | old is |
|---|---|---|---|---|---|
| `hard` | 0.36 to 0.54 | 0.37 to 0.39 | 1.7 to 2.1 | 1.5 to 1.7 | the last code with the old sweep, built alike |
| A hundred copies of each vector | 0.49 to 0.60 | **0.61 to 0.90** | 1.8 to 2.3 | 1.3 to 2.1 | the same |
| Gaussian, whose codes and kernel are unchanged | 0.73 to 0.82 | 0.75 to 0.92 | 1.8 to 2.6 | 1.9 to 3.1 | release 0.6.0, with link-time optimisation |

Lone searches of these varied by a factor of two to four between runs, which shows nothing. So the target of at most 10% more is **not confirmed** for them or for Gaussian rows, and **the duplicates miss it**: a run under
the profiler found 16%, with the sweep at 36% of the time in place of 30%. Two thirds of that sweep lay outside the dense kernel. We have not mended it.

## Small searches

A search of about 2,000 documents costs up to a fifth more than in 0.6.0, and two attempts did not mend that. These are CPU µs for a top 10 of 200,000 real rows, in process, with VNNI and all planes in memory.
Both programs are `scan_cost` with more searches, the same allocator and no link-time optimisation. Each cell has the median and the range of five runs in turn, with new queries each time, on one core at a load average of 8.

| | `c7f73982` | `67e3c9eb` | with a shorter first plan | and with reserved lists |
|---|---|---|---|---|
| One matter, alone | 84 (79 to 97) | 90 (88 to 108) | 103 (93 to 123) | 100 (88 to 106) |
| One matter, 96 at a time | 85 (79 to 121) | 91 (90 to 126) | 96 (91 to 104) | 98 (89 to 104) |
| A sum there, alone | 119 (110 to 178) | 136 (129 to 151) | 155 (135 to 173) | 152 (130 to 191) |
| A sum there, 96 at a time | 122 (110 to 178) | 137 (133 to 154) | 138 (127 to 177) | 149 (129 to 172) |
| 1% by date, alone | 229 (193 to 303) | 234 (230 to 318) | 245 (219 to 264) | 253 (222 to 286) |
| 120,000 rows, about a hundred copies of each, 96 at a time | 307 (276 to 316) | 269 (243 to 375) | 268 (244 to 294) | 287 (223 to 309) |

By the medians a vector search in one matter is 7% dearer, a sum 12 to 14% and the date filter 2%. By the best runs they are 11 to 14%, 17 to 21% and 19% dearer. **So the sum misses the limit of 10%, and the other two may.**
Single runs that were not held to one core were worse: up to 35%, 50% and 32%, and 42% for the date filter in company. The duplicates were not dearer here, which leaves their loss through HTTP unexplained.
Nor was the unfiltered top 10 in company, at 277 to 323 against 352 to 453, in three runs not held to one core.

We had guessed at the cost of rotating and coding the query, but the profile shows no rise there, and a top 10 takes no sample. Then we tried two changes, and kept neither, since neither gained:

- **A shorter first plan.** A query's first plan has no threshold, so 512 rows go through all planes. We ended it after the groups that hold 48 wanted rows.
- **Reserved lists.** Allocation had risen in the profile, so each list of pairs began with room for 192.

In one matter the profile is flat, with no function above 8%. A sum has one new cost: `least_enough` bisects whenever the threshold rises, for about 4 µs a search.
With the date filter most of the scan's time is in the three functions that fetch and multiply scattered lines. They ask for those in bursts, and spreading the fetches, as the dense part does, is untried.

## AMX

The kernel is written against six instructions, and a twin in plain Rust carries them out on every machine. A node with AMX runs both on a trial when it starts, and uses VNNI unless all sums agree.
The disassembly is as intended. But the real instructions have never run, and their cost in the plan is the C trial's. NEON passes the tests under QEMU, and its speed is unknown too.

## Six planes

A fit pins the planes after which an ordinary row's and query's tails add less than one deviation of the scores, and at least half. That gave six for the real rows, the shape and `hard`, and all for a flat spectrum.
With six, 4.6 real rows reach the best score in place of 1.5, and 683 the 200th in place of 262. So a sweep tells each late plane how many rows it has kept without it, and a node with spare memory pins it.

A query whose tail adds over two deviations first has its rows counted. If more than one in 32 is left in a block, the other planes are read for that block, and a merge copies them in the same way. The read is synchronous,
and such a search joins no shared pass. The bounds hold without a plane that can't be read. We did not time this against a slow disk.

## Prefix codes

| option | reader | until the file is rewritten |
|---|---|---|
| Keep the old kernel | 1,400 lines, for four instruction sets | As before |
| Plain code, a row at a time | about 150 | Over ten times slower, by arithmetic |
| Code the `f32` rows again, whole | about 10 | Three times slower, and every start reads all vectors |
| **Convert them to planar codes when they are opened** | 130 | The new kernel, with bounds about twice as wide |

A rolling upgrade happens under load, so it must not triple the cost of a search. A folder of 200,000 real vectors from 0.6.0 gave the same ids and scores for 198 searches (k = 10, 1,000 and 10,000) with 0.6.0, right
after the new program's start, and after the rewrite.

## Do the tests notice?

`planar/bound/tests.rs` makes each use of Cauchy-Schwarz an equality, and plants seven errors in every run. One is a loss cut by a tenth, which the trial's test missed. These were also planted in the code, one at a time,
and each failed a test: a row's tail or loss rounded to the nearest, and the query's two factors likewise; the query's second coordinate left out; a threshold not taken from the `f32` before it; an outlier shown from the planes;
the old loss left out of a converted row; 65 as AVX2's largest integer; a signed clamp in its test; and the first integer's upper bits left out.

## The figures of the codes before

These are of release 0.6.0. This table gives the node's CPU time for a search through HTTP, in milliseconds, with 48 or 96 searches in flight. For a search that is alone it gives the
latency. Each figure is the median of three runs of `benchmarks/prefixes.py` on a quiet Zen 3. FAISS 1.16.1 is `IndexFlatIP` inside its own process, and ran once.

| search | a million of the shape `embedding` | FAISS on those | 300,000 `hard` | 300,000 Gaussian | 200,000 of the default corpus |
|---|---|---|---|---|---|
| top 10 | 3.2 | 17.5 | 0.74 | 2.7 | 1.8 |
| top 10, alone | 11.9 | 186 | 2.4 | 13.5 | 10.9 |
| top 1,000 | 8.6 | 18.5 | 3.8 | | 3.7 |
| weighted sum, top 10 | 5.1 | | | | 2.4 |
| the default mix | 2.3 | | 1.0 | | 1.1 |
| 1% of the documents, by `cluster_by` | 0.43 | | 0.31 | | 0.32 |
| 1% of the documents, by date | 1.6 | | 0.70 | 0.89 | 0.71 |

The last two corpora have no basis. For the top 1,000 of 200,000 real embeddings, FAISS was the faster, at 2.2 ms against 2.9 on a busy machine.
