# E: patches stay on the heap, and a restart ignores a lowered limit

Both are real, and both are **still open**.

**How they show.** Twenty rounds of patches take about twenty times the memory of one, although each replaces the last. That memory is counted, so it ends in `memory_full` and not in a crash.
A node that restarts with half the limit loads all that it had.

**Cause.** The rows of every segment are on the heap, and so is the log of patches, since any old snapshot may be searched.

**What was considered.** A shard that doesn't fit could be refused when it is opened. But a full node is promised to restart and to answer, and stored data to open, so that would trade one broken promise for two.
The cure for both is to leave rows on the disk, as is now done for [deletes that removed nothing](bug-e1-deletes-fill-memory.md). Searches read the rows of documents and patches, so it is a far larger change, and it was not tried.

Leaving only the rows of patches on the disk would not do. Opening a shard links each patch to its document by id, a purge looks patches up by id, and the log of patches alone takes 56 bytes for each.
All three would need an index on the disk, and so a new format.

The test of the lowered limit also requires that the node serves all that it had. So it agrees with `past_its_memory_a_node_refuses_only_new_documents`, and only rows on the disk can make it pass.

**Tests,** expected to fail: `patches_that_later_ones_have_replaced_take_no_memory` and `a_node_that_restarts_keeps_to_a_lowered_limit`.
