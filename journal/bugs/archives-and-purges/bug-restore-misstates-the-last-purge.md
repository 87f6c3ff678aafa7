# A restore misstated the last purge

**How it showed.** `last_purge` was the number of a later write.

**Found by** a model that tested the operator's tools.

**Cause.** One commit stands for a batch of writes, and each shard took its last write in the batch.

**Fix.** From version 6 on, the commit names the batch's last purge, and the collection reports that. The shards keep their numbers, since a replica applies and erases a batch as a whole.

**Test.** `test_a_restore_keeps_the_number_of_the_last_purge`.

**Cost.** A collection that was restored earlier keeps the later number until its next purge.
