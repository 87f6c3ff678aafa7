# A cluster that went on by itself after a power cut could serve without an acknowledged write

**How it showed.** Thirteen of fourteen machines were put back whole, while the only node that had seen a later command was down. After 15 s the others served without that command.
The same could happen to a write if a replica had gone back with the voters, if they had gone back to before its shard was placed, or if its notes came late.

**Found by** a model that read the documents, which listed these cases as limits.

**Cause.** A roll call [ended by itself](../../going-on-after-a-power-cut.md) once most nodes had answered. But any absent node may be the only one that knows of a commit.
Refusing late notes would have closed one case. Holds and revocations have no notes, so no count of answers closes the others.

**Fix.** A roll call waits for every node, until an operator runs `go-on-without`. The timer and the rule that counted answers are deleted. A roll keeps one constant field, which makes a voter of 0.7.0 wait too during an upgrade.

**Test.** `a_large_cluster_waits_for_the_only_node_that_has_seen_a_command`, and the model check `without_an_operator_no_write_is_lost_that_any_node_still_knows`.

**Cost.** After a power cut, a cluster of any size waits for an operator if a node stays down. If each of 400 machines returns 99.9% of the time, that is every third power cut.
No cure exists: to the nodes that answer, this is bit for bit the case above.
