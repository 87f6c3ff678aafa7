# A: Salvage can miss a purged document that is written again exactly as it was (open)

**How it shows.** A document is purged, and written again with the same content. No checkpoint has that write, and the only folders with its part have neither saved nor stored the purge.
That takes a lost or emptied disk, since any two acknowledged writes have a node in common. `salvage` leaves the document out, and lists no doubt. By reading, the same goes for a write
whose part is stored before the purge's and committed after it, and for deleted documents that the same write brings back.

**Cause.** A checkpoint doesn't name the parts that it holds. So such a folder looks like one from before the purge, whose part is the purged write itself.

**What was tried.** [The rule for all other ids](bug-a-salvage-misses-a-repeat-on-a-node-that-missed-all.md) would list it. But that would also name every purged id whenever a folder is from before
a purge, or a sweep is under way. A cure needs checkpoints that name their parts, which is a new format.

**Test.** `a_purged_document_that_is_written_again_is_listed_although_its_node_missed_the_purge`, which is expected to fail.
