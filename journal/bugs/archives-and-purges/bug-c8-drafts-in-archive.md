# C8: purged text in the draft of an interrupted backup

**How it showed.** A backup that was stopped left `NAME#1`, which no later backup deleted, whatever was purged.

**Cause.** The library that lists an archive hides such names.

**Fix.** A local archive is listed and changed by `archive/src/folder.rs`, and each backup ends by deleting the drafts,
also those of earlier versions.

**Test.** `test_a_backup_deletes_the_draft_that_an_interrupted_one_left`.

**Cost.** None.
