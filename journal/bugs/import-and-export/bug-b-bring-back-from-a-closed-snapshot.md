# B: `--bring-back` failed for a key with a filter

It was found in the fix of [deleted mail and keys that only write](bug-b-deleted-mail-and-write-keys.md).

**How it showed.** Once any other document had been marked, the import failed with "start again at the newest", each time.

**Cause.** It tells a deletion from a purge by fetching the old version, and that snapshot was closed to the key.

**Fix.** Such a key is never told of purged mail, so that refusal means a deletion.

**Test.** `test_a_key_with_a_filter_brings_mail_back_from_a_snapshot_that_is_closed_to_it`.

**Cost.** None.
