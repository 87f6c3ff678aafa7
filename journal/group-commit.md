# Group commit

Small writes that a node coordinates at about the same time share their three round trips, and each keeps its own
parts, key, log entry and refusal. A group waits up to 16 ms for members, but only while recent writes show that
more are coming. A replica doesn't apply committed small writes until someone reads them, and then indexes them together.

## The problem

At `005fbfd` a write of one document (200 words, 768 dimensions) cost three nodes 4.6 ms of CPU at 1,000 a second,
and 7.4 ms at 200. Indexing the document itself is about 0.1 ms on each replica. A profile showed two causes of about equal size.

- **A segment for each write.** Every search pays for every segment, so each new one was merged with the last at once.
  By the merge policy's arithmetic, a document was merged about eleven times before its first checkpoint, with its vector's codes made anew each time.
- **About ten calls and six syncs for each write.** On a virtual machine a call costs some 0.4 ms in all, mostly in waking threads.

## What was built

**Sharing calls** (`replication/src/write/group.rs`). A group makes one read of the log, one call to each replica's node and
one call to the leader. The leader appends the commands as separate entries, with one sync and one round to the voters.

The plan had been one log entry for the whole group, which takes a run of numbers. We didn't build that. It needs a new
rule in the ledger, an outcome for each member, and positions that skip, and it saves only the few microseconds that Raft spends
on an entry. With an entry for each write, no rule and no stored format changed, and writes to different collections can share a group.

**Gathering on replicas** (`replication/src/replica/apply_batch.rs`). The parts of a small write are checked and synced before the commit, but not
indexed. The replica leaves up to 128 committed writes unapplied, for up to a second, unless a search, a purge or a move needs them. A search
usually goes to the same one replica of a shard, so the other two build one segment for a hundred writes.

The plan had been a table in memory that searches scan directly. That would also help the replica that is searched all the time, but it
is a second kind of segment for every filter, scorer and facet to get exactly right. We didn't build it.

## When a group begins

| | 1,000 writes a second | beside 500 searches a second | 200 writes a second |
|---|---|---|---|
| `005fbfd` | 4.71, 4.62, 4.65 (13 ms) | 4.80, 4.70, 4.70 (15 ms) | 7.72, 7.45, 7.32 (7 ms) |
| Gathering alone | 3.89, 3.90, 3.83 (10 ms) | 4.33, 4.35, 4.24 (13 ms) | 6.33, 6.31, 6.09 (7 ms) |
| And a group begins when the last one ends | 3.45, 3.40, 3.40 (9 ms) | 3.80, 3.82, 3.84 (14 ms) | 6.32, 5.88, 6.24 (7 ms) |
| And a group waits for as many as were under way | 1.79, 1.75, 1.78 (17 ms) | 3.07, 3.00, 3.03 (18 ms) | 5.88, 5.79, 5.99 (7 ms) |
| And a checkpoint after 2,048 writes, not 512 (kept) | 1.66, 1.67, 1.59 (17 ms) | 2.95, 2.87, 2.82 (18 ms) | 5.80, 5.75, 5.58 (6 ms) |

The figures are ms of CPU of all nodes for each write, in three alternating runs, with the median latency in brackets. The searches' CPU is included.
They are from `benchmarks/small_writes.py` for 12 s, with three nodes on six cores of a quiet AMD EPYC. The rows below the first are `52c8c84` with
`group_wait` 0, with `expected` fixed at 1 in `keep_grouping`, as it is, and with the one setting changed.

We had hoped to need no timer: while one group is under way, the next gathers by itself. But a write takes about 5 ms, and each node sees one
every 3 ms, so such groups can have only about two members. The cluster simply spent what it had saved on running more groups.

A fixed delay, as in MySQL's `binlog_group_commit_sync_delay`, would limit a client that waits for each answer to 60 writes a second. So a group
waits only until it has as many members as were under way together during the last one. Five clients that each wait for their answer then form groups of five with
no delay, and one client never waits. Only when arrivals are independent does the expected number outgrow what comes, and then the time limit ends the group.
A test holds the first two claims with the limit set to an hour.

The cost is 4 ms on the median at 1,000 a second. The 99th percentile fell from 43-56 ms to 30-32.

## Again, at `3b5b829`

The same script and settings on a quiet Zen 3, with the two commits in turn. Every write got a number of its own, and no request failed.

| | commit | ms of CPU a write | writes: median, ms | p99 | searches: median, ms | p99 |
|---|---|---|---|---|---|---|
| 1,000 writes a second | `005fbfd` | 4.49, 4.86, 4.78 | 8, 12, 11 | 27, 44, 34 | | |
| | `3b5b829` | 1.85, 1.75, 1.93 | 16, 16, 17 | 29, 29, 33 | | |
| beside 500 searches a second | `005fbfd` | 4.89, 4.88, 4.72 | 14, 14, 12 | 54, 56, 41 | 8.2, 8.0, 6.9 | 36, 37, 32 |
| | `3b5b829` | 3.50, 3.57, 3.54 | 17, 17, 17 | 47, 58, 61 | 4.2, 4.3, 4.2 | 26, 36, 37 |

By the medians a write costs 0.39 of what it did at `005fbfd`, so **the target of a third is missed**. Its median latency is under 20 ms, as required.
Some of the gain has gone since the table above, which gives 0.36. Beside searches, 0.61 has become 0.73. Reads of the log have lost their pauses meanwhile, and small writes are
[charged to their user](greedy-user.md#charging-small-writes), but we did not measure what each of these costs. The case of 200 writes a second was not repeated.

## Wrong guesses, and what is left

- We expected gathering to give most of the gain, since merges led the first profile. It gave a sixth. The profile was of saturated nodes, whose calls batch by themselves and so look cheap.
- The read of the log is a third of a group's calls. A write could use its node's own ledger and let the commit refuse it if that was stale. But if the collection has been dropped and made again, a known
  idempotency key would return the old collection's number, and the write would be lost. We kept the read. Beside searches it is shared with theirs anyway.
- At 200 a second there is little to share, and a write still costs 5.7 ms. That is the price of a call, not of the write path.
- The replica that searches prefer still builds a segment for nearly every write. That is most of the second column.

## Fewer async threads did not help

Since a call costs so much in waking threads, we tried giving a node fewer async threads than it has cores, so that a message's tasks would
stay on one. At `58992cc`, on the same kind of machine, with three runs of each:

| async threads | three nodes on 6 cores: searches a second with 200 clients | on 12 cores | CPU of a search at a fixed rate, ms | CPU of a write at 1,000 a second, ms |
|---|---|---|---|---|
| one for each search thread (kept) | 2,720-2,960 | 4,850-5,110 | 3.26-3.44 | 1.73-1.99 |
| half as many | 2,640-2,820 | 4,780-4,870 | 3.26-3.35 | 2.05-2.14 |
| a quarter | 2,090-2,320 | 4,170-4,690 | 3.20-3.34 | 1.84-2.07 |
| one in all | 1,900-2,390 | 2,310-2,630 | 3.08-3.26 | 1.71-1.86 |

The CPU hardly moved, and the highest rate fell. The trial was one changed line in `process.rs`, and was not committed.
