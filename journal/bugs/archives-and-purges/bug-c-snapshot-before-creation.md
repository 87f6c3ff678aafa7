# C: a snapshot from before the creation was refused after a restore

**How it showed.** Such a snapshot is empty, and its receipt is valid. After a drop and a restore it was
`snapshot_purged`.

**Cause.** Once a name had been dropped, every number before the archive's first counted as one of the dropped
collection.

**Fix.** From version 4 on, the state remembers when the first collection of a dropped name was created, and a restore
leaves the numbers before that searchable.

**Test.** `test_a_snapshot_from_before_the_creation_is_empty_after_a_restore_unless_a_namesake_had_it`.

**Cost.** One more number for each dropped name. Names that were dropped under an earlier version keep the old refusal.
