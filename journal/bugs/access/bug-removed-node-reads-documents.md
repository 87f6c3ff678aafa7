# A removed node could still read and write documents

**How it showed.** A node that was left running after its removal served a document that had been written later. Its certificate also let any program fetch parts, run searches and commit commands, such as a new key.

**Found by** a model that listed the known bugs from the documents, and confirmed on a cluster of four nodes.

**Cause.** A node asked only whether the cluster's authority had signed its peer's certificate.

**Fix.** A node that knows of the removal drops that peer's search frames, and its calls about documents. The log turns it away too, also as a relay, but only while a leader is known to be working without its vote.
That knowledge lapses after three seconds without a leader, so the rule can't hold up an election, a recovery or a force. It needs no new message, and works node by node during an upgrade.
The removed node refuses its own clients with `no_quorum`, on which they fail over. A model that tested this found that `status` through it called every node silent, so it also refuses the routes that ask all nodes.

It may still follow the log, by which it learns of its removal. That was also thought to tell it what to erase, but it doesn't: a node that was down at its removal never registers again, and in a trial still had a purged text two minutes after its start.
So a cure loses no erasure. It needs a bare notice of the removal in place of the log, for a node that has restarted and has no cluster state, and it must let the log through to one that is ending its own removal.

**Tests.** `test_a_removed_node_can_read_no_later_write`, and `the_certificate_of_a_removed_node_is_good_only_for_following_the_log`.

**Cost.** A client whose only address is a removed node stops working. Requests that run on a node during its removal can time out.

**What is left.** The log shows settings, and digests of keys and writes. While there is no leader, a program that forges Raft's messages with the certificate [is still heard](bug-removed-node-gets-a-vote.md). To refuse it then, a node would have to trust a list of members that a force or an old disk may have undone.

A model that tested the fix gave `status` only a removed node's address, and it retried for two minutes. It now asks each node once for the replicas and their use.

## The log is closed to it too

The log has the secrets behind masks, so a removed node now gets none of it. Its poll is answered with a bare dismissal, and checked again after it has waited. Only a node that hears a leader dismisses, since a force may have undone a removal that its marks have.
A node that ends its own removal used to need the log, to see that its vote had gone. It now asks a voter, which runs the same check (`ConfirmRemoval`). `status` passes it over, since what it knows is out of date.

That question also carries the commits that the node's disk has evidence of. If the log has them all, the node deletes its replicas and parts, whether it was down at its removal or only cut off. If a force has come between, it keeps them,
since they may be the last copy of a lost write. A disk that never comes back can't be reached by any design.

The tests are `the_certificate_of_a_removed_node_gets_nothing_of_the_log`, which replaces the one above, and `test_a_node_that_was_away_at_its_removal_deletes_its_documents`.
