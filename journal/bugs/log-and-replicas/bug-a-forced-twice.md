# A: Forcing the last voter could end the others

**How it showed.** In 2 of 80 runs of a test of the runbook, the voters ended themselves during a forced recovery.

**Cause.** As read from the code: if the last voter was forced after the others had elected a leader, but before one of
them had caught up, it began yet another lineage. A node ends itself when it meets a later lineage than its own.

**Fix.** A voter that was already waiting when the latest lineage began joins it, unless some mark shows that entries of
that lineage are lost. A starting voter also takes no cluster state from a follower.

**Test.** `the_last_voter_to_be_forced_joins_the_lineage_that_the_others_have_begun`.

**Cost.** None.
