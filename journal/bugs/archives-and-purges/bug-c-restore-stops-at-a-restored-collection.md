# C: a repeated restore stopped at a collection that had been backed up again

**How it showed.** A restore of a whole archive was interrupted. A backup then saved a restored collection into that archive. Each later restore stopped at it, and never reached the others.

**Found by** a tester of the operator's tools.

**Cause.** The cluster knows a repeated restore by its seal, which the backup had replaced. The command stopped at its first error.

**Fix.** The command goes on after a `conflict`. It names those collections at its end, and still fails, since it can't tell them from ones that should have been dropped first.

**Test.** `a_restore_goes_on_past_a_collection_that_was_restored_and_backed_up_again`.

**Cost.** A restore of a whole archive into a cluster that has some of its collections now restores all the others.
