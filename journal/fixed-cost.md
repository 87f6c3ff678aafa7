# The fixed cost of a search

A node scans all its shards for a search as one list of segments, and then splits the hits by shard. It finds terms
through a hash table, and skips the round for statistics if it holds every shard. Before this, about 1% of the CPU of a
short keyword search went to scoring, and the rest to overhead.

At the baseline a top-10 keyword search of 200,000 documents took 3 to 9 ms of CPU on a busy machine,
of which the scorer had about 1%. A quarter was the kernel waking and switching threads, and an eighth
was finding terms. Each of four shards had a task for its statistics and one for its scan, two hops to a
blocking thread, a scan job, and reports and cutoffs on top.

## One scan for each node

The obvious design has a node merge its shards and send one ending. But then a replica answers for a
*set* of shards, failover makes those sets overlap, and the proof must find a partition among them.

Instead the node scans all its shards as one list of segments, with one list of the best, and then splits
the hits by shard. Each shard gets its own ending, with the common floor. "Every candidate at or before
this key was sent" is as true of each shard as of them all, so `prove` did not change by a line. The
endings are separate frames, which the wire batches. If such a scan finds damage it can't say whose, so
each shard is scanned again alone.

A node that is asked for every shard sums the statistics itself, which saves a round. The coordinator learns the
sums from the endings and holds the scores to them as before. Statistics of small shards are worked out
on the async thread. All that is `98cec71`.

## Finding terms

With the threads quieter, look-ups were about 45% of such a search. Small writes leave each shard
many segments, and a binary search in each missed the cache at most steps. A hash table from the term
to its run of 16 records (`48dc71b`) brought them to about 20%. What is left is four cache misses for each term
and segment. The table is built when a file is opened, and for a segment in memory when it is first
searched. It takes 6 to 12 bytes a term.

## Tiny scans stay on their thread

A keyword scan of at most 65,536 rows for at most 100 hits runs where the request arrived (`323b193`).
Three nodes of one thread and 10,000 documents each, run in pairs on a busy machine: 1.81, 1.62 and 1.68 ms a
search before, and 1.56, 1.51 and 1.51 after. The price is that such work delays the node's frames, so the
limits are low. Vector scans never do this, since they read the disk.

## Where the time goes now

The default mix at its highest rate, at `48dc71b`, on 32 quiet cores with AVX2 only:

| | share of all cores |
|---|---|
| the vector kernels and sweeps | 38% |
| the rest of the scan threads: postings, exact vectors, copying | 29% |
| async threads, with the load generator's: statistics, JSON, signatures, the protocol | 25% |
| idle | 7% |

The crates `search` and `cutoff` themselves have 1%. Wake-ups, the first suspect, mostly vanish at
full load, when threads have no time to fall asleep.

That commit served 173 searches a second per core, against the baseline's 41 on the same machine. We also tried,
once each, four async threads a node (155), half of all threads (211) and an allocator that keeps its memory (214).
But those three ran on a restarted cluster and the 173 did not, so there was no control, and nothing was changed.
The last two deserve a proper run.
