# Filling the sweeps, and the default mix

While cores are short, a vector search waits a little so that more searches can share its scan; on an idle node it
starts at once. That cut the CPU for a search of the default mix from 4.6 to about 3.3 ms. The rule still holds, but
[one scheduler](one-scheduler.md) has replaced the mechanism described here.

At 192 searches a second per core, the default mix cost 4.6 ms of CPU a search, and 38% of all cores went to sweeps.
Full sweeps of its 200,000 documents would have cost a third of that. [The circuit](sharing-the-sweep.md#a-lift-not-a-timetable)
was meant to regulate itself, since a slow round collects more riders. But three nodes have 96 scan threads on 32 cores.
Each pool always saw idle threads and gave them to its circuits, so rounds stayed short and the queue formed in the
operating system, where sweeps got their fair share.

**Quiet** figures are from 32 AMD EPYC cores with AVX2 only, which the load generator shares. That machine's own speed
drifted by up to 20% within minutes, so small differences there say nothing. **Shared** ones are from four cores of a
Zen 5 whose other cores were compiling, at a load average of 60 to 110.

## Waiting only when it costs others (`02d4145`)

We thought through three ways to make searches meet, and built the last.

- **A fixed wait, or fewer threads.** Both slow a lone search. And clients that take turns would all sit waiting for
  company that can't come, beside idle cores.
- **Priorities.** Within the pool they can't see the async threads or other processes. The operating system's lowest
  priority can, but a sweep that it starves holds all its riders. Niceness had [lost before](sharing-the-sweep.md#making-batches-grow-by-giving-way-lost).
- **Ask the scheduler.** Linux tells each thread how long it has been ready with no core to run on. The pool turns that
  into a number of cores that *thin* sweeps may use, which shrinks while threads wait and grows while they don't. A circuit
  with 48 riders at a stop, or one who has waited 150 ms, goes at once, and so does a search that is alone. Where the
  system doesn't tell, nothing is held back.

One build, quiet, steps of 5 s, with a restart before each run. It already had the batched look-ups below.

| | searches a second per core | CPU ms a search |
|---|---|---|
| every circuit always due, as before | 190 | 4.63 |
| as chosen, two runs | 211, 236 | 3.42, 3.18 |
| with 11 threads a node | 222 | 3.39 |
| with an allocator that never gives memory back | 210 | 3.41 |
| waiting 300 ms, for 64 riders | 198 | 3.34 |

So the two leads from [before](fixed-cost.md#where-the-time-goes-now), fewer threads and keeping memory, have nothing left to
give, and `cluster up` does not divide the cores.

**The first version held sweeps back on a machine that was three quarters idle**: p99 was 180 ms at 2,000 searches a second. Our
guess was that waking an idle core counts as waiting. With 250 µs allowed for each start, and a larger allowance for the time that
passes, ten runs of several variants at that rate gave 52 to 76 ms in seven, and 124, 177 and 310 in the others. Such a cluster keeps 20 cores busy, at
9 to 10 ms a search. That is on purpose, but it means that **CPU in use says little about the room that is left**.

**The gain was then hidden by a limit.** The rates above failed by refusals, while p99 was 620 to 820 ms and a fifth of the cores idle. A node
coordinated at most 1,024 searches, which had become 0.4 s of a burst. It is now 4,096. The load generator's own limit of 8,192 came
next: offered 12,000 a second, it queued them itself, and the nodes saw no reason to refuse any.

**Clients who take turns were still held beside idle cores.** On four shared cores, one run, 16 such clients got 483 searches a second at
a p99 of 175 ms, and 64 got 910, where 256 got 1,454. (Before all this: 512, 428 and 961.) Their own bursts shrink the allowance, and it
grew back only with turns, of which there were none. Now it doubles whenever a pool has done nothing for 2 ms and a thread then wakes on
time. That last rule passes the tests, but **has not been timed**. Nor was the highest rate found again after the limits were raised.

The same number of spare cores now decides whether a search is spread over more threads, and whether a thread is woken for a short
turn. Without the second rule a search cost 3.00 and 2.50 ms, and with it 2.99 and 2.38 in the runs next to them (quiet), which is
within the drift. It is kept because on separate machines a tenth of the time went to waking threads.

## The fixed cost, again

With sweeps full, the profile is flat. About a fifth of it was paid for each segment, and steady writes leave a shard about nine.

- **Terms** (`e94eace`). A look-up is four cache misses in a row, and was 7 to 8% of the mix (shared). Look-ups now go 24 at a time,
  a step at a time, with each step prefetched. `hashbrown` can't prefetch, so the table is a plain array. The steps together are
  now 4 to 6%, which includes fetching the lists.
- **Views** (`458a2e1`). Each search made its own list of visible segments, with two locks for each: 2.5% (shared). All
  snapshots from a shard's last write on are alike, so they share one list. It holds no result of any search.
- **Huge pages** (`b8d7961`). mimalloc asked for them for all of its memory, so a thread that touched a size class had 2 MB zeroed
  and kept. Under the mix a node grew by 100 MB a second, and zeroing took 36% of the CPU in one run and about 8% in others (shared, on a
  virtual machine whose fresh pages are dear). Only codes have them now. The price is more misses of the TLB in the dictionaries.
- Keyword scans of up to 262,144 rows stay on the thread that has just looked their terms up, if those terms are rare.

## Filters and weighted sums: still missed

Sets are now counted with the processor's own instruction, matches only if asked for, and a weighted sum's window holds 4,096
*passing* documents. CPU ms a search, 48 at once on one core and a million documents, shared, three runs each side by side.
"After" has the other changes of these days too.

| | before (`88d0225`) | after | target |
|---|---|---|---|
| vector | 4.2, 6.4, 6.4 | 5.1, 5.3, 5.4 | |
| 1% by `cluster_by` | 0.30, 0.31, 0.35 | 0.40, 0.34, 0.42 | 3%, and it is 6 to 8% |
| 1% by date | 2.8, 1.6, 2.3 | 1.5, 1.5, 2.3 | 10%, and it is 27 to 43% |
| text | 0.78, 0.62, 0.80 | 0.84, 0.57, 0.57 | |
| weighted sum | 8.0, 9.8, 9.7 | 8.6, 12.0, 8.9 | 1.3 times its sides, and it is 1.4 to 2.0 |
| text, 1% by date | 0.9, 1.3, 0.9 | 1.1, 1.5, 0.9 | |
| weighted sum, 1% by date | 5.4, 6.3, 4.1 | 4.3, 7.1, 4.2 | 1.3 to 2.4 times its sides |

The noise is larger than any gain. By `cluster_by`, multiplying is a tenth of the profile, and the rest is the request: HTTP, the
receipt, allocation and the exact scores. By date it is 28%, for rows that no other search wants, and the query is coded again for
each block of some 160 wanted rows. A weighted sum writes a 4-byte bound for every row and reads it back once the block has left
the cache. We took that for most of its excess, but a profile shows no one cause. In the engine alone (`scan_cost`, 500,000 documents,
48 at once, VNNI, shared) a sum cost 3.15 ms beside 1.92 and 0.17 for its sides. Multiplying was half of it. Writing the bounds, walking
the text's candidates, and close bounds on rows that had left the cache were each 3 to 5%, and the rest was spread as thinly.

In the default mix (quiet, at saturation) multiplying is now 17% of all cores. The screen and the close bounds behind it are about
14%, largely while a shortlist warms up. Async threads, with the load generator's, have 33%.

## What lost

- **Scanning all shards on the coordinator** for vectors too, which saves two nodes' frames and a round of statistics. At 12,000
  offered it cost 2.92 and 2.96 ms a search, beside 2.99 and 2.96 (quiet). Homes stay, since they also keep two thirds of the f32 vectors
  out of each page cache.
- **Larger batches**, due at 96 riders and split at 144: 3.02 beside 2.96 and 3.00.
- **Fat LTO with one codegen unit** had not finished building after 330 s, where the usual build takes about 100. We did not time it.

Those were switches in throwaway builds, and are in no commit.
