# F: The last two nodes waited for good after a restart right after a removal

**How it showed.** `tideline-sim 11370497 --scenario shrinking` failed, one seed of 4,000. A cluster shrank to two nodes during partitions. The last node to leave was switched off as soon as it
seemed to have left, and the other two restarted at that moment. They then waited for `more voters`. No answer was wrong.

**Found by** the simulation.

**Cause.** Node 4 had been given a vote while node 1 was cut off. Node 1 then learned that node 4 was removed, but its last announcement was from before that vote. So to node 1, node 4 was gone and had no vote.
In truth it was one of three voters, and two that restart rightly wait for the third.

The scenario acted on that view, and didn't wait for the command. But the command trusted the same view, so it too could end while the node voted. That needs no partition, since an announcement is up to half a second old.
And after `outcome_unknown` an operator had nothing to go by: `status` lists no removed node, and a repeated removal said `not_found` at once.

**Fix.** A removal ends only when the announced members lack the node, as a voter and as a learner, and the leader's log has the removal and no later change of members (`Log::is_rid_of`). It asks that with a survey,
which earlier programs answer too. A removal says `not_found` only when the same holds for every removed node.

The scenario now switches a node off at the moment when a removal ends in either way. Its faults and limits are the same.

**Tests.** `a_removal_waits_for_a_vote_of_which_its_node_has_not_heard` and `a_repeated_removal_ends_only_when_the_vote_has_gone` fail without the fix. The first drains a follower, since a leader may hand over to the node that must not know. `the_last_two_nodes_restart_right_after_a_voter_is_removed` runs the seed.

**Cost.** One more call for each removal, and a few seconds if the node is a learner. While a removed node can't lose its vote, the removal of an unknown name gets `outcome_unknown` after 20 s.
A removal that is sent to a node of 0.5.0 or earlier still has the bug.
