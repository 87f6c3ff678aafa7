# A resumed backup didn't say that a bucket keeps purged text

**How it showed.** A backup that erased a purge failed once. Neither it nor the next warned of the bucket's old versions.

**Found by** a model that tested the operator's tools.

**Cause.** The warning went by the runs that this command had copied again, and the first had copied them all.

**Fix.** It goes by the runs that the command has deleted.

**Test.** `test_a_resumed_backup_warns_of_a_bucket_with_old_versions`.

**Cost.** None.
