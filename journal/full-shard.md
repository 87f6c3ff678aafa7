# Twice the rate on a full shard

A user's long requests are now charged, as a class, only for their own turns, because scans that were all but done used to starve. With AVX2 the kernel makes all of a plane's
products before it tests any bound, and a weighted sum scores its text in two parts. A full shard now serves 2.2 times the searches of `005fbfd`, but a few other targets
for vectors are still missed.

## Where it ended

These are three runs in turn of `005fbfd` and `b001c67`, on a quiet Zen 3 with AVX2, from `benchmarks/full_shard.py --seconds 4` and `benchmarks/prefixes.py`. Times are milliseconds, and
ratios are of medians. FAISS ran once, on another core during the first of the three runs, which slowed that run. The loads ran once, side by side on 16 cores each.

| | `005fbfd` | now | FAISS | result | target |
|---|---|---|---|---|---|
| Full shard, searches a second per core | 74, 66, 77 | 155, 166, 163 | | 2.2 times | 2 |
| A million, top 10 | 8.37, 7.55, 7.56 | 3.38, 3.17, 3.14 | 17.5 | **2.4 times** | 2.5 |
| The same, alone | 39.2, 40.4, 38.8 | 16.0, 11.8, 11.9 | 186 | 3.3 times | 3 |
| The same, top 1,000 | 9.93, 9.72, 9.55 | 9.86, 8.61, 8.54 | 18.5 | **1.13 times** | 1.3 |
| The same, weighted sum | 9.97, 9.86, 9.76 | 6.46, 5.14, 5.09 | | 1.9 times | |
| Gaussian, top 10 | 2.87, 2.81, 2.68 | 3.00, 2.74, 2.58 | | 3% cheaper | within 15% |
| `hard`, top 10 | 2.48, 2.60, 2.61 | 0.79, 0.74, 0.71 | | 3.5 times | within 15% |
| `hard`, top 1,000 | 3.55, 3.63, 3.41 | 4.48, 3.79, 3.85 | | 8% dearer | within 15% |
| 1% by date, a million | 1.81, 1.60, 1.53 | 1.59, 1.54, 1.57 | | equal | within 15% |
| The same, alone | 2.19, 2.08, 1.97 | 2.83, 2.64, 2.67 | | **28% dearer** | within 15% |
| 1% by matter, a million | 0.33, 0.31, 0.30 | 0.48, 0.43, 0.43 | | **41% dearer** | within 15% |
| The same, `hard` | 0.25, 0.25, 0.25 | 0.34, 0.31, 0.31 | | **24% dearer** | within 15% |
| The same, the default corpus | 0.26, 0.26, 0.24 | 0.36, 0.32, 0.30 | | **24% dearer** | within 15% |
| Loading five million: seconds; CPU µs a document | 205; 192 | 212; 220 | | 3%; 15% more | within 20% |
| Loading one million | 61; 176 | 60; 205 | | equal; 17% more | within 20% |
| Bytes a document: five million; one million | 1,056; 1,086 | 1,103; 1,144 | | 4%; 5% more | within 10% |

The three smaller corpora, loaded at the same time as the million, took 3 to 28% longer and 10 to 24% more CPU. Their memory was 9% lower, 1% lower and, for `hard`, 12% higher.

We had no quiet machine with VNNI, and the real embeddings were only on the busy one. These are three runs in turn on one core of a Zen 5 at a load average of 100, shortly before `b001c67`:

| 200,000 real vectors | `005fbfd` | now | FAISS | result | target |
|---|---|---|---|---|---|
| top 10 | 1.28, 1.28, 1.27 | 0.81, 0.95, 0.91 | 2.05, 1.88, 1.81 | **1.4 times** | 1.5 |
| top 10, alone | 9.7, 10.8, 10.1 | 4.2, 4.8, 4.7 | 35, 32, 31 | 2.2 times | |
| top 1,000 | 3.16, 2.63, 1.92 | 3.28, 2.24, 2.87 | 2.13, 2.25, 2.17 | within the noise | |

