# A purge missed an unfinished copy in the quarantine

**Found by** the random stories of the salvage's test, in seeds 21, 53 and 64.

**How it showed.** A force came while a child of a split was being copied. A later purge ended, and its text was still in a `.part` file of the child's kept folder.

**Cause.** The folder had no manifest, so it passed for empty.

**Cure.** Each pass of the purges removes the unfinished files of a quarantined folder. No salvage or rebuild can read them.

**Test.** `a_purge_reaches_a_quarantined_copy_that_was_cut_short`
