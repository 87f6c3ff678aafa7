# A: A foreign log without a name was elected if no node's mark named a commit

It is what [the last fix](bug-a-foreign-log-beside-a-first-mark.md) left open.

**How it showed.** Three voters restarted without `seen`, which is as good as a first mark. One had the data folder of a cluster from before version 4.
Its log replaced the two healthy ones, and every node served the other cluster's collections. Release 0.3.0 has the same code.

**Cause.** A log without the name was compared with the others only once some node reported a commit, because until then they might all be old.

**Fix.** The name is known only once it is committed. So if no log is better than one that lacks it, either that log is foreign or all have lost entries, and
neither is a reason to go on. Such a node waits and says why (`check_best_log` in `consensus/src/voter/mark.rs`). It also answers no fence, since a voter
sets its own log aside if its target is of a later lineage. A node without marks learns the name only from its first survey, which may be slow. So a voter
that would set its log aside also takes no answer to its fence from a node that lacks the name.

**Tests.** `a_foreign_log_without_a_name_is_not_elected_although_no_mark_names_a_commit` and
`a_foreign_log_of_a_later_lineage_makes_no_voter_set_its_own_aside`.

**Cost.** If every voter's log has gone back to before version 4, and a node knows the name but no commit, the recovery now needs force.
