# C: `erasing` left out a node that had lost its replicas while it was down

**How it showed.** A node was drained while it was down. After a purge `erasing` became empty, although its disk still
held the text.

**Cause.** Only a shard's present holders were counted.

**Fix.** From version 4 on, a shard remembers the nodes that have lost it, until each reports with `ReportDeleted` that
its folder is gone, or is removed from the cluster. They count as erasing.

**Test.** `a_node_that_lost_its_replicas_while_it_was_down_is_erasing_until_it_has_deleted_them`.

**Cost.** One more entry in the log after a move. `tideline purge` waits for such a node as it does for any that is
down. Moves that ended before version 4 are not remembered.
