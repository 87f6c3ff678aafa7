# C: a key that came with an archive could sign for later writes

**How it showed.** Whoever had made an archive could put a false name and time on a true answer from after its restore. With a new backup, `verify` said
`VERIFIED`. The guide says that such a key is not trusted for writes beyond those that were restored.

**Cause.** Only seals were compared with the end of the archive, and receipts were not.

**Fix.** A receipt of such a key, for a snapshot from the archive's last write on, must have the archive's chain. A list from 0.3.0 is enough for that.

**Test.** `a_key_that_came_with_an_archive_signs_for_no_snapshot_after_it`.

**Cost.** None.
