# A: The parts that a start keeps gave way to moves, and to a purge of one of their documents

**How it showed.** The logs and all marks went back by a moment, and the nodes [kept the parts](bug-a-last-second-of-the-log.md) of that moment's writes. They could no longer be salvaged once every
replica that had them had moved away, or once one document of the same part was purged, or had been purged before.

**Found by** going through the runbook's list of what deletes such parts.

**Cause.** A node without the replica can't learn which ids a purge names, so it must let go of the parts, and nothing handed them on. And a part is named by its hash, so it was kept whole or not at all.

**Fix.** A purge replaces the part by one in which its documents are erased as they are in a replica: each leaves its id and its digest. A salvage can thus still tell whether the write is saved.
The new part is listed, then stored, and only then does the old one go. After a crash in between, the same new part is made again. The shard's other such parts are stored anew with it, to keep their order.

The target of a move asks the live replicas for their parts, with the new request `Unclaimed`, and stores them without the purged documents (`replication/src/handover.rs`).
It does so before its first report. Until that the move can't end, and `erasing` names the node.

**What it doesn't do.** Each crash under load leaves such parts, and no node can tell those that were acknowledged. So they still hold up nothing for long.

- If the rest of a part can't be stored, the erasure goes ahead and the rest is lost.
- A move ends without them after two failed tries or a minute. A replica that is down, or runs 0.5.0, hands over nothing.
- A part that is [too large for the node's memory](bug-a-large-unclaimed-part.md) is neither fetched nor rewritten.
- A short disk and 30 days end them. Without such limits, crashes would fill the disk with writes that were never confirmed.

**Test.** `a_lost_write_can_be_salvaged_after_all_replicas_of_its_shard_have_moved` and `a_lost_write_can_be_salvaged_after_another_of_its_documents_is_purged` fail without the fix.
`the_rest_of_a_part_outlasts_restarts_and_undoes_no_later_write`, `the_rest_of_a_part_keeps_its_place_among_the_others` and `a_purge_reaches_a_part_that_moves_before_or_meanwhile` guard it.
`a_lost_write_can_be_salvaged_after_moves_whose_handovers_fail` is marked as expected to fail.

**Cost.** A move makes one more call to each replica, and may end two seconds later if one doesn't answer. With parts to fetch it may take a minute longer. A purge that names a document of such a part
rewrites all those of its shard. A salvage lists the purged id among its doubts, without content, for as long as the rest stays.
