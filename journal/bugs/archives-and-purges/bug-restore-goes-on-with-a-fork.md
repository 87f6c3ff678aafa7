# A restore that went on with a fork's archive swallowed a write

**How it showed.** A restore was killed after it had sent its idempotency keys, and was finished from the archive of a fork. A write of the first history was sent again, got 200, and was not applied.

**Found by** a model that tested the operator's tools.

**Cause.** Two seals don't always show that they are of a fork. The writes are compared by their hash chain, but the first archive's keys stayed.

**Fix.** A restore that goes on to another hash chain forgets the keys that it has. The new archive brings its own.

**Test.** `test_a_restore_that_goes_on_with_a_fork_keeps_no_keys_of_the_first_archive`.

**Cost.** None. If writes from beyond the fork had been restored already, the restore fails at its next batch, and the collection must be dropped.
