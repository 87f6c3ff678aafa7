# A12: Removed nodes kept their votes

**How it showed.** Five nodes were shrunk to three by the runbook, and the next restart gave `no_quorum` for ever. The only
voter could be removed too, and `drain` returned before the vote had moved. And a cluster that had grown from one node
depended on that one's disk for good (part of A6).

**Cause.** The plan for the voters could only replace one, never drop one, and never changed a lone voter.

**Fix.** If nobody can replace it, a removed voter loses its vote, and so does a drained one while three remain. A mere drain
never leaves two, which could not recover from a lost disk unforced. From version 4 a lone voter is joined by two more as soon
as there are three nodes, and hands its vote on when it is drained. `drain` and `remove` wait for the vote. A removal is refused
unless a majority of the remaining voters are up.

**Tests.** `consensus/tests/cluster/votes.rs`, `test_a_drain_ends_only_when_the_vote_has_moved`,
`only_a_removal_leaves_fewer_than_three_voters`, and
`a_removal_ends_only_when_the_vote_has_gone_and_spares_the_last_voter`.

**Cost.** A cluster that is shrunk to two nodes has two voters, and needs both. One that grows to three now commits on two disks.
