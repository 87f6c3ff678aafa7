# A: a refused fence let a force begin a new lineage

**How it showed.** All five voters were up on their own disks, waited for a missing node, and were forced as the runbook says. One was elected, and 25 ms later led a new lineage.
A running node that doesn't vote ended itself, every node kept `parts/*.kept`, and `erasing` never ended. No write was lost.

**Cause.** A voter that runs Raft grants a fence in two steps: it reads its vote, and then names that vote to get past the leader's lease. If a new leader's first request comes
between the two, the fence is refused. The voters are forced one after another, so the last one's fence tends to meet just that moment. The refusal is an answer, so the voter
had not fallen silent, but it didn't count for the quorum either. The round therefore seemed to need the force.

**Fix.** A round uses its force only if every voter that answered has also done what was asked (`Recovery::next`). Otherwise it is repeated, as an unforced one is.

**Tests.** `a_force_that_meets_an_election_begins_no_lineage` and `a_force_asks_again_a_voter_that_has_answered_without_granting_the_fence`.

**Cost.** One more round, about 100 ms later, when a fence is refused.
