# Backups no longer missed a closed matter's only copy

**How it showed.** Backups succeeded after `--new-archive` had replaced a lost archive. They also did when a restored matter's folder vanished from one of two disks that take turns.

**Found by** a model that tested the archives.

**Cause.** Since disks may take turns, only the one with the logged id had to have the matter. Without such an id, none had to.

**Fix.** Without an id every disk must have it, as before. With one, the first backup into a new archive at that location fails for each matter that it lacks.

**Test.** `test_a_new_archive_in_place_of_a_lost_one_names_the_matters_that_were_closed_there` and `test_a_backup_misses_a_restored_matters_only_copy_although_disks_take_turns`.

**Cost.** Each new disk has one failing backup, which still saves everything else.

**What followed.** The one failure was easy to miss, and `close --new-archive` used it up in silence. A restored matter failed the other disks for good. No rule could mend all three, since a lost archive and one in a safe leave the same files.
So the operator says which it is. Every backup into a later archive at that location fails, until `--takes-turns` has recorded in its root which archives still exist. For a matter without a logged id it records the name and last write, so that its own disk still misses it.
The tests are `test_every_backup_misses_a_matter_whose_archive_was_lost_and_replaced` and `test_a_closed_matter_lets_disks_take_turns_and_is_missed_on_its_own`. It costs one more flag for each further disk.
