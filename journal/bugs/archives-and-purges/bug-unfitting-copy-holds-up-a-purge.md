# A copy that didn't fit in memory kept a purge from ending

**How it showed.** A full node had copied a shard and left it closed. The purged text stayed in those files, and `erasing` named the node until it got more memory.

**Found by** a model that reviewed changed tests. The test of this case had been given an easier staging.

**Cause.** Since [such a copy stays closed](../memory-and-time/bug-copy-passes-the-limit.md), nothing could erase from it. Only a full disk got a replica [emptied](../../erasure-by-emptying.md).

**Fix.** Such a copy is emptied too, after half a minute, by the same steps and proofs.

**Test.** `a_full_node_erases_a_purged_document_from_a_large_file_of_patches` has its first staging again. `a_copy_that_does_not_fit_holds_up_no_purge_and_serves_once_it_does` follows the replica further.

**Cost.** The node copies the shard again after each emptying. The purge still waits if the shard's majority needs that copy, or if a lowered limit has left the replica closed.
