# After a restore, a backup erased a hold that only its archive had

**How it showed.** A hold was placed between the backups into two archives, and the older one was restored. A backup into the newer one succeeded, and no record of the hold was left.

**Found by** a model that tested the operator's tools.

**Cause.** Positions jump at a restore, and a hold is in no hash chain. So the collection seemed to be ahead of the archive, and the hold to have been released.

**Fix.** If the archive was sealed among the snapshots that the restore lost, the collection must have each of its holds.

**Test.** `test_a_backup_erases_no_hold_that_a_restore_from_an_older_archive_lacked`.

**Cost.** Such a hold must be placed again for one backup, even if it is no longer wanted.
