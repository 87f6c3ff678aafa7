# Work in bounded pieces

Work that a node can't refuse is now done in pieces of at most 4 MiB: applying a committed write, reading history for a backup, and erasing a purge.
No stored format changed, and a write still becomes visible in one step. The memory that documents leave is cut into a pool for each kind of work, and a test compares
the index's reservations with a counting allocator.

## The problem

Three known issues had one cause. The size of a write or of a file decided how much memory a step took, and the node had no say in either.

| on a node of 128 MiB | what was held whole |
|---|---|
| [A move after a write of 52 MiB](bugs/memory-and-time/bug-e-move-after-a-large-write.md) got it killed at each start | The message, a copy for the log of parts, the decoded changes, and their segment |
| [A backup](bugs/memory-and-time/bug-e-large-write-of-patches-is-read-whole.md) passed the limit by 6% | One write, on its shard and again on the coordinator |
| [An erasure](bugs/archives-and-purges/bug-f-no-memory-to-erase.md) waited for good for 47 MiB | All of a file's rows |

## Parts

| option | verdict |
|---|---|
| The coordinator cuts a write into several parts for each shard | Every commit, note, lease and salvage rule names one part for a shard. All would change, and parts on old disks would still be large. Not built. |
| The small replica waits for a peer's checkpoint, and copies that | A full copy for one write, and no help for a part on its own disk. Not built. |
| **The part stays one value, and is streamed** | MessagePack can be read a member at a time, so this also works for the parts of 0.6. |

A replica asks a peer for the part a piece at a time, into a draft that later becomes a file of the log of parts. It decodes the draft in pieces, and each becomes a segment. The hash is known
only at the end, so nothing is applied before that. Segments beyond the size of a checkpoint *spill* their vectors, records and postings to a file that has no name. They are still unsaved
segments, so no manifest, crash or purge needed a new rule. Installing the pieces as saved files would have spared one copy, but needs a checkpoint before it and a second way to commit a manifest.

A part of up to a 512th of the limit is still handled whole, eight at a time, because pieces are indexed one after another. Before a commit a node may refuse, so it still takes a write whole.
But it used to receive the message first. The coordinator now announces any call of over 4 MiB, and sends it only if there is room.

## History

A page may end in the middle of a write, at an id. Each shard sends its lowest ids, and the joined page ends where the shortest one does. The API had promised never to divide a write, so a client
asks for it with `Prefer: pieces`. That is a header because 0.6 refuses a parameter that it doesn't know, and `backup` must work before an upgrade. Without it the coordinator puts the pieces together
in memory that it reserves, or refuses. Streaming the answer would have needed no change of the API, but a write's JSON is grouped by kind, and an error in the middle could not be reported.

## Erasures

The first plan was to stream rows through a merge. That means a second writer for every table of a segment. Instead, an erasure that is refused its memory writes the file as several, with the
merge code as it is. Patches with one edit stay together, or each piece would copy it. It also folds the patched columns only after the old ones have gone.

## Pools

Ten fractions were spread over `memory.rs` and its callers. They are now one table, of a pool and a ceiling for each purpose. Strictly fixed pools were rejected on paper: an empty node of 16 GiB
would refuse a search of 1 GiB. So work borrows what is free, and a pool is what it has when nothing is. A pool is not held empty for its owner. Borrowers stop at 90%, so at least a tenth is left for the pools.

The budgets for clients' connections and the turns of a replay still have their own fractions.

## What the counting allocator found

`crates/engine/index/tests/limits/reservations.rs`, in MiB, with the settings of a node of 128 MiB. It allows 4 MiB for buffers of a fixed size.

| | reserved | taken |
|---|---|---|
| Indexing 2,000 documents; 100,000 bare ids; 60,000 patches | 36.8; 40.0; 26.6 | 25.9; 31.2; 18.6 |
| Their checkpoints | 11.2; 20.7; 27.7 | 9.1; 13.7; 15.4 |
| An erasure from each of those files | 8.6; 17.3; 25.6 | 9.4; 13.7; 15.4 |
| The last of them in pieces | 13.1 | 9.5 |

It caught two mistakes in this work. Spilled pieces were small enough for a merge in memory, which read them all back: 9.6 MiB stayed on the heap, of 10.9. And the checkpoint of spilled pieces
reserved 2.2 MiB and took 11.1.

It doesn't see buffers of 4 MiB or more that get a map of their own, and it doesn't cover searches or the HTTP port. Tests of real processes under a limit cover those.
