# A purge from before the upgrade was forgotten once a restore had undone it

**How it showed.** No backup of the restored collection named it. After another purge and a drop, backups succeeded with its text in the archive.

**Found by** a model that tested the operator's tools.

**Cause.** Purges are recorded from cluster version 6 on, and the number of the last one was overwritten by the next.

**Fix.** A collection's record begins with the purge that was its last until then. That stands for all earlier ones, since an archive that lacks any of them lacks it too.
At first it also took the place of a later purge that had been undone and stood again, so the record is now sorted (`test_a_purge_of_unknown_ids_hides_no_later_one`).

**Test.** `test_a_purge_from_before_the_upgrade_stays_owed_once_a_restore_has_undone_it`.

**Cost.** Its ids are unknown, so it is named even after it has been repeated, and after a drop backups fail until its folder is moved.
Nothing tells a repeat from a purge of other ids, and to take any purge for one was this bug. So the refusal is right (`test_backups_fail_until_a_folder_that_lacks_such_a_purge_is_moved`).
