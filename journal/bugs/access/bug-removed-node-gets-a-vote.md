# A removed node's certificate gets a vote while there is no leader

**How it shows.** One of four nodes is removed, and two of the three voters are killed. A program with the removed node's certificate asks the last voter for its vote, in a high term, and gets it.

**Found by** a model that read [the rule for removed nodes](bug-removed-node-reads-documents.md), and confirmed on real processes.

**Cause.** That rule lapses after three seconds without a leader, so that it can never hold up an election or a force.

**An attempt that was not kept.** A voter also dropped the Raft messages of a removed node that its latest list of members lacks. The test's request then got no vote.
The same request still got one through a relay, which hides who has called.

A relay could judge such requests too, but only if it knows of the removal, and one with an empty or old disk doesn't. Refusing all relayed ones would let a broken link stop an election.
A force can also undo a removal, and a voter that trusted its own list could then shut out the new leader. Neither case was staged.
A whole cure needs certificates that can be revoked, or relayed calls that their sender signs. SECURITY.md lists a stolen certificate as not defended.

**Fix.** Without a leader, a node goes by the latest list of members that it has, in its log, its marks or an announcement. It judges what it is asked to relay in the same way.
The marks also list the removed nodes, since a node that has just started has no cluster state. A force that undoes a removal shuts nobody out: a node learns of it by its own polls, and the cluster state then overrules the mark.

A relay with an empty or old disk doesn't know of the removal. So every relay adds whose certificate it saw, and the destination judges that node too.

**Test.** `the_certificate_of_a_removed_node_gets_no_vote_while_there_is_no_leader`.
