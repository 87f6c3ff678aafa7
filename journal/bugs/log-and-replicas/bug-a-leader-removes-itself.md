# A: A leader that restarted during its own removal left the cluster without a leader

**How it showed.** It was found by reading, and then staged: the only voter was drained, and restarted when it alone had the entry that removes it.
No leader was ever elected again, although both nodes were up.

**Cause.** Its log was the best and didn't name it, so it didn't start Raft. The other node still had the earlier set of voters, and needed its vote.

**Fix.** A node that is no member recovers and runs Raft all the same if its log is ahead of the voters' (`is_still_needed` in `consensus/src/recovery/mod.rs`).
openraft lets it campaign until its removal is committed. It needs the same recovery quorum as a member, and its own vote doesn't count.

**Tests.** `the_only_voter_may_restart_at_any_moment_while_it_hands_its_vote_on` and
`the_leader_of_two_voters_may_restart_at_any_moment_while_it_gives_up_its_vote`.

**Cost.** Such a restart may cause one more election.
