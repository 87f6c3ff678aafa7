# A: A voter whose old log named no other voter elected itself

**How it showed.** A cluster grew from one node to three. The first node came back with its data folder from when it was alone. Its recovery found the other two and set the
right target, and it was then cut off before it had caught up. It became a leader all the same, and so committed entries of its own. The rule is the same in release 0.3.0.

**Cause.** A voter below its target was kept from winning by holding back its requests for votes. The only voter sends none.

**Fix.** Raft's election timer is off until the log reaches the target, and until then the node ignores a request to campaign or to take over.

**Test.** `a_voter_whose_old_log_has_no_other_voter_does_not_elect_itself`.

**Cost.** None.
