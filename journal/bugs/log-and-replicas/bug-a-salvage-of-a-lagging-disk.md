# A: Salvage let an old folder's parts undo later writes

**How it showed.** An id was purged, a node died, and later the id was written again. Given all three folders, `salvage` left that document out, listed no doubt, and exited with 0. Other
documents came out in old versions, though listed. Without the dead node's folder, or with it first, all was right. The check of the promises found it in 0.4.0.

**Cause.** The old folder had no part in common with the others, which had long freed theirs, and then the order of the folders decided. So saved parts came after unsaved ones. A saved
change that follows an unsaved one is applied again, and a saved purge dropped the unsaved changes of its id without a trace.

**Fix.** Where the folders don't give an order, the parts that lead to the earliest saved write come first, and then those of the node that has saved least. An id whose changes are dropped for a
saved purge is listed as a doubt in any case, without those changes.

**Tests.** `the_parts_of_a_node_that_died_earlier_undo_no_later_write`, `an_old_copy_of_a_disk_changes_nothing_wherever_it_is_given`, `a_part_that_is_dropped_for_a_saved_purge_leaves_its_id_in_doubt`.

**Cost.** A purged id is listed if a refused write to it is still in some part.
