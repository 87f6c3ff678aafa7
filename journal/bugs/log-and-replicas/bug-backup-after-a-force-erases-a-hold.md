# The first backup after a force erased a hold that only the archive had

**How it showed.** A force lost a hold and a backup, but no write of that collection. The next backup replaced the manifest with one that lacked the hold.

**Found by** a model that tested the fixes of forced recoveries.

**Cause.** A backup knew such an archive only by its higher position, and the jump after a force puts the cluster ahead at once.

**Fix.** A backup's plan lists the positions that forces have given up. An archive that was sealed among them is refused, unless the collection has been restored from it.

**Test.** `test_a_backup_after_a_force_keeps_a_hold_that_only_the_archive_has`, and for the other side `test_an_archive_from_before_the_lost_stretch_takes_backups_after_a_force`.

**Cost.** Such an archive is refused even if it has nothing that the cluster lacks.
