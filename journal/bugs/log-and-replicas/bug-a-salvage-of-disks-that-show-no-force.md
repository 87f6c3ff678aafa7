# A: Salvage mixed two collections if the lost one's folders showed no force

**How it showed.** As with [a disk from before the force](bug-a-salvage-of-a-disk-from-before-the-force.md), but the folders were from before 0.3.0, or the log and the marks had been put back without a force.
The new collection's documents came out as certain.

**Cause.** Only a mark or an earlier lineage made `salvage` compare the two sides.

**Fix.** Unless all folders name the same reign, it compares them in any case. The number may stand for two collections if two replicas of a shard begin with different writes, or if a folder has parts of the
collection and has saved none of its writes.

**Test.** `a_new_collection_does_not_pass_for_a_lost_one_on_disks_that_show_no_force`.

**Cost.** The checkpoints of such folders are read twice. If one of them stopped before its first checkpoint of a collection, or all its checkpoints of it are damaged, the documents are listed as `unrelated`, though still written.
