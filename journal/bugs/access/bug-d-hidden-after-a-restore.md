# D: Old snapshots showed hidden documents again after a restore

It was found in the fix of [D2](bug-d2-hidden-at-old-snapshots.md).

**How it showed.** The whole hole was open again after a restore.

**Cause.** The log knows no ids of a restore's batches, so until it had trimmed them it said that nothing had changed, and no
shard was asked.

**Fix.** Such a batch now counts as having changed everything. That alters no commit's outcome, since a collection is closed
until its restore ends, and so every check is newer than its batches.

**Test.** `a_snapshot_stays_refused_after_a_restore`.
