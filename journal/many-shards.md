# Many shards on one node

A node now takes the views of replicas that have caught up without a future for each, looks terms up across shards in one
pipeline, and finds a matter in a small table. From eight shards on it sends their endings in one frame, which the coordinator unpacks
into the same replies, so the proof is unchanged. That took about a third off a search of 400 shards, but at `3b5b829` it still costs 7 to 8 times a search of one, where the aim was 6.

## The problem

A search inside one matter still asks every shard. With 200,000 documents on one node, 400 shards cost about 15 times the CPU of one, or
some 30 µs a shard on a busy Zen 5, where each shard has a few documents of the matter. A profile of the default mix gave:

| | share |
|---|---|
| finding terms, once for the statistics and once to score | 22% |
| vectors: preparing the query for each block, the sweep, exact scores | 16% |
| a frame for each shard: encoding, a task, decoding, a channel | 14% |
| a future for each view, with two timers and three subscriptions | 12% |
| finding the matter in each segment's column | 10% |
| the coordinator's maps and vectors of shards | 8% |

Nearly all of it was cache misses, each waiting for the last. There was little arithmetic.

## What was tried

**Fewer objects for each shard** (`0f512ab`). `Replication::views_at_once` answers for replicas that need no waiting, and the others go the old way.
Statistics are worked out for all those shards in one batch of look-ups, and no list is fetched ahead unless it will be read. Small slices of text share
their look-ups too. Endings that are alike travel as one `Frame::Batch`. On the busy machine 11.4 to 13.1 ms became 8.6.

A single ending for all of a node's shards would also save the coordinator its work for each. It lost [before](fixed-cost.md), because failover makes
such sets overlap and the proof would have to partition them. A batch is only a way to send the same replies.

**A table of matters** (`index/src/segment/clusters.rs`). In four pairs of runs, 10.7, 10.4, 10.2 and 8.2 ms became 9.3, 10.0, 8.0 and 7.1.

## Where it ended

`benchmarks/many_shards.py`, in milliseconds of CPU a search. Each program is driven by its own `tideline bench`.

| | 1 shard, now | 1 shard, `005fbfd` | 400 shards, now | 400 shards, `005fbfd` |
|---|---|---|---|---|
| an idle Zen 3, two cores, at `aa0e35e` | 0.73, 0.88, 0.68 | 0.52, 0.60, 0.57 | 3.86, 4.98, 5.37 | 5.78, 9.58, 7.53 |
| a busy Zen 5, one core, at `f300eb3` | 0.81, 0.72, 0.79, 0.68 | 0.48, 0.55, 0.67, 0.65 | 7.82, 8.42, 6.66, 7.40 | 11.2, 13.0, 11.4, 13.9 |

The first row would give 5 to 8 times, but for a bad reason. **One shard has become slower**, by 5 to 70% in these pairs of runs. In the first row the node had just started, and
a profile of such a start shows a tenth of its time going to fitting a basis for its vectors. The script now waits for that, as it did for the second row. We did not find the cause of the rest: no
function stands out in the profile, and these releases differ in much else that each request passes through, such as HTTP/2, tagged frames and the scheduler.

## Again, at `3b5b829`

The same script on two cores of an idle Zen 3, with the two commits in turn. Each run started a fresh node and sent it the same sequence of searches for 5 s. No answer was checked.

| commit | 1 shard | 400 shards | 400 shards, in times one |
|---|---|---|---|
| `005fbfd` | 0.54, 0.62, 0.64 | 8.21, 5.69, 7.46 | 15.2, 9.2, 11.7 |
| `3b5b829` | 0.61, 0.69, 0.66 | 4.14, 4.89, 5.54 | 6.8, 7.1, 8.4 |

By the medians 400 shards cost 7.4 times one, so **the target of 6 is missed**. They cost two thirds of what they did at `005fbfd`, though runs of one commit differ by a third or more.
One shard was to get no slower, and that is missed too: it took 3 to 13% more in each pair, though the ranges overlap. [Most of that is HTTP/2](cpu-of-the-default-mix.md#the-causes-of-the-fall), by an earlier measurement.

## Why it is still short

After the first change, finding terms and their lists was 27%: two look-ups for each term and shard, each of four cache misses, in 400 dictionaries that no cache holds.
Vectors were 20% and the column 13%, and no other function had 2.5%. Keeping the first look-up for the scorer might save 6% more. To get much further, small shards would have to share a dictionary
and blocks of codes, and then they could no longer be moved or copied alone. At the size that we aim for, a node scans one to three shards for a search, and none of this matters much.

A profile of `tideline bench` on three nodes showed no fixed cost worth a change of its own. Vectors took 40% and the kernel 13%. Statistics had 2.5%, decoding frames 1.6%,
signing the receipt 0.8%, and nothing else outside the scan had 1%.
