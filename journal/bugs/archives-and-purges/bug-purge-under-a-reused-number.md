# A purge never reached an archive, although backups succeeded

**How it showed.** The last write before a backup changed nothing. The cluster lost it, by a force or by a restore from a second archive, and then purged under a lower number. Later backups said "replacing 0", and kept the text for good.

**Found by** a model that tested the operator's tools.

**Cause.** Each run records the seal's last write as `erased_through`, and a purge up to that number was taken to have reached it.

**Fix.** A backup lowers that number to the write from which it begins to copy.

**Test.** `test_a_purge_under_a_number_that_the_archive_has_sealed_is_erased`.

**Cost.** An archive that has already missed a purge in this way keeps the text. Back up into a new one.
