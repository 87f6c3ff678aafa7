# C10: a refused backup had stored the other history

**How it showed.** A backup into the archive of another history said that it left the archive as it was, but had stored
its documents there.

**Cause.** The hash chains can be compared only after the last write, and the files were written on the way.

**Fix.** A backup first reads the new writes without storing them, and compares the chains.

**Test.** `test_a_backup_of_another_history_stores_nothing`.

**Cost.** Every backup but an archive's first reads the new writes twice.
