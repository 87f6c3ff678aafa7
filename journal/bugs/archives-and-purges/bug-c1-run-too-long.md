# C1: a backup that could not be restored

**How it showed.** After the purge of one write of 3.1 million documents, a backup succeeded, deleted the last good
file, and left an archive that neither restored nor verified.

**Cause.** A purge adds a digest to each id, so a write can grow eightfold. The reader and the restore route took only
256 MiB, and the writer never checked.

**Fix.** Both take 1 GiB, twice what the largest legal write can become, so archives that were already so are readable.
The writer refuses a longer run before it changes the manifest, and the reader names the limit instead of cutting the
file short.

**Test.** `a_run_as_long_as_the_largest_purged_write_can_be_read`.

**Cost.** A hostile archive can make its reader unpack four times as much as before. A node still reserves memory for
the body as it arrives.
