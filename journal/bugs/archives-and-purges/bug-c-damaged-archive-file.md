# C: backups did not notice a damaged file

**How it showed.** After one bit of an archive's file was flipped, later backups succeeded, and the archive could not be
restored.

**Cause.** They compared only lengths.

**Fix.** Each backup reads every file against its checksum, and fetches the damaged ones again.

**Test.** `test_a_backup_replaces_a_damaged_file`.

**Cost.** Each backup reads the whole archive, which on S3 is billed as traffic.
