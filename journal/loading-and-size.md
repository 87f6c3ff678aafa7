# Loading, and what a document takes

The targets: 4,000 documents a second per core and replica, with search p99 at most doubling meanwhile, and 1.2 KB of
memory a document. [Performance](../docs/performance.md) has the final figures. Those here are single runs on a busy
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
1,111 after a start and 1,320 after a load. **So the target is met after a start, and missed after a load** until the
shard is large enough to dilute the excess. We have not found what holds those 200 MB.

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

## The ceiling

`benchmarks/probe` has its own bare scan, so that the repository depends on nothing outside it. In turn with the experiment
that the targets were set by, on one busy core with AVX-512 VNNI, it scored 392, 395 and 464 million pairs a second against
159, 393 and 374. The quiet machine turned out to have only AVX2, which cost us a run, and the probe gained a second form.
