# A former lone voter that went back whole served alone

**How it showed.** A cluster grew from one node to three. The first got back its `data` and `marks` from before that, while it was cut off. It served without the later writes, and took new ones.
If its vote had moved meanwhile, it could do so on a healthy network too, and then never stopped.

**Found by** a model that read the documents. The second case was found while fixing the first.

**Cause.** Its log named no other node, so the roll call asked none, although `peers.toml` named them. It only listened for two seconds, and a leader calls a silent node without a vote every three or four.
A node that had gone on alone stopped only for Raft's calls, which such a node doesn't get.

**Fix.** A roll call also waits for the nodes in `peers.toml`, unless the log has removed them, and the only voter waits for any other voter that it has heard of. It listens for five seconds.
If it has gone on, it stops when it is told of a later change of members than its log has.

**Test.** In `absent_nodes.rs`: `a_former_lone_voter_that_goes_back_whole_waits_for_the_nodes_of_its_configuration`, `a_former_lone_voter_listens_until_the_leader_has_called_the_silent_nodes` and
`a_former_lone_voter_that_went_on_alone_stops_when_it_hears_of_later_voters`. The same rule for three voters has `voters_that_go_back_to_before_a_node_of_their_configuration_joined_wait_for_it`.

**Cost.** A cluster of one node takes three seconds longer to restart. Voters that restart together wait for a node that `cluster add` has named and that was never started.

**What is left.** If `peers.toml` has gone back too, and no node reaches the machine, it still serves. Every byte that it has, and every message that it gets, is then the same as at a restart of the cluster of one
that it was. So it can refuse the one only by refusing the other, and a restart must need no operator. The same argument holds for any cluster whose machines all go back.
