# A: A lone voter refuses its own log beside a drained voter of an earlier program

**How it shows.** During an upgrade from before 0.3.0, a cluster shrinks to one voter, while the drained one still runs the earlier program. The log is compacted past that node's, and the voter restarts.
It then says that its disk doesn't fit those of the other voters, until the drained node is stopped. 0.5.0 has this bug too.

**Found by** a tester of [the cure for foreign logs](bug-a-earlier-programs-fence-for-a-foreign-log.md).

**Cause.** The drained node never got the entry that took its vote, so it judges as a voter. An earlier program doesn't report how far it has followed, so the log is unproven to it.

**What was tried.** A log owed no proof to a node whose `founded` had the very term and index of its last change of members. That ended the wait. But it also let in the disk of another cluster that had shrunk at the
same term and index, as two that are set up by one script may. That would lose data, where this only waits, so the cure was taken out.

**Test.** `a_lone_voter_restarts_beside_a_drained_voter_of_an_earlier_program` is expected to fail. `a_drained_voter_of_an_earlier_program_vouches_for_no_foreign_lone_voter` guards the other side.

**Since then,** no cluster runs below version 4, and [the comparison of logs is gone](../../founding-with-an-id.md), with the tests that staged earlier programs. That ends this bug.
