# D5: A node without its root key was open while it started

**How it showed.** With no key, a client read a document and released a legal hold on a node that had just been restarted.

**Cause.** The node asked its own cluster state whether there had ever been keys, and at the start that state is empty.

**Fix.** A caller is let in without a key only once the node has read the log since its start (`server/src/auth/keyless.rs`).
The status, the metrics and `force-recovery` must work without a quorum. They go by the mark `had-api-keys`, which a node
writes beside its signing key when it learns of a key. A node that has no mark yet, because it is new or has never run this
program, answered those few routes until it heard from the log. It now [asks the others](bug-new-node-without-its-root-key.md).

**Tests.** `a_node_without_its_root_key_is_closed_even_before_it_has_heard_from_the_log`, and for the other side
`a_cluster_that_never_had_keys_can_be_seen_and_recovered_without_a_quorum`.

**Cost.** One read of the log at each start, and one empty file, which the earlier program ignores.
