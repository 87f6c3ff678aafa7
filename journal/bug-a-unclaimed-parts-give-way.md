# A: The parts that a start keeps still give way to moves, and to a purge of one of their documents (open)

**How it shows.** The logs and all marks go back by a moment, and the nodes [keep the parts](bug-a-last-second-of-the-log.md) of that moment's writes. They can no longer be salvaged once every
replica that has them has moved away, or once one document of the same part is purged, or was purged before. A short disk and 30 days end them too.

**Found by** going through the runbook's list of what deletes such parts.

**Cause.** Each crash under load leaves such parts, and no node can tell those that were acknowledged.

- A node without the replica can't learn which ids a purge names, and no purge waits for it. If it kept the part, purged content could outlast an erasure that was reported as done.
- A part is named by its hash, so it is kept whole or not at all.
- Without a limit on room and age, crashes would fill the disk with writes that were never confirmed. A drop deletes only the parts of its own collection, as it was asked to.

**Fix.** None was built. [Purges of other documents](bug-a-purge-deletes-unclaimed-parts.md) no longer delete them. A move would have to hand the parts to the new replica, which needs a new message, and a purge would have to
replace a part by a smaller one without a crash leaving both.

**Test.** `a_lost_write_can_be_salvaged_after_all_replicas_of_its_shard_have_moved` and `a_lost_write_can_be_salvaged_after_another_of_its_documents_is_purged`, which are expected to fail.

**Cost.** None.
