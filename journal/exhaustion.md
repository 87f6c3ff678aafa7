# Running out of things

A node reserves disk and memory before it begins anything large, and refuses by name what doesn't fit. Work that frees resources or
serves what is already committed is never refused. Whatever grows with the cluster travels in pieces, and small files take no memory map.

[docs/reference/limits.md](../docs/reference/limits.md) lists the bounds. [Abandoned parts](abandoned-parts.md) have an entry of their own. All figures here are single runs of
three nodes in the dev profile, on one machine whose load was two to four times its 32 cores, so the times are only rough.

## Memory

600,000 ids without vectors, 9 MB in all, killed every replica of a collection of 8,192 dimensions, and again after each restart. Each got a row
of codes, and the three budgets that we had counted only the bytes of requests. Such documents now take no row, but the fault was general: nothing counted what stays.

| option | |
|---|---|
| Count in the allocator | It is exact, but it learns of a write only when it is too late to refuse it, and the simulation's nodes share one process. |
| Measure the process only | It has the same lateness: several writes pass the check together, and then allocate. |
| Estimates only | They are known in time, and replay from a seed. But they miss whatever nobody thought of, which is how this bug arose. |
| **Estimates, plus whatever a measurement finds beyond them** | Chosen. |

**Refusing has to happen before the commit.** Afterwards every replica must apply the write, or searches fail. So a replica decodes a part and reserves
its memory before it stores it. What it has stored it applies at any cost, also after a restart. A replica that refused the part, while the majority
took it, fetches it only if it has room, and otherwise falls behind. That keeps one small node from dying in a loop.

**Our first version overshot.** With a limit of 954 MiB and four clients loading 768-d vectors until they were refused, a node peaked at 983 MiB, though it settled at 500.
The allocator keeps freed memory for a second. We now make it give that back ten times a second while a node is above 60% of its limit.

| load | peak before, MiB | peak after | documents accepted before | after |
|---|---|---|---|---|
| vectors | 983 | 801 | 476,000 | 472,000 |
| text | 919 | 741 | 628,000 | 512,000, when the run's time ended with none refused |
| bare ids | 873 | not run | 5,100,000 | |

We had guessed that this would also let more in. It didn't. Under a continuous load, unsaved writes and merges hold about a fifth of the limit, so a node
that refuses at 75% settles near 55% once the load stops, and then takes more.

## Disk

A node with a disk 60% full never rejoined after it missed a purge. Four copies ran at once, each checked only for its next chunk, and all stalled at the
reserve holding their partial files. The error was never logged, because the branch that handled a failed copy changed the phase and said nothing.
An erasure had no check at all, and filled the disk twice a second.

One copy at a time would have mended the first case, but would slow every rejoin that has room. Instead each job reserves all that it will write.
Writes ignore those reservations. Otherwise a merge of 2 GiB would get them refused while the disk is far from full.

A shard that doesn't fit beside its own old files would still wait for ever, so as a last resort the node deletes them. That is safe only because they end
before a trimmed write, which proves that a majority of others have all they hold. Damaged files carry no such proof, and stay.

With 797 of 1,200 MB used, the node now rejoins and erases. With 300 MB free and a shard of 700 MB, the erasure waits, and 900 of 900 small writes were accepted meanwhile.

## Memory maps

Every segment stayed mapped, so 2,500 small collections reached `vm.max_map_count` and aborted all nodes together. We considered a cache of maps that evicts,
but every view, export and postings reader holds slices of a map, and would have needed a way to fault it back in. Reading small files to the heap took one function.

| 10,000 collections of 8 shards | maps on a node | memory, MiB |
|---|---|---|
| empty | 411 | 608 |
| written seven times | 451 | 2,534 |

That run showed a second limit. Every command made each node visit all of its 80,000 replicas, which was half of its CPU time. It now visits those of the collections that changed,
and a round of 10,000 writes fell from 93 s to 34 s. Creating a collection still counts all replicas to place the new ones, so at that size only about 40 are created a second.

## Messages

A returning node fetched the whole ledger in one call with a timeout of about 2 s. A longer timeout would only have moved the limit, and would have slowed the discovery
of a dead leader. Ordinary replies now carry one page, and a task of its own fetches the rest.

The trap is that the log goes on meanwhile. If the source forgets the commands after the ledger that it is sending, the receiver needs a whole ledger again, for ever.
So while anyone is catching up, a source limits its recent commands only by their bytes.

A node that had missed 6,500 writes, at 25 Mbit/s, was still not serving after 170 MB had crossed the link. It now needs 22 MB, with the ledger compressed.
Raft's appends had the same fault, since 300 entries of any size went in one call.

## Errors that were dropped

Going through every discarded error found one more bug. A node that had no descriptor to read a part told its peers that it didn't have it. If all did so,
a replica could declare the write lost, and answer `corrupt_data`. It now says that it can't tell.

## How we know that the tests bite

With the mends for parts, reservations, the account and paging switched off in one build, each of the twelve tests written for them failed.
The simulation has a second kind of run with shortages, apart from the first so that the old seeds keep their meaning.
