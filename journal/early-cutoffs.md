# Early cutoffs

Nodes report estimates from their codes, the coordinator predicts a cutoff for any k from them, and f32 rows are read
after a last cutoff. The sample behind a prediction is simply what the nodes have scanned so far: ids are hashed to
nodes, and each node begins at a random slice, so even the worst layout has a known chance of a repair. A large shard then reads 1.0 to 1.2
times the rows that the final cutoff needs, but takes 1.3 to 1.5 times its CPU, where we had aimed at 1.1.

Figures are from an AMD EPYC (Zen 5, VNNI) whose other cores were overloaded, in an optimised build without LTO.
CPU times vary by 10 to 20% between runs there. Counts don't.

## The problem

The cutoff used to be the k-th best exact score so far. A profile of a full shard showed that this saved 2% of the CPU, where
the final cutoff would save 17%, and the top 10,000 never got one. Exact scores also meant reading rows early.
With six planes in memory a shard reads 14 to 16 rows for its own top 3.

## The sample

[The first prediction](predicted-cutoffs.md) treated the start of a scan as a binomial sample, and failed, because slices are sorted by matter.

| option | cost | the cutoff's rank at 400 shards, by arithmetic: top 10; top 10,000 |
|---|---|---|
| A copy of a thirty-second of the codes, chosen by the ids' hashes, as [the format](segment-format-2.md) planned | 13 pinned bytes a document. A second scan of those rows, with no cutoff, which needs company of its own. | about 13 k; 1.2 k |
| **What has been scanned, as a cluster sample** | Nothing | after a thirty-second, about 13 k; 2 k. It then rises. |

The second rests on the same hash. It deals the winners to the nodes at random. If a node begins at a random slice, each of its
winners has been seen with the chance that its progress says, and at worst it has seen all of them or none. That multiplies
the variance by 1 + (k − 1) / nodes, the design effect, which is 1.02 for the top 10 of 400 and 26 for the top 10,000.
The first prediction had left that factor out. `winners_among_scanned` takes the binomial tail of correspondingly fewer, heavier units.
That is an approximation, which a test compares with the worst case. It allows 5 misses in 10,000 for each cutoff.

We did not build the copy. We handed over the cutoff that it would give, for nothing, on 600,000 rows (one run each):

| rank of a cutoff that comes with the request | k | 4 k | 13 k | 100 k | no cutoff |
|---|---|---|---|---|---|
| CPU ms, top 10 | 0.42 | 0.44 | 0.46 | 0.56 | 1.07 |

So the copy would be 10% from the final cutoff before its own scan was paid for. It would do better than the cluster sample on a few nodes with a large k,
where the worst case allows no prediction. With three nodes and the top 1,000 nobody reports, and each node's own speculation does the work.

Two things had to change to keep the sample fair. A text scan reports the share that it has *begun*, since its candidates come before a slice ends. And a filtered
search no longer [sweeps its matter out of turn](fuller-passes.md), which would have put the popular matters first on every node.

## Estimates, and the last cutoff

An estimate is the middle of a row's bounds, less 5.5 / √dimensions of the way to the lower one. With six planes the bounds are wide, and
estimates of the winners are low. So at the end of its sweep a node reads the rows whose estimate passes the cutoff while their lower bound doesn't,
reports again, and parks. When nine tenths of the shards have swept, the coordinator sends the last cutoff.

- **Four fifths** gave 13,150 hits for the top 10,000, and nine tenths 12,610.
- **A fixed wait of 200 ms** for that cutoff failed an overload test, with 746 searches in time where 800 were needed. A scan now waits as long again as it has taken, from 20 to 200 ms.
- **A margin for rounding** was missing at first. With all vectors equal the bounds are a few ulps apart, an estimate was two ulps high, and a search was repaired.
- **A repair** after a wrong prediction has fewer than k hits, and so no proven cutoff. It asks for quotas. The cutoff before the wrong one may be wrong too, and would save little.

## The start of a scan

Our wrong guess was that the cutoff's rank is what matters. The first measurement showed no gain in CPU at all. The table above says why:
a cutoff a hundred times too low costs 0.14 ms, and having none costs 0.65. Four threads each began a slice with only lower bounds to prune by.
So a scan now speculates from its own estimates within a slice, and early in a scan from a higher rank. By itself, on 600,000 rows without cutoffs:

