# A: A joining node answered searches with 404

**How it showed.** "There is no node 5", as a final answer to a search.

**Cause.** The search needed a signing key, and the log refused to register one for a node that had not joined yet.

**Fix.** A node that is not in the cluster state answers `no_quorum`, which clients retry.

**Test.** `a_node_that_is_no_member_sends_its_clients_to_another`. **Cost.** None.
