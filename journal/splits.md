# Splitting shards

A split builds the new shards beside the old ones, as a move builds its target beside its source, and every write goes to both until the new ones have caught up.
A new shard is an ordinary shard with the history that it would always have had, and gets its first files from the code that merges segments.
The whole collection then switches in one entry of the log, and the old shards stay readable until no request needs them.

## The problem

A collection that was made on three nodes got four shards, and so could never use more than twelve nodes. To get more, an operator had to release its legal
holds, drop it and restore it. It was closed meanwhile, and a write after the backup was lost without a warning.

Three things resist a split. The log can't derive a child's hash chain, since it has only one digest for each of a parent's writes. Parts, notes and folders name a
shard by its index, which would come to mean other documents. And a request that began before the switch still asks the old shards.

## The options

Only the last was built. The others were rejected by reasoning, so they have no figures.

| option | why not |
|---|---|
| Children follow their parent locally, and writes pause for the switch | The pause must cover a checkpoint and a report of every replica, and any fault stretches it. |
| Cut parts by child, and let the parent apply several parts for one write | Queues, notes, leases and the salvage all assume one part for each write and shard. |
| Switch one parent at a time | It needs less room. But shards then have unequal shares, which quotas, guessed statistics and cutoffs would all have to weigh. |
| Keep children on their parent's nodes, and move them afterwards | The nodes that need a split are the full ones. Each would also do the same work, and no parent could move meanwhile. |
| **Children are ordinary shards anywhere, and writes go to both** | It needs room for a second copy in the cluster, and stores each write twice for a while. |

The last one reuses the most. Rejoining, copying, repairs, trimming, erasure and the roll call treat a child like any shard, and `consensus` has no line about splits.
[The safety page](../docs/explanation/safety/splits.md) has the steps.

## Smaller decisions

- **A new id, and no new field.** The first plan added a generation to `ShardRef`, requests, commits and the headers of parts. Putting the number of shards into the upper half of
  `ShardId` changes none of those formats. The price is that an id is no longer an index.
- **The chain comes first, and the files later.** One pass over a parent's rows gives all its children's chains, and checks the parent's own. From then on the log knows each child's chain
  at every write, so any later checkpoint of the parent can be divided. Nothing has to be cut at a write's number, and a slow child's queue can be trimmed.
- **Parents linger, and no request is retried.** A retry was needed at more than a dozen entry points, would have copied every search, and would have missed the next one to be written.
- **The switch waits for all replicas.** A majority is safe, but would leave the others' nodes unready, and the shard with fewer copies than before.
- **A child fits its own basis.** Copying the parent's codes would be quicker, but a purge in a sibling would never reach that basis.

## What the simulation found

| seed | fault | cure |
|---|---|---|
| `splits-and-lost-log` 130000022 | A lost write's note was kept. A later split deleted the checkpoint that it followed, and the salvage withheld the document. | The salvage computes the parent's chain from its children. |
| `splits-and-lost-log` 130001260 | A kept note had outlasted its part, and hid the link that was computed so. | Notes of writes that the children have saved are skipped. |
| `splits` 130000830 | A node lost a child by a cancellation, and got it again by a move in the next split. It stayed in `erasing` for good. | The new child takes over the former holders. |
| `splits` 130001094 | A report of about fifty replicas was larger than the 4 KiB that a reply of the log may have amid shortages. | The small settings limit a report to 20. |

These seeds replayed only at the commits of that time.

## Planted errors

| error | runs of the simulation that failed | test that tells its story |
|---|---|---|
| A commit without the children's parts is accepted | 4 of 12 | |
| A child's files lack the patches | 4 of 6 | |
| The switch waits for nothing | 26 of 30 | |
| The salvage reads each generation by itself | 15 of 20 | |
| The switch waits for one replica of each child | 0 of 40 | failed |
| It doesn't wait for the writes that have no notes | 0 of 40 | failed |
| A child doesn't learn of earlier purges | 0 of 30 | added, and failed |
| Purges miss a parent's quarantined data | 0 of 30 | added, and failed |
| Children get no commit notes before the switch | 0 of 40 | added, and failed |
| Retiring doesn't start a sweep of the parts | 0 of 30 | an assertion was added afterwards |

