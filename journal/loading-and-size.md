# Loading, and what a document takes

Short posting lists stay in the mapped file, and the allocator is built so that it can return memory after a load. While
searches are running, a bulk load keeps to a quarter of the cores. This entry follows where a document's memory and
loading time went, and the wrong guesses on the way.

The targets: 4,000 documents a second per core and replica, with search p99 at most doubling meanwhile, and 1.2 KB of
memory a document. [The first release's table](figures-of-the-first-release.md) has the final figures. Those here are single runs on a busy
machine unless said otherwise.

## Term lists leave the heap

The heap held 1,346 bytes a document, since [what is checked must be a copy](checksums.md) and we copied every list.
A checksum for each block would have taxed the stop words' hot loops. But most bytes are in the short lists of rare
words, which are cheap to copy and check on each use. So lists under 4 KiB stay mapped (5e4bb0c). Of 278 bytes of lists
a document, 72 are now on the heap.

The same commit made each term cheaper, since a write of 2,000 documents is mostly terms with one posting. Such a list
has no frontier and no checksum of its own, short chunks are bit-packed, and a merge places postings by their rank in a
bitset, without sorting. These were not timed one by one.

## The allocator held the rest

The parts added up to about 1,100 bytes a document, yet a node with 400,000 documents held 1,780 after a load and 1,365
after a restart. mimalloc gives memory back only while it is being called, and a node falls idle after both. The program
now asks it to, every five seconds. With a million documents that left 1,166 after a start, but still 1,641 after a load.

We blamed huge pages, and were mostly wrong: without them a start held 5% less, and a smaller unit of purging changed
nothing. Then we put the long lists of a segment in one buffer, where thousands of small ones had lain among the load's
garbage, gave the rows no spare room, and let the benchmark wait for the next collection. On the quiet machine that is
1,111 after a start and 1,320 after a load. **So the target was met after a start, and missed after a load.**

## What held the last 200 MB

We guessed at memory kept for each thread, but 2 threads held nearly as much as 32. So we listed the node's resident pages
and read them. Dozens of runs of up to 4 MiB held the load's garbage: JSON, vectors, postings. mimalloc puts blocks of 84 to 512 KiB
in pages of that size, and gives none of a page back while any of it is in use. With 350,000 documents and no huge pages,
on a busy machine, one run each, in thousands of KiB:

| allocator | after the load | after a restart |
|---|---|---|
| mimalloc 2 | 930 | 659 |
| jemalloc | 414 | 403 |
| mimalloc 3, built without those pages | 395 | 381 |

The merges ended differently, so only the two figures of a row compare. We kept mimalloc, with that flag in `.cargo/config.toml`.
Codes also got maps of their own (7156fdd), since their advice to use huge pages stayed on the allocator's memory. With a million
documents, on a quiet machine, in bytes a document:

| | before | after |
|---|---|---|
| after loading it all | 1,253 | 1,133 in both of two loads |
| after a restart and 16 s of the default mix at 220 a second | 1,224 to 1,242 | 1,171 to 1,195; on later code 1,147 to 1,181 |

Here *before* already lacks huge pages on the heap. A search cost the same: 50 s of CPU for the step before, 48 to 52 after.
The slack is thin. Codes are 790 of those bytes, and the dictionary of each small segment that a load leaves unmerged is several MB more.

## Where a load's time went

The top of the first profile, which included the client, was no part of indexing: an iterator that turned a vector into
bytes one at a time, for its digest. Next came BLAKE3's serial path, because fields were fed to it one by one, and it hashes
chunks side by side only if it gets them together. With both fixed, and the same digests, a node spent 136 µs on a document.
The largest share left is hashing, 15%: a document is hashed for its digest, in its part, and in each file that it passes through.

## Searches during a load

At first a load took p99 from 64 ms to 545. We moved parsing, indexing, checkpoints, merges and the unmapping of dead
files to threads of low priority (34d5b02), and expected that to be the end of it.

On a quiet machine, with the load free to run at 12,000 to 16,000 documents a second, more than 1% of searches then
*missed*, at a niceness of 0, 5, 10 and 19 alike. So they were not short of CPU. The suspect was the bound on unsaved
writes: a replica that reached it stopped applying until a checkpoint had ended. By then the writes were committed, and every
fresh search waited for them. Now a large part waits *before* it is stored, while its replica has three checkpoints' worth
unsaved (69101af). In the next three runs no search missed, the load ran at 8,500 a second, and p99 rose 1.4, 1.5 and 3.8 times.

That fits the suspicion but does not prove it: we could not reproduce the stall on the busy machine, and the same runs had
a longer latency goal and a shorter step. Nor have we measured what the low priority gains by itself, or explained the 3.8.
Other rows were writing to the same disk.

## The 3.8

We traced the scheduler on two cores during a load. No thread of a search slept for long on the disk or a kernel lock. We found three things:

1. Threads of ordinary priority took a quarter of the cores, mostly in page faults and writes: the async threads grew each body
   by copying it, and parts were stored like small ones. Both now give way (15e7aec). By itself that did nothing for p99.
2. A client with eight writes in flight keeps about a dozen threads of low priority busy. Now a node lets one large write run for every
   four cores while it is coordinating a search (b32cf11). An idle node loads as before.
3. **Linux does not count a core as free if it runs only nice threads.** With both changes, for 7 s of 22 one scan thread still waited
   behind the other while the second core ran the load. No niceness changes that, which is why 19 gains nothing.

The default mix at 220 a second on four cores, with a million documents. The machine was quiet, but the three or four nodes
of a series ran at once, on one disk. In the first round of the first series all three did badly, and we don't know why.

| series | | p99 without, ms | p99 while loading | times | loaded a second |
|---|---|---|---|---|---|
| first | before | 89 to 102 | 1,156, 265, 337 | 11, 2.6, 3.8 | 5,600 to 9,100 |
| | with 1 | 105 to 114 | 1,096, 435, 365 | 10, 4.1, 3.2 | 7,100 to 8,200 |
| | with 1, and `SCHED_IDLE` | 86 to 102 | 415, 130, 152 | 4.7, 1.5, 1.5 | 3,200 to 4,300 |
| second, on faster code | with 1 | 66 to 100 | 538, 314, 409, 384 | 6.8, 3.1, 5.2, 5.8 | 12,100 to 17,700 |
| | with 1, and niceness 19 | 86 to 115 | 240, 429, 342, 321 | 2.1, 5.0, 3.6, 2.9 | 11,000 to 16,100 |
| | **with 1 and 2** | 59 to 122 | 223, 216, 200, 218 | 3.8, 2.6, 2.4, 1.8 | 6,000 to 8,500 |
| | with 1, 2 and niceness 19 | 84 to 129 | 213, 193, 249, 231 | 1.7, 2.2, 2.4, 2.7 | 7,600 to 8,800 |

So 3.8 was no rare accident. Pacing halves p99 and the load's rate, and **p99 still more than doubled in three runs of four.**

Only `SCHED_IDLE`, set from outside the program, met the target, for Linux does count such a core as free. We did not take it. Such a
thread gets 0.3% of a busy core, and searches kept nearly nine tenths of these cores busy. Checkpoints and merges would all but stop at the
peak, and they hold a lock that applying a write needs, which searches wait for.

Holding each scan thread to a core of its own, also from outside, looks better. On two cores of a busy machine, in the dev profile, p99
while loading was 507 and 572 ms (2.7 and 2.6 times) against 1,405 and 1,751 (5.6 and 4.8 times). We did not build it, since several
nodes may share a machine and we had not measured that.

## A quarter of the cores

The other way round needs no such promise: hold the *load's* threads to some cores, and the rest are really free. For up to two seconds
after a search, bulk work that begins keeps to a quarter of the process's cores. It keeps its niceness, so it can't starve. We also tried
switching off the [pace of thin sweeps](filling-the-sweeps.md), which takes a wait behind bulk work for a lack of cores. The variants ran
side by side as above, and were switches in a throwaway build:

| | | p99 without, ms | p99 while loading | times | loaded a second |
|---|---|---|---|---|---|
| quiet Zen 3 | before | 97, 127, 185 | 353, 309, 288 | 3.6, 2.4, 1.6 | 5,000 to 5,400 |
| | **a quarter** | 100, 88, 102 | 173, 148, 149 | 1.7, 1.7, 1.5 | 3,700 to 4,100 |
| | no pace | 79, 98, 71 | 183, 135, 275 | 2.3, 1.4, 3.9 | 4,000 to 4,200 |
| | both | 85, 80, 99 | 132, 108, 152 | 1.6, 1.3, 1.5 | 3,500 to 4,000 |
| Zen 5, load average up to 94 | before | 57 to 74 | 227, 553, 372, 227 | 4.0, 9.4, 6.2, 3.1 | 4,100 to 5,600 |
| | **a quarter** | 55 to 72 | 68, 194, 187, 103 | 1.2, 3.5, 2.7, 1.4 | 2,400 to 3,300 |
| | both | 48 to 77 | 66, 105, 104, 100 | 1.1, 2.2, 1.7, 1.3 | 2,300 to 3,200 |

It won all seven rounds, and **costs a quarter to a half of the load's rate** on a node that is searched, however lightly. The pace does add to the
tail, but it is what fills the sweeps at the peak, so it stays. With three replicas on six cores that searches saturated, 50,000 documents
loaded in 17.7 s against 15.7, and no search failed (one run, busy machine). A merge that began before the searches keeps all cores until it ends.
Under a container's CPU quota without a set of cores, the quarter is of the machine's, and may do nothing.

The final runs gave 1.2 to 1.5 times on the quiet Zen 3, but **2.4 to 3.2 times on the busy Zen 5**, in all four. We did not trace those.

## Does the quarter make the turns needless?

The turns of large writes (`server/src/write_turns.rs`) and the quarter (`runtime/src/bulk.rs`) each work out that searches are
running, and the second came later. So we timed 0203abe with a switch that skips the turns. One shard of 600,000 documents on
four cores of the quiet machine took the default mix at 330 a second, for 6 s alone and then for 14 s beside a load. The four
variants ran at once, on one disk, and changed cores in each of six rounds:

| requests go to | turns | p99 while loading, ms | times the p99 before it | loaded a second |
|---|---|---|---|---|
| the shard's node | with | 100, 82, 117, 114, 99, 83 | 1.2, 1.2, 1.99, 1.2, 1.1, 1.2 | 4,100 to 5,400 |
| | without | 130, 96, 111, 121, 91, 92 | 2.6, 1.4, 1.3, 2.02, 1.2, 2.2 | 3,400 to 6,300 |
| another, on two cores | with | 87, 93, 88, 95, 144, 76 | 1.8, 1.5, 1.6, 1.8, 1.8, 1.4 | 4,000 to 5,400 |
| | without | 125, 111, 125, 282, 88, 100 | 2.4, 2.3, 1.6, 4.3, 1.2, 1.5 | 4,600 to 7,900 |

We expected to delete the turns, and they stay. **Without them p99 more than doubled in 6 runs of 12, and with them in none.** On one
node the difference is within the noise: the medians are 100 and 103 ms, and the p99 before the load itself went from 43 to 96.
Through another node they are 90 and 118. The price is 14% and 29% of the load's median rate.

The two signs of searching differ on purpose. One is a search in flight at this coordinator. The other is a scan here in the last two
seconds, since a thread's cores are chosen once for its whole piece of work. We did not try the second for both.

## A shard whose vectors stay on the disk

Dropping the vectors from the page cache before a start let 11 to 29% of them come back. Linux drops no page that is mapped, so the
benchmark now also takes them from the node, ten times a second. On 150,000 documents, 97% were cached after the default mix when left
alone, none just after an eviction, and 10% on average just before one; 2% with vector searches alone. That share is what is read in a tenth
of a second, so it falls as the shard grows. A memory limit would have thrown out the text's pages too.

## The ceiling

`benchmarks/probe` has its own bare scan, so that the repository depends on nothing outside it. In turn with the experiment
that the targets were set by, on one busy core with AVX-512 VNNI, it scored 392, 395 and 464 million pairs a second against
159, 393 and 374. The quiet machine turned out to have only AVX2, which cost us a run, and the probe gained a second form.
