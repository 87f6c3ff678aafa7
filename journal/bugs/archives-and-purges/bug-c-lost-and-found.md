# C: a restore of all collections failed on lost+found

**How it showed.** An archive at the root of a volume could be restored only by naming its collections, unless the user
was root.

**Cause.** Every folder was searched for a manifest.

**Fix.** Folders whose names no collection can have are passed over.

**Test.** `test_a_restore_of_everything_passes_over_lost_and_found`.

**Cost.** None.
