# Sharing the sweep, and reading late

Vector searches of a shard share one circular scan of its compressed vectors, which each joins wherever it is and leaves
after one round. Full-precision vectors are read only at the end, best bound first. With 48 searches sharing, each costs
about a sixth of the CPU that it would take alone.

The [plain scan](scanning-a-shard.md) gave each search its own pass over the codes, and read survivors'
vectors slice by slice. Alone, a pass waits for memory: about 20 million rows a second, against 250 to 390
million pairs when 48 queries share it. And a search for the top 10,000 read 77,000 vectors.

Figures are from the example `scan_cost`: one shard of a million documents, 768 dimensions, no HTTP and no
advice. **Quiet** is an idle EPYC with AVX2 but no AVX-512, as the range of three runs. **Busy** is an EPYC with
VNNI at a load average of 60 to 110, where times wander by a factor of two. There are no quiet figures with VNNI here.

| CPU ms a search, quiet, one core, before the AVX2 change below | alone | 48 at a time |
|---|---|---|
| vector, k = 10 | 73 to 81 | 13.1 to 13.4 |
| the same on the hard corpus | 72 to 79 | 13.0 to 13.3 |
| vector, k = 10,000 | 97 to 108 | 37 to 38 |
| the same on the hard corpus | 86 to 98 | 23 to 26 |
| text, k = 10 | 0.35 to 0.37 | 0.30 to 0.34 |
| weighted sum, k = 10 | 76 to 78 | 15.1 to 15.6 |
| vector, 1% by matter | 0.39 | 0.20 |
| vector, 1% by date | 1.3 | 0.78 |
| weighted sum, 1% by date | 2.8 to 3.4 | 2.2 to 2.3 |

With 32 threads a lone search took 9.4 to 10.3 ms, which is about 80 GB/s of codes. On the busy machine, 48 at a
time cost 4.5 ms each in one run: 225 million pairs a second, where the interleaved probe had given 250 earlier.

Two weak spots show. Under a scattered filter a weighted sum costs 1.7 times its sides, not 1.1; it still works
window by window over rows that it mostly skips. And a scattered 1% can't be shared, so the faster a shared scan
gets, the worse its ratio: 6% here, but 12 to 26% in runs with VNNI.

## A lift, not a timetable

Collecting batches means choosing how long to wait, and any wait is wrong on an idle node. Instead each slice has
a place on a circle, a search waits at the places of its own slices, and threads go round, stopping only where
someone waits. Filters, snapshots and rankings need no cases: each is a bitset of wanted rows. A slow round
collects more riders, which makes each cheaper, so the batch size regulates itself.

Places are multiples of the golden ratio, so any part of a round is spread over the shard. The grain is a block
of 16,384 rows: on a shard of a few blocks the sample is still poor, and only the proof's repair covers that.
Each shard has its own circle, or a small collection would wait for a large one's round.

Exports, long term lists and filters that take over 10 ms take their own turns on a second set of threads. A queue
with priorities would not do, since a turn that evaluates a `match` or waits for the disk can't be cut short.
A deep search still shares the light searches' sweep, and costs them its shortlisting.

## Making batches grow by giving way: lost

Sweeps use all the time they get, so we expected them to starve the async threads while running half empty.
Searches a second per core of `tideline bench`, default mix, 300,000 documents of 50 words, steps of 4 s, four
clusters side by side on 8 quiet cores each:

| | runs |
|---|---|
| as is | 71, 72, 103 |
| scan threads at nice 5 | 80, 81, 102 |
| at nice 12 | 71, 74, 97 |
| yielding after a sweep with few riders | 83, 100, 113 |

Yielding looked best, and went in (ccf5035). It was noise. Repeated on later code, with the clusters swapping
cores, it gave 130, 131, 145, 149, 153 and 168, against 134, 134, 142, 151, 164 and 164 without. It was taken out.

