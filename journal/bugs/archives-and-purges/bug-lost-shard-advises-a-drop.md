# For a shard that served, `restore --lost-shard` said to drop the collection

**How it showed.** Given a wrong number and an archive older than the shard, the command advised a drop and a whole restore. That would have lost the writes since the backup.

**Found by** a model that tested the operator's tools.

**Cause.** The node compared the archive's end with the log before it asked whether the shard was lost.

**Fix.** It asks first.

**Test.** `test_a_shard_that_serves_is_called_not_lost_although_its_archive_is_old`.

**Cost.** None.
