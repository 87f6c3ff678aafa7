# With two archives, repeating a purge for one made the other's backups fail

**How it showed.** A collection was dropped before a purge had reached its archives. The operator restored, purged, backed up and dropped it for each, as told. Each time the other archive failed anew.

**Found by** a model that tested the operator's tools.

**Cause.** An archive had to have the newest purge of each id, which was always in the other's history.

**Fix.** A purge also records which undone purges of the same ids it repeats, and an archive may have any of them. Its history forked before that one, which has therefore erased all that the two share.

**Test.** `test_a_purge_that_is_repeated_for_each_of_several_archives_ends_their_failures`.

**Cost.** Up to 16 numbers for each repeated purge, so it holds for as many archives.
