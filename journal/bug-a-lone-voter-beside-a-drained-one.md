# A: A lone voter refused its own log beside a drained voter of an earlier program

**How it showed.** During an upgrade from before 0.3.0, a cluster shrank to one voter, while the drained one still ran the earlier program. The log was compacted past that node's, and the voter restarted.
It then said that its disk doesn't fit those of the other voters, until the drained node was stopped. 0.5.0 has this bug too.

**Found by** a tester of [the cure for foreign logs](bug-a-earlier-programs-fence-for-a-foreign-log.md).

**Cause.** The drained node never got the entry that took its vote, so it judged as a voter. An earlier program doesn't report how far it has followed, so the log was unproven to it. Former voters were excused only if most of several voters vouched for the log.

**Fix.** Every program records in `founded` the changes of members that the leader announces, and reports the last. The outline of a lone voter's log now gives its last change. The log owes no proof to a node whose `founded`
has that very term and index, and whose own log ends before it. A contradiction still counts. The lone voter's own marks are not taken as proof, since they may be foreign together with its log.

**Test.** `a_lone_voter_restarts_beside_a_drained_voter_of_an_earlier_program`. `a_drained_voter_of_an_earlier_program_vouches_for_no_foreign_lone_voter` guards the other side.

**Cost.** One more field in an outline, which 0.5.0 skips. A voter whose log is as new as its marks judges as before. A drained node no longer stops a foreign lone voter whose last change has the same term and index as the
cluster's. That falls under the third case of [the known issue](bug-a-earlier-programs-take-a-foreign-log.md). A drained node that was down during the last change still makes the voter wait: stop it again.