I expected the simulation to find nearly all of them. It found only the gross ones, probably because its checkpoints come every two seconds, which closes the windows that the subtle ones open.
Two more errors were tried only on the stories, which missed them and have since gained a check: the same salt for a parent's and a child's part, and
reports that don't imply the step that gave the chain.

The scenario `splits-and-outages` came later. It has a split under way at each power cut or loss of a zone, and found nothing in 360 seeds.

A request from before the switch that asks no shard for 30 s still fails, with an error that may be retried. Keeping the parents for as long as any request lives would let one stuck request put off an erasure for ever.

## Measurements

These are the first runs. [A later entry](a-split-in-spare-time.md) has the causes of both misses.

The target is no failed request at half the highest rate, a p99 under 1 s, and less time than loading. **The first two are met, and the time is missed.**
That rests on one run of `benchmarks/split.py`, in a release build on an AMD EPYC (Zen 3 or 4). A million documents of 768 dimensions, with three replicas, went from 4 shards to 16
on four nodes of four cores that shared one disk. Four other cores ran other benchmarks, in memory. Beside 200 writes a second the highest rate was 2,248 searches, so the load was 1,124.

| | searches | p50, ms | p99, ms | busy cores of 16 |
|---|---|---|---|---|
| The control, 30 s without a split | 33,659 | 43 | 449 | 10.8 |
| The 10 s before the split | 11,106 | 40 | 230 | 10.8 |
| During the split, which took 68.2 s | 76,807 | 57 | 327 | 12.7 to 13.7 |
| After it | 58,107 | 39 | 249 | 11.6 to 12.3 |

No search was late, and none failed. All 32,023 writes succeeded and were read back, and all 184 sampled answers equalled the reference. The writes' p99 was 1.9 s in the control, and 0.9 s in the run with the split.
The slowest sync of a file beside the nodes took 163 ms.

Loading took 40.6 s, but with all 16 cores to itself, and 619 s of CPU with its merges. The split added about 2.5 cores, or 170 s of CPU. While there are searches, bulk work keeps to a quarter of a node's cores,
which is probably what limits it. That was left so, since searches come first.

### A run that failed

An earlier run, on another quiet AMD EPYC, took half of the highest rate *without* writes. It had no control, and checked no answer.

| | |
|---|---|
| Loading, with no searches beside it | 52.3 s |
| Splitting, under 2,100 searches and 200 writes a second for its first 80 s | 96.1 s |
| Searches | 3,631 of 188,517 missed, of which 2,755 were `overloaded`; the median was 283 ms |
| Writes | 84 were `overloaded`, and 2,011 had no answer in 10 s |

That rate is 93% of the highest that was later found with writes, so the cluster probably had no cores to spare. The run was not repeated, and its disk was not watched.
I suspected a replica that stops taking parts, and found none in the code: one that copies or replays still stores parts and notes, and a full queue refuses at once.
Why writes waited for 10 s, where they should have been refused, is not known. One untested guess is that a backlog of over 1 MiB of small parts is appended at a low priority, on the core that divides.

A third run was planned, in a series whose whole output was lost to a time limit.

### Short documents

A smaller run had the script changed to one replica and texts of 30 words: a million documents of 64 dimensions went from 4 shards to 16, on four nodes of two cores.
It was the dev profile, on an AMD EPYC (Zen 5) that other work had overloaded threefold. The load was 213 searches a second, half of the highest rate there, and 20 writes.

| | |
|---|---|
| Loading, with no searches beside it | 33.1 s |
| Splitting, under the load | 33.7 s |
| p99 before, during and after the split | 354, 525 and 387 ms |
| Searches that failed or were late | 0 of 12,790 |
| Sampled answers that equalled the reference | 62 of 62 |

So with short documents a split under load only ties with a load that has the nodes to itself. It wasn't profiled. A parent is read once for each child, and a node of up to
four cores writes one child at a time. One pass for all children is the first thing to try.
