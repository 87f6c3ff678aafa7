# After a force, a backup overwrote what the log had lost

**How it showed.** A lost opening made it record the matter as closed into another archive, so the second site dropped it. It also erased the record of a lost drop, and brought revoked keys back.

**Found by** a model that tested the operator's tools, and a second model that tested the operator's tools.

**Cause.** Only a new manifest was compared with the stretch that the force gave up. Any other chain counted as an earlier one.

**Fix.** Endings and keys go through [one decision](../../whose-backup-it-is.md) too. It refuses a record whose writes, holds or drop the log doesn't have.

**Test.** `test_a_backup_after_a_force_leaves_all_that_the_log_has_lost`.

The script that first showed the lost drop counted the files `ending-*`. Its rerun reads the ending from the newest record instead.
