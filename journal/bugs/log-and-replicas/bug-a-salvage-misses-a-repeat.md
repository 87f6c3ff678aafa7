# A: Salvage wrote a purged document, and missed a later version

**How it showed.** An id was purged, written again, saved, and purged again. If one node's checkpoint was damaged or behind, `salvage` wrote
the purged text, and listed no doubt. A write that put an earlier version back, such as one with a privilege mark, was missed in the same way. That
also happened on sound disks, if the last saved write was repeated after it. No release had this bug.

**Cause.** A part is matched to a saved write by its changes, so only its place tells a repeat from the original. Any one node could vouch
that it was the original, even one that had saved neither. And the repeat of the last saved write passed for the place where the checkpoint ends.

**Fix.** Of the nodes that have a part, the one with the furthest checkpoint decides. A part also counts as a repeat if that node has saved a later
write to one of its ids, and that write's part is gone, since parts are freed oldest first.

**Tests.** `a_repeated_purge_or_write_counts_although_one_node_has_lost_its_checkpoint`, `a_repeated_write_counts_although_the_last_saved_one_is_repeated_after_it`.

**Cost.** If a newer file of parts was freed before an older one, an old write may pass for a repeat. Its id is then listed among the doubts, with the saved version.
