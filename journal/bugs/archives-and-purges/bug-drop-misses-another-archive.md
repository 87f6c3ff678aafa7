# A restored cluster recorded its drop only in the archive that it came from

**How it showed.** A restore of its other archive brought the destroyed matter back.

**Found by** a second model that tested the operator's tools.

**Cause.** A drop kept only the snapshot and the chain of the very backup that was restored.

**Fix.** It keeps the whole origin, which tells every earlier backup of that history. A later one may be of a cluster that is alive, so the backup names it and goes on, and `--take-over` records the drop.

**Test.** `test_a_restored_cluster_records_a_drop_in_each_archive_or_says_that_it_has_not`.

**Cost.** The cluster state keeps the origin of each dropped restore.