| CPU ms, two runs each | top 10 | top 1,000 | top 10,000 |
|---|---|---|---|
| before | 1.18, 1.15 | 1.45, 1.45 | 2.31, 2.28 |
| after | 0.81, 0.82 | 0.95, 0.90 | 1.28, 1.33 |

## Results

One real shard of 1.9 million `embedding` documents of 20 words, as one of 400, on four cores. Its memory limit left no room for the late planes.
Cutoffs came 10 ms after their reports, and every answer was checked. The machine had no disk for five million.

    one_of_many FOLDER --memory-mib 1900 --kind vector --in-one-matter 0 --k 10,1000,10000 --clients 512 --seconds 2 --searches 1000
    one_of_many FOLDER --memory-mib 1900 --clients 1024 --seconds 2 --searches 3000 --cutoffs none,lost,streamed,final

| | quota only | streamed | final, with the request |
|---|---|---|---|
| CPU ms, top 10 | 1.89, 1.89, 1.90 | 1.62, 1.45, 1.79 | 1.07, 1.12, 1.16 |
| top 1,000 | 2.25, 2.40, 2.18 | 2.13, 2.02, 1.94 | 1.63, 1.33, 1.30 |
| top 10,000 | 2.31, 2.78, 2.59 | 2.24, 2.43, 2.41 | 1.68, 1.78, 1.87 |
| the default mix | 1.09, 1.10, 1.02 | 1.00, 0.99, 0.82 | 0.74, 0.67, 0.59 |
| Rows read: top 10; 1,000; 10,000; the mix | 16; 42; 171; 11.4 | 1.6; 17; 107; 3.0 | 1.6; 15; 87; 2.5 |
| Hits sent by the shard: top 10; 1,000; 10,000 | 3; 12; 49 | 0.02; 2.8; 31.5 | 0.01; 2.0; 25.9 |

With every cutoff lost the mix took 1.16, 1.20 and 0.98 ms, and read 11.5 rows. The played shards are a model: their scores are extrapolated from the real shard's,
and they scan in step with it. Real nodes' passes begin up to 250 ms apart, which helps the late ones and hurts the early ones.
The real shard overran its quota in 0.35% of the mix, with or without cutoffs. That is far more than the hash allows, so the model must at times make the other shards too poor,
and this benchmark says nothing about the rate of repairs.

We also ran 400 real nodes in one process, with 250 documents each and reports forced on (`cutoffs 400 100000 768 winners-in-one-matter 4 2`). Each figure is the mean of only four vector searches.

| hits that reach the coordinator | quota only | streamed | final |
|---|---|---|---|
| top 10 | 1,200 | 576 | 10 |
| top 1,000 | 4,800 | 1,450 | 1,000 |
| top 10,000 | 19,600 | 11,752 | 10,001 |

Rows read for the top 10,000 were 25,059, 15,685 and 13,300, and for the top 10 they were 1,654, 979 and 18. A weighted sum's top 10,000 brought 13,071 hits. No search was repaired.
Most of these tiny scans of a top 10 have fewer than eight rows to read, and so don't wait. Streaming took up to 18% more CPU here, which is why small shards don't report by default.

## What is left

The streamed scan costs 0.5 to 0.7 ms more than the final cutoff's, and 0.45 ms more with no delay at all. The profile has it in the kernel: close products take 11% against 4%.
It seems to be a fixed cost of the first eight slices or so, and of eight frames, so it should be a smaller share of a full shard. We did not measure that.
A filtered scan is over before any cutoff but the last can arrive.

The next thing to try is a scout: sweep some 2,000 rows on arrival, report, and join the pass only when the first cutoff has come.
That would use the time for which a search is held anyway. We estimate that it saves under half of the gap.

## Nine tenths are too many for three nodes

Waiting for nine tenths of the shards before the last cutoff meant, on three nodes, waiting for all of them. One late node then kept the other two waiting, so it no longer stood out, and later searches met it again.
`a_node_that_answers_probes_but_is_behind_gets_no_searches` caught that. The quorum now rises above four fifths only as far as one node can still be missing.
