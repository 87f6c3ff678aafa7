# A drop passed although an archive still had purged text

**How it showed.** A purge was followed by a backup that failed, by one into another archive only, or, in a restored collection, by none. The drop passed, and no backup could erase the text any more.

**Found by** models that tested the archives and reran the older checks.

**Cause.** The guard asked whether the collection had been sealed since the purge. A seal comes at a backup's beginning, and names no archive.

**Fix.** The log records for each collection which archives have it, and up to which write each is rid of purged content. A backup or a restore adds its archive before it copies anything, and a backup raises that number once it has deleted the old files.
The archives of 0.9.0 were never recorded. They count as one, which the first archive that turns out to have a backup replaces, so a second one stays open.
A drill forgets the archive that it followed, since it may not write there.

**Test.** `tests/test_drops_after_purges.py`, and `test_a_drop_waits_for_a_backup_that_has_erased_the_purge`.

**Cost.** One entry of the log for a collection's first backup into an archive, and one for its first after a purge. Until all its archives have a purge, its backups are not skipped as unchanged.
After a rotation of archives, a drop that follows a purge needs the flag, since the cluster can't know that the old one is gone. Every node keeps up to 16 locations for each collection.
