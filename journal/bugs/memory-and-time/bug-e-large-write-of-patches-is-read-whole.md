# E: A backup of one very large write of patches passes a full node's memory limit

**How it shows.** A node of 128 MiB has had patches by filter of 60,000 to 80,000 documents, and is full of deletes. A backup takes it to between 129 and 136 MiB. With patches of 50,000 it reached 127, and 0.5.0 reached 190 with none.

**Found by** a tester of [the cure that reads patches in pieces](bug-e-saved-patches-read-whole.md), which leaves this.

**Cause.** Neither a piece nor a page of history divides a write, and a backup goes ahead if a twentieth of the limit is free.

**Fix.** [Segment format 2](../../segment-format-2.md) reads one patch at a time, and a page of history may now be a [piece](../../work-in-bounded-pieces.md) of one write.

**Test.** `a_full_node_reads_one_large_write_of_patches_within_its_limit` and `history_comes_in_bounded_pages_that_add_up_to_the_writes`.
