# A: Voters that went back whole served without later writes while the witness was away

**How it showed.** The three voters of four nodes were put back to earlier images, marks included, and started while the fourth node was cut off.
They served without ten acknowledged commits. So did two such voters with a third that had lagged, and old data folders on machines without marks.

**Cause.** A recovery gave the other nodes one second to answer, and asked only the 16 that its marks named.

**Fix.** [The roll call](../../../docs/explanation/safety/voters.md#the-roll-call). Unless half of the voters are beyond doubt, a voter waits until every node
has answered, or until it is forced. The nodes come from a replay of the log, because marks may be missing, are a second late, and
name few nodes. Two replies gain a field that an earlier program skips, so this needs no new version.

**Tests.** `voters_that_go_back_whole_serve_nothing_while_the_only_witness_is_away`, which was expected to fail, and those after it in `rollbacks.rs`;
`test_a_node_that_is_missing_after_a_power_cut`. `a_follower_that_comes_back_having_seen_more_stops_the_cluster_until_it_is_forced` used the bug to
stage two histories, and now forces the voters to get them.

**Cost.** After most voters restart together, one dead node stops the cluster until it is back or an operator forces each voter. That narrows P74, by which a majority
of voters and replicas is enough. No design keeps both: the voters' disks and all that they hear are the same after a power cut with a dead node as after going
back with an absent witness. Such a start also replays the log twice, and connects each voter to every node.

**Still open.** A witness that joined after the moment to which all the others went back
(`machines_that_all_go_back_to_before_a_node_joined_serve_nothing_while_it_is_away`, which is expected to fail). Every node of that moment is back, with the very bits that it had,
and after a power cut those must recover with no operator. No cure keeps that promise. [A draining witness](bug-a-draining-witness.md) was cured later.
