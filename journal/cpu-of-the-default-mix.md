# Where the CPU of the default mix goes

The default benchmark had fallen by a sixth, and we wanted it to rise by three tenths. We took back most of the fall, by giving the
nodes of a local cluster no more threads than there are cores and by doing less for each segment and each local frame. We did not reach
the rise, because on a processor with only AVX2 three fifths of the mix are sweeps and deep vector searches, which none of our trials made cheaper.

## The problem

[`tideline bench`](one-scheduler.md#the-default-benchmark-fell) gave 304 searches a second per core at `8a2ada2`, and 360 at `005fbfd`.
Nobody had profiled it.

Two machines appear below. The **quiet** one has 32 AMD EPYC hardware threads with AVX2 only, which three nodes and the load generator
share. The **busy** one is a Zen 5 whose other cores were compiling, at a load average of 50 to 160. We used six of its cores, and all
profiles are from there. Its times wander by a fifth, so we mostly ran the programs to be compared side by side, or compared shares of a profile.

**The fall does not show on six cores.** There the benchmark gave 383 for `8a2ada2` and 346 for `005fbfd`, in one run each.

## What a search costs

CPU of all nodes in milliseconds, on the quiet machine, with 1,000 clients for 2 s, and one run for each column. Each program was driven by its own load generator.
"Threads" are those of each node, and each node has that many async threads and as many again for turns.

| | `005fbfd`, two runs | `005fbfd`, 11 threads | `f22b3c4`, 22 threads | `f22b3c4`, 11 threads | the same, one codegen unit and `panic=abort` |
|---|---|---|---|---|---|
| keywords | 0.73, 0.77 | 0.75 | 0.89 | 0.82 | 0.76 |
| vector, top 10, in one matter | 0.98, 0.98 | 0.99 | 1.29 | 1.09 | 1.03 |
| vector, top 10, everywhere | 3.95, 3.91 | 3.85 | 4.13 | 3.99 | 3.79 |
| weighted sum, top 10 | 4.27, 4.24 | 4.02 | 4.20 | 3.94 | 3.84 |
| rank fusion, top 10 | 7.05, 6.95 | 6.46 | 7.79 | 7.88 | 7.34 |
| the mix, before and after those | 2.54 to 2.56 | 2.47, 2.55 | 2.89, 2.94 | 2.66, 2.77 | 2.62, 2.65 |
| searches a second of the mix | 10,270 to 10,480 | 10,900, 10,710 | 9,410, 9,180 | 10,210, 9,640 | 10,230, 10,250 |

So in a closed loop we went from 0.90 of the old rate to about 0.96, and to 0.99 with build settings that we did not keep. No answer was checked in these runs.
The benchmark itself, in its open loop, [then gave 1.08](baseline.md#three-commits-in-turn-at-fbeee42), and [1.09 at `3b5b829`](baseline.md#three-commits-in-turn-at-3b5b829).

A profile of the mix on the busy machine, with AVX-512 hidden from the program. That also hid the fast checksum, so exact vectors weigh too much:

| | share of all CPU |
|---|---|
| multiplying codes | 16% |
| rough and close bounds, shortlists, and coding the query for each block | 24% |
| reading exact vectors | 9% |
| keyword scoring, and finding the terms for it | 8% |
| term statistics | 4% |
| the request on its coordinator: HTTP/2, JSON, the protocol and the receipt (whose signature is 1.2%) | 12% |
| the load generator | 7% |
| the rest: frames, connections, the log, writes, plans and the scheduler | 20% |

Allocation is spread through all of these, and was 12% in a profile with AVX-512. The kernel had 6% on the quiet machine, with about four thread switches a search.

The quiet machine's arithmetic is slower, so its vector searches weigh more. By arithmetic on the first table and the benchmark's costs by class, the unfiltered sweeps are about three tenths of the mix. Deep vector searches, which include
every rank fusion, are about as much again. **To serve 1.3 times the old rate, all else together would have to cost under a third of what it does.**

## The causes of the fall

1. **Too many threads, a tenth.** Each node of a local cluster had twice its share of the cores. The old pool asked the operating system how long its threads waited, and held back.
   The [scheduler](one-scheduler.md) that replaced it uses every thread that it is given. So `005fbfd` gains 3% from 11 threads, and the new code 7 to 10%. At 10,000 searches
   a second the median also fell, from 230 ms to 82, in one run that also held searches a little longer. Nodes now divide the cores evenly. This changes nothing for a node that has a machine to itself.
2. **HTTP/2, about 0.1 ms a search.** One node with one shard, at 2,000 searches a second inside one matter, on the busy machine, in turn:

   | | CPU ms a search |
   |---|---|
   | `005fbfd`, HTTP/1.1 | 0.70, 0.76, 0.75 |
   | now, HTTP/1.1 | 0.75, 0.85, 0.72 |
   | now, HTTP/2 | 0.86, 0.86, 0.87 |

   That is also most of why [one shard had become slower](many-shards.md). It is the price of [one connection for all requests](http2.md), and we keep paying it.
3. **Rank fusion is a tenth dearer, and we don't know why.** Encoding and decoding its 2,000 hits in the tagged format is only about 3% of its profile.

Phase timing, the frame that reports it, and the review features each had too little of the profile to find.

## What we kept

- **Less work for each segment.** Steady writes leave a shard about ten. A scan no longer copies its list of segments, which changed three shared reference counts for each. It skips a segment that holds none of
  the terms, and keeps its scoring buffers. Two B-trees became hash tables. Together that saved 0 to 5% of the mix on the busy machine, which is within its noise.
- **A scan reuses the look-ups that its statistics made** (`6791e3e`). It saved 6 to 11% with 400 shards.
- **A node handles its frames to itself at once.** They went through a queue and a task, and under `tideline serve` through a task each, which could reorder them. We did not time this alone.

## What lost

These ran on the quiet machine at 10,000 searches a second, for 5 s, once each, with 22 threads. They were switches in a throwaway build.

| | CPU ms a search |
|---|---|
| as it was | 3.01 |
| searches are held for company even while 64 others are in a sweep | 3.05 |
| that, and fetching rows may take 3% of the threads instead of an eighth (two runs; the rows below have this too) | 2.96, 2.94 |
| 1%, and a hold of up to 100 ms | 2.90 |
| 6 async threads | 2.88, but 3% of the searches were late |
| jemalloc; the same with huge pages | 2.82; 2.82 |
| tcmalloc | 3.11, and a third of the searches missed |
| mimalloc never gives memory back | 2.88 |

- **Thin sweeps were our first guess, and it was wrong.** The hold is indeed skipped on a busy node, but near the highest rate the backlog fills the sweeps anyway.
- **jemalloc's 4%** is from one run. A change of allocator would need all the [measurements of memory](loading-and-size.md) again.
- **One codegen unit and `panic=abort`** saved 2 to 5% of the mix in the one run above. But the simulation needs a panic to unwind, so that it can name the seed. One codegen unit alone saved
  about 2% on the busy machine (7.2 to 7.9 ms against 7.5 to 7.9, less in five of six pairs), and doubles the time of a release build.
- **The program's code in huge pages** gained nothing on the busy machine: 4.18 ms beside 4.13.
- **Close bounds for the most promising rows first** (`33edc5c`). Close bounds are a fifth of a rank fusion, more than its sweep. We guessed that most were computed while a slice's threshold was still low, and
  put them off until the best rows could go first. The multiplications fell from 8.8 and 10.1% of the profile to 6.8 and 7.6%. But listing and selecting the rows took as much: the whole step was 18 and 21% before, and 19 and 20% after.
  Most close bounds are needed even under a good threshold, because the query's [code for AVX2](a-faster-sweep.md#avx2-widening-less-often) is coarse.

## Many shards, and many machines

**400 shards on one node** cost 6.40, 6.58 and 6.41 ms for a search in one matter, and one shard 0.85, 0.82 and 0.84, in turn on the busy machine. That is 7.5 to 8 times, where the aim is 6.
One shard of `005fbfd` cost 0.68, 0.64 and 0.68, over HTTP/1.1. Before the reuse of look-ups, the profile of 400 shards had:

| | share |
|---|---|
| finding terms: for the statistics; again for the scorer | 11%; 13% |
| sweeps of a few rows each, with the query coded for each | 17% |
| the coordinator's maps of shards, and the frames | 13% |
| finding the matter in each segment | 7% |
| exact vectors | 5% |
| taking the views | 3% |

These are chains of cache misses through 400 separate shards. Fewer shared reference counts and allocations did nothing for them: 8.6 to 9.1 ms beside 8.5 to 9.0.

**On 40 virtual machines,** each with 100,000 documents and one node on two cores, at 2,100 searches and 200 writes a second, `005fbfd` took 34.6, 36.3 and 36.8 ms of CPU a search.
`f22b3c4`, with a load's leftover files merged, took 26.7, 26.7 and 26.8, at a lower median latency. That is 0.74, where the aim is 0.67. Only 12.7 ms are turns. The rest is the async threads and their system calls, about 0.35 ms on each node.
One async thread in place of two, on 36 small nodes of the busy machine, took 19.3 and 17.5 ms against 19.7 and 19.3. That is too close to the noise to accept that one keyword scan then delays all of a node's frames.

## What might still work

- Fewer segments. A merge could become due once the searches of a small segment have cost more than the merge would. By arithmetic that saves about 5%.
- A rank fusion needs the vector ranks of only some documents, but finding out which would take another round and another proof.
- A search inside one matter is held for company like any other, though it seldom gets any. Eight clients of one node got 2,600 searches a second, where `005fbfd` gave them 5,000, and two fifths of a search's time
  was spent in the queue. We did not show that the hold is the cause.
  A later trial points that way. It let a search that reads under half of the rows start without a hold, in a throwaway switch, on four busy cores, for two runs of a second each.
  Eight clients inside one matter got 916 and 1,078 searches a second with the hold, and 1,249 and 1,224 without. With the default mix they got 431 and 436, and 563 and 522. With 64 and 400
  clients the difference was within the noise. On four cores of their own, in three runs of 4 s each, that gain did not hold up. Eight clients inside one matter got 3,750 to 4,150 a second with the hold, and 4,320 to 4,370
  without. The default mix got 1,300 to 1,470, and 1,290 to 1,400. With 256 clients, or at a fixed 1,500 a second, nothing changed. So the rule stays.
