# Voters that kept restarting put off every repair

**How it showed.** A node was dead, and each voter restarted more often than every five minutes. The node was never replaced.

**Found by** a model that read the journal.

**Cause.** Each node [added up the absences](bug-f-leaders-restart-the-wait-for-the-dead.md) in its own memory, so a leader counted at most from its own start.

**Fix.** An announcement carries the counts, and a node that starts goes on from the first that it hears. The field is only advice, which an older node skips. The counts still start again after an outage, in which the node may have been back.

**Test.** `a_dead_node_is_given_up_although_no_voter_runs_for_the_whole_wait`.
