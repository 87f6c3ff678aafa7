# E: patches stay in memory for good

**How it showed.** Twenty rounds of patches took about twenty times the memory of one, although each replaced the last. In the end a node answered every write with `memory_full`.

**Cause.** Any old snapshot may be searched, so the row of every patch was on the heap, and so was its entry in the log of its document's segment.

**Fix.** No format has changed, so files of earlier programs gain as much.

- A file with over 64 KiB of patches drops their rows and hash chains once it has been read (`index/src/segment/shelf.rs`). History, digests and purges read them again,
  a few files at a time (`index/src/sweep.rs`). Merges keep files of history small enough for that.
- A log that has grown to twice what it needs forgets the operations that later ones have replaced or undone (`patched/thinning.rs`), except for the newest.
- For a snapshot from before those, the logs are made again from the rows, in the same way as when the shard opens, and kept for two snapshots (`index/src/past_patches.rs`).

Combining a document's amendments into one would have been simpler, but would copy a long keyword for each document, as in [E4](bug-e4-long-keyword-in-a-patch.md).

A node of 256 MiB, on which 20,000 documents were retagged again and again, used to stop for good in round 43. It now took 200 rounds, and a search of round 21 gave the same bits afterwards.

**Tests.** `patches_that_later_ones_have_replaced_take_no_memory` and `amendments_that_later_ones_have_undone_take_no_memory_on_a_running_shard`.
`every_snapshot_of_a_long_review_keeps_its_tags_in_their_order` compares every snapshot with the reference.
`a_list_that_was_full_for_a_while_keeps_the_amendments_that_filled_it` and `purges_erase_shelved_patches_and_name_their_writes` show the two traps.

**Cost.** The first search of an old snapshot reads all of the shard's patches up to it: 1.1 s for 3.7 million, on a busy machine. That [pauses, and reserves its memory](bug-e-replay-of-old-patches.md).
A start reads the patches three times, a purge reads them once, and each page of a backup reads the files that it touches. Files of history that 0.3.0 merged can be large, which makes their backup slow.

**What is left.** Old versions of documents keep their rows. [A list within reach of its limit of 65,536 keywords](bug-e-amendments-of-a-full-list.md) was mended later.
