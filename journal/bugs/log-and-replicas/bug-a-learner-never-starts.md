# A: A node that restarted while it was getting a vote never got it

**How it showed.** The test of [a leader's own removal](bug-a-leader-removes-itself.md) also restarted the new voter, with the leader 150 ms away. The cluster
went on serving, but the vote never moved.

**Cause.** As read from the code: the node had only the start of the log, which didn't name it yet. In the round after the survey its own answer came first, and said that
it was no member. The leader then had only 50 ms to answer, so each recovery ended there.

**Fix.** After the survey, a node doesn't take itself for an outsider until a voter has answered.

**Test.** `a_node_may_restart_at_any_moment_while_it_gets_a_vote`.

**Cost.** None.
