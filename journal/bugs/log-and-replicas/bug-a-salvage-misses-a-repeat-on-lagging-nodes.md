# A: Salvage missed a repeated write that only nodes with older checkpoints had

**How it showed.** A document was written, replaced, and written again as at first. One node had saved the first two writes and died before the third, and the others had saved none.
`salvage` wrote the second version, and listed no doubt. It was found by reading, beside [another bug](bug-a-salvage-of-a-lagging-disk.md), and then staged.

**Cause.** [The checks for a repeat](bug-a-salvage-misses-a-repeat.md) need a node that has the part and has saved the original. On any other, a part that looked like a saved write passed for it.

**Fix.** Such a part is also a repeat if some node has stored it after the checkpoint's last write to one of its ids. If that write is itself a repeat, the parts may fit two places in the history.
The checkpoint's version is then written, and the id is listed among the doubts.

**Tests.** `a_repeated_write_counts_although_only_a_node_that_lacks_it_has_saved_the_original`, `a_write_that_may_be_a_repeat_leaves_its_id_in_doubt`.

**Cost.** If such a node has stored two concurrent writes to one id in the other order than the log's, or a write that was sent twice, the id is listed among the doubts, with the saved version.
