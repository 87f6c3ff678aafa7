# A: Salvage missed a purged document that was written again exactly as it was

**How it showed.** A document was purged, and written again with the same content. No checkpoint had that write, and the only folders with its part had neither saved nor stored the purge.
`salvage` left the document out, and listed no doubt. The same went for a write whose part was stored before the purge's and committed after it, and for deleted documents that the same write brought back.

**Found by** reading the code, and then staged.

**Cause.** A checkpoint doesn't name the parts that it holds. So such a folder looked like one from before the purge, whose part is the purged write itself.
[The rule for all other ids](bug-a-salvage-misses-a-repeat-on-a-node-that-missed-all.md) would have buried the real doubts under every purged id, whenever a folder is old or a sweep is under way.

**Fix.** A part now says what its shard's last write was when it was made, in the field `follows`. If that is the saved write which it looks like, or a later one, it can't be that write, and its ids are listed.
So are those of a part without the field. Purged content is still never written, since the part may be of a retry that the log answered from its idempotency key.

One case is left that the folders can't tell from an old copy: a twin of the purged write that was made before that was committed, and was itself committed after the purge. Its id is listed only if the part's place
shows the repeat. Otherwise the command counts it among the purged ids that it leaves out, and says when that matters. To name it, a checkpoint would have to keep the name of every part for good.

**Test.** `a_purged_document_that_is_written_again_is_listed_although_its_node_missed_the_purge`, `a_repeat_that_is_stored_before_the_purge_and_committed_after_it_is_listed`,
`a_deleted_document_that_comes_back_beside_a_purged_one_is_listed`, `a_repeat_that_overlaps_both_the_purged_write_and_the_purge_is_counted`.

**Cost.** 9 to 17 bytes in each part, which earlier programs skip. A folder with purged parts that an earlier program made has all their purged ids listed as `deleted`.
