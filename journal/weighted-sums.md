# Weighted sums: the best texts first

A weighted sum first finds its best texts, once for the whole shard, and bounds those documents' vectors one by one. Every other
document has at most an ordinary text score, so the rest is a plain vector sweep with one threshold, and only its survivors have
their text looked up. That made a sum about a quarter cheaper together with the new codes, but it still costs 1.6 to 2.1 times a
vector search on small shards, where the aim was 1.3.

All figures are CPU time on one thread of a Zen 5, in process, with 64 searches in flight. The corpus has the shape `embedding`, and k is
3, 5, 12 or 49, as a shard's quotas are. **The machine was overloaded** (load average about 70 on 32 cores), so differences under a fifth are noise.
The harness was a throwaway like the example `scan_cost`, with texts of 200 words. It hashed every hit's id and score, and all versions agreed.

## The problem

On a full shard, unfiltered sums were 4.4% of the requests and 22% of the CPU. Each of 318 slices opened the lists anew and scored the slice's text
down to what its vectors needed. The ordinary text score was learnt on the way, and documents that exceeded it were swept again.

## The design

It follows Fagin's threshold algorithm.

1. After the filter, the job finds every match whose text reaches some level. The level rises as it goes, so that about `sqrt(k n) / 4` of the `n` documents seen so far reach it.
2. The vectors of the `8 (k + 1)` very best are bounded. The estimate that `k + 1` of them reach is the first *speculative* cutoff, so it needs no proof of its own.
3. In each slice, a best text has its own threshold for the vector. It is tested after one plane, after three, and after all.
4. The other documents are swept with the threshold that an ordinary text needs. Survivors are looked up in the lists, which the job opens once for each segment.
5. If an ordinary text would be enough with a vector score of 0, the documents without a vector have their text scored too.

Flat text scores need no second way. The cutoff is at least the level plus the k-th best vector among the `m` best texts. So unless the two sides
disagree, about `k n / m` others survive, however flat the scores are. That is also where the square root comes from. If they do disagree, survivors
are looked up in batches that double, which lets the threshold rise within the slice.

The sweep's threshold is derived from the shortlist's, so a cutoff from the coordinator speeds a sum as it does a vector search. It doesn't speed step 1.

## What each step gained

Milliseconds for 400,000 documents, with the new codes. A vector search took 0.43 to 0.64 in the same runs.

| best texts, over `sqrt(k n)` | 0.12 | 0.25 | 0.5 | 1 | 2 |
|---|---|---|---|---|---|
| `ecb41807`: all planes for each best text | 2.2 | 1.3 | 1.3 | 1.4 | 1.85 |
| `830df3a2`: step 3 | | | 1.1 | 1.3 | 1.5 |
| `a4c150cc`: step 2 for more searches, batches that double, best texts left out of the sweep | | 0.77 to 0.84 | 0.86 to 1.1 | 1.1 | |

**A wrong guess.** We expected many best texts to pay once each was cheap, since a lower level shortens the sweep. But finding them costs more than bounding them.
What had made few of them dear was something else: without a first cutoff, the first slice kept all its 16,384 documents. We also expected the best number to
depend on the query's length. For 1, 2, 3, 5 and 12 words it was the same, within the noise.

## Where it ended

On searches that we had not tuned to, in three runs each. The files were on the simulated disk, in memory.

| 400,000 documents | vector search | sum | vector search, one matter | sum, one matter |
|---|---|---|---|---|
| `c7f73982` | 0.76, 0.72, 0.71 | 1.20, 1.12, 1.26 | 0.22, 0.20, 0.16 | 0.37, 0.31, 0.30 |
| now | 0.45, 0.44, 0.46 | 0.97, 0.93, 0.92 | 0.26, 0.28, 0.29 | 0.45, 0.38, 0.38 |
| now, with real files, twice | 0.50, 0.43 | 0.77, 0.73 | | |
| now, 800,000 documents | 0.85, 0.81, 0.86 | 1.56, 1.82, 1.78 | 0.38, 0.38, 0.39 | 0.53, 0.56, 0.49 |

**So the aim is missed at these sizes.** What a sum costs beyond a vector search was 0.45 ms, and is 0.3 to 0.5. Within one matter both kinds are dearer than they were.
A full shard was not measured. There the best texts are a 3.5 times smaller share of the documents, and the old way's cost for each slice counted for more.

The roofline is the sweep plus a text search, and a text search alone is now a fifth to a quarter of a vector search. So 1.3 needs a sweep that is much cheaper than a vector search's.
It is only about a tenth cheaper. The rest of the profile is flat: the planes of single rows take 9%, decoding 3%, and no other function as much.

Not tried: leaving stop words out of step 1 and adding their bound to the ordinary score, and choosing the level from the first slices' survivors.

## Planted errors

Each of these made `sums_whose_sides_agree_or_disagree_lose_no_hit` fail. The older test of speculative cutoffs, which also has sums, noticed only five.

| where | error |
|---|---|
| The ordinary score | Taken as 0. Taken 2% too low. |
| The best texts | Those within 2% of the level are dropped. They stay in the sweep. A slice that is swept again lists them again. Their thresholds assume a tenth less text. |
| The sweep's threshold | Never negative. |
| Look-ups | The text that is needed follows from the lowest vector bound, and not the highest. |
| Documents without a vector | Never scored. Scored again if they are best texts. |
