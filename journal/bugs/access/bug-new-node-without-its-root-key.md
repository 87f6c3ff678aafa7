# A new node without its root key let anyone force a recovery

**How it showed.** In a cluster with keys and without a quorum, a node with empty disks and no `root_key_hash` answered a stranger's `force-recovery` with 200.

**Found by** a model that listed the known bugs from the journal.

**Cause.** The routes that need no quorum went only by [the node's own mark](bug-d5-open-while-starting.md), which a new node lacks.

**Fix.** Such a node asks the others, which answer from their state or their marks. If one knows of a key, the route is closed. If none answers and the node has no log of its own, it refuses changes, and shows only its status and metrics. A node that has a log from before the first key, and reaches no other node, still goes by that log, because a cluster without keys must be able to recover.

**Test.** `test_a_new_node_without_its_root_key_lets_no_stranger_force_a_recovery`

**Cost.** In a cluster without keys, until a node has read the log, its status can take 0.2 s longer and a force 2 s. To force an empty node, another node must be up.