Earlier sets on that machine gave 2.3 times and no gain at all for the top 10, so this row is not settled. At this size one row in 20,000 is a hit, and about 0.2 ms of each search is outside the scan.

## Long scans starved at their last turn

In an open loop the full shard's p99 was a second while its median was 80 ms. We had three suspects: how sweeps are dealt out, each leader's own cursor, and the rule that a request
counts as long after 10 ms of CPU. We rebuilt the case in one process, with two million documents on six cores of a busy Zen 5 and that limit scaled down to 3 ms. In an overload the late
searches were those of the whole shard, and nearly all of their time was in the scheduler's queue: 4.2 s of 4.3.

The scheduler divides each user's time equally between short and long requests. A long scan gets most of its slices swept in the turns of younger searches, which still count as short, and
its share of those sweeps was charged to the long class. Scans of the whole shard are three quarters of all CPU, so that class was always over its share and got only the time that nobody else
wanted. There is hardly any such time, since thin sweeps fill every free core. A scan that lacked only the turn that rescores its last few documents waited for the queue to empty.

| p99 in ms, two runs each | 1,900 requests a second | 2,300, about the most that the cores held |
|---|---|---|
| as it was | 1,400, 647 | 2,300, 2,200 |
| no request ever counts as long | 187, 137 | 232, 231 |
| a class is charged only for its own turns (`884ac6d`, kept) | 201, 141 | 468, 191 |

The second row is simpler, but a user's short search would again wait for that user's deep one. Keys and users still pay for their whole share of each sweep. With a thousand users in place
of one, p99 was 148 and 203 ms. The cursors were not at fault, and were left alone.

Cheap work may now pass sweeps that are up to 300 ms older, where it was 150. On a busy node with two cores a scan takes 200 to 280 ms, so text searches queued behind it. We tried 500 ms in a closed
loop of 400: the median of text searches fell from 314 and 297 ms to 160 and 52, but that of vector searches rose from about 500 to 683 and 556. We chose 300 to leave scans more room under a goal of a
second, and did not time that value by itself.

## The kernel

On the Zen 3, the kernel was 90% of a top 10 of a million. Counters showed that it multiplies 2.2 planes of each stripe at k = 3, and that the first plane rules out a whole stripe only one time
in nine. So there is little left to prune, and the cost of a plane is what matters. We put the variants in one program and ran them in turn, with 64 searches in flight:

| AVX2 on the quiet Zen 3, in process | ms a search |
|---|---|
| as it was | 4.15, 3.63, 3.91 |
| requests without a filter skip the look-up of wanted rows | 3.78, 3.50, 3.46 |
| and two queries at a time | 3.54, 3.06, 3.07 |
| the look-up, and the first plane starts the sums | 3.53, 3.37, 3.59 |
| the look-up, and all products before all tests | 3.11, 3.09, 3.05 |
| all of these (`5bd0b22`, kept) | 2.98, 2.80, 2.86 |