The worry was right in one case. With only deep searches on one core, the sweeping thread and the rescoring thread
each got their share of it, and sweeps ran thin. Now a deep search that finds no light sweep under way rides among
the heavy searches, where sweeps queue behind rescoring and fill up. CPU a search, busy, three runs each in turn:
33, 38 and 68 ms before, and 27, 27 and 28 after.

## Reading late

The (k + 1)-th highest *lower* bound is a cutoff that costs no read. Taking k + 1 and not k means that the limit
will withhold something later, so the floor covers it with no new state. Vectors are then read in rounds, and a few
early ones keep the advisor informed. Reads fell from 143 to 54 for k = 10, and from 77,000 to 20,000 for k = 10,000,
though the shard is twice as large. What a read costs was the next bottleneck:

- **The exact dot was scalar.** A loop over the last few components, with a variable index, made the compiler keep
  all 16 lanes in memory. It took 14% of a lone deep search, and 2% once that loop had its own function.
- **A second code for the query** halves the radius, for survivors only: 19,900 reads became 15,200. In memory that
  saved little (20.7 to 23.5 ms of rescoring became 18.6 to 24.0, busy). It is kept for the disk.
- **Prefetching** a whole vector at once stalls the processor. Rescoring took 18.6 to 24.0 ms that way, 17.4 to 24.0
  with no prefetch, and 14.7 to 18.9 in two halves (busy, three runs each in turn).
- **Copies** of a vector are marked in the codes, and share one read a block. Hard data is now the cheaper kind.
- **From disk**, reads were made one by one. Now, once a read is slow, the rest of its batch is asked for at once.
  Eight searches from an emptied page cache, twice, busy: k = 10,000 took 218 and 267 ms each, against 1,440 and 1,640;
  k = 10 took 51 and 54, against 57 and 71. The virtual disk may have a cache of its own.

**k = 10,000 stays short of its target**, which allows about 9 ms a search for a million documents. A profile of a
node serving only those (500,000 documents, busy, before the prefetch was split) had 52% in rescoring, 33% in the
sweep and 15% in the protocol and JSON. Two thirds of rescoring is fetching, copying and checking 3 KB vectors. Every
hit needs its exact score, so at least 10,000 of the 15,000 reads must stay, at about 1 µs each. FAISS has the exact
scores from its scan, and pays for them in memory and at every k.

## The kernel

Rows stay whole; the interleaved layout was not built into the engine. In a shared sweep 75% of the time is the
multiplying kernel and about 6% the `f64` bounds, so a threshold test in registers had little to win.

Millions of pairs a second, `bound_rate`, busy, huge pages, three runs each:

| prefetch | 1 query | 48 queries |
|---|---|---|
| none | 20 to 22 | 212 to 253 |
| every other line | 12 to 15 | 181 to 258 |
| to the second-level cache, 8 rows ahead | 18 to 24 | 214 to 394 |
| to the first level, 16 rows ahead (kept) | 21 to 28 | 372 to 389 |

**AVX2** widened bytes, since its byte multiply adds two products in 16 bits and saturates. But it can't saturate if
the query's two codes add up to at most 128, and the query is ours to code. That coarsens its step, on AVX2 only. Quiet,
in turn: k = 10 at 48 went from 13.4 to 13.8 ms, to 10.4 to 10.6; alone from 79 to 83, to 75 to 79; k = 10,000 stayed
at 36 (the older side also yielded, as above).

## Do the tests notice?

New tests run hundreds of searches at once on one engine, with different shards, snapshots and filters, cancelling
and dropping some. Each of these was planted alone, and failed a test:

- The k-th lower bound for the (k + 1)-th. A document that may lie on an earlier page counts toward it.
- A bound that ties is dropped, from the shortlist; and by the second code.
- Two segments share a stop. A search takes rows that only its fellow riders wanted.

One passed: judging all copies of a vector by the first one's text score. It has its own test now.
