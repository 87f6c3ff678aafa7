# A restore into a new cluster used the numbers of lost snapshots again

**How it showed.** A snapshot that the old cluster had given out after its last backup was answered with the new cluster's documents.

**Found by** a model that tested the operator's tools.

**Cause.** The new log skipped only past the archive's numbers. Nothing tells it how far the old one got.

**Fix.** Unless the log has made the archive itself, the restore first commits `SkipPast` with the time, in units of 10 µs. No log runs that fast, so every cluster's position stays below that number, and the usual rule marks all between as lost.
A fixed gap would not do: two clusters that restore one archive in turn would skip to the same number.

**Test.** `test_no_new_cluster_uses_a_number_that_was_given_out_after_the_backup`.

**Cost.** It needs version 6. That cluster's snapshots have 15 digits from then on. If the source was itself restored, the clock must not be behind the time of that restore. A cluster that went back, and has passed the archive's position again, skips nothing.
A forced recovery [skips by the same rule](../log-and-replicas/bug-a-force-reuses-snapshot-numbers.md).
