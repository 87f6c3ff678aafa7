# A restored cluster recorded no hold or drop of a closed matter

**How it showed.** Its backups succeeded, and the next restore lacked the hold and brought the destroyed matter back.

**Found by** a model that tested the operator's tools.

**Cause.** It yielded to the old cluster's ending in silence, and even told the log that the archive had the holds.

**Fix.** The backup fails, and `--take-over` makes the cluster the owner.

**Test.** `test_a_restored_cluster_changes_a_closed_matters_record_only_by_taking_it_over`.

**Cost.** After a disaster, the first change of a closed matter needs that flag.
