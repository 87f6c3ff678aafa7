# A: A purge of other documents deleted the parts that a start had kept

**How it showed.** A write was acknowledged, and the log and the marks went back to before it. The nodes [kept its part](bug-a-last-second-of-the-log.md). Then another document of
that shard was purged, and every node deleted the part, so the write could no longer be salvaged.

**Found by** going through the runbook's list of what deletes such parts.

**Cause.** The log doesn't say which ids a purge names, and a replica may leave the ids of purges that found nothing in its files. So any purge was taken to be meant for the part.

**Fix.** The node waits until its replica serves and has applied the purge, and compares the ids. It finds those in the files by their checksums, which are in memory.
A replica that doesn't serve reports no erasure, so `erasing` names the node for as long as it can't tell. A salvage meanwhile compares the part with the purges itself.

**Test.** `an_unclaimed_part_outlasts_the_purges_of_other_documents_but_not_its_own`. `a_purge_among_many_that_find_nothing_erases_an_unclaimed_part_on_a_node_that_was_down` guards the erasure,
and `a_purged_document_is_not_salvaged_from_a_node_that_has_copied_the_purge_and_has_yet_to_serve` the salvage.

**Cost.** While a shard has such parts, each of its purges has them read and moved to a new file before the sweep ends. That is usually a second's writes, and at most 1 GiB.
A part with a purged document stays on a node whose replica can't serve, as that replica's files do. [Other deletions were cured later](bug-a-unclaimed-parts-give-way.md).
