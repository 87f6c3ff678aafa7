# A: A second recovery called no roll, although the voter had never caught up

**How it showed.** One of two voters went back whole, and recovered with the other, so it needed no roll call. Before it had caught up, the other went back whole too, while the
only other node was away. The cluster then served without 60 acknowledged changes. In neighbouring cases Raft failed an assertion instead, because it had been told of
committed entries that no log held any more.

**Cause.** A voter that has no leader recovers again, and that may lower its target. The second recovery skipped the roll call. The voter reached the lower target at once, and so counted
as beyond doubt, which ended the other voter's roll call too.

**Fix.** A recovery skips the roll call only if the log has reached a target since the process started, or an operator has forced a recovery since then
[whose target is still in reach](bug-a-force-outlives-its-log.md).

**Test.** `a_voter_that_recovers_again_before_it_has_caught_up_calls_the_roll`.

**Cost.** A voter that loses its leader before it has caught up may have to wait for an absent node, if fewer than half of the voters have caught up.
