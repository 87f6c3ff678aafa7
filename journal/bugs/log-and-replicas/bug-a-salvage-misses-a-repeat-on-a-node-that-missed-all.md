# A: Salvage gave an old version as certain if the repeat's node had missed the last saved write

**How it showed.** A document was written, replaced, and written again as at first. One node saved the first two writes, another stored only the third, and the disk that had all three was lost.
`salvage` wrote the second version, and listed no doubt. It was found by reading, and then staged.

**Cause.** A part that looked like an earlier write [put its id in doubt](bug-a-salvage-misses-a-repeat-beside-an-old-copy.md) only on a node that had saved or stored the id's last write.

**Fix.** The rule no longer asks about a part's place or its node. An id is certain only if every part that touches it, in any folder, is like its last saved write, or leaves no document where
the checkpoint has none. Then no order of the parts can give another version. Only a part with purged content, for its ids that have no document, [was still judged by place](bug-a-salvage-misses-a-purged-document-written-again.md).

**Tests.** `a_repeat_is_listed_although_its_node_knows_nothing_of_the_last_saved_write`. `an_old_copy_of_a_disk_lists_no_purged_id` guards the exception.

**Cost.** An old copy of a folder lists each id that its parts touch and that has changed since. So does a part that holds purged content, for its ids that have a document.
