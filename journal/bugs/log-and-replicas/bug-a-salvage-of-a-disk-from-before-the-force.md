# A: Salvage took a disk from before a forced recovery for one in use

**How it showed.** A collection was lost in a forced recovery, a new one got its number, and then the lost one's disks were found. Given those beside the cluster's, `salvage` wrote the new
collection's documents as certain. It was found while [a neighbour](bug-a-salvage-of-parts-alone.md) was mended.

**Cause.** A node marks its files as kept when it starts and meets the new log. These disks had never been started again.

**Fix.** If a folder's `followed` names an earlier lineage than another's, `salvage` treats its replicas and parts as kept.

**Test.** `a_new_collection_does_not_pass_for_a_lost_one_on_disks_from_before_the_force`.

**Cost.** Of two histories, such a folder's is now read even if the other has got further. Folders from before 0.3.0 name no lineage, and [are compared in another way](bug-a-salvage-of-disks-that-show-no-force.md).
