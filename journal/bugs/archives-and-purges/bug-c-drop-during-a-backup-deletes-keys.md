# C: A drop at the end of a backup deleted the archive's idempotency keys

**How it showed.** After the restore, a retry was applied again and undid a later write. In 0.5.0 the cluster's own memory of the keys hid that.

**Found by** a tester of [the cure that stopped relying on that memory](bug-c-restore-inherits-keys-of-a-forced-log.md).

**Cause.** The keys were fetched last, and any `not_found` was taken for a program that has no such route.

**Fix.** They are fetched before the writes, and again only after a newer seal. `not_found` counts as an old program only if the collection exists.
A second tester got round that by making the collection again, so the keys are also refused if their collection is younger than the seal.

**Test.** `test_a_drop_during_a_backup_takes_no_keys_out_of_the_archive` and `test_a_backup_takes_no_keys_from_a_collection_that_replaces_its_own`.

**Cost.** The compressed keys stay in memory during the backup.
