# A drop left a purged document in the archive for good

**How it showed.** A document was purged, and its collection dropped before the next backup. The archive kept the content, and every later backup failed to say so.

**Found by** a model that tested the archives.

**Cause.** Only a backup of the live collection can erase from an archive, since the new files need a seal.

**Fix.** A drop is a `conflict` if the collection has been sealed before its last purge, and not since. `keep_purged_in_archives` overrides that, for one that can't be backed up.
Asking this of every archive that the cluster has used was considered. But a copy that is made once, or an archive for each day, would then refuse every such drop, and the flag would become a habit.

**Test.** `test_a_drop_waits_for_the_backup_of_a_purge`.

**Cost.** One more read of the log for each drop.

**Still open.** A second archive, or a backup that fails after its seal, can still lack the purge, and backups then fail as before. They also fail if the cluster doesn't know the purged ids,
although the archive may be clean: `test_backups_succeed_once_a_purge_from_another_cluster_has_been_repeated` is expected to fail.
