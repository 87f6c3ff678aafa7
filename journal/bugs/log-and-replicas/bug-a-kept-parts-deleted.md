# A: Deleting the kept files lost writes

It was found in the fix that [keeps unexplained data](bug-a-unexplained-data.md).

**How it showed.** The runbook said to delete the kept files once all replicas serve, and a restart then lost writes that the
log does name.

**Cause.** Until the next checkpoint the kept files held the only copy of those.

**Fix.** The node now copies such parts to an ordinary file.

**Test.** `deleting_kept_parts_loses_no_write_that_the_log_has`.
