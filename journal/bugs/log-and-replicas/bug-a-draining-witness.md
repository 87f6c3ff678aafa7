# A: Voters that went back whole served without writes that a draining node had seen

**How it showed.** Three voters were put back, marks included, to a moment at which the fourth node was draining. That node had seen a later write and was away. They served without it.

**Cause.** [The roll](bug-a-absent-witness.md) left out draining nodes, though these take requests and hear of every write until they are removed.

**Fix.** The roll has every node of the cluster state. A first attempt was given up, because older tests stop a drained node, restart the voters and demand service. But recovery with no
operator is promised only once every node is back, and the runbook removes a node before it is stopped. Recording in the log that a drained node has gone silent would have
kept those tests, and the bug too, for a node that then returns.

**Tests.** `machines_that_all_go_back_serve_nothing_while_a_draining_witness_is_away`, which was expected to fail. Four tests now remove the drained nodes before the restart:
`nodes_find_their_cluster_when_the_seeds_are_gone`, `the_only_voter_hands_its_vote_on_when_it_is_drained`, `a_voter_that_the_others_have_forgotten_tells_them_who_votes` and `restarted_voters_wait_for_no_node_that_was_removed_or_never_started`.
The first also runs as before, without the removal, and then demands a refusal by name, and that force loses nothing.

**Cost.** A node that was drained and switched off, but not removed, stops the cluster after most voters restart together, as any other dead node does.
