# A backup could lack the idempotency keys of its own writes

**How it showed.** The cluster went back to an old disk between a backup's seal and its reading of the keys. The backup had nothing to copy, succeeded, and replaced the archive's keys. After a restore, a write that was sent again took effect twice.

**Found by** a model that read the journal. It was then staged on real processes.

**Cause.** Only the copied pages showed that the cluster still had the sealed history.

**Fix.** Unless a backup has copied its last write after it read the keys, it asks the cluster for the hash chain at that write, and fails if that differs.
Three neighbours needed no change, or allow none. An archive of 0.4.0 inherits no keys, since no restore names an ancestor any more. Keys from before cluster version 4 are in no archive. `POST .../idempotency` is for admins, who can write anything, and its description leaves the check to the caller.

**Test.** `test_keys_that_a_backup_reads_from_another_history_swallow_nothing`.

**Cost.** A backup with nothing new reads one page of history.
