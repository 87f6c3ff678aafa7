# C: After a force and a restore, writes that were sent again were acknowledged and not applied

**How it showed.** A cluster was forced, took more writes, and then restored an archive from before the force. The later writes were sent again with their keys. Over half got a 200, and were missing.

**Found by** a tester of the operator's tools.

**Cause.** [A restored collection inherits the keys](bug-c2-keys-after-restore.md) of the dropped one, up to the archive's last number. After a force, other writes had taken those numbers. The same goes for a cluster that was put back whole.

**Fix.** It inherits nothing if the log was ever forced, or if the archive is one that brings its own keys. That is so if it has `key_ends`, and the cluster was at version 4. No rule of the log changes.

**Test.** `test_writes_that_took_the_numbers_of_a_restored_archive_can_be_sent_again` and the test after it.

**Cost.** A restore no longer knows the last day's keys if `idempotency-keys` was deleted from such an archive, or after a force if the archive is from before version 4.
The node that begins the restore must be upgraded. An archive of 0.4.0 or earlier still inherits them in a cluster that was put back whole with its `marks`, which [can't know of that](../../../docs/explanation/safety/voters.md#what-is-not-promised).