[We had tried two of these before](principal-prefixes.md#the-kernel) and thrown them out. That was on a busy Zen 5, where they still gain nothing: **a kernel has to be tuned on the processor that
needs it.** With VNNI, two queries at a time were a fifth slower and separate loops 4 to 9% slower, so it keeps one loop and gains 2 to 5%. To see that much on a busy machine, we ran old and new
at once on one core and compared their CPU time.

Through HTTP this leaves the top 10 at 2.4 times, 4% short. About 0.3 ms of its 3.2 are outside the scan, and nearly all the rest is the kernel.

## A search that is alone

A lone scan reads about 135 bytes a row at 11 GB/s, and waits for memory. Not transposing the rows saved 4%. Keeping four stripes in flight in place of sixteen took 13.2 to 15.7 ms down to 12.1 to 12.6.
We had expected more streams to help, as [they did for whole codes](a-faster-sweep.md), but taking stripes from two, four or eight parts of a block was slower the more parts there were. Fetching the
second plane before it is known to be needed cost 15%, and leaving the first plane to the processor's own prefetcher changed nothing.

## Weighted sums

A sum cost 2.6 times a vector search. One document with a good vector lowered the text score that its whole window was searched for, often to nothing, so the lists of stop words were scored in full.
Now those few documents are looked up by themselves, and the rest of the slice is searched once at the high threshold. That is 1.3 times faster at k = 3, and no different at k = 100 or inside one matter.
Each thread's first slice has no threshold and is multiplied whole, which is a sixth of a sum's products on six threads. We left that.

## The top 1,000

Its profile on the Zen 3, before the new kernel, was 69% kernel, 15% close bounds and 5% reading vectors. When one row in a thousand is a hit, a stripe needs 4.2 planes. Each costs more than a twelfth of
a whole code, so prefixes save little. The new kernel took it from 8.8 ms to 7.6 in process. The second attempt was a tighter speculative cutoff, which adds two standard deviations to each slice's expected hits:

| deviations | ms a search |
|---|---|
| 2 (kept) | 8.08, 8.05, 7.96 |
| 1 | 8.52, 7.99, 8.15 |
| 0.5 | 8.30, 7.97, 8.37 |
| 0 | 8.38, 7.89, 8.76 |

It gained nothing. We believe that the poorest slice sets the cutoff either way, and that more slices fall short and suspend it, but did not count them.

## Filters that pass 1%

A search of one matter is still 0.06 to 0.12 ms dearer than it was. The first 0.06 ms is not in the kernel: the default corpus has no basis, runs the same kernel as `005fbfd`, and loses that much too. We
profiled searches inside one matter of 200,000 documents, 9,000 rows on average, on one core of the busy Zen 5, once each:

| µs a search | `005fbfd` | now |
|---|---|---|
| kernels, with 16 for rotating the query | 128 | 96 |
| the rest of the scan's threads | 68 | 54 |
| async threads: HTTP, rounds, the receipt | 165 | 191 |
| of those, allocating and copying | 26 | 36 |

So what grew is the fixed cost of a request, which is over half of such a search and has no single large part ([more on that](cpu-of-the-default-mix.md)). With VNNI the prefixes make up for it. With AVX2 they can't:
the top 10 of 10,000 rows is one row in a thousand, where prefixes save little, and rotating the query adds 25 µs. We tried two things in the kernel, on the Zen 3 with lone searches inside one matter. Not transposing
the rows took 0.88 ms to 0.85 and was kept. Also putting sparser stripes in registers gave 0.83, and was not worth a second constant.

A lone search of 1% by date has a basis's other weakness. Its rows are scattered, and each plane of a row is in another cache line far from the last, so it waits for memory once for each plane. That is our reading
of the layout; we have no profile of it, and made no attempt beyond the two above.

## Loading and memory

Loading five million documents took 281 s against 200. A shard writes one checkpoint at a time, and rotating a row takes 16 µs with AVX2, which is those 80 s. A checkpoint now rotates its vectors on a
second thread while it writes the other sections (`10763f3`). Rotating only in merges would have written each new file once more. The CPU is spent all the same, so a node that is short of cores gains nothing.

After a load a node kept about 150 MB more than `005fbfd`. Large writes are indexed on the scheduler's threads, which never end, and are freed by another thread once they are saved. mimalloc takes such
memory back only when the first thread next looks at its heap, so idle threads now do that every four seconds (`c4fa50f`). After loading 200,000 documents on 20 threads, `005fbfd` held 278 MB, the code before this
change 388 MB, and the code after it 252 MB. That last figure also gains from merging the files that a load leaves over.

A fit now reserves its memory. A useless basis used to be fitted several times after each start of a large shard, since merely looking at files counted towards the next try. It is now fitted once. To remember
the verdict across starts would take a new field in a stored format, to save a second of CPU at low priority, and we did not add one.
