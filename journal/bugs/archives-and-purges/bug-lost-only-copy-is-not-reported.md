# Backups no longer missed a closed matter's only copy

**How it showed.** Backups succeeded after `--new-archive` had replaced a lost archive. They also did when a restored matter's folder vanished from one of two disks that take turns.

**Found by** a model that tested the archives.

**Cause.** Since disks may take turns, only the one with the logged id had to have the matter. Without such an id, none had to.

**Fix.** Without an id every disk must have it, as before. With one, the first backup into a new archive at that location fails for each matter that it lacks.

**Test.** `test_a_new_archive_in_place_of_a_lost_one_names_the_matters_that_were_closed_there` and `test_a_backup_misses_a_restored_matters_only_copy_although_disks_take_turns`.

**Cost.** Each new disk has one failing backup, which still saves everything else. The README lists what is left of both halves.
